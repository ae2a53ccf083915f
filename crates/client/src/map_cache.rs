//! The client's copy of the cluster map, and how it is kept up to date.
//!
//! The copy starts as the map that `cluster init` wrote. Every response states the version of its
//! node's map, and the client fetches that map if it is newer. An old map usually costs only some
//! forwarding, because every node can pass a request to every place. But before the client reports
//! that a place does not exist, or that it has read from every place, it has a node confirm that
//! the map is current.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Method;
use tokio::time::{sleep, timeout};
use waypoint_map::{ClusterMap, NodeEntry, NodeId};
use waypoint_place::{Directory, Listing, PlaceId};

use crate::api::{Code, Problem};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Error, Result};

/// How long to wait for a newer map, in calls that can safely continue with the cached one.
pub const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);
/// The number of nodes that have been asked doubles after each such interval.
const HEDGE_INTERVAL: Duration = Duration::from_millis(100);
/// The cached map may have a change that is still on its way to the node that confirms. If this many
/// answers in a row lack it, the cluster has gone back in time.
const DISAGREEMENTS_MAX: usize = 30;

/// One version of the map, and what follows from it.
pub struct MapCache {
    pub map: ClusterMap,
    pub directory: Arc<Directory>,
    /// The base URL of each node, indexed by node id.
    pub origins: Vec<String>,
}

impl MapCache {
    pub fn new(map: ClusterMap) -> Result<MapCache> {
        let origins = map.nodes.iter().map(origin).collect::<Result<_>>()?;
        Ok(MapCache { directory: Arc::new(map.directory()), origins, map })
    }

    /// The nodes of the same region and zone, if the cluster has those. When one freezes, they may all have frozen, and each
    /// would take seconds to give up on.
    pub fn neighbours_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let site = |it: NodeId| self.map.node(it).map(|entry| (&entry.region, &entry.zone));
        let own = site(node).filter(|it| *it != (&None, &None));
        self.map.node_ids().filter(move |it| own.is_some() && site(*it) == own)
    }

    fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.map.places.iter().map(|place| &place.listing)
    }
}

fn origin(node: &NodeEntry) -> Result<String> {
    // Even on loopback, any user may listen on the port of a node that is down.
    let origin = format!("https://{}", node.http_address);
    match origin.parse::<hyper::Uri>() {
        Ok(_) => Ok(origin),
        Err(_) => Err(Error::Directory(format!("{} cannot be at {origin}", node.name))),
    }
}

impl Client {
    /// Learns the map of the first node to answer, if any does.
    pub async fn refresh_map(&self) {
        let ask = async |(node, rank): (_, u32)| {
            if rank > 1 {
                sleep(HEDGE_INTERVAL * rank.ilog2()).await;
            }
            self.nodes.fetch_map(node).await
        };
        let mut tries: FuturesUnordered<_> = self.nodes.shuffled().zip(1..).map(ask).collect();
        let _ =
            timeout(REFRESH_TIMEOUT, async { while tries.next().await == Some(false) {} }).await;
    }

    async fn map_that_is(&self, quality: &str) -> Result<ClusterMap> {
        let mut request = Request::new(Method::GET, &["map"]);
        request.path += &format!("?{quality}=true");
        self.call(&mut Route::anywhere(), &request).await
    }

    /// Learns the metadata group's own map, which has every confirmed edit, and waits for as long as that takes.
    pub async fn latest_map(&self) -> Result<ClusterMap> {
        let latest = self.map_that_is("latest").await?;
        self.nodes.adopt(MapCache::new(latest.clone())?);
        Ok(latest)
    }

    /// The metadata group's own map, if that is behind the client's. The cluster has then gone on from old disks,
    /// and the client's map is from the history that it has abandoned. No other node's map could show that, because
    /// an edit may still be on its way there.
    pub async fn map_if_put_back(&self) -> Option<ClusterMap> {
        let own = self.nodes.map_cache();
        let latest = timeout(REFRESH_TIMEOUT, self.map_that_is("latest")).await.ok()?.ok()?;
        (latest.version < own.map.version || latest.nodes.len() < own.map.nodes.len())
            .then_some(latest)
    }

    /// A directory that shows every change to the places that was complete before this call. It waits
    /// for as long as no node can confirm that.
    pub(crate) async fn current_directory(&self) -> Result<Arc<Directory>> {
        for _ in 0..DISAGREEMENTS_MAX {
            let before = self.nodes.map_cache();
            let confirmed = MapCache::new(self.map_that_is("current").await?)?;
            let agrees = confirmed.listings().eq(before.listings());
            self.nodes.adopt(confirmed);
            if agrees || !Arc::ptr_eq(&before, &self.nodes.map_cache()) {
                return Ok(self.directory());
            }
            sleep(HEDGE_INTERVAL).await;
        }
        Err(Error::Directory(
            "`cluster.json` has changes to the places that the cluster does not have: if the cluster \
             was restored from a backup, put back a `cluster.json` from before that backup"
                .into(),
        ))
    }

    pub(crate) fn directory(&self) -> Arc<Directory> {
        self.nodes.map_cache().directory.clone()
    }

    pub(crate) async fn find_place(&self, name: &str) -> std::result::Result<PlaceId, Problem> {
        if let Some(place) = self.directory().find(name) {
            return Ok(place);
        }
        let directory = self.current_directory().await.map_err(|error| match error {
            Error::Refused(problem) => problem,
            error => Problem::new(Code::Internal, error.to_string()),
        })?;
        directory.find(name).ok_or_else(|| Problem::no_such_place(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_are_neighbours_only_within_a_region_or_a_zone() {
        let neighbours = |sites: [(Option<&str>, Option<&str>); 3]| {
            let entry = |(region, zone): (Option<&str>, Option<&str>)| NodeEntry {
                region: region.map(str::to_owned),
                zone: zone.map(str::to_owned),
                http_address: "localhost:1".to_owned(),
                ..NodeEntry::default()
            };
            let map = ClusterMap {
                nodes: sites.map(entry).into(),
                ..ClusterMap::new(vec![NodeEntry::default()], 1, 1)
            };
            Vec::from_iter(MapCache::new(map).unwrap().neighbours_of(NodeId(0)).map(|it| it.0))
        };
        let (a, b) = (Some("a"), Some("b"));
        assert_eq!(neighbours([(a, None), (b, None), (a, None)]), [0, 2]);
        assert_eq!(neighbours([(None, a), (None, a), (None, b)]), [0, 1]);
        assert!(neighbours([(None, None); 3]).is_empty());
    }
}
