//! Encoded objects, any of which can be read alone.
//!
//! Opening an arena reads only the directory at its end and the tables of lengths and parts.
//! Everything else is checked when it is used, so what is never used costs nothing.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;

use super::lengths::{Excess, Lengths, Starts};
use super::parts::{Entry, Parts};
use super::shapes::Shape;
use super::wire::{Reader, cut_short};
use super::{Context, Decoder, kind};
use crate::error::{Result, fault};
use crate::heap::{Id, OBJECT_BYTES, Object, VALUE_BYTES};

#[derive(Default)]
pub struct Arena {
    bytes: Bytes,
    directory: Directory,
    starts: Starts,
    parts: Parts,
    shapes: OnceCell<Vec<Shape>>,
}

/// Where the sections are. The objects come first, and these follow in order.
#[derive(Default)]
struct Directory {
    lengths: Range<usize>,
    excesses: Range<usize>,
    parts: Range<usize>,
    shapes: Range<usize>,
    roots: Range<usize>,
    /// What the objects count for against the memory budget, by the arena's own account.
    size_bytes: usize,
}

/// An object that refers to nothing, and so needs no decoding to be traced or copied.
pub struct Leaf {
    /// Among the arena's objects.
    pub(super) bytes: Range<usize>,
    pub size_bytes: usize,
}

impl Directory {
    fn read(bytes: &[u8]) -> Result<Directory> {
        let (directory_bytes, rest) = bytes.split_last().ok_or_else(cut_short)?;
        let end = rest.len().checked_sub(usize::from(*directory_bytes)).ok_or_else(cut_short)?;
        let mut fields = Reader { rest: &rest[end..] };
        let mut at = fields.size()?;
        let mut section = |unit_bytes: usize| -> Result<Range<usize>> {
            let start = at;
            at = at.saturating_add(fields.size()?.saturating_mul(unit_bytes));
            Ok(start..at)
        };
        let (lengths, excesses) = (section(1)?, section(size_of::<Excess>())?);
        let (parts, shapes) = (section(size_of::<Entry>())?, section(1)?);
        let (roots, size_bytes) = (at..end, fields.size()?);
        fields.finish()?;
        if at > end || lengths.len() > Id::INDEX_MAX.min(size_bytes / OBJECT_BYTES) {
            return Err(fault("the directory does not match the bytes"));
        }
        Ok(Directory { lengths, excesses, parts, shapes, roots, size_bytes })
    }
}

impl Arena {
    pub fn open(bytes: Bytes) -> Result<Arena> {
        let mut arena = Arena { directory: Directory::read(&bytes)?, bytes, ..Arena::default() };
        arena.starts = arena.lengths().add_up(arena.objects().len())?;
        arena.parts = Parts::open(arena.part_entries(), arena.objects().len())?;
        Ok(arena)
    }

    /// How many of an arena's first bytes are under the checksums of its parts.
    pub fn parted_bytes(bytes: &[u8]) -> usize {
        let parted = Directory::read(bytes).ok().filter(|directory| !directory.parts.is_empty());
        parted.map_or(0, |directory| directory.lengths.start)
    }

    /// How many objects it has.
    #[inline]
    pub fn count(&self) -> usize {
        self.directory.lengths.len()
    }

    pub fn encoded_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.directory.size_bytes
    }

    /// A decoder at the start of the roots, whose meaning is up to the arena's owner.
    pub fn roots<'a>(&'a self, context: Context<'a>, room_bytes: usize) -> Decoder<'a> {
        Decoder::new(self, &self.bytes[self.directory.roots.clone()], context, room_bytes)
    }

    /// Decodes and checks one object, and takes its size from `room_bytes`, which it must fit.
    #[inline]
    pub fn decode(&self, index: usize, context: Context, room_bytes: &mut usize) -> Result<Object> {
        let mut decoder = Decoder::new(self, self.read(self.extent(index)?)?, context, *room_bytes);
        let object = decoder.object()?;
        decoder.input.finish()?;
        *room_bytes = room_bytes.checked_sub(object.size_bytes()).ok_or_else(oversized)?;
        Ok(object)
    }

    /// Decodes and checks every object, and that together they are as large as it says.
    pub fn decode_all(&self, context: Context, mut take: impl FnMut(Object)) -> Result<()> {
        let mut room_bytes = self.size_bytes();
        self.shapes(context)?;
        for index in 0..self.count() {
            take(self.decode(index, context, &mut room_bytes)?);
        }
        if room_bytes == 0 { Ok(()) } else { Err(fault("the objects are smaller than declared")) }
    }

    #[inline]
    pub fn leaf(&self, index: usize) -> Result<Option<Leaf>> {
        let bytes = self.extent(index)?;
        let contents_bytes = match *self.read(bytes.start..bytes.end.min(bytes.start + 1))? {
            [..=kind::LAST_LEAF] => bytes.len() - 1,
            [flat @ kind::FLAT_LIST..=u8::MAX] => {
                usize::from(flat & kind::FLAT_ITEMS_MAX) * VALUE_BYTES
            }
            _ => return Ok(None),
        };
        Ok(Some(Leaf { bytes, size_bytes: OBJECT_BYTES + contents_bytes }))
    }

    pub fn is_memory_view(&self, index: usize) -> bool {
        let first = |bytes: Range<usize>| self.read(bytes.start..bytes.end.min(bytes.start + 1));
        self.extent(index).and_then(first).is_ok_and(|it| *it == [kind::MEMORY_VIEW])
    }

    #[inline]
    fn extent(&self, index: usize) -> Result<Range<usize>> {
        self.lengths().extent(&self.starts, index).ok_or_else(no_such_object)
    }

    /// The lengths of consecutive objects, and where their bytes are.
    pub(super) fn run(&self, indices: Range<usize>) -> Result<(Lengths<'_>, Range<usize>)> {
        let all = self.lengths();
        let start = |index| all.start(&self.starts, index).ok_or_else(no_such_object);
        let (start, end) = (start(indices.start)?, start(indices.end)?);
        let excesses = &all.excesses[start.excesses..end.excesses];
        Ok((Lengths { lengths: &all.lengths[indices], excesses }, start.bytes..end.bytes))
    }

    /// Some of the objects' bytes, checked against accidents.
    #[inline]
    pub(super) fn read(&self, bytes: Range<usize>) -> Result<&[u8]> {
        self.parts.check(self.objects(), bytes.clone())?;
        Ok(&self.objects()[bytes])
    }

    /// The whole parts within some of the objects' bytes, if there are any.
    pub(super) fn sealed(&self, bytes: Range<usize>) -> Option<Sealed<'_>> {
        let (parts, extent) = self.parts.within(bytes)?;
        let (entries, bytes) = (&self.part_entries()[parts], &self.objects()[extent.clone()]);
        Some(Sealed { extent, entries, bytes })
    }

    #[inline]
    fn objects(&self) -> &[u8] {
        &self.bytes[..self.directory.lengths.start]
    }

    #[inline]
    fn lengths(&self) -> Lengths<'_> {
        let excesses = self.bytes[self.directory.excesses.clone()].as_chunks().0;
        Lengths { lengths: &self.bytes[self.directory.lengths.clone()], excesses }
    }

    fn part_entries(&self) -> &[Entry] {
        self.bytes[self.directory.parts.clone()].as_chunks().0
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
        let encoded = &self.bytes[self.directory.shapes.clone()];
        let shapes = Decoder::new(self, encoded, context, 0).shapes()?;
        Ok(self.shapes.get_or_init(|| shapes))
    }
}

/// Bytes that have not been checked, and so may only be passed on with their checksums.
pub(super) struct Sealed<'a> {
    pub extent: Range<usize>,
    pub entries: &'a [Entry],
    pub bytes: &'a [u8],
}

#[cold]
fn no_such_object() -> crate::error::Interrupt {
    fault("there is no such object")
}

#[cold]
pub(super) fn oversized() -> crate::error::Interrupt {
    fault("the objects are larger than declared")
}
