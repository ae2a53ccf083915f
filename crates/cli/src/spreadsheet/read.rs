//! Reading a CSV file that has a header. The header is the first row that has the most of the columns which the caller knows,
//! and it shows which separator the file has. Anything above it is a title.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::HashSet;
use std::io::{self, BufReader, Read};

use super::SEPARATORS;
use super::formulas::unguard;
use super::records::{Record, Records};
use crate::decoding::decoded;

/// The header must be within this much of the start.
const HEAD_BYTES: u64 = 256 << 10;
const LINE_ENDS: [char; 2] = ['\r', '\n'];
const QUOTED_SEPARATORS_MAX: usize = 64;

pub struct Sheet {
    records: Records<BufReader<Box<dyn Read + Send>>>,
    header: Vec<String>,
    row: Record,
    /// The row's text, once each cell is known to be UTF-8.
    text: String,
}

impl Sheet {
    pub fn open(
        file: impl Read + Send + 'static,
        needed: &[&str],
        optional: &[&str],
    ) -> Result<Sheet, String> {
        let (mut file, mut head) = (decoded(file), Vec::new());
        file.by_ref().take(HEAD_BYTES).read_to_end(&mut head).map_err(|it| it.to_string())?;
        let (separator, line) = find_header(&head, needed, optional)?;
        let file =
            BufReader::with_capacity(1 << 16, Box::new(io::Cursor::new(head).chain(file)) as _);
        let (header, row, text) = Default::default();
        let mut sheet = Sheet { records: Records::new(file, separator), header, row, text };
        while sheet.row.line < line {
            // A title need not be well-formed, and the header is known to be.
            if let Err(fault) = sheet.records.read(&mut sheet.row) {
                let raw = String::from_utf8_lossy(&sheet.row.raw).replace('"', "");
                let line = raw.lines().next().unwrap_or_default();
                // But the rows below a faulty header would be lost.
                if needed.iter().all(|name| sheet.split(line).any(|it| is_named(it, name))) {
                    return Err(fault);
                }
            }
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

    /// Two stray quotes, such as ditto marks, make well-formed CSV that hides the rows between them. So this refuses a row if
    /// one of its later lines would be a row by itself, unless all its cells are in quotes. `is_row` judges the cells of a line,
    /// of which the one in this column must name a place.
    pub fn check_hides_no_row(
        &self,
        column: usize,
        is_row: impl Fn(&[&str]) -> bool,
    ) -> Result<(), String> {
        let quoted = self.row.cells.iter().filter(|it| it.is_quoted).count();
        if !(1..self.row.cells.len()).contains(&quoted) {
            return Ok(());
        }
        let raw = String::from_utf8_lossy(&self.row.raw);
        let lines = Vec::from_iter(raw.split(LINE_ENDS).filter(|it| !it.is_empty()));
        let [first, middle @ .., last] = &lines[..] else { return Ok(()) };
        let has_ditto = |line| self.split(line).any(|it| it.trim() == "\"");
        let width = match has_ditto(first) && has_ditto(last) {
            true => column + 1,
            false => self.header.len().min(self.row.cells.len()).max(column + 1),
        };
        let is_row_after = |line, skipped| {
            let cells = Vec::from_iter(self.split(line).skip(skipped));
            cells.len() >= width && is_row(&cells)
        };
        // The place on the last line may be this row's own. It is another's only if the first line is a row too, which may
        // begin with quoted separators.
        let owns_last = self.cells().take(column).any(|it| it.contains(LINE_ENDS))
            && !(0..self.split(first).count().min(QUOTED_SEPARATORS_MAX))
                .any(|it| is_row_after(first, it));
        let mut later = middle.iter().chain((!owns_last).then_some(last));
        if let Some(line) = later.find(|line| is_row_after(line, 0)) {
            return Err(format!(
                "a quote here hides the row `{line:.80}`: remove it, or if that is all one cell, put each cell of this row in quotes"
            ));
        }
        Ok(())
    }

    /// The cells that a line would have if its quotes were ordinary characters.
    fn split<'a>(&self, line: &'a str) -> impl Iterator<Item = &'a str> + use<'a> {
        let is_padded = self.records.is_padded;
        line.split(char::from(self.records.separator))
            .map(move |it| if is_padded { it.trim() } else { it })
    }

    /// Returns `None` if the row ends before this column.
    pub fn cell(&self, column: usize) -> Option<Cow<'_, str>> {
        Some(unguard(&self.text[self.row.cells.get(column)?.extent.clone()]))
    }

    fn cells(&self) -> impl Iterator<Item = Cow<'_, str>> {
        (0..).map_while(|column| self.cell(column))
    }

    fn decode(&mut self) -> Result<(), String> {
        let Record { line, text, cells, .. } = &self.row;
        let is_whole = |text: &&str| cells.iter().all(|it| text.is_char_boundary(it.extent.end));
        let text = str::from_utf8(text).ok().filter(is_whole);
        let text = text.ok_or_else(|| format!("line {line}: it is not UTF-8, or has a broken character: save the file as \"CSV UTF-8\""))?;
        text.clone_into(&mut self.text);
        Ok(())
    }
}

/// A cell of [`Sheet::check_hides_no_row`], without its spaces and quotes.
pub fn bare(cell: &str) -> &str {
    cell.trim().trim_matches('"')
}

fn is_named(cell: &str, name: &str) -> bool {
    cell.trim().to_lowercase() == name.trim().to_lowercase()
}

/// Returns the separator, and the header's line.
fn find_header(head: &[u8], needed: &[&str], optional: &[&str]) -> Result<(u8, u64), String> {
    let (mut candidates, mut first_fault) = (Vec::new(), None);
    for separator in SEPARATORS {
        let (mut records, mut row) = (Records::new(head, separator), Record::default());
        loop {
            match records.read(&mut row) {
                Ok(false) => break,
                Ok(true) => {
                    let name = |cell| unguard(&String::from_utf8_lossy(cell)).into_owned();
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
        return Err(first_fault.unwrap_or_else(|| "it has no header".to_owned()));
    };
    let Some(name) = needed.iter().find(|name| lacks(&cells, name)) else {
        return Ok((separator, line));
    };
    let found = cells.join(", ");
    Err(first_fault.unwrap_or_else(|| {
        format!("the header has no column `{name}`, only `{found:.200}`: see --help")
    }))
}
