//! The library never waits while an exception is under way, because one that has crossed a wait cannot be held.

use std::sync::Arc;
use std::time::Duration;

use waypoint_place::{Limits, OnFailure, Reply};

use crate::holds::listed;
use crate::world::{A, B, World};

#[test]
fn a_travel_that_times_out_is_held_although_the_agents_clock_is_ahead() {
    let source = "
def main():
    travel('a')
    now()
    travel('home')
    travel('b', timeout=0.5)";
    let mut world = World::new();
    world.set_capacity(B, 0);
    world.set_skew(A, Duration::from_millis(1500));
    let mut launch = world.new_launch(Limits::default(), source, "[]");
    Arc::make_mut(&mut launch.terms).on_failure = OnFailure::Hold;
    assert_eq!(world.submit(launch), Reply::Done);
    // The time that this hop takes passes at the place, but not on the agent's clock.
    world.pass(0.1);
    world.unreachable = Some(B);
    world.pass(0.5);
    world.unreachable = None;
    world.pass(10.0);
    let held = listed(&mut world, None).expect("it is held");
    assert_eq!(held.agents[0].hold.report.failure.kind, "Refused");
}
