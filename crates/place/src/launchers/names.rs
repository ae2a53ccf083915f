//! A launcher's stored name, which from format 14 may end in the *fingerprint* of the input that it has read.
//!
//! A fingerprint begins with the number of launches, in a fixed width. So the greater of two stored names, which a merge
//! keeps, has the later fingerprint. Only clients compare fingerprints.

use super::LauncherTag;
use crate::ids::Name;

const JOINT: char = '\0';
const FINGERPRINT_DIGITS: usize = 26;

fn is_fingerprint(text: &str) -> bool {
    text.len() == FINGERPRINT_DIGITS
        && text.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
}

/// Returns `None` if the two could not be told apart again.
pub fn join_name(name: &str, fingerprint: Option<&str>) -> Option<Name> {
    let joined = fingerprint.map_or(name.to_owned(), |it| format!("{name}{JOINT}{it}"));
    (split_name(&joined) == (name, fingerprint)).then(|| joined.into())
}

fn split_name(stored: &str) -> (&str, Option<&str>) {
    match stored.rsplit_once(JOINT) {
        Some((name, fingerprint)) if is_fingerprint(fingerprint) => (name, Some(fingerprint)),
        _ => (stored, None),
    }
}

impl LauncherTag {
    pub fn given_name(&self) -> Option<&str> {
        Some(split_name(self.name.as_ref()?).0)
    }

    pub fn fingerprint(&self) -> Option<&str> {
        split_name(self.name.as_ref()?).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_and_its_fingerprint_are_never_confused() {
        let fingerprint = "0".repeat(FINGERPRINT_DIGITS);
        let stored = join_name("a\0b", Some(&fingerprint)).unwrap();
        assert_eq!(split_name(&stored), ("a\0b", Some(&*fingerprint)));
        assert!(join_name("a\0b", None).unwrap() < stored);
        assert_eq!(join_name(&stored, None), None);
        assert_eq!(join_name("a", Some("short")), None);
    }
}
