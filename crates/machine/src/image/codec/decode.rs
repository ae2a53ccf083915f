//! Reading values. Whatever the bytes, a value that comes out refers only to things that exist.

use super::arena::oversized;
use super::externals::native_with;
use super::shapes::{SHAPE_KEYS_MAX, SHAPES_MAX, Shape, is_shape_key};
use super::wire::Reader;
use super::{Arena, Externals, Names, tag};
use crate::error::{Interrupt, Result, fault};
use crate::heap::{Id, VALUE_BYTES};
use crate::program::{ModuleId, Program, RoutineId};
use crate::types::Type;
use crate::value::Value;

/// What the numbers in an arena stand for.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub program: &'a Program,
    pub locals: Locals<'a>,
    /// Only a module has them.
    pub externals: Option<&'a Externals>,
}

/// The address that each of an arena's objects has, or is going to have.
#[derive(Clone, Copy)]
pub enum Locals<'a> {
    From(Id),
    Listed(&'a [Id]),
}

pub struct Decoder<'a> {
    pub input: Reader<'a>,
    pub(super) arena: &'a Arena,
    pub(super) context: Context<'a>,
    /// A few bytes can stand for a long sequence, so this bounds what is allocated for them.
    room_bytes: usize,
}

impl<'a> Decoder<'a> {
    #[inline]
    pub(super) fn new(
        arena: &'a Arena,
        bytes: &'a [u8],
        context: Context<'a>,
        room_bytes: usize,
    ) -> Decoder<'a> {
        Decoder { input: Reader { rest: bytes }, arena, context, room_bytes }
    }

    #[inline]
    pub fn value(&mut self) -> Result<Value> {
        let mut given = Value::NONE;
        self.give_value(|value| given = value)?;
        Ok(given)
    }

    fn rare_value(&mut self, tag: u8) -> Result<Value> {
        let program = self.context.program;
        Ok(match tag {
            tag::UNBOUND => Value::UNBOUND,
            tag::EXHAUSTED => Value::EXHAUSTED,
            tag::NONE => Value::NONE,
            tag::NOT_IMPLEMENTED => Value::NOT_IMPLEMENTED,
            tag::ELLIPSIS => Value::ELLIPSIS,
            tag::FALSE => Value::FALSE,
            tag::TRUE => Value::TRUE,
            tag::FLOAT => Value::float(f64::from_le_bytes(self.input.array()?)),
            tag::PADDED_FLOAT => {
                let zeros = self.input.byte()?;
                Value::padded_float(f64::from_le_bytes(self.input.array()?), zeros)
            }
            tag::TYPE => Value::builtin_type(self.input.choice(Type::ALL)?),
            tag::NATIVE => {
                let native = native_with(u32::from_le_bytes(self.input.array()?));
                Value::native(native.ok_or_else(|| fault("a native function is unknown"))?)
            }
            tag::MODULE => {
                Value::module(ModuleId(self.external(|all| &all.modules, program.modules.len())?))
            }
            tag::FROZEN => {
                let index = self.external(|all| &all.objects, program.objects.len())?;
                Value::object(Id::frozen(index as usize))
            }
            _ => return Err(fault("a value has an unknown tag")),
        })
    }

    #[inline(always)]
    fn short_str(&mut self, length: usize) -> Result<Value> {
        if let Some(ascii) =
            self.input.rest.first_chunk().and_then(|it| Value::short_ascii(*it, length))
        {
            self.input.rest = &self.input.rest[length..];
            return Ok(ascii);
        }
        let bytes = self.input.slice(length)?;
        match Value::short_if_ascii(bytes) {
            Some(ascii) => Ok(ascii),
            None => other_short_str(bytes).map(Value::by_words),
        }
    }

    /// A reference to another object of the arena, without a tag.
    #[inline]
    pub fn local(&mut self) -> Result<Id> {
        let number = self.input.index()?;
        if number as usize >= self.arena.count() {
            return Err(dangling());
        }
        Ok(self.context.locals.id(number))
    }

    /// The module that has this number in the program.
    pub fn module(&self, number: u32) -> Result<ModuleId> {
        let exists = (number as usize) < self.context.program.modules.len();
        exists.then_some(ModuleId(number)).ok_or_else(dangling)
    }

    pub fn routine(&mut self) -> Result<RoutineId> {
        let count = self.context.program.routines.len();
        self.external(|all| &all.routines, count).map(RoutineId)
    }

    /// The program's number for something of which it has `count`.
    fn external(&mut self, names: fn(&Externals) -> &Names, count: usize) -> Result<u32> {
        let number = match self.context.externals {
            Some(externals) => self.input.choice(names(externals).list())?,
            None => self.input.index()?,
        };
        if (number as usize) < count { Ok(number) } else { Err(dangling()) }
    }

    pub fn sequence(&mut self) -> Result<Vec<Value>> {
        self.sequence_with_room(0)
    }

    pub fn sequence_with_room(&mut self, spare: usize) -> Result<Vec<Value>> {
        let count = self.input.index()? as usize;
        let size_bytes = count.saturating_mul(VALUE_BYTES);
        self.room_bytes = self.room_bytes.checked_sub(size_bytes).ok_or_else(oversized)?;
        // With a little to spare, the first append to a list does not copy it.
        let mut values = Vec::with_capacity(count + count / 16 + spare);
        while values.len() < count {
            if self.input.rest.first() == Some(&tag::RUN) {
                values.extend(self.run(count - values.len())?);
            } else {
                self.give_value(|value| values.push(value))?;
            }
        }
        Ok(values)
    }

    /// Hands over so many values, each with its position. They may be in runs.
    #[inline(always)]
    pub(super) fn values(
        &mut self,
        count: usize,
        mut take: impl FnMut(usize, Value),
    ) -> Result<()> {
        let mut index = 0;
        while index < count {
            let is_run = self.input.rest.first() == Some(&tag::RUN);
            let length_max = count - index;
            let mut take_next = |value| {
                take(index, value);
                index += 1;
            };
            if is_run {
                self.run(length_max)?.for_each(take_next);
            } else {
                self.give_value(&mut take_next)?;
            }
        }
        Ok(())
    }

    /// [`Decoder::value`] for loops. The commonest values go straight from registers to their
    /// place: read back whole from a `Result` that was written in halves, they stall the processor.
    #[inline(always)]
    fn give_value(&mut self, mut take: impl FnMut(Value)) -> Result<()> {
        match self.input.byte()? {
            tag @ tag::SMALL_INT.. => take(Value::int(i64::from(tag - tag::SMALL_INT))),
            tag::INT => take(Value::int(self.input.signed()?)),
            tag::LOCAL => take(Value::object(self.local()?)),
            tag @ tag::SHORT_STR.. => take(self.short_str(usize::from(tag - tag::SHORT_STR))?),
            tag => take(self.rare_value(tag)?.by_words()),
        }
        Ok(())
    }

    #[inline]
    fn run(&mut self, length_max: usize) -> Result<impl Iterator<Item = Value> + use<'a>> {
        self.input.byte()?;
        let (first, length) = (self.input.index()?, self.input.index()?);
        let end = first.saturating_add(length);
        if length as usize > length_max || end as usize > self.arena.count() {
            return Err(dangling());
        }
        let locals = self.context.locals;
        Ok((first..end).map(move |number| Value::object(locals.id(number))))
    }

    #[cold]
    pub(super) fn shapes(&mut self) -> Result<Vec<Shape>> {
        let mut shapes = Vec::new();
        while !self.input.rest.is_empty() {
            let count = self.input.count()?;
            if shapes.len() == SHAPES_MAX || count > SHAPE_KEYS_MAX {
                return Err(fault("the table of shapes is too large"));
            }
            let mut keys = Vec::with_capacity(count);
            (0..count).try_for_each(|_| self.give_value(|key| keys.push(key)))?;
            if !keys.iter().copied().all(is_shape_key) {
                return Err(fault("a shape has a key that no shape may have"));
            }
            shapes.push(keys.into());
        }
        Ok(shapes)
    }
}

impl Locals<'_> {
    /// The number must be below the arena's count.
    #[inline]
    fn id(self, number: u32) -> Id {
        match self {
            Locals::From(first) => Id::from_bits(first.to_bits() + number),
            Locals::Listed(ids) => ids[number as usize],
        }
    }
}

fn other_short_str(bytes: &[u8]) -> Result<Value> {
    let text = str::from_utf8(bytes).ok().and_then(Value::short_str);
    text.ok_or_else(|| fault("a string is not UTF-8"))
}

#[cold]
fn dangling() -> Interrupt {
    fault("a reference leads nowhere")
}
