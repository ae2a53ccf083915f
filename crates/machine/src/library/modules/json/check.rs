//! Checks JSON text without building its values.

use super::NESTING_MAX;
use super::scan::{Number, Scanner};

/// Whether the text is one value, with no whitespace and only finite numbers.
pub fn is_compact(text: &str) -> bool {
    let mut scanner = Scanner::new(text, 0, true);
    let mut closers = Vec::new();
    loop {
        if closers.last() == Some(&"}") && !(take_string(&mut scanner) && scanner.take(":")) {
            return false;
        }
        if !take_leaf(&mut scanner) {
            let opened = [("[", "]"), ("{", "}")].into_iter().find(|it| scanner.take(it.0));
            let Some((_, closer)) = opened.filter(|_| closers.len() <= NESTING_MAX) else {
                return false;
            };
            closers.push(closer);
            continue;
        }
        while closers.pop_if(|closer| scanner.take(closer)).is_some() {}
        if closers.is_empty() {
            return scanner.peek().is_none();
        } else if !scanner.take(",") {
            return false;
        }
    }
}

fn take_string(scanner: &mut Scanner<'_>) -> bool {
    scanner.peek() == Some(b'"') && scanner.string().is_ok()
}

/// Passes a scalar or an empty container, and otherwise stays where it is.
fn take_leaf(scanner: &mut Scanner<'_>) -> bool {
    let start = scanner.position;
    let is_leaf = match scanner.peek() {
        Some(b'"') => take_string(scanner),
        Some(b'-' | b'0'..=b'9') => match scanner.number() {
            Ok((Number::Int, _)) => true,
            Ok((Number::Float, text)) => text.parse().is_ok_and(f64::is_finite),
            _ => false,
        },
        _ => ["null", "true", "false", "[]", "{}"].into_iter().any(|word| scanner.take(word)),
    };
    if !is_leaf {
        scanner.position = start;
    }
    is_leaf
}

#[cfg(test)]
mod tests {
    use super::is_compact;

    #[test]
    fn only_what_the_writer_could_have_written_passes() {
        for text in ["0", "-1.5e+30", r#""é\n""#, "[[],{}]", r#"{"a":[null,{"b":true}],"c":false}"#]
        {
            assert!(is_compact(text), "{text}");
        }
        let deep = "[".repeat(2000) + &"]".repeat(2000);
        let broken =
            ["", "[1", "[1,]", "[1}", "1,2", "{1:2}", r#"{"a"}"#, r#""a["#, "[\n1]", "1[]"];
        for text in broken.into_iter().chain(["NaN", "-Infinity", "1e999", r#""\ud800""#, &deep]) {
            assert!(!is_compact(text), "{text}");
        }
    }
}
