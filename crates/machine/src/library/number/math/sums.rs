//! The functions of `math` over many floats, which keep the errors of their roundings.

use smallvec::SmallVec;

use crate::error::{Result, value_error};
use crate::library::number::overflow;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("math.dist", dist),
    Native::function("math.fsum", fsum),
    Native::function("math.hypot", hypot),
    Native::function("math.prod", prod),
    Native::function("_number_real", |machine, args| {
        let [value] = args.exactly()?;
        machine.real(value).map(Value::float)
    }),
];

type Floats = SmallVec<[f64; 8]>;

/// Asks once for all the items, if any of them could call the program.
fn reals(machine: &mut Machine, items: &[Value]) -> Result<Floats> {
    let items = super::integer::converted(machine, items, "_number_reals")?;
    items.iter().map(|&item| machine.real(item)).collect()
}

fn prod(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([items], [start]) = args.bind([""], ["*start"])?;
    machine.delegate("_number_product", &[items, start.unwrap_or(Value::int(1))])
}

/// A rounded sum, and exactly what the rounding lost. `large` must not be the smaller in magnitude.
fn add_exactly(large: f64, small: f64) -> (f64, f64) {
    let sum = large + small;
    (sum, small - (sum - large))
}

/// Shewchuk's algorithm: the exact sum is kept as floats that do not overlap, the smallest first.
fn fsum(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [items] = args.exactly()?;
    let items = machine.collect(items)?;
    let mut partials = Floats::new();
    let (mut non_finite, mut infinities) = (0.0, 0.0_f64);
    for term in reals(machine, &items)? {
        machine.heap.charge(partials.len())?;
        if term.is_finite() {
            add_to_partials(&mut partials, term)?;
        } else {
            non_finite += term;
            infinities += if term.is_nan() { 0.0 } else { term };
            partials.clear();
        }
    }
    if infinities.is_nan() {
        return Err(value_error("-inf + inf in fsum"));
    }
    let result = if non_finite == 0.0 { round_partials(partials) } else { non_finite };
    machine.heap.new_float(result)
}

fn add_to_partials(partials: &mut Floats, mut term: f64) -> Result<()> {
    partials.retain(|partial| {
        let is_larger = term.abs() >= partial.abs();
        (term, *partial) =
            if is_larger { add_exactly(term, *partial) } else { add_exactly(*partial, term) };
        *partial != 0.0
    });
    if !term.is_finite() {
        return Err(overflow("intermediate overflow in fsum"));
    }
    if term != 0.0 {
        partials.push(term);
    }
    Ok(())
}

fn round_partials(mut partials: Floats) -> f64 {
    let (mut sum, mut lost) = (partials.pop().unwrap_or(0.0), 0.0);
    while lost == 0.0 {
        let Some(partial) = partials.pop() else { return sum };
        (sum, lost) = add_exactly(sum, partial);
    }
    // What looked like a tie is none if there is more below it, in the same direction.
    let leans = partials.last().is_some_and(|next| (*next < 0.0) == (lost < 0.0));
    let other = sum + 2.0 * lost;
    if leans && other - sum == 2.0 * lost { other } else { sum }
}

fn hypot(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let result = norm(&reals(machine, args.any_number()?)?);
    machine.heap.new_float(result)
}

fn dist(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [from, to] = args.exactly()?;
    let (from, to) = (machine.collect(from)?, machine.collect(to)?);
    if from.len() != to.len() {
        return Err(value_error("both points must have the same number of dimensions"));
    }
    let paired: Vec<Value> = from.into_iter().zip(to).flat_map(<[Value; 2]>::from).collect();
    let sides: Floats = reals(machine, &paired)?.chunks(2).map(|pair| pair[0] - pair[1]).collect();
    let result = norm(&sides);
    machine.heap.new_float(result)
}

/// The root of the sum of squares, in doubled precision and with one step of Newton's method.
fn norm(sides: &[f64]) -> f64 {
    let longest = sides.iter().fold(0.0, |longest: f64, side| longest.max(side.abs()));
    if longest.is_finite() && sides.iter().any(|side| side.is_nan()) {
        return f64::NAN;
    }
    if longest == 0.0 || longest.is_infinite() || sides.len() == 1 {
        return longest;
    }
    let (_, exponent) = libm::frexp(longest);
    let mut squares = Squares { sum: 1.0, lost: 0.0 };
    for &side in sides {
        squares.add(libm::ldexp(side, -exponent), 1.0);
    }
    let root = squares.total().sqrt();
    squares.add(root, -1.0);
    libm::ldexp(root + squares.total() / (2.0 * root), exponent)
}

/// A sum of squares of numbers below 1. It starts at 1, so that it is never smaller than a term.
struct Squares {
    sum: f64,
    lost: f64,
}

impl Squares {
    fn add(&mut self, number: f64, sign: f64) {
        let square = number * number;
        let (sum, lost) = add_exactly(self.sum, sign * square);
        self.sum = sum;
        self.lost += lost + sign * libm::fma(number, number, -square);
    }

    fn total(&self) -> f64 {
        self.sum - 1.0 + self.lost
    }
}
