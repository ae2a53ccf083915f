//! A launch, in the forms in which it is asked for and passed between places.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Budget, ProgramHash};

use crate::agent::trace::Tracing;
use crate::sizes;
use waypoint_primitives::ids::{LaunchKey, Name, PlaceId};

pub const ARGUMENTS_SHOWN_BYTES_MAX: usize = 1000;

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
        sizes::TERMS + self.arguments.len()
    }

    pub fn known(&self) -> KnownLaunch {
        let known = KnownLaunch::new(self.terms.launch.clone(), self.terms.home);
        KnownLaunch { arguments: self.arguments.clone(), ..known }
    }
}

/// What one place can tell another of a launch, in case its record or its claim is lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownLaunch {
    pub key: LaunchKey,
    pub home: PlaceId,
    /// Empty if the place does not have them.
    pub arguments: Bytes,
    /// Whether its owner has cancelled it.
    pub is_cancelled: bool,
    /// Whether a loss may have hidden other launches of its batch. A replica's node says so when it names the
    /// launch, because the loss recovery may have found no trace of the batch. So does a copy for a witness.
    pub is_batch_in_doubt: bool,
}

impl KnownLaunch {
    /// One letter or command carries about this much, and at least one launch.
    const PART_BYTES_MAX: usize = 1 << 20;

    /// A launch of which nothing is known but its name and its home.
    pub fn new(key: LaunchKey, home: PlaceId) -> KnownLaunch {
        KnownLaunch {
            key,
            home,
            arguments: Bytes::new(),
            is_cancelled: false,
            is_batch_in_doubt: false,
        }
    }

    pub fn size_bytes(all: &[KnownLaunch]) -> usize {
        let contents = |it: &KnownLaunch| it.key.batch.len() + it.key.id.len() + it.arguments.len();
        all.len() * sizes::KNOWN_LAUNCH + all.iter().map(contents).sum::<usize>()
    }

    /// Divides launches among letters or commands.
    pub fn in_parts(all: impl Iterator<Item = KnownLaunch>) -> Vec<Vec<KnownLaunch>> {
        let (mut parts, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        for launch in all {
            let size = KnownLaunch::size_bytes(std::slice::from_ref(&launch));
            bytes += size;
            match parts.last_mut().filter(|_| bytes <= KnownLaunch::PART_BYTES_MAX) {
                Some(part) => part.push(launch),
                None => {
                    parts.push(vec![launch]);
                    bytes = size;
                }
            }
        }
        parts
    }
}

/// A launch on its way from its registrar to its home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClaimedLaunch {
    pub registrar: PlaceId,
    pub launch: NewLaunch,
    /// A home that was added after the batch was cancelled has no other way to know.
    pub is_batch_cancelled: bool,
}
