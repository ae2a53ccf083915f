//! What the directory needs when a node is added: an address for it, and its certificate.

use std::collections::BTreeSet;
use std::fs::{self, File};

use waypoint_map::{ClusterMap, Membership, NodeEntry, NodeId};

use crate::{Cluster, Error, address, credentials, files};

/// Every node and client will dial what the map says, so it must be an address on that host.
pub fn check_node(node: &NodeEntry) -> Result<(), Error> {
    let host = address::normalise_host(&node.host)?;
    if let Some(region) = &node.region {
        address::check_region(region)?;
    }
    node.zone.as_deref().map_or(Ok(()), address::check_zone)?;
    let is_on_host =
        |it: &String| port_of(it).is_some_and(|port| *it == address::join(&host, port));
    if is_on_host(&node.peer_address) && is_on_host(&node.http_address) {
        return Ok(());
    }
    Err(Error::BadOptions(format!("a node's addresses must be ports of {host}")))
}

fn port_of(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok().filter(|port| *port > 0)
}

impl Cluster {
    /// Makes commands that add nodes take turns, until the file is dropped.
    pub fn lock_credentials(&self) -> Result<File, Error> {
        files::lock(&self.layout.credentials())
    }

    pub fn has_certificate(&self, node: NodeId) -> bool {
        self.layout.identity(node).exists()
    }

    /// Issues a node's certificate, in place of any that it has.
    pub fn issue_certificate(&self, node: NodeId, host: &str) -> Result<(), Error> {
        self.discard_certificate(node);
        credentials::issue(&self.layout, self.id(), node, host)
    }

    pub fn discard_certificate(&self, node: NodeId) {
        // There may be none.
        let _ = fs::remove_file(self.layout.identity(node));
    }

    /// Makes the map entry for a new node. By default the node is on
    /// the last node's host, is in that host's region and zone, and has the ports after the highest in use.
    pub fn prepare_node(
        &self,
        map: &ClusterMap,
        host: Option<&str>,
        (region, zone): (Option<String>, Option<String>),
        port: Option<u16>,
    ) -> Result<NodeEntry, Error> {
        let last_host = map.nodes.last().map_or("", |node| &node.host);
        let host = address::normalise_host(host.unwrap_or(last_host))?;
        let neighbour = map.nodes.iter().rfind(|node| node.host == host);
        let region = region.or_else(|| neighbour?.region.clone());
        let on_host = map.nodes.iter().filter(|node| node.host == host);
        let mut zones = BTreeSet::from_iter(on_host.map(|node| &node.zone));
        let zone = zone.or_else(|| zones.pop_first().filter(|_| zones.is_empty())?.clone());
        let highest = map.nodes.iter().filter_map(|node| port_of(&node.http_address)).max();
        let port = port.or_else(|| highest?.checked_add(1)).filter(|it| (1..u16::MAX).contains(it));
        let port = port.ok_or_else(|| Error::BadOptions("give a --port from 1 to 65534".into()))?;
        let id = NodeId(map.nodes.len() as u32);
        let node = NodeEntry {
            name: id.to_string(),
            peer_address: address::join(&host, port),
            http_address: address::join(&host, port + 1),
            membership: Membership::Joining,
            host,
            region,
            zone,
        };
        address::check_spelling(&node, &map.nodes).map(|()| node)
    }
}
