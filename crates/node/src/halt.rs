//! Decides from the answers to a recovery whether the group must halt. `provenance.rs` explains why.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_map::{Configuration, NodeId, Position};

use crate::provenance::{ANY_POSITION, MOVED, Reach};
use crate::recovery::Answer;

/// Why a group cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Halt {
    /// A quorum of its disks have lost entries, and the best copy that is left may lack some.
    MayBeBehind,
    /// A quorum of its disks have lost entries, and no replica has any.
    NoCopy,
    TwoHistories,
}

impl Answer {
    /// How far the replica's log may have reached before it lost entries, given all the answers.
    pub fn lost(&self, answers: &BTreeMap<NodeId, Answer>) -> Option<Position> {
        self.provenance.lost.or(self.was_emptied(answers).then_some(ANY_POSITION))
    }

    fn was_emptied(&self, answers: &BTreeMap<NodeId, Answer>) -> bool {
        self.position.index == 0
            && answers.values().any(|it| it.provenance.history.reach == Reach::HeldByAll)
    }
}

/// Examines the answers of a recovering replica's peers, together with its own.
pub fn find_halt(
    configuration: &Configuration,
    removed: &BTreeSet<NodeId>,
    answers: &BTreeMap<NodeId, Answer>,
) -> Option<Halt> {
    let histories = || answers.values().map(|answer| answer.provenance.history);
    if histories().any(|one| histories().any(|other| one.conflicts_with(other))) {
        return Some(Halt::TwoHistories);
    }
    // As in an election, a log that is no further than another has no committed entry that the other lacks.
    let best = answers.values().map(|answer| answer.position).max().unwrap_or_default();
    // Moved files are believed, unless a replica that has stayed has got further than all of them. One that was moved
    // too may have been the last to stop, so what it has only proposed does not count.
    let is_moved = |answer: &Answer| answer.provenance.lost == Some(MOVED);
    let has_stayed = |it: &Answer| !is_moved(it) && it.provenance.shared_if_moved_whole().is_none();
    let holders = |index| answers.values().filter(|it| it.position.index >= index).count();
    let mut shared = answers.values().filter_map(|it| it.provenance.shared_if_moved_whole());
    let are_outdated = answers.values().filter(|it| it.position == best).all(has_stayed)
        || shared.any(|index| holders(index) == 1);
    let has_lost = |it: &Answer| it.lost(answers) > Some(best) || (is_moved(it) && are_outdated);
    let is_gone =
        |node: NodeId| removed.contains(&node) || answers.get(&node).is_some_and(has_lost);
    let halt = if best.index == 0 { Halt::NoCopy } else { Halt::MayBeBehind };
    configuration.has_lost_a_quorum(is_gone).then_some(halt)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::provenance::{Provenance, moved_whole};

    /// The last replica's log is the longest.
    fn halt_with(losses: [Option<Position>; 3]) -> Option<Halt> {
        let answer = |(node, lost)| {
            let position = Position { term: 1, index: 5 + u64::from(node) };
            let provenance = Provenance { lost, ..Provenance::default() };
            (NodeId(node), Answer { term: 1, position, provenance })
        };
        let replicas = (0..3).map(NodeId).collect();
        let configuration = Configuration { epoch: 0, replicas, arrival: None };
        find_halt(&configuration, &BTreeSet::new(), &(0..).zip(losses).map(answer).collect())
    }

    #[test]
    fn files_that_were_moved_whole_outdate_no_others_by_proposals_and_are_not_outdated() {
        let (moved, whole) = (Some(MOVED), Some(moved_whole(6)));
        assert_eq!(halt_with([moved, moved, None]), Some(Halt::MayBeBehind));
        assert_eq!(halt_with([moved, moved, whole]), None);
        assert_eq!(halt_with([whole, whole, None]), None);
    }

    #[test]
    fn moved_files_are_old_if_they_lack_what_whole_ones_show_to_have_been_shared() {
        let (moved, whole) = (Some(MOVED), Some(moved_whole(7)));
        assert_eq!(halt_with([moved, moved, whole]), Some(Halt::MayBeBehind));
        assert_eq!(halt_with([moved, None, whole]), None);
    }
}
