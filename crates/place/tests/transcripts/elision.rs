//! A replica that is sent its records late, without the images of agents that have left.

use bytes::Bytes;
use serde_json::json;
use waypoint_place::{Command, Era, Limits, LossRecoveryOrder, Phase};

use crate::world::{A, B, World, result};

const CARGO_BYTES: usize = 50_000;
/// It is stored whole at `a` when it sleeps, and then as a delta when it asks to leave.
const SLEEPS_AND_GOES: &str = "
def main():
    cargo = bytes(range(250)) * 200
    stock.add('visits', 1)
    sleep(1)
    travel('b')
    sleep(10)
    return len(cargo)
";

fn size_bytes(records: &[Bytes]) -> usize {
    records.iter().map(Bytes::len).sum()
}

fn gone_to_b() -> World {
    let mut world = World::new();
    world.launch(Limits::default(), SLEEPS_AND_GOES);
    world.pass(5.0);
    world
}

#[test]
fn only_the_images_of_agents_that_have_left_are_left_out() {
    let world = gone_to_b();
    assert!(size_bytes(&world.elided(A)) < CARGO_BYTES / 10);
    assert!(size_bytes(&world.elided(B)) > CARGO_BYTES);
}

#[test]
fn an_agent_in_doubt_keeps_its_image() {
    let mut world = World::new();
    world.launch(Limits::default(), SLEEPS_AND_GOES);
    world.unreachable = Some(B);
    world.pass(5.0);
    world.replace_by_replica_of(A, &world.elided(A));
    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(CARGO_BYTES));
}

#[test]
fn elided_records_lead_to_the_same_state() {
    let mut world = gone_to_b();
    for place in [A, B] {
        let whole = world.state(place).clone();
        world.replace_by_replica_of(place, &world.elided(place));
        assert!(*world.state(place) == whole);
    }
    assert_eq!(result(&world.finish()), json!(CARGO_BYTES));
}

/// A loss recovery notes each caller whose agent is in doubt, and must do so without its images.
#[test]
fn a_loss_recovery_finds_the_same_in_a_hollow_caller() {
    let source = "
def inner():
    travel('b')
def main():
    cargo = bytes(range(250)) * 200
    sleep(1)
    agent(inner).join()
    return len(cargo)
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(0.5);
    world.unreachable = Some(B);
    world.pass(2.0);
    let (lost, batches) = (Vec::new(), None);
    let order =
        LossRecoveryOrder { era: Era(0), phase: Phase::Part, lost, registrars: 0..1, batches };
    world.ask(A, Command::LossRecovery(order));
    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(CARGO_BYTES));

    let whole = world.state(A).clone();
    world.replace_by_replica_of(A, &world.elided(A));
    assert!(*world.state(A) == whole);
}

/// It could lead only if both of the other disks were lost.
#[test]
fn a_leader_that_lacks_an_image_halts_its_place() {
    let mut world = gone_to_b();
    let mut records = world.elided(A);
    records.pop();
    world.replace_by_replica_of(A, &records);
    assert!(world.state(A).summary().is_halted);
}
