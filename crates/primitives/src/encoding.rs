//! How states and records are written as bytes, and read from bytes that may be garbled.

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize};

use crate::ids::Name;

/// The first byte of an encoded state or record.
pub const FORMAT_VERSION: u8 = 13;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a place's stored bytes cannot be read: {0}")]
pub struct Malformed(pub String);

impl From<postcard::Error> for Malformed {
    fn from(error: postcard::Error) -> Malformed {
        Malformed(error.to_string())
    }
}

pub fn encode(version: u8, value: &impl Serialize, size_hint: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_hint + 1);
    bytes.push(version);
    append(&mut bytes, value);
    bytes
}

pub fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    *bytes = postcard::serialize_with_flavor(value, Append(std::mem::take(bytes)))
        .expect("writing to a vector cannot fail");
}

/// Most of what is written is a few bytes, for which `postcard::to_io` would call `memcpy`.
struct Append(Vec<u8>);

impl postcard::ser_flavors::Flavor for Append {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            [a, b] => self.0.extend_from_slice(&[*a, *b]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

pub fn decode<'a, T: Deserialize<'a>>(version: u8, bytes: &'a [u8]) -> Result<T, Malformed> {
    decode_first(version, bytes).map(|(value, _)| value)
}

/// Decodes a value, and also returns the bytes that follow it.
pub fn decode_first<'a, T: Deserialize<'a>>(
    version: u8,
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), Malformed> {
    match bytes.split_first() {
        Some((first, rest)) if *first == version => Ok(postcard::take_from_bytes(rest)?),
        _ => Err(Malformed("another version of Waypoint wrote them".to_owned())),
    }
}

/// Reads a persistent map. `imbl` reserves room for as many entries as the bytes claim to have, so one
/// wrong byte could ask for all of memory. This reads a list of pairs, which grows only as it is read.
pub fn read_map<'de, D, V>(bytes: D) -> Result<OrdMap<Name, V>, D::Error>
where
    D: Deserializer<'de>,
    V: Deserialize<'de> + Clone,
{
    Ok(Vec::<(Name, V)>::deserialize(bytes)?.into_iter().collect())
}

/// The same for a persistent list.
pub fn read_list<'de, D: Deserializer<'de>>(bytes: D) -> Result<imbl::Vector<u32>, D::Error> {
    Ok(Vec::deserialize(bytes)?.into())
}
