//! Tests of what the cluster does by itself about nodes that stay down.

use std::time::Duration;

use waypoint_node::{NodeId, Settings, Stored};
use waypoint_place::PlaceId;

use crate::check::{Checked, require};
use crate::clients::Client;
use crate::faults::restart;
use crate::membership::{leave_a_write_on_n0_alone, open_session, run_with};
use crate::sim::Sim;
use crate::world::Stop;

const SECOND: Duration = Duration::from_secs(1);
const REPLACE_AFTER: Duration = Duration::from_secs(10);
const N0: NodeId = NodeId(0);
const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
/// Its replicas are at n0, n1 and n2.
const PLACE: PlaceId = PlaceId(0);

fn run(nodes: u32, script: impl AsyncFnOnce(&Sim, &mut Client<'_>) -> Checked) {
    run_with(Settings { replace_after: REPLACE_AFTER, ..Settings::default() }, nodes, script);
}

fn replicas_at(sim: &Sim, node: NodeId) -> usize {
    sim.map().groups_at(node).count()
}

async fn wait_until(sim: &Sim, is_so: impl Fn() -> bool) {
    while !is_so() {
        sim.sleep(SECOND / 100).await;
    }
}

async fn wait_until_replaced(sim: &Sim, node: NodeId) {
    wait_until(sim, || replicas_at(sim, node) == 0 && !sim.map().needs_arranging()).await;
}

#[test]
fn a_node_that_stays_down_is_replaced_and_gets_replicas_again_whatever_disk_it_comes_back_with() {
    for disk in ["intact", "old", "empty"] {
        run(5, async |sim, client| {
            let backup = sim.world().host(N0).disk.durable.clone();
            let session = open_session(client, PLACE).await;
            let (before, stopped_at) = (sim.map(), sim.now());
            sim.world().stop(N0, Stop::PowerLost)?;
            sim.sleep(REPLACE_AFTER).await;
            require!(sim.map() == before, "the map changed too soon");
            wait_until_replaced(sim, N0).await;
            require!(sim.now() < stopped_at + REPLACE_AFTER + 5 * SECOND, "it took too long");

            // This would have stalled the places that the two nodes shared.
            restart(sim, N1, Stop::Killed, SECOND).await?;
            open_session(client, PLACE).await;

            match disk {
                "old" => sim.world().host(N0).disk.durable = backup,
                "empty" => sim.world().host(N0).disk.durable = Stored::default(),
                _ => {}
            }
            sim.world().start(N0)?;
            wait_until(sim, || replicas_at(sim, N0) >= 5 && !sim.map().needs_arranging()).await;
            require!(open_session(client, PLACE).await > session + 1, "a write was lost");
            Ok(())
        });
    }
}

/// The write is on n0 and n1 only. n1's disk is emptied as soon as n0 has lost its slot.
#[test]
fn a_replacement_does_not_count_as_the_one_bad_disk() {
    run(9, async |sim, client| {
        sim.world().pause(N2, 3 * SECOND);
        let session = open_session(client, PLACE).await;
        sim.world().stop(N0, Stop::PowerLost)?;
        wait_until(sim, || !sim.map().replicas(PLACE).contains(&N0)).await;
        sim.world().stop(N1, Stop::PowerLost)?;
        sim.world().host(N1).disk.durable = Stored::default();
        sim.world().host(N1).disk.is_bad = true;
        sim.world().start(N1)?;
        require!(open_session(client, PLACE).await > session, "a write was lost");
        Ok(())
    });
}

#[test]
fn a_place_that_is_stalled_waits_for_its_node_while_the_others_are_rebuilt() {
    for is_emptied in [true, false] {
        run(9, async |sim, client| {
            let backup = sim.world().host(N1).disk.durable.clone();
            let disk = if is_emptied { Stored::default() } else { backup };
            let session = leave_a_write_on_n0_alone(sim, disk).await?;
            let before = replicas_at(sim, N0);
            sim.sleep(6 * REPLACE_AFTER).await;
            require!(replicas_at(sim, N0) < before, "no replica was rebuilt");
            require!(sim.map().replicas(PLACE) == [N0, N1, N2], "a needed disk was given up");
            sim.world().start(N0)?;
            require!(open_session(client, PLACE).await > session, "a write was lost");
            Ok(())
        });
    }
}

#[test]
fn nothing_is_replaced_while_a_third_of_the_nodes_are_down() {
    run(9, async |sim, _| {
        let (down, before) = ([1, 4, 7].map(NodeId), sim.map());
        down.into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
        sim.sleep(6 * REPLACE_AFTER).await;
        require!(sim.map() == before, "the map has changed");
        sim.world().start(down[0])?;
        wait_until(sim, || sim.map().down.len() == 2).await;
        Ok(())
    });
}

#[test]
fn nodes_that_die_one_after_another_are_replaced_until_three_are_left() {
    run(6, async |sim, client| {
        for node in [N0, N1, N2] {
            sim.world().stop(node, Stop::PowerLost)?;
            wait_until_replaced(sim, node).await;
        }
        let before = replicas_at(sim, NodeId(3));
        sim.world().stop(NodeId(3), Stop::PowerLost)?;
        sim.sleep(3 * REPLACE_AFTER).await;
        require!(replicas_at(sim, NodeId(3)) == before, "a replica had nowhere to go, and went");
        open_session(client, PLACE).await;
        Ok(())
    });
}
