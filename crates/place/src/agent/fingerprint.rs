//! Fingerprints, by which a registrar tells a repeat of a launch from another launch with the same id.
//!
//! Claims keep their fingerprints until the batch is forgotten, so the way that they are made is part of
//! the format.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use waypoint_machine::Program;

use crate::agent::labels::Labels;
use crate::common::version::{BASE_VERSION, VERSION_14};

/// Deeper arguments are hashed as text. The API refuses them long before.
const NESTING_MAX: usize = 256;

/// Hashes of what a launch asked for, besides its first place. A part that is unknown matches anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    arguments: Option<NonZeroU64>,
    source: Option<NonZeroU64>,
}

/// How a launch differs from the first with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Difference {
    #[error("another first place")]
    Place,
    #[error("other arguments or labels")]
    Arguments,
    #[error("other source or data files")]
    Source,
}

impl Fingerprint {
    /// Arguments are compared as parsed JSON, so spaces, escapes and the order of keys do not matter.
    pub fn of_arguments(json: &[u8]) -> Fingerprint {
        let mut canonical = Vec::with_capacity(json.len());
        let is_json = write_canonical(&mut &*json, &mut canonical, NESTING_MAX).is_some();
        let hash = blake3::hash(if is_json { &canonical } else { json });
        Fingerprint { arguments: shorten(hash.as_bytes()), source: None }
    }

    /// Labels count as a part of the arguments.
    pub(crate) fn with_labels(self, labels: &Labels) -> Fingerprint {
        let Some(arguments) = self.arguments.filter(|_| !labels.is_empty()) else { return self };
        let mut hasher = blake3::Hasher::new();
        hasher.update(&arguments.get().to_le_bytes()).update(labels.as_bytes());
        Fingerprint { arguments: shorten(hasher.finalize().as_bytes()), ..self }
    }

    /// `version` is the registrar's. Data files count only from 14 on.
    pub fn with_source_of(self, program: &Program, version: u8) -> Fingerprint {
        let hash = match version >= VERSION_14 {
            true => program.source_and_data_hash(),
            false => program.source_hash(),
        };
        Fingerprint { source: shorten(&hash), ..self }
    }

    /// How a launch of this program differs from the claim that has this fingerprint, whichever version made that.
    pub fn difference_of(self, launch: Fingerprint, program: &Program) -> Option<Difference> {
        let under = |version| self.difference_from(launch.with_source_of(program, version));
        // The release that built the first launch's program may have shipped less of the same files.
        let has_less_data =
            || program.hashes_with_less_data().iter().any(|it| shorten(it) == self.source);
        under(VERSION_14)
            .and(under(BASE_VERSION))
            .filter(|it| *it != Difference::Source || !has_less_data())
    }

    /// Fills in the unknown parts from another copy.
    pub fn or(self, other: Fingerprint) -> Fingerprint {
        Fingerprint {
            arguments: self.arguments.or(other.arguments),
            source: self.source.or(other.source),
        }
    }

    fn difference_from(self, other: Fingerprint) -> Option<Difference> {
        let differ = |a: Option<NonZeroU64>, b| a.zip(b).is_some_and(|(a, b)| a != b);
        let of_arguments = differ(self.arguments, other.arguments).then_some(Difference::Arguments);
        of_arguments.or(differ(self.source, other.source).then_some(Difference::Source))
    }
}

fn shorten(hash: &[u8; 32]) -> Option<NonZeroU64> {
    NonZeroU64::new(u64::from_le_bytes(*hash.first_chunk()?).max(1))
}

/// Takes one value from the start of `json`, and writes it in a form that equal values share. `serde_json`
/// would not do, because it rounds long numbers.
fn write_canonical(json: &mut &[u8], out: &mut Vec<u8>, depth: usize) -> Option<()> {
    let depth = depth.checked_sub(1)?;
    if take(json, b'[') {
        out.push(b'[');
        while !take(json, b']') {
            write_canonical(json, out, depth)?;
            take(json, b',');
        }
    } else if take(json, b'{') {
        let mut members = BTreeMap::new();
        while !take(json, b'}') {
            let (mut key, mut value) = (Vec::new(), Vec::new());
            write_canonical(json, &mut key, depth)?;
            take(json, b':');
            write_canonical(json, &mut value, depth)?;
            take(json, b',');
            members.insert(key, value);
        }
        out.push(b'{');
        members.into_iter().flat_map(<[_; 2]>::from).for_each(|part| out.extend(part));
    } else if json.starts_with(b"\"") {
        let mut end = 1;
        while *json.get(end)? != b'"' {
            end += 1 + usize::from(json[end] == b'\\');
        }
        let text: String = serde_json::from_slice(json.split_off(..=end)?).ok()?;
        out.push(b'"');
        out.extend(text.bytes());
    } else {
        let end = json.iter().position(|byte| b",]} \t\r\n".contains(byte)).unwrap_or(json.len());
        let word = str::from_utf8(json.split_off(..end)?).ok().filter(|word| !word.is_empty())?;
        match canonical_float(word) {
            Some(float) => out.extend(float.bytes()),
            None => out.extend(if word == "-0" { "0" } else { word }.bytes()),
        }
    }
    // No text has this byte, so it can end every kind of value.
    out.push(0xff);
    Some(())
}

/// Skips spaces, and then this byte if it is next.
fn take(json: &mut &[u8], byte: u8) -> bool {
    *json = json.trim_ascii_start();
    json.first() == Some(&byte) && json.split_off_first().is_some()
}

/// Gives `199e-1` for `19.90`, and `None` for an integer, which an agent can tell from any float.
fn canonical_float(word: &str) -> Option<String> {
    let (sign, unsigned) = word.split_at(usize::from(word.starts_with('-')));
    if !unsigned.starts_with(|it: char| it.is_ascii_digit()) || !word.contains(['.', 'e', 'E']) {
        return None;
    }
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let kept = digits.trim_end_matches('0');
    let exponent =
        i64::from(exponent.parse::<i32>().ok()?) + whole.len() as i64 - kept.len() as i64;
    Some(match kept.trim_start_matches('0') {
        "" => format!("{sign}0e0"),
        significant => format!("{sign}{significant}e{exponent}"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_match_only_if_they_are_the_same_json() {
        let classes: &[&[&str]] = &[
            &["[]", " [ ] "],
            &["[[]]"],
            &["[{}]"],
            &["[1]"],
            &["[true]"],
            &[r#"["1"]"#],
            &["[1.0]", "[1.00]", "[1e0]", "[0.1E+1]", "[100e-2]"],
            &["[10.0]", "[1e1]"],
            &["[0]", "[-0]"],
            &["[0.0]", "[0e7]"],
            &["[-0.0]"],
            &["[1,2]", "[1 ,\n2]"],
            &["[12]"],
            &["[2,1]"],
            &["[[1],2]"],
            &["[[1,2]]"],
            &["[1234567890123.4567]"],
            &["[1234567890123.4568]"],
            &["[100000000000000000000000000]"],
            &["[100000000000000000000000001]"],
            &[r#"["é/😀"]"#, r#"["\u00e9\/\ud83d\ude00"]"#],
            &[r#"["a\",\"b"]"#],
            &[r#"["a","b"]"#],
            &[r#"[{"a":"b"}]"#],
            &[
                r#"[{"a":1,"b":null}]"#,
                r#"[{"b": null, "\u0061": 1}]"#,
                r#"[{"a":2,"b":null,"a":1}]"#,
            ],
            &["[1,"],
        ];
        let all = || {
            classes.iter().enumerate().flat_map(|(class, it)| it.iter().map(move |it| (class, it)))
        };
        let of = |text: &str| Fingerprint::of_arguments(text.as_bytes());
        for (class, text) in all() {
            for (other_class, other) in all() {
                assert_eq!(of(text) == of(other), class == other_class, "{text} and {other}");
            }
        }
    }

    #[test]
    fn the_hash_of_arguments_never_changes() {
        let fingerprint = Fingerprint::of_arguments(br#"[{"b": 19.90, "a": "x"}, 7]"#);
        let canonical = b"[{\"a\xff\"x\xff\"b\xff199e-1\xff\xff7\xff\xff";
        assert_eq!(fingerprint.arguments, shorten(blake3::hash(canonical).as_bytes()));
    }
}
