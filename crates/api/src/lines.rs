//! Printed lines. JSON has them as a list, but in memory they are one text, because a launch may print
//! millions of empty lines.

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
