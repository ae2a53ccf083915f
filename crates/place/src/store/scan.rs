//! Gathers the rows that a scan returns.
//!
//! Their size is not known beforehand, so they are gathered in a buffer that the thread keeps. They are then checked to be
//! text all at once, which takes a fraction of the time for each key and value by itself.

use std::cell::Cell;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use waypoint_machine::Rows;

use super::table::Table;

/// A larger buffer becomes the result, so that no thread keeps much memory and no large scan is copied.
const KEPT_BYTES_MAX: usize = 256 << 10;
const EXPECTED_ROWS: usize = 256;

thread_local! {
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Stops before any row but the first that would take it beyond `page_bytes`. Gives `None` as soon as there is more than `bytes_max`.
pub fn scan(
    table: &Table,
    prefix: &str,
    after: Option<&str>,
    limit: usize,
    page_bytes: usize,
    bytes_max: usize,
) -> Option<Arc<Rows>> {
    let (mut bytes, mut ends) = (BUFFER.take(), Vec::with_capacity(limit.min(EXPECTED_ROWS)));
    let fits = table.scan_bytes(prefix, after.unwrap_or(prefix), |key, value| {
        if limit > 0 && (!ends.is_empty() || Some(key) != after.map(str::as_bytes)) {
            let size_bytes = Rows::size_bytes_of(bytes.len(), ends.len()) + key.len() + value.len();
            if size_bytes > page_bytes && !ends.is_empty() {
                return Break(true);
            }
            if size_bytes > bytes_max {
                return Break(false);
            }
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
            ends.push([(bytes.len() - value.len()) as u32, bytes.len() as u32]);
        }
        if ends.len() == limit { Break(true) } else { Continue(()) }
    });
    if fits == Break(false) {
        return None;
    }
    let text = if bytes.capacity() > KEPT_BYTES_MAX {
        String::from_utf8(bytes).ok()
    } else {
        let text = simdutf8::basic::from_utf8(&bytes).ok().map(str::to_owned);
        bytes.clear();
        BUFFER.set(bytes);
        text
    };
    let rows = text.and_then(|text| Rows::from_parts(text, ends));
    Some(rows.unwrap_or_else(|| table.stop_for_damaged_row()).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::base::{Base, MemoryBase};
    use crate::store::beneath::Beneath;
    use crate::store::keys;

    #[test]
    #[should_panic(expected = "the base is damaged")]
    fn a_character_that_is_split_between_a_key_and_its_value_is_damage() {
        let (mut base, character) = (MemoryBase::default(), "é".as_bytes());
        base.set(&[&keys::rows_of("t"), &character[..1]].concat(), Some(&character[1..]));
        let table = Table::above(Beneath::new("t", &(Arc::new(base) as Arc<dyn Base>)));
        scan(&table, "", None, 10, 1000, 1000);
    }
}
