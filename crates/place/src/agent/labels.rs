//! A launch's labels: pairs of strings by which its owner can find it.
//!
//! On the way to the home they are *attached* to the front of the launch's arguments. So every claim and copy that
//! keeps the arguments through the loss of a place keeps the labels too. The home takes them off, and no agent carries them.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const LABELS_MAX: usize = 16;
pub const LABEL_KEY_BYTES_MAX: usize = 64;
pub const LABEL_VALUE_BYTES_MAX: usize = 256;

/// Begins arguments that have labels attached. No JSON has this byte.
const MARK: u8 = 0xff;

/// The encoded pairs, end to end, in the order of their keys. They need version 15.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(Bytes);

impl Labels {
    /// The error says which limit they break.
    pub fn new(pairs: &BTreeMap<String, String>) -> Result<Labels, String> {
        Labels::check_count(pairs.len())?;
        let mut bytes = Vec::new();
        for (key, value) in pairs {
            Labels::check(key, value)?;
            crate::common::encoding::append(&mut bytes, &(key, value));
        }
        Ok(Labels(bytes.into()))
    }

    pub fn check_count(count: usize) -> Result<(), String> {
        let message = || format!("there may be {LABELS_MAX} labels at most, not {count}");
        (count <= LABELS_MAX).then_some(()).ok_or_else(message)
    }

    /// Whether a launch could have this label.
    pub fn check(key: &str, value: &str) -> Result<(), String> {
        if !(1..=LABEL_KEY_BYTES_MAX).contains(&key.len()) {
            let bytes = key.len();
            Err(format!("a label's key must have 1 to {LABEL_KEY_BYTES_MAX} bytes, not {bytes}"))
        } else if key.contains('=') {
            Err(format!("a label's key may have no `=`, and {key:?} has one"))
        } else if value.len() > LABEL_VALUE_BYTES_MAX {
            let bytes = value.len();
            Err(format!(
                "the label {key:?} may have {LABEL_VALUE_BYTES_MAX} bytes at most, not {bytes}"
            ))
        } else {
            Ok(())
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let pair;
            (pair, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(pair)
        })
    }

    pub fn to_map(&self) -> BTreeMap<String, String> {
        self.iter().map(|(key, value)| (key.to_owned(), value.to_owned())).collect()
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn attach_to(&self, arguments: Bytes) -> Bytes {
        if self.is_empty() {
            return arguments;
        }
        let mut bytes =
            crate::common::encoding::encode(MARK, self, self.0.len() + arguments.len() + 2);
        bytes.extend_from_slice(&arguments);
        bytes.into()
    }

    /// The labels are a copy, because they outlast the arguments.
    pub(crate) fn attached_to(arguments: &[u8]) -> Labels {
        Labels(Bytes::copy_from_slice(split(arguments).0))
    }

    /// The JSON array alone.
    pub(crate) fn detach_from(arguments: &Bytes) -> Bytes {
        arguments.slice_ref(split(arguments).1)
    }
}

fn split(arguments: &[u8]) -> (&[u8], &[u8]) {
    let attached = arguments.strip_prefix(&[MARK]);
    attached.and_then(|it| postcard::take_from_bytes(it).ok()).unwrap_or((&[], arguments))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn labels(pairs: &[(&str, &str)]) -> Result<Labels, String> {
        Labels::new(
            &pairs.iter().map(|(key, value)| (key.to_string(), value.to_string())).collect(),
        )
    }

    #[test]
    fn attached_labels_have_pinned_bytes_and_come_off_again() {
        let (labels, arguments) = (labels(&[("b", ""), ("a", "é")]).unwrap(), Bytes::from("[1]"));
        let attached = labels.attach_to(arguments.clone());
        assert_eq!(attached, b"\xff\x08\x01a\x02\xc3\xa9\x01b\x00[1]"[..]);
        assert_eq!(Labels::detach_from(&attached), arguments);
        assert_eq!(Vec::from_iter(Labels::attached_to(&attached).iter()), [("a", "é"), ("b", "")]);

        assert_eq!(Labels::default().attach_to(arguments.clone()), arguments);
        assert_eq!(Labels::detach_from(&arguments), arguments);
        assert!(Labels::attached_to(&arguments).is_empty());
    }

    #[test]
    fn each_limit_counts_bytes() {
        let (key, value) = ("é".repeat(32), "é".repeat(128));
        assert!(labels(&[(&key, &value), ("k", "a=b")]).is_ok());
        let (long_key, long_value) = (key.clone() + "k", value.clone() + "v");
        for bad in [("", "v"), ("a=b", "v"), (&long_key, "v"), ("k", &long_value)] {
            assert!(labels(&[bad]).is_err(), "{bad:?}");
        }
        let many = |count| (0..count).map(|it: u8| (it.to_string(), String::new())).collect();
        assert!(Labels::new(&many(16)).is_ok() && Labels::new(&many(17)).is_err());
    }
}
