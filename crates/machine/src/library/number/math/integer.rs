//! The functions of `math` on integers.

use std::borrow::Cow;

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Signed, ToPrimitive};

use crate::error::{Result, fault, value_error};
use crate::heap::Heap;
use crate::library::number::{Int, big, overflow};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("math.comb", comb),
    Native::function("math.factorial", factorial),
    Native::function("math.gcd", |machine, args| fold(machine, args, 0, gcd)),
    Native::function("math.isqrt", isqrt),
    Native::function("math.lcm", |machine, args| fold(machine, args, 1, lcm)),
    Native::function("math.perm", perm),
    Native::function("_number_index", |machine, args| {
        let [value] = args.exactly()?;
        machine.index(value)
    }),
];

/// What it costs to convert and use one argument among many.
const ITEM_FUEL: usize = 4;
/// A product of up to this many factors is not worth splitting.
const RUN_FACTORS_MAX: u64 = 16;

/// The items as they are, unless one could call the program: then a helper converts them all.
pub(super) fn converted<'a>(
    machine: &mut Machine,
    items: &'a [Value],
    helper: &str,
) -> Result<Cow<'a, [Value]>> {
    machine.heap.charge(items.len() * ITEM_FUEL)?;
    for &item in items {
        if machine.heap.may_override(item)? {
            let all = machine.heap.new_tuple(items)?;
            let converted = machine.ask(helper, &[all])?;
            let converted = machine.heap.items(converted)?;
            // An answer can come from an image, so it is outside input like any other.
            if converted.len() != items.len() {
                return Err(fault("a conversion changed the number of items"));
            }
            return Ok(converted.to_vec().into());
        }
    }
    Ok(items.into())
}

type Combine = fn(&mut Heap, Value, Value) -> Result<Value>;

fn fold(machine: &mut Machine, args: Args<'_>, identity: i64, combine: Combine) -> Result<Value> {
    let mut result = Value::int(identity);
    for &item in converted(machine, args.any_number()?, "_number_indices")?.iter() {
        let item = machine.index(item)?;
        result = combine(&mut machine.heap, result, item)?;
    }
    Ok(result)
}

fn gcd(heap: &mut Heap, left: Value, right: Value) -> Result<Value> {
    let (left, right) = (Int::read(heap, &left)?, Int::read(heap, &right)?);
    if let (Int::Small(left), Int::Small(right)) = (left, right)
        && let Ok(divisor) = left.unsigned_abs().gcd(&right.unsigned_abs()).try_into()
    {
        return Ok(Value::int(divisor));
    }
    let divisor = big::gcd(heap, &left.to_big(), &right.to_big())?;
    heap.new_int(divisor)
}

fn lcm(heap: &mut Heap, left: Value, right: Value) -> Result<Value> {
    if left == Value::int(0) || right == Value::int(0) {
        return Ok(Value::int(0));
    }
    let divisor = gcd(heap, left, right)?;
    let big = |value| Int::read(heap, value).map(Int::to_big);
    let (quotient, _) = big::divide(heap, &*big(&left)?, &*big(&divisor)?)?;
    let multiple = big::multiply(heap, &quotient, &*big(&right)?)?.abs();
    heap.new_int(multiple)
}

fn isqrt(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [number] = args.exactly()?;
    let number = machine.index(number)?;
    let root = match Int::read(&machine.heap, &number)? {
        Int::Small(small @ 0..) => return Ok(Value::int(small.isqrt())),
        Int::Big(big) if big.is_positive() => {
            // Each of Newton's steps is a full division, and doubles the correct bits.
            let words = big::words(big).div_ceil(2);
            let steps = u64::from(words.ilog2()) + 2;
            big::charge(
                &machine.heap,
                big::division_operations(words, words).saturating_mul(steps),
            )?;
            big.sqrt()
        }
        _ => return Err(value_error("isqrt() argument must be nonnegative")),
    };
    machine.heap.new_int(root)
}

fn factorial(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [n] = args.exactly()?;
    let n = machine.index(n)?;
    let n = natural(&machine.heap, n, "factorial() not defined for negative values")?;
    let result = falling_product(&machine.heap, &n, factor_count(&n)?)?;
    machine.heap.new_int(result)
}

fn perm(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([n], [k]) = args.bind([""], [""])?;
    let Some(k) = k.filter(|k| !k.is_none()) else {
        return factorial(machine, Args { positional: &[n], ..args });
    };
    let Some((n, k)) = choice(machine, n, k)? else { return Ok(Value::int(0)) };
    let result = falling_product(&machine.heap, &n, factor_count(&k)?)?;
    machine.heap.new_int(result)
}

fn comb(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [n, k] = args.exactly()?;
    let Some((n, k)) = choice(machine, n, k)? else { return Ok(Value::int(0)) };
    let k = (&n - &k).min(k);
    let (heap, count) = (&mut machine.heap, factor_count(&k)?);
    let (ordered, orders) = (falling_product(heap, &n, count)?, falling_product(heap, &k, count)?);
    let (result, _) = big::divide(heap, &ordered, &orders)?;
    heap.new_int(result)
}

/// The arguments for choosing `k` of `n`, or `None` if there are not so many.
fn choice(machine: &mut Machine, n: Value, k: Value) -> Result<Option<(BigInt, BigInt)>> {
    let (n, k) = (machine.index(n)?, machine.index(k)?);
    let n = natural(&machine.heap, n, "n must be a non-negative integer")?;
    let k = natural(&machine.heap, k, "k must be a non-negative integer")?;
    Ok((k <= n).then_some((n, k)))
}

fn natural(heap: &Heap, int: Value, if_negative: &str) -> Result<BigInt> {
    let number = Int::read(heap, &int)?.to_big();
    big::charge(heap, big::words(&number))?;
    if number.is_negative() { Err(value_error(if_negative)) } else { Ok(number.into_owned()) }
}

fn factor_count(count: &BigInt) -> Result<u64> {
    let count = count.to_i64().map(i64::unsigned_abs);
    count.ok_or_else(|| overflow("argument should not exceed 9223372036854775807"))
}

/// `top * (top - 1) * ...`, with so many factors. Halving keeps the two sides of each product alike
/// in size, where multiplication is fastest, and bounds the recursion by the 64 bits of the count.
fn falling_product(heap: &Heap, top: &BigInt, count: u64) -> Result<BigInt> {
    big::reserve_bits(heap, top.bits().saturating_mul(count))?;
    if count > RUN_FACTORS_MAX {
        let half = count / 2;
        let upper = falling_product(heap, top, half)?;
        return big::multiply(heap, &upper, &falling_product(heap, &(top - half), count - half)?);
    }
    let Some(small) = top.to_u64() else {
        let multiply = |product, below| big::multiply(heap, &product, &(top - below));
        return (0..count).try_fold(BigInt::one(), multiply);
    };
    big::charge(heap, count * count)?;
    Ok((0..count).fold(BigInt::one(), |product, below| product * (small - below)))
}
