//! Rows that a well-formed file hides from a reader of CSV, although a person sees them.
//!
//! Two stray quotes, such as ditto marks, make one cell of the rows between them. Rows above the header pass for a title. Either
//! way the file has two readings, so it is refused, with a way to say which is meant. The second reading takes each line for a
//! row, and the quotes around several lines for ordinary characters.

use super::records::is_line_end;
use super::{SEPARATORS, Sheet, is_named};

const LINE_ENDS: [char; 2] = ['\r', '\n'];

/// A row of the second reading.
#[derive(Default)]
struct Line {
    cells: Vec<String>,
    /// Where it has the cell that the first reading takes for the place.
    own_place: Option<usize>,
    /// The cells that are parts of a quoted one, other than its first.
    later_parts: Vec<usize>,
}

/// What speaks against a line being a row. It matters where nearly any text can name a place.
#[derive(Clone, Copy)]
pub struct Doubts {
    /// One of its quoted separators has a space and a word after it, as in an address.
    pub is_prose: bool,
    /// The first and the last line differ in width, or some line is wider than the header.
    pub is_ragged: bool,
}

impl Sheet {
    /// Refuses the current row, or at first the header, if it hides another, unless all its cells are in quotes. A line is a row
    /// if it has a place in this column. Except between ditto marks, it also needs enough cells, which must `fit`.
    pub fn check_hides_no_row(
        &self,
        column: usize,
        is_place: impl Fn(&str) -> bool,
        fit: impl Fn(&[&str], Doubts) -> bool,
    ) -> Result<(), String> {
        let cells = &self.row.cells;
        if !(1..cells.len()).contains(&cells.iter().filter(|it| it.is_quoted).count()) {
            return Ok(());
        }
        if cells.len() >= self.width() && !self.row.text.iter().any(is_line_end) {
            return Ok(());
        }
        // A quoted separator may be data, or two ditto marks side by side.
        [false, true].into_iter().try_for_each(|splits_marks| {
            self.check_lines(&self.second_reading(column, splits_marks), column, &is_place, &fit)
        })
    }

    /// The number of columns, up to the last that has a name.
    fn width(&self) -> usize {
        self.header().iter().rposition(|it| !it.is_empty()).map_or(0, |at| at + 1)
    }

    fn check_lines(
        &self,
        lines: &[Line],
        column: usize,
        is_place: impl Fn(&str) -> bool,
        fit: impl Fn(&[&str], Doubts) -> bool,
    ) -> Result<(), String> {
        let marks = lines.iter().flat_map(|line| line.cells.iter().enumerate());
        let has_dittos = marks.filter(|(at, it)| *at != column && it.trim() == "\"").count() > 1;
        if has_dittos && lines.len() == 1 {
            return Err("two ditto marks make one cell of several: write out what they stand for"
                .to_owned());
        }
        let is_ragged = lines[0].cells.len() != lines[lines.len() - 1].cells.len()
            || lines.iter().any(|line| line.cells.len() > self.header().len());
        let is_row = |Line { cells: texts, later_parts, .. }: &Line| {
            let texts = Vec::from_iter(texts.iter().map(String::as_str));
            let is_prose = !self.records.is_padded
                && later_parts
                    .iter()
                    .any(|at| texts[*at].starts_with(' ') && !bare(texts[*at]).is_empty());
            let fits = || {
                texts.len() >= self.width().min(self.row.cells.len())
                    && fit(&texts, Doubts { is_prose, is_ragged })
            };
            texts.get(column).is_some_and(|it| is_place(it.trim())) && (has_dittos || fits())
        };
        // The row's own place may be on any line, and then shows another row only if the first line is one too.
        let begins_with_a_row = is_row(&lines[0]);
        let is_other = |line: &Line| line.own_place != Some(column) || begins_with_a_row;
        match lines[1..].iter().find(|line| is_row(line) && is_other(line)) {
            Some(line) => Err(format!(
                "a quote here hides the row `{:.80}`: remove it, or if that is all one cell, put each cell of this row in quotes",
                line.cells.join(&char::from(self.records.separator).to_string())
            )),
            None => Ok(()),
        }
    }

    fn second_reading(&self, place_column: usize, splits_marks: bool) -> Vec<Line> {
        let (mut lines, mut line) = (Vec::new(), Line::default());
        let separator = char::from(self.records.separator);
        for (column, text) in (0..).map_while(|at| self.cell(at)).enumerate() {
            if column == place_column {
                line.own_place = Some(line.cells.len());
            }
            let has_marks_only =
                text.starts_with(separator) && text.trim_end_matches(' ').ends_with(separator);
            if !(splits_marks && has_marks_only || text.contains(LINE_ENDS)) {
                line.cells.push(text.into_owned());
                continue;
            }
            let text = format!("\"{text}\"");
            for (number, part) in text.split(LINE_ENDS).filter(|it| !it.is_empty()).enumerate() {
                if number > 0 {
                    lines.push(std::mem::take(&mut line));
                }
                let first = line.cells.len();
                line.cells.extend(part.split(separator).map(str::to_owned));
                line.later_parts.extend(first + 1..line.cells.len());
            }
        }
        lines.push(line);
        lines
    }

    /// Refuses a title that would be a row, as after a file has been sorted, unless an empty line parts it from the header.
    pub fn check_title_is_no_row(&self, is_row: impl Fn(&[&str]) -> bool) -> Result<(), String> {
        let near =
            self.title.iter().rev().take_while(|(_, it)| it.iter().any(|it| !bare(it).is_empty()));
        // Excel takes the separator from a first line such as `sep=;`.
        let mut near = near.filter(|(line, cells)| {
            !(*line == 1
                && matches!(
                    cells.concat().as_bytes(),
                    [b's', b'e', b'p', b'='] | [b's', b'e', b'p', b'=', _]
                ))
        });
        match near.find(|(_, cells)| is_row(&Vec::from_iter(cells.iter().map(String::as_str)))) {
            Some((line, _)) => Err(format!(
                "line {line}: this row is above the header, which is on line {header}: move it down, or if it is a title, give `--header-line {header}`, or put an empty line below it",
                header = self.header_line
            )),
            None => Ok(()),
        }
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
            "line {}: this header has a stray quote, or lacks a column of the one on line {header}, so its rows would be skipped: make the two the same, or to skip them, give `--header-line {header}`",
            at + 1,
            header = title.len() + 1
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
