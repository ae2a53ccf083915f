//! What a running node does when its store fails.
//!
//! A place cannot go on without a row, and a panic would only fail the agent that was reading it. So the process
//! ends. If the store is damaged, the node first marks it, and then restarts itself. That start sets its data
//! aside, as for a damaged log, and the node catches up from the other replicas.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Signal, getpid, kill_process};
use waypoint_engine::Error;
use waypoint_engine::disk::patiently;

use crate::damage::CurrentCopies;
use crate::process;

/// It lies in the store's directory, so that it goes wherever the damage goes. It need not be synced, because
/// the damage would be found again.
const MARK_FILE: &str = "damaged";

pub struct Failure {
    mark: PathBuf,
    copies: CurrentCopies,
    node: Pid,
}

impl Failure {
    /// Fails if the store in this directory has been marked.
    pub fn check(path: &Path, copies: CurrentCopies) -> Result<Failure, Error> {
        let mark = path.join(MARK_FILE);
        match mark.exists() {
            true => Err(Error::Damaged("a read failed while the node was running".to_owned())),
            false => Ok(Failure { mark, copies, node: getpid() }),
        }
    }

    pub fn stop(&self, error: Error) -> ! {
        // A child of the backstop ends without a verdict. The next scrub shows the node any damage.
        if getpid() != self.node {
            let _ = kill_process(getpid(), Signal::KILL);
        }
        let is_damage = matches!(error, Error::Damaged(_));
        if is_damage && self.copies.are_elsewhere() && self.warn_next_start() {
            tracing::error!(event = "store_damaged", "{error}. This node restarts itself");
            process::restart([]);
        }
        self.halt(&error)
    }

    /// Returns whether the next start will distrust the store. One that has been deleted needs no mark.
    fn warn_next_start(&self) -> bool {
        patiently(|| File::create(&self.mark))
            .err()
            .is_none_or(|error| error.kind() == ErrorKind::NotFound)
    }

    /// A write that fails says nothing against what is stored already.
    pub fn stop_writing(&self, error: Error) -> ! {
        if matches!(error, Error::Damaged(_)) { self.stop(error) } else { self.halt(&error) }
    }

    /// The only copy goes on serving, so that the operator can save whatever is sound.
    pub fn handle_failed_scrub(&self, error: Error) {
        if self.copies.are_elsewhere() {
            self.stop(error);
        }
        tracing::error!(
            event = "store_damaged",
            "{error}. There is no other copy, and this node will stop when it needs that data. \
             Save the tables and results that you need, and restore a backup"
        );
    }

    fn halt(&self, error: &Error) -> ! {
        process::halt(format_args!("{error}. Check or replace the disk, then start it again"))
    }
}
