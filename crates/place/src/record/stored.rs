//! A record as it is sent and stored: the changes first, and the images of its agents after them.
//!
//! ```text
//! version | for each image, its resident and its length | checksum | heading | the changes, without images | the images
//! ```
//!
//! A replica must never store a record that it could not apply. The checksum shows that the changes are as their
//! leader wrote them, and the heading gives the version and the programs that they need. So a record is checked without
//! being decoded.
//!
//! Most images are no longer needed after a few milliseconds, because their agents have been accepted
//! at another place. So a replica that receives a record late can be sent an *elided* copy, which lacks
//! the images of the residents that have left since. The layout above allows that without decoding the
//! changes.
//!
//! Such a replica holds a *hollow* resident, which has no image, until it applies the later record that
//! removes the resident. That later record was committed before the image was elided, so every future
//! leader has applied it. A leader therefore never has a hollow resident, and only leaders read images.
//! Applying a change must never depend on an image, not even on its length, or replicas would come to
//! differ in more than their images.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;
use waypoint_machine::ProgramHash;

use crate::agent::resident::{Form, Resident};
use crate::common::encoding::{self, FORMAT_VERSION, Malformed};
use crate::common::version::VERSION;
use crate::ids::{PlaceId, ResidentId};
use crate::record::Change;

/// A decoded image can share the record's buffer, but that keeps the whole record in memory. So an
/// image is copied out unless it is at least one part in this many of the record.
const SHARED_FRACTION_MIN: usize = 4;
/// Room for the changes of a visit that writes ten rows.
const USUAL_BYTES: usize = 2 << 10;
/// Larger changes are moved up within their buffer, because a node may have no memory for another copy.
const COPIED_BYTES_MAX: usize = 1 << 20;
/// Room for an entry of the contents, or for a record's few other numbers.
const FIELDS_BYTES_MAX: usize = 20;

type Contents = SmallVec<[(ResidentId, usize); 4]>;

struct Parts<'a> {
    contents: Contents,
    changes: &'a [u8],
    images: &'a [u8],
}

/// A committed record without the images that are no longer needed.
pub struct Elided {
    pub record: Bytes,
    /// Whether the record still contains images, so that eliding it again later may make it smaller.
    pub has_images: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Heading<'a> {
    /// That of the state after the record.
    version: u8,
    /// Their hashes, end to end.
    #[serde(serialize_with = "as_bytes")]
    programs: &'a [u8],
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// What comes before each change.
#[derive(Serialize, Deserialize)]
pub enum Lead<'a> {
    /// A [`Change`] follows.
    Change,
    /// The length of a [`Resident`] follows, in four bytes, and then the resident.
    Departure { id: ResidentId, to: PlaceId, batch: &'a str },
}

pub enum Stored<'a> {
    Change(Change),
    Departure(Departure<'a>),
}

/// A [`Change::Put`] of an agent that leaves whole. A follower seldom needs more of it than these public fields
/// (`state/routine.rs`), so the rest stays encoded.
pub struct Departure<'a> {
    pub id: ResidentId,
    pub to: PlaceId,
    pub batch: &'a str,
    resident: &'a [u8],
    image: &'a [u8],
    record: &'a Bytes,
}

impl Stored<'_> {
    #[inline]
    pub fn into_change(self) -> Result<Change, Malformed> {
        match self {
            Stored::Change(change) => Ok(change),
            Stored::Departure(it) => Ok(Change::Put { id: it.id, resident: it.resident()?.into() }),
        }
    }
}

impl Departure<'_> {
    pub fn resident(&self) -> Result<Resident, Malformed> {
        let mut resident: Resident = postcard::from_bytes(self.resident)?;
        resident.form = Form::Image(keep(self.record, self.image));
        Ok(resident)
    }
}

fn keep(record: &Bytes, image: &[u8]) -> Bytes {
    match image.len() * SHARED_FRACTION_MIN >= record.len() {
        true => record.slice_ref(image),
        false => Bytes::copy_from_slice(image),
    }
}

fn image_of(change: &Change) -> Option<(ResidentId, &Bytes)> {
    let Change::Put { id, resident } = change else { return None };
    let Form::Image(image) = &resident.form else { return None };
    Some((*id, image))
}

fn image_slot(change: &mut Change) -> Option<(ResidentId, &mut Bytes)> {
    let Change::Put { id, resident } = change else { return None };
    let Form::Image(image) = &mut Arc::make_mut(resident).form else { return None };
    Some((*id, image))
}

/// It covers the residents in the contents, but not the lengths, which eliding changes.
fn checksum(contents: &Contents, changes: &[u8]) -> [u8; 8] {
    let add = |sum: u64, (id, _): &(ResidentId, _)| sum.rotate_left(7) ^ id.0;
    contents.iter().fold(XxHash3_64::oneshot(changes), add).to_le_bytes()
}

/// Encodes a record one change at a time, while each is still in the CPU's cache.
#[derive(Default)]
pub struct Writer(Vec<u8>);

impl Writer {
    /// The change's image is taken out of it for a moment.
    pub fn push(&mut self, change: &mut Change) {
        let bytes = &mut self.0;
        bytes.reserve(USUAL_BYTES.saturating_sub(bytes.len()));
        let image = image_slot(change).map(|(_, image)| std::mem::take(image));
        match &*change {
            Change::Put { id, resident }
                if image.is_some()
                    && let Some(to) = resident.leaves_whole_for() =>
            {
                let batch = &resident.terms.launch.batch;
                encoding::append(bytes, &(Lead::Departure { id: *id, to, batch }, [0u8; 4]));
                let start = bytes.len();
                encoding::append(bytes, resident);
                let length = u32::try_from(bytes.len() - start).expect("a step's size is bounded");
                bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
            }
            change => encoding::append(bytes, &(Lead::Change, change)),
        }
        if let Some((image, (_, slot))) = image.zip(image_slot(change)) {
            *slot = image;
        }
    }

    /// `changes` are those that were pushed.
    pub fn finish<'a>(
        self,
        version: u8,
        programs: &[ProgramHash],
        changes: impl Iterator<Item = &'a Change>,
    ) -> Bytes {
        let images: SmallVec<[_; 4]> = changes.filter_map(image_of).collect();
        let contents: Contents = images.iter().map(|(id, image)| (*id, image.len())).collect();
        let hashes: SmallVec<[_; 1]> = programs.iter().map(|hash| hash.0).collect();
        let programs = hashes.as_flattened();
        let of_images: usize = contents.iter().map(|(_, length)| FIELDS_BYTES_MAX + length).sum();
        let size_bytes = FIELDS_BYTES_MAX + programs.len() + self.0.len() + of_images;
        let is_large = self.0.len() > COPIED_BYTES_MAX;
        let room_bytes = if is_large { 0 } else { size_bytes };
        let mut record = encoding::encode(FORMAT_VERSION, &(&contents, [0u8; 8]), room_bytes);
        let start = record.len();
        encoding::append(&mut record, &Heading { version, programs });
        if is_large {
            let front = std::mem::replace(&mut record, self.0);
            record.shrink_to(size_bytes);
            record.reserve_exact(size_bytes - record.len());
            record.splice(..0, front);
        } else {
            record.extend(self.0);
        }
        let checksum = checksum(&contents, &record[start..]);
        record[start - 8..start].copy_from_slice(&checksum);
        images.iter().for_each(|(_, image)| record.extend_from_slice(image));
        record.into()
    }
}

fn split(version: u8, record: &[u8]) -> Result<Parts<'_>, Malformed> {
    let (contents, rest): (Contents, _) = encoding::decode_first(version, record)?;
    let length = contents.iter().try_fold(rest.len(), |left, (_, bytes)| left.checked_sub(*bytes));
    let (changes, images) = rest.split_at(length.ok_or_else(mismatch)?);
    Ok(Parts { contents, changes, images })
}

fn mismatch() -> Malformed {
    Malformed("a record's images are not those that it lists".to_owned())
}

/// Whether the record is intact and of a version that this binary reads, and needs no other programs than these.
pub fn can_read(record: &[u8], programs: &[ProgramHash]) -> bool {
    let Ok(Parts { contents, changes, .. }) = split(FORMAT_VERSION, record) else { return false };
    let Some((sum, rest)) = changes.split_first_chunk() else { return false };
    let is_known = |hash: &[u8]| programs.iter().any(|it| it.0 == hash);
    *sum == checksum(&contents, rest)
        && postcard::from_bytes(rest).is_ok_and(|Heading { version, programs }| {
            version <= VERSION && programs.chunks(size_of::<ProgramHash>()).all(is_known)
        })
}

/// Passes each change to `visit` as it is read, so some changes may have been visited before an error.
#[inline]
pub fn read<'a>(
    record: &'a Bytes,
    mut visit: impl FnMut(Stored<'a>) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    let Parts { contents, changes, mut images } = split(FORMAT_VERSION, record)?;
    let mut contents = contents.iter();
    let mut next_image = |id| {
        let (_, length) = contents.next().filter(|(listed, _)| *listed == id)?;
        images.split_off(..*length)
    };
    let (_, rest) = changes.split_first_chunk::<8>().ok_or_else(mismatch)?;
    let (_, mut rest) = postcard::take_from_bytes::<Heading>(rest)?;
    while !rest.is_empty() {
        visit(match postcard::take_from_bytes(rest)? {
            (Lead::Change, after) => {
                let mut change;
                (change, rest) = postcard::take_from_bytes(after)?;
                if let Some((id, slot)) = image_slot(&mut change) {
                    *slot = keep(record, next_image(id).ok_or_else(mismatch)?);
                }
                Stored::Change(change)
            }
            (Lead::Departure { id, to, batch }, after) => {
                let (length, after) = after.split_first_chunk().ok_or_else(mismatch)?;
                let length = u32::from_le_bytes(*length) as usize;
                let resident;
                (resident, rest) = after.split_at_checked(length).ok_or_else(mismatch)?;
                let image = next_image(id).ok_or_else(mismatch)?;
                Stored::Departure(Departure { id, to, batch, resident, image, record })
            }
        })?;
    }
    contents.next().map_or(Ok(()), |_| Err(mismatch()))
}

/// Removes the images of residents that have left. Their departures must be committed. Every version has
/// had this layout, and the record keeps its own.
pub fn elide(record: &Bytes, has_left: impl Fn(ResidentId) -> bool) -> Elided {
    let version = record.first().copied().unwrap_or_default();
    let Ok(Parts { mut contents, changes, mut images }) = split(version, record) else {
        return Elided { record: record.clone(), has_images: false };
    };
    let (all_bytes, mut kept) = (images.len(), Vec::new());
    for (id, length) in &mut contents {
        let image = images.split_off(..*length).expect("the lengths add up to the images");
        match has_left(*id) {
            true => *length = 0,
            false => kept.push(image),
        }
    }
    let kept_bytes: usize = kept.iter().map(|image| image.len()).sum();
    if kept_bytes == all_bytes {
        return Elided { record: record.clone(), has_images: kept_bytes > 0 };
    }
    let mut elided = encoding::encode(version, &contents, record.len() - (all_bytes - kept_bytes));
    elided.extend_from_slice(changes);
    kept.iter().for_each(|image| elided.extend_from_slice(image));
    Elided { record: elided.into(), has_images: kept_bytes > 0 }
}
