//! The backstop, which is the last defence against agent code that hangs or crashes its node.
//!
//! Fuel and memory budgets are the first defence. But a single operation that is charged too little
//! fuel would defeat them, and each new leader would then hang on the same step. The backstop
//! handles this in three stages:
//!
//! 1. Every step is *watched* (`watch.rs`). If its thread crashes, or uses far more CPU time than
//!    its fuel accounts for, the node restarts itself in place. No agent fails yet. The step's
//!    owner becomes a *suspect*, or its batch does if the operator launched it.
//! 2. The node *isolates* a suspect's steps (`isolate.rs`), which means that it tries each one in a
//!    child process first. A step is a pure function, so if it finishes there, the node can safely
//!    run it again to get its result.
//! 3. A step that hangs or crashes in two children in a row is *blamed*, and its agent fails.
//!
//! New programs are rare, so they are always isolated. The node compiles a program, or links one
//! that an owner has uploaded, in a child process before it does so itself.
//!
//! The list of suspects is never stored on a disk or sent to a peer, so a node that is killed
//! forgets it.

#[cfg(target_os = "linux")]
mod isolate;
mod slow;
mod suspects;
#[cfg(target_os = "linux")]
mod watch;

use std::ffi::CString;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use parking_lot::Mutex;
use waypoint_api::owner_of_batch;
use waypoint_node::{Job, JobDone};
use waypoint_place::{Backstop, Fault, LaunchKey};

#[cfg(target_os = "linux")]
pub use self::isolate::{isolate, isolate_within};
use self::suspects::Suspects;
use crate::{memory_limit, process};

/// The environment variable that carries the suspects through a restart, as a JSON list.
const SUSPECTS_VARIABLE: &str = "WAYPOINT_SUSPECTS";
/// How long to wait after a child process could not be started, or was killed from outside.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Supervisor {
    suspects: Mutex<Suspects>,
    /// Lets a step skip the lock in the usual case, in which there are no suspects.
    has_suspects: AtomicBool,
    memory_bytes_max: u64,
    slow_steps: slow::SlowSteps,
}

impl Supervisor {
    /// Starts the backstop. Call this only once in a process, because it installs signal handlers.
    pub fn start() -> io::Result<&'static Supervisor> {
        let inherited = env::var(SUSPECTS_VARIABLE).ok();
        let inherited = inherited.and_then(|text| Suspects::decode(&text, Instant::now()));
        let has_restarted = inherited.is_some();
        let supervisor: &Supervisor = Box::leak(Box::new(Supervisor {
            suspects: Mutex::new(inherited.unwrap_or_default()),
            has_suspects: AtomicBool::new(has_restarted),
            memory_bytes_max: memory_limit::agent_bytes_max(),
            slow_steps: Default::default(),
        }));
        if has_restarted {
            tidy_after_restart();
        }
        #[cfg(target_os = "linux")]
        watch::start(|launch, fault| supervisor.restart(launch, fault))?;
        Ok(supervisor)
    }

    fn suspect(&self, tenant: &str, causes_restart: bool) {
        let mut suspects = self.suspects.lock();
        suspects.suspect(tenant, causes_restart, Instant::now());
        self.has_suspects.store(true, Relaxed);
    }

    /// Restarts the node, because the faulty thread cannot be stopped or unwound.
    fn restart(&self, launch: &LaunchKey, fault: Fault) -> ! {
        let (owner, batch, id) = (owner_name(launch), &*launch.batch, &*launch.id);
        tracing::error!(
            event = "step_suspected",
            owner,
            batch,
            id,
            "a step of this launch {fault}, so this node restarts itself. It will then try such \
             steps in a separate process first, and fail only an agent that does it again there"
        );
        self.suspect(launch.tenant(), true);
        let suspects = self.suspects.lock().encode(Instant::now());
        process::restart([(SUSPECTS_VARIABLE, suspects)])
    }

    pub fn run_watched(&self, job: Job) -> JobDone {
        let Some((launch, unmetered)) = job.owners_work() else { return job.run() };
        <dyn Backstop>::run(self, &launch.clone(), unmetered, || job.run())
    }

    /// Runs a job whose launch is suspected ([`Backstop::is_isolated`]), trying it in a child
    /// process first.
    pub fn run_isolated(&self, mut job: Job) -> JobDone {
        job.prepare_for_isolation();
        while let Some((launch, unmetered)) = job.owners_work() {
            let (launch, mut slot) = (launch.clone(), Some(job));
            let outcome = isolate(unmetered, || slot.take().map(Job::run));
            job = slot.expect("only the child process takes the job");
            match outcome {
                // The step is known to finish, so it is watched only for a crash.
                Ok(None) => return <dyn Backstop>::run(self, &launch, Duration::MAX, || job.run()),
                Ok(Some(fault)) => {
                    let (owner, batch, id) = (owner_name(&launch), &*launch.batch, &*launch.id);
                    tracing::error!(
                        event = "step_blamed",
                        owner,
                        batch,
                        id,
                        "a step of this launch {fault}, also in isolation, so it is dropped. This is \
                         a bug in Waypoint: please report it. If the owner keeps causing it, cancel \
                         the batch and revoke the owner's tokens"
                    );
                    self.suspect(launch.tenant(), false);
                    job.blame(fault);
                }
                Err(error) => {
                    tracing::warn!(
                        "could not try a step in isolation, and will try again: {error}"
                    );
                    thread::sleep(RETRY_PAUSE);
                }
            }
        }
        job.run()
    }
}

impl Backstop for Supervisor {
    #[cfg(target_os = "linux")]
    fn watch(&self, launch: &LaunchKey, unmetered: Duration, work: &mut dyn FnMut()) {
        watch::watch(launch, unmetered, work);
    }

    fn watch_inline(&self, launch: &LaunchKey, unmetered: Duration, work: &mut dyn FnMut()) {
        self.slow_steps.attempt(launch.tenant(), unmetered, || self.watch(launch, unmetered, work));
    }

    fn is_isolated(&self, launch: &LaunchKey) -> bool {
        if !self.has_suspects.load(Relaxed) {
            return false;
        }
        let (suspects, now) = (self.suspects.lock(), Instant::now());
        self.has_suspects.store(suspects.current(now).next().is_some(), Relaxed);
        suspects.current(now).any(|tenant| tenant == launch.tenant())
    }

    fn memory_bytes_max(&self) -> u64 {
        self.memory_bytes_max
    }
}

fn owner_name(launch: &LaunchKey) -> &str {
    owner_of_batch(&launch.batch).unwrap_or(OPERATOR)
}

/// The operator's name in log lines. It cannot clash with an owner's name, which never has a space.
pub const OPERATOR: &str = "the operator";

fn tidy_after_restart() {
    // The restart killed any child process that was trying some work, and left it as a zombie.
    while let Ok(Some(_)) = rustix::process::wait(rustix::process::WaitOptions::NOHANG) {}
    // `ps` and `pgrep` would otherwise call this process `exe`.
    let path = env::args_os().next().map(std::path::PathBuf::from).unwrap_or_default();
    let name = CString::new(path.file_name().unwrap_or_default().as_encoded_bytes());
    #[cfg(target_os = "linux")]
    let _ = name.map(|name| rustix::thread::set_name(&name));
}

/// If it is given, a child process is killed as soon as this returns true, and gives no verdict.
pub type Stop<'a> = Option<&'a dyn Fn() -> bool>;

/// Other systems have no backstop.
#[cfg(not(target_os = "linux"))]
pub fn isolate<T>(_: Duration, _: impl FnOnce() -> T) -> io::Result<Option<Fault>> {
    Ok(None)
}

#[cfg(not(target_os = "linux"))]
pub fn isolate_within<T>(
    _: u64,
    _: Stop<'_>,
    unmetered: Duration,
    work: impl FnOnce() -> T,
) -> io::Result<Option<Fault>> {
    isolate(unmetered, work)
}
