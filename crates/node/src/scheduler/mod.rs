//! Runs a node's replicas, on several threads at once if the node is busy.
//!
//! Each replica has a queue of inputs. In each round, the scheduler takes the replicas that have
//! inputs or a timer that is due, and divides them into *batches*. A batch carries its replicas' inputs
//! and a [`View`] of the node, so it can run on any thread. It comes back with their outputs, which the
//! node's own thread carries out. A replica is in one batch at a time, and what arrives for it meanwhile
//! waits in its queue. The busier a replica is, the more inputs it therefore handles at once.
//!
//! No replica belongs to a thread. A busy place ends up in a batch of its own, and the other replicas
//! spread over the remaining threads. The design is that of TiKV's batch system.
//!
//! A batch's outputs depend only on what it carries, and not on which thread runs it. So the node's
//! thread can run a batch itself. It does that if the batch is too small to be worth waking another
//! thread for, or if it must have every batch back before it goes on ([`Scheduler::recall`]). The
//! simulator runs batches one at a time, in an order that its seed chooses.

mod alarms;
mod defer;
mod sightings;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::{replace, take};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use waypoint_map::NodeId;
use waypoint_place::{Moment, OwnerCounts, prefetch};

use self::alarms::Alarms;
use crate::bookmark::IntactGroups;
use crate::disk::{GroupId, WriteNumber};
use crate::permits::Permits;
use crate::replica::{Input, Output, Permit, Replica, Role, RunSummary, Totals, View};
use crate::settings::Settings;
use crate::writer::{Held, Writer};

/// About how many steps a place takes in a turn, if it has that many to take.
const STEPS_PER_TURN: usize = 32;
/// To apply this much of stored entries takes about as long as to handle an input.
const STORED_BYTES_PER_COST: usize = 8 << 10;
/// A leader is *heavy* while its runs have had this many inputs, on average.
const HEAVY_INPUTS_MIN: usize = 12;
/// A queue keeps room for this many inputs between runs.
const INPUTS_KEPT_MAX: usize = 8;
/// A batch's buffers are freed if they have room for more inputs and outputs than this.
const BUFFERED_MAX: usize = 2048;
/// While replicas move, the node's thread drains them several times a second. So for a while after each time, fewer
/// inputs than usual are a backlog. Otherwise a node that is behind would handle all of them on that thread.
const WAITING_INPUTS_BETWEEN_DRAINS_MAX: usize = 2048;
const DRAIN_MEMORY: Duration = Duration::from_secs(10);

pub struct Scheduler {
    pub settings: Arc<Settings>,
    /// Indexed by [`GroupId::slot`], which has nothing to do with a replica slot.
    queues: Vec<Option<Box<InputQueue>>>,
    count: usize,
    /// The replicas that have a reason to run and are in no batch, oldest first.
    ready: VecDeque<GroupId>,
    /// The batches that have been given to other threads, by number.
    running: BTreeMap<u64, ReplicaBatch>,
    batches_made: u64,
    /// How many inputs all the queues hold.
    waiting_inputs: usize,
    /// The size of the entries among them, most of which the node has stored for followers on standby.
    stored_bytes: usize,
    /// When the last verdict came that nobody awaited.
    verdict_at: Moment,
    /// When a batch last ended, or there was last no backlog.
    pub worked_at: Moment,
    /// When the node's thread last drained the replicas, if that was lately.
    drained_at: Option<Moment>,
    /// What the replicas really take, with the rest of the process.
    pub resident_bytes: u64,
    spare_buffers: Vec<Buffers>,
    alarms: Alarms,
    /// Indexed by [`Permit`].
    permits: [Permits; Permit::ALL.len()],
    /// The replicas that have applied entries in memory, in the order in which those expire.
    retained: VecDeque<Retained>,
    /// The sum of all the replicas' loads.
    load: Totals,
    under_way: OwnerCounts,
    pub heavy_owners: OwnerCounts,
    led: BTreeSet<GroupId>,
    /// The leaders with open offers, and some that have had none since they were listed.
    offerers: Vec<GroupId>,
    /// The replicas whose disk cannot be relied on yet. One that has caught up stays here until the
    /// given batch of writes is synced, because a power cut would lose its new entries.
    recovering: BTreeMap<GroupId, Option<WriteNumber>>,
    readmitting: BTreeSet<GroupId>,
    pub intact: IntactGroups,
}

struct InputQueue {
    /// Only one thread runs a replica at a time. The lock lets the node's thread look at it meanwhile.
    replica: Arc<Mutex<Replica>>,
    inputs: Vec<Input>,
    stored_bytes: usize,
    /// Whether the replica has a reason to run, as soon as it is in no batch.
    is_woken: bool,
    is_running: bool,
    /// A moving average of the inputs in a run, in eighths.
    usual_inputs: usize,
    /// Whether an input has come since its last run began that may change its role.
    is_role_in_doubt: bool,
    /// Peers that have restarted since the replica was put in its batch.
    restarted: Vec<NodeId>,
    summary: RunSummary,
    sighting: Option<sightings::Sighting>,
    is_in_retained: bool,
    is_in_offerers: bool,
    /// The batch of writes that must be synced before the replica's votes and acknowledgements are sent.
    last_write: WriteNumber,
}

impl InputQueue {
    fn is_heavy(&self) -> bool {
        self.summary.leading_term.is_some() && self.usual_inputs >= 8 * HEAVY_INPUTS_MIN
    }
}

/// The replica's entries up to `index` have been applied, and its log then had this size.
struct Retained {
    group: GroupId,
    index: u64,
    bytes: usize,
    since: Moment,
    until: Moment,
}

/// Some replicas with their inputs. Clones refer to the same batch.
#[derive(Clone)]
pub struct ReplicaBatch {
    pub(crate) number: u64,
    /// Whether it has only a leader that takes a good part of a core. Its thread should give way to no step.
    pub is_heavy: bool,
    work: Arc<Mutex<Work>>,
}

struct Work {
    view: Arc<View>,
    buffers: Buffers,
}

/// What a batch carries. Later batches use the same memory again.
#[derive(Default)]
pub struct Buffers {
    /// Each replica that has yet to run, with the number of its inputs.
    waiting: Vec<(GroupId, Arc<Mutex<Replica>>, usize)>,
    inputs: VecDeque<Input>,
    /// Each replica that has run, with the number of its outputs and its state afterwards.
    pub done: Vec<(GroupId, usize, RunSummary)>,
    pub outputs: VecDeque<Output>,
}

impl std::fmt::Debug for ReplicaBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ReplicaBatch({})", self.number)
    }
}

impl ReplicaBatch {
    /// Runs the replicas, unless that has been done. If another thread is doing it, this waits.
    pub fn run(&self) {
        let Work { view, buffers: Buffers { waiting, inputs, done, outputs } } =
            &mut *self.work.lock();
        let mut fuel = 0;
        let mut waiting = waiting.drain(..);
        waiting.as_slice().iter().take(1).for_each(|(_, first, _)| prefetch(&**first));
        while let Some((id, replica, count)) = waiting.next() {
            waiting.as_slice().iter().take(1).for_each(|(_, next, _)| prefetch(&**next));
            if fuel >= view.settings.batch_fuel_max {
                Arc::make_mut(view).pressure.is_thread_busy = true;
            }
            let before = outputs.len();
            let summary = replica.lock().run(view, inputs.drain(..count), outputs);
            fuel += summary.fuel;
            done.push((id, outputs.len() - before, summary));
        }
    }

    pub(crate) fn finish(self) -> Buffers {
        self.run();
        take(&mut self.work.lock().buffers)
    }
}

impl Scheduler {
    pub fn new(settings: Arc<Settings>) -> Scheduler {
        let permits = Permit::ALL.map(|permit| match permit {
            Permit::Snapshot => Permits::new(settings.snapshots_max),
            // A receiver holds twice as many pages as a sender.
            Permit::Receive => Permits::new(settings.snapshots_max.div_ceil(2)),
            Permit::Wake => Permits::new(settings.replica_threads / 2 + 1),
            Permit::Transfer => Permits::new(settings.transfers_max),
            Permit::Grow => Permits::new(1),
        });
        Scheduler {
            settings,
            queues: Vec::new(),
            count: 0,
            ready: VecDeque::new(),
            running: BTreeMap::new(),
            batches_made: 0,
            waiting_inputs: 0,
            stored_bytes: 0,
            verdict_at: Moment::default(),
            worked_at: Moment::default(),
            drained_at: None,
            resident_bytes: 0,
            spare_buffers: Vec::new(),
            alarms: Alarms::default(),
            permits,
            retained: VecDeque::new(),
            load: Totals::default(),
            under_way: OwnerCounts::default(),
            heavy_owners: OwnerCounts::default(),
            led: BTreeSet::new(),
            offerers: Vec::new(),
            recovering: BTreeMap::new(),
            readmitting: BTreeSet::new(),
            intact: IntactGroups::default(),
        }
    }

    pub fn insert(&mut self, id: GroupId, replica: Replica) {
        self.queues.resize_with(self.queues.len().max(id.slot() + 1), || None);
        let is_intact = replica.is_intact();
        self.intact.set(id, is_intact);
        let earlier = self.queues[id.slot()].replace(Box::new(InputQueue {
            replica: Arc::new(Mutex::new(replica)),
            inputs: Vec::new(),
            stored_bytes: 0,
            is_woken: false,
            is_running: false,
            usual_inputs: 0,
            is_role_in_doubt: false,
            restarted: Vec::new(),
            summary: RunSummary { is_intact, ..RunSummary::default() },
            sighting: None,
            is_in_retained: false,
            is_in_offerers: false,
            last_write: WriteNumber::default(),
        }));
        self.count += 1;
        assert!(earlier.is_none(), "a node has one replica of a group at most");
    }

    /// Notes that the replica may have to recover, and that it may promise nothing before everything
    /// written so far is synced. That includes its stored data, and the map that gives it its slot.
    pub fn begin_recovery(&mut self, id: GroupId, writer: &Writer) {
        let Some(queue) = self.queue(id) else { return };
        queue.last_write = writer.latest();
        self.recovering.insert(id, None);
        self.wake(id);
    }

    /// The replica must be in no batch.
    pub fn remove(&mut self, id: GroupId, writer: &mut Writer) {
        let Some(queue) = self.queues.get_mut(id.slot()).and_then(Option::take) else {
            return;
        };
        assert!(!queue.is_running, "a replica that is running cannot be removed");
        self.count -= 1;
        self.waiting_inputs -= queue.inputs.len();
        self.stored_bytes -= queue.stored_bytes;
        self.alarms.cancel(id);
        queue
            .summary
            .heavy_owners
            .iter()
            .for_each(|(it, bytes)| self.heavy_owners.subtract(it, bytes));
        queue.summary.under_way.iter().for_each(|(it, count)| self.under_way.subtract(it, count));
        self.load.replace(queue.summary.load, Totals::default());
        self.led.remove(&id);
        self.offerers.retain(|offerer| *offerer != id);
        self.recovering.remove(&id);
        self.readmitting.remove(&id);
        self.intact.set(id, false);
        self.ready.retain(|ready| *ready != id);
        self.retained.retain(|retained| retained.group != id);
        writer.purge_persisted(id);
        for permit in Permit::ALL {
            self.permits[permit as usize].forget(id);
            self.grant(permit);
        }
    }

    fn queue(&mut self, id: GroupId) -> Option<&mut InputQueue> {
        self.queues.get_mut(id.slot())?.as_deref_mut()
    }

    pub fn contains(&self, id: GroupId) -> bool {
        self.queues.get(id.slot()).is_some_and(Option::is_some)
    }

    pub fn is_running(&self, id: GroupId) -> bool {
        self.queues.get(id.slot()).and_then(Option::as_ref).is_some_and(|it| it.is_running)
    }

    /// As of the replica's last run whose outputs have been carried out.
    pub fn role(&self, id: GroupId) -> Option<&Role> {
        self.queues.get(id.slot())?.as_ref()?.summary.role.as_ref()
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn ids(&self) -> impl Iterator<Item = GroupId> {
        (0..self.queues.len()).map(GroupId::of_slot).filter(|id| self.contains(*id))
    }

    /// Locks a replica, which waits if another thread is running it. The replica may not have handled
    /// its latest inputs, and its latest outputs may not have been carried out.
    pub fn lock(&self, id: GroupId) -> Option<MutexGuard<'_, Replica>> {
        Some(self.queues.get(id.slot())?.as_ref()?.replica.lock())
    }

    /// Changes a replica directly, and makes it run.
    pub fn update<T>(&mut self, id: GroupId, change: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        self.wake(id);
        self.lock(id).map(|mut replica| change(&mut replica))
    }

    pub fn load(&self) -> Totals {
        self.load
    }

    pub fn under_way(&self) -> &OwnerCounts {
        &self.under_way
    }

    pub fn replica_count(&self) -> usize {
        self.count
    }

    /// The groups whose places this node leads.
    pub fn led(&self) -> &BTreeSet<GroupId> {
        &self.led
    }

    pub fn recovering(&self) -> impl ExactSizeIterator<Item = GroupId> {
        self.recovering.keys().copied()
    }

    pub fn readmitting(&self) -> usize {
        self.readmitting.len()
    }

    /// Makes the replica run, if this node has it.
    pub fn wake(&mut self, id: GroupId) {
        if let Some(queue) = self.queue(id)
            && !replace(&mut queue.is_woken, true)
            && !queue.is_running
        {
            self.ready.push_back(id);
        }
    }

    pub fn wake_all(&mut self) {
        (0..self.queues.len()).for_each(|slot| self.wake(GroupId::of_slot(slot)));
    }

    /// Gives the replica an input, if this node has it.
    pub fn post(&mut self, id: GroupId, input: Input) {
        let Some(queue) = self.queue(id) else { return };
        let count_before = queue.inputs.len();
        if let Input::PeerRestarted(peer) = input {
            // The peer's new incarnation is not bound by what the old one said, and must not get what
            // was meant for the old one. See `is_stale`.
            queue.inputs.retain(|it| !matches!(it, Input::Raft { from, .. } if *from == peer));
            queue.restarted.extend(queue.is_running.then_some(peer));
        }
        if !input.keeps_role() {
            (queue.summary.role, queue.is_role_in_doubt) = (None, true);
        }
        let may_wait = matches!(input, Input::Synced(_)) && queue.summary.may_defer_sync;
        queue.inputs.push(input);
        let count = queue.inputs.len();
        self.waiting_inputs = self.waiting_inputs + count - count_before;
        if !may_wait {
            self.wake(id);
        }
    }

    pub fn post_to_leaders(&mut self, input: impl Fn() -> Input) {
        self.led.clone().into_iter().for_each(|id| self.post(id, input()));
    }

    /// Posts only to the leaders that await a verdict, so the idle ones cost nothing.
    pub fn post_to_offerers(&mut self, input: impl Fn() -> Input) {
        for id in take(&mut self.offerers) {
            let queue = self.queue(id).expect("a removed replica offers nothing");
            queue.is_in_offerers = queue.summary.has_open_offers;
            if queue.is_in_offerers {
                self.offerers.push(id);
                self.post(id, input());
            }
        }
    }

    pub fn handle_synced(&mut self, writer: &Writer) {
        self.recovering.retain(|_, write| !write.is_some_and(|write| writer.is_synced(write)));
    }

    /// Wakes the replicas whose timers are due, and those that must free memory.
    ///
    /// Applied entries are useful only to a replica that lacks them. While there may be such a replica,
    /// they are kept for a limited time. If they take too much memory, those that are worth least go first.
    pub fn advance(&mut self, now: Moment) {
        self.drained_at.take_if(|at| now.since(*at) > DRAIN_MEMORY);
        while let Some(id) = self.alarms.pop_due(now) {
            self.wake(id);
        }
        while let Some(Retained { group, index, bytes, .. }) = self.pop_needless_entries(now) {
            let queue = self.queue(group).expect("a removed replica retains nothing");
            queue.is_in_retained = false;
            // This estimate stands until the replica has run.
            let freed = bytes.min(queue.summary.load.retained_bytes);
            queue.summary.load.retained_bytes -= freed;
            self.load.retained_bytes -= freed;
            self.post(group, Input::Trim(index));
        }
    }

    fn pop_needless_entries(&mut self, now: Moment) -> Option<Retained> {
        if self.load.retained_bytes <= self.settings.retained_bytes_max {
            return self.pop_expired_entries(now);
        }
        // A byte of entries is worth the bytes of snapshot that it may save.
        let worth = |retained: &Retained| {
            let RunSummary { leading_term, load, .. } =
                &self.queues[retained.group.slot()].as_ref()?.summary;
            Some((leading_term.is_some(), load.state_bytes / load.retained_bytes.max(1)))
        };
        let (least, _) = self.retained.iter().enumerate().min_by_key(|(_, it)| worth(it))?;
        self.retained.remove(least)
    }

    /// A large place's snapshot is dear, so it keeps entries for as long as a replica that lacks them may return.
    fn pop_expired_entries(&mut self, now: Moment) -> Option<Retained> {
        loop {
            let retained = self.retained.pop_front_if(|it| it.until <= now)?;
            let RunSummary { expects_laggard, load, .. } = self.queue(retained.group)?.summary;
            let is_awaited =
                expects_laggard && now.since(retained.since) < self.settings.replace_after;
            if !is_awaited
                || load.state_bytes <= waypoint_place::PAGE_BYTES
                || load.retained_bytes == 0
            {
                return Some(retained);
            }
            self.retained
                .push_back(Retained { until: now + self.settings.retained_age_max, ..retained });
        }
    }

    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        let expiry = self.retained.front().map(|it| it.until);
        let ready = self.can_start_batch().then_some(now);
        [ready, self.alarms.next_deadline(), expiry].into_iter().flatten().min()
    }

    /// Whether the replicas have fallen so far behind that the node must take no more input for now.
    pub fn is_backlogged(&self) -> bool {
        let most = self.drained_at.map_or(usize::MAX, |_| WAITING_INPUTS_BETWEEN_DRAINS_MAX);
        self.waiting_inputs > self.count + most.min(self.settings.waiting_inputs_max)
    }

    pub fn can_start_batch(&self) -> bool {
        !self.ready.is_empty() && self.running.len() < self.settings.replica_threads.max(1)
    }

    /// A rough measure of how long the replica will run: one unit for the replica and one for each
    /// input. A place with a backlog will probably use all its turns again, however few agents it has.
    fn cost(&self, id: GroupId) -> usize {
        let queue = self.queues[id.slot()].as_ref().expect("a ready replica has a queue");
        let turns = if queue.summary.has_backlog { self.settings.turns_per_run_max } else { 0 };
        1 + queue.inputs.len() + queue.stored_bytes / STORED_BYTES_PER_COST + turns * STEPS_PER_TURN
    }

    /// Divides ready replicas into batches. Returns one that the caller must run now, or else gives
    /// `spawn` those that other threads must run and return to [`Scheduler::take_batch`].
    pub fn start_batches(
        &mut self,
        view: Arc<View>,
        spawn: impl FnMut(ReplicaBatch),
    ) -> Option<ReplicaBatch> {
        let &Settings { replica_threads, batch_cost_min, batch_cost_max, .. } = &*self.settings;
        // More than this changes nothing below, and all the replicas of a node may be ready for many rounds.
        let largest = batch_cost_max.max(batch_cost_min).max(self.settings.handed_over_cost_min);
        let counted = self.ready.iter().take(largest.saturating_mul(replica_threads.max(1)));
        let cost: usize = counted.map(|id| self.cost(*id)).sum();
        // Even one input may take a replica long, for example to read the disk. A busy node cannot risk waiting for that.
        let is_small = cost < self.settings.handed_over_cost_min && !view.pressure.is_thread_busy;
        if replica_threads <= 1 || is_small {
            return Some(self.make_batch(&view, batch_cost_max));
        }
        let count = (cost / batch_cost_min).clamp(1, replica_threads - self.running.len());
        let share = cost.div_ceil(count).min(batch_cost_max);
        let batches = std::iter::from_fn(|| {
            let batch = self.can_start_batch().then(|| self.make_batch(&view, share))?;
            self.running.insert(batch.number, batch.clone());
            Some(batch)
        });
        batches.for_each(spawn);
        None
    }

    /// Makes one batch of all the replicas that are ready or have inputs.
    pub fn drain(&mut self, view: &Arc<View>) -> ReplicaBatch {
        self.drained_at = Some(view.now);
        self.wake_those_with_inputs();
        self.make_batch(view, usize::MAX)
    }

    /// Makes a batch of the replicas that have been ready for longest. It has at least one.
    fn make_batch(&mut self, view: &Arc<View>, cost_max: usize) -> ReplicaBatch {
        let (mut buffers, mut total) = (self.spare_buffers.pop().unwrap_or_default(), 0usize);
        let mut is_heavy = false;
        while let Some(&id) = self.ready.front() {
            total += self.cost(id);
            let is_apart = cost_max < usize::MAX && self.queue(id).is_some_and(|it| it.is_heavy());
            if (total > cost_max || is_heavy || is_apart) && !buffers.waiting.is_empty() {
                break;
            }
            is_heavy = is_apart;
            self.ready.pop_front();
            let queue = self.queue(id).expect("a ready replica has a queue");
            (queue.is_woken, queue.is_running, queue.is_role_in_doubt) = (false, true, false);
            let (count, stored_bytes) = (queue.inputs.len(), take(&mut queue.stored_bytes));
            queue.usual_inputs = queue.usual_inputs - queue.usual_inputs.div_ceil(8)
                + count.min(8 * HEAVY_INPUTS_MIN);
            buffers.waiting.push((id, Arc::clone(&queue.replica), count));
            buffers.inputs.extend(queue.inputs.drain(..));
            if queue.inputs.capacity() > INPUTS_KEPT_MAX.max(4 * count) {
                queue.inputs = Vec::new();
            }
            self.waiting_inputs -= count;
            self.stored_bytes -= stored_bytes;
            self.alarms.cancel(id);
        }
        self.batches_made += 1;
        let work = Work { view: Arc::clone(view), buffers };
        ReplicaBatch { number: self.batches_made, is_heavy, work: Arc::new(Mutex::new(work)) }
    }

    /// Takes the buffers of a batch whose outputs have been carried out.
    pub fn reuse(&mut self, buffers: Buffers) {
        if buffers.inputs.capacity() + buffers.outputs.capacity() <= BUFFERED_MAX {
            self.spare_buffers.push(buffers);
        }
    }

    /// Takes back a batch that another thread has run, unless it was recalled.
    pub fn take_batch(&mut self, number: u64) -> Option<ReplicaBatch> {
        self.running.remove(&number)
    }

    /// Takes back any one batch, whether or not another thread has run it.
    pub fn recall(&mut self) -> Option<ReplicaBatch> {
        Some(self.running.pop_first()?.1)
    }

    /// Whether the output concerns a Raft message to or from an incarnation of a peer that has ended
    /// while the replica was running. Such a message relies on promises that the peer may have forgotten.
    pub fn is_stale(&mut self, id: GroupId, output: &Output) -> bool {
        let (peer, item) = match output {
            Output::Send(peer, item) | Output::SendOnceSynced(peer, item) => (peer, item),
            Output::Park(_, peer, item) => (peer, &**item),
            _ => return false,
        };
        item.is_raft() && self.queue(id).is_some_and(|it| it.restarted.contains(peer))
    }

    pub fn note_write(&mut self, id: GroupId, number: WriteNumber) {
        self.queue(id).into_iter().for_each(|it| it.last_write = number.max(it.last_write));
    }

    pub fn last_write(&mut self, id: GroupId) -> WriteNumber {
        self.queue(id).expect("only a replica of this node has outputs").last_write
    }

    pub fn await_sync(&mut self, id: GroupId, ready: u64, writer: &mut Writer) {
        match self.last_write(id) {
            // The node made the write itself, for a follower on standby.
            write if writer.is_synced(write) => self.post(id, Input::Synced(ready)),
            write => writer.hold(write, Held::Persisted { group: id, ready }),
        }
    }

    pub fn want_permit(&mut self, id: GroupId, permit: Permit) {
        self.permits[permit as usize].request(id);
        self.grant(permit);
    }

    pub fn return_permit(&mut self, id: GroupId, permit: Permit) {
        self.permits[permit as usize].give_back(id);
        self.grant(permit);
    }

    fn grant(&mut self, permit: Permit) {
        while let Some(id) = self.permits[permit as usize].poll_grant() {
            self.post(id, Input::Permit(permit));
        }
    }

    /// Ends a replica's run, once its outputs have been carried out. Returns the term that it led in
    /// before.
    pub fn end_run(
        &mut self,
        now: Moment,
        id: GroupId,
        mut summary: RunSummary,
        writer: &Writer,
    ) -> Option<u64> {
        let queue = self.queues[id.slot()].as_mut().expect("a running replica has a queue");
        let role = summary.role.take().filter(|_| !queue.is_role_in_doubt);
        let before = replace(&mut queue.summary, RunSummary { role, ..summary.clone() });
        summary.heavy_owners.iter().for_each(|(it, bytes)| self.heavy_owners.add(it, bytes));
        before.heavy_owners.iter().for_each(|(it, bytes)| self.heavy_owners.subtract(it, bytes));
        summary.under_way.iter().for_each(|(it, count)| self.under_way.add(it, count));
        before.under_way.iter().for_each(|(it, count)| self.under_way.subtract(it, count));
        queue.is_running = false;
        queue.restarted.clear();
        queue.is_woken |= summary.deadline.is_some_and(|due| due <= now)
            || (!summary.may_defer_sync && !queue.inputs.is_empty());
        if queue.is_woken {
            self.ready.push_back(id);
        } else if let Some(due) = summary.deadline {
            self.alarms.wake_by(id, due);
        }
        if let Some(index) = summary.retained_index
            && !replace(&mut queue.is_in_retained, true)
        {
            let bytes = summary.load.retained_bytes;
            let until = now + self.settings.retained_age_max;
            self.retained.push_back(Retained { group: id, index, bytes, since: now, until });
        }
        if summary.has_open_offers && !replace(&mut queue.is_in_offerers, true) {
            self.offerers.push(id);
        }
        if !summary.has_caught_up {
            self.recovering.insert(id, None);
        } else if let Some(write) = self.recovering.get_mut(&id)
            && writer.is_synced(*write.get_or_insert(queue.last_write))
        {
            self.recovering.remove(&id);
        }
        if before.is_intact != summary.is_intact {
            self.intact.set(id, summary.is_intact);
        }
        match summary.is_readmitting {
            true => self.readmitting.insert(id),
            false => self.readmitting.remove(&id),
        };
        self.load.replace(before.load, summary.load);
        match (before.leading_term, summary.leading_term) {
            (None, Some(_)) => _ = self.led.insert(id),
            (Some(_), None) => _ = self.led.remove(&id),
            _ => {}
        }
        before.leading_term
    }
}
