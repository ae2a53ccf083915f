//! A step's side of the host's [`Backstop`].

use std::time::Duration;

use waypoint_machine::BUDGET_EXCEEDED;

use super::{AgentStep, Effects, Tier};
use crate::agent::report::Report;
use crate::agent::resident::Wait;
use crate::common::backstop::{Backstop, Fault, unmetered_time};

/// Collecting, saving and measuring a heap cost no fuel, and a large allocation is charged only after
/// it is filled. To cover that work, a step is allowed the time that it would take to decode its memory
/// budget divided by this number.
const HEAP_DIVISOR: u64 = 256;

impl AgentStep {
    /// [`AgentStep::attempt`] inline, or `None` if the step must not run inline.
    pub(crate) fn watched_attempt(
        &mut self,
        backstop: &dyn Backstop,
        tier: Tier,
        fuel_spent: &mut u64,
    ) -> Option<Effects> {
        let terms = self.resident.terms.clone();
        let launch = &terms.launch;
        if backstop.is_isolated(launch) {
            return None;
        }
        let (unmetered, mut attempt) = (unmetered_time(self.input_bytes()), None);
        backstop.watch_inline(launch, unmetered, &mut || attempt = self.attempt(tier, fuel_spent));
        attempt
    }

    /// The CPU time that a long step may take without spending fuel.
    pub(crate) fn unmetered_time(&self) -> Duration {
        let heap_bytes = self.memory_bytes() / HEAP_DIVISOR;
        unmetered_time(self.input_bytes() + heap_bytes as usize)
    }

    fn input_bytes(&self) -> usize {
        let answer = match &self.resident.wait {
            Wait::Over(wakeup) => wakeup.size_bytes(),
            _ => 0,
        };
        self.resident.form.bytes().len() + answer
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.resident.terms.limits.memory_bytes.min(self.host_memory_bytes)
    }

    /// Makes the step fail its agent without running it. The report shows the state before the step. If
    /// decoding that state hangs or crashes too, after a second call it is kept without being decoded.
    pub(crate) fn blame(&mut self, fault: Fault) {
        self.is_undecodable = self.fault.replace(fault).is_some();
    }

    pub(super) fn blamed(&self, fault: Fault) -> Effects {
        let kind = if fault == Fault::Hang { BUDGET_EXCEEDED } else { "MachineFault" };
        let message = format!(
            "the agent's step {fault}, also when it was run in isolation, so it was dropped. This is \
             a bug in Waypoint: please report it with the program"
        );
        let failure = Report::bare(kind, &message, self.place).failure;
        // An allocation that the host refuses is a crash too, and a larger host may grant it.
        let needs_larger_host = fault == Fault::Crash && self.is_host_small();
        Effects { needs_larger_host, ..self.dropped(failure) }
    }
}
