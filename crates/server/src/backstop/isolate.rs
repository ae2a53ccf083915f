//! Trying a piece of work in a child process, to learn whether it hangs or crashes.
//!
//! The child is a `fork` of the node, so it has all that the work needs without any of it being encoded.
//! It reports nothing but its exit status. It has only the thread that forked, so a lock that another
//! thread held at that moment is never released there. A child that waits for one uses no CPU time, and
//! an alarm ends it without a verdict.

#![allow(unsafe_code)]

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Resource, Signal, WaitOptions};
use waypoint_place::Fault;

use super::watch::watch_in_child;

/// The CPU time that no fuel pays for, after which the work is blamed. It is twice what restarts a
/// node, so that a step which is only just over that limit fails no agent.
const UNPAID_TIME_MAX: Duration = Duration::from_secs(6);
/// A child that gets no tick of CPU time in this long is taken to be waiting for a lock.
const DEADLOCK_SECONDS: u32 = 10;

/// Each verdict is the child's exit status at the same index.
const VERDICTS: [Option<Fault>; 3] = [None, Some(Fault::Hang), Some(Fault::Crash)];
const NO_VERDICT: i32 = VERDICTS.len() as i32;

/// Gives `None` if the work came to its end. It is done only in the child, and has no effect here.
/// An error says nothing about the work: the child could not start, or something else stopped it.
pub fn isolate<T>(unmetered: Duration, work: impl FnOnce() -> T) -> io::Result<Option<Fault>> {
    let mut work = Some(work);
    let mut work = || std::mem::forget(work.take().map(|work| work()));
    match run_child(unmetered, &mut work)? {
        // The host may have been short of memory for a moment.
        Some(Fault::Crash) => run_child(unmetered, &mut work),
        verdict => Ok(verdict),
    }
}

fn run_child(unmetered: Duration, work: &mut dyn FnMut()) -> io::Result<Option<Fault>> {
    let parent = process::getpid();
    // SAFETY: the child never returns from here, and shares no memory that it could harm. To it, the
    // other threads are paused for ever, and neither the allocator nor safe code relies on their speed.
    let child = match unsafe { libc::fork() } {
        -1 => return Err(io::Error::last_os_error()),
        0 => be_child(parent, unmetered, work),
        child => Pid::from_raw(child),
    };
    let status = retry_on_intr(|| process::waitpid(child, WaitOptions::empty()))?;
    let status = status.map(|(_, status)| status);
    let verdict = status.and_then(|status| VERDICTS.get(status.exit_status()? as usize));
    verdict
        .copied()
        .ok_or_else(|| io::Error::other(format!("the child process ended early: {status:?}")))
}

fn be_child(parent: Pid, unmetered: Duration, work: &mut dyn FnMut()) -> ! {
    close_all_files();
    let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
    // If memory runs out, the kernel should kill this process and not the node.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    postpone_deadlock_alarm();
    // A panic is no fault: the node catches it too, when it does the same work.
    let mut work = || drop(catch_unwind(AssertUnwindSafe(&mut *work)));
    let is_orphan = process::getppid() != Some(parent);
    if is_orphan || watch_in_child(UNPAID_TIME_MAX + unmetered, &mut work).is_err() {
        // SAFETY: it only ends the process.
        unsafe { libc::_exit(NO_VERDICT) }
    }
    exit_child(None)
}

/// The child must not keep the node's ports, connections or lock on its data.
fn close_all_files() {
    // SAFETY: nothing that owns one of these files runs in the child.
    unsafe {
        if libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0) != 0 {
            let count = process::getrlimit(Resource::Nofile).current.unwrap_or(1 << 20);
            (0..count as i32).for_each(|file| _ = libc::close(file));
        }
    }
}

/// It may be called in a signal handler.
pub fn postpone_deadlock_alarm() {
    // SAFETY: it only sets a timer, whose signal ends the process.
    unsafe { libc::alarm(DEADLOCK_SECONDS) };
}

/// It may be called in a signal handler.
pub fn exit_child(verdict: Option<Fault>) -> ! {
    let status = VERDICTS.iter().position(|each| *each == verdict);
    // SAFETY: it only ends the process, without the node's exit handlers.
    unsafe { libc::_exit(status.map_or(NO_VERDICT, |status| status as i32)) }
}
