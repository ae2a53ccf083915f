//! Writing CSV whose cells a spreadsheet never takes for formulas.

use std::borrow::Cow;
use std::io::{self, IsTerminal};

use futures_util::{Stream, StreamExt};

use crate::error::Error;
use crate::output;

const RECORDS_PER_WRITE_MAX: usize = 1024;

/// Whether a spreadsheet might run this text, or might once some leading apostrophes were gone.
pub(super) fn is_like_a_formula(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    let is_number = || text[1..].bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    let start = text.trim_start_matches(|it: char| it.is_whitespace() || it.is_control());
    text.starts_with(['\t', '\r', '\n'])
        || (start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
            && !(text.starts_with('-') && is_number()))
}

/// Prints each record, up to the first error. Text that is like a formula gets an apostrophe in front.
pub async fn print_records<R: IntoIterator<Item: AsRef<str>>>(
    records: impl Stream<Item = Result<R, Error>>,
) -> Result<(), Error> {
    let is_terminal = io::stdout().is_terminal();
    let mut writer = csv::WriterBuilder::new().buffer_capacity(1 << 16).from_writer(io::stdout());
    let mut chunks = std::pin::pin!(records.ready_chunks(RECORDS_PER_WRITE_MAX));
    while let Some(chunk) = chunks.next().await {
        for record in chunk {
            for cell in record? {
                let mut text = Cow::Borrowed(cell.as_ref());
                if is_like_a_formula(&text) {
                    text.to_mut().insert(0, '\'');
                }
                if is_terminal {
                    text = output::defuse(&text).into();
                }
                writer.write_field(&*text).map_err(unwritable)?;
            }
            writer.write_record(None::<&str>).map_err(unwritable)?;
        }
        writer.flush().map_err(Error::Output)?;
    }
    Ok(())
}

fn unwritable(error: csv::Error) -> Error {
    Error::Output(match error.kind() {
        csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
        _ => error.into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_negative_number_is_no_formula_but_a_sum_that_begins_with_one_is() {
        for formula in ["=1", "+1", "@A1", "-2+3", " =1", "\t1", "'=1", "-cmd|' /C calc'!A0", "＝1"]
        {
            assert!(is_like_a_formula(formula), "{formula}");
        }
        for text in ["", "-19.90", "a=b", "'tis", "007"] {
            assert!(!is_like_a_formula(text), "{text}");
        }
    }
}
