//! *Packed* instances: decimals, dates and times whose fields fit in the instance itself.
//!
//! Their classes are ordinary ones, written in Python. But an instance of such a class itself needs no
//! table of slots. It has its numbers in the spare bits of its payload, and in place of the table the one
//! value that it may refer to, such as its zone. So it is one small object, and it never changes.
//! An instance of a subclass, or one whose numbers are too large, has slots as usual.
//! `library/packed.rs` shows both kinds alike to Python code.

use super::{Heap, Instance, OBJECT_BYTES, Object};
use crate::value::Value;

/// Images name these by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Decimal,
    NegativeDecimal,
    Date,
    Time,
    DateTime,
    TimeDelta,
    TimeZone,
}

impl Kind {
    pub const ALL: [Kind; 7] = {
        use Kind::*;
        [Decimal, NegativeDecimal, Date, Time, DateTime, TimeDelta, TimeZone]
    };

    #[inline(always)]
    pub fn is_decimal(self) -> bool {
        matches!(self, Kind::Decimal | Kind::NegativeDecimal)
    }
}

/// The modules `decimal` and `datetime` say what the numbers mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Packed {
    pub kind: Kind,
    pub small: i8,
    pub high: i32,
    pub low: u64,
}

impl Instance {
    #[inline(always)]
    pub fn of_packed(class: Value, packed: Packed, referent: Value) -> Instance {
        let head = (packed.kind as u64 + 1)
            | u64::from(packed.small as u8) << 8
            | u64::from(packed.high as u32) << 24;
        Instance { class, attributes: referent, payload: Value::unbound_with([head, packed.low]) }
    }

    #[inline(always)]
    pub fn packed(&self) -> Option<Packed> {
        let [head, low] = self.payload.spare_bits()?;
        // This compiles to a subtraction, which a lookup in `Kind::ALL` does not.
        let kind = match head as u8 {
            1 => Kind::Decimal,
            2 => Kind::NegativeDecimal,
            3 => Kind::Date,
            4 => Kind::Time,
            5 => Kind::DateTime,
            6 => Kind::TimeDelta,
            7 => Kind::TimeZone,
            _ => return None,
        };
        Some(Packed { kind, small: (head >> 8) as i8, high: (head >> 24) as i32, low })
    }

    /// The signed coefficient and the exponent of a packed decimal, if that fits a word and is not a negative zero.
    #[inline(always)]
    pub fn small_decimal(&self) -> Option<(i64, i8)> {
        let [head, low] = self.payload.spare_bits()?;
        let (kind_and_high, magnitude, small) =
            ((head & !0xff00).wrapping_sub(1), low as i64, (head >> 8) as i8);
        if kind_and_high == Kind::Decimal as u64 {
            return (magnitude >= 0).then_some((magnitude, small));
        }
        (kind_and_high == Kind::NegativeDecimal as u64 && magnitude > 0)
            .then(|| (-magnitude, small))
    }

    /// The ordinal of a packed date.
    #[inline(always)]
    pub fn days_of_date(&self) -> Option<i32> {
        let [head, _] = self.payload.spare_bits()?;
        (head as u8 == Kind::Date as u8 + 1).then_some((head >> 24) as i32)
    }

    /// Whether it is packed, and refers to nothing but its class.
    #[inline(always)]
    pub fn is_self_contained(&self) -> bool {
        self.attributes.is_none() && self.packed().is_some()
    }
}

impl Heap {
    #[inline(always)]
    pub fn packed(&self, value: Value) -> Option<(Packed, &Instance)> {
        let Object::Instance(instance) = self.glance(value)? else { return None };
        Some((instance.packed()?, instance))
    }

    /// One that refers to nothing, if that makes no collection due. The caller pays the fuel for its bytes.
    #[inline(always)]
    pub fn new_packed_freely(&mut self, class: Value, packed: Packed) -> Option<Value> {
        let used_bytes = self.used_bytes + OBJECT_BYTES;
        (used_bytes <= self.threshold_bytes).then_some(())?;
        self.used_bytes = used_bytes;
        Some(self.store_with(|| Object::Instance(Instance::of_packed(class, packed, Value::NONE))))
    }

    /// `None` if the budget does not cover it.
    #[inline(always)]
    pub fn new_packed(&mut self, class: Value, packed: Packed, referent: Value) -> Option<Value> {
        self.grow(OBJECT_BYTES).ok()?;
        Some(self.store_with(|| Object::Instance(Instance::of_packed(class, packed, referent))))
    }
}
