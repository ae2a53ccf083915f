//! The whole state of a failed agent, kept beside its short report.
//!
//! A report shows only the start of each variable. The state is therefore also kept in encoded form,
//! which takes no more room than the agent's image did, and it is turned into text only when someone asks.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::FrameReport;
use super::changes::{NamedChange, UNNAMED_MODULE_STATE};
use super::held::Search;
use super::report::{MESSAGE_BYTES_MAX, REPORT_WORK_MAX, VARIABLE_BYTES_MAX, cut};
use crate::error::{Result, fault};
use crate::heap::{Object, Position, View};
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
const TASK_PARTS: [&str; 2] = ["function", "arguments"];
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
    /// Only the slots of each frame, as [`Machine::flatten_frames`] lists them.
    Frames,
    /// The JSON array that the launch gave to `main`.
    Arguments,
    /// The function and arguments that `spawn` captured, for a child that has not finished a step.
    Task,
    /// An image that its host could not restore, and so could not divide. All its boundaries are shown.
    Machine,
    /// The JSON that `main` returned, in a launch that failed all the same.
    Result,
    /// The same for another agent, whose value is a parcel.
    Parcel,
    /// As `Frames`, without some that an exception had left, because there was no room to keep them.
    SomeFrames,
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

    /// The frame that is shown when an agent has returned.
    pub fn of_result(json: String) -> FrameReport {
        let variables = vec![("result".to_owned(), json)];
        FrameReport { variables, ..FrameReport::of_arguments(String::new()) }
    }

    /// The frame that is shown for a child that has not finished a step.
    fn of_task(texts: Vec<String>) -> FrameReport {
        let variables = TASK_PARTS.map(str::to_owned).into_iter().zip(texts).collect();
        FrameReport {
            function: "spawn".to_owned(),
            variables,
            ..FrameReport::of_arguments(String::new())
        }
    }
}

impl SavedState {
    /// The program without which the state cannot be shown. A state that is only text needs none.
    pub fn needed_program(&self) -> Option<ProgramHash> {
        (!matches!(self.encoding, Encoding::Arguments | Encoding::Result)).then_some(self.program)
    }

    /// The one frame of a state that needs no program.
    pub fn text_frame(&self) -> FrameReport {
        let json = String::from_utf8_lossy(&self.bytes).into_owned();
        match self.encoding {
            Encoding::Result => FrameReport::of_result(json),
            _ => FrameReport::of_arguments(json),
        }
    }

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
        let (mut machine, flat) = match self.encoding {
            Encoding::Arguments | Encoding::Result => return Ok(vec![self.text_frame()]),
            Encoding::Parcel => {
                let mut machine = Machine::new(program, UNLIMITED);
                let value = machine.unpack_task(&self.bytes)?;
                let mut listing = Listing::new(&machine);
                let frame =
                    FrameReport { variables: Vec::new(), ..FrameReport::of_result(String::new()) };
                listing.frames.push((frame, Vec::new()));
                listing.show("result", value);
                let listed = listing.finish();
                return Ok(machine.describe_listed(listed, expanded_bytes_max)?);
            }
            Encoding::Task => {
                let (mut machine, parts) = self.unpack_task(program)?;
                let mut listing = Listing::new(&machine);
                listing.frames.push((FrameReport::of_task(Vec::new()), Vec::new()));
                TASK_PARTS.iter().zip(parts).for_each(|(name, part)| listing.show(name, part));
                let listed = listing.finish();
                return Ok(machine.describe_listed(listed, expanded_bytes_max)?);
            }
            Encoding::Image | Encoding::Machine => {
                let machine = Machine::restore(program, self.bytes.clone(), UNLIMITED)?;
                let is_whole = self.encoding == Encoding::Machine;
                let first = if is_whole { 0 } else { machine.innermost_boundary() };
                let flat = machine.flatten_frames(machine.with_slots(first..machine.frames.len()));
                (machine, flat)
            }
            Encoding::Frames | Encoding::SomeFrames => {
                let mut machine = Machine::new(program, UNLIMITED);
                let flat = machine.unpack_values(&self.bytes)?;
                (machine, flat)
            }
        };
        let mut listing = Listing::new(&machine);
        listing.add_flat_frames(&flat)?;
        let listed = listing.finish();
        Ok(machine.describe_listed(listed, expanded_bytes_max)?)
    }
}

impl Machine {
    /// The frames of the innermost boundary: where it stands, or where it stood when an uncaught
    /// exception left them. It uses no fuel, and takes time in proportion to what the variables reach.
    pub fn save_frames(&mut self) -> Option<SavedState> {
        let (encoding, flat) = match self.frames_left_by_exception() {
            Some([Value::TRUE, flat @ ..]) => (Encoding::SomeFrames, flat.to_vec()),
            Some([_, flat @ ..]) => (Encoding::Frames, flat.to_vec()),
            _ => (Encoding::Frames, self.flatten_frames(self.live_frames())),
        };
        let bytes = self.capture_values_unmetered(&flat).ok()?;
        Some(SavedState { program: self.program().hash(), encoding, bytes })
    }

    fn frames_left_by_exception(&self) -> Option<&[Value]> {
        let (position, slots) = self.live_frames().next()?;
        let code = &self.heap.program().routine(position.routine).code;
        let is_reporter = !self.is_visible(position) && code.name == "_uncaught";
        self.heap.items(*slots.get(UNCAUGHT_FRAMES_SLOT).filter(|_| is_reporter)?).ok()
    }

    /// For each frame: its routine, its `pc`, the number of its slots, and the value in each. The
    /// library's frames are included, because they hold the results so far of a `map` or a `sorted`.
    fn flatten_frames<'a>(
        &self,
        frames: impl Iterator<Item = (Position, &'a [Value])>,
    ) -> Vec<Value> {
        let mut flat = Vec::new();
        for (Position { routine, pc }, slots) in frames {
            flat.extend([routine.0, pc, slots.len() as u32].map(|it| Value::int(it.into())));
            flat.extend(slots.iter().map(|slot| self.variable_in(*slot).unwrap_or(ABSENT)));
        }
        flat
    }

    /// The same for an exception that has reached the boundary's own frame. The frames that it has
    /// left come last, and before them those that its contexts have left. That frame also gets the
    /// operands that the handlers dropped, and any data in the exceptions. The first value says whether
    /// any frames are missing.
    pub(super) fn flatten_unwound(&self, exception: Value) -> Result<Vec<Value>> {
        let (chain, mut operands) = (self.unwindings_of(exception)?, Vec::new());
        let unwound = || chain.iter().rev();
        let Some((boundary, slots)) = self.live_frames().next() else { return Ok(Vec::new()) };
        operands.extend(slots.iter().chain(unwound().flat_map(|it| &it.operands)));
        let exceptions = chain.iter().filter_map(|it| it.exception);
        operands.extend(exceptions.filter(|each| self.says_more_than_its_message(*each)));
        let frames = unwound().flat_map(|it| it.frames());
        let flat = self.flatten_frames([(boundary, &operands[..])].into_iter().chain(frames));
        let is_partial = Value::bool(chain.iter().any(|it| it.is_partial));
        Ok([is_partial].into_iter().chain(flat).collect())
    }

    fn says_more_than_its_message(&self, exception: Value) -> bool {
        let heap = &self.heap;
        let (Ok(Some(instance)), Ok(Some(payload))) =
            (heap.instance(exception), heap.exception(exception))
        else {
            return false;
        };
        let is_message = |argument: &Value| matches!(heap.view(argument), Ok(View::Str(text)) if text.len() <= MESSAGE_BYTES_MAX);
        heap.dict(instance.attributes).is_ok_and(|attributes| !attributes.is_empty())
            || heap
                .items(payload.arguments)
                .is_ok_and(|all| all.len() > 1 || !all.iter().all(is_message))
    }

    /// The value of the variable in this slot of a frame, if it is bound.
    pub(super) fn variable_in(&self, slot: Value) -> Option<Value> {
        let value = match self.heap.object(slot) {
            Ok(Some(Object::Cell(held))) => *held,
            _ => slot,
        };
        (!value.is_unbound()).then_some(value)
    }
}

/// The frames of a whole state while their variables have no text yet, each with their values.
struct Listing<'a> {
    machine: &'a Machine,
    frames: Vec<(FrameReport, Vec<Value>)>,
    search: Search<'a>,
}

impl<'a> Listing<'a> {
    /// It begins with a frame for each module whose state has been changed.
    fn new(machine: &'a Machine) -> Listing<'a> {
        let mut listing = Listing { machine, frames: Vec::new(), search: Search::new(machine) };
        let mut changes = machine.named_changes();
        changes.retain(|change| !change.value.is_unbound());
        for changes in changes.chunk_by(|one, next| one.top_level == next.top_level) {
            let frame = machine.report_frame(changes[0].top_level, &[], &mut 0);
            listing.frames.push((FrameReport { source: String::new(), ..frame }, Vec::new()));
            for NamedChange { name, shown, .. } in changes {
                listing.show(name.unwrap_or(UNNAMED_MODULE_STATE), *shown);
            }
        }
        listing
    }

    /// Adds a variable to the last frame.
    fn show(&mut self, name: &str, value: Value) {
        let last = self.frames.len() - 1;
        self.search.note_shown(last, value);
        self.add_variable(last, cut(name, VARIABLE_BYTES_MAX).to_owned(), value);
    }

    fn add_variable(&mut self, frame: usize, name: String, value: Value) {
        let (frame, values) = &mut self.frames[frame];
        frame.variables.push((name, String::new()));
        values.push(value);
    }

    /// Adds the program's own frames. What a frame of the library holds counts for the program's frame
    /// that called it. If the program has none, the outermost frame stands in.
    fn add_flat_frames(&mut self, mut flat: &[Value]) -> Result<()> {
        let malformed = || fault("the saved frames are not those of this program");
        let number = |value: &Value| value.as_int().and_then(|it| u32::try_from(it).ok());
        let (machine, first, mut outermost) = (self.machine, self.frames.len(), None);
        let mut all_slots = Vec::new();
        while let [routine, pc, count, rest @ ..] = flat {
            let [Some(routine), Some(pc), Some(count)] = [routine, pc, count].map(number) else {
                return Err(malformed());
            };
            let code = machine.heap.program().routines.get(routine as usize).map(|it| &it.code);
            let names = &code.ok_or_else(malformed)?.locals;
            let slots;
            (slots, flat) = rest.split_at_checked(count as usize).ok_or_else(malformed)?;
            let position = Position { routine: RoutineId(routine), pc };
            outermost.get_or_insert(position);
            if machine.is_visible(position) {
                self.frames.push((machine.report_frame(position, &[], &mut 0), Vec::new()));
                let named = names.iter().zip(slots).filter(|(name, _)| !name.starts_with('.'));
                named.filter(|(_, it)| **it != ABSENT).for_each(|(name, it)| self.show(name, *it));
            }
            let owner = self.frames.len().saturating_sub(1).max(first);
            all_slots.push((owner, position.routine, slots));
        }
        for (owner, routine, slots) in all_slots {
            self.search.note_frame(owner, routine, slots);
        }
        if let Some(position) = outermost.filter(|_| self.frames.len() == first) {
            self.frames.push((machine.report_frame(position, &[], &mut 0), Vec::new()));
        }
        Ok(())
    }

    /// Adds what no variable shows.
    fn finish(mut self) -> Listed {
        let mut unnamed = Vec::new();
        while let Some((place, value)) = self.search.next_to_list() {
            match place {
                Some((frame, name)) => self.add_variable(frame, name, value),
                None => unnamed.push(value),
            }
        }
        Listed { frames: self.frames, unnamed }
    }
}

struct Listed {
    frames: Vec<(FrameReport, Vec<Value>)>,
    unnamed: Vec<Value>,
}

impl Machine {
    /// Writes out every value. The names in one frame all differ.
    fn describe_listed(
        &mut self,
        Listed { mut frames, unnamed }: Listed,
        expanded_bytes_max: usize,
    ) -> Result<Vec<FrameReport>> {
        if let Some((frame, values)) = frames.last_mut().filter(|_| !unnamed.is_empty()) {
            frame.variables.push(("(other values)".to_owned(), String::new()));
            values.push(self.heap.new_list(unnamed)?);
        }
        let values: Vec<Value> = frames.iter().flat_map(|(_, values)| values).copied().collect();
        let mut texts = text::describe_whole(self, &values, expanded_bytes_max)?.into_iter();
        let mut frames: Vec<FrameReport> = frames.into_iter().map(|(frame, _)| frame).collect();
        for frame in &mut frames {
            let mut counts = HashMap::<String, usize>::default();
            for ((name, shown), text) in frame.variables.iter_mut().zip(&mut texts) {
                let count = *counts.entry(name.clone()).and_modify(|it| *it += 1).or_insert(1);
                *shown = text;
                if count > 1 {
                    *name = format!("{name} {count}");
                }
            }
        }
        Ok(frames)
    }
}
