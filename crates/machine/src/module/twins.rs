//! Twins: how an agent avoids carrying the large tables of a late module.
//!
//! A late module's top level must run in the agent, for it may read the agent's state. But it usually makes the
//! same data there as it did in the build's rehearsal. So the program ships that data, frozen. When the top level
//! ends, the agent takes a frozen *twin* in place of each string, container, decimal or date that has one. A twin has
//! exactly the same contents, stands for only one object, and is copied on write, so the program cannot tell.

use std::mem::{Discriminant, discriminant};

use foldhash::{HashMap, HashSet};
use num_bigint::BigInt;

use super::ModuleError;
use crate::error::Result;
use crate::heap::{Dict, Fuel, Heap, Id, Object, Region};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::value::{Unpacked, Value};

pub const NATIVES: &[Native] = &[Native::function("_take_twins", take_twins)];

/// Less data than this is no burden to an agent.
const TWINS_BYTES_MIN: usize = 256 << 10;

/// The library's classes whose instances count as plain data, each with its module.
const CLASSES: [(&str, &str); 4] = [
    ("_pydecimal", "Decimal"),
    ("datetime", "date"),
    ("datetime", "datetime"),
    ("datetime", "timedelta"),
];

/// The plain data that one module made in a rehearsal, with each object after its parts. These name each other by
/// their positions, as restored objects do. The first positions stand for the [`CLASSES`].
pub struct Twins {
    module: String,
    objects: Vec<Object>,
}

/// All that there is to know of a plain object.
#[derive(PartialEq, Eq, Hash)]
enum Contents<'a> {
    Str(&'a str),
    Bytes(&'a [u8]),
    BigInt(&'a BigInt),
    Parts(Discriminant<Object>, Vec<Value>),
}

impl Machine {
    /// The data of those late modules that have made much in this rehearsal.
    pub fn twins(
        &mut self,
        is_late: impl Fn(&str) -> bool,
    ) -> std::result::Result<Vec<Twins>, ModuleError> {
        self.heap.fuel = Fuel::new(u64::MAX);
        let (heap, program) = (&self.heap, self.program());
        let modules = self.unbuilt_in_order().into_iter().map(ModuleId);
        let (late, early): (Vec<_>, Vec<_>) =
            modules.partition(|it| is_late(&program.module(*it).name));
        let (mut seen, mut all) = (HashSet::default(), Vec::new());
        // What the other modules hold is frozen anyway. A late class may have become known to them, though.
        let is_data = |id: Id| !matches!(heap.get(id), Ok(Object::Class(_) | Object::Function(_)));
        for module in early {
            heap.parts_first(heap.held_by(module), &mut seen, |id| is_local(id) && is_data(id))?;
        }
        let is_of_the_prelude = |object: &Object| matches!(object, Object::Instance(it) if !it.class.as_object().is_some_and(is_local));
        for module in late {
            let classes = self.classes_of_twins().into_iter().enumerate();
            let classes = classes.filter_map(|(at, it)| Some((it.as_object()?, Id::restored(at))));
            let (mut objects, mut positions) = (Vec::new(), HashMap::from_iter(classes));
            for id in heap.parts_first(heap.held_by(module), &mut seen, is_local)? {
                let mut twin = match heap.contents(id, &positions)? {
                    None => continue,
                    Some(_) if is_of_the_prelude(heap.get(id)?) => continue,
                    Some(Contents::Str(text)) => {
                        Object::Str { text: text.into(), chars: text.chars().count() }
                    }
                    Some(_) => heap.get(id)?.clone(),
                };
                twin.for_each_value_mut(|it| *it = replaced(*it, &positions));
                positions.insert(id, Id::restored(CLASSES.len() + objects.len()));
                objects.push(twin);
            }
            if objects.iter().map(Object::size_bytes).sum::<usize>() >= TWINS_BYTES_MIN {
                all.push(Twins { module: program.module(module).name.clone(), objects });
            }
        }
        Ok(all)
    }

    /// Each is `None` unless its module has been imported.
    fn classes_of_twins(&self) -> [Value; CLASSES.len()] {
        CLASSES.map(|(module, name)| {
            let module = self.program().module_named(module);
            module.and_then(|it| self.global_by_name(it, name).ok()?).unwrap_or(Value::NONE)
        })
    }

    /// Gives the agent an object of its own again in place of a twin, so that it can move. It is `None` for any other object.
    pub(crate) fn thaw_twin(&mut self, twin: Id) -> Result<Option<Id>> {
        let (tables, mut later) = (self.helper("_twins")?, Vec::new());
        for (_, twins) in self.heap.dict(tables)?.entries() {
            let twins = self.heap.items(*twins).unwrap_or_default();
            self.heap.charge_bytes(twins.len())?;
            later.extend(twins.iter().filter_map(|it| it.as_object()).skip_while(|it| *it != twin));
        }
        // Its holders come after it. A tuple cannot be changed, so it is replaced too.
        let (heap, mut thawed, mut holders) = (&mut self.heap, HashMap::default(), Vec::new());
        for id in later {
            let (object, mut holds_one) = (heap.get_or_tombstone(id)?, false);
            heap.charge_bytes(object.size_bytes())?;
            object.for_each_part(|it| holds_one |= replaced(it, &thawed) != it);
            if id == twin || holds_one && matches!(object, Object::Tuple(_)) {
                let (own, identity) = (object.clone(), heap.identity(id));
                let Some(own) = heap.allocate(own)?.as_object() else { continue };
                heap.identities.get_mut().of_objects.insert(own, identity);
                thawed.insert(id, own);
                holders.push(own);
            } else if holds_one {
                holders.push(id);
            }
        }
        let Some(&own) = thawed.get(&twin) else { return Ok(None) };
        for id in holders {
            heap.get_mut(id)?.for_each_value_mut(|it| *it = replaced(*it, &thawed));
        }
        replace_everywhere(self, &thawed).map(|()| Some(own))
    }

    /// Adds them to the program that is being built. It must have the rehearsal's modules, in the same order.
    pub fn add_twins(
        &mut self,
        Twins { module, objects }: Twins,
    ) -> std::result::Result<(), ModuleError> {
        self.heap.fuel = Fuel::new(u64::MAX);
        self.heap.raise_limit(2 * objects.iter().map(Object::size_bytes).sum::<usize>());
        let mut twins = self.classes_of_twins().to_vec();
        for mut object in objects {
            object.for_each_value_mut(|it| {
                *it = it.as_object().filter(|id| is_local(*id)).map_or(*it, |id| twins[id.index()]);
            });
            if matches!(&object, Object::Instance(it) if it.class.is_none()) {
                return Ok(());
            }
            twins.push(self.heap.allocate(object)?);
        }
        let (module, twins) =
            (self.heap.new_str(module)?, self.heap.new_tuple(&twins[CLASSES.len()..])?);
        self.heap.insert(self.helper("_twins")?, module, twins)?;
        Ok(())
    }
}

/// `_take_twins(module, twins, named)`. An instance that has a twin needs no name, and leaves the list `named`.
fn take_twins(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (heap, [module, twins, named]) = (&mut machine.heap, args.exactly()?);
    let Unpacked::Module(module) = module.unpack() else {
        return Err(args.error("needs a module"));
    };
    let taken = heap.match_twins(module, twins)?;
    heap.list_mut(named)?.retain(|it| replaced(*it, &taken) == *it);
    heap.identities.get_mut().names.retain(|id, _| !taken.contains_key(id));
    replace_everywhere(machine, &taken).map(|()| Value::NONE)
}

fn replace_everywhere(machine: &mut Machine, taken: &HashMap<Id, Id>) -> Result<()> {
    let heap = &mut machine.heap;
    let changes = heap.changes().into_iter().map(|(_, value)| value);
    let roots = machine.stack.iter().copied().chain(changes).filter_map(Value::as_object);
    let is_kept = |id: Id| is_local(id) && !taken.contains_key(&id);
    for id in heap.parts_first(roots.filter(|id| is_kept(*id)), &mut HashSet::default(), is_kept)? {
        let mut holds_one = false;
        heap.get_or_tombstone(id)?.for_each_part(|it| holds_one |= replaced(it, taken) != it);
        if holds_one {
            heap.get_mut(id)?.for_each_value_mut(|it| *it = replaced(*it, taken));
        }
    }
    for slot in 0..heap.program().global_names.len() as u32 {
        let twin = replaced(heap.global(slot), taken);
        if twin != heap.global(slot) {
            *heap.global_mut(slot)? = twin;
        }
    }
    machine.stack.iter_mut().for_each(|it| *it = replaced(*it, taken));
    heap.forget_classes();
    heap.forget_paths();
    Ok(())
}

fn is_local(id: Id) -> bool {
    id.region() != Region::Frozen
}

fn replaced(value: Value, replacements: &HashMap<Id, Id>) -> Value {
    value.as_object().and_then(|id| replacements.get(&id)).map_or(value, |id| Value::object(*id))
}

impl Heap {
    /// The objects in a module's globals that are not frozen.
    fn held_by(&self, module: ModuleId) -> impl DoubleEndedIterator<Item = Id> {
        let slots = self.program().module(module).slots.clone();
        slots.filter_map(|slot| self.global(slot).as_object().filter(|id| is_local(*id)))
    }

    /// The twin of each object that a module's globals reach, if it has one.
    fn match_twins(&self, module: ModuleId, twins: Value) -> Result<HashMap<Id, Id>> {
        let mut objects =
            self.parts_first(self.held_by(module), &mut HashSet::default(), is_local)?;
        // An id and a mark belong to an address.
        objects
            .retain(|id| self.known_identity(*id).is_none() && !self.marked_to_move.contains(id));
        let (proposed, mut taken) = (self.propose_twins(&objects, twins)?, HashMap::default());
        // Equal objects may still differ in which of their parts they share.
        for (id, twin) in objects.into_iter().filter_map(|id| Some((id, *proposed.get(&id)?))) {
            if self.contents(id, &taken)? == self.contents(twin, &taken)? {
                taken.insert(id, twin);
            }
        }
        Ok(taken)
    }

    /// Gives each object, if it can, a twin of its own that equals it. Each must come after its parts.
    fn propose_twins(&self, objects: &[Id], twins: Value) -> Result<HashMap<Id, Id>> {
        // The first twin of those that are equal stands for them all.
        let (mut by_contents, mut firsts) = (HashMap::default(), HashMap::default());
        let mut equals = HashMap::<Id, Vec<Id>>::default();
        for twin in self.items(twins)?.iter().filter_map(|it| it.as_object()) {
            let Some(contents) = self.contents(twin, &firsts)? else { continue };
            let first = *by_contents.entry(contents).or_insert(twin);
            firsts.insert(twin, first);
            equals.entry(first).or_default().push(twin);
        }
        for &id in objects {
            let first = self.contents(id, &firsts)?.and_then(|it| by_contents.get(&it));
            firsts.extend(first.map(|first| (id, *first)));
        }
        // A holder chooses first, and its parts get the parts of its twin.
        let (mut proposed, mut used) = (HashMap::default(), HashSet::default());
        for &id in objects.iter().rev().filter(|id| firsts.contains_key(*id)) {
            let Some(equals) = equals.get_mut(&firsts[&id]) else { continue };
            let unused = || std::iter::from_fn(|| equals.pop()).find(|twin| used.insert(*twin));
            let Some(twin) = proposed.get(&id).copied().or_else(unused) else { continue };
            proposed.insert(id, twin);
            let (mut ours, mut theirs) = (Vec::new(), Vec::new());
            self.get(id)?.for_each_part(|part| ours.extend(part.as_object()));
            self.get(twin)?.for_each_part(|part| theirs.extend(part.as_object()));
            for (part, twin) in ours.into_iter().zip(theirs) {
                if is_local(part) && !proposed.contains_key(&part) && used.insert(twin) {
                    proposed.insert(part, twin);
                }
            }
        }
        Ok(proposed)
    }

    /// The contents of a plain object, with its parts replaced. It is `None` if a part is neither frozen nor replaced.
    fn contents(&self, id: Id, replacements: &HashMap<Id, Id>) -> Result<Option<Contents<'_>>> {
        let object = self.get_or_tombstone(id)?;
        self.charge(1)?;
        self.charge_bytes(object.size_bytes())?;
        let of_table = |table: &Dict| {
            let finger = table.slots().map_or(Value::NONE, |it| Value::int(it.finger.into()));
            table.entries().iter().flat_map(|(key, value)| [*key, *value]).chain([finger]).collect()
        };
        let mut parts: Vec<Value> = match object {
            Object::Str { text, .. } => return Ok(Some(Contents::Str(text))),
            Object::StrPrefix { buffer, bytes, .. } => match self.get(*buffer)? {
                Object::Str { text, .. } => return Ok(text.get(..*bytes).map(Contents::Str)),
                _ => return Ok(None),
            },
            Object::Bytes(bytes) => return Ok(Some(Contents::Bytes(bytes))),
            Object::BigInt(number) => return Ok(Some(Contents::BigInt(number))),
            Object::List(items) => items.clone(),
            Object::Tuple(items) => items.to_vec(),
            Object::Instance(it) if it.payload.is_unbound() => {
                vec![it.class, it.attributes, it.payload]
            }
            Object::Dict(it) | Object::Set(it) | Object::FrozenSet(it)
                if it.snapshots().is_empty() =>
            {
                of_table(it)
            }
            _ => return Ok(None),
        };
        let is_known = |id: Id| !is_local(id) || replacements.contains_key(&id);
        if !parts.iter().filter_map(|it| it.as_object()).all(is_known) {
            return Ok(None);
        }
        parts.iter_mut().for_each(|it| *it = replaced(*it, replacements));
        Ok(Some(Contents::Parts(discriminant(object), parts)))
    }
}
