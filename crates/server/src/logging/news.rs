//! Writes the log lines that describe how the node's state differs from the previous poll. Each
//! line has an `event` field, which is stable between releases. The wording of its message may
//! change.

use std::collections::BTreeSet;

use tracing::{error, info, warn};
use waypoint_node::{ClusterMap, NodeId};
use waypoint_place::PlaceId;

/// The most places or peers that one line names.
const NAMES_SHOWN_MAX: usize = 8;

/// A summary of the node's state, with everything that is logged when it changes.
#[derive(Default)]
pub struct Outlook {
    /// The places that this node leads. The term shows a leadership that was lost and regained
    /// between polls.
    pub led: BTreeSet<(PlaceId, u64)>,
    pub leaderless: BTreeSet<PlaceId>,
    pub halted: BTreeSet<PlaceId>,
    /// Places towards which a hop from here has long been in doubt.
    pub awaited: BTreeSet<PlaceId>,
    pub unreachable: BTreeSet<NodeId>,
    /// The unreachable peers that this node still hears from, which means that they do not hear
    /// this node.
    pub deaf: BTreeSet<NodeId>,
    /// The nodes that the map marks as down for long.
    pub replaced: BTreeSet<NodeId>,
    /// Whether the only node has halted, and may yet be put right by nodes that it does not know of.
    pub awaits_callers: bool,
    pub is_recovering: bool,
    pub is_disk_hung: bool,
}

pub fn tell(before: &Outlook, after: &Outlook, map: &ClusterMap) {
    match (before.is_disk_hung, after.is_disk_hung) {
        (false, true) => error!(
            event = "disk_hung",
            "this node's disk has stopped completing writes, so the node takes no part in the \
             cluster. Check the disk. The node will carry on by itself when the disk responds"
        ),
        (true, false) => warn!(event = "disk_responds", "this node's disk responds again"),
        _ => {}
    }
    tell_of_peers(before, after, map);
    match (before.is_recovering, after.is_recovering) {
        (false, true) => {
            info!(event = "recovering", "replicas here are catching up, and may not vote yet");
        }
        (true, false) => info!(event = "recovered", "every replica here has caught up"),
        _ => {}
    }
    log_leadership_changes(before, after, map);
    tell_of_places(before, after, map);
}

fn tell_of_peers(before: &Outlook, after: &Outlook, map: &ClusterMap) {
    let list = |nodes| peers(map, nodes);
    if let Some((count, peers)) = list(&after.unreachable - &before.unreachable) {
        warn!(event = "peers_unreachable", count, peers, "peers do not answer");
    }
    if let Some((count, peers)) = list(&after.deaf - &before.deaf) {
        let message = "this node hears peers that do not hear it: check the way from here to them";
        warn!(event = "peers_one_way", count, peers, "{message}");
    }
    if let Some((count, peers)) = list(&before.unreachable - &after.unreachable) {
        info!(event = "peers_back", count, peers, "peers answer again, or are no longer needed");
    }
    if let Some((count, peers)) = list(&after.replaced - &before.replaced) {
        let message = "nodes have been down for long, so their replicas are rebuilt elsewhere if there is room";
        warn!(event = "nodes_replaced", count, peers, "{message}");
    }
}

/// Logs the peers that are reached only by a detour, or not at all. The node reports these in an
/// output instead of being polled, because they include peers that its metrics leave out.
pub fn tell_of_reach(map: &ClusterMap, detoured: BTreeSet<NodeId>, silent: BTreeSet<NodeId>) {
    if let Some((count, peers)) = peers(map, detoured) {
        let message = "peers answer only by a detour: check the network";
        warn!(event = "peers_detoured", count, peers, "{message}");
    }
    if let Some((count, peers)) = peers(map, silent) {
        warn!(event = "peers_silent", count, peers, "peers answer by no way: down, or cut off");
    }
}

fn log_leadership_changes(before: &Outlook, after: &Outlook, map: &ClusterMap) {
    let list = |leads: BTreeSet<(PlaceId, u64)>| places(map, leads.into_iter().map(|lead| lead.0));
    let leads = after.led.len();
    if let Some((count, places)) = list(&before.led - &after.led) {
        info!(event = "leads_lost", count, places, leads, "this node has ceased to lead places");
    }
    if let Some((count, places)) = list(&after.led - &before.led) {
        info!(event = "leads_gained", count, places, leads, "this node has begun to lead places");
    }
}

fn tell_of_places(before: &Outlook, after: &Outlook, map: &ClusterMap) {
    if let Some((count, places)) = places(map, &after.leaderless - &before.leaderless) {
        warn!(event = "leaders_missing", count, places, "replicas here know of no leader");
    }
    if let Some((count, places)) = places(map, &before.leaderless - &after.leaderless) {
        info!(event = "leaders_found", count, places, "replicas here have a leader again");
    }
    if let Some((count, towards)) = places(map, &after.awaited - &before.awaited) {
        let message = "hops from here have long been in doubt: see `waypoint stuck`";
        warn!(event = "hops_waiting", count, towards, "{message}");
    }
    if !before.awaited.is_empty() && after.awaited.is_empty() {
        info!(event = "hops_moving", "no hop from here has long been in doubt any more");
    }
    if after.awaits_callers && !before.awaits_callers {
        let message = "this node's files look restored, so it serves nothing: if its cluster has other nodes, let them reach it";
        warn!(event = "peers_awaited", "{message}");
    }
    if let Some((count, places)) = places(map, &after.halted - &before.halted) {
        let message = "places have lost committed data, or may have, and have stopped: `waypoint status` says what to do";
        error!(event = "places_halted", count, places, "{message}");
    }
}

fn peers(map: &ClusterMap, ids: BTreeSet<NodeId>) -> Option<(usize, String)> {
    list(ids.into_iter().filter_map(|node| Some(map.node(node)?.name.as_str())))
}

fn places(map: &ClusterMap, ids: impl IntoIterator<Item = PlaceId>) -> Option<(usize, String)> {
    let entries = ids.into_iter().filter_map(|place| map.places.get(place.0 as usize));
    list(entries.map(|place| place.listing.name.as_str()))
}

/// Returns the number of names and the first few of them, or `None` if there are none.
fn list<'a>(names: impl Iterator<Item = &'a str>) -> Option<(usize, String)> {
    let names: Vec<&str> = names.collect();
    let shown = names.chunks(NAMES_SHOWN_MAX).next()?.join(",");
    Some((names.len(), if names.len() > NAMES_SHOWN_MAX { shown + ",…" } else { shown }))
}
