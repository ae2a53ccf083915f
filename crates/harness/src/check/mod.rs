//! Holds a history against the promises of `docs/guarantees.md`.
//!
//! This module pairs calls with their answers. `launches` then judges each launch by its plan, and
//! draws from its output the writes that it made. `cells` looks for one order of those and the
//! table clients' operations, and `doubt` times the hops that a fault held up.
//!
//! The runs of the `waypoint` binary are judged by `changes` (the operator's commands), `batches` and
//! `trip` (the scripts' launches), `overlap` (a reader beside a launcher), and `dumps`.

mod batches;
mod cells;
mod changes;
mod doubt;
mod dumps;
mod fanout;
mod launches;
mod nap;
mod overlap;
mod relay;
mod tour;
mod trip;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, bail};
use serde::Serialize;
use waypoint_client::api::PlaceStatus;

use self::cells::Access;
use self::changes::Changes;
use self::launches::{Attempt, Launch};
use crate::command::{Command, Exit};
use crate::history::{Entry, Event, Reply, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Every call gets its answer, and no node dies by itself.
    Progress,
    /// An acknowledged launch has one outcome, the same for every reader at every time.
    OneOutcome,
    FirstLaunchWins,
    /// The outcome is one that the source allows.
    Meaning,
    /// An agent is where its verdict says, and only a full place refuses it.
    Verdicts,
    Output,
    /// Each write applies once, and is never lost.
    EffectsOnce,
    Linearizable,
    Messages,
    Calls,
    NothingLeft,
    DoubtResolves,
    /// No sleep or timeout ends early, and `now()` does not go back.
    Clocks,
    /// An operator's change succeeds. In particular, removing nodes costs no place its quorum.
    Changes,
    /// Once a place has been added or listed, nothing says that there is no such place.
    KnownPlaces,
    /// A dump has every confirmed row of every place that remains, and no other.
    Dumps,
    /// Nothing runs under the name of a batch that has been cancelled or forgotten.
    ClosedBatches,
    /// A launch is harmed only by the loss of a place where it starts or that it visits.
    LossIsContained,
    /// The report on an agent that was lost has some state: at least the launch's arguments.
    LossReports,
    /// A command exits 0 if it has done its work, and not otherwise.
    ExitStatus,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// How much of each thing was checked: a run in which nothing happened proves nothing.
    pub counts: BTreeMap<&'static str, u64>,
    /// For each healing that found hops under way, how long the last of them took from then.
    pub doubt_ms: Vec<u64>,
    pub longest_hop_ms: u64,
    /// Why some of the faults that were asked for were left out.
    pub skipped: Vec<String>,
    pub violations: Vec<Violation>,
}

/// What the history says, sorted by what it is about.
#[derive(Default)]
struct Evidence<'a> {
    launches: BTreeMap<&'a str, Launch<'a>>,
    accesses: Vec<Access>,
    /// When each `go` was called, and when it returned.
    hops: Vec<Span>,
    /// In the order in which they ended.
    runs: Vec<Run<'a>>,
}

/// One run of the `waypoint` binary.
#[derive(Clone, Copy)]
struct Run<'a> {
    span: Span,
    command: &'a Command,
    exit: &'a Exit,
}

#[derive(Clone, Copy, Debug)]
struct Span {
    from_us: u64,
    to_us: u64,
}

pub fn check(history: &[Entry]) -> Result<Report> {
    let Some(Entry { event: Event::Began { places, .. }, .. }) = history.first() else {
        bail!("this is not a history: it has no beginning");
    };
    let mut report = Report::default();
    let Some(ending) = history.iter().rev().find_map(|entry| match &entry.event {
        Event::Ended(status) => Some(status),
        _ => None,
    }) else {
        report.breach(Promise::Progress, explain_abort(history));
        return Ok(report);
    };
    let changes = Changes::read(history, places);
    let Evidence { launches, mut accesses, mut hops, runs } =
        gather(history, &changes, &mut report);
    for (id, launch) in &launches {
        launch.check(id, &changes, &mut accesses, &mut hops, &mut report);
    }
    cells::check(&accesses, &mut report);
    doubt::check(history, &hops, &mut report);
    changes.check(&runs, &mut report);
    batches::check(&runs, &changes, &mut report);
    dumps::check(&runs, &changes, &mut report);
    for place in ending.places.iter().filter(|place| !is_empty(place)) {
        report.breach(Promise::NothingLeft, format!("{place:?}"));
    }
    Ok(report)
}

fn gather<'a>(history: &'a [Entry], changes: &Changes, report: &mut Report) -> Evidence<'a> {
    let (mut evidence, mut open) = (Evidence::default(), BTreeMap::new());
    let mut overlapped_us = 0;
    for Entry { at_us, event } in history {
        match event {
            Event::Asked { call, request } => drop(open.insert(call, (*at_us, request))),
            Event::Answered { call, reply } => match open.remove(call) {
                Some((from_us, request)) => {
                    evidence.add_call(
                        Span { from_us, to_us: *at_us },
                        request,
                        reply,
                        changes,
                        report,
                    );
                }
                None => report.breach(Promise::Progress, format!("call {call} was never made")),
            },
            Event::Listed { listing, outcome } => {
                evidence.launch(&outcome.id).listed.push((*listing, outcome));
            }
            Event::ListingIncomplete(said) if !changes.may_hide_launches(*at_us) => {
                report.breach(
                    Promise::LossIsContained,
                    format!("fewer than two places were lost, yet {said}"),
                );
            }
            Event::Overlapped { batch, launcher, reader } => {
                // Each begins when the one before it ends.
                let from_us = std::mem::replace(&mut overlapped_us, *at_us);
                let span = Span { from_us, to_us: *at_us };
                overlap::check(batch, launcher, reader, span, changes, report);
            }
            Event::Skipped(why) => report.skipped.push(why.clone()),
            Event::DiskFilled => report.count("disks_filled", 1),
            Event::Fault(_) => report.count("faults", 1),
            Event::Shed(_) => report.count("leads_shed", 1),
            Event::Trouble(trouble) => report.breach(Promise::Progress, trouble.clone()),
            Event::Began { .. } | Event::Healed | Event::Ended(_) | Event::ListingIncomplete(_) => {
            }
        }
    }
    for (call, (_, request)) in open {
        report.breach(Promise::Progress, format!("call {call} was never answered: {request:?}"));
    }
    evidence
}

impl<'a> Evidence<'a> {
    fn add_call(
        &mut self,
        span: Span,
        request: &'a Request,
        reply: &'a Reply,
        changes: &Changes,
        report: &mut Report,
    ) {
        match (request, reply) {
            (Request::Launch(plan), Reply::Done | Reply::Conflict) => {
                let is_conflict = matches!(reply, Reply::Conflict);
                self.launch(&plan.id).attempts.push(Attempt {
                    span,
                    plan,
                    is_acknowledged: true,
                    is_conflict,
                });
            }
            (Request::Launch(plan), Reply::Lost(_)) if changes.may_hide_launches(span.to_us) => {
                report.count("launches_refused_after_a_loss", 1);
                self.launch(&plan.id).attempts.push(Attempt {
                    span,
                    plan,
                    is_acknowledged: false,
                    is_conflict: false,
                });
            }
            (Request::Cancel { id }, Reply::Lost(_)) if !self.launch(id).is_acknowledged() => {}
            (Request::Command(command), Reply::Exited(exit)) => {
                self.runs.push(Run { span, command, exit });
            }
            (Request::Follow { id }, Reply::Followed { output, outcome }) => {
                self.launch(id).followed = Some((span.to_us, output, outcome));
            }
            (Request::Cancel { id }, Reply::Done) => self.launch(id).is_cancelled = true,
            (Request::Read { cell }, Reply::Found(found)) => {
                report.count("client_reads", 1);
                self.accesses.push(Access::new(cell.clone(), found.clone(), None, span));
            }
            (Request::Write { cell, tag }, Reply::Found(found)) => {
                report.count("client_writes", 1);
                let tag = Some(tag.clone());
                self.accesses.push(Access::new(cell.clone(), found.clone(), tag, span));
            }
            (Request::SetCapacity { .. } | Request::Join { .. }, Reply::Done) => {}
            _ => report.breach(Promise::Progress, format!("{reply:?} in answer to {request:?}")),
        }
    }

    fn launch(&mut self, id: &'a str) -> &mut Launch<'a> {
        self.launches.entry(id).or_default()
    }
}

/// A run that was given up lacks its last reads, and has cut many calls short. Holding it against the
/// other promises would bury the call that was stuck under thousands of false violations.
fn explain_abort(history: &[Entry]) -> String {
    let (mut story, mut open) = (vec!["the run did not reach its end".to_owned()], BTreeMap::new());
    for Entry { at_us, event } in history {
        match event {
            Event::Asked { call, request } => drop(open.insert(call, (at_us, request))),
            Event::Answered { call, .. } => drop(open.remove(call)),
            Event::Trouble(trouble) => story.push(trouble.clone()),
            _ => {}
        }
    }
    if let Some((at_us, request)) = open.values().min_by_key(|(at_us, _)| at_us) {
        let count = open.len();
        story.push(format!("the oldest of {count} open calls was made at {at_us}: {request:?}"));
    }
    story.join("; ")
}

pub(crate) fn is_empty(place: &PlaceStatus) -> bool {
    let PlaceStatus { agents, in_doubt, mailboxes, servers, launches_running, .. } = *place;
    [agents, in_doubt, mailboxes, servers, launches_running] == [Some(0); 5]
}

impl Run<'_> {
    fn has_succeeded(&self) -> bool {
        self.exit.has_succeeded()
    }
}

impl fmt::Display for Run<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (words, Exit { code, stderr, .. }) = (self.command.words().join(" "), self.exit);
        write!(out, "`{words}`, begun at {}, exited {code} ({stderr:?})", self.span.from_us)
    }
}

impl Report {
    fn breach(&mut self, promise: Promise, detail: String) {
        self.violations.push(Violation { promise, detail });
    }

    fn count(&mut self, what: &'static str, more: usize) {
        *self.counts.entry(what).or_default() += more as u64;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        /// One fault in the system tends to show many times.
        const SHOWN_PER_PROMISE_MAX: usize = 3;
        let mut by_promise: BTreeMap<Promise, Vec<&str>> = BTreeMap::new();
        for Violation { promise, detail } in &self.violations {
            by_promise.entry(*promise).or_default().push(detail);
        }
        for (promise, details) in by_promise {
            writeln!(out, "{promise:?} is broken {} times:", details.len())?;
            for detail in details.iter().take(SHOWN_PER_PROMISE_MAX) {
                writeln!(out, "  {detail}")?;
            }
        }
        for why in &self.skipped {
            writeln!(out, "skipped: {why}")?;
        }
        let counts: Vec<_> = self.counts.iter().map(|(what, n)| format!("{n} {what}")).collect();
        writeln!(out, "checked: {}", counts.join(", "))?;
        writeln!(out, "from each healing to its last hop in doubt, ms: {:?}", self.doubt_ms)?;
        writeln!(out, "longest hop, faults included: {} ms", self.longest_hop_ms)?;
        write!(out, "violations: {}", self.violations.len())
    }
}
