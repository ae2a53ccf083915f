//! Counting a batch's failures by their cause, so that a rare one is not hidden behind a common one.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{Failure, Site};

use crate::agent::report::Report;
use crate::command::view::Failed;
use crate::ids::{AgentId, Name, Timestamp};

/// A program can make up any number of types. Beyond this many causes, a home counts new ones as one.
pub const CAUSES_MAX: usize = 256;

/// What the failures of one cause share: a hash of the error's type, its file and its line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CauseId(pub u64);

impl CauseId {
    /// Stands for the causes that are not told apart.
    pub const OTHERS: CauseId = CauseId(0);

    pub fn of(failure: &Failure) -> CauseId {
        CauseId::new(Failed::cut(&failure.kind), failure.site().as_ref())
    }

    fn new(kind: &str, site: Option<&Site>) -> CauseId {
        let (file, line) = site.map_or(("", 0), |site| (&site.file, site.line));
        let hash = blake3::hash(format!("{kind}\n{file}\n{line}").as_bytes());
        CauseId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

/// The agents that have failed for one cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailureGroup {
    /// Those that were a launch's `main`.
    pub failed: u64,
    pub failed_children: u64,
    pub held: u64,
    pub example: Arc<Failed>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FailureGroups(pub BTreeMap<CauseId, FailureGroup>);

impl FailureGroups {
    /// The group in which this failure counts.
    pub(crate) fn of(&mut self, failed: &Failed) -> &mut FailureGroup {
        let cause = CauseId::new(&failed.kind, failed.site.as_ref());
        let has_room = self.0.len() < CAUSES_MAX || self.0.contains_key(&cause);
        self.entry(if has_room { cause } else { CauseId::OTHERS }, failed)
    }

    /// For a launch that the first release has stored, which kept no groups.
    pub(crate) fn count_reports<'a>(
        &mut self,
        id: &Name,
        all: impl IntoIterator<Item = &'a Report>,
    ) {
        for report in all {
            let failed = Failed::new(id.clone(), report, Timestamp::default());
            if report.agent == AgentId::FIRST {
                self.of(&failed).failed += 1;
            } else if !report.is_cancellation() {
                self.of(&failed).failed_children += 1;
            }
        }
    }

    pub(crate) fn entry(&mut self, cause: CauseId, example: &Failed) -> &mut FailureGroup {
        self.0.entry(cause).or_insert_with(|| FailureGroup {
            failed: 0,
            failed_children: 0,
            held: 0,
            example: Arc::new(example.clone()),
        })
    }

    /// Adds another home's counts, and keeps the earlier example of each cause.
    pub fn absorb(&mut self, other: FailureGroups) {
        for (cause, group) in other.0 {
            let sum = self.entry(cause, &group.example);
            sum.failed += group.failed;
            sum.failed_children += group.failed_children;
            sum.held += group.held;
            if group.example.at < sum.example.at {
                sum.example = group.example;
            }
        }
    }
}
