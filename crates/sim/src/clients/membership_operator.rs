//! The operator who adds and removes nodes, and adds places, in the middle of the storm. It seldom
//! waits for one change to end before it begins the next.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use waypoint_machine::TableOperation;
use waypoint_node::{
    BlobKey, ClusterMap, Edit, EditError, METADATA_GROUP, Membership, NodeEntry, NodeId, Request,
};
use waypoint_place::{Command, PlaceId, Reply};

use super::{Client, operators};
use crate::check::{Checked, require};
use crate::random::Random;
use crate::scenario::{node_entry, regional_entry};
use crate::sim::Sim;
use crate::world::Stop;

const POLL_EVERY: Duration = Duration::from_millis(100);

pub async fn change_members(sim: &Sim) -> Checked {
    let changes = sim.scenario.member_changes;
    if changes == 0 {
        return Ok(());
    }
    match sim.scenario.overlapping_operators {
        0 => change_one_after_another(sim, changes).await?,
        count => drop(try_join_all((0..count).map(|_| operators::operate(sim))).await?),
    }
    while sim.map().needs_arranging() {
        sim.sleep(POLL_EVERY).await;
    }
    Ok(())
}

async fn change_one_after_another(sim: &Sim, changes: u64) -> Checked {
    let mut client = Client::new(sim);
    for _ in 0..changes {
        sim.sleep(client.random.millis(1..=sim.scenario.storm.as_millis() as u64 / changes)).await;
        match client.random.below(9) {
            0..3 => add_node(sim, &mut client).await?,
            3 => add_place(sim, &mut client).await?,
            4 | 5 => drain_node(sim, &mut client).await?,
            _ => remove_nodes(sim, &mut client).await?,
        }
    }
    Ok(())
}

pub async fn add_node(sim: &Sim, client: &mut Client<'_>) -> Checked {
    let node = NodeId(sim.map().nodes.len() as u32);
    let entry = draw_entry(&sim.map(), node, &mut client.random);
    let map = match client.try_edit(&Edit::AddNode(entry)).await {
        // The edit was repeated after another operator had already removed the new node.
        Err(EditError::NodeTaken) if sim.map().removed().contains(&node) => {
            return Ok(());
        }
        edited => edited.map_err(|error| format!("adding {node} was refused: {error}"))?,
    };
    sim.tell(format_args!("{node} is added"));
    sim.reach("members: node added");
    sim.sleep(client.random.millis(1..=500)).await;
    sim.world().host(node).first_map.get_or_insert(map);
    sim.world().start(node)
}

/// Chooses a new node's entry. In a cluster with regions, the node is either on an existing node's
/// host, or on its own host in one of three regions, which may be new.
fn draw_entry(map: &ClusterMap, node: NodeId, random: &mut Random) -> NodeEntry {
    if map.region_of_node(NodeId(0)).is_none() {
        return node_entry(node.0);
    }
    let NodeEntry { host, region, .. } = random.pick(&map.nodes);
    match random.percent(30) {
        true => NodeEntry { host, region, ..node_entry(node.0) },
        false => regional_entry(node.0, node.0, random.number(0..=2) as u32),
    }
}

async fn add_place(sim: &Sim, client: &mut Client<'_>) -> Checked {
    let place = PlaceId(sim.map().places.len() as u32);
    let name = format!("annex-{}", place.0);
    client.edit_map(Edit::AddTable(name.as_str().into())).await?;
    let region = sim.map().places[place.0 as usize % sim.places().len()].region.clone();
    let edit = Edit::AddPlace { name: name.clone(), region, up: Default::default() };
    while let Err(error) = client.try_edit(&edit).await {
        require!(error == EditError::LossRecoveryUnderWay, "{edit:?} was refused: {error}");
        sim.sleep(client.random.millis(100..=500)).await;
    }
    sim.tell(format_args!("place {} is added", place.0));
    sim.reach("members: place added");
    check_table(client, place, name).await
}

pub async fn check_table(client: &mut Client<'_>, place: PlaceId, name: String) -> Checked {
    let operations = vec![TableOperation::Scan { prefix: String::new(), after: None, limit: None }];
    let scan = Command::Table { name: name.into(), operations, once: None };
    let reply = client.command(place, scan).await;
    require!(matches!(reply, Reply::Answers(_)), "a new place lacks a table: {reply:?}");
    Ok(())
}

async fn drain_node(sim: &Sim, client: &mut Client<'_>) -> Checked {
    let (node, map) = (client.random.pick(&sim.nodes()), sim.map());
    if can_lose(&map, &[node]) {
        sim.tell(format_args!("{node} is to hand over and leave"));
        sim.reach("members: live node drained");
        client.edit_map(Edit::DrainNode(node)).await?;
    }
    Ok(())
}

/// Gives up one disk by force, or those of two metadata replicas that share no place.
async fn remove_nodes(sim: &Sim, client: &mut Client<'_>) -> Checked {
    let map = sim.map();
    let metadata_replicas = map.metadata_replicas.iter().copied().take(2).collect::<Vec<_>>();
    let is_shared = |it| {
        it != METADATA_GROUP && metadata_replicas.iter().all(|node| map.replicas(it).contains(node))
    };
    let victims = match map.needs_arranging() || map.groups().any(is_shared) {
        true => vec![client.random.pick(&sim.nodes())],
        false => metadata_replicas,
    };
    // Founding needs a quorum of the metadata group. Before it, there is no cluster to remove two of those from.
    let has_map = |node| sim.world().host(node).disk.durable.blobs.contains_key(&BlobKey::Map);
    while victims.len() > 1 && !map.node_ids().any(|it| !victims.contains(&it) && has_map(it)) {
        sim.sleep(POLL_EVERY).await;
    }
    if !can_lose(&map, &victims) || !sim.may_lose_a_disk() {
        return Ok(());
    }
    sim.reach(
        ["members: node removed", "members: two metadata replicas removed"][victims.len() - 1],
    );
    for node in &victims {
        sim.tell(format_args!("{node} is to be removed"));
        sim.world().host(*node).disk.is_bad = true;
        sim.world().host(*node).disk.was_spoiled = true;
        sim.world().host(*node).is_written_off = true;
        if client.random.percent(60) {
            sim.world().stop(*node, Stop::PowerLost)?;
        }
    }
    while !victims.iter().all(|node| is_replaced(&sim.map(), *node)) {
        for node in victims.iter().copied() {
            let gateway = client.random.pick(&sim.nodes());
            let may_lose = BTreeSet::from_iter((victims.len() > 1).then_some(METADATA_GROUP));
            sim.ask(gateway, Request::ForceRemoval { node, may_lose }, POLL_EVERY).await;
            // The removed node may restart at any stage of its removal.
            if client.random.percent(5) {
                sim.world().start(node)?;
            }
        }
        sim.sleep(POLL_EVERY).await;
    }
    victims.iter().for_each(|node| sim.world().host(*node).disk.is_bad = false);
    sim.tell(format_args!("the replicas of {victims:?} have been rebuilt"));
    Ok(())
}

fn can_lose(map: &ClusterMap, nodes: &[NodeId]) -> bool {
    let remaining = map.node_ids().filter(|it| map.membership(*it).stays() && !nodes.contains(it));
    let is_allowed = |node: &NodeId| {
        let others = nodes.iter().copied().filter(|other| other != node).collect();
        map.check_removal(*node, &others, false).is_ok()
    };
    remaining.count() >= 3 && nodes.iter().all(is_allowed)
}

pub fn is_replaced(map: &ClusterMap, node: NodeId) -> bool {
    let is_metadata_group_whole =
        map.metadata_replicas.len() == 3 && map.slot_assignment(METADATA_GROUP).arrival.is_none();
    map.membership(node) == Membership::Removed
        && is_metadata_group_whole
        && map.groups_at(node).next().is_none()
        && map.arrivals().all(|(_, arrival)| arrival.from != Some(node))
}
