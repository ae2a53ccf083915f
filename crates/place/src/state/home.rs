//! A place as the home of the launches that start there: it records each one, holds it until there
//! is room for it to start, and keeps its outcome until the batch is forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::batch::Batch;
use super::claims::{ClaimedLaunch, Claims, KnownLaunch};
use super::launch::{Effects, Launch};
use super::outcomes::outcome_bytes;
use super::{Alarm, Event, Inbound, Item, Lifecycle, State};
use crate::command::{NewLaunch, Outcome, Rejection, Reply, Report, Results};
use crate::ids::{Era, LaunchKey, Name, PlaceId};
use crate::inspect::{Tally, View};
use crate::letter::{Cancellation, ClosedBatches, Letter, Post, Posts, Target};
use crate::resident::Wakeup;
use crate::trace::Trace;

/// One reply holds outcomes up to about this size, and always at least one.
const RESULTS_BYTES_MAX: usize = 1 << 20;
const BATCHES_LISTED_MAX: usize = 256;

/// The message for a launch that the surviving places do not know. It is not reported as `Refused`,
/// because that would promise that it never began.
const MAY_HAVE_RUN: &str = "the launch's first place was declared lost, so it was not run; if it \
                            had been launched before, it may have run then";
const RETIRED: (&str, &str) = ("Refused", "the launch's first place refused it: retired");
const LOST: (&str, &str) =
    ("Refused", "the launch's first place has been declared lost, and refused it: retired");

/// The part of a place's state that other places and clients may still need after the place has
/// retired.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Home {
    pub inbound: Inbound,
    pub claims: Claims,
    batches: BTreeMap<Name, Batch>,
    loss: Loss,
    /// Batches that the place forgot before it retired. Its successor could not forget them at the
    /// handover, because it still had running launches in them.
    pub forgotten: BTreeSet<Name>,
    /// The home accepts only the sequence numbers of this era.
    pub era: Era,
}

/// Whether this home stands in for one that was lost with all its records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Loss {
    #[default]
    None,
    /// The loss recovery has yet to say which batches existed.
    Uncounted,
    /// These batches may have had launches here.
    Of(BTreeSet<Name>),
}

impl Home {
    pub fn in_place_of_a_lost_one(era: Era) -> Home {
        Home { era, loss: Loss::Uncounted, ..Home::default() }
    }

    pub fn learn_of_lost_batches(&mut self, batches: &[Name]) {
        if self.loss == Loss::Uncounted {
            self.loss = Loss::Of(batches.iter().cloned().collect());
        }
    }

    /// Whether the batch existed when this place was lost. The loss recovery has then rebuilt the records
    /// and claims of the launches that left a trace elsewhere, but there may have been others.
    pub fn may_lack_launches_of(&self, batch: &Name) -> bool {
        matches!(&self.loss, Loss::Of(batches) if batches.contains(batch))
    }

    /// The answer for a launch of which there is no record or claim here.
    pub fn no_such_launch(&self, batch: &Name) -> Rejection {
        if self.may_lack_launches_of(batch) { Rejection::Lost } else { Rejection::NoSuchLaunch }
    }

    pub fn batch_names(&self) -> impl Iterator<Item = Name> {
        self.batches.keys().cloned().chain(self.claims.batch_names())
    }

    /// Those that have a record or a confirmed claim here, given that this is the place `id`.
    pub fn known_launches(&self, id: PlaceId) -> impl Iterator<Item = KnownLaunch> {
        let recorded = self.batches.iter().flat_map(move |(name, batch)| {
            let running = batch.running.iter().map(|(id, launch)| (id, launch.arguments()));
            let all = running.chain(batch.outcomes.ids().map(|id| (id, &[][..])));
            all.map(move |(launch, arguments)| {
                let key = LaunchKey { batch: name.clone(), id: launch.clone() };
                KnownLaunch::new(key, id, arguments)
            })
        });
        recorded.chain(self.claims.launches(true))
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.batches.values().flat_map(|batch| batch.programs.iter().copied())
    }

    pub fn for_each_running(&mut self, mut visit: impl FnMut(&LaunchKey, &mut Launch)) {
        for (name, batch) in &mut self.batches {
            for (id, launch) in &mut batch.running {
                visit(&LaunchKey { batch: name.clone(), id: id.clone() }, launch);
            }
        }
    }

    pub fn count_running(&self) -> u64 {
        self.batches.values().map(|batch| batch.running.len() as u64).sum()
    }

    pub fn running(&self) -> impl Iterator<Item = &Launch> {
        self.batches.values().flat_map(|batch| batch.running.values())
    }

    pub fn running_from(
        &self,
        first: Option<LaunchKey>,
    ) -> impl Iterator<Item = (LaunchKey, &Launch)> {
        let (first_batch, first_id) = first.map(|key| (key.batch, key.id)).unwrap_or_default();
        self.batches.range(first_batch.clone()..).flat_map(move |(name, batch)| {
            let first = if *name == first_batch { first_id.clone() } else { Name::default() };
            let key = |id: &Name| LaunchKey { batch: name.clone(), id: id.clone() };
            batch.running.range(first..).map(move |(id, launch)| (key(id), launch))
        })
    }

    /// A page of the batches' tallies. A stand-in is busy until the loss recovery has told it which
    /// batches may be incomplete.
    pub fn tallies(
        &self,
        prefix: &Name,
        after: &Name,
        is_forgotten: impl Fn(&Name) -> bool,
    ) -> Result<View, Rejection> {
        if self.loss == Loss::Uncounted {
            return Err(Rejection::Busy);
        }
        let first = prefix.max(after).clone();
        let is_wanted = |name: &&Name| name.starts_with(prefix.as_str());
        let kept = self.batches.range(first.clone()..).take_while(|(name, _)| is_wanted(name));
        let kept = kept.map(|(name, batch)| (name.clone(), batch.tally()));
        let mut batches: BTreeMap<Name, Tally> = kept.take(BATCHES_LISTED_MAX + 2).collect();
        if let Loss::Of(lost) = &self.loss {
            let lost = lost.range(first..).take_while(is_wanted).filter(|name| !is_forgotten(name));
            for name in lost.take(BATCHES_LISTED_MAX + 2) {
                batches.entry(name.clone()).or_default().is_lost = true;
            }
        }
        batches.remove(after);
        let has_more = batches.len() > BATCHES_LISTED_MAX;
        let batches = batches.into_iter().take(BATCHES_LISTED_MAX).collect();
        Ok(View::Batches { batches, has_more })
    }

    /// The batches whose names begin with the prefix.
    pub fn batches_under<'a>(
        &'a self,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a Name, &'a Batch)> {
        let from = self.batches.range(Name::from(prefix)..);
        from.take_while(move |(name, _)| name.starts_with(prefix))
    }

    pub fn batch(&self, name: &str) -> Option<&Batch> {
        self.batches.get(name)
    }

    pub fn failures(&self, batch: &Name) -> View {
        self.batches
            .get(batch)
            .unwrap_or(&Batch::default())
            .failures(self.may_lack_launches_of(batch))
    }

    pub fn outcome(&self, key: &LaunchKey) -> Option<Arc<Outcome>> {
        self.batches.get(&key.batch)?.outcomes.get(&key.id)
    }

    /// The approximate size of the home when it is encoded. This takes time for each running launch.
    pub fn size_bytes(&self) -> u64 {
        let of_batch = |batch: &Batch| {
            let running = postcard::experimental::serialized_size(&batch.running);
            batch.outcomes.size_bytes() + running.expect("a launch can be encoded") as u64
        };
        self.batches.values().map(of_batch).sum::<u64>() + self.claims.size_bytes()
    }

    pub fn running_in(&self, batch: &str) -> u64 {
        self.batches.get(batch).map_or(0, |batch| batch.running.len() as u64)
    }

    pub fn launch(&self, key: &LaunchKey) -> Option<&Launch> {
        self.batches.get(&key.batch)?.running.get(&key.id)
    }

    pub fn has_record_of(&self, key: &LaunchKey) -> bool {
        let batch = self.batches.get(&key.batch);
        batch.is_some_and(|it| it.running.contains_key(&key.id) || it.outcomes.contains(&key.id))
    }

    /// A launch's output from this byte on, its trace from this entry on, and any outcome.
    pub fn progress(&self, key: &LaunchKey, from: u64, notes_from: u64) -> Option<Reply> {
        let reply = |output: &str, trace: Option<&Trace>, outcome| Reply::Progress {
            output: output.get(from as usize..).unwrap_or_default().to_owned(),
            trace: trace.map(|trace| trace.starting_at(notes_from)),
            outcome,
        };
        let batch = self.batches.get(&key.batch)?;
        if let Some(launch) = batch.running.get(&key.id) {
            return Some(reply(launch.output(), launch.trace(), None));
        }
        let outcome = batch.outcomes.get(&key.id)?;
        Some(reply(&outcome.output, outcome.trace.as_deref(), Some(outcome.clone())))
    }

    pub fn results(&self, batch: &Name, from: u64) -> Results {
        let (may_be_incomplete, era) = (self.may_lack_launches_of(batch), self.era);
        let Some(batch) = self.batches.get(batch) else {
            return Results { outcomes: Vec::new(), ended: 0, running: 0, may_be_incomplete, era };
        };
        let mut bytes = 0;
        let page = batch.outcomes.starting_at(from).take_while(|outcome| {
            let fits = bytes < RESULTS_BYTES_MAX;
            bytes += outcome_bytes(outcome);
            fits
        });
        Results {
            outcomes: page.collect(),
            ended: batch.outcomes.len(),
            running: batch.running.len() as u64,
            may_be_incomplete,
            era,
        }
    }
}

impl State {
    /// The home `at`, if it can answer for the batch.
    pub(crate) fn home_for(&self, at: PlaceId, batch: &Name) -> Result<&Home, Rejection> {
        if self.forgotten.contains(batch) || self.counted_home(at)?.forgotten.contains(batch) {
            return Err(Rejection::Forgotten(batch.clone()));
        }
        self.counted_home(at)
    }

    /// The home `at`. A stand-in is busy until the loss recovery has told it what survives.
    pub(crate) fn counted_home(&self, at: PlaceId) -> Result<&Home, Rejection> {
        self.homes.get(&at).filter(|home| home.loss != Loss::Uncounted).ok_or(Rejection::Busy)
    }

    pub(super) fn launch(&mut self, claimed: ClaimedLaunch, events: &mut Vec<Event>) {
        let ClaimedLaunch { registrar, launch, is_batch_cancelled } = claimed;
        let (key, home) = (&launch.terms.launch, launch.terms.home);
        if is_batch_cancelled && !self.is_closed(&key.batch) {
            self.cancel_batch(key.batch.clone(), events);
        }
        let record = Launch::new(&launch);
        // If the home is lost, the loss recovery may have found this launch's claim before the offer came.
        let Some(batch) = self.add_record(home, key, record) else { return };
        batch.programs.insert(launch.terms.program);
        if self.loss_recovery.is_lost(home) && self.loss_recovery.is_lost(registrar) {
            self.abandon(&launch, ("PlaceLost", MAY_HAVE_RUN), events);
        } else if self.cancellations.cancelled_batches.contains(&key.batch) {
            self.abandon(&launch, Cancellation::Requested.describe(), events);
        } else if self.loss_recovery.is_lost(home) {
            self.abandon(&launch, LOST, events);
        } else if home != self.id || self.lifecycle != Lifecycle::Open {
            self.abandon(&launch, RETIRED, events);
        } else {
            self.queue.push(launch, self.clock);
        }
    }

    /// Returns the launch's batch, or `None` if the launch has a record already.
    fn add_record(&mut self, home: PlaceId, key: &LaunchKey, record: Launch) -> Option<&mut Batch> {
        let time_of_day = self.time_of_day();
        let home = Some(self.homes.entry(home).or_default()).filter(|it| !it.has_record_of(key))?;
        let batch = home.batches.entry(key.batch.clone()).or_default();
        batch.running.insert(key.id.clone(), record);
        batch.began.get_or_insert(time_of_day);
        Some(batch)
    }

    /// Ends a launch that never began.
    fn abandon(
        &mut self,
        launch: &NewLaunch,
        (kind, message): (&str, &str),
        events: &mut Vec<Event>,
    ) {
        let report = Report::bare(kind, message, launch.terms.home);
        self.with_launch(launch.terms.home, &launch.terms.launch, events, |launch, effects| {
            launch.abandon(report, effects);
        });
    }

    /// A place that has closed will never have room for the launches that wait.
    pub(super) fn set_lifecycle(&mut self, lifecycle: Lifecycle, events: &mut Vec<Event>) {
        self.lifecycle = lifecycle;
        for launch in self.queue.remove_all(|_| true) {
            self.abandon(&launch, RETIRED, events);
        }
    }

    /// If `home` is lost and its stand-in has no record of the launch, creates a blank record, and
    /// returns `true`. The launch can then continue, provided that none of its letters were lost.
    fn rebuild_record(&mut self, home: PlaceId, key: &LaunchKey) -> bool {
        self.homes.get(&home).is_some_and(|home| home.loss != Loss::None)
            && !self.forgotten.contains(&key.batch)
            && self.add_record(home, key, Launch::rebuilt()).is_some()
    }

    /// Until the loss recovery is over, any letter can be the first sign of a launch whose home was lost.
    pub(super) fn rebuild_records_for(&mut self, home: PlaceId, letter: &Letter) {
        let Some(loss) = self.homes.get(&home).map(|home| &home.loss) else { return };
        let is_uncounted = *loss == Loss::Uncounted;
        let keys: Vec<&LaunchKey> = match letter {
            _ if *loss == Loss::None => return,
            Letter::Posts(Posts { launch, .. }) | Letter::Stranded { launch, .. } => vec![launch],
            Letter::LiveAgents(all) => all.iter().map(|(launch, _)| launch).collect(),
            _ => return,
        };
        for key in keys {
            if is_uncounted {
                self.rebuild_record(home, key);
            }
            if let Some(batch) =
                self.homes.get_mut(&home).and_then(|it| it.batches.get_mut(&key.batch))
            {
                batch.programs.extend(letter.programs());
            }
        }
    }

    pub(super) fn read_lost_record(&mut self, known: KnownLaunch, events: &mut Vec<Event>) {
        let KnownLaunch { key, home, arguments } = known;
        // A loss recovery finds every living agent. So if a launch first becomes known after the
        // recovery, it has no living agents.
        let is_too_late = self.rebuild_record(home, &key) && self.counted_home(home).is_ok();
        self.with_launch(home, &key, events, |launch, effects| {
            launch.restore_arguments(arguments);
            if is_too_late {
                launch.judge(home, effects);
            }
        });
    }

    pub(super) fn cancel(&mut self, home: PlaceId, key: &LaunchKey, events: &mut Vec<Event>) {
        for launch in self.queue.remove_all(|each| each == key) {
            self.abandon(&launch, Cancellation::Requested.describe(), events);
        }
        self.with_launch(home, key, events, |launch, effects| {
            launch.cancel(Cancellation::Requested, effects)
        });
    }

    pub(super) fn cancel_batch(&mut self, name: Name, events: &mut Vec<Event>) {
        self.cancellations.cancelled_batches.insert(name.clone());
        for launch in self.queue.remove_all(|key| key.batch == name) {
            self.abandon(&launch, Cancellation::Requested.describe(), events);
        }
        let mut running = Vec::new();
        for (id, home) in &self.homes {
            let launches =
                home.batches.get(&name).into_iter().flat_map(|batch| batch.running.keys());
            running.extend(
                launches.map(|launch| (*id, LaunchKey { batch: name.clone(), id: launch.clone() })),
            );
        }
        for (home, key) in running {
            self.with_launch(home, &key, events, |launch, effects| {
                launch.cancel(Cancellation::Requested, effects)
            });
        }
        self.wake_cancelled(events);
    }

    pub(super) fn forget(&mut self, batch: Name, events: &mut Vec<Event>) {
        for home in self.homes.values_mut() {
            home.batches.remove(&batch);
            home.claims.forget(&batch);
            home.forgotten.remove(&batch);
        }
        self.cancellations.forget(&batch);
        self.loss_recovery.forget(&batch);
        self.leases.forget(&batch);
        self.forgotten.insert(batch);
        if self.loss_recovery.has_losses() {
            self.wake_cancelled(events);
        }
    }

    pub(crate) fn closed_batches(&self) -> ClosedBatches {
        ClosedBatches {
            cancelled: self.cancellations.cancelled_batches.iter().cloned().collect(),
            forgotten: self.forgotten.iter().cloned().collect(),
        }
    }

    /// Learns the names of the batches that another place had closed, before answering on that place's
    /// behalf.
    pub(super) fn close_batches(&mut self, closed: ClosedBatches, events: &mut Vec<Event>) {
        for batch in closed.cancelled {
            if !self.is_closed(&batch) {
                self.cancel_batch(batch, events);
            }
        }
        // A launch can be accepted while its batch is being forgotten, and must not lose its launch
        // record.
        for batch in closed.forgotten {
            if self.running_in(&batch) == 0 {
                self.forget(batch, events);
            }
        }
    }

    /// How many of the batch's launches run at all the homes here.
    pub(crate) fn running_in(&self, batch: &Name) -> u64 {
        self.homes.values().map(|home| home.running_in(batch)).sum()
    }

    pub(super) fn tell_added_places(&mut self, places: &[PlaceId], events: &mut Vec<Event>) {
        let closed = self.closed_batches();
        for place in places {
            self.places_told = PlaceId(place.0 + 1);
            if !(closed.cancelled.is_empty() && closed.forgotten.is_empty()) {
                self.outbox.push(
                    *place,
                    Item::letter(Letter::ClosedBatches(closed.clone())),
                    events,
                );
            }
        }
    }

    fn is_closed(&self, batch: &Name) -> bool {
        self.cancellations.cancelled_batches.contains(batch) || self.forgotten.contains(batch)
    }

    /// Shares the full blocks of outcomes with the committed state, so that a leader does not hold them
    /// twice.
    pub(crate) fn share_outcomes_of(&mut self, committed: &State, home: PlaceId, batch: &Name) {
        let own = self.homes.get_mut(&home).and_then(|home| home.batches.get_mut(batch));
        let other = committed.homes.get(&home).and_then(|home| home.batches.get(batch));
        if let Some((own, other)) = own.zip(other) {
            own.outcomes.share_blocks_of(&other.outcomes);
        }
    }

    pub(super) fn read_posts(&mut self, home: PlaceId, letter: Posts, events: &mut Vec<Event>) {
        let key = letter.launch.clone();
        let batch = self.homes.get(&home).and_then(|home| home.batches.get(&key.batch));
        if batch.is_some_and(|batch| batch.running.contains_key(&key.id)) {
            self.with_launch(home, &key, events, |launch, effects| launch.read(letter, effects));
        } else if matches!(letter.posts.last(), Some(Post::Await { .. })) {
            // An agent outlives its launch's record only when a place has been lost.
            self.outbox.answer(letter.address, Wakeup::Cancelled(Cancellation::PlaceLost), events);
        }
    }

    /// Calls `act` on a running launch, carries out the effects, and stores the outcome if the launch
    /// has ended.
    pub(super) fn with_launch(
        &mut self,
        home: PlaceId,
        key: &LaunchKey,
        events: &mut Vec<Event>,
        act: impl FnOnce(&mut Launch, &mut Effects),
    ) {
        let time_of_day = self.time_of_day();
        let Some(batch) =
            self.homes.get_mut(&home).and_then(|home| home.batches.get_mut(&key.batch))
        else {
            return;
        };
        let Some(launch) = batch.running.get_mut(&key.id) else { return };
        let mut effects = Effects::new(self.clock);
        act(launch, &mut effects);
        let has_ended = launch.has_ended();
        batch.note_failed_children(&key.id, &effects.failed_children);
        if has_ended && let Some(launch) = batch.running.remove(&key.id) {
            let outcome = launch.into_outcome(key.id.clone(), self.id);
            events.push(Event::Ended { has_failed: outcome.result.is_err() });
            if batch.file(outcome, time_of_day) {
                events.push(Event::BlockFull { home, batch: key.batch.clone() });
            }
        }
        if has_ended || effects.has_news {
            events.push(Event::News);
        }
        let leaves_orphans = effects.leaves_orphans;
        self.carry_out(home, key, effects, events);
        if has_ended && !leaves_orphans {
            self.cancellations.withdraw(key);
        }
    }

    fn carry_out(
        &mut self,
        home: PlaceId,
        key: &LaunchKey,
        effects: Effects,
        events: &mut Vec<Event>,
    ) {
        for (address, wakeup) in effects.wakeups {
            self.outbox.answer(address, wakeup, events);
        }
        self.woken.extend(effects.woken.into_iter().map(|woken| (home, key.clone(), woken)));
        for (agent, due, is_set) in effects.alarms {
            let alarm = (due, Alarm::Receive { home, launch: key.clone(), agent });
            if is_set {
                self.alarms.insert(alarm)
            } else {
                self.alarms.remove(&alarm)
            };
        }
        // A cancelled batch needs no announcement, because the client tells every place about it.
        if !self.cancellations.cancelled_batches.contains(&key.batch) {
            for (agent, cancellation) in effects.cancellations {
                let target = Target { launch: key.clone(), agent };
                events.push(Event::Cancelled(Box::new(target.clone()), cancellation));
                self.cancellations.issue(target, cancellation);
            }
        }
    }
}
