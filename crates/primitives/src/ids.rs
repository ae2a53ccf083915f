//! Names, numbers and times, each a type of its own.

use std::ops::Add;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The name of a batch, a launch, a table or a row. Cheap to copy: a short one is held inline,
/// so that it costs no allocation to read and no cache miss to compare, and a long one is shared.
pub type Name = smol_str::SmolStr;

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);
    )*};
}

numbers! {
    /// A position in the directory of places. Never reused.
    PlaceId(u32);
    /// The number of an offer or a letter on the channel from one place to another.
    Sequence(u64);
    /// Identifies one stay of one machine at one place. An agent that comes back gets a new id, so a
    /// late verdict on its earlier departure cannot affect it.
    ResidentId(u64);
    /// An agent or a server, within its launch.
    AgentId(u128);
    /// An outside client, as one place knows it.
    SessionId(u64);
    /// Microseconds since 1970, or a reading of a place's steady clock. Safety never depends on either.
    Timestamp(u64);
    /// Microseconds on a host's steady clock, since any start. It times retries, and is never stored.
    Moment(u64);
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaunchKey {
    pub batch: Name,
    pub id: Name,
}

/// A hash of a list of byte strings, which is long enough to stand for the list.
pub fn digest(parts: &[&[u8]]) -> u128 {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash is 32 bytes"))
}

/// The owner in a batch's full name, `@owner/batch`. The operator's name is empty.
pub fn owner_of(batch: &str) -> &str {
    batch.strip_prefix('@').and_then(|rest| rest.split_once('/')).map_or("", |(owner, _)| owner)
}

impl LaunchKey {
    pub fn owner(&self) -> &str {
        owner_of(&self.batch)
    }

    /// Whose share of the node the launch uses: its owner's, or for the operator its batch's. An owner
    /// can make any number of batches, and must gain nothing by that.
    pub fn tenant(&self) -> &str {
        let owner = self.batch.split_once('/').filter(|_| self.batch.starts_with('@'));
        owner.map_or(&self.batch, |(owner, _)| &self.batch[..=owner.len()])
    }

    /// The launch's registrar, given all those of the cluster.
    pub fn registrar_among(&self, registrars: &std::ops::Range<u32>) -> PlaceId {
        let panel = crate::panels::panel_of(&self.batch, registrars);
        PlaceId(panel.start + self.registrar(panel.len() as u32).0)
    }

    pub fn registrar(&self, registrars: u32) -> PlaceId {
        let mut hasher = blake3::Hasher::new();
        hasher.update(self.batch.as_bytes()).update(&[0xff]).update(self.id.as_bytes());
        let bits = u64::from_le_bytes(
            *hasher.finalize().as_bytes().first_chunk().expect("a hash is 32 bytes"),
        );
        PlaceId((bits % u64::from(registrars.max(1))) as u32)
    }
}

impl AgentId {
    /// The agent that runs `main`.
    pub const FIRST: AgentId = AgentId(0);

    /// The id of this agent's child with the given number. The id is a hash, so that a step needs no
    /// counter from its place to name a child.
    pub fn child(self, number: u64) -> AgentId {
        let hash = blake3::Hasher::new()
            .update(&self.0.to_le_bytes())
            .update(&number.to_le_bytes())
            .finalize();
        AgentId(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes")))
    }

    /// A short form of the id, by which people can tell a launch's agents apart. It is the first four
    /// bytes of the agent's handle, which is what a report shows. The first agent's tag is 0.
    pub fn tag(self) -> u32 {
        self.to_handle().first_chunk().map_or(0, |start| u32::from_be_bytes(*start))
    }

    /// The same with eight bytes, for agents that have the same tag.
    pub fn long_tag(self) -> u64 {
        self.to_handle().first_chunk().map_or(0, |start| u64::from_be_bytes(*start))
    }

    /// The ranges of the ids that have this tag, since a handle may have any length.
    pub fn with_tag(tag: u32) -> impl Iterator<Item = std::ops::RangeInclusive<AgentId>> {
        (0..=96).step_by(8).map(move |bits| {
            let first = u128::from(tag) << bits;
            AgentId(first)..=AgentId(first + ((1 << bits) - 1))
        })
    }

    /// The id in the form in which the machine holds it. Leading zeros are left out, so the first
    /// agent's handle is empty.
    pub fn to_handle(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_be_bytes()[self.0.leading_zeros() as usize / 8..])
    }

    pub fn from_handle(handle: &[u8]) -> AgentId {
        AgentId(handle.iter().fold(0, |id, byte| id << 8 | u128::from(*byte)))
    }
}

impl Timestamp {
    pub fn seconds_since_1970(self) -> f64 {
        self.0 as f64 / 1e6
    }

    pub fn since(self, earlier: Timestamp) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// Rounded up, so that a wait is never cut short.
    pub fn after_seconds(self, seconds: f64) -> Timestamp {
        Timestamp(self.0.saturating_add((seconds * 1e6).ceil() as u64))
    }
}

impl Moment {
    pub fn since(self, earlier: Moment) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

/// A number that rises whenever a place is declared lost.
///
/// The era is stored in the top bits of a sequence number. A channel towards a lost place restarts in
/// the era of the loss, and only the stand-in accepts numbers of that era. So if the lost place's
/// replicas come back, they cannot accept a letter that was meant for the stand-in.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Era(pub u16);

impl Era {
    const SHIFT: u32 = u64::BITS - u16::BITS;

    pub fn of(sequence: Sequence) -> Era {
        Era((sequence.0 >> Era::SHIFT) as u16)
    }

    pub fn first_sequence(self) -> Sequence {
        Sequence(u64::from(self.0) << Era::SHIFT)
    }
}

/// A hybrid logical clock, which orders lines of output (`agent/output.rs`). Each place has one. A step that prints
/// raises it, to the time of day in microseconds if that is later. Every offer carries its source's, and raises its
/// destination's to that. So it stands still, and costs no record, while nothing prints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    /// That of a place where nothing has printed yet, and of all that an earlier release has printed.
    pub const NONE: Stamp = Stamp(0);
}
