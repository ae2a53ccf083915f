//! Fetches programs from other nodes.
//!
//! An item that refers to a program which this node lacks is *parked*: it waits in memory while the
//! node fetches the program's manifest and then its missing modules. However many items are parked,
//! each module is requested once, and again only if it does not arrive.

use std::collections::BTreeMap;

use bytes::Bytes;
use waypoint_machine::{Manifest, Module, ModuleHash, ProgramHash};
use waypoint_place::Moment;

use crate::disk::GroupId;
use crate::job::Work;
use crate::map::NodeId;
use crate::packet::{Item, RaftMessage};
use crate::schedule::{Timers, backoff};
use crate::shared::Shared;

const FETCHES_MAX: usize = 1024;
/// How many of the nodes that named a program are remembered as sources of it.
const SOURCES_MAX: usize = 8;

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
    parked_bytes: usize,
}

#[derive(Default)]
struct Fetch {
    manifest: Option<Manifest>,
    sources: Vec<NodeId>,
    retries: u32,
    is_linking: bool,
    wanted_at: Moment,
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

    /// The modules that the programs being fetched are known to need.
    pub fn modules(&self) -> impl Iterator<Item = ModuleHash> + '_ {
        let manifests = self.by_program.values().filter_map(|fetch| fetch.manifest.as_ref());
        manifests.flat_map(|manifest| manifest.modules.iter().copied())
    }
}

impl Shared {
    /// Whether the program is being fetched and has needed no retry, so that it is worth waiting for. A
    /// program that a stray message referred to may never arrive.
    pub fn is_coming_soon(&self, hash: ProgramHash) -> bool {
        self.code.fetches.by_program.get(&hash).is_some_and(|fetch| fetch.retries == 0)
    }

    /// Whether a snapshot or a moving replica of the group is parked for code that is coming soon.
    pub fn is_state_waiting_for_code(&self, id: GroupId) -> bool {
        let fetches = self.code.fetches.by_program.values().filter(|fetch| fetch.retries == 0);
        fetches.flat_map(|fetch| &fetch.parked).any(|parked| match &parked.item {
            Item::Raft { group, message: RaftMessage::Snapshot(_), .. } => *group == id,
            Item::Replica(moved) => moved.group == id,
            _ => false,
        })
    }

    fn is_fetching(&self, hash: ProgramHash) -> bool {
        self.code.fetches.by_program.contains_key(&hash)
    }

    /// Keeps the item until the program is here, if there is room. Its sender has the program.
    pub fn park(&mut self, hash: ProgramHash, from: NodeId, item: Item) {
        self.fetch(hash, from);
        let fetches = &mut self.code.fetches;
        if let Some(fetch) = fetches.by_program.get_mut(&hash)
            && fetches.parked_bytes < self.settings.parked_bytes_max
        {
            let bytes = size_of::<Parked>() + item.size_bytes();
            fetches.parked_bytes += bytes;
            fetch.parked.push(Parked { from, item, bytes });
        }
    }

    /// Starts to fetch the program, or else notes one more node that has it.
    pub(super) fn fetch(&mut self, hash: ProgramHash, from: NodeId) {
        let is_new = !self.is_fetching(hash);
        let fetches = &mut self.code.fetches;
        if is_new && fetches.by_program.len() >= FETCHES_MAX {
            return;
        }
        let fetch = fetches.by_program.entry(hash).or_default();
        fetch.wanted_at = self.now.moment;
        if !fetch.sources.contains(&from) {
            fetch.sources.truncate(SOURCES_MAX - 1);
            fetch.sources.push(from);
        }
        if is_new {
            self.pursue(hash, from);
        }
    }

    pub fn purge_parked_raft_messages(&mut self, peer: NodeId) {
        let fetches = &mut self.code.fetches;
        for fetch in fetches.by_program.values_mut() {
            let purged = fetch.parked.extract_if(.., |it| it.from == peer && it.item.is_raft());
            fetches.parked_bytes -= purged.map(|parked| parked.bytes).sum::<usize>();
        }
    }

    /// Asks the source for what the program still lacks.
    fn pursue(&mut self, hash: ProgramHash, source: NodeId) {
        let (now, fetches) = (self.now.moment, &mut self.code.fetches);
        let Some(fetch) = fetches.by_program.get(&hash) else { return };
        let due = now + backoff(self.settings.ask_again_after, fetch.retries);
        fetches.retries.set(hash, due);
        let Some(manifest) = &fetch.manifest else {
            return self.peers.send(source, Item::WantManifest(hash));
        };
        let mut missing = manifest.modules.clone();
        missing.retain(|module| !self.code.modules.contains_key(module));
        missing.retain(|module| fetches.asked.get(module).is_none_or(|until| *until <= now));
        fetches.asked.extend(missing.iter().map(|module| (*module, due)));
        if !missing.is_empty() {
            self.peers.send(source, Item::WantModules(missing));
        }
        self.link_if_complete(hash);
    }

    fn link_if_complete(&mut self, hash: ProgramHash) {
        let fetch = self.code.fetches.by_program.get(&hash).filter(|fetch| !fetch.is_linking);
        let manifest = fetch.and_then(|fetch| fetch.manifest.as_ref());
        let Some(modules) = manifest.and_then(|it| self.code.modules_of(it)) else { return };
        self.code.fetches.by_program.entry(hash).and_modify(|fetch| fetch.is_linking = true);
        self.start_job(Work::Link { hash, modules, request: None });
    }

    pub fn retry_fetches(&mut self) {
        let now = self.now.moment;
        while let Some(hash) = self.code.fetches.retries.pop_due(now) {
            let Some(fetch) = self.code.fetches.by_program.get_mut(&hash) else { continue };
            if now.since(fetch.wanted_at) > self.settings.code_kept_for {
                self.code.fetches.finish(hash);
                continue;
            }
            // Alternate between the nodes that referred to the program, which certainly had it, and
            // neighbours, which may have it. The first attempt may have failed only because of the
            // route.
            let is_other =
                |node: &NodeId| self.peers.is_alive(*node) && !fetch.sources.contains(node);
            let others: Vec<NodeId> = self.peers.neighbours().filter(is_other).collect();
            let tries = fetch.retries as usize;
            let source = match others.is_empty() {
                true => fetch.sources[tries % fetch.sources.len()],
                false if tries.is_multiple_of(2) => fetch.sources[tries / 2 % fetch.sources.len()],
                false => others[tries / 2 % others.len()],
            };
            fetch.retries = fetch.retries.wrapping_add(1);
            self.pursue(hash, source);
            self.peers.detours.suspect(source);
        }
    }

    pub fn next_fetch_retry(&self) -> Option<Moment> {
        self.code.fetches.retries.next_deadline()
    }

    pub fn handle_manifest(&mut self, from: NodeId, manifest: Manifest) {
        let hash = manifest.hash();
        if let Some(fetch) = self.code.fetches.by_program.get_mut(&hash)
            && fetch.manifest.is_none()
        {
            fetch.manifest = Some(manifest);
            self.pursue(hash, from);
        }
    }

    /// Handles a fetched module. It is identified by the hash of its bytes, so wrong bytes match no
    /// request and are ignored.
    pub fn handle_module(&mut self, bytes: Bytes) {
        let Ok(module) = Module::from_bytes(bytes) else { return };
        if self.code.fetches.asked.remove(&module.hash()).is_none() {
            return;
        }
        self.counters.code_fetches += 1;
        self.counters.code_bytes += module.bytes().len() as u64;
        self.code.put_module(&mut self.writer, module);
        for hash in self.code.fetches.by_program.keys().copied().collect::<Vec<_>>() {
            self.link_if_complete(hash);
        }
    }

    pub fn handle_want_manifest(&mut self, from: NodeId, hash: ProgramHash) {
        if self.code.touch(self.now.moment, hash) {
            self.peers.send(from, Item::Manifest(self.code.programs[&hash].manifest().clone()));
        }
    }

    pub fn handle_want_modules(&mut self, from: NodeId, mut hashes: Vec<ModuleHash>) {
        hashes.sort_unstable();
        hashes.dedup();
        for module in hashes.iter().filter_map(|hash| self.code.modules.get(hash)) {
            self.peers.send(from, Item::Module(module.bytes().clone()));
        }
    }
}
