//! Writing an arena: first its roots, then the objects that they reach.
//!
//! Writing a reference gives its object a number, and so queues it. The trace is therefore
//! breadth-first, never recurses, and gives the items of a list consecutive numbers.

use std::cell::OnceCell;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::externals::stable_id;
use super::lengths::LengthTables;
use super::parts::{PART_BYTES, PartTable};
use super::shapes::ShapeTable;
use super::wire::Writer;
use super::{Externals, Names, Numbering, tag};
use crate::error::{Cause, Resource, Result};
use crate::heap::{GeneratorState, Heap, Id, Position, Region, Stored};
use crate::program::RoutineId;
use crate::value::{Unpacked, Value};

/// A shorter run saves too little to be worth its tag.
const RUN_LENGTH_MIN: usize = 3;
/// Room for the roots of a shallow stack, and for the lengths of a few new objects.
const SMALL_BUFFER_BYTES: usize = 128;

pub struct Encoder<'a> {
    /// The roots, except while [`Encoder::trace`] is writing objects.
    pub output: Writer,
    pub numbering: Numbering,
    /// Only for a module.
    pub externals: Option<Externals>,
    /// Only for a module: the modules that some objects belong to already, and which module this is.
    pub share: Option<(&'a HashMap<Id, u32>, u32)>,
    /// Every generator that was written.
    pub generators: Vec<(Id, GeneratorState)>,
    /// Only for a message: see [`Heap::is_sent_by_value`].
    pub copies_frozen_data: bool,
    /// Only for a message or a task: an exception goes without the generators that its traceback holds.
    pub leaves_frames: bool,
    /// Only for a message that reaches a frozen instance: the frozen data that the sender has changed.
    pub changed: OnceCell<HashSet<Id>>,
    /// Only for a message: the frozen instances that it only names.
    pub named_instances: HashSet<Id>,
    /// Only for a message: see [`Heap::parts_among`].
    pub named_parts: HashSet<Id>,
    /// Only for a message: see [`Heap::versions_of`].
    pub versions: HashMap<Id, u64>,
    /// Only for a whole machine: see [`crate::heap::Watched::dropped`].
    pub dropped_generator: Option<Position>,
    /// Only for a capture: the open streams whose copies are not to be watched, because their originals still are.
    pub staying_streams: HashSet<Id>,
    pub(super) heap: &'a Heap,
    pub(super) shapes: ShapeTable,
    /// The caller's header, then the objects.
    objects: Writer,
    header_bytes: usize,
    lengths: LengthTables,
    parts: PartTable,
    size_bytes: usize,
    size_bytes_max: usize,
    /// How many of the numbering's queue have been written.
    written: usize,
    keeps_restored: bool,
    keeps_parts: bool,
}

impl<'a> Encoder<'a> {
    /// Writes exactly what the roots reach, after whatever `header` holds.
    pub fn exact(heap: &'a Heap, header: Vec<u8>) -> Encoder<'a> {
        Encoder {
            output: Writer { bytes: Vec::with_capacity(SMALL_BUFFER_BYTES) },
            numbering: Numbering::default(),
            externals: None,
            share: None,
            generators: Vec::new(),
            copies_frozen_data: false,
            leaves_frames: false,
            changed: OnceCell::new(),
            named_instances: HashSet::default(),
            named_parts: HashSet::default(),
            versions: HashMap::default(),
            dropped_generator: None,
            staying_streams: HashSet::default(),
            heap,
            shapes: ShapeTable::default(),
            header_bytes: header.len(),
            objects: Writer { bytes: header },
            lengths: LengthTables::default(),
            parts: PartTable::default(),
            size_bytes: 0,
            size_bytes_max: usize::MAX,
            written: 0,
            keeps_restored: false,
            keeps_parts: false,
        }
    }

    /// The same objects, but large restored ones keep their checksums, so that the bytes also
    /// depend on where the machine has been.
    pub fn compacting(heap: &'a Heap, header: Vec<u8>) -> Encoder<'a> {
        let mut encoder = Encoder::exact(heap, header);
        encoder.keeps_parts = true;
        encoder.lengths.lengths.reserve(heap.restored().arena().count() + SMALL_BUFFER_BYTES);
        encoder
    }

    /// Keeps every restored object, reachable or not, under its old number, so that those that have
    /// not changed can be copied without a look. It runs out of memory at `size_bytes_max`.
    pub fn incremental(
        heap: &'a Heap,
        header: Vec<u8>,
        size_bytes_max: usize,
    ) -> Result<Encoder<'a>> {
        let arena = heap.restored().arena();
        let mut encoder = Encoder::compacting(heap, header);
        encoder.numbering = Numbering::keeping(arena.count());
        encoder.shapes = ShapeTable::inheriting(arena.shapes(heap.restored_context())?);
        (encoder.keeps_restored, encoder.size_bytes_max) = (true, size_bytes_max);
        Ok(encoder)
    }

    /// What the objects written so far count for against the memory budget.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Writes the objects that the roots so far reach. Call it again after writing more roots.
    pub fn trace(&mut self) -> Result<()> {
        std::mem::swap(&mut self.output, &mut self.objects);
        if std::mem::take(&mut self.keeps_restored) {
            self.keep_restored()?;
        }
        let mut written = self.written;
        while let Some(&id) = self.numbering.queue().get(written) {
            self.stored(id)?;
            written += 1;
        }
        self.written = written;
        std::mem::swap(&mut self.output, &mut self.objects);
        Ok(())
    }

    fn keep_restored(&mut self) -> Result<()> {
        let restored = self.heap.restored();
        self.size_bytes = restored.clean_bytes();
        let mut dirty: SmallVec<[Id; 16]> = restored.dirty().collect();
        dirty.sort_unstable();
        let mut next = 0;
        for id in dirty {
            self.copy(next..id.index())?;
            self.stored(id)?;
            next = id.index() + 1;
        }
        self.copy(next..restored.arena().count())
    }

    fn copy(&mut self, indices: Range<usize>) -> Result<()> {
        if indices.is_empty() {
            return Ok(());
        }
        let (lengths, bytes) = self.heap.restored().arena().run(indices)?;
        self.lengths.extend(lengths);
        self.copy_bytes(bytes)
    }

    /// Copies from among the restored objects.
    #[inline]
    fn copy_bytes(&mut self, mut bytes: Range<usize>) -> Result<()> {
        let arena = self.heap.restored().arena();
        if self.keeps_parts
            && bytes.len() > PART_BYTES
            && let Some(sealed) = arena.sealed(bytes.clone())
        {
            self.output.slice(arena.read(bytes.start..sealed.extent.start)?);
            let objects = &self.output.bytes[self.header_bytes..];
            self.parts.carry(objects, sealed.entries, sealed.bytes.len());
            self.output.slice(sealed.bytes);
            bytes.start = sealed.extent.end;
        }
        self.output.slice(arena.read(bytes)?);
        Ok(())
    }

    #[inline]
    fn stored(&mut self, id: Id) -> Result<()> {
        let start = self.output.bytes.len();
        match self.heap.stored(id)? {
            Stored::Leaf(leaf) => {
                self.account(leaf.size_bytes)?;
                self.copy_bytes(leaf.bytes)?;
            }
            Stored::Object(object) => {
                self.account(object.size_bytes())?;
                self.object(id, &object)?;
            }
        }
        let length = u32::try_from(self.output.bytes.len() - start);
        self.lengths.push(length.map_err(|_| Cause::Exhausted(Resource::Memory))? as usize);
        Ok(())
    }

    /// No encoding is longer than its object's size, so this bounds the output too.
    #[inline]
    fn account(&mut self, size_bytes: usize) -> Result<()> {
        self.size_bytes = self.size_bytes.saturating_add(size_bytes);
        if self.size_bytes > self.size_bytes_max {
            return Err(Cause::Exhausted(Resource::Memory).into());
        }
        self.heap.check_live(self.size_bytes)
    }

    /// The header and the whole arena, and the outside things that a module mentions.
    pub fn finish(mut self) -> (Vec<u8>, Option<Externals>) {
        let roots = std::mem::replace(&mut self.output, std::mem::take(&mut self.objects));
        let objects_bytes = self.output.bytes.len() - self.header_bytes;
        let parts = std::mem::take(&mut self.parts).finish(&self.output.bytes[self.header_bytes..]);
        let LengthTables { lengths, excesses } = std::mem::take(&mut self.lengths);
        for table in [&lengths, excesses.as_flattened(), parts.as_flattened()] {
            self.output.slice(table);
        }
        let shapes_start = self.output.bytes.len();
        for shape in std::mem::take(&mut self.shapes).into_shapes() {
            self.output.count(shape.len());
            self.values(&shape);
        }
        let shapes_bytes = self.output.bytes.len() - shapes_start;
        self.output.slice(&roots.bytes);
        let directory_start = self.output.bytes.len();
        let counts = [lengths.len(), excesses.len(), parts.len()];
        for field in
            [objects_bytes].into_iter().chain(counts).chain([shapes_bytes, self.size_bytes])
        {
            self.output.count(field);
        }
        self.output.byte((self.output.bytes.len() - directory_start) as u8);
        (self.output.bytes, self.externals)
    }

    #[inline]
    pub fn value(&mut self, value: Value) {
        if let Some(text) = value.as_short_bytes() {
            // Copying all sixteen bytes and taking some back beats a copy of variable length.
            let end = self.output.bytes.len() + 1 + text.len();
            let mut whole: [u8; 16] = bytemuck::cast(value);
            whole[0] = tag::SHORT_STR + text.len() as u8;
            self.output.slice(&whole);
            self.output.bytes.truncate(end);
        } else if let Some(number) = value.as_int() {
            self.int(number);
        } else if let Some(id) = self.local_id(value) {
            let number = self.numbering.number(id);
            self.tagged(tag::LOCAL, number);
        } else {
            self.rare_value(value);
        }
    }

    fn rare_value(&mut self, value: Value) {
        match value.unpack() {
            Unpacked::Unbound => self.output.byte(tag::UNBOUND),
            Unpacked::Exhausted => self.output.byte(tag::EXHAUSTED),
            Unpacked::None => self.output.byte(tag::NONE),
            Unpacked::NotImplemented => self.output.byte(tag::NOT_IMPLEMENTED),
            Unpacked::Ellipsis => self.output.byte(tag::ELLIPSIS),
            Unpacked::Bool(truth) => self.output.byte(if truth { tag::TRUE } else { tag::FALSE }),
            Unpacked::Float(number) => {
                match value.padding() {
                    0 => self.output.byte(tag::FLOAT),
                    zeros => self.output.slice(&[tag::PADDED_FLOAT, zeros]),
                }
                self.output.slice(&number.to_le_bytes());
            }
            Unpacked::Type(builtin) => self.tagged(tag::TYPE, builtin as u32),
            Unpacked::Native(native) => {
                self.output.byte(tag::NATIVE);
                self.output.slice(&stable_id(native).to_le_bytes());
            }
            Unpacked::Module(module) => {
                let number = self.external(|all| &mut all.modules, module.0);
                self.tagged(tag::MODULE, number);
            }
            Unpacked::Object(id) => {
                if self.copies_frozen_data && matches!(self.heap.instance(value), Ok(Some(_))) {
                    self.named_instances.insert(id);
                }
                let number = match &mut self.externals {
                    Some(externals) => externals.objects.position(id.to_bits()),
                    None => id.index() as u32,
                };
                self.tagged(tag::FROZEN, number);
            }
            Unpacked::Int(_) | Unpacked::ShortStr(_) => unreachable!("`value` writes these"),
        }
    }

    #[inline]
    fn int(&mut self, number: i64) {
        match u8::try_from(number).ok().and_then(|small| small.checked_add(tag::SMALL_INT)) {
            Some(tag) => self.output.byte(tag),
            None => {
                self.output.byte(tag::INT);
                self.output.signed(number);
            }
        }
    }

    #[inline]
    fn tagged(&mut self, tag: u8, number: u32) {
        self.output.byte(tag);
        self.output.unsigned(number.into());
    }

    pub fn routine(&mut self, routine: RoutineId) {
        let number = self.external(|all| &mut all.routines, routine.0);
        self.output.unsigned(number.into());
    }

    fn external(&mut self, names: fn(&mut Externals) -> &mut Names, number: u32) -> u32 {
        self.externals.as_mut().map_or(number, |externals| names(externals).position(number))
    }

    /// Values whose count the reader knows.
    pub(super) fn values(&mut self, values: &[Value]) {
        values.iter().for_each(|value| self.value(*value));
    }

    /// A count, then the values.
    pub fn sequence(&mut self, values: &[Value]) {
        self.output.count(values.len());
        self.values_in_runs(values);
    }

    /// A module has no runs, so that its bytes bound its size.
    pub(super) fn values_in_runs(&mut self, mut values: &[Value]) {
        if self.externals.is_some() {
            return self.values(values);
        }
        while let Some(first) = values.first() {
            let (number, length) = self.run_at_start(values);
            if length >= RUN_LENGTH_MIN {
                self.tagged(tag::RUN, number);
                self.output.count(length);
                values = &values[length..];
            } else {
                self.value(*first);
                values = &values[1..];
            }
        }
    }

    /// The number of the first value, and how many have the numbers from there up.
    #[inline]
    fn run_at_start(&mut self, values: &[Value]) -> (u32, usize) {
        let Some(id) = self.local_id(values[0]) else { return (0, 0) };
        let first = self.numbering.number(id);
        let mut length = self.numbering.kept_run(values).max(1);
        while let Some(id) = values.get(length).copied().and_then(|value| self.local_id(value))
            && self.numbering.number(id) as usize == first as usize + length
        {
            length += 1;
        }
        (first, length)
    }

    /// The address of an object that goes into the arena. A frozen one is usually only named.
    #[inline]
    pub(super) fn local_id(&self, value: Value) -> Option<Id> {
        let is_copied = |id: Id| {
            self.copies_frozen_data
                && self.heap.is_sent_by_value(id, &self.changed)
                && !self.named_parts.contains(&id)
        };
        let is_others = |id| self.share.is_some_and(|it| belongs_to_other(it, id));
        let is_local =
            |id: Id| if id.region() == Region::Frozen { is_copied(id) } else { !is_others(id) };
        value.as_object().filter(|id| is_local(*id))
    }
}

#[cold]
fn belongs_to_other((owners, module): (&HashMap<Id, u32>, u32), id: Id) -> bool {
    owners.get(&id).is_some_and(|owner| *owner != module)
}
