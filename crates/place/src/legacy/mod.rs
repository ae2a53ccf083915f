//! Opens the states and records that earlier releases stored.
//!
//! What a record does is part of its format, because every replica must get the same state from it, whichever binary
//! it ran at the time. So [`v10`] is a frozen copy of the first release's state, with the code that applies that
//! release's records. A replica keeps such a state for as long as its log has such records, and writes it in
//! checkpoints and snapshots. At the first newer record it converts the state, once ([`convert`]). All replicas
//! therefore convert the same state, and the live code never sees an old record.
//!
//! ```text
//! log     checkpoint 10 | record 10 | record 10 | a new term | record 13 | record 13
//! state   frozen ────────────────────────────────────────────▶ converted ──────────▶
//! ```

mod convert;
mod flush;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::Bytes;
use waypoint_machine::ProgramHash;
use waypoint_place_v10 as v10;

use self::convert::Convert;
use crate::common::encoding::Malformed;
use crate::common::ledger::Usage;
use crate::ids::{Name, PlaceId, ResidentId};
use crate::record::stored;
use crate::state::State;

/// A place's state, in the version of the last record that was applied to it.
#[derive(Clone, Debug, PartialEq)]
pub struct VersionedState(Version);

#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "nearly every state is current")]
enum Version {
    V10(Box<v10::state::State>),
    Current(State),
}

impl From<State> for VersionedState {
    fn from(state: State) -> VersionedState {
        VersionedState(Version::Current(state))
    }
}

fn is_v10(bytes: &[u8]) -> bool {
    bytes.first() == Some(&v10::VERSION)
}

impl VersionedState {
    /// The state before a log's first record. `first_places` is how many places the cluster began with, unless this
    /// is the metadata group. Every replica must start from the same arguments.
    ///
    /// A replica with an empty disk cannot know which release began its group's log. So every log starts from the
    /// oldest state.
    pub fn initial(
        id: PlaceId,
        capacity: u64,
        tables: &[Name],
        first_places: Option<u32>,
    ) -> VersionedState {
        let mut state = v10::state::State::new(id, capacity, tables);
        if let Some(first_places) = first_places {
            state = state.in_cluster_of(first_places);
        }
        VersionedState(Version::V10(Box::new(state)))
    }

    pub fn decode(bytes: &[u8]) -> Result<VersionedState, Malformed> {
        Ok(VersionedState(match is_v10(bytes) {
            true => Version::V10(Box::new(v10::state::State::decode(bytes)?)),
            false => Version::Current(State::decode(bytes)?),
        }))
    }

    pub fn encode(&self) -> Vec<u8> {
        match &self.0 {
            Version::V10(state) => state.encode(),
            Version::Current(state) => state.encode(),
        }
    }

    /// Converts the state for good. Call it only when no older record can follow.
    pub(crate) fn upgrade(&mut self) -> &mut State {
        if let Version::V10(old) = &mut self.0 {
            let blank = v10::state::State::new(old.id, 0, &[]);
            self.0 = Version::Current(std::mem::replace(&mut **old, blank).convert());
        }
        let Version::Current(state) = &mut self.0 else { unreachable!("it has been converted") };
        state
    }

    /// What the state would be if its log had no more old records. Never store that as the replica's state.
    pub fn to_current(&self) -> Cow<'_, State> {
        self.current().map_or_else(|| Cow::Owned(self.clone().into_current()), Cow::Borrowed)
    }

    /// Like [`VersionedState::to_current`], without a copy.
    pub fn into_current(self) -> State {
        match self.0 {
            Version::V10(state) => (*state).convert(),
            Version::Current(state) => state,
        }
    }

    /// The state, if it has been converted. A leader's has.
    pub fn current(&self) -> Option<&State> {
        let Version::Current(state) = &self.0 else { return None };
        Some(state)
    }

    pub(crate) fn current_mut(&mut self) -> Option<&mut State> {
        let Version::Current(state) = &mut self.0 else { return None };
        Some(state)
    }

    pub fn apply_record(&mut self, record: &Bytes) -> Result<(), Malformed> {
        self.apply_records(std::slice::from_ref(record))
    }

    pub(crate) fn apply_records(&mut self, mut records: &[Bytes]) -> Result<(), Malformed> {
        while let [record, rest @ ..] = records {
            match &mut self.0 {
                Version::V10(state) if is_v10(record) => state.apply_record(record)?,
                _ => return self.upgrade().apply_records(records),
            }
            records = rest;
        }
        Ok(())
    }

    /// The state after these records, as far as they can be read.
    pub fn with_records<'a>(mut self, records: impl Iterator<Item = &'a Bytes>) -> VersionedState {
        // An empty entry only marks the start of a leader's term.
        let _ = records
            .filter(|record| !record.is_empty())
            .try_for_each(|record| self.apply_record(record));
        self
    }

    /// The code that a replica must have if it holds this state.
    pub fn programs(&self) -> BTreeSet<ProgramHash> {
        match &self.0 {
            Version::V10(state) => state.programs(),
            Version::Current(state) => state.programs(),
        }
    }

    /// The size of the whole state, in memory or not.
    pub fn size_bytes(&self) -> u64 {
        match &self.0 {
            Version::V10(state) => state.size_bytes(),
            Version::Current(state) => state.size_bytes(),
        }
    }

    /// See [`State::memory_bytes`]. An old state is all in memory.
    pub fn memory_bytes(&self) -> u64 {
        self.current().map_or_else(|| self.size_bytes(), State::memory_bytes)
    }

    /// See [`State::unflushed_bytes`].
    pub fn unflushed_bytes(&self) -> u64 {
        self.current().map_or(0, |it| it.unflushed_bytes() + it.loaded_pages().memory_bytes())
    }

    /// What all owners together hold. An old state counts as nothing, since its place has no leader to give it work.
    pub fn usage(&self) -> Usage {
        self.current().map(State::usage).unwrap_or_default()
    }

    /// Drops the images of the residents that have left by the time of a later committed state.
    pub fn elide(&mut self, later: &VersionedState) {
        if let Some((state, later)) = self.current_mut().zip(later.current()) {
            state.elide(later);
        }
    }

    /// Whether a resident's image is known to be needed no more.
    pub(crate) fn has_left(&self, id: ResidentId) -> bool {
        self.current().is_some_and(|state| state.residents.has_left(id))
    }
}

/// See [`Place::can_read`](crate::Place::can_read).
pub(crate) fn can_read(record: &[u8], programs: &[ProgramHash]) -> bool {
    if !is_v10(record) {
        return stored::can_read(record, programs);
    }
    let mut has_code = true;
    let read = v10::record::stored::decode_without_images(record, |change| {
        has_code &= change.programs().all(|hash| programs.contains(&hash))
    });
    read.is_ok() && has_code
}

/// The name of a launcher that held a lease, which had only the CRC-32 of its first id.
pub fn name_of_lease(checksum: u32) -> crate::ids::Name {
    format!("crc32:{checksum:08x}").into()
}
