//! The machines that are at this place, and what ends their waits.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, RefusalReason};

use super::parked::Parked;
use super::{Event, Item, State};
use crate::agent::resident::{Resident, ResidentOption, Wait, Wakeup};
use crate::common::ledger::{Ledger, SMALL_ANSWER_BYTES_MAX};
use crate::common::version::VERSION_14;
use crate::home::Verdict;
use crate::ids::{AgentId, LaunchKey, ResidentId};
use crate::store::mirror::Mirror;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Residents {
    /// Those that are not parked.
    pub(crate) active: Mirror<ResidentId, Arc<Resident>>,
    pub(crate) parked: Parked,
    pub(crate) next_id: ResidentId,
    /// No earlier resident's image is elided any more, because a failed agent's state may have been made from it.
    pub(crate) first_elidable: ResidentId,
    pub(crate) totals: Totals,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub(crate) agents: u64,
    pub(crate) servers: u64,
    pub(crate) in_doubt: u64,
    pub(crate) servers_in_doubt: u64,
    pub(crate) patient: u64,
    pub(crate) bytes: Ledger,
    /// The large answers that no step has used yet.
    pub(crate) answer_bytes: Ledger,
    /// The size of each launch's machines, other than that of `main`. None is zero.
    pub(crate) children_bytes: BTreeMap<LaunchKey, u64>,
}

impl Totals {
    pub fn count(&mut self, resident: &Resident, is_added: bool) {
        let change = if is_added { u64::saturating_add } else { u64::saturating_sub };
        let servers =
            resident.boundaries.iter().filter(|boundary| boundary.is_server).count() as u64;
        self.servers = change(self.servers, servers);
        self.agents = change(self.agents, resident.boundaries.len() as u64 - servers);
        let is_in_doubt = matches!(resident.wait, Wait::Hop { .. });
        let is_server = resident.boundaries.last().is_some_and(|innermost| innermost.is_server);
        self.in_doubt = change(self.in_doubt, u64::from(is_in_doubt));
        self.servers_in_doubt = change(self.servers_in_doubt, u64::from(is_in_doubt && is_server));
        self.patient = change(self.patient, u64::from(resident.is_patient()));
        if resident.is_child() {
            let launch = &resident.terms.launch;
            let bytes = self.children_bytes.entry(launch.clone()).or_default();
            *bytes = change(*bytes, resident.size_bytes() as u64);
            if *bytes == 0 {
                self.children_bytes.remove(launch);
            }
        }
        let change = if is_added { Ledger::add } else { Ledger::subtract };
        let owner = resident.terms.launch.owner();
        change(&mut self.bytes, owner, resident.size_bytes());
        if resident.answer_bytes() > SMALL_ANSWER_BYTES_MAX {
            change(&mut self.answer_bytes, owner, resident.answer_bytes());
        }
    }
}

impl Residents {
    pub fn get(&self, id: ResidentId) -> Option<&Resident> {
        self.active.get(&id).map(Arc::as_ref).or_else(|| self.parked.get(id))
    }

    /// Those that can run, are in doubt, or have a short wait.
    pub fn active(&self) -> impl Iterator<Item = (ResidentId, &Resident)> {
        self.active.iter().map(|(id, resident)| (*id, resident.as_ref()))
    }

    pub fn active_from(&self, first: ResidentId) -> impl Iterator<Item = (ResidentId, &Resident)> {
        self.active.range(first..).map(|(id, resident)| (*id, resident.as_ref()))
    }

    /// All of them, with their images. This reads every parked one.
    pub fn whole(&self) -> impl Iterator<Item = Resident> {
        self.active().map(|(_, resident)| resident.clone()).chain(self.parked.whole())
    }

    pub fn has_any_of(&self, launch: &LaunchKey) -> bool {
        self.active().any(|(_, it)| it.terms.launch == *launch)
            || self.parked.of_launch(launch).next().is_some()
    }

    /// There must be none with this id.
    pub(crate) fn insert(&mut self, id: ResidentId, resident: Arc<Resident>) {
        self.totals.count(&resident, true);
        match resident.wait.is_long() {
            true => self.parked.insert(id, resident),
            false => self.active.insert(id, resident),
        }
    }

    fn remove(&mut self, id: ResidentId) -> Option<Arc<Resident>> {
        if id >= self.next_id {
            return None;
        }
        let resident = self.active.remove(&id).or_else(|| self.parked.remove(id))?;
        self.totals.count(&resident, false);
        Some(resident)
    }

    /// The lowest id that no resident has ever had.
    pub fn next_id(&self) -> ResidentId {
        self.next_id
    }

    /// Whether the resident has left for good, with its image. Ids are never reused, so it cannot come back.
    pub fn has_left(&self, id: ResidentId) -> bool {
        (self.first_elidable..self.next_id).contains(&id) && self.get(id).is_none()
    }

    pub fn agents(&self) -> u64 {
        self.totals.agents
    }

    pub fn servers(&self) -> u64 {
        self.totals.servers
    }

    pub fn in_doubt(&self) -> u64 {
        self.totals.in_doubt
    }

    pub fn servers_in_doubt(&self) -> u64 {
        self.totals.servers_in_doubt
    }

    pub fn bytes(&self) -> &Ledger {
        &self.totals.bytes
    }

    pub fn active_bytes(&self) -> u64 {
        self.totals.bytes.total().saturating_sub(self.parked.bytes.total())
    }

    pub fn active_bytes_of(&self, owner: &str) -> u64 {
        self.totals.bytes.of(owner).saturating_sub(self.parked.bytes.of(owner))
    }

    pub fn children_bytes(&self, launch: &LaunchKey) -> u64 {
        self.totals.children_bytes.get(launch).copied().unwrap_or(0)
    }

    pub fn answer_bytes(&self) -> &Ledger {
        &self.totals.answer_bytes
    }
}

impl State {
    /// Drops the images of the residents that have left by the time of a later committed state.
    pub fn elide(&mut self, later: &State) {
        // What has been flushed costs nothing more to keep.
        let Residents { active, parked, .. } = &self.residents;
        let unflushed = active.keys().chain(parked.all.fresh_keys()).copied();
        self.hollow_out(&Vec::from_iter(unflushed.filter(|id| later.residents.has_left(*id))));
    }

    /// Whether the states are equal, but for images that have been elided out of either.
    pub fn agrees_with(&self, other: &State) -> bool {
        let hollow: Vec<_> = self.hollow_residents().chain(other.hollow_residents()).collect();
        let hollowed = |state: &State| {
            let mut state = state.clone();
            state.hollow_out(&hollow);
            state
        };
        if hollow.is_empty() { self == other } else { hollowed(self) == hollowed(other) }
    }

    /// Whether this state lacks the image of a resident that is still present in `later`, which is this
    /// committed state or a later one.
    pub fn lacks_payload_for(&self, later: &State) -> bool {
        self.hollow_residents().any(|id| later.residents.get(id).is_some())
    }

    /// The outermost agent of each resident that is not parked, and how many hops it has made.
    pub fn visits(&self) -> impl Iterator<Item = (&LaunchKey, AgentId, u64)> {
        self.residents.active().filter_map(|(_, resident)| {
            let boundary = resident.boundaries.first()?;
            Some((&resident.terms.launch, boundary.agent, boundary.hops))
        })
    }

    fn hollow_residents(&self) -> impl Iterator<Item = ResidentId> {
        let active = self.residents.active().filter(|(_, resident)| resident.is_hollow());
        active.map(|(id, _)| id).chain(self.residents.parked.hollow())
    }

    fn hollow_out(&mut self, ids: &[ResidentId]) {
        for id in ids {
            if let Some(mut resident) = self.residents.remove(*id) {
                Arc::make_mut(&mut resident).hollow_out();
                self.residents.insert(*id, resident);
            }
        }
    }

    /// Stores a resident and begins its wait. For a hop, that adds it to the outbox.
    pub(super) fn put(
        &mut self,
        id: ResidentId,
        mut resident: Arc<Resident>,
        events: &mut Vec<Event>,
    ) {
        let earlier = self.take(id);
        assert!(
            !earlier.is_some_and(|earlier| matches!(earlier.wait, Wait::Hop { .. })),
            "an agent in doubt has taken a step"
        );
        if !resident.has_begun_wait(self.clock) {
            Arc::make_mut(&mut resident).begin_wait(self.clock);
        }
        if let Some(wakeup) = self.interruption_of(&resident) {
            Arc::make_mut(&mut resident).wait = Wait::Over(wakeup);
        }
        if let Wait::Sleep { until, is_time_of_day } = resident.wait
            && self.steady_time(until, is_time_of_day) <= self.clock
        {
            Arc::make_mut(&mut resident).wait = Wait::Over(Wakeup::Answer(Answer::Done));
        }
        if matches!(resident.wait, Wait::Hop { to, .. } if self.loss_recovery.is_lost(to)) {
            Arc::make_mut(&mut resident).wait =
                Wait::Over(Wakeup::Answer(Answer::Refused(RefusalReason::Retired)));
        }
        self.loss_recovery.notice(&resident);
        match resident.wait {
            Wait::Over(_) => events.push(Event::Runnable(id)),
            Wait::Hop { to, .. } => self.outbox.push(to, Item::Hop(id), events),
            Wait::Sleep { until, is_time_of_day } => {
                self.alarms_by(is_time_of_day).set((until, id));
            }
            Wait::Outside(_) => {
                if let Wait::Outside(wait) = &mut Arc::make_mut(&mut resident).wait {
                    self.pass_call_on(id, wait, events)
                }
            }
            Wait::Home { .. } | Wait::Table { .. } | Wait::Swapped(_) => {}
        }
        let residents = &mut self.residents;
        residents.next_id = residents.next_id.max(ResidentId(id.0 + 1));
        residents.insert(id, resident);
    }

    pub(super) fn take(&mut self, id: ResidentId) -> Option<Arc<Resident>> {
        let resident = self.residents.remove(id)?;
        if let Wait::Sleep { until, is_time_of_day } = resident.wait {
            self.alarms_by(is_time_of_day).clear(&(until, id));
        }
        Some(resident)
    }

    pub(super) fn wake(&mut self, id: ResidentId, wakeup: Wakeup, events: &mut Vec<Event>) {
        if self.version >= VERSION_14 && !self.residents.active.contains_key(&id) {
            self.wake_in_store(id, wakeup, events);
        } else if let Some(mut resident) = self.take(id) {
            Arc::make_mut(&mut resident).wait = Wait::Over(wakeup);
            self.put_woken(id, resident, events);
        }
    }

    /// Puts back a resident whose wait has just been given its wakeup.
    pub(super) fn put_woken(
        &mut self,
        id: ResidentId,
        mut resident: Arc<Resident>,
        events: &mut Vec<Event>,
    ) {
        if matches!(&resident.wait, Wait::Over(it) if it.release().is_some())
            && self.version >= VERSION_14
        {
            Arc::make_mut(&mut resident).options.push(ResidentOption::Retried);
        }
        if resident.held.is_some() {
            Arc::make_mut(&mut resident).pass_cancellation_inwards();
        }
        if resident.held.is_some() && self.version >= crate::common::version::VERSION_15 {
            Arc::make_mut(&mut resident).leave_cancellation_to_step();
        }
        self.put(id, resident, events);
    }

    pub(super) fn wake_by_letter(
        &mut self,
        id: ResidentId,
        wakeup: Wakeup,
        events: &mut Vec<Event>,
    ) {
        if self.residents.get(id).is_some_and(|resident| {
            matches!(resident.wait, Wait::Home { .. } | Wait::Table { .. } | Wait::Outside(_))
        }) {
            self.wake(id, wakeup, events);
        }
    }

    /// Applies the verdict on a hop. A hop stops being in doubt only in this way, or when its
    /// destination is declared lost (`fence.rs`).
    pub(super) fn settle_hop(&mut self, id: ResidentId, verdict: Verdict, events: &mut Vec<Event>) {
        let in_doubt = self.take(id).filter(|resident| matches!(resident.wait, Wait::Hop { .. }));
        let mut resident = in_doubt.expect("a verdict is for an agent in doubt");
        if verdict == Verdict::Refused(RefusalReason::Full) {
            Arc::make_mut(&mut resident).count_refusal();
        }
        let wakeup = match verdict {
            Verdict::Refused(reason) => Wakeup::Answer(Answer::Refused(reason)),
            // The innermost agent has left. The resident remains only if it holds that agent's caller.
            Verdict::Accepted if resident.boundaries.len() < 2 => return,
            Verdict::Accepted => {
                let traveller = Arc::make_mut(&mut resident).boundaries.pop();
                Wakeup::Parted(traveller.expect("there are several").agent)
            }
        };
        Arc::make_mut(&mut resident).wait = Wait::Over(wakeup);
        self.put(id, resident, events);
        // A verdict is recorded without the time, so the clock may still show when the hop began.
        if let Some(mut resident) = self.residents.active.remove(&id) {
            Arc::make_mut(&mut resident).since = None;
            self.residents.active.insert(id, resident);
        }
    }
}
