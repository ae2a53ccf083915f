//! Sending parameters as text, and turning binary rows into the JSON that `machine/src/agent/sql.py` reads.

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt::Write;

use bytes::{Buf, BytesMut};
use postgres_protocol::types::array_from_sql;
use serde_json::json;
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_postgres::types::{Format, FromSql, IsNull, Kind, ToSql, Type, to_sql_checked};
use tokio_postgres::{Column, Row};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;
type Writer = fn(&mut String, &[u8]) -> Result<()>;

const MICROS_PER_DAY: i128 = 86_400_000_000;

#[derive(Debug)]
pub struct Parameter<'a>(pub Option<&'a str>);

impl ToSql for Parameter<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull> {
        out.extend_from_slice(self.0.unwrap_or_default().as_bytes());
        Ok(if self.0.is_some() { IsNull::No } else { IsNull::Yes })
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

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
    /// Each with its name as JSON.
    columns: Vec<(String, Decoder)>,
    json: String,
}

impl Rows {
    pub fn new(columns: &[Column]) -> std::result::Result<Rows, String> {
        let (mut decoders, mut kinds) = (Vec::new(), BTreeMap::new());
        for (name, of) in columns.iter().map(|it| (it.name(), it.type_())) {
            let unknown = || {
                format!(
                    "the column '{name}' has the type {of}, which has no Python value: cast it, as with ::text"
                )
            };
            let decoder = decoder(of).ok_or_else(unknown)?;
            // Of two columns with one name, the later stands.
            kinds.insert(name, decoder.kind);
            decoders.push((json!(name).to_string(), decoder));
        }
        kinds.retain(|_, kind| kind.is_some());
        Ok(Rows { columns: decoders, json: format!(r#"{{"kinds":{},"rows":["#, json!(kinds)) })
    }

    pub fn size_bytes(&self) -> usize {
        self.json.len()
    }

    pub fn push(&mut self, row: &Row) -> Result<()> {
        let json = &mut self.json;
        *json += if json.ends_with('[') { "{" } else { ",{" };
        for (index, (name, decoder)) in self.columns.iter().enumerate() {
            write!(json, "{}{name}:", if index == 0 { "" } else { "," })?;
            match row.try_get(index)? {
                Some(Raw(raw)) if decoder.is_array => write_array(json, raw, decoder.write)?,
                Some(Raw(raw)) => (decoder.write)(json, raw)?,
                None => *json += "null",
            }
        }
        json.push('}');
        Ok(())
    }

    pub fn finish(self) -> String {
        self.json + "]}"
    }
}

fn decoder(of: &Type) -> Option<Decoder> {
    let text: Writer = |json, raw| Ok(write!(json, "{}", json!(String::from_utf8_lossy(raw)))?);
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
        (_, "text" | "varchar" | "bpchar" | "name" | "char" | "xml" | "unknown") => (None, text),
        (_, "int2" | "int4" | "int8") => (None, integer),
        (_, "oid") => (None, |json, mut raw| Ok(write!(json, "{}", raw.try_get_u32()?)?)),
        (_, "bool") => (None, |json, raw| Ok(write!(json, "{}", raw != [0])?)),
        (_, "void") => (None, |json, _| Ok(write!(json, "null")?)),
        (_, "float4") => {
            (Some("float"), |json, mut raw| Ok(write!(json, "\"{:?}\"", raw.try_get_f32()?)?))
        }
        (_, "float8") => {
            (Some("float"), |json, mut raw| Ok(write!(json, "\"{:?}\"", raw.try_get_f64()?)?))
        }
        (_, "numeric") => (Some("numeric"), write_numeric),
        (_, "bytea") => (Some("bytea"), hex),
        (_, "uuid") => (Some("uuid"), hex),
        (_, "json") => (Some("json"), |json, raw| Ok(json.write_str(str::from_utf8(raw)?)?)),
        (_, "jsonb") => (Some("json"), |json, raw| {
            Ok(json.write_str(str::from_utf8(raw)?.trim_start_matches('\u{1}'))?)
        }),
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

/// As in psycopg, a year has 365 days and a month 30.
fn write_interval(json: &mut String, mut raw: &[u8]) -> Result<()> {
    let (micros, days, months) =
        (raw.try_get_i64()?, raw.try_get_i32()?, i128::from(raw.try_get_i32()?));
    let days = i128::from(days) + months / 12 * 365 + months % 12 * 30;
    Ok(write!(json, "{}", days * MICROS_PER_DAY + i128::from(micros))?)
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
