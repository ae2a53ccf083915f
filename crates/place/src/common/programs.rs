//! The programs that a host has, of which only those in use need be linked.
//!
//! A linked program takes megabytes, nearly all for the library, whose modules the host has only once. One agent that waits
//! keeps its version of a program for as long as it likes. So a [`ProgramCache`] unlinks the programs that have not been used
//! lately, and a step links its program again. Linking is deterministic, so nothing else can tell.
//!
//! A step waits for no lock here. It may run in a forked process, in which the thread that holds one does not exist.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock, Weak};

use foldhash::HashMap;
use waypoint_machine::{Manifest, Module, ModuleError, Program, ProgramHash};

pub type Programs = HashMap<ProgramHash, Arc<StoredProgram>>;
pub type Link = fn(&[Module]) -> Result<Arc<Program>, ModuleError>;

pub struct StoredProgram {
    pub manifest: Manifest,
    pub has_main: bool,
    form: Form,
}

enum Form {
    Linked(Arc<Program>),
    Cached(Arc<Cached>),
}

struct Cached {
    cache: Arc<ProgramCache>,
    modules: Vec<Module>,
    linked_bytes: u64,
    linked: RwLock<Option<Arc<Program>>>,
    /// Since the cache last looked at it.
    was_used: AtomicBool,
}

pub struct ProgramCache {
    link: Link,
    /// The linked programs with their sizes. The first is the next to be unlinked, unless it has been used.
    queue: Mutex<VecDeque<(Weak<Cached>, u64)>>,
    bytes: AtomicU64,
    bytes_max: AtomicU64,
    /// Whether a program has had to make room for another since the last [`ProgramCache::unlink_idle`].
    is_crowded: AtomicBool,
}

impl From<Arc<Program>> for StoredProgram {
    /// One that stays linked.
    fn from(program: Arc<Program>) -> StoredProgram {
        let (manifest, has_main) = (program.manifest().clone(), program.has_main());
        StoredProgram { manifest, has_main, form: Form::Linked(program) }
    }
}

impl StoredProgram {
    /// This may take milliseconds. Do not keep the result for long, since no account has it.
    pub fn linked(&self) -> Arc<Program> {
        let cached = match &self.form {
            Form::Linked(program) => return program.clone(),
            Form::Cached(cached) => cached,
        };
        if !cached.was_used.load(Relaxed) {
            cached.was_used.store(true, Relaxed);
        }
        if let Ok(Some(program)) = cached.linked.try_read().as_deref() {
            return program.clone();
        }
        let program = (cached.cache.link)(&cached.modules).expect("it has been linked before");
        cached.cache.offer(cached, &program);
        program
    }
}

impl ProgramCache {
    pub fn new(link: Link) -> Arc<ProgramCache> {
        let (queue, bytes, is_crowded) = Default::default();
        Arc::new(ProgramCache { link, queue, bytes, bytes_max: u64::MAX.into(), is_crowded })
    }

    /// `program` must be what the modules link to.
    pub fn add(
        self: &Arc<Self>,
        program: Arc<Program>,
        linked_bytes: u64,
        modules: Vec<Module>,
    ) -> StoredProgram {
        StoredProgram { form: self.keep(&program, linked_bytes, modules), ..program.into() }
    }

    fn keep(
        self: &Arc<Self>,
        program: &Arc<Program>,
        linked_bytes: u64,
        modules: Vec<Module>,
    ) -> Form {
        let (cache, linked, was_used) = (self.clone(), None.into(), false.into());
        let cached = Arc::new(Cached { cache, modules, linked_bytes, linked, was_used });
        self.offer(&cached, program);
        Form::Cached(cached)
    }

    /// The size of the programs that are linked.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// It holds from the next link on.
    pub fn set_bytes_max(&self, bytes_max: u64) {
        self.bytes_max.store(bytes_max, Relaxed);
    }

    /// Unlinks the programs that have not been used since the last call, until the rest take only `kept_bytes`.
    pub fn unlink_idle(&self, kept_bytes: u64) {
        let mut queue = self.queue.lock().unwrap_or_else(PoisonError::into_inner);
        queue.retain(|(it, _)| it.strong_count() > 0);
        self.bytes.store(queue.iter().map(|(_, bytes)| bytes).sum(), Relaxed);
        self.unlink_down_to(&mut queue, kept_bytes, 1);
        self.is_crowded.store(false, Relaxed);
    }

    /// Keeps the program, unless another thread is in the way.
    fn offer(&self, cached: &Arc<Cached>, program: &Arc<Program>) {
        let Ok(mut queue) = self.queue.try_lock() else { return };
        match cached.linked.try_write().as_deref_mut() {
            Ok(linked @ None) => *linked = Some(program.clone()),
            _ => return,
        }
        let room_bytes = self.bytes_max.load(Relaxed).saturating_sub(cached.linked_bytes);
        if self.bytes() > room_bytes {
            self.is_crowded.store(true, Relaxed);
            self.unlink_down_to(&mut queue, room_bytes, 2);
        }
        queue.push_back((Arc::downgrade(cached), cached.linked_bytes));
        self.bytes.fetch_add(cached.linked_bytes, Relaxed);
    }

    /// A program that has been used is spared for one round.
    fn unlink_down_to(
        &self,
        queue: &mut VecDeque<(Weak<Cached>, u64)>,
        bytes_max: u64,
        rounds: usize,
    ) {
        for _ in 0..rounds * queue.len() {
            let Some((entry, bytes)) = queue.pop_front_if(|_| self.bytes() > bytes_max) else {
                break;
            };
            if let Some(cached) = entry.upgrade() {
                let is_idle = !cached.was_used.swap(false, Relaxed);
                let Some(mut linked) = cached.linked.try_write().ok().filter(|_| is_idle) else {
                    queue.push_back((entry, bytes));
                    continue;
                };
                *linked = None;
            }
            self.bytes.fetch_sub(bytes, Relaxed);
        }
    }
}

/// A step's program. It is linked only once the step needs it, so steps that wait in a queue keep none in memory.
pub(crate) struct StepProgram {
    stored: Arc<StoredProgram>,
    linked: OnceLock<Arc<Program>>,
}

impl StepProgram {
    pub fn new(stored: &Arc<StoredProgram>) -> StepProgram {
        StepProgram { stored: stored.clone(), linked: OnceLock::new() }
    }

    /// The memory that it may keep beyond the cache's limit, for as long as its step is paused.
    pub fn uncounted_bytes(&self) -> usize {
        match &self.stored.form {
            Form::Cached(it) if it.cache.is_crowded.load(Relaxed) => it.linked_bytes as usize,
            _ => 0,
        }
    }
}

impl Deref for StepProgram {
    type Target = Arc<Program>;

    fn deref(&self) -> &Arc<Program> {
        self.linked.get_or_init(|| self.stored.linked())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cache_of(count: usize) -> (Arc<ProgramCache>, Vec<StoredProgram>) {
        let cache = ProgramCache::new(|_| Ok(Arc::default()));
        cache.set_bytes_max(30);
        let forms = (0..count).map(|_| cache.keep(&Arc::default(), 10, Vec::new()));
        let stored = |form| StoredProgram { manifest: Manifest::default(), has_main: true, form };
        let all = forms.map(stored).collect();
        (cache, all)
    }

    #[test]
    fn it_keeps_within_its_limit_and_keeps_the_program_in_use() {
        let (cache, all) = cache_of(8);
        let others = Vec::from_iter(all[1..].iter().map(|it| {
            assert!(cache.bytes() <= 30);
            all[0].linked();
            Arc::downgrade(&it.linked())
        }));
        assert!(others.iter().filter(|it| it.strong_count() > 0).count() <= 3);
        cache.unlink_idle(0);
        let busy = all[0].linked();
        cache.unlink_idle(0);
        assert!(cache.bytes() == 10 && Arc::ptr_eq(&busy, &all[0].linked()));
        drop(all);
        cache.unlink_idle(100);
        assert_eq!(cache.bytes(), 0);
    }

    #[test]
    fn a_step_gets_its_program_although_every_lock_is_held() {
        let (cache, all) = cache_of(1);
        let Form::Cached(cached) = &all[0].form else { panic!() };
        let _locks = (cache.queue.lock(), cached.linked.write());
        all[0].linked();
    }
}
