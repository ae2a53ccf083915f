//! What a message needs once it has been decoded, so that it means to its receiver what it meant to its sender.
//!
//! Most need nothing. For the others `arrival.py` does the steps that run the program's code, and these
//! natives do the rest. They work on `arrived`, a list of the objects that came in the message and that the
//! value still reaches. Its first item is a list that holds the value.

use std::collections::BTreeSet;
use std::mem::discriminant;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use crate::bytecode::Origin;
use crate::error::{Result, fault};
use crate::heap::{Heap, Id, Maker, Name, Named, Object, Region, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::stack::Role;
use crate::value::{Unpacked, Value};

pub const NATIVES: &[Native] = &[
    Native::function("_running_top_level", |machine, _| {
        Ok(machine.running_top_levels()?.next().unwrap_or(Value::NONE))
    }),
    Native::function("_running_top_levels", |machine, _| {
        let modules = machine.running_top_levels()?.collect();
        machine.heap.new_list(modules)
    }),
    Native::function("_name_object", name_object),
    Native::function("_have_one_name", |machine, args| {
        let name = |it: Value| Some(machine.heap.named(it.as_object()?)?.name);
        let [one, other] = args.exactly()?.map(name);
        Ok(Value::bool(one.is_some() && one == other))
    }),
    Native::function("_name_top_level", |machine, args| {
        let [module, fork, passing] = args.exactly()?;
        let Unpacked::Module(module) = module.unpack() else {
            return Err(args.error("needs a module"));
        };
        let fork = fork.as_int().map(|it| it as u64);
        let named = machine.heap.name_top_level(module, fork, passing)?;
        machine.heap.new_list(named)
    }),
    Native::function("_note_first_contents", |machine, args| {
        let named = machine.heap.items(args.exactly::<1>()?[0])?;
        let named = Vec::from_iter(named.iter().filter_map(|it| it.as_object()));
        machine.heap.note_first_contents(&named).map(|()| Value::NONE)
    }),
    Native::function("_take_own", take_own),
    Native::function("_take_instead", |machine, args| {
        let [arrived, pairs] = args.exactly()?;
        let pairs = machine.heap.items(pairs)?.as_chunks().0.iter();
        let pairs = pairs.filter_map(|[copy, own]| Some((copy.as_object()?, own.as_object()?)));
        machine.heap.replace_in(arrived, &pairs.collect()).map(|()| Value::NONE)
    }),
    Native::function("_with_canonical_form", |machine, args| {
        select(&mut machine.heap, args, Heap::has_canonical_form)
    }),
    Native::function("_with_custom_keys", |machine, args| {
        select(&mut machine.heap, args, has_custom_keys)
    }),
    Native::function("_swap_tables", swap_tables),
];

const FRAMES_PER_FUEL: usize = 4;

impl Machine {
    /// The modules whose top levels are on the stack, the innermost first.
    fn running_top_levels(&self) -> Result<impl Iterator<Item = Value>> {
        self.heap.charge(self.frames.len() / FRAMES_PER_FUEL)?;
        let program = self.program();
        Ok(self.frames.iter().rev().filter_map(move |frame| {
            let module = program.routine(frame.routine).module;
            let linked = program.module(module);
            (linked.top_level == frame.routine && !linked.name.starts_with('<'))
                .then_some(Value::module(module))
        }))
    }

    /// Makes the value in a parcel that of the call which waited for it.
    pub(crate) fn deliver_parcel(&mut self, parcel: &Bytes) -> Result<()> {
        let (value, ids) = self.unpack_objects(parcel)?;
        let heap = &self.heap;
        let (mut modules, mut needs_more, mut has_ids) = (BTreeSet::new(), false, false);
        let run_early = self.program().global(ModuleId::PRELUDE, "_run_already");
        let run_early = run_early.and_then(|it| match heap.peek(it) {
            Some(Object::Set(names)) if !names.is_empty() => Some(names),
            _ => None,
        });
        let mut note_module = |value: Value| match value.unpack() {
            Unpacked::Module(module) => _ = modules.insert(module.0),
            Unpacked::Object(id) if run_early.is_some() && id.region() == Region::Frozen => {
                modules.extend(heap.defining_module(value).map(|it| it.0));
            }
            _ => {}
        };
        note_module(value);
        let of_routine = |routine| Value::module(heap.program().routine(routine).module);
        for &id in &ids {
            let (object, named) = (heap.get_or_tombstone(id)?, heap.named(id));
            object.for_each_value(&mut note_module);
            match object {
                Object::Function(function) => note_module(of_routine(function.routine)),
                Object::Generator(generator) => note_module(of_routine(generator.routine)),
                _ => {}
            }
            if let Some(Maker::Module(module)) = named.map(|it| it.name.maker) {
                note_module(Value::module(ModuleId(module)));
            }
            needs_more |= named.is_some() || heap.has_canonical_form(Value::object(id));
            has_ids |= named.is_some() || heap.known_identity(id).is_some();
        }
        let may_have_stale_hashes =
            has_ids && ids.iter().any(|id| has_custom_keys(heap, Value::object(*id)));
        let is_missing = |module: &ModuleId| {
            let linked = heap.program().module(*module);
            linked.origin == Origin::Program
                && !linked.name.starts_with('<')
                && (!self.has_started(*module)
                    || run_early
                        .is_some_and(|it| matches!(heap.lookup_str(it, &linked.name), Ok(Some(_)))))
        };
        let modules =
            Vec::from_iter(modules.into_iter().map(ModuleId).filter(is_missing).map(Value::module));
        if modules.is_empty() && !needs_more && !may_have_stale_hashes {
            return self.deliver(value);
        }
        let holder = self.heap.new_list(vec![value])?;
        let arrived = std::iter::once(holder).chain(ids.into_iter().map(Value::object));
        let arrived = self.heap.new_list(arrived.collect())?;
        let arguments = [arrived, self.heap.new_list(modules)?, Value::bool(may_have_stale_hashes)];
        self.enter(self.helper("_settle")?, &arguments, &[], Role::Call, Value::NONE).map(drop)
    }
}

/// `_name_object(object, module, label)`. Without a module, the name is one that no other object of the launch has.
fn name_object(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [object, module, label] = args.exactly()?;
    let Some(id) = object.as_object().filter(|_| !machine.at_top_level()) else {
        return Ok(Value::NONE);
    };
    let name = match module.unpack() {
        Unpacked::Module(module) => {
            let label = machine.heap.str(&label)?;
            machine.heap.charge_bytes(label.len())?;
            Name::new(Maker::Module(module.0), label.as_bytes(), 0)
        }
        _ => {
            machine.heap.charge(machine.frames.len() / FRAMES_PER_FUEL)?;
            let handle = machine.anchor(machine.frames[machine.innermost_boundary()]);
            let View::Bytes(handle) = machine.heap.view(&handle)? else {
                return Err(fault("a boundary has no handle"));
            };
            Name::new(Maker::Agent, handle, machine.heap.next_id())
        }
    };
    let is_data = machine.heap.class(object)?.is_none();
    machine.heap.set_name(id, Named::own(name, is_data));
    Ok(Value::NONE)
}

/// `_take_own(arrived, is_data)` puts the receiver's own objects in place of the copies that have their names:
/// either the classes and functions, or the data. Data that has a change which the receiver lacks stays, if it can as an alias.
/// It returns the originals of those aliases.
fn take_own(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [arrived, is_data] = args.exactly()?;
    let heap = &mut machine.heap;
    heap.charge(heap.items(arrived)?.len())?;
    // What an object holds usually comes later in a message, and is best compared first.
    let ids = heap.items(arrived)?.iter().rev().filter_map(|it| it.as_object());
    let copies = ids.filter_map(|id| Some((id, heap.named(id)?)));
    let is_due = |named: &Named| !named.is_own && Value::bool(named.is_data) == is_data;
    let copies = Vec::from_iter(copies.filter(|(_, named)| is_due(named)));
    let names = copies.iter().map(|(_, named)| named.name).collect();
    let own = heap.find_named(&names, &machine.stack)?;
    let mut absent = names;
    absent.retain(|name| !own.contains_key(name));
    let (mut replacements, mut verdicts) = (HashMap::default(), HashMap::default());
    // Two objects must not become one, for they may be members of one set.
    let (mut taken, mut aliases) = (HashSet::default(), Vec::new());
    for (copy, named) in copies {
        match own.get(&named.name) {
            Some(&id)
                if !taken.contains(&id)
                    && (!named.is_data
                        || heap.have_same_contents(copy, id, &mut verdicts)?
                        || heap.is_as_new_as(id, named.version)) =>
            {
                replacements.insert(copy, id);
                taken.insert(id);
            }
            Some(&id) if named.name.maker != Maker::Agent && heap.may_be_alias(copy, id)? => {
                aliases.push((copy, id));
            }
            None if named.name.maker == Maker::Agent && absent.remove(&named.name) => {
                heap.set_name(copy, Named { is_own: true, ..named });
            }
            _ => {}
        }
    }
    // The message may also hold a part of such an object, and the two must stay one.
    let has_arrived =
        HashSet::from_iter(heap.items(arrived)?.iter().filter_map(|it| it.as_object()));
    let is_part = |id: &Id| has_arrived.contains(id) && heap.named(*id).is_none();
    let parts = verdicts.into_iter().filter(|((copy, _), is_alike)| *is_alike && is_part(copy));
    replacements.extend(BTreeSet::from_iter(parts.map(|(pair, _)| pair)));
    // Replacing each with itself makes the tables that hold it forget how they had indexed it.
    replacements.extend(aliases.iter().map(|(alias, _)| (*alias, *alias)));
    let originals = aliases.iter().map(|(_, own)| Value::object(*own)).collect();
    heap.identities.get_mut().originals.extend(aliases);
    heap.replace_in(arrived, &replacements)?;
    heap.new_list(originals)
}

fn select(heap: &mut Heap, args: Args<'_>, test: fn(&Heap, Value) -> bool) -> Result<Value> {
    let arrived = heap.items(args.exactly::<1>()?[0])?;
    heap.charge(arrived.len())?;
    let selected = arrived.iter().copied().filter(|it| test(heap, *it)).collect();
    heap.new_list(selected)
}

fn has_custom_keys(heap: &Heap, value: Value) -> bool {
    use Object::{Dict, FrozenSet, Set};
    matches!(heap.peek(value), Some(Dict(it) | Set(it) | FrozenSet(it)) if it.has_custom_keys())
}

/// `_swap_tables(table, other)`, for two dicts, sets or frozensets.
fn swap_tables(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, [table, other]) = (&mut machine.heap, args.exactly()?);
    let kind = |value| heap.peek(value).filter(|_| has_custom_keys(heap, value)).map(discriminant);
    if kind(table).is_some() && kind(table) == kind(other) {
        let mut carried = Object::List(Vec::new());
        for each in [other, table, other] {
            heap.object_mut(each)?.into_iter().for_each(|it| std::mem::swap(it, &mut carried));
        }
    }
    Ok(Value::NONE)
}

impl Heap {
    /// The module of a function, of a class, or of an instance's class.
    fn defining_module(&self, value: Value) -> Option<ModuleId> {
        let class = match self.peek(value)? {
            Object::Function(it) => return Some(self.program().routine(it.routine).module),
            Object::Instance(it) => it.class,
            Object::Class(_) => value,
            _ => return None,
        };
        let name = self.class_attribute(class, "__module__").ok()??;
        self.program().module_named(self.str(&name).ok()?)
    }

    /// Replaces objects wherever those that arrived hold them, and drops from the list what is then out of reach.
    fn replace_in(&mut self, arrived: Value, replacements: &HashMap<Id, Id>) -> Result<()> {
        let all = self.items(arrived)?.to_vec();
        self.charge(all.len() + replacements.len())?;
        if replacements.is_empty() {
            return Ok(());
        }
        let mut unreached = HashSet::from_iter(all.iter().skip(1).filter_map(|it| it.as_object()));
        let mut waiting = Vec::from_iter(all.first().and_then(|it| it.as_object()));
        let replacement = |value: Value| replacements.get(&value.as_object()?).copied();
        while let Some(id) = waiting.pop() {
            let (mut parts, mut has_changed) = (0, false);
            self.get_or_tombstone(id)?.for_each_value(|part| {
                parts += 1;
                has_changed |= replacement(part).is_some();
                let part = replacement(part).or(part.as_object());
                waiting.extend(part.filter(|id| unreached.remove(id)));
            });
            self.charge(parts)?;
            if has_changed {
                let object = self.get_mut(id)?;
                object.for_each_value_mut(|it| *it = replacement(*it).map_or(*it, Value::object));
            }
        }
        self.forget_classes();
        self.list_mut(arrived)?
            .retain(|it| it.as_object().is_some_and(|it| !unreached.contains(&it)));
        Ok(())
    }

    /// Whether `==` can never tell a copy from the receiver's own object, once the two have one identity.
    fn may_be_alias(&self, copy: Id, own: Id) -> Result<bool> {
        let Object::Instance(it) = self.get(own)? else {
            return Ok(matches!(self.get(own)?, Object::Function(_)));
        };
        if self.special(Value::object(own), "__eq__")?.is_some() {
            return self.are_equal_records(copy, own);
        }
        Ok(it.payload.is_unbound() || matches!(self.peek(it.payload), Some(Object::Exception(_))))
    }

    /// Whether two objects are alike all the way down. `verdicts` has the pairs that have been judged already.
    fn have_same_contents(
        &self,
        copy: Id,
        own: Id,
        verdicts: &mut HashMap<(Id, Id), bool>,
    ) -> Result<bool> {
        let (mut waiting, mut assumed) = (vec![(copy, own)], HashSet::default());
        while let Some(pair) = waiting.pop() {
            let is_alike = match verdicts.get(&pair) {
                Some(verdict) => *verdict,
                None => !assumed.insert(pair) || self.compare_parts(pair, &mut waiting)?,
            };
            if !is_alike {
                verdicts.insert((copy, own), false);
                return Ok(false);
            }
        }
        verdicts.extend(assumed.into_iter().map(|pair| (pair, true)));
        Ok(true)
    }

    /// Whether two objects are alike, given that the pairs which this adds to `waiting` are.
    pub(crate) fn compare_parts(
        &self,
        (one, other): (Id, Id),
        waiting: &mut Vec<(Id, Id)>,
    ) -> Result<bool> {
        use Object::*;
        let objects = [self.get_or_tombstone(one)?, self.get_or_tombstone(other)?];
        self.charge_bytes(objects[0].size_bytes())?;
        let have_one_name =
            || self.named(one).map(|it| it.name) == self.named(other).map(|it| it.name);
        let is_alike = match objects {
            [Str { .. } | StrPrefix { .. }, Str { .. } | StrPrefix { .. }] => {
                return Ok(self.str(&Value::object(one))? == self.str(&Value::object(other))?);
            }
            [Moved | Class(_) | MemoryView(_), _] => false,
            [BigInt(one), BigInt(other)] => one == other,
            [Bytes(one), Bytes(other)] => one == other,
            [ByteArray(one), ByteArray(other)] => one.bytes == other.bytes,
            [SpelledFloat { text: one, .. }, SpelledFloat { text: other, .. }] => one == other,
            [Complex(one), Complex(other)] => one == other,
            [Range(one), Range(other)] => one == other,
            [DictView { part: one, .. }, DictView { part: other, .. }] => one == other,
            [Iterator(one), Iterator(other)] => {
                (one.class, one.position) == (other.class, other.position)
            }
            [Generator(one), Generator(other)] => {
                (one.routine, one.state, one.pc) == (other.routine, other.state, other.pc)
            }
            [Function(one), Function(other)] => one.routine == other.routine && have_one_name(),
            [Instance(_), Instance(_)] => have_one_name(),
            [one, other] => discriminant(one) == discriminant(other),
        };
        if !is_alike {
            return Ok(false);
        }
        let [ones, others] = objects.map(|object| {
            let mut parts = Vec::new();
            object.for_each_value(|part| parts.push(part));
            parts
        });
        self.charge(ones.len().max(others.len()))?;
        let mut differing = ones.iter().zip(&others).filter(|(one, other)| one != other);
        Ok(ones.len() == others.len()
            && differing.all(|(one, other)| {
                one.as_object().zip(other.as_object()).map(|pair| waiting.push(pair)).is_some()
            }))
    }
}
