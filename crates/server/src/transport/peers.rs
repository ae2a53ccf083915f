//! The peers that this node will talk to, and what it keeps for each.

use std::sync::{Arc, OnceLock, PoisonError, RwLock};
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::{Notify, SetOnce};
use waypoint_node::{Lane, NodeId};

use super::far::{Shelf, Window};
use super::inbound::InboundLane;
use super::names::Addresses;
use super::outbox::Outbox;

pub(super) struct Peers<P> {
    by_id: RwLock<HashMap<NodeId, Arc<Peer<P>>>>,
}

pub(super) struct Peer<P> {
    pub id: NodeId,
    pub address: String,
    pub addresses: Addresses,
    /// Set when the peer is removed from the list, which ends its connections' tasks.
    pub removed: SetOnce<()>,
    /// Signalled when the peer dials this node. That shows that the peer is back, so it can be
    /// dialled without waiting for the backoff.
    pub returned: Notify,
    /// The shortest so far. See `distance.rs`.
    pub round_trip: parking_lot::Mutex<Duration>,
    pub window: Window,
    pub shelf: Shelf,
    outboxes: [OnceLock<Arc<Outbox<P>>>; Lane::ALL.len()],
    inbound_lanes: [OnceLock<InboundLane>; Lane::ALL.len()],
}

impl<P> Peers<P> {
    pub fn new() -> Peers<P> {
        Peers { by_id: RwLock::default() }
    }

    pub fn find(&self, id: NodeId) -> Option<Arc<Peer<P>>> {
        self.by_id.read().unwrap_or_else(PoisonError::into_inner).get(&id).cloned()
    }

    /// Looks up a node that has presented a valid certificate.
    ///
    /// A node whose id is higher than any in the list is admitted too. It must have been added to
    /// the cluster recently, and may be the only node that can tell this one the new map. It has no
    /// address until the list is replaced.
    pub fn admit(&self, id: NodeId) -> Option<Arc<Peer<P>>> {
        let mut by_id = self.by_id.write().unwrap_or_else(PoisonError::into_inner);
        let listed = by_id.values().filter(|peer| !peer.address.is_empty());
        if listed.map(|peer| peer.id).max().is_some_and(|last| last < id) {
            by_id.entry(id).or_insert_with(|| Peer::new(id, String::new()));
        }
        by_id.get(&id).cloned()
    }

    pub fn count(&self) -> usize {
        self.by_id.read().unwrap_or_else(PoisonError::into_inner).len()
    }

    /// Whether it has admitted a node that is not in the list.
    pub fn has_unlisted(&self) -> bool {
        let by_id = self.by_id.read().unwrap_or_else(PoisonError::into_inner);
        by_id.values().any(|peer| peer.address.is_empty())
    }

    pub fn replace(&self, addresses: impl IntoIterator<Item = (NodeId, String)>) {
        let mut addresses: HashMap<NodeId, String> = addresses.into_iter().collect();
        let mut by_id = self.by_id.write().unwrap_or_else(PoisonError::into_inner);
        for (_, peer) in by_id.extract_if(|id, peer| addresses.get(id) != Some(&peer.address)) {
            let _ = peer.removed.set(());
        }
        addresses.retain(|id, _| !by_id.contains_key(id));
        by_id.extend(addresses.into_iter().map(|(id, address)| (id, Peer::new(id, address))));
    }
}

impl<P> Peer<P> {
    fn new(id: NodeId, address: String) -> Arc<Peer<P>> {
        Arc::new(Peer {
            id,
            address,
            addresses: Addresses::default(),
            removed: SetOnce::new(),
            returned: Notify::new(),
            round_trip: Duration::MAX.into(),
            window: Window::default(),
            shelf: Shelf::default(),
            outboxes: Default::default(),
            inbound_lanes: Default::default(),
        })
    }

    /// `open` is called for a lane's first packet only.
    pub fn outbox(&self, lane: Lane, open: impl FnOnce() -> Arc<Outbox<P>>) -> &Outbox<P> {
        self.outboxes[lane as usize].get_or_init(open)
    }

    pub fn inbound_lane(&self, lane: Lane) -> &InboundLane {
        self.inbound_lanes[lane as usize].get_or_init(InboundLane::default)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_counts_as_unlisted_until_the_list_has_it() {
        let (peers, listed) = (Peers::<()>::new(), |node| (NodeId(node), "host:1".to_owned()));
        peers.replace([listed(0)]);
        assert!(!peers.has_unlisted());
        assert!(peers.admit(NodeId(1)).is_some() && peers.has_unlisted());
        peers.replace([0, 1].map(listed));
        assert!(!peers.has_unlisted());
    }
}
