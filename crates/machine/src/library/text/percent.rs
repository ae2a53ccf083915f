//! The `%` operator, for strings and for bytes: `%[(key)][flags][width][.precision]kind`.

use std::marker::PhantomData;

use smallvec::SmallVec;

use super::bytes::as_bytes;
use super::convert::{character, short_decimal};
use super::kind::{Text, charge_units, part, raw};
use super::subclass::{is_handed_on, is_of_subclass};
use crate::bytecode::{Constant, Conversion, Op, Origin};
use crate::error::{Result, key_error, raise, type_error, value_error};
use crate::heap::{Heap, Object, View};
use crate::library::container::is_index;
use crate::library::number;
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// Reading and filling one field, in instructions.
const FUEL_PER_FIELD: usize = 4;

#[derive(Default)]
struct Field {
    is_left: bool,
    is_zero_padded: bool,
    is_alternate: bool,
    /// What stands before a number that is not negative.
    sign: &'static str,
    width: usize,
    precision: Option<usize>,
}

struct Filler<'a, T: ?Sized> {
    machine: &'a mut Machine,
    template: Value,
    /// A copy of the template's, which does not borrow the heap.
    bytes: &'a [u8],
    cursor: usize,
    /// The right operand, if keys can be looked up in it.
    mapping: Option<Value>,
    /// The arguments that are left, the next one last.
    arguments: SmallVec<[Value; 8]>,
    /// See `Machine::with_stable_reads`.
    asks: bool,
    out: Vec<u8>,
    /// The text of a field that ends the template.
    last: Value,
    class: PhantomData<T>,
}

/// `template % operand`. May ask.
pub fn fill<T: Text + ?Sized>(
    machine: &mut Machine,
    template: Value,
    operand: Value,
) -> Result<Value> {
    machine.with_stable_reads(|machine, asks| fill_once::<T>(machine, template, operand, asks))
}

fn fill_once<T: Text + ?Sized>(
    machine: &mut Machine,
    template: Value,
    operand: Value,
    asks: bool,
) -> Result<Value> {
    let heap = &machine.heap;
    let bytes = SmallVec::<[u8; 128]>::from_slice(raw::<T>(heap, &template)?);
    let arguments: SmallVec<_> = match heap.plain_view(&operand)? {
        View::Tuple(items) => items.iter().rev().copied().collect(),
        _ => SmallVec::from_slice(&[operand]),
    };
    charge_units(heap, bytes.len() + arguments.len())?;
    let mapping = is_mapping::<T>(heap, operand)?.then_some(operand);
    let out = Vec::with_capacity(bytes.len() + 32);
    let (bytes, class) = (&bytes[..], PhantomData::<T>);
    let last = Value::NONE;
    Filler { machine, template, bytes, cursor: 0, mapping, arguments, asks, out, last, class }
        .fill()
}

fn is_mapping<T: Text + ?Sized>(heap: &Heap, operand: Value) -> Result<bool> {
    Ok(match heap.builtin_type_of(operand)? {
        Type::Tuple | Type::Str => false,
        Type::Bytes | Type::ByteArray => T::IS_STR,
        Type::MemoryView | Type::Dict | Type::List | Type::Range => true,
        _ => {
            heap.special(operand, "__getitem__")?.is_some_and(|it| !takes_only_positions(heap, it))
        }
    })
}

/// Whether this `__getitem__` is that of `deque`.
fn takes_only_positions(heap: &Heap, method: Value) -> bool {
    let Some(Object::Function(function)) = heap.peek(method) else { return false };
    heap.program().module_of(function.routine).origin == Origin::Library
        && heap.program().routine(function.routine).code.qualified_name == "deque.__getitem__"
}

impl<T: Text + ?Sized> Filler<'_, T> {
    fn fill(mut self) -> Result<Value> {
        while let Some(literal) = memchr::memchr(b'%', &self.bytes[self.cursor..]) {
            self.out.extend_from_slice(&self.bytes[self.cursor..][..literal]);
            self.cursor += literal + 1;
            if self.take(b'%') { self.out.push(b'%') } else { self.fill_field()? }
        }
        self.out.extend_from_slice(&self.bytes[self.cursor..]);
        if self.mapping.is_none() && !self.arguments.is_empty() {
            return Err(type_error("not all arguments converted during string formatting"));
        }
        if T::IS_STR && is_handed_on(&self.machine.heap, self.last, &self.out) {
            return Ok(self.last);
        }
        T::build(&mut self.machine.heap, self.out)
    }

    fn peek(&self) -> Option<u8> {
        self.bytes.get(self.cursor).copied()
    }

    fn take(&mut self, symbol: u8) -> bool {
        let is_next = self.peek() == Some(symbol);
        self.cursor += usize::from(is_next);
        is_next
    }

    fn argument(&mut self) -> Result<Value> {
        self.arguments.pop().ok_or_else(|| type_error("not enough arguments for format string"))
    }

    fn fill_field(&mut self) -> Result<()> {
        self.machine.heap.charge(FUEL_PER_FIELD)?;
        if self.take(b'(') {
            self.arguments = SmallVec::from_slice(&[self.keyed_argument()?]);
        }
        let field = self.field()?;
        let kind = self.peek().ok_or_else(|| value_error("incomplete format"))?;
        self.cursor += 1;
        let value = self.argument()?;
        let text = match kind {
            b'd' | b'i' | b'u' | b'o' | b'x' | b'X' => return self.integer(&field, kind, value),
            b'e' | b'E' | b'f' | b'F' | b'g' | b'G' => return self.float(&field, kind, value),
            b'c' => return self.unit(&field, value),
            b's' if T::IS_STR => self.machine.convert_stably(value, Conversion::Str, self.asks)?,
            b'r' if T::IS_STR => self.machine.convert_stably(value, Conversion::Repr, self.asks)?,
            b'a' if T::IS_STR => {
                self.machine.convert_stably(value, Conversion::Ascii, self.asks)?
            }
            b'r' | b'a' => {
                let text = self.machine.convert_stably(value, Conversion::Ascii, self.asks)?;
                self.machine.heap.str(&text)?.as_bytes().piece().store(&mut self.machine.heap)?
            }
            b's' | b'b' if !T::IS_STR => match self.machine.heap.plain_view(&value)? {
                View::Bytes(_) => value,
                _ => as_bytes(self.machine, value)?.unwrap_or(value),
            },
            _ => {
                let shown = if kind.is_ascii_graphic() { char::from(kind) } else { '?' };
                let index = self.cursor - 1;
                let message =
                    format!("unsupported format character '{shown}' ({kind:#x}) at index {index}");
                return Err(value_error(message));
            }
        };
        if T::IS_STR && is_of_subclass(&self.machine.heap, text) {
            return self.text_of_subclass(&field, text);
        }
        self.text(&field, field.precision, text)
    }

    #[cold]
    fn text_of_subclass(&mut self, field: &Field, text: Value) -> Result<()> {
        let is_last = self.cursor == self.bytes.len();
        if !self.is_f_string_in_cpython() {
            self.last = if is_last && field.sign.is_empty() { text } else { Value::NONE };
            return self.text(field, field.precision, text);
        }
        let mut spec = match (field.width, field.is_left) {
            (0, _) => String::new(),
            (width, true) => width.to_string(),
            (width, false) => format!(">{width}"),
        };
        spec.extend(field.precision.map(|it| format!(".{it}")));
        let spec = self.machine.heap.new_str(spec)?;
        let text = self.machine.ask("_format_value", &[text, spec])?;
        if is_last && memchr::memrchr(b'%', self.bytes) == Some(0) {
            self.last = text;
        }
        self.text(&Field::default(), None, text)
    }

    /// CPython compiles `"%s and %r" % (a, b)` as an f-string, which formats the text of each value once more.
    fn is_f_string_in_cpython(&self) -> bool {
        let frame = self.machine.frame();
        let code = &self.machine.program().routine(frame.routine).code;
        let is_template =
            |it: &Constant| matches!(it, Constant::Str(it) if it.as_bytes() == self.bytes);
        let mut rest = self.bytes.iter();
        let mut kinds = std::iter::from_fn(|| {
            rest.find(|it| **it == b'%')?;
            rest.find(|it| !b"-+ #.".contains(it) && !it.is_ascii_digit())
        });
        matches!(code.ops[..=frame.pc as usize], [.., Op::BuildTuple(_), Op::Binary(_)])
            && code.constants.iter().any(is_template)
            && kinds.all(|it| b"sra%".contains(it))
    }

    fn keyed_argument(&mut self) -> Result<Value> {
        let mapping = self.mapping.ok_or_else(|| type_error("format requires a mapping"))?;
        let (start, mut depth) = (self.cursor, 1usize);
        while depth > 0 {
            match self.peek().ok_or_else(|| value_error("incomplete format key"))? {
                b'(' => depth += 1,
                b')' => depth -= 1,
                _ => {}
            }
            self.cursor += 1;
        }
        let key = part::<T>(&mut self.machine.heap, self.template, start..self.cursor - 1)?;
        let heap = &self.machine.heap;
        match heap.object(mapping)? {
            Some(Object::Dict(dict)) if !self.asks => {
                heap.lookup(dict, key)?.ok_or_else(|| key_error(key))
            }
            _ => self.machine.ask("_format_item", &[mapping, key]),
        }
    }

    fn field(&mut self) -> Result<Field> {
        let mut field = Field::default();
        while let Some(flag @ (b'-' | b'+' | b' ' | b'#' | b'0')) = self.peek() {
            self.cursor += 1;
            match flag {
                b'-' => field.is_left = true,
                b'#' => field.is_alternate = true,
                b'0' => field.is_zero_padded = true,
                b'+' => field.sign = "+",
                _ if field.sign.is_empty() => field.sign = " ",
                _ => {}
            }
        }
        let width = self.size()?;
        field.is_left |= width < 0;
        field.width = usize::try_from(width.unsigned_abs()).unwrap_or(usize::MAX);
        if self.take(b'.') {
            let is_star = self.peek() == Some(b'*');
            let class = if is_star { Type::OverflowError } else { Type::ValueError };
            let precision =
                i32::try_from(self.size()?).map_err(|_| raise(class, "precision too big"))?;
            field.precision = Some(usize::try_from(precision).unwrap_or(0));
        }
        self.cursor += usize::from(matches!(self.peek(), Some(b'h' | b'l' | b'L')));
        Ok(field)
    }

    /// Digits, or a `*` that takes an argument.
    fn size(&mut self) -> Result<i64> {
        if self.take(b'*') {
            let size = self.argument()?;
            if !self.machine.heap.builtin_type_of(size)?.is_subtype_of(Type::Int) {
                return Err(type_error("* wants int"));
            }
            return self.machine.index_i64(size);
        }
        let mut size = 0i64;
        while let Some(digit @ b'0'..=b'9') = self.peek() {
            self.cursor += 1;
            let grown =
                size.checked_mul(10).and_then(|size| size.checked_add((digit - b'0').into()));
            size = grown.ok_or_else(|| value_error("width too big"))?;
        }
        Ok(size)
    }

    fn integer(&mut self, field: &Field, kind: u8, value: Value) -> Result<()> {
        let (spec, prefix) = match kind {
            b'o' => ("o", "0o"),
            b'x' => ("x", "0x"),
            b'X' => ("X", "0X"),
            _ => ("d", ""),
        };
        if spec == "d"
            && let Some(digits) = short_decimal(value)
        {
            let digits = digits.as_short_str().unwrap_or_default();
            return self.number(field, "", field.precision.unwrap_or(0), digits);
        }
        let heap = &self.machine.heap;
        let truncates = match heap.builtin_type_of(value)? {
            Type::Int | Type::Bool => false,
            Type::Float | Type::Complex => true,
            _ => heap.special(value, "__int__")?.or(heap.special(value, "__float__")?).is_some(),
        };
        let value = if truncates && spec == "d" {
            self.machine.ask("_percent_truncate", &[value])?
        } else if is_index(heap, value)? {
            value
        } else {
            let wanted = if spec == "d" { "a real number" } else { "an integer" };
            let (kind, found) = (char::from(kind), heap.type_name(value));
            return Err(type_error(format!("%{kind} format: {wanted} is required, not {found}")));
        };
        let value = self.machine.index(value)?;
        let digits = number::format(self.machine, value, spec)?;
        let prefix = if field.is_alternate { prefix } else { "" };
        self.number(field, prefix, field.precision.unwrap_or(0), &digits)
    }

    fn float(&mut self, field: &Field, kind: u8, value: Value) -> Result<()> {
        let value = Value::float(self.machine.real(value)?);
        let alternate = if field.is_alternate { "#" } else { "" };
        let spec = format!("{alternate}.{}{}", field.precision.unwrap_or(6), char::from(kind));
        let digits = number::format(self.machine, value, &spec)?;
        self.number(field, "", 0, &digits)
    }

    fn number(&mut self, field: &Field, prefix: &str, digits_min: usize, text: &str) -> Result<()> {
        let (sign, digits) = text.strip_prefix('-').map_or((field.sign, text), |rest| ("-", rest));
        let mut zeros = digits_min.saturating_sub(digits.len());
        let length = sign.len() + prefix.len() + zeros + digits.len();
        let mut spaces = field.width.saturating_sub(length);
        pay(&self.machine.heap, &self.out, length.saturating_add(spaces))?;
        if field.is_zero_padded && !field.is_left {
            zeros += std::mem::take(&mut spaces);
        }
        let (before, after) = if field.is_left { (0, spaces) } else { (spaces, 0) };
        self.out.extend(std::iter::repeat_n(b' ', before));
        self.out.extend(sign.bytes().chain(prefix.bytes()));
        self.out.extend(std::iter::repeat_n(b'0', zeros));
        self.out.extend_from_slice(digits.as_bytes());
        self.out.extend(std::iter::repeat_n(b' ', after));
        Ok(())
    }

    fn unit(&mut self, field: &Field, value: Value) -> Result<()> {
        let heap = &self.machine.heap;
        let is_text = matches!(heap.plain_view(&value)?, View::Str(_) | View::Bytes(_));
        if is_text && T::of(heap, &value).is_ok_and(|text| text.units().take(2).count() == 1) {
            return self.text(field, None, value);
        }
        if T::of(heap, &value).is_ok() && T::IS_STR || !is_index(heap, value)? {
            return Err(type_error("%c requires int or char"));
        }
        let code = self.machine.clamped_index(value)?;
        let bytes = match T::IS_STR {
            true => character(code)?.map(|unit| unit.to_string().into_bytes()),
            false => u8::try_from(code).ok().map(|byte| vec![byte]),
        };
        let bytes = bytes.ok_or_else(|| raise(Type::OverflowError, "%c arg not in range"))?;
        let text = T::build(&mut self.machine.heap, bytes)?;
        self.text(field, None, text)
    }

    fn text(&mut self, field: &Field, units_max: Option<usize>, text: Value) -> Result<()> {
        let heap = &self.machine.heap;
        let mut text = T::of(heap, &text)?;
        if let Some((first_dropped, _)) = units_max.and_then(|count| text.units().nth(count)) {
            text = text.cut(0..first_dropped.start);
        }
        let spaces =
            if field.width > 0 { field.width.saturating_sub(text.unit_count()) } else { 0 };
        pay(heap, &self.out, text.raw().len().saturating_add(spaces))?;
        let (before, after) = if field.is_left { (0, spaces) } else { (spaces, 0) };
        self.out.extend(std::iter::repeat_n(b' ', before));
        self.out.extend_from_slice(text.raw());
        self.out.extend(std::iter::repeat_n(b' ', after));
        Ok(())
    }
}

fn pay(heap: &Heap, out: &[u8], more_bytes: usize) -> Result<()> {
    heap.reserve(out.len().saturating_add(more_bytes))?;
    heap.charge_bytes(more_bytes)
}
