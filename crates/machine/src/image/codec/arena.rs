//! Encoded objects, any of which can be read alone.
//!
//! Opening an arena reads only the directory at its end. Everything else is checked when it is
//! used, so what is never used costs nothing.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;

use super::shapes::Shape;
use super::wire::{Reader, cut_short};
use super::{Context, Decoder, kind};
use crate::error::{Result, fault};
use crate::heap::{Id, OBJECT_BYTES, Object};

/// Where an object ends: a little-endian offset from the start of the first.
pub type End = [u8; 4];

/// Its sections are, in order: objects, their ends, shapes, roots.
#[derive(Default)]
pub struct Arena {
    bytes: Bytes,
    ends_start: usize,
    shapes_start: usize,
    roots: Range<usize>,
    /// What its objects count for against the memory budget, by its own account.
    size_bytes: usize,
    shapes: OnceCell<Vec<Shape>>,
}

impl Arena {
    pub fn open(bytes: Bytes) -> Result<Arena> {
        let (directory_bytes, rest) = bytes.split_last().ok_or_else(cut_short)?;
        let end = rest.len().checked_sub(usize::from(*directory_bytes)).ok_or_else(cut_short)?;
        let mut directory = Reader { rest: &rest[end..] };
        let ends_start = directory.size()?;
        let count = directory.size()?;
        let shapes_start = ends_start.saturating_add(count.saturating_mul(size_of::<End>()));
        let roots = shapes_start.saturating_add(directory.size()?)..end;
        let size_bytes = directory.size()?;
        directory.finish()?;
        if roots.start > end || count > Id::INDEX_MAX || count > size_bytes / OBJECT_BYTES {
            return Err(fault("the directory does not match the bytes"));
        }
        Ok(Arena { bytes, ends_start, shapes_start, roots, size_bytes, shapes: OnceCell::new() })
    }

    /// How many objects it has.
    #[inline]
    pub fn count(&self) -> usize {
        (self.shapes_start - self.ends_start) / size_of::<End>()
    }

    pub fn encoded_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// A decoder at the start of the roots, whose meaning is up to the arena's owner.
    pub fn roots<'a>(&'a self, context: Context<'a>, room_bytes: usize) -> Decoder<'a> {
        Decoder::new(self, &self.bytes[self.roots.clone()], context, room_bytes)
    }

    /// Decodes and checks one object, and takes its size from `room_bytes`, which it must fit.
    #[inline]
    pub fn decode(&self, index: usize, context: Context, room_bytes: &mut usize) -> Result<Object> {
        let mut decoder = Decoder::new(self, self.encoding(index)?, context, *room_bytes);
        let object = decoder.object()?;
        decoder.input.finish()?;
        *room_bytes = room_bytes.checked_sub(object.size_bytes()).ok_or_else(oversized)?;
        Ok(object)
    }

    /// Decodes and checks every object, and that together they are as large as it says.
    pub fn decode_all(&self, context: Context, mut take: impl FnMut(Object)) -> Result<()> {
        let mut room_bytes = self.size_bytes;
        self.shapes(context)?;
        for index in 0..self.count() {
            take(self.decode(index, context, &mut room_bytes)?);
        }
        if room_bytes == 0 { Ok(()) } else { Err(fault("the objects are smaller than declared")) }
    }

    /// The encoding and the size of an object that refers to nothing, and so needs no decoding to
    /// be traced or copied.
    #[inline]
    pub fn leaf(&self, index: usize) -> Result<Option<(&[u8], usize)>> {
        let encoding = self.encoding(index)?;
        let is_leaf = encoding.first().is_some_and(|kind| *kind <= kind::LAST_LEAF);
        Ok(is_leaf.then(|| (encoding, OBJECT_BYTES + encoding.len() - 1)))
    }

    #[inline]
    fn encoding(&self, index: usize) -> Result<&[u8]> {
        Ok(self.run(index..index + 1)?.bytes)
    }

    /// Consecutive objects as they are. Only the run's two ends are checked.
    #[inline]
    pub(super) fn run(&self, indices: Range<usize>) -> Result<Run<'_>> {
        let (all_ends, _) = self.bytes[self.ends_start..self.shapes_start].as_chunks();
        let ends = all_ends.get(indices.clone()).ok_or_else(|| fault("there is no such object"))?;
        let start = all_ends[..indices.start].last().map_or(0, |end| u32::from_le_bytes(*end));
        let end = ends.last().map_or(start, |end| u32::from_le_bytes(*end));
        let bytes = self.bytes[..self.ends_start].get(start as usize..end as usize);
        Ok(Run { start, ends, bytes: bytes.ok_or_else(|| fault("an object is out of place"))? })
    }

    /// A part of the arena that shares its buffer.
    pub(super) fn share(&self, part: &[u8]) -> Bytes {
        self.bytes.slice_ref(part)
    }

    #[inline]
    pub(super) fn shapes(&self, context: Context) -> Result<&[Shape]> {
        if let Some(shapes) = self.shapes.get() {
            return Ok(shapes);
        }
        let encoded = &self.bytes[self.shapes_start..self.roots.start];
        let shapes = Decoder::new(self, encoded, context, 0).shapes()?;
        Ok(self.shapes.get_or_init(|| shapes))
    }
}

pub(super) struct Run<'a> {
    pub start: u32,
    pub ends: &'a [End],
    pub bytes: &'a [u8],
}

#[cold]
pub(super) fn oversized() -> crate::error::Interrupt {
    fault("the objects are larger than declared")
}
