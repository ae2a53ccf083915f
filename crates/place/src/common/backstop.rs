//! The backstop: the host's defence against a step that hangs or crashes the process. Without it, each
//! new leader would run the same step, and one agent could stop every replica in turn.
//!
//! Fuel and the memory budget normally bound a step. If the machine has a bug, such as an operation that
//! costs too little fuel, a step can hang or crash the process instead. Only the host can notice that,
//! since a place has no clock and no threads. The place's part is to say whose code is running, to keep
//! the steps that the host distrusts from running inline, and to fail an agent when the host blames it.

use std::fmt;
use std::time::Duration;

use crate::ids::LaunchKey;

/// The host's side of the backstop. The default methods give no protection, and `()` uses them.
pub trait Backstop: Send + Sync {
    /// Does work that runs or decodes the code of this launch. `unmetered` is a generous estimate of
    /// the CPU time that the work may rightly take without spending fuel, because of its size.
    fn watch(&self, _launch: &LaunchKey, _unmetered: Duration, work: &mut dyn FnMut()) {
        work();
    }

    /// Whether the host distrusts this launch. If so, all work on the launch's code is handed to the
    /// host as a [`Step`](crate::Step), and none runs inline.
    fn is_isolated(&self, _launch: &LaunchKey) -> bool {
        false
    }

    /// [`Backstop::watch`] for a step's inline attempt. The host may decline it, if similar steps have
    /// taken too long for their fuel. The step then runs on a worker thread, where it delays nobody.
    fn watch_inline(&self, launch: &LaunchKey, unmetered: Duration, work: &mut dyn FnMut()) {
        self.watch(launch, unmetered, work);
    }

    /// The most memory that this host can give one agent, whatever its budget says.
    fn memory_bytes_max(&self) -> u64 {
        u64::MAX
    }
}

impl Backstop for () {}

impl dyn Backstop + '_ {
    /// [`Backstop::watch`], for work that has a result.
    #[inline]
    pub fn run<T>(&self, launch: &LaunchKey, unmetered: Duration, work: impl FnOnce() -> T) -> T {
        let (mut work, mut result) = (Some(work), None);
        self.watch(launch, unmetered, &mut || result = work.take().map(|work| work()));
        result.expect("a backstop does the work once")
    }
}

/// What a step did when its host ran it in isolation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Hang,
    Crash,
}

/// The text completes a sentence whose subject is the step.
impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Fault::Hang => "used several seconds of CPU time without spending fuel for them",
            Fault::Crash => "crashed the process that ran it",
        })
    }
}

/// The CPU time that is allowed for decoding or encoding this many bytes of an image or a program. The
/// allowance is many times the usual cost.
pub fn unmetered_time(bytes: usize) -> Duration {
    Duration::from_micros(bytes as u64)
}
