//! A *stretch*: neighbouring entries, packed end to end as the machine takes the rows of a scan.
//!
//! A base that has a range at hand gives it as one stretch. Each layer above cuts that only where it has a change, so a
//! scan costs a few searches and copies, and no call for each row.

use std::ops::{ControlFlow, Range};

/// Its keys are in order. It must stay under 4 GiB.
#[derive(Clone, Default)]
pub struct Stretch {
    pub(super) bytes: Vec<u8>,
    /// Where each key ends, and where its value does.
    pub(super) ends: Vec<[u32; 2]>,
}

/// What a scan has found next.
#[derive(Clone)]
pub enum Found<'a> {
    One(&'a [u8], &'a [u8]),
    /// The range may be empty.
    Many(&'a Stretch, Range<usize>),
}

impl Stretch {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }

    /// Becomes a copy that has little spare room. It keeps its memory if that is of about the right size.
    pub fn copy_from(&mut self, other: &Stretch) {
        fn copy<T: Copy>(into: &mut Vec<T>, from: &[T]) {
            if !(from.len()..=from.len() + from.len() / 8).contains(&into.capacity()) {
                *into = Vec::with_capacity(from.len() + from.len() / 64);
            }
            into.clear();
            into.extend_from_slice(from);
        }
        copy(&mut self.bytes, &other.bytes);
        copy(&mut self.ends, &other.ends);
    }

    /// Of its keys and values.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.ends.capacity() * size_of::<[u32; 2]>()
    }

    #[inline]
    fn start(&self, at: usize) -> usize {
        self.ends.get(at.wrapping_sub(1)).map_or(0, |it| it[1] as usize)
    }

    /// Of the keys and values of these entries.
    pub(super) fn size_bytes_of(&self, entries: &Range<usize>) -> usize {
        self.start(entries.end) - self.start(entries.start)
    }

    #[inline]
    pub fn key(&self, at: usize) -> &[u8] {
        &self.bytes[self.start(at)..self.ends[at][0] as usize]
    }

    #[inline]
    fn value(&self, at: usize) -> &[u8] {
        &self.bytes[self.ends[at][0] as usize..self.ends[at][1] as usize]
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let mut rest = 0..self.len();
        let at = self.cut_at(&mut rest, key).end;
        (at < rest.start).then(|| self.value(at))
    }

    /// Takes from `entries` those up to this key, and gives those before it. The key is most often the first.
    #[inline]
    pub fn cut_at(&self, entries: &mut Range<usize>, key: &[u8]) -> Range<usize> {
        let Range { mut start, mut end } = *entries;
        let (first, mut middle) = (start, start);
        while start < end {
            match self.key(middle).cmp(key) {
                std::cmp::Ordering::Less => start = middle + 1,
                std::cmp::Ordering::Greater => end = middle,
                std::cmp::Ordering::Equal => {
                    entries.start = middle + 1;
                    return first..middle;
                }
            }
            middle = start.midpoint(end);
        }
        entries.start = start;
        first..start
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.ends.push([(self.bytes.len() - value.len()) as u32, self.bytes.len() as u32]);
    }

    pub fn push_all(&mut self, other: &Stretch, entries: Range<usize>) {
        let (start, end) = (other.start(entries.start), other.start(entries.end));
        let shift = (self.bytes.len() as u32).wrapping_sub(start as u32);
        self.bytes.extend_from_slice(&other.bytes[start..end]);
        self.ends
            .extend(other.ends[entries].iter().map(|it| it.map(|end| end.wrapping_add(shift))));
    }
}

impl Found<'_> {
    #[inline]
    pub fn try_for_each<Stop>(
        self,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        match self {
            Found::One(key, value) => visit(key, value),
            Found::Many(all, mut entries) => {
                entries.try_for_each(|at| visit(all.key(at), all.value(at)))
            }
        }
    }
}
