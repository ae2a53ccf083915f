//! Reading a CSV file that has a header. The header is the first row that has the columns which the caller needs, and it shows
//! which separator the file has. Anything above it is a title.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io::{self, Read};

use csv::{ReaderBuilder, StringRecord};

use super::write::is_like_a_formula;
use crate::input::decoded;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must be within this much of the start.
const HEAD_BYTES: u64 = 256 << 10;

pub struct Sheet {
    reader: csv::Reader<Box<dyn Read + Send>>,
    header: Vec<String>,
    /// The header has spaces around its separators, so those in other rows are not data either.
    is_padded: bool,
    has_crlf: bool,
    row: StringRecord,
}

impl Sheet {
    pub fn open(file: impl Read + Send + 'static, needed: &[&str]) -> Result<Sheet, String> {
        let (mut file, mut head) = (decoded(file), Vec::new());
        file.by_ref().take(HEAD_BYTES).read_to_end(&mut head).map_err(|it| it.to_string())?;
        let (separator, rows_above) = find_header(&head, needed)?;
        let has_crlf =
            head.split(|byte| *byte == b'\n').next().is_some_and(|it| it.ends_with(b"\r"));
        let mut reader = reader(separator, Box::new(io::Cursor::new(head).chain(file)) as _);
        reader.byte_records().take(rows_above).for_each(drop);
        let mut sheet = Sheet {
            reader,
            header: Vec::new(),
            is_padded: false,
            has_crlf,
            row: StringRecord::new(),
        };
        let line = sheet.next_row()?.unwrap_or_default();
        let names = (0..).map_while(|column| sheet.cell(column));
        sheet.header = names.map(|name| name.trim().to_owned()).collect();
        sheet.is_padded = sheet.row.iter().any(|name| name != name.trim());
        let mut seen = HashSet::new();
        if let Some(name) = sheet.header.iter().find(|it| !it.is_empty() && !seen.insert(*it)) {
            return Err(format!("line {line}: two columns are named `{name}`"));
        }
        Ok(sheet)
    }

    pub fn header(&self) -> &[String] {
        &self.header
    }

    /// The column of this name, or else one whose name differs only in its letters' case.
    pub fn column(&self, name: &str) -> Option<usize> {
        let exact = self.header.iter().position(|each| each == name);
        exact.or_else(|| self.header.iter().position(|each| is_named(each, name)))
    }

    /// Moves to the next row that is neither empty nor the header again, and returns its line.
    pub fn next_row(&mut self) -> Result<Option<u64>, String> {
        loop {
            let read = self.reader.read_record(&mut self.row);
            let line = self.line();
            match read.map_err(csv::Error::into_kind) {
                Ok(true) => {}
                Ok(false) => return Ok(None),
                Err(csv::ErrorKind::Io(error)) => return Err(format!("line {line}: {error}")),
                Err(_) => {
                    return Err(format!(
                        "line {line}: it is not UTF-8: save the file as \"CSV UTF-8\""
                    ));
                }
            }
            let cells = || self.row.iter().map(str::trim);
            if !cells().all(str::is_empty) && !cells().eq(self.header.iter().map(String::as_str)) {
                return Ok(Some(line));
            }
        }
    }

    /// The line on which the row begins. The reader's own number is from before any empty lines, so this counts back from
    /// the row's end. There the reader has passed a newline, unless that follows a carriage return, or is missing.
    fn line(&self) -> u64 {
        let inside = self.row.as_slice().bytes().filter(|byte| *byte == b'\n').count() as u64;
        let earliest = self.row.position().map_or(1, csv::Position::line);
        self.reader
            .position()
            .line()
            .saturating_sub(inside + u64::from(!self.has_crlf))
            .max(earliest)
    }

    /// Returns `None` if the row ends before this column.
    pub fn cell(&self, column: usize) -> Option<&str> {
        let text = self.row.get(column)?;
        let text = if self.is_padded { text.trim() } else { text };
        Some(text.strip_prefix('\'').filter(|rest| is_like_a_formula(rest)).unwrap_or(text))
    }
}

fn reader<R: Read>(separator: u8, file: R) -> csv::Reader<R> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true).buffer_capacity(1 << 16);
    builder.from_reader(file)
}

fn is_named(cell: &str, name: &str) -> bool {
    cell.trim().to_lowercase() == name.to_lowercase()
}

/// Returns the separator, and how many rows come before the header.
fn find_header(head: &[u8], needed: &[&str]) -> Result<(u8, usize), String> {
    let rows = SEPARATORS.into_iter().flat_map(|separator| {
        let rows = reader(separator, head).into_byte_records().map_while(Result::ok).enumerate();
        rows.map(move |(above, row)| {
            let has = |name| row.iter().any(|cell| is_named(&String::from_utf8_lossy(cell), name));
            (Vec::from_iter(needed.iter().filter(|name| !has(name))), above, separator, row)
        })
    });
    let (missing, above, separator, row) = rows
        .min_by_key(|(missing, above, _, row)| match missing.len() {
            0 => (0, Reverse(0), *above),
            count => (count, Reverse(row.len()), *above),
        })
        .ok_or("it has no header")?;
    let Some(name) = missing.first() else { return Ok((separator, above)) };
    let found = Vec::from_iter(row.iter().map(String::from_utf8_lossy)).join(", ");
    Err(format!("the header has no column `{name}`, only `{found:.200}`: see --help"))
}
