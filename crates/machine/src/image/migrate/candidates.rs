//! Finding every frozen object of the new program that an old one could have become.
//!
//! Both programs are walked side by side, from the globals of the same name. A step follows a name, an equal key, or an item
//! that can be recognised by what it holds. A position alone shows nothing, since a correction may reorder a list.

use std::mem::discriminant;

use foldhash::{HashMap, HashSet};

use super::Programs;
use super::anatomy::{
    ClassName, ancestors, class_name, has_identity, is_programs, member_name, owner, roles,
    tuple_fields, values_in,
};
use super::digests::{Digests, Tokens, unique_pairs};
use super::growth::only_appends;
use super::replacements::{Replacement, Route, fallbacks, is_code};
use super::routines::Routines;
use crate::bytecode::OTHER_GLOBALS;
use crate::heap::{Class, Dict, Heap, Id, Object};
use crate::value::{Unpacked, Value};

/// An old object, and a new one.
pub type Pair = (Id, Id);

pub struct Candidates {
    pub pairs: Vec<Pair>,
    pub replacements: Vec<Replacement>,
    /// How the walk came to each pair whose old object is a tuple. Equal tuples of a file are one object.
    pub routes: HashMap<Pair, Vec<Route>>,
}

/// For each old object its candidates, and for each new one those whose candidate it is.
pub fn rivals(pairs: &[Pair]) -> [HashMap<Id, Vec<Id>>; 2] {
    let [mut of_old, mut of_new] = <[HashMap<Id, Vec<Id>>; 2]>::default();
    for &(was, is) in pairs {
        of_old.entry(was).or_default().push(is);
        of_new.entry(is).or_default().push(was);
    }
    [of_old, of_new]
}

/// The walk does not enter the pairs that are `ruled_out`. The two objects of a pair may be of different kinds.
pub fn find(
    programs: &Programs,
    routines: &Routines,
    heaps: [&Heap; 2],
    ruled_out: &HashSet<Pair>,
) -> Candidates {
    let classes = heaps.map(|heap| {
        let name = |it: &Object| {
            if let Object::Class(it) = it { Some(class_name(heap, it)) } else { None }
        };
        heap.program().objects.iter().filter_map(name).collect()
    });
    let mut walk = Walk {
        routines,
        heaps,
        classes,
        seen: ruled_out.clone(),
        pairs: Vec::new(),
        route: None,
        routes: HashMap::default(),
        replacements: Vec::new(),
        grown: HashSet::default(),
        only_appends: false,
    };
    let mut arrivals: HashMap<&str, Vec<u32>> = HashMap::default();
    for slot in programs.new_globals() {
        arrivals.entry(programs.new.owner_of_global(slot).1).or_default().push(slot);
    }
    for (slot, value) in (0..).zip(&programs.old.globals) {
        let (module, name) = programs.old.owner_of_global(slot);
        let can_move = is_programs(&programs.old, module) && name != OTHER_GLOBALS;
        let in_other_files =
            || arrivals.get(name).filter(|_| can_move).cloned().unwrap_or_default();
        walk.route = Some(Route::Global(slot));
        for slot in programs.global(slot).map_or_else(in_other_files, |slot| vec![slot]) {
            walk.meet(*value, programs.new.globals[slot as usize]);
        }
    }
    // Names come first, so that an object which has one is recognised by it wherever else it is.
    let (mut named, mut compared, mut tokens) = (walk.follow_names(0), 0, <[Tokens; 2]>::default());
    let [of_old, of_new] = rivals(&walk.pairs);
    for &(was, is) in &walk.pairs {
        if of_old[&was].len() == 1 && of_new[&is].len() == 1 && has_identity(heaps[0], was) {
            tokens[0].insert(was, is);
            tokens[1].insert(is, is);
        }
    }
    let mut exact = Digests::both(heaps, routines, &tokens);
    let mut loose = Digests::both(heaps, routines, &tokens).map(Digests::ignoring_numbers);
    walk.only_appends = only_appends(programs, routines, heaps, &walk.pairs, &mut exact);
    while let Some(&pair) = walk.pairs.get(compared) {
        walk.follow_contents(pair, &mut exact, &mut loose);
        (named, compared) = (walk.follow_names(named), compared + 1);
    }
    walk.replacements.extend(fallbacks(heaps[0], &walk.grown));
    Candidates { pairs: walk.pairs, replacements: walk.replacements, routes: walk.routes }
}

struct Walk<'a> {
    routines: &'a Routines,
    heaps: [&'a Heap; 2],
    classes: [HashSet<ClassName>; 2],
    seen: HashSet<Pair>,
    pairs: Vec<Pair>,
    /// How it has come to the values that it meets. `None` if they need not be in each other's place.
    route: Option<Route>,
    routes: HashMap<Pair, Vec<Route>>,
    replacements: Vec<Replacement>,
    /// The old dicts that have gained a key for a function, a class or a module.
    grown: HashSet<Value>,
    only_appends: bool,
}

impl<'a> Walk<'a> {
    fn could_be(&self, was: Value, is: Value) -> bool {
        let [old, new] = self.heaps;
        if let (Unpacked::Module(was), Unpacked::Module(is)) = (was.unpack(), is.unpack()) {
            let (old, new) = (old.program(), new.program());
            return (was, is) == (old.main, new.main)
                || old.module(was).name == new.module(is).name;
        }
        match (old.peek(was), new.peek(is)) {
            (Some(Object::Class(was)), Some(Object::Class(is))) => {
                let (was, is) = (class_name(old, was), class_name(new, is));
                let has_moved =
                    || !self.classes[1].contains(&was) && !self.classes[0].contains(&is);
                was.0 == is.0 && (was.1 == is.1 || has_moved())
            }
            (Some(Object::Function(was)), Some(Object::Function(is))) => {
                self.routines.get(was.routine) == Some(is.routine)
            }
            (Some(Object::Class(_) | Object::Function(_)), _) => false,
            _ => member_name(old, was) == member_name(new, is),
        }
    }

    fn meet(&mut self, was: Value, is: Value) {
        if !self.could_be(was, is) {
            self.note_replaced(was, true);
            self.compare_modules(was, is);
        } else if let Some(pair) = was.as_object().zip(is.as_object()) {
            if let Some(Object::Tuple(_)) = self.heaps[0].peek(was) {
                self.routes.entry(pair).or_default().extend(self.route);
            }
            if self.seen.insert(pair) {
                self.pairs.push(pair);
            }
        }
    }

    fn note_replaced(&mut self, was: Value, is_direct: bool) {
        let route = self.route.filter(|_| is_code(self.heaps[0].program(), was));
        self.replacements.extend(route.map(|route| Replacement { was, route, is_direct }));
    }

    /// What was found through a module is replaced with it, unless the other module has imported that.
    fn compare_modules(&mut self, was: Value, is: Value) {
        let ([old, new], Unpacked::Module(module)) = (self.heaps.map(Heap::program), was.unpack())
        else {
            return;
        };
        for (name, slot) in &old.module(module).globals {
            let other = if let Unpacked::Module(it) = is.unpack() {
                new.module(it).globals.get(name)
            } else {
                None
            };
            let member = old.globals[*slot as usize];
            if other.is_none_or(|it| !self.could_be(member, new.globals[*it as usize])) {
                self.note_replaced(member, false);
            }
        }
    }

    fn objects(&self, (was, is): Pair) -> Option<[&'a Object; 2]> {
        let (was, is) = (self.heaps[0].get(was).ok()?, self.heaps[1].get(is).ok()?);
        (discriminant(was) == discriminant(is)).then_some([was, is])
    }

    /// The parts of a value such as a `Fraction` belong to no other value.
    fn is_sealed(&self, (was, _): Pair) -> bool {
        let heap = self.heaps[0];
        matches!(heap.get(was), Ok(Object::Instance(it)) if tuple_fields(heap, it.class).is_none())
            && !has_identity(heap, was)
    }

    /// Does so for each pair from this one on, and returns how many there are then.
    fn follow_names(&mut self, mut next: usize) -> usize {
        while let Some(&pair) = self.pairs.get(next) {
            next += 1;
            // An instance that gets another class says nothing of the old class's other instances.
            let is_instance = matches!(self.objects(pair), Some([Object::Instance(_), _]));
            self.route = (!is_instance).then_some(Route::PartOf(pair.0));
            match self.objects(pair) {
                Some([Object::Class(was), Object::Class(is)]) => {
                    self.meet_by_name(&was.attributes, &is.attributes);
                    let related = |heap, id, class: &Class| {
                        Vec::from_iter(
                            ancestors(heap, Value::object(id)).skip(1).chain(class.metaclass()),
                        )
                    };
                    self.route = None;
                    let others = related(self.heaps[1], pair.1, is);
                    for was in related(self.heaps[0], pair.0, was) {
                        others.iter().for_each(|is| self.meet(was, *is));
                    }
                }
                Some([Object::Dict(was), Object::Dict(is)]) => self.meet_by_name(was, is),
                Some(
                    [Object::List(_) | Object::Tuple(_) | Object::Set(_) | Object::FrozenSet(_), _],
                ) => {}
                Some(objects) if !self.is_sealed(pair) => self.meet_by_role(objects),
                Some([Object::Instance(was), Object::Instance(is)]) => {
                    self.meet(was.class, is.class)
                }
                _ => {}
            }
        }
        next
    }

    fn meet_by_name(&mut self, was: &Dict, is: &Dict) {
        let [old, new] = self.heaps;
        for (key, value) in was.iter().filter(|(key, _)| is_name(old, *key)) {
            if let Ok(Some(other)) = old.str(&key).and_then(|name| new.lookup_str(is, name)) {
                self.meet(value, other);
            }
        }
    }

    fn meet_by_role(&mut self, [was, is]: [&Object; 2]) {
        let others = HashMap::from_iter(roles(self.heaps[1], is));
        for (role, value) in roles(self.heaps[0], was) {
            others.get(&role).into_iter().for_each(|other| self.meet(value, *other));
        }
    }

    fn follow_contents(&mut self, pair: Pair, exact: &mut [Digests; 2], loose: &mut [Digests; 2]) {
        use Object::{Dict, FrozenSet, List, Set, Tuple};
        let program = self.heaps[0].program();
        let is_librarys = !is_programs(program, owner(program, pair.0));
        let only_appends = self.only_appends || is_librarys;
        self.route = Some(Route::PartOf(pair.0));
        match self.objects(pair) {
            Some([Dict(was) | Set(was) | FrozenSet(was), Dict(is) | Set(is) | FrozenSet(is)]) => {
                let [was, is] = [was, is].map(|table| Vec::from_iter(table.iter()));
                let keys = [&was, &is].map(|entries| Vec::from_iter(entries.iter().map(|it| it.0)));
                let kept = recognise(&keys, exact, None, only_appends);
                let (in_old, in_new): (HashSet<_>, HashSet<_>) = kept.iter().copied().unzip();
                for at in (0..was.len()).filter(|at| !is_librarys && !in_old.contains(at)) {
                    self.note_replaced(was[at].1, false);
                }
                let mut added = (0..is.len()).filter(|at| !is_librarys && !in_new.contains(at));
                if added.any(|at| is_code(self.heaps[1].program(), is[at].1)) {
                    self.grown.insert(Value::object(pair.0));
                }
                for (old, new) in kept {
                    self.meet(was[old].0, is[new].0);
                    self.meet(was[old].1, is[new].1);
                }
            }
            Some(objects @ [List(_) | Tuple(_), _]) => {
                let items = objects.map(values_in);
                // The library uses a list of one item as a variable.
                if let [&[was], &[is]] = [&items[0][..], &items[1][..]]
                    && is_librarys
                {
                    self.meet(was, is);
                }
                let now = exact[1].of_each(items[1].iter().copied());
                let present = HashSet::from_iter(&now);
                for (at, item) in items[0].iter().enumerate().filter(|_| !is_librarys) {
                    let digest = exact[0].of(*item);
                    if !present.contains(&digest)
                        || now.len() == items[0].len() && now[at] != digest
                    {
                        self.note_replaced(*item, false);
                    }
                }
                for (old, new) in recognise(&items, exact, Some(loose), only_appends) {
                    self.meet(items[0][old], items[1][new]);
                }
            }
            Some(objects)
                if self.is_sealed(pair)
                    && exact[0].of_contents(pair.0) == exact[1].of_contents(pair.1) =>
            {
                self.meet_by_role(objects);
            }
            _ => {}
        }
    }
}

fn is_name(heap: &Heap, key: Value) -> bool {
    key.is_short_str() || matches!(heap.peek(key), Some(Object::Str { .. }))
}

/// Pairs the positions of two sequences. An item is recognised if it is like no other, or is so apart from its numbers and
/// has not moved. Equal items are told apart by their positions only if nothing has been inserted, removed or moved.
fn recognise(
    items: &[Vec<Value>; 2],
    exact: &mut [Digests; 2],
    loose: Option<&mut [Digests; 2]>,
    only_appends: bool,
) -> Vec<(usize, usize)> {
    let digests =
        |by: &mut [Digests; 2]| [0, 1].map(|side| by[side].of_each(items[side].iter().copied()));
    let [was, is] = digests(exact);
    if is.starts_with(&was) {
        // The new items may have been inserted sooner. An item has surely stayed if it has no later place.
        let mut later = is.iter();
        let has_stayed =
            |at: &usize| only_appends || later.rposition(|it| *it == was[*at]) == Some(*at);
        let settled = (0..was.len()).rfind(has_stayed).map_or(0, |at| at + 1);
        return (0..settled).map(|at| (at, at)).collect();
    }
    let mut pairs = unique_pairs(&was, &is);
    if was.len() == is.len() && pairs.iter().all(|(old, new)| old == new) {
        let differing = was.iter().zip(&is).filter(|(was, is)| was != is);
        let unsettled = HashSet::from_iter(differing.flat_map(|(was, is)| [was, is]));
        pairs.extend((0..was.len()).filter(|at| !unsettled.contains(&was[*at])).map(|at| (at, at)));
    }
    if let Some([was, is]) = loose.map(digests) {
        pairs.extend(unique_pairs(&was, &is).into_iter().filter(|(old, new)| old == new));
    }
    pairs
}
