//! A value: two words, copied freely.
//!
//! Small integers, floats and strings of up to 15 bytes live in the value itself, so a typical
//! record is a single heap object. Each has exactly one form (an integer that fits 64 bits is never
//! a `BigInt`, a short string is never on the heap), so for those equal bits mean equal values.
//! Rust's `==` on values compares bits: it is the language's `is`.

use std::num::NonZeroU64;

use bytemuck::NoUninit;

use crate::heap::Id;
use crate::library::NativeId;
use crate::program::ModuleId;
use crate::types::Type;

/// The longest string, in bytes, that is stored in the value itself.
pub const SHORT_STR_BYTES_MAX: usize = 15;

/// The first byte in memory is a tag. A short string fills the other fifteen; everything else has
/// its payload in the second word. A float has its padding in the second byte.
#[derive(Clone, Copy, PartialEq, Eq, Hash, NoUninit)]
#[repr(C)]
pub struct Value {
    /// Because no tag is zero, an `Option` or a `Result` of a value is two words too, and a function returns it in
    /// registers. Through memory it was written by words and read whole, which stalls the processor.
    head: NonZeroU64,
    payload: u64,
}

/// A value taken apart, without looking at the heap.
#[derive(Clone, Copy, Debug)]
pub enum Unpacked<'a> {
    Unbound,
    Exhausted,
    None,
    NotImplemented,
    Ellipsis,
    Bool(bool),
    Int(i64),
    Float(f64),
    ShortStr(&'a str),
    Type(Type),
    Native(NativeId),
    Module(ModuleId),
    Object(Id),
}

mod tag {
    pub const EXHAUSTED: u8 = 1;
    pub const NONE: u8 = 2;
    pub const NOT_IMPLEMENTED: u8 = 3;
    pub const ELLIPSIS: u8 = 4;
    pub const BOOL: u8 = 5;
    pub const INT: u8 = 6;
    pub const FLOAT: u8 = 7;
    pub const TYPE: u8 = 8;
    pub const NATIVE: u8 = 9;
    pub const MODULE: u8 = 10;
    pub const OBJECT: u8 = 11;
    pub const UNBOUND: u8 = 12;
    /// Plus the string's length.
    pub const SHORT_STR: u8 = 16;
}

impl Value {
    /// What a variable holds before it is assigned. A program never sees it.
    pub const UNBOUND: Value = Value::new(tag::UNBOUND, 0);
    /// How the prelude says that an iterator has ended, without the cost of an exception.
    pub const EXHAUSTED: Value = Value::new(tag::EXHAUSTED, 0);
    pub const NONE: Value = Value::new(tag::NONE, 0);
    pub const NOT_IMPLEMENTED: Value = Value::new(tag::NOT_IMPLEMENTED, 0);
    pub const ELLIPSIS: Value = Value::new(tag::ELLIPSIS, 0);
    pub const FALSE: Value = Value::bool(false);
    pub const TRUE: Value = Value::bool(true);

    #[inline]
    const fn new(tag: u8, payload: u64) -> Value {
        Value::of_words(tag as u64, payload)
    }

    /// The head's lowest byte is the tag.
    #[inline(always)]
    const fn of_words(head: u64, payload: u64) -> Value {
        Value { head: NonZeroU64::new(head.to_le()).expect("no tag is zero"), payload }
    }

    #[inline(always)]
    const fn of_short_str(bits: u128) -> Value {
        Value::of_words(bits as u64 | tag::SHORT_STR as u64, ((bits >> 64) as u64).to_le())
    }

    #[inline]
    pub const fn bool(value: bool) -> Value {
        Value::new(tag::BOOL, value as u64)
    }

    #[inline]
    pub const fn int(value: i64) -> Value {
        Value::new(tag::INT, value as u64)
    }

    /// A length or an index. Budgets keep these far below 2⁶³.
    #[inline]
    pub const fn count(value: usize) -> Value {
        Value::int(value as i64)
    }

    #[inline]
    pub const fn float(value: f64) -> Value {
        Value::new(tag::FLOAT, value.to_bits())
    }

    /// A float that JSON spelled as its `repr` and then so many zeros, as in `19.90`. Only storing or
    /// returning it shows the padding, and arithmetic never reads it.
    pub const fn padded_float(value: f64, zeros: u8) -> Value {
        Value::of_words(tag::FLOAT as u64 | (zeros as u64) << 8, value.to_bits())
    }

    /// The zeros of [`Value::padded_float`]. Any other value has none.
    #[inline]
    pub fn padding(self) -> u8 {
        self.as_float().map_or(0, |_| (u64::from_le(self.head.get()) >> 8) as u8)
    }

    /// An unbound value that carries 56 bits and 64 more. It is the payload of a packed instance.
    #[inline(always)]
    pub const fn unbound_with([head, payload]: [u64; 2]) -> Value {
        Value::of_words(tag::UNBOUND as u64 | head << 8, payload)
    }

    #[inline(always)]
    pub fn spare_bits(self) -> Option<[u64; 2]> {
        self.is_unbound().then_some([u64::from_le(self.head.get()) >> 8, self.payload])
    }

    #[inline]
    pub const fn builtin_type(builtin: Type) -> Value {
        Value::new(tag::TYPE, builtin as u64)
    }

    pub const fn native(id: NativeId) -> Value {
        Value::new(tag::NATIVE, id.0 as u64)
    }

    pub const fn module(id: ModuleId) -> Value {
        Value::new(tag::MODULE, id.0 as u64)
    }

    #[inline]
    pub const fn object(id: Id) -> Value {
        Value::new(tag::OBJECT, id.to_bits() as u64)
    }

    /// `None` if the text is too long, and so belongs on the heap.
    #[inline]
    pub fn short_str(text: &str) -> Option<Value> {
        Some(Value::from_packed(pack(text.as_bytes())?, text.len()))
    }

    /// A short string that is known when Waypoint is compiled.
    pub(crate) const fn name(text: &str) -> Value {
        assert!(text.len() <= SHORT_STR_BYTES_MAX);
        let mut bytes = [0; 16];
        bytes[0] = tag::SHORT_STR + text.len() as u8;
        bytes.split_at_mut(1).1.split_at_mut(text.len()).0.copy_from_slice(text.as_bytes());
        Value::of_short_str(u128::from_le_bytes(bytes))
    }

    /// The same value. A copy through this is made a word at a time, as values are written, for one
    /// wide read of two recent writes stalls the processor.
    #[inline(always)]
    pub fn by_words(self) -> Value {
        if self.is_unbound() { Value::UNBOUND } else { self }
    }

    /// A cheap hash of its bits, whose high bits are the good ones. Only for a cache.
    #[inline]
    pub fn scramble(self, seed: u64) -> u64 {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        (self.head.get() ^ self.payload.rotate_left(5) ^ seed).wrapping_mul(GOLDEN_RATIO)
    }

    /// [`Value::short_str`] for bytes, and `None` too unless they are ASCII.
    #[inline]
    pub fn short_if_ascii(bytes: &[u8]) -> Option<Value> {
        let packed = pack(bytes).filter(|packed| packed & u128::from_le_bytes([0x80; 16]) == 0)?;
        Some(Value::from_packed(packed, bytes.len()))
    }

    /// `self + tail`, if both are short strings and so is the result.
    #[inline]
    pub fn short_concatenation(self, tail: Value) -> Option<Value> {
        let head_bytes = self.as_short_bytes()?.len();
        let bytes = head_bytes + tail.as_short_bytes()?.len();
        let packed = |value: Value| u128::from_le_bytes(bytemuck::cast(value)) >> 8;
        let joined = || Value::from_packed(packed(self) | packed(tail) << (8 * head_bytes), bytes);
        (bytes <= SHORT_STR_BYTES_MAX).then(joined)
    }

    #[inline]
    fn from_packed(packed: u128, bytes: usize) -> Value {
        Value::of_short_str(packed << 8 | bytes as u128)
    }

    /// The first `length` of these bytes, if they are few enough and all ASCII. It is
    /// [`Value::short_str`] without a copy of variable length.
    #[inline]
    pub fn short_ascii(bytes: [u8; 16], length: usize) -> Option<Value> {
        if length > SHORT_STR_BYTES_MAX {
            return None;
        }
        // A mask is quicker to load than to compute.
        const MASKS: [[u8; 16]; 2] = [[0xff; 16], [0; 16]];
        let text = u128::from_le_bytes(bytes)
            & u128::from_le_bytes(*MASKS.as_flattened()[16 - length..].first_chunk()?);
        let is_ascii = text & u128::from_le_bytes([0x80; 16]) == 0;
        is_ascii.then(|| Value::from_packed(text, length))
    }

    #[inline]
    fn tag(self) -> u8 {
        u64::from_le(self.head.get()) as u8
    }

    #[inline]
    pub fn is_unbound(self) -> bool {
        self.tag() == tag::UNBOUND
    }

    #[inline]
    pub fn is_none(self) -> bool {
        self.tag() == tag::NONE
    }

    #[inline]
    pub fn is_short_str(self) -> bool {
        self.tag() >= tag::SHORT_STR
    }

    #[inline]
    pub fn is_short_ascii(self) -> bool {
        self.is_short_str() && (self.head.get() | self.payload) & u64::from_ne_bytes([0x80; 8]) == 0
    }

    /// `None`, a `bool`, a number or a string that is not on the heap.
    #[inline]
    pub fn is_immediate_data(self) -> bool {
        matches!(self.tag(), tag::NONE..=tag::FLOAT | tag::SHORT_STR..)
    }

    /// Only for an exact `int` that fits 64 bits: not for a `bool`.
    #[inline]
    pub fn as_int(self) -> Option<i64> {
        (self.tag() == tag::INT).then_some(self.payload as i64)
    }

    /// The number in a value that is known to be such an `int`.
    #[inline(always)]
    pub fn known_int(&mut self) -> &mut i64 {
        debug_assert_eq!(self.tag(), tag::INT);
        bytemuck::cast_mut(&mut self.payload)
    }

    #[inline]
    pub fn as_float(self) -> Option<f64> {
        (self.tag() == tag::FLOAT).then_some(f64::from_bits(self.payload))
    }

    #[inline]
    pub fn as_object(self) -> Option<Id> {
        (self.tag() == tag::OBJECT).then_some(Id::from_bits(self.payload as u32))
    }

    #[inline]
    pub fn as_type(self) -> Option<Type> {
        (self.tag() == tag::TYPE).then(|| Type::ALL[self.payload as usize])
    }

    #[inline]
    pub fn as_native(self) -> Option<NativeId> {
        (self.tag() == tag::NATIVE).then_some(NativeId(self.payload as u16))
    }

    /// The UTF-8 of a short string.
    #[inline]
    pub fn as_short_bytes(&self) -> Option<&[u8]> {
        let length = self.tag().checked_sub(tag::SHORT_STR)?;
        bytemuck::bytes_of(self).get(1..=usize::from(length))
    }

    /// An integer that orders as a short string does: its bytes, padded with zeros, then its tag,
    /// which grows with its length.
    #[inline]
    pub fn short_str_rank(self) -> Option<u128> {
        let bits = u128::from(u64::from_be(self.head.get())) << 64
            | u128::from(u64::from_be(self.payload));
        self.is_short_str().then_some(bits.rotate_left(8))
    }

    #[inline]
    pub fn as_short_str(&self) -> Option<&str> {
        std::str::from_utf8(self.as_short_bytes()?).ok()
    }

    #[inline(always)]
    pub fn unpack(&self) -> Unpacked<'_> {
        match self.tag() {
            tag::UNBOUND => Unpacked::Unbound,
            tag::EXHAUSTED => Unpacked::Exhausted,
            tag::NONE => Unpacked::None,
            tag::NOT_IMPLEMENTED => Unpacked::NotImplemented,
            tag::ELLIPSIS => Unpacked::Ellipsis,
            tag::BOOL => Unpacked::Bool(self.payload != 0),
            tag::INT => Unpacked::Int(self.payload as i64),
            tag::FLOAT => Unpacked::Float(f64::from_bits(self.payload)),
            tag::TYPE => Unpacked::Type(Type::ALL[self.payload as usize]),
            tag::NATIVE => Unpacked::Native(NativeId(self.payload as u16)),
            tag::MODULE => Unpacked::Module(ModuleId(self.payload as u32)),
            tag::OBJECT => Unpacked::Object(Id::from_bits(self.payload as u32)),
            _ => Unpacked::ShortStr(self.as_short_str().unwrap_or_default()),
        }
    }
}

/// The bytes of a short string as one little-endian number. Two loads that may overlap stay in
/// registers, where a copy of variable length would call `memcpy` and then stall on reading it back.
#[inline]
fn pack(bytes: &[u8]) -> Option<u128> {
    let (first, last, width): (u128, u128, usize) = match bytes.len() {
        0 => return Some(0),
        1 => return Some(bytes[0].into()),
        2..4 => {
            let load = |chunk: &[u8; 2]| u16::from_le_bytes(*chunk).into();
            (load(bytes.first_chunk()?), load(bytes.last_chunk()?), 2)
        }
        4..8 => {
            let load = |chunk: &[u8; 4]| u32::from_le_bytes(*chunk).into();
            (load(bytes.first_chunk()?), load(bytes.last_chunk()?), 4)
        }
        8..=SHORT_STR_BYTES_MAX => {
            let load = |chunk: &[u8; 8]| u64::from_le_bytes(*chunk).into();
            (load(bytes.first_chunk()?), load(bytes.last_chunk()?), 8)
        }
        _ => return None,
    };
    Some(first | last << (8 * (bytes.len() - width)))
}

impl std::fmt::Debug for Value {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.unpack().fmt(formatter)
    }
}
