//! Arrivals whose first step runs before their offer is decided.
//!
//! A hop costs one record if that has both the verdict and the state after the agent's next step. So where steps
//! usually go to workers, the leader leaves the offer undecided until the step is back. A step changes nothing by
//! itself, so it can simply be dropped if the verdict is then a refusal, or has been given in another way.
//!
//! Meanwhile the agent has a *provisional* id, which only the scheduler knows. If the step takes long, the offer is
//! decided without it, and the agent is stored as it arrived. Its step keeps the provisional id until it is in no queue.
//!
//! An agent is *early* if it has seen a time that this host's clock has yet to reach. Its ticket would be outside the line
//! (`time_order.rs`), where nobody waits for it, so a step on a worker would often be late. It waits for the clock instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_machine::ProgramHash;

use crate::agent::resident::Resident;
use crate::handoff::message::Message;
use crate::host::Context;
use crate::ids::{Moment, ResidentId};
use crate::leader::Leader;
use crate::record::Change;
use crate::step::FOLLOWED_LEAD_MAX_MICROS;

/// How long a verdict waits for its agent's step. The source would soon begin to probe.
const STEP_PATIENCE: Duration = Duration::from_millis(250);
/// An agent that is earlier than this does not wait, since its verdict could not.
const EARLY_MAX_MICROS: u64 = 200_000;
/// No place has ever had so many residents.
const FIRST_PROVISIONAL_ID: u64 = 1 << 63;

#[derive(Default)]
pub struct Arrivals {
    all: BTreeMap<ResidentId, Box<Arrival>>,
    /// Those with lower ids have been decided.
    first_undecided: u64,
    /// The early ones, by when their steps may begin.
    early: BTreeSet<(Moment, ResidentId)>,
    bytes: usize,
}

struct Arrival {
    resident: Resident,
    standing: Standing,
    decide_by: Moment,
}

enum Standing {
    Undecided(Message),
    Stored(ResidentId),
    TurnedAway,
}

/// An agent that is, or is about to be, a resident.
pub struct Accepted {
    pub id: ResidentId,
    /// Present if only its verdict is in the open record. That must get either its step or [`Leader::store`].
    pub unstored: Option<Resident>,
}

impl Arrivals {
    pub fn get(&self, id: ResidentId) -> Option<&Resident> {
        (id.0 >= FIRST_PROVISIONAL_ID).then(|| &self.all[&id].resident)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What an agent brings along is recorded whether or not it takes a step, so it is not held against that.
    pub fn bytes_of(&self, id: ResidentId) -> usize {
        self.get(id).map_or(0, Resident::size_bytes)
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.all.values().map(|arrival| arrival.resident.terms.program)
    }

    pub fn count_early(&self) -> usize {
        self.early.len()
    }

    pub fn next_early(&self) -> Option<Moment> {
        self.early.first().map(|(due, _)| *due)
    }

    pub fn pop_early(&mut self, now: Moment) -> Option<ResidentId> {
        self.next_early().filter(|due| *due <= now)?;
        self.early.pop_first().map(|(_, id)| id)
    }

    fn oldest_undecided(&self) -> Option<(ResidentId, Moment)> {
        let (id, arrival) = self.all.range(ResidentId(self.first_undecided)..).next()?;
        Some((*id, arrival.decide_by))
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        Some(self.oldest_undecided()?.1)
    }
}

impl Leader {
    /// Begins the step of an agent whose offer would be accepted now.
    pub(in crate::leader) fn run_before_verdict(
        &mut self,
        context: Context<'_>,
        offer: Message,
        resident: Resident,
    ) {
        self.scheduler.steps += 1;
        let id = ResidentId(FIRST_PROVISIONAL_ID + self.scheduler.steps);
        self.scheduler.arrivals.bytes += resident.size_bytes();
        self.scanned_offers.insert((offer.from, offer.sequence));
        let (standing, decide_by) = (Standing::Undecided(offer), context.now + STEP_PATIENCE);
        let wait = self.wait_if_early(&resident);
        self.scheduler.arrivals.all.insert(id, Box::new(Arrival { resident, standing, decide_by }));
        match wait {
            Some(wait) => _ = self.scheduler.arrivals.early.insert((context.now + wait, id)),
            None => self.run_inline(context, id),
        }
    }

    fn wait_if_early(&self, resident: &Resident) -> Option<Duration> {
        let lead_micros =
            resident.known_times().max()?.0.checked_sub(self.clock.time_of_day().0)?;
        let is_early = (FOLLOWED_LEAD_MAX_MICROS + 1..=EARLY_MAX_MICROS).contains(&lead_micros);
        (is_early && !self.scheduler.has_cheap_steps())
            .then(|| Duration::from_micros(lead_micros - FOLLOWED_LEAD_MAX_MICROS / 2))
    }

    /// Exchanges a provisional id for a real one, and decides the offer if need be. The step must be in no queue.
    /// With `None` the agent stays at its source, and its step is forgotten.
    pub(super) fn accept(&mut self, context: Context<'_>, id: ResidentId) -> Option<Accepted> {
        let Some(arrival) = self.scheduler.arrivals.all.remove(&id) else {
            return Some(Accepted { id, unstored: None });
        };
        let (Arrival { resident, standing, .. }, retry) =
            (*arrival, self.scheduler.retries.remove(&id));
        self.scheduler.arrivals.bytes -= resident.size_bytes();
        let accepted = match standing {
            Standing::Undecided(offer) if self.decide_after_step(context, &offer) => {
                Accepted { id: self.draft.state().residents.next_id(), unstored: Some(resident) }
            }
            Standing::Stored(id) => Accepted { id, unstored: None },
            Standing::Undecided(_) | Standing::TurnedAway => return None,
        };
        self.scheduler.retries.extend(retry.map(|retry| (accepted.id, retry)));
        Some(accepted)
    }

    /// Records the agent as it arrived, unless that has been done. Its step is the caller's to queue.
    pub(super) fn store(&mut self, Accepted { id, unstored }: Accepted) -> ResidentId {
        if let Some(resident) = unstored {
            // Update the clock, so that the resident records when it began to run.
            self.draft.change(Change::Clock(self.clock.now()));
            self.take_events();
            self.draft.change(Change::Put { id, resident: resident.into() });
            // The only event says that the agent is runnable.
            self.draft.drain_events().for_each(drop);
        }
        id
    }

    pub(super) fn decide_overdue_arrivals(&mut self, context: Context<'_>) {
        while let Some((provisional, due)) = self.scheduler.arrivals.oldest_undecided()
            && due <= context.now
            && self.can_work()
        {
            self.scheduler.arrivals.first_undecided = provisional.0 + 1;
            let mut arrival =
                self.scheduler.arrivals.all.remove(&provisional).expect("it was seen");
            arrival.standing = match &arrival.standing {
                Standing::Undecided(offer) if self.decide_after_step(context, offer) => {
                    let id = self.draft.state().residents.next_id();
                    let unstored = Some(arrival.resident.clone());
                    Standing::Stored(self.store(Accepted { id, unstored }))
                }
                _ => Standing::TurnedAway,
            };
            self.scheduler.arrivals.all.insert(provisional, arrival);
        }
    }
}
