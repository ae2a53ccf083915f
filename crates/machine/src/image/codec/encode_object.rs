//! Writing objects. Each is the mirror of its reader in `decode_object`.

use num_bigint::{BigInt, Sign};
use smallvec::SmallVec;

use super::decode_object::{DICT_PARTS, GENERATOR_STATES};
use super::{Encoder, kind};
use crate::error::{Result, fault};
use crate::heap::{
    Class, DUMMY, Dict, Exception, Function, Generator, Id, Instance, Iter, MemoryView, Object,
    Range,
};
use crate::value::Value;

impl Encoder<'_> {
    pub(super) fn object(&mut self, id: Id, object: &Object) -> Result<()> {
        let snapshots = match object {
            Object::Dict(table) | Object::Set(table) | Object::FrozenSet(table) => {
                table.snapshots()
            }
            Object::Class(class) => class.attributes.snapshots(),
            _ => &[],
        };
        if !snapshots.is_empty() {
            self.kind(kind::WITH_SNAPSHOTS).sequence(snapshots);
        }
        match object {
            Object::Free | Object::Unread(_) => {
                return Err(fault("a reference leads to no object"));
            }
            Object::Moved => self.leaf(kind::MOVED, &[]),
            Object::BigInt(number) => self.big_int(number),
            Object::Str { text, .. } => self.leaf(kind::STR, text.as_bytes()),
            Object::StrPrefix { .. } => {
                let (heap, string) = (self.heap, Value::object(id));
                self.leaf(kind::STR, heap.str(&string)?.as_bytes());
            }
            Object::Bytes(bytes) => self.leaf(kind::BYTES, bytes),
            Object::ByteArray(array) => {
                self.kind(kind::BYTE_ARRAY).output.unsigned(array.version.into());
                self.output.slice(&array.bytes);
            }
            Object::MemoryView(view) => self.kind(kind::MEMORY_VIEW).memory_view(view),
            Object::Complex(number) => {
                let parts = [number.real, number.imag].map(f64::to_le_bytes);
                self.leaf(kind::COMPLEX, parts.as_flattened());
            }
            Object::List(items) => self.items(kind::LIST, kind::FLAT_LIST, items),
            Object::Tuple(items) => self.items(kind::TUPLE, kind::FLAT_TUPLE, items),
            Object::Dict(dict) => self.kind(kind::DICT).dict(dict),
            Object::Set(members) => self.set(kind::SET, members),
            Object::FrozenSet(members) => self.set(kind::FROZEN_SET, members),
            Object::Range(range) => self.kind(kind::RANGE).range(*range),
            Object::WideRange(bounds) => self.kind(kind::WIDE_RANGE).values(bounds),
            Object::Nan { is_negative } => {
                self.kind(kind::NAN).values(&[Value::bool(*is_negative)])
            }
            Object::SpelledFloat { text, .. } => self.leaf(kind::SPELLED_FLOAT, text.as_bytes()),
            Object::Slice { start, stop, step } => {
                self.kind(kind::SLICE).values(&[*start, *stop, *step]);
            }
            Object::DictView { dict, part } => {
                self.kind(kind::DICT_VIEW).value(*dict);
                self.choice(&DICT_PARTS, *part);
            }
            Object::Iterator(iterator) => self.kind(kind::ITERATOR).iterator(iterator),
            Object::Cell(value) => self.kind(kind::CELL).value(*value),
            Object::Function(function) => self.kind(kind::FUNCTION).function(function),
            Object::Method { function, receiver } => {
                self.kind(kind::METHOD).values(&[*function, *receiver]);
            }
            Object::Generator(generator) => self.kind(kind::GENERATOR).generator(id, generator),
            Object::Class(class) => self.class(class),
            Object::Instance(instance) => self.instance(instance),
            Object::Exception(exception) => self.kind(kind::EXCEPTION).exception(exception),
            Object::Property { get, set, delete } => {
                self.kind(kind::PROPERTY).values(&[*get, *set, *delete]);
            }
            Object::StaticMethod(function) => self.kind(kind::STATIC_METHOD).value(*function),
            Object::ClassMethod(function) => self.kind(kind::CLASS_METHOD).value(*function),
            Object::Super { class, receiver } => {
                self.kind(kind::SUPER).values(&[*class, *receiver])
            }
        }
        Ok(())
    }

    #[inline]
    fn kind(&mut self, kind: u8) -> &mut Self {
        self.output.byte(kind);
        self
    }

    #[inline]
    fn leaf(&mut self, kind: u8, contents: &[u8]) {
        self.kind(kind).output.slice(contents);
    }

    #[inline]
    fn items(&mut self, kind: u8, flat_kind: u8, items: &[Value]) {
        let is_short = items.len() <= kind::FLAT_ITEMS_MAX.into();
        if is_short && items.iter().all(|item| item.is_immediate_data()) {
            self.kind(flat_kind + items.len() as u8).values(items);
        } else {
            self.kind(kind).sequence(items);
        }
    }

    /// One of a few things, by its position among them.
    pub fn choice<T: PartialEq>(&mut self, choices: &[T], chosen: T) {
        self.output.count(choices.iter().take_while(|choice| **choice != chosen).count());
    }

    fn big_int(&mut self, number: &BigInt) {
        let (sign, magnitude) = number.to_bytes_le();
        let kind = if sign == Sign::Minus { kind::NEGATIVE_INT } else { kind::POSITIVE_INT };
        self.leaf(kind, &magnitude);
    }

    /// Holes are written too, because an iterator's position counts them.
    fn dict(&mut self, dict: &Dict) {
        let entries = dict.entries();
        // Shapes are written after the trace, so none of their keys may be an object of the arena.
        let has_copied_key =
            self.copies_frozen_data && entries.iter().any(|(key, _)| self.local_id(*key).is_some());
        if !has_copied_key && let Some(shape) = self.shapes.shape_of(entries) {
            self.output.count(1 + shape);
            let values: SmallVec<[Value; 16]> = entries.iter().map(|(_, value)| *value).collect();
            return self.values_in_runs(&values);
        }
        self.output.count(0);
        self.output.count(entries.len());
        for (key, value) in entries {
            self.value(*key);
            if !key.is_unbound() {
                self.value(*value);
            }
        }
    }

    fn set(&mut self, kind: u8, members: &Dict) {
        if let Some(slots) = members.slots() {
            self.kind(kind::SLOTTED_SET).output.unsigned(slots.finger.into());
        }
        self.kind(kind).output.count(members.entries().len());
        for entry in members.entries() {
            self.value(if *entry == DUMMY { Value::EXHAUSTED } else { entry.0 });
        }
    }

    fn memory_view(&mut self, view: &MemoryView) {
        self.value(view.owner);
        [view.start, view.stride].into_iter().for_each(|it| self.output.signed(it));
        [view.count, view.version].into_iter().for_each(|it| self.output.unsigned(it.into()));
        self.output.slice(&[view.format, view.is_readonly.into()]);
    }

    fn range(&mut self, range: Range) {
        [range.start, range.stop, range.step].into_iter().for_each(|it| self.output.signed(it));
    }

    fn iterator(&mut self, iterator: &Iter) {
        self.output.count(iterator.class as usize);
        self.values(&[iterator.source, iterator.extra]);
        self.output.signed(iterator.position);
    }

    fn function(&mut self, function: &Function) {
        self.routine(function.routine);
        self.values(&[function.defaults, function.keyword_defaults, function.attributes]);
        self.sequence(&function.cells);
    }

    fn generator(&mut self, id: Id, generator: &Generator) {
        self.generators.push((id, generator.state));
        self.routine(generator.routine);
        self.choice(&GENERATOR_STATES, generator.state);
        self.output.unsigned(generator.pc.into());
        self.sequence(&generator.slots);
    }

    fn class(&mut self, class: &Class) {
        self.kind(if class.lineage.is_some() { kind::CLASS_WITH_LINEAGE } else { kind::CLASS });
        self.values(&[class.name, class.qualified_name, class.base]);
        self.output.count(class.builtin as usize);
        self.dict(&class.attributes);
        if let Some(lineage) = &class.lineage {
            self.value(lineage.metaclass);
            self.sequence(&lineage.bases);
            self.sequence(&lineage.order);
        }
    }

    fn instance(&mut self, it: &Instance) {
        let Some(packed) = it.packed() else {
            return self.kind(kind::INSTANCE).values(&[it.class, it.attributes, it.payload]);
        };
        self.kind(kind::PACKED_INSTANCE).values(&[it.class, it.attributes]);
        self.output.slice(&[packed.kind as u8, packed.small as u8]);
        self.output.signed(packed.high.into());
        self.output.unsigned(packed.low);
    }

    fn exception(&mut self, exception: &Exception) {
        self.values(&[exception.arguments, exception.cause, exception.context]);
        self.value(if self.leaves_frames { Value::NONE } else { exception.generators });
        self.output.byte(exception.suppress_context.into());
        self.output.count(exception.traceback.len());
        for position in &exception.traceback {
            self.routine(position.routine);
            self.output.unsigned(position.pc.into());
        }
    }
}
