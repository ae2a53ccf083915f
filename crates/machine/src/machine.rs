//! The machine's whole state, and how a host drives it.

use std::sync::Arc;

use crate::agent::{Answer, Ending, Failure, Request};
use crate::error::Result;
use crate::heap::{Fuel, Heap};
use crate::interpreter::Unwound;
use crate::program::Program;
use crate::stack::{FRAMES_MAX, Frame, Stack};
use crate::value::Value;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// For one step, at about one unit an instruction.
    pub fuel: u64,
    pub memory_bytes: u64,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget { fuel: 150_000_000, memory_bytes: 256 << 20 }
    }
}

pub struct Machine {
    pub(crate) heap: Heap,
    /// What [`Machine::run`] borrows code from, kept between requests because every core writes the program's count.
    pub(crate) spare_program: Option<Arc<Program>>,
    pub(crate) frames: Vec<Frame>,
    pub(crate) stack: Stack,
    /// How many frames the program may have. It follows from `sys`, so it is not saved.
    pub(crate) frames_max: usize,
    /// For each height of the stack from `frames_max` on, how many frames were the program's at the last call there.
    pub(crate) own_frames: std::cell::RefCell<Vec<usize>>,
    /// Whether the top frame's instruction has popped its operands, and awaits the host's answer.
    pub(crate) is_waiting: bool,
    /// The answers of the instruction that is running, and how many it has used. Empty between
    /// instructions, so never saved.
    pub(crate) answers: Vec<Value>,
    pub(crate) answers_used: usize,
    /// What the host has answered, until the machine next runs.
    pub(crate) undelivered: Option<Result<Answer>>,
    pub(crate) unwound: Unwound,
    pub(crate) output: Vec<Output>,
    pub(crate) plan_step: Option<crate::agent::PlanStep>,
    pub(crate) pages: Option<Box<crate::agent::Pages>>,
    pub(crate) hosts_word: crate::agent::HostsWord,
    pub(crate) may_meet_older_nodes: bool,
    /// For the call that is being made, the keywords with a `__hash__` of their own, and what that gave.
    pub(crate) keyword_hashes: Vec<(Value, i64)>,
}

/// What the machine has produced for a reader. The host takes it away at each stop.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Text(String),
}

/// Why [`Machine::run`] returned.
#[derive(Debug)]
pub enum Stop {
    /// [`Machine::step`] has run its one instruction, or the fuel is down to the mark of [`Machine::set_fuel`].
    Paused,
    /// The top level has run to its end.
    Built,
    /// A top level imports a module that the program lacks. Give it to [`Machine::add_module`] if it is
    /// installed, and in any case resume with [`Answer::Done`].
    Import(String),
    /// The innermost boundary needs the host. Call [`Machine::resume`] with the answer.
    Request(Request),
    /// The innermost boundary has ended. If it has a caller, [`Answer::Ended`] lets that go on.
    Ended(Ending),
    /// The same, but it has failed.
    Failed(Box<Failure>),
}

impl Machine {
    pub(crate) fn new(program: Arc<Program>, budget: Budget) -> Machine {
        let limit_bytes = usize::try_from(budget.memory_bytes).unwrap_or(usize::MAX);
        let mut heap = Heap::new(program, limit_bytes);
        heap.fuel = Fuel::new(budget.fuel);
        Machine {
            heap,
            spare_program: None,
            frames: Vec::new(),
            stack: Stack::default(),
            frames_max: FRAMES_MAX,
            own_frames: Default::default(),
            is_waiting: false,
            answers: Vec::new(),
            answers_used: 0,
            undelivered: None,
            unwound: Unwound::default(),
            output: Vec::new(),
            plan_step: None,
            pages: None,
            hosts_word: Default::default(),
            may_meet_older_nodes: false,
            keyword_hashes: Vec::new(),
        }
    }

    /// Leaves its caches to this thread, because it will next run on another. That only saves time.
    pub fn leave_thread(&mut self) {
        self.heap.leave_thread();
    }

    pub fn take_output(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.output)
    }

    pub(crate) fn write(&mut self, text: &str) {
        #[cfg(debug_assertions)]
        misbehave_if_asked(text);
        match self.output.last_mut() {
            Some(Output::Text(earlier)) => earlier.push_str(text),
            None => self.output.push(Output::Text(text.to_owned())),
        }
    }
}

/// Stands in for a bug in the machine, so that tests can try a node's backstop. A release build lacks it.
#[cfg(debug_assertions)]
fn misbehave_if_asked(text: &str) {
    match text.trim_end() {
        "debug build: hang" => loop {
            std::hint::spin_loop();
        },
        "debug build: crash" => drop(std::hint::black_box(Vec::<u8>::with_capacity(1 << 60))),
        _ => {}
    }
}
