//! Whether a few objects still have a holder, for the rare operations whose meaning depends on that.
//!
//! A search from the roots can tell, and two caches keep the question cheap when it is asked often. The path by which
//! an object was last found proves that it is still held, for as long as that path lasts. And an object that is newer
//! than the last complete search can be held only by new objects and by those that have changed since, as in a
//! generational collector. Both caches are emptied at each step, and affect nothing but the fuel and the limits on it.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::{Changed, Heap, Id, Object, Region, Stored};
use crate::error::Result;
use crate::program::Program;
use crate::value::Value;

/// A search takes so many values from the end of a large object, and then gives the others their turn.
const PARTS_PER_TURN: usize = 64;
/// A search of what is near starts from so many slots at the top of the stack, and ends after so much work.
const NEAR_SLOTS: usize = 64;
const NEAR_WORK_MAX: usize = 1024;
/// Work is counted in values that are looked at. Opening an object, or following a path through it, counts for more.
const WORK_PER_FUEL: usize = 16;
const OPENING_WORK: usize = 8;
const PATH_WORK: usize = 2;

/// A path is followed for this long before an earlier proof of the rest is taken.
const SHORT_PATH_MAX: usize = 8;
/// The first item of a weak reference's box.
const WEAK: Value = Value::name("<weak>");
/// So many levels of small objects are taken to belong to an object that is asked about.
const OWN_LEVELS: u8 = 6;
const OWN_PARTS_MAX: usize = 32;
/// A holder of so many of the objects that are asked about is common to them.
const COMMON_MIN: usize = 16;
const NODES_PER_PAGE: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Root {
    Slot(usize),
    Module(Changed),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    Near,
    /// It skips old objects, and takes the changed ones for roots. So it can find what is no longer held.
    New,
    Own,
    /// What the build made too. The others take the copy of a frozen object for a root, even if nothing holds that.
    All,
}

impl Scope {
    fn has_region_of(self, id: Id) -> bool {
        self == Scope::All || id.region() != Region::Frozen
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Age {
    #[default]
    New,
    /// A search that ran to its end has seen it, and it holds nothing new.
    Old,
    /// It is old, and may hold something new.
    Changed,
}

/// What is known of one object. Its numbers are readings of [`Reach::clock`].
#[derive(Clone, Copy, Default)]
struct Node {
    root: Option<Root>,
    /// An object that held it, and its position there.
    holder: Option<(Id, u32)>,
    /// Whether its last path began with it.
    is_top: bool,
    age: Age,
    /// How many levels of its parts count as asked about with it, since they may lead back to it.
    levels: u8,
    /// When a path was last followed through it, and when a search last saw it.
    followed: u64,
    seen: u64,
    /// When it was last on a whole path, and the first object of that path.
    proven: Option<(u64, Id)>,
}

#[derive(Default)]
pub(super) struct Reach {
    /// By region and index.
    pages: [Vec<Option<Box<[Node; NODES_PER_PAGE]>>>; 3],
    changed: Vec<Id>,
    has_old: bool,
    /// It advances with each question and each search.
    clock: u64,
    /// No object on a path that was proven after this has changed.
    last_break: u64,
    /// The groups that were all held, each with the roots of its paths. They too were proven after the last break.
    groups: HashMap<Option<Id>, Vec<(Root, Id)>>,
    /// No slot of the stack below this has changed since the group without a container was last found held.
    untouched: usize,
    /// Work that is too little to have been paid for yet.
    owed: usize,
}

impl Reach {
    fn get(&self, id: Id) -> Option<&Node> {
        let page = self.pages[id.region() as usize].get(id.index() / NODES_PER_PAGE)?;
        Some(&page.as_ref()?[id.index() % NODES_PER_PAGE])
    }

    fn node(&mut self, id: Id) -> &mut Node {
        let (pages, page) = (&mut self.pages[id.region() as usize], id.index() / NODES_PER_PAGE);
        if pages.len() <= page {
            pages.resize_with(page + 1, || None);
        }
        &mut pages[page].get_or_insert_default()[id.index() % NODES_PER_PAGE]
    }

    fn age(&self, id: Id) -> Age {
        self.get(id).map_or(Age::New, |node| node.age)
    }

    fn proven_top(&self, id: Id) -> Option<Id> {
        self.get(id)?.proven.filter(|(when, _)| *when > self.last_break).map(|(_, top)| top)
    }

    fn break_proofs(&mut self) {
        self.last_break = self.clock;
        self.groups.clear();
        self.groups.shrink_to(NODES_PER_PAGE);
    }

    #[cold]
    #[inline(never)]
    pub(super) fn note_change(&mut self, id: Id) {
        if self.proven_top(id).is_some() {
            self.break_proofs();
        }
        self.note_age_changed(id);
    }

    fn note_age_changed(&mut self, id: Id) {
        if self.age(id) == Age::Old && id.region() != Region::Frozen {
            self.changed.push(id);
            self.node(id).age = Age::Changed;
        }
    }

    /// For when the collector frees addresses, which new objects will get.
    pub(super) fn retain(&mut self, is_live: impl Fn(&Id) -> bool) {
        self.changed.retain(&is_live);
        self.break_proofs();
        for (number, page) in self.pages[Region::Young as usize].iter_mut().enumerate() {
            let nodes = page.iter_mut().flat_map(|page| page.iter_mut());
            for (node, index) in nodes.zip(number * NODES_PER_PAGE..) {
                if !is_live(&Id::new(Region::Young, index)) {
                    *node = Node::default();
                }
            }
        }
    }
}

impl Program {
    /// The frozen objects by which the build left this one held, and then their global. It is empty if nothing holds it.
    pub(super) fn path_to(&self, object: Id) -> Vec<Changed> {
        let holders = self.first_holders.get_or_init(|| {
            let mut holders = vec![None; self.objects.len()];
            let globals = (0..).map(Changed::Global).zip(self.globals.iter().copied());
            let mut waiting = VecDeque::from_iter(globals);
            while let Some((holder, value)) = waiting.pop_front() {
                let Some(id) = value.as_object() else { continue };
                let Some(first @ None) = holders.get_mut(id.index()) else { continue };
                *first = Some(holder);
                if !is_weak_box(&self.objects[id.index()]) {
                    let visit = |part| waiting.push_back((Changed::Object(id), part));
                    self.objects[id.index()].for_each_value(visit);
                }
            }
            holders.into()
        });
        let holder_of = |held: &Changed| match held {
            Changed::Object(id) => *holders.get(id.index())?,
            Changed::Global(_) => None,
        };
        std::iter::successors(holder_of(&Changed::Object(object)), holder_of).collect()
    }
}

impl Heap {
    /// For the start of a step.
    pub fn forget_paths(&mut self) {
        self.reach = None;
        self.exports.begin_step();
        let watched = &mut self.identities.get_mut().generators;
        (watched.waste, watched.is_dear, watched.checks) = (0, false, 0);
        watched.callback_fuel = 0;
        watched.has_built &= std::mem::take(&mut watched.resting).is_empty();
    }

    pub fn knows_paths(&self) -> bool {
        self.reach.is_some()
    }

    /// Whether [`Heap::unheld`] found all of this group held, and nothing has happened since that could change that.
    pub fn is_still_held(&self, group: Option<Id>, stack: &[Value]) -> Result<bool> {
        let Some(roots) = self.reach.as_ref().and_then(|it| it.groups.get(&group)) else {
            return Ok(false);
        };
        let untouched =
            self.reach.as_ref().filter(|_| group.is_none()).map_or(0, |it| it.untouched);
        let roots = &roots[roots.partition_point(|(root, _)| *root < Root::Slot(untouched))..];
        self.charge(roots.len() / WORK_PER_FUEL)?;
        Ok(roots.iter().all(|(root, id)| self.root(*root, stack) == Some(*id)))
    }

    /// For when that group has been found held. Only the slots from this one up can change before a frame ends.
    pub fn note_untouched_slots(&mut self, count: usize) {
        self.reach.iter_mut().for_each(|it| it.untouched = count);
    }

    /// For when a frame has ended, and the one whose first slot this is goes on.
    pub fn note_touched_slot(&mut self, slot: usize) {
        self.reach.iter_mut().for_each(|it| it.untouched = it.untouched.min(slot));
    }

    /// For when the group without a container has a new member.
    pub fn forget_proof(&mut self) {
        self.reach.iter_mut().for_each(|it| _ = it.groups.remove(&None));
    }

    /// Those of a group that neither the stack nor the module state reaches, except by weak references.
    /// The group is known by the container that lists its members, if it has one.
    pub fn unheld(
        &mut self,
        group: Option<Id>,
        members: &[Id],
        stack: &[Value],
    ) -> Result<Vec<Id>> {
        let mut reach = self.reach.take().unwrap_or_default();
        reach.clock += 1;
        let (mut sought, mut roots, asked) = (HashSet::default(), Vec::new(), reach.clock);
        for id in members {
            match self.follow_path(&mut reach, *id, stack)? {
                (top, Some(root)) if roots.last() != Some(&(root, top)) => roots.push((root, top)),
                (_, Some(_)) => {}
                (_, None) => _ = sought.insert(*id),
            }
        }
        if sought.is_empty() {
            roots.sort_unstable();
            roots.dedup();
            reach.groups.insert(group, roots);
            if let Some(container) = group.filter(|id| reach.proven_top(*id).is_none()) {
                reach.node(container).proven = Some((asked, container));
            }
        } else {
            reach.groups.remove(&group);
            self.charge(self.search(&mut reach, &mut sought, stack, Scope::Near, asked)?)?;
        }
        let is_frozen = |id: &Id| id.region() == Region::Frozen;
        let is_new = |id: &&Id| reach.has_old && reach.age(**id) == Age::New && !is_frozen(id);
        let mut unheld = HashSet::from_iter(sought.iter().filter(is_new).copied());
        if !unheld.is_empty() {
            self.charge(self.search(&mut reach, &mut unheld, stack, Scope::New, asked)?)?;
            sought.retain(|id| !unheld.contains(id));
        }
        if sought.iter().any(is_frozen) {
            self.charge(self.search(&mut reach, &mut sought, stack, Scope::All, asked)?)?;
        } else if !sought.is_empty() {
            let mut found =
                Vec::from_iter(members.iter().filter(|id| sought.contains(id)).copied());
            self.charge(self.search(&mut reach, &mut sought, stack, Scope::Own, asked)?)?;
            found.retain(|id| !sought.contains(id));
            unheld.extend(self.held_only_by_dropped_copies(&mut reach, &found, stack)?);
        }
        self.reach = Some(reach);
        unheld.extend(sought);
        Ok(members.iter().copied().filter(|id| unheld.contains(id)).collect())
    }

    /// Of what a search has just found, that which only frozen objects hold that have themselves been dropped.
    fn held_only_by_dropped_copies(
        &self,
        reach: &mut Reach,
        found: &[Id],
        stack: &[Value],
    ) -> Result<HashSet<Id>> {
        reach.clock += 1;
        let (asked, mut doubtful) = (reach.clock, Vec::new());
        for id in found {
            if let (top, None) = self.follow_path(reach, *id, stack)? {
                doubtful.push((*id, top));
            }
        }
        // The frozen holders are nearer to the globals, and so are quicker to find.
        let mut sought = HashSet::from_iter(doubtful.iter().map(|(_, top)| *top));
        if !sought.is_empty() {
            self.charge(self.search(reach, &mut sought, stack, Scope::All, asked)?)?;
        }
        // A search that has missed one has seen all that is held.
        let is_missed = |id| reach.get(id).is_none_or(|it| it.seen != reach.clock);
        doubtful.retain(|(id, top)| sought.contains(top) && is_missed(*id));
        Ok(doubtful.into_iter().map(|(id, _)| id).collect())
    }

    /// Removes from `sought` the objects that are held. It leaves the caches alone, and returns the fuel that it is worth.
    pub fn remove_reached(&self, sought: &mut HashSet<Id>, stack: &[Value]) -> Result<usize> {
        self.search(&mut Reach::default(), sought, stack, Scope::Own, 1)
    }

    fn root(&self, root: Root, stack: &[Value]) -> Option<Id> {
        match root {
            Root::Slot(slot) => stack.get(slot)?.as_object(),
            Root::Module(Changed::Global(slot)) => self.global(slot).as_object(),
            Root::Module(Changed::Object(frozen)) => self.module_state.copy_of(frozen),
        }
    }

    fn lasting_root(&self, reach: &Reach, id: Id, stack: &[Value]) -> Option<Root> {
        let is_copy = |root: &Root| matches!(root, Root::Module(Changed::Object(_)));
        reach.get(id)?.root.filter(|root| !is_copy(root) && self.root(*root, stack) == Some(id))
    }

    /// The object that last held this one, if it still does. It adds to `work`.
    fn lasting_holder(&self, reach: &Reach, id: Id, work: &mut usize) -> Option<Id> {
        let node = reach.get(id)?;
        // A copy lasts for as long as its frozen object is held.
        if let Some(Root::Module(Changed::Object(frozen))) = node.root {
            return (self.module_state.copy_of(frozen) == Some(id)).then_some(frozen);
        }
        let (holder, position) = node.holder?;
        let (object, position) = (self.peek(Value::object(holder))?, position as usize);
        let mut is_there = false;
        *work += PATH_WORK + parts(object, position..position + 1, |_, part| is_there = part == id);
        (is_there && !is_weak_box(object)).then_some(holder)
    }

    /// Follows an object's last path back as far as it lasts. Gives the object there, and its root if the path is whole.
    fn follow_path(
        &self,
        reach: &mut Reach,
        id: Id,
        stack: &[Value],
    ) -> Result<(Id, Option<Root>)> {
        let (mut at, mut path, mut work) = (id, SmallVec::<[Id; 8]>::new(), 1);
        let now = reach.clock;
        let root = loop {
            reach.node(at).followed = now;
            reach.node(at).levels = if at == id { OWN_LEVELS } else { 0 };
            path.push(at);
            let top = reach.proven_top(at).filter(|_| path.len() > SHORT_PATH_MAX);
            let proof = top.and_then(|top| Some((top, self.lasting_root(reach, top, stack)?)));
            if let Some((top, root)) =
                proof.or_else(|| Some((at, self.lasting_root(reach, at, stack)?)))
            {
                at = top;
                reach.node(at).is_top = true;
                break Some(root);
            }
            // A path may run in a circle, which this finds by Brent's method.
            let landmark = path[(1 << path.len().ilog2()) - 1];
            match self.lasting_holder(reach, at, &mut work).filter(|holder| *holder != landmark) {
                Some(holder) => (reach.node(at).is_top, at) = (false, holder),
                None => break None,
            }
        };
        if root.is_some() {
            // The object itself may change as it likes.
            path.iter().skip(1).for_each(|id| reach.node(*id).proven = Some((now, at)));
        }
        reach.owed += work;
        self.charge(reach.owed / WORK_PER_FUEL)?;
        reach.owed %= WORK_PER_FUEL;
        Ok((at, root))
    }

    fn roots_of(&self, reach: &mut Reach, stack: &[Value], scope: Scope) -> Vec<Id> {
        let first = if scope == Scope::Near { stack.len().saturating_sub(NEAR_SLOTS) } else { 0 };
        let mut roots = Vec::from_iter((first..stack.len()).rev().map(Root::Slot));
        if scope != Scope::Near {
            let changes = self.changes().into_iter().map(|(changed, _)| changed);
            let is_root = |it: &Changed| scope != Scope::All || matches!(it, Changed::Global(_));
            roots.extend(changes.filter(is_root).map(Root::Module));
        }
        if scope == Scope::All {
            let slots = 0..self.program.globals.len() as u32;
            roots.extend(slots.map(|slot| Root::Module(Changed::Global(slot))));
        }
        // Of an object's roots the last is remembered, which is likely to last longest.
        let remember = |root| {
            let id = self.root(root, stack).filter(|id| scope.has_region_of(*id))?;
            reach.node(id).root = Some(root);
            Some(id)
        };
        let mut ids = Vec::from_iter(roots.into_iter().filter_map(remember));
        if scope == Scope::New {
            ids.extend(&reach.changed);
        }
        ids
    }

    /// Removes from `sought` what it finds, breadth-first from the top of the stack. Returns the fuel that it is worth.
    /// The paths of the question that it answers were followed when the clock read `asked`.
    fn search(
        &self,
        reach: &mut Reach,
        sought: &mut HashSet<Id>,
        stack: &[Value],
        scope: Scope,
        asked: u64,
    ) -> Result<usize> {
        reach.clock = reach.clock.max(asked) + 1;
        let now = reach.clock;
        let is_asked = |reach: &Reach, id| reach.get(id).is_some_and(|it| it.followed == asked);
        let is_in_scope = |reach: &Reach, id: Id| {
            scope.has_region_of(id) && (scope != Scope::New || reach.age(id) != Age::Old)
        };
        // Each object that was seen, with its holder's index here and its position in that.
        let mut seen = Vec::<(Id, Option<(u32, u32)>)>::new();
        let (mut waiting, mut found, mut hold_asked) = (VecDeque::new(), Vec::new(), Vec::new());
        let mut see =
            |reach: &mut Reach, seen: &mut Vec<_>, waiting: &mut VecDeque<_>, id, from| {
                if std::mem::replace(&mut reach.node(id).seen, now) != now {
                    found.extend(sought.remove(&id).then_some(seen.len()));
                    waiting.push_back((seen.len() as u32, usize::MAX));
                    seen.push((id, from));
                }
                sought.is_empty()
            };
        let (roots, mut has_all) = (self.roots_of(reach, stack, scope), false);
        let mut work = roots.len();
        for id in roots {
            has_all |= is_in_scope(reach, id) && see(reach, &mut seen, &mut waiting, id, None);
        }
        let mut work_max = if scope == Scope::Near { NEAR_WORK_MAX } else { usize::MAX };
        while let Some((index, end)) = waiting.pop_front() {
            // Going as far again keeps the cost down for a program that asks for each of many objects in turn.
            if has_all {
                work_max = work_max.min(if matches!(scope, Scope::Own | Scope::All) {
                    2 * work
                } else {
                    0
                });
            }
            if work > work_max {
                break;
            }
            work += OPENING_WORK;
            let holder = seen[index as usize].0;
            let Some(object) = self.strong_holder(holder)? else { continue };
            let count = part_count(object);
            let has_own_parts = count <= OWN_PARTS_MAX && is_asked(reach, holder);
            let levels = if has_own_parts { reach.node(holder).levels } else { 0 };
            let end = end.min(count);
            let start = end.saturating_sub(PARTS_PER_TURN);
            work += parts(object, start..end, |position, id| {
                if is_in_scope(reach, id) {
                    if levels > 0 && reach.node(id).seen != now && !is_asked(reach, id) {
                        (reach.node(id).followed, reach.node(id).levels) = (asked, levels - 1);
                    }
                    hold_asked.extend(is_asked(reach, id).then_some(holder));
                    has_all |=
                        see(reach, &mut seen, &mut waiting, id, Some((index, position as u32)));
                }
            });
            waiting.extend((start > 0).then_some((index, start)));
        }
        let edge = |index: usize| seen[index].1.map(|(holder, at)| (seen[holder as usize].0, at));
        if matches!(scope, Scope::Own | Scope::All) {
            // A holder that lasts is kept, unless it is on a path that has just failed.
            for (index, (id, _)) in seen.iter().enumerate() {
                let holder = self.lasting_holder(reach, *id, &mut work);
                if edge(index).is_some() && holder.is_none_or(|it| is_asked(reach, it)) {
                    reach.node(*id).holder = edge(index);
                }
            }
        }
        for mut index in found.into_iter().filter(|_| scope != Scope::New) {
            while let Some((holder, _)) = seen[index].1 {
                reach.node(seen[index].0).holder = edge(index);
                (index, work) = (holder as usize, work + 1);
            }
        }
        if scope != Scope::Near && !has_all {
            if scope != Scope::New {
                let nodes = reach.pages.iter_mut().flatten().flatten().flat_map(|it| it.iter_mut());
                nodes.for_each(|node| node.age = Age::New);
            }
            // The paths that were asked about stay new, since their objects are the likeliest to be dropped next.
            for (id, _) in &seen {
                let stays_new = is_asked(reach, *id) && reach.age(*id) == Age::New;
                reach.node(*id).age =
                    if stays_new && scope != Scope::All { Age::New } else { Age::Old };
            }
            reach.changed.clear();
            hold_asked.into_iter().for_each(|id| reach.note_age_changed(id));
            // There a frozen object stands for its copy, which that search has therefore not seen.
            reach.has_old = scope != Scope::All;
        }
        Ok(work / WORK_PER_FUEL)
    }

    /// The object, unless it holds nothing or is the box of a weak reference.
    fn strong_holder(&self, id: Id) -> Result<Option<&Object>> {
        if let Stored::Leaf(_) = self.stored(id)? {
            return Ok(None);
        }
        Ok(Some(self.get_or_tombstone(id)?).filter(|it| !is_weak_box(it)))
    }

    /// The objects that held these when they were last found, and have lost their own holders, in CPython's order.
    pub fn last_holders(&mut self, unheld: &[Id], stack: &[Value]) -> Result<Vec<Id>> {
        let mut reach = self.reach.take().unwrap_or_default();
        reach.clock += 1;
        let tops = unheld.iter().map(|id| Ok(self.follow_path(&mut reach, *id, stack)?.0));
        let mut tops = tops.collect::<Result<Vec<_>>>()?;
        let place_in_holder =
            |&(holder, position): &(Id, u32)| match self.peek(Value::object(holder)) {
                Some(Object::List(_)) => u32::MAX - position,
                _ => position,
            };
        tops.sort_by_key(|id| {
            let node = reach.get(*id).copied().unwrap_or_default();
            (node.root.filter(|_| node.is_top), node.holder.as_ref().map(place_in_holder))
        });
        self.reach = Some(reach);
        Ok(tops)
    }

    /// The agent's own containers that were on the paths to many of these objects when they were last found, the fullest first.
    pub fn common_holders(&self, held: &[Id]) -> Vec<Id> {
        let holder_of = |id: &Id| {
            let node = self.reach.as_ref()?.get(*id).filter(|it| !it.is_top)?;
            Some(node.holder?.0)
        };
        let mut counts = HashMap::<Id, usize>::default();
        for id in held {
            let path = std::iter::successors(holder_of(id), holder_of).take(SHORT_PATH_MAX);
            path.for_each(|holder| *counts.entry(holder).or_default() += 1);
        }
        let mut common = Vec::from_iter(counts.keys().copied());
        common.retain(|id| counts[id] >= COMMON_MIN && self.is_own_container(*id));
        common.sort_unstable_by_key(|id| (std::cmp::Reverse(counts[id]), *id));
        common
    }

    pub fn is_own_container(&self, id: Id) -> bool {
        use Object::{Dict, List, Set, Tuple};
        id.region() != Region::Frozen
            && matches!(self.peek(Value::object(id)), Some(List(_) | Tuple(_) | Dict(_) | Set(_)))
    }

    /// What counting references would free of the garbage that starts at these objects, in CPython's order.
    /// What is left out is held by a cycle, or by an object of which `keeps_its_parts` is true.
    pub fn freed_by_counting(
        &self,
        garbage: &[Id],
        keeps_its_parts: impl Fn(Id) -> bool,
    ) -> Result<Vec<Id>> {
        let has_frozen = garbage.iter().any(|id| id.region() == Region::Frozen);
        let parts_of = |holder| -> Result<Vec<Id>> {
            let Some(object) = self.strong_holder(holder)? else { return Ok(Vec::new()) };
            let mut found = Vec::new();
            let work = parts(object, 0..part_count(object), |_, id| found.push(id));
            self.charge(1 + work / WORK_PER_FUEL)?;
            found.retain(|id| has_frozen || id.region() != Region::Frozen);
            found.retain(|id| self.reach.as_ref().is_none_or(|it| it.age(*id) == Age::New));
            // CPython empties a list or a tuple from its end.
            if !matches!(object, Object::List(_) | Object::Tuple(_)) {
                found.reverse();
            }
            Ok(found)
        };
        let mut counts = HashMap::<Id, usize>::default();
        let mut tops = garbage.to_vec();
        tops.retain(|id| counts.insert(*id, 0).is_none());
        let mut waiting = tops.clone();
        while let Some(holder) = waiting.pop() {
            for id in parts_of(holder)? {
                let entry = counts.entry(id);
                waiting.extend(matches!(entry, Entry::Vacant(_)).then_some(id));
                *entry.or_default() += 1;
            }
        }
        waiting.extend(tops.into_iter().rev().filter(|id| counts[id] == 0));
        let mut freed = Vec::new();
        while let Some(holder) = waiting.pop() {
            freed.push(holder);
            for id in if keeps_its_parts(holder) { Vec::new() } else { parts_of(holder)? } {
                let count = counts.entry(id).or_insert(1);
                *count -= 1;
                waiting.extend((*count == 0).then_some(id));
            }
        }
        Ok(freed)
    }

    /// The roots, and what they reach through objects that `is_entered`, each after its parts unless it is in a
    /// cycle with them. It passes over what is in `seen`, and adds to that.
    pub fn parts_first(
        &self,
        roots: impl DoubleEndedIterator<Item = Id>,
        seen: &mut HashSet<Id>,
        is_entered: impl Fn(Id) -> bool,
    ) -> Result<Vec<Id>> {
        let (mut waiting, mut order) =
            (Vec::from_iter(roots.rev().map(|id| (id, false))), Vec::new());
        while let Some((id, has_parts_done)) = waiting.pop() {
            if has_parts_done {
                order.push(id);
            } else if seen.insert(id) {
                waiting.push((id, true));
                let (first, mut parts) = (waiting.len(), 0);
                self.get_or_tombstone(id)?.for_each_part(|part| {
                    parts += 1;
                    waiting.extend(part.as_object().filter(|id| is_entered(*id)).zip(Some(false)));
                });
                waiting[first..].reverse();
                self.charge(1 + parts)?;
            }
        }
        Ok(order)
    }

    /// The object in the box in which a weak reference keeps it.
    pub fn weakly_held(&self, value: Value) -> Option<Id> {
        match self.peek(value)? {
            Object::Tuple(items) if items.first() == Some(&WEAK) => items.get(1)?.as_object(),
            _ => None,
        }
    }
}

fn part_count(object: &Object) -> usize {
    match object {
        Object::List(items) => items.len(),
        Object::Tuple(items) => items.len(),
        Object::Dict(table) | Object::Set(table) | Object::FrozenSet(table) => {
            2 * table.entries().len()
        }
        _ => {
            let mut count = 0;
            object.for_each_value(|_| count += 1);
            count
        }
    }
}

/// Visits the objects at these positions in another. Returns how many values it has looked at.
fn parts(object: &Object, positions: Range<usize>, mut visit: impl FnMut(usize, Id)) -> usize {
    let mut work = 0;
    let mut look = |position, value: Option<Value>| {
        work += 1;
        value.and_then(Value::as_object).into_iter().for_each(|id| visit(position, id));
    };
    match object {
        Object::List(items) => positions.for_each(|at| look(at, items.get(at).copied())),
        Object::Tuple(items) => positions.for_each(|at| look(at, items.get(at).copied())),
        Object::Dict(table) | Object::Set(table) | Object::FrozenSet(table) => {
            for at in positions {
                let entry = table.entries().get(at / 2).filter(|(key, _)| !key.is_unbound());
                look(at, entry.map(|(key, value)| [*key, *value][at % 2]));
            }
        }
        _ => {
            let mut at = 0;
            object.for_each_value(|value| {
                look(at, positions.contains(&at).then_some(value));
                at += 1;
            });
        }
    }
    work
}

fn is_weak_box(object: &Object) -> bool {
    matches!(object, Object::Tuple(items) if items.len() == 2 && items[0] == WEAK)
}
