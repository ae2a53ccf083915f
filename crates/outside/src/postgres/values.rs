//! Turning binary rows into the JSON that `machine/src/agent/sql.py` reads.
//!
//! Python's types cannot hold all of some values, such as the months of an interval. For each of those the answer also has
//! an *original*, with which `sql.py` can send the value back as it was.
//!
//! Only the programs that releases up to 0.3 have compiled read `json_nulls`, and the details of JSON values.

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt::Write;

use bytes::Buf;
use postgres_protocol::types::array_from_sql;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_postgres::types::{FromSql, Kind, Type};
use tokio_postgres::{Column, Row};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;
type Writer = fn(&mut String, &[u8]) -> Result<()>;

/// A `numeric` of ten bytes can have 131,072 digits, so the size of an array does not limit that of its text.
const TEXT_BYTES_MAX: usize = 4 * waypoint_place::outside::BYTES_MAX;
const MICROS_PER_DAY: i128 = 86_400_000_000;

struct Raw<'a>(&'a [u8]);

impl<'a> FromSql<'a> for Raw<'a> {
    fn from_sql(_: &Type, raw: &'a [u8]) -> Result<Self> {
        Ok(Raw(raw))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

/// How a column is written.
struct Decoder {
    /// Names the conversion that the agent's library makes, if it needs one.
    kind: Option<&'static str>,
    write: Writer,
    is_array: bool,
}

/// The answer to a query, as far as it has been written.
pub struct Rows {
    /// Each with its index, and its name as JSON.
    columns: Vec<(usize, String, Decoder)>,
    count: usize,
    json: String,
    /// Each is `[row, column, bounds, detail],`.
    originals: String,
    /// The values that are JSON's `null`, or have it as an item of an array. Each is `[row, column],`.
    json_nulls: String,
}

impl Rows {
    pub fn new(columns: &[Column]) -> std::result::Result<Rows, String> {
        let (mut decoders, mut kinds) = (Vec::new(), BTreeMap::new());
        let mut positions = BTreeMap::new();
        for (index, (name, of)) in columns.iter().map(|it| (it.name(), it.type_())).enumerate() {
            let unknown = || {
                format!(
                    "the column '{name}' has the type {of}, which has no Python value: cast it, as with ::text"
                )
            };
            let decoder = decoder(of).ok_or_else(unknown)?;
            // Of two columns with one name, the later stands.
            kinds.insert(name, decoder.kind);
            let position = *positions.entry(name).or_insert(decoders.len());
            decoders.push((index, json!(name).to_string(), decoder));
            if position + 1 < decoders.len() {
                decoders.swap_remove(position);
            }
        }
        kinds.retain(|_, kind| kind.is_some());
        let json = format!(r#"{{"kinds":{},"rows":["#, json!(kinds));
        Ok(Rows {
            columns: decoders,
            count: 0,
            json,
            originals: String::new(),
            json_nulls: String::new(),
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.json.len() + self.originals.len() + self.json_nulls.len()
    }

    pub fn push(&mut self, row: &Row) -> Result<()> {
        let json = &mut self.json;
        *json += if json.ends_with('[') { "{" } else { ",{" };
        for (position, (index, name, decoder)) in self.columns.iter().enumerate() {
            write!(json, "{}{name}:", if position == 0 { "" } else { "," })?;
            let Some(Raw(raw)) = row.try_get(index)? else {
                *json += "null";
                continue;
            };
            match decoder.is_array {
                true => write_array(json, raw, decoder.write)?,
                false => (decoder.write)(json, raw)?,
            }
            if decoder.has_json_null(raw)? {
                write!(self.json_nulls, "[{},{position}],", self.count)?;
            }
            if let Some(original) = decoder.original(raw)? {
                write!(self.originals, "[{},{name},{original}],", self.count)?;
            }
        }
        json.push('}');
        self.count += 1;
        Ok(())
    }

    pub fn finish(self) -> String {
        let mut json = self.json + "]}";
        if let Some(originals) = self.originals.strip_suffix(',') {
            json.insert_str(1, &format!(r#""originals":[{originals}],"#));
        }
        if let Some(nulls) = self.json_nulls.strip_suffix(',') {
            json.insert_str(1, &format!(r#""json_nulls":[{nulls}],"#));
        }
        json
    }
}

/// How much of an answer counts as read. Its originals come first, and do not.
pub fn read_bytes(answer: &str) -> usize {
    answer.len() - answer.find(r#""kinds":"#).map_or(0, |at| at - 1)
}

impl Decoder {
    fn has_json_null(&self, raw: &[u8]) -> Result<bool> {
        match (self.kind, self.is_array) {
            (Some("json"), true) => has_item(raw, is_json_null),
            (Some("json"), false) => is_json_null(raw),
            _ => Ok(false),
        }
    }

    /// What the Python value lacks, if anything, as two JSON values. The first is an array's bounds as SQL writes them.
    /// For intervals, the second has the text of each. For JSON, it says whether the value would go back as another.
    fn original(&self, raw: &[u8]) -> Result<Option<String>> {
        let bounds = if self.is_array { unusual_bounds(raw)? } else { String::new() };
        let mut detail = String::new();
        match (self.kind, self.is_array) {
            (Some("interval"), true) if has_item(raw, |it| Ok(!is_timedelta(it)?))? => {
                write_array(&mut detail, raw, write_interval_text)?
            }
            (Some("interval"), false) if !is_timedelta(raw)? => {
                write_interval_text(&mut detail, raw)?
            }
            (Some("json"), true)
                if has_item(raw, |it| {
                    Ok(is_json_list(it)? || is_json_null(it)? || spells_json(it)?)
                })? =>
            {
                detail += "true"
            }
            (Some("json"), false) if spells_json(raw)? => detail += "true",
            _ if bounds.is_empty() => return Ok(None),
            _ => detail += "null",
        }
        Ok(Some(format!("\"{bounds}\",{detail}")))
    }
}

fn has_item(array: &[u8], test: fn(&[u8]) -> Result<bool>) -> Result<bool> {
    array_from_sql(array)?.values().any(|item| item.map_or(Ok(false), test))
}

fn is_json_list(raw: &[u8]) -> Result<bool> {
    Ok(json_text(raw)?.trim_start().starts_with('['))
}

fn is_json_null(raw: &[u8]) -> Result<bool> {
    Ok(json_text(raw)?.trim() == "null")
}

/// Whether it is a JSON string such as "7" or "[]".
fn spells_json(raw: &[u8]) -> Result<bool> {
    let Ok(text) = serde_json::from_str::<String>(json_text(raw)?) else { return Ok(false) };
    Ok(serde_json::from_str::<IgnoredAny>(&text).is_ok())
}

/// Empty if all the array's indexes begin at 1.
fn unusual_bounds(raw: &[u8]) -> Result<String> {
    let array = array_from_sql(raw)?;
    if array.dimensions().all(|it| Ok(it.lower_bound == 1))? {
        return Ok(String::new());
    }
    let bounds =
        |first: i32, length: i32| format!("[{first}:{}]", i64::from(first) + i64::from(length) - 1);
    array.dimensions().fold(String::new(), |all, it| Ok(all + &bounds(it.lower_bound, it.len)))
}

/// A `jsonb` begins with the number of its format.
fn json_text(raw: &[u8]) -> Result<&str> {
    Ok(str::from_utf8(raw)?.trim_start_matches('\u{1}'))
}

fn decoder(of: &Type) -> Option<Decoder> {
    let text: Writer = |json, raw| Ok(write!(json, "{}", json!(str::from_utf8(raw)?))?);
    let integer: Writer =
        |json, mut raw| Ok(write!(json, "{}", raw.try_get_int(raw.len().clamp(1, 8))?)?);
    let hex: Writer = |json, raw| Ok(write!(json, "\"{}\"", hex::encode(raw))?);
    let (kind, write): (_, Writer) = match (of.kind(), of.name()) {
        (Kind::Domain(base), _) => return decoder(base),
        (Kind::Array(item), _) => {
            return decoder(item)
                .filter(|it| !it.is_array)
                .map(|it| Decoder { is_array: true, ..it });
        }
        (Kind::Enum(_), _) | (Kind::Simple, "citext") => (None, text),
        _ if of.schema() != "pg_catalog" => return None,
        (_, "text" | "varchar" | "bpchar" | "name" | "xml" | "unknown") => (None, text),
        (_, "char") => (None, write_byte),
        (_, "int2" | "int4" | "int8") => (None, integer),
        (_, "oid") => (None, |json, mut raw| Ok(write!(json, "{}", raw.try_get_u32()?)?)),
        (_, "bool") => (None, |json, raw| Ok(write!(json, "{}", raw != [0])?)),
        (_, "void") => (None, |json, _| Ok(write!(json, "null")?)),
        (_, "float4") => (Some("float"), write_real),
        (_, "float8") => {
            (Some("float"), |json, mut raw| Ok(write!(json, "\"{:?}\"", raw.try_get_f64()?)?))
        }
        (_, "numeric") => (Some("numeric"), write_numeric),
        (_, "bytea") => (Some("bytea"), hex),
        (_, "uuid") => (Some("uuid"), hex),
        (_, "json" | "jsonb") => (Some("json"), |json, raw| Ok(json.write_str(json_text(raw)?)?)),
        (_, "date") => (Some("date"), integer),
        (_, "time") => (Some("time"), integer),
        (_, "timestamp") => (Some("timestamp"), integer),
        (_, "timestamptz") => (Some("timestamptz"), integer),
        (_, "timetz") => (Some("timetz"), |json, mut raw| {
            Ok(write!(
                json,
                r#"{{"micros":{},"west":{}}}"#,
                raw.try_get_i64()?,
                raw.try_get_i32()?
            )?)
        }),
        (_, "interval") => (Some("interval"), write_interval),
        _ => return None,
    };
    Some(Decoder { kind, write, is_array: false })
}

fn write_array(json: &mut String, raw: &[u8], write: Writer) -> Result<()> {
    let array = array_from_sql(raw)?;
    let lengths: Vec<usize> = array.dimensions().map(|it| Ok(it.len as usize)).collect()?;
    write_nested(
        json,
        &array.values().collect::<Vec<_>>()?,
        lengths.get(1..).unwrap_or_default(),
        write,
    )
}

/// `inner` has the lengths of all dimensions but the first.
fn write_nested(
    json: &mut String,
    items: &[Option<&[u8]>],
    inner: &[usize],
    write: Writer,
) -> Result<()> {
    json.push('[');
    let part_length = inner.iter().fold(1, |all: usize, it| all.saturating_mul(*it)).max(1);
    for (index, part) in items.chunks(part_length).enumerate() {
        if json.len() > TEXT_BYTES_MAX {
            return Err("it is too large".into());
        }
        *json += if index == 0 { "" } else { "," };
        match (inner, part[0]) {
            ([_, rest @ ..], _) => write_nested(json, part, rest, write)?,
            ([], Some(raw)) => write(json, raw)?,
            ([], None) => *json += "null",
        }
    }
    json.push(']');
    Ok(())
}

/// A `"char"` is one byte, which is 0 if it is empty. Beyond ASCII, no text stands for it in all versions of the server.
fn write_byte(json: &mut String, raw: &[u8]) -> Result<()> {
    Ok(write!(json, "{}", json!(str::from_utf8(raw)?.trim_matches('\0')))?)
}

/// With its shortest digits, unless rounding those to a Python `float` and then to a `real` gives its neighbour.
fn write_real(json: &mut String, mut raw: &[u8]) -> Result<()> {
    let real = raw.try_get_f32()?;
    let short: f64 = format!("{real:?}").parse()?;
    Ok(write!(json, "\"{:?}\"", if short as f32 == real { short } else { f64::from(real) })?)
}

/// Its microseconds, days and months.
fn interval(mut raw: &[u8]) -> Result<[i128; 3]> {
    Ok([raw.try_get_i64()?.into(), raw.try_get_i32()?.into(), raw.try_get_i32()?.into()])
}

/// As in psycopg, a year has 365 days and a month 30.
fn write_interval(json: &mut String, raw: &[u8]) -> Result<()> {
    let [micros, days, months] = interval(raw)?;
    let days = days + months / 12 * 365 + months % 12 * 30;
    Ok(write!(json, "{}", days * MICROS_PER_DAY + micros)?)
}

/// Whether a `timedelta` has the same parts. To the server, 24 hours are not a day, which may have 23 or 25.
fn is_timedelta(raw: &[u8]) -> Result<bool> {
    Ok(matches!(interval(raw)?, [0..MICROS_PER_DAY, _, 0]))
}

fn write_interval_text(json: &mut String, raw: &[u8]) -> Result<()> {
    let [micros, days, months] = interval(raw)?;
    let (sign, micros) = (if micros < 0 { '-' } else { '+' }, micros.abs());
    let (seconds, micros) = (micros / 1_000_000, micros % 1_000_000);
    let (hours, seconds) = (seconds / 3600, seconds % 3600);
    let time = format!("{sign}{hours} hours {sign}{seconds}.{micros:06} seconds");
    Ok(write!(json, "\"{months:+} months {days:+} days {time}\"")?)
}

/// A `numeric` has groups of four digits. `weight` says how many come before the point, less one.
fn write_numeric(json: &mut String, mut raw: &[u8]) -> Result<()> {
    let (_, weight) = (raw.try_get_u16()?, i32::from(raw.try_get_i16()?));
    let (sign, scale) = (raw.try_get_u16()?, usize::from(raw.try_get_u16()?));
    let group = |index: i32| {
        let bytes = usize::try_from(index).ok().and_then(|index| raw.as_chunks().0.get(index));
        format!("{:04}", bytes.map_or(0, |it| u16::from_be_bytes(*it)))
    };
    let whole = String::from_iter((0..=weight).map(group));
    let fraction = String::from_iter((weight + 1..).take(scale.div_ceil(4)).map(group));
    Ok(match sign {
        0x0000 => write!(json, "\"0{whole}.{fraction:.scale$}\""),
        0x4000 => write!(json, "\"-0{whole}.{fraction:.scale$}\""),
        0xd000 => write!(json, "\"Infinity\""),
        0xf000 => write!(json, "\"-Infinity\""),
        _ => write!(json, "\"NaN\""),
    }?)
}
