//! What the layouts share: 16-byte values, and the operations that the benchmark needs.
//! Being a spike, it panics where a real heap would return an error.

use xxhash_rust::xxh3::xxh3_64;

/// An enum, so that its unused bit patterns can hold `Value`'s tag.
#[rustfmt::skip]
#[derive(Clone, Copy, PartialEq, Debug)]
#[repr(u8)]
pub enum Len { L0, L1, L2, L3, L4, L5, L6, L7, L8, L9, L10, L11, L12, L13, L14, L15 }

#[derive(Clone, Copy, PartialEq, Debug)]
#[repr(C)]
pub struct Short {
    pub len: Len,
    pub bytes: [u8; 15],
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Value {
    Int(i64),
    Float(f64),
    Short(Short),
    Ref(u32),
}
const _: () = assert!(size_of::<Value>() == 16);

#[inline]
pub fn short(text: &[u8]) -> Value {
    use Len::*;
    const LENS: [Len; 16] = [
        L0, L1, L2, L3, L4, L5, L6, L7, L8, L9, L10, L11, L12, L13, L14, L15,
    ];
    let mut bytes = [0; 15];
    bytes[..text.len()].copy_from_slice(text);
    Value::Short(Short {
        len: LENS[text.len()],
        bytes,
    })
}

pub trait Heap: Default {
    fn new_str(&mut self, text: &str) -> u32;
    fn new_dict(&mut self, entries: &[(Value, Value)]) -> u32;
    fn new_list(&mut self) -> u32;
    fn push(&mut self, list: u32, item: Value);
    fn item(&mut self, list: u32, index: usize) -> Value;
    fn get(&mut self, dict: u32, key: Value) -> Value;
    fn set(&mut self, dict: u32, key: Value, value: Value);
    fn text(&mut self, string: u32) -> &[u8];
    fn save(&mut self, root: u32) -> Vec<u8>;
    fn restore(image: &[u8]) -> (Self, u32);
}

pub fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap())
}

pub fn seal(mut image: Vec<u8>, root: u32) -> Vec<u8> {
    image.extend(root.to_le_bytes());
    image.extend(xxh3_64(&image).to_le_bytes());
    image
}

pub fn unseal(image: &[u8]) -> (&[u8], u32) {
    let (body, sum) = image.split_at(image.len() - 8);
    assert_eq!(xxh3_64(body).to_le_bytes(), sum);
    (&body[..body.len() - 4], word(body, body.len() - 4))
}
