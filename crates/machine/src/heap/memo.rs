//! Something that was read from a few objects, and is kept until one of them changes.
//!
//! It is only a cache: it is in no image, and nothing may cost less fuel for finding it there.

use smallvec::SmallVec;

use super::Id;
use crate::value::Value;

pub struct Memo<T> {
    pub value: Option<T>,
    sources: SmallVec<[Id; 12]>,
    /// The [`bit`] of each source, so that one test clears most changes.
    filter: u64,
}

impl<T> Default for Memo<T> {
    fn default() -> Memo<T> {
        Memo { value: None, sources: SmallVec::new(), filter: 0 }
    }
}

impl<T> Memo<T> {
    pub fn depend_on(&mut self, sources: &[Value]) {
        for id in sources.iter().filter_map(|source| source.as_object()) {
            self.sources.push(id);
            self.filter |= bit(id);
        }
    }

    pub fn forget(&mut self) {
        *self = Memo::default();
    }

    #[inline(always)]
    pub(super) fn note_change(&mut self, id: Id) {
        if self.filter & bit(id) != 0 {
            self.forget_if_source(id);
        }
    }

    #[cold]
    fn forget_if_source(&mut self, id: Id) {
        if self.sources.contains(&id) {
            self.forget();
        }
    }
}

#[inline(always)]
fn bit(id: Id) -> u64 {
    1u64.rotate_left(id.to_bits())
}
