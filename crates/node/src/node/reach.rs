//! Noticing that large packets do not reach this node, or do not leave it, although its pings are answered.
//!
//! A leader on such a node may have nothing large to commit, and then never resigns (`replica/progress.rs`).
//! But it cannot be given a large hop, command or program, or cannot give a large reply, and no detour helps.
//! Senders that try again ask who leads. So while a leader is being asked that, its node now and then sends a
//! padded ping to a follower. If several in a row have no answer, it hands over all its leaderships.

use waypoint_map::NodeId;
use waypoint_place::{Moment, PlaceId};

use super::Node;
use crate::replica::Input;

const UNANSWERED_MAX: u32 = 3;

#[derive(Default)]
pub struct Reach {
    test_at: Moment,
    /// How many tests in a row have had no answer, with no long gap between them.
    unanswered: u32,
    /// The node that sent it. It is tried alone at first, because padding that is lost holds up its lane.
    answerer: Option<NodeId>,
}

impl Node {
    /// Call this when somebody asks who leads the place.
    pub(super) fn test_reach(&mut self, place: PlaceId) {
        let (now, reach, peers) = (self.now.moment, &mut self.reach, &mut self.peers);
        if now < reach.test_at || !self.scheduler.led().contains(&place.into()) {
            return;
        }
        // On a slow link the pings would wait behind the large packets that are crossing it.
        let is_slow = peers.neighbours().any(|node| peers.flows.is_moving(now, node));
        if is_slow || now.since(reach.test_at) > self.settings.stall_after * 2 {
            reach.unanswered = 0;
        }
        reach.test_at = now + self.settings.stall_after / UNANSWERED_MAX;
        if reach.unanswered >= UNANSWERED_MAX {
            self.scheduler.post_to_leaders(|| Input::OutOfReach);
        }
        let is_living = |node: &NodeId| *node != self.me && !is_slow && peers.is_alive(*node);
        let nodes: Vec<NodeId> = match reach.answerer.filter(is_living) {
            Some(node) if reach.unanswered == 0 => vec![node],
            _ => self.topology.map.members(place).filter(is_living).collect(),
        };
        reach.unanswered += u32::from(!nodes.is_empty());
        nodes.into_iter().for_each(|node| peers.ping_with_padding(now, node));
    }

    pub(super) fn handle_padded_pong(&mut self, from: NodeId) {
        let test_at = self.now.moment + self.settings.stall_after;
        self.reach = Reach { test_at, unanswered: 0, answerer: Some(from) };
    }
}
