//! Gathers the rows that a scan returns.
//!
//! Their size is not known beforehand, so they are gathered in a buffer that the thread keeps. They are then checked to be
//! text all at once, which takes a fraction of the time for each key and value by itself.

use std::cell::Cell;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use waypoint_machine::Rows;

use super::stretch::{Found, Stretch};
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
    let ends = Vec::with_capacity(limit.min(EXPECTED_ROWS));
    let mut rows = Stretch { bytes: BUFFER.take(), ends };
    let size_with = |rows: &Stretch, count: usize, bytes: usize| {
        Rows::size_bytes_of(rows.size_bytes() + bytes, rows.len() + count - 1)
    };
    let fits = table.scan_stretches(prefix, after.unwrap_or(prefix), |found| match found {
        Found::Many(stretch, entries)
            if (after.is_none() || !rows.is_empty())
                && (1..limit - rows.len()).contains(&entries.len())
                && size_with(&rows, entries.len(), stretch.size_bytes_of(&entries))
                    <= page_bytes.min(bytes_max) =>
        {
            rows.push_all(stretch, entries);
            Continue(())
        }
        found => found.try_for_each(|key, value| {
            if limit > 0 && (!rows.is_empty() || Some(key) != after.map(str::as_bytes)) {
                let size_bytes = size_with(&rows, 1, key.len() + value.len());
                if size_bytes > page_bytes && !rows.is_empty() {
                    return Break(true);
                }
                if size_bytes > bytes_max {
                    return Break(false);
                }
                rows.push(key, value);
            }
            if rows.len() == limit { Break(true) } else { Continue(()) }
        }),
    });
    if fits == Break(false) {
        return None;
    }
    let Stretch { mut bytes, ends } = rows;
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
    fn a_scan_of_stretches_beneath_two_overlays_stops_where_one_of_single_rows_does() {
        let mut random = fastrand::Rng::with_seed(1);
        let key = |random: &mut fastrand::Rng| format!("{:02}", random.u8(..40));
        for _ in 0..3000 {
            let (mut base, mut whole) = (MemoryBase::default(), Table::default());
            for _ in 0..random.usize(..60) {
                let (key, value) = (key(&mut random), "0".repeat(random.usize(1..9)));
                base.set(&[&keys::rows_of("t"), key.as_bytes()].concat(), Some(value.as_bytes()));
                whole.set_all([(&*key, Some(&*value))].into_iter());
            }
            let mut table = Table::above(Beneath::new("t", &(Arc::new(base) as Arc<dyn Base>)));
            for value in ["1", "22"] {
                table = Arc::new(table.clone()).frozen(&mut 0).unwrap_or(table);
                for _ in 0..random.usize(..8) {
                    let (key, value) = (key(&mut random), (random.u8(..20) > 0).then_some(value));
                    table.set_all([(&*key, value)].into_iter());
                    whole.set_all([(&*key, value)].into_iter());
                }
            }
            let (prefix, after) = (&key(&mut random)[..random.usize(..2)], key(&mut random));
            let after = random.bool().then_some(&*after);
            let [limit, page_bytes, bytes_max] = [30, 400, 400]
                .map(|most| if random.bool() { random.usize(..most) } else { usize::MAX });
            let rows = |table| scan(table, prefix, after, limit, page_bytes, bytes_max);
            assert_eq!(rows(&table), rows(&whole));
        }
    }

    #[test]
    #[should_panic(expected = "the base is damaged")]
    fn a_character_that_is_split_between_a_key_and_its_value_is_damage() {
        let (mut base, character) = (MemoryBase::default(), "é".as_bytes());
        base.set(&[&keys::rows_of("t"), &character[..1]].concat(), Some(&character[1..]));
        let table = Table::above(Beneath::new("t", &(Arc::new(base) as Arc<dyn Base>)));
        scan(&table, "", None, 10, 1000, 1000);
    }
}
