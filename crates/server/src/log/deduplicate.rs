//! Deduplication, which avoids writing bytes that the log already holds.
//!
//! Most of an agent's image is the same at each hop, and an agent often returns to a node. So an
//! entry is written as its new bytes, plus *references* to byte ranges of earlier frames for
//! the rest. Four rules make this safe:
//!
//! - No hash is trusted, because agents choose the bytes. An anchor (see `../anchors.rs`) only
//!   suggests where a match may be. The bytes are compared with those in the ring.
//! - A reference names literal bytes in a file, so references never form chains.
//! - A reference names only synced bytes, so a torn frame cannot harm any other frame.
//! - The index counts a deduplicated item as part of the oldest segment that it refers to. So the
//!   item is copied in full before that segment is freed.
//!
//! Any thread may deduplicate, so a segment may be freed before the draft that refers to it is written.
//! Its number is never used again, and the log's thread checks those numbers before it writes a draft.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use waypoint_place::{common_prefix, common_suffix};

use super::LogError;
use super::files::Files;
use super::frame::{Digest, Draft, Sources};
use super::index::Location;
use super::item::Key;
use super::ring::{Excerpt, Ring};
use super::segment::Segment;
use crate::anchors::{Anchor, Anchors};

const REFERENCE_BYTES_MIN: usize = 256;

/// The smallest entry that is deduplicated. Smaller ones would cost more CPU time than they save.
/// Tests use a lower threshold, so that many more of their entries are deduplicated.
const ENTRY_BYTES_MIN: usize = if cfg!(test) { 2 << 10 } else { 4 << 10 };

/// Describes how to rebuild a deduplicated value. It is stored first, and is followed by all the
/// bytes that no reference covers.
#[derive(Serialize, Deserialize)]
pub(super) struct Recipe {
    whole: Digest,
    references: Vec<Reference>,
}

#[derive(Serialize, Deserialize)]
struct Reference {
    /// The range of the rebuilt value that the referenced bytes fill.
    place: Range<usize>,
    segment: u64,
    offset: usize,
}

/// What the threads that deduplicate know of the log. The log's thread keeps it up to date.
pub struct Deduplicator {
    pub ring: Ring,
    referable: Mutex<Referable>,
}

#[derive(Clone, Default)]
struct Referable {
    anchors: Arc<Anchors>,
    /// The oldest segment that a new entry may refer to.
    oldest_segment: Option<u64>,
}

/// The deduplication of one draft.
pub struct Search<'a> {
    ring: &'a Ring,
    referable: Referable,
    /// Those of the bytes that remain, with offsets from the start of the draft's values.
    anchors: Vec<Anchor>,
    /// Those of the entry in hand.
    references: Vec<Reference>,
}

impl Deduplicator {
    pub fn new(ring_bytes: usize) -> Deduplicator {
        Deduplicator { ring: Ring::new(ring_bytes), referable: Mutex::default() }
    }

    /// Lets new entries refer to this segment and to later ones, and to nothing else.
    pub fn refer_from(&self, oldest_segment: Option<u64>) {
        self.referable.lock().oldest_segment = oldest_segment;
    }

    pub fn anchors(&self) -> Arc<Anchors> {
        self.referable.lock().anchors.clone()
    }

    /// Forgets all that has been written, and frees the memory.
    pub fn clear(&self) {
        self.referable.lock().anchors = Arc::default();
        self.ring.clear();
    }

    pub fn search(&self) -> Search<'_> {
        let referable = self.referable.lock().clone();
        Search { ring: &self.ring, referable, anchors: Vec::new(), references: Vec::new() }
    }
}

impl Search<'_> {
    /// Puts an entry in the draft, with references in place of the bytes that the log already holds.
    pub fn put(&mut self, draft: &mut Draft, key: Key, fields: &[u8], data: &Bytes) {
        let first_new = self.anchors.len();
        let kept_bytes = data.len() - self.find_references(fields.len(), data);
        match self.references.iter().map(|it| it.segment).min() {
            None => draft.put(key, fields, data),
            Some(oldest_segment) => {
                let whole = Digest::of(fields, data);
                let recipe = Recipe { whole, references: std::mem::take(&mut self.references) };
                let sources = Sources { oldest_segment, whole_bytes: whole.size_bytes };
                let places = || recipe.references.iter().map(|it| &it.place);
                let starts = [0].into_iter().chain(places().map(|it| it.end - fields.len()));
                let ends = places().map(|it| it.start - fields.len()).chain([data.len()]);
                let kept = starts.zip(ends).map(|(start, end)| &data[start..end]);
                draft.put_deduplicated((key, sources), &recipe, fields, kept);
                self.references = recipe.references;
            }
        }
        let kept_offset = draft.size_bytes() - kept_bytes;
        self.anchors[first_new..].iter_mut().for_each(|anchor| anchor.offset += kept_offset);
    }

    pub fn into_anchors(self) -> Vec<Anchor> {
        self.anchors
    }

    /// Finds references for the parts of `data` that the log already holds, and returns how much they cover. The
    /// anchors of the remaining bytes get the offsets that they have once the referenced parts are cut out.
    fn find_references(&mut self, fields_bytes: usize, data: &[u8]) -> usize {
        self.references.clear();
        let (mut referenced_to, mut referenced_bytes) = (0, 0);
        let first_new = self.anchors.len();
        while data.len() >= ENTRY_BYTES_MIN {
            let mut blocks = self.referable.anchors.of_blocks(data, referenced_to);
            let found = blocks.find_map(|(anchor, hint)| {
                let reference = hint.and_then(|hint| {
                    self.referable.reference_around(self.ring, anchor, hint, data, referenced_to)
                });
                if reference.is_none() {
                    self.anchors.push(anchor.moved_to(anchor.offset - referenced_bytes));
                }
                reference
            });
            let Some(reference) = found else { break };
            let Range { start, end } = reference.place;
            let kept_bytes = start - referenced_bytes;
            let kept = self.anchors[first_new..].partition_point(|it| it.offset < kept_bytes);
            self.anchors.truncate(first_new + kept);
            referenced_bytes += end - start;
            referenced_to = end;
            let place = fields_bytes + start..fields_bytes + end;
            self.references.push(Reference { place, ..reference });
        }
        referenced_bytes
    }
}

impl Referable {
    /// `hint` is the position in the ring at which the anchor was last seen.
    fn reference_around(
        &self,
        ring: &Ring,
        anchor: Anchor,
        hint: usize,
        data: &[u8],
        referenced_to: usize,
    ) -> Option<Reference> {
        let compare = |Excerpt { segment, offset, before, after }: Excerpt<'_>| {
            self.oldest_segment.filter(|oldest| segment >= *oldest)?;
            let back_bytes = common_suffix(before, &data[referenced_to..anchor.offset]);
            let on_bytes = common_prefix(after, &data[anchor.offset..]);
            (on_bytes > 0 && back_bytes + on_bytes >= REFERENCE_BYTES_MIN).then_some(Reference {
                place: anchor.offset - back_bytes..anchor.offset + on_bytes,
                segment,
                offset: offset - back_bytes,
            })
        };
        ring.read(hint, compare)?
    }
}

/// Reads an item's value, resolves any references in it, and verifies its checksums. `in_memory` has the bytes of
/// some segments, by number.
pub fn read_value<'a>(
    files: &mut impl Files,
    in_memory: &BTreeMap<u64, Vec<u8>>,
    segments: impl Iterator<Item = &'a Segment> + Clone,
    location: Location,
) -> Result<(Digest, Bytes), LogError> {
    let altered =
        || LogError::Damaged(format!("an item in segment {} is altered", location.segment));
    let mut read_onto = |bytes: &mut Vec<u8>, number: u64, offset: usize, size_bytes: usize| {
        let holds = |it: &&Segment| it.number == number && size_bytes <= it.used_bytes;
        let (segment, start) = (segments.clone().find(holds).ok_or_else(altered)?, bytes.len());
        if let Some(held) = in_memory.get(&number) {
            let part = held.get(offset..).and_then(|rest| rest.get(..size_bytes));
            return part.map(|part| bytes.extend_from_slice(part)).ok_or_else(altered);
        }
        bytes.resize(start + size_bytes, 0);
        files.read(&segment.name, offset, &mut bytes[start..]).map_err(LogError::of_reading)
    };
    let mut stored = Vec::new();
    read_onto(&mut stored, location.segment, location.offset, location.value.size_bytes)?;
    if !location.value.matches(&stored) {
        return Err(altered());
    }
    if location.sources.is_none() {
        return Ok((location.value, stored.into()));
    }
    let (recipe, mut kept) = postcard::take_from_bytes::<Recipe>(&stored).map_err(|_| altered())?;
    let mut whole = Vec::with_capacity(recipe.whole.size_bytes);
    for Reference { place, segment, offset } in recipe.references {
        let gap = place.start.checked_sub(whole.len()).and_then(|gap| kept.split_off(..gap));
        whole.extend_from_slice(gap.ok_or_else(altered)?);
        read_onto(&mut whole, segment, offset, place.len())?;
    }
    whole.extend_from_slice(kept);
    whole.shrink_to_fit();
    recipe.whole.matches(&whole).then(|| (recipe.whole, whole.into())).ok_or_else(altered)
}
