//! The names that an operator gives to places, regions and tables. Such a name is permanent, so one
//! that only looks like another is refused.

use serde::de::{Deserializer, Visitor};
use unicode_general_category::{GeneralCategory, get_general_category};
use unicode_normalization::{UnicodeNormalization, is_nfc};

use crate::{Code, Problem, check_name};

/// Persian and the scripts of India need these inside words.
const JOINERS: [char; 2] = ['\u{200c}', '\u{200d}'];

/// `what` is how a message would call it, such as "a place's name".
pub fn check_new_name(what: &str, name: &str) -> Result<(), Problem> {
    check_name(what, name)?;
    let ends = [name.chars().next(), name.chars().next_back()];
    let is_stray =
        |it: &char| is_unseen(*it) && (!JOINERS.contains(it) || ends.contains(&Some(*it)));
    let fault = match name.chars().find(is_stray) {
        Some('\r') => "has a carriage return, as a line of a file from Windows does".to_owned(),
        Some('\u{feff}') => "has a byte order mark, as the first line of a file may".to_owned(),
        Some(other) => format!("has the invisible character U+{:04X}", u32::from(other)),
        None if ends.contains(&Some(' ')) => "begins or ends with a space".to_owned(),
        None if !is_nfc(name) => {
            format!("is not in Unicode's composed form (NFC), which is `{}`", name.nfc())
        }
        None => return Ok(()),
    };
    Err(Problem::new(Code::Invalid, format!("{what}, {name:?}, {fault}")))
}

/// Whether two names differ only in ways that [`check_new_name`] refuses. A stored name may have those.
pub fn look_alike(one: &str, other: &str) -> bool {
    let seen = |name: &str| -> String { name.chars().filter(|it| !is_unseen(*it)).nfc().collect() };
    seen(one).trim() == seen(other).trim()
}

/// Reads a key, an id or a name. An export from a database writes one that is a whole number without quotes.
pub(crate) fn text_or_integer<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    struct Text;

    impl Visitor<'_> for Text {
        type Value = String;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("a string, or a whole number of at most 64 bits")
        }

        fn visit_str<E>(self, text: &str) -> Result<String, E> {
            Ok(text.to_owned())
        }

        fn visit_u64<E>(self, number: u64) -> Result<String, E> {
            Ok(number.to_string())
        }

        fn visit_i64<E>(self, number: i64) -> Result<String, E> {
            Ok(number.to_string())
        }
    }

    from.deserialize_any(Text)
}

fn is_unseen(letter: char) -> bool {
    letter.is_control()
        || (letter.is_whitespace() && letter != ' ')
        || get_general_category(letter) == GeneralCategory::Format
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_only_looks_like_another_is_refused_with_its_cause() {
        for (name, clean, cause) in [
            ("Leeds ", "Leeds", "space"),
            (" Leeds", "Leeds", "space"),
            ("Leeds\r", "Leeds", "carriage return"),
            ("\u{feff}Leeds", "Leeds", "byte order mark"),
            ("Leeds\u{a0}", "Leeds", "U+00A0"),
            ("Le\u{200b}eds", "Leeds", "U+200B"),
            ("Leeds\u{200d}", "Leeds", "U+200D"),
            ("Zu\u{308}rich", "Zürich", "`Zürich`"),
        ] {
            let message = check_new_name("it", name).unwrap_err().message;
            assert!(message.contains(cause), "{message}");
            assert!(look_alike(name, clean) && !look_alike(name, "York"));
        }
    }

    #[test]
    fn real_names_are_accepted() {
        for name in ["Milton Keynes", "Zürich", "東京", "خرم\u{200c}آباد", "'s-Hertogenbosch/2"]
        {
            assert_eq!(check_new_name("it", name), Ok(()));
        }
    }
}
