//! JSON text to values.
//!
//! Values wait on one stack until their container closes, so each container is allocated once, at
//! its final size.

use std::borrow::Cow;

use foldhash::HashMap;
use num_bigint::BigInt;
use smallvec::SmallVec;

use super::scan::{Number, Scanned, Scanner};
use super::{check_nesting, digits};
use crate::error::{Result, fault, value_error};
use crate::heap::{Dict, Heap, Object, VALUE_BYTES};
use crate::library::modules::decimal;
use crate::library::number::{DECIMAL_DIGITS_MAX, too_many_digits};
use crate::value::Value;

/// Reading a value costs about as much as this many instructions.
pub const FUEL_PER_VALUE: usize = 4;
/// Scanning is slower than copying.
const BYTES_PER_FUEL: usize = 4;
/// Besides its digits.
const DECIMAL_BYTES_MAX: usize = 512;
/// So many fields are read without a look at the memory budget.
const SIMPLE_FIELDS_MAX: usize = 256;
/// Up to this many keys, comparing each pair is the quickest way to find a duplicate.
const PAIRWISE_KEYS_MAX: usize = 24;

/// What a number with a fraction or an exponent is read as.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Fractions {
    #[default]
    Float,
    Decimal,
}

pub struct Reader<'h, 't> {
    pub(super) heap: &'h mut Heap,
    pub(super) scanner: Scanner<'t>,
    open: SmallVec<[Open; 4]>,
    /// The items, or the keys and values in turn, of every open container.
    waiting: SmallVec<[Value; 16]>,
    /// Records repeat their keys. Sharing them also makes equal keys equal in their bits.
    pub(super) long_keys: HashMap<Cow<'t, str>, Value>,
    /// Whether a value that was only measured has any of those.
    pub(super) has_nested_long_keys: bool,
    /// The keys of the last object that had no key twice.
    distinct_keys: SmallVec<[Value; 8]>,
    pub(super) fractions: Fractions,
    /// For a program with hooks, a list to fill instead of building containers: a step's name and
    /// its operand in turn, in the order in which values are completed.
    steps: Option<Value>,
}

#[derive(Clone, Copy)]
struct Open {
    is_object: bool,
    first: usize,
}

impl<'h, 't> Reader<'h, 't> {
    pub fn building(heap: &'h mut Heap, scanner: Scanner<'t>) -> Reader<'h, 't> {
        let (open, waiting, long_keys, distinct_keys, fractions) = Default::default();
        Reader {
            heap,
            scanner,
            open,
            waiting,
            long_keys,
            has_nested_long_keys: false,
            distinct_keys,
            fractions,
            steps: None,
        }
    }

    pub fn with(&mut self, fractions: Fractions) -> &mut Self {
        self.fractions = fractions;
        self
    }

    pub fn listing_steps(heap: &'h mut Heap, scanner: Scanner<'t>) -> Result<Reader<'h, 't>> {
        let steps = Some(heap.new_list(Vec::new())?);
        Ok(Reader { steps, ..Reader::building(heap, scanner) })
    }

    pub fn steps(&self) -> Option<Value> {
        self.steps
    }

    pub fn position(&self) -> usize {
        self.scanner.position
    }

    /// One value, with nothing but whitespace around it.
    pub fn read_document(&mut self) -> Scanned<Value> {
        self.scanner.skip_space();
        let value = self.read_value()?;
        self.scanner.skip_space();
        if self.scanner.peek().is_some() {
            return Err(self.scanner.problem("Extra data"));
        }
        Ok(value)
    }

    pub fn read_value(&mut self) -> Scanned<Value> {
        self.heap.charge(self.scanner.remaining_bytes() / BYTES_PER_FUEL)?;
        self.read_paid_value()
    }

    pub(super) fn read_paid_value(&mut self) -> Scanned<Value> {
        loop {
            self.heap.charge(FUEL_PER_VALUE)?;
            let mut completed = self.begin()?;
            while let Some(value) = completed {
                let Some(&open) = self.open.last() else { return Ok(value) };
                self.heap.reserve(self.waiting.len() * VALUE_BYTES)?;
                self.waiting.push(value);
                completed = self.after_item(open)?;
            }
        }
    }

    /// Reads a scalar or an empty container, or else opens a container and stops at its first value.
    fn begin(&mut self) -> Scanned<Option<Value>> {
        let value = match self.scanner.peek() {
            Some(b'{') => return self.open_container(true),
            Some(b'[') => return self.open_container(false),
            Some(b'"') => {
                let text = self.scanner.string()?;
                self.heap.new_str(text)?
            }
            Some(b'n') if self.scanner.take("null") => Value::NONE,
            Some(b't') if self.scanner.take("true") => Value::TRUE,
            Some(b'f') if self.scanner.take("false") => Value::FALSE,
            _ => {
                let (kind, text) = self.scanner.number()?;
                return Ok(Some(self.number(kind, text)?));
            }
        };
        Ok(Some(self.note("value", value)?))
    }

    fn open_container(&mut self, is_object: bool) -> Scanned<Option<Value>> {
        check_nesting(self.open.len())?;
        let open = Open { is_object, first: self.waiting.len() };
        self.open.push(open);
        self.scanner.position += 1;
        if self.take_closer(open) {
            return Ok(Some(self.close(open)?));
        }
        self.before_item(open)
    }

    /// Closes the container and returns it, or else stops at its next value.
    fn after_item(&mut self, open: Open) -> Scanned<Option<Value>> {
        if self.take_closer(open) {
            return Ok(Some(self.close(open)?));
        }
        self.take_comma()?;
        self.scanner.skip_space();
        self.before_item(open)
    }

    #[inline]
    fn take_closer(&mut self, open: Open) -> bool {
        self.scanner.skip_space();
        if open.is_object { self.scanner.take("}") } else { self.scanner.take("]") }
    }

    /// Stops at the container's next value. But it takes an object's fields for as long as they are
    /// simple, as most are, and returns the object if that ends it.
    fn before_item(&mut self, open: Open) -> Scanned<Option<Value>> {
        if !open.is_object {
            return Ok(None);
        }
        loop {
            let key = match self.scanner.short_string() {
                Some(key) => key,
                None => self.other_key()?,
            };
            self.waiting.push(key);
            self.note("value", key)?;
            self.scanner.skip_space();
            if !self.scanner.take(":") {
                return Err(self.scanner.problem("Expecting ':' delimiter"));
            }
            self.scanner.skip_space();
            if self.steps.is_some() || self.waiting.len() - open.first > 2 * SIMPLE_FIELDS_MAX {
                return Ok(None);
            }
            let Some(value) = self.scanner.short_string().or_else(|| self.scanner.small_int())
            else {
                return Ok(None);
            };
            self.heap.charge(FUEL_PER_VALUE)?;
            self.waiting.push(value);
            if !self.scanner.take(",") {
                if self.take_closer(open) {
                    return Ok(Some(self.close(open)?));
                }
                self.take_comma()?;
            }
            self.scanner.skip_space();
        }
    }

    fn take_comma(&mut self) -> Scanned<()> {
        if self.scanner.take(",") {
            Ok(())
        } else {
            Err(self.scanner.problem("Expecting ',' delimiter"))
        }
    }

    #[inline(never)]
    fn other_key(&mut self) -> Scanned<Value> {
        if self.scanner.peek() != Some(b'"') {
            return Err(self.scanner.problem("Expecting property name enclosed in double quotes"));
        }
        let key = self.scanner.string()?;
        Ok(self.key(key)?)
    }

    pub(super) fn key(&mut self, text: Cow<'t, str>) -> Result<Value> {
        if let Some(key) = Value::short_str(&text).or_else(|| self.long_keys.get(&text).copied()) {
            return Ok(key);
        }
        let key = self.heap.new_str(&*text)?;
        self.long_keys.insert(text, key);
        Ok(key)
    }

    fn close(&mut self, open: Open) -> Result<Value> {
        self.open.pop();
        let contents = &self.waiting[open.first..];
        let count = Value::count(contents.len());
        let container = match (self.steps, open.is_object) {
            (Some(_), true) => self.note("object", count)?,
            (Some(_), false) => self.note("array", count)?,
            (None, true) => new_dict(self.heap, contents.as_chunks().0, &mut self.distinct_keys)?,
            (None, false) => self.heap.new_list(contents.to_vec())?,
        };
        self.waiting.truncate(open.first);
        Ok(container)
    }

    pub(super) fn number(&mut self, kind: Number, text: &str) -> Result<Value> {
        if self.steps.is_some() {
            let step = match kind {
                Number::Int => "int",
                Number::Float => "float",
                Number::Constant => "constant",
            };
            let text = self.heap.new_str(text)?;
            return self.note(step, text);
        }
        match kind {
            Number::Int => text.parse().map(Value::int).or_else(|_| self.big_int(text)),
            Number::Float if self.fractions == Fractions::Decimal => self.decimal(text),
            _ => digits::read(self.heap, text),
        }
    }

    fn decimal(&mut self, text: &str) -> Result<Value> {
        self.heap.reserve(DECIMAL_BYTES_MAX + text.len())?;
        let number = decimal::from_json(self.heap, text);
        self.heap.charge(1)?;
        number.ok_or_else(|| value_error("a number's exponent is too large for a Decimal"))
    }

    #[cold]
    fn big_int(&mut self, text: &str) -> Result<Value> {
        if text.trim_start_matches('-').len() > DECIMAL_DIGITS_MAX {
            return Err(too_many_digits());
        }
        self.heap.charge(text.len())?;
        let number: BigInt = text.parse().map_err(|_| fault("a JSON integer was misread"))?;
        self.heap.new_int(number)
    }

    /// Lists a step, if steps are wanted, and returns its operand.
    #[inline]
    fn note(&mut self, step: &str, operand: Value) -> Result<Value> {
        if let Some(steps) = self.steps {
            let step = self.heap.new_str(step)?;
            self.heap.append(steps, step)?;
            self.heap.append(steps, operand)?;
        }
        Ok(operand)
    }
}

/// For keys that are equal only if their bits are.
#[inline]
pub(super) fn are_distinct(mut keys: impl ExactSizeIterator<Item = Value> + Clone) -> bool {
    if keys.len() > PAIRWISE_KEYS_MAX {
        return keys.len() == foldhash::HashSet::from_iter(keys).len();
    }
    while let Some(key) = keys.next() {
        if keys.clone().any(|later| later == key) {
            return false;
        }
    }
    true
}

fn new_dict(
    heap: &mut Heap,
    pairs: &[[Value; 2]],
    distinct: &mut SmallVec<[Value; 8]>,
) -> Result<Value> {
    let keys = || pairs.iter().map(|[key, _]| *key);
    let is_like_the_last = keys().eq(distinct.iter().copied());
    if is_like_the_last || are_distinct(keys()) {
        if !is_like_the_last {
            *distinct = keys().collect();
        }
        let entries = pairs.iter().map(|&[key, value]| (key, value)).collect();
        return heap.allocate(Object::Dict(Dict::from_entries(entries)));
    }
    let dict = heap.new_dict()?;
    for &[key, value] in pairs {
        heap.insert(dict, key, value)?;
    }
    Ok(dict)
}
