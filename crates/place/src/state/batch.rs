//! One batch at one home, with the little that is kept so that its progress can be shown at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::launch::Launch;
use super::outcomes::Outcomes;
use crate::command::Outcome;
use crate::ids::{Name, Timestamp};
use crate::look::{Failed, Tally, View};

const FAILURES_LISTED_MAX: usize = 32;
const GIST_BYTES_MAX: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub running: BTreeMap<Name, Launch>,
    /// Those of its launches, until none runs. A lent agent's report needs its code.
    pub programs: BTreeSet<ProgramHash>,
    pub outcomes: Outcomes,
    pub began: Option<Timestamp>,
    last_ended: Option<Timestamp>,
    failed: u64,
    first_failures: Vec<Arc<Failed>>,
}

impl Batch {
    /// Says whether it has sealed a block of outcomes.
    pub fn file(&mut self, outcome: Outcome, clock: Timestamp) -> bool {
        if self.running.is_empty() {
            self.programs.clear();
        }
        self.last_ended = Some(clock);
        self.failed += u64::from(outcome.result.is_err());
        if let Err(report) = &outcome.result
            && self.first_failures.len() < FAILURES_LISTED_MAX
        {
            let gist = |text: &str| text[..text.floor_char_boundary(GIST_BYTES_MAX)].to_owned();
            self.first_failures.push(Arc::new(Failed {
                id: outcome.id.clone(),
                kind: gist(&report.failure.kind),
                message: gist(&report.failure.message),
                place: report.place,
                at: clock,
            }));
        }
        self.outcomes.push(outcome)
    }

    pub fn tally(&self) -> Tally {
        Tally {
            running: self.running.len() as u64,
            done: self.outcomes.len().saturating_sub(self.failed),
            failed: self.failed,
            began: self.began,
            last_ended: self.last_ended,
            is_lost: false,
        }
    }

    pub fn failures(&self) -> View {
        View::Failures { count: self.failed, first: self.first_failures.clone() }
    }
}
