//! What places do for schedules. They store them, and they run plans. `server/src/http/schedules/` does the rest.
//!
//! To a place, a schedule is a document with a revision. One place, the *first keeper*, has the original of every
//! schedule, and replaces it only for a writer that names the current revision. Other places keep copies, of which
//! the higher revision stands. So copies can be merged in any order.
//!
//! - In a cluster with panels, another place takes over from a first keeper that is down (`epochs.rs`).
//! - A retiring place sends all that it has to its successor, with its handover.
//! - The stand-in of a lost first keeper serves only once it has been given the copies of every place, and those of the
//!   lost places' surviving replicas. The loss recovery waits for the latter.
//!
//! All of this needs format 15.

mod epochs;
mod plan;
mod store;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

pub use self::epochs::{Epoch, Epochs, candidates};
pub(crate) use self::plan::pause_line;
pub use self::plan::{PLAN_ID, PLAN_LAUNCHER, PLAN_MARK, PLAN_READER, WHOLE_TICK};
pub(crate) use self::store::Schedules;
use crate::common::ledger::name_bytes;
pub use crate::common::tick_names::{TickName, is_plan, plan_batch};
use crate::ids::{Era, LaunchKey, Name, PlaceId, Timestamp};

/// That of the note that a schedule has been lost, which any copy replaces.
pub const REVISION_OF_LOST: u64 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredSchedule {
    /// With its owner's in front, like that of a batch.
    pub name: Name,
    pub revision: u64,
    /// The code that its ticks may yet need.
    pub programs: Vec<ProgramHash>,
    pub body: Bytes,
}

/// Each variant's comment begins with the [`ScheduleReply`] that answers it. The first keeper may also answer
/// `NeedsCopies`, and a command that stores a schedule may get `Lacks`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScheduleCommand {
    // These go to the first keeper.
    /// `Page`, of this schedule or none.
    Get(Name),
    /// `Page`: the first few whose names begin with the prefix, and come after `after`.
    List { prefix: Name, after: Name },
    /// `Changes`: the first few after this one. It waits a while for some, and may come from a deposed leader.
    Watch { after: u64 },
    /// `Done`, or `Outdated` unless the stored revision is `replaces`, and the place serves the new one's epoch.
    /// Only what a client adds needs room.
    Replace { stored: StoredSchedule, replaces: u64, needs_room: bool, brings: Option<ProgramHash> },
    /// `Done`. The stand-in has been given every copy that there was in this era.
    Gathered(Era),

    // These go to any place.
    /// `Page`, like `List`.
    ListCopies { after: Name },
    /// `Done`, once the place has this revision or a higher one.
    KeepCopy { stored: StoredSchedule, brings: Option<ProgramHash> },

    /// `Done`, from the plan's home. If the plan has paused after so many lines, they are dropped and it goes on.
    TakeLines { plan: LaunchKey, count: u64 },
    /// `Clock`, from any place. It needs format 16.
    ReadClock,
    /// `TimesOfDay`, from any place. It needs format 16.
    ReadTimeOfDay,

    // These go to a candidate, and need format 16.
    /// `Epochs`, as they are afterwards. With [`Epoch::NONE`] it only reads them.
    Promise(Epoch),
    /// `Epochs`, likewise.
    Serve(Epoch),
    /// Like `KeepCopy`, but `Outdated` if the place has promised an epoch after that of the revision.
    Confirm { stored: StoredSchedule, brings: Option<ProgramHash> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScheduleReply {
    Done,
    /// It is empty if there are no more.
    Page(Vec<StoredSchedule>),
    /// With the number of the last.
    Changes(Vec<StoredSchedule>, u64),
    Outdated,
    /// Send the command again, and let it bring this program.
    Lacks(ProgramHash),
    NeedsCopies(Era),
    /// The place that has answered, and its steady clock.
    Clock(PlaceId, Timestamp),
    /// The earliest and the latest that it may be, if one of the clocks that the leader knows is wrong.
    TimesOfDay(Timestamp, Timestamp),
    Epochs(Epochs),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScheduleChange {
    Keep(StoredSchedule),
    Gathered(Era),
    TakeLines {
        home: PlaceId,
        plan: LaunchKey,
    },
    /// It needs format 16.
    Epochs(Epochs),
}

impl StoredSchedule {
    pub(crate) fn size_bytes(&self) -> usize {
        2 * name_bytes(&self.name) + size_of_val(&self.programs[..]) + self.body.len()
    }
}

impl ScheduleCommand {
    pub(crate) fn program(&self) -> Option<ProgramHash> {
        match self {
            ScheduleCommand::Replace { brings, .. }
            | ScheduleCommand::KeepCopy { brings, .. }
            | ScheduleCommand::Confirm { brings, .. } => *brings,
            _ => None,
        }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        match self {
            ScheduleCommand::Replace { stored, .. }
            | ScheduleCommand::KeepCopy { stored, .. }
            | ScheduleCommand::Confirm { stored, .. } => stored.size_bytes(),
            _ => 0,
        }
    }
}

impl ScheduleChange {
    pub(crate) fn stored(&self) -> Option<&StoredSchedule> {
        if let ScheduleChange::Keep(stored) = self { Some(stored) } else { None }
    }
}
