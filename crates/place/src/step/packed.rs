//! A traveller's image, compressed once by the step that makes it, for every wire and disk it meets.
//!
//! ```text
//! "WPZ" | the image's length, in four little-endian bytes | a Zstandard frame
//! ```

use std::cell::RefCell;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

const MAGIC: &[u8] = b"WPZ";
const IMAGE_BYTES: std::ops::RangeInclusive<usize> = (2 << 10)..=(64 << 20);
/// The fastest level that has an entropy coder, without which digits do not shrink.
const LEVEL: i32 = 1;
/// So much, from the middle, is looked at first. Random bytes would have about 160 values in it.
const SAMPLE_BYTES: usize = 256;
const SAMPLE_VALUES_MAX: usize = 128;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("it is a level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The image itself, unless it shrinks by an eighth.
pub fn pack(image: Bytes) -> Bytes {
    if !IMAGE_BYTES.contains(&image.len()) || !is_promising(&image) {
        return image;
    }
    match COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&image)) {
        Ok(frame) if frame.len() <= image.len() - image.len() / 8 => {
            [MAGIC, &(image.len() as u32).to_le_bytes(), &frame].concat().into()
        }
        _ => image,
    }
}

/// What cannot be unpacked is given back as it is, for the machine to refuse.
pub fn unpack(image: &Bytes) -> Bytes {
    let unpacked = || {
        let (length, frame) = image.strip_prefix(MAGIC)?.split_first_chunk()?;
        let length = (u32::from_le_bytes(*length) as usize).min(*IMAGE_BYTES.end());
        DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(frame, length)).ok()
    };
    unpacked().map_or_else(|| image.clone(), Bytes::from)
}

fn is_promising(image: &[u8]) -> bool {
    let mut is_seen = [false; 256];
    for byte in &image[image.len() / 2..][..SAMPLE_BYTES] {
        is_seen[usize::from(*byte)] = true;
    }
    is_seen.iter().filter(|it| **it).count() <= SAMPLE_VALUES_MAX
}
