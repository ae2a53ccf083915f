//! The whole state of a failed agent, kept beside its short report.
//!
//! A report shows only the start of each variable. The state is therefore also kept in encoded form,
//! which takes no more room than the agent's image did, and it is turned into text only when someone asks.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FrameReport;
use super::changes::{NamedChange, UNNAMED_MODULE_STATE};
use super::report::{REPORT_WORK_MAX, VARIABLE_BYTES_MAX, cut};
use crate::error::{Result, fault};
use crate::heap::{Object, Position};
use crate::image::ImageError;
use crate::library::text;
use crate::machine::{Budget, Machine};
use crate::module::ProgramHash;
use crate::program::{Program, RoutineId};
use crate::value::Value;

/// The variable of `_uncaught`, in the prelude, that holds the frames which the exception has left.
const UNCAUGHT_FRAMES_SLOT: usize = 2;
/// Stands for an unbound variable in a tuple, which cannot hold `Value::UNBOUND`.
const ABSENT: Value = Value::EXHAUSTED;
/// A state was within the agent's own budget when it was saved.
const UNLIMITED: Budget = Budget { fuel: u64::MAX, memory_bytes: u64::MAX };

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedState {
    pub program: ProgramHash,
    pub encoding: Encoding,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// An image, of which the innermost boundary is meant. The agent could be resumed from it.
    Image,
    /// Only the variables of each frame, as [`Machine::flatten_frames`] lists them.
    Frames,
    /// The JSON array that the launch gave to `main`.
    Arguments,
    /// The function and arguments that `spawn` captured, for a child that has not finished a step.
    Task,
}

impl FrameReport {
    /// The frame that is shown when nothing newer than a launch's arguments is known.
    pub fn of_arguments(json: String) -> FrameReport {
        FrameReport {
            file: String::new(),
            line: 1,
            function: "main".to_owned(),
            source: String::new(),
            variables: vec![("arguments".to_owned(), json)],
        }
    }

    /// The frame that is shown for a child that has not finished a step.
    fn of_task(texts: Vec<String>) -> FrameReport {
        let variables =
            ["function", "arguments"].map(str::to_owned).into_iter().zip(texts).collect();
        FrameReport {
            function: "spawn".to_owned(),
            variables,
            ..FrameReport::of_arguments(String::new())
        }
    }
}

impl SavedState {
    /// The short form of a state whose encoding is [`Encoding::Task`].
    pub fn task_frame(&self, program: Arc<Program>) -> Option<FrameReport> {
        let (machine, parts) = self.unpack_task(program).ok()?;
        let mut work_left = REPORT_WORK_MAX;
        let texts = parts.into_iter().map(|part| machine.describe_variable(part, &mut work_left));
        Some(FrameReport::of_task(texts.collect::<Option<_>>()?))
    }

    fn unpack_task(&self, program: Arc<Program>) -> Result<(Machine, Vec<Value>)> {
        let mut machine = Machine::new(program, UNLIMITED);
        let task = machine.unpack_task(&self.bytes)?;
        let parts = machine.heap.items(task)?.to_vec();
        Ok((machine, parts))
    }

    /// Every frame, outermost first, with the whole of every variable. Before them comes a frame for
    /// each module whose state the agent has changed. No code of the program runs.
    ///
    /// A value that is reached many times is written out each time, which can take far more room
    /// than the state does. If the text would pass `expanded_bytes_max`, such values are written only
    /// once: see [`text::describe_whole`].
    pub fn frames(
        &self,
        program: Arc<Program>,
        expanded_bytes_max: usize,
    ) -> std::result::Result<Vec<FrameReport>, ImageError> {
        let (machine, flat) = match self.encoding {
            Encoding::Arguments => {
                let json = String::from_utf8_lossy(&self.bytes).into_owned();
                return Ok(vec![FrameReport::of_arguments(json)]);
            }
            Encoding::Task => {
                let (machine, parts) = self.unpack_task(program)?;
                let texts = text::describe_whole(&machine, &parts, expanded_bytes_max)?;
                return Ok(vec![FrameReport::of_task(texts)]);
            }
            Encoding::Image => {
                let machine = Machine::restore(program, self.bytes.clone(), UNLIMITED)?;
                let flat = machine.flatten_frames(machine.live_frames());
                (machine, flat)
            }
            Encoding::Frames => {
                let mut machine = Machine::new(program, UNLIMITED);
                let flat = machine.unpack_values(&self.bytes)?;
                (machine, flat)
            }
        };
        Ok(machine.describe_flat_frames(&flat, expanded_bytes_max)?)
    }
}

impl Machine {
    /// The frames of the innermost boundary: where it stands, or where it stood when an uncaught
    /// exception left them. It uses no fuel, and takes time in proportion to what the variables reach.
    pub fn save_frames(&mut self) -> Option<SavedState> {
        let flat = match self.frames_left_by_exception() {
            Some(flat) => flat.to_vec(),
            None => self.flatten_frames(self.live_frames()),
        };
        let bytes = self.capture_values_unmetered(&flat).ok()?;
        Some(SavedState { program: self.program().hash(), encoding: Encoding::Frames, bytes })
    }

    fn frames_left_by_exception(&self) -> Option<&[Value]> {
        let (position, slots) = self.live_frames().next()?;
        let code = &self.heap.program().routine(position.routine).code;
        let is_reporter = !self.is_visible(position) && code.name == "_uncaught";
        self.heap.items(*slots.get(UNCAUGHT_FRAMES_SLOT).filter(|_| is_reporter)?).ok()
    }

    /// For each of the program's own frames: its routine, its `pc`, and the value of each variable.
    pub(super) fn flatten_frames<'a>(
        &self,
        frames: impl Iterator<Item = (Position, &'a [Value])>,
    ) -> Vec<Value> {
        let mut flat = Vec::new();
        for (position, slots) in frames.filter(|(position, _)| self.is_visible(*position)) {
            flat.extend([position.routine.0, position.pc].map(|it| Value::int(it.into())));
            let names = &self.heap.program().routine(position.routine).code.locals;
            flat.extend(names.iter().enumerate().map(|(index, name)| {
                let slot = slots.get(index).filter(|_| !name.starts_with('.'));
                slot.and_then(|slot| self.variable_in(*slot)).unwrap_or(ABSENT)
            }));
        }
        flat
    }

    /// The value of the variable in this slot of a frame, if it is bound.
    pub(super) fn variable_in(&self, slot: Value) -> Option<Value> {
        let value = match self.heap.object(slot) {
            Ok(Some(Object::Cell(held))) => *held,
            _ => slot,
        };
        (!value.is_unbound()).then_some(value)
    }

    /// A frame for each module with changed state, whose variables have no text yet, and their values.
    fn frames_of_module_state(&self) -> (Vec<FrameReport>, Vec<Value>) {
        let mut changes = self.named_changes();
        changes.retain(|change| !change.value.is_unbound());
        let frames = changes.chunk_by(|one, next| one.top_level == next.top_level).map(|changes| {
            let name = |change: &NamedChange| {
                cut(change.name.unwrap_or(UNNAMED_MODULE_STATE), VARIABLE_BYTES_MAX).to_owned()
            };
            FrameReport {
                source: String::new(),
                variables: changes.iter().map(|change| (name(change), String::new())).collect(),
                ..self.report_frame(changes[0].top_level, &[], &mut 0)
            }
        });
        (frames.collect(), changes.iter().map(|change| change.shown).collect())
    }

    fn describe_flat_frames(
        &self,
        mut flat: &[Value],
        expanded_bytes_max: usize,
    ) -> Result<Vec<FrameReport>> {
        let malformed = || fault("the saved frames are not those of this program");
        let number = |value: &Value| value.as_int().and_then(|it| u32::try_from(it).ok());
        let (mut frames, mut values) = self.frames_of_module_state();
        while let [routine, pc, rest @ ..] = flat {
            let (routine, pc) = number(routine).zip(number(pc)).ok_or_else(malformed)?;
            let code = self.heap.program().routines.get(routine as usize).map(|it| &it.code);
            let names = &code.ok_or_else(malformed)?.locals;
            let slots;
            (slots, flat) = rest.split_at_checked(names.len()).ok_or_else(malformed)?;
            let position = Position { routine: RoutineId(routine), pc };
            let mut frame = self.report_frame(position, &[], &mut 0);
            for (name, value) in names.iter().zip(slots).filter(|(_, value)| **value != ABSENT) {
                frame.variables.push((cut(name, VARIABLE_BYTES_MAX).to_owned(), String::new()));
                values.push(*value);
            }
            frames.push(frame);
        }
        let texts = text::describe_whole(self, &values, expanded_bytes_max)?;
        let variables = frames.iter_mut().flat_map(|frame| &mut frame.variables);
        variables.zip(texts).for_each(|((_, shown), text)| *shown = text);
        Ok(frames)
    }
}
