//! A record as it is sent and stored: the changes first, and the images of its agents after them.
//!
//! ```text
//! version | for each image, its resident and its length | the changes, without images | the images
//! ```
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

use bytes::Bytes;
use serde::Deserialize;
use smallvec::SmallVec;

use crate::agent::resident::Form;
use crate::common::encoding;
use crate::common::encoding::Malformed;
use crate::ids::ResidentId;
use crate::record::Change;

/// A decoded image can share the record's buffer, but that keeps the whole record in memory. So an
/// image is copied out unless it is at least one part in this many of the record.
const SHARED_FRACTION_MIN: usize = 4;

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

fn image_of(change: &mut Change) -> Option<(ResidentId, &mut Bytes)> {
    let Change::Put { id, resident } = change else { return None };
    let Form::Image(image) = &mut resident.form else { return None };
    Some((*id, image))
}

/// Encodes a record. The images are taken out of the changes during the call, and then put back.
pub fn encode(changes: &mut [&mut Change]) -> Bytes {
    let size_bytes = changes.iter().map(|change| change.size_bytes()).sum();
    let with_images = changes.iter_mut().filter_map(|change| image_of(change));
    let images: SmallVec<[_; 2]> =
        with_images.map(|(id, image)| (id, std::mem::take(image))).collect();
    let contents: Contents = images.iter().map(|(id, image)| (*id, image.len())).collect();
    let mut record = encoding::encode(encoding::FORMAT_VERSION, &(contents, &*changes), size_bytes);
    let with_images = changes.iter_mut().filter_map(|change| image_of(change));
    for ((_, slot), (_, image)) in with_images.zip(images) {
        record.extend_from_slice(&image);
        *slot = image;
    }
    record.into()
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

/// Passes each change to `visit` as it is read, so some changes may have been visited before an error.
pub fn decode(record: &Bytes, visit: impl FnMut(Change)) -> Result<(), Malformed> {
    let keep = |image: &[u8]| match image.len() * SHARED_FRACTION_MIN >= record.len() {
        true => record.slice_ref(image),
        false => Bytes::copy_from_slice(image),
    };
    decode_with(record, keep, visit)
}

/// Decodes a record, but leaves its images empty. This fails exactly when [`decode`] would.
pub fn decode_without_images(record: &[u8], visit: impl FnMut(Change)) -> Result<(), Malformed> {
    decode_with(record, |_| Bytes::new(), visit)
}

fn decode_with(
    record: &[u8],
    keep: impl Fn(&[u8]) -> Bytes,
    mut visit: impl FnMut(Change),
) -> Result<(), Malformed> {
    let Parts { contents, changes, mut images } = split(encoding::FORMAT_VERSION, record)?;
    let mut changes = postcard::Deserializer::from_bytes(changes);
    let mut contents = contents.iter().copied();
    for _ in 0..usize::deserialize(&mut changes)? {
        let mut change = Change::deserialize(&mut changes)?;
        if let Some((id, slot)) = image_of(&mut change) {
            let (_, length) =
                contents.next().filter(|(listed, _)| *listed == id).ok_or_else(mismatch)?;
            *slot = keep(images.split_off(..length).ok_or_else(mismatch)?);
        }
        visit(change);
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
