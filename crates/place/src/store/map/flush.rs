//! Writing a map's overlay to the base, and then dropping it.
//!
//! The map goes on changing during a flush, and a leader has two of it. So what has been flushed is found by comparison
//! with the copy that was.

use std::any::Any;
use std::sync::Arc;

use super::beneath::{Beneath, Rest, dropped_head};
use super::{ENTRY_BYTES, Entry, Map, Value, saturate};
use crate::common::encoding::Malformed;
use crate::store::base::{Base, Setter};
use crate::store::collection::{Collection, Weight, encode_value};
use crate::store::key::{Key, encode_key};
use crate::store::keys::Prefix;

impl<K: Key, V: Value> Collection for Map<K, V> {
    fn cleared_prefixes(&self, prefix: Prefix) -> Vec<Vec<u8>> {
        self.dropped.iter().map(|head| [&prefix, &head[..]].concat()).collect()
    }

    fn flush(&self, prefix: Prefix, set: &mut Setter<'_>) {
        if let Some(beneath) = &self.beneath {
            assert_eq!(beneath.prefix, prefix, "a map has moved to other keys");
            beneath.removed.iter().for_each(|key| set(&encode_key(&prefix, key), None));
        }
        for (key, Entry { value, bytes, .. }) in &self.changed {
            set(&encode_key(&prefix, key), Some(&encode_value(value, *bytes as usize)));
        }
    }

    #[inline]
    fn weight(&self) -> Weight {
        let mut weight = self.weight;
        self.beneath.iter().for_each(|it| weight += it.weight());
        weight.unflushed_bytes += (self.dropped.len() * ENTRY_BYTES) as u64;
        weight
    }

    fn drop_reads(&mut self) {
        self.beneath.iter_mut().for_each(|it| it.drop_reads());
    }

    fn detach(&mut self) {
        *self = Map::default();
    }

    fn open(&mut self, prefix: Prefix, base: &Arc<dyn Base>) -> Result<(), Malformed> {
        self.beneath = Some(Beneath::new(prefix, base));
        Ok(())
    }

    fn rebase(&mut self, prefix: Prefix, copy: &dyn Any, base: &Arc<dyn Base>) {
        let copy: &Self = copy.downcast_ref().expect("a kind of key has one type");
        self.fetch_what_changed_in(copy);
        copy.dropped.iter().for_each(|head| _ = self.dropped.remove(head));
        let Some(mut beneath) = copy.beneath_after_flush(prefix, base) else { return };
        let was_deleted = |key: &K| copy.beneath.iter().any(|it| it.removed.contains(key));
        if let Some(mut earlier) = self.beneath.take() {
            beneath.note_reads_of(&mut earlier);
            beneath.removed.extend(earlier.removed.into_iter().filter(|key| !was_deleted(key)));
        }
        // Both overlays are in order, so one pass through them finds what they have in common.
        let (mut kept, mut own) = (Vec::new(), self.changed.iter().peekable());
        let keep_unflushed = |(key, entry): (&K, &Entry<V>)| {
            let is_stored = entry.is_stored && !was_deleted(key);
            (key.clone(), Entry { is_stored, ..entry.clone() })
        };
        for (key, flushed) in &copy.changed {
            beneath.note_use(key, flushed.bytes as usize);
            kept.extend(std::iter::from_fn(|| own.next_if(|it| it.0 < key)).map(keep_unflushed));
            match own.next_if(|it| it.0 == key) {
                Some((_, it)) if it.value.is_same(&flushed.value) => {}
                Some((_, it)) => kept.push((key.clone(), Entry { is_stored: true, ..it.clone() })),
                // It was removed during the flush, when the base may not have had it yet.
                None => _ = beneath.removed.insert(key.clone()),
            }
        }
        kept.extend(own.map(keep_unflushed));
        self.weight = Weight::default();
        for (key, entry) in &mut kept {
            entry.excused_bytes = saturate(beneath.excused_bytes(key));
            self.weight += entry.weight();
        }
        (self.changed, self.beneath) = (kept.into_iter().collect(), Some(beneath));
    }
}

impl<K: Key, V: Value> Map<K, V> {
    /// A leader's speculative map may have changed a key and changed it back before an earlier flush ended, and so have no
    /// trace of changes that `copy` got later. Its value is then only in the base that it is about to leave.
    fn fetch_what_changed_in(&mut self, copy: &Self) {
        let Some(beneath) = &copy.beneath else { return };
        let replaced = copy.changed.iter().filter(|(_, it)| it.is_stored);
        for key in replaced.map(|(key, _)| key).chain(beneath.removed.iter()) {
            if self.dropped.is_empty()
                || dropped_head(&self.dropped, &encode_key(&[], key)).is_none()
            {
                self.fetch(key);
            }
        }
    }

    /// `None` if the base has nothing of the map.
    fn beneath_after_flush(
        &self,
        prefix: Prefix,
        base: &Arc<dyn Base>,
    ) -> Option<Box<Beneath<K, V>>> {
        let [least, greatest] =
            [self.changed.get_min(), self.changed.get_max()].map(|it| Some(it?.0.clone()));
        let start = least.map_or(Rest::None, |key| Rest::From(Some(key)));
        let (start, greatest) = match &self.beneath {
            None => (start, Some(greatest?)),
            Some(old) => {
                let is_known = old.greatest.is_some();
                (
                    start.min(old.front.start()),
                    greatest.max(old.greatest.clone()).filter(|_| is_known),
                )
            }
        };
        let mut beneath = Beneath::new(prefix, base);
        (beneath.front.rest, beneath.greatest) = (start, greatest);
        Some(beneath)
    }
}
