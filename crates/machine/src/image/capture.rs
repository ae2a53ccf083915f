//! Capturing part of a machine: the frames above a boundary, or one value.
//!
//! A capture is an exact save from fewer roots. It copies all that it reaches, and changes nothing
//! but the fuel, because a hop can still be refused. It reports which objects go by move, and the
//! caller entombs them once they have really left.
//!
//! An image and a task also hold the agent's module state. That is always copied: an object moves only
//! if the frames or the task reach it without going through the module state.

use bytes::Bytes;
use foldhash::HashSet;

use super::codec::Decoder;
use super::header::{self, Magic};
use super::restore::{read_identities, read_marks};
use super::{Context, Encoder, Locals};
use crate::bytecode::Origin;
use crate::error::{Result, fault, type_error};
use crate::heap::{GeneratorState, Id, VALUE_BYTES, Watch};
use crate::machine::Machine;
use crate::stack::{Frame, Role};
use crate::value::Value;

/// Room for a typical message.
const ARENA_BYTES_GUESS: usize = 128;

pub struct Captured {
    pub bytes: Bytes,
    /// The objects that it holds and that go by move: marked ones, and generators under way.
    pub moved: Vec<Id>,
    /// The open streams that nothing here goes on holding. Their copies are closed in their place.
    pub handed_over: HashSet<Id>,
}

impl Machine {
    /// An image of the frames from `first_frame` up, which must be a boundary.
    pub(crate) fn capture_frames(&self, first_frame: usize) -> Result<Captured> {
        let frames = self.frames.get(first_frame..).unwrap_or_default();
        let bottom = frames.first().filter(|frame| frame.role == Role::Boundary);
        bottom.ok_or_else(|| fault("a capture starts at no boundary"))?;
        let (encoder, reached) = self.trace_image(first_frame, || self.encoder(Magic::Image))?;
        let generators = frames.iter().filter(|frame| frame.role == Role::Generator);
        let anchors = generators.map(|frame| self.stack[frame.base as usize - 1]);
        self.finish_capture(encoder, reached, &anchors.filter_map(Value::as_object).collect())
    }

    /// A parcel that holds a message, a call or a result. Its receiver has other module state, so it
    /// holds copies of the top-level data that the value reaches.
    pub(crate) fn capture_value(&self, value: Value) -> Result<Captured> {
        let trace = |named_parts| {
            let mut encoder = self.encoder(Magic::Parcel);
            (encoder.copies_frozen_data, encoder.leaves_frames) = (true, true);
            encoder.named_parts = named_parts;
            encoder.value(value);
            encoder.trace().map(|()| encoder)
        };
        let mut encoder = trace(HashSet::default())?;
        let parts = self.heap.parts_among(encoder.numbering.queue(), &encoder.named_instances)?;
        if !parts.is_empty() {
            encoder = trace(parts)?;
        }
        if let Some(mark) = self.heap.mark_for_nans_among(encoder.numbering.queue()) {
            encoder.numbering.number(mark);
        }
        let reached = self.finish_parcel(&mut encoder, &[])?;
        self.heap.charge(encoder.changed.get().map_or(0, |changed| changed.len()))?;
        self.finish_capture(encoder, reached, &HashSet::default())
    }

    /// A parcel that holds the task of a new agent, and the module state that it starts with.
    pub(crate) fn capture_task(&self, task: Value) -> Result<Captured> {
        let mut encoder = self.encoder(Magic::Parcel);
        encoder.leaves_frames = true;
        encoder.value(task);
        let reached = self.finish_parcel(&mut encoder, &self.heap.changes_as_values())?;
        self.finish_capture(encoder, reached, &HashSet::default())
    }

    /// Completes a parcel whose roots have been written. Returns how many objects they reach without
    /// going through the module state.
    fn finish_parcel(&self, encoder: &mut Encoder, changes: &[Value]) -> Result<u32> {
        encoder.trace()?;
        if encoder.copies_frozen_data
            && (encoder.changed.get().is_some() || !self.heap.identities.borrow().names.is_empty())
        {
            encoder.versions = self.heap.versions_of(encoder.numbering.queue())?;
        }
        self.write_marks(encoder);
        let (reached, end) = (encoder.numbering.count(), encoder.output.bytes.len());
        encoder.sequence(changes);
        encoder.trace()?;
        self.write_marks(encoder);
        let identities_start = encoder.output.bytes.len();
        if encoder.leaves_frames {
            self.note_staying_streams(encoder, self.frames.len(), reached)?;
        }
        self.write_identities(encoder);
        if changes.is_empty() && encoder.output.bytes.len() == identities_start {
            encoder.output.bytes.truncate(end);
        }
        Ok(reached)
    }

    /// A parcel of several values and the module state, for a report. Nothing moves, and fuel cannot
    /// stop it. It fails beyond twice the memory budget, which strings that share one buffer can reach
    /// long before a collection notices.
    pub(crate) fn capture_values_unmetered(&mut self, values: &[Value]) -> Result<Bytes> {
        let limit_bytes = self.heap.limit_bytes;
        self.heap.limit_bytes = limit_bytes.saturating_mul(2);
        let mut encoder = self.encoder(Magic::Parcel);
        encoder.sequence(values);
        let parcel = self
            .finish_parcel(&mut encoder, &self.heap.changes_as_values())
            .map(|_| header::seal(encoder.finish().0));
        self.heap.limit_bytes = limit_bytes;
        parcel
    }

    /// A copy of the value in a parcel, paid for in memory and fuel, and the objects that it consists of.
    pub(crate) fn unpack_objects(&mut self, parcel: &Bytes) -> Result<(Value, Vec<Id>)> {
        match self.unpack_with(parcel, |roots| roots.value())? {
            (value, changes, ids) if changes.is_empty() => {
                self.heap.take_mark_for_nans(&ids).map(|()| (value, ids))
            }
            _ => Err(fault("a message holds module state")),
        }
    }

    #[cfg(test)]
    pub(super) fn unpack_message(&mut self, parcel: &Bytes) -> Result<Value> {
        self.unpack_objects(parcel).map(|(value, _)| value)
    }

    /// The same for what [`Machine::capture_task`] gave. This machine takes on its module state.
    pub(crate) fn unpack_task(&mut self, parcel: &Bytes) -> Result<Value> {
        let (task, changes, _) = self.unpack_with(parcel, |roots| roots.value())?;
        self.heap.adopt_changes(&changes)?;
        self.read_recursion_limit();
        Ok(task)
    }

    /// The same for what [`Machine::capture_values_unmetered`] gave.
    pub(crate) fn unpack_values(&mut self, parcel: &Bytes) -> Result<Vec<Value>> {
        let (values, changes, _) = self.unpack_with(parcel, |roots| roots.sequence())?;
        self.heap.adopt_changes(&changes).map(|()| values)
    }

    /// Returns the parcel's roots, its module state and the addresses of its objects.
    fn unpack_with<T>(
        &mut self,
        parcel: &Bytes,
        read: impl FnOnce(&mut Decoder) -> Result<T>,
    ) -> Result<(T, Vec<Value>, Vec<Id>)> {
        let arena = header::open(Magic::Parcel, self.program(), parcel)
            .map_err(|error| fault(format!("a parcel cannot be opened: {error}")))?;
        let ids = self.heap.admit(&arena)?;
        let context = Context { locals: Locals::Listed(&ids), ..self.heap.restored_context() };
        // Each value takes at least one byte of the parcel.
        let mut roots = arena.roots(context, parcel.len().saturating_mul(VALUE_BYTES));
        let (value, mut marks) = (read(&mut roots)?, read_marks(&mut roots)?);
        let mut changes = Vec::new();
        if !roots.input.rest.is_empty() {
            (changes, marks) = (roots.sequence()?, read_marks(&mut roots)?);
        }
        let identities = read_identities(&mut roots)?;
        roots.input.finish()?;
        let own = self.heap.identities.get_mut();
        own.of_objects.extend(identities.of_objects);
        own.names.extend(identities.names);
        own.originals.extend(identities.originals);
        own.versions.forks.extend(identities.versions.forks);
        own.versions.stamped.extend(identities.versions.stamped);
        // A copy may be of a class that is about to be replaced, or of module state, which its receiver may drop half way.
        let mut moved = Vec::from_iter(identities.generators.all());
        moved.retain(|(id, watch)| {
            if changes.is_empty() { !own.names.contains_key(id) } else { **watch == Watch::Loose }
        });
        moved.sort_unstable();
        moved.into_iter().for_each(|(id, watch)| own.generators.insert(*id, *watch));
        own.last_id = own.last_id.max(identities.last_id);
        self.heap.forget_proof();
        self.heap.marked_to_move.extend(marks);
        Ok((value, changes, ids))
    }

    fn encoder(&self, magic: Magic) -> Encoder<'_> {
        Encoder::exact(&self.heap, header::begin(magic, self.program(), ARENA_BYTES_GUESS))
    }

    /// Only the first `reached` objects can move. `running` has the generators whose frames were
    /// captured, which move even if a top level made them.
    fn finish_capture(
        &self,
        encoder: Encoder,
        reached: u32,
        running: &HashSet<Id>,
    ) -> Result<Captured> {
        self.heap.charge_bytes(encoder.size_bytes())?;
        let is_reached =
            |id: &Id| encoder.numbering.get(*id).is_some_and(|number| number < reached);
        let marked = self.marked_among(&encoder).into_iter().filter(is_reached);
        let mut moved: Vec<Id> = marked.chain(running.iter().copied()).collect();
        for (id, state) in encoder.generators.iter().filter(|(id, _)| is_reached(id)) {
            match state {
                GeneratorState::Running if !running.contains(id) => {
                    return Err(type_error(
                        "a generator that is running outside the boundary cannot be taken along",
                    ));
                }
                // Only one that a top level made has a name.
                GeneratorState::Suspended if self.heap.named(*id).is_none() => moved.push(*id),
                _ => {}
            }
        }
        moved.sort_unstable();
        moved.dedup();
        let handed_over = &self.streams_written_by(&encoder) - &encoder.staying_streams;
        Ok(Captured { bytes: header::seal(encoder.finish().0), moved, handed_over })
    }

    fn streams_written_by(&self, encoder: &Encoder) -> HashSet<Id> {
        let identities = self.heap.identities.borrow();
        let written =
            identities.generators.all().keys().filter(|id| encoder.numbering.get(**id).is_some());
        written.copied().filter(|id| self.heap.is_open_stream(*id)).collect()
    }

    /// Closing a stream has effects, so only one of it and its copy is closed when it is dropped. That is the original if
    /// the module state holds it, or any of the first `count` frames but those that are only passing it on.
    pub(super) fn note_staying_streams(
        &self,
        encoder: &mut Encoder,
        count: usize,
        reached: u32,
    ) -> Result<()> {
        let written = self.streams_written_by(encoder);
        if written.is_empty() {
            return Ok(());
        }
        let program = self.program();
        let stays = |frame: &Frame| {
            program.module_of(frame.routine).origin != Origin::Library
                || program.routine(frame.routine).code.name == "_serve"
        };
        let passing = self.frames[..count].iter().rposition(stays).map_or(0, |at| at + 1);
        let end = self.frames.get(passing).map_or(self.stack.len(), |it| it.base as usize);
        let mut handed_over = written.clone();
        self.heap.charge(self.heap.remove_reached(&mut handed_over, &self.stack[..end])?)?;
        // Whoever holds an object that moves keeps only its tombstone.
        let (mut inside_moved, moved) = (HashSet::default(), self.marked_among(encoder));
        let generators =
            encoder.generators.iter().filter(|(_, it)| *it == GeneratorState::Suspended);
        let serving = self.frames[passing..count]
            .last()
            .filter(|it| program.routine(it.routine).code.name == "ref");
        let served = serving.and_then(|it| self.stack.get(it.base as usize)?.as_object());
        let moved =
            Vec::from_iter(moved.into_iter().chain(generators.map(|(id, _)| *id)).chain(served));
        let is_reached =
            |id: &Id| encoder.numbering.get(*id).is_some_and(|number| number < reached);
        self.heap.parts_first(moved.into_iter().filter(is_reached), &mut inside_moved, |id| {
            is_reached(&id)
        })?;
        encoder.staying_streams = &(&written - &handed_over) - &inside_moved;
        Ok(())
    }

    /// For when what was captured has really left.
    pub(crate) fn let_go_of(&mut self, captured: &Captured) {
        self.heap.entomb(&captured.moved);
        self.heap.identities.get_mut().generators.remove_all(&captured.handed_over);
    }
}
