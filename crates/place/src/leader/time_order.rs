//! Keeps the steps of a place in the order of their times.
//!
//! Each attempt at a step gets a *ticket*: a few microseconds of its own, from which its `now()` begins. The place is
//! *closed* up to one time. Recording a step that others can notice (`step/contact.rs`) closes it up to the latest time
//! that the step's agent knows, and a timeout closes it up to its deadline.
//!
//! - **Safety.** A step that has read the time and acts is *late* if the place is closed at that time. It runs again.
//!   New tickets are always later than the closed time.
//! - **Speed.** So that few are late, steps and timeouts wait for their *turn*: until no earlier ticket is held. Short
//!   steps hold theirs, so they run side by side and are recorded in order (`schedule/line.rs`). Nobody waits longer than
//!   [`PATIENCE`] for one that is still running, and one that is awaited goes to the front of the host's queue.
//! - **Progress.** A late step gets its next ticket in the future, further ahead than it took. It waits for that time, and
//!   keeps nobody waiting until then.
//!
//! `spans.rs` finds more time for a step that outruns its ticket.
//!
//! A ticket is also later than any time that its agent has seen. If another host's clock has put the agent far ahead, its
//! ticket is outside the line, and `clock.rs` keeps the step from being noticed until the place has caught up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::ids::{Moment, Timestamp};
use crate::step::{FOLLOWED_LEAD_MAX_MICROS, Readings, TimeTicket};

pub const PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Tickets {
    /// The end of the latest ticket in the line, or the closed time if that is later.
    latest: Timestamp,
    closed: Timestamp,
    /// The first and last times of each run of tickets that were issued for the future.
    reserved: BTreeMap<Timestamp, Timestamp>,
    /// The tickets that are held, by whether their steps have finished.
    running: BTreeSet<Timestamp>,
    finished: BTreeSet<Timestamp>,
    /// Nobody waits any longer for a running step whose ticket is earlier.
    passed: Timestamp,
    /// When each waiter's patience ends, and its turn. Oldest first.
    waiters: VecDeque<(Moment, Timestamp)>,
    /// The latest turn that has come to be awaited since this was taken.
    awaited: Option<Timestamp>,
}

fn after(time: Timestamp, micros: u64) -> Timestamp {
    Timestamp(time.0.saturating_add(micros))
}

impl Tickets {
    /// A ticket for `lead_micros` after the time of day, or as soon afterwards as is free and later than `known`.
    pub fn issue(
        &mut self,
        time_of_day: Timestamp,
        lead_micros: u64,
        known: Option<Timestamp>,
        width_micros: u64,
    ) -> TimeTicket {
        while let Some(run) = self.reserved.first_entry()
            && *run.get() < time_of_day.max(self.latest)
        {
            run.remove();
        }
        let (wanted, known) = (after(time_of_day, lead_micros), known.unwrap_or_default());
        let is_ahead = known > after(wanted, FOLLOWED_LEAD_MAX_MICROS);
        let (mut first, mut run_first) = (wanted.max(after(self.latest.max(known), 1)), None);
        while let Some((start, end)) = self.reserved.range(..after(first, width_micros)).next_back()
            && (first..Timestamp(u64::MAX)).contains(end)
        {
            (first, run_first) = (after(*end, 1), Some(*start));
        }
        let last = after(first, width_micros - 1);
        if is_ahead || lead_micros > 0 {
            self.reserved.insert(run_first.unwrap_or(first), last);
        } else {
            self.latest = last;
        }
        TimeTicket { first, last, is_ahead }
    }

    pub fn latest(&self) -> Timestamp {
        self.latest
    }

    /// For when the host's clock has been put back.
    pub fn forget_times(&mut self) {
        (self.latest, self.closed, self.passed) = Default::default();
        self.reserved.clear();
    }

    pub fn close(&mut self, time: Timestamp) {
        self.closed = self.closed.max(time);
        self.latest = self.latest.max(time);
    }

    /// Makes new tickets follow a step that has outrun its own, unless that is in the future.
    pub fn follow(&mut self, readings: Readings) {
        if readings.ticket.first <= self.latest {
            self.latest = self.latest.max(readings.last);
        }
    }

    pub fn is_closed_at(&self, time: Timestamp) -> bool {
        time <= self.closed
    }

    /// Whether others have stopped waiting for this ticket, so that its step had better take a new one.
    pub fn has_passed(&self, ticket: TimeTicket) -> bool {
        self.is_closed_at(ticket.first) || ticket.first < self.passed
    }

    /// Makes later turns wait for a step that is about to run.
    pub fn hold(&mut self, ticket: TimeTicket) {
        self.running.extend((!ticket.is_ahead).then_some(ticket.first));
    }

    /// Notes that the ticket's step has finished. It keeps its place only if it needs the place to be open at that time.
    pub fn finish(&mut self, ticket: TimeTicket, needs_open_time: bool) {
        self.running.remove(&ticket.first);
        if needs_open_time && !ticket.is_ahead && !self.is_closed_at(ticket.first) {
            self.finished.insert(ticket.first);
        }
    }

    pub fn release(&mut self, ticket: TimeTicket) {
        self.running.remove(&ticket.first);
        self.finished.remove(&ticket.first);
    }

    pub fn has_any_before(&self, turn: Timestamp) -> bool {
        self.has_running_before(turn) || self.finished.first().is_some_and(|first| *first < turn)
    }

    pub fn has_running_before(&self, turn: Timestamp) -> bool {
        self.running.range(self.passed..).next().is_some_and(|first| *first < turn)
    }

    /// Counts the patience of something that waits for this turn from now on.
    pub fn begin_wait(&mut self, now: Moment, turn: Timestamp) {
        if self.has_any_before(turn) && self.waiters.back().is_none_or(|(_, last)| *last < turn) {
            self.waiters.push_back((now + PATIENCE, turn));
            self.note_awaited(turn);
        }
    }

    /// For a waiter that counts its own patience.
    pub fn note_awaited(&mut self, turn: Timestamp) {
        self.awaited = self.awaited.max(Some(turn));
    }

    pub fn take_awaited_turn(&mut self) -> Option<Timestamp> {
        self.awaited.take()
    }

    /// Stops waiting for the running steps before this turn.
    pub fn pass_over(&mut self, turn: Timestamp) {
        self.passed = self.passed.max(turn);
    }

    /// Stops waiting for the finished ones too.
    pub fn overtake(&mut self, turn: Timestamp) {
        self.pass_over(turn);
        self.finished = self.finished.split_off(&turn);
    }

    pub fn expire(&mut self, now: Moment) {
        while let Some(&(due, turn)) = self.waiters.front()
            && (due <= now || !self.has_any_before(turn))
        {
            self.waiters.pop_front();
            if due <= now {
                self.pass_over(turn);
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.waiters.front().map(|(due, _)| *due)
    }
}
