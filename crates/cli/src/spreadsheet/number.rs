//! A cell of a column of numbers, as JSON with the same digits.

/// Appends the number, or `null` for an empty cell. `point` is the character before the fraction.
pub fn push_number(json: &mut String, cell: &str, point: char) -> Result<(), &'static str> {
    let cell = cell.trim();
    if cell.is_empty() {
        json.push_str("null");
        return Ok(());
    }
    let unsigned = cell.strip_prefix(['+', '-', '\u{2212}']).unwrap_or(cell);
    let (digits, exponent) = unsigned.split_at(unsigned.find(['e', 'E']).unwrap_or(unsigned.len()));
    let (whole, fraction) = digits.split_once(point).unwrap_or((digits, ""));
    let are_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let is_exponent = exponent.is_empty() || exponent[1..].parse::<i16>().is_ok();
    if !(are_digits(whole) && are_digits(fraction) && is_exponent)
        || whole.len() + fraction.len() == 0
    {
        return Err(match point {
            '.' if cell.contains(',') => {
                "is ambiguous: remove separators of thousands, or give --decimal-comma"
            }
            ',' if cell.contains('.') => {
                "is ambiguous: with --decimal-comma, a number may have no point"
            }
            _ => "is not a number",
        });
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

    fn number(cell: &str, point: char) -> Option<String> {
        let mut json = String::new();
        push_number(&mut json, cell, point).ok().map(|()| json)
    }

    #[test]
    fn a_number_keeps_its_digits_and_nothing_is_guessed() {
        for (cell, json) in
            [(" 19.90", "19.90"), ("+007", "7"), ("-.5", "-0.5"), ("1E+3", "1E+3"), ("", "null")]
        {
            assert_eq!(number(cell, '.').as_deref(), Some(json));
        }
        for cell in
            ["1,234", "1 234", "1.2.3", "$5", "(5)", "-", ".", "e5", "1e", "NaN", "5%", "--5"]
        {
            assert_eq!(number(cell, '.'), None, "{cell}");
        }
        assert_eq!([number("1,50", ','), number("1.234,5", ',')], [Some("1.50".to_owned()), None]);
    }
}
