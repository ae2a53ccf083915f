//! A cluster on free ports in a temporary directory, whose nodes can be killed, paused and
//! restarted.
//!
//! Dropping the cluster kills its processes and deletes its data. If the process that owns it dies
//! instead, [`crate::sweeper`] does the same a moment later.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::error::{Error, cannot};
use crate::hosts::Host;
use crate::ports::Ports;
use crate::serve::Serve;
use crate::sweeper::Sweeper;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: usize,
    pub places: usize,
    /// How many agents a place holds before it refuses, if not the default.
    pub capacity: Option<u64>,
}

/// Nodes are known by their numbers: 2 is `n2`.
pub struct Throwaway {
    binary: PathBuf,
    directory: PathBuf,
    /// `None` for a node that has been killed.
    nodes: Vec<Option<Serve>>,
    /// By node. It is empty unless the cluster has regions.
    hosts: Vec<Host>,
    sweeper: Sweeper,
    ports: Option<Ports>,
}

impl Throwaway {
    /// Starts every node, and does not wait for them to serve. `binary` is `waypoint`.
    pub fn start(binary: &Path, shape: Shape) -> Result<Throwaway, Error> {
        let mut cluster = Throwaway::init(binary, shape)?;
        (0..shape.nodes).try_for_each(|node| cluster.start_node(node))?;
        Ok(cluster)
    }

    /// The same, with a node on each of these hosts.
    pub fn start_on(binary: &Path, hosts: Vec<Host>, places: usize) -> Result<Throwaway, Error> {
        let list = Vec::from_iter(hosts.iter().map(|it| format!("{}={}", it.region, it.address)));
        let mut init = Command::new(binary);
        init.args(["cluster", "init", "--hosts", &list.join(",")])
            .arg(format!("--places={places}"));
        let mut cluster = Throwaway::made_by(init, binary, hosts.len())?;
        cluster.hosts = hosts;
        (0..cluster.node_count()).try_for_each(|node| cluster.start_node(node))?;
        Ok(cluster)
    }

    /// Writes the configuration, and starts no node.
    pub fn init(binary: &Path, shape: Shape) -> Result<Throwaway, Error> {
        let mut init = Command::new(binary);
        init.args(["cluster", "init"]).arg(format!("--places={}", shape.places));
        init.args(shape.capacity.map(|capacity| format!("--capacity={capacity}")));
        Throwaway::made_by(init, binary, shape.nodes)
    }

    /// The same, from a backup.
    pub fn restore(binary: &Path, nodes: usize, backup: &Path) -> Result<Throwaway, Error> {
        let mut restore = Command::new(binary);
        restore.args(["cluster", "restore", "--from"]).arg(backup);
        Throwaway::made_by(restore, binary, nodes)
    }

    /// `init` is a command that writes a cluster's directory. It lacks only that, and the nodes and their ports.
    pub fn made_by(mut init: Command, binary: &Path, nodes: usize) -> Result<Throwaway, Error> {
        let ports = Ports::claim(nodes)?;
        let root = tempfile::Builder::new().prefix("waypoint-").tempdir();
        let root = root.map_err(cannot("make a temporary directory"))?;
        let sweeper = Sweeper::start(root.path()).map_err(cannot("start /bin/sh"))?;
        let directory = root.keep().join("cluster");

        init.arg(&directory).arg(format!("--nodes={nodes}"));
        init.arg(format!("--base-port={}", ports.first));
        let output = sweeper.token().and_then(|token| init.stdin(token).output());
        let output = output.map_err(cannot(format!("run {}", binary.display())))?;
        if !output.status.success() {
            let said = String::from_utf8_lossy(&output.stderr);
            return Err(Error::Init(said.trim().trim_start_matches("error: ").to_owned()));
        }
        let nodes = (0..nodes).map(|_| None).collect();
        Ok(Throwaway {
            binary: binary.to_owned(),
            directory,
            nodes,
            hosts: Vec::new(),
            sweeper,
            ports: Some(ports),
        })
    }

    /// The cluster's directory, which can be passed to `--cluster`.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// For the nodes that are started from now on.
    pub fn use_binary(&mut self, binary: &Path) {
        binary.clone_into(&mut self.binary);
    }

    /// For a caller that has put a cluster with other ports in the directory.
    pub fn release_ports(&mut self) {
        self.ports.take();
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Makes room for a node that `waypoint node add --no-start` has added, and returns its number.
    pub fn add_node(&mut self) -> usize {
        self.nodes.push(None);
        self.nodes.len() - 1
    }

    /// `None` if the node has been killed.
    pub fn pid(&self, node: usize) -> Option<u32> {
        Some(self.nodes.get(node)?.as_ref()?.child.id())
    }

    /// Starts a node on whatever data it has, unless it is running.
    pub fn start_node(&mut self, node: usize) -> Result<(), Error> {
        self.start_node_in(node, &self.directory.clone())
    }

    /// The same, from a copy of the cluster's directory, which may give other addresses.
    pub fn start_node_in(&mut self, node: usize, directory: &Path) -> Result<(), Error> {
        let slot = self.nodes.get_mut(node).ok_or(Error::NoSuchNode(node))?;
        if slot.is_none() {
            let token: Stdio = self.sweeper.token().map_err(cannot("copy a pipe"))?;
            let (name, group) = (format!("n{node}"), self.sweeper.group());
            let command = self.hosts.get(node).map(|host| host.command(&self.binary));
            let command = command.unwrap_or_else(|| Command::new(&self.binary));
            *slot = Some(Serve::spawn(command, directory, &name, group, token)?);
        }
        Ok(())
    }

    /// Sends SIGKILL, and returns when the process is gone. Fails if the node had already died by
    /// itself.
    pub fn kill(&mut self, node: usize) -> Result<(), Error> {
        self.signal(node, Signal::KILL)?;
        self.reap(node)
    }

    /// Kills every node before it waits for any, as a power cut would.
    pub fn kill_all(&mut self) -> Result<(), Error> {
        (0..self.nodes.len()).try_for_each(|node| self.signal(node, Signal::KILL))?;
        (0..self.nodes.len()).try_for_each(|node| self.reap(node))
    }

    /// Sends SIGTERM, and returns when the process is gone.
    pub fn stop(&mut self, node: usize) -> Result<(), Error> {
        self.signal(node, Signal::TERM)?;
        self.reap(node)
    }

    /// SIGTERM, without waiting. [`Throwaway::check`] fails once the node has stopped.
    pub fn ask_to_stop(&mut self, node: usize) -> Result<(), Error> {
        self.signal(node, Signal::TERM)
    }

    /// SIGKILL, without waiting. A process whose disk hangs cannot end until the disk answers.
    pub fn begin_to_kill(&mut self, node: usize) -> Result<(), Error> {
        self.signal(node, Signal::KILL)
    }

    pub fn restart(&mut self, node: usize) -> Result<(), Error> {
        self.kill(node)?;
        self.start_node(node)
    }

    /// Sends SIGSTOP, and waits for the node's threads to stop, which takes a moment on a busy
    /// machine. The wait ends after a second, because a thread that waits for a hung disk cannot
    /// stop.
    pub fn pause(&mut self, node: usize) -> Result<(), Error> {
        self.signal(node, Signal::STOP)?;
        let Some(serve) = &self.nodes[node] else { return Ok(()) };
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
        let is_running =
            || matches!(waitid(WaitId::Pid(Pid::from_child(&serve.child)), options), Ok(None));
        let deadline = Instant::now() + Duration::from_secs(1);
        while is_running() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    pub fn resume(&mut self, node: usize) -> Result<(), Error> {
        self.signal(node, Signal::CONT)
    }

    /// Fails, with the end of its log, if a node has died by itself.
    pub fn check(&mut self) -> Result<(), Error> {
        self.nodes.iter_mut().flatten().try_for_each(Serve::check)
    }

    fn signal(&mut self, node: usize, signal: Signal) -> Result<(), Error> {
        let Some(serve) = self.nodes.get_mut(node).ok_or(Error::NoSuchNode(node))? else {
            return Ok(());
        };
        // Once a child has been reaped, its pid may be another's.
        serve.check()?;
        kill_process(Pid::from_child(&serve.child), signal)
            .map_err(|error| cannot(format!("signal node n{node}"))(error.into()))
    }

    /// Waits for the node's process to end. From then on the node counts as killed.
    pub fn reap(&mut self, node: usize) -> Result<(), Error> {
        if let Some(mut serve) = self.nodes.get_mut(node).and_then(Option::take) {
            serve.child.wait().map_err(cannot(format!("wait for node n{node}")))?;
        }
        Ok(())
    }
}

impl Drop for Throwaway {
    /// The sweeper would kill the nodes too, but only their parent can reap them.
    fn drop(&mut self) {
        // These fail only for a process that is gone already.
        for serve in self.nodes.iter_mut().flatten() {
            let _ = serve.child.kill();
        }
        for serve in self.nodes.iter_mut().flatten() {
            let _ = serve.child.wait();
        }
    }
}
