//! The ring buffer inside a `deque`.
//!
//! It is an ordinary list, so the collector and the image need know nothing of it: a header of
//! `[length, version, maxlen, head]`, and then the slots. The version counts changes, for iterators.

use crate::error::{Result, fault, raise};
use crate::heap::{Heap, Iter, Object, VALUE_BYTES};
use crate::library::shortcut::require;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::{Unpacked, Value};

const HEADER_VALUES: usize = 4;
const LENGTH: usize = 0;
const VERSION: usize = 1;
const HEAD: usize = 3;
const CAPACITY_MIN: usize = 4;

/// Only a method binds to an instance, and only a built-in class has native ones. So the five that
/// must be quick belong to `object`, under names that no program can look up.
pub const NATIVES: &[Native] = &[
    Native::method("object._deque_append", |m, args| {
        push(&mut m.heap, args.exactly()?, End::Right)
    }),
    Native::method("object._deque_appendleft", |m, args| {
        push(&mut m.heap, args.exactly()?, End::Left)
    }),
    Native::method("object._deque_pop", |m, args| pop(&mut m.heap, args.exactly()?, End::Right)),
    Native::method("object._deque_popleft", |m, args| pop(&mut m.heap, args.exactly()?, End::Left)),
    Native::method("object._deque_length", |machine, args| {
        let list = list_of(&machine.heap, args.exactly::<1>()?[0])?;
        Ok(Value::count(Ring::of(&machine.heap, list)?.length))
    }),
    Native::function("ring.forwards", |machine, args| iterator(machine, args, Type::DequeIterator)),
    Native::function("ring.backwards", |machine, args| {
        iterator(machine, args, Type::DequeReverseIterator)
    }),
    Native::function("ring.slot", slot),
    Native::function("ring.items", items),
    Native::function("ring.rotate", rotate),
];

/// None of these changes anything before it fails.
pub const SHORTCUTS: crate::library::quick::Table = &[
    ("object._deque_append", |heap, args| push(heap, args.try_into().ok()?, End::Right).ok()),
    ("object._deque_appendleft", |heap, args| push(heap, args.try_into().ok()?, End::Left).ok()),
    ("object._deque_pop", |heap, args| pop(heap, args.try_into().ok()?, End::Right).ok()),
    ("object._deque_popleft", |heap, args| pop(heap, args.try_into().ok()?, End::Left).ok()),
];

#[derive(Clone, Copy)]
enum End {
    Left,
    Right,
}

/// A header that has been checked.
struct Ring {
    list: Value,
    length: usize,
    maxlen: Option<i64>,
    head: usize,
    capacity: usize,
}

fn push(heap: &mut Heap, [deque, item]: [Value; 2], end: End) -> Result<Value> {
    let list = list_of(heap, deque)?;
    let mut ring = Ring::of(heap, list)?;
    if ring.length == ring.capacity {
        ring.resize(heap)?;
    }
    let values = heap.list_mut(list)?;
    ring.put(values, end, item);
    if ring.maxlen.is_some_and(|maxlen| ring.length as i64 > maxlen) {
        ring.take(values, end.opposite());
    }
    ring.write_header(values);
    Ok(Value::NONE)
}

fn pop(heap: &mut Heap, [deque]: [Value; 1], end: End) -> Result<Value> {
    let list = list_of(heap, deque)?;
    let mut ring = Ring::of(heap, list)?;
    if ring.length == 0 {
        return Err(raise(Type::IndexError, "pop from an empty deque"));
    }
    // Empty slots would be shipped on every hop.
    if ring.capacity > 4 * ring.length.max(CAPACITY_MIN) {
        ring.resize(heap)?;
    }
    let values = heap.list_mut(list)?;
    let item = ring.take(values, end);
    ring.write_header(values);
    Ok(item)
}

#[inline]
fn list_of(heap: &Heap, deque: Value) -> Result<Value> {
    let list = match heap.instance(deque)? {
        Some(instance) => {
            heap.lookup_bits(heap.dict(instance.attributes)?, const { Value::name("_ring__") })
        }
        None => None,
    };
    list.ok_or_else(|| heap.expected("a deque", deque))
}

/// The shortcut of `deque[index]`.
pub fn item(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[deque, index] = args else { return None };
    let ring = Ring::of(heap, heap.slot(deque, "_ring__")?).ok()?;
    let index = crate::library::container::position(index.as_int()?, ring.length)?;
    heap.items(ring.list).ok()?.get(HEADER_VALUES + (ring.head + index) % ring.capacity).copied()
}

/// The length of a `deque` whose class has not overridden `__len__`.
#[inline]
pub fn length_of_deque(heap: &Heap, value: Value) -> Result<Option<usize>> {
    let Some(instance) = heap.instance(value)? else { return Ok(None) };
    match heap
        .inherited(instance.class, const { Value::name("__len__") })?
        .as_ref()
        .map(Value::unpack)
    {
        Some(Unpacked::Native(native)) if native.get().name == "object._deque_length" => {
            Ok(Some(Ring::of(heap, list_of(heap, value)?)?.length))
        }
        _ => Ok(None),
    }
}

/// An iterator holds the ring, its version, and as its position how many items are left.
fn iterator(machine: &mut Machine, args: Args<'_>, class: Type) -> Result<Value> {
    iterator_over(&mut machine.heap, args.exactly::<1>()?[0], class)
}

/// The shortcut of `deque.__iter__`.
pub fn forwards(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    iterator_over(heap, heap.slot(*args.first()?, "_ring__")?, Type::DequeIterator).ok()
}

/// The shortcut of `deque.extend`, for an empty one with no bound.
pub fn fill(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[deque, items] = args else { return None };
    let ring = Ring::of(heap, heap.slot(deque, "_ring__")?).ok()?;
    require(ring.length == 0 && ring.maxlen.is_none())?;
    require(matches!(heap.peek(items)?, Object::List(_) | Object::Tuple(_)))?;
    let length = Some(heap.items(items).ok()?.len()).filter(|it| *it > 0)?;
    heap.grow(length * VALUE_BYTES).ok()?;
    let mut filled =
        [&heap.items(ring.list).ok()?[..HEADER_VALUES], heap.items(items).ok()?].concat();
    Ring { length, head: 0, ..ring }.write_header(&mut filled);
    *heap.list_mut(ring.list).ok()? = filled;
    Some(Value::NONE)
}

/// The shortcut of `deque.rotate`.
pub fn turn(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    rotate_by(heap, heap.slot(*args.first()?, "_ring__")?, args.get(1)?.as_int()?).ok()
}

/// The next item of a forward iterator, if there is one and the deque has not changed.
#[inline(never)]
pub fn take_plainly(heap: &mut Heap, iterator: Value) -> Option<Value> {
    let &mut Object::Iterator(Iter { source, extra, position, .. }) = heap.peek_mut(iterator)?
    else {
        return None;
    };
    let Object::List(values) = heap.peek(source)? else { return None };
    let ring = Ring::parse(source, values).filter(|_| values[VERSION] == extra && position > 0)?;
    let item = values[ring.slot(ring.length.checked_sub(position as usize)?)];
    let Object::Iterator(state) = heap.peek_mut(iterator)? else { return None };
    state.position -= 1;
    Some(item)
}

fn iterator_over(heap: &mut Heap, source: Value, class: Type) -> Result<Value> {
    let position = Ring::of(heap, source)?.length as i64;
    let extra = heap.items(source)?[VERSION];
    heap.allocate(Object::Iterator(Iter { class, source, extra, position }))
}

pub fn next_of_deque(heap: &mut Heap, iterator: Value, state: &Iter) -> Result<Option<Value>> {
    let ring = Ring::of(heap, state.source)?;
    let values = heap.items(state.source)?;
    let left = usize::try_from(state.position).unwrap_or(0);
    let is_forwards = state.class == Type::DequeIterator;
    // As in CPython, only a forward iterator still notices a change once it has ended.
    let next = if left == 0 && (!is_forwards || values[VERSION] == state.extra) {
        Ok(None)
    } else if values[VERSION] != state.extra || left > ring.length {
        Err(raise(Type::RuntimeError, "deque mutated during iteration"))
    } else {
        Ok(Some(values[ring.slot(if is_forwards { ring.length - left } else { left - 1 })]))
    };
    if let Some(Object::Iterator(state)) = heap.object_mut(iterator)? {
        state.position = if matches!(next, Ok(Some(_))) { state.position - 1 } else { 0 };
    }
    next
}

/// `slot(ring, index)`: where in the list that item is.
fn slot(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list, index] = args.exactly()?;
    let index = machine.clamped_index(index)?;
    let ring = Ring::of(&machine.heap, list)?;
    let index = if index < 0 { index + ring.length as i64 } else { index };
    if !(0..ring.length as i64).contains(&index) {
        return Err(raise(Type::IndexError, "deque index out of range"));
    }
    Ok(Value::count(ring.slot(index as usize)))
}

/// `items(ring)`: a new list of them.
fn items(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list] = args.exactly()?;
    let heap = &mut machine.heap;
    let items = Ring::of(heap, list)?.items(heap.items(list)?).collect();
    heap.new_list(items)
}

/// `rotate(ring, steps)`, to the right, by the shorter way round.
fn rotate(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [list, steps] = args.exactly()?;
    let steps = machine.index_i64(steps)?;
    rotate_by(&mut machine.heap, list, steps)
}

fn rotate_by(heap: &mut Heap, list: Value, steps: i64) -> Result<Value> {
    let mut ring = Ring::of(heap, list)?;
    if ring.length > 1 {
        let right = steps.rem_euclid(ring.length as i64) as usize;
        let left = ring.length - right;
        let (steps, from) = if right <= left { (right, End::Right) } else { (left, End::Left) };
        heap.charge(steps)?;
        let values = heap.list_mut(list)?;
        for _ in 0..steps {
            let item = ring.take(values, from);
            ring.put(values, from.opposite(), item);
        }
        ring.write_header(values);
    }
    Ok(Value::NONE)
}

impl End {
    fn opposite(self) -> End {
        match self {
            End::Left => End::Right,
            End::Right => End::Left,
        }
    }
}

impl Ring {
    #[inline]
    fn of(heap: &Heap, list: Value) -> Result<Ring> {
        Ring::parse(list, heap.items(list)?).ok_or_else(|| fault("a deque was damaged"))
    }

    #[inline(always)]
    fn parse(list: Value, values: &[Value]) -> Option<Ring> {
        let ([length, _, maxlen, head], slots) = values.split_first_chunk()?;
        let within = |it: &Value| Some(it.as_int()? as usize).filter(|it| *it <= slots.len());
        let (length, head) = (within(length)?, within(head)?);
        Some(Ring { list, length, maxlen: maxlen.as_int(), head, capacity: slots.len() })
    }

    #[inline]
    fn slot(&self, index: usize) -> usize {
        let unwrapped = self.head + index;
        HEADER_VALUES + unwrapped.checked_sub(self.capacity).unwrap_or(unwrapped)
    }

    fn items(&self, values: &[Value]) -> impl Iterator<Item = Value> {
        (0..self.length).map(|index| values[self.slot(index)])
    }

    /// There must be a free slot.
    #[inline]
    fn put(&mut self, values: &mut [Value], end: End, item: Value) {
        let index = match end {
            End::Right => self.length,
            End::Left => {
                self.head = self.slot(self.capacity - 1) - HEADER_VALUES;
                0
            }
        };
        values[self.slot(index)] = item;
        self.length += 1;
    }

    /// There must be an item.
    #[inline]
    fn take(&mut self, values: &mut [Value], end: End) -> Value {
        self.length -= 1;
        let slot = match end {
            End::Right => self.slot(self.length),
            End::Left => {
                let slot = self.slot(0);
                self.head = slot - HEADER_VALUES + 1;
                slot
            }
        };
        std::mem::replace(&mut values[slot], Value::NONE)
    }

    #[inline]
    fn write_header(&self, values: &mut [Value]) {
        values[LENGTH] = Value::count(self.length);
        values[VERSION] = Value::int(values[VERSION].as_int().unwrap_or(0).wrapping_add(1));
        values[HEAD] = Value::count(self.head);
    }

    /// Leaves it half full.
    #[cold]
    fn resize(&mut self, heap: &mut Heap) -> Result<()> {
        let capacity = (2 * self.length).max(CAPACITY_MIN);
        heap.grow(capacity * VALUE_BYTES)?;
        let values = heap.list_mut(self.list)?;
        let mut resized = Vec::with_capacity(HEADER_VALUES + capacity);
        resized.extend(values[..HEADER_VALUES].iter().copied().chain(self.items(values)));
        resized.resize(HEADER_VALUES + capacity, Value::NONE);
        *values = resized;
        (self.head, self.capacity) = (0, capacity);
        Ok(())
    }
}
