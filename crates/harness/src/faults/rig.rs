//! A throwaway cluster whose wires and disks can be reached.
//!
//! The nodes talk to each other through the proxies of a [`Network`]. Clients reach every node, even
//! one that is cut off from its peers. Each node runs from its own copy of the cluster's directory,
//! which is brought up to date whenever the node starts, as the documents tell an operator to do.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use serde_json::Value;
use tokio::time::Instant;
use waypoint_local::{Error, Shape, Throwaway};

use super::disks::Disks;
use super::network::{Condition, Network, private_host, public_host};
use crate::run::{TIMEOUT, pause_ms};

/// What a Rust program exits with after a panic.
const PANIC_STATUS: i32 = 101;

pub struct Rig {
    // Dropped before the cluster, because a node on a frozen disk cannot be killed.
    disks: Option<Disks>,
    cluster: Throwaway,
    network: Network,
    /// A port that is free on the addresses of every node that is added, as is the next one.
    pub spare_port: u16,
    /// Nodes that have been sent SIGTERM, and may not have exited yet.
    stopping: BTreeSet<usize>,
    /// Nodes whose removal has been asked for. Each exits when it learns that it has been removed.
    leaving: BTreeSet<usize>,
    /// Nodes that are never started again.
    gone: BTreeSet<usize>,
}

impl Rig {
    pub async fn start(
        binary: &Path,
        nodes: usize,
        places: usize,
        disks: Option<Disks>,
    ) -> Result<Rig> {
        let cluster = Throwaway::init(binary, Shape { nodes, places, capacity: None })?;
        let [stopping, leaving, gone] = Default::default();
        let network = Network::default();
        let mut rig = Rig { disks, cluster, network, spare_port: 0, stopping, leaving, gone };
        let mut description = rig.read_description()?;
        for node in 0..nodes {
            let entry = &mut description["map"]["nodes"][node];
            let (peer_port, http_port) =
                (port(&entry["peer_address"])?, port(&entry["http_address"])?);
            entry["host"] = private_host(node).to_string().into();
            entry["peer_address"] = format!("{}:{peer_port}", public_host(node)).into();
            entry["http_address"] = format!("{}:{http_port}", private_host(node)).into();
            rig.network.proxy_peers(node, peer_port).await?;
            rig.spare_port = peer_port;
        }
        fs::write(rig.directory().join("cluster.json"), description.to_string())?;
        (0..nodes).try_for_each(|node| rig.start_node(node))?;
        Ok(rig)
    }

    pub fn directory(&self) -> &Path {
        self.cluster.directory()
    }

    /// Those that have been removed included.
    pub fn node_count(&self) -> usize {
        self.cluster.node_count()
    }

    /// The nodes that may be running.
    pub fn nodes(&self) -> Vec<usize> {
        (0..self.node_count()).filter(|node| !self.gone.contains(node)).collect()
    }

    /// The nodes that nobody has asked to remove.
    pub fn members(&self) -> Vec<usize> {
        self.nodes().into_iter().filter(|node| !self.leaving.contains(node)).collect()
    }

    /// Starts the node that `node add` has just put in the map, at its public address.
    pub async fn add_node(&mut self) -> Result<()> {
        let node = self.cluster.add_node();
        self.network.proxy_peers(node, self.spare_port).await?;
        self.network.proxy_clients(node, self.spare_port + 1).await?;
        if let Some(disks) = &self.disks {
            disks.mount(node)?;
        }
        self.start_node(node)
    }

    pub fn set_leaving(&mut self, node: usize, is_leaving: bool) {
        match is_leaving {
            true => self.leaving.insert(node),
            false => self.leaving.remove(&node),
        };
    }

    /// Kills the node, deletes its data, and never starts it again.
    pub fn destroy(&mut self, node: usize) -> Result<()> {
        if self.gone.insert(node) {
            self.kill(&[node])?;
            self.wipe(node)?;
            self.with_disks(|disks| disks.discard(node))?;
        }
        Ok(())
    }

    /// Does nothing if the node is running.
    pub fn start_node(&mut self, node: usize) -> Result<()> {
        if self.cluster.pid(node).is_some() || self.gone.contains(&node) {
            return Ok(());
        }
        self.write_view(node)?;
        let (view, cluster) = (self.view(node), &mut self.cluster);
        let start = || cluster.start_node_in(node, &view).map(|()| cluster.pid(node));
        Ok(self.network.start_process(node, start)?)
    }

    /// Kills them all before it waits for any, as a power cut would. That also ends a disk's hang.
    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.signal(*node, Throwaway::begin_to_kill))?;
        for &node in nodes {
            self.with_disks(|disks| disks.thaw(node))?;
            self.cluster.reap(node)?;
            self.stopping.remove(&node);
        }
        Ok(())
    }

    pub fn pause(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.signal(*node, Throwaway::pause))
    }

    /// Sends SIGTERM. The next healing waits for the node to exit, and starts it again.
    pub fn terminate(&mut self, node: usize) -> Result<()> {
        self.signal(node, Throwaway::ask_to_stop)?;
        self.stopping.insert(node);
        Ok(())
    }

    /// Fails if a node has died that had no reason to exit.
    pub fn check(&mut self) -> Result<()> {
        loop {
            match self.cluster.check() {
                Ok(()) => return Ok(()),
                Err(error) => self.excuse(error)?,
            }
        }
    }

    pub fn cut(&self, condition: Condition, is_cut: impl Fn(usize, usize) -> bool) {
        // One more, so that a cut also holds for a node that is being added.
        let nodes = || 0..=self.node_count();
        let links = nodes().flat_map(|from| nodes().map(move |to| (from, to)));
        for (from, to) in links.filter(|(from, to)| is_cut(*from, *to)) {
            self.network.set(from, to, condition);
        }
    }

    /// A cut parts the nodes that it names only if they dial each other through the proxies. Nodes
    /// take their peers' addresses from the map, which lists only the proxies.
    pub fn check_wiring(&self) -> Result<()> {
        let description = self.read_description()?;
        for node in self.members() {
            let address = address(&description["map"]["nodes"][node]["peer_address"])?;
            ensure!(
                address.ip() == public_host(node) && self.network.has_carried(node),
                "the links of n{node} do not pass through the proxies, so the cuts were not those named"
            );
        }
        Ok(())
    }

    /// Silences one link for a moment, and leaves it as it was.
    pub async fn stall(&self, from: usize, to: usize, milliseconds: u64) {
        if from != to {
            let before = self.network.set(from, to, Condition::Silent);
            pause_ms(milliseconds).await;
            self.network.set(from, to, before);
        }
    }

    pub async fn heal(&mut self) -> Result<()> {
        self.cut(Condition::Whole, |_, _| true);
        for node in self.nodes() {
            self.with_disks(|disks| disks.mend(node))?;
            self.signal(node, Throwaway::resume)?;
        }
        let deadline = Instant::now() + TIMEOUT;
        while let Some(node) = self.stopping.iter().find(|it| self.cluster.pid(**it).is_some()) {
            ensure!(Instant::now() < deadline, "n{node} did not exit after SIGTERM");
            pause_ms(20).await;
            self.check()?;
        }
        self.stopping.clear();
        self.nodes().into_iter().try_for_each(|node| self.start_node(node))
    }

    /// Does nothing if the nodes have no file systems of their own.
    pub fn with_disks(&mut self, act: impl FnOnce(&mut Disks) -> Result<()>) -> Result<()> {
        self.disks.as_mut().map_or(Ok(()), act)
    }

    /// Like the rest of the disk's operations, this is for a node that is not running.
    pub fn wipe(&mut self, node: usize) -> Result<()> {
        self.with_disks(|disks| disks.mend(node))?;
        if self.data(node).exists() {
            fs::remove_dir_all(self.data(node))?;
        }
        Ok(())
    }

    pub fn has_backup(&self, node: usize) -> bool {
        self.backup(node).exists()
    }

    pub fn back_up(&self, node: usize) -> io::Result<()> {
        if self.has_backup(node) {
            fs::remove_dir_all(self.backup(node))?;
        }
        // A node that was added a moment ago may not have made it yet.
        fs::create_dir_all(self.data(node))?;
        copy_tree(&self.data(node), &self.backup(node))
    }

    pub fn roll_back(&mut self, node: usize) -> Result<()> {
        self.wipe(node)?;
        Ok(copy_tree(&self.backup(node), &self.data(node))?)
    }

    /// Inverts one byte in each of the log's files.
    pub fn damage(&mut self, node: usize, rng: &mut Rng) -> Result<()> {
        self.with_disks(|disks| disks.mend(node))?;
        let log = self.data(node).join("log");
        if !log.exists() {
            return Ok(());
        }
        for entry in fs::read_dir(log)? {
            let path = entry?.path();
            let mut bytes = if path.is_file() { fs::read(&path)? } else { continue };
            if let Some(position) = rng.choice(0..bytes.len()) {
                bytes[position] ^= 0xff;
                fs::write(path, bytes)?;
            }
        }
        Ok(())
    }

    pub fn save_logs(&self, path: &Path) -> io::Result<()> {
        let mut logs = Vec::new();
        for node in 0..self.node_count() {
            logs.extend(format!("==== n{node}\n").bytes());
            logs.extend(fs::read(self.view(node).join(format!("n{node}.log")))?);
        }
        fs::write(path, logs)
    }

    fn signal(
        &mut self,
        node: usize,
        send: fn(&mut Throwaway, usize) -> Result<(), Error>,
    ) -> Result<()> {
        send(&mut self.cluster, node).or_else(|error| self.excuse(error))
    }

    /// Passes the error on, unless it says that a node has exited as it was asked to.
    fn excuse(&mut self, error: Error) -> Result<()> {
        let Error::Died { node, status, .. } = &error else { return Err(error.into()) };
        let node: usize = node.trim_start_matches('n').parse()?;
        // A node that has only just started has no handler for the signal yet.
        let has_stopped = status.success() || status.signal() == Some(Signal::TERM.as_raw());
        let has_left = status.code().is_some_and(|code| code != PANIC_STATUS);
        if (has_stopped && self.stopping.contains(&node))
            || (has_left && self.leaving.contains(&node))
        {
            return Ok(self.cluster.reap(node)?);
        }
        Err(error.into())
    }

    fn write_view(&self, node: usize) -> Result<()> {
        let (view, mut description) = (self.view(node), self.read_description()?);
        // `node add` requires a node's host to be that of its addresses, which are the public ones.
        description["map"]["nodes"][node]["host"] = private_host(node).to_string().into();
        if !view.exists() {
            copy_tree(&self.directory().join("credentials"), &view.join("credentials"))?;
            if let Some(disks) = &self.disks {
                std::os::unix::fs::symlink(disks.data(node), view.join(format!("n{node}")))?;
            }
        }
        if let Some(disks) = &self.disks {
            fs::create_dir_all(disks.data(node))?;
        }
        Ok(fs::write(view.join("cluster.json"), description.to_string())?)
    }

    fn read_description(&self) -> Result<Value> {
        Ok(serde_json::from_slice(&fs::read(self.directory().join("cluster.json"))?)?)
    }

    fn view(&self, node: usize) -> PathBuf {
        self.directory().join(format!("view-{node}"))
    }

    fn data(&self, node: usize) -> PathBuf {
        match &self.disks {
            Some(disks) => disks.data(node),
            None => self.view(node).join(format!("n{node}")),
        }
    }

    fn backup(&self, node: usize) -> PathBuf {
        self.view(node).join("backup")
    }
}

fn address(value: &Value) -> Result<SocketAddr> {
    Ok(value.as_str().context("a node has no address")?.parse()?)
}

fn port(value: &Value) -> Result<u16> {
    Ok(address(value)?.port())
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        copy_tree(&from.join(&name), &to.join(&name))?;
    }
    Ok(())
}
