//! `translate` and `maketrans`, which share little but their names between strings and bytes.

use super::convert::{append, character};
use super::kind::{Text, buffer, charge_units};
use crate::error::{Result, type_error, value_error};
use crate::heap::{Heap, Object, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::method("str.translate", translate_str),
    Native::static_method("str.maketrans", str_table),
    Native::method("bytes.translate", translate_bytes),
    Native::static_method("bytes.maketrans", bytes_table),
    Native::method("bytearray.translate", |machine, args| {
        super::byte_array::like_bytes(machine, args, translate_bytes)
    }),
    Native::static_method("bytearray.maketrans", bytes_table),
    Native::function("_translated", |machine, args| {
        let mut out = String::new();
        append_replacement(machine, &mut out, args.exactly::<1>()?[0])?;
        machine.heap.new_str(out)
    }),
];

fn translate_str(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text, table] = args.exactly()?;
    let heap = &machine.heap;
    let string = heap.str(&text)?;
    let Some(Object::Dict(entries)) = heap.object(table)? else {
        return machine.delegate("_translate_by_mapping", &[text, table]);
    };
    heap.charge(string.len())?;
    let mut out = String::with_capacity(string.len());
    for unit in string.chars() {
        match heap.lookup(entries, code(unit))? {
            Some(replacement) => append_replacement(machine, &mut out, replacement)?,
            None => out.push(unit),
        }
    }
    machine.heap.new_str(out)
}

fn code(unit: char) -> Value {
    Value::int(u32::from(unit).into())
}

fn append_replacement(machine: &Machine, out: &mut String, replacement: Value) -> Result<()> {
    let unit = match machine.heap.plain_view(&replacement)? {
        View::None => return Ok(()),
        View::Str(text) => return append(machine, out, text),
        View::Int(code) => character(code)?,
        View::Bool(truth) => character(truth.into())?,
        View::BigInt(_) => None,
        _ => return Err(type_error("character mapping must return integer, None or str")),
    };
    out.push(unit.ok_or_else(|| value_error("character mapping must be in range(0x110000)"))?);
    Ok(())
}

fn str_table(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let heap = &mut machine.heap;
    let entries = match args.bind([""], ["", ""])? {
        ([mapping], [None, _]) => entries_of_dict(heap, mapping)?,
        ([from], [Some(to), deleted]) => entries_of_strings(heap, from, to, deleted)?,
    };
    let table = heap.new_dict()?;
    for (key, replacement) in entries {
        heap.insert(table, key, replacement)?;
    }
    Ok(table)
}

fn entries_of_dict(heap: &Heap, mapping: Value) -> Result<Vec<(Value, Value)>> {
    let View::Dict(mapping) = heap.view(&mapping)? else {
        return Err(type_error("if you give only one argument to maketrans it must be a dict"));
    };
    heap.charge(mapping.entries().len())?;
    let entry = |(key, replacement): (Value, Value)| match heap.plain_view(&key)? {
        View::Int(_) | View::Bool(_) | View::BigInt(_) => Ok((key, replacement)),
        View::Str(text) => match text.parse() {
            Ok(unit) => Ok((code(unit), replacement)),
            Err(_) => Err(value_error("string keys in translate table must be of length 1")),
        },
        _ => Err(type_error("keys in translate table must be strings or integers")),
    };
    mapping.iter().map(entry).collect()
}

fn entries_of_strings(
    heap: &Heap,
    from: Value,
    to: Value,
    deleted: Option<Value>,
) -> Result<Vec<(Value, Value)>> {
    let (from, to) = (heap.str(&from)?, heap.str(&to)?);
    let deleted = deleted.as_ref().map_or(Ok(""), |deleted| heap.str(deleted))?;
    heap.charge(from.len() + to.len() + deleted.len())?;
    heap.reserve((from.len() + deleted.len()).saturating_mul(size_of::<(Value, Value)>()))?;
    if from.unit_count() != to.unit_count() {
        return Err(value_error("the first two maketrans arguments must have equal length"));
    }
    let replaced = from.chars().map(code).zip(to.chars().map(code));
    Ok(replaced.chain(deleted.chars().map(|unit| (code(unit), Value::NONE))).collect())
}

fn identity_table() -> [u8; 256] {
    std::array::from_fn(|byte| byte as u8)
}

fn translate_bytes(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([bytes, table], [deleted]) = args.bind(["", ""], ["delete"])?;
    let heap = &mut machine.heap;
    let table = match table.is_none() {
        true => identity_table(),
        false => <[u8]>::of(heap, &table)?
            .try_into()
            .map_err(|_| value_error("translation table must be 256 characters long"))?,
    };
    let mut table = table.map(Some);
    let deleted = deleted.as_ref().map_or(Ok(&[][..]), |deleted| <[u8]>::of(heap, deleted))?;
    let bytes = <[u8]>::of(heap, &bytes)?;
    charge_units(heap, table.len() + deleted.len() + bytes.len())?;
    deleted.iter().for_each(|byte| table[usize::from(*byte)] = None);
    let mut out = buffer(heap, bytes.len())?;
    out.extend(bytes.iter().filter_map(|byte| table[usize::from(*byte)]));
    heap.new_bytes(out)
}

fn bytes_table(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [from, to] = args.exactly()?;
    let heap = &mut machine.heap;
    let (from, to) = (<[u8]>::of(heap, &from)?, <[u8]>::of(heap, &to)?);
    if from.len() != to.len() {
        return Err(value_error("maketrans arguments must have same length"));
    }
    charge_units(heap, from.len())?;
    let mut table = identity_table();
    from.iter().zip(to).for_each(|(from, to)| table[usize::from(*from)] = *to);
    heap.new_bytes(table.to_vec())
}
