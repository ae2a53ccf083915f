//! A record as it is sent and stored: the changes first, and the images of its agents after them.

use bytes::Bytes;
use serde::Deserialize;
use smallvec::SmallVec;

use crate::VERSION;
use crate::agent::resident::Form;
use crate::record::Change;
use waypoint_primitives::encoding;
use waypoint_primitives::encoding::Malformed;
use waypoint_primitives::ids::ResidentId;

/// A decoded image can share the record's buffer, but that keeps the whole record in memory. So an
/// image is copied out unless it is at least one part in this many of the record.
const SHARED_FRACTION_MIN: usize = 4;

type Contents = SmallVec<[(ResidentId, usize); 4]>;

struct Parts<'a> {
    contents: Contents,
    changes: &'a [u8],
    images: &'a [u8],
}

fn image_of(change: &mut Change) -> Option<(ResidentId, &mut Bytes)> {
    let Change::Put { id, resident } = change else { return None };
    let Form::Image(image) = &mut resident.form else { return None };
    Some((*id, image))
}

fn split(record: &[u8]) -> Result<Parts<'_>, Malformed> {
    let (contents, rest): (Contents, _) = encoding::decode_first(VERSION, record)?;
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
    let Parts { contents, changes, mut images } = split(record)?;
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
