//! The driver, which runs at the node that leads the first keeper of schedules. It has a task for each schedule, which
//! sleeps until something is due.

use std::collections::{BTreeMap, HashMap};
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::{join, join_all, try_join_all};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{Id, JoinSet};
use tokio::time::{Instant, sleep};
use waypoint_api::{Overlap, Problem};
use waypoint_node::NodeMetrics;
use waypoint_place::schedules::{Epoch, ScheduleCommand, ScheduleReply, TickName, candidates};
use waypoint_place::{Command, Name, PlaceId, VERSION_16};
use waypoint_schedule::{Counts, Expiry, Run, Schedule, Stage, World};

use super::clock::AgreedClock;
use super::roster::ROSTER;
use super::silence::Silences;
use super::store::Known;
use super::{PAUSE_MAX, PAUSE_MIN, expiry, may_pass, persist, tick};
use crate::http::allowance::Allowance;
use crate::http::gateway::{Call, Gateway, unexpected};

/// How often a replica of the first keeper looks whether it leads.
const LEAD_INTERVAL: Duration = Duration::from_millis(500);
/// A task looks at the time of day at least this often, because that may be changed.
const SLEEP_MAX: Duration = Duration::from_secs(60);
/// Launches that are held are looked at this often, and a little less often for each tick that has some.
const HELD_INTERVAL: Duration = Duration::from_secs(1);
const COPY_INTERVAL: Duration = Duration::from_secs(1);
const COPIES_AT_ONCE: usize = 64;
const EXPIRIES_AT_ONCE: usize = 8;

/// The schedules that this node drives. It has none unless it leads their place.
pub struct Driven {
    all: Mutex<BTreeMap<Name, Arc<Tended>>>,
    /// Whether it has read them since it began to lead.
    has_read: AtomicBool,
    /// For the lines of plans, while they are being sent.
    pub(super) room: Allowance,
    pub(super) silences: Silences,
    pub(super) clock: AgreedClock,
    pub(super) epoch: Mutex<Epoch>,
}

/// One schedule, as the tasks that work on it share it.
pub(super) struct Tended {
    pub call: Call,
    pub name: Name,
    known: watch::Sender<Known>,
    /// Writes that were made together would only refuse each other.
    turn: tokio::sync::Mutex<()>,
    /// In format 15, the last tick that this driver has started, and when.
    last_start: Mutex<Option<(i64, i64)>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Job {
    Plan(i64),
    Forget(Expiry),
}

/// What `/metrics` shows of one schedule.
pub struct Gauges {
    pub name: Name,
    pub late_seconds: f64,
    pub has_failed: bool,
}

impl Default for Driven {
    fn default() -> Driven {
        let (all, has_read, silences, clock, epoch) = Default::default();
        Driven { all, has_read, room: Allowance::new(), silences, clock, epoch }
    }
}

impl Driven {
    /// Those that are set or lost, once they have been read.
    pub(super) fn names(&self) -> Option<Vec<Name>> {
        let all = self.has_read.load(Ordering::Relaxed).then(|| self.all.lock())?;
        Some(
            all.values().filter(|it| it.schedule().is_listed()).map(|it| it.name.clone()).collect(),
        )
    }
}

pub async fn drive(gateway: Arc<Gateway>) {
    let call = &super::own_call(gateway);
    join(drive_while_leading(call), join_all([0, 1, 2].map(|it| stand_by_while_leading(call, it))))
        .await;
}

async fn drive_while_leading(call: &Call) {
    loop {
        let (epoch, keeper) = (call.epoch(), call.first_keeper());
        if let Some(lead) = call.current_lead(keeper).await {
            let deposed = async {
                while call.epoch() == epoch && call.current_lead(keeper).await == Some(lead) {
                    sleep(LEAD_INTERVAL).await;
                }
            };
            tokio::select! {
                Err(problem) = lead_schedules(call, epoch) => tracing::warn!("schedules are held up: {problem}"),
                () = deposed => {}
            }
            call.gateway.schedules.has_read.store(false, Ordering::Relaxed);
            call.gateway.schedules.all.lock().clear();
            if call.epoch() != epoch {
                continue;
            }
        }
        sleep(LEAD_INTERVAL).await;
    }
}

async fn stand_by_while_leading(call: &Call, candidate: usize) {
    loop {
        sleep(LEAD_INTERVAL).await;
        let all = candidates(&call.directory()).filter(|_| call.epoch() != Epoch::LAST);
        if let Some(all) = all
            && let Some(lead) = call.current_lead(all[candidate]).await
        {
            let deposed = async {
                while call.current_lead(all[candidate]).await == Some(lead) {
                    sleep(LEAD_INTERVAL).await;
                }
            };
            tokio::select! {
                _ = call.stand_by(all, candidate) => {}
                () = deposed => {}
            }
        }
    }
}

impl Call {
    /// The place that answers for this keeper, and the term, if this node leads it.
    async fn current_lead(&self, keeper: PlaceId) -> Option<(PlaceId, u64)> {
        let (map, keeper) = (self.gateway.node.map(), self.directory().resolve(keeper));
        let is_loaded = self.is_finalized() && !map.is_placeholder() && !map.is_loading();
        if !is_loaded || !map.members(keeper).any(|node| node == self.gateway.me) {
            return None;
        }
        let metrics = self.gateway.node.metrics_of(self.gateway.me, u64::MAX).await?;
        self.note_time(&metrics);
        self.lead_in(&metrics, keeper)
    }

    fn lead_in(&self, metrics: &NodeMetrics, keeper: PlaceId) -> Option<(PlaceId, u64)> {
        let keeper = self.directory().resolve(keeper);
        metrics.led.iter().find(|led| led.place == keeper).map(|led| (keeper, led.term))
    }

    /// It is `None` unless this node drives the schedules.
    pub fn schedule_gauges(&self, metrics: &NodeMetrics) -> Option<Vec<Gauges>> {
        self.lead_in(metrics, self.first_keeper())
            .filter(|_| self.gateway.schedules.has_read.load(Ordering::Relaxed))?;
        let all = Vec::from_iter(self.gateway.schedules.all.lock().values().cloned());
        let gauges = |tended: Arc<Tended>| {
            let schedule = tended.schedule();
            let (name, late_seconds) = (tended.name.clone(), self.late_seconds(&schedule));
            schedule.is_listed().then(|| Gauges {
                name,
                late_seconds,
                has_failed: schedule.is_failing(self.now()),
            })
        };
        Some(all.into_iter().filter_map(gauges).collect())
    }
}

/// Dropping it ends all the tasks.
async fn lead_schedules(call: &Call, epoch: Epoch) -> Result<(), Problem> {
    // A stand-in gathers its copies before it answers this.
    let none = Name::default();
    persist(|| call.read_schedule(&none)).await?;
    if call.epoch() != epoch {
        return pending().await;
    }
    tokio::select! {
        followed = follow_changes(call, call.keeper_in(epoch)) => followed,
        kept = call.keep_roster() => kept,
        kept = follow_upgrade(call, epoch) => kept,
        () = keep_copies(call) => Ok(()),
    }
}

/// A cluster with panels begins its first epoch once it is finalized.
async fn follow_upgrade(call: &Call, epoch: Epoch) -> Result<(), Problem> {
    while epoch == Epoch::NONE && candidates(&call.directory()).is_none() {
        sleep(LEAD_INTERVAL).await;
    }
    persist(|| call.find_first_keeper()).await?;
    pending().await
}

async fn follow_changes(call: &Call, keeper: PlaceId) -> Result<(), Problem> {
    // The first keeper may have gone on from an old disk. A tick would then overwrite the newer copies.
    let others = call.other_keepers().into_iter().filter(|it| !call.silent_places().contains(it));
    join_all(others.map(|other| call.gather_from(other))).await;
    let (mut tasks, mut after) = (JoinSet::new(), 0);
    loop {
        let watch = || call.ask_about_schedules(keeper, ScheduleCommand::Watch { after });
        let ScheduleReply::Changes(changed, last) = persist(watch).await? else {
            return Err(unexpected());
        };
        after = last;
        for stored in changed.into_iter().filter(|it| it.name != ROSTER) {
            let name = stored.name.clone();
            let Ok(known) = Known::decode(stored) else {
                tracing::error!("the schedule {name:?} cannot be read, so it makes no ticks");
                continue;
            };
            let mut all = call.gateway.schedules.all.lock();
            let tended = all.entry(name.clone()).or_insert_with(|| {
                let tended = Arc::new(Tended::new(call.clone(), Known::unset(&name)));
                tasks.spawn(tend(tended.clone()));
                tended
            });
            tended.learn(known);
        }
        call.gateway.schedules.has_read.store(true, Ordering::Relaxed);
    }
}

/// Keeps the other keepers up to date. First it takes what they have, in case the first keeper has lost data.
async fn keep_copies(call: &Call) {
    let mut copied = HashMap::<PlaceId, BTreeMap<Name, u64>>::new();
    loop {
        sleep(COPY_INTERVAL).await;
        let keepers = call.other_keepers();
        copied.retain(|keeper, _| keepers.contains(keeper));
        for keeper in keepers {
            if !copied.contains_key(&keeper) && call.gather_from(keeper).await.is_err() {
                continue;
            }
            let revisions = copied.entry(keeper).or_default();
            let outdated =
                Vec::from_iter(call.gateway.schedules.all.lock().values().filter_map(|it| {
                    let stored = &it.known.borrow().stored;
                    (revisions.get(&stored.name) != Some(&stored.revision)).then(|| stored.clone())
                }));
            let copy = |stored| async move {
                call.copy_schedule(&stored, call.first_keeper(), keeper).await.map(|()| stored)
            };
            let mut copies = stream::iter(outdated).map(copy).buffer_unordered(COPIES_AT_ONCE);
            while let Some(Ok(stored)) = copies.next().await {
                revisions.insert(stored.name, stored.revision);
            }
        }
    }
}

async fn tend(tended: Arc<Tended>) {
    let (mut news, mut changed_at) = (tended.known.subscribe(), Instant::now());
    let (mut tasks, mut jobs) = (JoinSet::new(), HashMap::<Id, Job>::new());
    loop {
        news.mark_unchanged();
        let stepped = tended.step().await;
        let schedule = tended.schedule();
        for job in tended.jobs(&schedule) {
            if !jobs.values().any(|it| *it == job) {
                jobs.insert(tasks.spawn(work(tended.clone(), job)).id(), job);
            }
        }
        let pause = match stepped {
            Ok(true) => Duration::ZERO,
            Ok(false) => pause_after(&schedule, tended.call.time(), changed_at.elapsed()),
            Err(_) => PAUSE_MAX,
        };
        let is_over =
            schedule.settings().is_none() && jobs.is_empty() && schedule.expiries.is_empty();
        tokio::select! {
            _ = news.changed() => changed_at = Instant::now(),
            Some(ended) = tasks.join_next_with_id() => {
                jobs.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
            }
            () = async { if is_over { pending().await } else { sleep(pause).await } } => {}
        }
    }
}

/// How long nothing is due. Launches that have run for a while are looked at less often.
fn pause_after(schedule: &Schedule, time: f64, unchanged_for: Duration) -> Duration {
    let now = time as i64;
    let expiry = schedule.expiries.iter().map(|it| it.at).find(|at| *at > now);
    let until =
        |at: i64| Duration::from_secs_f64((at as f64 - time).clamp(0.0, SLEEP_MAX.as_secs_f64()));
    let count = |stage| schedule.runs.iter().filter(|run| run.stage == stage).count() as u32;
    let running =
        (count(Stage::Running) > 0).then(|| (unchanged_for / 4).clamp(PAUSE_MIN, PAUSE_MAX));
    let held =
        Some(count(Stage::Held)).filter(|it| *it > 0).map(|it| HELD_INTERVAL + PAUSE_MIN * it);
    // It may have come due since the last step, or wait for its place or for the cluster to be resumed.
    let is_waiting = schedule.has_ticks_due(now) || schedule.runs.iter().any(Run::is_waiting);
    let waiting = is_waiting.then(|| unchanged_for.clamp(PAUSE_MIN, PAUSE_MAX));
    let times = schedule.next_due(now).into_iter().chain(expiry).map(until);
    times.chain(running).chain(held).chain(waiting).fold(SLEEP_MAX, Duration::min)
}

async fn work(tended: Arc<Tended>, job: Job) {
    let worked = match job {
        Job::Plan(due) => tick::carry_out(&tended, due).await,
        Job::Forget(expiry) => expiry::carry_out(&tended, expiry).await,
    };
    if let Err(problem) = worked {
        if !problem.code.is_transient() {
            tracing::warn!("the schedule {:?} is held up: {problem}", tended.name);
        }
        sleep(PAUSE_MAX).await;
    }
}

impl Tended {
    pub fn new(call: Call, known: Known) -> Tended {
        let (name, (turn, last_start)) = (known.stored.name.clone(), Default::default());
        Tended { call, name, known: watch::Sender::new(known), turn, last_start }
    }

    pub fn schedule(&self) -> Arc<Schedule> {
        self.known.borrow().schedule.clone()
    }

    pub fn known(&self) -> Known {
        self.known.borrow().clone()
    }

    pub fn learn(&self, new: Known) {
        self.known.send_if_modified(|known| {
            (new.stored.revision > known.stored.revision).then(|| *known = new).is_some()
        });
    }

    pub async fn change<T>(&self, change: impl Fn(&mut Schedule) -> T) -> Result<T, Problem> {
        Ok(self.revise(change).await?.1)
    }

    /// The same, and it returns the revision that has the change.
    pub async fn revise<T>(
        &self,
        change: impl Fn(&mut Schedule) -> T,
    ) -> Result<(Known, T), Problem> {
        let _turn = self.turn.lock().await;
        let (known, result) =
            self.call.change_schedule(self.known(), false, |it| Ok(change(it))).await?;
        self.learn(known.clone());
        Ok((known, result))
    }

    /// Looks at the launches, and deals with the ticks that are due. Returns whether more of those are ready.
    async fn step(&self) -> Result<bool, Problem> {
        let (call, name) = (&self.call, &self.name);
        let (now, counts) = call.look_before_ticks(name, &self.schedule()).await;
        if call.directory().cluster_version < VERSION_16 {
            return self.step_in_format_15(now, &counts).await;
        }
        self.change(|it| call.in_world_of(name, now, &counts, |world| it.advance(world))).await
    }

    /// That format cannot say that a run has no batch yet. So a tick is left to wait until its batch can be made. This
    /// can go when the format does.
    async fn step_in_format_15(
        &self,
        now: i64,
        counts: &BTreeMap<i64, Counts>,
    ) -> Result<bool, Problem> {
        let (call, name) = (&self.call, &self.name);
        let (mut schedule, last_start) =
            (Schedule::clone(&self.schedule()), *self.last_start.lock());
        let recall = |it: &mut Schedule| last_start.map(|(due, time)| it.recall_start(due, time));
        recall(&mut schedule);
        // Each batch has registrars of its own, and ticks that may overlap are not to wait for those of another.
        let may_overlap = schedule.settings().is_some_and(|it| it.overlap == Overlap::Allow);
        let check = async |(due, place)| {
            let batch = TickName { schedule: name, due }.batch();
            let checked = match may_overlap {
                true => call.ask(place, Command::Ping).await.map(drop),
                false => call.state_if_ready(&batch, place).await.map(drop),
            };
            if checked.is_err_and(|problem| may_pass(&problem)) { Err(place) } else { Ok(()) }
        };
        let mut unready = Vec::new();
        let ticks = loop {
            let foresee = |world: &World<'_>| schedule.foresee(&world.without(&unready));
            let mut ticks = call.in_world_of(name, now, counts, foresee);
            // A node that has heard of `finalize` first may have stored a run that waits.
            ticks.retain(|(_, place)| !unready.contains(place));
            match try_join_all(ticks.iter().copied().map(check)).await {
                Ok(_) => break ticks,
                Err(place) => unready.push(place),
            }
        };
        if let Some((due, _)) = ticks.last() {
            *self.last_start.lock() = Some((*due, call.now()));
        }
        self.change(|schedule| {
            recall(schedule);
            call.in_world_of(name, now, counts, |world| schedule.advance(&world.without(&unready)))
        })
        .await
    }

    fn jobs(&self, schedule: &Schedule) -> Vec<Job> {
        let plans = schedule.runs.iter().filter(|run| run.stage < Stage::Running);
        let expired =
            schedule.expiries.iter().take(EXPIRIES_AT_ONCE).filter(|it| it.at <= self.call.now());
        plans.map(|run| Job::Plan(run.due)).chain(expired.copied().map(Job::Forget)).collect()
    }
}
