//! A small thread pool for work that would take too long on the node's own thread.
//!
//! A thread starts only when there is a task that no idle thread can take, and ends after it has
//! been idle for a while. So hundreds of quiet nodes on one host have no pool threads at all. The
//! queue has no bound, because the node limits its outstanding jobs.
//!
//! Each task belongs to a *tenant*. The next to start is that of the tenant with the fewest running, and among those,
//! of the one that has lately had the least time. So tenants share the threads equally, however long their tasks are. A pool
//! may have a few spare threads for tenants that have none running, so that one tenant's long tasks do not make the
//! others wait. An owner may also have a limit of its own, while another needs the cores for work outside the pool.
//!
//! An *urgent* task belongs to no tenant, and starts before all of theirs. It may also use threads that they may not.
//!
//! While a task waits for the disk, its core is free, so a pool may start one more (see [`blocking`]).
//!
//! No more threads are woken than there are tasks that may start. On a full machine a woken thread may wait milliseconds
//! for a core, and one that then finds nothing to do has only been in the way (journal/decisions/940-idle-cores.md).
//! The thread that became idle last is woken first. Its core's caches are the most likely to be still
//! warm, and the threads that are not needed can end.
//!
//! A pool may bind its threads to cores (`seats.rs`). It then wakes one that is bound to a core on which no other runs.

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use waypoint_place::{Moment, Name, OwnerCounts, Urgency};

use crate::process;
use crate::seats::{Core, Seats};

/// How long a thread waits for more work before it ends.
const MAX_IDLE_TIME: Duration = Duration::from_secs(10);
/// A queue is searched for awaited tasks so often that this many are looked at for each one that is taken.
const LOOKS_PER_TASK: usize = 16;
/// A task that is back from the disk waits at most this long for room, because running ones may need what it holds.
const RESUMING_PATIENCE: Duration = Duration::from_millis(200);

type Task = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The pool that this thread works for.
    static EMPLOYER: OnceCell<Pool> = const { OnceCell::new() };
    /// The core that this thread is bound to.
    static SEAT: Cell<Option<Core>> = const { Cell::new(None) };
    static IS_URGENT: Cell<bool> = const { Cell::new(false) };
}

pub struct Pool {
    shared: Arc<Shared>,
}

/// How many tasks may run at once.
#[derive(Clone, Copy, Default)]
pub struct Threads {
    pub common: usize,
    /// So many more, for tenants that have none running.
    pub spare: usize,
    /// So many more again, for urgent tasks.
    pub reserved: usize,
    /// Up to so many more of any kind: one for each task that is blocked.
    pub substitutes: usize,
}

struct Shared {
    name: &'static str,
    threads: Threads,
    niceness: i32,
    state: Mutex<State>,
    /// Notified when a task ends or blocks.
    has_room: Condvar,
}

#[derive(Default)]
struct State {
    /// Those that have a task, waiting or running.
    tenants: BTreeMap<Name, Tenant>,
    urgent: VecDeque<Task>,
    /// The tenants' tasks.
    running: usize,
    running_urgent: usize,
    /// Of both kinds.
    blocked: usize,
    threads: usize,
    /// In the order in which they became idle.
    idle: Vec<IdleThread>,
    seats: Seats,
    /// The threads that have been started or woken, and have yet to look for a task.
    waking: usize,
    limits: OwnerCounts,
}

struct IdleThread {
    woken: Arc<Condvar>,
    seat: Option<Core>,
}

impl State {
    fn is_within_limit(&self, tenant: &str) -> bool {
        let owner_of = waypoint_place::Tenant::owner_named_by;
        self.limits.iter().filter(|(owner, _)| *owner == owner_of(tenant)).all(|(owner, limit)| {
            let own = self.tenants.iter().filter(|(name, _)| owner_of(name) == owner);
            own.map(|(_, it)| it.running).sum::<usize>() < limit
        })
    }
}

#[derive(Default)]
struct Tenant {
    /// By [`Urgency::since`], and then in the order of their coming.
    waiting: BTreeMap<(Moment, u64), Waiting>,
    awaited: VecDeque<Task>,
    tasks_pushed: u64,
    pops_since_search: usize,
    running: usize,
    /// How long its tasks have run. A newcomer begins with the least that another has had.
    served: Duration,
}

struct Waiting {
    task: Task,
    is_awaited: Option<Arc<AtomicBool>>,
}

impl Tenant {
    fn waiting_count(&self) -> usize {
        self.waiting.len() + self.awaited.len()
    }

    fn is_waiting(&self) -> bool {
        self.waiting_count() > 0
    }

    fn push(&mut self, Urgency { since, is_awaited }: Urgency, task: Task) {
        self.tasks_pushed += 1;
        self.waiting.insert((since, self.tasks_pushed), Waiting { task, is_awaited });
    }

    fn pop(&mut self) -> Option<Task> {
        self.pops_since_search += 1;
        if self.pops_since_search * LOOKS_PER_TASK >= self.waiting.len() {
            self.pops_since_search = 0;
            let found = self.waiting.extract_if(.., |_, waiting| {
                waiting.is_awaited.as_ref().is_some_and(|flag| flag.load(Relaxed))
            });
            self.awaited.extend(found.map(|(_, waiting)| waiting.task));
        }
        self.awaited.pop_front().or_else(|| Some(self.waiting.pop_first()?.1.task))
    }
}

impl Pool {
    pub fn new(name: &'static str, max_threads: usize, niceness: i32) -> Pool {
        Pool::with_threads(name, Threads { common: max_threads, ..Threads::default() }, niceness)
    }

    pub fn with_threads(name: &'static str, threads: Threads, niceness: i32) -> Pool {
        Pool {
            shared: Arc::new(Shared {
                name,
                threads,
                niceness,
                state: Mutex::default(),
                has_room: Condvar::new(),
            }),
        }
    }

    /// Runs an urgent task.
    pub fn run(&self, task: impl FnOnce() + Send + 'static) {
        let task = Box::new(task);
        let mut state = self.shared.state.lock();
        state.urgent.push_back(task);
        self.wake_thread(state);
    }

    pub fn run_for(&self, tenant: Name, urgency: Urgency, task: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.state.lock();
        let served = state.tenants.values().map(|it| it.served).min().unwrap_or_default();
        let tenant = state.tenants.entry(tenant).or_insert(Tenant { served, ..Tenant::default() });
        tenant.push(urgency, Box::new(task));
        self.wake_thread(state);
    }

    /// Sets how many tasks each of these owners may run at once. Those that have started go on.
    pub fn limit(&self, limits: OwnerCounts) {
        self.shared.state.lock().limits = limits;
        (0..self.shared.threads.common).for_each(|_| self.wake_thread(self.shared.state.lock()));
    }

    /// Binds each thread to one of these cores, from its next task on. With none, they run anywhere.
    pub fn bind_to(&self, cores: Vec<Core>) {
        self.shared.state.lock().seats.set(cores);
    }

    /// Unless a thread is already on its way for each task that may start.
    fn wake_thread(&self, mut state: MutexGuard<'_, State>) {
        if state.waking >= self.shared.tasks_that_may_start(&state) {
            return;
        }
        let seat = state.seats.emptiest();
        let fits = |idle: &IdleThread| seat.is_none() || idle.seat.is_none() || idle.seat == seat;
        // A thread from another seat may have to wait for that core before it can move.
        let position = match state.idle.iter().rposition(fits) {
            Some(position) => position,
            None if self.start_thread(&mut state, seat) || state.idle.is_empty() => return,
            None => 0,
        };
        let IdleThread { woken, seat } = state.idle.remove(position);
        state.seats.take(seat);
        state.waking += 1;
        drop(state);
        woken.notify_one();
    }

    /// Returns whether it could. If not, the threads that exist will get to the task.
    fn start_thread(&self, state: &mut State, seat: Option<Core>) -> bool {
        let Threads { common, spare, reserved, substitutes } = self.shared.threads;
        if state.threads == common + spare + reserved + substitutes {
            return false;
        }
        let (shared, inherited) = (Arc::clone(&self.shared), SEAT.get());
        let work = move || {
            SEAT.set(inherited);
            move_to(seat);
            shared.work();
        };
        match process::spawn_critical(self.shared.name, work) {
            Ok(_) => (state.threads, state.waking) = (state.threads + 1, state.waking + 1),
            Err(error) if state.threads == 0 => {
                process::halt(format_args!("cannot start a thread: {error}"))
            }
            Err(_) => return false,
        }
        state.seats.take(seat);
        true
    }
}

fn move_to(seat: Option<Core>) {
    if SEAT.replace(seat) != seat {
        process::bind_thread(seat);
    }
}

/// Runs a wait for the disk. If this thread works for a pool, another task may start meanwhile.
///
/// A running task may take far more memory than a blocked one holds. So if many come back together, only some go on at once.
pub fn blocking(wait: &mut dyn FnMut()) {
    EMPLOYER.with(|pool| {
        let Some(pool) = pool.get() else { return wait() };
        let mut state = pool.shared.state.lock();
        state.blocked += 1;
        state.seats.leave(SEAT.get());
        pool.wake_thread(state);
        pool.shared.has_room.notify_one();
        wait();
        let (mut state, common) = (pool.shared.state.lock(), pool.shared.threads.common);
        let is_overfull = |it: &mut State| {
            !IS_URGENT.get() && it.running.saturating_sub(it.blocked) >= 2 * common - 1
        };
        pool.shared.has_room.wait_while_for(&mut state, is_overfull, RESUMING_PATIENCE);
        state.blocked -= 1;
        state.seats.take(SEAT.get());
    });
}

impl Shared {
    fn work(self: Arc<Self>) {
        EMPLOYER.with(|it| _ = it.set(Pool { shared: Arc::clone(&self) }));
        process::lower_thread_priority(self.niceness);
        let woken = Arc::new(Condvar::new());
        let mut finished = None;
        while let Some((tenant, task, seat)) = self.next_task(&woken, finished) {
            move_to(seat);
            let began = Instant::now();
            IS_URGENT.set(tenant.is_none());
            task();
            finished = Some((tenant, began.elapsed()));
        }
    }

    fn common_threads(&self, state: &State) -> usize {
        self.threads.common + state.blocked.min(self.threads.substitutes)
    }

    fn is_full(&self, state: &State) -> bool {
        let Threads { spare, reserved, .. } = self.threads;
        state.running + state.running_urgent >= self.common_threads(state) + spare + reserved
    }

    /// Tasks that were blocked may overfill the pool, but cannot take the reserved threads.
    fn may_start_urgent(&self, state: &State) -> bool {
        !state.urgent.is_empty()
            && (state.running_urgent < self.threads.reserved || !self.is_full(state))
    }

    /// This may count too many if several tenants are waiting, but never too few.
    fn tasks_that_may_start(&self, state: &State) -> usize {
        let Threads { spare, reserved, .. } = self.threads;
        let for_tenants = self.common_threads(state) + spare;
        let free = (for_tenants + reserved).saturating_sub(state.running + state.running_urgent);
        let urgent =
            state.urgent.len().min(free.max(reserved.saturating_sub(state.running_urgent)));
        let waiting = match self.next_to_start(state) {
            Some(_) => state.tenants.values().map(Tenant::waiting_count).sum(),
            None => 0,
        };
        urgent
            + waiting
                .min(for_tenants.saturating_sub(state.running))
                .min(free.saturating_sub(urgent))
    }

    /// The tenant whose task may start now, if there is one.
    fn next_to_start(&self, state: &State) -> Option<Name> {
        let waiting = state.tenants.iter().filter(|(_, it)| it.is_waiting());
        let waiting = waiting.filter(|(name, _)| state.is_within_limit(name));
        let (name, tenant) = waiting.min_by_key(|(_, it)| (it.running, it.served))?;
        let spare = if tenant.running == 0 { self.threads.spare } else { 0 };
        (state.running < self.common_threads(state) + spare && !self.is_full(state))
            .then(|| name.clone())
    }

    fn next_task(
        &self,
        woken: &Arc<Condvar>,
        finished: Option<(Option<Name>, Duration)>,
    ) -> Option<(Option<Name>, Task, Option<Core>)> {
        let mut state = self.state.lock();
        if let Some((None, _)) = finished {
            state.running_urgent -= 1;
        } else if let Some((Some(name), taken)) = finished {
            state.running -= 1;
            self.has_room.notify_one();
            let tenant = state.tenants.get_mut(&name).expect("it had a task running");
            (tenant.running, tenant.served) = (tenant.running - 1, tenant.served + taken);
            if tenant.running == 0 && !tenant.is_waiting() {
                state.tenants.remove(&name);
            }
        } else {
            state.waking -= 1;
        }
        let (mut has_timed_out, seat) = (false, SEAT.get());
        loop {
            if self.may_start_urgent(&state) {
                state.running_urgent += 1;
                return Some((None, state.urgent.pop_front()?, state.seats.review(seat)));
            }
            if let Some(name) = self.next_to_start(&state) {
                state.running += 1;
                let tenant = state.tenants.get_mut(&name)?;
                tenant.running += 1;
                return Some((Some(name), tenant.pop()?, state.seats.review(seat)));
            }
            state.seats.leave(seat);
            if has_timed_out {
                state.threads -= 1;
                return None;
            }
            state.idle.push(IdleThread { woken: Arc::clone(woken), seat });
            has_timed_out = woken.wait_for(&mut state, MAX_IDLE_TIME).timed_out();
            match state.idle.iter().position(|idle| Arc::ptr_eq(&idle.woken, woken)) {
                Some(position) => {
                    state.idle.remove(position);
                    state.seats.take(seat);
                }
                None => state.waking -= 1,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn a_tenant_whose_tasks_fill_the_pool_does_not_hold_up_another() {
        let pool =
            Pool::with_threads("test", Threads { common: 2, spare: 1, ..Threads::default() }, 0);
        let gate = Arc::new(Mutex::new(()));
        let _closed = gate.lock();
        for _ in 0..10 {
            let gate = Arc::clone(&gate);
            pool.run_for("greedy".into(), Urgency::default(), move || drop(gate.lock()));
        }
        let (done, finished) = mpsc::channel();
        pool.run_for("modest".into(), Urgency::default(), move || done.send(()).unwrap());
        finished.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[test]
    fn tenants_take_turns_once_there_are_more_of_them_than_threads() {
        let (pool, gate) = (Pool::new("test", 1, 0), Arc::new(Mutex::new(())));
        let (closed, (done, finished)) = (gate.lock(), mpsc::channel());
        for tenant in ["greedy", "greedy", "greedy", "modest"] {
            let (gate, done) = (Arc::clone(&gate), done.clone());
            pool.run_for(tenant.into(), Urgency::default(), move || {
                drop(gate.lock());
                done.send(tenant).unwrap();
            });
        }
        drop(closed);
        // A task that outlived the channel would panic, and so abort every other test too.
        let order: Vec<&str> = finished.iter().take(4).collect();
        assert_eq!(order, ["greedy", "modest", "greedy", "greedy"]);
    }

    #[test]
    fn an_urgent_task_runs_while_tenants_hold_all_of_their_threads() {
        let pool = Pool::with_threads(
            "test",
            Threads { common: 1, spare: 1, reserved: 1, substitutes: 0 },
            0,
        );
        let gate = Arc::new(Mutex::new(()));
        let _closed = gate.lock();
        for tenant in ["ann", "bob", "cy"] {
            let gate = Arc::clone(&gate);
            pool.run_for(tenant.into(), Urgency::default(), move || drop(gate.lock()));
        }
        let (done, finished) = mpsc::channel();
        for _ in 0..2 {
            let done = done.clone();
            pool.run(move || done.send(()).unwrap());
            finished.recv_timeout(Duration::from_secs(60)).unwrap();
        }
    }

    #[test]
    fn blocked_tasks_make_room_for_others_and_then_leave_the_reserved_thread_free() {
        let threads = Threads { common: 1, spare: 0, reserved: 1, substitutes: 2 };
        let (pool, gate) = (Pool::with_threads("test", threads, 0), Arc::new(Mutex::new(())));
        let (_closed, (done, finished)) = (gate.lock(), mpsc::channel());
        let all_blocked = Arc::new(Barrier::new(3));
        for _ in 0..3 {
            let (gate, all_blocked, done) = (Arc::clone(&gate), all_blocked.clone(), done.clone());
            pool.run_for("ann".into(), Urgency::default(), move || {
                blocking(&mut || _ = all_blocked.wait());
                done.send(()).unwrap();
                drop(gate.lock());
            });
        }
        (0..3).for_each(|_| finished.recv_timeout(Duration::from_secs(60)).unwrap());
        pool.run(move || done.send(()).unwrap());
        finished.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[test]
    fn many_more_tasks_than_threads_can_wait_for_the_disk_together() {
        let threads = Threads { common: 2, substitutes: 10, ..Threads::default() };
        let (pool, (done, finished)) = (Pool::with_threads("test", threads, 0), mpsc::channel());
        let all_blocked = Arc::new(Barrier::new(12));
        for _ in 0..24 {
            let (all_blocked, done) = (all_blocked.clone(), done.clone());
            pool.run_for("ann".into(), Urgency::default(), move || {
                blocking(&mut || _ = all_blocked.wait());
                done.send(()).unwrap();
            });
        }
        (0..24).for_each(|_| finished.recv_timeout(Duration::from_secs(60)).unwrap());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_substitute_is_no_nicer_than_the_thread_that_started_it() {
        let threads = Threads { common: 1, substitutes: 3, ..Threads::default() };
        let (pool, (done, finished)) = (Pool::with_threads("test", threads, 1), mpsc::channel());
        let (all_queued, all_blocked) = (Arc::new(Mutex::new(())), Arc::new(Barrier::new(4)));
        let queueing = all_queued.lock();
        for _ in 0..4 {
            let (queued, blocked, done) = (all_queued.clone(), all_blocked.clone(), done.clone());
            pool.run_for("ann".into(), Urgency::default(), move || {
                drop(queued.lock());
                blocking(&mut || _ = blocked.wait());
                done.send(rustix::process::getpriority_process(None).unwrap()).unwrap();
            });
        }
        drop(queueing);
        let expected = (rustix::process::getpriority_process(None).unwrap() + 1).min(19);
        assert_eq!(Vec::from_iter(finished.iter().take(4)), [expected; 4]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn tasks_that_run_together_have_a_core_each_until_the_pool_lets_go_of_the_cores() {
        let allowed = process::allowed_cores();
        let count = allowed.len().min(3);
        let threads = Threads { common: count, substitutes: 8, ..Threads::default() };
        let (pool, together) =
            (Pool::with_threads("test", threads, 0), Arc::new(Barrier::new(count)));
        let cores_of_tasks = || {
            let (done, finished) = mpsc::channel();
            for _ in 0..count {
                let (together, done) = (Arc::clone(&together), done.clone());
                pool.run_for("ann".into(), Urgency::default(), move || {
                    together.wait();
                    let cores = rustix::thread::sched_getaffinity(None).unwrap();
                    blocking(&mut || ());
                    done.send(cores).unwrap();
                });
            }
            let listed = |cores: rustix::thread::CpuSet| {
                Vec::from_iter(allowed.iter().copied().filter(|core| cores.is_set(*core)))
            };
            let mut cores = Vec::from_iter(finished.iter().take(count).flat_map(listed));
            while pool.shared.state.lock().running > 0 {
                std::thread::sleep(Duration::from_millis(1));
            }
            cores.sort_unstable();
            cores
        };
        for _ in 0..20 {
            pool.bind_to(allowed[..count].to_vec());
            assert_eq!(cores_of_tasks(), allowed[..count]);
            pool.bind_to(Vec::new());
            assert_eq!(cores_of_tasks().len(), count * allowed.len());
        }
    }

    #[test]
    fn a_task_that_comes_to_be_awaited_goes_first_and_then_the_oldest() {
        let (mut tenant, (done, finished)) = (Tenant::default(), mpsc::channel());
        let flags = [3, 1, 4, 2].map(|since| {
            let (flag, done) = (Arc::new(AtomicBool::new(false)), done.clone());
            let urgency = Urgency { since: Moment(since), is_awaited: Some(flag.clone()) };
            tenant.push(urgency, Box::new(move || done.send(since).unwrap()));
            flag
        });
        flags[2].store(true, Relaxed);
        std::iter::from_fn(|| tenant.pop()).for_each(|task| task());
        assert_eq!(Vec::from_iter(finished.try_iter()), [4, 1, 2, 3]);
    }

    #[test]
    fn an_owners_limit_holds_back_its_queued_tasks_until_it_is_lifted() {
        let (pool, together) = (Pool::new("test", 3, 0), Arc::new(Barrier::new(3)));
        let owner = waypoint_place::Tenant::of_owner("bob").unwrap();
        pool.limit([(owner, 2)].into_iter().collect());
        let (done, finished) = mpsc::channel();
        for tenant in ["@bob/", "@bob/", "@bob/", "@ann/"] {
            let (together, done) = (Arc::clone(&together), done.clone());
            pool.run_for(tenant.into(), Urgency::default(), move || {
                if tenant == "@bob/" {
                    together.wait();
                }
                done.send(tenant).unwrap();
            });
        }
        assert_eq!(finished.recv_timeout(Duration::from_secs(60)), Ok("@ann/"));
        assert!(finished.recv_timeout(Duration::from_millis(100)).is_err());
        pool.limit(OwnerCounts::default());
        for _ in 0..3 {
            assert_eq!(finished.recv_timeout(Duration::from_secs(60)), Ok("@bob/"));
        }
    }

    #[test]
    fn a_burst_of_tasks_wakes_no_more_threads_than_may_run() {
        let threads = Threads { common: 2, reserved: 1, substitutes: 50, ..Threads::default() };
        let (pool, gate) = (Pool::with_threads("test", threads, 0), Arc::new(Mutex::new(())));
        let (closed, (done, finished)) = (gate.lock(), mpsc::channel());
        for _ in 0..100 {
            let (gate, done) = (Arc::clone(&gate), done.clone());
            pool.run_for("ann".into(), Urgency::default(), move || {
                drop(gate.lock());
                done.send(()).unwrap();
            });
        }
        let started = pool.shared.state.lock().threads;
        drop(closed);
        assert_eq!((finished.iter().take(100).count(), started), (100, 2));
    }

    #[test]
    fn threads_start_as_they_are_needed_and_no_further() {
        let pool = Pool::new("test", 3, 0);
        assert_eq!(pool.shared.state.lock().threads, 0);

        let (done, finished) = mpsc::channel();
        let three_at_once = Arc::new(Barrier::new(3));
        for _ in 0..30 {
            let (done, three_at_once) = (done.clone(), Arc::clone(&three_at_once));
            pool.run(move || {
                three_at_once.wait();
                done.send(()).unwrap();
            });
        }
        assert_eq!(finished.iter().take(30).count(), 30);
        assert_eq!(pool.shared.state.lock().threads, 3);
    }
}
