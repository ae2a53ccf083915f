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
        Ok(match self.input.byte()? {
            tag @ tag::SMALL_INT.. => Value::int(i64::from(tag - tag::SMALL_INT)),
            tag @ tag::SHORT_STR.. => self.short_str(usize::from(tag - tag::SHORT_STR))?,
            tag::LOCAL => Value::object(self.local()?),
            tag::INT => Value::int(self.input.signed()?),
            tag::FLOAT => Value::float(f64::from_le_bytes(self.input.array()?)),
            tag => self.rare_value(tag)?,
        })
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

    #[inline]
    fn short_str(&mut self, length: usize) -> Result<Value> {
        let ascii = self.input.rest.first_chunk().and_then(|it| Value::short_ascii(*it, length));
        let bytes = self.input.slice(length)?;
        let any = || Value::short_str(str::from_utf8(bytes).ok()?);
        ascii.or_else(any).ok_or_else(|| fault("a string is not UTF-8"))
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
        let count = self.input.index()? as usize;
        let size_bytes = count.saturating_mul(VALUE_BYTES);
        self.room_bytes = self.room_bytes.checked_sub(size_bytes).ok_or_else(oversized)?;
        // With a little to spare, the first append to a long list does not copy it.
        let mut values = Vec::with_capacity(count + count / 16);
        while values.len() < count {
            if self.input.rest.first() == Some(&tag::RUN) {
                self.run(count - values.len(), &mut values)?;
            } else {
                values.push(self.value()?);
            }
        }
        Ok(values)
    }

    fn run(&mut self, length_max: usize, values: &mut Vec<Value>) -> Result<()> {
        self.input.byte()?;
        let (first, length) = (self.input.index()?, self.input.index()?);
        let end = first.saturating_add(length);
        if length as usize > length_max || end as usize > self.arena.count() {
            return Err(dangling());
        }
        let locals = self.context.locals;
        values.extend((first..end).map(|number| Value::object(locals.id(number))));
        Ok(())
    }

    #[cold]
    pub(super) fn shapes(&mut self) -> Result<Vec<Shape>> {
        let mut shapes = Vec::new();
        while !self.input.rest.is_empty() {
            let count = self.input.count()?;
            if shapes.len() == SHAPES_MAX || count > SHAPE_KEYS_MAX {
                return Err(fault("the table of shapes is too large"));
            }
            let keys: Shape = (0..count).map(|_| self.value()).collect::<Result<_>>()?;
            if !keys.iter().copied().all(is_shape_key) {
                return Err(fault("a shape has a key that no shape may have"));
            }
            shapes.push(keys);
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

#[cold]
fn dangling() -> Interrupt {
    fault("a reference leads nowhere")
}
