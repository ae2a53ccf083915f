//! Measuring which variables hold an agent's memory, for the report on an agent that fails because of
//! its size.
//!
//! An untraced agent is not measured until it fails, and it fails only once. The measurement visits
//! each object at most once, so it costs less than the fuel that created the objects. A long
//! measurement never runs inline.

use waypoint_machine::{
    Answer, BUDGET_EXCEEDED, Extent, Failure, ImageError, Machine, MemoryReport, RefusalReason,
};

use super::run::{Run, unusable};
use super::{AgentStep, Dropped, Effects};
use crate::agent::report::Report;
use crate::agent::resident::{Wait, Wakeup};

/// How many values an inline measurement may visit. That takes about as long as an inline attempt.
const INLINE_WORK_MAX: usize = 20_000;
/// More values than the default memory budget can hold. Visiting them takes about as long as a full
/// step.
const WORK_MAX: usize = 32 << 20;

const ASKED_AT_ONCE: &str = "its variables held under half of its budget, so the last line of the \
                             traceback asked for more at once than was left";

impl AgentStep {
    /// Whether this host gives the agent less memory than its budget.
    pub(super) fn is_host_small(&self) -> bool {
        self.memory_bytes() < self.resident.terms.limits.memory_bytes
    }

    /// An image that a larger node has stored may be within its budget, and yet too large for this one.
    pub(super) fn unrestorable(&self, error: ImageError) -> Dropped {
        match error {
            ImageError::OverBudget if self.is_host_small() => Dropped::TooLargeForHost,
            error => unusable(error),
        }
    }

    pub(super) fn too_large_for_host(&self) -> Effects {
        let message = format!(
            "the node that leads the agent's place can give one agent only {} MiB, which is less than \
             the agent holds: give every node enough memory for --max-memory",
            self.memory_bytes() >> 20
        );
        let failure = Report::bare(BUDGET_EXCEEDED, &message, self.place).failure;
        Effects { needs_larger_host: true, ..self.dropped(failure) }
    }
}

impl Run<'_> {
    pub(super) fn measure(
        &self,
        machine: &Machine,
        extent: Extent,
    ) -> Result<Box<MemoryReport>, Dropped> {
        let work_max = if self.tier.is_inline() { INLINE_WORK_MAX } else { WORK_MAX };
        let report = machine.memory_report(extent, work_max);
        if self.tier.is_inline() && !report.is_complete {
            return Err(Dropped::Unfinished);
        }
        Ok(Box::new(report))
    }

    /// Adds a memory report if the agent's size may have caused the failure: it ran out of memory, or
    /// it failed in the step after a `too_large` refusal. In the second case its frames have already
    /// unwound, so the report measures the state that was refused.
    pub(super) fn with_memory_if_to_blame(&self, mut failure: Failure) -> Result<Failure, Dropped> {
        let refusal = Wait::Over(Wakeup::Answer(Answer::Refused(RefusalReason::TooLarge)));
        let was_refused = self.step.resident.wait == refusal
            && self.effects.resident.boundaries.len() == self.first_depth;
        if failure.is_out_of_memory() {
            let memory = self.measure(&self.machine, Extent::Machine)?;
            let limit_bytes = self.step.memory_bytes();
            let held_little = memory.is_complete && memory.total_bytes < limit_bytes / 2;
            failure.help = held_little.then(|| ASKED_AT_ONCE.to_owned());
            if self.step.is_host_small() {
                failure.help = Some(format!(
                    "the node that ran it can give one agent only {} MiB, which is less than its \
                     budget, so raising --max-memory will not help",
                    limit_bytes >> 20
                ));
            }
            failure.memory = Some(memory);
        } else if was_refused && let Some(refused) = self.step.machine_before() {
            failure.memory = Some(self.measure(&refused, Extent::Agent)?);
        }
        Ok(failure)
    }

    pub(super) fn unsaved(&self, error: ImageError) -> Dropped {
        match error {
            ImageError::OverBudget => self.too_large(self.machine.out_of_memory()),
            error => unusable(error),
        }
    }

    pub(super) fn too_large(&self, failure: Failure) -> Dropped {
        match self.measure(&self.machine, Extent::Machine) {
            Ok(memory) => Dropped::Failed(Box::new(Failure { memory: Some(memory), ..failure })),
            Err(unfinished) => unfinished,
        }
    }
}
