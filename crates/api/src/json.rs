//! JSON values as text. They are never decoded on the way, so key order, big integers and `1`
//! against `1.0` arrive as they left.
//!
//! JSON's grammar admits values that an agent could not read. Those are refused here, at the door,
//! rather than stored to fail every agent that meets them.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::problem::{Code, Problem};

/// Well within what an agent's `json` can read, so a value can still be put inside others.
const NESTING_MAX: usize = 200;
/// Python's limit on converting text to an integer.
const INTEGER_DIGITS_MAX: usize = 4300;

/// Any JSON value, which passes exactly.
#[derive(Clone, Serialize, ToSchema)]
#[serde(transparent)]
#[schema(value_type = Value)]
pub struct Json(Box<RawValue>);

impl Json {
    pub fn parse(text: &str) -> Result<Json, Problem> {
        serde_json::from_str(text).map_err(invalid)
    }

    pub fn of(value: &impl Serialize) -> Result<Json, Problem> {
        Json::checked(serde_json::value::to_raw_value(value).map_err(invalid)?).map_err(invalid)
    }

    /// For what comes out of a cluster. Only its grammar is checked, since agents may nest deeper
    /// than outsiders.
    pub fn from_cluster(text: String) -> Result<Json, Problem> {
        RawValue::from_string(text).map(Json).map_err(invalid)
    }

    pub fn text(&self) -> &str {
        self.0.get()
    }

    pub fn into_text(self) -> String {
        Box::<str>::from(self.0).into()
    }

    pub fn is_null(&self) -> bool {
        self.text() == "null"
    }

    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> Result<T, serde_json::Error> {
        serde_json::from_str(self.text())
    }

    /// For JSON that a node has already checked.
    pub fn unchecked(raw: Box<RawValue>) -> Json {
        Json(raw)
    }

    /// For an optional field of a response, in which `null` is a value like any other.
    pub(super) fn present<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Json>, D::Error> {
        Box::<RawValue>::deserialize(from).map(|raw| Some(Json(raw)))
    }

    fn checked(raw: Box<RawValue>) -> Result<Json, String> {
        match check_and_compact(raw.get())? {
            Some(compact) => RawValue::from_string(compact).map(Json).map_err(|e| e.to_string()),
            None => Ok(Json(raw)),
        }
    }
}

impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Json, D::Error> {
        Json::checked(Box::<RawValue>::deserialize(from)?).map_err(de::Error::custom)
    }
}

impl PartialEq for Json {
    fn eq(&self, other: &Json) -> bool {
        self.text() == other.text()
    }
}

impl fmt::Display for Json {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.text())
    }
}

impl fmt::Debug for Json {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.text())
    }
}

fn invalid(reason: impl ToString) -> Problem {
    Problem::new(Code::Invalid, reason.to_string())
}

/// Takes grammatical JSON. Returns it without its whitespace, or `None` if it has none.
fn check_and_compact(text: &str) -> Result<Option<String>, String> {
    let mut compact = String::new();
    let (mut at, mut copied, mut depth) = (0, 0, 0);
    while let Some(byte) = text.as_bytes().get(at) {
        let mut length = 1;
        match byte {
            b'"' => length = string_length(&text[at..])?,
            b'-' | b'0'..=b'9' => length = number_length(&text[at..])?,
            b'[' | b'{' if depth == NESTING_MAX => {
                return Err(format!("a value is nested more than {NESTING_MAX} deep"));
            }
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            b' ' | b'\t' | b'\n' | b'\r' => {
                compact.push_str(&text[copied..at]);
                copied = at + 1;
            }
            _ => {}
        }
        at += length;
    }
    Ok((copied > 0).then(|| compact + &text[copied..]))
}

fn string_length(text: &str) -> Result<usize, String> {
    let mut at = 1;
    loop {
        let rest = text.as_bytes().get(at..).unwrap_or_default();
        at += memchr::memchr2(b'"', b'\\', rest).ok_or("a string does not end")?;
        if text.as_bytes()[at] == b'"' {
            return Ok(at + 1);
        }
        at += match escaped_unit(text, at) {
            None => 2,
            Some(0xd800..0xdc00) if matches!(escaped_unit(text, at + 6), Some(0xdc00..0xe000)) => {
                12
            }
            Some(unit @ 0xd800..0xe000) => return Err(format!("\\u{unit:x} is a lone surrogate")),
            Some(_) => 6,
        };
    }
}

fn escaped_unit(text: &str, at: usize) -> Option<u16> {
    u16::from_str_radix(text.get(at..at + 6)?.strip_prefix("\\u")?, 16).ok()
}

fn number_length(text: &str) -> Result<usize, String> {
    let is_part = |byte: &u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
    let number = &text[..text.bytes().take_while(is_part).count()];
    if number.bytes().any(|byte| matches!(byte, b'.' | b'e' | b'E')) {
        if !number.parse().is_ok_and(f64::is_finite) {
            return Err("a number is too large for a float".to_owned());
        }
    } else if number.trim_start_matches('-').len() > INTEGER_DIGITS_MAX {
        return Err(format!("an integer has more than {INTEGER_DIGITS_MAX} digits"));
    }
    Ok(number.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whitespace_is_lost() {
        let text = r#" {"z": 1.0, "a" : [1, 123456789012345678901234567890, -0.0, 1E3, true],
            "s": "a b\\\" \ud83d\ude00 é \\ud800"} "#;
        let compact = r#"{"z":1.0,"a":[1,123456789012345678901234567890,-0.0,1E3,true],"s":"a b\\\" \ud83d\ude00 é \\ud800"}"#;
        assert_eq!(Json::parse(text).unwrap().text(), compact);
    }

    #[test]
    fn what_an_agent_cannot_read_is_refused() {
        let deep = "[".repeat(100_000) + &"]".repeat(100_000);
        let long = "9".repeat(INTEGER_DIGITS_MAX + 1);
        let surrogates = [r#""\ud800""#, r#""\udc00\ud800""#, r#"{"\ud800\u0041":1}"#];
        let others = ["NaN", "[Infinity]", "1e999", "[-1.8e308]", "01", "1 2", "", &deep, &long];
        for text in surrogates.into_iter().chain(others) {
            assert!(Json::parse(text).is_err(), "{text:.40}");
        }
    }
}
