//! Reading a CSV file that has a header. The header is the first row that has the most of the columns which the caller knows,
//! and it shows which separator the file has. Anything above it is a title.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::HashSet;
use std::io::{self, BufReader, Read};

use super::formulas::{Apostrophes, has_two_readings, unguard};
use super::hidden::check_title_is_no_table;
use super::records::{Record, Records};
use super::{SEPARATORS, is_named};
use crate::decoding::decoded;

/// The header must be within this much of the start.
const HEAD_BYTES: u64 = 256 << 10;

/// What the user has said about a file that can be read in two ways. Without that, such a file is refused.
#[derive(Clone, Copy)]
pub struct Reading {
    /// Whatever is above it is a title.
    pub header_line: Option<u64>,
    pub apostrophes: Option<Apostrophes>,
}

pub struct Sheet {
    pub(super) records: Records<BufReader<Box<dyn Read + Send>>>,
    /// The rows above the header, each with its line, unless they are known to be a title.
    pub(super) title: Vec<(u64, Vec<String>)>,
    pub(super) header_line: u64,
    header: Vec<String>,
    pub(super) row: Record,
    /// The row's text, once each cell is known to be UTF-8.
    text: String,
    apostrophes: Option<Apostrophes>,
}

impl Sheet {
    pub fn open(
        file: impl Read + Send + 'static,
        needed: &[&str],
        optional: &[&str],
        reading @ Reading { header_line, apostrophes }: Reading,
    ) -> Result<Sheet, String> {
        let (mut file, mut head) = (decoded(file), Vec::new());
        file.by_ref().take(HEAD_BYTES).read_to_end(&mut head).map_err(|it| it.to_string())?;
        let (separator, line) = find_header(&head, needed, optional, reading)?;
        let lines = String::from_utf8_lossy(&head).replace("\r\n", "\n");
        let title =
            Vec::from_iter(lines.split(['\r', '\n']).take(line as usize - 1).map(str::to_owned));
        if header_line.is_none() {
            check_title_is_no_table(&title, &[needed, optional].concat())?;
        }
        let file =
            BufReader::with_capacity(1 << 16, Box::new(io::Cursor::new(head).chain(file)) as _);
        let (title, header, row, text) = Default::default();
        let mut sheet = Sheet {
            records: Records::new(file, separator),
            title,
            header_line: line,
            header,
            row,
            text,
            apostrophes,
        };
        while sheet.row.line < line {
            // A title need not be well-formed, and the header is known to be.
            let text = |cell| String::from_utf8_lossy(cell).into_owned();
            let cells = match sheet.records.read(&mut sheet.row) {
                Ok(_) => sheet.row.texts().map(text).collect(),
                Err(_) => sheet.row.raw.split(|byte| *byte == separator).map(text).collect(),
            };
            let is_in_doubt = header_line.is_none() && sheet.row.line < line;
            sheet.title.extend(is_in_doubt.then_some((sheet.row.line, cells)));
        }
        sheet.decode()?;
        sheet.header =
            Vec::from_iter(sheet.row.cells.iter().zip(sheet.cells()).map(|(cell, name)| {
                if cell.is_quoted { name.into_owned() } else { name.trim().to_owned() }
            }));
        // If all the header's separators have spaces around them, those in other rows are not data either.
        let separators = sheet.header.iter().rposition(|name| !name.is_empty()).unwrap_or(0);
        sheet.records.is_padded = separators > 0
            && sheet.row.cells[..separators].iter().all(|it| it.has_padded_separator);
        let mut seen = HashSet::new();
        if let Some(name) = sheet.header.iter().find(|it| !it.is_empty() && !seen.insert(*it)) {
            return Err(format!("line {line}: two columns are named `{name}`"));
        }
        Ok(sheet)
    }

    pub fn header(&self) -> &[String] {
        &self.header
    }

    /// The line on which the current row, or at first the header, begins.
    pub fn line(&self) -> u64 {
        self.row.line
    }

    /// The column of this name, or else one whose name differs only in its letters' case.
    pub fn column(&self, name: &str) -> Option<usize> {
        let exact = self.header.iter().position(|each| each == name);
        exact.or_else(|| self.header.iter().position(|each| is_named(each, name)))
    }

    /// Moves to the next row that is neither empty nor the header again, and returns its line.
    pub fn next_row(&mut self) -> Result<Option<u64>, String> {
        while self.records.read(&mut self.row)? {
            self.decode()?;
            let cells = || self.row.cells.iter().map(|it| self.text[it.extent.clone()].trim());
            if cells().all(str::is_empty) || cells().eq(self.header.iter().map(|it| it.trim())) {
                continue;
            }
            let (line, is_unnamed) =
                (self.row.line, |at: usize| self.header.get(at).is_none_or(String::is_empty));
            return match cells().enumerate().find(|(at, it)| is_unnamed(*at) && !it.is_empty()) {
                Some((at, text)) => Err(format!(
                    "line {line}: column {} has `{text:.80}`, but no name in the header",
                    at + 1
                )),
                None => Ok(Some(line)),
            };
        }
        Ok(None)
    }

    /// Returns `None` if the row ends before this column.
    pub fn cell(&self, column: usize) -> Option<Cow<'_, str>> {
        let text = &self.text[self.row.cells.get(column)?.extent.clone()];
        Some(unguard(text, self.apostrophes.unwrap_or(Apostrophes::Keep)))
    }

    fn cells(&self) -> impl Iterator<Item = Cow<'_, str>> {
        (0..).map_while(|column| self.cell(column))
    }

    fn decode(&mut self) -> Result<(), String> {
        let Record { line, text, cells, .. } = &self.row;
        let is_whole = |text: &&str| cells.iter().all(|it| text.is_char_boundary(it.extent.end));
        let text = str::from_utf8(text).ok().filter(is_whole);
        let text = text.ok_or_else(|| format!("line {line}: it is not UTF-8, or has a broken character: save the file as \"CSV UTF-8\""))?;
        let mut texts = cells.iter().map(|it| &text[it.extent.clone()]).enumerate();
        if self.apostrophes.is_none()
            && let Some((at, cell)) = texts.find(|(_, it)| has_two_readings(it))
        {
            return Err(format!(
                "line {line}: column {} has `{cell:.80}`, whose apostrophe may be text, or only a guard against formulas: give `--apostrophes keep`, or for a dump that a version before 0.4 or a spreadsheet has saved, `--apostrophes remove`",
                at + 1
            ));
        }
        text.clone_into(&mut self.text);
        Ok(())
    }
}

/// Returns the separator, and the header's line.
fn find_header(
    head: &[u8],
    needed: &[&str],
    optional: &[&str],
    reading: Reading,
) -> Result<(u8, u64), String> {
    let (given_line, apostrophes) =
        (reading.header_line, reading.apostrophes.unwrap_or(Apostrophes::Keep));
    let (mut candidates, mut first_fault) = (Vec::new(), None);
    for separator in SEPARATORS {
        let (mut records, mut row) = (Records::new(head, separator), Record::default());
        loop {
            match records.read(&mut row) {
                Ok(false) => break,
                _ if given_line.is_some_and(|it| it != row.line) => {}
                Ok(true) => {
                    let name =
                        |cell| unguard(&String::from_utf8_lossy(cell), apostrophes).into_owned();
                    candidates.push((separator, row.line, Vec::from_iter(row.texts().map(name))));
                }
                // With the wrong separator, it is nearly always the first cell that fails.
                Err(fault) if !row.cells.is_empty() || row.raw.len() == head.len() => {
                    first_fault.get_or_insert(fault);
                }
                Err(_) => {}
            }
        }
    }
    let lacks = |cells: &[String], name: &str| !cells.iter().any(|cell| is_named(cell, name));
    let count =
        |cells: &[String], names: &[&str]| names.iter().filter(|it| lacks(cells, it)).count();
    let best = candidates.into_iter().min_by_key(|(_, line, cells)| match count(cells, needed) {
        0 => (0, count(cells, optional), Reverse(0), *line),
        missing => (missing, 0, Reverse(cells.len()), *line),
    });
    let Some((separator, line, cells)) = best else {
        let place = given_line.map(|it| format!(" on line {it}")).unwrap_or_default();
        return Err(first_fault.unwrap_or_else(|| format!("it has no header{place}")));
    };
    let Some(name) = needed.iter().find(|name| lacks(&cells, name)) else {
        return Ok((separator, line));
    };
    let found = cells.join(", ");
    Err(first_fault.unwrap_or_else(|| {
        format!("the header has no column `{name}`, only `{found:.200}`: see --help")
    }))
}
