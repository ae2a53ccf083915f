//! Hints: cancellations that are sent to every node without a commit, and may be lost.
//! `leader/announce.rs` says when they are sent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::agent::cancellation::{Cancellation, Target};
use crate::agent::resident::Resident;
use crate::ids::{AgentId, LaunchKey, Moment, Stamp};

const HINT_LIFETIME: Duration = Duration::from_secs(5);
pub const HINTS_MAX: usize = 4096;

/// These agents are to be stopped, wherever they are. It has the stamp of their home, as a letter would.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hint(pub(crate) Vec<(Target, Cancellation)>, pub(crate) Stamp);

/// The hints that a node has been sent, for all its places. Dropping any of them costs only time.
#[derive(Clone, Default)]
pub struct Hints {
    /// Each with the `count` before its hint.
    cancellations: Arc<BTreeMap<Target, (Cancellation, u64)>>,
    /// How many hints there have ever been.
    pub(crate) count: u64,
    expiry: Moment,
    /// The greatest that any hint has had.
    pub(crate) stamp: Stamp,
}

impl Hints {
    pub fn add(&mut self, now: Moment, hint: Hint) {
        self.expire(now);
        let numbered = hint.0.into_iter().map(|(target, it)| (target, (it, self.count)));
        Arc::make_mut(&mut self.cancellations).extend(numbered);
        self.count += 1;
        self.stamp = self.stamp.max(hint.1);
        self.expiry = now + HINT_LIFETIME;
    }

    pub(crate) fn cancellation_of(&self, resident: &Resident) -> Option<Cancellation> {
        self.cancellation_of_agent(&resident.terms.launch, resident.innermost())
    }

    pub(crate) fn cancellation_of_agent(
        &self,
        launch: &LaunchKey,
        agent: Option<AgentId>,
    ) -> Option<Cancellation> {
        Target::find(&self.cancellations, launch, agent).map(|it| it.0)
    }

    pub(crate) fn launches_since(&self, count: u64) -> impl Iterator<Item = &LaunchKey> {
        self.cancellations.iter().filter(move |it| it.1.1 >= count).map(|it| &it.0.launch)
    }

    pub fn expire(&mut self, now: Moment) {
        if !self.cancellations.is_empty()
            && (self.expiry <= now || self.cancellations.len() >= HINTS_MAX)
        {
            self.cancellations = Arc::default();
        }
    }
}
