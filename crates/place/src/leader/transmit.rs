//! The source's end of a handoff: repeating an offer until there is a verdict, and then *settling* the
//! offer by recording that verdict.
//!
//! The transmitter reads only the committed state, so it cannot offer something that might be undone.
//! It never gives up on an offer: a timeout only causes another probe.
//!
//! Nearly every offer gets its verdict long before a retry is due, so first attempts share one timer.
//! When that timer fires, each offer that is still unsettled gets a timer of its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use waypoint_machine::RefusalReason;

use super::Leader;
use super::admission::{Destinations, PARTS_PER_AGENT, weight};
use super::clock::SteadyClock;
use super::invitations::needs_turn;
use super::window::Windows;
use crate::agent::resident::{Clocks, Wait};
use crate::common::tenant::{BatchTag, OwnerCounts, Tenant};
use crate::common::version::{Options, VERSION_16};
use crate::handoff::letter::Letter;
use crate::handoff::message::{Advice, Body, Cargo, CargoKind, Message};
use crate::home::Verdict;
use crate::host::{Context, Output};
use crate::ids::{Moment, PlaceId, Sequence};
use crate::inspect::place_summary::OldestDoubt;
use crate::record::Change;
use crate::state::{Item, State};

/// A larger cargo is preceded by a probe, so that a full place can refuse it without receiving it.
const WITHOUT_PROBE_BYTES_MAX: usize = 256 << 10;
/// The same limit, for an agent bound for a place that has just refused one as full.
const WITHOUT_PROBE_TO_FULL_BYTES_MAX: usize = 1 << 10;
const FIRST_RETRY_AFTER: Duration = Duration::from_millis(500);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(2);
const RETRIES_PER_TURN_MAX: usize = 256;

type Key = (PlaceId, Sequence);

#[derive(Clone, Default)]
pub struct Transmitter {
    unsettled: BTreeMap<Key, Attempts>,
    timers: BTreeSet<(Moment, Key)>,
    /// The shared timer: no offer that lacks a timer of its own is due before this moment.
    untimed_due: Option<Moment>,
    /// The agents that wait for a verdict, as admission control counts them: in fractions of an agent
    /// (see `PARTS_PER_AGENT`).
    parts: OwnerCounts,
    destinations: Destinations,
    windows: Windows,
    /// Since when each hop has waited for room in its window. Those are not among the `unsettled`.
    unoffered: BTreeMap<Key, Moment>,
    /// The places whose last verdict on an agent was that they are full.
    full: BTreeSet<PlaceId>,
    /// The greatest slowdown by which any timer has been stretched.
    slowdown: u32,
}

#[derive(Clone, Copy)]
struct Attempts {
    /// When this leader first offered it, or began to lead.
    since: Moment,
    due: Moment,
    probes: u32,
    /// How many probes had been sent when the cargo was last sent.
    probes_before_cargo: u32,
    /// How many agents the offer stands for, which is none unless it is a hop.
    weight: u16,
    owner: Tenant,
    /// What it adds to the transmitter's count at present.
    parts: u16,
    /// The offer was sent across a wide area so recently that no verdict could be back yet, so it does
    /// not count as load. When `due` comes it begins to count, and its first retry is scheduled.
    is_in_transit: bool,
}

impl Attempts {
    fn new(now: Moment, weight: u16, owner: &str) -> Attempts {
        let (probes, probes_before_cargo, parts, is_in_transit) = (0, 0, 0, false);
        let owner = Tenant::of_owner(owner).unwrap_or_default();
        Attempts {
            since: now,
            due: now,
            probes,
            probes_before_cargo,
            weight,
            owner,
            parts,
            is_in_transit,
        }
    }
}

/// How long to wait for an answer after this many attempts.
fn retry_after(context: Context<'_>, attempts: u32) -> Duration {
    FIRST_RETRY_AFTER.saturating_mul(attempts).min(RETRY_AFTER_MAX) * context.slowdown
}

impl Transmitter {
    /// An earlier leader may or may not have sent what is in the outbox, so every item is probed at
    /// once.
    pub fn new(committed: &State, now: Moment) -> Transmitter {
        let mut transmitter = Transmitter::default();
        for (to, sequence, item) in committed.outbox.iter() {
            let weight = u16::from(matches!(item, Item::Hop(_)));
            let owner = owner_of(committed, item);
            if transmitter.admit(owner, (to, sequence), weight, now) {
                transmitter.track((to, sequence), Attempts::new(now, weight, owner));
            }
        }
        transmitter
    }

    pub fn queueing_agents(&self) -> usize {
        let parts_of = |(to, hops)| usize::from(self.destinations.parts(to, 1)) * hops;
        (self.parts.total() + self.windows.waiting().map(parts_of).sum::<usize>())
            .div_ceil(PARTS_PER_AGENT.into())
    }

    pub fn offered_agents(&self) -> impl Iterator<Item = (Tenant, usize)> {
        self.parts.iter().map(|(owner, parts)| (owner, parts.div_ceil(PARTS_PER_AGENT.into())))
    }

    /// Returns whether an item may be offered now. Otherwise it waits for room in its window.
    fn admit(&mut self, owner: &str, key: Key, weight: u16, since: Moment) -> bool {
        let is_admitted = weight == 0 || self.windows.admit(key, owner, weight);
        self.unoffered.extend((!is_admitted).then_some((key, since)));
        is_admitted
    }

    pub fn offered_for(&self, now: Moment, to: PlaceId, sequence: Sequence) -> Option<Duration> {
        let since = self.unsettled.get(&(to, sequence)).map(|attempts| &attempts.since);
        since.or(self.unoffered.get(&(to, sequence))).map(|since| now.since(*since))
    }

    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        let timer = self.timers.first().map(|(due, _)| *due);
        timer.into_iter().chain(self.untimed_due).chain(self.windows.can_pop().then_some(now)).min()
    }

    /// Tracks an offer with a timer of its own.
    fn track(&mut self, key: Key, attempts: Attempts) {
        self.timers.insert((attempts.due, key));
        self.insert(key, Attempts { is_in_transit: false, ..attempts });
    }

    fn insert(&mut self, key: Key, attempts: Attempts) {
        let weight = if attempts.is_in_transit { 0 } else { attempts.weight };
        let parts = self.destinations.parts(key.0, weight);
        self.parts.add(attempts.owner, parts.into());
        let earlier = self.unsettled.insert(key, Attempts { parts, ..attempts });
        assert!(earlier.is_none(), "an offer is tracked twice");
    }

    fn untrack(&mut self, key: Key) -> Option<Attempts> {
        let attempts = self.unsettled.remove(&key)?;
        self.parts.subtract(attempts.owner, attempts.parts.into());
        if self.unsettled.is_empty() {
            assert_eq!(self.parts.total(), 0, "agents are counted that have no offer");
            (self.timers, self.untimed_due) = (BTreeSet::new(), None);
        }
        self.timers.remove(&(attempts.due, key));
        Some(attempts)
    }

    /// The first try for something that has just been committed.
    pub fn offer(
        &mut self,
        committed: &State,
        context: Context<'_>,
        clock: SteadyClock,
        key @ (to, _): Key,
    ) -> Option<Output> {
        self.slowdown = self.slowdown.max(context.slowdown);
        let since = self.unoffered.remove(&key).unwrap_or(context.now);
        let cargo = cargo(committed, key)?;
        if let Cargo::Agent(traveller) = &cargo {
            assert!(!traveller.form.bytes().is_empty(), "an agent is offered without its image");
        }
        let was_full = cargo.kind() == CargoKind::Hop && self.full.contains(&to);
        let without_probe_max =
            if was_full { WITHOUT_PROBE_TO_FULL_BYTES_MAX } else { WITHOUT_PROBE_BYTES_MAX };
        let is_large = cargo.size_bytes() > without_probe_max
            || needs_turn(context.directory, cargo.size_bytes());
        let weight = if cargo.kind() == CargoKind::Hop { weight(cargo.size_bytes()) } else { 0 };
        let owner = if let Cargo::Agent(it) = &cargo { it.terms.launch.owner() } else { "" };
        if !self.admit(owner, key, weight, since) {
            return None;
        }
        // A first hop counts at once, or a home could start any number of launches in the transit time.
        let is_in_transit = !context.transit.is_zero()
            && matches!(&cargo, Cargo::Agent(traveller) if traveller.boundary.hops > 0);
        let due =
            context.now + if is_in_transit { context.transit } else { retry_after(context, 1) };
        self.untimed_due = Some(self.untimed_due.map_or(due, |earliest| earliest.min(due)));
        let (first, probes) = (Attempts::new(since, weight, owner), u32::from(is_large));
        self.insert(key, Attempts { due, probes, is_in_transit, ..first });
        let message = if is_large {
            probe(committed, key, &cargo, 1)
        } else {
            offer(committed, key, cargo, clock.with_time_of_day(context))
        };
        Some(Output::Send { message, is_retry: false })
    }

    pub fn handle_want(
        &mut self,
        committed: &State,
        context: Context<'_>,
        clock: SteadyClock,
        key: Key,
        attempt: u32,
    ) -> Option<Output> {
        // A `Want` that answers a probe from before the cargo was sent does not mean that the cargo was
        // lost.
        self.unsettled.get(&key).filter(|attempts| attempt > attempts.probes_before_cargo)?;
        let message =
            offer(committed, key, cargo(committed, key)?, clock.with_time_of_day(context));
        let attempts = self.untrack(key)?;
        self.track(
            key,
            Attempts {
                due: context.now + retry_after(context, 1),
                probes_before_cargo: attempts.probes,
                ..attempts
            },
        );
        Some(Output::Send { message, is_retry: false })
    }

    pub fn retry(
        &mut self,
        committed: &State,
        context: Context<'_>,
        clock: SteadyClock,
        outputs: &mut VecDeque<Output>,
    ) {
        let now = context.now;
        if std::mem::replace(&mut self.slowdown, context.slowdown) > context.slowdown {
            self.hasten(context);
        }
        for _ in 0..RETRIES_PER_TURN_MAX {
            let Some(key) = self.windows.pop() else { break };
            outputs.extend(self.offer(committed, context, clock, key));
        }
        if self.untimed_due.take_if(|due| *due <= now).is_some() {
            self.timers.extend(self.unsettled.iter().map(|(key, attempts)| (attempts.due, *key)));
        }
        for _ in 0..RETRIES_PER_TURN_MAX {
            let Some(&(_, key)) = self.timers.first().filter(|(due, _)| *due <= now) else {
                return;
            };
            let attempts = self.untrack(key).expect("each timer has its attempts");
            if attempts.is_in_transit {
                self.track(
                    key,
                    Attempts { due: attempts.since + retry_after(context, 1), ..attempts },
                );
                continue;
            }
            // The item is gone if its destination has been declared lost, which needs no verdict.
            let Some(cargo) = cargo(committed, key) else {
                self.windows.release(key);
                continue;
            };
            let probes = attempts.probes.saturating_add(1);
            let pause = retry_after(context, probes);
            self.destinations.hear_nothing(now, key.0, probes);
            self.track(key, Attempts { due: now + pause, probes, ..attempts });
            outputs.push_back(Output::Send {
                message: probe(committed, key, &cargo, probes),
                is_retry: true,
            });
        }
    }

    /// Shortens the pauses that were chosen while the node was shorter of CPU.
    fn hasten(&mut self, context: Context<'_>) {
        let latest = context.now + retry_after(context, 1);
        let late = self.unsettled.iter().filter(|(_, attempts)| attempts.due > latest);
        for key in late.map(|(key, _)| *key).collect::<Vec<Key>>() {
            let attempts = self.untrack(key).expect("it was just seen");
            self.track(key, Attempts { due: latest, ..attempts });
        }
    }

    pub fn has_open_offers(&self) -> bool {
        !self.unsettled.is_empty()
    }

    /// Makes every offer to these sorted places due, because earlier attempts may have gone to the wrong node.
    pub fn retry_now(&mut self, context: Context<'_>, places: &[PlaceId]) {
        let is_listed = |to: PlaceId| places.binary_search(&context.directory.resolve(to)).is_ok();
        let affected = self.unsettled.keys().filter(|(to, _)| is_listed(*to));
        for key in affected.copied().collect::<Vec<Key>>() {
            let attempts = self.untrack(key).expect("it was just seen");
            self.track(key, Attempts { due: context.now, ..attempts });
        }
    }
}

/// Only a hop has one.
fn owner_of<'a>(committed: &'a State, item: &Item) -> &'a str {
    let Item::Hop(id) = item else { return "" };
    committed.residents.get(*id).map_or("", |it| it.terms.launch.owner())
}

fn cargo(committed: &State, (to, sequence): Key) -> Option<Cargo> {
    Some(match committed.outbox.get(to, sequence)? {
        Item::Letter(letter) => Cargo::Letter(letter.clone()),
        Item::Launch(claimed) => Cargo::Launch(claimed.clone()),
        Item::Outcomes(consignment) => Cargo::Letter(Box::new(committed.letter_for(consignment))),
        Item::Hop(id) => {
            let resident = committed.residents.get(*id)?;
            let Wait::Hop { traveller, .. } = &resident.wait else { return None };
            Cargo::Agent(Box::new(resident.traveller(traveller.as_ref())?))
        }
    })
}

fn offer(committed: &State, (to, sequence): Key, mut cargo: Cargo, clocks: Clocks) -> Message {
    if let Cargo::Agent(traveller) = &mut cargo {
        traveller.clocks = traveller.last_reading.and(Some(clocks));
        traveller.source_excess = committed.excess_behind(to, sequence);
    }
    Message {
        from: committed.id,
        to,
        sequence,
        body: Body::Offer { floor: committed.outbox.floor(to), stamp: committed.stamp, cargo },
        options: Options,
    }
}

fn probe(committed: &State, (to, sequence): Key, cargo: &Cargo, attempt: u32) -> Message {
    let (floor, cargo_bytes) = (committed.outbox.floor(to), cargo.size_bytes() as u64);
    let source_excess = committed.excess_behind(to, sequence);
    Message {
        from: committed.id,
        to,
        sequence,
        body: Body::Probe { floor, kind: cargo.kind(), cargo_bytes, attempt, source_excess },
        options: Options,
    }
}

impl Leader {
    pub fn oldest_doubt(&self, now: Moment) -> Option<OldestDoubt> {
        // Only hops have any weight.
        let hops = self.transmitter.unsettled.iter().filter(|(_, attempts)| attempts.weight > 0);
        let ((to, _), attempts) = hops.min_by_key(|(_, attempts)| attempts.since)?;
        Some(OldestDoubt { to: *to, age: now.since(attempts.since) })
    }

    /// Handles a verdict: stops retrying the offer, and records the verdict. A repeated one is ignored.
    pub(super) fn settle(
        &mut self,
        context: Context<'_>,
        to: PlaceId,
        sequence: Sequence,
        verdict: Verdict,
        advice: Advice,
    ) {
        let now = context.now;
        let Some(attempts) = self.transmitter.untrack((to, sequence)) else { return };
        self.transmitter.windows.release((to, sequence));
        self.transmitter.destinations.hear_verdict(now, to, attempts.probes, advice.is_impaired);
        let mut witnessed = Vec::new();
        match self.draft.state().outbox.get(to, sequence) {
            Some(Item::Hop(id)) => {
                let was_full = verdict == Verdict::Refused(RefusalReason::Full);
                match was_full {
                    true => self.transmitter.full.insert(to),
                    false => self.transmitter.full.remove(&to),
                };
                if verdict == Verdict::Accepted {
                    self.outputs.push_back(Output::Hopped(now.since(attempts.since)));
                }
                if let Some(tenths @ 1..) = advice.backlog_tenths
                    && !advice.is_impaired
                    && let Some(resident) = self.draft.state().residents.get(*id)
                {
                    let time = Duration::from_millis(100) * tenths.into();
                    let batch = BatchTag::of(&resident.terms.launch);
                    self.outputs.push_back(Output::SlowLaunches(batch, to, now + time));
                }
                self.admission.hear_verdict(now, was_full, advice)
            }
            Some(Item::Launch(claimed)) => {
                let key = &claimed.launch.terms.launch;
                self.waiting_clients.handle_verdict(key, verdict, &mut self.outputs);
                // The claim notes when the launch has started.
                let (state, clock) = (self.draft.state(), self.clock.now());
                if state.version >= VERSION_16 && clock.since(state.clock).as_millis() > 0 {
                    self.draft.change_without_urgency(Change::Clock(clock), context);
                }
            }
            Some(Item::Outcomes(consignment)) => self.hear_of_consignment(
                context,
                to,
                (**consignment).clone(),
                verdict,
                advice.free_mib,
            ),
            Some(Item::Letter(letter)) if let Letter::Copies(launches) = &**letter => {
                let keys = launches.iter().map(|launch| &launch.key);
                let witness = &self.draft.state().witness;
                witnessed.extend(keys.filter(|key| witness.is_awaited_by(key)).cloned());
            }
            _ => {}
        }
        // This change is not urgent. If an agent waits for the verdict, its next step makes the record
        // urgent.
        let change = Change::Settle { to, sequence, verdict };
        match self.draft.state().lifecycle.is_frozen() {
            // The next part of the handover waits for it.
            true => self.draft.change(change),
            false => self.draft.change_without_urgency(change, context),
        }
        self.acknowledge_witnessed(witnessed);
    }
}
