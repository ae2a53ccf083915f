//! Pairing the frozen objects of two programs.
//!
//! Both are walked side by side, from the globals of the same name. A class, an enum's member, and a function that a global
//! or a class holds are *the same* as their partners whatever they contain. Other objects are the same only if all that they
//! contain is. So a variable that holds a top level's list keeps its items, even if the new code lists others.

use std::collections::VecDeque;
use std::mem::discriminant;

use foldhash::{HashMap, HashSet};

use super::Programs;
use super::routines::Routines;
use crate::heap::{Class, Dict, Heap, Id, Object};
use crate::value::{Unpacked, Value};

#[derive(Default)]
pub struct Counterparts {
    pub same: HashMap<Id, Id>,
    /// The object of the same kind that is held in the same way, even if it has other contents.
    pub successors: HashMap<Id, Id>,
}

type Pair = (Id, Id);

struct Walk<'a> {
    programs: &'a Programs,
    routines: &'a Routines,
    heaps: &'a [Heap; 2],
    /// Each with whether a global or a class holds it.
    waiting: VecDeque<(Pair, bool)>,
    /// For each pair, those that are the same only if it is.
    holders: HashMap<Pair, Vec<Pair>>,
}

impl Counterparts {
    pub fn find(programs: &Programs, routines: &Routines) -> Counterparts {
        let Programs { old, new } = programs;
        let heaps = &[old, new].map(|program| Heap::new(program.clone(), usize::MAX >> 8));
        let mut walk = Walk {
            programs,
            routines,
            heaps,
            waiting: VecDeque::new(),
            holders: HashMap::default(),
        };
        for (slot, value) in (0..).zip(&old.globals) {
            programs
                .global(slot)
                .and_then(|slot| walk.meet(*value, new.globals[slot as usize], true));
        }
        let (mut pairs, mut differing) = (Vec::new(), Vec::new());
        while let Some((pair, is_named)) = walk.waiting.pop_front() {
            let (was, is) = (&old.objects[pair.0.index()], &new.objects[pair.1.index()]);
            let is_of_a_kind = discriminant(was) == discriminant(is);
            pairs.extend(is_of_a_kind.then_some(pair));
            if !is_of_a_kind || !walk.compare(pair, was, is, is_named) {
                differing.push(pair);
            }
        }
        while let Some(pair) = differing.pop() {
            differing.extend(walk.holders.remove(&pair).unwrap_or_default());
        }
        // Two objects that can change must not become one.
        let (mut found, mut taken) = (Counterparts::default(), HashSet::default());
        for pair @ (was, is) in pairs {
            if !found.successors.contains_key(&was) && (taken.insert(is) || !new.is_changeable(is))
            {
                found.successors.insert(was, is);
                found.same.extend(walk.holders.contains_key(&pair).then_some(pair));
            }
        }
        found
    }
}

impl Walk<'_> {
    /// Queues the two values for comparison, if they are objects that could be partners.
    fn meet(&mut self, was: Value, is: Value, is_named: bool) -> Option<Pair> {
        let pair = was.as_object().zip(is.as_object())?;
        let could_be = match (self.heaps[0].peek(was)?, self.heaps[1].peek(is)?) {
            (Object::Class(was), Object::Class(is)) => {
                was.builtin == is.builtin
                    && name_of(&self.heaps[0], was) == name_of(&self.heaps[1], is)
            }
            (Object::Function(was), Object::Function(is)) => {
                self.routines.get(was.routine) == Some(is.routine)
            }
            (Object::Instance(_), _) => {
                member_name(&self.heaps[0], pair.0) == member_name(&self.heaps[1], pair.1)
            }
            _ => true,
        };
        if could_be && !self.holders.contains_key(&pair) {
            self.holders.insert(pair, Vec::new());
            self.waiting.push_back((pair, is_named));
        }
        could_be.then_some(pair)
    }

    fn meet_by_name(&mut self, was: &Dict, is: &Dict, is_named: bool) {
        let [old, new] = self.heaps;
        let names =
            is.entries().iter().filter_map(|(key, value)| Some((new.str(key).ok()?, *value)));
        let names = HashMap::from_iter(names);
        for (key, value) in was.iter() {
            old.str(&key).ok().and_then(|name| self.meet(value, *names.get(name)?, is_named));
        }
    }

    /// Returns whether two objects of one kind are the same, provided that the objects in them are.
    fn compare(&mut self, pair: Pair, was: &Object, is: &Object, is_named: bool) -> bool {
        let [old, new] = self.heaps;
        let mut is_same_anyway = false;
        match (was, is) {
            (Object::Class(was), Object::Class(is)) => {
                self.meet_by_name(&was.attributes, &is.attributes, true);
                return true;
            }
            (Object::Dict(was), Object::Dict(is)) => {
                self.meet_by_name(was, is, false);
                let differ = |(a, b): (Value, Value)| {
                    old.str(&a).ok() != new.str(&b).ok() || (a.is_immediate_data() && a != b)
                };
                if was.keys().zip(is.keys()).any(differ) {
                    return false;
                }
            }
            (Object::Function(_), _) => is_same_anyway = is_named,
            (Object::Instance(_), _) => is_same_anyway = member_name(old, pair.0).is_some(),
            _ if !have_same_scalars(was, is) => return false,
            _ => {}
        }
        let [was, is] = [was, is].map(|object| {
            let mut values = Vec::new();
            object.for_each_value(|value| values.push(value));
            values
        });
        let mut is_same = was.len() == is.len();
        for (was, is) in was.into_iter().zip(is).take(if is_same { usize::MAX } else { 0 }) {
            match (self.meet(was, is, false), was.unpack()) {
                (Some(_), _) if is_same_anyway => {}
                (Some(part), _) => self.holders.entry(part).or_default().push(pair),
                (None, Unpacked::Module(module)) => {
                    is_same &= self.programs.module(module).map(Value::module) == Some(is)
                }
                (None, _) => is_same &= was == is && was.as_object().is_none(),
            }
        }
        is_same || is_same_anyway
    }
}

/// A class's qualified name, and its module unless that is the main one.
fn name_of(heap: &Heap, class: &Class) -> (Option<String>, Option<String>) {
    let main = &heap.program().module(heap.program().main).name;
    let module = text_in(heap, &class.attributes, "__module__").filter(|module| module != main);
    (heap.str(&class.qualified_name).ok().map(str::to_owned), module)
}

/// The names of an enum and of its member.
fn member_name(heap: &Heap, member: Id) -> Option<(String, String)> {
    let Object::Instance(instance) = heap.get(member).ok()? else { return None };
    let Object::Dict(attributes) = heap.peek(instance.attributes)? else { return None };
    let name = text_in(heap, attributes, "_name_")?;
    Some((heap.bare_type_name(Value::object(member)).to_owned(), name))
}

fn text_in(heap: &Heap, dict: &Dict, key: &str) -> Option<String> {
    let (_, value) = dict.iter().find(|(each, _)| each.as_short_str() == Some(key))?;
    heap.str(&value).ok().map(str::to_owned)
}

/// Compares what two objects of one kind hold apart from values.
fn have_same_scalars(was: &Object, is: &Object) -> bool {
    match (was, is) {
        (Object::List(_) | Object::Tuple(_) | Object::Set(_) | Object::FrozenSet(_), _) => true,
        (Object::Str { text: was, .. }, Object::Str { text: is, .. }) => was == is,
        (Object::Bytes(was), Object::Bytes(is)) => was == is,
        (Object::Generator(_), _) => false,
        _ => {
            let [was, is] = [was, is].map(|object| {
                let mut bare = object.clone();
                bare.for_each_value_mut(|value| *value = Value::NONE);
                format!("{bare:?}")
            });
            was == is
        }
    }
}
