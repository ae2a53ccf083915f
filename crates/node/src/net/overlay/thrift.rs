//! The detours that a search tries in a cluster that is too large for every pair to stay connected.
//!
//! An overloaded node cannot be told from one behind a broken path, so overload makes every node search for most others.
//! If those searches opened connections, the handshakes would make answers later still, and the cluster would never recover.
//! So a search first keeps to the links that are in use anyway: those between neighbours, and those of the grid. That is
//! enough if only one end has lost its links. The few paths that need new connections come later, and are rationed.

use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::Overlay;
use crate::packet::Path;

/// Up to this many nodes, the transport keeps every lane to every peer open, so a search seldom dials.
const CONNECTED_NODES_MAX: usize = 48;
/// How many neighbours of each end are tried in one step.
const NEIGHBOURS_MAX: usize = 3;
/// A node tries new links for one destination in this time, and may save up this many turns.
const TURN_INTERVAL: Duration = Duration::from_secs(2);
const TURNS_SAVED_MAX: u32 = 4;

#[derive(Default)]
pub struct Ration {
    /// When all the turns that have been taken will have been earned again.
    whole_at: Moment,
}

impl Ration {
    fn take_turn(&mut self, now: Moment) -> bool {
        let has_turn = self.whole_at.since(now) <= TURN_INTERVAL * (TURNS_SAVED_MAX - 1);
        if has_turn {
            self.whole_at = self.whole_at.max(now) + TURN_INTERVAL;
        }
        has_turn
    }
}

impl Overlay {
    pub(super) fn is_thrifty_towards(&self, to: NodeId) -> bool {
        self.map.nodes.len() > CONNECTED_NODES_MAX && self.is_relayed(to)
    }

    /// Through a neighbour of either end, which the other end reaches by its relay. The node's own relays are among
    /// them, because as detours they may take large items too.
    pub(super) fn detours_on_open_links(&mut self, to: NodeId, living: Vec<NodeId>) -> Vec<Path> {
        let [ours, theirs] = self.draw_few_neighbours(to, living);
        // Each relay in turn, in case one of them is at fault.
        let relay = |turn: usize, a, b| Some(self.relays.grid.relays(a, b)?[turn % 2]);
        let ours = ours.iter().enumerate().map(|(turn, &it)| [Some(it), relay(turn, it, to)]);
        let theirs = theirs.iter().enumerate().map(|(turn, &it)| match relay(turn, self.me, it) {
            None => [Some(it), None],
            relay => [relay, Some(it)],
        });
        let paths = ours.chain(theirs).map(|via| Path::direct(self.me, to).via(via));
        let has_no_loop = |path: &Path| path.has_link(self.me, path.relay().unwrap_or(to));
        paths.chain(self.relayed_paths(to)).filter(has_no_loop).map(as_detour).collect()
    }

    /// Through a neighbour of each end, or directly. There are none while the ration is spent.
    pub(super) fn detours_on_new_links(
        &mut self,
        now: Moment,
        to: NodeId,
        living: Vec<NodeId>,
    ) -> Vec<Path> {
        if !self.ration.take_turn(now) {
            return Vec::new();
        }
        let [ours, theirs] = self.draw_few_neighbours(to, living);
        let direct = Path::direct(self.me, to);
        let pairs = ours.iter().cycle().zip(&theirs).filter(|(first, second)| first != second);
        let paths = pairs.map(|(first, second)| direct.via([Some(*first), Some(*second)]));
        paths.chain([direct]).map(as_detour).collect()
    }

    /// Some of this node's living neighbours, and some of the other's.
    fn draw_few_neighbours(&mut self, to: NodeId, living: Vec<NodeId>) -> [Vec<NodeId>; 2] {
        [living, self.map.neighbours_of(to).into_iter().collect()].map(|nodes| {
            let mut drawn = self.draw_neighbours(nodes, to);
            drawn.truncate(NEIGHBOURS_MAX);
            drawn
        })
    }
}

fn as_detour(path: Path) -> Path {
    Path { is_detour: true, ..path }
}
