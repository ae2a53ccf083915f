//! A schedule's state, and the changes that its owner makes to it.
//!
//! Ticks that wait are not listed. Time is divided into *periods*, each with one setting of the schedule, and the
//! schedule remembers how far it has dealt with them. So a backlog takes no room, and an idle schedule never changes.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use waypoint_api::{Code, Limits, OnFailure, Overlap, Problem};
use waypoint_machine::ProgramHash;
use waypoint_place::PlaceId;

use crate::run::{Run, Stage};
use crate::timetable::Timetable;

/// Each setting is kept while ticks wait under it.
const PERIODS_MAX: usize = 64;
const REQUESTS_REMEMBERED: usize = 16;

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
    pub expiries: BTreeSet<Expiry>,
    /// The clients' latest requests, each with the time that it meant.
    requests: VecDeque<(u64, i64)>,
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

/// A batch that is to be forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry {
    pub at: i64,
    pub due: i64,
    /// Whether it is the hidden batch of the tick's plan.
    pub is_plan: bool,
    /// For how many seconds it is kept after any launch that has joined it since.
    #[serde(default)]
    pub keep: u64,
}

impl Settings {
    /// It is `None` only if a later release's zones lack this one.
    pub fn timetable(&self) -> Option<Timetable> {
        Timetable::new(&self.cron, &self.zone).ok()
    }
}

impl Schedule {
    pub fn encode(&self) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("a schedule is plain data");
        zstd::encode_all(&json[..], 1).expect("writing to a vector cannot fail")
    }

    pub fn decode(bytes: &[u8]) -> Option<Schedule> {
        serde_json::from_slice(&zstd::decode_all(bytes).ok()?).ok()
    }

    /// What it was last set to, unless it is deleted.
    pub fn settings(&self) -> Option<&Settings> {
        Some(&self.periods.back()?.settings)
    }

    pub fn is_paused(&self) -> bool {
        self.periods.back().is_some_and(|period| period.is_paused)
    }

    /// The code that its ticks may yet need.
    pub fn programs(&self) -> BTreeSet<ProgramHash> {
        let orders = self.runs.iter().filter_map(|run| run.order.as_ref());
        let set = self.periods.iter().map(|period| period.settings.program);
        set.chain(orders.map(|order| order.program)).collect()
    }

    /// Ticks that are due by now keep the settings that they had.
    pub fn set(&mut self, settings: Settings, now: i64) -> Result<(), Problem> {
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
    }

    pub fn resume(&mut self, now: i64) {
        if let Some(settings) = self.settings().filter(|_| self.is_paused()) {
            self.begin_period(settings.clone(), false, now);
        }
    }

    /// The plans that have begun go on to their ends, and no batch of a tick is forgotten.
    pub fn delete(&mut self) {
        let Schedule { mut runs, mut expiries, requests, .. } = std::mem::take(self);
        runs.retain(|run| run.stage < Stage::Running);
        runs.iter_mut().for_each(|run| run.keep = None);
        expiries.retain(|expiry| expiry.is_plan);
        *self = Schedule { runs, expiries, requests, ..Schedule::default() };
    }

    /// The time that this request meant, if it has been carried out.
    pub fn recall(&self, request: u64) -> Option<i64> {
        self.requests.iter().find(|(known, _)| *known == request).map(|(_, time)| *time)
    }

    pub fn remember(&mut self, request: u64, time: i64) {
        self.requests.push_front((request, time));
        self.requests.truncate(REQUESTS_REMEMBERED);
    }

    fn begin_period(&mut self, settings: Settings, is_paused: bool, now: i64) {
        // This node's clock may be behind that of the one which has dealt with the last tick.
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
