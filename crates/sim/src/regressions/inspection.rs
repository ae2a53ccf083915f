//! Inspections, which must not show the past of a deposed leader.

use waypoint_node::{Request, Response, Room};
use waypoint_place::{InspectQuery, View};

use super::*;
use crate::programs::{release, source};

#[test]
fn a_leader_that_is_cut_off_does_not_overlook_a_launch_that_its_successor_has_taken() {
    inspect_a_deposed_leader(None);
}

#[test]
fn nor_does_it_if_the_disk_of_one_follower_is_nearly_full() {
    inspect_a_deposed_leader(Some(N2));
}

fn inspect_a_deposed_leader(short_of_disk: Option<NodeId>) {
    let script = async |sim: &Sim| {
        if let Some(node) = short_of_disk {
            sim.world().set_room(node, Room::Short);
            sim.sleep(5 * SECOND).await;
        }
        require!(leads(sim, N0, PLACE), "another node leads");
        let code = release(source!("lottery"), 0);
        isolate(sim, &[N0]);
        wait_until(sim, "another node leads", || leads(sim, N1, PLACE) || leads(sim, N2, PLACE))
            .await?;
        launch_agent(sim, PLACE, &code, "[0]").await;
        let query = InspectQuery::Batches { prefix: "".into(), after: "".into() };
        let request = Request::Command { place: PLACE, command: Command::Inspect(Box::new(query)) };
        let answer = sim.ask(N0, request, SECOND).await;
        let is_stale = matches!(&answer, Some(Response::Reply(Reply::View(view)))
            if matches!(&**view, View::Batches { batches, .. } if batches.is_empty()));
        require!(!is_stale, "it knows no batch");
        Ok(())
    };
    run(|| cluster(3, 1), script);
}

/// Whether the node gives an answer that counts as current.
async fn shows_batches(sim: &Sim, node: NodeId) -> bool {
    let query = InspectQuery::Batches { prefix: "".into(), after: "".into() };
    let request = Request::Command { place: PLACE, command: Command::Inspect(Box::new(query)) };
    matches!(sim.ask(node, request, SECOND).await, Some(Response::Reply(Reply::View(_))))
}

/// Returns the node that then leads, and the two others.
async fn fill_every_disk(sim: &Sim) -> [NodeId; 3] {
    let mut nodes = [N0, N1, N2];
    nodes.into_iter().for_each(|node| sim.world().set_room(node, Room::Short));
    sim.sleep(5 * SECOND).await;
    nodes.sort_by_key(|node| !leads(sim, *node, PLACE));
    nodes
}

#[test]
fn a_leader_that_has_been_replaced_shows_nothing_even_if_the_disks_are_nearly_full() {
    let script = async |sim: &Sim| {
        let [old, others @ ..] = fill_every_disk(sim).await;
        require!(shows_batches(sim, old).await, "it does not answer");
        isolate(sim, &[old]);
        wait_until(sim, "another node leads", || others.iter().any(|it| leads(sim, *it, PLACE)))
            .await?;
        require!(leads(sim, old, PLACE), "it has noticed already");
        require!(!shows_batches(sim, old).await, "it shows its past");
        Ok(())
    };
    run(|| cluster(3, 1), script);
}

#[test]
fn two_replicas_whose_disks_are_nearly_full_answer_inspections_without_a_commit() {
    let script = async |sim: &Sim| {
        let [leader, follower, third] = fill_every_disk(sim).await;
        for silent in [None, Some(third)] {
            silent.into_iter().for_each(|node| isolate(sim, &[node]));
            sim.sleep(5 * SECOND).await;
            let before = status(sim, leader).counters.records;
            for _ in 0..50 {
                require!(shows_batches(sim, follower).await, "it does not answer");
            }
            require!(leads(sim, leader, PLACE), "another node leads");
            // A host whose clock drifts records that now and then.
            let records = status(sim, leader).counters.records - before;
            require!(records < 10, "it has committed {records} records");
        }
        Ok(())
    };
    run(|| cluster(3, 1), script);
}
