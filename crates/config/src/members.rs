//! What the directory needs when a node is added: an address for it, and its certificate.

use std::fs;

use waypoint_map::{ClusterMap, Membership, NodeEntry, NodeId};

use crate::{Cluster, Error, address, credentials};

/// Every node and client will dial what the map says, so it must be an address on that host.
pub fn check_node(node: &NodeEntry) -> Result<(), Error> {
    let host = address::normalise_host(&node.host)?;
    if let Some(region) = &node.region {
        address::check_region(region)?;
    }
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
    /// Makes the map entry for a new node, and issues its certificate. By default the node is on
    /// the last node's host, is in that host's region, and has the ports after the highest in use.
    pub fn prepare_node(
        &self,
        map: &ClusterMap,
        host: Option<&str>,
        region: Option<String>,
        port: Option<u16>,
    ) -> Result<NodeEntry, Error> {
        let last_host = map.nodes.last().map_or("", |node| &node.host);
        let host = address::normalise_host(host.unwrap_or(last_host))?;
        let neighbour = map.nodes.iter().rfind(|node| node.host == host);
        let region = region.or_else(|| neighbour?.region.clone());
        let highest = map.nodes.iter().filter_map(|node| port_of(&node.http_address)).max();
        let port = port.or_else(|| highest?.checked_add(1)).filter(|it| (1..u16::MAX).contains(it));
        let port = port.ok_or_else(|| Error::BadOptions("give a --port from 1 to 65534".into()))?;
        let id = NodeId(map.nodes.len() as u32);
        // A certificate may be left from an interrupted attempt, perhaps for another host.
        let _ = fs::remove_file(self.layout.identity(id));
        credentials::issue(&self.layout, self.id(), id, &host)?;
        Ok(NodeEntry {
            name: id.to_string(),
            peer_address: address::join(&host, port),
            http_address: address::join(&host, port + 1),
            membership: Membership::Joining,
            host,
            region,
        })
    }
}
