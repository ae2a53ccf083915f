//! A schedule's state, and the changes that its owner makes to it.
//!
//! Ticks that wait are not listed. Time is divided into *periods*, each with one setting of the schedule, and the
//! schedule remembers how far it has dealt with them. So a backlog takes no room, and an idle schedule never changes.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use waypoint_api::{Code, Limits, OnFailure, Overlap, Problem};
use waypoint_machine::ProgramHash;
use waypoint_place::PlaceId;

use crate::expiry::Expiry;
use crate::run::{Run, Stage};
use crate::timetable::Timetable;

/// Each setting is kept while ticks wait under it.
const PERIODS_MAX: usize = 64;
/// A request is remembered for this many seconds, and beyond that while it is among the latest few.
const REQUEST_AGE: i64 = 60 * 60;
const REQUESTS_MIN: usize = 64;
const REQUESTS_MAX: usize = 4096;
/// If the ticks of so many seconds from now have been dealt with, the clocks have been wrong.
const LEAD_MAX: i64 = 60;

/// It is stored as JSON, so a later release may add fields that have defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    /// Oldest first. The last has no end. A schedule that is deleted, or was never set, has none.
    pub(crate) periods: VecDeque<Period>,
    /// The latest to be started or skipped, and all that have not ended.
    pub runs: Vec<Run>,
    pub skipped: u64,
    /// The ticks that were made by hand, and that the periods have yet to reach.
    pub(crate) made_early: BTreeSet<i64>,
    /// Whether the last tick to end failed, or a later one was missed.
    pub has_failed: bool,
    /// The latest tick that was skipped for its age, or for want of a token.
    pub(crate) last_missed: Option<i64>,
    /// The latest stretches of such ticks, each from the tick before it to its last. This needs format 16.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub(crate) missed: VecDeque<(i64, i64)>,
    pub expiries: BTreeSet<Expiry>,
    /// The clients' latest requests, newest first, each with its time.
    requests: VecDeque<(u64, i64)>,
    /// It has been lost with all its copies, and only its name is known. This needs format 16.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lost: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Period {
    pub settings: Settings,
    /// The ticks up to this time have been dealt with.
    pub after: i64,
    pub until: Option<i64>,
    pub is_paused: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub cron: String,
    pub zone: String,
    pub place: PlaceId,
    pub program: ProgramHash,
    pub has_plan: bool,
    pub limits: Limits,
    pub on_failure: OnFailure,
    pub overlap: Overlap,
    pub catch_up: u64,
    pub late_after: Option<u64>,
    pub keep: Option<u64>,
}

impl Settings {
    /// It is `None` only if a later release's zones lack this one.
    pub fn timetable(&self) -> Option<Timetable> {
        Timetable::new(&self.cron, &self.zone).ok()
    }
}

impl Schedule {
    pub fn lost() -> Schedule {
        Schedule { is_lost: true, ..Schedule::default() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("a schedule is plain data");
        zstd::encode_all(&json[..], 1).expect("writing to a vector cannot fail")
    }

    pub fn decode(bytes: &[u8]) -> Option<Schedule> {
        serde_json::from_slice(&zstd::decode_all(bytes).ok()?).ok()
    }

    /// For a cluster that has yet to switch to format 16.
    pub fn keep_to_format_15(&mut self) {
        self.missed.clear();
        self.runs
            .iter_mut()
            .for_each(|run| (run.span, run.begin_by, run.wanted) = (None, None, None));
        self.expiries = self.expiries.iter().map(|it| it.without_timer()).collect();
    }

    /// What it was last set to, unless it is deleted.
    pub fn settings(&self) -> Option<&Settings> {
        Some(&self.periods.back()?.settings)
    }

    pub fn is_listed(&self) -> bool {
        self.is_lost || self.settings().is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.periods.back().is_some_and(|period| period.is_paused)
    }

    /// Whether the last tick to end failed, or ticks are being missed.
    pub fn is_failing(&self, now: i64) -> bool {
        self.has_failed || self.is_lost || self.is_ahead_of(now)
    }

    /// The code that its ticks may yet need.
    pub fn programs(&self) -> BTreeSet<ProgramHash> {
        let orders = self.runs.iter().filter_map(|run| run.order.as_ref());
        let set = self.periods.iter().map(|period| period.settings.program);
        set.chain(orders.map(|order| order.program)).collect()
    }

    /// Ticks that are due by now keep the settings that they had.
    pub fn set(&mut self, settings: Settings, now: i64) -> Result<(), Problem> {
        self.is_lost = false;
        self.begin_period(settings, self.is_paused(), now);
        if self.periods.len() > PERIODS_MAX {
            let message =
                format!("ticks of {PERIODS_MAX} earlier settings of the schedule still wait");
            let remedy = "let them run, or skip them with `waypoint schedule pause`".to_owned();
            return Err(Problem { remedy, ..Problem::new(Code::Invalid, message) });
        }
        Ok(())
    }

    /// The ticks that wait are skipped too.
    pub fn pause(&mut self) {
        self.periods.iter_mut().for_each(|period| period.is_paused = true);
        self.withdraw(|_| true);
    }

    pub fn resume(&mut self, now: i64) {
        if let Some(settings) = self.settings().filter(|_| self.is_paused()) {
            self.begin_period(settings.clone(), false, now);
        }
    }

    /// The plans that have begun go on to their ends. No batch of a tick is forgotten, once [`Schedule::is_forgetting`]
    /// is false. Until a restored cluster is resumed, no driver can have begun to forget one.
    pub fn delete(&mut self, is_resumed: bool) {
        let Schedule { mut runs, mut expiries, requests, .. } = std::mem::take(self);
        runs.retain(|run| run.stage < Stage::Running && !run.is_waiting());
        runs.iter_mut().for_each(|run| run.keep = None);
        expiries.retain(|expiry| expiry.is_plan || expiry.is_marked() && is_resumed);
        *self = Schedule { runs, expiries, requests, ..Schedule::default() };
    }

    /// When this request was carried out, if it has been.
    pub fn recall(&self, request: u64) -> Option<i64> {
        self.requests.iter().find(|(known, _)| *known == request).map(|(_, time)| *time)
    }

    pub fn remember(&mut self, request: u64, now: i64) -> Result<(), Problem> {
        let is_old = |(_, time): &(u64, i64)| now.abs_diff(*time) > REQUEST_AGE as u64;
        while self.requests.len() >= REQUESTS_MIN && self.requests.back().is_some_and(is_old) {
            self.requests.pop_back();
        }
        if self.requests.len() >= REQUESTS_MAX {
            let message = format!("the schedule has been changed {REQUESTS_MAX} times in an hour");
            return Err(Problem::new(Code::Busy, message));
        }
        self.requests.push_front((request, now));
        Ok(())
    }

    pub(crate) fn is_ahead_of(&self, now: i64) -> bool {
        self.periods.back().is_some_and(|last| last.after > now + LEAD_MAX)
    }

    /// Makes the ticks after this time due again, with the latest settings, except for those that have been made.
    pub(crate) fn put_back(&mut self, time: i64) {
        let after = self.periods.front().map_or(time, |first| first.after.min(time));
        self.periods =
            self.periods.pop_back().map(|it| Period { after, ..it }).into_iter().collect();
        self.runs.retain(|run| run.due <= after || run.stage != Stage::Skipped);
        self.made_early.extend(self.runs.iter().map(|run| run.due).filter(|due| *due > after));
        self.missed.retain(|(_, last)| *last <= after);
        self.last_missed.take_if(|due| *due > after);
    }

    fn begin_period(&mut self, settings: Settings, is_paused: bool, now: i64) {
        if self.is_ahead_of(now) {
            self.put_back(now);
        }
        // This node's clock may be a little behind that of the one which has dealt with the last tick.
        let after = self.periods.back().map_or(now, |last| last.after.max(now));
        self.periods.back_mut().into_iter().for_each(|last| last.until = Some(after));
        self.periods.retain(|period| period.ticks(after).next().is_some());
        self.periods.push_back(Period { settings, after, until: None, is_paused });
    }
}

impl Period {
    /// Those that have not been dealt with, up to this time.
    pub fn ticks(&self, time: i64) -> impl Iterator<Item = i64> + use<> {
        let (timetable, end) =
            (self.settings.timetable(), self.until.map_or(time, |it| it.min(time)));
        let next = move |after: &i64| timetable.as_ref()?.next_after(*after);
        std::iter::successors(next(&self.after), next).take_while(move |due| *due <= end)
    }
}
