//! Nodes that outlive the command that started them, for `cluster up` and `cluster down`.
//!
//! `DIR/NODE.pid` is written for people and scripts, but this module never trusts it, because a pid
//! may have been reused. Instead, a node counts as running if some process's command line is `…
//! serve DIR NODE`, with options in any position. That also finds a node that was started by hand.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate};
use sysinfo::{Signal, System, UpdateKind};

use crate::command_line::serve_arguments;
use crate::error::{Error, cannot};
use crate::serve::{NEW_GROUP, Serve};

/// How long a node has to obey each signal.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const EXIT_POLL: Duration = Duration::from_millis(10);

pub struct Detached {
    directory: PathBuf,
    system: System,
    /// The nodes that were running already.
    found: BTreeMap<Pid, String>,
    started: Vec<Serve>,
}

impl Detached {
    /// Finds the cluster's nodes that are running on this machine.
    pub fn find(directory: &Path) -> Result<Detached, Error> {
        let opening = cannot(format!("open {}", directory.display()));
        let directory = directory.canonicalize().map_err(opening)?;
        let mut system = System::new();
        let details = ProcessRefreshKind::nothing().without_tasks();
        let details = details.with_cmd(UpdateKind::Always).with_cwd(UpdateKind::Always);
        system.refresh_processes_specifics(ProcessesToUpdate::All, true, details);
        let found = (system.processes().iter())
            .filter(|(_, process)| !is_fork_of_parent(process, &system))
            .filter_map(|(pid, process)| Some((*pid, node_served_by(process, &directory)?)))
            .collect();
        Ok(Detached { directory, system, found, started: Vec::new() })
    }

    /// Starts those of `nodes` that are not running, and does not wait for them to serve.
    pub fn start(&mut self, binary: &Path, nodes: &[String]) -> Result<(), Error> {
        for node in nodes {
            let pid = match self.found.iter().find(|(_, name)| *name == node) {
                Some((pid, _)) => pid.as_u32(),
                None => self.spawn(binary, node)?,
            };
            self.write_pid(node, pid)?;
        }
        Ok(())
    }

    /// Fails, with the end of the node's log, if a node that this object started has died. A node
    /// that was found running and has since gone was already shutting down, so it is started again.
    pub fn check(&mut self, binary: &Path) -> Result<(), Error> {
        for node in self.take_ended() {
            self.start(binary, &[node])?;
        }
        self.started.iter_mut().try_for_each(Serve::check)
    }

    /// Stops the nodes that were started, and leaves those that were found.
    pub fn undo(self) {
        for mut serve in self.started {
            // These fail only for a process that is gone already.
            let _ = serve.child.kill();
            let _ = serve.child.wait();
        }
    }

    pub fn started_count(&self) -> usize {
        self.started.len()
    }

    /// The nodes that were found running, in the order of their numbers.
    pub fn found_names(&self) -> Vec<String> {
        let mut names: Vec<String> = self.found.values().cloned().collect();
        names.sort_by_key(|name| (name.len(), name.clone()));
        names
    }

    /// Sends SIGKILL to those of `nodes` that are running, whoever started them. Returns once they
    /// are gone.
    pub fn kill(&mut self, nodes: &[String]) -> Result<(), Error> {
        // Search for the processes again, because somebody else may have restarted them.
        let mut victims = Detached::find(&self.directory)?;
        victims.found.retain(|_, node| nodes.contains(node));
        victims.signal_and_wait(&[Signal::Kill]);
        if !victims.found.is_empty() {
            return Err(Error::Stuck(victims.found_names()));
        }
        self.found.retain(|_, node| !nodes.contains(node));
        // Checking a child that has died reaps it.
        self.started.retain_mut(|serve| serve.check().is_ok());
        Ok(())
    }

    pub fn pause(&self, node: &str) -> Result<(), Error> {
        self.signal(node, Signal::Stop)
    }

    pub fn resume(&self, node: &str) -> Result<(), Error> {
        self.signal(node, Signal::Continue)
    }

    /// Stops the nodes that were found, and returns how many they were, once they are gone.
    pub fn stop(mut self, nodes: &[String]) -> Result<usize, Error> {
        let count = self.found.len();
        // A paused node must be woken to hear that it should stop.
        self.signal_and_wait(&[Signal::Term, Signal::Continue]);
        self.signal_and_wait(&[Signal::Kill]);
        if !self.found.is_empty() {
            return Err(Error::Stuck(self.found.into_values().collect()));
        }
        for node in nodes {
            // The pid file may not exist, and a leftover one is harmless because this module never
            // reads it.
            let _ = std::fs::remove_file(self.pid_path(node));
        }
        Ok(count)
    }

    fn spawn(&mut self, binary: &Path, node: &str) -> Result<u32, Error> {
        let serve = Serve::spawn(
            std::process::Command::new(binary),
            &self.directory,
            node,
            NEW_GROUP,
            Stdio::null(),
        )?;
        let pid = serve.child.id();
        self.started.push(serve);
        Ok(pid)
    }

    fn write_pid(&self, node: &str, pid: u32) -> Result<(), Error> {
        let path = self.pid_path(node);
        std::fs::write(&path, format!("{pid}\n"))
            .map_err(cannot(format!("write {}", path.display())))
    }

    fn pid_path(&self, node: &str) -> PathBuf {
        self.directory.join(format!("{node}.pid"))
    }

    /// Signals a node. It searches for the process again, because the node may have been restarted.
    fn signal(&self, node: &str, signal: Signal) -> Result<(), Error> {
        let now = Detached::find(&self.directory)?;
        let pids = now.found.iter().filter(|(_, name)| *name == node).map(|(pid, _)| pid);
        for process in pids.filter_map(|pid| now.system.process(*pid)) {
            process.kill_with(signal);
        }
        Ok(())
    }

    fn signal_and_wait(&mut self, signals: &[Signal]) {
        for process in self.found.keys().filter_map(|pid| self.system.process(*pid)) {
            for signal in signals {
                process.kill_with(*signal);
            }
        }
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while !self.found.is_empty() && Instant::now() < deadline {
            std::thread::sleep(EXIT_POLL);
            self.take_ended();
        }
    }

    /// Forgets the nodes that were found and have ended since, and names them.
    fn take_ended(&mut self) -> Vec<String> {
        let pids: Vec<Pid> = self.found.keys().copied().collect();
        let details = ProcessRefreshKind::nothing().with_tasks();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, details);
        let ended = pids.iter().filter(|pid| self.system.process(**pid).is_none_or(has_ended));
        ended.filter_map(|pid| self.found.remove(pid)).collect()
    }
}

/// A zombie holds its ports and its lock until the last of its threads has gone.
fn has_ended(process: &Process) -> bool {
    let is_dead = matches!(process.status(), ProcessStatus::Zombie | ProcessStatus::Dead);
    is_dead && process.tasks().is_none_or(|tasks| tasks.iter().all(|task| *task == process.pid()))
}

/// A node forks to try work in isolation. The child has the node's command line, but is not a node.
fn is_fork_of_parent(process: &Process, system: &System) -> bool {
    let parent = process.parent().and_then(|pid| system.process(pid));
    parent.is_some_and(|parent| parent.cmd() == process.cmd())
}

fn node_served_by(process: &Process, directory: &Path) -> Option<String> {
    let (named, node) = serve_arguments(process.cmd())?;
    let named = process.cwd().unwrap_or(Path::new("/")).join(named).canonicalize().ok()?;
    (named == directory).then(|| node.to_string_lossy().into_owned())
}
