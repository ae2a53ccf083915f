//! How to tell that two maps come from different histories.
//!
//! After every node has been restored from a backup, the cluster uses version numbers a second time. A machine
//! that was added after the backup still has a map of the abandoned history, often with a higher version. So a
//! map lists its latest *milestones*: the edits that changed the nodes, the places or the tokens.
//!
//! To refuse a true map is worse than to take a false one, so only proof counts here. Maps that share no
//! milestone prove nothing, and neither does a map that merely continues another.

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, METADATA_GROUP, NodeId};

const MILESTONES_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub version: u64,
    /// A random number of the process that made the edit. It tells the same edit in two histories apart.
    pub author: u32,
    /// How many nodes the map listed after the edit.
    pub nodes: u32,
}

impl ClusterMap {
    /// Records the edit that made this map from `base`, if it is a milestone.
    pub fn note_milestone(&mut self, base: &ClusterMap, author: u32) {
        if self.directory_version != base.directory_version || self.nodes.len() != base.nodes.len()
        {
            let nodes = self.nodes.len() as u32;
            self.milestones.push(Milestone { version: self.version, author, nodes });
            self.milestones.drain(..self.milestones.len().saturating_sub(MILESTONES_MAX));
        }
    }

    /// The last milestone that the two maps share, if it is certain that neither descends from the other.
    fn parting_from(&self, other: &ClusterMap) -> Option<Milestone> {
        // A metadata group that is founded again may rightly leave some versions behind.
        let founded = |map: &ClusterMap| map.slot_assignment(METADATA_GROUP).founded;
        if self.is_placeholder() || founded(self) != founded(other) {
            return None;
        }
        let shared = *self.milestones.iter().rfind(|it| other.milestones.contains(it))?;
        let has_missed = |map: &ClusterMap, of: &ClusterMap| {
            of.milestones.iter().any(|it| shared.version < it.version && it.version <= map.version)
        };
        (has_missed(self, other) || has_missed(other, self)).then_some(shared)
    }

    /// Whether each of the two maps has a node of this name, and they were added in different histories.
    pub fn has_namesake_in(&self, other: &ClusterMap, node: NodeId) -> bool {
        self.node(node).is_some()
            && other.node(node).is_some()
            && self.parting_from(other).is_some_and(|shared| node.0 >= shared.nodes)
    }

    /// Whether `me`, which has this map, must not take the offered one from `sender`, because that node was
    /// added in another history.
    ///
    /// This map may be the abandoned one, if the metadata group has accepted a loss. So the nodes that both
    /// histories share are always believed, and so is any node if none of those is left to ask.
    pub fn distrusts(&self, offered: &ClusterMap, sender: NodeId, me: NodeId) -> bool {
        let can_tell = |node: NodeId| {
            node != me && offered.membership(node).stays() && !offered.down.contains(&node)
        };
        self.parting_from(offered).is_some_and(|shared| {
            sender.0 >= shared.nodes && offered.node_ids().take(shared.nodes as usize).any(can_tell)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Edit, Membership, NodeEntry};

    const N0: NodeId = NodeId(0);
    const N1: NodeId = NodeId(1);
    const N3: NodeId = NodeId(3);

    fn entry(number: usize) -> NodeEntry {
        let name = format!("n{number}");
        NodeEntry { host: name.clone(), peer_address: name.clone(), name, ..NodeEntry::default() }
    }

    fn after(base: &ClusterMap, edit: Edit, author: u32) -> ClusterMap {
        let mut next = base.edited(&edit).unwrap().unwrap();
        next.note_milestone(base, author);
        next
    }

    fn with_place(base: &ClusterMap, author: u32) -> ClusterMap {
        let name = format!("annex-{}", base.version);
        after(base, Edit::AddPlace { name, region: None, up: Default::default() }, author)
    }

    fn with_node(base: &ClusterMap, author: u32) -> ClusterMap {
        after(base, Edit::AddNode(entry(base.nodes.len())), author)
    }

    fn backup() -> ClusterMap {
        with_place(&ClusterMap::new((0..3).map(entry).collect(), 1, 1), 0)
    }

    #[test]
    fn a_descendant_is_believed_however_far_ahead_it_is() {
        let mut maps = vec![backup(), with_node(&backup(), 1)];
        for _ in 0..MILESTONES_MAX + 2 {
            maps.push(with_place(maps.last().unwrap(), 1));
        }
        let newest = maps.last().unwrap();
        assert_eq!(newest.milestones.len(), MILESTONES_MAX);
        for map in &maps {
            assert!(!map.distrusts(newest, N3, N0));
            assert!(!map.has_namesake_in(newest, N3) && !newest.has_namesake_in(map, N3));
        }
    }

    #[test]
    fn another_history_is_believed_only_from_shared_nodes_while_any_is_left() {
        let own = with_place(&backup(), 1);
        let mut other = with_place(&with_node(&backup(), 2), 2);
        assert!(own.distrusts(&other, N3, N0));
        assert!(!own.distrusts(&other, N1, N0));
        other.nodes[1].membership = Membership::Removed;
        assert!(own.distrusts(&other, N3, N0));
        other.down.insert(NodeId(2));
        assert!(!own.distrusts(&other, N3, N0));
    }

    #[test]
    fn a_metadata_group_that_was_founded_again_is_believed() {
        let other = with_node(&backup(), 2).with_metadata_group_refounded(N1, &Default::default());
        let own = with_node(&backup(), 1);
        assert!(!own.distrusts(&other, N3, N0) && !own.has_namesake_in(&other, N3));
    }

    #[test]
    fn the_same_addition_in_two_histories_makes_two_nodes() {
        let (one, other) = (with_node(&backup(), 1), with_node(&backup(), 2));
        assert!(one.has_namesake_in(&other, N3) && !one.has_namesake_in(&other, N1));
    }
}
