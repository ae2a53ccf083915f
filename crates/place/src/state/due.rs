//! What is *due* to come from the store into memory: parked agents whose waits are over, and the parts of launches that
//! have ended.
//!
//! One small change can make any number of those due, and a replica cannot refuse to apply it. So from version 14 on,
//! such a change only lists them. The leader loads each when there is room (`leader/load.rs`).
//!
//! A woken agent is listed among the swapped ones, as needing no memory beyond its own. Its size has no say here,
//! because some replicas may have elided its image.

use std::sync::Arc;

use super::options::StateOption;
use super::{Event, State};
use crate::agent::resident::{Wait, Wakeup};
use crate::common::version::VERSION_16;
use crate::home::LaunchMut;
use crate::ids::{LaunchKey, Name, PlaceId, ResidentId};

/// A launch whose outcome takes no more than this from the store gets it at once.
pub(super) const PROMPT_OUTCOME_BYTES_MAX: u64 = 64 << 10;

/// The launches that have ended and have no outcome yet, by home. Each has the size of what its outcome is made from.
pub type Endings = std::collections::BTreeMap<(PlaceId, LaunchKey), u64>;

#[derive(Clone, Debug, PartialEq)]
pub struct Due {
    pub launch: LaunchKey,
    pub what: Stored,
    /// It is zero for an agent that no flush has taken out of memory yet.
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stored {
    Agent(ResidentId),
    Parts {
        home: PlaceId,
    },
    /// A large outcome that is to be sent to another place. Only the leader lists these.
    Copy,
    /// The next launches or outcomes of a loss recovery. See `loss_walk.rs`.
    Page,
}

impl State {
    /// All that is due, for a new leader.
    pub(crate) fn all_due(&self) -> impl Iterator<Item = Due> {
        let woken = self.swapped.iter().filter(|(_, (needed_bytes, _))| *needed_bytes == 0);
        let agents = woken.map(|((_, id), (_, launch))| self.agent_as_due(launch.clone(), *id));
        let others = agents.chain(self.page_as_due());
        others.chain(self.endings().into_iter().flatten().map(|((home, launch), bytes)| Due {
            launch: launch.clone(),
            what: Stored::Parts { home: *home },
            bytes: *bytes,
        }))
    }

    fn agent_as_due(&self, launch: LaunchKey, id: ResidentId) -> Due {
        let (parked, key) = (&self.residents.parked, (launch.clone(), id));
        let outline = if parked.all.is_fresh(&id) { None } else { parked.outlines.read(&key) };
        Due { launch, what: Stored::Agent(id), bytes: outline.map_or(0, |it| it.size_bytes as u64) }
    }

    /// Whether the resident waits only to be loaded.
    pub(crate) fn is_due(&self, owner: &str, id: ResidentId) -> bool {
        matches!(self.swapped.get(&(owner.into(), id)), Some((0, _)))
    }

    /// Ends a parked resident's wait, and leaves its image where it is.
    pub(super) fn wake_in_store(
        &mut self,
        id: ResidentId,
        wakeup: Wakeup,
        events: &mut Vec<Event>,
    ) {
        let Some([before, after]) = self.residents.parked.keep_wakeup(id, wakeup) else { return };
        self.residents.totals.count(&after.resident, true);
        self.residents.totals.count(&before.resident, false);
        if let Wait::Sleep { until, is_time_of_day } = before.resident.wait {
            self.alarms_by(is_time_of_day).clear(&(until, id));
        }
        self.list_as_due(after.resident.terms.launch.clone(), id, events);
    }

    pub(super) fn list_as_due(
        &mut self,
        launch: LaunchKey,
        id: ResidentId,
        events: &mut Vec<Event>,
    ) {
        if !self.is_due(launch.owner(), id) {
            self.swapped.insert((Name::from(launch.owner()), id), (0, launch.clone()));
            events.push(Event::Due(Box::new(self.agent_as_due(launch, id))));
        }
    }

    /// It is `None` if there are none.
    pub(super) fn endings(&self) -> Option<&Endings> {
        self.options.iter().find_map(|option| {
            if let StateOption::Endings(all) = option { Some(&**all) } else { None }
        })
    }

    fn change_endings<T>(&mut self, change: impl FnOnce(&mut Endings) -> T) -> T {
        let listed = self.options.extract_if(.., |it| matches!(it, StateOption::Endings(_))).next();
        let mut all =
            if let Some(StateOption::Endings(all)) = listed { all } else { Arc::default() };
        let result = change(Arc::make_mut(&mut all));
        self.options.extend((!all.is_empty()).then_some(StateOption::Endings(all)));
        result
    }

    pub(super) fn list_ending(
        &mut self,
        home: PlaceId,
        launch: LaunchKey,
        bytes: u64,
        events: &mut Vec<Event>,
    ) {
        if self.change_endings(|all| all.insert((home, launch.clone()), bytes)).is_none() {
            events.push(Event::Due(Box::new(Due { launch, what: Stored::Parts { home }, bytes })));
        }
    }

    /// Gives the launch its outcome, if that is due.
    pub(super) fn end_launch(&mut self, home: PlaceId, key: &LaunchKey, events: &mut Vec<Event>) {
        let was_listed = self.change_endings(|all| all.remove(&(home, key.clone()))).is_some();
        // The home may have been lost since, and the record be a rebuilt one.
        let record = self.homes.get(&home).and_then(|it| it.launch(key));
        let Some(record) = record.filter(|it| was_listed && it.has_ended() && !it.is_rebuilt())
        else {
            return;
        };
        if record.has_values_to_set_aside() {
            return self.set_values_aside(home, key, events);
        }
        let may_leave_orphans = self.version >= VERSION_16 && record.has_lost_letters;
        self.file_outcome(home, key, events);
        if !may_leave_orphans {
            self.cancellations.withdraw(key);
        }
    }

    /// Does a part of that, and lists the launch again. See `home/joined.rs`.
    fn set_values_aside(&mut self, at: PlaceId, key: &LaunchKey, events: &mut Vec<Event>) {
        let home = self.home_mut(at);
        let act =
            |launch: &mut LaunchMut<'_>| (launch.set_values_aside(at), launch.gathered_bytes());
        let Some((values, bytes)) = home.update_record(key, act) else { return };
        values.into_iter().for_each(|(agent, saved)| home.keep_left(key, agent, saved));
        self.list_ending(at, key.clone(), bytes, events);
    }
}
