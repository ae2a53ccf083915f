//! The format of a *frame*, which is what one sync adds to the log. A frame is atomic: either all
//! of its changes apply, or none does.
//!
//! ```text
//! header    sequence, oldest needed sequence, size and checksum of the changes, header checksum
//! changes   in `postcard`; each value that is put has its size and checksum here
//! values    one after another, and then zeros to the end of the block
//! ```
//!
//! The header's checksum is seeded with the segment's *salt*, a random number that changes whenever
//! the file is reused. So recovery cannot mistake for a frame either an old frame from the file's
//! previous use, or bytes that an agent chose to look like a frame.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::files::BLOCK_BYTES;
use super::item::Key;

const WORD_BYTES: usize = size_of::<u64>();
const HEADER_BYTES: usize = 5 * WORD_BYTES;
/// A guess at the encoded size of a change.
const CHANGE_BYTES: usize = 32;
/// Shorter data is cheaper to copy than to share.
const SHARED_BYTES_MIN: usize = 1 << 10;

/// A frame's sequence number, counted from the beginning of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sequence(pub u64);

impl Sequence {
    pub fn next(self) -> Sequence {
        Sequence(self.0.saturating_add(1))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    Put {
        key: Key,
        value: Digest,
    },
    /// Removes a range of keys, including both `first` and `last`, within one group or the blobs.
    Remove {
        first: Key,
        last: Key,
    },
    /// Like `Put`, but the stored value is a recipe that refers to earlier frames.
    PutDeduplicated {
        key: Key,
        value: Digest,
        sources: Sources,
    },
}

impl Change {
    /// Returns the digest of the value that this change stores in the frame, if it stores one.
    pub fn value(&self) -> Option<Digest> {
        match *self {
            Change::Put { value, .. } | Change::PutDeduplicated { value, .. } => Some(value),
            Change::Remove { .. } => None,
        }
    }
}

/// What the index must know of a deduplicated value.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sources {
    pub oldest_segment: u64,
    pub whole_bytes: usize,
}

/// The size and checksum of a value. A value consists of a few fields that the log encodes,
/// followed by opaque data from the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    fields_bytes: usize,
    pub size_bytes: usize,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

impl Digest {
    pub fn of(fields: &[u8], data: &[u8]) -> Digest {
        let checksum = XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(fields), data);
        Digest { fields_bytes: fields.len(), size_bytes: fields.len() + data.len(), checksum }
    }

    pub fn matches(self, value: &[u8]) -> bool {
        let parts = value.split_at_checked(self.fields_bytes);
        parts.is_some_and(|(fields, data)| Digest::of(fields, data) == self)
    }
}

/// Changes and their values, for a frame or for a part of one.
#[derive(Default)]
pub struct Draft {
    pub changes: Vec<Change>,
    /// The values one after another, except for the data in `shared`.
    copied: Vec<u8>,
    /// Data that is shared with the node, and where in `copied` each belongs.
    shared: Vec<(usize, Bytes)>,
    shared_bytes: usize,
}

impl Draft {
    pub fn with_capacity(writes: usize) -> Draft {
        Draft {
            changes: Vec::with_capacity(3 * writes),
            copied: Vec::with_capacity(writes * SHARED_BYTES_MIN),
            shared: Vec::with_capacity(writes),
            shared_bytes: 0,
        }
    }

    pub fn put(&mut self, key: Key, fields: &[u8], data: &Bytes) {
        self.copied.extend_from_slice(fields);
        self.put_again(key, Digest::of(fields, data), data);
    }

    pub fn put_again(&mut self, key: Key, value: Digest, bytes: &Bytes) {
        self.changes.push(Change::Put { key, value });
        if bytes.len() < SHARED_BYTES_MIN {
            return self.copied.extend_from_slice(bytes);
        }
        self.shared.push((self.copied.len(), bytes.clone()));
        self.shared_bytes += bytes.len();
    }

    /// Puts a value that consists of the recipe, the fields, and the parts of the data that are `kept`.
    pub fn put_deduplicated<'a>(
        &mut self,
        (key, sources): (Key, Sources),
        recipe: &impl Serialize,
        fields: &[u8],
        kept: impl Iterator<Item = &'a [u8]>,
    ) {
        let start = self.copied.len();
        encode_onto(&mut self.copied, recipe);
        self.copied.extend_from_slice(fields);
        let middle = self.copied.len();
        kept.for_each(|part| self.copied.extend_from_slice(part));
        let value = Digest::of(&self.copied[start..middle], &self.copied[middle..]);
        self.changes.push(Change::PutDeduplicated { key, value, sources });
    }

    pub fn remove(&mut self, first: Key, last: Key) {
        self.changes.push(Change::Remove { first, last });
    }

    /// The size of the values.
    pub fn size_bytes(&self) -> usize {
        self.copied.len() + self.shared_bytes
    }

    /// The bytes of the values, in order.
    pub fn parts(&self) -> Vec<&[u8]> {
        let (mut parts, mut done) = (Vec::with_capacity(2 * self.shared.len() + 1), 0);
        for (at, data) in &self.shared {
            parts.extend([&self.copied[done..*at], data]);
            done = *at;
        }
        parts.push(&self.copied[done..]);
        parts
    }

    /// Whether the draft refers to bytes in a segment older than this one.
    pub fn refers_before(&self, segment: u64) -> bool {
        self.changes.iter().any(|change| match change {
            Change::PutDeduplicated { sources, .. } => sources.oldest_segment < segment,
            _ => false,
        })
    }
}

/// Encodes the part of a frame that precedes the values. [`Header::stamp`] fills in the header
/// later.
pub fn head(drafts: &[&Draft]) -> Vec<u8> {
    let changes: Vec<&Change> = drafts.iter().flat_map(|draft| &draft.changes).collect();
    let mut head = Vec::with_capacity(HEADER_BYTES + changes.len() * CHANGE_BYTES);
    head.resize(HEADER_BYTES, 0);
    encode_onto(&mut head, &changes);
    head
}

pub fn encode_onto(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, bytes).expect("plain data can always be encoded");
}

#[derive(Clone, Copy)]
pub struct Header {
    pub sequence: Sequence,
    /// Nothing in the frames before this one is needed any more.
    pub oldest_needed: Sequence,
}

impl Header {
    pub fn stamp(self, head: &mut [u8], salt: u64) {
        let (header, changes) = head.split_at_mut(HEADER_BYTES);
        let words = [
            self.sequence.0,
            self.oldest_needed.0,
            changes.len() as u64,
            XxHash3_64::oneshot(changes),
        ];
        let words = words.map(u64::to_le_bytes);
        let (fields, checksum) = header.split_at_mut(HEADER_BYTES - WORD_BYTES);
        fields.copy_from_slice(words.as_flattened());
        checksum.copy_from_slice(&XxHash3_64::oneshot_with_seed(salt, fields).to_le_bytes());
    }
}

/// What is found at the start of a block.
pub enum Found {
    Nothing,
    /// A frame has a valid header here, but the rest of it is torn or damaged.
    Broken(Header),
    Whole(Frame),
}

pub struct Frame {
    pub header: Header,
    pub changes: Vec<Change>,
    pub values_offset: usize,
    /// The frame's size, rounded up to whole blocks.
    pub size_bytes: usize,
}

pub fn find(bytes: &[u8], salt: u64) -> Found {
    let Some((header, _)) = bytes.as_chunks::<WORD_BYTES>().0.split_first_chunk::<5>() else {
        return Found::Nothing;
    };
    let [sequence, oldest_needed, changes_bytes, checksum, header_checksum] =
        header.map(u64::from_le_bytes);
    if header_checksum != XxHash3_64::oneshot_with_seed(salt, &bytes[..HEADER_BYTES - WORD_BYTES]) {
        return Found::Nothing;
    }
    let header = Header { sequence: Sequence(sequence), oldest_needed: Sequence(oldest_needed) };
    let changes = bytes[HEADER_BYTES..].get(..changes_bytes as usize);
    let changes = changes.filter(|changes| XxHash3_64::oneshot(changes) == checksum);
    let frame = changes.and_then(|changes| check_values(header, changes, bytes));
    frame.map_or(Found::Broken(header), Found::Whole)
}

fn check_values(header: Header, changes: &[u8], bytes: &[u8]) -> Option<Frame> {
    let values_offset = HEADER_BYTES + changes.len();
    let changes: Vec<Change> = postcard::from_bytes(changes).ok()?;
    let mut end = values_offset;
    for value in changes.iter().filter_map(Change::value) {
        bytes[end..].get(..value.size_bytes).filter(|bytes| value.matches(bytes))?;
        end += value.size_bytes;
    }
    Some(Frame { header, changes, values_offset, size_bytes: end.next_multiple_of(BLOCK_BYTES) })
}
