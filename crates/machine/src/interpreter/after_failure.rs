//! Closing the generators that only an uncaught exception still holds, as CPython does when it exits.
//!
//! The boundary has caught the exception and has made its report, and the host has found the failure to be final. The exception is
//! then dropped as at the end of any `except` clause, so `dropping.rs` gives the order. The report waits in the boundary's frame.

use crate::agent::Failure;
use crate::error::{Cause, Result};
use crate::heap::{Id, Watch};
use crate::machine::Machine;
use crate::value::Value;

impl Machine {
    /// For after [`Stop::Failed`](crate::Stop::Failed) with an exception: whether [`Machine::drop_exception`] would run any code.
    pub fn exception_holds_generators(&mut self) -> bool {
        self.generators_of_exception().map_or(true, |it| !it.is_empty())
    }

    /// Makes the machine go on to close them. It then fails again, with this failure.
    pub fn drop_exception(&mut self, failure: &Failure) {
        self.is_waiting = false;
        self.undelivered = self.begin_closing(failure).err().map(Err);
    }

    fn generators_of_exception(&mut self) -> Result<Vec<Id>> {
        let open = [Watch::Loose, Watch::Late].map(|it| self.open_generators(it)).concat();
        if open.is_empty() || self.program().is_legacy() || self.has_dropped_exception() {
            return Ok(Vec::new());
        }
        // The paths that lead through the boundary's frame must not count, now or later.
        self.heap.forget_paths();
        let unheld = self.heap.unheld(None, &open, &self.stack[..self.frame().base as usize]);
        self.heap.forget_paths();
        unheld
    }

    fn begin_closing(&mut self, failure: &Failure) -> Result<()> {
        for id in self.generators_of_exception()? {
            self.heap.identities.get_mut().generators.insert(id, Watch::Loose);
        }
        let mut keep =
            |it: &Failure| self.heap.new_bytes(postcard::to_stdvec(it).unwrap_or_default());
        let report = match keep(failure) {
            // An undo matters more than the whole state, and the report still has the start of each variable.
            Err(error) if matches!(*error.0, Cause::Exhausted(_)) => {
                keep(&Failure { saved: None, ..failure.clone() })?
            }
            report => report?,
        };
        let holders = self.enter_reporter_again(report)?;
        self.heap.forget_paths();
        // What holds a generator must be known before that is dropped. The exception goes last, and so decides the order.
        for slot in holders {
            self.unheld_generators()?;
            self.stack[slot] = Value::NONE;
            self.heap.note_touched_slot(slot);
        }
        self.close_loose_generators().map(drop)
    }
}
