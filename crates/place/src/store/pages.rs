//! *Pages*: a place's whole state as a stream of bytes, which is how snapshots and backups carry it.
//!
//! ```text
//! for each key    length of the key | length of the value | key | value
//! ```
//!
//! The keys come in order, except that the header's come last. The stream may be cut into pages anywhere, so
//! each end holds a page and one value, however large the state is.
//!
//! A stream for a receiver that has a copy already holds only the ranges that differ (`digests.rs`). Each begins with
//! a pair that has no key, and whose value names the range that the receiver must clear.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, ControlFlow, Range};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use super::base::{Base, MemoryBase, Setter, Visitor};
use super::digests::Digests;
use super::keys::{AFTER_HEADER, HEADER};

pub const PAGE_BYTES: usize = 1 << 20;
const LENGTHS_BYTES: usize = 2 * size_of::<u32>();

/// A key and its value.
pub type Pair = (Bytes, Bytes);

/// A base, as it would be after a flush.
pub struct Layered {
    /// With `None` for a key that is deleted.
    pub changes: BTreeMap<Bytes, Option<Bytes>>,
    /// The keys of `beneath` with these prefixes are deleted. None begins with another.
    pub cleared: BTreeSet<Vec<u8>>,
    pub beneath: Arc<dyn Base>,
}

impl Layered {
    pub fn on(beneath: Option<Arc<dyn Base>>) -> Layered {
        let beneath = beneath.unwrap_or_else(|| Arc::new(MemoryBase::default()));
        Layered { changes: BTreeMap::new(), cleared: BTreeSet::new(), beneath }
    }

    fn is_cleared(&self, key: &[u8]) -> bool {
        let mut earlier = self.cleared.range::<[u8], _>((Bound::Unbounded, Bound::Included(key)));
        earlier.next_back().is_some_and(|prefix| key.starts_with(prefix))
    }
}

impl Base for Layered {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        match self.changes.get(key) {
            Some(changed) => changed.as_deref().map(<[u8]>::to_vec),
            None if self.is_cleared(key) => None,
            None => self.beneath.get(key),
        }
    }

    fn damaged(&self, reason: &str) -> ! {
        self.beneath.damaged(reason)
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        let later = (Bound::Included(from.max(prefix)), Bound::Unbounded);
        let changes = self.changes.range::<[u8], _>(later);
        let mut changes = changes.take_while(|(key, _)| key.starts_with(prefix)).peekable();
        let mut flow = ControlFlow::Continue(());
        let mut give = |key: &[u8], value: Option<&[u8]>| {
            if let Some(value) = value.filter(|_| flow.is_continue()) {
                flow = visit(key, value);
            }
            flow
        };
        self.beneath.scan_once(prefix, from, &mut |key, value| {
            while let Some((earlier, value)) = changes.next_if(|(changed, _)| changed[..] < *key) {
                give(earlier, value.as_deref())?;
            }
            let changed = changes.next_if(|(changed, _)| changed[..] == *key);
            give(
                key,
                changed.map_or((!self.is_cleared(key)).then_some(value), |(_, value)| {
                    value.as_deref()
                }),
            )
        });
        let _ = changes.try_for_each(|(key, value)| give(key, value.as_deref()));
    }
}

/// Makes the pages of one state, whose base it pins until it is dropped.
pub struct PageReader {
    state: Layered,
    /// The keys that have yet to be read.
    spans: VecDeque<Span>,
    /// Where the next digests begin, while some are to come.
    compared_until: Option<Vec<u8>>,
    unread: BytesMut,
}

struct Span {
    from: Vec<u8>,
    until: Option<Vec<u8>>,
    /// Whether the receiver has yet to be told to clear it.
    must_be_cleared: bool,
}

impl PageReader {
    pub(crate) fn new(state: Layered) -> PageReader {
        let (spans, unread) = Default::default();
        let mut reader = PageReader { state, spans, compared_until: None, unread };
        reader.add_the_rest(AFTER_HEADER.to_vec(), false);
        reader
    }

    /// Makes a new reader give only what differs from a copy, whose digests it then needs.
    pub fn for_a_copy(self) -> PageReader {
        PageReader { spans: VecDeque::new(), compared_until: Some(AFTER_HEADER.to_vec()), ..self }
    }

    fn add_the_rest(&mut self, from: Vec<u8>, has_header: bool) {
        self.spans.push_back(Span { from, until: None, must_be_cleared: false });
        let (from, until) = (HEADER.to_vec(), Some(AFTER_HEADER.to_vec()));
        self.spans.push_back(Span { from, until, must_be_cleared: has_header });
    }

    /// Takes the copy's next digests. This may wait for the disk.
    pub fn compare(&mut self, digests: &Digests) {
        let Some(mut from) = self.compared_until.take() else { return };
        for Range { start, end } in digests.compare(&self.state, &mut from) {
            self.spans.push_back(Span { from: start, until: Some(end), must_be_cleared: true });
        }
        match digests.is_last {
            true => self.add_the_rest(from, true),
            false => self.compared_until = Some(from),
        }
    }

    /// If not, it needs more digests, or is done.
    pub fn has_a_page(&self) -> bool {
        !self.spans.is_empty() || !self.unread.is_empty()
    }

    pub fn is_done(&self) -> bool {
        self.compared_until.is_none() && !self.has_a_page()
    }

    /// It is shorter than `page_bytes` only if the reader then has no page. This may wait for the disk.
    pub fn next_page(&mut self, page_bytes: usize) -> Bytes {
        while self.unread.len() <= page_bytes
            && let Some(Span { from, until, must_be_cleared }) = self.spans.pop_front()
        {
            if let Some(until) = until.as_ref().filter(|_| must_be_cleared) {
                let range = postcard::to_stdvec(&(&from, until)).expect("bytes can be encoded");
                put_pair(&mut self.unread, &[], &range);
            }
            self.state.scan_once(&[], &from, &mut |key, value| {
                if until.as_deref().is_some_and(|until| until <= key) {
                    return ControlFlow::Break(());
                }
                if self.unread.len() > page_bytes {
                    let (from, until) = (key.to_vec(), until.clone());
                    self.spans.push_front(Span { from, until, must_be_cleared: false });
                    return ControlFlow::Break(());
                }
                put_pair(&mut self.unread, key, value);
                ControlFlow::Continue(())
            });
        }
        // A page that shared the buffer would keep all of that in memory.
        let page = Bytes::copy_from_slice(&self.unread[..page_bytes.min(self.unread.len())]);
        self.unread.advance(page.len());
        page
    }
}

pub(super) fn put_pair(bytes: &mut impl BufMut, key: &[u8], value: &[u8]) {
    for part in [key, value] {
        bytes.put_u32_le(part.len().try_into().expect("no value has 4 GiB"));
    }
    bytes.put_slice(key);
    bytes.put_slice(value);
}

/// Gives the changes that the next pairs of a stream make to the receiver's copy.
pub fn store_pairs(pairs: &[Pair], copy: &dyn Base, set: &mut Setter<'_>) {
    for (key, value) in pairs {
        if !key.is_empty() {
            set(key, Some(value));
        } else if let Ok((from, until)) = postcard::from_bytes::<(&[u8], &[u8])>(value) {
            copy.scan_once(&[], from, &mut |key, _| {
                if until <= key {
                    return ControlFlow::Break(());
                }
                set(key, None);
                ControlFlow::Continue(())
            });
        }
    }
}

/// Turns pages back into keys and values. A copy is cheap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageSplitter {
    /// The beginning of a pair that is not whole yet.
    rest: Vec<Bytes>,
    missing_bytes: u64,
}

impl PageSplitter {
    /// Returns the pairs that end in this page.
    pub fn split(&mut self, mut page: Bytes) -> Vec<Pair> {
        let mut pairs = Vec::new();
        while !page.is_empty() {
            if self.rest.is_empty() {
                pairs.extend(self.take_pair(&mut page));
                continue;
            }
            let more = page.split_to(self.missing_bytes.min(page.len() as u64) as usize);
            self.missing_bytes -= more.len() as u64;
            self.rest.push(more);
            if self.missing_bytes == 0 {
                let joined = std::mem::take(&mut self.rest).concat();
                pairs.extend(self.take_pair(&mut joined.into()));
            }
        }
        pairs
    }

    /// Whether the pages so far end with a whole pair.
    pub fn is_whole(&self) -> bool {
        self.rest.is_empty()
    }

    /// Takes the first pair, or keeps all the bytes for later if they are too few.
    fn take_pair(&mut self, bytes: &mut Bytes) -> Option<Pair> {
        let lengths = bytes.get(..LENGTHS_BYTES).map(|mut it| [it.get_u32_le(), it.get_u32_le()]);
        let [key_bytes, value_bytes] = lengths.unwrap_or_default().map(|length| length as usize);
        let needed_bytes = LENGTHS_BYTES + key_bytes + value_bytes;
        if bytes.len() < needed_bytes {
            self.missing_bytes = (needed_bytes - bytes.len()) as u64;
            self.rest.push(std::mem::take(bytes));
            return None;
        }
        bytes.advance(LENGTHS_BYTES);
        Some((bytes.split_to(key_bytes), bytes.split_to(value_bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_any_size_carry_the_base_with_its_changes_and_the_header_last() {
        let mut random = fastrand::Rng::with_seed(0);
        for page_bytes in 1..300 {
            let (mut base, mut changes) = (MemoryBase::default(), BTreeMap::new());
            let mut expected = BTreeMap::new();
            let (prefix, mut cleared) = (vec![random.u8(..3), random.u8(..3)], BTreeSet::new());
            for step in 0..40 {
                if step == 20 {
                    expected.retain(|(_, key): &(bool, Bytes), _| !key.starts_with(&prefix));
                    cleared.insert(prefix.clone());
                }
                let key = Bytes::from_iter((0..random.u8(1..4)).map(|_| random.u8(..3)));
                let value =
                    (random.u8(..4) > 0).then(|| Bytes::from(vec![step; random.usize(..50)]));
                match step < 20 {
                    true => base.set(&key, value.as_deref()),
                    false => drop(changes.insert(key.clone(), value.clone())),
                }
                expected.insert((key.starts_with(HEADER), key), value);
            }
            let mut reader = PageReader::new(Layered { changes, cleared, beneath: Arc::new(base) });
            let (mut splitter, mut pairs) = (PageSplitter::default(), Vec::new());
            while !reader.is_done() {
                let page = reader.next_page(page_bytes);
                assert!(page.len() == page_bytes || (reader.is_done() && !page.is_empty()));
                pairs.extend(splitter.split(page));
            }
            let expected = expected.into_iter().filter_map(|((_, key), value)| Some((key, value?)));
            assert_eq!(pairs, Vec::from_iter(expected));
            assert!(splitter.is_whole());
        }
    }

    #[test]
    fn pages_for_a_copy_make_it_equal_and_hold_little_more_than_what_differs() {
        let mut random = fastrand::Rng::with_seed(0);
        for changes in 0..40 {
            let mut change = |base: &mut MemoryBase| {
                let key = [random.u8(..200), random.u8(..5)];
                base.set(&key, (random.u8(..4) > 0).then(|| vec![random.u8(..); 20]).as_deref());
            };
            let mut state = MemoryBase::default();
            (0..2000).for_each(|_| change(&mut state));
            let mut copy = state.clone();
            (0..changes).for_each(|_| change(&mut copy));
            let mut digests = crate::DigestReader::new(Arc::new(copy.clone()));
            let mut reader =
                PageReader::new(Layered::on(Some(Arc::new(state.clone())))).for_a_copy();
            let (mut splitter, mut sent_bytes) = (PageSplitter::default(), 0);
            while !reader.is_done() {
                if !reader.has_a_page() {
                    reader.compare(&digests.next_list(50));
                }
                let page = reader.next_page(70);
                sent_bytes += page.len();
                store_pairs(&splitter.split(page), &copy.clone(), &mut |key, it| copy.set(key, it));
            }
            assert!(copy == state && sent_bytes < 200 + 120 * changes);
        }
    }
}
