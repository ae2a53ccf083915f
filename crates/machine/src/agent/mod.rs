//! Agents: starting one, the boundaries between them, and the conversation with the host.
//!
//! A boundary is a frame with a mark on it (`reset`), and `go` takes the frames from the innermost
//! mark up (`shift`). The machine only offers that capture: whether the hop happens is the host's to
//! say, and until it says so nothing has changed.

mod again;
mod cancel;
mod changes;
mod clause;
mod departure;
mod exact_sum;
mod held;
mod help;
mod hold;
pub(crate) mod legacy;
mod lending;
mod memory;
mod natives;
mod outside;
mod pages;
mod plan;
mod report;
mod request;
mod result;
mod rows;
mod saved;
mod unmarked;
mod unmarked_agents;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;

pub(crate) use cancel::HostsWord;
pub use clause::{Clause, Tags};
pub use memory::{Extent, Holder, MemoryReport};
pub use natives::NATIVES;
pub use outside::{HttpRequest, Isolation, OutsideRequest, Statement};
pub(crate) use pages::Pages;
pub(crate) use plan::PlanStep;
pub use report::{BUDGET_EXCEEDED, Failure, FrameReport, Site};
pub use request::{
    Answer, Ending, Problem, ROW_BYTES_MAX, RefusalReason, Request, TableOperation, add_json,
    row_bytes,
};
pub use result::ResultCopy;
pub use rows::Rows;
pub use saved::{Encoding, SavedState};
pub(crate) use unmarked::CleanupLines;

use crate::error::{Result, fault, raise};
use crate::heap::{Fuel, View};
use crate::library::modules::json;
use crate::library::shortcut::Known;
use crate::machine::{Budget, Machine};
use crate::program::Program;
use crate::stack::Role;
use crate::value::Value;

/// What the program may do only in an agent, said when it tries at a top level.
const NOT_AT_TOP_LEVEL: &str = "a module's top level runs when the program is built, at no place: \
                                call this from `main`, or from a function that it calls";

impl Machine {
    /// An agent about to call `main` with a JSON array of arguments. A handle is any bytes by which
    /// the host wishes to know an agent.
    pub fn launch(
        program: Arc<Program>,
        arguments_json: &str,
        handle: &[u8],
        budget: Budget,
    ) -> std::result::Result<Machine, Box<Failure>> {
        let main = Value::module(program.main_module());
        Machine::new(program, budget).start(handle, "_launch", |machine| {
            Ok(vec![main, machine.heap.new_str(arguments_json)?])
        })
    }

    /// Like [`Machine::launch`], but it calls `plan`, and prints what that yields. See `plan.py`.
    ///
    /// A second argument is the record of a refused line, and at once becomes the result. That does without `_Plan`, since
    /// a stored program has the one of the release that built it.
    pub fn plan(
        program: Arc<Program>,
        arguments_json: &str,
        handle: &[u8],
        budget: Budget,
    ) -> std::result::Result<Machine, Box<Failure>> {
        // The first argument is a number.
        if let Some((_, record)) =
            arguments_json.strip_suffix(']').and_then(|it| it.split_once(','))
        {
            return Machine::new(program, budget).start(handle, "_enclose", |machine| {
                let end = machine.program().builtin("agent.end_with_json");
                let end = end.ok_or_else(|| fault("no native ends an agent"))?;
                let record = json::decode(machine, record)?;
                Ok(vec![end, machine.heap.new_tuple(vec![record])?])
            });
        }
        Machine::new(program, budget).start(handle, "_launch", |machine| {
            Ok(vec![machine.helper("_Plan")?, machine.heap.new_str(arguments_json)?])
        })
    }

    /// An agent or a server about to run the task of a [`Request::Spawn`].
    pub fn spawn(
        program: Arc<Program>,
        task: Bytes,
        handle: &[u8],
        budget: Budget,
    ) -> std::result::Result<Machine, Box<Failure>> {
        Machine::new(program, budget)
            .start(handle, "_spawned", |machine| Ok(vec![machine.heap.new_bytes(task)?]))
    }

    fn start(
        mut self,
        handle: &[u8],
        entry: &str,
        arguments: impl FnOnce(&mut Machine) -> Result<Vec<Value>>,
    ) -> std::result::Result<Machine, Box<Failure>> {
        let entered = arguments(&mut self).and_then(|arguments| {
            let handle = self.heap.new_bytes(handle.to_vec())?;
            self.enter(self.helper(entry)?, &arguments, &[], Role::Boundary, handle)
        });
        match entered {
            Ok(_) => Ok(self),
            Err(interrupt) => Err(Box::new(self.failure_from(interrupt))),
        }
    }

    /// Answers the last [`Request`]. It takes effect when the machine next runs, so run it before
    /// saving it.
    pub fn resume(&mut self, answer: Answer) {
        self.undelivered = Some(Ok(answer));
    }

    /// Gives the machine the fuel for a new step.
    pub fn refuel(&mut self, fuel: u64) {
        self.heap.fuel = Fuel::new(fuel);
        self.heap.forget_paths();
    }

    /// Changes the fuel that is left within a step. [`Machine::run`] returns [`Stop::Paused`] once no more than
    /// `pause_at` is left, and goes on after another call of this. A pause changes nothing that a program sees.
    pub fn set_fuel(&mut self, left: u64, pause_at: u64) {
        self.heap.fuel.go_on_with(left, pause_at);
    }

    /// The size of the heap, with its garbage, and with a value that is about to be delivered to it.
    pub fn heap_bytes(&self) -> usize {
        self.heap.used_bytes
            + match &self.undelivered {
                Some(Ok(Answer::Bytes(bytes) | Answer::Parcel(bytes))) => bytes.len(),
                Some(Ok(Answer::Json(text))) => text.len(),
                _ => 0,
            }
    }

    /// Makes the machine run out of fuel soon after this flag is set. Call it after [`Machine::refuel`].
    pub fn stop_when(&mut self, flag: Arc<AtomicBool>) {
        self.heap.fuel.stop = Some(flag);
    }

    /// Pays for work that the host does for the machine. If there is too little, none is left.
    pub fn spend_fuel(&mut self, fuel: u64) {
        self.heap.fuel.spend(fuel);
    }

    pub fn fuel_left(&self) -> u64 {
        self.heap.fuel.left()
    }

    /// Whether the module `time` has begun to count the agent's fuel, for `perf_counter` and `process_time`.
    pub fn counts_fuel(&self) -> bool {
        self.heap.known(Known::FuelSeconds).and_then(Value::as_float).is_some_and(|it| it > 0.0)
    }

    /// Adds to that count, if the agent has imported the module.
    pub fn count_fuel(&mut self, seconds: f64) {
        if let Some(before) = self.heap.known(Known::FuelSeconds).and_then(Value::as_float)
            && let Some(slot) = self.heap.program().known[Known::FuelSeconds as usize]
            && let Ok(count) = self.heap.global_mut(slot)
        {
            *count = Value::float(before + seconds);
        }
    }

    /// The handles of the boundaries on the stack, outermost first. Only the last one runs.
    pub fn handles(&self) -> Vec<Bytes> {
        let boundaries = self.frames.iter().filter(|frame| frame.role == Role::Boundary);
        let handle = |anchor: Value| match self.heap.view(&anchor) {
            Ok(View::Bytes(handle)) => Bytes::copy_from_slice(handle),
            _ => Bytes::new(),
        };
        boundaries.map(|frame| handle(self.anchor(*frame))).collect()
    }

    /// How many boundaries are on the stack.
    pub fn depth(&self) -> usize {
        self.frames.iter().filter(|frame| frame.role == Role::Boundary).count()
    }

    /// Whether a caller waits outside the innermost boundary, to go on after [`Answer::Departed`]
    /// or [`Answer::Ended`].
    pub fn has_caller(&self) -> bool {
        self.innermost_boundary() > 0
    }

    /// After a [`Request::Go`]: the image of the innermost boundary alone, to be restored at the
    /// destination and resumed with [`Answer::Arrived`]. Without a caller it is also what to keep
    /// for a refusal. If it raises, the error is the answer to the request: just run the machine.
    pub fn capture_traveller(&mut self) -> Option<Bytes> {
        let captured = self.capture_frames(self.innermost_boundary());
        captured
            .map(|captured| captured.bytes)
            .map_err(|error| self.undelivered = Some(Err(error)))
            .ok()
    }

    pub(crate) fn innermost_boundary(&self) -> usize {
        self.frames.iter().rposition(|frame| frame.role == Role::Boundary).unwrap_or(0)
    }

    /// Whether this is a module being built, rather than an agent.
    pub(crate) fn at_top_level(&self) -> bool {
        self.stack.first().is_some_and(|anchor| anchor.is_none())
    }

    fn require_agent(&self) -> Result<()> {
        if self.at_top_level() {
            return Err(raise(crate::types::Type::RuntimeError, NOT_AT_TOP_LEVEL));
        }
        Ok(())
    }

    /// Makes an answer the value of the call that asked for it.
    pub(crate) fn accept(&mut self, answer: Result<Answer>) -> Result<()> {
        let was_waiting = std::mem::take(&mut self.is_waiting);
        let value = match answer? {
            // An agent that was stopped runs no `__exit__`, so its caller must leave the blocks that have changed their shared state.
            Answer::Ended if self.is_in_with_block() => {
                let unfinished = self.unfinished(&[]);
                self.leave_boundary()?;
                self.list_unfinished(unfinished)?
            }
            Answer::Ended => self.leave_boundary()?,
            Answer::Unwound(message) => {
                self.leave_boundary()?;
                return Err(raise(Problem::Cancelled.class(), message));
            }
            // A held agent may stand between two instructions.
            Answer::Error(Problem::Cancelled, message) => {
                return Err(raise(Problem::Cancelled.class(), message));
            }
            _ if !was_waiting => {
                return Err(fault("the machine was given an answer to no request"));
            }
            Answer::Departed => {
                let captured = self.objects_that_departed()?;
                let unfinished = self.unfinished(&captured.moved);
                self.leave_boundary()?;
                self.let_go_of(&captured);
                self.list_unfinished(unfinished)?
            }
            Answer::Done => Value::NONE,
            Answer::Missing => Value::EXHAUSTED,
            Answer::Arrived => Value::TRUE,
            Answer::Refused(reason) => self.heap.new_str(reason.name())?,
            Answer::Number(number) => Value::float(number),
            Answer::Text(text) => self.heap.new_str(text)?,
            Answer::Json(text) => {
                let fractions = self.fractions();
                json::decode_as(&mut self.heap, &text, fractions)?
            }
            Answer::Rows(rows) => {
                let fractions = self.fractions();
                json::decode_rows(&mut self.heap, &rows, fractions)?
            }
            Answer::Bytes(bytes) => self.heap.new_bytes(bytes)?,
            Answer::Parcel(parcel) => return self.deliver_parcel(&parcel),
            Answer::Failed(message, parting) => {
                let (message, parting) =
                    (self.heap.new_str(message)?, self.unpack_objects(&parting)?.0);
                self.heap.new_tuple(&[Value::EXHAUSTED, message, parting][..])?
            }
            Answer::Error(problem, message) => return Err(raise(problem.class(), message)),
        };
        self.deliver(value)
    }

    /// A request may be answered after a restore, so only the frame that made it can say how to read the answer.
    fn fractions(&self) -> json::Fractions {
        let receiver = self.stack.get(self.frame().base as usize);
        match receiver.is_some_and(|it| self.heap.has_class(*it, Known::DecimalTable)) {
            true => json::Fractions::Decimal,
            false => json::Fractions::Float,
        }
    }

    /// Nothing has run since the traveller was captured, so capturing it again finds the same
    /// objects. That was paid for then, and the hop has happened, so fuel must not stop it now.
    fn objects_that_departed(&mut self) -> Result<crate::image::Captured> {
        let fuel = std::mem::replace(&mut self.heap.fuel, Fuel::new(u64::MAX));
        let captured = self.capture_frames(self.innermost_boundary());
        self.heap.fuel = fuel;
        captured
    }

    /// Drops the innermost boundary's frames without unwinding them, and returns its handle.
    fn leave_boundary(&mut self) -> Result<Value> {
        if !self.has_caller() {
            return Err(fault("the outermost boundary has no caller to go back to"));
        }
        loop {
            match self.pop_frame() {
                (Role::Boundary, handle) => return Ok(handle),
                (Role::Generator, generator) => self.finish_generator(generator)?,
                _ => {}
            }
        }
    }
}
