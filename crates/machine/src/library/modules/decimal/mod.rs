//! The shortcuts of `decimal`.
//!
//! `Decimal` is the class of CPython's `_pydecimal`. A finite value of up to 28 digits is a packed instance
//! (`heap/packed.rs`). Any other has a sign, a string of digits and an exponent in its slots. The shortcuts
//! read both, and decline any case that is not plain: an infinity or a NaN, a trap, an exponent near its
//! limits, or very many digits.

mod arithmetic;
mod context;
mod keys;
mod money;
mod text;

use std::cmp::Ordering;

use num_bigint::BigUint;

use self::Operation::*;
use self::arithmetic::{Coefficient, DIGITS_MAX, Finite, Loss, Precision, Rounding};
pub use self::context::Context;
pub use self::keys::{hash, key};
pub use self::money::exact_result;
use crate::bytecode::BinaryOp;
use crate::error::Result;
use crate::heap::{Heap, Kind, Object, Packed};
use crate::library::shortcut::{Known, Shortcut, Shortcuts, require};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

/// These give `None` where a shortcut would decline. An operator's instruction does not need them for packed
/// operands. Only programs that an earlier release built call the last seven.
pub const NATIVES: &[Native] = &[
    Native::function("decimal.add", |m, args| native(m, args, |h, it| calculate(h, Add, it))),
    Native::function("decimal.subtract", |m, args| {
        native(m, args, |h, it| calculate(h, Subtract, it))
    }),
    Native::function("decimal.multiply", |m, args| {
        native(m, args, |h, it| calculate(h, Multiply, it))
    }),
    Native::function("decimal.divide", |m, args| native(m, args, |h, it| calculate(h, Divide, it))),
    Native::function("decimal.divide_int", |m, args| {
        native(m, args, |h, it| calculate(h, DivideInt, it))
    }),
    Native::function("decimal.remainder", |m, args| {
        native(m, args, |h, it| calculate(h, Remainder, it))
    }),
    Native::function("decimal.compare", |m, args| native(m, args, compare)),
    Native::function("decimal.parse", |m, args| native(m, args, new)),
    Native::function("decimal.plus", |m, args| native(m, args, |h, it| calculate(h, Plus, it))),
    Native::function("decimal.minus", |m, args| native(m, args, |h, it| calculate(h, Minus, it))),
    Native::function("decimal.quantize", |m, args| {
        native(m, args, |h, it| calculate(h, Quantize, it))
    }),
    Native::function("decimal.round", |m, args| native(m, args, |h, it| calculate(h, Round, it))),
    Native::function("decimal.text", |m, args| native(m, args, to_str)),
    Native::function("decimal.format", |m, args| native(m, args, format)),
    Native::function("decimal.hash", |m, args| native(m, args, hash_method)),
];

pub const SHORTCUTS: Shortcuts = (
    "_fastdecimal",
    &[
        ("_signal_dict", context::copy_of_signals),
        ("_Quick.__new__", new),
        ("_Quick.quantize", |heap, args| {
            let &[number, model, rounding, context] = args else { return None };
            calculate(heap, Quantize, &[number, model, context, rounding])
        }),
        ("_Quick.__round__", |heap, args| match *args {
            [number, Value::NONE] => to_int(heap, number, Rounding::HalfEven),
            [number, places] => calculate(heap, Round, &[number, places, Value::NONE]),
            _ => None,
        }),
        ("_Quick.__str__", to_str),
        ("_Quick.__format__", |heap, args| {
            require(args.get(2).is_none_or(|it| it.is_none()))?;
            format(heap, args)
        }),
        ("_Quick.__hash__", hash_method),
        ("_Quick.__int__", |heap, args| to_int(heap, *args.first()?, Rounding::Down)),
        ("_Quick.__float__", to_float),
        ("_Quick.__neg__", |heap, args| of_one(heap, Minus, args)),
        ("_Quick.__pos__", |heap, args| of_one(heap, Plus, args)),
        ("_Quick.__abs__", |heap, args| {
            let &[number, Value::TRUE, _] = args else { return None };
            of_one(heap, if read::<u128>(heap, number)?.is_negative { Minus } else { Plus }, args)
        }),
        ("_Quick.normalize", |heap, args| of_one(heap, Normalize, args)),
        ("_Quick.scaleb", |heap, args| calculate(heap, Scale, args)),
        ("_Quick.__pow__", |heap, args| {
            let &[base, power, Value::NONE, context] = args else { return None };
            calculate(heap, Power, &[base, power, context])
        }),
        ("_Quick.__divmod__", |heap, args| {
            let pair = [calculate(heap, DivideInt, args)?, calculate(heap, Remainder, args)?];
            heap.new_tuple(pair).ok()
        }),
        ("_Quick.to_integral_value", to_integral),
    ],
);

pub const GENERAL_SHORTCUTS: Shortcuts = (
    "_pydecimal",
    &[
        ("_dec_from_triple", from_triple),
        ("Decimal.is_zero", |heap, args| {
            Some(Value::bool(read_small(heap, *args.first()?)?.coefficient == 0))
        }),
        ("Decimal.__bool__", |heap, args| {
            Some(Value::bool(read_small(heap, *args.first()?)?.coefficient != 0))
        }),
    ],
);

/// `Decimal` and `Context` both have this attribute. It is a tuple of `Decimal`, `Inexact` and `Rounded`, then
/// the list in which `_contextvars` keeps its current context, and the variable for the decimal context.
const SHARED: Value = Value::name("_shared__");
const FIELDS: [Value; 4] = [
    Value::name("_sign__"),
    Value::name("_int__"),
    Value::name("_exp__"),
    Value::name("_is_special__"),
];
/// Sums of a few exponents or precisions below this cannot overflow.
const MAGNITUDE_MAX: i64 = 1 << 60;
/// With any number of digits that a row can have, this is within the limits of every `Decimal`.
const EXPONENT_MAX: i64 = 999_999_999_000_000_000;
/// Only so many of the first attributes are searched.
const ATTRIBUTES_MAX: usize = 16;
const FACTORS_MAX: u8 = 12;
pub const SMALL_FUEL: usize = 5;
/// The price of an operation on large coefficients, before their digits are counted.
const LARGE_FUEL: usize = 200;
const FUEL_PER_LARGE_DIGIT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Add,
    Subtract,
    Multiply,
    Divide,
    DivideInt,
    Remainder,
    /// These two ignore their second operand.
    Plus,
    Minus,
    Quantize,
    /// It quantizes to as many places as the second operand says.
    Round,
    Normalize,
    /// The second operand of these two is a small integer. A power must be exact.
    Scale,
    Power,
}

fn native(machine: &mut Machine, args: Args<'_>, shortcut: Shortcut) -> Result<Value> {
    Ok(shortcut(&mut machine.heap, args.any_number()?).unwrap_or(Value::NONE))
}

impl Finite<u128> {
    #[inline(always)]
    fn of_packed(Packed { kind, small, high, low }: Packed) -> Self {
        let coefficient = u128::from(high as u32) << 64 | u128::from(low);
        Finite { is_negative: kind == Kind::NegativeDecimal, coefficient, exponent: small.into() }
    }
}

impl<C: Coefficient> Finite<C> {
    #[inline(always)]
    fn packed(&self) -> Option<Packed> {
        let coefficient = self.coefficient.to_u128()?;
        Some(Packed {
            kind: if self.is_negative { Kind::NegativeDecimal } else { Kind::Decimal },
            small: self.exponent.try_into().ok()?,
            high: u32::try_from(coefficient >> 64).ok()? as i32,
            low: coefficient as u64,
        })
    }

    /// As an instance of `Decimal` itself.
    #[inline(always)]
    fn store(&self, heap: &mut Heap, class: Value) -> Option<Value> {
        match self.packed() {
            Some(packed) => heap.new_packed(class, packed, Value::NONE),
            None => self.store_in_slots(heap, class),
        }
    }

    #[cold]
    fn store_in_slots(&self, heap: &mut Heap, class: Value) -> Option<Value> {
        self.coefficient
            .with_digits(|it| with_slots(heap, class, self.is_negative, it, self.exponent))
    }
}

pub fn attribute(packed: Packed, name: &[u8]) -> Option<Value> {
    let number = Finite::of_packed(packed);
    match name {
        b"_sign__" => Some(Value::int(number.is_negative.into())),
        b"_int__" => number.coefficient.with_digits(Value::short_str),
        b"_exp__" => Some(Value::int(number.exponent)),
        b"_is_special__" => Some(Value::FALSE),
        _ => None,
    }
}

pub fn digits(packed: Packed) -> String {
    Finite::of_packed(packed).coefficient.to_string()
}

/// The `Decimal` that has these digits, so many of them after its point.
#[inline(always)]
pub fn with_places(is_negative: bool, digits: u64, places: i8) -> Option<Packed> {
    let number =
        Finite { is_negative, coefficient: u128::from(digits), exponent: (-places).into() };
    number.packed()
}

/// What [`from_json`] makes, if that is packed.
pub fn packed_from_json(text: &str) -> Option<Packed> {
    text::parse(text.as_bytes())?.packed()
}

/// The `Decimal` for a JSON number.
#[inline]
pub fn from_json(heap: &mut Heap, text: &str) -> Option<Value> {
    let class = heap.known(Known::Decimal)?;
    if let Some(number) = text::parse(text.as_bytes()) {
        return number.store(heap, class);
    }
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let exponent = exponent.parse().ok().filter(|it| (-EXPONENT_MAX..EXPONENT_MAX).contains(it))?;
    let places = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let digits = mantissa.replace(['-', '.'], "");
    let zeros = digits.bytes().take_while(|it| *it == b'0').count().min(digits.len() - 1);
    with_slots(heap, class, text.starts_with('-'), &digits[zeros..], exponent - places as i64)
}

#[cold]
fn with_slots(
    heap: &mut Heap,
    class: Value,
    is_negative: bool,
    digits: &str,
    exponent: i64,
) -> Option<Value> {
    let digits = heap.new_str(digits).ok()?;
    let values = [Value::int(is_negative.into()), digits, Value::int(exponent), Value::FALSE];
    heap.with_slots(class, FIELDS.into_iter().zip(values).collect())
}

/// The other way.
pub fn to_json(heap: &Heap, value: Value) -> Option<text::Text> {
    heap.packed(value).and_then(|_| text::plainly(heap, value))
}

fn shared(heap: &Heap, class: Value) -> Option<&[Value; 5]> {
    heap.class(class).ok()??;
    heap.items(heap.inherited(class, SHARED).ok()??).ok()?.try_into().ok()
}

#[inline(always)]
fn class_of(heap: &Heap, value: Value) -> Option<Value> {
    let Object::Instance(instance) = heap.peek(value)? else { return None };
    Some(instance.class)
}

/// The slots with these names, if the value is a `Decimal` or a `Context` that has them all.
fn attributes<const N: usize>(
    heap: &Heap,
    value: Value,
    names: [Value; N],
) -> Option<([&Value; N], &[Value; 5])> {
    let Object::Instance(instance) = heap.peek(value)? else { return None };
    let Object::Dict(table) = heap.peek(instance.attributes)? else { return None };
    let mut found = [&Value::NONE; N];
    // They are usually in this order, so each search goes on from the last.
    let entries = &table.entries()[..table.entries().len().min(ATTRIBUTES_MAX)];
    let mut rest = entries.iter();
    for (slot, name) in found.iter_mut().zip(names) {
        let is_it = |entry: &&(Value, Value)| entry.0 == name;
        *slot = &rest.find(is_it).or_else(|| entries.iter().find(is_it))?.1;
    }
    Some((found, shared(heap, instance.class)?))
}

/// The sign, digits and exponent of a finite `Decimal` that is not packed.
fn parts(heap: &Heap, value: Value) -> Option<(bool, &[u8], i64)> {
    let ([sign, digits, exponent], _) = attributes(heap, value, [FIELDS[0], FIELDS[1], FIELDS[2]])?;
    let exponent = exponent.as_int().filter(|it| it.unsigned_abs() < MAGNITUDE_MAX as u64)?;
    let digits =
        heap.str_bytes(digits).ok().filter(|digits| (1..=DIGITS_MAX).contains(&digits.len()))?;
    Some((sign.as_int()? != 0, digits, exponent))
}

/// A packed `Decimal`, or a small integer.
#[inline(always)]
fn read_small(heap: &Heap, value: Value) -> Option<Finite<u128>> {
    if let Some(int) = value.as_int() {
        let coefficient = int.unsigned_abs().into();
        return Some(Finite { is_negative: int < 0, coefficient, exponent: 0 });
    }
    let (packed, _) = heap.packed(value)?;
    packed.kind.is_decimal().then(|| Finite::of_packed(packed))
}

/// Any finite `Decimal`, or a small integer.
#[inline(always)]
fn read<C: Coefficient>(heap: &Heap, value: Value) -> Option<Finite<C>> {
    if let Some(Finite { is_negative, coefficient, exponent }) = read_small(heap, value) {
        return Some(Finite { is_negative, coefficient: coefficient.into(), exponent });
    }
    let (is_negative, digits, exponent) = parts(heap, value)?;
    Some(Finite { is_negative, coefficient: C::from_digits(digits)?, exponent })
}

/// An operator's instruction.
#[inline(always)]
pub fn operate(heap: &mut Heap, op: BinaryOp, left: Value, right: Value) -> Option<Value> {
    match money::exact_result(heap, op, left, right) {
        Some((class, packed)) => {
            heap.new_packed(class, packed, Value::NONE).filter(|_| heap.pay(SMALL_FUEL).is_some())
        }
        None => operate_and_round(heap, op, [left, right]),
    }
}

#[inline(never)]
fn operate_and_round(heap: &mut Heap, op: BinaryOp, [left, right]: [Value; 2]) -> Option<Value> {
    let numbers = [read_small(heap, left)?, read_small(heap, right)?];
    let class = class_of(heap, left).or_else(|| class_of(heap, right))?;
    let context = Context::of(heap, Value::NONE, class)?;
    heap.pay(SMALL_FUEL)?;
    let result = match op {
        BinaryOp::Add => result_of(Add, numbers, &context),
        BinaryOp::Subtract => result_of(Subtract, numbers, &context),
        BinaryOp::Multiply => result_of(Multiply, numbers, &context),
        BinaryOp::Divide => return calculate(heap, Divide, &[left, right, Value::NONE]),
        BinaryOp::FloorDivide => return calculate(heap, DivideInt, &[left, right, Value::NONE]),
        BinaryOp::Modulo => return calculate(heap, Remainder, &[left, right, Value::NONE]),
        _ => None,
    };
    finish(heap, &context, result?)
}

/// The arguments are two operands, a context, and perhaps a rounding.
#[inline(never)]
fn calculate(heap: &mut Heap, operation: Operation, args: &[Value]) -> Option<Value> {
    let &[left, right, context, ref rounding @ ..] = args else { return None };
    heap.pay(2 * SMALL_FUEL)?;
    let class = class_of(heap, left).or_else(|| class_of(heap, right))?;
    let mut context = Context::of(heap, context, class)?;
    if let Some(name) = rounding.first().filter(|it| !it.is_none()) {
        context.precision.rounding = context::rounding(name)?;
    }
    require(!matches!(operation, Round | Scale | Power) || right.as_int().is_some())?;
    if let (Some(one), Some(other)) = (read::<u128>(heap, left), read(heap, right))
        && let Some(result) = result_of(operation, [one, other], &context)
    {
        return finish(heap, &context, result);
    }
    let numbers = read_large(heap, [left, right], context.precision.digits)?;
    finish(heap, &context, result_of(operation, numbers, &context)?)
}

/// The first argument is the operand, and the last a context.
fn of_one(heap: &mut Heap, operation: Operation, args: &[Value]) -> Option<Value> {
    calculate(heap, operation, &[*args.first()?, Value::int(0), *args.last()?])
}

fn to_integral(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let [value, name, context] = *args.first_chunk()?;
    let (number, context) =
        (read_small(heap, value)?, Context::of(heap, context, class_of(heap, value)?)?);
    let rounding =
        if name.is_none() { context.precision.rounding } else { context::rounding(&name)? };
    heap.pay(SMALL_FUEL)?;
    number.rescaled(number.exponent.max(0), rounding)?.0.store(heap, context.class)
}

/// Also pays for an operation on them.
#[cold]
fn read_large(heap: &Heap, [left, right]: [Value; 2], digits: i64) -> Option<[Finite<BigUint>; 2]> {
    heap.pay(LARGE_FUEL)?;
    let [one, other]: [Finite<BigUint>; 2] = [read(heap, left)?, read(heap, right)?];
    let shift = one.exponent.abs_diff(other.exponent).saturating_add(digits as u64);
    let digits = (one.coefficient.bits() + other.coefficient.bits()) / 3;
    heap.pay((digits + shift.min(DIGITS_MAX as u64)) as usize * FUEL_PER_LARGE_DIGIT)?;
    Some([one, other])
}

#[inline(always)]
fn result_of<C: Coefficient>(
    operation: Operation,
    [one, other]: [Finite<C>; 2],
    context: &Context,
) -> Option<(Finite<C>, Loss)> {
    let precision @ Precision { digits, rounding } = context.precision;
    let [lowest, highest] = context.limits;
    // Rounding may add a digit, so the greatest exponent is left to Python too.
    let is_normal = |number: &Finite<C>| {
        number.exponent >= lowest
            && number.coefficient.has_at_most(highest.saturating_sub(number.exponent))
    };
    let zero = || Finite { is_negative: false, coefficient: C::zero(), exponent: one.exponent };
    let exact = match operation {
        Add => one.sum(&other, rounding)?,
        Subtract => one.sum(&other.negated(), rounding)?,
        Multiply => one.product(&other)?,
        Divide => one.quotient(&other, digits)?,
        DivideInt => one.whole_quotient(&other, digits).map(|[whole, _]| whole)?,
        Remainder => one.whole_quotient(&other, digits).map(|[_, rest]| rest)?,
        Plus => zero().sum(&one, rounding)?,
        Minus => zero().sum(&one.negated(), rounding)?,
        Normalize => Some(one)
            .filter(|it| {
                (lowest..highest).contains(&it.exponent) && it.coefficient.has_at_most(digits)
            })?
            .normalized(),
        Scale => {
            let shift = other.coefficient.to_i64().filter(|it| *it <= digits)?;
            Finite {
                exponent: one.exponent + if other.is_negative { -shift } else { shift },
                ..one
            }
        }
        Power => {
            let factors = other.coefficient.to_u8().filter(|it| (1..=FACTORS_MAX).contains(it))?;
            require(!other.is_negative && !one.coefficient.is_zero() && one.packed().is_some())?;
            let power = (1..factors).try_fold(one.clone(), |power, _| power.product(&one))?;
            Some(power).filter(|it| it.coefficient.has_at_most(digits))?
        }
        Quantize | Round => {
            let places = || other.coefficient.to_i64().filter(|it| *it < MAGNITUDE_MAX);
            let sign = if other.is_negative { 1 } else { -1 };
            let exponent = if operation == Round { sign * places()? } else { other.exponent };
            let fits =
                |(it, _): &(Finite<C>, Loss)| is_normal(it) && it.coefficient.has_at_most(digits);
            return one.rescaled(exponent, rounding).filter(fits);
        }
    };
    require(is_normal(&exact))?;
    if exact.coefficient.has_at_most(digits) {
        Some((exact, Loss::Nothing))
    } else {
        exact.rounded(precision)
    }
}

#[inline(always)]
fn finish<C: Coefficient>(
    heap: &mut Heap,
    context: &Context,
    (number, loss): (Finite<C>, Loss),
) -> Option<Value> {
    context.signal(heap, loss)?;
    number.store(heap, context.class)
}

#[inline]
pub fn order(heap: &Heap, left: Value, right: Value) -> Option<Ordering> {
    read_small(heap, left)?.order(&read_small(heap, right)?)
}

/// -1, 0 or 1.
fn compare(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[left, right] = args else { return None };
    heap.pay(2 * SMALL_FUEL)?;
    let small = || read::<u128>(heap, left)?.order(&read(heap, right)?);
    let large = || read_large(heap, [left, right], 0).and_then(|[one, other]| one.order(&other));
    Some(Value::int(small().or_else(large)? as i64))
}

/// An instance of a class, from a small integer, a finite `Decimal`, or text with no exponent.
fn new(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let (&[class, value] | &[class, value, Value::NONE]) = args else { return None };
    heap.pay(SMALL_FUEL)?;
    // Making the first `Decimal` also makes the current context, which is left to the general method.
    let is_exact = Context::of(heap, Value::NONE, class)?.class == class;
    if is_exact && class_of(heap, value) == Some(class) && heap.packed(value).is_some() {
        return Some(value);
    }
    let number = heap.exact_str(&value).map_or_else(|| read(heap, value), text::parse)?;
    if is_exact { number.store(heap, class) } else { number.store_in_slots(heap, class) }
}

/// The general methods make their results with this, so those are packed too.
fn from_triple(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let [sign, digits, exponent, Value::FALSE] = *args else { return None };
    // Their steps on the way may have leading zeros, or no digits.
    let digits = heap.exact_str(&digits).filter(|it| matches!(it, [_] | [b'1'..=b'9', ..]))?;
    let (coefficient, exponent) = (u128::from_digits(digits)?, exponent.as_int()?);
    let packed = Finite { is_negative: sign.as_int()? != 0, coefficient, exponent }.packed()?;
    heap.new_packed(heap.known(Known::Decimal)?, packed, Value::NONE)
}

fn to_str(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    class_of(heap, *args.first()?)?;
    let text = text::plainly(heap, args[0])?;
    heap.str_of(&text)
}

fn format(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[value, spec, ..] = args else { return None };
    if spec == const { Value::name("") } {
        to_str(heap, args)
    } else {
        text::format(heap, value, spec)
    }
}

fn hash_method(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let number = read::<u128>(heap, *args.first()?)?;
    require(number.exponent.abs() <= DIGITS_MAX as i64)?;
    heap.pay(SMALL_FUEL + number.exponent.unsigned_abs() as usize)?;
    Some(Value::int(keys::hash_of(&number)))
}

fn to_int(heap: &Heap, value: Value, rounding: Rounding) -> Option<Value> {
    heap.pay(SMALL_FUEL)?;
    let (whole, _) = read_small(heap, value)?.rescaled(0, rounding)?;
    let magnitude = i64::try_from(whole.coefficient).ok()?;
    Some(Value::int(if whole.is_negative { -magnitude } else { magnitude }))
}

/// If the coefficient and the power of ten are both floats exactly, their quotient is rounded only once.
fn to_float(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let number = read_small(heap, *args.first()?)?;
    require(number.coefficient < 1 << f64::MANTISSA_DIGITS)?;
    let unit = u64::try_from(u128::power_of_ten(-number.exponent)?).ok()?;
    let magnitude = number.coefficient as u64 as f64 / unit as f64;
    Some(Value::float(if number.is_negative { -magnitude } else { magnitude }))
}
