//! Making values, each in its one canonical form.

use std::borrow::Cow;

use bytes::Bytes;
use compact_str::CompactString;
use num_bigint::BigInt;
use num_traits::ToPrimitive;

use super::{Dict, Heap, Id, Instance, OBJECT_BYTES, Object, Region, VALUE_BYTES};
use crate::error::{Result, fault};
use crate::value::Value;

/// Below this, copying the left side of a concatenation is cheaper than sharing a buffer.
const SHARED_BUFFER_BYTES_MIN: usize = 256;

impl Object {
    /// For text that is too long for [`Value::short_str`].
    pub fn long_str(text: impl Into<CompactString>) -> Object {
        let text = text.into();
        let chars = if text.is_ascii() { text.len() } else { text.chars().count() };
        Object::Str { chars, text }
    }

    /// The budget counts only the length of a text, so a short one must not keep the buffer of the long
    /// one that it was made from.
    #[inline(always)]
    pub(super) fn without_spare_bytes(self) -> Object {
        let is_sparse = |length: usize, capacity: usize| capacity > 2 * length + OBJECT_BYTES;
        match self {
            Object::Str { text, chars } if is_sparse(text.len(), text.capacity()) => {
                Object::Str { text: text.as_str().into(), chars }
            }
            Object::Bytes(bytes) => Object::Bytes(match bytes.try_into_mut() {
                Ok(own) if is_sparse(own.len(), own.capacity()) => Bytes::copy_from_slice(&own),
                Ok(own) => own.freeze(),
                Err(shared) => shared,
            }),
            Object::ByteArray(mut array)
                if is_sparse(array.bytes.len(), array.bytes.capacity()) =>
            {
                array.bytes = array.bytes[..].into();
                Object::ByteArray(array)
            }
            object => object,
        }
    }
}

impl Heap {
    #[inline]
    pub fn new_str(&mut self, text: impl AsRef<str> + Into<CompactString>) -> Result<Value> {
        match Value::short_str(text.as_ref()) {
            Some(short) => Ok(short),
            None => self.allocate(Object::long_str(text)),
        }
    }

    pub fn new_int(&mut self, number: impl Into<BigInt>) -> Result<Value> {
        let number = number.into();
        match number.to_i64() {
            Some(small) => Ok(Value::int(small)),
            None => self.allocate(Object::BigInt(number)),
        }
    }

    /// For any float that may be a NaN.
    #[inline]
    pub fn new_float(&mut self, number: f64) -> Result<Value> {
        match number.is_nan() {
            true => self.allocate(Object::Nan { is_negative: number.is_sign_negative() }),
            false => Ok(Value::float(number)),
        }
    }

    /// The number in an exact `float`, a NaN included.
    pub fn float(&self, value: Value) -> Result<Option<f64>> {
        Ok(match self.view(&value)? {
            super::View::Float(number) => Some(number),
            _ => None,
        })
    }

    pub fn new_bytes(&mut self, bytes: impl Into<Bytes>) -> Result<Value> {
        self.allocate(Object::Bytes(bytes.into()))
    }

    pub fn new_list(&mut self, items: Vec<Value>) -> Result<Value> {
        self.allocate(Object::List(items))
    }

    #[inline(always)]
    pub fn new_tuple(&mut self, items: impl AsRef<[Value]> + Into<Box<[Value]>>) -> Result<Value> {
        if let [first, second] = *items.as_ref() {
            let (first, second) = (first.by_words(), second.by_words());
            self.grow(OBJECT_BYTES + 2 * VALUE_BYTES)?;
            return Ok(
                self.store_with(|| Object::Tuple(smallvec::SmallVec::from_buf([first, second])))
            );
        }
        self.allocate(Object::Tuple(items.into().into_vec().into()))
    }

    pub fn new_dict(&mut self) -> Result<Value> {
        self.allocate(Object::Dict(Dict::default()))
    }

    /// From `key value key value …`
    pub fn dict_of_pairs(&mut self, pairs: &[Value]) -> Result<Value> {
        let (pairs, _) = pairs.as_chunks();
        if let Some(record) = self.record_of_pairs(pairs)? {
            return Ok(record);
        }
        let dict = self.allocate(Object::Dict(Dict::with_capacity(pairs.len())))?;
        for &[key, value] in pairs {
            self.insert(dict, key, value)?;
        }
        Ok(dict)
    }

    pub fn new_instance(&mut self, class: Value, payload: Value) -> Result<Value> {
        let attributes = self.new_dict()?;
        self.grow(OBJECT_BYTES)?;
        Ok(self.store_with(|| Object::Instance(Instance { class, attributes, payload })))
    }

    /// The strings, one after another.
    pub fn join(&mut self, parts: &[Value]) -> Result<Value> {
        let empty = const { Value::name("") };
        if let Some(short) = parts.iter().copied().try_fold(empty, Value::short_concatenation) {
            return Ok(short);
        }
        let mut bytes = 0;
        for part in parts {
            bytes += self.str_bytes(part)?.len();
        }
        self.reserve(bytes)?;
        let mut text = Vec::with_capacity(bytes);
        for part in parts {
            text.extend_from_slice(self.str_bytes(part)?);
        }
        self.new_str(String::from_utf8(text).map_err(|_| fault("a string is not UTF-8"))?)
    }

    #[inline(always)]
    pub fn append(&mut self, list: Value, item: Value) -> Result<()> {
        self.grow(VALUE_BYTES)?;
        self.list_mut(list)?.push(item);
        Ok(())
    }

    /// The same if that makes no collection due. One item is too small to cost fuel.
    #[inline(always)]
    pub fn append_freely(&mut self, list: Value, item: Value) -> Option<()> {
        (self.used_bytes + VALUE_BYTES <= self.threshold_bytes).then_some(())?;
        let Object::List(items) = self.peek_mut(list)? else { return None };
        items.push(item.by_words());
        self.used_bytes += VALUE_BYTES;
        Some(())
    }

    /// `left + right` for two plain strings, in time proportional to `right` when `left` was itself
    /// the last thing to be appended to.
    pub fn concatenate(&mut self, left: Value, right: Value) -> Result<Value> {
        if let Some(short) = left.short_concatenation(right) {
            return Ok(short);
        }
        let head_bytes = match self.object(left)? {
            Some(Object::StrPrefix { bytes, .. }) => *bytes,
            _ => self.str_bytes(&left)?.len(),
        };
        let bytes = head_bytes + self.str_bytes(&right)?.len();
        self.reserve(bytes)?;
        if head_bytes < SHARED_BUFFER_BYTES_MIN {
            return self.join(&[left, right]);
        }
        // The tail may be in the very buffer that is about to grow.
        let tail = match right.as_short_str() {
            Some(short) => Cow::Borrowed(short),
            None => Cow::Owned(self.str(&right)?.to_owned()),
        };
        let chars = self.char_count(left)? + self.char_count(right)?;
        let buffer = self.buffer_that_ends_with(left)?;
        self.grow(OBJECT_BYTES + tail.len())?;
        if let Object::Str { text, chars: buffer_chars } = self.get_mut(buffer)? {
            text.push_str(&tail);
            *buffer_chars = chars;
        }
        Ok(self.store(Object::StrPrefix { buffer, bytes, chars }))
    }

    /// A hidden buffer that holds exactly this string: its own if it can, or else a new one.
    fn buffer_that_ends_with(&mut self, string: Value) -> Result<Id> {
        if let Some(&Object::StrPrefix { buffer, bytes, .. }) = self.object(string)?
            && buffer.region() == Region::Young
            && self.str(&Value::object(buffer))?.len() == bytes
        {
            return Ok(buffer);
        }
        let copy = Object::long_str(self.str(&string)?.to_owned());
        self.allocate(copy)?.as_object().ok_or_else(|| fault("a buffer is not an object"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_text_does_not_keep_a_long_buffer() {
        let mut heap = Heap::new(Default::default(), 1 << 20);
        heap.fuel = crate::heap::Fuel::new(1000);
        let buffer = || {
            let mut text = String::with_capacity(4096);
            text.push_str("a key of some size");
            text
        };
        for value in [heap.new_str(buffer()), heap.new_bytes(buffer())] {
            let capacity = match heap.object_mut(value.unwrap()).unwrap() {
                Some(Object::Str { text, .. }) => text.capacity(),
                Some(Object::Bytes(it)) => std::mem::take(it).try_into_mut().unwrap().capacity(),
                _ => unreachable!(),
            };
            assert!(capacity < 100);
        }
    }
}
