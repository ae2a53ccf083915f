//! The old code that reads a value which the two programs' top levels leave differently.
//!
//! A changed constant is as good as an edit of each line that reads it. So it can change a writer and its reader at once.

use std::ops::Range;

use foldhash::{HashMap, HashSet};

use super::Migration;
use super::anatomy::{attribute, values_in};
use super::digests::Digests;
use super::escapes::called_name;
use super::names::{is_built, own_routines};
use super::operands::looked_up;
use super::position::Outline;
use super::replacements::Route;
use crate::bytecode::{Constant, Op};
use crate::heap::{Heap, Id, Object, Position};
use crate::program::RoutineId;
use crate::value::{Unpacked, Value};

/// A value in the old program, and the one in its place in the new.
type Pair = [Value; 2];

pub fn of_changed_values(
    migration: &Migration,
    heaps: [&Heap; 2],
    differences: impl Iterator<Item = Route>,
) -> Vec<Position> {
    let (objects, names, verdicts) = Default::default();
    let mut changes =
        Changes { migration, heaps, digests: migration.digests(heaps), objects, names, verdicts };
    if differences.map(|it| changes.note(it)).count() == 0 {
        return Vec::new();
    }
    let old = heaps[0].program();
    let functions = own_routines(old).filter(|it| old.module_of(*it).is_own && !is_built(old, *it));
    functions.flat_map(|it| changes.readers_in(it)).collect()
}

struct Changes<'a> {
    migration: &'a Migration,
    heaps: [&'a Heap; 2],
    digests: [Digests<'a>; 2],
    objects: HashSet<Id>,
    /// The globals, attributes and keys that have other values. Code may read one through a variable, as in `self.SCALE`.
    names: HashSet<String>,
    verdicts: HashMap<Pair, bool>,
}

impl<'a> Changes<'a> {
    fn note(&mut self, difference: Route) {
        let [old, new] = self.heaps;
        let id = match difference {
            Route::Global(slot) => {
                return self.names.extend([old.program().owner_of_global(slot).1.to_owned()]);
            }
            Route::PartOf(id) => id,
            Route::Op(_) => return,
        };
        self.objects.insert(id);
        let table = |heap: &'a Heap, id| match heap.get(id) {
            Ok(Object::Class(class)) => Some(&class.attributes),
            Ok(Object::Dict(table)) => Some(table),
            _ => None,
        };
        let partner = self.migration.counterparts.tokens[0][&id];
        let Some((was, is)) = table(old, id).zip(table(new, partner)) else { return };
        for (key, value) in was.iter() {
            let Ok(name) = old.str(&key) else { continue };
            let now = new.lookup_str(is, name).ok().flatten().unwrap_or(Value::UNBOUND);
            if self.digests[0].of(value) != self.digests[1].of(now) {
                // A property often gives the value of `_scale` as `scale`.
                self.names.extend([name, name.trim_matches('_')].map(str::to_owned));
            }
        }
    }

    fn readers_in(&mut self, routine: RoutineId) -> Vec<Position> {
        let Migration { programs, .. } = self.migration;
        let outline = &Outline::of(&programs.old, routine);
        let (ops, mut found, mut pc) = (&outline.code.ops, Vec::new(), 0);
        let reached = || (0..ops.len()).filter(|pc| outline.operands[*pc].is_some());
        let subscripted = HashSet::from_iter(
            reached()
                .filter(|pc| ops[*pc] == Op::GetItem)
                .map(|pc| outline.start_of_operand(pc, 0)..outline.start_of_operand(pc, 1)),
        );
        let messages = Vec::from_iter(reached().filter_map(|pc| self.message_of(outline, pc)));
        while pc < ops.len() {
            let start = pc;
            pc += 1;
            let is_changed = if let Op::LoadGlobal(slot) = ops[start] {
                let now = programs.global(slot).map(|it| programs.new.globals[it as usize]);
                let mut pair = [programs.old.globals[slot as usize], now.unwrap_or(Value::UNBOUND)];
                while let Some((name, length)) = self.name_at(outline, pc)
                    && let [Some(was), Some(is)] =
                        [0, 1].map(|side| part(self.heaps[side], pair[side], name))
                {
                    (pair, pc) = ([was, is], pc + length);
                }
                // A key that has been added was not there to be read.
                self.differs(pair) && !(subscripted.contains(&(start..pc)) && self.has_grown(pair))
            } else {
                self.name_at(outline, start).is_some_and(|it| self.names.contains(it.0))
            };
            if is_changed && !messages.iter().any(|it| it.contains(&start)) {
                found.push(Position { routine, pc: start as u32 });
            }
        }
        found
    }

    /// The attribute or the literal key that is read here, and how many ops that takes.
    fn name_at<'c>(&self, outline: &Outline<'c>, pc: usize) -> Option<(&'c str, usize)>
    where
        'a: 'c,
    {
        match outline.code.ops[pc..] {
            [op @ (Op::GetAttr(_) | Op::LoadMethod(_)), ..] => {
                Some((looked_up(self.heaps[0].program(), outline.code, op)?, 1))
            }
            [Op::Const(at), Op::GetItem, ..] => match &outline.code.constants[at as usize] {
                Constant::Str(key) => Some((key, 2)),
                _ => None,
            },
            _ => None,
        }
    }

    /// The ops of a `raise` or a `print` that only shows values, and computes nothing from them.
    fn message_of(&self, outline: &Outline, pc: usize) -> Option<Range<usize>> {
        let (program, ops) = (self.heaps[0].program(), &outline.code.ops);
        let call = match ops[pc] {
            Op::Raise if outline.is_call(pc.checked_sub(1)?) => pc - 1,
            _ if outline.is_call(pc) && called_name(program, outline, pc) == Some("print") => pc,
            _ => return None,
        };
        let arguments = outline.start_of_operand(call, 1)..call;
        let computes = |pc: usize| {
            outline.is_call(pc)
                || matches!(ops[pc], Op::Binary(_) | Op::Compare(_) | Op::Contains(_) | Op::GetItem)
        };
        (!arguments.clone().any(computes)).then_some(arguments)
    }

    fn differs(&mut self, pair @ [was, is]: Pair) -> bool {
        if let Some(known) = self.verdicts.get(&pair) {
            return *known;
        }
        let differs =
            self.digests[0].of(was) != self.digests[1].of(is) || self.holds_a_changed_object(was);
        *self.verdicts.entry(pair).or_insert(differs)
    }

    /// What a class or a function holds is read by its name.
    fn holds_a_changed_object(&self, value: Value) -> bool {
        let (mut waiting, mut seen) = (vec![value], HashSet::default());
        while let Some(value) = waiting.pop() {
            match value.as_object().filter(|it| seen.insert(*it)).zip(self.heaps[0].peek(value)) {
                None | Some((_, Object::Class(_) | Object::Function(_))) => {}
                Some((id, _)) if self.objects.contains(&id) => return true,
                Some((_, object)) => waiting.extend(values_in(object)),
            }
        }
        false
    }

    /// Whether it is a dict that still has all of its old entries.
    fn has_grown(&mut self, pair: Pair) -> bool {
        let [Some(Object::Dict(was)), Some(Object::Dict(is))] =
            [0, 1].map(|side| self.heaps[side].peek(pair[side]))
        else {
            return false;
        };
        let now = HashMap::from_iter(is.iter().map(|it| (self.digests[1].of(it.0), it.1)));
        was.iter().all(|(key, value)| {
            now.get(&self.digests[0].of(key)).is_some_and(|it| !self.differs([value, *it]))
        })
    }
}

fn part(heap: &Heap, owner: Value, name: &str) -> Option<Value> {
    match (owner.unpack(), heap.peek(owner)) {
        (Unpacked::Module(it), _) => heap.program().global(it, name),
        (_, Some(Object::Class(_))) => heap.class_attribute(owner, name).ok()?,
        (_, Some(Object::Dict(table))) => heap.lookup_str(table, name).ok()?,
        _ => attribute(heap, owner, name),
    }
}
