//! A launch, in the forms in which it is asked for and passed between places.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Budget, ProgramHash};

use crate::ids::{LaunchKey, Name, PlaceId};
use crate::trace::Tracing;

pub(crate) const ARGUMENTS_SHOWN_BYTES_MAX: usize = 1000;

/// The settings that were fixed when a launch was made. All its agents share them, and they never
/// change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub launch: LaunchKey,
    /// The place where the launch starts, which keeps its launch record, its mailboxes and its outcome.
    pub home: PlaceId,
    pub program: ProgramHash,
    pub limits: Limits,
    /// The only tables that the launch may use, if its owner is restricted to some.
    pub tables: Option<Vec<Name>>,
    pub tracing: Tracing,
}

/// The budget of each agent of a launch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub fuel: u64,
    pub memory_bytes: u64,
    pub children: u64,
    pub mailbox: u64,
}

impl Default for Limits {
    fn default() -> Limits {
        let Budget { fuel, memory_bytes } = Budget::default();
        Limits { fuel, memory_bytes, children: 100_000, mailbox: 100_000 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewLaunch {
    pub terms: Arc<Terms>,
    /// A JSON array.
    pub arguments: Bytes,
}

impl NewLaunch {
    pub fn size_bytes(&self) -> usize {
        size_of::<Terms>() + self.arguments.len()
    }
}

/// What one place can tell another of a launch whose record or claim was lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownLaunch {
    pub key: LaunchKey,
    pub home: PlaceId,
    /// As much of the arguments as a report shows, or nothing if the place does not have them.
    pub(crate) arguments: Bytes,
}

impl KnownLaunch {
    /// The most that one letter or command carries, which comes to 1.5 MiB at most.
    pub const PER_MESSAGE_MAX: usize = 1024;

    pub(crate) fn new(key: LaunchKey, home: PlaceId, arguments: &[u8]) -> KnownLaunch {
        KnownLaunch { key, home, arguments: shown_part(arguments) }
    }

    pub(crate) fn size_bytes(all: &[KnownLaunch]) -> usize {
        let contents = |it: &KnownLaunch| it.key.batch.len() + it.key.id.len() + it.arguments.len();
        size_of_val(all) + all.iter().map(contents).sum::<usize>()
    }
}

/// One more byte than is shown, so that the report can say that there were more.
pub fn shown_part(arguments: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&arguments[..arguments.len().min(ARGUMENTS_SHOWN_BYTES_MAX + 1)])
}

/// A launch on its way from its registrar to its home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClaimedLaunch {
    pub registrar: PlaceId,
    pub launch: NewLaunch,
    /// A home that was added after the batch was cancelled has no other way to know.
    pub is_batch_cancelled: bool,
}
