//! Printed lines. JSON has them as a list, but in memory they are one text, because a launch may print
//! millions of empty lines.

use std::collections::HashMap;
use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Each line ends with a newline.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lines(String);

impl Lines {
    pub fn of(text: &str) -> Lines {
        let is_ended = text.is_empty() || text.ends_with('\n');
        Lines([text, if is_ended { "" } else { "\n" }].concat())
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.split_terminator('\n')
    }

    /// The lines that are not in `read`, which may be in another order, and may have others.
    pub fn without(&self, read: &str) -> Lines {
        if let Some(rest) = self.0.strip_prefix(read) {
            return Lines(rest.to_owned());
        }
        let mut counts: HashMap<&str, usize> = HashMap::new();
        read.split_terminator('\n').for_each(|line| *counts.entry(line).or_default() += 1);
        let mut unread = Lines::default();
        for line in self.iter() {
            match counts.get_mut(line) {
                Some(count @ 1..) => *count -= 1,
                _ => unread.push(line),
            }
        }
        unread
    }

    pub fn into_text(self) -> String {
        self.0
    }

    pub fn push(&mut self, line: &str) {
        self.0.extend([line, "\n"]);
    }
}

impl Serialize for Lines {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Lines {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Lines, D::Error> {
        from.deserialize_seq(Lines::default())
    }
}

impl<'de> Visitor<'de> for Lines {
    type Value = Lines;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of lines")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut lines: A) -> Result<Lines, A::Error> {
        while let Some(line) = lines.next_element::<String>()? {
            self.push(&line);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn output_that_survives_a_loss_is_neither_skipped_nor_repeated() {
        let unread = |read, whole| Lines::of(whole).without(read).into_text();
        assert_eq!(unread("one\ntw", "one\ntwo\nthree"), "o\nthree\n");
        assert_eq!(unread("", "one\n"), "one\n");
        assert_eq!(unread("one\n", "second\n"), "second\n");
        assert_eq!(unread("one\ntwo\n", "two\nthree\n"), "three\n");
        assert_eq!(unread("one\ntwo\n", ""), "");
        assert_eq!(unread("two\none\n", "one\ntwo\none\n"), "one\n");
    }
}
