//! The node's store of code, which all its replicas share. It holds manifests and modules by hash, and
//! links each program once.
//!
//! A program is written to disk when it enters the store, and the disk completes writes in order. A log
//! entry that refers to a program is therefore never durable before the program is. For the same
//! reason, a program is deleted only after the checkpoint that stopped referring to it.

mod fetch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use waypoint_machine::{Manifest, Module, ModuleHash, Program, ProgramHash};
use waypoint_place::{Moment, PlaceId};

use self::fetch::Fetches;
pub use self::fetch::Parked;
use crate::disk::{BlobKey, Write};
use crate::interface::{RequestId, Response};
use crate::job::{Linked, Work};
use crate::shared::Shared;
use crate::writer::Writer;

/// How many times the store looks for unused programs in each period of `Settings::code_kept_for`.
const SWEEPS_PER_GRACE: u32 = 4;

#[derive(Default)]
pub struct Code {
    /// Never iterated, for its order differs from run to run.
    programs: HashMap<ProgramHash, Arc<Program>>,
    /// When each program in `programs` was last used.
    used_at: BTreeMap<ProgramHash, Moment>,
    modules: BTreeMap<ModuleHash, Module>,
    fetches: Fetches,
    swept_at: Moment,
}

impl Code {
    /// Loads the stored code. Anything that does not match its hash or does not link is deleted from
    /// the disk.
    pub fn recover(blobs: BTreeMap<BlobKey, Bytes>, now: Moment, writer: &mut Writer) -> Code {
        let mut code = Code { swept_at: now, ..Code::default() };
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
            BlobKey::Map | BlobKey::Removed | BlobKey::Salvage => {}
            BlobKey::Module(hash) => {
                let module = Module::from_bytes(data).ok().filter(|it| it.hash() == hash)?;
                self.modules.insert(hash, module);
            }
            BlobKey::Manifest(hash) => {
                let modules = self.modules_of(&postcard::from_bytes(&data).ok()?)?;
                let program = Program::link(&modules).ok().filter(|it| it.hash() == hash)?;
                self.programs.insert(hash, Arc::new(program));
                self.used_at.insert(hash, now);
            }
        }
        Some(())
    }

    pub fn programs(&self) -> &HashMap<ProgramHash, Arc<Program>> {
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
            writer.write(Write::PutBlob { key: BlobKey::Module(*hash), data });
            module
        });
    }
}

impl Shared {
    pub fn handle_put_program(&mut self, id: RequestId, manifest: Manifest, given: Vec<Bytes>) {
        let hash = manifest.hash();
        if self.code.touch(self.now.moment, hash) {
            let has_main = self.code.programs[&hash].has_main();
            return self.respond(id, Response::ProgramStored { program: hash, has_main });
        }
        match self.code.gather(&manifest, given) {
            Ok(modules) => self.start_job(Work::Link { hash, modules, request: Some(id) }),
            Err(reason) => self.respond(id, Response::InvalidProgram(reason)),
        }
    }

    pub fn handle_get_program(&mut self, id: RequestId, hash: ProgramHash, from: PlaceId) {
        if self.code.touch(self.now.moment, hash)
            && let Some(modules) = self.code.modules_of(self.code.programs[&hash].manifest())
        {
            let modules = modules.iter().map(|module| module.bytes().clone()).collect();
            return self.respond(id, Response::Program(modules));
        }
        let mut sources = self.map.replicas(self.directory.resolve(from)).to_vec();
        sources.retain(|node| *node != self.me);
        sources.into_iter().for_each(|node| self.fetch(hash, node));
        self.respond(id, Response::UnknownProgram(hash));
    }

    /// Stores a program that has been linked, and returns the items that were parked for it.
    pub fn handle_linked(&mut self, linked: Linked) -> Vec<Parked> {
        let Linked { hash, modules, request, program } = linked;
        let parked = self.code.fetches.finish(hash);
        let (response, parked) = match program {
            Ok(program) => {
                let has_main = program.has_main();
                self.put_program(program, modules);
                (Response::ProgramStored { program: hash, has_main }, parked)
            }
            Err(error) => (Response::InvalidProgram(error.to_string()), Vec::new()),
        };
        if let Some(id) = request {
            self.respond(id, response);
        }
        parked
    }

    fn put_program(&mut self, program: Arc<Program>, modules: Vec<Module>) {
        let hash = program.hash();
        if self.code.used_at.insert(hash, self.now.moment).is_some() {
            return;
        }
        modules.into_iter().for_each(|module| self.code.put_module(&mut self.writer, module));
        let data = postcard::to_stdvec(program.manifest()).expect("a manifest can be encoded");
        self.writer.write(Write::PutBlob { key: BlobKey::Manifest(hash), data: data.into() });
        self.code.programs.insert(hash, program);
    }

    pub fn next_sweep(&self) -> Option<Moment> {
        let pause = self.settings.code_kept_for / SWEEPS_PER_GRACE;
        (!self.code.modules.is_empty()).then(|| self.code.swept_at + pause)
    }

    /// Frees the programs that are not in `named` and have not been used recently, and the modules that
    /// only they needed.
    pub fn sweep_code(&mut self, named: &BTreeSet<ProgramHash>) {
        let (now, Shared { code, writer, settings, .. }) = (self.now.moment, self);
        code.swept_at = now;
        let mut needed: BTreeSet<ModuleHash> = code.fetches.modules().collect();
        code.used_at.retain(|hash, used_at| {
            if named.contains(hash) {
                *used_at = now;
            }
            let is_kept = now.since(*used_at) <= settings.code_kept_for;
            if is_kept {
                needed.extend(&code.programs[hash].manifest().modules);
            } else {
                code.programs.remove(hash);
                writer.write(Write::DropBlob { key: BlobKey::Manifest(*hash) });
            }
            is_kept
        });
        for (hash, _) in code.modules.extract_if(.., |hash, _| !needed.contains(hash)) {
            writer.write(Write::DropBlob { key: BlobKey::Module(hash) });
        }
    }
}
