//! Which authority has signed the certificates that the nodes are running with. This needs no token.

use std::io::ErrorKind;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use waypoint_config::{Authorities, Cluster};
use waypoint_map::{Membership, NodeId};

use crate::Result;
use crate::map_cache::MapCache;
use crate::nodes::{ask_for_removed, connection_pool};
use crate::request::RetryReason;

const TIMEOUT: Duration = Duration::from_secs(6);
const REQUESTS_MAX: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handshake {
    Trusted,
    Untrusted,
    /// The node's port is open, but it does not answer.
    Silent,
    /// Its host says that nothing listens there.
    Stopped,
    Unreachable,
}

/// What a client that trusts only these authorities finds at each node.
pub async fn shake_hands(
    cluster: &Cluster,
    trusted: Authorities,
) -> Result<Vec<(NodeId, Handshake)>> {
    let http = connection_pool(Default::default(), cluster.client_tls_trusting(trusted)?, None);
    let MapCache { map, origins, .. } = MapCache::new(cluster.map().clone())?;
    let shake = async |NodeId(index)| {
        let connecting = TcpStream::connect(&map.nodes[index as usize].http_address);
        match timeout(TIMEOUT, connecting).await {
            Ok(Ok(_)) => {}
            Ok(Err(it)) if it.kind() == ErrorKind::ConnectionRefused => return Handshake::Stopped,
            Ok(Err(_)) | Err(_) => return Handshake::Unreachable,
        }
        match timeout(TIMEOUT, ask_for_removed(&[&http], &origins[index as usize])).await {
            Ok(Ok(_)) => Handshake::Trusted,
            Ok(Err(RetryReason::Refused(_))) => Handshake::Untrusted,
            Ok(Err(RetryReason::Silent(_))) | Err(_) => Handshake::Silent,
        }
    };
    let members = map.node_ids().filter(|node| map.membership(*node) != Membership::Removed);
    let shaking = stream::iter(members).map(async |node| (node, shake(node).await));
    Ok(shaking.buffered(REQUESTS_MAX).collect().await)
}
