//! JSON values as text. They are never decoded on the way, so key order, big integers and `1`
//! against `1.0` arrive as they left.
//!
//! JSON's grammar admits values that an agent could not read. Those are refused here, at the door,
//! rather than stored to fail every agent that meets them.

use std::fmt;
use std::sync::LazyLock;

use memchr::memmem::Finder;
use memchr::{memchr, memchr2};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::problem::{Code, Problem};

/// The most that an agent may store in a row. It can read 1,000 levels, and a scan adds two.
const NESTING_MAX: usize = 998;
/// `serde_json` marks raw JSON by this name, and refuses to read an object whose first key it is.
const RESERVED_KEY: &str = "$serde_json::private::RawValue";
/// Python's limit on converting text to an integer.
const INTEGER_DIGITS_MAX: usize = 4300;
const EXPONENT_DIGITS_MAX: usize = 18;

/// Any JSON value, which passes exactly.
#[derive(Clone, ToSchema)]
#[schema(value_type = Value)]
pub struct Json(Box<str>);

impl Json {
    pub fn parse(text: &str) -> Result<Json, Problem> {
        from_user(text.as_bytes())
    }

    pub fn of(value: &impl Serialize) -> Result<Json, Problem> {
        Json::parse(&serde_json::to_string(value).map_err(invalid)?)
    }

    /// For what comes out of a cluster. Only its grammar is checked, since agents may nest deeper
    /// than outsiders.
    pub fn from_cluster(text: String) -> Result<Json, Problem> {
        from_slice::<IgnoredAny>(text.as_bytes()).map_err(invalid)?;
        Ok(Json(text.into()))
    }

    pub(super) fn check_nesting(&self, nesting_max: usize) -> Result<(), Problem> {
        check_and_compact(self.text(), nesting_max).map(drop).map_err(invalid)
    }

    pub fn text(&self) -> &str {
        &self.0
    }

    pub fn into_text(self) -> String {
        self.0.into()
    }

    pub fn is_null(&self) -> bool {
        self.text() == "null"
    }

    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> Result<T, serde_json::Error> {
        serde_json::from_str(self.text())
    }

    /// The `[key, value]` pairs of a scan.
    pub fn pairs(&self) -> Result<Vec<(String, Json)>, serde_json::Error> {
        Json::pairs_in(self.0.as_bytes())
    }

    pub fn pairs_in(text: &[u8]) -> Result<Vec<(String, Json)>, serde_json::Error> {
        let pairs: Vec<(String, Box<RawValue>)> = from_slice(text)?;
        Ok(pairs.into_iter().map(|(key, raw)| (key, Json::undisguised(raw))).collect())
    }

    /// For an optional field of a response, in which `null` is a value like any other.
    pub(super) fn present<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Json>, D::Error> {
        Box::<RawValue>::deserialize(from).map(|raw| Some(Json::undisguised(raw)))
    }

    fn undisguised(raw: Box<RawValue>) -> Json {
        let renamed =
            rename_reserved_keys(raw.get().as_bytes(), |key| _ = key.pop_if(|last| *last == b'_'));
        Json(renamed.map_or_else(|| raw.into(), |text| String::from_utf8_lossy(&text).into()))
    }
}

/// Reads any of the API's types. A key that `serde_json` would refuse is disguised by one more
/// underscore, which [`Json`] takes off again.
pub fn from_slice<T: DeserializeOwned>(text: &[u8]) -> Result<T, serde_json::Error> {
    serde_json::from_slice(
        rename_reserved_keys(text, |key| key.push(b'_')).as_deref().unwrap_or(text),
    )
}

/// Reads what a person or an export has written.
pub(super) fn from_user<T: DeserializeOwned>(text: &[u8]) -> Result<T, Problem> {
    let text = without_mark(text);
    from_slice(text).map_err(|error| {
        let line = text.split(|byte| *byte == b'\n').nth(error.line().saturating_sub(1));
        let rest = line.and_then(|it| it.get(error.column().saturating_sub(1)..));
        let is_there = |word: &&str| rest.is_some_and(|rest| rest.starts_with(word.as_bytes()));
        match ["NaN", "Infinity"].into_iter().find(is_there) {
            Some(word) => {
                invalid(format!("{error}: JSON has no `{word}`, so write `null` or text instead"))
            }
            None => invalid(error),
        }
    })
}

/// Leaves out a byte order mark.
pub(super) fn without_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// Edits the text that ends with each key that is the reserved name, or that name followed by
/// underscores, however it is spelled. Returns `None` if there is no such key.
fn rename_reserved_keys(text: &[u8], edit: fn(&mut Vec<u8>)) -> Option<Vec<u8>> {
    static SIGNS: LazyLock<[Finder<'_>; 2]> =
        LazyLock::new(|| [RESERVED_KEY, r"\u00"].map(Finder::new));
    memchr2(b'$', b'\\', text)?;
    SIGNS.iter().find_map(|sign| sign.find(text))?;
    let is_reserved = |quoted: &[u8]| {
        (quoted.starts_with(br#""$"#) || quoted.starts_with(br#""\u0024"#))
            && serde_json::from_slice::<String>(quoted)
                .is_ok_and(|key| key.trim_end_matches('_') == RESERVED_KEY)
    };
    let (mut renamed, mut copied, mut at) = (Vec::new(), 0, 0);
    while let Some((open, close)) = next_string(text, at) {
        at = close + 1;
        if text[at..].trim_ascii_start().starts_with(b":") && is_reserved(&text[open..at]) {
            renamed.extend_from_slice(&text[copied..close]);
            edit(&mut renamed);
            copied = close;
        }
    }
    (copied > 0).then(|| [&renamed, &text[copied..]].concat())
}

/// The positions of the quotes around the first string that begins at `from` or later.
fn next_string(text: &[u8], from: usize) -> Option<(usize, usize)> {
    let open = from + memchr(b'"', &text[from..])?;
    let mut at = open + 1;
    loop {
        at += memchr2(b'"', b'\\', text.get(at..)?)?;
        if text[at] == b'"' {
            return Some((open, at));
        }
        at += 2;
    }
}

impl Serialize for Json {
    /// This is how a `RawValue` has itself written verbatim.
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut raw = to.serialize_struct(RESERVED_KEY, 1)?;
        raw.serialize_field(RESERVED_KEY, self.text())?;
        raw.end()
    }
}

impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Json, D::Error> {
        let json = Json::undisguised(Box::<RawValue>::deserialize(from)?);
        let compact = check_and_compact(json.text(), NESTING_MAX).map_err(de::Error::custom)?;
        Ok(compact.map_or(json, |text| Json(text.into())))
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
fn check_and_compact(text: &str, nesting_max: usize) -> Result<Option<String>, String> {
    let mut compact = String::new();
    let (mut at, mut copied, mut depth) = (0, 0, 0);
    while let Some(byte) = text.as_bytes().get(at) {
        let mut length = 1;
        match byte {
            b'"' => length = string_length(&text[at..])?,
            b'-' | b'0'..=b'9' => length = number_length(&text[at..])?,
            b'[' | b'{' if depth == nesting_max => {
                return Err(format!("a value is nested more than {nesting_max} deep"));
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
        at += memchr2(b'"', b'\\', rest).ok_or("a string does not end")?;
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
        // An agent could not scan past such a row with `decimals=True`.
        let exponent = number.split_once(['e', 'E']).map_or("", |it| it.1);
        if exponent.trim_start_matches(['+', '-', '0']).len() > EXPONENT_DIGITS_MAX {
            return Err(format!("an exponent has more than {EXPONENT_DIGITS_MAX} digits"));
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
    fn an_exponent_that_no_decimal_can_have_is_refused() {
        assert!(Json::parse("1e-400").is_ok());
        for number in ["1e-99999999999999999999", "[0E+99999999999999999999]"] {
            assert!(Json::parse(number).unwrap_err().message.contains("exponent"));
        }
    }

    #[test]
    fn a_byte_order_mark_is_skipped_and_nan_is_named() {
        assert_eq!(Json::parse("\u{feff}[1]").unwrap().text(), "[1]");
        assert!(Json::parse("[1,\n NaN]").unwrap_err().message.contains("no `NaN`"));
    }

    #[test]
    fn only_whitespace_is_lost() {
        let text = r#" {"z": 1.0, "a" : [1, 123456789012345678901234567890, -0.0, 1E3, true],
            "s": "a b\\\" \ud83d\ude00 é \\ud800"} "#;
        let compact = r#"{"z":1.0,"a":[1,123456789012345678901234567890,-0.0,1E3,true],"s":"a b\\\" \ud83d\ude00 é \\ud800"}"#;
        assert_eq!(Json::parse(text).unwrap().text(), compact);
    }

    #[test]
    fn a_key_that_serde_reserves_passes_in_both_directions() {
        let text = r#"[{"$serde_json::private::RawValue":"$serde_json::private::RawValue","$serde_json::private::RawValue_":1}]"#;
        let row = format!(r#"{{"place": "p", "key": "k", "value": {text}}}"#);
        let loaded = crate::Row::parse(row.as_bytes()).unwrap().value;
        for json in [Json::from_cluster(text.into()).unwrap(), Json::parse(text).unwrap(), loaded] {
            assert_eq!(serde_json::to_string(&json).unwrap(), text);
        }
    }

    #[test]
    fn a_reserved_key_passes_however_it_is_spelled() {
        for key in [
            r"\u0024serde_json::private::RawValue",
            r"$serde\u005Fjson::private::RawValu\u0065",
            r"$serde_json::private::RawValue\u005f",
            r#"\"$serde_json::private::RawValue"#,
        ] {
            let text = format!(r#"["\\",{{"{key}":{{"{key}_":"{key}"}}}}]"#);
            assert_eq!(Json::parse(&text).unwrap().text(), text);
            let scan = Json::from_cluster(format!(r#"[["k",{text}]]"#)).unwrap();
            assert_eq!(scan.pairs().unwrap()[0].1.text(), text);
        }
        assert!(Json::parse(r#"{"\u0024\"#).is_err());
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
