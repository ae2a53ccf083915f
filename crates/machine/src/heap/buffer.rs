//! Reading and changing *buffers*: `bytes`, `bytearray`, and the views of them.
//!
//! If `exports.rs` has missed a view, and so let its `bytearray` be resized, any later use of that view, or a resize that finds it, is `Unsupported`.

use std::borrow::Cow;

use bytes::Buf;

use super::{ByteArray, Heap, MemoryView, Object, View};
use crate::error::{Result, fault, raise, type_error, unsupported, value_error};
use crate::types::Type;
use crate::value::Value;

/// A smaller `bytearray` leaves its growth to its own type.
const LARGE_BYTES_MIN: usize = 16 << 20;

/// Gives a large `bytearray` a capacity that is a power of two, as the default budget is. One that merely doubled could
/// move once more just short of the budget, and the allocator keeps the pages of each old copy for a while.
fn make_room(bytes: &mut bytes::BytesMut, length: usize) {
    if length >= LARGE_BYTES_MIN && !bytes.try_reclaim(length.saturating_sub(bytes.len())) {
        // One that serves as a queue has dropped its front, and must not move again for each new item.
        let slack = if bytes.capacity().is_power_of_two() { 0 } else { length / 8 };
        let mut larger =
            bytes::BytesMut::with_capacity(length.next_power_of_two().max(length + slack));
        larger.extend_from_slice(bytes);
        *bytes = larger;
    }
}

impl MemoryView {
    pub fn item_bytes(&self) -> usize {
        crate::library::number::packed::native_size(self.format).unwrap_or(1)
    }

    pub fn total_bytes(&self) -> usize {
        self.count as usize * self.item_bytes()
    }

    pub fn is_contiguous(&self) -> bool {
        self.count == 1 || self.stride == self.item_bytes() as i64
    }

    /// Where an item is in the owner. The view must have passed [`Heap::viewed_bytes`].
    pub fn item_range(&self, index: usize) -> std::ops::Range<usize> {
        let start = (self.start + index as i64 * self.stride) as usize;
        start..start + self.item_bytes()
    }

    /// The same for all the items of a contiguous view.
    pub fn range(&self) -> std::ops::Range<usize> {
        let start = if self.count == 0 { 0 } else { self.start as usize };
        start..start + self.total_bytes()
    }
}

impl Heap {
    /// Whether a plain value is a `bytearray`.
    #[inline]
    pub fn is_byte_array(&self, value: Value) -> bool {
        matches!(self.peek(value), Some(Object::ByteArray(_)))
    }

    pub fn new_byte_array(&mut self, bytes: Vec<u8>) -> Result<Value> {
        let bytes = bytes::Bytes::from(bytes).into();
        self.allocate(Object::ByteArray(ByteArray { bytes, version: 0 }))
    }

    pub fn byte_array_mut(&mut self, value: Value) -> Result<&mut ByteArray> {
        match self.object_mut(value)? {
            Some(Object::ByteArray(array)) => Ok(array),
            _ => Err(type_error("expected a bytearray")),
        }
    }

    /// Replaces a range of a plain `bytearray`, in time proportional to `new` if it is at either end.
    pub fn splice_bytes(
        &mut self,
        array: Value,
        range: std::ops::Range<usize>,
        new: &[u8],
        stack: &[Value],
    ) -> Result<()> {
        if new.len() != range.len() {
            self.check_resizable(array, stack)?;
        }
        let length = self.byte_array_mut(array)?.bytes.len();
        let shrinks_at_front = range.start == 0 && new.len() <= range.len();
        let moves_tail = new.len() != range.len() && !shrinks_at_front;
        self.charge_bytes(new.len() + if moves_tail { length - range.end } else { 0 })?;
        self.reserve(length - range.len() + new.len())?;
        self.grow(new.len().saturating_sub(range.len()))?;
        let ByteArray { bytes, version } = self.byte_array_mut(array)?;
        if shrinks_at_front {
            bytes.advance(range.len() - new.len());
        } else if moves_tail {
            let resized = length - range.len() + new.len();
            make_room(bytes, resized);
            bytes.resize(resized.max(length), 0);
            bytes.copy_within(range.end..length, range.start + new.len());
            bytes.truncate(resized);
        }
        bytes[range.start..][..new.len()].copy_from_slice(new);
        *version = version.wrapping_add(u32::from(new.len() != range.len()));
        Ok(())
    }

    /// The plain `bytes` or `bytearray` that holds an object's contents, and the format of its items.
    /// An `array.array` has both as attributes.
    pub fn storage_of(&self, owner: Value) -> Result<Option<(Value, u8)>> {
        let plain = self.plain(owner)?;
        let array = match self.view(&plain)? {
            View::Bytes(_) => return Ok(Some((plain, b'B'))),
            View::Instance(it)
                if self.inherited(it.class, const { Value::name("__exports__") })?.is_some() =>
            {
                self.dict(it.attributes)?
            }
            _ => return Ok(None),
        };
        let bytes = self.lookup_bits(array, const { Value::name("_bytes") });
        let code = self.lookup_bits(array, const { Value::name("_code") });
        let code = code.and_then(|code| code.as_short_bytes()?.first().copied());
        Ok(bytes.filter(|bytes| self.is_byte_array(*bytes)).zip(code))
    }

    /// All the bytes of an object that can own a view, and their version.
    pub fn owned_bytes(&self, owner: Value) -> Result<Option<(&[u8], u32)>> {
        let Some((storage, _)) = self.storage_of(owner)? else { return Ok(None) };
        Ok(match self.object(storage)? {
            Some(Object::Bytes(bytes)) => Some((bytes, 0)),
            Some(Object::ByteArray(array)) => Some((&array.bytes, array.version)),
            _ => None,
        })
    }

    /// All the bytes of a view's owner, once it is certain that every item of the view lies within them.
    pub fn viewed_bytes(&self, view: &MemoryView) -> Result<&[u8]> {
        if view.owner.is_none() {
            return Err(value_error("operation forbidden on released memoryview object"));
        }
        let malformed = || fault("a view does not fit what it views");
        let (bytes, version) = self.owned_bytes(view.owner)?.ok_or_else(malformed)?;
        if version != view.version {
            return Err(unsupported("resizing a buffer while a `memoryview` of it is in use"));
        }
        let room = bytes.len() as i128 - view.item_bytes() as i128;
        let fits = |index: u32| {
            (0..=room)
                .contains(&(i128::from(view.start) + i128::from(index) * i128::from(view.stride)))
        };
        let is_inside = view.count == 0 || (fits(0) && fits(view.count - 1));
        let is_bounded = view.total_bytes() <= bytes.len();
        if is_inside && is_bounded { Ok(bytes) } else { Err(malformed()) }
    }

    /// The contents of a *bytes-like object*, or `None` for any other value.
    #[inline]
    pub fn bytes_like(&self, value: Value) -> Result<Option<&[u8]>> {
        match self.object(value)? {
            Some(Object::Bytes(bytes)) => Ok(Some(bytes)),
            Some(Object::MemoryView(view)) => match self.viewed_bytes(view)? {
                bytes if view.is_contiguous() => Ok(Some(&bytes[view.range()])),
                _ => Err(raise(
                    Type::BufferError,
                    "memoryview: underlying buffer is not C-contiguous",
                )),
            },
            _ => Ok(self.owned_bytes(value)?.map(|(bytes, _)| bytes)),
        }
    }

    /// The same, where anything else is a `TypeError`.
    #[inline]
    pub fn buffer(&self, value: Value) -> Result<&[u8]> {
        self.bytes_like(value)?.ok_or_else(|| {
            type_error(format!("a bytes-like object is required, not '{}'", self.type_name(value)))
        })
    }

    /// [`Heap::bytes_like`], but the items of a view need not be contiguous.
    pub fn gathered_bytes(&self, value: Value) -> Result<Option<Cow<'_, [u8]>>> {
        match self.object(value)? {
            Some(Object::MemoryView(view)) if !view.is_contiguous() => {
                let bytes = self.viewed_bytes(view)?;
                self.charge(view.count as usize)?;
                let items =
                    (0..view.count as usize).flat_map(|index| &bytes[view.item_range(index)]);
                Ok(Some(items.copied().collect()))
            }
            _ => Ok(self.bytes_like(value)?.map(Cow::Borrowed)),
        }
    }

    /// A copy of [`Heap::gathered_bytes`], paid for.
    pub fn copy_of_bytes(&self, value: Value) -> Result<Option<Vec<u8>>> {
        let Some(bytes) = self.gathered_bytes(value)? else { return Ok(None) };
        self.reserve(bytes.len())?;
        self.charge_bytes(bytes.len())?;
        Ok(Some(bytes.into_owned()))
    }
}
