//! Runs a piece of work in a child process, to learn whether it hangs or crashes.
//!
//! The child is a `fork` of the node, so it has all the data that the work needs without any
//! encoding. It reports only its exit status.
//!
//! The child has only the thread that forked, so a lock that another thread held at that moment is
//! never released there. If the child sleeps on such a lock, it uses no CPU time, and an alarm ends
//! it without a verdict. If it spins on the lock, it appears to hang. That is
//! one reason why work is blamed only when it fails in two children in a row.

#![allow(unsafe_code)]

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Signal, WaitOptions};
use waypoint_place::Fault;

use super::Stop;
use super::watch::{UNPAID_TIME_MAX, watch_in_child};

/// A child that gets no tick of CPU time in this long is taken to be waiting for a lock.
const DEADLOCK_SECONDS: u32 = 10;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Each verdict is the child's exit status at the same index.
const VERDICTS: [Option<Fault>; 3] = [None, Some(Fault::Hang), Some(Fault::Crash)];
const NO_VERDICT: i32 = VERDICTS.len() as i32;
const OUT_OF_MEMORY: i32 = NO_VERDICT + 1;

/// Set in a child that has a limit on its memory: the peak at which it gives up.
static PEAK_BYTES_MAX: AtomicU64 = AtomicU64::new(u64::MAX);

/// Runs `work` in a child process, and returns its fault, or `None` if it finished. The work has no
/// effect on this process. `unmetered` is extra CPU time to allow for work that spends no fuel.
///
/// An error says nothing about the work: the child could not start, or something else stopped it.
pub fn isolate<T>(unmetered: Duration, work: impl FnOnce() -> T) -> io::Result<Option<Fault>> {
    isolate_until(None, unmetered, work)
}

fn isolate_until<T>(
    stop: Stop<'_>,
    unmetered: Duration,
    work: impl FnOnce() -> T,
) -> io::Result<Option<Fault>> {
    let mut work = Some(work);
    // Without `black_box`, the compiler could leave out work whose result is not used.
    let mut work = || std::mem::forget(std::hint::black_box(work.take().map(|work| work())));
    if run_child(UNPAID_TIME_MAX + unmetered, stop, &mut work)?.is_none() {
        return Ok(None);
    }
    // The first child may have inherited a held lock, or the host may have been short of memory. The
    // second gets more time, so that work which is only just over the limit is not blamed.
    run_child(2 * UNPAID_TIME_MAX + unmetered, stop, &mut work)
}

/// Like [`isolate`], but fails with [`io::ErrorKind::OutOfMemory`] if the work takes more than about this
/// much memory.
pub fn isolate_within<T>(
    bytes_max: u64,
    stop: Stop<'_>,
    unmetered: Duration,
    work: impl FnOnce() -> T,
) -> io::Result<Option<Fault>> {
    isolate_until(stop, unmetered, || {
        PEAK_BYTES_MAX.store(peak_bytes().saturating_add(bytes_max), Relaxed);
        std::mem::forget(std::hint::black_box(work()));
        exit_if_too_large();
    })
}

/// The most memory that this process has had. A child begins with what its parent had at the fork.
fn peak_bytes() -> u64 {
    // SAFETY: zeros are a valid value, and the call only writes to it.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        (usage.ru_maxrss as u64) << 10
    }
}

/// Ends a child that has passed its limit on memory. This is safe to call in a signal handler.
pub fn exit_if_too_large() {
    if peak_bytes() > PEAK_BYTES_MAX.load(Relaxed) {
        // SAFETY: it only ends the process.
        unsafe { libc::_exit(OUT_OF_MEMORY) }
    }
}

fn run_child(
    unpaid_time_max: Duration,
    stop: Stop<'_>,
    work: &mut dyn FnMut(),
) -> io::Result<Option<Fault>> {
    let parent = process::getpid();
    // SAFETY: the child never returns from here, and shares no memory that it could harm. To it, the
    // other threads are paused for ever. That can make it wait, but cannot corrupt its memory.
    let child = match unsafe { libc::fork() } {
        -1 => return Err(io::Error::last_os_error()),
        0 => be_child(parent, unpaid_time_max, work),
        child => Pid::from_raw(child),
    };
    let options = if stop.is_some() { WaitOptions::NOHANG } else { WaitOptions::empty() };
    let status = loop {
        if let Some((_, status)) = retry_on_intr(|| process::waitpid(child, options))? {
            break status;
        }
        if let Some(child) = child.filter(|_| stop.is_some_and(|must_stop| must_stop())) {
            let _ = process::kill_process(child, Signal::KILL);
        }
        std::thread::sleep(STOP_POLL_INTERVAL);
    };
    if status.exit_status() == Some(OUT_OF_MEMORY) {
        return Err(io::ErrorKind::OutOfMemory.into());
    }
    let verdict = status.exit_status().and_then(|status| VERDICTS.get(status as usize));
    verdict
        .copied()
        .ok_or_else(|| io::Error::other(format!("the child process ended early: {status:?}")))
}

fn be_child(parent: Pid, unpaid_time_max: Duration, work: &mut dyn FnMut()) -> ! {
    close_all_but_plain_files();
    let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
    // If memory runs out, the kernel should kill this process and not the node.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    postpone_deadlock_alarm();
    // A panic does not count as a fault, because the node also catches it when it does the same
    // work.
    let mut work = || drop(catch_unwind(AssertUnwindSafe(&mut *work)));
    let is_orphan = process::getppid() != Some(parent);
    if is_orphan || watch_in_child(unpaid_time_max, &mut work).is_err() {
        // SAFETY: it only ends the process.
        unsafe { libc::_exit(NO_VERDICT) }
    }
    exit_child(None)
}

/// The child must not keep the node's ports, connections, standard streams or lock on its data directory. But a
/// step may read the store, whose files are open.
fn close_all_but_plain_files() {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let files: Vec<i32> = entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect();
    for file in files {
        // SAFETY: zeros are a valid `stat`, and nothing that owns a file that is closed runs in the child.
        unsafe {
            let mut status: libc::stat = std::mem::zeroed();
            libc::fstat(file, &mut status);
            if file <= libc::STDERR_FILENO || status.st_mode & libc::S_IFMT != libc::S_IFREG {
                libc::close(file);
            }
        }
    }
}

/// Restarts the alarm that ends a deadlocked child. This is safe to call in a signal handler.
pub fn postpone_deadlock_alarm() {
    // SAFETY: it only sets a timer, whose signal ends the process.
    unsafe { libc::alarm(DEADLOCK_SECONDS) };
}

/// Ends the child with the exit status for this verdict. This is safe to call in a signal handler.
pub fn exit_child(verdict: Option<Fault>) -> ! {
    let status = VERDICTS.iter().position(|each| *each == verdict);
    // SAFETY: it only ends the process, without the node's exit handlers.
    unsafe { libc::_exit(status.map_or(NO_VERDICT, |status| status as i32)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_spins_on_a_lock_in_only_the_first_child_is_not_blamed() {
        crate::backstop::watch::start(|_, _| unreachable!("no step is watched")).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let verdict = isolate(Duration::ZERO, || {
            let is_first = std::fs::create_dir(directory.path().join("tried")).is_ok();
            while std::hint::black_box(is_first) {
                std::hint::spin_loop();
            }
        });
        assert_eq!(verdict.unwrap(), None);

        // The handlers can be installed only once, so this shares the test.
        let fill = |bytes| isolate_within(50 << 20, None, Duration::ZERO, || vec![1u8; bytes]);
        assert_eq!(fill(1 << 20).unwrap(), None);
        assert_eq!(fill(200 << 20).unwrap_err().kind(), io::ErrorKind::OutOfMemory);
    }
}
