//! Rows that a well-formed file hides from a reader of CSV, although a person sees them.
//!
//! Two stray quotes, such as ditto marks, make one cell of the rows between them. Rows above the header pass for a title. Either
//! way the file has two readings, so it is refused, with a way to say which is meant. The second reading takes each line for a
//! row, and quotes for ordinary characters.

use super::records::Record;
use super::{SEPARATORS, Sheet, is_named};

const LINE_ENDS: [char; 2] = ['\r', '\n'];
/// So many separators are allowed for in the quoted cells before a row's place.
const QUOTED_SEPARATORS_MAX: usize = 64;

impl Sheet {
    /// Refuses the current row, or at first the header, if one of its later lines would be a row by itself, unless all its cells
    /// are in quotes. Such a line has a place in this column. Except between ditto marks, it also has enough cells, which must `fit`.
    pub fn check_hides_no_row(
        &self,
        column: usize,
        is_place: impl Fn(&str) -> bool,
        fit: impl Fn(&[&str]) -> bool,
    ) -> Result<(), String> {
        let Record { raw, cells, .. } = &self.row;
        if !(1..cells.len()).contains(&cells.iter().filter(|it| it.is_quoted).count()) {
            return Ok(());
        }
        let raw = String::from_utf8_lossy(raw);
        let lines = Vec::from_iter(raw.split(LINE_ENDS).filter(|it| !it.is_empty()));
        let [first, middle @ .., last] = &lines[..] else {
            let marks = lines.iter().flat_map(|it| self.split(it)).filter(|it| *it == "\"").count();
            return match marks > 1
                && cells.len() < self.header().iter().filter(|it| !it.is_empty()).count()
            {
                true => {
                    Err("two ditto marks make one cell of several: write out what they stand for"
                        .to_owned())
                }
                false => Ok(()),
            };
        };
        let has_ditto =
            |line| self.split(line).enumerate().any(|(at, it)| at != column && it.trim() == "\"");
        let has_dittos = has_ditto(first) && has_ditto(last);
        let width = self.header().len().min(cells.len());
        let is_row = |cells: &[&str]| {
            cells.get(column).is_some_and(|it| is_place(bare(it)))
                && (has_dittos || (cells.len() >= width && fit(cells)))
        };
        // The place on the last line may be this row's own. It is another's only if the first line is a row too.
        let first = Vec::from_iter(self.split(first));
        let owns_last = (0..column).filter_map(|at| self.cell(at)).any(|it| it.contains(LINE_ENDS))
            && !(0..first.len().min(QUOTED_SEPARATORS_MAX)).any(|at| is_row(&first[at..]));
        let mut later = middle.iter().chain((!owns_last).then_some(last));
        match later.find(|line| is_row(&Vec::from_iter(self.split(line)))) {
            Some(line) => Err(format!(
                "a quote here hides the row `{line:.80}`: remove it, or if that is all one cell, put each cell of this row in quotes"
            )),
            None => Ok(()),
        }
    }

    /// Refuses a title that would be a row, as after a file has been sorted, unless an empty line parts it from the header.
    pub fn check_title_is_no_row(&self, is_row: impl Fn(&[&str]) -> bool) -> Result<(), String> {
        let lines = self.title.iter().map(|line| Vec::from_iter(self.split(line))).enumerate();
        let mut near = lines.rev().take_while(|(_, it)| it.iter().any(|it| !bare(it).is_empty()));
        match near.find(|(_, cells)| is_row(cells)) {
            Some((at, _)) => Err(format!(
                "line {}: this row is above the header, which is on line {}: move it down, or if it is a title, put an empty line below it",
                at + 1,
                self.title.len() + 1
            )),
            None => Ok(()),
        }
    }

    /// The cells that a line would have if its quotes were ordinary characters.
    fn split<'a>(&self, line: &'a str) -> impl Iterator<Item = &'a str> + use<'a> {
        let is_padded = self.records.is_padded;
        line.split(char::from(self.records.separator))
            .map(move |it| if is_padded { it.trim() } else { it })
    }
}

/// Refuses a title that is really a table, whose header has a fault in its quotes or fewer of the `known` columns.
pub(super) fn check_title_is_no_table(title: &[String], known: &[&str]) -> Result<(), String> {
    let is_header = |line: &str| {
        let named = known.iter().filter(|name| cells_of(line).any(|it| is_named(it, name))).count();
        let is_faulty =
            line.matches('"').count() % 2 == 1 || cells_of(line).any(|it| it.contains('"'));
        named >= if is_faulty { 1 } else { 2 }
    };
    let last = title.iter().rposition(|line| cells_of(line).any(|it| !it.is_empty()));
    match title[..last.unwrap_or(0)].iter().position(|line| is_header(line)) {
        Some(at) => Err(format!(
            "line {}: this header has a stray quote, or lacks a column of the one on line {}, so its rows would be skipped: make the two the same",
            at + 1,
            title.len() + 1
        )),
        None => Ok(()),
    }
}

fn cells_of(line: &str) -> impl Iterator<Item = &str> {
    line.split(SEPARATORS.map(char::from)).map(bare)
}

/// A cell of the second reading, without its spaces and quotes.
pub fn bare(cell: &str) -> &str {
    cell.trim().trim_matches('"')
}
