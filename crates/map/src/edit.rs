//! The edits that can be made to the cluster map. Each is idempotent, so it is safe to retry.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use waypoint_place::{Era, Listing, Name, PlaceId, Standing};

use super::{ClusterMap, Handover, Membership, NodeEntry, NodeId, PlaceEntry, Survey};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Changes nothing, and so is how to get the current map.
    Nothing,
    /// An edit that rests on something that was found out under this [`ClusterMap::directory_version`]. It
    /// is refused under any other, unless it has been made already.
    IfUnchanged {
        directory_version: u64,
        edit: Box<Edit>,
    },
    Access(super::AccessEdit),
    /// Closes a place. The coordinator completes the retirement once the place is empty.
    Retire {
        place: PlaceId,
        drops_tables: bool,
    },
    /// Declares a place lost. The coordinator then runs loss recovery.
    DeclareLost(PlaceId),
    /// Adds a node, whose name must match the next id. The coordinator then gives it its share of the
    /// slots.
    AddNode(NodeEntry),
    /// Tells the coordinator to move the node's slots away, and then to remove the node. This never
    /// costs a group its quorum, whether or not the node answers meanwhile.
    DrainNode(NodeId),
    /// Like `DrainNode`, for a node that is down. See [`Membership::PresumedDead`].
    PresumeDead(NodeId),
    /// Gives up the node's disk at once. It is refused if that would lose a group that the operator
    /// has not agreed to lose.
    ForceRemoval {
        node: NodeId,
        may_lose: BTreeSet<PlaceId>,
    },
    AddPlace {
        name: String,
        region: Option<String>,
        /// The nodes that have answered since the command was given.
        up: BTreeSet<NodeId>,
    },
    /// Adds a table to the places that are added later. Existing places must be sent a command of their
    /// own.
    AddTable(Name),
    /// A second place knows of every launch at this one. See [`PlaceEntry::owes_copies`].
    CopiesDelivered(PlaceId),

    // Only the coordinator makes these.
    Arrange(Survey),
    BeginHandover(PlaceId),
    AbandonHandover {
        attempt: u64,
    },
    FinishHandover {
        attempt: u64,
    },
    FinishLossRecovery {
        era: Era,
    },

    Backup(super::BackupEdit),
    /// Like `AddNode`, and replaces every token if the node is the cluster's second. An image of the first
    /// from before then would serve alone, and must find no client that it accepts.
    Grow(NodeEntry, super::TokenHash),
    BeginAudit(BTreeSet<PlaceId>),
    /// Ends the audit with this number.
    FinishAudit(u64),
    /// Switches the cluster to this version, which every node must support.
    RaiseVersion(u8),
    /// Adds or drops a table for the places that are added later, if that takes its name to this
    /// [generation](ClusterMap::generation_of).
    ReachGeneration {
        name: Name,
        generation: u64,
    },
    /// Takes the map past this version, so that no edit that was based on it can still apply.
    Outdate(u64),
    /// Takes back the leave to drop a retiring place's tables unsaved, unless it is too late.
    KeepTables(PlaceId),
    /// Raises the version by one, unless it is past this one. An edit is repeated until it changes nothing.
    Overtake(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditError {
    #[error(transparent)]
    Access(#[from] super::AccessError),
    #[error("the cluster's places have changed since the command was checked")]
    Outdated,
    #[error("the cluster has no such place")]
    UnknownPlace,
    #[error("it is the last open place, and there must be one to take over its launches")]
    LastPlace,
    #[error("the place has been retired, so there is nothing to lose")]
    AlreadyRetired,
    #[error("the cluster has no such node")]
    UnknownNode,
    #[error("too few nodes would remain: {remaining}, and {needed} are needed")]
    TooFewNodes { remaining: usize, needed: usize },
    #[error("the removal would lose more than was announced, because the cluster has changed")]
    UnannouncedLoss,
    #[error("another node has that name or address")]
    NodeTaken,
    #[error("a place of that name has been retired or lost, and names are not used again")]
    NameUsed,
    #[error("the recovery from a lost place is under way, and must end first")]
    LossRecoveryUnderWay,
    #[error("the cluster has lost as many places as it can count")]
    TooManyLost,
    #[error(
        "region {region} would have {hosts} of the {needed} hosts that a place's replicas need"
    )]
    TooFewHosts { region: String, hosts: usize, needed: usize },
    #[error(
        "the cluster has regions, so everything needs one: use --region, or REGION=HOST at init"
    )]
    RegionMissing,
    #[error("the cluster's first node has no region, so nothing in it can have one")]
    NoRegions,
    #[error("the host {host} is in another region")]
    HostInTwoRegions { host: String },
    #[error("the place exists in another region, and cannot be moved")]
    PlaceElsewhere,
    #[error("{0} is under way, and must end first")]
    UnderWay(&'static str),
    #[error("zones need format 15, and the cluster's is older")]
    ZonesTooNew,
    #[error("the cluster's nodes are in zones ({zones}), so a new one needs --zone")]
    ZoneMissing { zones: String },
}

impl Edit {
    /// Makes the edit depend on the places being as they are in this map.
    pub fn if_unchanged_since(self, map: &ClusterMap) -> Edit {
        Edit::IfUnchanged { directory_version: map.directory_version, edit: Box::new(self) }
    }
}

impl EditError {
    /// What to do about an edit that is refused for the state of the cluster, and not for its own fault.
    pub fn remedy(&self) -> Option<&'static str> {
        match self {
            EditError::TooFewNodes { .. } => Some("add one first, with `waypoint node add`"),
            EditError::TooFewHosts { .. } => Some("add a node on another host there"),
            EditError::ZonesTooNew => Some("run `waypoint upgrade finalize` first"),
            EditError::LastPlace => Some("add another first, with `waypoint place add`"),
            _ => None,
        }
    }
}

impl ClusterMap {
    /// The next version, or `None` if the edit has nothing left to do.
    pub fn edited(&self, edit: &Edit) -> Result<Option<ClusterMap>, EditError> {
        let mut next = self.clone();
        // The nodes that can commit an edit of such a map let no earlier release near them.
        if self.awaits_raising() {
            next.cluster_version = waypoint_place::VERSION;
        }
        let is_current =
            |attempt| self.handover.is_some_and(|handover| handover.attempt == attempt);
        match *edit {
            Edit::IfUnchanged { directory_version, ref edit } => {
                return match self.edited(edit)? {
                    Some(_) if directory_version != self.directory_version => {
                        Err(EditError::Outdated)
                    }
                    next => Ok(next),
                };
            }
            Edit::Access(ref edit) => next.access.edit(edit)?,
            Edit::Retire { place, drops_tables } => next.retire(place, drops_tables)?,
            // Loss recovery waits for hops, which a paused cluster does not make.
            Edit::DeclareLost(_) if self.restoration.is_some() => {
                return Err(EditError::UnderWay("the pause before `waypoint cluster resume`"));
            }
            Edit::DeclareLost(place) => next.declare_lost(place)?,
            Edit::AddNode(ref node) => next.add_node(node)?,
            Edit::Grow(ref node, operator) => {
                next.add_node(node)?;
                if (self.nodes.len(), next.nodes.len()) == (1, 2) {
                    next.access.replace_all(operator)?;
                }
            }
            Edit::RaiseVersion(version) => next.cluster_version = next.cluster_version.max(version),
            Edit::DrainNode(node) => next.drain_node(node)?,
            Edit::PresumeDead(node) => next.presume_dead(node)?,
            Edit::ForceRemoval { node, ref may_lose } => {
                self.check_removal(node, &self.removed(), true)?;
                self.check_forced_removal(node, &self.removed(), may_lose)?;
                next.nodes[node.0 as usize].membership = Membership::Removed;
            }
            Edit::AddPlace { ref name, ref region, ref up } => {
                next.add_place(name, region.as_deref(), up)?
            }
            Edit::AddTable(ref name) => next.add_table(name),
            Edit::ReachGeneration { ref name, generation } => {
                if self.generation_of(name) + 1 == generation {
                    next.added_tables.push(name.clone());
                }
            }
            Edit::Outdate(version) => next.version += u64::from(self.version == version),
            Edit::Overtake(version) if self.version > version => {}
            Edit::Overtake(_) => next.directory_version = self.version + 1,
            Edit::KeepTables(place) => {
                let is_handing_over = self.handover.is_some_and(|it| it.place == place);
                next.entry_mut(place)?.drops_tables &=
                    is_handing_over || self.replicas(place).is_empty();
            }
            Edit::CopiesDelivered(place) => next.entry_mut(place)?.owes_copies = false,
            Edit::BeginAudit(ref places) => {
                let audit = next.audit.get_or_insert_default();
                if !places.is_subset(&audit.places) {
                    (audit.number, audit.places) = (self.version + 1, &audit.places | places);
                }
            }
            Edit::FinishAudit(number) => drop(next.audit.take_if(|it| it.number == number)),
            Edit::Backup(edit) => next.edit_backup(edit)?,
            Edit::Arrange(ref survey) => next.arrange(survey),
            Edit::BeginHandover(place) => next.begin_handover(place)?,
            Edit::AbandonHandover { attempt } if is_current(attempt) => next.handover = None,
            Edit::FinishHandover { attempt } if is_current(attempt) => next.finish_handover(),
            Edit::FinishLossRecovery { era } => {
                drop(next.loss_recovery.take_if(|loss_recovery| loss_recovery.era == era))
            }
            Edit::Nothing | Edit::AbandonHandover { .. } | Edit::FinishHandover { .. } => {}
        }
        // Loading ends once every place has its state from the backup, which has only these places, in this format.
        let is_raised = matches!(edit, Edit::RaiseVersion(it) if *it > self.cluster_version);
        if self.is_loading() && (is_raised || !next.listings().eq(self.listings())) {
            return Err(EditError::UnderWay("the restore"));
        }
        if let Some(mut audit) = next.audit.take() {
            audit.places.retain(|place| !next.replicas(*place).is_empty());
            next.audit = Some(audit).filter(|audit| !audit.places.is_empty());
        }
        if next.check_backup_may_cut().is_err() {
            next.backup.take_if(|backup| !backup.order.is_cut);
        }
        if !next.listings().eq(self.listings())
            || next.audit != self.audit
            || next.cluster_version != self.cluster_version
            || next.access != self.access
            || (next.backup, next.restoration) != (self.backup, self.restoration)
        {
            next.directory_version = self.version + 1;
        }
        if next == *self {
            return Ok(None);
        }
        for place in self.places_without_witnesses() {
            next.entry_mut(place)?.owes_copies = true;
        }
        Ok((next != *self).then(|| ClusterMap { version: self.version + 1, ..next }))
    }

    /// Checks that enough nodes would remain to fill every slot or, for a forced removal, every quorum.
    pub fn check_removal(
        &self,
        node: NodeId,
        removed: &BTreeSet<NodeId>,
        is_forced: bool,
    ) -> Result<(), EditError> {
        self.node(node).ok_or(EditError::UnknownNode)?;
        let stays = |it: &NodeId| self.membership(*it).stays() && !removed.contains(it);
        let remaining = self.node_ids().filter(stays).filter(|it| *it != node).count();
        let slots = self.groups().map(|place| self.replicas(place).len()).max().unwrap_or(1);
        let needed = if is_forced { slots.div_ceil(2) } else { slots };
        if !stays(&node) {
            return Ok(());
        }
        self.check_region_without(node, |it| it != node && stays(&it), needed)?;
        (remaining >= needed).then_some(()).ok_or(EditError::TooFewNodes { remaining, needed })
    }

    /// Checks that a node remains, and that nothing is lost but what the operator has accepted. For a node
    /// that is down, that is all: no node can be added until the dead ones that stop the metadata group
    /// have been removed.
    pub fn check_forced_removal(
        &self,
        node: NodeId,
        removed: &BTreeSet<NodeId>,
        may_lose: &BTreeSet<PlaceId>,
    ) -> Result<(), EditError> {
        self.node(node).ok_or(EditError::UnknownNode)?;
        let gone = removed | &BTreeSet::from([node]);
        if !self.node_ids().any(|it| self.membership(it).stays() && !gone.contains(&it)) {
            return Err(EditError::TooFewNodes { remaining: 0, needed: 1 });
        }
        let is_lost = |it| self.is_lost_without(it, &gone) && !self.is_lost_without(it, removed);
        match self.groups().any(|place| is_lost(place) && !may_lose.contains(&place)) {
            true => Err(EditError::UnannouncedLoss),
            false => Ok(()),
        }
    }

    fn add_node(&mut self, node: &NodeEntry) -> Result<(), EditError> {
        let is_at_its_address = |other: &&NodeEntry| {
            other.membership != Membership::Removed && other.peer_address == node.peer_address
        };
        match self.nodes.iter().find(is_at_its_address) {
            Some(other) if other.name == node.name => {}
            None if node.name == NodeId(self.nodes.len() as u32).to_string() => {
                self.check_region_of(node)?;
                self.check_zone_of(node)?;
                self.nodes.push(NodeEntry { membership: Membership::Joining, ..node.clone() });
                self.check_zones_are_known()?;
            }
            _ => return Err(EditError::NodeTaken),
        }
        Ok(())
    }

    fn drain_node(&mut self, node: NodeId) -> Result<(), EditError> {
        self.check_removal(node, &BTreeSet::new(), false)?;
        if self.membership(node).stays() {
            self.nodes[node.0 as usize].membership = Membership::Leaving;
        }
        Ok(())
    }

    fn presume_dead(&mut self, node: NodeId) -> Result<(), EditError> {
        self.drain_node(node)?;
        if self.membership(node) == Membership::Leaving {
            self.nodes[node.0 as usize].membership = Membership::PresumedDead;
        }
        Ok(())
    }

    fn add_place(
        &mut self,
        name: &str,
        region: Option<&str>,
        up: &BTreeSet<NodeId>,
    ) -> Result<(), EditError> {
        if let Some(place) = self.places.iter().find(|place| place.listing.name == name) {
            if region.is_some() && place.region.as_deref() != region {
                return Err(EditError::PlaceElsewhere);
            }
            let is_open = place.listing.standing == Standing::Open;
            return is_open.then_some(()).ok_or(EditError::NameUsed);
        }
        // A new place would miss the recovery's earlier phases. But a recovery that waits for places beyond
        // repair begins again when they are declared lost, and the last of them needs a successor.
        if self.loss_recovery.is_some() && !self.is_every_open_place_beyond_repair() {
            return Err(EditError::LossRecoveryUnderWay);
        }
        self.check_region_for_place(region)?;
        let replicas = self.choose_replicas(region, |node| up.contains(&node));
        self.founding.unborn.insert(PlaceId(self.places.len() as u32));
        self.places.push(PlaceEntry {
            listing: Listing { name: name.to_owned(), standing: Standing::Open },
            replicas,
            region: region.map(str::to_owned),
            drops_tables: false,
            hides_launches: false,
            owes_copies: false,
            has_chosen_host: false,
            added_tables: self.added_tables.len(),
        });
        Ok(())
    }

    fn is_every_open_place_beyond_repair(&self) -> bool {
        let removed = self.removed();
        let mut open = self.place_ids().filter(|it| self.standing(*it) == Some(Standing::Open));
        open.all(|place| self.is_beyond_repair(place, &removed))
    }

    /// How often a table of this name has been created or dropped.
    pub fn generation_of(&self, table: &str) -> u64 {
        self.added_tables.iter().filter(|name| ***name == *table).count() as u64
    }

    pub fn has_table_in(&self, table: &str, generation: u64) -> bool {
        self.initial_tables.iter().any(|name| **name == *table) == generation.is_multiple_of(2)
    }

    fn add_table(&mut self, name: &Name) {
        if !self.has_table_in(name, self.generation_of(name)) {
            self.added_tables.push(name.clone());
        }
    }

    fn entry_mut(&mut self, place: PlaceId) -> Result<&mut PlaceEntry, EditError> {
        self.places.get_mut(place.0 as usize).ok_or(EditError::UnknownPlace)
    }

    /// The next open place, so that retirements spread their load.
    pub fn successor_for(&self, place: PlaceId) -> Result<PlaceId, EditError> {
        self.directory().open_after(place).next().ok_or(EditError::LastPlace)
    }

    /// The successor of a place that retires. It is in the same region if it can be, so that the place's launches
    /// come to depend on no other.
    pub fn heir_of(&self, place: PlaceId) -> Result<PlaceId, EditError> {
        let is_near = |other: &PlaceId| self.region_of_place(*other) == self.region_of_place(place);
        let near = self.directory().open_after(place).find(is_near);
        near.map_or_else(|| self.successor_for(place), Ok)
    }

    fn retire(&mut self, place: PlaceId, drops_tables: bool) -> Result<(), EditError> {
        if self.entry_mut(place)?.listing.standing == Standing::Open {
            self.successor_for(place)?;
        }
        let entry = self.entry_mut(place)?;
        if matches!(entry.listing.standing, Standing::Open | Standing::Retiring) {
            entry.listing.standing = Standing::Retiring;
            entry.drops_tables |= drops_tables;
        }
        Ok(())
    }

    /// Begins a handover, unless loss recovery or another handover is running. Handovers run one at a
    /// time so that no state is sent to a place that is itself frozen.
    fn begin_handover(&mut self, place: PlaceId) -> Result<(), EditError> {
        if self.handover.is_none()
            && self.loss_recovery.is_none()
            && self.standing(place) == Some(Standing::Retiring)
        {
            let successor = self.heir_of(place)?;
            self.handover = Some(Handover { attempt: self.version, place, successor });
        }
        Ok(())
    }

    fn finish_handover(&mut self) {
        if let Some(Handover { place, successor, .. }) = self.handover.take() {
            self.replace(place, |standing| match standing {
                Standing::Lost { era, .. } => Standing::Lost { successor, era },
                _ => Standing::Retired { successor },
            });
        }
    }

    fn declare_lost(&mut self, place: PlaceId) -> Result<(), EditError> {
        match self.entry_mut(place)?.listing.standing {
            Standing::Lost { .. } => return Ok(()),
            Standing::Retired { .. } => return Err(EditError::AlreadyRetired),
            Standing::Open | Standing::Retiring | Standing::Registry => {}
        }
        let successor = self.successor_for(place)?;
        let era = Era(self.directory().era().0.checked_add(1).ok_or(EditError::TooManyLost)?);
        let holders: Vec<NodeId> = self.members(place).collect();
        let lacks_witness =
            self.entry_mut(place)?.owes_copies || self.places_without_witnesses().contains(&place);
        let lost = self.replace(place, |_| Standing::Lost { successor, era });
        // Every launch is known at two places, unless the other has just been lost too, or there was none.
        let earlier = self.loss_recovery.iter().flat_map(|recovery| &recovery.lost);
        let (all, directory) = (earlier.chain(&lost), self.directory());
        let has_lost_a_home = all.clone().any(|it| !directory.is_registry(*it));
        if has_lost_a_home && (self.loss_recovery.is_some() || lacks_witness) {
            all.for_each(|it| self.places[it.0 as usize].hides_launches = true);
        }
        let loss_recovery = self.loss_recovery.get_or_insert_default();
        loss_recovery.era = era;
        loss_recovery.holders.extend(holders);
        loss_recovery.lost.retain(|earlier| !lost.contains(earlier));
        loss_recovery.lost.extend(lost);
        // Launch records must not move while they are being counted, and a frozen place would hold the
        // counting up. The retiring place still has everything, and tries again afterwards.
        self.handover = None;
        Ok(())
    }

    /// Ends a place, and gives a new standing to it and to every place that it answered for. Returns
    /// all those places. Updating them together keeps successors from forming a chain.
    fn replace(
        &mut self,
        place: PlaceId,
        new_standing: impl Fn(Standing) -> Standing,
    ) -> Vec<PlaceId> {
        let directory = self.directory();
        let affected: Vec<PlaceId> =
            self.place_ids().filter(|each| directory.resolve(*each) == place).collect();
        for each in &affected {
            let entry = &mut self.places[each.0 as usize];
            entry.listing.standing = new_standing(entry.listing.standing);
            entry.replicas.clear();
            self.slot_assignments.remove(&each.0);
            self.founding.unborn.remove(each);
        }
        affected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: PlaceId = PlaceId(0);

    fn cluster(nodes: u32, places: u32) -> ClusterMap {
        let entry = |n| NodeEntry { host: format!("h{n}"), ..NodeEntry::default() };
        ClusterMap::new((0..nodes).map(entry).collect(), places, 1)
    }

    fn after(map: &ClusterMap, edit: Edit) -> ClusterMap {
        map.edited(&edit).unwrap().unwrap_or_else(|| map.clone())
    }

    fn with_annex(map: &ClusterMap) -> ClusterMap {
        let up = map.node_ids().collect();
        after(map, Edit::AddPlace { name: "annex".to_owned(), region: None, up })
    }

    fn hides_launches(map: &ClusterMap) -> bool {
        after(map, Edit::DeclareLost(FIRST)).may_have_hidden_launches()
    }

    #[test]
    fn a_loss_hides_launches_only_if_the_place_has_been_alone_and_has_not_sent_its_copies() {
        let retire = || Edit::Retire { place: PlaceId(1), drops_tables: false };
        assert!(!hides_launches(&after(&with_annex(&cluster(3, 2)), retire())));
        for alone in [cluster(3, 1), after(&cluster(3, 2), retire())] {
            let grown = with_annex(&alone);
            assert!(hides_launches(&grown));
            assert!(grown.places_with_copies_due().eq([FIRST]));
            assert!(!hides_launches(&after(&grown, Edit::CopiesDelivered(FIRST))));
        }
    }

    #[test]
    fn the_loss_of_an_unreplicated_registrar_may_always_hide_launches() {
        let grown = with_annex(&cluster(1, 1));
        assert_eq!(grown.places_with_copies_due().count(), 0);
        assert!(hides_launches(&after(&grown, Edit::CopiesDelivered(FIRST))));
    }

    #[test]
    fn a_place_is_added_during_a_loss_recovery_only_if_no_open_place_can_be_repaired() {
        let add = |name: &str| Edit::AddPlace { name: name.into(), region: None, up: [].into() };
        let mut map = after(&cluster(3, 2), Edit::DeclareLost(FIRST));
        for node in [1, 2] {
            assert_eq!(map.edited(&add("annex")), Err(EditError::LossRecoveryUnderWay));
            map.nodes[node].membership = Membership::Removed;
        }
        let map = after(&map, add("annex"));
        assert_eq!(map.edited(&add("shed")), Err(EditError::LossRecoveryUnderWay));
        assert!(after(&map, Edit::DeclareLost(PlaceId(1))).may_have_hidden_launches());
    }

    #[test]
    fn of_two_edits_that_were_checked_at_the_same_time_only_one_is_made() {
        let map = cluster(3, 3);
        let lose = |place| Edit::DeclareLost(PlaceId(place)).if_unchanged_since(&map);
        let next = after(&map, lose(0));
        assert_eq!(next.edited(&lose(0)), Ok(None));
        assert_eq!(next.edited(&lose(1)), Err(EditError::Outdated));
    }
}
