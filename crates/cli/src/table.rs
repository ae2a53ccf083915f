//! Columns of text, for people.

use crate::output::one_line;

/// The first `text_columns` are aligned to the left, and the rest, being numbers, to the right.
/// A column with nothing in it is left out.
pub fn table<const COLUMNS: usize>(
    headings: [&str; COLUMNS],
    text_columns: usize,
    rows: impl ExactSizeIterator<Item = [String; COLUMNS]>,
    rows_max: usize,
) -> String {
    let left_out = rows.len().saturating_sub(rows_max);
    let rows = rows.take(rows_max).map(|row| row.map(|cell| one_line(&cell)));
    let rows: Vec<_> = [headings.map(str::to_owned)].into_iter().chain(rows).collect();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let is_used = |column: usize| rows.iter().skip(1).any(|row| !row[column].is_empty());
    let used: [bool; COLUMNS] = std::array::from_fn(is_used);
    let mut text = String::new();
    for row in &rows {
        let cells = row.iter().zip(widths).enumerate().filter(|(column, _)| used[*column]);
        let cells = cells.map(|(column, (cell, width))| {
            if column < text_columns {
                format!("{cell:<width$}")
            } else {
                format!("{cell:>width$}")
            }
        });
        text += cells.collect::<Vec<_>>().join("  ").trim_end();
        text.push('\n');
    }
    if left_out > 0 {
        text += &format!("… and {left_out} more (--all lists them)\n");
    }
    text
}
