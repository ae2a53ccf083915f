//! Whether the place's steps need a large host. A step may use only a part of its host's memory (`step/size.rs`), so the
//! host must know which of the place's nodes may lead it.

use std::time::Duration;

use waypoint_machine::Budget;

use crate::agent::resident::Resident;
use crate::ids::Moment;
use crate::leader::Leader;

/// A place stays with a large host for this long after a step that may have needed one, in case there are more.
const STAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostNeed {
    Any,
    /// A smaller host might not be able to run a step that this one has begun.
    AsLarge,
    /// A step waits for a larger host, and fails if none takes over.
    Larger,
}

/// When a step last began whose budget not every host can give.
#[derive(Clone, Copy, Default)]
pub struct LargeSteps(Option<Moment>);

impl LargeSteps {
    pub fn note_step(&mut self, now: Moment, resident: &Resident) {
        if resident.terms.limits.memory_bytes > Budget::default().memory_bytes {
            self.0 = Some(now);
        }
    }
}

impl Leader {
    pub fn host_need(&mut self, now: Moment) -> HostNeed {
        if self.blocked.any_needs_larger_host() {
            return HostNeed::Larger;
        }
        let may_be_running = self.scheduler.workers.steps() > 0;
        let latest = &mut self.scheduler.large_steps.0;
        latest.take_if(|it| now.since(*it) > STAY && !may_be_running);
        if latest.is_some() { HostNeed::AsLarge } else { HostNeed::Any }
    }
}
