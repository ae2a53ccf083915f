//! CSV, as spreadsheets save and open it.

mod number;
mod read;
pub mod rows;
mod write;

pub use read::Sheet;
pub use write::print_records;
