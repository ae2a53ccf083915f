//! A keyword keeps its subclass of `str` only once no agent can hop to a node of release 0.4, which would not find such a key.

use serde_json::json;
use waypoint_place::outside::AttemptResult;
use waypoint_place::{Limits, VERSION, VERSION_15};

use crate::databases::transacting;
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

#[test]
fn a_key_that_a_top_level_has_put_into_a_dict_keeps_its_class_in_every_format() {
    let source = "
class Name(str): pass
class Row: pass
assigned, listed, updated = Row(), Row(), Row()
assigned.__dict__ = ASSIGNED = {Name('rate'): 5}
LISTED = vars(listed)
LISTED[Name('rate')] = 5
vars(updated).update({Name('rate'): 5})
def main():
    return [type(*table).__name__ for table in (ASSIGNED, LISTED, vars(updated))]
";
    for version in [VERSION_15, VERSION] {
        let mut world = World::at_version(version);
        world.launch(Limits::default(), source);
        assert_eq!(result(&world.finish()), json!(vec!["Name"; 3]));
    }
}

#[test]
fn a_block_is_replayed_as_it_was_rehearsed_although_the_upgrade_is_final_by_then() {
    let mut world = transacting(
        "
class Name(str): pass
def main():
    for _ in range(2):
        with rebind('r').transaction() as db:
            name = type(*dict(**{Name('rate'): 5})).__name__
            db.execute(name)
    return name
",
    );
    for version in [VERSION_15, VERSION] {
        let (exchange, receipt, _) = world.transact(1);
        world.edit_directory(|it| it.cluster_version = version);
        world.report(&exchange, AttemptResult::Ended(receipt.into()));
    }
    assert_eq!(result(&world.finish()), json!("str"));
}
