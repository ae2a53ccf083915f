//! Typed keys, as bytes that sort as the keys do.

use std::hash::Hash;

use super::keys::Prefix;
use crate::common::encoding::Malformed;
use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, ResidentId, Sequence, Timestamp};

/// No key's bytes are the start of another's, so a key's first fields select exactly the keys that have those.
pub trait Key:
    Ord + Clone + Hash + serde::Serialize + serde::de::DeserializeOwned + 'static
{
    fn write(&self, bytes: &mut Vec<u8>);

    fn read(bytes: &mut &[u8]) -> Option<Self>;
}

/// The stored form of a key, or of the first fields of some keys.
pub fn encode_key(prefix: &[u8], key: &impl Key) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64);
    bytes.extend(prefix);
    key.write(&mut bytes);
    bytes
}

pub fn decode_key<K: Key>(stored: &[u8]) -> Result<K, Malformed> {
    let key = stored.get(size_of::<Prefix>()..).and_then(|mut rest| K::read(&mut rest));
    key.ok_or_else(|| Malformed("a key is garbled".to_owned()))
}

macro_rules! numbers {
    ($($name:ident $(.$field:tt)? => $from_bytes:expr;)*) => {$(
        impl Key for $name {
            fn write(&self, bytes: &mut Vec<u8>) {
                bytes.extend(self$(.$field)?.to_be_bytes());
            }

            fn read(bytes: &mut &[u8]) -> Option<Self> {
                let (own, rest) = bytes.split_first_chunk()?;
                *bytes = rest;
                Some($from_bytes(*own))$(.map(|number| $name { $field: number }))?
            }
        }
    )*};
}

numbers! {
    u64 => u64::from_be_bytes;
    u128 => u128::from_be_bytes;
    AgentId.0 => u128::from_be_bytes;
    PlaceId.0 => u32::from_be_bytes;
    Era.0 => u16::from_be_bytes;
    ResidentId.0 => u64::from_be_bytes;
    Sequence.0 => u64::from_be_bytes;
    Timestamp.0 => u64::from_be_bytes;
}

/// UTF-8 has no byte 255. So each byte is raised by one, which leaves 0 to mark the end.
impl Key for Name {
    fn write(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.bytes().map(|byte| byte + 1).chain([0]));
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let text = Vec::from_iter(bytes.iter().map_while(|byte| byte.checked_sub(1)));
        *bytes = bytes.get(text.len() + 1..)?;
        std::str::from_utf8(&text).ok().map(Name::from)
    }
}

impl Key for LaunchKey {
    fn write(&self, bytes: &mut Vec<u8>) {
        self.batch.write(bytes);
        self.id.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Key::read(bytes).map(|(batch, id)| LaunchKey { batch, id })
    }
}

impl<A: Key, B: Key> Key for (A, B) {
    fn write(&self, bytes: &mut Vec<u8>) {
        self.0.write(bytes);
        self.1.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some((A::read(bytes)?, B::read(bytes)?))
    }
}

impl Key for () {
    fn write(&self, _: &mut Vec<u8>) {}

    fn read(_: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}
