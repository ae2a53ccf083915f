//! Operating system settings for the process and its threads: limits, priorities, signals and
//! exits.

use std::fmt::Display;
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::sync::{OnceLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{env, io};

use rustix::process::{
    Resource, Rlimit, getpid, getpriority_process, getrlimit, setpriority_process, setrlimit,
};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::logging::write_last_lines;
use crate::seats::Core;

/// Plenty for a connection to each node and many clients, and below what any system allows at most.
const WANTED_OPEN_FILES: u64 = 65_536;

/// Linux's usual one is 0.7 to 3 ms, and a thread with a shorter one goes first.
const SHORT_TIME_SLICE: Duration = Duration::from_micros(500);

/// For threads that compute. They yield to those that only pass things on: the node's, the log's and the network's.
pub const WORKER_NICENESS: i32 = 3;
/// They yield so much more if the node has its machine to itself. Then they hardly delay a commit, even on every core.
const NICENESS_ON_OWN_MACHINE: i32 = 7;

/// The usual stack size of a main thread. Pages that are never touched cost no memory.
const STACK_BYTES: usize = 8 << 20;

static ADDED_NICENESS: AtomicI32 = AtomicI32::new(0);
/// A program keeps the priority and the cores of the thread that has started it, so no worker may do that.
static RESTARTER: OnceLock<mpsc::Sender<Command>> = OnceLock::new();

/// The usual limit of 1,024 is less than a node of a large cluster needs for its peers alone.
pub fn raise_open_file_limit() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = maximum.map_or(WANTED_OPEN_FILES, |maximum| maximum.min(WANTED_OPEN_FILES));
    if current.is_some_and(|current| current < wanted)
        && let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum })
    {
        tracing::warn!("could not raise the limit on open files to {wanted}: {error}");
    }
}

/// An operator can change the limit while the node runs.
pub fn open_files_max() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Keeps other users from the files and directories that this process creates from now on.
pub fn keep_files_private() {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
}

/// Starts a thread without which the node cannot work. If the thread panics, the process aborts. A
/// partly working node would still look alive to its peers, whereas they fail over from a dead one
/// at once.
pub fn spawn_critical(
    name: &'static str,
    body: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.into()).stack_size(STACK_BYTES).spawn(move || {
        if catch_unwind(AssertUnwindSafe(body)).is_err() {
            tracing::error!(
                event = "failed",
                "the {name} thread panicked, so this node stops. This is a bug: please report it"
            );
            write_last_lines();
            std::process::abort();
        }
    })
}

/// Ends the process because of an external problem, such as a failing disk.
pub fn halt(reason: impl Display) -> ! {
    exit(1, reason)
}

/// Like [`halt`], but with the exit status that tells a service manager not to restart the node.
pub fn halt_for_good(reason: impl Display) -> ! {
    exit(2, reason)
}

/// Starts the node again with `exec`, and with these variables added to its environment. The process
/// keeps its id, and needs no service manager. Its peers see an ordinary crash and restart.
pub fn restart<const COUNT: usize>(variables: [(&str, String); COUNT]) -> ! {
    write_last_lines();
    if is_told_to_stop() {
        halt("it has been told to stop, so it does not restart after all");
    }
    let mut arguments = env::args_os();
    // This path names the running binary, even if an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).envs(variables);
    let Some(restarter) = RESTARTER.get() else { exec(command) };
    restarter.send(command).expect("that thread never ends");
    loop {
        thread::park();
    }
}

fn exec(mut command: Command) -> ! {
    halt(format_args!("it could not restart itself: {}", command.exec()))
}

fn exit(status: i32, reason: impl Display) -> ! {
    tracing::error!(event = "failed", "this node stops: {reason}");
    write_last_lines();
    std::process::exit(status);
}

/// Call this on the process's first thread, before any other has a lower priority or fewer cores.
pub fn prepare_for_workers(fills_machine: bool) -> io::Result<()> {
    ADDED_NICENESS.store(if fills_machine { NICENESS_ON_OWN_MACHINE } else { 0 }, Relaxed);
    let (restarter, commands) = mpsc::channel();
    if RESTARTER.set(restarter).is_ok() {
        spawn_critical("restart", move || exec(commands.recv().expect("the sender is static")))?;
    }
    Ok(())
}

/// Those of the process's first thread, which an operator may change while the node runs.
#[cfg(target_os = "linux")]
pub fn allowed_cores() -> Vec<Core> {
    use rustix::thread::{CpuSet, sched_getaffinity};
    let Ok(allowed) = sched_getaffinity(Some(getpid())) else { return Vec::new() };
    (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect()
}

/// Keeps the calling thread to this core, or lets it use all that are allowed. If that fails, it is only slower.
#[cfg(target_os = "linux")]
pub fn bind_thread(core: Option<Core>) {
    let mut cores = rustix::thread::CpuSet::new();
    core.map_or_else(allowed_cores, |it| vec![it]).into_iter().for_each(|it| cores.set(it));
    let _ = rustix::thread::sched_setaffinity(None, &cores);
}

#[cfg(not(target_os = "linux"))]
pub fn allowed_cores() -> Vec<Core> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
pub fn bind_thread(_: Option<Core>) {}

/// Makes the calling thread so much nicer than the process's first, whatever it has inherited from the thread that
/// started it. Only Linux gives each thread its own priority.
pub fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && niceness > 0
        && let Ok(first) = getpriority_process(Some(getpid()))
    {
        let _ = setpriority_process(None, first + niceness + ADDED_NICENESS.load(Relaxed));
        set_time_slice(None);
    }
}

/// Lets the calling thread, and those that it starts, interrupt a step as soon as they wake. A commit passes a dozen
/// threads, and each would otherwise wait for a step's time slice to end (journal/decisions/272-clerks-beside-a-night.md).
pub fn prefer_quick_wakeups() {
    set_time_slice(Some(SHORT_TIME_SLICE));
}

/// With `None` it is the usual one. Linux ignores this before 6.12.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_time_slice(slice: Option<Duration>) {
    let Ok(sched_nice) = getpriority_process(None) else { return };
    let mut attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice,
        sched_priority: 0,
        sched_runtime: slice.unwrap_or_default().as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel uses only `size` bytes at the pointer, and only during the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw mut attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn set_time_slice(_: Option<Duration>) {}

static IS_TOLD_TO_STOP: AtomicBool = AtomicBool::new(false);

/// Whether [`StopSignals::wait`] has returned.
pub fn is_told_to_stop() -> bool {
    IS_TOLD_TO_STOP.load(Relaxed)
}

/// SIGTERM and SIGINT, which are caught from the moment that this is made. SIGHUP is ignored from then on, because
/// systemd would take a death by that for a clean exit, and not start the node again.
pub struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    pub fn catch() -> io::Result<StopSignals> {
        drop(signal(SignalKind::hangup())?);
        Ok(StopSignals {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    pub async fn wait(mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
        IS_TOLD_TO_STOP.store(true, Relaxed);
    }
}
