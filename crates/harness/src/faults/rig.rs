//! A throwaway cluster whose wires and disks can be reached.
//!
//! Each node runs from its own copy of the cluster's directory, in which every other node's address
//! is that of a [`Link`]. A new version of the cluster map would overwrite those addresses, so the
//! harness makes none, and checks at the end of a run that none was made.
//! Clients reach every node directly, even one that is cut off from its peers.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde_json::Value;
use tokio::time::timeout;
use waypoint_client::Client;
use waypoint_local::{Shape, Throwaway};

use super::link::{Condition, Link};
use crate::run::{PATIENCE, pause_ms};

pub struct Rig {
    pub cluster: Throwaway,
    links: Vec<Link>,
}

impl Rig {
    /// Its map has this table from the start, because adding one would make a new version.
    pub const TABLE: &str = "harness";

    pub async fn start(binary: &Path, nodes: usize, places: usize) -> Result<Rig> {
        let cluster = Throwaway::init(binary, Shape { nodes, places, capacity: None })?;
        let mut rig = Rig { cluster, links: Vec::new() };
        for node in 0..nodes {
            rig.wire(node).await?;
        }
        rig.heal()?;
        Ok(rig)
    }

    pub fn directory(&self) -> &Path {
        self.cluster.directory()
    }

    pub fn start_node(&mut self, node: usize) -> Result<()> {
        Ok(self.cluster.start_node_in(node, &self.view(node))?)
    }

    pub fn cut(&self, condition: Condition, is_cut: impl Fn(usize, usize) -> bool) {
        for link in self.links.iter().filter(|link| is_cut(link.from, link.to)) {
            link.set(condition);
        }
    }

    /// A cut parts exactly the nodes that it names only if each node dials each peer by that pair's own
    /// link. A map is never taken back, so if this holds at the end it has held throughout.
    pub async fn check_wiring(&self, client: &Client) -> Result<()> {
        for from in 0..self.cluster.node_count() {
            let addresses = timeout(PATIENCE, peer_addresses_at(client, from)).await;
            let addresses = addresses.with_context(|| format!("n{from} does not give its map"))?;
            for Link { to, address, .. } in self.links.iter().filter(|link| link.from == from) {
                ensure!(
                    addresses.get(*to) == Some(&address.to_string()),
                    "n{from} does not dial n{to} by their link, so the cuts were not those named"
                );
            }
        }
        Ok(())
    }

    /// Silences one link for a moment, and leaves it as it was.
    pub async fn stall(&self, ends: (usize, usize), milliseconds: u64) {
        if let Some(link) = self.links.iter().find(|link| (link.from, link.to) == ends) {
            let before = link.set(Condition::Silent);
            pause_ms(milliseconds).await;
            link.set(before);
        }
    }

    pub fn heal(&mut self) -> Result<()> {
        self.cut(Condition::Whole, |_, _| true);
        for node in 0..self.cluster.node_count() {
            self.cluster.resume(node)?;
            self.start_node(node)?;
        }
        Ok(())
    }

    /// Like the rest of the disk's operations, this is for a node that is not running.
    pub fn wipe(&self, node: usize) -> io::Result<()> {
        fs::remove_dir_all(self.data(node))
    }

    pub fn has_backup(&self, node: usize) -> bool {
        self.backup(node).exists()
    }

    pub fn back_up(&self, node: usize) -> io::Result<()> {
        if self.has_backup(node) {
            fs::remove_dir_all(self.backup(node))?;
        }
        copy_tree(&self.data(node), &self.backup(node))
    }

    pub fn roll_back(&self, node: usize) -> io::Result<()> {
        self.wipe(node)?;
        copy_tree(&self.backup(node), &self.data(node))
    }

    /// Inverts one byte in each of the log's files.
    pub fn damage(&self, node: usize, rng: &mut Rng) -> io::Result<()> {
        for entry in fs::read_dir(self.data(node).join("log"))? {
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
        for node in 0..self.cluster.node_count() {
            logs.extend(format!("==== n{node}\n").bytes());
            logs.extend(fs::read(self.data(node).with_extension("log"))?);
        }
        fs::write(path, logs)
    }

    async fn wire(&mut self, from: usize) -> Result<()> {
        let original = fs::read(self.directory().join("cluster.json"))?;
        let mut description: Value = serde_json::from_slice(&original)?;
        for to in (0..self.cluster.node_count()).filter(|to| *to != from) {
            let address = &mut description["map"]["nodes"][to]["peer_address"];
            let target = address.as_str().context("a node has no address")?.parse()?;
            let link = Link::open(from, to, target).await?;
            *address = link.address.to_string().into();
            self.links.push(link);
        }
        let tables = description["map"]["initial_tables"].as_array_mut();
        tables.context("the map lists no tables")?.push(Rig::TABLE.into());
        let view = self.view(from);
        copy_tree(&self.directory().join("credentials"), &view.join("credentials"))?;
        Ok(fs::write(view.join("cluster.json"), description.to_string())?)
    }

    fn view(&self, node: usize) -> PathBuf {
        self.directory().join(format!("view-{node}"))
    }

    fn data(&self, node: usize) -> PathBuf {
        self.view(node).join(format!("n{node}"))
    }

    fn backup(&self, node: usize) -> PathBuf {
        self.view(node).join("backup")
    }
}

async fn peer_addresses_at(client: &Client, node: usize) -> Vec<String> {
    loop {
        match client.map_of(&format!("n{node}")).await {
            Some(map) => return map.nodes.iter().map(|it| it.peer_address.to_string()).collect(),
            None => pause_ms(100).await,
        }
    }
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
