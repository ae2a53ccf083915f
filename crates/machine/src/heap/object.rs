//! Everything that lives on the heap.

use bytes::{Bytes, BytesMut};
use num_bigint::BigInt;

use super::{Dict, Id};
use crate::program::RoutineId;
use crate::types::Type;
use crate::value::Value;

/// Memory is counted by these, not by what the host allocates, so that every host agrees.
pub const OBJECT_BYTES: usize = 56;
pub const VALUE_BYTES: usize = 16;
pub const ENTRY_BYTES: usize = 40;
pub const PAIR_BYTES: usize = OBJECT_BYTES + 2 * VALUE_BYTES;

#[derive(Clone, Debug)]
pub enum Object {
    /// An unused slot.
    Free,
    /// The tombstone of an object that has left by `move` or `ref`.
    Moved,
    /// A dict that is still the text of its row. See `unread.rs`.
    Unread(super::unread::Unread),
    /// Never one that fits 64 bits.
    BigInt(BigInt),
    /// Never one that fits in a value. One of up to 24 bytes, as most keys are, needs no allocation.
    Str {
        text: compact_str::CompactString,
        chars: usize,
    },
    /// A string that is the first `bytes` of a hidden `Str`, which may have grown since. It is what
    /// makes `text += more` in a loop linear.
    StrPrefix {
        buffer: Id,
        bytes: usize,
        chars: usize,
    },
    Bytes(Bytes),
    ByteArray(ByteArray),
    MemoryView(MemoryView),
    Complex(Complex),
    List(Vec<Value>),
    /// Most are pairs, which need no allocation of their own.
    Tuple(smallvec::SmallVec<[Value; 2]>),
    Dict(Dict),
    /// The members are the keys, and every value is `None`.
    Set(Dict),
    FrozenSet(Dict),
    Range(Range),
    /// The start, stop and step of a range, if any of them is beyond 64 bits.
    WideRange([Value; 3]),
    /// A NaN is unequal to itself, so containers tell NaNs apart by identity, which takes an object.
    Nan {
        is_negative: bool,
    },
    /// A finite float with the text that it had in JSON, if that is neither its `repr` nor that of a
    /// [`Value::padded_float`].
    SpelledFloat {
        number: f64,
        text: Box<str>,
    },
    Slice {
        start: Value,
        stop: Value,
        step: Value,
    },
    DictView {
        dict: Value,
        part: DictPart,
    },
    Iterator(Iter),
    /// A variable that closures share. It may be unbound.
    Cell(Value),
    Function(Box<Function>),
    Method {
        function: Value,
        receiver: Value,
    },
    Generator(Box<Generator>),
    Class(Box<Class>),
    Instance(Instance),
    /// The payload of an instance of an exception class.
    Exception(Box<Exception>),
    /// Each part is `None` if it is missing.
    Property {
        get: Value,
        set: Value,
        delete: Value,
    },
    StaticMethod(Value),
    ClassMethod(Value),
    Super {
        class: Value,
        receiver: Value,
    },
}

#[derive(Clone, Debug, Default)]
pub struct ByteArray {
    /// This type can drop bytes from its front in constant time, as CPython's can.
    pub bytes: BytesMut,
    /// It changes with the length, so that a view can tell that it is out of date.
    pub version: u32,
}

/// Items at equal distances in some bytes. Its fields are checked against them at each use.
#[derive(Clone, Copy, Debug)]
pub struct MemoryView {
    /// What the program made the view of, or `None` once the view is released.
    pub owner: Value,
    /// The offset of the first item, and the distance from each item to the next, in bytes.
    pub start: i64,
    pub stride: i64,
    pub count: u32,
    /// The [`ByteArray::version`] of the owner when the view was made.
    pub version: u32,
    /// The items' code in the module `struct`.
    pub format: u8,
    pub is_readonly: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Complex {
    pub real: f64,
    pub imag: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Range {
    pub start: i64,
    pub stop: i64,
    /// Never zero.
    pub step: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DictPart {
    Keys,
    Values,
    Items,
}

/// A built-in iterator. One shape serves every class of them, which keeps the collector and the
/// image free of their details; the library's `iterate` says what each class keeps in the fields.
#[derive(Clone, Debug)]
pub struct Iter {
    pub class: Type,
    pub source: Value,
    pub extra: Value,
    pub position: i64,
}

#[derive(Clone, Debug)]
pub struct Function {
    pub routine: RoutineId,
    /// A tuple, or `None`.
    pub defaults: Value,
    /// A dict, or `None`.
    pub keyword_defaults: Value,
    pub cells: Box<[Value]>,
    /// A dict, or `None` until the program sets an attribute.
    pub attributes: Value,
}

#[derive(Clone, Debug)]
pub struct Generator {
    pub routine: RoutineId,
    pub state: GeneratorState,
    /// The `MakeGenerator` or `Yield` at which it stopped.
    pub pc: u32,
    /// Its locals and operands. Empty while it runs, and once it has finished.
    pub slots: Vec<Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GeneratorState {
    Created,
    Suspended,
    Running,
    Finished,
}

#[derive(Clone, Debug)]
pub struct Class {
    pub name: Value,
    pub qualified_name: Value,
    /// Its `__base__`: another class, or a built-in one.
    pub base: Value,
    /// The nearest built-in class among its ancestors.
    pub builtin: Type,
    /// `None` if its metaclass is `type`, and it and each of its ancestors has one base.
    pub lineage: Option<Box<Lineage>>,
    pub attributes: Dict,
}

#[derive(Clone, Debug)]
pub struct Lineage {
    pub metaclass: Value,
    pub bases: Box<[Value]>,
    /// Its method resolution order, without itself. It is shorter than [`super::ANCESTORS_MAX`].
    pub order: Box<[Value]>,
}

impl Class {
    /// `None` if it is `type`.
    #[inline(always)]
    pub fn metaclass(&self) -> Option<Value> {
        self.lineage.as_ref().map(|it| it.metaclass).filter(|it| it.as_object().is_some())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Instance {
    /// A class; or a built-in one, for `object()` and for the built-in exceptions.
    pub class: Value,
    /// Its `__dict__`, or a dict of its slots if its class has any. See [`super::Storage`].
    /// A [packed](super::packed) instance has neither.
    pub attributes: Value,
    /// What it inherits from its built-in ancestor: the plain list of a subclass of `list`, the
    /// [`Exception`] of an exception. Unbound if that ancestor is `object`.
    pub payload: Value,
}

#[derive(Clone, Debug)]
pub struct Exception {
    /// A tuple.
    pub arguments: Value,
    pub cause: Value,
    pub context: Value,
    pub suppress_context: bool,
    /// The frames that it has passed through, innermost first.
    pub traceback: Vec<Position>,
    /// The loose generators that those frames held, in nested tuples, or `None`. A message leaves them out.
    pub generators: Value,
}

/// One instruction of a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub routine: RoutineId,
    pub pc: u32,
}

impl Object {
    /// What it counts for against the memory budget.
    #[inline(always)]
    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Object::Unread(row) => return row.size_bytes,
            Object::BigInt(number) => number.bits().div_ceil(8) as usize,
            Object::Str { text, .. } => text.len(),
            Object::StrPrefix { bytes, .. } => *bytes,
            Object::SpelledFloat { text, .. } => text.len(),
            Object::Bytes(bytes) => bytes.len(),
            Object::ByteArray(array) => array.bytes.len(),
            Object::List(items) => items.len() * VALUE_BYTES,
            Object::Tuple(items) => items.len() * VALUE_BYTES,
            Object::Dict(dict) | Object::Set(dict) | Object::FrozenSet(dict) => dict.size_bytes(),
            Object::Function(function) => (5 + function.cells.len()) * VALUE_BYTES,
            Object::Generator(generator) => (3 + generator.slots.len()) * VALUE_BYTES,
            Object::Class(class) => {
                let listed =
                    class.lineage.as_ref().map_or(0, |it| 3 + it.bases.len() + it.order.len());
                (7 + listed) * VALUE_BYTES + class.attributes.size_bytes()
            }
            Object::Exception(exception) => (5 + exception.traceback.len()) * VALUE_BYTES,
            _ => 0,
        };
        OBJECT_BYTES + contents
    }

    /// Visits every value that it holds.
    pub fn for_each_value(&self, mut visit: impl FnMut(Value)) {
        let mut all = |values: &[Value]| values.iter().copied().for_each(&mut visit);
        match self {
            Object::Free | Object::Moved | Object::BigInt(_) | Object::Range(_) => {}
            Object::Nan { .. } | Object::Complex(_) | Object::ByteArray(_) | Object::Unread(_) => {}
            Object::MemoryView(view) => all(&[view.owner]),
            Object::WideRange(bounds) => all(bounds),
            Object::Str { .. } | Object::Bytes(_) | Object::SpelledFloat { .. } => {}
            Object::StrPrefix { buffer, .. } => all(&[Value::object(*buffer)]),
            Object::List(items) => all(items),
            Object::Tuple(items) => all(items),
            Object::Dict(dict) | Object::Set(dict) | Object::FrozenSet(dict) => {
                dict.iter().for_each(|(key, value)| all(&[key, value]));
                all(dict.snapshots());
            }
            Object::Slice { start, stop, step } => all(&[*start, *stop, *step]),
            Object::DictView { dict, .. } => all(&[*dict]),
            Object::Iterator(iterator) => all(&[iterator.source, iterator.extra]),
            Object::Cell(value) | Object::StaticMethod(value) | Object::ClassMethod(value) => {
                all(&[*value]);
            }
            Object::Function(function) => {
                all(&[function.defaults, function.keyword_defaults, function.attributes]);
                all(&function.cells);
            }
            Object::Method { function, receiver } => all(&[*function, *receiver]),
            Object::Generator(generator) => all(&generator.slots),
            Object::Class(class) => {
                all(&[class.name, class.qualified_name, class.base]);
                if let Some(lineage) = &class.lineage {
                    all(&[lineage.metaclass]);
                    all(&lineage.bases);
                    all(&lineage.order);
                }
                class.attributes.iter().for_each(|(name, value)| all(&[name, value]));
                all(class.attributes.snapshots());
            }
            Object::Instance(it) => all(&[it.class, it.attributes, it.payload]),
            Object::Exception(it) => all(&[it.arguments, it.cause, it.context, it.generators]),
            Object::Property { get, set, delete } => all(&[*get, *set, *delete]),
            Object::Super { class, receiver } => all(&[*class, *receiver]),
        }
    }

    /// The same, without the hidden buffer of a string, which it has only until it is saved.
    pub fn for_each_part(&self, visit: impl FnMut(Value)) {
        if !matches!(self, Object::StrPrefix { .. }) {
            self.for_each_value(visit);
        }
    }

    /// The same, for replacing objects with others that are hashed alike or by their identity.
    pub fn for_each_value_mut(&mut self, visit: impl FnMut(&mut Value)) {
        let values: Vec<&mut Value> = match self {
            Object::Free | Object::Moved | Object::BigInt(_) | Object::Range(_) => return,
            Object::Nan { .. } | Object::Complex(_) | Object::ByteArray(_) | Object::Unread(_) => {
                return;
            }
            Object::Str { .. } | Object::StrPrefix { .. } | Object::Bytes(_) => return,
            Object::WideRange(_) | Object::SpelledFloat { .. } => return,
            Object::List(items) => return items.iter_mut().for_each(visit),
            Object::Tuple(items) => return items.iter_mut().for_each(visit),
            Object::Dict(dict) | Object::Set(dict) | Object::FrozenSet(dict) => {
                return dict.values_mut().for_each(visit);
            }
            Object::MemoryView(view) => vec![&mut view.owner],
            Object::Slice { start, stop, step } => vec![start, stop, step],
            Object::DictView { dict, .. } => vec![dict],
            Object::Iterator(iterator) => vec![&mut iterator.source, &mut iterator.extra],
            Object::Cell(it) | Object::StaticMethod(it) | Object::ClassMethod(it) => vec![it],
            Object::Function(function) => {
                let Function { defaults, keyword_defaults, attributes, cells, .. } =
                    &mut **function;
                [defaults, keyword_defaults, attributes].into_iter().chain(cells).collect()
            }
            Object::Method { function, receiver } => vec![function, receiver],
            Object::Generator(generator) => generator.slots.iter_mut().collect(),
            Object::Class(class) => {
                let Class { base, lineage, attributes, .. } = &mut **class;
                let ancestry = lineage.iter_mut().flat_map(|lineage| {
                    let Lineage { metaclass, bases, order } = &mut **lineage;
                    std::iter::once(metaclass).chain(bases).chain(order)
                });
                std::iter::once(base).chain(ancestry).chain(attributes.values_mut()).collect()
            }
            Object::Instance(it) => vec![&mut it.class, &mut it.attributes, &mut it.payload],
            Object::Exception(it) => {
                vec![&mut it.arguments, &mut it.cause, &mut it.context, &mut it.generators]
            }
            Object::Property { get, set, delete } => vec![get, set, delete],
            Object::Super { class, receiver } => vec![class, receiver],
        };
        values.into_iter().for_each(visit);
    }
}

impl Range {
    pub fn len(self) -> u64 {
        let is_empty =
            if self.step > 0 { self.start >= self.stop } else { self.start <= self.stop };
        if is_empty {
            0
        } else {
            (self.start.abs_diff(self.stop) - 1) / self.step.unsigned_abs() + 1
        }
    }
}
