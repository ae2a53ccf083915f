//! The client's copy of the cluster map, and how it is kept up to date.
//!
//! It starts as the map that `cluster init` wrote. Every response says which version its node has,
//! and the client fetches any that is newer. An old map costs only detours, since every node is a
//! gateway to every place. So the client asks for the map itself only when it meets a name that it
//! does not know, or must list the places.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use waypoint_config::is_loopback;
use waypoint_node::{ClusterMap, NodeEntry};
use waypoint_place::{Directory, PlaceId};

use crate::api::Problem;
use crate::{Client, Error, Result};

/// After this the map in hand has to do, so that bad input is refused even with no node up.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);
/// Each time this passes, as many nodes again are asked.
const HEDGE_INTERVAL: Duration = Duration::from_millis(100);

/// One version of the map, and what follows from it.
pub struct Chart {
    pub map: ClusterMap,
    pub directory: Arc<Directory>,
    /// By node.
    pub origins: Vec<String>,
}

impl Chart {
    pub fn new(map: ClusterMap) -> Result<Chart> {
        let origins = map.nodes.iter().map(origin).collect::<Result<_>>()?;
        Ok(Chart { directory: Arc::new(map.directory()), origins, map })
    }
}

fn origin(node: &NodeEntry) -> Result<String> {
    let scheme = if is_loopback(&node.host) { "http" } else { "https" };
    let origin = format!("{scheme}://{}", node.http_address);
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

    pub(crate) fn directory(&self) -> Arc<Directory> {
        self.nodes.chart().directory.clone()
    }

    pub(crate) async fn find_place(&self, name: &str) -> std::result::Result<PlaceId, Problem> {
        if let Some(place) = self.directory().find(name) {
            return Ok(place);
        }
        self.refresh_map().await;
        self.directory().find(name).ok_or_else(|| Problem::no_such_place(name))
    }
}
