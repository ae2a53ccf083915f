//! The collector: mark and sweep, between instructions, with a list of work and no recursion.
//!
//! Objects never move, so nothing that holds an address has to be told. A *minor* collection takes
//! every restored object for live: the dirty ones are roots, and the clean ones are not looked at.
//! That can only overestimate. If the estimate is over the budget, a *major* collection follows
//! references through the restored region too, so an agent is never failed for its garbage.

use foldhash::HashMap;

use super::{Heap, Id, OBJECT_BYTES, Object, Region, Stored, VALUE_BYTES};
use crate::error::{Cause, Resource, Result};
use crate::value::Value;

/// Allocating less than this is not worth a collection.
const GROWTH_BYTES_MIN: usize = 1 << 20;

/// The heap may double between collections, so their cost stays in proportion to allocation. Near
/// the limit it stops at a quarter above it: that much is allocated between any two collections, so
/// there is no thrashing, and [`Heap::reserve`] still has room for the largest honest object.
pub(super) fn threshold_bytes(live_bytes: usize, slots: usize, limit_bytes: usize) -> usize {
    let sweep_bytes = slots * OBJECT_BYTES / 2;
    let growth_bytes = live_bytes.max(sweep_bytes).max(GROWTH_BYTES_MIN);
    live_bytes.saturating_add(growth_bytes).min(limit_bytes.saturating_add(limit_bytes / 4))
}

/// An instruction starts at or below the threshold, so whatever garbage there is, it can allocate
/// the whole budget and a quarter more. Stopping it there keeps the host's memory near the budget.
pub(super) fn ceiling_bytes(threshold_bytes: usize, limit_bytes: usize) -> usize {
    threshold_bytes.saturating_add(limit_bytes).saturating_add(limit_bytes / 4)
}

#[derive(Default)]
struct Marks {
    young: Vec<bool>,
    /// Empty in a minor collection.
    restored: Vec<bool>,
    pending: Vec<Id>,
    unread: Vec<Id>,
    young_bytes: usize,
    restored_bytes: usize,
    /// The longest live prefix of each hidden string buffer, in bytes and in characters.
    buffers: HashMap<Id, (usize, usize)>,
}

impl Marks {
    #[inline]
    fn reach(&mut self, value: Value) {
        let Some(id) = value.as_object() else { return };
        let mark = match id.region() {
            Region::Young => self.young.get_mut(id.index()),
            Region::Restored => self.restored.get_mut(id.index()),
            Region::Frozen => None,
        };
        if mark.is_some_and(|mark| !std::mem::replace(mark, true)) {
            self.pending.push(id);
        }
    }

    #[inline]
    fn scan(&mut self, object: &Object) {
        // The prefixes count for their own lengths, as separate strings would. So their buffer does
        // not count, and is cut down to what they use.
        if let Object::StrPrefix { buffer, bytes, chars } = *object {
            let longest = self.buffers.entry(buffer).or_default();
            *longest = (bytes, chars).max(*longest);
        } else {
            object.for_each_value(|value| self.reach(value));
        }
    }

    fn is_live(&self, id: &Id) -> bool {
        match id.region() {
            Region::Young => self.young.get(id.index()) == Some(&true),
            _ => self.restored.get(id.index()) != Some(&false),
        }
    }

    fn live_bytes(&self) -> usize {
        self.young_bytes.saturating_add(self.restored_bytes)
    }
}

impl Heap {
    #[inline]
    pub fn wants_collection(&self) -> bool {
        self.used_bytes > self.threshold_bytes
    }

    /// What was live at the last collection or restore, and all that has been allocated since.
    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Fails if this much live data is over the budget.
    #[inline]
    pub fn check_live(&self, live_bytes: usize) -> Result<()> {
        if live_bytes > self.limit_bytes {
            return Err(Cause::Exhausted(Resource::Memory).into());
        }
        Ok(())
    }

    /// Frees what neither the roots nor the module state reach, and fails if the rest is over the budget.
    pub fn collect(&mut self, roots: &[&[Value]]) -> Result<()> {
        let roots_bytes = roots.iter().map(|values| values.len() * VALUE_BYTES).sum::<usize>();
        self.take_in_late();
        let mut marks = self.mark_minor(roots)?;
        // A sheet may hold keys that only dead rows have.
        let is_over = self.check_live(marks.live_bytes() + roots_bytes).is_err();
        if self.drop_sheets(&marks.unread, is_over)? {
            marks = self.mark_minor(roots)?;
        }
        if self.check_live(marks.live_bytes() + roots_bytes).is_err() && self.has_restored() {
            marks = self.mark_major(roots)?;
            self.note_dropped_generators(&marks);
            self.restored.sweep(&marks.restored, marks.restored_bytes);
        }
        self.note_dropped_generators(&marks);
        self.sweep(&mut marks);
        self.class_cache.forget();
        self.decimal_context.forget();
        self.restored.release_spare_room();
        self.milestones.get_mut().clear();
        self.used_bytes = marks.live_bytes();
        self.plan_collection();
        self.check_live(self.used_bytes + roots_bytes)
    }

    /// For when all that is in use is known to be live.
    pub(super) fn plan_collection(&mut self) {
        self.threshold_bytes = threshold_bytes(self.used_bytes, self.young.len(), self.limit_bytes);
        self.ceiling_bytes = ceiling_bytes(self.threshold_bytes, self.limit_bytes);
    }

    /// It must come before the sweep of any region.
    fn note_dropped_generators(&mut self, marks: &Marks) {
        let first = self.first_dropped_generator(|id| marks.is_live(id));
        let identities = self.identities.get_mut();
        identities.generators.dropped = first;
        identities.generators.retain(|id| id.region() == Region::Frozen || marks.is_live(id));
    }

    fn has_restored(&self) -> bool {
        self.restored.arena().count() > 0
    }

    fn mark_minor(&self, roots: &[&[Value]]) -> Result<Marks> {
        let pending = self.restored.dirty().collect();
        let restored_bytes = self.restored.clean_bytes();
        self.mark(roots, Marks { pending, restored_bytes, ..Marks::default() })
    }

    fn mark_major(&self, roots: &[&[Value]]) -> Result<Marks> {
        let restored = vec![false; self.restored.arena().count()];
        self.mark(roots, Marks { restored, ..Marks::default() })
    }

    fn mark(&self, roots: &[&[Value]], mut marks: Marks) -> Result<Marks> {
        let is_major = !marks.restored.is_empty();
        marks.young = vec![false; self.young.len()];
        roots.iter().copied().flatten().for_each(|root| marks.reach(*root));
        self.module_state.roots().for_each(|root| marks.reach(root));
        self.held_by_sheets().for_each(|root| marks.reach(root));
        while let Some(id) = marks.pending.pop() {
            if let Some(size_bytes) = self.visit_unread(id, |part| marks.reach(part)) {
                marks.young_bytes = marks.young_bytes.saturating_add(size_bytes);
                marks.unread.push(id);
                continue;
            }
            let size_bytes = match self.stored(id)? {
                Stored::Leaf(leaf) => leaf.size_bytes,
                Stored::Object(object) => {
                    marks.scan(&object);
                    object.size_bytes()
                }
            };
            if id.region() == Region::Young {
                marks.young_bytes = marks.young_bytes.saturating_add(size_bytes);
                continue;
            }
            marks.restored_bytes += size_bytes;
            if is_major {
                // Stopping here bounds the work that a hostile image can cause.
                self.check_live(marks.restored_bytes)?;
            }
        }
        Ok(marks)
    }

    fn sweep(&mut self, marks: &mut Marks) {
        for (buffer, (bytes, used_chars)) in marks.buffers.drain() {
            if let Some(Object::Str { text, chars }) = self.young.get_mut(buffer.index()) {
                marks.young[buffer.index()] = true;
                text.truncate(bytes);
                text.shrink_to(2 * bytes);
                *chars = used_chars;
            }
        }
        let is_live = |id: &Id| marks.is_live(id);
        self.marked_to_move.retain(is_live);
        self.exports.retain(is_live);
        self.reach.iter_mut().for_each(|reach| reach.retain(is_live));
        self.identities.get_mut().of_objects.retain(|id, _| is_live(id));
        self.identities.get_mut().names.retain(|id, _| is_live(id));
        self.identities.get_mut().originals.retain(|id, _| is_live(id));
        let count = marks.young.iter().rposition(|is_live| *is_live).map_or(0, |last| last + 1);
        self.young.truncate(count);
        // Only after a spike: a small heap would fill the room again at once.
        self.young.shrink_to((4 * count).max(4 * GROWTH_BYTES_MIN / OBJECT_BYTES));
        self.free.clear();
        for (index, object) in self.young.iter_mut().enumerate().rev() {
            if marks.young[index] {
                object.release_spare_room();
            } else {
                *object = Object::Free;
                self.free.push(Id::new(Region::Young, index));
            }
        }
    }
}

/// A larger `bytearray` is not copied just to release a little room, because the allocator keeps the old copies.
const ALWAYS_COPIED_BYTES_MAX: usize = 16 << 20;

impl Object {
    /// The budget counts contents, so a container that was emptied must not keep the host's memory.
    #[inline]
    pub(super) fn release_spare_room(&mut self) {
        match self {
            Object::List(items) => _ = release_spare_room(items),
            Object::Dict(dict) | Object::Set(dict) => dict.release_spare_room(),
            Object::ByteArray(array) if array.version != 0 => {
                // Only `try_reclaim` sees the room that was dropped from the front, and only a copy
                // releases it. An array that merely grew has less room than this, and a large one is left alone.
                let length = array.bytes.len();
                if length <= ALWAYS_COPIED_BYTES_MAX || array.bytes.try_reclaim(length + 8) {
                    array.bytes = array.bytes[..].into();
                }
            }
            _ => {}
        }
    }
}

/// Says whether there was any worth releasing.
#[inline]
pub(super) fn release_spare_room<T>(items: &mut Vec<T>) -> bool {
    let is_sparse = items.capacity() > 2 * items.len() + 4;
    if is_sparse {
        items.shrink_to(items.len() + items.len() / 2);
    }
    is_sparse
}

#[cfg(test)]
mod tests {
    use bytes::{Buf, BytesMut};

    use super::Object;
    use crate::heap::ByteArray;

    /// What is left of a `bytearray` that has been resized, after a collection.
    fn collected(bytes: BytesMut) -> BytesMut {
        let mut object = Object::ByteArray(ByteArray { bytes, version: 1 });
        object.release_spare_room();
        let Object::ByteArray(array) = object else { unreachable!() };
        array.bytes
    }

    #[test]
    fn a_collection_does_not_copy_a_growing_bytearray() {
        let mut bytes = BytesMut::zeroed(super::ALWAYS_COPIED_BYTES_MAX);
        for _ in 0..100 {
            bytes.resize(bytes.len() + 1000, 7);
            let before = (bytes.as_ptr(), bytes.capacity());
            bytes = collected(bytes);
            assert_eq!((bytes.as_ptr(), bytes.capacity()), before);
        }
    }

    #[test]
    fn a_small_bytearray_keeps_no_room_that_the_budget_does_not_count() {
        let mut bytes = BytesMut::zeroed(2900);
        bytes.advance(950);
        bytes.truncate(1000);
        assert_eq!(collected(bytes).capacity(), 1000);
    }

    #[test]
    fn a_collection_releases_what_a_bytearray_dropped_at_either_end() {
        let contents: Vec<u8> = (0..=u8::MAX).cycle().take(100_000).collect();
        for start in [0, 500, 50_000, 99_000] {
            let mut bytes = BytesMut::from(&contents[..]);
            bytes.advance(start);
            bytes.truncate(1000);
            let mut bytes = collected(bytes);
            assert_eq!(bytes, contents[start..][..1000]);
            assert!(!bytes.try_reclaim(1000), "the room around byte {start} was kept");
        }
    }
}
