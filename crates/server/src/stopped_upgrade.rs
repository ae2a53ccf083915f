//! Starting in a cluster that may be older than format 14, and so cannot be upgraded one node at a time.
//!
//! This binary never runs in such a format, so it must not share a cluster with nodes that do. If neither its data nor
//! `cluster.json` shows a later format, a node therefore calls its peers before it writes anything:
//!
//! - If one runs an earlier release, the node exits, and the operator can start that release again. The exception is
//!   a peer whose map has format 14 or later, which shows that only this node's files are old.
//! - Otherwise the node raises its directory's format, and starts. It greets its peers with the newest version alone,
//!   so one of an earlier release that starts later, or was out of reach, is as good as cut off.
//!
//! Once the metadata group has a leader among such nodes, it raises the map (`ClusterMap::awaits_raising`). Nothing here
//! needs all nodes, or any order of starts. After a kill, a directory that has been raised leads to the same greeting,
//! and one that has not leads to the same calls.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{interval, timeout};
use waypoint_api::name_some;
use waypoint_config::Cluster;
use waypoint_node::{ClusterMap, Encoded, Lane, NodeId, Packet, Settings};
use waypoint_place::{BASE_VERSION, SUPPORTED_VERSIONS, VERSION, VERSION_14};

use crate::data_directory::format_of;
use crate::error::ServeError;
use crate::transport::{Event, Releases, Transport};

const ASK_INTERVAL: Duration = Duration::from_millis(500);
const MAP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Start {
    /// What a new directory gets, and what one from before format 14 is raised to.
    pub format: u32,
    /// This holds until the node has a map that does not await raising.
    pub releases: Releases,
}

impl Start {
    fn in_format(format: u32) -> Start {
        let known = u8::try_from(format).ok().filter(|it| SUPPORTED_VERSIONS.contains(it));
        Start { format, releases: Releases::Since(known.unwrap_or(VERSION)) }
    }
}

/// Writes nothing.
pub async fn prepare(
    cluster: &Cluster,
    me: NodeId,
    data_path: &Path,
    settings: &Settings,
) -> Result<Start, ServeError> {
    let stored = format_of(data_path);
    let known = stored.unwrap_or(0).max(cluster.map().cluster_version.into());
    if known >= VERSION_14.into() {
        return Ok(Start::in_format(known.min(VERSION.into())));
    }
    let (sender, mut maps) = unbounded_channel();
    let sink = move |event: Event| {
        let Event::Packets { from, packets, .. } = event else { return };
        for map in packets.into_iter().filter_map(|it| it.decode().ok()?.offered_map()) {
            let _ = sender.send((from, map));
        }
    };
    let transport = Transport::start(cluster, me, settings, Releases::Supported, sink)?;
    let (older, rolling) = earlier_releases(&transport, cluster.map(), me).await;
    let finalized = find_finalized_map(&transport, rolling.clone(), &mut maps);
    let is_finalized = timeout(MAP_TIMEOUT, finalized).await.unwrap_or(false);
    transport.close().await;
    if is_finalized {
        return Ok(Start::in_format(VERSION_14.into()));
    }
    let running = Vec::from_iter(older.union(&rolling).map(NodeId::to_string));
    if !running.is_empty() {
        return Err(ServeError::EarlierReleaseRuns { nodes: name_some(&running) });
    }
    // An empty disk says nothing of the cluster, which may be at format 14 and free to go back.
    Ok(Start::in_format(if stored.is_some() { VERSION } else { BASE_VERSION }.into()))
}

/// The running peers that lack format 14, and those that have it but lack the newest.
async fn earlier_releases(
    transport: &Transport,
    map: &ClusterMap,
    me: NodeId,
) -> (BTreeSet<NodeId>, BTreeSet<NodeId>) {
    let removed = map.removed();
    let peers = map.node_ids().filter(|node| *node != me && !removed.contains(node));
    let calls = JoinSet::from_iter(peers.map(|node| {
        let version = transport.ask_version(node);
        async move { Some((node, version.await?)) }
    }));
    let answers = calls.join_all().await;
    let with = |versions: std::ops::Range<u8>| {
        let versions = u16::from(versions.start)..versions.end.into();
        answers.iter().flatten().filter(|it| versions.contains(&it.1)).map(|it| it.0).collect()
    };
    (with(0..VERSION_14), with(VERSION_14..VERSION))
}

/// Whether one of these peers has a map that does not await raising.
async fn find_finalized_map(
    transport: &Transport,
    mut unanswered: BTreeSet<NodeId>,
    maps: &mut UnboundedReceiver<(NodeId, ClusterMap)>,
) -> bool {
    let mut asking = interval(ASK_INTERVAL);
    while !unanswered.is_empty() {
        tokio::select! {
            Some((from, map)) = maps.recv() => match map.awaits_raising() {
                true => drop(unanswered.remove(&from)),
                false => return true,
            },
            _ = asking.tick() => for node in &unanswered {
                transport.send(*node, Lane::Control, Encoded::of(Packet::asking_for_map()));
            },
        }
    }
    false
}
