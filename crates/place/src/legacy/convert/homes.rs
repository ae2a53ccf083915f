//! Homes, their batches, and the outcomes in those.

use std::sync::Arc;

use super::Convert;
use crate::agent::report::Outcome;
use crate::command::view::Failed;
use crate::common::ledger::Ledger;
use crate::common::sizes;
use crate::home::outcomes::Outcomes;
use crate::home::{Batch, Home, Launch};
use crate::ids::owner_of;
use crate::legacy::v10;

impl Convert for v10::home::Home {
    type New = Home;

    fn convert(self) -> Home {
        let mut home = Home {
            inbound: self.inbound.convert(),
            claims: self.claims.convert(),
            copies: self.copies.convert(),
            batches: self.batches.convert(),
            loss: self.loss.convert(),
            salvaged: self.salvaged.convert(),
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
        }
        home
    }
}

impl Convert for v10::home::batch::Batch {
    type New = Batch;

    fn convert(self) -> Batch {
        let mut batch = Batch {
            running: self.running.convert(),
            programs: self.programs,
            programs_of_failures: self.programs_of_failures,
            outcomes: self.outcomes.convert(),
            provisional: self.provisional.convert(),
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
        for outcome in batch.outcomes.with_states_from(0) {
            batch.counted_bytes += outcome.stored_bytes();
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
            let ended_at = self.ended_at(&outcome.id).unwrap_or_default();
            outcomes.push(Arc::unwrap_or_clone(outcome).convert(), ended_at);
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
