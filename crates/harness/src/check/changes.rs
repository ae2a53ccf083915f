//! What the operator did to the cluster, and when. That decides which refusals and failures are
//! justified. A change may take effect from the moment at which its command is given.

use std::collections::BTreeMap;

use super::{Promise, Report, Run, Span};
use crate::command::Command;
use crate::history::{Entry, Event, Request};
use crate::plan::Places;

/// How long after a healing a node may still believe that its disk is full.
const ROOM_NOTICED_US: u64 = 10_000_000;

pub struct Changes<'a> {
    pub places: &'a Places,
    /// By place, when the command was given.
    retired_us: BTreeMap<&'a str, u64>,
    lost_us: BTreeMap<&'a str, u64>,
    full_disks: Vec<Span>,
    healed_us: Vec<u64>,
}

impl<'a> Changes<'a> {
    pub fn read(history: &'a [Entry], places: &'a Places) -> Changes<'a> {
        let [mut retired_us, mut lost_us] = [BTreeMap::new(), BTreeMap::new()];
        let (mut full_disks, mut healed_us) = (Vec::<Span>::new(), Vec::new());
        for Entry { at_us, event } in history {
            match event {
                Event::Asked { request: Request::Command(command), .. } => match command {
                    Command::RetirePlace { place } => drop(retired_us.insert(&**place, *at_us)),
                    Command::LosePlace { place } => drop(lost_us.insert(&**place, *at_us)),
                    _ => {}
                },
                Event::DiskFilled => full_disks.push(Span { from_us: *at_us, to_us: u64::MAX }),
                Event::Healed => {
                    healed_us.push(*at_us);
                    let ends = full_disks.iter_mut().map(|span| &mut span.to_us);
                    ends.for_each(|to_us| *to_us = (at_us + ROOM_NOTICED_US).min(*to_us));
                }
                _ => {}
            }
        }
        Changes { places, retired_us, lost_us, full_disks, healed_us }
    }

    pub fn has_any_loss(&self, by_us: u64) -> bool {
        self.lost_us.values().any(|at_us| *at_us < by_us)
    }

    /// Every launch is known at two places, so it takes two losses to hide one.
    pub fn may_hide_launches(&self, by_us: u64) -> bool {
        self.lost_us.values().filter(|at_us| **at_us < by_us).count() > 1
    }

    /// Only a batch that existed during a loss recovery can be in doubt. That is over by the next episode's healing.
    pub fn may_refuse_ids(&self, batch: Span) -> bool {
        let healings_since =
            |lost_us| self.healed_us.iter().filter(move |it| (lost_us..batch.from_us).contains(it));
        let is_recent = |at_us: &u64| *at_us < batch.to_us && healings_since(*at_us).count() < 2;
        self.may_hide_launches(batch.to_us) && self.lost_us.values().any(is_recent)
    }

    pub fn may_be_lost(&self, place: &str, by_us: u64) -> bool {
        self.lost_us.get(place).is_some_and(|at_us| *at_us < by_us)
    }

    /// Retired or lost.
    pub fn may_be_gone(&self, place: &str, by_us: u64) -> bool {
        self.may_be_lost(place, by_us)
            || self.retired_us.get(place).is_some_and(|at_us| *at_us < by_us)
    }

    /// Whether the records of launches that started at this place may have been lost. A place that
    /// retires hands them to another, and the history does not say which.
    pub fn may_have_lost_records(&self, start: &str, by_us: u64) -> bool {
        self.may_be_gone(start, by_us) && self.has_any_loss(by_us)
    }

    pub fn may_be_full(&self, place: &str, during: Span) -> bool {
        let overlaps = |full: &Span| full.from_us < during.to_us && during.from_us < full.to_us;
        place == self.places.closed
            || place == self.places.fickle
            || self.full_disks.iter().any(overlaps)
    }

    /// The harness gives no command that should fail, and stays inside the fault model. The exceptions
    /// are a removal that is safely refused, and a place
    /// that is both retired and declared lost, where either command may come too late.
    pub fn check(&self, runs: &[Run], report: &mut Report) {
        for run in runs {
            let by_us = run.span.to_us;
            let (what, may_fail) = match run.command {
                Command::AddNode { .. } => ("nodes_added", false),
                Command::RemoveNode { .. } => ("nodes_removed", is_safely_refused(run, runs)),
                Command::AddPlace { .. } => ("places_added", false),
                Command::RetirePlace { place } => {
                    ("places_retired", self.may_be_lost(place, by_us))
                }
                Command::LosePlace { place } => {
                    ("places_lost", self.retired_us.contains_key(&**place))
                }
                _ => continue,
            };
            report.count(what, usize::from(run.has_succeeded()));
            if !run.has_succeeded() && !may_fail {
                report.breach(Promise::Changes, run.to_string());
            }
        }
    }
}

/// Of two removals at once, one may give up and ask for `--force`, rather than lose data. If it has lost
/// data all the same, the cluster does not recover, and that breaks another promise.
fn is_safely_refused(removal: &Run, runs: &[Run]) -> bool {
    let overlaps = |other: &&Run| {
        matches!(other.command, Command::RemoveNode { .. })
            && other.span.from_us < removal.span.to_us
            && removal.span.from_us < other.span.to_us
    };
    let error = removal.exit.stderr.lines().find(|line| line.starts_with("error"));
    error.is_some_and(|it| it.contains("--force")) && runs.iter().filter(overlaps).count() > 1
}

/// The promise that a command breaks by failing without a good reason.
pub fn broken_by_failure(run: &Run) -> Promise {
    let denies_a_place =
        ["no place", "no such place"].iter().any(|it| run.exit.stderr.contains(it));
    if denies_a_place { Promise::KnownPlaces } else { Promise::ExitStatus }
}
