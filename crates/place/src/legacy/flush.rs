//! Keeping a state of any version in its host's store. An old state is all header, so every other key is
//! still unwritten when it is converted.

use std::sync::Arc;

use bytes::Bytes;

use super::{Version, VersionedState, is_v10};
use crate::common::encoding::Malformed;
use crate::state::State;
use crate::store::base::{Base, Setter};
use crate::store::pages::{Layered, PageReader};
use crate::store::{header, keys};

impl VersionedState {
    /// The prefixes of the keys that a flush must delete first.
    pub fn cleared_prefixes(&self) -> Vec<Vec<u8>> {
        self.current().map(State::cleared_prefixes).unwrap_or_default()
    }

    /// Gives the other changes to `old`, which is the base that the last flush left. Returns the size of the header.
    pub fn flush(&self, old: &dyn Base, set: &mut Setter<'_>) -> usize {
        let mut header_bytes = 0;
        let mut set = |key: &[u8], value: Option<&[u8]>| match value {
            Some(value) if key == keys::HEADER => {
                header_bytes = value.len();
                header::write(value, old, set);
            }
            _ => set(key, value),
        };
        match &self.0 {
            Version::V10(state) => set(keys::HEADER, Some(&state.encode())),
            Version::Current(state) => {
                state.loaded_pages().flush(&self.cleared_prefixes(), &mut set);
                state.flush(&mut set);
            }
        }
        header_bytes
    }

    /// This encodes all that has changed since the last flush, so call it on a worker thread.
    pub fn pages(&self) -> PageReader {
        let mut whole = Layered::on(self.current().and_then(State::base));
        whole.cleared.extend(self.cleared_prefixes());
        self.flush(&*whole.beneath, &mut |key, value| {
            whole.changes.insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
        });
        PageReader::new(whole)
    }

    /// The state that was last flushed to this base, and the size of its header.
    pub fn open(base: &Arc<dyn Base>) -> Result<(VersionedState, usize), Malformed> {
        let header = header::read(&**base).unwrap_or_default();
        let header_bytes = header.len();
        let state = match Some(header).filter(|it| is_v10(it)) {
            Some(whole) => VersionedState::decode(&whole)?,
            None => State::open(base)?.into(),
        };
        Ok((state, header_bytes))
    }
}
