//! Splits CSV into records and cells, as RFC 4180 says.
//!
//! The `csv` crate accepts any input, so with it a stray quote silently swallows the lines that follow. Nor does it say which
//! cells were quoted, and only the others may be trimmed.

use std::io::BufRead;
use std::ops::Range;

use waypoint_client::api::BODY_BYTES_MAX;

const QUOTE_REMEDY: &str = "to keep a quote as text, double it and put the whole cell in quotes";

pub struct Records<R> {
    input: R,
    pub separator: u8,
    /// Whether spaces and tabs around a cell, outside any quotes, are left out.
    pub is_padded: bool,
    lines_read: u64,
}

#[derive(Default)]
pub struct Record {
    /// The line on which it begins.
    pub line: u64,
    /// As the file has it.
    pub raw: Vec<u8>,
    /// The cells' contents, end to end.
    pub text: Vec<u8>,
    pub cells: Vec<Cell>,
}

pub struct Cell {
    pub extent: Range<usize>,
    pub is_quoted: bool,
    /// Whether a separator follows it that has a space or a tab on either side.
    pub has_padded_separator: bool,
}

impl Record {
    pub fn texts(&self) -> impl Iterator<Item = &[u8]> {
        self.cells.iter().map(|cell| &self.text[cell.extent.clone()])
    }
}

impl<R: BufRead> Records<R> {
    pub fn new(input: R, separator: u8) -> Records<R> {
        Records { input, separator, is_padded: true, lines_read: 0 }
    }

    /// Returns `false` at the end of the input. After an error, the next call begins at a new line.
    pub fn read(&mut self, record: &mut Record) -> Result<bool, String> {
        record.line = self.lines_read + 1;
        record.raw.clear();
        record.text.clear();
        record.cells.clear();
        self.split(record).map_err(|reason| format!("line {}: {reason}", record.line))
    }

    fn split(&mut self, Record { raw, text, cells, .. }: &mut Record) -> Result<bool, String> {
        if !self.append_line(raw)? {
            return Ok(false);
        }
        let (separator, mut at) = (self.separator, 0);
        let ends_cell = |byte: &u8| *byte == separator || is_line_end(byte);
        loop {
            at = self.skip_padding(raw, at);
            let (start, is_quoted) = (text.len(), raw.get(at) == Some(&b'"'));
            if is_quoted {
                at = self.read_quoted(raw, at + 1, text)?;
                at = self.skip_padding(raw, at);
                if !raw.get(at).is_none_or(ends_cell) {
                    let (column, line) = (cells.len() + 1, self.lines_read);
                    return Err(format!(
                        "column {column} has text after its closing quote, on line {line}: {QUOTE_REMEDY}"
                    ));
                }
            } else {
                let cell = raw[at..].split(ends_cell).next().unwrap_or_default();
                text.extend_from_slice(if self.is_padded { cell.trim_ascii_end() } else { cell });
                at += cell.len();
            }
            let has_next = raw.get(at) == Some(&separator);
            let has_padded_separator = has_next
                && [raw[..at].last(), raw.get(at + 1)]
                    .into_iter()
                    .flatten()
                    .any(|it| self.is_blank(*it));
            cells.push(Cell { extent: start..text.len(), is_quoted, has_padded_separator });
            if !has_next {
                return Ok(true);
            }
            at += 1;
        }
    }

    /// Goes on from just inside an opening quote, and returns the position after the closing one.
    fn read_quoted(
        &mut self,
        raw: &mut Vec<u8>,
        mut at: usize,
        text: &mut Vec<u8>,
    ) -> Result<usize, String> {
        loop {
            match raw[at..] {
                [b'"', b'"', ..] => at += 1,
                [b'"', ..] => return Ok(at + 1),
                [_, ..] => {}
                [] => match self.append_line(raw)? {
                    true => continue,
                    false => {
                        return Err(format!(
                            "a quote is never closed, or the file is cut off: {QUOTE_REMEDY}"
                        ));
                    }
                },
            }
            text.push(raw[at]);
            at += 1;
        }
    }

    fn skip_padding(&self, raw: &[u8], at: usize) -> usize {
        at + raw[at..].iter().take_while(|byte| self.is_padded && self.is_blank(**byte)).count()
    }

    fn is_blank(&self, byte: u8) -> bool {
        matches!(byte, b' ' | b'\t') && byte != self.separator
    }

    /// Appends a line with its end, which is LF, CR or both. Returns whether there was one.
    fn append_line(&mut self, raw: &mut Vec<u8>) -> Result<bool, String> {
        let start = raw.len();
        while !raw[start..].ends_with(b"\n") {
            let buffer = self.input.fill_buf().map_err(|error| error.to_string())?;
            let count = match raw[start..].ends_with(b"\r") {
                true => usize::from(buffer.starts_with(b"\n")),
                false => buffer.iter().position(is_line_end).map_or(buffer.len(), |at| at + 1),
            };
            if count == 0 {
                break;
            }
            raw.extend_from_slice(&buffer[..count]);
            self.input.consume(count);
            if raw.len() > BODY_BYTES_MAX {
                return Err(format!(
                    "the row is longer than {BODY_BYTES_MAX} bytes, or a quote is never closed"
                ));
            }
        }
        self.lines_read += 1;
        Ok(raw.len() > start)
    }
}

pub fn is_line_end(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}
