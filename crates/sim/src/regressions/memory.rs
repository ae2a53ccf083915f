//! Nodes that are given work faster than they can get it out of memory.

use waypoint_place::State;

use super::room::set_row;
use super::*;
use crate::programs::{Source, release};

fn held_at(sim: &Sim, node: NodeId, weigh: fn(&State) -> u64) -> u64 {
    let (map, mut world) = (sim.map(), sim.world());
    let node = world.host(node).node().expect("the node is running");
    map.place_ids().filter_map(|place| node.with_replica(place, |_, state| weigh(state))).sum()
}

#[test]
fn a_follower_that_cannot_flush_takes_no_more_entries_and_catches_up_later() {
    let scenario = || {
        let mut scenario = cluster(3, 1);
        (scenario.settings.memory_bytes, scenario.settings.flush_bytes) = (Some(28 << 20), 1 << 20);
        scenario
    };
    run(scenario, async |sim| {
        Client::new(sim).command(PLACE, Command::CreateTable("stock".into())).await;
        sim.world().host(N2).disk.store_fillers += 1;
        for row in 0..150 {
            require!(set_row(sim, row, true).await, "the other two have stopped at row {row}");
            let bytes = held_at(sim, N2, State::unflushed_bytes);
            require!(bytes < 7 << 20, "the follower holds {bytes} bytes");
        }
        sim.world().host(N2).disk.store_fillers -= 1;
        let size_at = |node| held_at(sim, node, State::size_bytes);
        wait_until(sim, "it has caught up", || size_at(N2) == size_at(N0)).await
    });
}

/// Sleepers of twice the size that may be awake. They wake 40 s after the launch, and count for a while.
const SLEEPERS: &str = "
from waypoint import now, places, sleep, spawn, travel
def rest(place, until, count):
    travel(place)
    cargo = bytes(40_000)
    sleep(until - now())
    for _ in range(count):
        pass
    return len(cargo)
def main(count):
    until = now() + 40
    children = [spawn(rest, place, until, count) for place in places() for _ in range(25)]
    return sum(child.join() for child in children)
";

fn many_places_on_small_nodes() -> Scenario {
    let mut scenario = cluster(3, 30);
    (scenario.settings.memory_bytes, scenario.settings.flush_bytes) = (Some(64 << 20), 2 << 20);
    scenario
}

#[test]
fn sleepers_at_many_places_wake_no_faster_than_their_nodes_can_hold_them() {
    run(many_places_on_small_nodes, async |sim| {
        let code = release(Source { name: "sleepers", text: SLEEPERS }, 0);
        launch_agent(sim, PLACE, &code, "[1000000]").await;
        sim.sleep(39 * SECOND).await;
        require!(held_at(sim, N0, State::size_bytes) > 30_000_000, "they are not all asleep");
        sim.nodes().into_iter().for_each(|node| sim.world().host(node).job_slowness = 60 * SECOND);
        sim.sleep(10 * SECOND).await;
        let bytes = held_at(sim, N0, |state| state.usage().agent_bytes);
        require!((5 << 20..18 << 20).contains(&bytes), "{bytes} bytes are awake");
        Ok(())
    });
}

#[test]
fn all_sleepers_wake_although_a_node_dies_while_places_wait_for_their_turns() {
    run(many_places_on_small_nodes, async |sim| {
        let code = release(Source { name: "sleepers", text: SLEEPERS }, 0);
        launch_agent(sim, PLACE, &code, "[0]").await;
        sim.sleep(39 * SECOND).await;
        let size = || held_at(sim, N1, State::size_bytes);
        wait_until(sim, "some have ended", || size() < 28_000_000).await?;
        require!(size() > 10_000_000, "too few are left");
        sim.world().stop(N1, Stop::PowerLost)?;
        let outcome = run_agent(sim, PLACE, &code, "[0]").await;
        require!(outcome.result == Ok("30000000".to_owned()), "{:?}", outcome.result);
        Ok(())
    });
}

/// Each launch fails while its child is at another place, and the child's cleanup outlasts many hints.
const BAD_RELEASE: &str = "
from waypoint import places, sleep, spawn, travel
def reserve(place):
    travel(place)
    try: sleep(3600)
    finally: sleep(8)
def main():
    for place in places()[::50]: spawn(reserve, place)
    sleep(3)
    raise ValueError
";

/// A few places hide every product of places and launches.
#[test]
fn failures_at_200_places_leave_little_in_any_header() {
    run(
        || cluster(3, 200),
        async |sim| {
            let code = release(Source { name: "bad", text: BAD_RELEASE }, 0);
            for number in 0..20 {
                launch_as(sim, "batch", &number.to_string(), PlaceId(number), &code, "[]").await;
            }
            let held = |weigh| held_at(sim, N0, weigh);
            for _ in 0..60 {
                sim.sleep(SECOND).await;
                let bytes = held(State::header_bytes);
                require!(bytes < 300_000, "a node's headers take {bytes} bytes");
            }
            let running = held(|state| state.summary().launches_running);
            require!(running == 0, "{running} launches have not ended");
            Ok(())
        },
    );
}
