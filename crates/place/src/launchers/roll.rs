//! What places answer about a batch's launchers, and how their answers add up.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Launcher, LauncherState};
use crate::ids::Name;

/// Some of a batch's launchers, as one place or several know them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roll {
    /// By id.
    pub launchers: BTreeMap<Name, Sighting>,
    /// Whether the batch is known to exist.
    pub shows_batch: bool,
    /// A cancelled batch needs no more launches, so all its launchers count as replaced.
    pub is_cancelled: bool,
}

/// The facts about a launcher, with what a leader remembers of its reports.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sighting {
    pub launcher: Launcher,
    pub pulse: Pulse,
    /// How long the leader has heard nothing from it. That may include an outage, so it is only for display.
    pub silence: Duration,
}

/// Of two, the greater is the newer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Pulse {
    /// The number of the launcher's latest report.
    pub beat: u64,
    /// A reader has waited in vain for the next report, so later readers need not.
    pub is_given_up: bool,
}

impl Sighting {
    pub fn of(launcher: Launcher) -> Sighting {
        Sighting { launcher, pulse: Pulse::default(), silence: Duration::ZERO }
    }

    pub fn may_send(&self) -> bool {
        self.launcher.is_running_plan()
            || self.launcher.state == LauncherState::Sending && !self.pulse.is_given_up
    }
}

impl Roll {
    pub fn add(&mut self, sighting: Sighting) {
        match self.launchers.entry(sighting.launcher.tag.id.clone()) {
            Entry::Vacant(entry) => _ = entry.insert(sighting),
            Entry::Occupied(entry) => {
                let known = entry.into_mut();
                known.launcher.merge(&sighting.launcher);
                known.pulse = known.pulse.max(sighting.pulse);
                known.silence = known.silence.min(sighting.silence);
            }
        }
    }

    pub fn unfinished(&self) -> impl Iterator<Item = &Sighting> {
        self.launchers.values().filter(|it| it.launcher.is_unfinished())
    }

    /// Stops waiting for the launcher, unless it has reported since this beat.
    pub fn give_up(&mut self, id: &str, beat: u64) {
        if let Some(known) = self.launchers.get_mut(id) {
            known.pulse.is_given_up |= known.pulse.beat <= beat;
        }
    }

    /// Closes some of the unfinished launchers. That takes effect once every place has learnt of it.
    pub fn close(&mut self, is_chosen: impl Fn(&Sighting) -> bool) {
        for sighting in self.launchers.values_mut() {
            if sighting.launcher.is_unfinished() && is_chosen(sighting) {
                sighting.launcher.state = LauncherState::Closed;
            }
        }
    }

    /// One that may still send is spared, because it will begin another attempt if it lives.
    pub fn close_replaced(&mut self) {
        let is_cancelled = self.is_cancelled;
        self.close(|it| (is_cancelled || it.launcher.is_replaced()) && !it.may_send());
    }
}

impl Extend<Roll> for Roll {
    fn extend<I: IntoIterator<Item = Roll>>(&mut self, others: I) {
        for other in others {
            self.shows_batch |= other.shows_batch;
            self.is_cancelled |= other.is_cancelled;
            other.launchers.into_values().for_each(|sighting| self.add(sighting));
        }
    }
}

impl FromIterator<Roll> for Roll {
    fn from_iter<I: IntoIterator<Item = Roll>>(rolls: I) -> Roll {
        let mut sum = Roll::default();
        sum.extend(rolls);
        sum
    }
}
