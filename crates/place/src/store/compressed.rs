//! Stores a field compressed, with `#[serde(with = "compressed")]`.
//!
//! It is for text that is kept long. The engine compresses too, but for speed, and leaves about twice as much. Another
//! version of the compressor may give other bytes, so nothing may depend on them or on their size.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zstd::bulk::{Compressor, Decompressor};

/// A smaller value gains nothing, and a larger one would hold up its reader.
const PLAIN_BYTES: std::ops::Range<usize> = 256..1 << 20;
const LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
enum MaybeCompressed<T> {
    Plain(T),
    Compressed { plain_bytes: usize, bytes: Bytes },
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(LEVEL).expect("the level exists").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
    let plain_bytes = postcard::experimental::serialized_size(value).map_err(S::Error::custom)?;
    if !PLAIN_BYTES.contains(&plain_bytes) {
        return MaybeCompressed::Plain(value).serialize(out);
    }
    let plain =
        postcard::to_io(value, Vec::with_capacity(plain_bytes)).map_err(S::Error::custom)?;
    let bytes = COMPRESSOR.with_borrow_mut(|it| it.compress(&plain)).map_err(S::Error::custom)?;
    MaybeCompressed::<T>::Compressed { plain_bytes, bytes: bytes.into() }.serialize(out)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    input: D,
) -> Result<T, D::Error> {
    match MaybeCompressed::deserialize(input)? {
        MaybeCompressed::Plain(value) => Ok(value),
        MaybeCompressed::Compressed { plain_bytes, bytes } => {
            let room = plain_bytes.min(PLAIN_BYTES.end);
            let plain = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&bytes, room));
            postcard::from_bytes(&plain.map_err(D::Error::custom)?).map_err(D::Error::custom)
        }
    }
}
