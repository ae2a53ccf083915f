//! The numbers that `hash` gives.
//!
//! They are the same on every host and in every version, because tables store them. Numbers, and tuples and
//! frozensets of numbers, hash as in CPython. What CPython hashes by a random seed is hashed by XXH3 here.
//!
//! A table does not index its built-in keys by these, but by the faster hash in `key`. It needs them only to
//! find out whether such a key may equal a *custom key*, which is one that the program's `__hash__` hashes.

use num_bigint::{BigInt, Sign};
use num_traits::{Float, ToPrimitive};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use super::key::{Key, is_simple};
use super::{Dict, Heap, Object, View};
use crate::error::{Result, unsupported};
use crate::types::Type;
use crate::value::Value;

/// Numbers are hashed modulo this prime.
const MODULUS: u64 = (1 << 61) - 1;
const INFINITY_HASH: i64 = 314_159;
const IMAGINARY_FACTOR: i64 = 1_000_003;
/// This bounds the recursion.
const NESTING_MAX: usize = 100;

/// Which values a caller wants the hash of. Any other gives `None`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Demand {
    /// Every value. An object that is hashed by its identity is given an id.
    Any,
    /// Those whose hash the program can have seen already.
    Existing,
    /// Those whose hash is CPython's.
    Numeric,
}

impl Heap {
    /// `hash(value)`. It fails with [`crate::error::Cause::CustomKey`] if only the program can tell.
    pub fn python_hash(&self, value: Value, demand: Demand) -> Result<Option<i64>> {
        self.nested_hash(value, demand, 0)
    }

    fn nested_hash(&self, value: Value, demand: Demand, depth: usize) -> Result<Option<i64>> {
        if depth > NESTING_MAX {
            return Err(unsupported(format!("the hash of a value nested over {NESTING_MAX} deep")));
        }
        let key = self.as_key(&value)?;
        if !self.is_free_key(value) {
            self.charge_bytes(key.bytes())?;
        }
        Ok(match key {
            Key::Bits(bits) => self.hash_of_bits(bits, demand)?,
            Key::Packed(key) => crate::library::packed::hash(key, demand),
            Key::BigInt(number) => Some(hash_of_big_int(&number)),
            Key::Str(_) | Key::Bytes(_) if demand == Demand::Numeric => None,
            Key::Str(text) => Some(hash_of_bytes(text.as_bytes())),
            Key::Bytes(bytes) => Some(hash_of_bytes(bytes)),
            // No frozenset remembers its hash, so nested ones could take exponential time.
            Key::Set(_) if demand == Demand::Numeric && depth > 1 => None,
            Key::Set(members) => self.hash_of_members(members, demand, depth)?,
            // Its receiver counts by identity, so only its function is hashed.
            Key::Compound(class, parts) if class.as_type() == Some(Type::Method) => {
                self.hash_of_bits(parts[0], demand)?
            }
            Key::Compound(class, parts) if class.as_type() == Some(Type::Complex) => {
                let part = |at: usize| parts[at].as_float().and_then(hash_of_float).unwrap_or(0);
                Some(valid_hash(part(1).wrapping_mul(IMAGINARY_FACTOR).wrapping_add(part(0))))
            }
            Key::Compound(_, parts) => {
                self.charge_for_parts(value, parts.len())?;
                let mut hashes = SmallVec::<[i64; 8]>::new();
                for part in parts {
                    let Some(hash) = self.nested_hash(part, demand, depth + 1)? else {
                        return Ok(None);
                    };
                    hashes.push(hash);
                }
                Some(hash_of_tuple(&hashes))
            }
        })
    }

    /// The hash of a small value, or of an object that equals only itself. A class or a function has a name to go by.
    pub fn hash_of_bits(&self, value: Value, demand: Demand) -> Result<Option<i64>> {
        let by_identity = || {
            let value = self.original(value);
            let identity = match demand {
                Demand::Any => Some(self.identity(value.as_object()?)),
                Demand::Existing => self.known_identity(value.as_object()?),
                Demand::Numeric => None,
            };
            identity.map(|identity| valid_hash(identity.hash as i64))
        };
        if matches!(self.peek(value), Some(Object::Moved)) {
            return Ok(by_identity());
        }
        let name = match self.view(&value)? {
            View::Int(number) => return Ok(Some(hash_of_int(number))),
            View::Float(number) => return Ok(hash_of_float(number).or_else(by_identity)),
            _ if demand == Demand::Numeric => return Ok(None),
            View::Str(text) => text,
            View::None | View::NotImplemented | View::Ellipsis => self.bare_type_name(value),
            View::Type(class) => class.name(),
            View::Native(native) => native.get().name,
            View::Module(module) => &self.program.module(module).name,
            View::Other(Object::Class(class)) => self.str(&class.qualified_name)?,
            View::Other(Object::Function(it)) => {
                &self.program.routine(it.routine).code.qualified_name
            }
            _ => return Ok(by_identity()),
        };
        if !is_simple(value) {
            self.charge_bytes(name.len())?;
        }
        Ok(Some(hash_of_bytes(name.as_bytes())))
    }

    /// The hash of a frozenset, which never calls the program: a custom member's hash is stored with it.
    pub fn hash_of_members(
        &self,
        members: &Dict,
        demand: Demand,
        depth: usize,
    ) -> Result<Option<i64>> {
        self.charge(1 + members.entries().len())?;
        self.check_keys_unchanged(members)?;
        let mut combined = 0u64;
        for position in members.positions() {
            let hash = match members.custom_hash_at(position) {
                None => self.nested_hash(members.entries()[position].0, demand, depth + 1)?,
                stored => stored,
            };
            let Some(hash) = hash.map(|hash| hash as u64) else { return Ok(None) };
            combined ^= (hash ^ 89_869_747 ^ (hash << 16)).wrapping_mul(3_644_798_167);
        }
        combined ^= (members.len() as u64 + 1).wrapping_mul(1_927_868_237);
        combined ^= (combined >> 11) ^ (combined >> 25);
        let hash = combined.wrapping_mul(69_069).wrapping_add(907_133_923) as i64;
        Ok(Some(if hash == -1 { 590_923_713 } else { hash }))
    }
}

/// No hash is -1, which CPython keeps to signal an error.
pub fn valid_hash(hash: i64) -> i64 {
    if hash == -1 { -2 } else { hash }
}

fn signed(is_negative: bool, residue: u64) -> i64 {
    valid_hash(if is_negative { -(residue as i64) } else { residue as i64 })
}

#[inline]
pub(super) fn hash_of_int(number: i64) -> i64 {
    signed(number < 0, number.unsigned_abs() % MODULUS)
}

fn hash_of_big_int(number: &BigInt) -> i64 {
    signed(number.sign() == Sign::Minus, (number.magnitude() % MODULUS).to_u64().unwrap_or(0))
}

fn hash_of_float(number: f64) -> Option<i64> {
    if !number.is_finite() {
        return (!number.is_nan()).then_some(INFINITY_HASH * number.signum() as i64);
    }
    // Two to the power 61 is 1 modulo the prime.
    let (mantissa, exponent, sign) = number.integer_decode();
    let residue = (u128::from(mantissa) << exponent.rem_euclid(61)) % u128::from(MODULUS);
    Some(signed(sign < 0, residue as u64))
}

pub fn hash_of_bytes(bytes: &[u8]) -> i64 {
    if bytes.is_empty() { 0 } else { valid_hash(XxHash3_64::oneshot(bytes) as i64) }
}

/// The hash of a tuple whose items have these hashes.
pub fn hash_of_tuple(hashes: &[i64]) -> i64 {
    const PRIMES: [u64; 3] =
        [11_400_714_785_074_694_791, 14_029_467_366_897_019_727, 2_870_177_450_012_600_261];
    let mix = |sum: u64, hash: &i64| {
        sum.wrapping_add((*hash as u64).wrapping_mul(PRIMES[1]))
            .rotate_left(31)
            .wrapping_mul(PRIMES[0])
    };
    let sum = hashes.iter().fold(PRIMES[2], mix);
    let hash = sum.wrapping_add(hashes.len() as u64 ^ PRIMES[2] ^ 3_527_539) as i64;
    if hash == -1 { 1_546_275_796 } else { hash }
}
