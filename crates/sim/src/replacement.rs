//! Tests of what the cluster does by itself about nodes that stay down, and of moves that take long.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::TableOperation;
use waypoint_node::{ClusterMap, Edit, NodeEntry, NodeId, Request, Room, Settings, Stored};
use waypoint_place::{Command, Once, PlaceId, Reply};

use crate::check::{Checked, require};
use crate::clients::Client;
use crate::faults::restart;
use crate::membership::{
    has_only_more_milestones, leave_a_write_on_n0_alone, open_session, run_with,
};
use crate::scenario::{ROOMY, Scenario, node_entry};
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
            require!(has_only_more_milestones(&sim.map(), &before), "the map changed too soon");
            require!(sim.map().version <= before.version + 1, "one new leader made several edits");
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

/// Fills the place with 24 MB and slows the network, so that a copy takes about 20 s.
async fn make_copies_slow(sim: &Sim, client: &mut Client<'_>) {
    for _ in 0..6 {
        let Reply::Session(session) = client.command(PLACE, Command::OpenSession).await else {
            panic!("a session is never refused");
        };
        let value = format!("\"{}\"", "x".repeat(1_000_000));
        let put =
            |row| TableOperation::Put { key: format!("{session:?} {row}"), value: value.clone() };
        let (operations, once) = ((0..4).map(put).collect(), Some(Once { session, number: 1 }));
        client.command(PLACE, Command::Table { name: "inventory".into(), operations, once }).await;
    }
    sim.sleep(2 * SECOND).await;
    sim.world().network.bytes_per_second = 1_250_000;
}

async fn add_node(sim: &Sim, client: &mut Client<'_>, node: NodeId) -> Checked {
    let map = client.edit_map(Edit::AddNode(node_entry(node.0))).await?;
    sim.world().host(node).first_map = Some(map);
    sim.world().start(node)
}

fn run_on(
    nodes: impl Iterator<Item = NodeEntry>,
    places: u32,
    script: impl AsyncFnOnce(&Sim, &mut Client<'_>) -> Checked,
) {
    run_from(ClusterMap::new(nodes.collect(), places, ROOMY), None, script);
}

/// The place has replicas at n0 and n1 only, because n2 is short of disk until the script says otherwise.
fn run_with_a_pair(script: impl AsyncFnOnce(&Sim, &mut Client<'_>) -> Checked) {
    let mut map = ClusterMap::new((0..3).map(node_entry).collect(), 1, ROOMY);
    map.places[0].replicas = vec![N0, N1];
    run_from(map, Some(N2), async |sim, client| {
        require!(sim.map().members(PLACE).eq([N0, N1]), "the place has grown");
        script(sim, client).await
    });
}

fn run_from(
    map: ClusterMap,
    short_of_disk: Option<NodeId>,
    script: impl AsyncFnOnce(&Sim, &mut Client<'_>) -> Checked,
) {
    let map = Arc::new(map);
    let settings = Settings { replace_after: REPLACE_AFTER, ..Settings::default() };
    let calm = Scenario::calm(map.nodes.len() as u32);
    let sim = &Sim::unobserved(Scenario { map, settings, ..calm });
    let outcome = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        short_of_disk.into_iter().for_each(|node| sim.world().set_room(node, Room::Short));
        sim.sleep(5 * SECOND).await;
        sim.at_most(400 * SECOND, script(sim, &mut Client::new(sim))).await.ok_or("it is stuck")?
    });
    assert_eq!(outcome, Ok(()));
}

#[test]
fn a_group_of_two_waits_for_its_node_and_so_survives_the_loss_of_the_other_disk() {
    run_with_a_pair(async |sim, client| {
        make_copies_slow(sim, client).await;
        let session = open_session(client, PLACE).await;
        sim.world().stop(N1, Stop::PowerLost)?;
        sim.sleep(2 * SECOND).await;
        sim.world().set_room(N2, Room::Plenty);
        wait_until(sim, || sim.map().down.contains(&N1)).await;
        sim.sleep(2 * SECOND).await;
        require!(sim.map().replicas(PLACE).contains(&N1), "n1 lost its slot without a barrier");

        sim.world().start(N1)?;
        sim.sleep(2 * SECOND).await;
        sim.world().stop(N0, Stop::PowerLost)?;
        sim.world().host(N0).disk.durable = Stored::default();
        sim.world().start(N0)?;
        require!(open_session(client, PLACE).await > session, "the place has lost its data");
        Ok(())
    });
}

#[test]
fn a_node_that_comes_back_spreads_the_groups_over_the_hosts_again() {
    let entry = |id: u32| NodeEntry { host: format!("h{}", id % 3), ..node_entry(id) };
    run_on((0..5).map(entry), 30, async |sim, _| {
        sim.world().stop(N2, Stop::PowerLost)?;
        wait_until_replaced(sim, N2).await;
        sim.world().start(N2)?;
        wait_until(sim, || sim.map().down.is_empty() && !sim.map().needs_arranging()).await;
        let map = sim.map();
        for group in map.groups() {
            let hosts: BTreeSet<u32> = map.replicas(group).iter().map(|node| node.0 % 3).collect();
            require!(hosts.len() == 3, "two replicas of {group:?} share a host");
        }
        Ok(())
    });
}

#[test]
fn a_node_that_is_short_of_disk_is_given_no_more_replicas() {
    run_on((0..7).map(node_entry), 28, async |sim, _| {
        let (short, before) = (NodeId(4), replicas_at(sim, NodeId(4)));
        sim.world().set_room(short, Room::Short);
        sim.world().stop(N1, Stop::PowerLost)?;
        wait_until_replaced(sim, N1).await;
        require!(replicas_at(sim, short) == before, "it was given more");
        Ok(())
    });
}

#[test]
fn a_leaving_node_that_pauses_briefly_keeps_its_replica_until_the_copy_is_made() {
    run_on((0..3).map(node_entry), 1, async |sim, client| {
        make_copies_slow(sim, client).await;
        add_node(sim, client, NodeId(3)).await?;
        client.edit_map(Edit::DrainNode(N2)).await?;
        wait_until(sim, || sim.map().configuration(PLACE).learner().is_some()).await;
        sim.sleep(2 * SECOND).await;
        sim.world().pause(N2, SECOND * 3 / 2);
        sim.sleep(4 * SECOND).await;
        require!(sim.map().replicas(PLACE).contains(&N2), "the place is down to two copies");
        Ok(())
    });
}

#[test]
fn a_sole_voter_commits_promptly_while_its_learner_is_being_filled() {
    run_on((0..1).map(node_entry), 1, async |sim, client| {
        make_copies_slow(sim, client).await;
        add_node(sim, client, N1).await?;
        wait_until(sim, || sim.map().configuration(PLACE).learner().is_some()).await;
        sim.sleep(3 * SECOND).await;
        for _ in 0..5 {
            let began = sim.now();
            open_session(client, PLACE).await;
            require!(sim.now() < began + SECOND / 10, "a write took {:?}", sim.now() - began);
        }
        Ok(())
    });
}

#[test]
fn an_old_disk_does_not_bring_back_a_group_of_two_whose_other_node_was_removed() {
    run_with_a_pair(async |sim, client| {
        let backup = sim.world().host(N0).disk.durable.clone();
        sim.world().stop(N1, Stop::PowerLost)?;
        sim.world().host(N1).is_written_off = true;
        sim.world().set_room(N2, Room::Plenty);
        let removal = Request::ForceRemoval { node: N1, may_lose: BTreeSet::new() };
        sim.ask(N0, removal, SECOND).await;
        wait_until(sim, || sim.map().replicas(PLACE) == [N0, N2]).await;
        let session = open_session(client, PLACE).await;

        // Only n2 could tell the other two that their map is old.
        sim.world().stop(N2, Stop::PowerLost)?;
        sim.world().stop(N0, Stop::PowerLost)?;
        sim.world().host(N0).disk.durable = backup;
        [N0, N1].into_iter().try_for_each(|node| sim.world().start(node))?;
        let early = sim.at_most(20 * SECOND, open_session(client, PLACE)).await;
        require!(early.is_none(), "the old pair gave session {early:?} after {session}");
        sim.world().start(N2)?;
        require!(open_session(client, PLACE).await > session, "the place has lost its data");
        Ok(())
    });
}
