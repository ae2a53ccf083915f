//! Reading objects, and checking all that the rest of the machine assumes of them.

use bytes::Bytes;
use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;

use super::{Decoder, kind};
use crate::bytecode::Op;
use crate::error::{Result, fault};
use crate::heap::{
    ANCESTORS_MAX, ByteArray, Class, Complex, DUMMY, Dict, DictPart, Exception, Function,
    Generator, GeneratorState, Instance, Iter, Kind, Lineage, MemoryView, Object, Packed, Position,
    Range,
};
use crate::library::modules::json::finite_float;
use crate::types::Type;
use crate::value::{SHORT_STR_BYTES_MAX, Value};

/// From this size a `bytes` object shares the arena's buffer. A smaller one is not worth keeping
/// the whole buffer alive for.
const SHARED_BYTES_MIN: usize = 1024;

/// The order of these is part of the format.
pub const DICT_PARTS: [DictPart; 3] = [DictPart::Keys, DictPart::Values, DictPart::Items];
pub const GENERATOR_STATES: [GeneratorState; 4] = [
    GeneratorState::Created,
    GeneratorState::Suspended,
    GeneratorState::Running,
    GeneratorState::Finished,
];

impl<'a> Decoder<'a> {
    pub(super) fn object(&mut self) -> Result<Object> {
        Ok(match self.input.byte()? {
            kind::STR => self.long_str()?,
            kind::BYTES => Object::Bytes(self.bytes()),
            kind::BYTE_ARRAY => {
                let version = self.input.index()?;
                Object::ByteArray(ByteArray { version, bytes: self.contents().into() })
            }
            kind::MEMORY_VIEW => Object::MemoryView(self.memory_view()?),
            kind::COMPLEX => {
                let [real, imag] =
                    [self.input.array()?, self.input.array()?].map(f64::from_le_bytes);
                Object::Complex(Complex { real, imag })
            }
            kind::POSITIVE_INT => self.big_int(Sign::Plus)?,
            kind::NEGATIVE_INT => self.big_int(Sign::Minus)?,
            kind::MOVED => Object::Moved,
            kind::LIST => Object::List(self.sequence_with_room(1)?),
            kind::TUPLE => Object::Tuple(self.sequence()?.into()),
            kind::DICT => Object::Dict(self.dict()?),
            kind::SET => Object::Set(self.set()?),
            kind::FROZEN_SET => Object::FrozenSet(self.set()?),
            kind::SLOTTED_SET => self.slotted_set(Ok)?,
            kind::RANGE => Object::Range(self.range()?),
            kind::WIDE_RANGE => Object::WideRange([self.value()?, self.value()?, self.value()?]),
            kind::NAN => Object::Nan { is_negative: self.value()? == Value::TRUE },
            kind::SPELLED_FLOAT => self.spelled_float()?,
            kind::SLICE => {
                Object::Slice { start: self.value()?, stop: self.value()?, step: self.value()? }
            }
            kind::DICT_VIEW => {
                Object::DictView { dict: self.value()?, part: self.input.choice(&DICT_PARTS)? }
            }
            kind::ITERATOR => Object::Iterator(self.iterator()?),
            kind::CELL => Object::Cell(self.value()?),
            kind::FUNCTION => Object::Function(Box::new(self.function()?)),
            kind::METHOD => Object::Method { function: self.value()?, receiver: self.value()? },
            kind::GENERATOR => Object::Generator(Box::new(self.generator()?)),
            kind @ (kind::CLASS | kind::CLASS_WITH_LINEAGE) => {
                Object::Class(Box::new(self.class(kind)?))
            }
            kind::INSTANCE => Object::Instance(self.instance()?),
            kind::PACKED_INSTANCE => Object::Instance(self.packed_instance()?),
            kind::EXCEPTION => Object::Exception(Box::new(self.exception()?)),
            kind::PROPERTY => {
                Object::Property { get: self.value()?, set: self.value()?, delete: self.value()? }
            }
            kind::STATIC_METHOD => Object::StaticMethod(self.value()?),
            kind::CLASS_METHOD => Object::ClassMethod(self.value()?),
            kind::SUPER => Object::Super { class: self.value()?, receiver: self.value()? },
            kind::WITH_SNAPSHOTS => self.table_with_snapshots()?,
            flat @ kind::FLAT_TUPLE.. => {
                Object::Tuple(self.flat(flat - kind::FLAT_TUPLE, 0)?.into())
            }
            flat @ kind::FLAT_LIST.. => Object::List(self.flat(flat - kind::FLAT_LIST, 1)?),
            _ => return Err(fault("an object is of an unknown kind")),
        })
    }

    #[cold]
    fn table_with_snapshots(&mut self) -> Result<Object> {
        let snapshots = self.sequence()?;
        let attach = |table: Dict| {
            table
                .with_snapshots(snapshots)
                .ok_or_else(|| fault("a table has the wrong number of snapshots"))
        };
        Ok(match self.input.byte()? {
            kind::DICT => Object::Dict(attach(self.dict()?)?),
            kind::SET => Object::Set(attach(self.set()?)?),
            kind::FROZEN_SET => Object::FrozenSet(attach(self.set()?)?),
            kind::SLOTTED_SET => self.slotted_set(attach)?,
            kind @ (kind::CLASS | kind::CLASS_WITH_LINEAGE) => {
                let class = self.class(kind)?;
                Object::Class(Box::new(Class { attributes: attach(class.attributes)?, ..class }))
            }
            _ => return Err(fault("an object that has no keys has snapshots")),
        })
    }

    fn contents(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.input.rest)
    }

    fn flat(&mut self, count: u8, spare: usize) -> Result<Vec<Value>> {
        let mut items = Vec::with_capacity(usize::from(count) + spare);
        self.values(count.into(), |_, item| items.push(item))?;
        if !items.iter().all(|item| item.is_immediate_data()) {
            return Err(fault("a flat sequence refers to something"));
        }
        Ok(items)
    }

    fn long_str(&mut self) -> Result<Object> {
        match str::from_utf8(self.contents()) {
            Ok(text) if text.len() > SHORT_STR_BYTES_MAX => Ok(Object::long_str(text.to_owned())),
            _ => Err(fault("a long string is short, or is not UTF-8")),
        }
    }

    /// A host trusts the JSON that this text goes into.
    fn spelled_float(&mut self) -> Result<Object> {
        let text = str::from_utf8(self.contents()).unwrap_or_default();
        let number = finite_float(text).ok_or_else(|| fault("a float is misspelled"))?;
        Ok(Object::SpelledFloat { number, text: text.into() })
    }

    fn bytes(&mut self) -> Bytes {
        let contents = self.contents();
        if contents.len() < SHARED_BYTES_MIN {
            return Bytes::copy_from_slice(contents);
        }
        self.arena.share(contents)
    }

    fn big_int(&mut self, sign: Sign) -> Result<Object> {
        let magnitude = self.contents();
        let number = BigInt::from_bytes_le(sign, magnitude);
        if number.to_i64().is_some() || magnitude.last() == Some(&0) {
            return Err(fault("a big integer is not in its one form"));
        }
        Ok(Object::BigInt(number))
    }

    fn dict(&mut self) -> Result<Dict> {
        let Some(shape) = self.input.index()?.checked_sub(1) else {
            return self.entries(Decoder::value);
        };
        let keys = self.arena.shapes(self.context)?.get(shape as usize);
        let keys = keys.ok_or_else(|| fault("a dict has an unknown shape"))?;
        let mut entries = Vec::with_capacity(keys.len());
        self.values(keys.len(), |index, value| entries.push((keys[index], value)))?;
        let mut table = Dict::from_entries(entries);
        table.find_start(0);
        Ok(table)
    }

    fn set(&mut self) -> Result<Dict> {
        self.entries(|_| Ok(Value::NONE))
    }

    fn slotted_set(&mut self, finish: impl FnOnce(Dict) -> Result<Dict>) -> Result<Object> {
        let (finger, kind) = (self.input.index()?, self.input.byte()?);
        let slot = |member| if member == Value::EXHAUSTED { DUMMY } else { (member, Value::NONE) };
        let slots =
            (0..self.input.count()?).map(|_| self.value().map(slot)).collect::<Result<_>>()?;
        match (Dict::from_entries(slots).into_slotted(finger), kind) {
            (Some(members), kind::SET) => finish(members).map(Object::Set),
            (Some(members), kind::FROZEN_SET) => finish(members).map(Object::FrozenSet),
            _ => Err(fault("a set has an impossible number of slots")),
        }
    }

    fn entries(&mut self, value: impl Fn(&mut Self) -> Result<Value>) -> Result<Dict> {
        let count = self.input.count()?;
        let mut entries = Vec::with_capacity(count);
        for _ in 0..count {
            let key = self.value()?;
            entries.push((key, if key.is_unbound() { Value::NONE } else { value(self)? }));
        }
        let mut table = Dict::from_entries(entries);
        table.find_start(0);
        Ok(table)
    }

    fn memory_view(&mut self) -> Result<MemoryView> {
        Ok(MemoryView {
            owner: self.value()?,
            start: self.input.signed()?,
            stride: self.input.signed()?,
            count: self.input.index()?,
            version: self.input.index()?,
            format: self.input.byte()?,
            is_readonly: self.input.flag()?,
        })
    }

    fn range(&mut self) -> Result<Range> {
        let input = &mut self.input;
        let range = Range { start: input.signed()?, stop: input.signed()?, step: input.signed()? };
        if range.step == 0 { Err(fault("a range has no step")) } else { Ok(range) }
    }

    fn iterator(&mut self) -> Result<Iter> {
        Ok(Iter {
            class: self.input.choice(Type::ALL)?,
            source: self.value()?,
            extra: self.value()?,
            position: self.input.signed()?,
        })
    }

    fn function(&mut self) -> Result<Function> {
        let function = Function {
            routine: self.routine()?,
            defaults: self.value()?,
            keyword_defaults: self.value()?,
            attributes: self.value()?,
            cells: self.sequence()?.into(),
        };
        let code = &self.context.program.routine(function.routine).code;
        if function.cells.len() != code.captures.len() {
            return Err(fault("a function has the wrong number of cells"));
        }
        Ok(function)
    }

    fn generator(&mut self) -> Result<Generator> {
        let generator = Generator {
            routine: self.routine()?,
            state: self.input.choice(&GENERATOR_STATES)?,
            pc: self.input.index()?,
            slots: self.sequence()?,
        };
        let routine = self.context.program.routine(generator.routine);
        let expected_slots = match (generator.state, routine.slots_before(generator.pc)) {
            (GeneratorState::Created, Some((Op::MakeGenerator, slots))) => Some(slots),
            (GeneratorState::Suspended, Some((Op::Yield, slots))) => slots.checked_sub(1),
            (GeneratorState::Running | GeneratorState::Finished, Some(_)) => Some(0),
            _ => None,
        };
        if expected_slots != Some(generator.slots.len()) {
            return Err(fault("a generator could not have stopped like this"));
        }
        Ok(generator)
    }

    fn class(&mut self, kind: u8) -> Result<Class> {
        Ok(Class {
            name: self.value()?,
            qualified_name: self.value()?,
            base: self.value()?,
            builtin: self.input.choice(Type::ALL)?,
            attributes: self.dict()?,
            lineage: (kind == kind::CLASS_WITH_LINEAGE).then(|| self.lineage()).transpose()?,
        })
    }

    fn lineage(&mut self) -> Result<Box<Lineage>> {
        let (metaclass, bases, order) = (self.value()?, self.sequence()?, self.sequence()?);
        if bases.len().max(order.len()) >= ANCESTORS_MAX {
            return Err(fault("a class has too many ancestors"));
        }
        Ok(Box::new(Lineage { metaclass, bases: bases.into(), order: order.into() }))
    }

    fn instance(&mut self) -> Result<Instance> {
        Ok(Instance { class: self.value()?, attributes: self.value()?, payload: self.value()? })
    }

    fn packed_instance(&mut self) -> Result<Instance> {
        let (class, referent, input) = (self.value()?, self.value()?, &mut self.input);
        let (kind, small) = (input.choice(&Kind::ALL)?, input.byte()? as i8);
        let packed = Packed { kind, small, high: input.signed()? as i32, low: input.unsigned()? };
        if !crate::library::packed::is_valid(packed) {
            return Err(fault("a date or a time is out of range"));
        }
        Ok(Instance::of_packed(class, packed, referent))
    }

    fn exception(&mut self) -> Result<Exception> {
        Ok(Exception {
            arguments: self.value()?,
            cause: self.value()?,
            context: self.value()?,
            generators: self.value()?,
            suppress_context: self.input.flag()?,
            traceback: (0..self.input.count()?).map(|_| self.position()).collect::<Result<_>>()?,
        })
    }

    fn position(&mut self) -> Result<Position> {
        let (routine, pc) = (self.routine()?, self.input.index()?);
        if pc as usize >= self.context.program.routine(routine).code.ops.len() {
            return Err(fault("a traceback names an instruction that does not exist"));
        }
        Ok(Position { routine, pc })
    }
}
