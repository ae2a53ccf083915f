//! The node's store of code, which all its replicas share. It holds manifests and modules by hash. A
//! program stays linked only while it is in use, unless it is so large that a step could not wait for it.
//!
//! A program is written to disk when it enters the store, and the disk completes writes in order. A log
//! entry that refers to a program is therefore never durable before the program is. For the same
//! reason, a program is deleted only after the checkpoint that stopped referring to it.

mod fetch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use waypoint_machine::{Manifest, Module, ModuleHash, Program, ProgramHash};
use waypoint_map::NodeId;
use waypoint_place::{Moment, ProgramCache, Programs, StoredProgram};

use self::fetch::Fetches;
pub use self::fetch::Parked;
use crate::disk::{BlobKey, Write};
use crate::interface::Response;
use crate::job::{Linked, Work};
use crate::net::Peers;
use crate::outputs::Outputs;
use crate::request_id::RequestId;
use crate::settings::Settings;
use crate::writer::Writer;

/// How many times the store looks for unused programs in each period of `Settings::code_kept_for`.
const SWEEPS_PER_GRACE: u32 = 4;
/// A program that takes more than this, or than this part of the memory, always stays linked.
const CACHED_BYTES_MAX: u64 = 32 << 20;
const CACHED_FRACTION_MAX: u64 = 32;
/// The cache has what the rest of the code leaves of the first part of the memory, and at least the second.
const CODE_FRACTION: u64 = 4;
const CACHE_FRACTION_MIN: u64 = 16;
/// Programs that nothing uses stay linked within this part.
const IDLE_FRACTION: u64 = 32;
/// What a program that is not linked takes for each of its modules.
const BYTES_PER_MODULE: u64 = (size_of::<Module>() + size_of::<ModuleHash>()) as u64;

pub struct Code {
    pub settings: Arc<Settings>,
    /// Never iterated, for its order differs from run to run.
    programs: Arc<Programs>,
    cache: Arc<ProgramCache>,
    /// When each program in `programs` was last used.
    used_at: BTreeMap<ProgramHash, Moment>,
    modules: BTreeMap<ModuleHash, Module>,
    /// What each program in `programs` takes beside its modules and the cache, and their sum.
    sizes: BTreeMap<ProgramHash, u64>,
    program_bytes: u64,
    module_bytes: u64,
    fetches: Fetches,
    swept_at: Moment,
}

impl Code {
    /// Loads the stored code. Anything that does not match its hash or does not link is deleted from
    /// the disk.
    pub fn recover(
        settings: Arc<Settings>,
        blobs: BTreeMap<BlobKey, Bytes>,
        now: Moment,
        writer: &mut Writer,
    ) -> Code {
        let (programs, used_at, modules, fetches, sizes, program_bytes, module_bytes) =
            Default::default();
        let mut code = Code {
            cache: ProgramCache::new(settings.linker.0),
            settings,
            programs,
            used_at,
            modules,
            sizes,
            program_bytes,
            module_bytes,
            fetches,
            swept_at: now,
        };
        // Backwards, because modules sort after the manifests that need them.
        for (key, data) in blobs.into_iter().rev() {
            if code.recover_blob(now, key, data).is_none() {
                writer.write(Write::DropBlob { key });
            }
        }
        code
    }

    fn recover_blob(&mut self, now: Moment, key: BlobKey, data: Bytes) -> Option<()> {
        match key {
            BlobKey::Map
            | BlobKey::Removed
            | BlobKey::Salvage(_)
            | BlobKey::Loss
            | BlobKey::DiskId
            | BlobKey::Bookmark
            | BlobKey::Lineages
            | BlobKey::Revocations
            | BlobKey::Intact => {}
            BlobKey::Module(hash) => {
                let module = Module::from_bytes(data).ok().filter(|it| it.hash() == hash)?;
                self.module_bytes += module.bytes().len() as u64;
                self.modules.insert(hash, module);
            }
            BlobKey::Manifest(hash) => {
                let modules = self.modules_of(&postcard::from_bytes(&data).ok()?)?;
                let program = self.settings.linker.link(&modules).ok();
                self.insert(program.filter(|it| it.hash() == hash)?);
                self.used_at.insert(hash, now);
            }
        }
        Some(())
    }

    pub fn programs(&self) -> &Arc<Programs> {
        &self.programs
    }

    pub fn has(&self, hash: ProgramHash) -> bool {
        self.programs.contains_key(&hash)
    }

    /// Marks the program as recently used, and returns whether the store has it.
    pub fn touch(&mut self, now: Moment, hash: ProgramHash) -> bool {
        self.used_at.get_mut(&hash).map(|used_at| *used_at = now).is_some()
    }

    fn modules_of(&self, manifest: &Manifest) -> Option<Vec<Module>> {
        manifest.modules.iter().map(|hash| self.modules.get(hash).cloned()).collect()
    }

    /// The manifest's modules, from among those given and those in the store.
    fn gather(&self, manifest: &Manifest, given: Vec<Bytes>) -> Result<Vec<Module>, String> {
        let mut by_hash = BTreeMap::new();
        for bytes in given {
            let module = Module::from_bytes(bytes).map_err(|error| error.to_string())?;
            by_hash.insert(module.hash(), module);
        }
        let find = |hash| {
            let module = by_hash.get(hash).or_else(|| self.modules.get(hash));
            module.cloned().ok_or_else(|| format!("the module {hash} is missing"))
        };
        manifest.modules.iter().map(find).collect()
    }

    fn put_module(&mut self, writer: &mut Writer, module: Module) {
        self.modules.entry(module.hash()).or_insert_with_key(|hash| {
            let data = module.bytes().clone();
            self.module_bytes += data.len() as u64;
            writer.write(Write::PutBlob { key: BlobKey::Module(*hash), data });
            module
        });
    }

    pub fn handle_put_program(
        &mut self,
        now: Moment,
        outputs: &mut Outputs,
        id: RequestId,
        manifest: Manifest,
        given: Vec<Bytes>,
    ) {
        let hash = manifest.hash();
        if self.touch(now, hash) {
            let has_main = self.programs[&hash].has_main;
            return outputs.respond(id, Response::ProgramStored { program: hash, has_main });
        }
        match self.gather(&manifest, given) {
            Ok(modules) => {
                let linker = self.settings.linker;
                outputs.start_job(Work::Link { linker, hash, modules, request: Some(id) })
            }
            Err(reason) => outputs.respond(id, Response::InvalidProgram(reason)),
        }
    }

    /// Says whether the store has a program. If not, it is looked for at these nodes.
    pub fn handle_find_program(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        hash: ProgramHash,
        nodes: impl Iterator<Item = NodeId>,
    ) -> Response {
        if self.touch(now, hash) {
            let has_main = self.programs[&hash].has_main;
            return Response::ProgramStored { program: hash, has_main };
        }
        self.seek(now, peers, hash, nodes);
        Response::UnknownProgram(hash)
    }

    /// Answers a client that asks for a program. If the store lacks it, it is fetched from the sources.
    pub fn handle_get_program(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        hash: ProgramHash,
        sources: impl Iterator<Item = NodeId>,
    ) -> Response {
        if self.touch(now, hash)
            && let Some(modules) = self.modules_of(&self.programs[&hash].manifest)
        {
            return Response::Program(
                modules.iter().map(|module| module.bytes().clone()).collect(),
            );
        }
        sources.for_each(|node| self.fetch(now, peers, hash, node));
        Response::UnknownProgram(hash)
    }

    /// Stores a program that has been linked, and returns the items that were parked for it.
    pub fn handle_linked(
        &mut self,
        now: Moment,
        writer: &mut Writer,
        outputs: &mut Outputs,
        Linked { hash, modules, request, program }: Linked,
    ) -> Vec<Parked> {
        let parked = self.fetches.finish(hash);
        let (response, parked) = match program {
            Ok(program) => {
                let has_main = program.has_main();
                self.put_program(now, writer, program, modules);
                (Response::ProgramStored { program: hash, has_main }, parked)
            }
            Err(error) => (Response::InvalidProgram(error.to_string()), Vec::new()),
        };
        if let Some(id) = request {
            outputs.respond(id, response);
        }
        parked
    }

    fn put_program(
        &mut self,
        now: Moment,
        writer: &mut Writer,
        program: Arc<Program>,
        modules: Vec<Module>,
    ) {
        let hash = program.hash();
        if self.used_at.insert(hash, now).is_some() {
            return;
        }
        modules.into_iter().for_each(|module| self.put_module(writer, module));
        let data = postcard::to_stdvec(program.manifest()).expect("a manifest can be encoded");
        writer.write(Write::PutBlob { key: BlobKey::Manifest(hash), data: data.into() });
        self.insert(program);
    }

    /// The store must have its modules.
    fn insert(&mut self, program: Arc<Program>) {
        let (hash, linked_bytes) = (program.hash(), program.size_bytes() as u64);
        let bytes = self.lasting_bytes(&program, linked_bytes);
        self.sizes.insert(hash, bytes);
        self.program_bytes += bytes;
        self.limit_cache();
        let modules = self.modules_of(program.manifest()).filter(|_| self.caches(linked_bytes));
        let stored = match modules {
            Some(modules) => self.cache.add(program, linked_bytes, modules),
            None => StoredProgram::from(program),
        };
        Arc::make_mut(&mut self.programs).insert(hash, Arc::new(stored));
    }

    fn part_of_memory(&self, fraction: u64) -> u64 {
        self.settings.memory_bytes.unwrap_or(u64::MAX) / fraction
    }

    fn caches(&self, linked_bytes: u64) -> bool {
        linked_bytes <= CACHED_BYTES_MAX.min(self.part_of_memory(CACHED_FRACTION_MAX))
    }

    fn limit_cache(&self) {
        let left_bytes = self.part_of_memory(CODE_FRACTION).saturating_sub(self.held_bytes());
        self.cache.set_bytes_max(left_bytes.max(self.part_of_memory(CACHE_FRACTION_MIN)));
    }

    fn lasting_bytes(&self, program: &Program, linked_bytes: u64) -> u64 {
        let listed_bytes = BYTES_PER_MODULE * program.manifest().modules.len() as u64;
        if self.caches(linked_bytes) { listed_bytes } else { linked_bytes }
    }

    /// What a new program would add to [`Code::held_bytes`], and to the disk.
    pub fn new_bytes(&self, program: &Program, modules: &[Module]) -> (u64, u64) {
        let new = modules.iter().filter(|module| !self.modules.contains_key(&module.hash()));
        let stored_bytes = new.map(|module| module.bytes().len() as u64).sum();
        let linked_bytes = program.size_bytes() as u64;
        let of_modules = if self.caches(linked_bytes) { stored_bytes } else { 0 };
        (self.lasting_bytes(program, linked_bytes) + of_modules, stored_bytes)
    }

    /// The memory that only the end of its programs' launches can free.
    pub fn held_bytes(&self) -> u64 {
        self.program_bytes + self.module_bytes
    }

    pub fn memory_bytes(&self) -> u64 {
        self.held_bytes() + self.cache.bytes()
    }

    pub fn module_bytes(&self) -> u64 {
        self.module_bytes
    }

    pub fn next_sweep(&self) -> Option<Moment> {
        let pause = self.settings.code_kept_for / SWEEPS_PER_GRACE;
        (!self.modules.is_empty()).then(|| self.swept_at + pause)
    }

    /// Frees the programs that are not in `named` and have not been used recently, and the modules that
    /// only they needed.
    pub fn sweep(&mut self, now: Moment, writer: &mut Writer, named: &BTreeSet<ProgramHash>) {
        self.swept_at = now;
        for hash in self.fetches.programs() {
            self.used_at.entry(hash).and_modify(|used_at| *used_at = now);
        }
        let mut needed: BTreeSet<ModuleHash> = self.fetches.modules().collect();
        self.used_at.retain(|hash, used_at| {
            if named.contains(hash) {
                *used_at = now;
            }
            let is_kept = now.since(*used_at) <= self.settings.code_kept_for;
            if is_kept {
                needed.extend(&self.programs[hash].manifest.modules);
            } else {
                Arc::make_mut(&mut self.programs).remove(hash);
                self.program_bytes -= self.sizes.remove(hash).unwrap_or(0);
                writer.write(Write::DropBlob { key: BlobKey::Manifest(*hash) });
            }
            is_kept
        });
        for (hash, module) in self.modules.extract_if(.., |hash, _| !needed.contains(hash)) {
            self.module_bytes -= module.bytes().len() as u64;
            writer.write(Write::DropBlob { key: BlobKey::Module(hash) });
        }
        self.limit_cache();
        self.cache.unlink_idle(self.part_of_memory(IDLE_FRACTION));
    }
}
