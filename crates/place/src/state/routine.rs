//! *Routine* changes: those of an agent that arrives, reads and writes rows, and is accepted at its next place.
//!
//! Nearly all the changes of a busy place are routine. They touch only the clock, the stamp, the verdicts, the tables,
//! and that one agent with its place in the outbox. Three things rely on that:
//!
//! - The sizes of the other parts need not be added up again (`sizes.rs`).
//! - A leader need not look whether its other duties have become due (`leader/duties.rs`).
//! - A follower applies many records at a time, and most departures among them are settled a few records later. It
//!   leaves such an agent *passing*: undecoded, and out of the state. If the hop is accepted, there is nothing to remove.
//!   Before any other change, which might look at them, and at the end, the passing agents are put into the state.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{Item, State};
use crate::common::encoding::Malformed;
use crate::home::Verdict;
use crate::ids::{PlaceId, ResidentId, Sequence, Timestamp};
use crate::record::Change;
use crate::record::stored::{self, Departure, Stored};

/// This bounds the search for the one that a verdict is about.
const PASSING_MAX: usize = 256;

struct Passing<'a> {
    departure: Departure<'a>,
    sequence: Sequence,
    since: Timestamp,
}

impl State {
    #[inline]
    pub(super) fn is_routine(&self, change: &Change) -> bool {
        match change {
            Change::Clock(_) | Change::Stamp(_) | Change::Writes(_) => true,
            Change::Decide { at, .. } => *at == self.id,
            Change::Put { id, resident } => {
                resident.leaves_whole_for().is_some_and(|to| self.is_routine_departure(*id, to))
            }
            Change::Settle { to, sequence, verdict: Verdict::Accepted } => {
                let Some(Item::Hop(id)) = self.outbox.get(*to, *sequence) else { return false };
                self.residents.get(*id).is_some_and(|it| it.leaves_whole_for().is_some())
            }
            _ => false,
        }
    }

    fn is_routine_departure(&self, id: ResidentId, to: PlaceId) -> bool {
        id >= self.residents.next_id
            && self.loss_recovery.seen.is_none()
            && !self.loss_recovery.is_lost(to)
    }

    /// The result is the same however the records are divided among calls.
    pub fn apply_records(&mut self, records: &[Bytes]) -> Result<(), Malformed> {
        let (mut passing, mut events) = (VecDeque::new(), Vec::new());
        for record in records {
            stored::read(record, |stored| {
                let change = match stored {
                    Stored::Departure(departure)
                        if self.is_routine_departure(departure.id, departure.to) =>
                    {
                        return self.let_pass(departure, &mut passing);
                    }
                    stored => stored.into_change()?,
                };
                if let Change::Settle { to, sequence, verdict: Verdict::Accepted } = change
                    && let Some(at) = (passing.iter())
                        .position(|it| it.departure.to == to && it.sequence == sequence)
                {
                    passing.remove(at);
                    return Ok(());
                }
                if !passing.is_empty() && !self.is_routine(&change) {
                    self.put_passing(&mut passing)?;
                }
                self.apply(change, &mut events);
                events.clear();
                Ok(())
            })?;
        }
        self.put_passing(&mut passing)
    }

    /// Does the part of `State::put` that outlasts the agent's stay.
    fn let_pass<'a>(
        &mut self,
        departure: Departure<'a>,
        passing: &mut VecDeque<Passing<'a>>,
    ) -> Result<(), Malformed> {
        self.loss_recovery.note_batch(departure.batch);
        self.residents.next_id = ResidentId(departure.id.0 + 1);
        let sequence = self.outbox.issue(departure.to);
        passing.push_back(Passing { departure, sequence, since: self.clock });
        if passing.len() < PASSING_MAX { Ok(()) } else { self.put_passing(passing) }
    }

    /// Does the rest.
    fn put_passing(&mut self, passing: &mut VecDeque<Passing<'_>>) -> Result<(), Malformed> {
        while let Some(Passing { departure, sequence, since }) = passing.pop_front() {
            let mut resident = departure.resident()?;
            resident.begin_wait(since);
            self.outbox.items.insert((departure.to, sequence), Item::Hop(departure.id));
            self.residents.insert(departure.id, resident.into());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use waypoint_machine::{ProgramHash, RefusalReason};

    use super::*;
    use crate::agent::launch::{NewLaunch, Terms};
    use crate::agent::resident::{Boundary, Form, Resident, Wait};
    use crate::ids::{AgentId, Era, LaunchKey};

    fn departure(random: &mut fastrand::Rng) -> Resident {
        let terms = Terms {
            launch: LaunchKey { batch: random.u8(..).to_string().into(), id: "id".into() },
            home: PlaceId(1),
            program: ProgramHash([0; 32]),
            limits: Default::default(),
            tables: None,
            tracing: Default::default(),
            on_failure: Default::default(),
            options: Vec::new(),
        };
        let mut resident = Resident::first_of(NewLaunch::new(terms.into(), "[]".into()));
        resident.boundaries[0].agent = AgentId(random.u128(..2));
        let traveller = (random.u8(..20) == 0).then(|| Bytes::from("part"));
        resident.boundaries.extend(traveller.iter().map(|_| Boundary::new(AgentId(7), false)));
        resident.form = Form::Image(vec![random.u8(..); random.usize(1..99)].into());
        resident.wait = Wait::Hop { to: PlaceId(random.u32(1..4)), traveller };
        resident
    }

    fn next_change(state: &State, random: &mut fastrand::Rng) -> Change {
        let in_doubt = random.choice(Vec::from_iter(state.hops_in_doubt()));
        let full = Verdict::Refused(RefusalReason::Full);
        match (random.u8(..100), in_doubt) {
            (0, _) if state.loss_recovery.era == Era(0) => {
                Change::Fence(vec![(PlaceId(3), Era(1))])
            }
            (..15, _) => Change::Clock(Timestamp(state.clock.0 + 1)),
            (..20, Some((to, sequence))) => Change::Settle { to, sequence, verdict: full },
            (..55, Some((to, sequence))) => {
                Change::Settle { to, sequence, verdict: Verdict::Accepted }
            }
            _ => Change::Put { id: state.residents.next_id, resident: departure(random).into() },
        }
    }

    #[test]
    fn a_run_of_records_does_what_its_changes_do_one_by_one() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let mut leader = State::new(PlaceId(0), 1000, &[]);
            let mut follower = leader.clone();
            for _ in 0..5 {
                let run = Vec::from_iter((0..random.u8(..40)).map(|_| {
                    let mut change = next_change(&leader, &mut random);
                    let mut writer = stored::Writer::default();
                    writer.push(&mut change);
                    let record = writer.finish(leader.version, &[], [&change].into_iter());
                    leader.apply(change, &mut Vec::new());
                    record
                }));
                follower.take_tally();
                follower.apply_records(&run).unwrap();
                assert_eq!(follower, leader);
                assert_eq!(follower.size_bytes(), leader.size_bytes());
            }
        }
    }
}
