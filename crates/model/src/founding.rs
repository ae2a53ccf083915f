//! A model of founding (`map/src/founding.rs`), on the real `founded_on`, `Edit::Arrange` and `find_halt`.
//!
//! Three nodes hold one group, which is the metadata group or a place that is added later. Any machine may be
//! installed afresh at any time, with no trace of its past. Any disk's id may reach the operator or the coordinator
//! late, and so may the map reach any node. A group *serves* when all three replicas have answered each other and
//! found no reason to halt.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};
use waypoint_map::{
    ClusterMap, DiskId, Edit, METADATA_GROUP, NodeEntry, NodeId, Position, Report, Survey,
};
use waypoint_node::halt::find_halt;
use waypoint_node::provenance::{ANY_POSITION, Provenance};
use waypoint_node::recovery::Answer;

pub const BEGUN_ONCE: &str = "a group that has confirmed a write never serves without it";
pub const ONE_DISK_HALTS_NOTHING: &str = "a group that has lost at most one founder can serve";

#[derive(Clone, Copy, clap::Args)]
pub struct FoundingModel {
    /// How often a machine may be installed afresh.
    #[arg(long, default_value_t = 4)]
    pub installs: u64,
    // It covers the coordinator's founding in place of the operator's (journal/decisions/131-founding.md). It gains
    // nothing else, and is off because a run has one group. Use it after a change to `found_places`.
    /// Whether the group is a place that is added later.
    #[arg(long)]
    pub added: bool,
    #[arg(long, value_enum)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// Any empty disk may begin the group.
    AnyDiskFounds,
    /// The founders may be named a second time.
    TicketKept,
    /// A node that missed the founding counts as having lost its data.
    LateNodeIsLost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    id: DiskId,
    /// Present once the replica has been opened.
    replica: Option<Answer>,
}

/// The ids that have been heard from each node. They determine the map that names the founders.
type Heard = [Option<DiskId>; 3];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; 3],
    heard: Heard,
    founders: Option<Heard>,
    installs: u64,
    has_served: bool,
    has_lost_a_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    InstallAfresh(usize),
    HearId(usize),
    NameFounders,
    OpenReplica(usize),
    Serve,
}

const WRITTEN: Position = Position { term: 1, index: 1 };

impl FoundingModel {
    /// The map in which the group is born, if enough ids have been heard for that.
    fn map(&self, heard: Heard) -> Option<(ClusterMap, waypoint_node::GroupId)> {
        let entry = |n| NodeEntry { host: format!("h{n}"), ..NodeEntry::default() };
        let map = ClusterMap::new((0..3).map(entry).collect(), 1, 1);
        let disks =
            BTreeMap::from_iter(map.node_ids().zip(heard).filter_map(|(n, id)| Some((n, id?))));
        if !self.added {
            return Some((map.founded_on(&disks)?, METADATA_GROUP.into()));
        }
        let add = Edit::AddPlace { name: "annex".into(), region: None, up: BTreeSet::new() };
        let map = map.edited(&add).ok()??;
        let report =
            |(&node, &disk)| (node, Report { disk, map_version: map.version, ..Report::default() });
        let survey = Survey {
            reports: disks.iter().map(report).collect(),
            silent: map.node_ids().filter(|node| !disks.contains_key(node)).collect(),
            ..Survey::default()
        };
        let map = map.edited(&Edit::Arrange(survey)).ok()??;
        let place = map.place_ids().last()?;
        map.founding.is_born(place).then_some((map, place.into()))
    }

    fn open_replica(&self, state: &mut State, at: usize) -> Option<()> {
        let ((map, group), node) = (self.map(state.founders?)?, NodeId(at as u32));
        let disk = &mut state.disks[at];
        let is_new = map.is_new_in(group.place(), node) && self.flaw != Some(Flaw::LateNodeIsLost);
        let lost = if is_new { Position::default() } else { ANY_POSITION };
        let may_found = map.founding.is_founder(group.place(), node, disk.id)
            || self.flaw == Some(Flaw::AnyDiskFounds);
        let provenance = Provenance { lost: (!may_found).then_some(lost), ..Provenance::default() };
        disk.replica.get_or_insert(Answer { provenance, ..Answer::default() });
        Some(())
    }

    fn serve(&self, state: &mut State) -> Option<()> {
        let (map, group) = self.map(state.founders?)?;
        let answers = map.node_ids().zip(state.disks).map(|(node, it)| Some((node, it.replica?)));
        let answers: BTreeMap<NodeId, Answer> = answers.collect::<Option<_>>()?;
        let halt = find_halt(&map.configuration(group.place()), &BTreeSet::new(), &answers);
        halt.is_none().then_some(())?;
        state.has_lost_a_write |=
            state.has_served && answers.values().all(|it| it.position < WRITTEN);
        state.has_served = true;
        let recovered = Answer { position: WRITTEN, ..Answer::default() };
        state.disks.iter_mut().for_each(|disk| disk.replica = Some(recovered));
        Some(())
    }

    fn can_serve_unless_two_disks_are_bad(&self, state: &State) -> bool {
        let Some(founders) = state.founders else { return true };
        let is_bad = |(disk, founder): &(&Disk, Option<DiskId>)| match state.has_served {
            true => disk.replica.is_none_or(|it| it.position < WRITTEN),
            false => founder.is_some_and(|id| id != disk.id),
        };
        let mut later = state.clone();
        state.disks.iter().zip(founders).filter(is_bad).count() > 1
            || ((0..3).all(|at| self.open_replica(&mut later, at).is_some())
                && self.serve(&mut later).is_some())
    }
}

impl Model for FoundingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_ticket = state.founders.is_none() || self.flaw == Some(Flaw::TicketKept);
        for at in 0..3 {
            actions.extend((state.installs < self.installs).then_some(Action::InstallAfresh(at)));
            actions.extend(has_ticket.then_some(Action::HearId(at)));
            actions.push(Action::OpenReplica(at));
        }
        actions.extend(has_ticket.then_some(Action::NameFounders));
        actions.push(Action::Serve);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::InstallAfresh(at) => {
                state.installs += 1;
                state.disks[at] = Disk { id: DiskId(state.disks[at].id.0 + 1), replica: None };
            }
            Action::HearId(at) => state.heard[at] = Some(state.disks[at].id),
            Action::NameFounders => {
                state.founders = Some(self.map(state.heard).map(|_| state.heard)?)
            }
            Action::OpenReplica(at) => self.open_replica(&mut state, at)?,
            Action::Serve => self.serve(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BEGUN_ONCE, |_, state: &State| !state.has_lost_a_write),
            Property::always(ONE_DISK_HALTS_NOTHING, Self::can_serve_unless_two_disks_are_bad),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_begins_once_unless_a_rule_is_broken() {
        for added in [false, true] {
            for (flaw, broken) in [
                (None, None),
                (Some(Flaw::AnyDiskFounds), Some(BEGUN_ONCE)),
                (Some(Flaw::LateNodeIsLost), Some(ONE_DISK_HALTS_NOTHING)),
            ] {
                let violation =
                    crate::check(FoundingModel { installs: 4, added, flaw }, 1).violation;
                assert_eq!(violation.as_ref().map(|it| it.property), broken, "{violation:?}");
            }
            let flaw = Some(Flaw::TicketKept);
            assert!(
                crate::check(FoundingModel { installs: 4, added, flaw }, 1).violation.is_some()
            );
        }
    }
}
