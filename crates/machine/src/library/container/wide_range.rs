//! Ranges with a bound beyond 64 bits, and whatever on a narrower range overflows that.
//!
//! They are rare, so indexing and searching are left to the prelude, whose integers have any size.
//! The iterator of one holds the range as its source, and the next index as its position.

use num_bigint::BigInt;
use num_traits::{One, Signed, ToPrimitive, Zero};

use super::iterate::new_iterator;
use crate::error::{Result, fault};
use crate::heap::{Heap, Object, Range, View};
use crate::types::Type;
use crate::value::Value;

pub struct Wide {
    start: BigInt,
    stop: BigInt,
    step: BigInt,
}

/// A range of either width from three integers, of which the step is not zero.
pub fn new_range(heap: &mut Heap, bounds: [Value; 3]) -> Result<Value> {
    heap.allocate(match bounds.map(Value::as_int) {
        [Some(start), Some(stop), Some(step)] => Object::Range(Range { start, stop, step }),
        _ => Object::WideRange(bounds),
    })
}

impl Wide {
    /// Reads a range of either width, and pays for a multiplication or a division of its bounds.
    pub fn of(heap: &Heap, range: View<'_>) -> Result<Option<Wide>> {
        let [start, stop, step] = match range {
            View::Range(range) => [range.start, range.stop, range.step].map(Value::int),
            View::Other(Object::WideRange(bounds)) => *bounds,
            _ => return Ok(None),
        };
        let read = |bound: Value| match heap.view(&bound)? {
            View::Int(number) => Ok(BigInt::from(number)),
            View::BigInt(number) => {
                let words = number.bits() as usize / 64;
                heap.charge(words.saturating_mul(words)).map(|()| number.clone())
            }
            _ => Err(fault("a range's bound is no integer")),
        };
        let wide = Wide { start: read(start)?, stop: read(stop)?, step: read(step)? };
        if wide.step.is_zero() { Err(fault("a range's step is zero")) } else { Ok(Some(wide)) }
    }

    pub fn read(heap: &Heap, range: Value) -> Result<Wide> {
        Wide::of(heap, heap.view(&range)?)?.ok_or_else(|| heap.expected("a range", range))
    }

    fn length(&self) -> BigInt {
        let count: BigInt =
            (&self.stop - &self.start + &self.step - self.step.signum()) / &self.step;
        count.max(BigInt::zero())
    }

    pub fn saturated_length(&self) -> u64 {
        self.length().to_u64().unwrap_or(u64::MAX)
    }

    pub fn has_same_items(&self, other: &Wide) -> bool {
        let length = self.length();
        length == other.length()
            && (length.is_zero() || self.start == other.start)
            && (length <= BigInt::one() || self.step == other.step)
    }

    pub fn item(&self, index: i64) -> Option<BigInt> {
        (BigInt::from(index) < self.length()).then(|| &self.start + &self.step * index)
    }

    pub fn reversed_iterator(&self, heap: &mut Heap) -> Result<Value> {
        let start = heap.new_int(&self.start + (self.length() - 1) * &self.step)?;
        let bounds = [start, heap.new_int(&self.start - &self.step)?, heap.new_int(-&self.step)?];
        let range = new_range(heap, bounds)?;
        iterator(heap, range)
    }
}

pub fn iterator(heap: &mut Heap, range: Value) -> Result<Value> {
    new_iterator(heap, Type::RangeIterator, range, Value::NONE, 0)
}
