//! The machines that are at this place, and what ends their waits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, RefusalReason};

use super::{Item, State};
use crate::agent::resident::{Alarm, Resident, Wait, Wakeup};
use crate::home::Verdict;
use crate::ledger::{Ledger, SMALL_ANSWER_BYTES_MAX};
use waypoint_primitives::ids::ResidentId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Residents {
    /// Boxed, since the oldest is usually the one to leave, and the tree then moves all the others.
    pub all: BTreeMap<ResidentId, Box<Resident>>,
    pub next_id: ResidentId,
    /// No earlier resident's image is elided any more, because a failed agent's state may have been made from it.
    pub first_elidable: ResidentId,
    pub totals: Totals,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub agents: u64,
    pub servers: u64,
    pub in_doubt: u64,
    pub servers_in_doubt: u64,
    pub bytes: Ledger,
    /// The large answers that no step has used yet.
    pub answer_bytes: Ledger,
}

impl Totals {
    fn count(&mut self, resident: &Resident, is_added: bool) {
        let change = if is_added { u64::saturating_add } else { u64::saturating_sub };
        let servers =
            resident.boundaries.iter().filter(|boundary| boundary.is_server).count() as u64;
        self.servers = change(self.servers, servers);
        self.agents = change(self.agents, resident.boundaries.len() as u64 - servers);
        let is_in_doubt = matches!(resident.wait, Wait::Hop { .. });
        let is_server = resident.boundaries.last().is_some_and(|innermost| innermost.is_server);
        self.in_doubt = change(self.in_doubt, u64::from(is_in_doubt));
        self.servers_in_doubt = change(self.servers_in_doubt, u64::from(is_in_doubt && is_server));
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
        self.all.get(&id).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ResidentId, &Resident)> {
        self.all.iter().map(|(id, resident)| (*id, resident.as_ref()))
    }

    pub fn bytes(&self) -> &Ledger {
        &self.totals.bytes
    }
}

impl State {
    /// Stores a resident and begins its wait. For a hop, that adds it to the outbox.
    pub(super) fn put(&mut self, id: ResidentId, mut resident: Box<Resident>) {
        let earlier = self.take(id);
        assert!(
            !earlier.is_some_and(|earlier| matches!(earlier.wait, Wait::Hop { .. })),
            "an agent in doubt has taken a step"
        );
        resident.begin_wait(self.clock);
        if let Wait::Sleep { until } = resident.wait
            && (until <= self.clock || self.cancellation_of(&resident).is_some())
        {
            resident.wait = Wait::Over(Wakeup::Answer(Answer::Done));
        }
        if matches!(resident.wait, Wait::Hop { to, .. } if self.loss_recovery.is_lost(to)) {
            resident.wait = Wait::Over(Wakeup::Answer(Answer::Refused(RefusalReason::Retired)));
        }
        self.loss_recovery.notice(&resident);
        match resident.wait {
            Wait::Over(_) => {}
            Wait::Hop { to, .. } => self.outbox.push(to, Item::Hop(id)),
            Wait::Sleep { until } => drop(self.alarms.insert((until, Alarm::Sleep(id)))),
            Wait::Home { .. } | Wait::Table { .. } => {}
        }
        let residents = &mut self.residents;
        residents.next_id = residents.next_id.max(ResidentId(id.0 + 1));
        residents.totals.count(&resident, true);
        residents.all.insert(id, resident);
    }

    pub(super) fn take(&mut self, id: ResidentId) -> Option<Box<Resident>> {
        let resident = self.residents.all.remove(&id)?;
        self.residents.totals.count(&resident, false);
        if let Wait::Sleep { until } = resident.wait {
            self.alarms.remove(&(until, Alarm::Sleep(id)));
        }
        Some(resident)
    }

    pub(super) fn wake(&mut self, id: ResidentId, wakeup: Wakeup) {
        if let Some(mut resident) = self.take(id) {
            resident.wait = Wait::Over(wakeup);
            self.put(id, resident);
        }
    }

    pub(super) fn end_sleep(&mut self, id: ResidentId) {
        self.wake(id, Wakeup::Answer(Answer::Done));
    }

    pub(super) fn wake_by_letter(&mut self, id: ResidentId, wakeup: Wakeup) {
        if self
            .residents
            .get(id)
            .is_some_and(|resident| matches!(resident.wait, Wait::Home { .. } | Wait::Table { .. }))
        {
            self.wake(id, wakeup);
        }
    }

    /// Applies the verdict on a hop. A hop stops being in doubt only in this way, or when its
    /// destination is declared lost (`fence.rs`).
    pub(super) fn settle_hop(&mut self, id: ResidentId, verdict: Verdict) {
        let in_doubt = self.take(id).filter(|resident| matches!(resident.wait, Wait::Hop { .. }));
        let mut resident = in_doubt.expect("a verdict is for an agent in doubt");
        if verdict == Verdict::Refused(RefusalReason::Full) {
            resident.count_refusal();
        }
        let wakeup = match verdict {
            Verdict::Refused(reason) => Wakeup::Answer(Answer::Refused(reason)),
            // The innermost agent has left. The resident remains only if it holds that agent's caller.
            Verdict::Accepted => match resident.boundaries.pop() {
                Some(traveller) if !resident.boundaries.is_empty() => {
                    Wakeup::Parted(traveller.agent)
                }
                _ => return,
            },
        };
        resident.wait = Wait::Over(wakeup);
        self.put(id, resident);
        // A verdict is recorded without the time, so the clock may still show when the hop began.
        self.residents.all.entry(id).and_modify(|resident| resident.since = None);
    }
}
