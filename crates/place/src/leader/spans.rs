//! Keeps two steps from reading the same time, although a step may outrun its ticket.
//!
//! - **Safety.** Such a step is recorded only if it has claimed the *span* of all its readings, which it can if no recorded
//!   step has read a later time than its ticket. Any other step that has read a time in a span runs again.
//!   A time from another host's clock is not this place's to give, so a step whose ticket is ahead waits for it instead.
//! - **Speed.** Tickets are as wide as recent steps have needed, so few are outrun.
//! - **Progress.** A step that gets no span is late (`time_order.rs`). Its next ticket is wide enough, or so far in the
//!   future that nobody has read those times when it claims them.
//!   A place has only a million microseconds a second, and an attempt that fails wastes its own. So *wide* steps, which
//!   need many, run again one after another, no faster than the time passes (`reruns.rs`).
//!
//! A transaction block commits outside the place, so it keeps within its ticket (`step/rehearsal.rs`), which counts as read.

use std::collections::BTreeMap;

use crate::ids::Timestamp;
use crate::step::{
    FOLLOWED_LEAD_MAX_MICROS, LEAD_MAX_MICROS, Readings, STEPS_LEAD_MAX_MICROS, TimeTicket,
    WIDTH_MAX_MICROS, WIDTH_MIN_MICROS,
};

/// Beyond this many the oldest are merged, which can only make a step run again.
const SPANS_MAX: usize = 256;
/// Each step that needs less narrows the tickets by one part in so many.
const NARROWING_DIVISOR: u64 = 32;
/// A step that reads the time more often than this is wide.
const NARROW_MAX_MICROS: u64 = 64;

struct Span {
    last: Timestamp,
    is_recorded: bool,
}

#[derive(Default)]
pub struct Spans {
    /// By their first times. None overlap.
    claimed: BTreeMap<Timestamp, Span>,
    /// The latest time that a recorded step has read, apart from those below.
    read: Timestamp,
    /// The first and last times of the recorded steps whose tickets are still ahead of the place.
    read_ahead: BTreeMap<Timestamp, Timestamp>,
    /// The latest such time that the place has since passed.
    passed: Timestamp,
    held_back_until: Timestamp,
    usual_width_micros: u64,
    /// The most that a transaction block has needed, unless it was wide.
    blocks_width_micros: u64,
}

/// A width that leaves some room for a step like this one.
pub fn width_for(readings: Readings) -> u64 {
    match readings.width_micros() {
        ..=WIDTH_MIN_MICROS => 0,
        width => (width + width / 2).min(WIDTH_MAX_MICROS),
    }
}

/// For a wide step that is late or early: how long its next attempt may take, and the width of its ticket.
pub fn widths_for_rerun(readings: Readings) -> (u64, u64) {
    let needed = readings.width_micros();
    let width = if needed > WIDTH_MAX_MICROS { needed + needed / 8 } else { width_for(readings) };
    (width, width.min(FOLLOWED_LEAD_MAX_MICROS))
}

pub fn is_wide(readings: Readings) -> bool {
    readings.width_micros() > NARROW_MAX_MICROS && !readings.ticket.is_ahead
}

impl Spans {
    pub fn usual_width_micros(&self) -> u64 {
        self.usual_width_micros
    }

    pub fn blocks_width_micros(&self) -> u64 {
        self.blocks_width_micros
    }

    /// For a transaction block that has outrun its ticket. Returns the width of its next, and whether it is wide.
    pub fn widen_for_block(&mut self, needed_micros: u64) -> (u64, bool) {
        let (width, is_wide) = (
            (needed_micros + needed_micros / 2).min(STEPS_LEAD_MAX_MICROS),
            needed_micros > NARROW_MAX_MICROS,
        );
        if !is_wide {
            self.blocks_width_micros = self.blocks_width_micros.max(width);
        }
        (width, is_wide)
    }

    /// For a step that has outrun its ticket. Returns whether it has got its span.
    pub fn claim(&mut self, readings: Readings) -> bool {
        self.usual_width_micros = self.usual_width_micros.max(width_for(readings));
        if self.read_ahead.range(readings.ticket.first..=readings.last).next().is_some() {
            // A stream of such steps would never leave room for one that may get no ticket of its width.
            if readings.width_micros() > WIDTH_MAX_MICROS {
                self.held_back_until =
                    Timestamp(readings.ticket.first.0.saturating_add(LEAD_MAX_MICROS));
            }
            return false;
        }
        if self.read.max(self.passed) > readings.ticket.last
            || self.end_of_other(readings).is_some()
        {
            return false;
        }
        let span = Span { last: readings.last, is_recorded: false };
        self.claimed.insert(readings.ticket.first, span);
        if self.claimed.len() > SPANS_MAX
            && let Some(((first, _), (_, next))) =
                self.claimed.pop_first().zip(self.claimed.pop_first())
        {
            self.claimed.insert(first, Span { is_recorded: true, ..next });
        }
        true
    }

    /// Whether steps whose tickets are ahead must wait for their times, although they keep within those tickets.
    pub fn holds_back_steps_ahead(&self, time_of_day: Timestamp) -> bool {
        time_of_day < self.held_back_until
    }

    /// For when the host's clock has been put back. The floor does not cover the times of steps that were ahead.
    pub fn forget_times(&mut self) {
        let read_ahead = std::mem::take(&mut self.read_ahead);
        *self = Spans { read_ahead, ..Spans::default() };
    }

    pub fn catch_up(&mut self, time_of_day: Timestamp) {
        while let Some(step) = self.read_ahead.first_entry()
            && *step.get() <= time_of_day
        {
            self.passed = self.passed.max(step.remove());
        }
        // The host's clock may have been put back.
        self.passed = self.passed.min(time_of_day);
    }

    /// Frees the ticket's span, unless its step has been recorded.
    pub fn give_back(&mut self, ticket: TimeTicket) {
        if self.claimed.get(&ticket.first).is_some_and(|it| !it.is_recorded) {
            self.claimed.remove(&ticket.first);
        }
    }

    /// The end of the last span that has any of these times, if that is another step's.
    pub fn end_of_other(&self, readings: Readings) -> Option<Timestamp> {
        let (first, span) = self.claimed.range(..=readings.last).next_back()?;
        (*first != readings.ticket.first && span.last >= readings.ticket.first).then_some(span.last)
    }

    pub fn end(&self) -> Option<Timestamp> {
        self.claimed.last_key_value().map(|(_, span)| span.last)
    }

    /// Whether all these times are the step's own.
    pub fn allows(&self, readings: Readings) -> bool {
        let own = || self.claimed.get(&readings.ticket.first);
        self.end_of_other(readings).is_none()
            && (!readings.has_outrun_ticket() || own().is_some_and(|it| it.last >= readings.last))
    }

    /// Keeps any earlier step from claiming these times.
    pub fn note_read(&mut self, readings: Readings) {
        if readings.ticket.is_ahead {
            self.read_ahead.insert(readings.ticket.first, readings.last);
        } else {
            self.read = self.read.max(readings.last);
        }
    }

    pub fn note_recorded(&mut self, readings: Readings) {
        self.note_read(readings);
        if let Some(span) = self.claimed.get_mut(&readings.ticket.first) {
            span.is_recorded = true;
        }
        let usual = self.usual_width_micros;
        self.usual_width_micros =
            width_for(readings).max(usual - usual.div_ceil(NARROWING_DIVISOR));
    }
}
