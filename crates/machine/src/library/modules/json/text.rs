//! The text of a scan, from which values are made when they are first used (`heap/unread.rs`).
//!
//! Making a value must then neither fail nor cost anything. So [`Reader::measure`] passes over it beforehand, and
//! declines what only the general reader can make: a key that is there twice, a huge number, or deep nesting.

use std::borrow::Cow;
use std::sync::Arc;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::digits;
use super::read::{Fractions, Reader, are_distinct};
use super::scan::{Number, Scanner, SmallNumber};
use super::spot::{Spot, pass_string};
use crate::agent::Rows;
use crate::heap::{
    Dict, ENTRY_BYTES, Heap, Instance, OBJECT_BYTES, Object, Packed, VALUE_BYTES, is_long_ascii,
};
use crate::library::modules::decimal;
use crate::library::shortcut::require;
use crate::value::Value;

/// Measuring and making both recurse.
const DEPTH_MAX: usize = 16;

#[derive(Clone)]
pub struct Text {
    pub(super) rows: Arc<Rows>,
    /// The class `Decimal`, if fractions are read as that.
    pub(super) decimal: Option<Value>,
    /// Only if a nested object has any.
    pub(super) long_keys: Option<Arc<HashMap<String, Value>>>,
}

/// A value that needs no allocation of the host's.
pub enum Made {
    Value(Value),
    /// With its class.
    Decimal(Value, Packed),
}

enum Scalar<'t> {
    Value(Value),
    Decimal(Packed),
    LongStr(Cow<'t, str>),
    SpelledFloat(f64, &'t str),
}

impl Text {
    pub fn size_bytes(&self) -> usize {
        self.rows.size_bytes()
    }

    pub fn held(&self) -> impl Iterator<Item = Value> {
        self.long_keys.iter().flat_map(|keys| keys.values().copied()).chain(self.decimal)
    }

    #[inline(always)]
    fn fractions(&self) -> Fractions {
        if self.decimal.is_some() { Fractions::Decimal } else { Fractions::Float }
    }

    /// The value at a spot that knows its form.
    #[inline(always)]
    pub fn small_value(&self, spot: Spot) -> Option<Made> {
        let number = match spot.read(self.rows.text().as_bytes())? {
            Ok(value) => return Some(Made::Value(value)),
            Err(fraction) => fraction,
        };
        match self.decimal {
            Some(class) => Some(Made::Decimal(class, as_decimal(number)?)),
            None => digits::read_small(number).map(Made::Value),
        }
    }

    /// The value at any spot.
    #[inline(always)]
    pub fn value(&self, spot: Spot, heap: &Heap) -> Option<Value> {
        match self.small_value(spot) {
            Some(Made::Value(value)) => Some(value),
            Some(Made::Decimal(_, packed)) => self.store(Scalar::Decimal(packed), heap),
            None => match spot.long_str(self.rows.text()) {
                Some(text) => Some(long_str(text, heap)),
                None => self.make(&mut Scanner::new(self.rows.text(), spot.offset(), true), heap),
            },
        }
    }

    #[inline(always)]
    fn make(&self, scanner: &mut Scanner, heap: &Heap) -> Option<Value> {
        match scanner.peek()? {
            b'[' | b'{' => aside(scanner, |scanner| self.container(scanner, heap)),
            _ => self.store(scalar(scanner, self.fractions())?, heap),
        }
    }

    #[inline(always)]
    fn store(&self, scalar: Scalar, heap: &Heap) -> Option<Value> {
        Some(match scalar {
            Scalar::Value(value) => value,
            Scalar::Decimal(packed) => {
                let instance = Instance::of_packed(self.decimal?, packed, Value::NONE);
                heap.store_late(|| Object::Instance(instance))
            }
            Scalar::LongStr(text) => long_str(&text, heap),
            Scalar::SpelledFloat(number, text) => {
                heap.store_late(|| Object::SpelledFloat { number, text: text.into() })
            }
        })
    }

    #[inline(never)]
    fn container(&self, outer: &mut Scanner, heap: &Heap) -> Option<Value> {
        let mut scanner = *outer;
        let value = if scanner.take("[") {
            let (mut items, mut has_more) = (SmallVec::<[Value; 16]>::new(), !scanner.take("]"));
            while has_more {
                items.push(self.make(&mut scanner, heap)?);
                has_more = has_next(&mut scanner, "]")?;
            }
            heap.store_late(|| Object::List(items.to_vec()))
        } else {
            let mut entries = SmallVec::<[(Value, Value); 16]>::new();
            let mut has_more = scanner.take("{") && !scanner.take("}");
            while has_more {
                let key = key(&mut scanner, |text| self.long_keys.as_ref()?.get(&*text).copied())?;
                entries.push((key, self.make(&mut scanner, heap)?));
                has_more = has_next(&mut scanner, "}")?;
            }
            heap.store_late(|| Object::Dict(Dict::from_entries(entries.to_vec())))
        };
        outer.position = scanner.position;
        Some(value)
    }
}

#[inline(never)]
fn long_str(text: &str, heap: &Heap) -> Value {
    let chars = if is_long_ascii(text.as_bytes()) { text.len() } else { text.chars().count() };
    heap.store_late(|| Object::Str { text: text.into(), chars })
}

impl<'t> Reader<'_, 't> {
    /// Passes a value, and returns the size of the objects that it will be, without their shared keys.
    #[inline(always)]
    pub(super) fn measure(&mut self, scanner: &mut Scanner<'t>, depth: usize) -> Option<usize> {
        if let b'[' | b'{' = scanner.peek()? {
            return aside(scanner, |scanner| self.measure_container(scanner, depth + 1));
        }
        Some(match scalar(scanner, self.fractions)? {
            Scalar::Value(_) => 0,
            Scalar::Decimal(_) => OBJECT_BYTES,
            Scalar::LongStr(text) => OBJECT_BYTES + text.len(),
            Scalar::SpelledFloat(_, text) => OBJECT_BYTES + text.len(),
        })
    }

    #[inline(never)]
    fn measure_container(&mut self, outer: &mut Scanner<'t>, depth: usize) -> Option<usize> {
        require(depth <= DEPTH_MAX)?;
        let (mut scanner, mut size_bytes) = (*outer, OBJECT_BYTES);
        if scanner.take("[") {
            let mut has_more = !scanner.take("]");
            while has_more {
                size_bytes += VALUE_BYTES + self.measure(&mut scanner, depth)?;
                has_more = has_next(&mut scanner, "]")?;
            }
        } else {
            let mut keys = SmallVec::<[Value; 16]>::new();
            let mut has_more = scanner.take("{") && !scanner.take("}");
            while has_more {
                keys.push(key(&mut scanner, |text| {
                    self.has_nested_long_keys = true;
                    self.key(text).ok()
                })?);
                size_bytes += ENTRY_BYTES + self.measure(&mut scanner, depth)?;
                require(size_bytes <= self.heap.limit_bytes)?;
                has_more = has_next(&mut scanner, "}")?;
            }
            require(are_distinct(keys.iter().copied()))?;
        }
        outer.position = scanner.position;
        Some(size_bytes)
    }
}

/// Lets a function that is not inlined work on a copy, so that the scanner itself can stay in registers.
#[inline(always)]
fn aside<'t, T>(scanner: &mut Scanner<'t>, pass: impl FnOnce(&mut Scanner<'t>) -> T) -> T {
    let mut copy = *scanner;
    let passed = pass(&mut copy);
    scanner.position = copy.position;
    passed
}

/// Passes what follows an item of a container.
#[inline(always)]
pub(super) fn has_next(scanner: &mut Scanner, closer: &str) -> Option<bool> {
    if scanner.take(",") { Some(true) } else { scanner.take(closer).then_some(false) }
}

/// Passes a key and its colon.
#[inline(always)]
pub(super) fn key<'t>(
    scanner: &mut Scanner<'t>,
    long: impl FnOnce(Cow<'t, str>) -> Option<Value>,
) -> Option<Value> {
    let key = match scanner.short_string() {
        Some(short) => short,
        None => aside(scanner, |scanner| {
            require(scanner.peek()? == b'"')?;
            let text = scanner.string().ok()?;
            Value::short_str(&text).or_else(|| long(text))
        })?,
    };
    scanner.take(":").then_some(key)
}

#[inline(always)]
fn scalar<'t>(scanner: &mut Scanner<'t>, fractions: Fractions) -> Option<Scalar<'t>> {
    if scanner.peek()? == b'"' {
        if let Some(short) = scanner.short_string() {
            return Some(Scalar::Value(short));
        }
        let passed = scanner.rest().first_chunk().and_then(|it| pass_string(it, scanner.rest(), 0));
        if let Some(text) =
            passed.and_then(|it| it.spot.at(scanner.position).long_str(scanner.text))
        {
            scanner.position += text.len() + 2;
            return Some(Scalar::LongStr(text.into()));
        }
    } else if let Some(number) = small_number(scanner, fractions) {
        return Some(number);
    }
    aside(scanner, |scanner| other_scalar(scanner, fractions))
}

#[inline(always)]
fn small_number<'t>(scanner: &mut Scanner<'t>, fractions: Fractions) -> Option<Scalar<'t>> {
    let number = scanner.small_number_ahead()?;
    let scalar = match fractions {
        _ if number.places == 0 => Scalar::Value(number.as_int()),
        Fractions::Float => Scalar::Value(digits::read_small(number)?),
        Fractions::Decimal => Scalar::Decimal(as_decimal(number)?),
    };
    scanner.position += number.length;
    Some(scalar)
}

#[inline(always)]
fn as_decimal(number: SmallNumber) -> Option<Packed> {
    decimal::with_places(number.is_negative, number.digits, number.places as i8)
}

#[inline(never)]
fn other_scalar<'t>(scanner: &mut Scanner<'t>, fractions: Fractions) -> Option<Scalar<'t>> {
    let value = match scanner.peek()? {
        b'"' => {
            let text = scanner.string().ok()?;
            let Some(short) = Value::short_str(&text) else { return Some(Scalar::LongStr(text)) };
            short
        }
        b'n' if scanner.take("null") => Value::NONE,
        b't' if scanner.take("true") => Value::TRUE,
        b'f' if scanner.take("false") => Value::FALSE,
        _ => match (scanner.number().ok()?, fractions) {
            ((Number::Int, text), _) => Value::int(text.parse().ok()?),
            ((Number::Float, text), Fractions::Decimal) => {
                return decimal::packed_from_json(text).map(Scalar::Decimal);
            }
            ((_, text), _) => match digits::without_text(text).ok()? {
                Ok(value) => value,
                Err(number) => return Some(Scalar::SpelledFloat(number, text)),
            },
        },
    };
    Some(Scalar::Value(value))
}
