//! Finding the launches that are at fault for a lack of memory, when no one place can see that they are.
//!
//! A launch may hold a little at each of many places. Or many small launches of one batch may fill a place,
//! and all wait for more. So while memory is in demand each leader tells its node what it holds for the
//! largest launches, and for the batches that are *stuck*, and the node adds that up (`hints.rs`). What is stuck
//! is what the batch cannot free until it gets more room: its launches that have been refused room, and its
//! failed agents' states.
//!
//! A launch is *outweighed*, and so waits, if it holds less than can be freed here without its help: rows, other
//! batches' results, and agents that go on by themselves. An agent that waits for another, or for room, may be part
//! of a deadlock that spans nodes, and does not count.
//!
//! No launch is at fault while its owner is cut off (`outage.rs`) at a place that the node leads, or just afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Leader;
use crate::agent::cancellation::{Cancellation, Target};
use crate::agent::hints::{Holding, Holdings};
use crate::agent::resident::Wait;
use crate::host::{Context, Output};
use crate::ids::{LaunchKey, Moment, Name};

/// A launch that still waits for room is refused again well within this time.
const REFUSAL_MEMORY: Duration = Duration::from_secs(10);
const SURVEY_INTERVAL: Duration = Duration::from_secs(5);
/// How long no launch of a stuck batch must have got the room that it waited for, before they are stopped.
const DEADLOCK_TIME: Duration = Duration::from_secs(30);
/// A place that is silent for this long is taken to be down. It is longer than the pause between probes.
const OUTAGE_TIME: Duration = Duration::from_secs(3);
const HOLDINGS_MAX: usize = 16;

#[derive(Clone, Default)]
pub struct Blame {
    /// When each launch was last refused memory.
    refused: BTreeMap<LaunchKey, Moment>,
    /// For each of their batches, when its refusals began, and when it last had one.
    stalled: BTreeMap<Name, (Moment, Moment)>,
    /// The owners that were cut off here at the last survey.
    cut_off: BTreeSet<Name>,
    /// When each owner was last refused memory while it was cut off.
    outages: BTreeMap<Name, Moment>,
    /// When the last survey was made, and how large the place was.
    surveyed: (Moment, u64),
    holdings: Holdings,
    /// The batch whose agents took the most room at the last survey, and how much.
    largest_batch: Option<(Name, u64)>,
    /// How much could then be freed without first getting more room, and how much of that was each batch's results.
    freeable: (u64, BTreeMap<Name, u64>),
}

impl Blame {
    pub fn note_refusal(&mut self, context: Context<'_>, launch: &LaunchKey) {
        let now = context.now;
        self.refused.insert(launch.clone(), now);
        if context.hints.held_bytes(&Holding::CutOff(launch.owner().into()), None) > 0 {
            self.outages.insert(launch.owner().into(), now);
            self.stalled.remove(&launch.batch);
        }
        let span = self.stalled.entry(launch.batch.clone()).or_insert((now, now));
        *span = (if now.since(span.1) < REFUSAL_MEMORY { span.0 } else { now }, now);
    }

    pub fn note_growth(&mut self, launch: &LaunchKey) {
        if self.refused.remove(launch).is_some() {
            self.stalled.remove(&launch.batch);
        }
    }

    pub fn has_stalled(&self, now: Moment, launch: &LaunchKey) -> bool {
        self.stalled.get(&launch.batch).is_some_and(|(since, _)| now.since(*since) >= DEADLOCK_TIME)
    }

    /// Whether an outage may be why the launch lacks room. What has piled up needs some time to leave.
    pub fn follows_outage(&self, now: Moment, launch: &LaunchKey) -> bool {
        self.outages.get(launch.owner()).is_some_and(|last| now.since(*last) < REFUSAL_MEMORY)
    }

    pub fn has_refused_any(&self) -> bool {
        !self.refused.is_empty()
    }

    /// Whether more than this can be freed here without the launch's help.
    pub fn is_outweighed(&self, launch: &LaunchKey, held_bytes: u64) -> bool {
        let (all_bytes, results) = &self.freeable;
        // A batch cannot be forgotten while one of its launches runs.
        all_bytes - results.get(&launch.batch).unwrap_or(&0) > held_bytes
    }

    /// Whether the launch waits for others, if it holds this much. A larger batch that waits too is stopped first.
    fn is_excused(&self, launch: &LaunchKey, held_bytes: u64) -> bool {
        let largest = self.largest_batch.as_ref();
        largest.is_some_and(|(batch, bytes)| *batch != launch.batch && *bytes > held_bytes)
            || self.is_outweighed(launch, held_bytes)
    }

    /// Whether a launch that holds this much at the places that the node leads is at fault.
    pub fn holds_much(&self, context: Context<'_>, launch: &LaunchKey, held_bytes: u64) -> bool {
        context.room.memory.is_some_and(|it| held_bytes >= (u64::from(it.whole_mib) << 20) / 8)
            && !self.is_excused(launch, held_bytes)
    }

    /// Whether the launch's batch will never get more room at this place, where its holder has `held_bytes`.
    pub fn is_deadlocked(
        &self,
        context: Context<'_>,
        launch: &LaunchKey,
        (held_bytes, whole_bytes): (u64, u64),
    ) -> bool {
        let stuck = Holding::Stuck(launch.batch.clone());
        let stuck_bytes = context.hints.held_bytes(&stuck, None);
        self.has_stalled(context.now, launch)
            && self.holdings.get(&stuck).is_some_and(|bytes| *bytes >= held_bytes / 2)
            && stuck_bytes >= whole_bytes / 4
            && !self.is_excused(launch, stuck_bytes)
    }
}

impl Leader {
    /// Notes that an arrival lacks memory. Its agent may try for ever, so a launch that is at fault is stopped.
    pub(super) fn blame_arrival(&mut self, context: Context<'_>, launch: &LaunchKey) {
        self.blame.note_refusal(context, launch);
        let held_bytes = context.hints.held_bytes(&Holding::Launch(launch.clone()), None);
        if self.blame.has_stalled(context.now, launch)
            && self.blame.holds_much(context, launch, held_bytes)
        {
            let target = Target { launch: launch.clone(), agent: None };
            self.announcer.hint(target, Cancellation::OutOfRoom);
        }
    }

    /// Tells the node what is held here, if that may have changed much.
    pub(super) fn survey_holdings(&mut self, context: Context<'_>) {
        let (state, blame, now) = (self.draft.state(), &mut self.blame, context.now);
        let is_in_demand = context.room.memory.is_some_and(|it| it.free_bytes(28) < 0);
        let has_any = !blame.holdings.is_empty() || !blame.refused.is_empty();
        if !is_in_demand && !has_any {
            return;
        }
        let ((then, earlier_bytes), size_bytes) = (blame.surveyed, state.size_bytes());
        let least_bytes = context.room.share_bytes;
        let cut_off = self.transmitter.outages.cut_off(context, OUTAGE_TIME).cloned().collect();
        if cut_off == blame.cut_off
            && size_bytes.abs_diff(earlier_bytes) <= least_bytes.max(earlier_bytes / 8)
            && (!has_any || now.since(then) < SURVEY_INTERVAL)
        {
            return;
        }
        (blame.surveyed, blame.cut_off) = ((now, size_bytes), cut_off);
        blame.outages.retain(|_, last| now.since(*last) < REFUSAL_MEMORY);
        blame.refused.retain(|_, last| now.since(*last) < REFUSAL_MEMORY);
        blame.stalled.retain(|_, (_, last)| now.since(*last) < REFUSAL_MEMORY);

        let mut launches = super::room::agent_bytes_by_launch(state);
        let by_batch = sum_by_batch(launches.iter().map(|(it, bytes)| (&it.batch, *bytes)));
        blame.largest_batch = by_batch.into_iter().max_by_key(|(_, bytes)| *bytes);
        let records = state.homes.values().flat_map(|home| home.running_from(None));
        let records = records.map(|(key, record)| (key, record.size_bytes() as u64));
        let rows = self
            .shortage
            .writers()
            .map(|(key, bytes)| (key.clone(), bytes.min(state.tables.size_bytes())));
        records.chain(rows).for_each(|(key, bytes)| *launches.entry(key).or_default() += bytes);

        let batches = state.homes.values().flat_map(|home| &home.batches);
        let results = sum_by_batch(batches.clone().map(|(name, it)| (name, it.ended_bytes())));
        let agents = state.residents.iter().map(|(_, it)| it).filter(|it| {
            let is_blocked = matches!(it.wait, Wait::Home { .. } | Wait::Table { .. });
            let launch = &it.terms.launch;
            (!is_blocked && it.refusals.is_none() && !blame.refused.contains_key(launch))
                || blame.cut_off.contains(launch.owner())
        });
        let writers = self.shortage.writers().filter(|(it, _)| blame.refused.contains_key(it));
        let all_bytes = agents.map(|it| it.size_bytes() as u64).sum::<u64>()
            + state.tables.size_bytes().saturating_sub(writers.map(|(_, bytes)| bytes).sum())
            + results.values().sum::<u64>();
        blame.freeable = (all_bytes, results);

        let refused = blame.refused.keys().filter_map(|it| Some((&it.batch, *launches.get(it)?)));
        let saved = batches.map(|(name, it)| (name, it.saved_bytes as u64));
        let stuck = sum_by_batch(refused.chain(saved));
        // A batch that waits here is listed however little it holds, because it may wait at many places.
        let stuck = stuck
            .into_iter()
            .filter(|(it, bytes)| *bytes > least_bytes || blame.stalled.contains_key(it));
        let stuck = largest(stuck.map(|(batch, bytes)| (Holding::Stuck(batch), bytes)));
        let launches = launches.into_iter().filter(|(_, bytes)| *bytes > least_bytes);
        let launches = largest(launches.map(|(key, bytes)| (Holding::Launch(key), bytes)));
        let cut_off = blame.cut_off.iter().map(|owner| (Holding::CutOff(owner.clone()), 1));
        let holdings = Holdings::new(stuck.chain(launches).chain(cut_off).collect());
        if holdings != blame.holdings {
            blame.holdings = holdings.clone();
            self.outputs.push_back(Output::Holdings(holdings));
        }
    }
}

fn sum_by_batch<'a>(all: impl Iterator<Item = (&'a Name, u64)>) -> BTreeMap<Name, u64> {
    let mut sums = BTreeMap::new();
    all.for_each(|(batch, bytes)| *sums.entry(batch.clone()).or_default() += bytes);
    sums
}

fn largest(all: impl Iterator<Item = (Holding, u64)>) -> impl Iterator<Item = (Holding, u64)> {
    let mut all: Vec<_> = all.collect();
    all.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
    all.into_iter().take(HOLDINGS_MAX)
}
