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
