//! Writing CSV whose cells a spreadsheet never takes for formulas.

use std::io::{self, IsTerminal, Write};

use futures_util::{Stream, StreamExt};

use super::SEPARATORS;
use super::formulas::{Guard, guard};
use crate::error::Error;
use crate::output;

const RECORDS_PER_WRITE_MAX: usize = 1024;

/// Prints each record, up to the first error. Text that is like a formula gets an apostrophe in front.
pub async fn print_records<R: IntoIterator<Item: AsRef<str>>>(
    records: impl Stream<Item = Result<R, Error>>,
    kind: Guard,
) -> Result<(), Error> {
    let is_terminal = io::stdout().is_terminal();
    let mut writer = io::BufWriter::with_capacity(1 << 16, io::stdout());
    let mut chunks = std::pin::pin!(records.ready_chunks(RECORDS_PER_WRITE_MAX));
    while let Some(chunk) = chunks.next().await {
        for record in chunk {
            let line = line_of(&Vec::from_iter(record?), kind, is_terminal);
            writer.write_all(line.as_bytes()).map_err(Error::Output)?;
        }
        writer.flush().map_err(Error::Output)?;
    }
    Ok(())
}

fn line_of(cells: &[impl AsRef<str>], kind: Guard, is_terminal: bool) -> String {
    // That shows a reader that the quotes around several lines are no strays.
    let quotes_all = cells.iter().any(|cell| cell.as_ref().contains(['\r', '\n']));
    let mut line = String::new();
    for (column, cell) in cells.iter().enumerate() {
        let mut text = guard(cell.as_ref(), kind);
        if is_terminal {
            text = output::defuse(&text).into();
        }
        line.extend((column > 0).then_some(','));
        let is_special = |byte: u8| byte == b'"' || SEPARATORS.contains(&byte);
        if quotes_all || text.trim() != text || text.bytes().any(is_special) {
            line.extend(["\"", &text.replace('"', "\"\""), "\""]);
        } else {
            line.push_str(&text);
        }
    }
    line + "\n"
}
