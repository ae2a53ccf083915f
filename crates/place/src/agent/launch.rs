//! A launch, in the forms in which it is asked for and passed between places.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Budget, ProgramHash};

use crate::agent::cancellation::Cancellation;
use crate::agent::fingerprint::Fingerprint;
use crate::agent::labels::Labels;
use crate::agent::trace::Tracing;
use crate::common::sizes;
use crate::ids::{LaunchKey, Name, PlaceId};
use crate::launchers::LauncherTag;

pub(crate) const ARGUMENTS_SHOWN_BYTES_MAX: usize = 1000;

/// The settings that were fixed when a launch was made. All its agents share them, and only a retry
/// changes them. The options are the exception: they are what later formats add to an agent wherever it goes.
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
    pub on_failure: super::hold::OnFailure,
    pub options: Vec<TermsOption>,
}

/// See [`Options`](crate::Options). An agent's children begin with its options.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TermsOption {
    /// How far its steady clock would have gone back at hops, and has not made up for since. It needs format 16.
    ClockDebt { micros: u64 },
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
    /// A JSON array, with any [labels](crate::agent::labels) attached.
    pub arguments: Bytes,
    pub fingerprint: Fingerprint,
    /// It is `None` if the client does not report as a launcher.
    pub launcher: Option<Arc<LauncherTag>>,
}

impl NewLaunch {
    /// This parses the arguments, so it takes time in proportion to their size.
    pub fn new(terms: Arc<Terms>, arguments: Bytes) -> NewLaunch {
        NewLaunch {
            terms,
            fingerprint: Fingerprint::of_arguments(&arguments),
            arguments,
            launcher: None,
        }
    }

    /// Call it at most once. Unless there are none, it needs version 15.
    pub fn with_labels(self, labels: &Labels) -> NewLaunch {
        let fingerprint = self.fingerprint.with_labels(labels);
        NewLaunch { arguments: labels.attach_to(self.arguments), fingerprint, ..self }
    }

    pub fn size_bytes(&self) -> usize {
        sizes::TERMS + self.arguments.len()
    }

    pub(crate) fn known(&self) -> KnownLaunch {
        let known = KnownLaunch::new(self.terms.launch.clone(), self.terms.home);
        KnownLaunch {
            arguments: self.arguments.clone(),
            fingerprint: self.fingerprint,
            launcher: self.launcher.clone(),
            ..known
        }
    }
}

/// What one place can tell another of a launch, in case its record or its claim is lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownLaunch {
    pub key: LaunchKey,
    pub home: PlaceId,
    /// Empty if the place does not have them.
    pub arguments: Bytes,
    /// How its owner has cancelled it, if at all, or else [`KnownLaunch::HAS_MAIL`].
    pub cancellation: Option<Cancellation>,
    /// Whether a loss may have hidden other launches of its batch. A replica's node says so when it names the
    /// launch, because the loss recovery may have found no trace of the batch. So does a copy for a witness.
    pub is_batch_in_doubt: bool,
    pub fingerprint: Fingerprint,
    /// Only the copy of a new launch for a witness has this.
    pub launcher: Option<Arc<LauncherTag>>,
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
            cancellation: None,
            is_batch_in_doubt: false,
            fingerprint: Fingerprint::default(),
            launcher: None,
        }
    }

    /// Says that the launch has been sent a message from outside. Only its home has that, so the launch must stop
    /// if its record is lost.
    pub const HAS_MAIL: Cancellation = Cancellation::LettersLost;

    /// It needs `VERSION_14`.
    pub fn with_mail(key: LaunchKey, home: PlaceId) -> KnownLaunch {
        KnownLaunch { cancellation: Some(KnownLaunch::HAS_MAIL), ..KnownLaunch::new(key, home) }
    }

    pub(crate) fn size_bytes(all: &[KnownLaunch]) -> usize {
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
