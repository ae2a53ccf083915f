//! Tests of sending large entries and snapshots over links that are slow or that lose them.

use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::TableOperation;
use waypoint_node::{ClusterMap, Edit, Lane, NodeId, Request, Response, Store, Stored};
use waypoint_place::{Command, Once, PlaceId, Reply};

use crate::check::{Checked, require};
use crate::scenario::{ROOMY, Scenario, node_entry};
use crate::sim::Sim;
use crate::world::Stop;

const LEADER: NodeId = NodeId(0);
const FOLLOWERS: [NodeId; 2] = [NodeId(1), NodeId(2)];
const PLACE: PlaceId = PlaceId(0);
const SECOND: Duration = Duration::from_secs(1);
const MEGABYTE: u64 = 1_000_000;
/// 10 Mbit/s.
const SLOW_BYTES_PER_SECOND: u64 = 1_250_000;

/// Runs the script on three nodes that have elected their leaders.
fn run(places: u32, script: impl AsyncFnOnce(&Sim) -> Checked) {
    let map = Arc::new(ClusterMap::new((0..3).map(node_entry).collect(), places, ROOMY));
    run_in(Scenario { map, ..Scenario::calm(3) }, script);
}

fn run_in(scenario: Scenario, script: impl AsyncFnOnce(&Sim) -> Checked) {
    let sim = &Sim::unobserved(scenario);
    let told = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(5 * SECOND).await;
        script(sim).await
    });
    assert_eq!(told, Ok(()));
}

async fn ask(sim: &Sim, place: PlaceId, command: Command) -> Result<Reply, String> {
    match sim.ask(LEADER, Request::Command { place, command }, SECOND).await {
        Some(Response::Reply(reply)) => Ok(reply),
        response => Err(format!("a command was answered with {response:?}")),
    }
}

/// A command that writes 4 MB of new rows in one entry.
async fn large_write(sim: &Sim, place: PlaceId) -> Result<Command, String> {
    let Reply::Session(session) = ask(sim, place, Command::OpenSession).await? else {
        return Err("no session was opened".to_owned());
    };
    let put = |row| TableOperation::Put {
        key: format!("{session:?} {row}"),
        value: format!("\"{}\"", "x".repeat(MEGABYTE as usize)),
    };
    let (operations, once) = ((0..4).map(put).collect(), Some(Once { session, number: 1 }));
    Ok(Command::Table { name: "inventory".into(), operations, once })
}

async fn fill(sim: &Sim, place: PlaceId, megabytes: u64) -> Checked {
    for _ in 0..megabytes / 4 {
        let reply = ask(sim, place, large_write(sim, place).await?).await?;
        require!(matches!(reply, Reply::Answers(_)), "a write was answered with {reply:?}");
    }
    sim.sleep(2 * SECOND).await;
    Ok(())
}

async fn wait_for(sim: &Sim, what: &str, limit: Duration, is_so: impl Fn() -> bool) -> Checked {
    let deadline = sim.now() + limit;
    while !is_so() {
        require!(sim.now() < deadline, "{what} took longer than {limit:?}");
        sim.sleep(SECOND / 100).await;
    }
    Ok(())
}

fn has_recovered(sim: &Sim, node: NodeId) -> bool {
    sim.world().host(node).status().is_some_and(|status| status.recovering == 0)
}

fn megabytes_sent(sim: &Sim) -> u64 {
    sim.world().hosts.iter().map(|host| host.sent.bytes).sum::<u64>() / MEGABYTE
}

fn restart_with_an_empty_disk(sim: &Sim, node: NodeId) -> Checked {
    sim.world().stop(node, Stop::Killed)?;
    sim.world().host(node).disk.durable = Stored::default();
    sim.world().start(node)
}

async fn add_node(sim: &Sim) -> Result<NodeId, String> {
    let edit = Request::EditMap(Edit::AddNode(node_entry(3)));
    let Some(Response::Map(map)) = sim.ask(LEADER, edit, 5 * SECOND).await else {
        return Err("the node was not added".to_owned());
    };
    sim.world().host(NodeId(3)).first_map = Some(map);
    sim.world().start(NodeId(3)).map(|()| NodeId(3))
}

/// For two seconds, everything that is sent to the node in the bulk lane is lost without notice.
async fn lose_bulk_packets(sim: &Sim, to: NodeId) {
    let lanes = sim.nodes().into_iter().map(|from| (from, to, Lane::Bulk));
    sim.world().network.lasting_cuts.extend(lanes);
    sim.sleep(2 * SECOND).await;
    sim.world().network.lasting_cuts.clear();
}

#[test]
fn a_large_uncommitted_entry_crosses_a_slow_link_once_after_a_restart() {
    run(1, async |sim| {
        let write = large_write(sim, PLACE).await?;
        sim.world().network.lasting_cuts.extend(FOLLOWERS.map(|to| (LEADER, to, Lane::Normal)));
        require!(ask(sim, PLACE, write).await.is_err(), "one disk confirmed a write");
        sim.nodes().into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
        sim.world().network.lasting_cuts.clear();
        sim.world().network.bytes_per_second = SLOW_BYTES_PER_SECOND;
        let before = megabytes_sent(sim);
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(10 * SECOND).await;
        let sent = megabytes_sent(sim) - before;
        require!((8..=9).contains(&sent), "{sent} MB were sent to give two followers 4 MB each");
        ask(sim, PLACE, Command::OpenSession).await.map(drop)
    });
}

#[test]
fn a_lost_snapshot_is_sent_again_soon_however_large_it_is() {
    run(1, async |sim| {
        fill(sim, PLACE, 24).await?;
        restart_with_an_empty_disk(sim, FOLLOWERS[1])?;
        lose_bulk_packets(sim, FOLLOWERS[1]).await;
        require!(!has_recovered(sim, FOLLOWERS[1]), "it needed no snapshot");
        wait_for(sim, "the recovery", 2 * SECOND, || has_recovered(sim, FOLLOWERS[1])).await
    });
}

#[test]
fn a_snapshot_crosses_a_slow_link_once() {
    run(1, async |sim| {
        fill(sim, PLACE, 24).await?;
        sim.world().network.bytes_per_second = SLOW_BYTES_PER_SECOND;
        let before = megabytes_sent(sim);
        restart_with_an_empty_disk(sim, FOLLOWERS[1])?;
        wait_for(sim, "the recovery", 22 * SECOND, || has_recovered(sim, FOLLOWERS[1])).await?;
        let sent = megabytes_sent(sim) - before;
        require!(sent <= 25, "{sent} MB were sent for a place of 24 MB");
        Ok(())
    });
}

#[test]
fn a_place_keeps_three_copies_in_service_while_a_replica_crosses_a_slow_link() {
    run(1, async |sim| {
        fill(sim, PLACE, 24).await?;
        let applied_at =
            |node| sim.world().host(node).node()?.with_replica(PLACE, |index, _| index);
        sim.world().network.bytes_per_second = SLOW_BYTES_PER_SECOND;
        let (began, before, newcomer) = (sim.now(), megabytes_sent(sim), add_node(sim).await?);
        sim.ask(LEADER, Request::EditMap(Edit::DrainNode(FOLLOWERS[1])), 5 * SECOND).await;
        while sim.map().needs_arranging() {
            require!(sim.now() < began + 25 * SECOND, "the move is too slow");
            ask(sim, PLACE, Command::OpenSession).await?;
            let written = applied_at(LEADER);
            sim.sleep(SECOND).await;
            let voters = sim.map().replicas(PLACE).to_vec();
            require!(voters.iter().all(|it| applied_at(*it) >= written), "one of {voters:?} lags");
        }
        let sent = megabytes_sent(sim) - before;
        require!(sim.map().replicas(PLACE).contains(&newcomer), "the replica did not move");
        require!((24..=25).contains(&sent), "{sent} MB were sent for a place of 24 MB");
        Ok(())
    });
}

#[test]
fn a_replica_that_is_lost_on_its_way_to_a_new_node_is_sent_again_soon() {
    run(2, async |sim| {
        for place in sim.places() {
            fill(sim, place, 24).await?;
        }
        lose_bulk_packets(sim, add_node(sim).await?).await;
        require!(sim.map().needs_arranging(), "the new node needed no replica");
        wait_for(sim, "the move", 2 * SECOND, || !sim.map().needs_arranging()).await
    });
}

#[test]
fn a_snapshot_goes_on_where_it_was_after_lost_pages_and_a_pause_of_its_receiver() {
    run(1, async |sim| {
        fill(sim, PLACE, 48).await?;
        sim.world().network.bytes_per_second = 4 * SLOW_BYTES_PER_SECOND;
        let before = megabytes_sent(sim);
        restart_with_an_empty_disk(sim, FOLLOWERS[1])?;
        sim.sleep(6 * SECOND).await;
        lose_bulk_packets(sim, FOLLOWERS[1]).await;
        sim.sleep(2 * SECOND).await;
        require!(!has_recovered(sim, FOLLOWERS[1]), "the faults came too late");
        sim.world().pause(FOLLOWERS[1], 3 * SECOND);
        wait_for(sim, "the recovery", 10 * SECOND, || has_recovered(sim, FOLLOWERS[1])).await?;
        let sent = megabytes_sent(sim) - before;
        require!(sent <= 53, "{sent} MB were sent for a place of 48 MB");
        Ok(())
    });
}

#[test]
fn a_snapshot_outlasts_a_kill_of_each_end_and_leaves_nothing_behind() {
    run(1, async |sim| {
        fill(sim, PLACE, 24).await?;
        sim.world().network.bytes_per_second = 4 * SLOW_BYTES_PER_SECOND;
        restart_with_an_empty_disk(sim, FOLLOWERS[1])?;
        for node in [FOLLOWERS[1], LEADER] {
            sim.sleep(2 * SECOND).await;
            require!(!has_recovered(sim, FOLLOWERS[1]), "the kill came too late");
            sim.world().stop(node, Stop::PowerLost)?;
            sim.world().start(node)?;
        }
        wait_for(sim, "the recovery", 10 * SECOND, || has_recovered(sim, FOLLOWERS[1])).await?;
        sim.sleep(2 * SECOND).await;
        let state = |node| sim.world().host(node).node()?.with_replica(PLACE, |_, it| it.clone());
        require!(state(LEADER) == state(FOLLOWERS[1]), "the copy differs");
        let spaces = sim.world().host(FOLLOWERS[1]).disk.durable.store.spaces();
        let copies = spaces.iter().filter(|it| it.group == PLACE.into() && it.generation.0 > 0);
        require!(copies.count() == 1, "its store has {spaces:?}");
        Ok(())
    });
}

#[test]
fn a_snapshot_goes_on_after_each_kill_and_sends_again_only_what_has_changed() {
    run(1, async |sim| {
        fill(sim, PLACE, 96).await?;
        sim.world().network.bytes_per_second = 4 * SLOW_BYTES_PER_SECOND;
        let before = megabytes_sent(sim);
        restart_with_an_empty_disk(sim, FOLLOWERS[1])?;
        for node in [FOLLOWERS[1], LEADER, FOLLOWERS[1]] {
            sim.sleep(5 * SECOND).await;
            require!(!has_recovered(sim, FOLLOWERS[1]), "the kill came too late");
            // The row comes and goes in the part that has been sent.
            let key = "A".to_owned();
            let operations = vec![match node {
                LEADER => TableOperation::Put { key, value: "1".into() },
                _ => TableOperation::Delete { key },
            }];
            let Reply::Session(session) = ask(sim, PLACE, Command::OpenSession).await? else {
                return Err("no session was opened".to_owned());
            };
            let once = Some(Once { session, number: 1 });
            ask(sim, PLACE, Command::Table { name: "inventory".into(), operations, once }).await?;
            sim.world().stop(node, Stop::PowerLost)?;
            sim.world().start(node)?;
        }
        wait_for(sim, "the recovery", 30 * SECOND, || has_recovered(sim, FOLLOWERS[1])).await?;
        sim.sleep(2 * SECOND).await;
        let sent = megabytes_sent(sim) - before;
        // Each kill wastes what is in flight, and a few rows. To begin again each time would waste 75 MB.
        require!(sent <= 96 + 3 * 9, "{sent} MB were sent for a place of 96 MB");
        let state = |node| sim.world().host(node).node()?.with_replica(PLACE, |_, it| it.clone());
        require!(state(LEADER) == state(FOLLOWERS[1]), "the copy differs");
        Ok(())
    });
}

#[test]
fn a_large_place_needs_no_snapshot_for_a_node_that_was_down_for_minutes() {
    run(1, async |sim| {
        fill(sim, PLACE, 24).await?;
        sim.world().stop(FOLLOWERS[1], Stop::PowerLost)?;
        ask(sim, PLACE, Command::OpenSession).await?;
        sim.sleep(180 * SECOND).await;
        let before = megabytes_sent(sim);
        sim.world().start(FOLLOWERS[1])?;
        wait_for(sim, "the recovery", 3 * SECOND, || has_recovered(sim, FOLLOWERS[1])).await?;
        let sent = megabytes_sent(sim) - before;
        require!(sent <= 1, "{sent} MB were sent for one small entry");
        Ok(())
    });
}

#[test]
fn snapshots_that_were_interrupted_and_those_that_began_meanwhile_do_not_wait_for_each_other() {
    let map = Arc::new(ClusterMap::new((0..3).map(node_entry).collect(), 6, ROOMY));
    let mut scenario = Scenario { map, ..Scenario::calm(3) };
    scenario.settings.snapshots_max = 1;
    run_in(scenario, async |sim| {
        for place in sim.places() {
            fill(sim, place, 12).await?;
        }
        sim.world().network.bytes_per_second = 4 * SLOW_BYTES_PER_SECOND;
        restart_with_an_empty_disk(sim, FOLLOWERS[1])?;
        sim.sleep(SECOND).await;
        sim.world().pause(FOLLOWERS[1], 2 * SECOND);
        wait_for(sim, "the recovery", 25 * SECOND, || has_recovered(sim, FOLLOWERS[1])).await
    });
}
