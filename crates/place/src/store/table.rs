//! One table, as a leader reads it. A small one is all in memory, so that using it never reads the base. A large one has
//! only an *overlay* in memory: the rows that have been set or deleted since some moment.
//!
//! When a flush begins, the table is *frozen*: it goes beneath a new, empty overlay. When the flush ends, the new base
//! takes the place of whatever is beneath. Neither step touches a row. An overlay overrides all that has changed since it
//! began, so it gives the same rows above the table as it was at any moment since.

use std::borrow::Cow;
use std::cmp::Ordering::{Equal, Less};
use std::ops::ControlFlow;
use std::sync::Arc;

use simdutf8::basic::from_utf8;

use super::base::Base;
use super::beneath::Beneath;
use super::rows::{Rows, row_bytes};
use super::stretch::Found;

#[derive(Clone, Debug, Default)]
pub struct Table {
    rows: Rows,
    /// `None` if every row is in memory.
    beneath: Option<Beneath>,
}

impl Table {
    pub fn above(beneath: Beneath) -> Table {
        Table { rows: Rows::default(), beneath: Some(beneath) }
    }

    pub fn all_in_memory(self) -> Table {
        if self.beneath.is_none() {
            return self;
        }
        let mut rows = Rows::default();
        let _ = self.scan("", "", |key, value| {
            rows.insert(key, value);
            ControlFlow::<()>::Continue(())
        });
        Table { rows, beneath: None }
    }

    /// Its size, if it is all in memory.
    pub fn whole_bytes(&self) -> Option<u64> {
        self.beneath.is_none().then(|| self.rows.size_bytes())
    }

    pub fn bytes_at_hand(&self, key: &str) -> Option<usize> {
        self.rows.length_of(key).or(self.beneath.is_none().then_some(0))
    }

    pub fn get(&self, key: &str) -> Option<Cow<'_, str>> {
        self.rows.get(key).map(Cow::Borrowed).or_else(|| self.beneath.as_ref()?.get(key))
    }

    /// Sets each row, or with `None` deletes it. That is quickest for neighbours in the order of their keys.
    pub fn set_all<'a>(&mut self, writes: impl Iterator<Item = (&'a str, Option<&'a str>)>) {
        let (mut writes, mut deleted) = (writes.peekable(), Vec::new());
        while writes.peek().is_some() {
            if self.rows.set_neighbours(&mut writes) == 0 {
                match writes.next().expect("it has not been taken") {
                    (key, Some(value)) => self.rows.insert(key, value),
                    (key, None) => {
                        self.rows.remove(key);
                        deleted.push(key);
                    }
                }
            }
        }
        if let Some(beneath) = &mut self.beneath {
            beneath.hide_all(deleted);
        }
    }

    /// Visits in order the rows that begin with `prefix`, from this key on. The base reads ahead no further than those.
    pub fn scan<Stop>(
        &self,
        prefix: &str,
        from: &str,
        mut visit: impl FnMut(&str, &str) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        self.scan_stretches(prefix, from, |found| {
            found.try_for_each(|key, value| match (from_utf8(key), from_utf8(value)) {
                (Ok(key), Ok(value)) => visit(key, value),
                _ => self.stop_for_damaged_row(),
            })
        })
    }

    /// Call this if a row is not text.
    pub fn stop_for_damaged_row(&self) -> ! {
        self.beneath.as_ref().expect("the rows in memory are text").stop_for_damaged_row()
    }

    /// Like `scan`, for a caller that checks for itself that the rows are text.
    pub fn scan_stretches<Stop>(
        &self,
        prefix: &str,
        from: &str,
        mut visit: impl FnMut(Found<'_>) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        let from = from.max(prefix);
        let later = self.rows.starting_at(from);
        let mut overlay = later.take_while(|(key, _)| key.starts_with(prefix.as_bytes()));
        let mut newer = overlay.next();
        if let Some(beneath) = &self.beneath {
            beneath.scan(prefix, from, |found| match found {
                Found::One(key, value) => {
                    while let Some((newer_key, newer_value)) = newer
                        && let order @ (Less | Equal) = newer_key.cmp(key)
                    {
                        newer = overlay.next();
                        visit(Found::One(newer_key, newer_value))?;
                        if order == Equal {
                            return ControlFlow::Continue(());
                        }
                    }
                    visit(Found::One(key, value))
                }
                Found::Many(stretch, mut rest) => {
                    while let Some((newer_key, newer_value)) = newer
                        && !rest.is_empty()
                        && newer_key <= stretch.key(rest.end - 1)
                    {
                        let earlier = stretch.cut_at(&mut rest, newer_key);
                        if !earlier.is_empty() {
                            visit(Found::Many(stretch, earlier))?;
                        }
                        newer = overlay.next();
                        visit(Found::One(newer_key, newer_value))?;
                    }
                    visit(Found::Many(stretch, rest))
                }
            })?;
        }
        newer.into_iter().chain(overlay).try_for_each(|(key, value)| visit(Found::One(key, value)))
    }

    /// The same rows beneath an empty overlay, unless there is no need. A table stays all in memory if it fits in
    /// `room_bytes`, and takes that room. One whose last flush has failed is still frozen, and gets no further layer.
    pub fn frozen(self: &Arc<Table>, room_bytes: &mut u64) -> Option<Table> {
        match (&self.beneath, room_bytes.checked_sub(self.rows.size_bytes())) {
            (None, Some(left_bytes)) => *room_bytes = left_bytes,
            (Some(it), _) if it.is_frozen() || (it.hides_nothing() && self.rows.is_empty()) => {}
            _ => return Some(Table::above(Beneath::frozen(self.clone()))),
        }
        None
    }

    /// The same rows above a base that has this table as it was at some moment since it was last frozen. It is `None`
    /// for a table that needs no base.
    pub fn rebased(&self, name: &str, base: &Arc<dyn Base>) -> Option<Table> {
        let beneath = Some(self.beneath.as_ref()?.rebased(name, base));
        Some(Table { rows: self.rows.clone(), beneath })
    }

    fn has_every_row_of(&self, other: &Table) -> bool {
        let compare = |key: &str, value: &str| match self.get(key).as_deref() == Some(value) {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        };
        other.scan("", "", compare).is_continue()
    }
}

/// What a row adds to a table's totals. It is zero only if there is no such row.
pub fn size(key: &str, value: Option<&str>) -> u64 {
    value.map_or(0, |value| row_bytes(key, value))
}

impl PartialEq for Table {
    fn eq(&self, other: &Table) -> bool {
        self.has_every_row_of(other) && other.has_every_row_of(self)
    }
}
