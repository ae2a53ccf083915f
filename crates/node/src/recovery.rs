//! Recovery: how a replica safely resumes its part in Raft after any start, even if its disk has lost
//! data.
//!
//! Raft relies on a replica to remember its votes and the entries that it acknowledged. A disk that was
//! emptied or rolled back breaks that assumption, and yet looks healthy. However, every vote went to a
//! peer that had already stored the term, and every entry came from a peer that had it. So *all* the
//! peers together know an upper bound on what this replica ever promised, and the replica asks them for
//! it.
//!
//! 1. **Asking.** The replica takes no part in Raft until every peer has reported its term and the
//!    position of the end of its log. The exception is a peer that the others had excluded (`exclusion.rs`).
//!    A replica that knows its disk to be whole may do without any peer (`bookmark.rs`).
//! 2. **Catching up.** The replica adopts the highest term reported, as if it had already voted in that
//!    term, and acknowledges appends. It does not campaign, and it does not vote for a candidate whose
//!    log is behind the highest position reported.
//! 3. **Done.** Recovery ends when the replica's own log has reached that position.
//!
//! The caller must ensure that each answer was given after this start, and that the peer had synced
//! what it reports. It must also check the answers for signs of more than one bad disk (`provenance.rs`).
//! These modules depend on nothing else in the node, so that `crates/model` can check them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_map::NodeId;
pub use waypoint_map::Position;

use crate::provenance::Provenance;

/// What a peer has on its disk. A peer answers even while it is itself recovering.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    pub term: u64,
    pub position: Position,
    pub provenance: Provenance,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    /// What each peer has answered. The map is empty once recovery is done.
    peers: BTreeMap<NodeId, Heard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Heard {
    Nothing,
    Current(Answer),
    /// The peer has restarted since it answered. The old answer still applies until a new one replaces
    /// it.
    Outdated(Answer),
}

impl Heard {
    fn answer(self) -> Option<Answer> {
        match self {
            Heard::Nothing => None,
            Heard::Current(answer) | Heard::Outdated(answer) => Some(answer),
        }
    }
}

impl Recovery {
    pub fn new(peers: impl IntoIterator<Item = NodeId>) -> Recovery {
        Recovery { peers: peers.into_iter().map(|peer| (peer, Heard::Nothing)).collect() }
    }

    pub fn wants_answer_from(&self, peer: NodeId) -> bool {
        matches!(self.peers.get(&peer), Some(Heard::Nothing | Heard::Outdated(_)))
    }

    /// Records an answer. Once all peers have answered, returns the highest term reported. Before the
    /// replica handles any Raft message, it must adopt that term if its own is lower, and count itself
    /// as having voted in it.
    #[must_use]
    pub fn handle_answer(&mut self, peer: NodeId, answer: Answer) -> Option<u64> {
        if !self.wants_answer_from(peer) {
            return None;
        }
        self.peers.insert(peer, Heard::Current(answer));
        self.highest(|answer| answer.term)
    }

    /// Does without a peer's answer. The replica must have excluded that peer, or be intact.
    pub fn skip(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
    }

    pub fn answers(&self) -> impl Iterator<Item = (NodeId, Answer)> {
        self.peers.iter().filter_map(|(peer, heard)| Some((*peer, heard.answer()?)))
    }

    /// Marks the peer to be asked again. It may have lost the position that it reported, and then no
    /// replica could ever reach that position. Accepting a lower one is safe: only one disk is bad at a
    /// time, so if the peer's disk is bad, ours is not.
    pub fn handle_peer_restarted(&mut self, peer: NodeId) {
        self.ask_again(peer);
    }

    /// The peer's answer still counts meanwhile.
    pub fn ask_again(&mut self, peer: NodeId) {
        if let Some(heard) = self.peers.get_mut(&peer)
            && let Heard::Current(answer) = *heard
        {
            *heard = Heard::Outdated(answer);
        }
    }

    /// Call it whenever the replica's own log or the answers may have changed.
    pub fn handle_own_position(&mut self, position: Position) {
        if self.may_vote_for(position) {
            self.peers.clear();
        }
    }

    pub fn may_acknowledge(&self) -> bool {
        self.peers.values().all(|heard| *heard != Heard::Nothing)
    }

    /// This is in addition to Raft's own conditions, and holds for pre-votes too.
    pub fn may_vote_for(&self, candidate: Position) -> bool {
        self.highest(|answer| answer.position).is_some_and(|highest| candidate >= highest)
    }

    /// Whether recovery has finished. Only then may the replica campaign.
    pub fn is_done(&self) -> bool {
        self.peers.is_empty()
    }

    /// `None` until all have answered.
    fn highest<T: Ord + Default>(&self, part: impl Fn(Answer) -> T) -> Option<T> {
        let mut heard = self.peers.values();
        heard.try_fold(T::default(), |highest, heard| Some(highest.max(part(heard.answer()?))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: NodeId = NodeId(1);
    const B: NodeId = NodeId(2);

    fn at(term: u64, index: u64) -> Position {
        Position { term, index }
    }

    #[test]
    fn one_answer_is_not_enough() {
        let mut recovery = Recovery::new([A, B]);
        assert_eq!(
            recovery.handle_answer(A, Answer { term: 3, position: at(3, 9), ..Answer::default() }),
            None
        );
        recovery.handle_own_position(at(9, 99));
        assert!(
            !recovery.may_acknowledge() && !recovery.may_vote_for(at(9, 99)) && !recovery.is_done()
        );
    }

    #[test]
    fn a_longer_log_of_an_older_term_is_behind() {
        let mut recovery = Recovery::new([A, B]);
        assert_eq!(
            recovery.handle_answer(A, Answer { term: 5, position: at(2, 50), ..Answer::default() }),
            None
        );
        assert_eq!(
            recovery.handle_answer(B, Answer { term: 3, position: at(3, 9), ..Answer::default() }),
            Some(5)
        );
        assert!(recovery.may_acknowledge());
        assert!(!recovery.may_vote_for(at(2, 50)) && recovery.may_vote_for(at(3, 9)));
        recovery.handle_own_position(at(3, 8));
        assert!(!recovery.is_done());
        recovery.handle_own_position(at(3, 9));
        assert!(recovery.is_done());
    }

    #[test]
    fn a_restarted_peer_is_asked_again_and_its_old_answer_binds_meanwhile() {
        let mut recovery = Recovery::new([A]);
        assert_eq!(
            recovery.handle_answer(A, Answer { term: 3, position: at(3, 9), ..Answer::default() }),
            Some(3)
        );
        recovery.handle_peer_restarted(A);
        assert!(recovery.wants_answer_from(A) && !recovery.may_vote_for(at(3, 8)));
        assert_eq!(recovery.handle_answer(A, Answer::default()), Some(0));
        assert!(recovery.may_vote_for(at(3, 8)));
    }
}
