//! Launchers: how a reader of results knows that a batch has been sent all of its input.
//!
//! A *launcher* is one run of a client that sends launches to a batch. Places store facts about it (a
//! [`Launcher`]), and those facts only accumulate. So any two copies can be merged in any order, and a
//! copy that comes late or twice does no harm.
//!
//! 1. A launcher reports to the batch's three *keepers* that it has begun. One copy is enough. It notes
//!    the unfinished launchers of its own name that they show it.
//! 2. Each launch names its launcher, so its registrar and its home learn that the launcher has begun.
//! 3. When every launch has its verdict, the launcher reports that it has finished, and that it
//!    *replaces* those that it noted. Unless its owner has named it, it first asks every place how far
//!    they got, and replaces only as much of each as its own input began with.
//! 4. A living launcher that hears of its replacement begins its next *attempt*, which is not replaced.
//! 5. A reader gathers the facts from every place. It *closes* each replaced launcher that has fallen
//!    silent, at every place. A registrar then refuses that launcher's launches, and answers the reader
//!    only once those that it had claimed have reached their homes. If the batch has registries, only they are
//!    asked, and only they and its homes are told.
//! 6. The reader reads the outcomes, and gathers the facts again. It succeeds only if they name the same
//!    launchers, and each has finished or is closed.
//!
//! Success needs evidence, so a lost or late report causes at worst a false alarm. A launcher also reports
//! every second. That *pulse* stays in the leader's memory, and only tells readers how long to wait.

mod names;
mod roll;
mod store;

use serde::{Deserialize, Serialize};

pub use self::names::join_name;
pub use self::roll::{Pulse, Roll, Sighting};
pub(crate) use self::store::Launchers;
use crate::common::sizes;
use crate::ids::Name;

/// What each launch says of its launcher.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LauncherTag {
    /// The launcher draws it at random.
    pub id: Name,
    /// It is `None` until the launcher knows its name. It may end in a fingerprint: see `names.rs`.
    pub name: Option<Name>,
    pub attempt: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Launcher {
    pub tag: LauncherTag,
    pub state: LauncherState,
    /// The latest of its attempts that another launcher has replaced.
    pub replaced_attempt: Option<u32>,
}

/// Of two copies, the one that comes later in this list stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LauncherState {
    Sending,
    /// It stopped before the end of its input.
    Failed,
    /// It failed without launching anything, and counts as never having begun.
    Withdrawn,
    Finished,
    Closed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LauncherCommand {
    /// `Launchers`: one roll, of this launcher and the unfinished ones of its name. The roll shows the
    /// batch only to a launcher that has failed, and only if something else shows that it exists.
    Report { batch: Name, launcher: Launcher, beat: u64, replaces: Vec<(Name, u32)> },
    /// `Launchers`: a roll for each of these batches.
    List(Vec<(Name, Wanted)>),
    /// Tells a place what others know. `Done`, once none of those that are closed has a claim in doubt.
    Learn { batch: Name, sightings: Vec<Sighting> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    All,
    /// The launchers that this place takes to be unfinished, and those with these ids.
    UnfinishedAnd(Vec<Name>),
}

impl Launcher {
    pub fn begun(tag: LauncherTag) -> Launcher {
        Launcher { tag, state: LauncherState::Sending, replaced_attempt: None }
    }

    pub fn is_unfinished(&self) -> bool {
        self.state <= LauncherState::Failed
    }

    /// Whether it stands for a schedule's plan that has not ended.
    pub fn is_running_plan(&self) -> bool {
        self.state == LauncherState::Sending && self.tag.id == crate::schedules::PLAN_LAUNCHER
    }

    pub fn is_replaced(&self) -> bool {
        self.replaced_attempt >= Some(self.tag.attempt)
    }

    /// Adds what another copy says of the same launcher.
    pub fn merge(&mut self, other: &Launcher) {
        self.tag.name = self.tag.name.take().max(other.tag.name.clone());
        self.tag.attempt = self.tag.attempt.max(other.tag.attempt);
        self.state = self.state.max(other.state);
        self.replaced_attempt = self.replaced_attempt.max(other.replaced_attempt);
    }

    pub(crate) fn size_bytes(&self, batch: &Name) -> usize {
        sizes::LAUNCHER
            + batch.len()
            + self.tag.id.len()
            + self.tag.name.as_ref().map_or(0, Name::len)
    }
}
