//! Detects that a step has hung or crashed, using signals on the thread that runs it.
//!
//! Each thread that runs steps has a timer that counts the thread's own CPU time, and sends it a
//! signal at every *tick*. A thread that is paused, starved or idle gets no ticks, so it is never
//! mistaken for a hung one. The signal handler compares the current step's ticks with the fuel that
//! the step has spent. The cost to a step is little more than setting and clearing one pointer.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::io::{self, IoSlice, PipeWriter, Read, Write};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32};
use std::time::Duration;
use std::{mem, ptr, thread};

use waypoint_api::NAME_BYTES_MAX;
use waypoint_machine::{fuel_spent_in_this_process, fuel_spent_on_this_thread};
use waypoint_place::{Fault, LaunchKey};

use super::isolate;
use crate::process;

const TICK: Duration = Duration::from_millis(100);
/// The CPU time that is allowed for each unit of fuel. A unit usually takes 3 ns, so only a step
/// that is hundreds of times slower than usual exceeds the allowance.
const TIME_PER_FUEL: Duration = Duration::from_micros(1);
/// The node restarts when a step has used this much CPU time beyond what its fuel allows.
pub const UNPAID_TIME_MAX: Duration = Duration::from_secs(3);
/// If the restart takes longer, it presumably needs a lock that the stopped thread holds, so the
/// process exits instead.
const RESTART_TIMEOUT: Duration = Duration::from_secs(10);

/// This signal is ignored by default, so a tick that is still pending at a restart does no harm.
const TICK_SIGNAL: c_int = libc::SIGURG;
/// Rust aborts when an allocation fails, and when a panic cannot unwind.
const CRASH_SIGNALS: [c_int; 4] = [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL];

struct Installed {
    /// The pipe to the thread that restarts the node.
    reports: PipeWriter,
    /// What each of [`CRASH_SIGNALS`] did before.
    earlier_actions: [libc::sigaction; 4],
}

static INSTALLED: OnceLock<Installed> = OnceLock::new();
/// Set in a child process, which exists to run one piece of work.
static IS_CHILD: AtomicBool = AtomicBool::new(false);

struct Watched<'a> {
    /// `None` in a child process.
    launch: Option<&'a LaunchKey>,
    unpaid_time_max: Duration,
    fuel_at_start: u64,
    ticks: AtomicU32,
}

thread_local! {
    /// Points to the `Watched` on the stack of [`run_watched`], or is null. Signal handlers read
    /// this variable, so it must have no destructor.
    static WATCHED: AtomicPtr<Watched<'static>> = const { AtomicPtr::new(ptr::null_mut()) };
    static TIMER: Option<Timer> = Timer::start(libc::CLOCK_THREAD_CPUTIME_ID)
        .inspect_err(|error| tracing::warn!("a step that hangs will not be noticed: {error}"))
        .ok();
}

/// `restart` is called on a thread of its own, and must not return.
pub fn start(restart: impl FnOnce(&LaunchKey, Fault) + Send + 'static) -> io::Result<()> {
    let (mut reader, reports) = io::pipe()?;
    process::spawn_critical("backstop", move || {
        let mut report = [0; 1 + 2 * (size_of::<usize>() + NAME_BYTES_MAX)];
        while reader.read(&mut report).is_err() {}
        let (launch, fault) = decode(&report).expect("a signal handler wrote it whole");
        restart(&launch, fault);
    })?;
    set_handler(TICK_SIGNAL, on_tick);
    let earlier_actions = CRASH_SIGNALS.map(|signal| set_handler(signal, on_crash));
    INSTALLED.get_or_init(|| Installed { reports, earlier_actions });
    Ok(())
}

pub fn watch(launch: &LaunchKey, unmetered: Duration, work: &mut dyn FnMut()) {
    TIMER.with(|_| ());
    run_watched(Some(launch), UNPAID_TIME_MAX.saturating_add(unmetered), work);
}

/// Watches work in a child process. The CPU time of every thread counts, and a fault ends the
/// process with an exit status that names the fault.
pub fn watch_in_child(unpaid_time_max: Duration, work: &mut dyn FnMut()) -> io::Result<()> {
    IS_CHILD.store(true, Relaxed);
    let _timer = Timer::start(libc::CLOCK_PROCESS_CPUTIME_ID)?;
    run_watched(None, unpaid_time_max, work);
    Ok(())
}

fn run_watched(launch: Option<&LaunchKey>, unpaid_time_max: Duration, work: &mut dyn FnMut()) {
    struct Clear;
    impl Drop for Clear {
        fn drop(&mut self) {
            WATCHED.with(|current| current.store(ptr::null_mut(), Release));
        }
    }

    let fuel_at_start = fuel_spent(launch);
    let watched = Watched { launch, unpaid_time_max, fuel_at_start, ticks: AtomicU32::new(0) };
    WATCHED.with(|current| current.store(ptr::from_ref(&watched).cast_mut().cast(), Release));
    let _clear = Clear;
    work();
}

/// A child is timed as a whole, and a build runs its top levels on a thread of their own.
fn fuel_spent(launch: Option<&LaunchKey>) -> u64 {
    if launch.is_some() { fuel_spent_on_this_thread() } else { fuel_spent_in_this_process() }
}

/// Returns the watched work that a signal interrupted. Only a signal handler may call this, and the
/// result must not outlive the handler.
fn interrupted_work<'a>() -> Option<&'a Watched<'a>> {
    // SAFETY: the pointer is cleared before its target is dropped, and this thread is interrupted.
    unsafe { WATCHED.with(|current| current.load(Acquire)).cast::<Watched<'a>>().as_ref() }
}

/// The timer does not queue its signals, so time that passed while the whole host was suspended counts
/// as one tick at most.
extern "C" fn on_tick(_: c_int, info: &libc::siginfo_t, _: *mut c_void) {
    let Some(watched) = interrupted_work().filter(|_| info.si_code == libc::SI_TIMER) else {
        return;
    };
    let used = TICK * watched.ticks.fetch_add(1, Relaxed);
    let fuel = fuel_spent(watched.launch).wrapping_sub(watched.fuel_at_start);
    let paid = Duration::from_nanos(fuel.saturating_mul(TIME_PER_FUEL.as_nanos() as u64));
    let has_hung = used.saturating_sub(paid) >= watched.unpaid_time_max;
    match watched.launch {
        Some(launch) if has_hung => report(launch, Fault::Hang),
        Some(_) => {}
        None if has_hung => isolate::exit_child(Some(Fault::Hang)),
        None => {
            isolate::exit_if_too_large();
            isolate::postpone_deadlock_alarm();
        }
    }
}

extern "C" fn on_crash(signal: c_int, info: &libc::siginfo_t, _: *mut c_void) {
    let was_sent = info.si_code <= 0;
    // SAFETY: a signal that was sent has a sender.
    let is_own = !was_sent || unsafe { info.si_pid() } as u32 == std::process::id();
    if is_own && IS_CHILD.load(Relaxed) {
        isolate::exit_child(Some(Fault::Crash));
    }
    if let Some(launch) = interrupted_work().and_then(|watched| watched.launch).filter(|_| is_own) {
        report(launch, Fault::Crash);
    }
    // No step is to blame, so the earlier action is restored and the signal takes its usual course.
    // A bad memory access happens again when this handler returns.
    let index = CRASH_SIGNALS.iter().position(|each| *each == signal);
    let earlier = INSTALLED.get().zip(index).map(|(all, index)| &all.earlier_actions[index]);
    // SAFETY: these calls are allowed in a handler, and the action came from `sigaction`.
    unsafe {
        match earlier {
            Some(earlier) => _ = libc::sigaction(signal, earlier, ptr::null_mut()),
            None => _ = libc::signal(signal, libc::SIG_DFL),
        }
        if was_sent {
            libc::raise(signal);
        }
    }
}

/// Reports a fault to the thread that restarts the node, and waits for the restart. This runs in a
/// signal handler, so it allocates nothing and takes no lock. It cannot do the restart itself,
/// because the new process would inherit a worker thread's low priority.
fn report(launch: &LaunchKey, fault: Fault) -> ! {
    let (batch, id) = (launch.batch.as_bytes(), launch.id.as_bytes());
    let (batch_length, id_length) = (batch.len().to_ne_bytes(), id.len().to_ne_bytes());
    let parts = [&[u8::from(fault == Fault::Crash)][..], &batch_length, batch, &id_length, id];
    if let Some(installed) = INSTALLED.get() {
        // A write of this size to a pipe is atomic.
        let _ = (&installed.reports).write_vectored(&parts.map(IoSlice::new));
    }
    thread::sleep(RESTART_TIMEOUT);
    // SAFETY: it only ends the process.
    unsafe { libc::_exit(1) }
}

fn decode(report: &[u8]) -> Option<(LaunchKey, Fault)> {
    let (is_crash, mut rest) = report.split_first()?;
    let mut name = || {
        let (length, text) = rest.split_first_chunk()?;
        let name;
        (name, rest) = text.split_at_checked(usize::from_ne_bytes(*length))?;
        Some(str::from_utf8(name).ok()?.into())
    };
    let launch = LaunchKey { batch: name()?, id: name()? };
    Some((launch, if *is_crash == 1 { Fault::Crash } else { Fault::Hang }))
}

/// Returns the action that it replaces.
fn set_handler(
    signal: c_int,
    handler: extern "C" fn(c_int, &libc::siginfo_t, *mut c_void),
) -> libc::sigaction {
    // SAFETY: zeros are a valid action, and the handler has the signature that `SA_SIGINFO` calls for.
    unsafe {
        let (mut action, mut earlier): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = handler as usize;
        // The alternate stack lets a handler run after the thread's own has overflowed.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        libc::sigaddset(&mut action.sa_mask, TICK_SIGNAL);
        libc::sigaction(signal, &action, &mut earlier);
        earlier
    }
}

/// Sends [`TICK_SIGNAL`] to the thread that started it, at every tick of a CPU clock.
struct Timer(libc::timer_t);

impl Timer {
    fn start(clock: libc::clockid_t) -> io::Result<Timer> {
        let check = |status| if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
        let tick = libc::timespec { tv_sec: 0, tv_nsec: TICK.as_nanos() as _ };
        // SAFETY: zeros are a valid event, and every pointer is to a local value.
        unsafe {
            let (mut event, mut id): (libc::sigevent, libc::timer_t) = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = TICK_SIGNAL;
            event.sigev_notify_thread_id = libc::gettid();
            check(libc::timer_create(clock, &mut event, &mut id))?;
            let timer = Timer(id);
            let schedule = libc::itimerspec { it_interval: tick, it_value: tick };
            check(libc::timer_settime(id, 0, &schedule, ptr::null_mut()))?;
            Ok(timer)
        }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}
