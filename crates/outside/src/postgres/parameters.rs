//! Sending parameters, as the text that `machine/src/agent/sql.py` has made.
//!
//! Some values are written in one way as JSON, and in another way as anything else. Only the server knows which
//! the statement wants, so `sql.py` gives them OIDs that no type has.

use std::error::Error;

use bytes::BytesMut;
use serde_json::json;
use tokio_postgres::types::{Format, IsNull, Kind, ToSql, Type, to_sql_checked};

/// A list whose items show no type, because each is a `str` or `None`, or there is none. Its text is an array's.
const LIST: u32 = 1;
/// A `str` that was read from a JSON column. Its text has no quotes.
const JSON_STRING: u32 = 2;
/// A `LIST` that was read from an array of JSON values, and that would go back to such an array with other items.
const LIST_FROM_JSON: u32 = 3;
/// A `JSON_STRING` that spells an object or a list. As JSON, it is parsed.
const JSON_DOCUMENT: u32 = 4;
/// The `None` of an agent that has taken JSON's `null` from a row. It goes as SQL's `NULL`.
const NULL_OR_JSON_NULL: u32 = 5;
/// A `LIST` with an item that is one of those two, or a `JSON_STRING`.
const AMBIGUOUS_LIST: u32 = 6;
/// A list of dicts, so a `jsonb[]`, with a `NULL_OR_JSON_NULL`.
const AMBIGUOUS_DICTS: u32 = 7;

#[derive(Debug)]
pub struct Parameter<'a> {
    oid: u32,
    text: Option<&'a str>,
    is_text_array: bool,
}

impl<'a> Parameter<'a> {
    pub fn new((oid, text): &'a (u32, Option<String>)) -> Self {
        Parameter { oid: *oid, text: text.as_deref(), is_text_array: false }
    }

    pub fn declared_type(&self) -> Type {
        match self.oid {
            _ if self.is_text_array => Type::TEXT_ARRAY,
            AMBIGUOUS_DICTS => Type::JSONB_ARRAY,
            oid => Type::from_oid(oid).unwrap_or(Type::UNKNOWN),
        }
    }

    pub fn would_change_as(&self, of: &Type) -> bool {
        self.oid == LIST_FROM_JSON && is_json_array(of)
    }

    /// If it has two meanings as that type, what to tell its program. `number` is its place in the statement.
    pub fn ambiguity_as(&self, of: &Type, number: usize) -> Option<String> {
        let (what, kept, other) = match self.oid {
            AMBIGUOUS_LIST | AMBIGUOUS_DICTS if is_json_array(of) => {
                return Some(format!(
                    "the transaction is rolled back, because ${number} has an item that may have been read as a JSON \
                    string or as JSON's null: pass `json.dumps` of each item to keep those, or pass JSON texts to \
                    `${number}::text[]::jsonb[]`, with None for SQL's NULL"
                ));
            }
            _ if !is_json(of) => return None,
            JSON_DOCUMENT => ("a JSON string that spells JSON", "the string", "what it spells"),
            NULL_OR_JSON_NULL => {
                ("None, and this agent has read JSON's null as None", "JSON's null", "SQL's NULL")
            }
            _ => return None,
        };
        Some(format!(
            "the transaction is rolled back, because the JSON parameter ${number} is {what}: \
            pass `json.dumps(value)` for {kept}, or write `${number}::text::{}` for {other}",
            of.name()
        ))
    }

    /// Where nothing asks for another type, as in `select $1`, the server takes a list for one text.
    pub fn note_inferred(&mut self, of: &Type) {
        self.is_text_array |= self.is_list() && *of == Type::TEXT;
    }

    fn is_list(&self) -> bool {
        matches!(self.oid, LIST | LIST_FROM_JSON | AMBIGUOUS_LIST)
    }
}

impl ToSql for Parameter<'_> {
    fn to_sql(
        &self,
        of: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Send + Sync>> {
        let Some(text) = self.text else { return Ok(IsNull::Yes) };
        match self.oid {
            _ if self.is_list() && is_json(of) => {
                out.extend_from_slice(array_as_json(text).as_bytes())
            }
            JSON_STRING if is_json(of) => out.extend_from_slice(json!(text).to_string().as_bytes()),
            _ => out.extend_from_slice(text.as_bytes()),
        }
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

fn is_json_array(of: &Type) -> bool {
    matches!(of.kind(), Kind::Array(item) if is_json(item))
}

fn is_json(of: &Type) -> bool {
    match of.kind() {
        Kind::Domain(base) => is_json(base),
        _ => [Type::JSON, Type::JSONB].contains(of),
    }
}

/// In `array`, every item but `NULL` is quoted.
fn array_as_json(array: &str) -> String {
    let (mut json, mut rest) = (String::new(), array.chars());
    while let Some(next) = rest.next() {
        match next {
            '{' => json.push('['),
            '}' => json.push(']'),
            '"' => {
                let item = std::iter::from_fn(|| match rest.next()? {
                    '"' => None,
                    '\\' => rest.next(),
                    other => Some(other),
                });
                json += &json!(String::from_iter(item)).to_string();
            }
            other => json.push(other.to_ascii_lowercase()),
        }
    }
    json
}
