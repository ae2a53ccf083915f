//! Values to JSON text.

use std::io::Write;

use smallvec::SmallVec;

use super::{check_nesting, digits, plain_bytes, verbatim_length};
use crate::error::{Result, fault, type_error, value_error};
use crate::heap::{BYTES_PER_FUEL, Dict, Heap, Object, View};
use crate::library::modules::collections::unless_overridden;
use crate::library::modules::decimal;
use crate::library::number;
use crate::machine::Machine;
use crate::value::Value;

/// Writing a value costs about as much as this many instructions.
pub(super) const FUEL_PER_VALUE: usize = 4;
/// `\u001f`.
const ESCAPE_BYTES: usize = 6;

#[derive(Clone, Copy)]
pub struct Style<'a> {
    pub indent: Option<&'a str>,
    pub item_separator: &'a str,
    pub key_separator: &'a str,
    pub skip_keys: bool,
    pub ensure_ascii: bool,
    pub check_circular: bool,
    pub allow_nan: bool,
    pub sort_keys: bool,
    /// Whether the program may know what to do with a value that JSON lacks. In a row that is a `Decimal`.
    pub has_default: bool,
    /// Whether the text is a row or a result, which the program does not see.
    pub is_for_host: bool,
}

impl Style<'static> {
    pub const COMPACT: Style<'static> = Style {
        indent: None,
        item_separator: ",",
        key_separator: ":",
        skip_keys: false,
        ensure_ascii: false,
        check_circular: true,
        allow_nan: false,
        sort_keys: false,
        has_default: false,
        is_for_host: true,
    };
}

pub struct Writer<'a> {
    machine: &'a Machine,
    heap: &'a Heap,
    style: Style<'a>,
    /// How many containers the caller has opened around this value.
    outer_depth: usize,
    open: SmallVec<[Open<'a>; 4]>,
    /// UTF-8, which is checked once, at the end, and not for each short string.
    text: Vec<u8>,
    /// Only in text for the host: whether two keys of a dict may have been written alike.
    pub may_repeat_keys: bool,
}

/// A container that has been begun.
struct Open<'a> {
    container: Value,
    rest: Rest<'a>,
    has_items: bool,
}

enum Rest<'a> {
    Items(std::slice::Iter<'a, Value>),
    Entries(std::slice::Iter<'a, (Value, Value)>),
    Sorted(std::vec::IntoIter<(Value, Value)>),
}

#[derive(PartialEq, Eq)]
enum Progress {
    Written,
    NeedsProgram,
}

impl<'a> Writer<'a> {
    pub fn new(machine: &'a Machine, style: Style<'a>, outer_depth: usize) -> Writer<'a> {
        let text = Vec::with_capacity(192);
        Writer {
            machine,
            heap: &machine.heap,
            style,
            outer_depth,
            open: SmallVec::new(),
            text,
            may_repeat_keys: false,
        }
    }

    /// `None` if the program must help.
    pub fn write(&mut self, mut value: Value) -> Result<Option<String>> {
        loop {
            self.heap.charge(FUEL_PER_VALUE)?;
            if self.begin(value)? == Progress::NeedsProgram {
                return Ok(None);
            }
            match self.advance()? {
                Some(next) => value = next,
                None => break,
            }
        }
        self.heap.reserve(self.text.len())?;
        let text = std::mem::take(&mut self.text);
        String::from_utf8(text).map(Some).map_err(|_| fault("JSON was not UTF-8"))
    }

    /// Writes a scalar, or opens a container.
    fn begin(&mut self, value: Value) -> Result<Progress> {
        if self.common_scalar(value)? {
            return Ok(Progress::Written);
        }
        let plain = self.heap.plain(value)?;
        match self.heap.view(&plain)? {
            View::Str(text) => self.string(text)?,
            View::List(_) | View::Tuple(_) | View::Dict(_) => {
                return self.open_container(value, plain);
            }
            View::Float(number) if self.style.is_for_host && number.is_finite() => {
                self.put(digits::write(self.heap, plain, number)?)?;
            }
            view if is_literal(view) => self.literal(plain, view)?,
            _ if self.style.has_default => {
                match self.style.is_for_host.then(|| decimal::to_json(self.heap, value)).flatten() {
                    Some(number) => self.put(number)?,
                    None => return Ok(Progress::NeedsProgram),
                }
            }
            _ => {
                let class = self.heap.bare_type_name(value);
                return Err(type_error(format!("Object of type {class} is not JSON serializable")));
            }
        }
        Ok(Progress::Written)
    }

    /// Writes a small integer, or a string that needs no escapes, and says whether it was one.
    #[inline]
    fn common_scalar(&mut self, value: Value) -> Result<bool> {
        if let Some(number) = value.as_int() {
            return self.put(itoa::Buffer::new().format(number)).map(|()| true);
        }
        self.verbatim_string(value)
    }

    #[inline(always)]
    fn verbatim_string(&mut self, value: Value) -> Result<bool> {
        if let Some(short) = value.as_short_bytes() {
            // Its bytes follow its tag. Copying all of them and taking some back beats a copy of variable length.
            let bytes = (u128::from_le_bytes(bytemuck::cast(value)) >> 8).to_le_bytes();
            if plain_bytes(&bytes) == short.len() {
                let end = self.text.len() + 1 + short.len();
                self.heap.reserve(end)?;
                self.text.push(b'"');
                self.text.extend_from_slice(&bytes);
                self.text.truncate(end);
                self.text.push(b'"');
                return Ok(true);
            }
        }
        self.other_verbatim_string(value)
    }

    fn other_verbatim_string(&mut self, value: Value) -> Result<bool> {
        let bytes = match (value.as_short_bytes(), self.heap.object(value)?) {
            (Some(short), _) => short,
            (_, Some(Object::Str { text, .. })) => text.as_bytes(),
            _ => return Ok(false),
        };
        if verbatim_length(bytes, self.style.ensure_ascii) < bytes.len() {
            return Ok(false);
        }
        self.text.push(b'"');
        self.put(bytes)?;
        self.text.push(b'"');
        Ok(true)
    }

    fn open_container(&mut self, container: Value, plain: Value) -> Result<Progress> {
        if container != plain && self.overrides_items(container)? {
            return Ok(Progress::NeedsProgram);
        }
        let heap = self.heap;
        let (rest, is_empty, brackets) = match heap.view(&plain)? {
            View::Dict(dict) => match self.entries(heap.dict(plain)?)? {
                Some(rest) => (rest, dict.is_empty(), "{}"),
                None => return Ok(Progress::NeedsProgram),
            },
            _ => {
                let items = heap.items(plain)?;
                (Rest::Items(items.iter()), items.is_empty(), "[]")
            }
        };
        if is_empty {
            self.text.extend_from_slice(brackets.as_bytes());
            return Ok(Progress::Written);
        }
        heap.charge_bytes(self.open.len() * size_of::<Value>())?;
        if self.style.check_circular && self.open.iter().any(|open| open.container == container) {
            return Err(value_error("Circular reference detected"));
        }
        check_nesting(self.outer_depth + self.open.len())?;
        self.open.push(Open { container, rest, has_items: false });
        self.text.push(brackets.as_bytes()[0]);
        self.new_line()?;
        Ok(Progress::Written)
    }

    /// A container's class may say for itself what its items are.
    fn overrides_items(&self, container: Value) -> Result<bool> {
        let container = unless_overridden(self.heap, container)?;
        for name in ["items", "__iter__", "__len__", "__bool__"] {
            if self.heap.special(container, name)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Plain strings differ as text, and so do plain numbers. But `7` and `"7"` are written alike.
    fn has_mixed_keys(&self, dict: &Dict) -> Result<bool> {
        let mut literals = 0;
        for key in dict.keys().filter(|key| !key.is_short_str()) {
            match self.heap.view(&key)? {
                View::Str(_) => {}
                view if is_literal(view) => literals += 1,
                _ => return Ok(dict.len() > 1),
            }
        }
        Ok((1..dict.len()).contains(&literals))
    }

    /// `None` if the keys are to be sorted, and are neither all strings nor all small integers.
    fn entries(&mut self, dict: &'a Dict) -> Result<Option<Rest<'a>>> {
        self.heap.charge(dict.entries().len())?;
        self.may_repeat_keys |= self.style.is_for_host && self.has_mixed_keys(dict)?;
        if !self.style.sort_keys || dict.len() < 2 {
            return Ok(Some(Rest::Entries(dict.entries().iter())));
        }
        let rounds = dict.len().ilog2() as usize;
        self.heap.charge(dict.len() * rounds)?;
        let mut entries: Vec<(Value, Value)> = dict.iter().collect();
        if dict.keys().all(|key| key.as_int().is_some()) {
            entries.sort_unstable_by_key(|(key, _)| key.as_int());
            return Ok(Some(Rest::Sorted(entries.into_iter())));
        }
        let mut by_text = Vec::with_capacity(entries.len());
        for entry in &entries {
            let View::Str(text) = self.heap.view(&entry.0)? else { return Ok(None) };
            self.heap.charge_bytes(text.len() * rounds)?;
            by_text.push((text, *entry));
        }
        by_text.sort_unstable_by_key(|(text, _)| *text);
        let sorted: Vec<_> = by_text.into_iter().map(|(_, entry)| entry).collect();
        Ok(Some(Rest::Sorted(sorted.into_iter())))
    }

    /// Writes all that comes before the next value, and returns that value, if there is one.
    fn advance(&mut self) -> Result<Option<Value>> {
        while let Some(open) = self.open.last_mut() {
            let (next, closer) = match &mut open.rest {
                Rest::Items(items) => (items.next().map(|item| (None, *item)), b']'),
                Rest::Entries(entries) => {
                    let entry = entries.find(|(key, _)| !key.is_unbound());
                    (entry.map(|(key, value)| (Some(*key), *value)), b'}')
                }
                Rest::Sorted(entries) => (entries.next().map(|(key, it)| (Some(key), it)), b'}'),
            };
            let Some((key, value)) = next else {
                self.open.pop();
                self.new_line()?;
                self.text.push(closer);
                continue;
            };
            if let Some(key) = key
                && self.style.skip_keys
                && !is_key(self.heap.plain_view(&key)?)
            {
                continue;
            }
            if std::mem::replace(&mut open.has_items, true) {
                self.put(self.style.item_separator)?;
                self.new_line()?;
            }
            if let Some(key) = key {
                self.key(key)?;
            }
            return Ok(Some(value));
        }
        Ok(None)
    }

    fn key(&mut self, key: Value) -> Result<()> {
        if self.verbatim_string(key)? {
            return self.put(self.style.key_separator);
        }
        let plain = self.heap.plain(key)?;
        match self.heap.view(&plain)? {
            View::Str(text) => self.string(text)?,
            view if is_literal(view) => {
                self.text.push(b'"');
                self.literal(plain, view)?;
                self.text.push(b'"');
            }
            _ => {
                let class = self.heap.bare_type_name(key);
                let message = format!("keys must be str, int, float, bool or None, not {class}");
                return Err(type_error(message));
            }
        }
        self.put(self.style.key_separator)
    }

    fn literal(&mut self, value: Value, view: View<'_>) -> Result<()> {
        match view {
            View::None => self.put("null"),
            View::Bool(truth) => self.put(if truth { "true" } else { "false" }),
            View::Int(number) => self.put(itoa::Buffer::new().format(number)),
            View::Float(number) if !number.is_finite() => match number {
                _ if !self.style.allow_nan => {
                    Err(value_error("Out of range float values are not JSON compliant"))
                }
                f64::INFINITY => self.put("Infinity"),
                f64::NEG_INFINITY => self.put("-Infinity"),
                _ => self.put("NaN"),
            },
            _ => self.put(number::repr(self.machine, value)?),
        }
    }

    fn string(&mut self, mut rest: &str) -> Result<()> {
        self.text.push(b'"');
        loop {
            let length = verbatim_length(rest.as_bytes(), self.style.ensure_ascii);
            let (verbatim, special) = rest.split_at(length);
            self.put(verbatim)?;
            let mut special = special.chars();
            let Some(character) = special.next() else { break };
            self.escape(character)?;
            rest = special.as_str();
        }
        self.text.push(b'"');
        Ok(())
    }

    fn escape(&mut self, character: char) -> Result<()> {
        self.heap.charge(ESCAPE_BYTES)?;
        match character {
            '"' => self.text.extend_from_slice(b"\\\""),
            '\\' => self.text.extend_from_slice(b"\\\\"),
            '\n' => self.text.extend_from_slice(b"\\n"),
            '\r' => self.text.extend_from_slice(b"\\r"),
            '\t' => self.text.extend_from_slice(b"\\t"),
            '\x08' => self.text.extend_from_slice(b"\\b"),
            '\x0c' => self.text.extend_from_slice(b"\\f"),
            _ => {
                for unit in character.encode_utf16(&mut [0; 2]) {
                    write!(self.text, "\\u{unit:04x}").ok();
                }
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn new_line(&mut self) -> Result<()> {
        self.style.indent.map_or(Ok(()), |indent| self.indented_line(indent))
    }

    fn indented_line(&mut self, indent: &str) -> Result<()> {
        let depth = self.outer_depth + self.open.len();
        self.heap.charge(depth)?;
        self.text.push(b'\n');
        (0..depth).try_for_each(|_| self.put(indent))
    }

    #[inline(always)]
    fn put(&mut self, piece: impl AsRef<[u8]>) -> Result<()> {
        let piece = piece.as_ref();
        if piece.len() >= BYTES_PER_FUEL || piece.len() > self.text.capacity() - self.text.len() {
            self.heap.charge_bytes(piece.len())?;
            self.heap.reserve(self.text.len() + piece.len())?;
        }
        // Separators are too short to be worth a call of `memcpy`.
        match *piece {
            [only] => self.text.push(only),
            [first, second] => self.text.extend_from_slice(&[first, second]),
            _ => self.text.extend_from_slice(piece),
        }
        Ok(())
    }
}

fn is_literal(view: View<'_>) -> bool {
    matches!(view, View::None | View::Bool(_) | View::Int(_) | View::BigInt(_) | View::Float(_))
}

fn is_key(view: View<'_>) -> bool {
    is_literal(view) || matches!(view, View::Str(_))
}
