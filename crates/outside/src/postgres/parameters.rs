//! Sending parameters, as the text that `machine/src/agent/sql.py` has made.
//!
//! Some values are written in one way as JSON, and in another way as anything else. Only the server knows which
//! the statement wants, so `sql.py` gives them OIDs that no type has. To release 0.3, 9 is of unknown type.
//!
//! Two kinds of list, and long floats, mean more than they did in earlier releases. So their text begins with a line, which is a
//! *note*. An empty one changes nothing on such a release's node. Any other makes the server refuse the text as an array, and tells the program why.

use std::error::Error;

use bytes::BytesMut;
use serde_json::json;
use tokio_postgres::types::{Format, IsNull, Kind, ToSql, Type, to_sql_checked};

/// A list whose items show no type, because each is a `str` or `None`, or there is none. Its text is an array's.
const LIST: u32 = 1;
/// A `LIST` that must not go to an array of JSON values, since it would have other items there.
const LIST_OF_TEXTS: u32 = 3;
/// A `str` or `None`, which has two meanings as JSON. Programs send it as a `NULL_OR_JSON_NULL` with a text, or a `JSON_DOCUMENT`
/// without one. No earlier program sends either, and a node of release 0.3 commits no write that has taken one for JSON.
const BARE: u32 = 8;
/// A list that fits no array. Release 0.4's programs send this, with JSON as its text. Later ones send an `int4[]` with a note.
const ONLY_JSON: u32 = 9;

// Only the programs that releases up to 0.3 have compiled send these.
/// A `str` that was read from a JSON column. Its text has no quotes.
const JSON_STRING: u32 = 2;
/// A `JSON_STRING` that spells an object or a list. As JSON, it is parsed.
const JSON_DOCUMENT: u32 = 4;
/// The `None` of an agent that has taken JSON's `null` from a row. It goes as SQL's `NULL`.
const NULL_OR_JSON_NULL: u32 = 5;
/// A `LIST` with an item that is one of those two, or a `JSON_STRING`.
const AMBIGUOUS_LIST: u32 = 6;
/// A list of dicts, so a `jsonb[]`, with a `NULL_OR_JSON_NULL`.
const AMBIGUOUS_DICTS: u32 = 7;

/// What the cast from `float8` to `numeric` keeps.
const FLOAT_DIGITS: usize = 15;

#[derive(Clone, Debug)]
pub struct Parameter<'a> {
    oid: u32,
    text: Option<&'a str>,
    is_text_array: bool,
    has_note: bool,
    /// It replaces its own.
    pub chosen_type: Option<Type>,
}

impl<'a> Parameter<'a> {
    pub fn new((oid, text): &'a (u32, Option<String>)) -> Self {
        let with_notes = [Type::INT4_ARRAY, Type::JSONB_ARRAY, Type::FLOAT8, Type::FLOAT8_ARRAY];
        let may_have_note = with_notes.iter().any(|it| it.oid() == *oid);
        let noted = text.as_deref().filter(|it| may_have_note && !it.starts_with(['{', '[']));
        let after_note = noted.and_then(|it| Some(it.split_once('\n')?.1));
        let oid = match (*oid, text) {
            (NULL_OR_JSON_NULL, Some(_)) | (JSON_DOCUMENT, None) => BARE,
            (oid, _) if oid == Type::INT4_ARRAY.oid() && after_note.is_some() => ONLY_JSON,
            (oid, _) => oid,
        };
        let (text, has_note) = (after_note.or(text.as_deref()), after_note.is_some());
        Parameter { oid, text, is_text_array: false, has_note, chosen_type: None }
    }

    pub fn declared_type(&self) -> Type {
        match self.oid {
            _ if let Some(chosen) = &self.chosen_type => chosen.clone(),
            _ if self.is_text_array => Type::TEXT_ARRAY,
            AMBIGUOUS_DICTS => Type::JSONB_ARRAY,
            oid => Type::from_oid(oid).unwrap_or(Type::UNKNOWN),
        }
    }

    /// Whether it is a number, a boolean or a list of those or of dicts. The server casts none of those to JSON.
    pub fn may_be_json(&self) -> bool {
        let Some(own) = Type::from_oid(self.oid) else { return false };
        let plain = [Type::BOOL, Type::INT4, Type::INT8, Type::NUMERIC, Type::FLOAT8];
        match own.kind() {
            Kind::Array(item) => plain.contains(item) || *item == Type::JSONB,
            _ => plain.contains(&own),
        }
    }

    /// Whether it is a list of dicts that may be JSON, although it passes as an array. In an earlier release's program it may not.
    pub fn is_list_of_dicts(&self) -> bool {
        self.has_note && self.oid == Type::JSONB_ARRAY.oid()
    }

    /// If it has a float that the server would round on its way to a `numeric`, the type that keeps all the digits.
    pub fn exact_type(&self) -> Option<Type> {
        let exact = match self.declared_type() {
            Type::FLOAT8 if self.has_note => Type::NUMERIC,
            Type::FLOAT8_ARRAY if self.has_note => Type::NUMERIC_ARRAY,
            _ => return None,
        };
        self.numbers().any(|it| significant_digits(it).len() > FLOAT_DIGITS).then_some(exact)
    }

    /// Whether it has a float whose digits came from JSON, and would not come back from a `float8`.
    pub fn has_more_digits_than_a_float(&self) -> bool {
        self.numbers().any(|text| {
            let shortest = text.parse().map(|it: f64| format!("{it:e}"));
            shortest.is_ok_and(|it| significant_digits(&it) != significant_digits(text))
        })
    }

    fn numbers(&self) -> impl Iterator<Item = &str> {
        self.text
            .unwrap_or_default()
            .split(|it: char| !it.is_ascii_digit() && !".eE+-".contains(it))
    }

    /// Why it cannot have that type. `number` is its place in the statement.
    pub fn refusal_as(&self, of: &Type, number: usize) -> Option<String> {
        let name = of.name();
        Some(match (self.oid, self.text) {
            (BARE, None) if is_json(of) => format!(
                "the JSON parameter ${number} is None, which has two meanings: pass `Json(None)` for JSON's null, or \
                write `${number}::text::{name}` for SQL's NULL"
            ),
            (BARE, Some(_)) if is_json(of) => format!(
                "the JSON parameter ${number} is a str, which has two meanings: pass `Json(value)` for a JSON string, or \
                write `${number}::text::{name}` for the JSON that it spells"
            ),
            (LIST_OF_TEXTS | ONLY_JSON, _) if is_json_array(of) => format!(
                "the items of ${number}, an array of JSON values, could change their meaning: pass `Json(item)` for each, or \
                pass JSON texts to `${number}::text[]::jsonb[]`, with None for SQL's NULL"
            ),
            (ONLY_JSON, _) if !is_json(of) => format!(
                "the items of an array must all have one type: for JSON, write `${number}::jsonb`"
            ),
            _ => return None,
        })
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

    fn as_json(&self, text: &str) -> String {
        let string = |it: &str| json!(it).to_string();
        let boolean = |it: &str| (it == "t").to_string();
        match Type::from_oid(self.oid) {
            None if self.is_list() => array_as_json(text, string),
            None if self.has_note => array_as_json(text, str::to_owned),
            None if self.oid == JSON_STRING => string(text),
            Some(Type::BOOL) => boolean(text),
            Some(Type::BOOL_ARRAY) => array_as_json(text, boolean),
            Some(own) if matches!(own.kind(), Kind::Array(_)) => array_as_json(text, str::to_owned),
            _ => text.to_owned(),
        }
    }

    fn is_list(&self) -> bool {
        matches!(self.oid, LIST | LIST_OF_TEXTS | AMBIGUOUS_LIST)
    }
}

impl ToSql for Parameter<'_> {
    fn to_sql(
        &self,
        of: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Send + Sync>> {
        let Some(text) = self.text else { return Ok(IsNull::Yes) };
        let json = is_json(of).then(|| self.as_json(text));
        out.extend_from_slice(json.as_deref().unwrap_or(text).as_bytes());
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

pub fn is_json_array(of: &Type) -> bool {
    match of.kind() {
        Kind::Domain(base) => is_json_array(base),
        Kind::Array(item) => is_json(item),
        _ => false,
    }
}

fn significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa.replace(['.', '-', '+'], "").trim_matches('0').to_owned()
}

/// Or an array of those.
pub fn is_numeric(of: &Type) -> bool {
    match of.kind() {
        Kind::Domain(inner) | Kind::Array(inner) => is_numeric(inner),
        _ => *of == Type::NUMERIC,
    }
}

pub fn is_json(of: &Type) -> bool {
    match of.kind() {
        Kind::Domain(base) => is_json(base),
        _ => [Type::JSON, Type::JSONB].contains(of),
    }
}

/// In `array`, every item but `NULL` is quoted. Any bounds before it are left out.
fn array_as_json(array: &str, item_as_json: impl Fn(&str) -> String) -> String {
    let (mut json, mut rest) = (String::new(), array.chars().skip_while(|it| *it != '{'));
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
                json += &item_as_json(&String::from_iter(item));
            }
            other => json.push(other.to_ascii_lowercase()),
        }
    }
    json
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_the_programs_of_earlier_releases_send_keeps_its_meaning() {
        let unknown = Type::UNKNOWN.oid();
        for (oid, text, sent, is_ambiguous) in [
            (unknown, Some("[1]"), "[1]", false),
            (unknown, None, "", false),
            (LIST, Some(r#"{"7",NULL}"#), r#"["7",null]"#, false),
            (JSON_STRING, Some("7"), r#""7""#, false),
            (JSON_DOCUMENT, Some("[1]"), "[1]", true),
            (NULL_OR_JSON_NULL, None, "", true),
        ] {
            let (given, mut out) = ((oid, text.map(str::to_owned)), BytesMut::new());
            let parameter = Parameter::new(&given);
            parameter.to_sql(&Type::JSONB, &mut out).unwrap();
            assert_eq!((&out[..], parameter.refusal_as(&Type::JSONB, 1)), (sent.as_bytes(), None));
            assert_eq!(parameter.ambiguity_as(&Type::JSONB, 1).is_some(), is_ambiguous);
        }
    }
}
