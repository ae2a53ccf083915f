//! Capturing part of a machine: the frames above a boundary, or one value.
//!
//! A capture is an exact save from fewer roots. It copies all that it reaches, and changes nothing
//! but the fuel, because a hop can still be refused. It reports which objects go by move, and the
//! caller entombs them once they have really left.

use bytes::Bytes;
use foldhash::HashSet;

use super::codec::Decoder;
use super::header::{self, Magic};
use super::restore::read_marks;
use super::save::Continuation;
use super::{Context, Encoder, Locals};
use crate::error::{Result, fault, type_error};
use crate::heap::{GeneratorState, Id, VALUE_BYTES};
use crate::machine::Machine;
use crate::stack::Role;
use crate::value::Value;

/// Room for a typical message.
const ARENA_BYTES_GUESS: usize = 128;

pub struct Captured {
    pub bytes: Bytes,
    /// The objects that it holds and that go by move: marked ones, and generators under way.
    pub moved: Vec<Id>,
}

impl Machine {
    /// An image of the frames from `first_frame` up, which must be a boundary.
    pub(crate) fn capture_frames(&self, first_frame: usize) -> Result<Captured> {
        let frames = self.frames.get(first_frame..).unwrap_or_default();
        let bottom = frames.first().filter(|frame| frame.role == Role::Boundary);
        let stack_start = bottom.ok_or_else(|| fault("a capture starts at no boundary"))?.base - 1;
        let stack = &self.stack[stack_start as usize..];
        let globals = &self.unfrozen_globals;
        let roots = Continuation { frames, stack_start, stack, globals };
        let mut encoder = self.encoder(Magic::Image);
        self.write_image(&mut encoder, &roots, None)?;
        let generators = frames.iter().filter(|frame| frame.role == Role::Generator);
        let anchors = generators.map(|frame| self.stack[frame.base as usize - 1]);
        self.finish_capture(encoder, &anchors.filter_map(Value::as_object).collect())
    }

    /// A parcel that holds the value.
    pub(crate) fn capture_value(&self, value: Value) -> Result<Captured> {
        let mut encoder = self.encoder(Magic::Parcel);
        encoder.value(value);
        encoder.trace()?;
        self.write_marks(&mut encoder);
        self.finish_capture(encoder, &HashSet::default())
    }

    /// A parcel of several values, for a report. Nothing moves, and neither fuel nor the memory budget
    /// can stop it.
    pub(crate) fn capture_values_unmetered(&mut self, values: &[Value]) -> Result<Bytes> {
        let limit_bytes = std::mem::replace(&mut self.heap.limit_bytes, usize::MAX);
        let mut encoder = self.encoder(Magic::Parcel);
        encoder.sequence(values);
        let parcel = encoder.trace().map(|()| {
            self.write_marks(&mut encoder);
            header::seal(encoder.finish().0)
        });
        self.heap.limit_bytes = limit_bytes;
        parcel
    }

    /// A copy of the value in a parcel, paid for in memory and fuel.
    pub(crate) fn unpack(&mut self, parcel: &Bytes) -> Result<Value> {
        self.unpack_with(parcel, 0, |roots| roots.value())
    }

    /// The same for what [`Machine::capture_values_unmetered`] gave.
    pub(crate) fn unpack_values(&mut self, parcel: &Bytes) -> Result<Vec<Value>> {
        // Each value takes at least one byte of the parcel.
        self.unpack_with(parcel, parcel.len().saturating_mul(VALUE_BYTES), |roots| roots.sequence())
    }

    fn unpack_with<T>(
        &mut self,
        parcel: &Bytes,
        roots_bytes_max: usize,
        read: impl FnOnce(&mut Decoder) -> Result<T>,
    ) -> Result<T> {
        let arena = header::open(Magic::Parcel, self.program(), parcel)
            .map_err(|error| fault(format!("a parcel cannot be opened: {error}")))?;
        let ids = self.heap.admit(&arena)?;
        let context = Context { locals: Locals::Listed(&ids), ..self.heap.restored_context() };
        let mut roots = arena.roots(context, roots_bytes_max);
        let (value, marks) = (read(&mut roots)?, read_marks(&mut roots)?);
        roots.input.finish()?;
        self.heap.marked_to_move.extend(marks);
        Ok(value)
    }

    fn encoder(&self, magic: Magic) -> Encoder<'_> {
        Encoder::exact(&self.heap, header::begin(magic, self.program(), ARENA_BYTES_GUESS))
    }

    /// `running` has the generators whose frames were captured.
    fn finish_capture(&self, encoder: Encoder, running: &HashSet<Id>) -> Result<Captured> {
        self.heap.charge_bytes(encoder.size_bytes())?;
        let marked = self.heap.marked_to_move.iter().copied();
        let mut moved: Vec<Id> = marked.filter(|id| encoder.numbering.get(*id).is_some()).collect();
        for (id, state) in &encoder.generators {
            match state {
                GeneratorState::Running if !running.contains(id) => {
                    return Err(type_error(
                        "a generator that is running outside the boundary cannot be taken along",
                    ));
                }
                GeneratorState::Running | GeneratorState::Suspended => moved.push(*id),
                GeneratorState::Created | GeneratorState::Finished => {}
            }
        }
        moved.sort_unstable();
        moved.dedup();
        Ok(Captured { bytes: header::seal(encoder.finish().0), moved })
    }
}
