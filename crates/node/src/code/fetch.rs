//! Fetches programs from other nodes.
//!
//! An item that refers to a program which this node lacks is *parked*: it waits in memory while the
//! node fetches the program's manifest and then its missing modules. However many items are parked,
//! each module is requested once, and again only if it is no longer on its way (`net/flows.rs`).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use waypoint_machine::{Manifest, Module, ModuleHash, ProgramHash};
use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::Code;
use crate::job::Work;
use crate::net::Peers;
use crate::outputs::Outputs;
use crate::packet::Item;
use crate::timers::{Timers, backoff};
use crate::writer::Writer;

/// How many of the programs that one item names are fetched at a time.
const FETCHES_PER_ITEM_MAX: usize = 64;
const FETCHES_MAX: usize = 1024;
/// How many of the nodes that named a program are remembered as sources of it.
const SOURCES_MAX: usize = 8;
/// How long an answer to a search for a program is waited for.
const SOUGHT_FOR: Duration = Duration::from_secs(10);

pub struct Parked {
    pub from: NodeId,
    pub item: Item,
    bytes: usize,
}

#[derive(Default)]
pub struct Fetches {
    by_program: BTreeMap<ProgramHash, Fetch>,
    retries: Timers<ProgramHash>,
    /// Modules that are on their way, and until when they are not asked for again.
    asked: BTreeMap<ModuleHash, Moment>,
    /// Programs that every node has been asked for, and when.
    sought: BTreeMap<ProgramHash, Moment>,
    parked_bytes: usize,
    /// Whether some program may have got its manifest or its last module in this round.
    may_be_complete: bool,
}

#[derive(Default)]
struct Fetch {
    manifest: Option<Manifest>,
    sources: Vec<NodeId>,
    retries: u32,
    is_linking: bool,
    wanted_at: Moment,
    /// The node that was last asked, and when.
    asked: (NodeId, Moment),
    parked: Vec<Parked>,
}

impl Fetches {
    pub fn finish(&mut self, hash: ProgramHash) -> Vec<Parked> {
        let Some(fetch) = self.by_program.remove(&hash) else { return Vec::new() };
        self.retries.cancel(hash);
        self.parked_bytes -= fetch.parked.iter().map(|parked| parked.bytes).sum::<usize>();
        if self.by_program.is_empty() {
            self.asked.clear();
        }
        fetch.parked
    }

    /// The programs that parked items name. Those that have arrived must be kept until the rest have.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        let parked = self.by_program.values().flat_map(|fetch| &fetch.parked);
        parked.flat_map(|parked| parked.item.raft_programs())
    }

    /// The modules that the programs being fetched are known to need.
    pub fn modules(&self) -> impl Iterator<Item = ModuleHash> + '_ {
        let manifests = self.by_program.values().filter_map(|fetch| fetch.manifest.as_ref());
        manifests.flat_map(|manifest| manifest.modules.iter().copied())
    }
}

impl Code {
    /// The programs that are being fetched and have needed no retry, so that they are worth waiting for.
    pub fn programs_coming(&self) -> impl Iterator<Item = ProgramHash> {
        let fetches = self.fetches.by_program.iter();
        fetches.filter(|(_, fetch)| fetch.retries == 0).map(|(hash, _)| *hash)
    }

    fn is_fetching(&self, hash: ProgramHash) -> bool {
        self.fetches.by_program.contains_key(&hash)
    }

    /// Keeps the item until the program is here, if there is room. Its sender has the program.
    pub fn park(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        hash: ProgramHash,
        from: NodeId,
        item: Item,
    ) {
        self.fetch(now, peers, hash, from);
        let mut missing = item.raft_programs();
        missing.retain(|hash| !self.touch(now, *hash));
        for hash in missing.into_iter().take(FETCHES_PER_ITEM_MAX) {
            self.fetch(now, peers, hash, from);
        }
        let fetches = &mut self.fetches;
        if let Some(fetch) = fetches.by_program.get_mut(&hash)
            && fetches.parked_bytes < self.settings.parked_bytes_max
        {
            let bytes = size_of::<Parked>() + item.size_bytes();
            fetches.parked_bytes += bytes;
            fetch.parked.push(Parked { from, item, bytes });
        }
    }

    /// Starts to fetch the program, or else notes one more node that has it.
    pub(super) fn fetch(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        hash: ProgramHash,
        from: NodeId,
    ) {
        let is_new = !self.is_fetching(hash);
        let fetches = &mut self.fetches;
        if is_new && fetches.by_program.len() >= FETCHES_MAX {
            return;
        }
        let fetch = fetches.by_program.entry(hash).or_default();
        fetch.wanted_at = now;
        if !fetch.sources.contains(&from) {
            fetch.sources.truncate(SOURCES_MAX - 1);
            fetch.sources.push(from);
        }
        if is_new {
            self.pursue(now, peers, hash, from);
        }
    }

    /// Asks these nodes for a program that may have been uploaded to any of them, or to none. It is
    /// fetched from the first that answers.
    pub(super) fn seek(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        hash: ProgramHash,
        nodes: impl Iterator<Item = NodeId>,
    ) {
        let is_fetching = self.is_fetching(hash);
        let sought = &mut self.fetches.sought;
        sought.retain(|_, at| now.since(*at) < SOUGHT_FOR);
        let is_due = match sought.get(&hash) {
            Some(at) => now.since(*at) >= self.settings.ask_again_after,
            None => sought.len() < FETCHES_MAX,
        };
        if is_due && !is_fetching {
            sought.insert(hash, now);
            nodes.for_each(|node| peers.send(node, Item::WantManifest(hash)));
        }
    }

    pub fn purge_parked_raft_messages(&mut self, peer: NodeId) {
        let fetches = &mut self.fetches;
        for fetch in fetches.by_program.values_mut() {
            let purged = fetch.parked.extract_if(.., |it| it.from == peer && it.item.is_raft());
            fetches.parked_bytes -= purged.map(|parked| parked.bytes).sum::<usize>();
        }
    }

    /// Asks the source for what the program still lacks.
    fn pursue(&mut self, now: Moment, peers: &mut Peers, hash: ProgramHash, source: NodeId) {
        let fetches = &mut self.fetches;
        let Some(fetch) = fetches.by_program.get_mut(&hash) else { return };
        // It takes a moment longer to learn that a module is slow to arrive.
        let doublings = fetch.retries.max(fetch.manifest.is_some().into());
        let due = now + backoff(self.settings.ask_again_after, doublings);
        fetch.asked = (source, now);
        fetches.retries.set(hash, due);
        let Some(manifest) = &fetch.manifest else {
            return peers.send(source, Item::WantManifest(hash));
        };
        let mut missing = manifest.modules.clone();
        missing.retain(|module| !self.modules.contains_key(module));
        missing.retain(|module| fetches.asked.get(module).is_none_or(|until| *until <= now));
        fetches.asked.extend(missing.iter().map(|module| (*module, due)));
        if !missing.is_empty() {
            peers.send(source, Item::WantModules(missing));
        }
        self.fetches.may_be_complete = true;
    }

    /// Starts to link the programs whose modules have all arrived. Call this at the end of each round.
    pub fn link_fetched(&mut self, outputs: &mut Outputs) {
        if !std::mem::take(&mut self.fetches.may_be_complete) {
            return;
        }
        for (&hash, fetch) in self.fetches.by_program.iter_mut().filter(|(_, it)| !it.is_linking) {
            let Some(manifest) = &fetch.manifest else { continue };
            let modules = manifest.modules.iter().map(|hash| self.modules.get(hash).cloned());
            if let Some(modules) = modules.collect() {
                fetch.is_linking = true;
                let linker = self.settings.linker;
                outputs.start_job(Work::Link { linker, hash, modules, request: None });
            }
        }
    }

    pub fn retry_fetches(&mut self, now: Moment, peers: &mut Peers) {
        while let Some(hash) = self.fetches.retries.pop_due(now) {
            let Some(fetch) = self.fetches.by_program.get_mut(&hash) else { continue };
            if peers.is_still_moving(now, fetch.asked.0, fetch.asked.1) {
                let due = now + self.settings.ask_again_after;
                for module in fetch.manifest.iter().flat_map(|manifest| &manifest.modules) {
                    self.fetches.asked.entry(*module).and_modify(|until| *until = due.max(*until));
                }
                fetch.wanted_at = now;
                self.fetches.retries.set(hash, due);
                continue;
            }
            if now.since(fetch.wanted_at) > self.settings.code_kept_for {
                self.fetches.finish(hash);
                continue;
            }
            // Alternate between the nodes that referred to the program, which certainly had it, and
            // neighbours, which may have it. The first attempt may have failed only because of the
            // route.
            let is_other = |node: &NodeId| peers.is_alive(*node) && !fetch.sources.contains(node);
            let others: Vec<NodeId> = peers.neighbours().filter(is_other).collect();
            let tries = fetch.retries as usize;
            let source = match others.is_empty() {
                true => fetch.sources[tries % fetch.sources.len()],
                false if tries.is_multiple_of(2) => fetch.sources[tries / 2 % fetch.sources.len()],
                false => others[tries / 2 % others.len()],
            };
            fetch.retries = fetch.retries.wrapping_add(1);
            self.pursue(now, peers, hash, source);
            peers.suspect(source);
        }
    }

    /// Shortens the pauses that were chosen while the node was short of CPU.
    pub fn handle_sped_up(&mut self, now: Moment) {
        let latest = now + self.settings.ask_again_after;
        self.fetches.retries.limit(latest);
        self.fetches.asked.values_mut().for_each(|until| *until = latest.min(*until));
    }

    pub fn next_fetch_retry(&self) -> Option<Moment> {
        self.fetches.retries.next_deadline()
    }

    pub fn handle_manifest(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        from: NodeId,
        manifest: Manifest,
    ) {
        let hash = manifest.hash();
        if self.fetches.sought.remove(&hash).is_some() && !self.touch(now, hash) {
            self.fetch(now, peers, hash, from);
        }
        if let Some(fetch) = self.fetches.by_program.get_mut(&hash)
            && fetch.manifest.is_none()
        {
            (fetch.manifest, fetch.retries) = (Some(manifest), 0);
            self.pursue(now, peers, hash, from);
        }
    }

    /// Handles a fetched module. It is identified by the hash of its bytes, so wrong bytes match no
    /// request and are ignored. Returns whether it was wanted.
    pub fn handle_module(&mut self, writer: &mut Writer, bytes: Bytes) -> bool {
        let Ok(module) = Module::from_bytes(bytes) else { return false };
        let is_wanted = self.fetches.asked.remove(&module.hash()).is_some();
        if is_wanted {
            self.put_module(writer, module);
            self.fetches.may_be_complete = true;
        }
        is_wanted
    }

    pub fn handle_want_manifest(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        from: NodeId,
        hash: ProgramHash,
    ) {
        if self.touch(now, hash) {
            peers.send(from, Item::Manifest(self.programs[&hash].manifest.clone()));
        }
    }

    pub fn handle_want_modules(
        &self,
        peers: &mut Peers,
        from: NodeId,
        mut hashes: Vec<ModuleHash>,
    ) {
        hashes.sort_unstable();
        hashes.dedup();
        for module in hashes.iter().filter_map(|hash| self.modules.get(hash)) {
            peers.send(from, Item::Module(module.bytes().clone()));
        }
    }
}
