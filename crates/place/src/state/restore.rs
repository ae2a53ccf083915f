//! How a backup's state replaces that of a new place.
//!
//! The backup's pages come in records. Their keys mean nothing to the new place, whose flushes only pass them on to
//! the base. The backup's header is kept apart, and the last record opens the state that it describes.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::State;
use crate::command::Load;
use crate::common::version::VERSION;
use crate::store::base::{Base, Setter};
use crate::store::pages::{Layered, PageSplitter, Pair};
use crate::store::{header, keys};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loading {
    pub programs: BTreeSet<ProgramHash>,
    /// Of the pages so far.
    pub size_bytes: u64,
    splitter: PageSplitter,
    header: Vec<Bytes>,
    #[serde(skip)]
    unflushed: LoadedPages,
}

/// The pages whose keys are not in the base yet, oldest first.
#[derive(Clone, Debug, Default)]
pub struct LoadedPages(Vec<Arc<LoadedPage>>);

#[derive(Debug)]
struct LoadedPage {
    offset: u64,
    memory_bytes: u64,
    pairs: Vec<Pair>,
}

/// Replicas agree whatever each has flushed.
impl PartialEq for LoadedPages {
    fn eq(&self, _: &LoadedPages) -> bool {
        true
    }
}

impl LoadedPages {
    pub fn memory_bytes(&self) -> u64 {
        self.0.iter().map(|page| page.memory_bytes).sum()
    }

    /// Call this first in a flush, because any other change to a key is later.
    pub fn flush(&self, cleared: &[Vec<u8>], set: &mut Setter<'_>) {
        let kept = self.pairs().filter(|(key, _)| !cleared.iter().any(|it| key.starts_with(it)));
        kept.for_each(|(key, value)| set(key, Some(value)));
    }

    fn rebase(&mut self, flushed: &LoadedPages) {
        self.0.retain(|page| Some(page.offset) > flushed.0.last().map(|last| last.offset));
    }

    fn pairs(&self) -> impl Iterator<Item = &Pair> {
        self.0.iter().flat_map(|page| &page.pairs)
    }
}

impl State {
    /// Frees the memory of all that the flush of `copy` has put in `base`.
    pub(crate) fn handle_flushed(&mut self, copy: &State, base: &Arc<dyn Base>) {
        self.drop_tally();
        self.backup.loading.unflushed.rebase(copy.loaded_pages());
        // A state that was loaded since the copy was taken has nothing else in common with it.
        if self.backup.is_loaded == copy.backup.is_loaded {
            self.rebase(copy, base);
        }
    }

    pub(crate) fn loaded_pages(&self) -> &LoadedPages {
        &self.backup.loading.unflushed
    }

    pub(super) fn load(&mut self, load: Load) {
        let loading = &mut self.backup.loading;
        match load {
            Load::Program(program) => drop(loading.programs.insert(program)),
            Load::Piece { bytes, .. } => {
                let (offset, page_bytes) = (loading.size_bytes, bytes.len());
                loading.size_bytes += page_bytes as u64;
                let mut pairs = loading.splitter.split(bytes);
                let of_header = pairs.extract_if(.., |(key, _)| key.starts_with(keys::HEADER));
                loading.header.extend(of_header.map(|(_, value)| value));
                let memory_bytes = (page_bytes + size_of_val(&pairs[..])) as u64;
                loading.unflushed.0.push(Arc::new(LoadedPage { offset, memory_bytes, pairs }));
            }
            Load::Finish { .. } => self.loaded().into_iter().for_each(|state| *self = state),
        }
    }

    /// `None` unless the pages so far are a whole state of this place.
    fn loaded(&self) -> Option<State> {
        let Loading { programs, splitter, header, unflushed, .. } = &self.backup.loading;
        let mut whole = Layered::on(self.base());
        whole.changes.extend(unflushed.pairs().map(|(key, it)| (key.clone(), Some(it.clone()))));
        header::write(&header.concat(), &*whole.beneath, &mut |key, value| {
            whole.changes.insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
        });
        let mut state = State::open(&(Arc::new(whole) as Arc<dyn Base>)).ok()?;
        state.backup = Default::default();
        (state.backup.is_loaded, state.backup.loading.unflushed) = (true, unflushed.clone());
        let is_whole = splitter.is_whole() && state.programs().is_subset(programs);
        (is_whole && state.id == self.id && state.version <= VERSION).then_some(state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::PlaceId;
    use crate::store::base::MemoryBase;
    use crate::store::pages::PageReader;

    #[test]
    fn a_place_that_is_opened_while_it_loads_has_none_of_the_backups_rows() {
        let mut backup = Layered::on(None);
        let key = [keys::rows_of("stock"), b"bolts".to_vec()].concat();
        backup.changes.insert(key.into(), Some("10".into()));
        let mut state = State::new(PlaceId(0), 1, &["stock".into()]);
        state.load(Load::Piece { offset: 0, bytes: PageReader::new(backup).next_page(1000) });

        let mut base = MemoryBase::default();
        state.loaded_pages().flush(&[], &mut |key, value| base.set(key, value));
        state.flush(&mut |key, value| match value {
            Some(value) if key == keys::HEADER => {
                header::write(value, &base.clone(), &mut |key, value| base.set(key, value));
            }
            _ => base.set(key, value),
        });
        assert_eq!(State::open(&(Arc::new(base) as Arc<dyn Base>)).unwrap(), state);
    }
}
