//! What `str` and `bytes` have in common, so that each of their shared methods is written once.
//!
//! Both are bytes, and the methods work in byte offsets. A *unit* is a code point of a string, or
//! one byte of a `bytes` seen as the Latin-1 character with its value.

use std::ops::Range;

use super::unicode;
use crate::error::{Result, fault};
use crate::heap::{Heap, Object};
use crate::value::Value;

const SCANNED_BYTES_PER_FUEL: usize = 4;

/// A copy of some text that no longer borrows the heap, and so can be put on it.
pub enum Piece {
    Short(Value),
    Long(Object),
}

impl Piece {
    #[inline]
    pub fn store(self, heap: &mut Heap) -> Result<Value> {
        match self {
            Piece::Short(value) => Ok(value),
            Piece::Long(object) => heap.allocate(object),
        }
    }
}

pub trait Text: 'static {
    const IS_STR: bool;

    /// The contents of a value of this class or of a subclass. Anything else is a `TypeError`.
    fn of<'a>(heap: &'a Heap, value: &'a Value) -> Result<&'a Self>;
    /// From bytes that were put together from whole units.
    fn build(heap: &mut Heap, bytes: Vec<u8>) -> Result<Value>;
    fn raw(&self) -> &[u8];
    /// The range must lie on the boundaries of units.
    fn cut(&self, range: Range<usize>) -> &Self;
    fn piece(&self) -> Piece;
    /// Each unit, and the bytes that it takes up.
    fn units(&self) -> impl DoubleEndedIterator<Item = (Range<usize>, char)>;
    fn unit_count(&self) -> usize;
    fn is_space(unit: char) -> bool;
    fn is_line_break(unit: char) -> bool;
}

impl Text for str {
    const IS_STR: bool = true;

    #[inline]
    fn of<'a>(heap: &'a Heap, value: &'a Value) -> Result<&'a str> {
        heap.str(value)
    }

    #[inline]
    fn build(heap: &mut Heap, bytes: Vec<u8>) -> Result<Value> {
        if let Some(short) = Value::short_if_ascii(&bytes) {
            return Ok(short);
        }
        heap.new_str(String::from_utf8(bytes).map_err(|_| fault("a string is not UTF-8"))?)
    }

    #[inline]
    fn raw(&self) -> &[u8] {
        self.as_bytes()
    }

    #[inline]
    fn cut(&self, range: Range<usize>) -> &str {
        self.get(range).unwrap_or_default()
    }

    #[inline]
    fn piece(&self) -> Piece {
        match Value::short_str(self) {
            Some(short) => Piece::Short(short),
            None => Piece::Long(Object::long_str(self.to_owned())),
        }
    }

    #[inline]
    fn units(&self) -> impl DoubleEndedIterator<Item = (Range<usize>, char)> {
        self.char_indices().map(|(start, unit)| (start..start + unit.len_utf8(), unit))
    }

    #[inline]
    fn unit_count(&self) -> usize {
        self.chars().count()
    }

    #[inline]
    fn is_space(unit: char) -> bool {
        unicode::is_space(unit)
    }

    #[inline]
    fn is_line_break(unit: char) -> bool {
        unicode::is_line_break(unit)
    }
}

impl Text for [u8] {
    const IS_STR: bool = false;

    #[inline]
    fn of<'a>(heap: &'a Heap, value: &'a Value) -> Result<&'a [u8]> {
        heap.buffer(*value)
    }

    fn build(heap: &mut Heap, bytes: Vec<u8>) -> Result<Value> {
        heap.new_bytes(bytes)
    }

    #[inline]
    fn raw(&self) -> &[u8] {
        self
    }

    #[inline]
    fn cut(&self, range: Range<usize>) -> &[u8] {
        self.get(range).unwrap_or_default()
    }

    fn piece(&self) -> Piece {
        Piece::Long(Object::Bytes(self.to_vec().into()))
    }

    #[inline]
    fn units(&self) -> impl DoubleEndedIterator<Item = (Range<usize>, char)> {
        self.iter().enumerate().map(|(start, &byte)| (start..start + 1, char::from(byte)))
    }

    fn unit_count(&self) -> usize {
        self.len()
    }

    #[inline]
    fn is_space(unit: char) -> bool {
        matches!(unit, ' ' | '\t'..='\r')
    }

    #[inline]
    fn is_line_break(unit: char) -> bool {
        matches!(unit, '\n' | '\r')
    }
}

/// The bytes of a value of the class. A short string's need no check that they are UTF-8.
#[inline]
pub fn raw<'a, T: Text + ?Sized>(heap: &'a Heap, value: &'a Value) -> Result<&'a [u8]> {
    match value.as_short_bytes() {
        Some(bytes) if T::IS_STR => Ok(bytes),
        _ => Ok(T::of(heap, value)?.raw()),
    }
}

/// A part of a plain value. All of it is the value itself.
#[inline]
pub fn part<T: Text + ?Sized>(heap: &mut Heap, value: Value, range: Range<usize>) -> Result<Value> {
    let bytes = raw::<T>(heap, &value)?;
    if range.len() == bytes.len() {
        return Ok(value);
    }
    match bytes.get(range.clone()).filter(|_| T::IS_STR).and_then(Value::short_if_ascii) {
        Some(short) => Ok(short),
        None => T::of(heap, &value)?.cut(range).piece().store(heap),
    }
}

/// An empty buffer with room for so many bytes, if the budget has.
pub fn buffer(heap: &Heap, bytes: usize) -> Result<Vec<u8>> {
    heap.reserve(bytes)?;
    heap.charge_bytes(bytes)?;
    Ok(Vec::with_capacity(bytes))
}

/// Pays for looking at text one unit at a time, which is slower than copying it.
#[inline]
pub fn charge_units(heap: &Heap, bytes: usize) -> Result<()> {
    heap.charge(bytes / SCANNED_BYTES_PER_FUEL)
}

/// Lists a method that both classes have, and `bytearray` too.
macro_rules! shared_methods {
    ($($name:literal => $body:ident $(::<$parameter:tt>)?,)*) => {
        &[$(
            Native::method(concat!("str.", $name), $body::<str $(, $parameter)?>),
            Native::method(concat!("bytes.", $name), $body::<[u8] $(, $parameter)?>),
            Native::method(concat!("bytearray.", $name), |machine, args| {
                super::byte_array::like_bytes(machine, args, $body::<[u8] $(, $parameter)?>)
            }),
        )*]
    };
}
pub(super) use shared_methods;
