//! `str.format` and `str.format_map`.
//!
//! A template is read as it is filled, so that its mistakes and the program's methods come in the
//! same order as in CPython.

use super::convert::append;
use super::subclass::is_handed_on;
use crate::bytecode::Conversion;
use crate::error::{Result, key_error, raise, value_error};
use crate::heap::Object;
use crate::interpreter::call_special;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] =
    &[Native::method("str.format", format), Native::method("str.format_map", format_map)];

/// A spec may hold fields, but their specs may not.
const NESTING_MAX: u32 = 2;
/// Reading and filling one field, in instructions.
const FUEL_PER_FIELD: usize = 4;

struct Filler<'a> {
    machine: &'a mut Machine,
    positional: &'a [Value],
    keywords: &'a [(Value, Value)],
    /// For `format_map`, which has this in place of the other two.
    mapping: Option<Value>,
    numbering: Numbering,
    /// See `Machine::with_stable_reads`.
    asks: bool,
}

#[derive(Clone, Copy)]
enum Numbering {
    Undecided,
    Manual,
    Automatic { next: usize },
}

struct Field<'a> {
    name: &'a str,
    conversion: Option<char>,
    spec: &'a str,
}

fn format(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [template, positional @ ..] = args.positional else {
        return Err(args.error("needs a string"));
    };
    let (keywords, numbering) = (args.keywords, Numbering::Undecided);
    machine.with_stable_reads(|machine, asks| {
        Filler { machine, positional, keywords, mapping: None, numbering, asks }
            .fill_whole(*template)
    })
}

fn format_map(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [template, mapping] = args.exactly()?;
    let (mapping, numbering) = (Some(mapping), Numbering::Undecided);
    machine.with_stable_reads(|machine, asks| {
        Filler { machine, positional: &[], keywords: &[], mapping, numbering, asks }
            .fill_whole(template)
    })
}

impl Filler<'_> {
    fn fill_whole(mut self, template: Value) -> Result<Value> {
        if let Some(template) = template.as_short_str() {
            return self.fill(template, 1);
        }
        let template = self.machine.heap.str(&template)?.to_owned();
        self.fill(&template, 1)
    }

    fn fill(&mut self, mut rest: &str, nesting: u32) -> Result<Value> {
        if nesting > NESTING_MAX {
            return Err(value_error("Max string recursion exceeded"));
        }
        super::kind::charge_units(&self.machine.heap, rest.len())?;
        let mut out = String::with_capacity(rest.len() + 32);
        while let Some(brace) = memchr::memchr2(b'{', b'}', rest.as_bytes()) {
            out.push_str(&rest[..brace]);
            let (brace, after) = rest[brace..].split_at(1);
            if let Some(after) = after.strip_prefix(brace) {
                out.push_str(brace);
                rest = after;
            } else if brace == "}" || after.is_empty() {
                return Err(value_error(format!("Single '{brace}' encountered in format string")));
            } else {
                let field;
                (field, rest) = Field::parse(after)?;
                let text = self.fill_field(field, nesting)?;
                append(self.machine, &mut out, self.machine.heap.str(&text)?)?;
                if rest.is_empty() && is_handed_on(&self.machine.heap, text, out.as_bytes()) {
                    return Ok(text);
                }
            }
        }
        out.push_str(rest);
        self.machine.heap.new_str(out)
    }

    fn fill_field(&mut self, field: Field<'_>, nesting: u32) -> Result<Value> {
        self.machine.heap.charge(FUEL_PER_FIELD)?;
        let value = self.resolve(field.name)?;
        let conversion = match field.conversion {
            None => Conversion::None,
            Some('s') => Conversion::Str,
            Some('r') => Conversion::Repr,
            Some('a') => Conversion::Ascii,
            Some(other) => {
                return Err(value_error(format!("Unknown conversion specifier {other}")));
            }
        };
        let value = self.machine.convert_stably(value, conversion, self.asks)?;
        let spec = match field.spec.contains('{') {
            true => self.fill(field.spec, nesting + 1)?,
            false => self.machine.heap.new_str(field.spec)?,
        };
        if self.asks && self.machine.has_changing_text(value)? {
            return self.machine.ask("_format_value", &[value, spec]);
        }
        let heap = &mut self.machine.heap;
        if heap.packed(value).is_some()
            && let Some(text) =
                call_special(heap, const { Value::name("__format__") }, &[value, spec])
        {
            return Ok(text);
        }
        self.machine.format(value, Conversion::None, spec)
    }

    /// The value that a name such as `0.items[3]` stands for.
    fn resolve(&mut self, name: &str) -> Result<Value> {
        let split = |text: &str| text.find(['.', '[']).unwrap_or(text.len());
        let (first, mut rest) = name.split_at(split(name));
        let mut value = self.argument(first)?;
        while !rest.is_empty() {
            let (is_attribute, step);
            (is_attribute, (step, rest)) = match rest.split_at_checked(1) {
                Some((".", after)) => (true, after.split_at(split(after))),
                Some(("[", after)) => {
                    let parts = after.split_once(']');
                    (false, parts.ok_or_else(|| value_error("Missing ']' in format string"))?)
                }
                _ => {
                    return Err(value_error(
                        "Only '.' or '[' may follow ']' in format field specifier",
                    ));
                }
            };
            if step.is_empty() {
                return Err(value_error("Empty attribute in format string"));
            }
            let name = self.machine.heap.new_str(step)?;
            value = match is_attribute {
                true => self.machine.ask("_format_attribute", &[value, name])?,
                false => self.item(value, integer(step)?.map_or(name, Value::count))?,
            };
        }
        Ok(value)
    }

    fn item(&mut self, container: Value, key: Value) -> Result<Value> {
        let heap = &self.machine.heap;
        match heap.object(container)? {
            Some(Object::Dict(dict)) if !self.asks => {
                heap.lookup(dict, key)?.ok_or_else(|| key_error(key))
            }
            _ => self.machine.ask("_format_item", &[container, key]),
        }
    }

    fn argument(&mut self, name: &str) -> Result<Value> {
        let position = match (integer(name)?, self.numbering) {
            (None, _) if !name.is_empty() => return self.keyword(name),
            (None, Numbering::Undecided) => 0,
            (None, Numbering::Automatic { next }) => next,
            (Some(position), Numbering::Undecided | Numbering::Manual) => position,
            _ => return Err(value_error("cannot mix automatic and manual field numbering")),
        };
        self.numbering = match name.is_empty() {
            true => Numbering::Automatic { next: position + 1 },
            false => Numbering::Manual,
        };
        if self.mapping.is_some() {
            return Err(value_error("Format string contains positional fields"));
        }
        self.positional.get(position).copied().ok_or_else(|| {
            let message =
                format!("Replacement index {position} out of range for positional args tuple");
            raise(Type::IndexError, message)
        })
    }

    fn keyword(&mut self, name: &str) -> Result<Value> {
        let key = self.machine.heap.new_str(name)?;
        if let Some(mapping) = self.mapping {
            return self.item(mapping, key);
        }
        let heap = &self.machine.heap;
        heap.charge(self.keywords.len())?;
        for (keyword, value) in self.keywords {
            if *keyword == key || (!keyword.is_short_str() && heap.str(keyword)? == name) {
                return Ok(*value);
            }
        }
        Err(key_error(key))
    }
}

/// The number, if the text is all digits.
fn integer(text: &str) -> Result<Option<usize>> {
    if text.is_empty() || !text.bytes().all(|byte| byte.is_ascii_digit()) {
        return Ok(None);
    }
    match text.parse::<isize>() {
        Ok(number) => Ok(Some(number.unsigned_abs())),
        Err(_) => Err(value_error("Too many decimal digits in format string")),
    }
}

impl<'a> Field<'a> {
    /// From what follows an opening brace. Also returns what follows the closing one.
    fn parse(text: &'a str) -> Result<(Field<'a>, &'a str)> {
        let (name, rest) = text.split_at(name_length(text)?);
        let mut rest = rest.chars();
        let (mut delimiter, mut conversion) = (rest.next(), None);
        if delimiter == Some('!') {
            (conversion, delimiter) = (rest.next(), rest.next());
        }
        let rest = rest.as_str();
        let (spec, rest) = match delimiter {
            Some('}') => ("", rest),
            Some(':') => split_spec(rest)?,
            _ => return Err(value_error("expected ':' after conversion specifier")),
        };
        Ok((Field { name, conversion, spec }, rest))
    }
}

/// Between brackets, nothing ends a name.
fn name_length(text: &str) -> Result<usize> {
    let mut is_in_brackets = false;
    for (offset, byte) in text.bytes().enumerate() {
        match byte {
            b'[' | b']' => is_in_brackets = byte == b'[',
            _ if is_in_brackets => {}
            b'{' => return Err(value_error("unexpected '{' in field name")),
            b'}' | b':' | b'!' => return Ok(offset),
            _ => {}
        }
    }
    Err(value_error("expected '}' before end of string"))
}

fn split_spec(text: &str) -> Result<(&str, &str)> {
    let mut depth = 0usize;
    for (offset, byte) in text.bytes().enumerate() {
        match byte {
            b'}' if depth == 0 => return Ok((&text[..offset], &text[offset + 1..])),
            b'}' => depth -= 1,
            b'{' => depth += 1,
            _ => {}
        }
    }
    Err(value_error("unmatched '{' in format spec"))
}
