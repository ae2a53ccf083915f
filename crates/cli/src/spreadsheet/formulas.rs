//! The apostrophes that keep a spreadsheet from running a cell's text.
//!
//! A spreadsheet that expects semicolons or tabs misses our quotes, and begins a new cell at each of those and at each line end.
//! So each such *part* of a cell is guarded by itself.

use std::borrow::Cow;

const PART_ENDS: [char; 4] = [';', '\t', '\r', '\n'];

pub fn guard(text: &str) -> Cow<'_, str> {
    if parts(text).all(|(_, is_formula)| !is_formula) {
        return text.into();
    }
    parts(text).flat_map(|(part, is_formula)| [if is_formula { "'" } else { "" }, part]).collect()
}

/// Undoes [`guard`].
pub fn unguard(text: &str) -> Cow<'_, str> {
    if !text.contains('\'') {
        return text.into();
    }
    parts(text)
        .map(|(part, is_formula)| part.strip_prefix('\'').filter(|_| is_formula).unwrap_or(part))
        .collect()
}

/// Each part, and whether a spreadsheet might run it, or might once some leading apostrophes were gone.
fn parts(text: &str) -> impl Iterator<Item = (&str, bool)> {
    text.split_inclusive(PART_ENDS).enumerate().map(|(index, part)| {
        let text = part.trim_start_matches('\'');
        let is_ignored =
            |it: char| it.is_whitespace() || it.is_control() || (index > 0 && it == '"');
        let has_sign = text
            .trim_start_matches(is_ignored)
            .starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        let has_control = index == 0 && text.starts_with(['\t', '\r', '\n']);
        (part, has_control || (has_sign && !is_negative_number(text)))
    })
}

fn is_negative_number(text: &str) -> bool {
    text.starts_with('-') && text.parse().is_ok_and(f64::is_finite)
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
        assert_eq!(guard("ok;=6*7\t @A1\n\"=1"), "ok;'=6*7\t' @A1\n'\"=1");
    }
}
