//! How to tell that two maps come from different histories.
//!
//! If the metadata group goes on from old disks, the cluster uses version numbers a second time. A machine that was
//! left out still has a map of the abandoned history, often with a higher version. So a map lists its latest
//! *milestones*: every edit but the coordinator's moves of slots, which are too many. Two maps have *parted* if they
//! disagree about a milestone that each would have to list.
//!
//! Each process that comes to lead the metadata group commits a milestone. So a cluster that goes on from old disks
//! parts from the abandoned history at once, whether or not its operator edits the map.

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Edit, Incarnation, METADATA_GROUP, NodeId};

const MILESTONES_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Milestone {
    version: u64,
    /// A random number of the process that made the edit. It tells the same edit in two histories apart.
    author: u32,
    nodes_before: u32,
    places_before: u32,
}

/// Both lists have the oldest first. They are empty before format 14.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestones {
    /// Those that added a node. They are never dropped, because its machine may come back at any time.
    additions: Vec<Milestone>,
    others: Vec<Milestone>,
}

impl Milestones {
    pub fn is_empty(&self) -> bool {
        self.additions.is_empty() && self.others.is_empty()
    }

    /// As much as [`ClusterMap::has_namesake_in`] needs.
    pub fn only_additions(&self) -> Milestones {
        Milestones { additions: self.additions.clone(), others: Vec::new() }
    }

    /// No milestone from this version on has been dropped.
    fn complete_from(&self) -> u64 {
        if self.others.len() < MILESTONES_MAX { 0 } else { self.others[0].version }
    }

    fn addition_of(&self, node: NodeId) -> Option<&Milestone> {
        self.additions.iter().find(|it| it.nodes_before == node.0)
    }
}

fn signature_of(Incarnation([a, b, c, d, ..]): Incarnation) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}

impl ClusterMap {
    /// Whether this process must commit a milestone if it leads the metadata group. A lone replica does not, because
    /// an old image of it must stay behind the cluster that has grown from it.
    pub fn lacks_milestone_by(&self, author: Incarnation) -> bool {
        self.metadata_replicas.len() > 1
            && self.milestones.others.iter().all(|it| it.author != signature_of(author))
    }

    /// Whether the metadata group has been founded again since the other map.
    pub fn has_refounded(&self, other: &ClusterMap) -> bool {
        self.slot_assignment(METADATA_GROUP).founded > other.slot_assignment(METADATA_GROUP).founded
    }

    /// Whether this map still lists every milestone that its history has had since the other's version.
    pub fn reaches_back_to(&self, other: &ClusterMap) -> bool {
        self.milestones.complete_from() <= other.version
    }

    /// Records the edit that has made this map from `base`, if it is a milestone.
    pub fn note_milestone(&mut self, base: &ClusterMap, edit: &Edit, author: Incarnation) {
        if matches!(edit, Edit::Arrange(_) | Edit::Overtake(_)) {
            return;
        }
        let milestone = Milestone {
            version: self.version,
            author: signature_of(author),
            nodes_before: base.nodes.len() as u32,
            places_before: base.places.len() as u32,
        };
        let Milestones { additions, others } = &mut self.milestones;
        if self.nodes.len() > base.nodes.len() {
            additions.push(milestone);
        } else {
            others.push(milestone);
            others.drain(..others.len().saturating_sub(MILESTONES_MAX));
        }
    }

    /// This map's milestones that the other would list if it had the same history, and does not.
    fn milestones_missed_by(&self, other: &ClusterMap) -> impl Iterator<Item = &Milestone> {
        let (own, theirs) = (&self.milestones, &other.milestones);
        let additions = own.additions.iter().filter(|it| !theirs.additions.contains(it));
        let others = own.others.iter().filter(|it| it.version >= theirs.complete_from());
        let others = others.filter(|it| !theirs.others.contains(it));
        additions.chain(others).filter(|it| it.version <= other.version)
    }

    /// How many nodes the two histories share, if it is certain that neither map descends from the other.
    pub fn nodes_at_parting_from(&self, other: &ClusterMap) -> Option<u32> {
        let missed = self.milestones_missed_by(other).chain(other.milestones_missed_by(self));
        missed.map(|it| it.nodes_before).min()
    }

    /// How many places both maps have. Beyond that, a number may stand for another place in each history.
    pub fn places_shared_with(&self, other: &ClusterMap) -> usize {
        let missed = self.milestones_missed_by(other).chain(other.milestones_missed_by(self));
        let listed = self.places.len().min(other.places.len());
        missed.map(|it| it.places_before as usize).fold(listed, Ord::min)
    }

    /// Whether a node with the other map, which has parted from this one, could adopt this one and keep its replicas
    /// of all the groups that they share.
    pub fn keeps_replicas_of(&self, other: &ClusterMap) -> bool {
        let keeps = |group| {
            let (own, theirs) = (self.slot_assignment(group), other.slot_assignment(group));
            own.founded == theirs.founded
                && own.epoch >= theirs.epoch
                && other.members(group).all(|node| self.members(group).any(|it| it == node))
        };
        let shared = self.places_shared_with(other);
        self.listings().take(shared).eq(other.listings().take(shared))
            && other
                .node_ids()
                .all(|it| self.node(it).is_some() && !self.has_namesake_in(other, it))
            && other.removed().is_subset(&self.removed())
            && other.place_ids().take(shared).chain([METADATA_GROUP]).all(keeps)
    }

    /// Whether each of the two maps has a node of this name, and they were added in different histories.
    pub fn has_namesake_in(&self, other: &ClusterMap, node: NodeId) -> bool {
        let additions = self.milestones.addition_of(node).zip(other.milestones.addition_of(node));
        additions.is_some_and(|(own, theirs)| own != theirs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeEntry;

    const N3: NodeId = NodeId(3);

    fn entry(number: usize) -> NodeEntry {
        let name = format!("n{number}");
        NodeEntry { host: name.clone(), peer_address: name.clone(), name, ..NodeEntry::default() }
    }

    fn first() -> ClusterMap {
        ClusterMap::new((0..3).map(entry).collect(), 1, 1)
    }

    fn after(base: &ClusterMap, edit: Edit, author: u8) -> ClusterMap {
        let mut next = base.edited(&edit).unwrap().unwrap();
        next.note_milestone(base, &edit, Incarnation([author; 8]));
        ClusterMap::decode(&next.encode()).unwrap()
    }

    fn edited(base: &ClusterMap, times: usize, author: u8) -> ClusterMap {
        (0..times).fold(base.clone(), |map, _| after(&map, Edit::Outdate(map.version), author))
    }

    fn with_node(base: &ClusterMap, author: u8) -> ClusterMap {
        after(base, Edit::AddNode(entry(base.nodes.len())), author)
    }

    #[test]
    fn a_descendant_has_not_parted_however_far_ahead_it_is() {
        let mut maps = vec![first(), with_node(&first(), 1)];
        for _ in 0..MILESTONES_MAX + 2 {
            maps.push(edited(maps.last().unwrap(), 1, 1));
        }
        let newest = maps.last().unwrap();
        assert_eq!(newest.milestones.others.len(), MILESTONES_MAX);
        for map in &maps {
            assert_eq!(map.nodes_at_parting_from(newest), None);
            assert!(!map.has_namesake_in(newest, N3));
        }
    }

    #[test]
    fn each_process_owes_one_milestone_unless_the_group_has_one_replica() {
        let [one, other] = [1, 2].map(|it| Incarnation([it; 8]));
        let marked = edited(&first(), 1, 1);
        assert!(first().lacks_milestone_by(one));
        assert!(!marked.lacks_milestone_by(one) && marked.lacks_milestone_by(other));
        assert!(!ClusterMap::new(vec![entry(0)], 1, 1).lacks_milestone_by(one));
    }

    #[test]
    fn a_history_that_added_a_node_has_parted_however_long_it_is() {
        for length in [0, 2 * MILESTONES_MAX] {
            let other = edited(&with_node(&first(), 2), length, 2);
            assert_eq!(edited(&first(), 1, 1).nodes_at_parting_from(&other), Some(3));
        }
    }

    #[test]
    fn the_same_addition_in_two_histories_makes_two_nodes() {
        let (one, other) = (with_node(&first(), 1), with_node(&first(), 2));
        assert!(one.has_namesake_in(&other, N3) && !one.has_namesake_in(&other, NodeId(1)));
    }

    #[test]
    fn a_history_that_only_made_edits_keeps_its_replicas_but_not_one_that_added_a_node() {
        let own = edited(&first(), 1, 1);
        assert!(own.keeps_replicas_of(&edited(&first(), 5, 2)));
        assert!(!own.keeps_replicas_of(&with_node(&first(), 2)));
        assert!(!with_node(&own, 1).keeps_replicas_of(&with_node(&first(), 2)));
    }

    #[test]
    fn a_place_that_both_histories_have_added_is_not_shared() {
        let with_place = |author| {
            let mut map = edited(&first(), 1, author);
            map.places.push(map.places[0].clone());
            map
        };
        assert_eq!(with_place(1).places_shared_with(&with_place(2)), 1);
        assert_eq!(with_place(1).places_shared_with(&edited(&with_place(1), 3, 2)), 2);
    }
}
