//! The rows that a table has in the base, less those that were deleted since the last flush.
//!
//! A table that serves as a queue is scanned from its start again and again, while deleted rows pile up
//! there. So a scan jumps over them.

use std::fmt;
use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use imbl::OrdMap;

use super::base::Base;
use super::keys;
use super::rows::Rows;
use crate::ids::Name;

/// Passing over so many rows costs about as much as a new search of the base.
const PASSED_ROWS_MAX: usize = if cfg!(test) { 2 } else { 32 };
const NOT_TEXT: &str = "a row is not text";

/// The key before which a range ends, or `None` if it runs to the end of the table.
type End = Option<Name>;

#[derive(Clone)]
pub struct Beneath {
    stored: Arc<Stored>,
    /// The keys of the base's rows that have been deleted. Some may have been written again since.
    pub deleted: Rows,
    /// The same as ranges, each from a deleted row up to the next row that is not.
    hidden: OrdMap<Name, End>,
}

struct Stored {
    base: Arc<dyn Base>,
    prefix: Vec<u8>,
}

impl Beneath {
    pub fn new(table: &str, base: &Arc<dyn Base>) -> Beneath {
        let stored = Stored { base: base.clone(), prefix: keys::rows_of(table) };
        Beneath { stored: Arc::new(stored), deleted: Rows::default(), hidden: OrdMap::new() }
    }

    pub fn get(&self, key: &str) -> Option<String> {
        if self.deleted.get(key).is_some() {
            return None;
        }
        let value = self.stored.base.get(&self.stored.key(key))?;
        Some(String::from_utf8(value).unwrap_or_else(|_| self.stored.base.damaged(NOT_TEXT)))
    }

    /// The row must be there.
    pub fn delete(&mut self, key: Name) {
        let find_next =
            |next: &str, _: &str| if next > &*key { Break(next.into()) } else { Continue(()) };
        let next: End = self.stored.scan(&key, find_next).break_value();
        let end = next.as_ref().and_then(|next| self.hidden.remove(next)).unwrap_or(next);
        let earlier = self.hidden.get_prev(&key).filter(|(_, end)| end.as_ref() == Some(&key));
        self.hidden.insert(earlier.map_or(&key, |(start, _)| start).clone(), end);
        self.deleted.set(key, Some(Name::default()));
    }

    /// Visits the rows in order, from this key on.
    pub fn scan<Stop>(
        &self,
        from: &str,
        mut visit: impl FnMut(&str, &str) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        if self.hidden.is_empty() {
            return self.stored.scan(from, visit);
        }
        let first = self.hidden.get_prev(from).map_or(from, |(start, _)| start);
        let mut ranges = self.hidden.range::<_, str>((Included(first), Unbounded)).peekable();
        let mut next = Some(from);
        while let Some(from) = next.take() {
            let mut passed = 0;
            let flow = self.stored.scan(from, |key, value| {
                while ranges.next_if(|(_, end)| !is_before(key, end)).is_some() {
                    passed = 0;
                }
                match ranges.peek().filter(|(start, _)| start.as_str() <= key) {
                    None => return visit(key, value).map_break(Some),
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
    fn key(&self, key: &str) -> Vec<u8> {
        [&self.prefix, key.as_bytes()].concat()
    }

    #[inline]
    fn text<'a>(&self, bytes: &'a [u8]) -> &'a str {
        simdutf8::basic::from_utf8(bytes).unwrap_or_else(|_| self.base.damaged(NOT_TEXT))
    }

    fn scan<Stop>(
        &self,
        from: &str,
        mut visit: impl FnMut(&str, &str) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        let mut flow = Continue(());
        self.base.scan(&self.prefix, &self.key(from), &mut |key, value| {
            let key = self.text(&key[self.prefix.len()..]);
            flow = visit(key, self.text(value));
            if flow.is_break() { Break(()) } else { Continue(()) }
        });
        flow
    }
}

fn is_before(key: &str, end: &End) -> bool {
    end.as_deref().is_none_or(|end| key < end)
}

impl fmt::Debug for Beneath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hidden.fmt(formatter)
    }
}
