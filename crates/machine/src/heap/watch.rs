//! The generators and streams whose loss must be noticed, because closing them may run code. See `interpreter/dropping.rs`.

use foldhash::{HashMap, HashSet};

use super::{Changed, GeneratorState, Heap, Id, Object, Position, Region};
use crate::program::{ModuleId, Program};
use crate::value::Value;

/// So many are removed one by one, which is quicker than to go through them all.
const REMOVALS_MAX: usize = 16;
/// An instance has this attribute while dropping it must close it. See `interpreter/dropping.py`.
const MUST_CLOSE: Value = Value::name("_must_close__");

/// How the machine will learn that a generator has lost its last holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Watch {
    /// It learns too late, from the collector or at the agent's end.
    Late,
    /// Only its reader holds it, and the compiler has marked where that lets go.
    Temporary,
    /// It looks after every instruction.
    Loose,
    /// There were too many loose ones. It is late, unless it is seen to leave its container.
    Crowded,
}

impl Watch {
    /// The order is part of the format.
    pub const ALL: [Watch; 4] = [Watch::Late, Watch::Temporary, Watch::Loose, Watch::Crowded];
}

/// The unfinished generators that have cleanups or are temporaries.
#[derive(Debug, Default)]
pub struct Watched {
    all: HashMap<Id, Watch>,
    /// It starts with those that the build made, which are not among `all`, and so in no image.
    loose: Vec<Id>,
    /// The build's objects that are still held as the build left them, under each global and object on the way to them.
    dormant: HashMap<Changed, Vec<Id>>,
    /// The build's generators that this step has stopped watching.
    pub resting: Vec<Id>,
    /// How many are crowded.
    crowded: usize,
    /// Whether the build's have been listed since the module state was last replaced.
    pub has_built: bool,
    /// How often this step has checked on a loose one.
    pub checks: usize,
    /// The fuel that it has spent on finding that objects were dropped, if none was an open generator.
    pub callback_fuel: u64,
    /// Where one of them waited when it was dropped without being closed.
    pub dropped: Option<Position>,
    /// The fuel that this step has spent on costly checks since it last found one dropped.
    pub waste: u64,
    /// Whether that, or the number of checks, has been too much.
    pub is_dear: bool,
}

impl Watched {
    pub fn all(&self) -> &HashMap<Id, Watch> {
        &self.all
    }

    #[inline]
    pub fn loose(&self) -> &[Id] {
        &self.loose
    }

    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.crowded > 0
    }

    pub fn insert(&mut self, id: Id, watch: Watch) {
        self.remove(id);
        self.all.insert(id, watch);
        self.loose.extend((watch == Watch::Loose).then_some(id));
        self.crowded += usize::from(watch == Watch::Crowded);
    }

    pub fn remove(&mut self, id: Id) {
        let watch = if self.all.is_empty() { None } else { self.all.remove(&id) };
        self.crowded -= usize::from(watch == Some(Watch::Crowded));
        if id.region() == Region::Frozen || watch == Some(Watch::Loose) {
            self.loose.retain(|it| *it != id);
        }
    }

    #[inline(always)]
    pub(super) fn has_dormant_under(&self, holder: Changed) -> bool {
        !self.dormant.is_empty() && self.dormant.contains_key(&holder)
    }

    pub fn set_built(&mut self, built: Vec<Id>) {
        self.loose.retain(|id| id.region() != Region::Frozen);
        self.loose.splice(..0, built);
        self.has_built = true;
    }

    /// Makes all but the first few and the last few of the loose ones crowded. The build's cannot be that.
    pub fn keep_loose(&mut self, few: usize) {
        let first = few.max(self.loose.partition_point(|id| id.region() == Region::Frozen));
        let end = self.loose.len().saturating_sub(few);
        let rest = self.loose.drain(first.min(end)..end);
        self.crowded += rest.len();
        self.all.extend(rest.map(|id| (id, Watch::Crowded)));
    }

    /// Makes all late that are loose or crowded. The build's rest until the next step.
    pub fn give_up(&mut self) {
        self.all
            .values_mut()
            .filter(|it| **it != Watch::Temporary)
            .for_each(|it| *it = Watch::Late);
        self.resting.extend(self.loose.drain(..).filter(|id| id.region() == Region::Frozen));
        self.crowded = 0;
    }

    pub fn remove_all(&mut self, ids: &HashSet<Id>) {
        if ids.len() > REMOVALS_MAX {
            return self.retain(|id| !ids.contains(id));
        }
        ids.iter().for_each(|id| self.remove(*id));
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Id) -> bool) {
        self.all.retain(|id, _| is_kept(id));
        self.loose.retain(is_kept);
        self.crowded = self.all.values().filter(|it| **it == Watch::Crowded).count();
    }
}

impl Program {
    pub(crate) fn frozen_generators(&self) -> &[Id] {
        self.frozen_generators.get_or_init(|| {
            let has_cleanups = |id: &Id| {
                matches!(&self.objects[id.index()], Object::Generator(it) if !self.routine(it.routine).code.cleanups.is_empty())
            };
            (0..self.objects.len()).map(Id::frozen).filter(has_cleanups).collect()
        })
    }

    pub(crate) fn frozen_streams(&self) -> &[Id] {
        self.frozen_streams.get_or_init(|| {
            let peek = |value: Value| self.objects.get(value.as_object()?.index());
            let is_open = |id: &Id| is_open_stream(&self.objects[id.index()], peek);
            (0..self.objects.len()).map(Id::frozen).filter(is_open).collect()
        })
    }
}

fn is_open_stream<'a>(object: &Object, peek: impl Fn(Value) -> Option<&'a Object>) -> bool {
    let Object::Instance(instance) = object else { return false };
    matches!(peek(instance.attributes), Some(Object::Dict(it)) if it.keys().any(|name| name == MUST_CLOSE))
}

impl Heap {
    /// Whether the class has a `__del__`. Its instances must then be made by a built-in `__new__`, which has them watched.
    #[inline(always)]
    pub fn has_finalizer(&self, class: Value) -> bool {
        self.program.has_finalizers
            && matches!(self.inherited(class, const { Value::name("__del__") }), Ok(Some(_)))
    }

    /// Watches frozen objects at no cost for as long as their paths last. Returns those whose paths have changed already.
    pub fn watch_dormant(&mut self, mut objects: Vec<Id>) -> Vec<Id> {
        let mut dormant = HashMap::<_, Vec<_>>::default();
        objects.retain(|id| {
            let path = self.program.path_to(*id);
            let has_changed = path.is_empty() || path.iter().any(|it| self.has_changed(*it));
            for holder in path.into_iter().filter(|_| !has_changed) {
                dormant.entry(holder).or_default().push(*id);
            }
            has_changed
        });
        self.identities.get_mut().generators.dormant = dormant;
        objects
    }

    /// For a global or a frozen object that is about to change. The dormant objects under it become loose.
    pub(super) fn wake_under(&mut self, holder: Changed) {
        let watched = &mut self.identities.get_mut().generators;
        let Some(woken) = watched.dormant.remove(&holder) else { return };
        watched.dormant.values_mut().for_each(|ids| ids.retain(|id| !woken.contains(id)));
        watched.loose.splice(0..0, woken);
        self.forget_proof();
    }

    pub fn is_open_stream(&self, id: Id) -> bool {
        self.get_or_tombstone(id).is_ok_and(|it| is_open_stream(it, |part| self.peek(part)))
    }

    /// Where a generator waits, if closing it would run some of its code. An open stream waits at the prelude's start.
    pub fn open_at(&self, id: Id) -> Option<Position> {
        let Ok(Object::Generator(generator)) = self.get_or_tombstone(id) else {
            let prelude = || self.program.module(ModuleId::PRELUDE).top_level;
            return self.is_open_stream(id).then(|| Position { routine: prelude(), pc: 0 });
        };
        let Position { routine, pc } = Position { routine: generator.routine, pc: generator.pc };
        let is_open = generator.state == GeneratorState::Suspended
            && self.program.routine(routine).code.cleanups.binary_search(&pc).is_ok();
        is_open.then_some(Position { routine, pc })
    }

    /// The first place at which a generator waited when it was dropped, counting those that are not kept now.
    pub fn first_dropped_generator(&self, is_kept: impl Fn(&Id) -> bool) -> Option<Position> {
        let watched = &self.identities.borrow().generators;
        let dropped = watched.all.keys().filter(|id| !is_kept(id));
        dropped.filter_map(|id| self.open_at(*id)).chain(watched.dropped).min()
    }
}
