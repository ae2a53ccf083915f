//! `str`, `repr`, `ascii` and `print`: from any value to text, by the program's methods if it has any.

use super::exception::{Message, message};
use super::kind::charge_units;
use super::quote;
use super::repr::{NESTING_MAX, builtin_repr, too_deep, write_repr};
use super::subclass::is_of_subclass;
use crate::error::{Result, raise, type_error, unsupported, value_error};
use crate::heap::{Object, View};
use crate::library::{Args, Native};
use crate::machine::{Machine, Output};
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("print", print),
    Native::function("_print_text", print_text),
    Native::function("repr", |machine, args| machine.repr(args.exactly::<1>()?[0])),
    Native::function("ascii", |machine, args| machine.ascii(args.exactly::<1>()?[0])),
    Native::function("chr", chr),
    Native::function("ord", ord),
];

/// Where `str(value)` comes from.
enum Source {
    /// A plain string.
    Itself(Value),
    Text(String),
    /// The `__str__` that the program gave this value.
    Method(Value),
    Repr(Value),
    BuiltinRepr(Value),
    OsError(Value),
}

impl Machine {
    /// `repr(value)`. May ask once.
    pub(crate) fn repr(&mut self, value: Value) -> Result<Value> {
        if let Some(digits) = short_decimal(value) {
            return Ok(digits);
        }
        match self.ask_special(value, "__repr__", &[])? {
            Some(text) => self.expect_text(text, "__repr__"),
            None => builtin_repr(self, value),
        }
    }

    /// `str(value)`. May ask once.
    #[inline]
    pub(crate) fn str(&mut self, value: Value) -> Result<Value> {
        if value.is_short_str() {
            return Ok(value);
        }
        if let Some(digits) = short_decimal(value) {
            return Ok(digits);
        }
        if let Some(Object::Str { .. } | Object::StrPrefix { .. }) = self.heap.object(value)? {
            return Ok(value);
        }
        let source = source(self, value)?;
        self.str_from(source)
    }

    /// `ascii(value)`. May ask once.
    pub(super) fn ascii(&mut self, value: Value) -> Result<Value> {
        let repr = self.repr(value)?;
        let text = self.heap.str(&repr)?;
        charge_units(&self.heap, text.len())?;
        if is_of_subclass(&self.heap, repr) && text.is_ascii() {
            return Ok(repr);
        }
        self.heap.reserve(text.len())?;
        self.heap.new_str(quote::escape_non_ascii(text))
    }

    /// What a special method returned, which may be an instance of a subclass of `str`.
    pub(super) fn expect_text(&self, text: Value, method: &str) -> Result<Value> {
        if !matches!(self.heap.plain_view(&text)?, View::Str(_)) {
            let found = self.heap.type_name(text);
            return Err(type_error(format!("{method} returned non-string (type {found})")));
        }
        Ok(text)
    }

    fn str_from(&mut self, source: Source) -> Result<Value> {
        let text = match source {
            Source::Itself(text) => return Ok(text),
            Source::Text(text) => return self.heap.new_str(text),
            Source::Repr(value) => return self.repr(value),
            Source::BuiltinRepr(value) => return builtin_repr(self, value),
            Source::Method(value) => self.ask_special(value, "__str__", &[])?.unwrap_or(value),
            Source::OsError(error) => self.ask("_str_of_os_error", &[error])?,
        };
        self.expect_text(text, "__str__")
    }
}

/// `str(value)` as its built-in ancestor gives it, ignoring its own `__str__`. May ask once.
pub fn builtin_str(machine: &mut Machine, value: Value) -> Result<Value> {
    let source = builtin_source(machine, value)?;
    machine.str_from(source)
}

fn source(machine: &Machine, value: Value) -> Result<Source> {
    match machine.heap.special(value, "__str__")? {
        Some(_) => Ok(Source::Method(value)),
        None => builtin_source(machine, value),
    }
}

/// An exception's text is often its argument's, and that may be another exception.
fn builtin_source(machine: &Machine, mut value: Value) -> Result<Source> {
    let heap = &machine.heap;
    for _ in 0..NESTING_MAX {
        match heap.plain_view(&value)? {
            View::Str(_) => return Ok(Source::Itself(heap.plain(value)?)),
            View::Bytes(_) => return Ok(Source::BuiltinRepr(value)),
            _ => {}
        }
        value = match message(machine, value)? {
            None => return Ok(Source::Repr(value)),
            Some(Message::Text(text)) => return Ok(Source::Text(text)),
            Some(Message::Repr(argument)) => return Ok(Source::Repr(argument)),
            Some(Message::OsError) => return Ok(Source::OsError(value)),
            Some(Message::Str(argument)) => argument,
        };
        if heap.special(value, "__str__")?.is_some() {
            return Ok(Source::Method(value));
        }
        heap.charge(1)?;
    }
    Err(too_deep())
}

/// Appends `str(value)`. Returns false, perhaps having appended a part, if that takes the program.
fn write_str(machine: &Machine, value: Value, out: &mut String) -> Result<bool> {
    match source(machine, value)? {
        Source::Itself(text) => append(machine, out, machine.heap.str(&text)?)?,
        Source::Text(text) => append(machine, out, &text)?,
        Source::Repr(value) if machine.heap.special(value, "__repr__")?.is_some() => {
            return Ok(false);
        }
        Source::Repr(value) | Source::BuiltinRepr(value) => return write_repr(machine, value, out),
        Source::Method(_) | Source::OsError(_) => return Ok(false),
    }
    Ok(true)
}

/// Adds to text that is being built, within the budget.
#[inline]
pub fn append(machine: &Machine, out: &mut String, text: &str) -> Result<()> {
    machine.heap.reserve(out.len() + text.len())?;
    machine.heap.charge_bytes(text.len())?;
    out.push_str(text);
    Ok(())
}

/// The digits of an `int`, if they make a short string. This allocates nothing.
#[inline(always)]
pub fn short_decimal(value: Value) -> Option<Value> {
    let number = value.as_int()?;
    // The digits gather in a register, the last first, for reading them back from memory stalls.
    let (mut text, mut length, mut rest) = (0u128, 0, number.unsigned_abs());
    while rest > 0 || length == 0 {
        text = text << 8 | u128::from(b'0' + (rest % 10) as u8);
        (length, rest) = (length + 1, rest / 10);
    }
    if number < 0 {
        (text, length) = (text << 8 | u128::from(b'-'), length + 1);
    }
    Value::short_ascii(text.to_le_bytes(), length)
}

/// A `__str__` may print or raise, and what comes before it must be out by then. So a line is
/// written here only if all of it can be.
fn print(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let options = Args { positional: &[], ..args };
    let ([], [separator, end, file, flush]) =
        options.bind([], ["*sep", "*end", "*file", "*flush"])?;
    let file = match file.filter(|file| !file.is_none()) {
        None => machine.redirected_output()?,
        given => given,
    };
    if let Some(file) = file {
        let values = machine.heap.new_tuple(args.positional)?;
        let (separator, end) =
            (option_text(machine, separator, " ")?, option_text(machine, end, "\n")?);
        return machine
            .delegate("_print_to", &[file, values, separator, end, flush.unwrap_or(Value::FALSE)]);
    }
    if let Some(flush) = flush {
        machine.truth(flush)?;
    }
    let separator = option_text(machine, separator, " ")?;
    let end = option_text(machine, end, "\n")?;
    let Ok(Some(line)) = native_line(machine, args.positional, separator, end) else {
        // Errors go this way too, to be raised again after what precedes them is written.
        let values = machine.heap.new_tuple(args.positional)?;
        return machine.delegate("_print_each", &[values, separator, end]);
    };
    write(machine, &line)
}

fn option_text(machine: &mut Machine, option: Option<Value>, default: &str) -> Result<Value> {
    match option.filter(|option| !option.is_none()) {
        Some(option) => machine.heap.str(&option).map(|_| option),
        None => machine.heap.new_str(default),
    }
}

fn native_line(
    machine: &Machine,
    values: &[Value],
    separator: Value,
    end: Value,
) -> Result<Option<String>> {
    let mut line = String::with_capacity(80);
    machine.heap.charge(values.len())?;
    for (position, value) in values.iter().enumerate() {
        if position > 0 {
            append(machine, &mut line, machine.heap.str(&separator)?)?;
        }
        if !write_str(machine, *value, &mut line)? {
            return Ok(None);
        }
    }
    append(machine, &mut line, machine.heap.str(&end)?)?;
    Ok(Some(line))
}

fn print_text(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text] = args.exactly()?;
    let text = machine.heap.str(&text)?.to_owned();
    write(machine, &text)
}

/// The collector does not see output, so all that the host has yet to take is checked here.
fn write(machine: &mut Machine, text: &str) -> Result<Value> {
    let length = |Output::Text(text): &Output| text.len();
    let waiting_bytes: usize = machine.output.iter().map(length).sum();
    machine.heap.charge(machine.output.len())?;
    machine.heap.reserve(waiting_bytes + text.len())?;
    machine.heap.charge_bytes(text.len())?;
    machine.print(text)
}

fn chr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [code] = args.exactly()?;
    let code = i32::try_from(machine.index_i64(code)?)
        .map_err(|_| raise(Type::OverflowError, "Python int too large to convert to C int"))?;
    let character = character(code.into())?;
    let character = character.ok_or_else(|| value_error("chr() arg not in range(0x110000)"))?;
    machine.heap.new_str(&*character.encode_utf8(&mut [0; 4]))
}

/// `None` if the code is out of range.
pub fn character(code: i64) -> Result<Option<char>> {
    if (0xd800..0xe000).contains(&code) {
        return Err(unsupported("a lone surrogate in a string"));
    }
    Ok(u32::try_from(code).ok().and_then(char::from_u32))
}

fn ord(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text] = args.exactly()?;
    let code = match machine.heap.plain_view(&text)? {
        View::Str(text) => text.parse::<char>().ok().map(u32::from),
        View::Bytes(&[byte]) => Some(u32::from(byte)),
        _ => None,
    };
    code.map(|code| Value::int(code.into())).ok_or_else(|| args.error("expected a character"))
}
