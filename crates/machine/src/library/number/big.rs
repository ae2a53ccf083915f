//! The costly operations on big integers, each of which pays before it works.
//!
//! A price follows the algorithm that `num-bigint` uses, and is counted in operations on 64-bit
//! words whatever the host's word is, so that every host agrees on an agent's fuel.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Pow, Signed, ToPrimitive, Zero};

use crate::error::{Result, value_error};
use crate::heap::Heap;

/// A unit of fuel is about five nanoseconds, and a product of two words takes under two.
const WORD_OPERATIONS_PER_FUEL: u64 = 3;
/// Up to this many words a product is schoolbook. Beyond, Karatsuba and Toom make it about n^1.5.
const SCHOOLBOOK_WORDS_MAX: u64 = 32;
/// What it costs to make and drop a temporary, in operations on words.
const TEMPORARY_OPERATIONS: u64 = 24;

pub fn words(number: &BigInt) -> u64 {
    number.bits() / 64 + 1
}

/// The least significant first. The crate's own conversion takes a step for each byte.
pub fn magnitude_bytes(number: &BigInt) -> Vec<u8> {
    let words: Vec<[u8; 8]> = number.iter_u64_digits().map(u64::to_le_bytes).collect();
    let mut bytes = words.into_flattened();
    bytes.truncate(number.bits().div_ceil(8) as usize);
    bytes
}

pub fn charge(heap: &Heap, word_operations: u64) -> Result<()> {
    let fuel = word_operations.saturating_add(TEMPORARY_OPERATIONS) / WORD_OPERATIONS_PER_FUEL;
    heap.charge(usize::try_from(fuel).unwrap_or(usize::MAX))
}

pub fn reserve_bits(heap: &Heap, bits: u64) -> Result<()> {
    heap.reserve(usize::try_from(bits / 8).unwrap_or(usize::MAX))
}

fn product_operations(left_words: u64, right_words: u64) -> u64 {
    let (short, long) = (left_words.min(right_words), left_words.max(right_words));
    long.saturating_mul(short.min(short.saturating_mul(SCHOOLBOOK_WORDS_MAX).isqrt()))
}

/// A long division is done by halves, and costs a few products. Even a short one makes copies.
pub fn division_operations(quotient_words: u64, divisor_words: u64) -> u64 {
    let products = product_operations(quotient_words + 4, divisor_words + 1).saturating_mul(2);
    products.saturating_add(3 * TEMPORARY_OPERATIONS)
}

pub fn multiply(heap: &Heap, left: &BigInt, right: &BigInt) -> Result<BigInt> {
    reserve_bits(heap, left.bits() + right.bits())?;
    charge(heap, product_operations(words(left), words(right)))?;
    Ok(left * right)
}

/// The floor of the quotient, and the remainder. The divisor must not be zero.
pub fn divide(heap: &Heap, dividend: &BigInt, divisor: &BigInt) -> Result<(BigInt, BigInt)> {
    let quotient_words = words(dividend).saturating_sub(words(divisor)) + 1;
    charge(heap, division_operations(quotient_words, words(divisor)))?;
    Ok(dividend.div_mod_floor(divisor))
}

pub fn shift_left(heap: &Heap, number: &BigInt, count: u64) -> Result<BigInt> {
    let bits = number.bits().saturating_add(count);
    reserve_bits(heap, bits)?;
    charge(heap, bits / 64)?;
    Ok(number << count)
}

/// The exponent must not be negative.
pub fn power(heap: &Heap, base: &BigInt, exponent: &BigInt) -> Result<BigInt> {
    if exponent.is_zero() {
        return Ok(BigInt::one());
    }
    if base.bits() <= 1 {
        return Ok(if exponent.is_odd() { base.clone() } else { base.abs() });
    }
    let exponent = exponent.to_u64().unwrap_or(u64::MAX);
    // Factors of two need only a shift, which matters for the commonest bases, 2 and 10.
    let twos = base.trailing_zeros().unwrap_or(0);
    reserve_bits(heap, (base.bits() - 1).saturating_mul(exponent))?;
    charge(heap, words(base))?;
    let odd = base >> twos;
    let odd_words = if odd.bits() == 1 { 0 } else { odd.bits().saturating_mul(exponent) / 64 };
    charge(heap, product_operations(odd_words, odd_words / 2))?;
    shift_left(heap, &Pow::pow(odd, exponent), twos.saturating_mul(exponent))
}

/// `pow(base, exponent, modulus)`.
pub fn power_modulo(
    heap: &Heap,
    base: &BigInt,
    exponent: &BigInt,
    modulus: &BigInt,
) -> Result<BigInt> {
    if modulus.is_zero() {
        return Err(value_error("pow() 3rd argument cannot be 0"));
    }
    let (_, mut base) = divide(heap, base, modulus)?;
    if modulus.bits() == 1 {
        return Ok(base);
    }
    let size = words(modulus);
    if exponent.is_negative() {
        charge(heap, modulus.bits().saturating_mul(3 * (size + TEMPORARY_OPERATIONS)))?;
        let inverse = base.modinv(modulus);
        base =
            inverse.ok_or_else(|| value_error("base is not invertible for the given modulus"))?;
    }
    let step = size.saturating_mul(size).saturating_add(TEMPORARY_OPERATIONS).saturating_mul(3);
    // An odd modulus has the exponent read a whole word at a time.
    charge(heap, step.saturating_mul(64 * words(exponent)))?;
    Ok(base.modpow(&exponent.abs(), modulus))
}

/// One division brings the two to the same size. The binary method then removes a bit at a time.
pub fn gcd(heap: &Heap, left: &BigInt, right: &BigInt) -> Result<BigInt> {
    let (short, long) = if left.bits() < right.bits() { (left, right) } else { (right, left) };
    if short.is_zero() {
        return Ok(long.abs());
    }
    let (_, remainder) = divide(heap, long, short)?;
    if remainder.is_zero() {
        return Ok(short.abs());
    }
    charge(heap, short.bits().saturating_mul(words(short) + TEMPORARY_OPERATIONS))?;
    Ok(short.gcd(&remainder))
}

/// The multiple of ten to the `places` that is nearest to `number`, or on a tie the even one.
/// `has_fraction` says that the true value is a little more than `number`.
pub fn round_to_tens(
    heap: &Heap,
    number: &BigInt,
    has_fraction: bool,
    places: u64,
) -> Result<BigInt> {
    if places > number.bits() {
        return Ok(BigInt::zero());
    }
    let unit = power(heap, &BigInt::from(10), &BigInt::from(places))?;
    let (quotient, remainder) = divide(heap, number, &unit)?;
    let twice = remainder * 2;
    let goes_up = twice > unit || (twice == unit && (has_fraction || quotient.is_odd()));
    multiply(heap, &(quotient + u8::from(goes_up)), &unit)
}
