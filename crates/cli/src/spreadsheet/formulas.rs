//! The apostrophes that keep a spreadsheet from running a cell's text.
//!
//! A spreadsheet that expects semicolons or tabs misses our quotes, and begins a new cell at each of those and at each line end.
//! So each such *part* of a cell is guarded by itself.

use std::borrow::Cow;

const PART_ENDS: [char; 4] = [';', '\t', '\r', '\n'];
/// The guard of each part but the first. The invisible word joiner tells it from an apostrophe that somebody wrote.
const INNER_GUARD: &str = "'\u{2060}";

pub fn guard(text: &str) -> Cow<'_, str> {
    let start = if is_formula(text) { "'" } else { "" };
    if start.is_empty() && parts(text).all(|(_, needs_guard)| !needs_guard) {
        return text.into();
    }
    let parts = parts(text)
        .flat_map(|(part, needs_guard)| [if needs_guard { INNER_GUARD } else { "" }, part]);
    [start].into_iter().chain(parts).collect()
}

/// Undoes [`guard`].
pub fn unguard(text: &str) -> Cow<'_, str> {
    if !text.contains('\'') {
        return text.into();
    }
    let mut text = String::from_iter(parts(text).map(|(part, needs_guard)| {
        part.strip_prefix(INNER_GUARD).filter(|_| needs_guard).unwrap_or(part)
    }));
    if text.starts_with('\'') && is_formula(&text) {
        text.remove(0);
    }
    text.into()
}

/// Whether a spreadsheet might run this cell, or might once some leading apostrophes were gone.
fn is_formula(cell: &str) -> bool {
    let text = cell.trim_start_matches('\'');
    // Dumps of ca691e6b guard a negative number if it has an exponent.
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
        let text = part.trim_start_matches(INNER_GUARD);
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
            assert_eq!(guard(formula), format!("'{formula}"));
        }
        for text in ["", "-19.90", "-1e-05", "a=b", "'tis", "007", "a\r\nb", "[1,-2]"] {
            assert_eq!(guard(text), text);
        }
    }

    #[test]
    fn no_formula_follows_another_spreadsheets_separator() {
        assert_eq!(
            guard("ok;=6*7\t @A1\n\"=1"),
            "ok;'=6*7\t' @A1\n'\"=1".replace('\'', INNER_GUARD)
        );
    }

    #[test]
    fn only_a_dumps_apostrophes_are_removed() {
        for text in ["office;'+44 113\n'-18 C' on the label", "a\t''=b", "'tis", "'-5"] {
            assert_eq!(unguard(text), text);
        }
        for text in ["-1e-05", " \n=1", "=1;'=2"] {
            assert_eq!(unguard(&format!("'{text}")), text, "as ca691e6b dumps it");
        }
        for text in ["a;'\u{2060}=1", "'\u{2060}=1", "'-1e-05", " \n=1", "' \n=1", "a;'=1;=2"] {
            assert_eq!(unguard(&guard(text)), text);
        }
    }
}
