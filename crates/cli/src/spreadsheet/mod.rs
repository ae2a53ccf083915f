//! CSV, as spreadsheets save and open it.

mod formulas;
mod number;
mod read;
mod records;
pub mod rows;
mod write;

pub use read::{Sheet, bare};
pub use write::print_records;

/// Those that a file may have.
const SEPARATORS: [u8; 4] = *b",;\t|";
