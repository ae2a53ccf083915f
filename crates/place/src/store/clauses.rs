//! Clients' conditions on a row, and their additions to one field of it.
//!
//! Rows are never decoded into values, so every number that is not added to keeps its digits.

use std::collections::BTreeMap;

use bigdecimal::BigDecimal;
use serde::de::IgnoredAny;
use waypoint_machine::{Answer, Clause, Problem, ROW_BYTES_MAX, Tags, row_bytes};

/// Each level of a comparison reads its text again, so deeper parts must be the same text.
const COMPARED_DEPTH_MAX: usize = 16;
/// Reading a number takes quadratic time. No integer in a row is as long as this.
const NUMBER_BYTES_MAX: usize = 4400;
/// The longest sum, not counting its sign. An agent could not read a longer integer.
const SUM_BYTES_MAX: usize = 4300;

type Failure = (Problem, String);

/// The `ETag` of a row, without its quotes. It depends only on the row's text, so it needs no storage, and
/// follows agents' writes too.
pub fn entity_tag(row: &str) -> String {
    blake3::hash(row.as_bytes()).to_hex()[..32].to_owned()
}

/// Returns the answer, and the new row if it is to change.
pub fn apply(clause: &Clause, key: &str, row: Option<&str>) -> (Answer, Option<String>) {
    try_apply(clause, key, row).unwrap_or_else(|(problem, reason)| {
        (Answer::Error(problem, format!("the row `{key:.60}`: {reason}")), None)
    })
}

fn try_apply(
    clause: &Clause,
    key: &str,
    row: Option<&str>,
) -> Result<(Answer, Option<String>), Failure> {
    let matches = |tags: &Tags| row.is_some_and(|row| tags.include(|| entity_tag(row)));
    let differs = if row.is_some() { "it has another value" } else { "it does not exist" };
    match clause {
        Clause::Equals(value) => {
            require(row.is_some_and(|row| are_equal(row, value, COMPARED_DEPTH_MAX)), differs)?
        }
        Clause::Matches(tags) => require(matches(tags), differs)?,
        Clause::MatchesNone(tags) => require(!matches(tags), "it exists")?,
        Clause::Add { amount, field, min, max } => {
            let (sum, row) = match field {
                Some(field) => add_to_field(row.unwrap_or("{}"), field, amount)?,
                None => add_exactly(row.unwrap_or("0"), amount).map(|sum| (sum.clone(), sum))?,
            };
            check_bounds(&sum, min.as_deref(), max.as_deref())?;
            if row_bytes(key, &row) > ROW_BYTES_MAX {
                return Err((Problem::ValueError, "it would be too large".to_owned()));
            }
            return Ok((Answer::Json(sum), Some(row)));
        }
    }
    Ok((Answer::Done, None))
}

fn require(holds: bool, reason: &str) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err((Problem::ConditionFailed, reason.to_owned())) }
}

fn number(json: &str) -> Option<BigDecimal> {
    (json.len() <= NUMBER_BYTES_MAX).then(|| json.parse().ok())?
}

/// The sum has as many decimal places as the operand with more. Only two integers give an integer.
fn add_exactly(left: &str, right: &str) -> Result<String, Failure> {
    let too_long = || (Problem::ValueError, "the exact sum would have too many digits".to_owned());
    let read = |json: &str| {
        if !json.starts_with(|first: char| first == '-' || first.is_ascii_digit()) {
            return Err((Problem::TypeError, "only a number can be added to".to_owned()));
        }
        // Adding writes out every zero that an exponent stands for.
        let is_short =
            |it: &BigDecimal| it.fractional_digit_count().unsigned_abs() <= SUM_BYTES_MAX as u64;
        let value = number(json).filter(is_short).ok_or_else(too_long)?;
        let places = value.fractional_digit_count().max(json.contains(['.', 'e', 'E']).into());
        Ok((value, places))
    };
    let ((left, left_places), (right, right_places)) = (read(left)?, read(right)?);
    let places = left_places.max(right_places);
    let sum = (left + right).with_scale(places).to_plain_string();
    let is_readable = sum.trim_start_matches('-').len() <= SUM_BYTES_MAX
        && (places == 0 || sum.parse().is_ok_and(f64::is_finite));
    is_readable.then_some(sum).ok_or_else(too_long)
}

fn check_bounds(sum: &str, min: Option<&str>, max: Option<&str>) -> Result<(), Failure> {
    let not_numbers = || (Problem::TypeError, "`min` and `max` must be numbers".to_owned());
    let read = |json| number(json).ok_or_else(not_numbers);
    let (min, max, value) = (min.map(read).transpose()?, max.map(read).transpose()?, read(sum)?);
    let is_within = min.is_none_or(|min| min <= value) && max.is_none_or(|max| value <= max);
    require(is_within, &format!("the sum {sum:.60} would be beyond `min` or `max`"))
}

/// The text of each item of an array, or of each key and value of an object, whichever `opening` begins.
/// `serde_json`'s `RawValue` would not do, because it refuses objects with one reserved key.
fn parts(json: &str, opening: char) -> Option<Vec<&str>> {
    let (mut rest, mut parts) = (json.strip_prefix(opening)?, Vec::new());
    loop {
        rest = rest.trim_start_matches([',', ':', ' ', '\t', '\n', '\r']);
        if rest.starts_with([']', '}']) {
            return Some(parts);
        }
        let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
        values.next()?.ok()?;
        let (part, later) = rest.split_at(values.byte_offset());
        parts.push(part);
        rest = later;
    }
}

fn text(json: &str) -> Option<String> {
    serde_json::from_str(json).ok()
}

/// If a key is there twice, the last one counts, as it does for an agent.
fn members(json: &str) -> Option<BTreeMap<String, &str>> {
    parts(json, '{')?.chunks_exact(2).map(|pair| Some((text(pair[0])?, pair[1]))).collect()
}

/// Numbers are compared by their exact value. Escapes and the order of keys do not matter.
fn are_equal(left: &str, right: &str, depth: usize) -> bool {
    let within = |(left, right)| are_equal(left, right, depth - 1);
    match left.as_bytes().first() {
        _ if left == right => true,
        Some(b'{') if depth > 0 => members(left).zip(members(right)).is_some_and(|(a, b)| {
            a.keys().eq(b.keys()) && a.into_values().zip(b.into_values()).all(within)
        }),
        Some(b'[') if depth > 0 => parts(left, '[')
            .zip(parts(right, '['))
            .is_some_and(|(a, b)| a.len() == b.len() && a.into_iter().zip(b).all(within)),
        Some(b'"') => text(left).zip(text(right)).is_some_and(|(a, b)| a == b),
        _ => number(left).zip(number(right)).is_some_and(|(a, b)| a.cmp(&b).is_eq()),
    }
}

/// Returns the sum and the new row. A missing field counts from 0, and is added last.
fn add_to_field(row: &str, field: &str, amount: &str) -> Result<(String, String), Failure> {
    let not_an_object = || (Problem::TypeError, "only an object has fields".to_owned());
    let members = members(row).ok_or_else(not_an_object)?;
    let old = members.get(field).copied();
    let sum = add_exactly(old.unwrap_or("0"), amount)?;
    let changed = match old {
        Some(old) => {
            let start = old.as_ptr().addr() - row.as_ptr().addr();
            [&row[..start], &sum, &row[start + old.len()..]].concat()
        }
        None => {
            let (unclosed, name) = (&row[..row.trim_end().len() - 1], serde_json::json!(field));
            format!("{unclosed}{}{name}:{sum}}}", if members.is_empty() { "" } else { "," })
        }
    };
    Ok((sum, changed))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_equal_however_they_are_spelled() {
        let equal = |left, right| are_equal(left, right, COMPARED_DEPTH_MAX);
        assert!(equal(
            r#"{"a":[19.90,3,-0.0],"é":"é"}"#,
            r#"{"\u00e9":"\u00e9","a":[199e-1,3.0,0]}"#
        ));
        for (left, right) in [
            ("1234567890123.4567", "1234567890123.4568"),
            ("9007199254740993", "9007199254740992"),
            ("1e-999999999999", "1"),
            ("0e999999999999", "1e-99999999999999999999999"),
            ("1", "true"),
            ("1", r#""1""#),
            ("[1]", "[1,1]"),
            (r#"{"a":null}"#, "{}"),
        ] {
            assert!(!equal(left, right) && !equal(right, left), "{left} and {right}");
        }
    }

    #[test]
    fn exact_sums_keep_every_digit() {
        for (left, right, sum) in [
            ("0.3", "-0.1", "0.2"),
            ("0.1", "-0.1", "0.0"),
            ("-0.00", "0", "0.00"),
            ("19.90", "0.1", "20.00"),
            ("0", "-5e-3", "-0.005"),
            ("1E3", "1", "1001.0"),
            ("9007199254740992", "1", "9007199254740993"),
            ("1234567890123.4567", "1", "1234567890124.4567"),
        ] {
            assert_eq!(add_exactly(left, right).unwrap(), sum);
            assert_eq!(add_exactly(right, left).unwrap(), sum);
        }
    }

    #[test]
    fn a_sum_that_an_agent_could_not_read_is_refused() {
        let longest = "9".repeat(SUM_BYTES_MAX);
        assert_eq!(add_exactly(&longest, "0"), waypoint_machine::add_json(&longest, "0"));
        let exponents = ["1e999999999", "1e-999999999", "0e999999999", "1e9223372036854775808"];
        for number in exponents.into_iter().chain(["1e309", "1e-4300", &longest]) {
            assert_eq!(add_exactly(number, "1").unwrap_err().0, Problem::ValueError, "{number}");
            assert_eq!(add_exactly("1", number).unwrap_err().0, Problem::ValueError, "{number}");
        }
        assert_eq!(check_bounds("0.5", Some("1e-999999999"), Some("1e999999999")), Ok(()));
    }

    #[test]
    fn adding_to_a_field_changes_no_other_byte() {
        for (row, changed) in [
            (r#"{"price":19.90,"qty":3,"n":1E3}"#, r#"{"price":19.90,"qty":5,"n":1E3}"#),
            (r#"{"in":{"qty":1},"q\u0074y":1}"#, r#"{"in":{"qty":1},"q\u0074y":3}"#),
            (r#"{"qty":1,"qty":7}"#, r#"{"qty":1,"qty":9}"#),
            (r#"{"note":"\"qty\":1"}"#, r#"{"note":"\"qty\":1","qty":2}"#),
            (
                r#"{"$serde_json::private::RawValue":1}"#,
                r#"{"$serde_json::private::RawValue":1,"qty":2}"#,
            ),
            (
                r#"{"a":{"$serde_json::private::RawValue":1}}"#,
                r#"{"a":{"$serde_json::private::RawValue":1},"qty":2}"#,
            ),
            ("{}", r#"{"qty":2}"#),
        ] {
            assert_eq!(add_to_field(row, "qty", "2").unwrap().1, changed);
        }
        for row in ["3", "[3]", r#"{"qty":"3"}"#, r#"{"qty":null}"#] {
            assert_eq!(add_to_field(row, "qty", "2").unwrap_err().0, Problem::TypeError);
        }
    }
}
