//! When a batch is forgotten. That cannot be undone, so it rests on no time of day, and is stored before it is done.
//!
//! An expiry's time is only when to look at the batch. Each look adds the time by which a place's steady clock has
//! advanced since the last, or begins again if the batch has had another launch. Once that comes to `--keep`, the expiry
//! is *marked*. The driver then holds back new launches, looks once more, and forgets the batch.

use serde::{Deserialize, Serialize};
use waypoint_place::{PlaceId, Timestamp};

use crate::run::Counts;
use crate::schedule::Schedule;

/// A batch that cannot be forgotten yet is left alone for at least this many seconds.
const PAUSE: u64 = 5;
/// A launch that joins a recent batch is noticed within this part of `--keep`.
const LOOKS: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Expiry {
    /// It is 0 once the expiry is marked.
    pub at: i64,
    pub due: i64,
    /// Whether it is the hidden batch of a plan that has ended well.
    pub is_plan: bool,
    /// It needs format 16. Without it, the time of day decides.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) timer: Option<Timer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Timer {
    keep: u64,
    /// For how long no launch has run, at least.
    rested_micros: u64,
    /// The clock at the last look, and how many launches had ended then.
    last_look: Option<(Reading, u64)>,
}

/// A place's steady clock. It can be compared only with another of the same place.
pub type Reading = (PlaceId, Timestamp);

impl Expiry {
    pub(crate) fn of_plan(due: i64) -> Expiry {
        Expiry { at: 0, due, is_plan: true, timer: None }
    }

    pub(crate) fn of_batch(due: i64, keep: u64, now: i64) -> Expiry {
        let timer = Some(Timer { keep, rested_micros: 0, last_look: None });
        Expiry { at: now.max(1), due, is_plan: false, timer }
    }

    pub fn is_marked(&self) -> bool {
        self.at == 0
    }

    pub fn needs_clock(&self) -> bool {
        self.timer.is_some()
    }

    pub(crate) fn without_timer(self) -> Expiry {
        // The last launch may have ended late in that second.
        let wait = self.timer.map_or(0, |timer| timer.keep.saturating_add(1));
        Expiry { at: self.at.saturating_add_unsigned(wait), timer: None, ..self }
    }
}

impl Timer {
    /// Returns how many seconds are left.
    fn look(&mut self, ended: u64, clock @ (place, time): Reading) -> u64 {
        match self.last_look.replace((clock, ended)) {
            Some((_, earlier)) if ended > earlier => self.rested_micros = 0,
            Some(((earlier, then), _)) if earlier == place => {
                self.rested_micros += time.0.saturating_sub(then.0);
                // A reading may come late, from before the last.
                self.last_look = Some(((place, time.max(then)), ended));
            }
            _ => {}
        }
        self.keep.saturating_sub(self.rested_micros / 1_000_000)
    }
}

impl Schedule {
    /// Takes a look at a tick's batch: its counts, and then the clock. Returns whether the batch is to be forgotten now,
    /// in which case nothing has changed.
    pub fn look(
        &mut self,
        expiry: Expiry,
        counts: Counts,
        clock: Option<Reading>,
        now: i64,
    ) -> bool {
        if !self.expiries.contains(&expiry) || expiry.at > now {
            return false;
        }
        let mut next = expiry;
        let wait = match (&mut next.timer, clock) {
            _ if counts.is_partial || counts.running + counts.held > 0 => PAUSE,
            (Some(_), None) => PAUSE,
            (Some(timer), Some(clock)) => {
                let between_looks = self.run(expiry.due).map(|_| PAUSE.max(timer.keep / LOOKS));
                timer.look(counts.ended, clock).min(between_looks.unwrap_or(u64::MAX))
            }
            (None, _) => {
                // The tick's own `--keep` is not known, so the present one decides.
                let keep = self.settings().and_then(|it| it.keep);
                let Some(keep) = keep.or(expiry.is_marked().then_some(0)) else {
                    self.expiries.remove(&expiry);
                    return false;
                };
                let end = counts.last_ended.map_or(0, |it| (it + 1).saturating_add_unsigned(keep));
                end.saturating_sub(now).max(0) as u64
            }
        };
        if wait == 0 && expiry.is_marked() {
            return true;
        }
        next.at = if wait == 0 { 0 } else { now.saturating_add_unsigned(wait) };
        self.replace_expiry(expiry, next);
        false
    }

    /// For a batch that could not be forgotten.
    pub fn put_off(&mut self, expiry: Expiry, now: i64) {
        self.replace_expiry(expiry, Expiry { at: now.saturating_add_unsigned(PAUSE), ..expiry });
    }

    /// Whether a driver may be forgetting the batch of a tick.
    pub fn is_forgetting(&self) -> bool {
        self.expiries.iter().any(|it| it.is_marked() && !it.is_plan)
    }

    fn replace_expiry(&mut self, old: Expiry, new: Expiry) {
        if self.expiries.remove(&old) && (new.is_plan || self.settings().is_some()) {
            self.expiries.insert(new);
        }
    }
}
