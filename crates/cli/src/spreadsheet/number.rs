//! A cell of a column of numbers, as JSON with the same digits.

use std::borrow::Cow;

/// What is known of the character before a number's fraction.
#[derive(Clone, Copy, PartialEq)]
pub enum Point {
    /// The user has named it, so the other of `.` and `,` separates thousands.
    Given(char),
    /// It is `.`, and thousands are not separated.
    Usual,
    /// The same, unless it could separate thousands. Spreadsheets save semicolons where the comma is the decimal mark.
    Doubtful,
}

/// Whether this is a whole number whose thousands are separated so.
fn has_thousands(whole: &str, separator: char) -> bool {
    let Some((first, rest)) = whole.split_once(separator) else { return false };
    (1..=3).contains(&first.len())
        && !first.starts_with('0')
        && rest.split(separator).all(|it| it.len() == 3)
}

/// Appends the number, or `null` for an empty cell.
pub fn push_number(json: &mut String, cell: &str, point: Point) -> Result<(), &'static str> {
    let cell = cell.trim();
    if cell.is_empty() {
        json.push_str("null");
        return Ok(());
    }
    let unsigned = cell.strip_prefix(['+', '-', '\u{2212}']).unwrap_or(cell);
    let (digits, exponent) = unsigned.split_at(unsigned.find(['e', 'E']).unwrap_or(unsigned.len()));
    let (mark, other) = if point == Point::Given(',') { (',', '.') } else { ('.', ',') };
    let (whole, fraction) = digits.split_once(mark).unwrap_or((digits, ""));
    let whole = match point {
        Point::Given(_) if has_thousands(whole, other) => whole.replace(other, "").into(),
        _ => Cow::from(whole),
    };
    let are_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let is_exponent = exponent.is_empty() || exponent[1..].parse::<i16>().is_ok();
    if !(are_digits(&whole) && are_digits(fraction) && is_exponent)
        || whole.len() + fraction.len() == 0
    {
        return Err(match point {
            _ if !cell.contains(other) => "is not a number",
            Point::Given(',') => {
                "is ambiguous: with --decimal-comma, a point may only separate thousands"
            }
            Point::Given(_) => {
                "is ambiguous: with --decimal-point, a comma may only separate thousands"
            }
            _ => {
                "is ambiguous: give --decimal-comma if a comma begins the fraction, or --decimal-point if it separates thousands"
            }
        });
    }
    if point == Point::Doubtful && exponent.is_empty() && has_thousands(digits, '.') {
        return Err(
            "is ambiguous in a file with semicolons: give --decimal-point if the point begins the fraction, or --decimal-comma if it separates thousands",
        );
    }
    json.extend(cell.starts_with(['-', '\u{2212}']).then_some('-'));
    let whole = whole.trim_start_matches('0');
    json.push_str(if whole.is_empty() { "0" } else { whole });
    json.extend([if fraction.is_empty() { "" } else { "." }, fraction, exponent]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn number(cell: &str, point: Point) -> Option<String> {
        let mut json = String::new();
        push_number(&mut json, cell, point).ok().map(|()| json)
    }

    #[test]
    fn a_number_keeps_its_digits_and_nothing_is_guessed() {
        for (cell, json) in
            [(" 19.90", "19.90"), ("+007", "7"), ("-.5", "-0.5"), ("1E+3", "1E+3"), ("", "null")]
        {
            assert_eq!(number(cell, Point::Usual).as_deref(), Some(json));
        }
        for cell in
            ["1,234", "1 234", "1.2.3", "$5", "(5)", "-", ".", "e5", "1e", "NaN", "5%", "--5"]
        {
            assert_eq!(number(cell, Point::Usual), None, "{cell}");
        }
    }

    #[test]
    fn thousands_are_separated_only_once_the_decimal_mark_is_given() {
        let points = [Point::Usual, Point::Doubtful, Point::Given('.'), Point::Given(',')];
        for (cell, expected) in [
            ("1.500", ["1.500", "", "1.500", "1500"]),
            ("-999.000", ["-999.000", "", "-999.000", "-999000"]),
            ("1,500", ["", "", "1500", "1.500"]),
            ("1.234.567,5", ["", "", "", "1234567.5"]),
            ("1,234.5", ["", "", "1234.5", ""]),
            ("1,50", ["", "", "", "1.50"]),
            ("19.90", ["19.90", "19.90", "19.90", ""]),
            ("0.500", ["0.500", "0.500", "0.500", ""]),
            ("1234.567", ["1234.567", "1234.567", "1234.567", ""]),
            ("1.50.000", ["", "", "", ""]),
        ] {
            assert_eq!(points.map(|it| number(cell, it).unwrap_or_default()), expected, "{cell}");
        }
    }
}
