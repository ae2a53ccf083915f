//! Deciding which frozen object of the new program each old one has become.
//!
//! An object that has an identity gets a partner only if each is the other's one candidate. A reference to it then leads to
//! the partner, whatever that holds, so that one object never becomes two. A value is replaced only by an equal one.

use std::collections::VecDeque;
use std::mem::discriminant;

use foldhash::{HashMap, HashSet};

use super::anatomy::{has_identity, is_programs, member_name, owner, tuple_fields, values_in};
use super::candidates::{self, Candidates, Pair, rivals};
use super::digests::{Digests, Tokens};
use super::replacements::{Replacement, Route};
use super::routines::Routines;
use super::{Mismatch, Programs, Result};
use crate::heap::{Heap, Id, Object};
use crate::value::Value;

#[derive(Default)]
pub struct Counterparts {
    /// The partner of each old object that has an identity, and each such partner for itself.
    pub tokens: [Tokens; 2],
    equal_values: HashMap<Id, Id>,
    /// What the new program has in the place of each other value, or of an object that now has another type.
    pub corrected_values: HashMap<Id, Vec<Id>>,
    /// Why an agent may not hold these. It gets a copy of any other object that has no counterpart.
    doubts: HashMap<Id, &'static str>,
    /// A global of the program's own that leads to each object.
    pub globals: HashMap<Id, u32>,
    /// By the old function, class or module.
    pub replacements: HashMap<Value, Vec<Replacement>>,
    pub routes: HashMap<Pair, Vec<Route>>,
}

const UNCLEAR: &str = "and it is not clear which of the new code's objects that is";
const OTHER_KIND: &str = "to which the new code gives another type";
const CORRECTED_RECORD: &str =
    "an immutable record that the new code changes, so either version could be meant";

impl Counterparts {
    pub fn find(programs: &Programs, routines: &Routines, heaps: [&Heap; 2]) -> Counterparts {
        let (no_tokens, mut ruled_out) = (Default::default(), HashSet::default());
        let mut contents = Digests::both(heaps, routines, &no_tokens);
        let mut all = candidates::find(programs, routines, heaps, &ruled_out);
        ruled_out.extend(redirections(programs, heaps[0], &all.pairs, &mut contents));
        if !ruled_out.is_empty() {
            all = candidates::find(programs, routines, heaps, &ruled_out);
        }
        let Candidates { pairs, replacements, routes } = all;
        let (objects, values): (Vec<_>, Vec<_>) =
            pairs.iter().partition(|it| has_identity(heaps[0], it.0));
        let (mut found, [old_data, new_data]) = (Counterparts::default(), heaps.map(Data::of));
        found.pair_objects(heaps, &objects, &mut contents);
        found.doubt_exchanged_names(heaps, &new_data, &mut contents);
        found.pair_values(heaps, routines, &values);
        found.doubt_corrected_records(heaps[0], &pairs, &mut contents);
        // One that has no partner may have been renamed, or moved, if something of its type has appeared.
        let arrivals = new_data.objects.iter().filter(|id| !found.tokens[1].contains_key(id));
        let types =
            HashSet::from_iter(arrivals.map(|id| heaps[1].bare_type_name(Value::object(*id))));
        for id in old_data.objects.into_iter().filter(|id| !found.tokens[0].contains_key(id)) {
            if types.contains(heaps[0].bare_type_name(Value::object(id))) {
                found.doubts.entry(id).or_insert(UNCLEAR);
            }
        }
        replacements
            .into_iter()
            .for_each(|it| found.replacements.entry(it.was).or_default().push(it));
        Counterparts { globals: old_data.globals, routes, ..found }
    }

    pub fn get(&self, old: Id) -> Option<Id> {
        self.tokens[0].get(&old).or_else(|| self.equal_values.get(&old)).copied()
    }

    pub fn check_may_be_held(&self, programs: &Programs, old: Id) -> Result<()> {
        let Some(doubt) = self.doubts.get(&old) else { return Ok(()) };
        Err(Mismatch(format!("it holds {}, {doubt}", self.describe(programs, old))))
    }

    /// Names an old object for the program's author.
    pub fn describe(&self, Programs { old, .. }: &Programs, id: Id) -> String {
        let Some(&slot) = self.globals.get(&id) else {
            return format!("top-level data of {}", old.module(owner(old, id)).file);
        };
        let (module, name) = old.owner_of_global(slot);
        let part = if old.globals[slot as usize] == Value::object(id) { "" } else { "a part of " };
        format!("{part}`{name}` ({})", old.module(module).file)
    }

    fn pair_objects(&mut self, heaps: [&Heap; 2], pairs: &[Pair], contents: &mut [Digests; 2]) {
        let [of_old, of_new] = rivals(pairs);
        // Two objects must not become one. If the new one is as exactly one of them was, it is that one.
        let merged = pairs.iter().filter(|it| of_new[&it.1].len() > 1 && are_equal(contents, **it));
        let [_, equals] = rivals(&Vec::from_iter(merged.copied()));
        for &(was, is) in pairs {
            let kind = |side: usize, id| heaps[side].get(id).ok().map(discriminant);
            if of_old[&was].len() > 1 || equals.get(&is).unwrap_or(&of_new[&is])[..] != [was] {
                self.doubts.insert(was, UNCLEAR);
            } else if kind(0, was) != kind(1, is) || !has_identity(heaps[1], is) {
                self.doubts.insert(was, OTHER_KIND);
                self.corrected_values.insert(was, vec![is]);
            } else {
                self.tokens[0].insert(was, is);
                self.tokens[1].insert(is, is);
            }
        }
    }

    /// An instance whose name leads to one object, and whose contents are now in another, could be either.
    fn doubt_exchanged_names(
        &mut self,
        heaps: [&Heap; 2],
        new: &Data,
        contents: &mut [Digests; 2],
    ) {
        let is_instance =
            |side: usize, id: Id| matches!(heaps[side].get(id), Ok(Object::Instance(_)));
        let pairs = self.tokens[0].iter().map(|(was, is)| (*was, *is));
        let pairs = pairs.filter(|it| is_instance(0, it.0) && new.globals.contains_key(&it.1));
        let changed = Vec::from_iter(pairs.filter(|pair| !are_equal(contents, *pair)));
        let arrivals = new.objects.iter().copied();
        let arrivals =
            arrivals.filter(|id| is_instance(1, *id) && !self.tokens[1].contains_key(id));
        let others = arrivals.chain(changed.iter().map(|it| it.1));
        let others = HashSet::from_iter(others.map(|id| contents[1].of_contents(id)));
        let doubted = changed.iter().filter(|it| others.contains(&contents[0].of_contents(it.0)));
        let mut waiting = Vec::from_iter(doubted.map(|it| it.0));
        while let Some(id) = waiting.pop() {
            if let Ok(object) = heaps[0].get(id)
                && !matches!(object, Object::Class(_) | Object::Function(_))
                && member_name(heaps[0], Value::object(id)).is_none()
                && let Some(partner) = self.tokens[0].remove(&id)
            {
                self.tokens[1].remove(&partner);
                self.doubts.insert(id, UNCLEAR);
                object.for_each_value(|part| waiting.extend(part.as_object()));
            }
        }
    }

    fn pair_values(&mut self, heaps: [&Heap; 2], routines: &Routines, pairs: &[Pair]) {
        let mut digests = Digests::both(heaps, routines, &self.tokens);
        for &(was, is) in pairs {
            if are_equal(&mut digests, (was, is)) {
                self.equal_values.entry(was).or_insert(is);
            } else {
                self.corrected_values.entry(was).or_default().push(is);
            }
        }
    }

    /// A frozen dataclass or a named tuple may be a setting, which should be corrected, or an amount that the agent has
    /// already booked, which should not.
    fn doubt_corrected_records(
        &mut self,
        heap: &Heap,
        pairs: &[Pair],
        contents: &mut [Digests; 2],
    ) {
        for &(was, is) in pairs {
            if let Ok(Object::Instance(it)) = heap.get(was)
                && (tuple_fields(heap, it.class).is_some()
                    || matches!(heap.class_attribute(it.class, "__hash_fields__"), Ok(Some(_))))
                && !self.equal_values.contains_key(&was)
                && !are_equal(contents, (was, is))
            {
                self.doubts.insert(was, CORRECTED_RECORD);
            }
        }
    }
}

fn are_equal([old, new]: &mut [Digests; 2], (was, is): Pair) -> bool {
    old.of_contents(was) == new.of_contents(is)
}

/// The pairs that come only from a second name which now points elsewhere, as when `DEFAULT = ROAD` becomes `DEFAULT = RAIL`.
fn redirections(
    programs: &Programs,
    heap: &Heap,
    pairs: &[Pair],
    contents: &mut [Digests; 2],
) -> Vec<Pair> {
    let [of_old, _] = rivals(pairs);
    let (sole, mut contested): (Vec<Pair>, Vec<Pair>) =
        pairs.iter().partition(|it| of_old[&it.0].len() == 1);
    contested.retain(|it| has_identity(heap, it.0));
    let claimed = HashSet::from_iter(sole.iter().map(|it| it.1));
    let equals =
        rivals(&Vec::from_iter(contested.iter().copied().filter(|it| are_equal(contents, *it))));
    let newly_named =
        programs.new_globals().filter_map(|slot| programs.new.globals[slot as usize].as_object());
    let newly_named = HashSet::from_iter(newly_named);
    contested.retain(|&(was, is)| {
        let is_another = equals[1].contains_key(&is) || newly_named.contains(&is);
        claimed.contains(&is)
            || is_another && equals[0].get(&was).is_some_and(|it| !it.contains(&is))
    });
    // An object must keep some candidate, or it would seem to have been deleted.
    let [dropped, _] = rivals(&contested);
    contested.retain(|it| dropped[&it.0].len() < of_old[&it.0].len());
    contested
}

/// What the globals of a program's own modules lead to.
#[derive(Default)]
struct Data {
    globals: HashMap<Id, u32>,
    /// The containers and instances that have an identity.
    objects: Vec<Id>,
}

impl Data {
    fn of(heap: &Heap) -> Data {
        let (program, mut data) = (heap.program(), Data::default());
        let slots = (0..).zip(&program.globals);
        let own = slots.filter(|(slot, _)| is_programs(program, program.owner_of_global(*slot).0));
        // The dict of an instance's attributes, or of a class's annotations, is not the author's data.
        let is_shown = |name: &str| !name.starts_with(['.', '<']) && !name.ends_with('_');
        let start = |(slot, value): (u32, &Value)| {
            (*value, slot, is_shown(program.owner_of_global(slot).1))
        };
        let mut waiting = VecDeque::from_iter(own.map(start));
        while let Some((value, slot, is_data)) = waiting.pop_front() {
            let Some((id, object)) = value.as_object().zip(heap.peek(value)) else { continue };
            if data.globals.contains_key(&id) {
                continue;
            }
            data.globals.insert(id, slot);
            let mut visit = |part, is_data| waiting.push_back((part, slot, is_data));
            match object {
                Object::Class(_) | Object::Function(_)
                    if !is_programs(program, owner(program, id)) => {}
                Object::Instance(it) if !has_identity(heap, id) => visit(it.payload, false),
                Object::Class(class) => {
                    let shown =
                        class.attributes.iter().filter(|it| heap.str(&it.0).is_ok_and(is_shown));
                    shown.for_each(|(_, part)| visit(part, true));
                }
                Object::Function(it) => {
                    it.cells
                        .iter()
                        .chain([&it.defaults, &it.keyword_defaults])
                        .for_each(|it| visit(*it, false));
                }
                _ => {
                    let is_instance = matches!(object, Object::Instance(_));
                    values_in(object).into_iter().for_each(|part| visit(part, !is_instance));
                    data.objects.extend((is_data && has_identity(heap, id)).then_some(id));
                }
            }
        }
        data
    }
}
