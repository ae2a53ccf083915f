//! Changing case, and testing what kind of characters a text holds.
//!
//! Bytes know only ASCII, so they share the path that makes ASCII strings fast.

use super::kind::{Text, buffer, charge_units, raw, shared_methods};
use super::unicode::{self, Mapped};
use crate::error::{Result, fault};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::{SHORT_STR_BYTES_MAX, Value};

pub const NATIVES: &[Native] = shared_methods! {
    "lower" => lower,
    "upper" => upper,
    "swapcase" => swap_case,
    "capitalize" => capitalize,
    "title" => title,
    "islower" => is_lower,
    "isupper" => is_upper,
    "istitle" => is_title,
    "isalpha" => is_alpha,
    "isalnum" => is_alphanumeric,
    "isdigit" => is_digit,
    "isspace" => is_space,
    "isascii" => is_ascii,
};

pub const STR_NATIVES: &[Native] = &[
    Native::method("str.casefold", |machine, args| recase::<str>(machine, args, |_, _| Case::Fold)),
    Native::method("str.isdecimal", |machine, args| all::<str>(machine, args, unicode::is_decimal)),
    Native::method("str.isnumeric", |machine, args| all::<str>(machine, args, unicode::is_numeric)),
    Native::method("str.isprintable", is_printable),
    Native::method("str.isidentifier", is_identifier),
];

/// Looking a character up in the tables costs about this many instructions for each of its bytes.
const UNICODE_FUEL_PER_BYTE: usize = 4;

#[derive(Clone, Copy)]
enum Case {
    Lower,
    Upper,
    Title,
    Fold,
    Same,
}

fn lower<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    recase::<T>(machine, args, |_, _| Case::Lower)
}

fn upper<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    recase::<T>(machine, args, |_, _| Case::Upper)
}

fn swap_case<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    recase::<T>(machine, args, |_, unit| match unit {
        _ if unicode::is_upper(unit) => Case::Lower,
        _ if unicode::is_lower(unit) => Case::Upper,
        _ => Case::Same,
    })
}

fn capitalize<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    recase::<T>(machine, args, |before, _| if before.is_none() { Case::Title } else { Case::Lower })
}

fn title<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    recase::<T>(machine, args, |before, _| {
        if before.is_some_and(unicode::is_cased) { Case::Lower } else { Case::Title }
    })
}

/// `choose` is given each unit, after the one before it.
#[inline]
fn recase<T: Text + ?Sized>(
    machine: &mut Machine,
    args: Args<'_>,
    choose: impl Fn(Option<char>, char) -> Case,
) -> Result<Value> {
    let [text] = args.exactly()?;
    let heap = &mut machine.heap;
    let bytes = raw::<T>(heap, &text)?;
    if T::IS_STR && !bytes.is_ascii() {
        heap.reserve(bytes.len())?;
        heap.charge(bytes.len().saturating_mul(UNICODE_FUEL_PER_BYTE))?;
        return heap.new_str(recase_unicode(heap.str(&text)?, choose));
    }
    charge_units(heap, bytes.len())?;
    if T::IS_STR && bytes.len() <= SHORT_STR_BYTES_MAX {
        let out = &mut [0; SHORT_STR_BYTES_MAX][..bytes.len()];
        recase_ascii(bytes, out, choose);
        return Value::short_if_ascii(out).ok_or_else(|| fault("a change of case left ASCII"));
    }
    let mut out = buffer(heap, bytes.len())?;
    out.resize(bytes.len(), 0);
    recase_ascii(bytes, &mut out, choose);
    T::build(heap, out)
}

#[inline]
fn recase_ascii(bytes: &[u8], out: &mut [u8], choose: impl Fn(Option<char>, char) -> Case) {
    let mut before = None;
    for (&byte, changed) in bytes.iter().zip(out) {
        let unit = known::<[u8]>(char::from(byte));
        *changed = match choose(before.replace(unit), unit) {
            Case::Lower | Case::Fold => byte.to_ascii_lowercase(),
            Case::Upper | Case::Title => byte.to_ascii_uppercase(),
            Case::Same => byte,
        };
    }
}

fn recase_unicode(text: &str, choose: impl Fn(Option<char>, char) -> Case) -> String {
    let (mut out, mut before) = (String::with_capacity(text.len()), None);
    for (offset, unit) in text.char_indices() {
        out.extend(match choose(before.replace(unit), unit) {
            Case::Lower if unit == 'Σ' && ends_word(text, offset) => Mapped::from_slice(&['ς']),
            Case::Lower => unicode::to_lower(unit),
            Case::Upper => unicode::to_upper(unit),
            Case::Title => unicode::to_title(unit),
            Case::Fold => unicode::to_folded(unit),
            Case::Same => Mapped::from_slice(&[unit]),
        });
    }
    out
}

/// Whether the sigma at this offset takes its final form.
fn ends_word(text: &str, offset: usize) -> bool {
    let counts = |unit: &char| !unicode::is_case_ignorable(*unit);
    text[..offset].chars().rfind(counts).is_some_and(unicode::is_cased)
        && !text[offset..].chars().skip(1).find(counts).is_some_and(unicode::is_cased)
}

/// A byte beyond ASCII is in no class, and neither is NUL.
#[inline]
fn known<T: Text + ?Sized>(unit: char) -> char {
    if T::IS_STR || unit.is_ascii() { unit } else { '\0' }
}

/// The units of a method's receiver, paid for.
#[inline]
fn units<'a, T: Text + ?Sized>(
    machine: &'a Machine,
    args: Args<'a>,
) -> Result<impl Iterator<Item = char>> {
    args.exactly::<1>()?;
    let text = T::of(&machine.heap, &args.positional[0])?;
    machine.heap.charge(text.raw().len())?;
    Ok(text.units().map(|(_, unit)| known::<T>(unit)))
}

/// Whether there are units, and all pass the test.
#[inline]
fn all<T: Text + ?Sized>(
    machine: &Machine,
    args: Args<'_>,
    test: impl Fn(char) -> bool,
) -> Result<Value> {
    let mut units = units::<T>(machine, args)?.peekable();
    Ok(Value::bool(units.peek().is_some() && units.all(test)))
}

fn is_alpha<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    all::<T>(machine, args, unicode::is_alpha)
}

fn is_alphanumeric<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    all::<T>(machine, args, unicode::is_alphanumeric)
}

fn is_digit<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    all::<T>(machine, args, unicode::is_digit)
}

fn is_space<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    all::<T>(machine, args, T::is_space)
}

fn is_ascii<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text] = args.exactly()?;
    let bytes = raw::<T>(&machine.heap, &text)?;
    machine.heap.charge_bytes(bytes.len())?;
    Ok(Value::bool(bytes.is_ascii()))
}

fn is_printable(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    Ok(Value::bool(units::<str>(machine, args)?.all(unicode::is_printable)))
}

fn is_identifier(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let mut units = units::<str>(machine, args)?;
    let starts_well = units.next().is_some_and(unicode::is_identifier_start);
    Ok(Value::bool(starts_well && units.all(unicode::is_identifier_part)))
}

fn is_lower<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let mut cased = units::<T>(machine, args)?.filter(|unit| unicode::is_cased(*unit)).peekable();
    Ok(Value::bool(cased.peek().is_some() && cased.all(unicode::is_lower)))
}

fn is_upper<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let mut cased = units::<T>(machine, args)?.filter(|unit| unicode::is_cased(*unit)).peekable();
    Ok(Value::bool(cased.peek().is_some() && cased.all(unicode::is_upper)))
}

fn is_title<T: Text + ?Sized>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (mut has_cased, mut is_in_word) = (false, false);
    for unit in units::<T>(machine, args)? {
        let is_cased = unicode::is_cased(unit);
        if is_cased && unicode::is_lower(unit) != is_in_word {
            return Ok(Value::FALSE);
        }
        has_cased |= is_cased;
        is_in_word = is_cased;
    }
    Ok(Value::bool(has_cased))
}
