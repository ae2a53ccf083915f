//! Kills or freezes nodes while the night runs, and brings each back five seconds later.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;
use tokio::time::{sleep_until, timeout};
use waypoint_local::{Detached, Throwaway};

use crate::Error;
use crate::progress::Progress;
use crate::timing::Timing;
use crate::usage::Meter;
use crate::workload::{Purpose, Workload};

pub(crate) const DOWNTIME: Duration = Duration::from_secs(5);
/// How long a crash may be put off to read its victims' counters.
const LAST_SAMPLE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default)]
pub struct CrashPlan {
    /// One node, drawn from the seed. If that one is down already, nothing happens.
    pub every: Option<Duration>,
    /// The same, but the node is frozen.
    pub freeze_every: Option<Duration>,
    /// Every node at once, this long after the first launch.
    pub all_at: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Fault {
    /// SIGKILL. The node's peers see its connections close.
    Kill,
    /// SIGSTOP. They see only silence.
    Freeze,
}

/// The cluster's processes on this machine. Only the night's own thread touches them.
pub struct Nodes {
    names: Vec<String>,
    processes: RefCell<Processes>,
    /// When each node that is down, by its position in `names`, is to be brought back.
    down: RefCell<BTreeMap<usize, (Instant, Fault)>>,
}

enum Processes {
    Throwaway(Throwaway),
    Detached { cluster: Box<Detached>, binary: PathBuf },
}

impl CrashPlan {
    pub(crate) fn has_any(&self) -> bool {
        self.every.is_some() || self.freeze_every.is_some() || self.all_at.is_some()
    }

    /// Returns when there is nothing more to do, which with `every` is never.
    pub(crate) async fn carry_out(
        &self,
        nodes: &Nodes,
        workload: &Workload,
        meter: &Meter,
        timing: &Timing,
        progress: &Progress,
    ) -> Result<(), Error> {
        let mut random = workload.random(Purpose::Crash, 0);
        let mut one = self.every.map(|every| timing.started() + every);
        let mut frozen = self.freeze_every.map(|every| timing.started() + every);
        let mut all = self.all_at.map(|at| timing.started() + at);
        while let Some(next) = [one, frozen, all, nodes.next_restart()].into_iter().flatten().min()
        {
            sleep_until(next.into()).await;
            let (victims, fault) = if Some(next) == all {
                all = None;
                (nodes.alive(), Fault::Kill)
            } else if Some(next) == one {
                one = self.every.map(|every| next + every);
                (nodes.if_running(random.usize(..nodes.names.len())), Fault::Kill)
            } else if Some(next) == frozen {
                frozen = self.freeze_every.map(|every| next + every);
                (nodes.if_running(random.usize(..nodes.names.len())), Fault::Freeze)
            } else {
                nodes.restart(|due| due <= next)?;
                continue;
            };
            if !victims.is_empty() {
                // If it runs out, the sample before stands.
                let _ = timeout(LAST_SAMPLE_TIMEOUT, meter.sample()).await;
                timing.note_crash(nodes.names_of(&victims), fault);
                nodes.strike(&victims, fault)?;
                let done = if fault == Fault::Kill { "killed" } else { "froze" };
                progress.say(&format!("{done} {}", nodes.names_of(&victims).join(", ")));
            }
        }
        Ok(())
    }
}

impl Nodes {
    pub fn throwaway(cluster: Throwaway) -> Nodes {
        let names = (0..cluster.node_count()).map(|node| format!("n{node}")).collect();
        Nodes::new(names, Processes::Throwaway(cluster))
    }

    /// Those of a lasting cluster's nodes that are running here. `binary` starts them again.
    pub fn detached(directory: &Path, binary: PathBuf) -> Result<Nodes, Error> {
        let cluster = Box::new(Detached::find(directory)?);
        Ok(Nodes::new(cluster.found_names(), Processes::Detached { cluster, binary }))
    }

    fn new(names: Vec<String>, processes: Processes) -> Nodes {
        Nodes { names, processes: RefCell::new(processes), down: RefCell::default() }
    }

    pub(crate) fn outlive_the_night(&self) -> bool {
        matches!(*self.processes.borrow(), Processes::Detached { .. })
    }

    pub(crate) fn require_some(&self) -> Result<(), Error> {
        if self.names.is_empty() { Err(Error::NoLocalNodes) } else { Ok(()) }
    }

    /// Fails if a node of a throwaway cluster has died by itself. A lasting cluster's nodes are its
    /// operator's to stop and start.
    pub(crate) fn check(&self) -> Result<(), Error> {
        match &mut *self.processes.borrow_mut() {
            Processes::Throwaway(cluster) => Ok(cluster.check()?),
            Processes::Detached { .. } => Ok(()),
        }
    }

    pub(crate) fn restart_all(&self) -> Result<(), Error> {
        self.restart(|_| true)
    }

    fn strike(&self, victims: &[usize], fault: Fault) -> Result<(), Error> {
        let due = Instant::now() + DOWNTIME;
        self.down.borrow_mut().extend(victims.iter().map(|node| (*node, (due, fault))));
        match fault {
            Fault::Kill => self.kill(victims),
            Fault::Freeze => victims.iter().try_for_each(|node| self.freeze(*node)),
        }
    }

    fn freeze(&self, node: usize) -> Result<(), Error> {
        match &mut *self.processes.borrow_mut() {
            Processes::Throwaway(cluster) => Ok(cluster.pause(node)?),
            Processes::Detached { cluster, .. } => Ok(cluster.pause(&self.names[node])?),
        }
    }

    fn kill(&self, victims: &[usize]) -> Result<(), Error> {
        match (&mut *self.processes.borrow_mut(), victims) {
            (Processes::Throwaway(cluster), [node]) => cluster.kill(*node)?,
            // There are several only when all are meant.
            (Processes::Throwaway(cluster), _) => cluster.kill_all()?,
            (Processes::Detached { cluster, .. }, _) => cluster.kill(&self.names_of(victims))?,
        }
        Ok(())
    }

    fn restart(&self, is_due: impl Fn(Instant) -> bool) -> Result<(), Error> {
        for (node, (_, fault)) in self.down.borrow_mut().extract_if(.., |_, (due, _)| is_due(*due))
        {
            match (&mut *self.processes.borrow_mut(), fault) {
                (Processes::Throwaway(cluster), Fault::Kill) => cluster.start_node(node)?,
                (Processes::Throwaway(cluster), Fault::Freeze) => cluster.resume(node)?,
                (Processes::Detached { cluster, binary }, Fault::Kill) => {
                    cluster.start(binary, &self.names_of(&[node]))?;
                }
                (Processes::Detached { cluster, .. }, Fault::Freeze) => {
                    cluster.resume(&self.names[node])?
                }
            }
        }
        Ok(())
    }

    fn next_restart(&self) -> Option<Instant> {
        self.down.borrow().values().map(|(due, _)| *due).min()
    }

    fn if_running(&self, node: usize) -> Vec<usize> {
        if self.down.borrow().contains_key(&node) { Vec::new() } else { vec![node] }
    }

    /// Those that are frozen too: they die with the rest, and must then be started, not woken.
    fn alive(&self) -> Vec<usize> {
        let down = self.down.borrow();
        let is_dead = |node: &usize| matches!(down.get(node), Some((_, Fault::Kill)));
        (0..self.names.len()).filter(|node| !is_dead(node)).collect()
    }

    fn names_of(&self, nodes: &[usize]) -> Vec<String> {
        nodes.iter().map(|node| self.names[*node].clone()).collect()
    }
}
