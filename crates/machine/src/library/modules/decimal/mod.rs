//! The native fast path of `decimal`.
//!
//! `Decimal` is the class of CPython's `_pydecimal`, so a value is an ordinary instance with a sign, a string
//! of digits and an exponent, and needs nothing special in an image. `decimal.py` puts these natives in
//! front of its common methods. Each gives `None`, having changed nothing, for any case that is not plain:
//! an infinity or a NaN, a trap, an exponent near its limits, or very many digits.

mod arithmetic;

use num_bigint::BigUint;

use self::arithmetic::{Coefficient, DIGITS_MAX, Finite, Loss, Precision, Rounding};
use crate::bytecode::{BinaryOp, Op};
use crate::error::Result;
use crate::heap::{Dict, Heap, Instance, Object};
use crate::library::number::spec::Spec;
use crate::library::{Args, Native, number};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("decimal.add", |m, args| calculate(m, args, Operation::Add)),
    Native::function("decimal.subtract", |m, args| calculate(m, args, Operation::Subtract)),
    Native::function("decimal.multiply", |m, args| calculate(m, args, Operation::Multiply)),
    Native::function("decimal.divide", |m, args| calculate(m, args, Operation::Divide)),
    Native::function("decimal.divide_int", |m, args| calculate(m, args, Operation::DivideInt)),
    Native::function("decimal.remainder", |m, args| calculate(m, args, Operation::Remainder)),
    Native::function("decimal.plus", |m, args| calculate(m, args, Operation::Plus)),
    Native::function("decimal.minus", |m, args| calculate(m, args, Operation::Minus)),
    Native::function("decimal.quantize", |m, args| calculate(m, args, Operation::Quantize)),
    Native::function("decimal.round", |m, args| calculate(m, args, Operation::Round)),
    Native::function("decimal.compare", |machine, args| compare(&machine.heap, args.exactly()?)),
    Native::function("decimal.parse", |machine, args| {
        let [class, value] = args.exactly()?;
        parse(&mut machine.heap, class, value)
    }),
    Native::function("decimal.text", text),
    Native::function("decimal.format", format),
    Native::function("decimal.hash", hash),
];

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
/// Only so many of the first attributes are searched.
const ATTRIBUTES_MAX: usize = 16;
const SMALL_FUEL: usize = 10;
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
}

struct Context {
    classes: [Value; 3],
    precision: Precision,
    /// The least and the greatest exponent of a first digit.
    limits: [i64; 2],
    flags: Value,
    traps: Value,
}

/// The attributes with these names, if the value is a `Decimal` or a `Context` that has them all.
#[inline]
fn attributes<const N: usize>(
    heap: &Heap,
    value: Value,
    names: [Value; N],
) -> Option<([&Value; N], Value)> {
    let Object::Instance(instance) = heap.peek(value)? else { return None };
    let shared = heap.inherited(instance.class, SHARED).ok()??;
    let Object::Dict(table) = heap.peek(instance.attributes)? else { return None };
    let mut found = [&Value::NONE; N];
    // They are usually in this order, so each search goes on from the last.
    let entries = &table.entries()[..table.entries().len().min(ATTRIBUTES_MAX)];
    let mut rest = entries.iter();
    for (slot, name) in found.iter_mut().zip(names) {
        let is_it = |entry: &&(Value, Value)| entry.0 == name;
        *slot = &rest.find(is_it).or_else(|| entries.iter().find(is_it))?.1;
    }
    Some((found, shared))
}

/// The sign, digits and exponent of a finite `Decimal`.
#[inline]
fn parts(heap: &Heap, value: Value) -> Option<(bool, &[u8], i64)> {
    let ([sign, digits, exponent], _) = attributes(heap, value, [FIELDS[0], FIELDS[1], FIELDS[2]])?;
    let exponent = exponent.as_int().filter(|it| it.unsigned_abs() < MAGNITUDE_MAX as u64)?;
    let digits =
        heap.str_bytes(digits).ok().filter(|digits| (1..=DIGITS_MAX).contains(&digits.len()))?;
    Some((sign.as_int()? != 0, digits, exponent))
}

/// A finite `Decimal`, or a small integer.
#[inline]
fn read<C: Coefficient>(heap: &Heap, value: Value) -> Option<Finite<C>> {
    if let Some(int) = value.as_int() {
        return Some(Finite {
            is_negative: int < 0,
            coefficient: int.unsigned_abs().into(),
            exponent: 0,
        });
    }
    let (is_negative, digits, exponent) = parts(heap, value)?;
    Some(Finite { is_negative, coefficient: C::from_digits(digits)?, exponent })
}

fn store(
    heap: &mut Heap,
    class: Value,
    is_negative: bool,
    digits: &str,
    exponent: i64,
) -> Result<Value> {
    let values =
        [Value::int(is_negative.into()), heap.new_str(digits)?, Value::int(exponent), Value::FALSE];
    let attributes =
        heap.allocate(Object::Dict(Dict::from_entries(FIELDS.into_iter().zip(values).collect())))?;
    heap.allocate(Object::Instance(Instance { class, attributes, payload: Value::UNBOUND }))
}

fn rounding(name: &Value) -> Option<Rounding> {
    Some(match name.as_short_bytes()? {
        b"ROUND_HALF_EVEN" => Rounding::HalfEven,
        b"ROUND_HALF_UP" => Rounding::HalfUp,
        b"ROUND_HALF_DOWN" => Rounding::HalfDown,
        b"ROUND_DOWN" => Rounding::Down,
        b"ROUND_UP" => Rounding::Up,
        b"ROUND_CEILING" => Rounding::Ceiling,
        b"ROUND_FLOOR" => Rounding::Floor,
        b"ROUND_05UP" => Rounding::ZeroFiveUp,
        _ => return None,
    })
}

impl Context {
    /// What `getcontext` would give, if that exists already.
    #[inline]
    fn current(heap: &Heap, shared: Value) -> Option<Value> {
        let &[.., current, variable] = heap.items(shared).ok()? else { return None };
        let Object::Instance(variables) = heap.peek(*heap.items(current).ok()?.first()?)? else {
            return None;
        };
        let values = heap
            .lookup_bits(heap.dict(variables.attributes).ok()?, const { Value::name("_values") })?;
        heap.lookup_bits(heap.dict(values).ok()?, variable)
    }

    /// `None` stands for the current context.
    #[inline]
    fn read(heap: &Heap, context: Value, operands: &[Value]) -> Option<Context> {
        let current =
            || operands.iter().find_map(|it| Context::current(heap, attributes(heap, *it, [])?.1));
        let context = if context.is_none() { current()? } else { context };
        use Value as V;
        let names = const {
            [
                V::name("prec"),
                V::name("rounding"),
                V::name("Emin"),
                V::name("Emax"),
                V::name("clamp"),
                V::name("traps"),
                V::name("flags"),
            ]
        };
        let ([digits, mode, lowest, highest, clamp, traps, flags], shared) =
            attributes(heap, context, names)?;
        let digits = digits.as_int().filter(|digits| (1..MAGNITUDE_MAX).contains(digits))?;
        (clamp.as_int()? == 0).then_some(Context {
            classes: *heap.items(shared).ok()?.first_chunk()?,
            precision: Precision { digits, rounding: rounding(mode)? },
            limits: [lowest.as_int()?, highest.as_int()?],
            flags: *flags,
            traps: *traps,
        })
    }

    /// Sets the flags for a loss. Returns `false`, having set none, if it is trapped.
    fn signal(&self, heap: &mut Heap, loss: Loss) -> Result<bool> {
        let signals = match loss {
            Loss::Nothing => return Ok(true),
            Loss::Rounded => &self.classes[2..],
            Loss::Inexact => &self.classes[1..],
        };
        let (traps, flags) = (heap.plain(self.traps)?, heap.plain(self.flags)?);
        for signal in signals {
            if heap.lookup_bits(heap.dict(traps)?, *signal) != Some(Value::FALSE) {
                return Ok(false);
            }
        }
        for signal in signals {
            // A flag that is set already is left alone, so that a restored context stays clean.
            if heap.lookup_bits(heap.dict(flags)?, *signal) != Some(Value::TRUE) {
                heap.insert(flags, *signal, Value::TRUE)?;
            }
        }
        Ok(true)
    }
}

/// `operation(left, right, context, rounding=None)`
fn calculate(machine: &mut Machine, args: Args<'_>, operation: Operation) -> Result<Value> {
    let (operands, context, mode) = match *args.any_number()? {
        [left, right, context] | [left, right, context, Value::NONE] => {
            ([left, right], context, None)
        }
        [left, right, context, mode] => ([left, right], context, Some(mode)),
        _ => return Err(args.error("got the wrong number of arguments")),
    };
    calculated(&mut machine.heap, operation, operands, context, mode)
}

#[inline]
fn calculated(
    heap: &mut Heap,
    operation: Operation,
    operands: [Value; 2],
    context: Value,
    mode: Option<Value>,
) -> Result<Value> {
    heap.charge(SMALL_FUEL)?;
    let Some(mut context) = Context::read(heap, context, &operands) else { return Ok(Value::NONE) };
    if let Some(mode) = mode {
        let Some(mode) = rounding(&mode) else { return Ok(Value::NONE) };
        context.precision.rounding = mode;
    }
    if let Some(result) = result_of::<u128>(heap, operation, operands, &context) {
        return finish(heap, &context, result);
    }
    pay_for_large(heap, operands, context.precision.digits)?;
    let result = result_of::<BigUint>(heap, operation, operands, &context);
    result.map_or(Ok(Value::NONE), |result| finish(heap, &context, result))
}

/// Whether it is an instance of `Decimal` itself.
#[inline]
pub fn is_decimal(heap: &Heap, value: Value) -> bool {
    let Some(Object::Instance(instance)) = heap.peek(value) else { return false };
    let shared =
        heap.inherited(instance.class, SHARED).ok().flatten().and_then(|shared| heap.peek(shared));
    matches!(shared, Some(Object::Tuple(shared)) if shared.first() == Some(&instance.class))
}

/// The value of an operator's instruction, without running a special method. The left operand [`is_decimal`].
pub fn operate(heap: &mut Heap, op: Op, operands: [Value; 2]) -> Result<Option<Value>> {
    let class = |value| heap.instance(value).ok().flatten().map(|it| it.class);
    if operands[1].as_int().is_none() && class(operands[1]) != class(operands[0]) {
        return Ok(None);
    }
    let operation = match op {
        Op::Binary(op) | Op::InPlace(op) => match op {
            BinaryOp::Add => Operation::Add,
            BinaryOp::Subtract => Operation::Subtract,
            BinaryOp::Multiply => Operation::Multiply,
            BinaryOp::Divide => Operation::Divide,
            _ => return Ok(None),
        },
        Op::Compare(op) => {
            return Ok(compare(heap, operands)?
                .as_int()
                .map(|order| Value::bool(op.holds(Some(order.cmp(&0))))));
        }
        _ => return Ok(None),
    };
    Ok(Some(calculated(heap, operation, operands, Value::NONE, None)?).filter(|it| !it.is_none()))
}

fn pay_for_large(heap: &Heap, operands: [Value; 2], precision: i64) -> Result<()> {
    let [left, right] =
        operands.map(|it| parts(heap, it).map_or((0, 0), |(_, digits, at)| (digits.len(), at)));
    let shift = left.1.abs_diff(right.1).saturating_add(precision as u64).min(DIGITS_MAX as u64);
    heap.charge(LARGE_FUEL + (left.0 + right.0 + shift as usize) * FUEL_PER_LARGE_DIGIT)
}

#[inline]
fn result_of<C: Coefficient>(
    heap: &Heap,
    operation: Operation,
    [left, right]: [Value; 2],
    context: &Context,
) -> Option<(Finite<C>, Loss)> {
    let (one, other) = (read::<C>(heap, left)?, read::<C>(heap, right)?);
    let precision @ Precision { digits, rounding } = context.precision;
    let [lowest, highest] = context.limits;
    // Rounding may add a digit, so the greatest exponent is left to Python too.
    let is_normal = |number: &Finite<C>| number.exponent >= lowest && number.adjusted() < highest;
    let zero = Finite { is_negative: false, coefficient: C::zero(), exponent: one.exponent };
    let exact = match operation {
        Operation::Add => one.sum(&other, rounding)?,
        Operation::Subtract => one.sum(&other.negated(), rounding)?,
        Operation::Multiply => one.product(&other)?,
        Operation::Divide => one.quotient(&other, digits)?,
        Operation::DivideInt => one.whole_quotient(&other, digits).map(|[whole, _]| whole)?,
        Operation::Remainder => one.whole_quotient(&other, digits).map(|[_, rest]| rest)?,
        Operation::Plus => zero.sum(&one, rounding)?,
        Operation::Minus => zero.sum(&one.negated(), rounding)?,
        Operation::Quantize | Operation::Round => {
            let places = || right.as_int().filter(|it| it.unsigned_abs() < MAGNITUDE_MAX as u64);
            let exponent = if operation == Operation::Round { -places()? } else { other.exponent };
            let fits = |(it, _): &(Finite<C>, Loss)| {
                is_normal(it) && it.coefficient.digit_count() <= digits
            };
            return one.rescaled(exponent, rounding).filter(fits);
        }
    };
    Some(exact).filter(is_normal)?.rounded(precision)
}

#[inline]
fn finish<C: Coefficient>(
    heap: &mut Heap,
    context: &Context,
    (number, loss): (Finite<C>, Loss),
) -> Result<Value> {
    if !context.signal(heap, loss)? {
        return Ok(Value::NONE);
    }
    number.coefficient.with_digits(|digits| {
        store(heap, context.classes[0], number.is_negative, digits, number.exponent)
    })
}

/// -1, 0 or 1.
fn compare(heap: &Heap, operands: [Value; 2]) -> Result<Value> {
    fn order<C: Coefficient>(heap: &Heap, [left, right]: [Value; 2]) -> Option<Value> {
        Some(Value::int(read::<C>(heap, left)?.order(&read(heap, right)?)? as i64))
    }
    heap.charge(SMALL_FUEL)?;
    if let Some(order) = order::<u128>(heap, operands) {
        return Ok(order);
    }
    pay_for_large(heap, operands, 0)?;
    Ok(order::<BigUint>(heap, operands).unwrap_or(Value::NONE))
}

/// A call of `Decimal` itself with one plain argument, without running its `__new__`.
pub fn new_decimal(heap: &mut Heap, class: Value, arguments: &[Value]) -> Result<Option<Value>> {
    let shared = heap.inherited(class, SHARED)?.and_then(|shared| heap.items(shared).ok());
    match (shared, arguments) {
        (Some([decimal, ..]), [value]) if *decimal == class => {
            Ok(Some(parse(heap, class, *value)?).filter(|it| !it.is_none()))
        }
        _ => Ok(None),
    }
}

/// An instance of the class, from a small integer, a finite `Decimal`, or a short string of ASCII digits with no exponent.
fn parse(heap: &mut Heap, class: Value, value: Value) -> Result<Value> {
    heap.charge(2 * SMALL_FUEL)?;
    // Making the first `Decimal` also makes the current context, which is left to the general method.
    let shared = heap.class(class)?.and(heap.inherited(class, SHARED)?);
    let is_decimal = shared.is_some_and(|shared| Context::current(heap, shared).is_some());
    let from_text = || {
        let text =
            heap.str(&value).ok().filter(|text| text.len() <= u128::MAX.ilog10() as usize)?;
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let high =
            u128::from_digits(whole.as_bytes())? * u128::power_of_ten(fraction.len() as i64)?;
        let coefficient = high + u128::from_digits(fraction.as_bytes())?;
        let number = Finite {
            is_negative: text.starts_with('-'),
            coefficient,
            exponent: -(fraction.len() as i64),
        };
        (whole.len() + fraction.len() > 0).then_some(number)
    };
    let is_text = value.is_short_str() || matches!(heap.peek(value), Some(Object::Str { .. }));
    match if is_text { from_text() } else { read::<u128>(heap, value) }.filter(|_| is_decimal) {
        Some(it) => it
            .coefficient
            .with_digits(|digits| store(heap, class, it.is_negative, digits, it.exponent)),
        None => Ok(Value::NONE),
    }
}

/// Digits with so many of them after a point, and how many are before it.
fn with_point(digits: &str, places: usize) -> (String, usize) {
    let mut text = format!("{digits:0>width$}", width = places + 1);
    let whole = text.len() - places;
    if places > 0 {
        text.insert(whole, '.');
    }
    (text, whole)
}

/// `text(number)`, if it is written without an exponent.
fn text(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let heap = &mut machine.heap;
    let Some((is_negative, digits, exponent)) = parts(heap, args.exactly::<1>()?[0]) else {
        return Ok(Value::NONE);
    };
    heap.charge(SMALL_FUEL + digits.len())?;
    if exponent > 0 || exponent + digits.len() as i64 <= -6 || !digits.is_ascii() {
        return Ok(Value::NONE);
    }
    let (mut text, _) = with_point(&String::from_utf8_lossy(digits), -exponent as usize);
    if is_negative {
        text.insert(0, '-');
    }
    heap.new_str(text)
}

/// `format(number, spec, context)`, for a spec such as `>12,.2f`.
fn format(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value, spec, context] = args.exactly()?;
    let heap = &mut machine.heap;
    let text = heap.str(&spec)?;
    heap.charge(4 * SMALL_FUEL + text.len())?;
    let prepare = || {
        let spec = Spec::parse(text)
            .ok()
            .filter(|it| matches!(it.kind, Some('f' | 'F')) && it.grouping != Some('_'))?;
        // The C module refuses a `0` before the width if there is an alignment too.
        let has_zero = text
            .split('.')
            .next()?
            .split(|it: char| !it.is_ascii_digit())
            .any(|it| it.starts_with('0'));
        let is_plain = !spec.alternate && !spec.no_negative_zero && !has_zero;
        let number = read::<u128>(heap, value).filter(|_| is_plain)?;
        let places = spec.precision.unwrap_or(number.exponent.min(0).unsigned_abs() as usize);
        let exponent = -i64::try_from(places).ok().filter(|places| *places <= DIGITS_MAX as i64)?;
        Some((
            spec,
            number
                .rescaled(exponent, Context::read(heap, context, &[value])?.precision.rounding)?
                .0,
            places,
        ))
    };
    let Some((spec, number, places)) = prepare() else { return Ok(Value::NONE) };
    let (body, whole) = number.coefficient.with_digits(|digits| with_point(digits, places));
    let text =
        number::lay_out(heap, &spec, number::sign(number.is_negative, &spec), body, whole, 3)?;
    heap.new_str(text)
}

/// `hash(number)`, which is that of an equal integer or float.
fn hash(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    const MODULUS: u128 = (1 << 61) - 1;
    const INVERSE_OF_TEN: u128 = 2_075_258_708_292_324_556;
    let number = read::<u128>(&machine.heap, args.exactly::<1>()?[0]);
    let Some(number) = number.filter(|it| it.exponent.abs() <= DIGITS_MAX as i64) else {
        return Ok(Value::NONE);
    };
    let (steps, factor) =
        (number.exponent.unsigned_abs(), if number.exponent < 0 { INVERSE_OF_TEN } else { 10 });
    machine.heap.charge(SMALL_FUEL + steps as usize)?;
    let residue = (0..steps)
        .fold(number.coefficient % MODULUS, |residue, _| residue * factor % MODULUS)
        as i64;
    Ok(Value::int(crate::heap::valid_hash(if number.is_negative { -residue } else { residue })))
}
