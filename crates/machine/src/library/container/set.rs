//! Sets and frozensets.
//!
//! The order of a set of numbers depends on how it was built (see `heap/dict/slots.rs`). So each operation
//! here, and each twin in the prelude, copies, adds and removes in the same sequence as CPython's.

use super::advance::{HOLES_PER_FUEL, next_native};
use super::dict::copy_of_table;
use super::iterate::native_iterator;
use crate::bytecode::BinaryOp;
use crate::error::{Result, key_error, raise};
use crate::heap::{Dict, Heap, Object, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("set()", set),
    Native::method("set.__init__", initialize),
    Native::method("set.add", add),
    Native::method("set.clear", |machine, args| {
        machine.heap.replace_members(args.exactly::<1>()?[0], Dict::default()).map(|()| Value::NONE)
    }),
    Native::method("set.copy", copy),
    Native::method("set.difference", difference),
    Native::method("set.difference_update", difference_update),
    Native::method("set.discard", discard),
    Native::method("set.intersection", intersection),
    Native::method("set.intersection_update", intersection_update),
    Native::method("set.isdisjoint", is_disjoint),
    Native::method("set.issubset", is_subset_method),
    Native::method("set.issuperset", is_superset),
    Native::method("set.pop", pop),
    Native::method("set.remove", remove),
    Native::method("set.symmetric_difference", symmetric_difference),
    Native::method("set.symmetric_difference_update", symmetric_difference_update),
    Native::method("set.union", union),
    Native::method("set.update", update),
    Native::constructor("frozenset()", frozenset),
    Native::method("frozenset.copy", copy),
    Native::method("frozenset.difference", difference),
    Native::method("frozenset.intersection", intersection),
    Native::method("frozenset.isdisjoint", is_disjoint),
    Native::method("frozenset.issubset", is_subset_method),
    Native::method("frozenset.issuperset", is_superset),
    Native::method("frozenset.symmetric_difference", symmetric_difference),
    Native::method("frozenset.union", union),
    Native::function("_constant_frozenset", constant_frozenset),
    Native::function("_frozen", |machine, args| frozen(&mut machine.heap, args.exactly::<1>()?[0])),
    Native::function("_replace_members", |machine, args| {
        let [set, other] = sets(&machine.heap, args)?;
        let members = exact_copy(&machine.heap, other)?;
        machine.heap.replace_members(set, members).map(|()| set)
    }),
    Native::function("_drop_dummies", |machine, args| {
        let [set] = sets(&machine.heap, args)?;
        machine.heap.drop_dummies(set).map(|()| set)
    }),
    // It says whether it has already added the members.
    Native::function("_make_room", |machine, args| {
        let [set, table] = args.exactly()?;
        sets::<1>(&machine.heap, Args { positional: &[set], ..args })?;
        match is_copy(&machine.heap, set, table)? {
            true => apply(&mut machine.heap, Operation::Union, set, table).map(|()| Value::TRUE),
            false => machine.heap.make_room(set, table).map(|()| Value::FALSE),
        }
    }),
];

/// What one lookup or insertion costs.
const FUEL_PER_MEMBER: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Union,
    Intersection,
    Difference,
    SymmetricDifference,
}

impl Operation {
    fn of(op: BinaryOp) -> Option<Operation> {
        match op {
            BinaryOp::Or => Some(Operation::Union),
            BinaryOp::And => Some(Operation::Intersection),
            BinaryOp::Subtract => Some(Operation::Difference),
            BinaryOp::Xor => Some(Operation::SymmetricDifference),
            _ => None,
        }
    }

    fn symbol(self) -> Value {
        Value::name(match self {
            Operation::Union => "|",
            Operation::Intersection => "&",
            Operation::Difference => "-",
            Operation::SymmetricDifference => "^",
        })
    }
}

/// An operator on two plain sets. The result is of the left one's class. May ask.
pub fn binary(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    Operation::of(op).map(|operation| combined(machine, operation, left, right)).transpose()
}

/// The same for two sets of short strings and small integers.
#[inline(never)]
pub fn set_operation(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    let is_simple = |set| heap.dict(set).is_ok_and(Dict::has_only_simple_keys);
    let operation = Operation::of(op).filter(|_| is_simple(left) && is_simple(right))?;
    combine(heap, operation, left, right).and_then(|it| like(heap, left, it)).ok()
}

/// May delegate.
pub fn in_place(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    let (Some(operation), Some(right)) = (Operation::of(op), as_set(&machine.heap, right)?) else {
        return Ok(None);
    };
    if machine.have_custom_keys(left, right)? {
        return machine.delegate("_apply_to_set", &[operation.symbol(), left, right]);
    }
    apply(&mut machine.heap, operation, left, right)?;
    Ok(Some(left))
}

/// May ask.
pub fn contains(machine: &mut Machine, set: Value, item: Value) -> Result<bool> {
    let item = as_member(&mut machine.heap, item)?;
    Ok(machine.find_key(set, item)?.is_some())
}

pub fn is_subset(heap: &Heap, set: &Dict, other: &Dict) -> Result<bool> {
    Ok(set.len() <= other.len() && each_is(heap, set, other, true)?)
}

/// Whether every member of `set` is in `other`; or, without `inside`, whether none is.
fn each_is(heap: &Heap, set: &Dict, other: &Dict, inside: bool) -> Result<bool> {
    heap.check_keys_unchanged(set)?;
    for (position, (member, _)) in set.entries().iter().enumerate() {
        let hole_fuel = usize::from(position.is_multiple_of(HOLES_PER_FUEL));
        heap.charge(if member.is_unbound() { hole_fuel } else { FUEL_PER_MEMBER })?;
        if !member.is_unbound() && heap.find(other, *member)?.is_some() != inside {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A set is looked for as the frozenset that it equals, unless its class gives it a hash.
#[inline]
fn as_member(heap: &mut Heap, item: Value) -> Result<Value> {
    if item.as_object().is_none()
        || !matches!(heap.plain_view(&item)?, View::Set(_))
        || heap.special(item, "__hash__")?.is_some_and(|it| !it.is_none())
    {
        return Ok(item);
    }
    heap.allocate(Object::FrozenSet(copy_of_table(heap, heap.plain(item)?)?))
}

fn as_set(heap: &Heap, value: Value) -> Result<Option<Value>> {
    let plain = heap.plain(value)?;
    Ok(matches!(heap.view(&plain)?, View::Set(_) | View::FrozenSet(_)).then_some(plain))
}

/// The arguments, which must be plain sets.
fn sets<const N: usize>(heap: &Heap, args: Args<'_>) -> Result<[Value; N]> {
    let is_set = |value: &Value| matches!(heap.peek(*value), Some(Object::Set(_)));
    args.exactly()
        .ok()
        .filter(|all: &[Value; N]| all.iter().all(is_set))
        .ok_or_else(|| args.error("needs sets"))
}

fn new_set(heap: &mut Heap) -> Result<Value> {
    heap.allocate(Object::Set(Dict::default()))
}

/// Unlike CPython's copy, this one has every member in the same place.
fn exact_copy(heap: &Heap, set: Value) -> Result<Dict> {
    let set = as_set(heap, set)?.ok_or_else(|| heap.expected("a set", set))?;
    let members = heap.dict(set)?;
    heap.reserve(members.size_bytes())?;
    heap.charge_for_index(members).map(|()| members.clone())
}

fn frozen(heap: &mut Heap, set: Value) -> Result<Value> {
    heap.allocate(Object::FrozenSet(exact_copy(heap, set)?))
}

/// A new set, turned into a frozenset if the model is one.
fn like(heap: &mut Heap, model: Value, set: Value) -> Result<Value> {
    if matches!(heap.view(&model)?, View::FrozenSet(_))
        && let Some(object) = heap.object_mut(set)?
        && let Object::Set(members) = object
    {
        *object = Object::FrozenSet(std::mem::take(members));
    }
    Ok(set)
}

/// What CPython's compiler makes of the tuple of constants in a set display. It builds the set twice.
fn constant_frozenset(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let heap = &mut machine.heap;
    let (mut members, mut set) = (heap.items(args.exactly::<1>()?[0])?.to_vec(), Value::NONE);
    for _ in 0..2 {
        set = heap.allocate(Object::FrozenSet(Dict::default()))?;
        heap.charge(members.len() * FUEL_PER_MEMBER)?;
        members.iter().try_for_each(|member| heap.insert(set, *member, Value::NONE).map(drop))?;
        members = heap.dict(set)?.keys().collect();
    }
    Ok(set)
}

/// A native iterator, if iterating neither needs the program nor uses an iterator up.
fn fresh_iterator(machine: &mut Machine, iterable: Value) -> Result<Option<Value>> {
    match machine.heap.object(iterable)? {
        Some(Object::Iterator(_)) => Ok(None),
        _ => native_iterator(machine, iterable),
    }
}

/// An iterable as a plain set, if [`fresh_iterator`] allows.
fn operand(machine: &mut Machine, iterable: Value) -> Result<Option<Value>> {
    if let Some(set) = as_set(&machine.heap, iterable)? {
        return Ok(Some(set));
    }
    if let Some(Object::Iterator(_)) = machine.heap.object(iterable)? {
        return Ok(None);
    }
    let set = new_set(&mut machine.heap)?;
    Ok(add_natively(machine, set, iterable)?.is_empty().then_some(set))
}

/// A set or an exact dict, whose keys CPython reads directly.
fn as_table(heap: &Heap, value: Value) -> Result<Option<Value>> {
    if let View::Dict(_) = heap.view(&value)? { Ok(Some(value)) } else { as_set(heap, value) }
}

/// Adds an iterable's items for as long as that does not need the program. Gives the iterables that are left.
fn add_natively(machine: &mut Machine, set: Value, iterable: Value) -> Result<Vec<Value>> {
    if let Some(other) = as_table(&machine.heap, iterable)? {
        if machine.have_custom_keys(set, other)? && !is_copy(&machine.heap, set, other)? {
            return Ok(vec![other]);
        }
        return apply(&mut machine.heap, Operation::Union, set, other).map(|()| Vec::new());
    }
    let Some(iterator) = native_iterator(machine, iterable)? else { return Ok(vec![iterable]) };
    while let Some(item) = next_native(&mut machine.heap, iterator)? {
        if !machine.heap.try_insert(set, item, Value::NONE)? {
            return Ok(vec![machine.heap.new_tuple([item])?, iterator]);
        }
    }
    Ok(Vec::new())
}

/// Whether adding one table to a set comes down to copying it.
fn is_copy(heap: &Heap, set: Value, other: Value) -> Result<bool> {
    Ok(heap.dict(set)?.is_unused() && !matches!(heap.view(&other)?, View::Dict(_)))
}

fn copy_as_set(heap: &mut Heap, set: Value) -> Result<Value> {
    heap.allocate(Object::Set(copy_of_table(heap, set)?))
}

/// May ask.
fn combined(
    machine: &mut Machine,
    operation: Operation,
    left: Value,
    right: Value,
) -> Result<Value> {
    if !machine.have_custom_keys(left, right)? {
        match combine(&mut machine.heap, operation, left, right) {
            // A decimal has met an equal float.
            Err(error) if error.is_custom_key() => {}
            result => return like(&mut machine.heap, left, result?),
        }
    }
    machine.ask("_combine_sets", &[operation.symbol(), left, right])
}

/// A new set, from two tables without custom keys. The right one is a dict only for a difference.
fn combine(heap: &mut Heap, operation: Operation, left: Value, right: Value) -> Result<Value> {
    let sizes = (heap.dict(left)?.len(), heap.dict(right)?.len());
    let (copied, applied) = match operation {
        Operation::Union | Operation::Intersection if left == right => {
            return copy_as_set(heap, left);
        }
        // In time proportional to the smaller set, whose `1` or `1.0` is the one kept.
        Operation::Intersection if sizes.0 < sizes.1 => return filtered(heap, left, right, true),
        Operation::Intersection => return filtered(heap, right, left, true),
        Operation::Difference if sizes.0 / 4 <= sizes.1 => {
            return filtered(heap, left, right, false);
        }
        Operation::Union | Operation::Difference => (left, right),
        Operation::SymmetricDifference => (right, left),
    };
    let result = copy_as_set(heap, copied)?;
    apply(heap, operation, result, applied).map(|()| result)
}

/// A new set of the members of `source` that are in `other`; or, without `inside`, that are not.
fn filtered(heap: &mut Heap, source: Value, other: Value, inside: bool) -> Result<Value> {
    let (members, other) = (heap.dict(source)?, heap.dict(other)?);
    charge_for_walking(heap, members)?;
    let mut kept = Vec::new();
    for position in members.positions() {
        if heap.find(other, members.entries()[position].0)?.is_some() == inside {
            kept.push(position);
        }
    }
    if kept.is_empty() || !heap.starts_slots(members, kept[0])? {
        return heap.allocate(Object::Set(members.select(kept.iter().copied())));
    }
    let kept: Vec<_> = kept.iter().map(|position| members.entries()[*position].0).collect();
    let result = new_set(heap)?;
    kept.into_iter().try_for_each(|member| heap.insert(result, member, Value::NONE).map(drop))?;
    Ok(result)
}

fn charge_for_walking(heap: &Heap, table: &Dict) -> Result<()> {
    heap.charge(table.len() * FUEL_PER_MEMBER + table.entries().len() / HOLES_PER_FUEL)?;
    heap.check_keys_unchanged(table)
}

/// Moves the members of a new set into another.
fn take_members(heap: &mut Heap, target: Value, new: Value) -> Result<()> {
    let members = std::mem::take(heap.dict_mut(new)?);
    heap.replace_members(target, members)
}

/// Changes a set by a table. Neither has custom keys, unless this [`is_copy`].
fn apply(heap: &mut Heap, operation: Operation, target: Value, other: Value) -> Result<()> {
    match operation {
        Operation::Intersection => {
            let common = combine(heap, operation, target, other)?;
            return take_members(heap, target, common);
        }
        Operation::Union if target == other => return Ok(()),
        _ if target == other => return heap.replace_members(target, Dict::default()),
        Operation::Union if is_copy(heap, target, other)? => {
            return heap.replace_members(target, copy_of_table(heap, other)?);
        }
        Operation::Union => heap.make_room(target, other)?,
        _ => {}
    }
    let (mut walked, is_difference) = (other, operation == Operation::Difference);
    if is_difference && heap.dict(other)?.len() / 8 > heap.dict(target)?.len() {
        walked = target;
    }
    charge_for_walking(heap, heap.dict(walked)?)?;
    for member in heap.dict(walked)?.keys().collect::<Vec<_>>() {
        if walked == target && heap.find(heap.dict(other)?, member)?.is_none() {
            continue;
        }
        let was_removed = operation != Operation::Union && heap.remove(target, member)?.is_some();
        if !is_difference && !was_removed {
            heap.insert(target, member, Value::NONE)?;
        }
    }
    if is_difference { heap.drop_dummies(target) } else { Ok(()) }
}

/// A new set of an iterable's items that are in a set, unless that needs the program.
fn common_items(machine: &mut Machine, set: Value, iterable: Value) -> Result<Option<Value>> {
    let Some(iterator) = fresh_iterator(machine, iterable)? else { return Ok(None) };
    let heap = &mut machine.heap;
    let common = new_set(heap)?;
    while let Some(item) = next_native(heap, iterator)? {
        match heap.find(heap.dict(set)?, item) {
            Err(error) if error.is_custom_key() => return Ok(None),
            Ok(None) => continue,
            found => found.and_then(|_| heap.insert(common, item, Value::NONE))?,
        };
        if heap.dict(common)?.len() >= heap.dict(set)?.len() {
            break;
        }
    }
    Ok(Some(common))
}

/// Applies an operation with one iterable. Gives the iterables that are left for the prelude.
fn apply_natively(
    machine: &mut Machine,
    operation: Operation,
    target: Value,
    other: Value,
) -> Result<Vec<Value>> {
    let table = match operation {
        Operation::Union => return add_natively(machine, target, other),
        Operation::Intersection if as_set(&machine.heap, other)?.is_none() => {
            let Some(common) = common_items(machine, target, other)? else {
                return Ok(vec![other]);
            };
            return take_members(&mut machine.heap, target, common).map(|()| Vec::new());
        }
        _ => as_table(&machine.heap, other)?
            .map_or_else(|| operand(machine, other), |it| Ok(Some(it)))?,
    };
    match table {
        Some(table) if !machine.have_custom_keys(target, table)? => {
            apply(&mut machine.heap, operation, target, table).map(|()| Vec::new())
        }
        _ => Ok(vec![other]),
    }
}

/// Applies an operation with each iterable in turn. Gives `None` if there is no model, and otherwise the
/// target, which must be new, in the model's class. May delegate.
fn apply_all(
    machine: &mut Machine,
    operation: Operation,
    target: Value,
    others: &[Value],
    model: Option<Value>,
) -> Result<Value> {
    for (done, other) in others.iter().enumerate() {
        let mut left_over = apply_natively(machine, operation, target, *other)?;
        if !left_over.is_empty() {
            left_over.extend(&others[done + 1..]);
            let rest = machine.heap.new_tuple(left_over)?;
            let model = model.unwrap_or(Value::NONE);
            return machine
                .delegate("_apply_all_to_set", &[operation.symbol(), target, rest, model]);
        }
    }
    model.map_or(Ok(Value::NONE), |model| like(&mut machine.heap, model, target))
}

fn receiver_and_others(args: Args<'_>, operation: Operation) -> Result<(Value, &[Value])> {
    match args.any_number()? {
        [set, others @ ..] if operation != Operation::SymmetricDifference || others.len() == 1 => {
            Ok((*set, others))
        }
        _ => Err(args.error("got the wrong number of arguments")),
    }
}

fn updating_method(machine: &mut Machine, args: Args<'_>, operation: Operation) -> Result<Value> {
    let (set, others) = receiver_and_others(args, operation)?;
    apply_all(machine, operation, set, others, None)
}

fn copying_method(machine: &mut Machine, args: Args<'_>, operation: Operation) -> Result<Value> {
    let (set, others) = receiver_and_others(args, operation)?;
    let first = match (operation, others.first()) {
        (Operation::Union, _) | (_, None) => None,
        (Operation::Difference, Some(first)) => as_table(&machine.heap, *first)?,
        (Operation::Intersection, Some(first)) => as_set(&machine.heap, *first)?,
        (Operation::SymmetricDifference, Some(first)) => {
            let result = machine.ask("_set_of_any", &[*first])?;
            return apply_all(machine, operation, result, &[set], Some(set));
        }
    };
    let (result, others) = match first {
        Some(first) if machine.have_custom_keys(set, first)? => {
            let others = machine.heap.new_tuple(others)?;
            return machine.delegate("_combine_all_sets", &[operation.symbol(), set, others]);
        }
        Some(first) => (combine(&mut machine.heap, operation, set, first)?, &others[1..]),
        None if operation == Operation::Intersection && !others.is_empty() => {
            match common_items(machine, set, others[0])? {
                Some(common) => (common, &others[1..]),
                None => (copy_as_set(&mut machine.heap, set)?, others),
            }
        }
        None => (copy_as_set(&mut machine.heap, set)?, others),
    };
    let is_needed = |other: &Value| operation != Operation::Union || *other != set;
    let others: Vec<_> = others.iter().copied().filter(is_needed).collect();
    apply_all(machine, operation, result, &others, Some(set))
}

fn union(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    copying_method(machine, args, Operation::Union)
}

fn intersection(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    copying_method(machine, args, Operation::Intersection)
}

fn difference(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    copying_method(machine, args, Operation::Difference)
}

fn symmetric_difference(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    copying_method(machine, args, Operation::SymmetricDifference)
}

fn update(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    updating_method(machine, args, Operation::Union)
}

fn intersection_update(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    if let [set, others @ ..] = args.any_number()?
        && others.len() > 1
    {
        let others = machine.heap.new_tuple(others)?;
        return machine.delegate("_intersect_with_all", &[*set, others]);
    }
    updating_method(machine, args, Operation::Intersection)
}

fn difference_update(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    updating_method(machine, args, Operation::Difference)
}

fn symmetric_difference_update(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    updating_method(machine, args, Operation::SymmetricDifference)
}

fn set(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], [iterable]) = args.bind([], [""])?;
    let set = new_set(&mut machine.heap)?;
    let Some(iterable) = iterable else { return Ok(set) };
    match add_natively(machine, set, iterable)?[..] {
        [] => Ok(set),
        [all] if as_table(&machine.heap, all)?.is_none() => machine.delegate("_set_of", &[all]),
        ref left_over => {
            let rest = machine.heap.new_tuple(left_over)?;
            machine.delegate("_apply_all_to_set", &[Operation::Union.symbol(), set, rest, set])
        }
    }
}

fn frozenset(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], [iterable]) = args.bind([], [""])?;
    if let Some(same) = iterable
        && matches!(machine.heap.view(&same)?, View::FrozenSet(_))
    {
        return Ok(same);
    }
    let model = machine.heap.allocate(Object::FrozenSet(Dict::default()))?;
    let set = new_set(&mut machine.heap)?;
    apply_all(machine, Operation::Union, set, iterable.as_slice(), Some(model))
}

fn initialize(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([set], [iterable]) = args.bind([""], [""])?;
    machine.heap.replace_members(set, Dict::default())?;
    apply_all(machine, Operation::Union, set, iterable.as_slice(), None)
}

fn add(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set, item] = args.exactly()?;
    machine.insert_key(set, item, Value::NONE)?;
    Ok(Value::NONE)
}

fn copy(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set] = args.exactly()?;
    match machine.heap.view(&set)? {
        View::FrozenSet(_) => Ok(set),
        _ => copy_as_set(&mut machine.heap, set),
    }
}

fn discard(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set, item] = args.exactly()?;
    let member = as_member(&mut machine.heap, item)?;
    machine.remove_key(set, member)?;
    Ok(Value::NONE)
}

fn remove(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set, item] = args.exactly()?;
    let member = as_member(&mut machine.heap, item)?;
    machine.remove_key(set, member)?.map(|_| Value::NONE).ok_or_else(|| key_error(item))
}

/// Takes the oldest member, or in a slotted set the next one from where the last was taken.
fn pop(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set] = args.exactly()?;
    let members = machine.heap.dict(set)?;
    if members.is_empty() {
        return Err(raise(Type::KeyError, "pop from an empty set"));
    }
    let entries = members.entries();
    let start = (members.start() + members.finger() as usize) % entries.len();
    let positions = (start..entries.len()).chain(0..start);
    let skipped = positions.take_while(|position| entries[*position].0.is_unbound()).count();
    machine.heap.charge(skipped / HOLES_PER_FUEL)?;
    let position = (start + skipped) % entries.len();
    let member = entries[position].0;
    machine.heap.remove_at(set, position)?;
    machine.heap.dict_mut(set)?.set_finger(position as u32 + 1);
    Ok(member)
}

fn is_disjoint(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set, other] = args.exactly()?;
    let heap = &machine.heap;
    let has_own_order = heap.special(other, "__iter__")?.is_some();
    let Some(other) = as_set(heap, other)?.filter(|it| !has_own_order || *it == set) else {
        return machine.delegate("_is_disjoint", &[set, other]);
    };
    if machine.have_custom_keys(set, other)? {
        return machine.delegate("_are_disjoint_sets", &[set, other]);
    }
    let (set, other) = (heap.dict(set)?, heap.dict(other)?);
    let (smaller, larger) = if set.len() < other.len() { (set, other) } else { (other, set) };
    each_is(heap, smaller, larger, false).map(Value::bool)
}

fn is_subset_method(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set, iterable] = args.exactly()?;
    let other = match operand(machine, iterable)? {
        Some(other) => other,
        None => machine.ask("_set_of", &[iterable])?,
    };
    is_subset_of(machine, set, other)
}

/// May ask.
fn is_subset_of(machine: &mut Machine, set: Value, other: Value) -> Result<Value> {
    if machine.have_custom_keys(set, other)? {
        return machine.ask("_compare_as_sets", &[Value::name("<="), set, other]);
    }
    let heap = &machine.heap;
    is_subset(heap, heap.dict(set)?, heap.dict(other)?).map(Value::bool)
}

fn is_superset(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set, other] = args.exactly()?;
    match as_set(&machine.heap, other)? {
        Some(other) => is_subset_of(machine, other, set),
        None => machine.delegate("_set_is_superset", &[set, other]),
    }
}
