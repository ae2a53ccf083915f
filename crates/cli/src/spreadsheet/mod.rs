//! CSV, as spreadsheets save and open it.

mod formulas;
mod hidden;
mod number;
mod read;
mod records;
mod repeats;
pub mod rows;
mod seen;
mod write;

pub use formulas::{Apostrophes, Guard};
pub use hidden::{Doubts, bare};
pub use read::{Reading, Sheet};
pub use repeats::WithoutRepeats;
pub use write::print_records;

/// Those that a file may have.
const SEPARATORS: [u8; 4] = *b",;\t|";

fn is_named(cell: &str, name: &str) -> bool {
    cell.trim().to_lowercase() == name.trim().to_lowercase()
}
