//! Sets and frozensets, which iterate in insertion order.
//!
//! The result of an operation has the left operand's members in their order, then the right's. Each
//! operation is written once, to change a table in place; a new set starts as a copy.

use super::advance::next_native;
use super::dict::{clear, copy_of_table};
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
    Native::method("set.clear", clear),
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

    /// The prelude function that applies it in place, with any iterables.
    fn twin(self) -> &'static str {
        match self {
            Operation::Union => "_set_update",
            Operation::Intersection => "_set_intersection_update",
            Operation::Difference => "_set_difference_update",
            Operation::SymmetricDifference => "_set_symmetric_difference_update",
        }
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
    for (member, _) in set.entries() {
        heap.charge(FUEL_PER_MEMBER)?;
        if !member.is_unbound() && heap.find(other, *member)?.is_some() != inside {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A set is looked for as the frozenset that it equals.
#[inline]
fn as_member(heap: &mut Heap, item: Value) -> Result<Value> {
    if item.as_object().is_none() || !matches!(heap.plain_view(&item)?, View::Set(_)) {
        return Ok(item);
    }
    heap.allocate(Object::FrozenSet(copy_of_table(heap, heap.plain(item)?)?))
}

fn as_set(heap: &Heap, value: Value) -> Result<Option<Value>> {
    let plain = heap.plain(value)?;
    Ok(matches!(heap.view(&plain)?, View::Set(_) | View::FrozenSet(_)).then_some(plain))
}

/// An iterable as a plain set, if that neither needs the program nor uses an iterator up.
fn operand(machine: &mut Machine, iterable: Value) -> Result<Option<Value>> {
    if let Some(set) = as_set(&machine.heap, iterable)? {
        return Ok(Some(set));
    }
    if let Some(Object::Iterator(_)) = machine.heap.object(iterable)? {
        return Ok(None);
    }
    let set = machine.heap.allocate(Object::Set(Dict::default()))?;
    Ok(add_natively(machine, set, iterable)?.is_empty().then_some(set))
}

/// Adds an iterable's items for as long as that does not need the program. Gives the iterables that are left.
fn add_natively(machine: &mut Machine, set: Value, iterable: Value) -> Result<Vec<Value>> {
    if let Some(other) = as_set(&machine.heap, iterable)? {
        if !machine.have_custom_keys(set, other)? {
            apply(&mut machine.heap, Operation::Union, set, other)?;
        } else if machine.heap.dict(set)?.is_empty() {
            let copy = copy_of_table(&machine.heap, other)?;
            machine.heap.grow(copy.size_bytes())?;
            *machine.heap.dict_mut(set)? = copy;
        } else {
            return Ok(vec![other]);
        }
        return Ok(Vec::new());
    }
    let Some(iterator) = native_iterator(machine, iterable)? else { return Ok(vec![iterable]) };
    while let Some(item) = next_native(&mut machine.heap, iterator)? {
        if !machine.heap.try_insert(set, item, Value::NONE)? {
            return Ok(vec![machine.heap.new_tuple([item])?, iterator]);
        }
    }
    Ok(Vec::new())
}

fn new_like(heap: &mut Heap, model: Value, members: Dict) -> Result<Value> {
    match heap.view(&model)? {
        View::FrozenSet(_) => heap.allocate(Object::FrozenSet(members)),
        _ => heap.allocate(Object::Set(members)),
    }
}

/// May ask.
fn combined(
    machine: &mut Machine,
    operation: Operation,
    left: Value,
    right: Value,
) -> Result<Value> {
    if machine.have_custom_keys(left, right)? {
        return machine.ask("_combine_sets", &[operation.symbol(), left, right]);
    }
    let heap = &mut machine.heap;
    let members = match operation {
        Operation::Intersection => common_members(heap, left, right)?,
        Operation::Difference => members_outside(heap, left, right)?,
        Operation::Union | Operation::SymmetricDifference => {
            let result = new_like(heap, left, copy_of_table(heap, left)?)?;
            return apply(heap, operation, result, right).map(|()| result);
        }
    };
    new_like(heap, left, members)
}

fn apply(heap: &mut Heap, operation: Operation, target: Value, other: Value) -> Result<()> {
    if operation == Operation::Intersection {
        *heap.dict_mut(target)? = common_members(heap, target, other)?;
        return Ok(());
    }
    // A copy, because the two may be the same set.
    let members = heap.dict(other)?;
    heap.charge(members.entries().len() * FUEL_PER_MEMBER)?;
    heap.check_keys_unchanged(members)?;
    for member in members.keys().collect::<Vec<_>>() {
        let was_removed = operation != Operation::Union && heap.remove(target, member)?.is_some();
        if operation != Operation::Difference && !was_removed {
            heap.insert(target, member, Value::NONE)?;
        }
    }
    Ok(())
}

/// In time proportional to the smaller set, whose `1` or `1.0` is the one kept, as in CPython.
fn common_members(heap: &Heap, left: Value, right: Value) -> Result<Dict> {
    let (left, right) = (heap.dict(left)?, heap.dict(right)?);
    let walks_left = left.len() < right.len();
    let (smaller, larger) = if walks_left { (left, right) } else { (right, left) };
    heap.charge(smaller.entries().len() * FUEL_PER_MEMBER)?;
    heap.check_keys_unchanged(smaller)?;
    let mut common = Vec::new();
    for own in smaller.positions() {
        if let Some(position) = heap.find(larger, smaller.entries()[own].0)? {
            common.push((position, own));
        }
    }
    if !walks_left {
        common.sort_unstable();
    }
    Ok(smaller.select(common.iter().map(|(_, own)| *own)))
}

fn members_outside(heap: &Heap, left: Value, right: Value) -> Result<Dict> {
    let (left, right) = (heap.dict(left)?, heap.dict(right)?);
    heap.charge(left.entries().len() * FUEL_PER_MEMBER)?;
    heap.check_keys_unchanged(left)?;
    let mut outside = Vec::new();
    for position in left.positions() {
        if heap.find(right, left.entries()[position].0)?.is_none() {
            outside.push(position);
        }
    }
    Ok(left.select(outside.iter().copied()))
}

/// Applies an operation with each iterable in turn, and gives `result`. May delegate.
fn apply_all(
    machine: &mut Machine,
    operation: Operation,
    target: Value,
    others: &[Value],
    result: Value,
) -> Result<Value> {
    for (done, other) in others.iter().enumerate() {
        let mut left_over = if operation == Operation::Union {
            add_natively(machine, target, *other)?
        } else if let Some(other) = operand(machine, *other)?
            && !machine.have_custom_keys(target, other)?
        {
            apply(&mut machine.heap, operation, target, other).map(|()| Vec::new())?
        } else {
            vec![*other]
        };
        if !left_over.is_empty() {
            left_over.extend(&others[done + 1..]);
            let rest = machine.heap.new_tuple(left_over)?;
            return machine.delegate(operation.twin(), &[target, rest, result]);
        }
    }
    Ok(result)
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
    apply_all(machine, operation, set, others, Value::NONE)
}

fn copying_method(machine: &mut Machine, args: Args<'_>, operation: Operation) -> Result<Value> {
    let (set, others) = receiver_and_others(args, operation)?;
    let heap = &mut machine.heap;
    if let [other] = others
        && let Some(other) = as_set(heap, *other)?
    {
        return combined(machine, operation, set, other);
    }
    if let View::Set(_) = heap.view(&set)? {
        let result = heap.allocate(Object::Set(copy_of_table(heap, set)?))?;
        return apply_all(machine, operation, result, others, result);
    }
    // The twins change their target, which a frozenset does not allow.
    let name = heap.new_str(args.name.trim_start_matches("frozenset."))?;
    let others = heap.new_tuple(others)?;
    machine.delegate("_frozenset_method", &[name, set, others])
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
    let set = machine.heap.allocate(Object::Set(Dict::default()))?;
    let Some(iterable) = iterable else { return Ok(set) };
    match add_natively(machine, set, iterable)?[..] {
        [] => Ok(set),
        [all] => machine.delegate("_set_of", &[all]),
        ref left_over => {
            let rest = machine.heap.new_tuple(left_over)?;
            machine.delegate("_set_update", &[set, rest, set])
        }
    }
}

fn frozenset(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([], [iterable]) = args.bind([], [""])?;
    let set = machine.heap.allocate(Object::FrozenSet(Dict::default()))?;
    let left_over = match iterable {
        Some(same) if matches!(machine.heap.view(&same)?, View::FrozenSet(_)) => return Ok(same),
        Some(iterable) => add_natively(machine, set, iterable)?,
        None => Vec::new(),
    };
    if left_over.is_empty() {
        return Ok(set);
    }
    let members = machine.heap.allocate(Object::Set(copy_of_table(&machine.heap, set)?))?;
    let rest = machine.heap.new_tuple(left_over)?;
    machine.delegate("_frozenset_update", &[members, rest])
}

fn initialize(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([set], [iterable]) = args.bind([""], [""])?;
    *machine.heap.dict_mut(set)? = Dict::default();
    apply_all(machine, Operation::Union, set, iterable.as_slice(), Value::NONE)
}

fn add(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set, item] = args.exactly()?;
    machine.insert_key(set, item, Value::NONE)?;
    Ok(Value::NONE)
}

fn copy(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set] = args.exactly()?;
    let members = copy_of_table(&machine.heap, set)?;
    new_like(&mut machine.heap, set, members)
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

/// Takes the oldest member. That leaves a run of holes at the front, so the first of them notes
/// how long the run is, which keeps emptying a set linear. The note is only a hint: an image may
/// drop it, so skipping is free of charge.
fn pop(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set] = args.exactly()?;
    let entries = machine.heap.dict(set)?.entries();
    let hint = entries.first().filter(|(key, _)| key.is_unbound()).and_then(|hole| hole.1.as_int());
    let mut candidates = hint.unwrap_or(0) as usize..entries.len();
    let Some(position) = candidates.find(|position| !entries[*position].0.is_unbound()) else {
        return Err(raise(Type::KeyError, "pop from an empty set"));
    };
    let member = entries[position].0;
    machine.heap.remove_at(set, position)?;
    let members = machine.heap.dict_mut(set)?;
    if members.entries().first().is_some_and(|(key, _)| key.is_unbound()) {
        members.set_value_at(0, Value::count(position));
    }
    Ok(member)
}

fn is_disjoint(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [set, other] = args.exactly()?;
    let heap = &machine.heap;
    let Some(other) = as_set(heap, other)? else {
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
