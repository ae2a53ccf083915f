//! CSV, as spreadsheets save and open it.

mod write;

pub use write::print_records;
