//! A keyword keeps its subclass of `str` only once no agent can hop to a node of release 0.4, which would not find such a key.

use serde_json::json;
use waypoint_place::{Limits, VERSION, VERSION_15};

use crate::world::{World, result};

#[test]
fn names_are_plain_until_the_upgrade_is_final() {
    let source = "
from types import SimpleNamespace
class Name(str): pass
BUILT = SimpleNamespace(**{Name('rate'): 5})
def main():
    rows = [BUILT, SimpleNamespace(**{Name('rate'): 5}), SimpleNamespace()]
    setattr(rows[2], Name('rate'), 5)
    travel('b')
    return [[row.rate, type(*vars(row)).__name__] for row in rows]
";
    for (version, class) in [(VERSION_15, "str"), (VERSION, "Name")] {
        let mut world = World::at_version(version);
        world.launch(Limits::default(), source);
        assert_eq!(result(&world.finish()), json!(vec![(5, class); 3]));
    }
}
