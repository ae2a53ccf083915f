//! Homes, their batches, and the outcomes in those.

use super::Convert;
use crate::agent::report::Outcome;
use crate::command::view::Failed;
use crate::command::{Found, Trust};
use crate::common::ledger::Ledger;
use crate::common::sizes;
use crate::common::version::Options;
use crate::home::outcomes::Outcomes;
use crate::home::{Batch, Home, Launch};
use crate::ids::{LaunchKey, Name, owner_of};
use crate::legacy::v10;

impl Convert for v10::home::Home {
    type New = Home;

    fn convert(self) -> Home {
        let is_own = self.loss == v10::home::Loss::None;
        let provisional = self.batches.iter().filter(|_| is_own);
        let doubtful: Vec<_> =
            provisional.map(|(name, it)| (name.clone(), it.provisional.len())).collect();
        let mut home = Home {
            inbound: self.inbound.convert(),
            claims: self.claims.convert(),
            copies: self.copies.convert(),
            batches: self.batches.convert(),
            unshown: Default::default(),
            uncopied: Default::default(),
            witnessed: Default::default(),
            loss: self.loss.convert(),
            salvaged: self.salvaged.convert(),
            promised: Default::default(),
            remains: self.remains.convert(),
            newest_images: self.newest_images,
            forgotten: self.forgotten,
            era: self.era,
            bytes: Ledger::default(),
            saved_bytes: Ledger::default(),
            owing: self.owing,
        };
        for (name, batch) in &home.batches {
            home.bytes.add(owner_of(name), batch.counted_bytes);
            home.saved_bytes.add(owner_of(name), batch.saved_bytes);
            home.uncopied.extend(batch.first_uncopied().map(|_| name.clone()));
        }
        for (name, count) in doubtful.into_iter().filter(|(_, count)| *count > 0) {
            set_doubtful_apart(&mut home, &name, count);
        }
        home
    }
}

/// A home that is no stand-in has provisional outcomes only in a replica that waits to be salvaged. They are its last
/// ones, from records that may never have been committed.
fn set_doubtful_apart(home: &mut Home, name: &Name, count: usize) {
    let Some(batch) = home.batches.get_mut(name) else { return };
    let all = std::mem::take(&mut batch.outcomes);
    for outcome in all.with_states_from(0) {
        if batch.outcomes.len() + (count as u64) < all.len() {
            batch.outcomes.push(outcome);
        } else {
            let key = LaunchKey { batch: name.clone(), id: outcome.id.clone() };
            home.salvaged.insert(key, Found { outcome, trust: Trust::Doubtful });
        }
    }
}

impl Convert for v10::home::batch::Batch {
    type New = Batch;

    fn convert(self) -> Batch {
        let mut batch = Batch {
            senders: Default::default(),
            running: self.running.convert(),
            programs: self.programs,
            programs_of_failures: self.programs_of_failures,
            // They may all have been read, so they are final. The leader sends them to a witness.
            shown: self.outcomes.len(),
            outcomes: self.outcomes.convert(),
            coverage: Default::default(),
            judged: 0,
            awaited: Default::default(),
            left: self.left,
            salvaged: self.salvaged.convert(),
            counted_bytes: 0,
            saved_bytes: 0,
            began: self.began,
            last_ended: self.last_ended,
            failed: self.failed,
            first_failures: self.first_failures.convert(),
            failed_children: self.failed_children,
            children_of_running: self.children_of_running.convert(),
            children_of_ended: self.children_of_ended.convert(),
        };
        batch.saved_bytes = batch.left_bytes() as usize + batch.left.len() * sizes::LEFT_STATE;
        batch.counted_bytes =
            batch.saved_bytes + batch.running.values().map(Launch::size_bytes).sum::<usize>();
        batch.counted_bytes += batch.outcomes.stored_bytes();
        for outcome in batch.outcomes.with_states_from(0) {
            batch.saved_bytes += outcome.saved_bytes();
        }
        batch
    }
}

impl Convert for v10::home::outcomes::Outcomes {
    type New = Outcomes;

    fn convert(self) -> Outcomes {
        // They keep their order, so readers' positions and checksums stay valid.
        let mut outcomes = Outcomes::default();
        for outcome in self.with_states_from(0) {
            outcomes.push(outcome.convert());
        }
        outcomes
    }
}

impl Convert for v10::agent::report::Outcome {
    type New = Outcome;

    fn convert(self) -> Outcome {
        Outcome {
            id: self.id,
            result: self.result.convert(),
            output: self.output,
            after_gap_bytes: self.after_gap_bytes,
            arrival: Vec::new(),
            failures: self.failures.convert(),
            dead_letters: self.dead_letters,
            trace: self.trace.convert(),
            has_dropped_output: self.has_dropped_output,
            leftovers: self.leftovers.convert(),
            options: Options,
        }
    }
}

impl Convert for v10::command::Failed {
    type New = Failed;

    fn convert(self) -> Failed {
        Failed {
            id: self.id,
            agent: self.agent,
            kind: self.kind,
            message: self.message,
            place: self.place,
            at: self.at,
        }
    }
}
