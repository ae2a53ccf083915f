//! Another launch with a used id is refused, and a true repeat is acknowledged. `HOME` is the registrar.

use std::sync::Arc;

use waypoint_place::{Command, Difference, Limits, NewLaunch, PlaceId, Rejection, Reply, Terms};

use crate::launches::lose;
use crate::world::{A, B, HOME, World};

const ENDS: &str = "def main(*_): pass";
const WAITS: &str = "def main(*_): receive()";

fn new_launch(
    world: &mut World,
    home: PlaceId,
    source: &str,
    arguments: &'static str,
) -> NewLaunch {
    let launch = world.new_launch(Limits::default(), source, arguments);
    NewLaunch { terms: Arc::new(Terms { home, ..Terms::clone(&launch.terms) }), ..launch }
}

fn conflict(difference: Difference) -> Reply {
    Reply::Rejected(Rejection::Conflict(difference))
}

#[test]
fn a_different_launch_conflicts_while_the_first_runs_or_after_its_end_or_any_one_loss() {
    for (home, lost) in [(A, None), (A, Some(HOME)), (A, Some(A)), (HOME, Some(HOME))] {
        for source in [ENDS, WAITS] {
            let mut world = World::new();
            let mut first = new_launch(&mut world, home, source, "[1.0]");
            assert_eq!(world.submit(first.clone()), Reply::Done);
            world.pass(5.0);
            lost.inspect(|lost| lose(&mut world, &[*lost]));
            Arc::make_mut(&mut first.terms).limits.fuel += 1;
            let later = [
                (first, Reply::Done),
                (new_launch(&mut world, home, source, "[ 1e0 ]"), Reply::Done),
                (new_launch(&mut world, B, source, "[1.0]"), conflict(Difference::Place)),
                (new_launch(&mut world, home, source, "[2.0]"), conflict(Difference::Arguments)),
                (
                    new_launch(&mut world, home, "def main(_): pass", "[1.0]"),
                    conflict(Difference::Source),
                ),
            ];
            for (launch, expected) in later {
                assert_eq!(world.submit(launch), expected, "{home:?} {lost:?} {source}");
            }
        }
    }
}

/// If the home refuses the first, its id is free again.
#[test]
fn a_launch_conflicts_only_with_one_that_its_home_has_accepted() {
    for (is_held, expected) in
        [(false, conflict(Difference::Arguments)), (true, Reply::Rejected(Rejection::HomeBusy(A)))]
    {
        let mut world = World::new();
        let time = std::time::Duration::from_secs(if is_held { 60 } else { 0 });
        world.ask(A, Command::HoldLaunches { batch: "batch".into(), holder: 0, time });
        let [first, rival] =
            ["[1]", "[2]"].map(|arguments| new_launch(&mut world, A, ENDS, arguments));
        world.tell(HOME, Command::Launch(first));
        assert_eq!(world.submit(rival), expected);
    }
}
