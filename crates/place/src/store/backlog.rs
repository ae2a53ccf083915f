//! A table's *backlog*: the writes since its last flush, in the order that they were made.
//!
//! Adding to it is one copy into a buffer. It is sorted only by a flush, on the flush's thread, or by a new leader.

use std::cmp::Ordering;
use std::sync::Arc;

use super::writes::{PackedWrite, Writes};

/// Small writes are gathered into chunks, each about twice as large as the last, up to this size.
const CHUNK_BYTES_MAX: usize = if cfg!(test) { 128 } else { 32 << 10 };
/// A new chunk has room for so many writes like its first.
const CHUNK_WRITES_MIN: usize = 4;
/// Keys are sorted by so many of their bytes, after those that all of them share, with their length in one more.
const HEAD_BYTES: usize = size_of::<u128>() - 1;

/// Copies share their chunks, and a chunk that is shared is never added to.
#[derive(Clone, Debug, Default)]
pub struct Backlog {
    chunks: Vec<Arc<Writes>>,
}

/// A write while it is sorted. Its head decides most comparisons, which then do not wait for memory.
struct Entry<'a> {
    head: u128,
    /// It begins with the write.
    text: &'a str,
}

impl<'a> Entry<'a> {
    fn write(&self) -> PackedWrite<'a> {
        PackedWrite::take(&mut { self.text }).expect("it has been read before")
    }

    #[inline]
    fn order(&self, other: &Entry<'_>) -> Ordering {
        match self.head.cmp(&other.head) {
            Ordering::Equal if usize::from(self.head as u8) > HEAD_BYTES => {
                self.write().key.cmp(other.write().key)
            }
            order => order,
        }
    }
}

fn head_of(key: &[u8]) -> u128 {
    let (mut head, length) = ([0; HEAD_BYTES + 1], key.len().min(HEAD_BYTES));
    head[..length].copy_from_slice(&key[..length]);
    head[HEAD_BYTES] = key.len().min(HEAD_BYTES + 1) as u8;
    u128::from_be_bytes(head)
}

impl Backlog {
    pub fn push(&mut self, writes: Arc<Writes>) {
        let last = self.chunks.last_mut().and_then(Arc::get_mut);
        if let Some(last) = last.filter(|last| last.has_room_for(&writes)) {
            return last.append(&writes);
        }
        let least_bytes = CHUNK_WRITES_MIN * writes.size_bytes();
        if least_bytes > CHUNK_BYTES_MAX {
            return self.chunks.push(writes);
        }
        let doubled = self.chunks.last().map_or(0, |last| 2 * last.size_bytes());
        let mut chunk =
            Writes::with_room(writes.table.clone(), doubled.clamp(least_bytes, CHUNK_BYTES_MAX));
        chunk.append(&writes);
        self.chunks.push(chunk.into());
    }

    pub fn size_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.size_bytes() as u64).sum()
    }

    /// Drops the writes that an earlier copy of this backlog has.
    pub fn forget(&mut self, copy: &Backlog) {
        let later = self.chunks.split_off(copy.chunks.len());
        let mut pairs = self.chunks.iter().zip(&copy.chunks);
        assert!(pairs.all(|(own, copied)| Arc::ptr_eq(own, copied)), "a flush has other writes");
        self.chunks = later;
    }

    /// In the order of their keys, one write for each row, which does what all of that row's do.
    pub fn sorted(&self) -> impl Iterator<Item = PackedWrite<'_>> {
        let mut entries = Vec::with_capacity(self.chunks.iter().map(|it| it.count()).sum());
        let mut keys = self.chunks.iter().flat_map(|it| it.iter()).map(|it| it.key.as_bytes());
        let first = keys.next().unwrap_or_default();
        let shared = keys.fold(first.len(), |shared, key| {
            first[..shared].iter().zip(key).take_while(|(a, b)| a == b).count()
        });
        for chunk in &self.chunks {
            let (mut text, mut rest) = (chunk.text(), chunk.text());
            while let Some(write) = PackedWrite::take(&mut rest) {
                entries.push(Entry { head: head_of(&write.key.as_bytes()[shared..]), text });
                text = rest;
            }
        }
        entries.sort_by(Entry::order);
        let mut entries = entries.into_iter().peekable();
        std::iter::from_fn(move || {
            let first = entries.next()?;
            let later = std::iter::from_fn(|| entries.next_if(|it| it.order(&first).is_eq()));
            let write = first.write();
            Some(PackedWrite {
                value: later.last().map_or(write.value, |it| it.write().value),
                ..write
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn keys_are_sorted_as_text_however_long_and_alike_they_are() {
        ["", "é/"].into_iter().for_each(assert_sorted_after);
    }

    fn assert_sorted_after(shared: &str) {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut backlog, mut expected) = (Backlog::default(), BTreeMap::new());
        for number in 0..5000 {
            let mut key = shared.to_owned() + &"k".repeat(random.choice([0, 12, 14, 30]).unwrap());
            key.extend((0..random.usize(..5)).map(|_| random.choice(['\0', 'k', 'é']).unwrap()));
            let mut writes = Writes::new("t".into());
            writes.push(&key, Some(&number.to_string()), 0);
            backlog.push(writes.into());
            expected.insert(key, number.to_string());
        }
        assert!(
            backlog
                .sorted()
                .map(|it| (it.key, it.value))
                .eq(expected.iter().map(|(key, value)| (&**key, Some(&**value))))
        );
    }
}
