//! Telling every node which agents are to be stopped, since a home does not know where they are, and stopping those
//! that a node has been told of.
//!
//! A *hint* costs no commit, and a node keeps one copy of it for all its places. It can be lost, but the home's list of
//! cancellations is replicated. So the home repeats that list, in pages, for as long as it has one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use super::Leader;
use crate::agent::cancellation::{Cancellation, Target};
use crate::agent::hints::{Hint, Hints, REPEAT_AFTER_MAX};
use crate::agent::resident::Wait;
use crate::host::{Context, Output};
use crate::ids::Moment;
use crate::record::{Change, Lifecycle};
use crate::state::{Due, State, Stored};

/// A burst of failures shares one hint to each node.
const HINT_INTERVAL: Duration = Duration::from_millis(100);
const PAGE_TARGETS_MAX: usize = 4096;
const REPEAT_AFTER_MIN: Duration = Duration::from_secs(2);
/// If every place has as long a list, a node gets about this many repeats a second.
const REPEATS_PER_SECOND: f64 = 32_768.0;

#[derive(Default)]
pub struct Hinter {
    /// Cancellations for which no hint has been sent yet.
    unhinted: VecDeque<(Target, Cancellation)>,
    next_hint: Moment,
    /// When the next page of the list is due, and the target after which it begins.
    repeat: Option<(Moment, Bound<Target>)>,
    /// The number of the first of its node's hints that the leader has not looked at.
    unseen: u64,
    has_unseen: bool,
}

impl Hinter {
    /// An earlier leader may not have sent any.
    pub fn new(committed: &State, now: Moment) -> Hinter {
        let has_list = !committed.cancellations.issued.is_empty();
        Hinter { repeat: has_list.then_some((now, Bound::Unbounded)), ..Hinter::default() }
    }

    pub fn hint(&mut self, target: Target, cancellation: Cancellation) {
        self.unhinted.push_back((target, cancellation));
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        let first = (!self.unhinted.is_empty()).then_some(self.next_hint);
        let repeat = self.repeat.as_ref().map(|(due, _)| *due);
        first.into_iter().chain(repeat).chain(self.has_unseen.then(Moment::default)).min()
    }

    fn poll_first(&mut self, now: Moment) -> Option<Vec<(Target, Cancellation)>> {
        (!self.unhinted.is_empty() && self.next_hint <= now).then(|| {
            self.next_hint = now + HINT_INTERVAL;
            let page = self.unhinted.drain(..self.unhinted.len().min(PAGE_TARGETS_MAX)).collect();
            self.unhinted.shrink_to(2 * self.unhinted.len());
            page
        })
    }

    fn poll_repeat(
        &mut self,
        committed: &State,
        context: Context<'_>,
    ) -> Option<Vec<(Target, Cancellation)>> {
        let (issued, now) = (&committed.cancellations.issued, context.now);
        if issued.is_empty() || matches!(committed.lifecycle, Lifecycle::HandedOver { .. }) {
            self.repeat = None;
            return None;
        }
        let seconds = (issued.len() * context.directory.places().len()) as f64 / REPEATS_PER_SECOND;
        let pause = Duration::from_secs_f64(seconds).clamp(REPEAT_AFTER_MIN, REPEAT_AFTER_MAX);
        self.repeat.get_or_insert((now + pause, Bound::Unbounded));
        let (_, after) = self.repeat.take_if(|(due, _)| *due <= now)?;
        let page = issued.range((after, Bound::Unbounded)).take(PAGE_TARGETS_MAX);
        let page = Vec::from_iter(page.map(|(target, it)| (target.clone(), *it)));
        self.repeat = Some(match page.get(PAGE_TARGETS_MAX - 1) {
            Some((last, _)) => (now + HINT_INTERVAL, Bound::Excluded(last.clone())),
            None => (now + pause, Bound::Unbounded),
        });
        Some(page).filter(|it| !it.is_empty())
    }
}

impl Leader {
    pub(super) fn review_hints(&mut self, committed: &State, context: Context<'_>) {
        let first = self.hinter.poll_first(context.now);
        let repeat = self.hinter.poll_repeat(committed, context);
        for (page, is_repeat) in [(first, false), (repeat, true)] {
            let hint = page.map(|page| Hint(page, self.draft.state().stamp));
            self.outputs.extend(hint.map(|hint| Output::Broadcast { hint, is_repeat }));
        }
        if self.hinter.unseen != context.hints.next_number {
            self.handle_hints(context.hints);
        }
    }

    /// What a handler prints must be sorted after the lines that led to its cancellation.
    pub(super) fn adopt_stamp_of(&mut self, hints: &Hints) {
        if hints.stamp > self.draft.state().stamp {
            self.draft.change(Change::Stamp(hints.stamp));
        }
    }

    /// Wakes the parked agents that a page of new hints cancels, and returns whether there is work to do. Every other
    /// kind of wait ends by itself, and the agent's next step then sees the hint.
    pub fn handle_hints(&mut self, hints: &Hints) -> bool {
        self.draft.hints = hints.clone();
        if self.is_halted() || self.is_audited || self.is_loading() {
            self.hinter.has_unseen = false;
            return false;
        }
        let residents = &self.draft.state().residents;
        let (parked, unseen) = (&residents.parked, self.hinter.unseen);
        // Each leader of the node looks at each hint, so one with few sleepers looks at those instead.
        let is_few = parked.len() <= (hints.next_number - unseen).min(PAGE_TARGETS_MAX as u64);
        let mut news = hints.news_from(if is_few { hints.next_number } else { unseen });
        let launches = BTreeSet::from_iter(news.by_ref().take(PAGE_TARGETS_MAX).map(|it| it.1));
        let all = (is_few && !parked.is_empty()).then(|| parked.starting_at(None));
        let of_news = launches.into_iter().flat_map(|launch| parked.of_launch(launch));
        let (mut sleepers, mut swapped) = (BTreeMap::new(), Vec::new());
        for (id, outline) in all.into_iter().flatten().chain(of_news) {
            let (resident, launch) = (&outline.resident, &outline.resident.terms.launch);
            let Some(cancellation) = hints.cancellation_of(resident) else { continue };
            match resident.wait {
                Wait::Sleep { .. } if resident.is_interrupted_by(cancellation) => {
                    sleepers.insert(id, cancellation);
                }
                Wait::Swapped(_) if !self.draft.state().is_due(launch.owner(), id) => {
                    let bytes = outline.size_bytes as u64;
                    swapped.push(Due { launch: launch.clone(), what: Stored::Agent(id), bytes });
                }
                _ => {}
            }
        }
        self.hinter.unseen = news.next().map_or(hints.next_number, |(number, _)| number);
        self.hinter.has_unseen = self.hinter.unseen != hints.next_number;
        let has_work = self.hinter.has_unseen || !sleepers.is_empty() || !swapped.is_empty();
        if !sleepers.is_empty() {
            self.adopt_stamp_of(hints);
        }
        for (id, cancellation) in sleepers {
            self.draft.change(Change::StopSleeper { id, cancellation });
        }
        swapped.into_iter().for_each(|due| self.loader.push(due));
        self.take_events();
        // A kill lets a resting owner's step run, and answers a read that has been put off.
        let has_work = has_work || self.owes_answers() || self.scheduler.len() > 0;
        if has_work {
            self.stir();
        }
        has_work
    }
}
