//! Failure reports: a traceback as Python would print it, and the state in readable form.

use std::fmt::Write;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Answer, MemoryReport, Problem, SavedState};
use crate::bytecode::Origin;
use crate::error::{Cause, Interrupt, Resource, Result, fault};
use crate::heap::{Position, View, count_as_spent};
use crate::library::{Args, text};
use crate::machine::{Machine, Stop};
use crate::stack::{Frame, Role};
use crate::value::Value;

/// Bounds that keep a report small, however large the agent.
const FRAMES_SHOWN_MAX: usize = 40;
const VARIABLES_SHOWN_MAX: usize = 64;
pub(super) const VARIABLE_BYTES_MAX: usize = 400;
/// A report is free of charge to its own agent, and may be made on a place's own thread, and a small agent can name large
/// frozen values. So its variables share this much work, counted as fuel is: a millisecond or two.
pub(super) const REPORT_WORK_MAX: u64 = 120_000;
const VARIABLE_WORK_MAX: u64 = REPORT_WORK_MAX / 4;
pub(super) const MESSAGE_BYTES_MAX: usize = 16 << 10;
const CHAIN_LENGTH_MAX: usize = 8;
const TRACEBACK_ENTRIES_MAX: usize = 100;
/// As in CPython.
const REPEATS_SHOWN_MAX: usize = 3;

/// The kind of every failure that comes of a limit, whether the machine keeps it or the place.
pub const BUDGET_EXCEEDED: &str = "BudgetExceeded";
const OUT_OF_MEMORY: &str = "the agent ran out of memory: hold less, or raise --max-memory";
const OUT_OF_FUEL: &str =
    "this step ran out of fuel: raise --fuel, or end the step sooner with a wait such as sleep(0)";

/// What Python prints between two exceptions of a chain.
const AFTER_CAUSE: &str = "The above exception was the direct cause of the following exception:";
const AFTER_CONTEXT: &str = "During handling of the above exception, another exception occurred:";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// The exception's class, or `Unsupported`, `BudgetExceeded` or `MachineFault`.
    pub kind: String,
    pub message: String,
    /// As Python would print it.
    pub traceback: String,
    /// Outermost first.
    pub frames: Vec<FrameReport>,
    /// Whether the program itself raised it. If not, the step that it ended should be dropped.
    pub is_exception: bool,
    /// What to do about it, if the mistake is a common one.
    pub help: Option<String>,
    /// Which variables held the bytes, if it failed for its size. The host asks for it, and fills it in.
    pub memory: Option<Box<MemoryReport>>,
    /// The whole of the state that `frames` shows the start of. The host fills this in too.
    pub saved: Option<Box<SavedState>>,
    /// A parcel with the state in which an inner agent left what was lent to it.
    pub parting: Option<Bytes>,
}

/// A line of the program, and the function that it is in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub file: String,
    pub line: u32,
    pub function: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameReport {
    pub file: String,
    pub line: u32,
    pub function: String,
    pub source: String,
    /// Each bound variable, and the start of its `repr`.
    pub variables: Vec<(String, String)>,
}

impl Failure {
    /// For whoever joins the agent.
    pub fn answer(&self) -> Answer {
        let message = format!("{}: {}", self.kind, self.message);
        match &self.parting {
            Some(parting) => Answer::Failed(message, parting.clone()),
            None => Answer::Error(Problem::AgentFailed, message),
        }
    }

    pub fn is_out_of_memory(&self) -> bool {
        !self.is_exception && self.message == OUT_OF_MEMORY
    }
}

impl Machine {
    /// A report of where the innermost boundary stands, for a failure that is no exception.
    pub fn failure(&self, kind: &str, message: &str) -> Failure {
        let positions: Vec<Position> = self.live_frames().map(|(position, _)| position).collect();
        let message = cut(message, MESSAGE_BYTES_MAX);
        Failure {
            kind: kind.to_owned(),
            message: message.to_owned(),
            traceback: self.format_traceback(&positions, kind, message),
            frames: self.frame_reports(),
            ..Failure::default()
        }
    }

    pub fn out_of_memory(&self) -> Failure {
        self.failure(BUDGET_EXCEEDED, OUT_OF_MEMORY)
    }

    /// Where the outermost and the innermost of the program's frames inside the innermost boundary
    /// stand. Unlike a report, it looks at no variable.
    pub fn whereabouts(&self) -> Option<[Site; 2]> {
        let positions = self.live_frames().map(|(position, _)| position);
        let mut visible = positions.filter(|position| self.is_visible(*position));
        let outermost = visible.next()?;
        Some([self.site(outermost), self.site(visible.next_back().unwrap_or(outermost))])
    }

    /// The file and the line of the innermost of the program's own frames. It allocates nothing.
    pub fn innermost_line(&self) -> Option<(&str, u32)> {
        let position = self.frames.iter().map(Frame::position).rfind(|it| self.is_visible(*it))?;
        Some(self.file_and_line(position))
    }

    fn file_and_line(&self, position: Position) -> (&str, u32) {
        let program = self.heap.program();
        let routine = program.routine(position.routine);
        let line = routine.code.lines.get(position.pc as usize).copied().unwrap_or(0);
        (cut(&program.module(routine.module).file, VARIABLE_BYTES_MAX), line)
    }

    /// The same number whenever the machine stands at the same call, reached by the same calls.
    pub fn fingerprint_of_calls(&self) -> u64 {
        const FNV_PRIME: u64 = 0x100_0000_01b3;
        let calls = self.frames.iter().flat_map(|frame| [frame.routine.0, frame.pc]);
        calls.fold(1, |sum, part| (sum ^ u64::from(part)).wrapping_mul(FNV_PRIME))
    }

    pub(super) fn site(&self, position: Position) -> Site {
        let (routine, (file, line)) =
            (self.heap.program().routine(position.routine), self.file_and_line(position));
        Site {
            file: file.to_owned(),
            line,
            function: cut(&routine.code.name, VARIABLE_BYTES_MAX).to_owned(),
        }
    }

    /// The program's own frames inside the innermost boundary, outermost first.
    pub fn frame_reports(&self) -> Vec<FrameReport> {
        self.report_frames(self.live_frames().collect())
    }

    /// The same for any boundary, counting from the outermost.
    pub fn boundary_reports(&self, depth: usize) -> Vec<FrameReport> {
        let mut boundaries = self.frames.chunk_by(|_, next| next.role != Role::Boundary);
        let start = boundaries.by_ref().take(depth).map(<[Frame]>::len).sum();
        let end = start + boundaries.next().map_or(0, <[Frame]>::len);
        self.report_frames(self.with_slots(start..end).collect())
    }

    pub(crate) fn failure_from(&self, interrupt: Interrupt) -> Failure {
        match *interrupt.0 {
            Cause::Unsupported(construct) => {
                let (place, through) = (self.frame_reports().pop(), self.standard_function());
                let place =
                    place.map(|frame| format!(" ({}, line {}{through})", frame.file, frame.line));
                let message = format!("{construct} is not supported{}", place.unwrap_or_default());
                let failure = self.failure("Unsupported", &message);
                Failure { help: self.help_with(&failure), ..failure }
            }
            Cause::Exhausted(Resource::Fuel) => self.failure(BUDGET_EXCEEDED, OUT_OF_FUEL),
            Cause::Exhausted(Resource::Memory) => self.out_of_memory(),
            Cause::Fault(message) | Cause::Raise(_, message) => {
                self.failure("MachineFault", &message)
            }
            other => self.failure("MachineFault", &format!("unexpected {other:?}")),
        }
    }

    /// Names the standard function that is running on the program's behalf, if there is one.
    fn standard_function(&self) -> String {
        let program = self.heap.program();
        let mut routines =
            self.live_frames().map(|(position, _)| program.routine(position.routine));
        let innermost = routines.rfind(|it| program.module(it.module).origin != Origin::Library);
        let standard = innermost.filter(|it| program.module(it.module).origin == Origin::Standard);
        let name = standard
            .map(|it| format!("{}.{}", program.module(it.module).name, it.code.qualified_name));
        name.map_or(String::new(), |name| format!(", through `{}`", cut(&name, VARIABLE_BYTES_MAX)))
    }

    /// An exception has reached the boundary's own frame. That frame gives way to one that turns
    /// the exception into text, which may call the program, and then calls [`fail`].
    pub(crate) fn report_uncaught(&mut self, exception: Value) -> Result<()> {
        let mut chain = vec![exception];
        while let Some((earlier, _)) = self.earlier_exception(chain[chain.len() - 1])?
            && chain.len() < CHAIN_LENGTH_MAX
            && !chain.contains(&earlier)
        {
            chain.push(earlier);
        }
        let left = self.unwound.of(exception).into_iter().flat_map(|it| it.frames());
        let frames = self.report_frames(self.live_frames().chain(left).collect());
        let state = self.heap.new_bytes(postcard::to_stdvec(&frames).unwrap_or_default())?;
        let flat = self.flatten_unwound(exception)?;
        let entry = &self.program().routine(self.frame().routine).code.name;
        let book = self.book_slot(self.frame()).map_or(Value::NONE, |slot| self.stack[slot]);
        let last = match self.program().is_legacy() {
            false => vec![book, Value::bool(entry == "_launch")],
            true => vec![Value::bool(entry == "_enclose")],
        };
        let arguments =
            [vec![self.heap.new_list(chain)?, state, self.heap.new_tuple(flat)?], last].concat();
        let reporter = match self.helper("_uncaught") {
            Err(error) if matches!(*error.0, Cause::Fault(_)) => {
                let class = self.heap.bare_type_name(exception);
                let text = text::describe(self, exception, MESSAGE_BYTES_MAX)?;
                return Err(fault(format!("the prelude raised {class}: {text}")));
            }
            reporter => reporter?,
        };
        self.replace_boundary(reporter, &arguments)
    }

    /// Starts `_uncaught` afresh, with no exceptions and a finished report. Returns the slots that still hold the frames which
    /// the exception has left, and the exceptions. The caller must empty those.
    pub(crate) fn enter_reporter_again(&mut self, report: Value) -> Result<[usize; 2]> {
        let base = self.frame().base as usize;
        let Some(&[chain, _, frames, book, is_main]) = self.stack.get(base..base + 5) else {
            return Err(fault("the agent has not failed with an exception"));
        };
        let none = self.heap.new_list(Vec::new())?;
        self.replace_boundary(self.helper("_uncaught")?, &[none, report, frames, book, is_main])?;
        // It is the first variable that is not a parameter, and is set before it is read.
        *self.stack.get_mut(base + 5).ok_or_else(|| fault("`_uncaught` has no variables"))? = chain;
        Ok([base + 2, base + 5])
    }

    /// Whether the innermost agent has failed for good, and only closes generators. See [`Machine::drop_exception`].
    pub fn has_dropped_exception(&self) -> bool {
        self.live_frames().next().is_some_and(|(at, slots)| {
            !self.is_visible(at)
                && self.program().routine(at.routine).code.name == "_uncaught"
                && slots.first().is_some_and(|it| self.heap.items(*it).is_ok_and(<[_]>::is_empty))
        })
    }

    fn replace_boundary(&mut self, reporter: Value, arguments: &[Value]) -> Result<()> {
        // The frames are put aside, so that the recursion limit cannot refuse the new one.
        let (old, frames) = (self.frame(), std::mem::take(&mut self.frames));
        let entered = self.enter(reporter, arguments, &[], Role::Boundary, self.anchor(old));
        let new = std::mem::replace(&mut self.frames, frames).pop();
        entered?;
        let new = new.expect("it was just entered");
        self.stack.remove_range(old.base as usize..new.base as usize);
        self.frames.pop();
        self.frames.push(Frame { base: old.base, ..new });
        Ok(())
    }

    /// The exception that Python would print before this one, and the sentence between them.
    fn earlier_exception(&self, exception: Value) -> Result<Option<(Value, &'static str)>> {
        let Some(payload) = self.exception_unless_moved(exception)? else { return Ok(None) };
        let earlier = match payload.cause.is_none() {
            false => (payload.cause, AFTER_CAUSE),
            true if payload.suppress_context => return Ok(None),
            true => (payload.context, AFTER_CONTEXT),
        };
        Ok(self.exception_unless_moved(earlier.0)?.map(|_| earlier))
    }

    pub(super) fn live_frames(&self) -> impl DoubleEndedIterator<Item = (Position, &[Value])> {
        self.with_slots(self.innermost_boundary()..self.frames.len())
    }

    /// Each frame with its locals, and then its operands.
    pub(super) fn with_slots(
        &self,
        indices: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = (Position, &[Value])> {
        indices.map(|index| {
            let (frame, next) = (self.frames[index], self.frames.get(index + 1));
            let end = next.map_or(self.stack.len(), |next| next.base as usize - 1);
            (frame.position(), self.stack.get(frame.base as usize..end).unwrap_or_default())
        })
    }

    pub(super) fn is_visible(&self, position: Position) -> bool {
        self.heap.program().module_of(position.routine).origin == Origin::Program
    }

    fn report_frames(&self, mut frames: Vec<(Position, &[Value])>) -> Vec<FrameReport> {
        let kept = frames.iter().take(2).find_map(|(at, slots)| self.kept_by_library(*at, slots));
        frames.retain(|(position, _)| self.is_visible(*position));
        if let Some((position, name, slot)) = kept.filter(|_| frames.is_empty()) {
            let shown = self.describe_variable(slot, &mut { REPORT_WORK_MAX });
            let variables = Vec::from_iter(shown.map(|text| (name.to_owned(), text)));
            return vec![FrameReport { variables, ..self.report_frame(position, &[], &mut 0) }];
        }
        if frames.len() > FRAMES_SHOWN_MAX {
            frames.drain(FRAMES_SHOWN_MAX / 2..frames.len() - FRAMES_SHOWN_MAX / 2);
        }
        // The innermost say the most, so they have the first claim on the work.
        let mut work_left = REPORT_WORK_MAX;
        let report = |(position, slots)| self.report_frame(position, slots, &mut work_left);
        let mut reports: Vec<FrameReport> = frames.into_iter().rev().map(report).collect();
        reports.reverse();
        reports
    }

    /// Where none of the program's frames is on the stack, the library may hold its data: the object of
    /// a server between two calls, or a result that could not be sent.
    fn kept_by_library(&self, at: Position, slots: &[Value]) -> Option<(Position, &str, Value)> {
        let code = &self.heap.program().routine(at.routine).code;
        let name = match code.name.as_str() {
            "_serve" => "target",
            "_launch" | "_enclose" | "_spawned" => "result",
            _ => return None,
        };
        let slot = slots.get(code.locals.iter().position(|local| local == name)?)?;
        Some((at, name, self.variable_in(*slot)?))
    }

    /// Any number of inner agents can fail in one step, so their callers pay for the reports. If there
    /// is too little fuel, the next instruction fails.
    fn pay_for_report(&self, work: u64) {
        if !self.has_caller() || !self.heap.fuel.spend(work) {
            count_as_spent(work);
        }
    }

    pub(super) fn report_frame(
        &self,
        position: Position,
        slots: &[Value],
        work_left: &mut u64,
    ) -> FrameReport {
        let program = self.heap.program();
        let routine = program.routine(position.routine);
        let module = program.module(routine.module);
        let Site { file, line, function } = self.site(position);
        let source =
            module.source.lines().nth((line as usize).saturating_sub(1)).unwrap_or_default();
        count_as_spent(line.into());
        let named =
            routine.code.locals.iter().zip(slots).filter(|(name, _)| !name.starts_with('.'));
        let variables = named.filter_map(|(name, value)| {
            let shown = self.describe_variable(*value, work_left)?;
            Some((cut(name, VARIABLE_BYTES_MAX).to_owned(), shown))
        });
        FrameReport {
            file,
            line,
            function,
            source: cut(source.trim(), VARIABLE_BYTES_MAX).to_owned(),
            variables: variables.take(VARIABLES_SHOWN_MAX).collect(),
        }
    }

    pub(super) fn describe_variable(&self, slot: Value, work_left: &mut u64) -> Option<String> {
        let value = self.variable_in(slot)?;
        if *work_left == 0 {
            return Some("...".to_owned());
        }
        let work_max = VARIABLE_WORK_MAX.min(*work_left);
        let (text, work) = text::describe_within(self, value, VARIABLE_BYTES_MAX, work_max);
        *work_left = work_left.saturating_sub(work);
        self.pay_for_report(work);
        Some(text)
    }

    fn format_traceback(&self, outermost_first: &[Position], kind: &str, message: &str) -> String {
        self.pay_for_report(outermost_first.len() as u64);
        let visible: Vec<Position> =
            outermost_first.iter().copied().filter(|each| self.is_visible(*each)).collect();
        let runs: Vec<&[Position]> = visible.chunk_by(|left, right| left == right).collect();
        let skipped =
            TRACEBACK_ENTRIES_MAX / 2..runs.len().saturating_sub(TRACEBACK_ENTRIES_MAX / 2);
        let mut out = String::new();
        if !runs.is_empty() {
            out.push_str("Traceback (most recent call last):\n");
        }
        for (index, run) in runs.iter().enumerate() {
            if !skipped.contains(&index) {
                self.format_run(&mut out, run);
            } else if index == skipped.start {
                let _ = writeln!(out, "  [{} entries left out]", skipped.len());
            }
        }
        let _ = if message.is_empty() {
            writeln!(out, "{kind}")
        } else {
            writeln!(out, "{kind}: {message}")
        };
        out
    }

    fn format_run(&self, out: &mut String, run: &[Position]) {
        let FrameReport { file, line, function, source, .. } =
            self.report_frame(run[0], &[], &mut 0);
        for _ in 0..run.len().min(REPEATS_SHOWN_MAX) {
            let _ = writeln!(out, "  File \"{file}\", line {line}, in {function}\n    {source}");
        }
        if run.len() > REPEATS_SHOWN_MAX {
            let _ = writeln!(
                out,
                "  [Previous line repeated {} more times]",
                run.len() - REPEATS_SHOWN_MAX
            );
        }
    }
}

/// `fail(chain, messages, state)`: the uncaught exception first, then those that led to it. If there are none, `state` is
/// the whole failure.
pub(super) fn fail(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [chain, messages, state, parting] = args.exactly()?;
    let parting = (!parting.is_none()).then(|| machine.pack(parting)).transpose()?;
    let heap = &machine.heap;
    let state = if let View::Bytes(state) = heap.view(&state)? { state } else { &[] };
    if heap.items(chain)?.is_empty() {
        let failure = postcard::from_bytes(state).map_err(|_| fault("the report is damaged"))?;
        return Err(Cause::Stop(Stop::Failed(Box::new(Failure { parting, ..failure }))).into());
    }
    let frames = postcard::from_bytes(state).unwrap_or_default();
    let mut failure = Failure { frames, is_exception: true, parting, ..Failure::default() };
    let latest_first = heap.items(chain)?.iter().zip(heap.items(messages)?);
    for (exception, message) in latest_first.take(CHAIN_LENGTH_MAX).rev() {
        if let Some((_, sentence)) = machine.earlier_exception(*exception)?
            && !failure.traceback.is_empty()
        {
            let _ = write!(failure.traceback, "\n{sentence}\n\n");
        }
        failure.kind = cut(heap.bare_type_name(*exception), VARIABLE_BYTES_MAX).to_owned();
        failure.message = cut(heap.str(message)?, MESSAGE_BYTES_MAX).to_owned();
        // See `_extension_error` in the prelude.
        if failure.kind == "ModuleNotFoundError" && failure.message.starts_with("the C extension `")
        {
            failure.kind = "Unsupported".into();
        }
        let passed = heap.exception(*exception)?.map_or(&[][..], |payload| &payload.traceback);
        let positions: Vec<Position> = passed.iter().rev().copied().collect();
        failure.traceback += &machine.format_traceback(&positions, &failure.kind, &failure.message);
    }
    failure.help = machine.help_with(&failure);
    Err(Cause::Stop(Stop::Failed(Box::new(failure))).into())
}

pub(super) fn cut(text: &str, bytes_max: usize) -> &str {
    &text[..text.floor_char_boundary(bytes_max)]
}
