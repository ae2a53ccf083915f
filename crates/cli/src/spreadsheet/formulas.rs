//! The apostrophes that keep a spreadsheet from running a cell's text.
//!
//! A spreadsheet that expects semicolons or tabs misses our quotes, and begins a new cell at each of those and at each line end.
//! So each such *part* of a cell is guarded by itself.

use std::borrow::Cow;

const PART_ENDS: [char; 4] = [';', '\t', '\r', '\n'];
/// The invisible word joiner tells a guard from an apostrophe that somebody wrote.
const GUARD: &str = "'\u{2060}";
/// What is left of a guard if a spreadsheet has taken the apostrophe for its own sign of text.
const MARK: &str = "\u{2060}";
/// These may be text too. The first two are a guard that was saved in Windows-1252, and one that was read so.
const DOUBTFUL_GUARDS: [&str; 3] = ["'?", "'\u{e2}\u{81}\u{a0}", "'"];

/// What goes in front of a cell that is like a formula.
#[derive(Clone, Copy)]
pub enum Guard {
    /// For a file that may be loaded again.
    Marked,
    Plain,
}

/// What a load does with a plain apostrophe before a formula. Dumps had those until version 0.4.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Apostrophes {
    /// They are part of the text
    Keep,
    /// They only guard it from a spreadsheet, as in a dump that a version before 0.4 or a spreadsheet has saved
    Remove,
}

pub fn guard(text: &str, kind: Guard) -> Cow<'_, str> {
    let start = match kind {
        _ if !is_formula(text) => "",
        Guard::Marked => GUARD,
        Guard::Plain => "'",
    };
    if start.is_empty() && parts(text).all(|(_, needs_guard)| !needs_guard) {
        return text.into();
    }
    let parts =
        parts(text).flat_map(|(part, needs_guard)| [if needs_guard { GUARD } else { "" }, part]);
    [start].into_iter().chain(parts).collect()
}

/// Undoes [`guard`].
pub fn unguard(text: &str, plain: Apostrophes) -> Cow<'_, str> {
    if !text.contains('\'') && !text.starts_with(MARK) {
        return text.into();
    }
    let mut text = String::from_iter(parts(text).map(|(part, needs_guard)| {
        part.strip_prefix(GUARD).filter(|_| needs_guard).unwrap_or(part)
    }));
    let length = match first_guard(&text) {
        Some(it @ (GUARD | MARK)) if is_formula(&text[it.len()..]) => it.len(),
        Some(GUARD | MARK) => 0,
        Some(it) if plain == Apostrophes::Remove && is_formula(&text) => it.len(),
        _ => 0,
    };
    text.drain(..length);
    text.into()
}

fn first_guard(text: &str) -> Option<&'static str> {
    [GUARD, MARK].into_iter().chain(DOUBTFUL_GUARDS).find(|it| text.starts_with(it))
}

/// Whether nothing in the cell says if its first apostrophe is a guard.
pub fn has_two_readings(text: &str) -> bool {
    text.starts_with('\'') && unguard(text, Apostrophes::Keep) != unguard(text, Apostrophes::Remove)
}

/// Whether a spreadsheet might run this cell, or might once some leading guards were gone.
fn is_formula(cell: &str) -> bool {
    let mut text = cell;
    while let Some(guard) = first_guard(text) {
        text = &text[guard.len()..];
    }
    // Dumps of version 0.2 guard a negative number if it has an exponent.
    let is_number = |digits: &str| {
        digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
            || cell.parse().is_ok_and(f64::is_finite)
    };
    text.starts_with(['\t', '\r', '\n'])
        || (has_sign(text, &[]) && !text.strip_prefix('-').is_some_and(is_number))
}

/// Each part, and whether it is a later one that a spreadsheet might run once its guards were gone.
fn parts(text: &str) -> impl Iterator<Item = (&str, bool)> {
    text.split_inclusive(PART_ENDS).enumerate().map(|(index, part)| {
        let text = part.trim_start_matches(GUARD);
        let is_number = || text.starts_with('-') && text.parse().is_ok_and(f64::is_finite);
        (part, index > 0 && has_sign(text, &['"']) && !is_number())
    })
}

fn has_sign(text: &str, ignored: &[char]) -> bool {
    text.trim_start_matches(|it: char| {
        it.is_whitespace() || it.is_control() || ignored.contains(&it)
    })
    .starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_negative_number_is_no_formula_but_a_sum_that_begins_with_one_is() {
        for formula in
            ["=1", "+1", "@A1", "-2+3", " =1", "\t1", "'=1", "-cmd|' /C calc'!A0", "＝1", "-inf"]
        {
            assert_eq!(guard(formula, Guard::Plain), format!("'{formula}"));
            assert_eq!(guard(formula, Guard::Marked), format!("{GUARD}{formula}"));
        }
        for text in ["", "-19.90", "-1e-05", "a=b", "'tis", "007", "a\r\nb", "[1,-2]"] {
            assert_eq!(guard(text, Guard::Marked), text);
        }
    }

    #[test]
    fn no_formula_follows_another_spreadsheets_separator() {
        assert_eq!(
            guard("ok;=6*7\t @A1\n\"=1", Guard::Marked),
            "ok;'=6*7\t' @A1\n'\"=1".replace('\'', GUARD)
        );
    }

    #[test]
    fn only_a_dumps_apostrophes_are_removed() {
        for text in ["office;'+44 113\n'-18 C' on the label", "a\t''=b", "'tis", "'-5"] {
            assert_eq!(unguard(text, Apostrophes::Remove), text);
            assert!(!has_two_readings(text));
        }
        for text in ["-1e-05", " \n=1", "=1;'=2", "+44 113", "'=1"] {
            let cell = format!("'{text}");
            assert!(has_two_readings(&cell));
            assert_eq!(unguard(&cell, Apostrophes::Remove), text, "as an earlier version dumps it");
            assert_eq!(unguard(&cell, Apostrophes::Keep), cell);
        }
    }

    #[test]
    fn every_short_text_has_one_reading_once_it_is_guarded() {
        let pieces = ["", "'", "'?", MARK, GUARD, "=", "-", "1e5", " ", ";", "\n", "\""];
        for number in 0..pieces.len().pow(5) {
            let piece = |at| pieces[number / pieces.len().pow(at) % pieces.len()];
            let text = String::from_iter((0..5).map(piece));
            let cell = guard(&text, Guard::Marked);
            assert_eq!(unguard(&cell, Apostrophes::Keep), text);
            assert!(!has_two_readings(&cell), "{cell:?}");
            if is_formula(&text) {
                assert_eq!(unguard(&cell[1..], Apostrophes::Keep), text);
            }
        }
    }
}
