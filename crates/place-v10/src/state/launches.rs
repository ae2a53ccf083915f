//! How changes apply to the launches whose home this is: each is recorded, held until there is room
//! for it to start, and has its outcome kept until the batch is forgotten.

use super::{Item, Lifecycle, State};
use crate::agent::cancellation::{Cancellation, Target};
use crate::agent::launch::{ClaimedLaunch, KnownLaunch, NewLaunch};
use crate::agent::post::{Post, Posts};
use crate::agent::report::Report;
use crate::agent::resident::{Alarm, Wakeup};
use crate::command::ClosedBatches;
use crate::home::{Batch, Effects, Home, Launch, Loss};
use crate::ledger::name_bytes;
use crate::letter::Letter;
use waypoint_primitives::ids::{LaunchKey, Name, PlaceId, owner_of};

/// The message for a launch that the surviving places do not know. It is not reported as `Refused`,
/// because that would promise that it never began.
const MAY_HAVE_RUN: &str = "the launch's first place was declared lost, so it was not run; if it \
                            had been launched before, it may have run then";
const RETIRED: (&str, &str) = ("Refused", "the launch's first place refused it: retired");
const LOST: (&str, &str) =
    ("Refused", "the launch's first place has been declared lost, and refused it: retired");

impl State {
    /// The home `at`. A stand-in is busy until the loss recovery has told it what survives.
    pub fn counted_home(&self, at: PlaceId) -> Option<&Home> {
        self.homes.get(&at).filter(|home| home.loss != Loss::Uncounted)
    }

    pub(super) fn launch(&mut self, claimed: ClaimedLaunch) {
        let ClaimedLaunch { registrar, launch, is_batch_cancelled } = claimed;
        let (key, home) = (&launch.terms.launch, launch.terms.home);
        if is_batch_cancelled && !self.is_closed(&key.batch) {
            self.cancel_batch(key.batch.clone());
        }
        if self.witness.place.is_none() && self.homes.contains_key(&registrar) {
            self.witness.owe_copies();
        }
        let record = Launch::new(&launch);
        // If the home is lost, the loss recovery may have found this launch's claim before the offer came.
        let Some(batch) = self.add_record(home, key, record) else { return };
        batch.programs.insert(launch.terms.program);
        if self.loss_recovery.is_lost(home) && self.loss_recovery.is_lost(registrar) {
            self.abandon(&launch, ("PlaceLost", MAY_HAVE_RUN));
            self.add_salvaged(home, key);
        } else if self.cancellations.cancelled_batches.contains(&key.batch) {
            self.abandon(&launch, Cancellation::Requested.describe());
        } else if self.loss_recovery.is_lost(home) {
            self.abandon(&launch, LOST);
        } else if home != self.id || self.lifecycle != Lifecycle::Open {
            self.abandon(&launch, RETIRED);
        } else {
            self.queue.push(launch, self.clock);
        }
    }

    /// Returns the launch's batch, or `None` if the launch has a record already.
    fn add_record(&mut self, home: PlaceId, key: &LaunchKey, record: Launch) -> Option<&mut Batch> {
        let time_of_day = self.time_of_day();
        let home = Some(self.homes.entry(home).or_default()).filter(|it| !it.has_record_of(key))?;
        home.bytes.add(key.owner(), record.size_bytes());
        let batch = home.batches.entry(key.batch.clone()).or_default();
        batch.counted_bytes += record.size_bytes();
        batch.running.insert(key.id.clone(), record);
        batch.began.get_or_insert(time_of_day);
        Some(batch)
    }

    /// Ends a launch that never began.
    fn abandon(&mut self, launch: &NewLaunch, (kind, message): (&str, &str)) {
        let report = Report::bare(kind, message, launch.terms.home);
        self.with_launch(launch.terms.home, &launch.terms.launch, |launch, effects| {
            launch.abandon(report, effects);
        });
    }

    /// A place that has closed will never have room for the launches that wait.
    pub(super) fn set_lifecycle(&mut self, lifecycle: Lifecycle) {
        self.lifecycle = lifecycle;
        for launch in self.queue.remove_all(|_| true) {
            self.abandon(&launch, RETIRED);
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

    pub(super) fn read_lost_record(&mut self, known: KnownLaunch) {
        self.hear_of_doubt(&known);
        let KnownLaunch { key, home, arguments, is_cancelled, is_batch_in_doubt } = known;
        // A loss recovery finds every living agent. So if a launch first becomes known after the
        // recovery, it has no living agents.
        let is_too_late = self.rebuild_record(home, &key) && self.counted_home(home).is_some();
        self.with_launch(home, &key, |launch, _| launch.restore_arguments(arguments));
        if is_cancelled {
            self.cancel(home, &key);
        }
        if is_too_late {
            // If this place is the registrar too, no other may know that the batch is in doubt.
            if is_batch_in_doubt {
                self.witness.owe_copies();
            }
            self.judge_launch(home, &key, home);
        }
    }

    pub(super) fn cancel(&mut self, home: PlaceId, key: &LaunchKey) {
        for launch in self.queue.remove_all(|each| each == key) {
            self.abandon(&launch, Cancellation::Requested.describe());
        }
        self.with_launch(home, key, |launch, effects| {
            launch.cancel(Cancellation::Requested, effects)
        });
        // The client that cancelled the batch may have been interrupted before it had told every place.
        if self.cancellations.cancelled_batches.contains(&key.batch)
            && self.is_running(home, key)
            && !self.cancellations.is_issued_for(key)
        {
            self.issue(Target { launch: key.clone(), agent: None }, Cancellation::Requested);
        }
    }

    pub fn is_running(&self, home: PlaceId, key: &LaunchKey) -> bool {
        let batch = self.homes.get(&home).and_then(|home| home.batches.get(&key.batch));
        batch.is_some_and(|batch| batch.running.contains_key(&key.id))
    }

    fn issue(&mut self, target: Target, cancellation: Cancellation) {
        self.cancellations.issue(target, cancellation);
    }

    pub(super) fn cancel_batch(&mut self, name: Name) {
        self.count_closing(&name);
        self.cancellations.cancelled_batches.insert(name.clone());
        for launch in self.queue.remove_all(|key| key.batch == name) {
            self.abandon(&launch, Cancellation::Requested.describe());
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
            self.with_launch(home, &key, |launch, effects| {
                launch.cancel(Cancellation::Requested, effects)
            });
        }
        self.wake_cancelled();
    }

    pub(super) fn forget(&mut self, batch: Name) {
        self.count_closing(&batch);
        for home in self.homes.values_mut() {
            home.remove_batch(&batch);
            home.claims.forget(&batch);
            home.copies.forget(&batch);
            home.salvaged.retain(|key, _| key.batch != batch);
            home.remains.retain(|key, _| key.batch != batch);
            home.newest_images.retain(|(key, _), _| key.batch != batch);
            home.forgotten.remove(&batch);
        }
        self.cancellations.forget(&batch);
        self.loss_recovery.forget(&batch);
        self.leases.forget(&batch);
        self.launch_holds.retain(|(held, _), _| *held != batch);
        self.witness.forget(&batch);
        self.forgotten.insert(batch);
        if self.loss_recovery.has_losses() {
            self.wake_cancelled();
        }
    }

    pub fn closed_batches(&self) -> ClosedBatches {
        ClosedBatches {
            is_complete: !self.is_newcomer,
            cancelled: self.cancellations.cancelled_batches.iter().cloned().collect(),
            forgotten: self.forgotten.iter().cloned().collect(),
            doubtful: self.loss_recovery.doubtful_batches(),
        }
    }

    /// Learns the names of the batches that another place had closed, before answering on that place's
    /// behalf.
    pub(super) fn close_batches(&mut self, closed: ClosedBatches) {
        self.is_newcomer &= !closed.is_complete;
        if let Some(batches) = &closed.doubtful {
            self.keep_list_of_doubts(batches);
        }
        for batch in closed.cancelled {
            if !self.is_closed(&batch) {
                self.cancel_batch(batch);
            }
        }
        // A launch can be accepted while its batch is being forgotten, and must not lose its launch
        // record.
        for batch in closed.forgotten {
            if self.running_in(&batch) == 0 {
                self.forget(batch);
            }
        }
    }

    /// How many of the batch's launches run at all the homes here.
    pub fn running_in(&self, batch: &Name) -> u64 {
        self.homes.values().map(|home| home.running_in(batch)).sum()
    }

    pub(super) fn tell_added_places(&mut self, places: &[PlaceId]) {
        let closed = self.closed_batches();
        for place in places {
            self.places_told = PlaceId(place.0 + 1);
            if *place != self.id {
                self.outbox.push(*place, Item::letter(Letter::ClosedBatches(closed.clone())));
            }
        }
    }

    fn count_closing(&mut self, batch: &Name) {
        if !self.is_closed(batch) {
            self.closed_bytes.add(owner_of(batch), name_bytes(batch));
        }
    }

    fn is_closed(&self, batch: &Name) -> bool {
        self.cancellations.cancelled_batches.contains(batch) || self.forgotten.contains(batch)
    }

    pub(super) fn read_posts(&mut self, home: PlaceId, letter: Posts) {
        let key = letter.launch.clone();
        if self.is_running(home, &key) {
            self.with_launch(home, &key, |launch, effects| launch.read(letter, effects));
        } else if matches!(letter.posts.last(), Some(Post::Await { .. })) {
            // An agent outlives its launch's record only when a place has been lost.
            self.answer(letter.address, &key, Wakeup::Cancelled(Cancellation::PlaceLost));
        }
    }

    /// Calls `act` on a running launch, carries out the effects, and stores the outcome if the launch
    /// has ended.
    pub(super) fn with_launch(
        &mut self,
        home: PlaceId,
        key: &LaunchKey,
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
        let old_bytes = launch.size_bytes();
        act(launch, &mut effects);
        let (has_ended, owes_joins) = (launch.has_ended(), launch.owed_places().next().is_some());
        let (mut new_bytes, mut saved_bytes) = (launch.size_bytes(), 0);
        batch.note_failed_children(&key.id, &effects.failed_children);
        let mut ended = None;
        if has_ended && let Some(launch) = batch.running.remove(&key.id) {
            let arguments = launch.arguments().clone();
            ended = Some(KnownLaunch { arguments, ..KnownLaunch::new(key.clone(), home) });
            let outcome = launch.into_outcome(key.id.clone(), self.id);
            (new_bytes, saved_bytes) = (outcome.stored_bytes(), outcome.saved_bytes());
            batch.file(outcome, time_of_day);
        }
        if let Some(home) = self.homes.get_mut(&home) {
            // An outcome has no arguments, and they must outlast the loss of the registrar.
            if let Some(ended) = ended {
                home.copies.learn(&ended);
            }
            home.recount(&key.batch, old_bytes, new_bytes, saved_bytes);
            match owes_joins && !has_ended {
                true => home.owing.insert(key.clone()),
                false => home.owing.remove(key),
            };
        }
        let leaves_orphans = effects.leaves_orphans;
        self.carry_out(home, key, effects);
        if has_ended && !leaves_orphans {
            self.cancellations.withdraw(key);
        }
    }

    fn carry_out(&mut self, home: PlaceId, key: &LaunchKey, effects: Effects) {
        for (address, wakeup) in effects.wakeups {
            self.answer(address, key, wakeup);
        }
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
                self.issue(Target { launch: key.clone(), agent }, cancellation);
            }
        }
    }
}
