//! The natives of `unicodedata`.
//!
//! The crates for normal forms and names know a later Unicode than CPython's 14. Unicode never changes those
//! properties of a character, so it is enough to hide from them the characters that 14 lacks.

use unicode_general_category::{GeneralCategory, get_general_category};
use unicode_normalization::UnicodeNormalization;

use crate::error::{Result, value_error};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

/// In the order of [`GeneralCategory`].
const CATEGORIES: &str =
    "Pe Pc Cc Sc Pd Nd Me Pf Cf Pi Nl Zl Ll Sm Lm Sk Mn Ps Lo No Po So Zp Co Zs Mc Cs Lt Cn Lu";
const NORMALIZE_FUEL_PER_BYTE: usize = 16;
const NAME_FUEL: usize = 60;
/// No name is longer.
const NAME_BYTES_MAX: usize = 88;

pub const NATIVES: &[Native] = &[
    Native::function("unicodedata.category", |machine, args| {
        let category = get_general_category(character(machine, args)?) as usize;
        machine.heap.new_str(&CATEGORIES[3 * category..][..2])
    }),
    Native::function("unicodedata.combining", |machine, args| {
        let known = Some(character(machine, args)?).filter(|it| is_assigned(*it));
        Ok(Value::int(
            known.map_or(0, unicode_normalization::char::canonical_combining_class).into(),
        ))
    }),
    Native::function("unicodedata.name", |machine, args| {
        machine.heap.charge(NAME_FUEL)?;
        let name = Some(character(machine, args)?)
            .filter(|it| is_assigned(*it))
            .and_then(unicode_names2::name);
        name.map_or(Ok(Value::NONE), |name| machine.heap.new_str(name.to_string()))
    }),
    Native::function("unicodedata.lookup", |machine, args| {
        let [name] = args.exactly()?;
        machine.heap.charge(NAME_FUEL)?;
        let name = Some(machine.heap.str(&name)?)
            .filter(|name| name.len() <= NAME_BYTES_MAX && name.is_ascii());
        let found = name.and_then(unicode_names2::character).filter(|it| is_assigned(*it));
        found.map_or(Ok(Value::NONE), |it| machine.heap.new_str(it.to_string()))
    }),
    Native::function("unicodedata.normalize", normalize),
];

fn is_assigned(character: char) -> bool {
    get_general_category(character) != GeneralCategory::Unassigned
}

fn character(machine: &Machine, args: Args<'_>) -> Result<char> {
    let [text] = args.exactly()?;
    machine.heap.str(&text)?.parse().map_err(|_| args.error("argument must be a unicode character"))
}

fn normalize(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [form, string] = args.exactly()?;
    let heap = &mut machine.heap;
    let (form, text) = (heap.str(&form)?, heap.str(&string)?);
    heap.charge_bytes(text.len())?;
    if text.is_empty() || (text.is_ascii() && matches!(form, "NFC" | "NFD" | "NFKC" | "NFKD")) {
        return heap.plain(string);
    }
    heap.charge(text.len() * NORMALIZE_FUEL_PER_BYTE)?;
    let mut out = String::new();
    for run in text.split_inclusive(|it| !is_assigned(it)) {
        let (known, unknown) = run.split_at(run.trim_end_matches(|it| !is_assigned(it)).len());
        let normal: Box<dyn Iterator<Item = char>> = match form {
            "NFC" => Box::new(known.nfc()),
            "NFD" => Box::new(known.nfd()),
            "NFKC" => Box::new(known.nfkc()),
            "NFKD" => Box::new(known.nfkd()),
            _ => return Err(value_error("invalid normalization form")),
        };
        for character in normal.chain(unknown.chars()) {
            heap.reserve(out.len())?;
            heap.charge(1)?;
            out.push(character);
        }
    }
    heap.new_str(out)
}
