//! The fuel that is left for a step.
//!
//! It is spent a slice at a time. Spending from the current slice is one subtraction, and each change
//! of slice adds to a counter that the host can read, even from a signal handler. That is how a host
//! tells a long computation from one that has stopped paying. Slices change nothing that a program sees.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// A few milliseconds of work.
const SLICE: u64 = 1 << 19;

thread_local! {
    /// No machine ever reads it.
    static SPENT: AtomicU64 = const { AtomicU64::new(0) };
}

static SPENT_IN_PROCESS: AtomicU64 = AtomicU64::new(0);

/// The sum of [`fuel_spent_on_this_thread`] over all threads.
pub fn fuel_spent_in_this_process() -> u64 {
    SPENT_IN_PROCESS.load(Relaxed)
}

/// How much fuel machines have spent on this thread, less up to one slice for each step. It wraps.
pub fn fuel_spent_on_this_thread() -> u64 {
    SPENT.with(|spent| spent.load(Relaxed))
}

/// Bounded work that no agent pays for is counted too, so that the host does not take it for a hang.
pub fn count_as_spent(fuel: u64) {
    SPENT.with(|spent| spent.fetch_add(fuel, Relaxed));
    SPENT_IN_PROCESS.fetch_add(fuel, Relaxed);
}

/// Its fields are cells, because code that only reads the heap pays too.
#[derive(Clone, Default)]
pub struct Fuel {
    /// What is left of the current slice. The fast tier copies it to a register, and back.
    pub slice: Cell<u64>,
    /// What is left besides that.
    pub rest: Cell<u64>,
    /// The machine pauses, between two instructions, once no more than this is left. A slice ends there.
    pause_at: Cell<u64>,
    /// Once the host sets this, from any thread, the fuel ends with the current slice.
    pub stop: Option<Arc<AtomicBool>>,
}

impl Fuel {
    pub fn new(fuel: u64) -> Fuel {
        let (slice, rest) = (Cell::new(fuel.min(SLICE)), Cell::new(fuel.saturating_sub(SLICE)));
        Fuel { slice, rest, ..Fuel::default() }
    }

    fn set(&self, left: u64, pause_at: u64) {
        self.pause_at.set(pause_at);
        self.slice.set(left.saturating_sub(pause_at).min(SLICE));
        self.rest.set(left - self.slice.get());
    }

    /// Like [`Fuel::set`], but a slice that follows a pause is counted, as one that follows another slice is.
    pub fn go_on_with(&self, left: u64, pause_at: u64) {
        let was_paused = self.is_pause_due();
        self.set(left, pause_at);
        if was_paused {
            count_as_spent(self.slice.get());
        }
    }

    /// A machine that has run out does not pause, because it may owe more than it had.
    #[inline]
    pub fn is_pause_due(&self) -> bool {
        (1..=self.pause_at.get()).contains(&self.left())
    }

    pub fn left(&self) -> u64 {
        self.slice.get() + self.rest.get()
    }

    /// Says whether there was enough. If not, none is left.
    #[inline(always)]
    pub fn spend(&self, fuel: u64) -> bool {
        match self.slice.get().checked_sub(fuel) {
            Some(left) => {
                self.slice.set(left);
                true
            }
            None => self.spend_and_begin_slice(fuel),
        }
    }

    /// The fast tier declines to run on the last of a slice, so the next one begins early.
    #[inline]
    pub fn top_up(&self) {
        if self.rest.get() > self.pause_at.get() && self.slice.get() < SLICE / 2 {
            self.spend_and_begin_slice(0);
        }
    }

    #[cold]
    fn spend_and_begin_slice(&self, fuel: u64) -> bool {
        let (left, rest) = (self.left().checked_sub(fuel), self.rest.get());
        let left = left.filter(|_| !self.stop.as_ref().is_some_and(|stop| stop.load(Relaxed)));
        self.set(left.unwrap_or(0), self.pause_at.get());
        if left.is_some() {
            count_as_spent(rest - self.rest.get());
        }
        left.is_some()
    }

    pub fn swap(&self, other: &Fuel) {
        self.slice.swap(&other.slice);
        self.rest.swap(&other.rest);
        self.pause_at.swap(&other.pause_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_of_spent_fuel_lags_by_at_most_one_slice() {
        let (fuel, mut spent) = (Fuel::new(100 * SLICE), 0);
        let before = fuel_spent_on_this_thread();
        for amount in [1, SLICE / 3, 7 * SLICE, SLICE, 0, SLICE - 1].repeat(5) {
            assert!(fuel.spend(amount));
            spent += amount;
            assert_eq!(fuel.left(), 100 * SLICE - spent);
            assert!(
                (spent.saturating_sub(SLICE)..=spent)
                    .contains(&(fuel_spent_on_this_thread() - before))
            );
        }
        assert!(!fuel.spend(100 * SLICE) && fuel.left() == 0);
    }
}
