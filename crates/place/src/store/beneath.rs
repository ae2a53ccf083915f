//! The rows that a table has beneath its overlay, less those that have been deleted since the overlay began.
//!
//! A table that serves as a queue is scanned from its start again and again, while deleted rows pile up
//! there. So a scan jumps over them.

use std::borrow::Cow;
use std::fmt;
use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use imbl::OrdMap;

use super::base::{Base, Finder};
use super::keys;
use super::stretch::Found;
use super::table::Table;
use crate::ids::Name;

/// Passing over so many rows costs about as much as a new search of the base.
const PASSED_ROWS_MAX: usize = if cfg!(test) { 2 } else { 32 };
/// After each so many searches for one call's deleted rows, one more row between searches is hidden without any.
const SEARCHES_PER_SKIP: usize = if cfg!(test) { 2 } else { 16 };

/// The key before which a range ends, or `None` if it runs to the end of the table.
type End = Option<Name>;

#[derive(Clone)]
pub struct Beneath {
    stored: Arc<Stored>,
    /// Each range runs from a deleted row, as far as the next row that is not at most. None overlap or touch. Rows that
    /// have been written again are in the overlay.
    hidden: OrdMap<Name, End>,
}

enum Stored {
    Flushed(Flushed),
    /// The table as it was when the flush that is under way began.
    Frozen(Arc<Table>),
}

struct Flushed {
    base: Arc<dyn Base>,
    prefix: Vec<u8>,
}

impl Beneath {
    pub fn new(table: &str, base: &Arc<dyn Base>) -> Beneath {
        let flushed = Flushed { base: base.clone(), prefix: keys::rows_of(table) };
        Beneath { stored: Stored::Flushed(flushed).into(), hidden: OrdMap::new() }
    }

    pub fn frozen(table: Arc<Table>) -> Beneath {
        Beneath { stored: Stored::Frozen(table).into(), hidden: OrdMap::new() }
    }

    pub fn rebased(&self, table: &str, base: &Arc<dyn Base>) -> Beneath {
        Beneath { hidden: self.hidden.clone(), ..Beneath::new(table, base) }
    }

    pub fn is_frozen(&self) -> bool {
        matches!(*self.stored, Stored::Frozen(_))
    }

    pub fn hides_nothing(&self) -> bool {
        self.hidden.is_empty()
    }

    fn is_hidden(&self, key: &str) -> bool {
        self.hidden.get_prev(key).is_some_and(|(_, end)| is_before(key.as_bytes(), end))
    }

    pub fn stop_for_damaged_row(&self) -> ! {
        match &*self.stored {
            Stored::Frozen(table) => table.stop_for_damaged_row(),
            Stored::Flushed(flushed) => flushed.base.damaged("a row is not text"),
        }
    }

    pub fn get(&self, key: &str) -> Option<Cow<'_, str>> {
        match &*self.stored {
            _ if self.is_hidden(key) => None,
            Stored::Frozen(table) => table.get(key),
            Stored::Flushed(flushed) => {
                let value = String::from_utf8(flushed.base.get(&flushed.key(key))?);
                Some(value.unwrap_or_else(|_| self.stop_for_damaged_row()).into())
            }
        }
    }

    /// Neighbours share one search, and become one range. A new leader may have very many rows to hide, so if they are
    /// scattered, it searches for fewer and fewer of them.
    pub fn hide_all(&mut self, mut keys: Vec<&str>) {
        keys.retain(|key| !self.is_hidden(key));
        keys.sort_unstable();
        let (mut keys, mut searches) = (keys.into_iter().peekable(), 0);
        while let Some(&first) = keys.peek() {
            let end = self.stored.scan_each("", first, |key, _| {
                let last = std::iter::from_fn(|| keys.next_if(|it| it.as_bytes() <= key)).last();
                match std::str::from_utf8(key).unwrap_or_else(|_| self.stop_for_damaged_row()) {
                    key if Some(key) == last => Continue(()),
                    key => Break(Name::from(key)),
                }
            });
            let Break(end) = end else { return self.hide(first, None) };
            self.hide(first, Some(end));
            searches += 1;
            for key in keys.by_ref().take(searches / SEARCHES_PER_SKIP) {
                self.hide(key, Some(Name::from_iter([key, "\0"])));
            }
        }
    }

    /// Adds a range, which takes in those that it overlaps or touches.
    fn hide(&mut self, first: &str, mut end: End) {
        let reaches = |end: &End, key: &str| end.as_deref().is_none_or(|end| key <= end);
        let earlier = self.hidden.get_prev(first).filter(|(_, end)| reaches(end, first));
        let first = earlier.map_or_else(|| Name::from(first), |(start, _)| start.clone());
        while let Some((start, _)) = self.hidden.get_next(&first).filter(|it| reaches(&end, it.0)) {
            let its_end = self.hidden.remove(&start.clone()).flatten();
            end = end.zip(its_end).map(|(one, other)| one.max(other));
        }
        self.hidden.insert(first, end);
    }

    /// See [`Table::scan_stretches`].
    pub fn scan<Stop>(
        &self,
        prefix: &str,
        from: &str,
        mut visit: impl FnMut(Found<'_>) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        if self.hidden.is_empty() {
            return self.stored.scan(prefix, from, visit);
        }
        let first = self.hidden.get_prev(from).map_or(from, |(start, _)| start);
        let mut ranges = self.hidden.range::<_, str>((Included(first), Unbounded)).peekable();
        let mut next = Some(from);
        while let Some(from) = next.take() {
            let mut passed = 0;
            let flow = self.stored.scan_each(prefix, from, |key, value| {
                while ranges.next_if(|(_, end)| !is_before(key, end)).is_some() {
                    passed = 0;
                }
                match ranges.peek().filter(|(start, _)| start.as_bytes() <= key) {
                    None => return visit(Found::One(key, value)).map_break(Some),
                    Some((_, end)) if passed == PASSED_ROWS_MAX => {
                        next = end.as_deref();
                        return Break(None);
                    }
                    Some(_) => passed += 1,
                }
                Continue(())
            });
            if let Break(Some(stop)) = flow {
                return Break(stop);
            }
        }
        Continue(())
    }
}

impl Stored {
    fn scan_each<Stop>(
        &self,
        prefix: &str,
        from: &str,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        self.scan(prefix, from, |found| found.try_for_each(&mut visit))
    }

    fn scan<Stop>(
        &self,
        prefix: &str,
        from: &str,
        mut visit: impl FnMut(Found<'_>) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        let mut flow = Continue(());
        let mut visit = |found: Found<'_>| {
            flow = visit(found);
            if flow.is_break() { Break(()) } else { Continue(()) }
        };
        match self {
            Stored::Frozen(table) => scan_frozen(table, prefix, from, &mut visit),
            Stored::Flushed(it) => {
                it.base.scan_stretches(&it.key(prefix), &it.key(from), it.prefix.len(), &mut visit)
            }
        }
        flow
    }
}

/// It is not generic, because the compiler cannot know that a frozen table has none beneath it.
fn scan_frozen(table: &Table, prefix: &str, from: &str, visit: &mut Finder<'_>) {
    let _ = table.scan_stretches(prefix, from, visit);
}

impl Flushed {
    fn key(&self, key: &str) -> Vec<u8> {
        [&self.prefix, key.as_bytes()].concat()
    }
}

fn is_before(key: &[u8], end: &End) -> bool {
    end.as_deref().is_none_or(|end| key < end.as_bytes())
}

impl fmt::Debug for Beneath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hidden.fmt(formatter)
    }
}
