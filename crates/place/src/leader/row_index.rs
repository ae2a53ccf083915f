//! Finds the lanes or locks that may have some rows, without going through all of a busy place's hundreds.
//!
//! Nearly all of those have one span of keys, which is either the same as another's or apart from it. Such spans are sorted.
//! The rest are only listed, and so are the first few, because a quiet place has no more.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use smallvec::SmallVec;

use crate::ids::Name;
use crate::store::footprint::{Footprint, Span};

const LISTED_MIN: usize = if cfg!(test) { 1 } else { 4 };

#[derive(Default)]
pub struct RowIndex<Id> {
    /// By table and first key. None overlap.
    sorted: BTreeMap<Name, BTreeMap<Name, Shared<Id>>>,
    listed: SmallVec<[Id; LISTED_MIN]>,
}

/// Those that have exactly one span.
struct Shared<Id> {
    rows: Footprint,
    ids: SmallVec<[Id; 2]>,
}

pub type Found<Id> = SmallVec<[Id; 8]>;

fn only_span(rows: &Footprint) -> Option<Span<'_>> {
    let mut spans = rows.spans();
    spans.next().filter(|_| spans.next().is_none())
}

impl<Id: Copy + Ord> RowIndex<Id> {
    /// How many every search has to go through.
    pub fn unsorted(&self) -> usize {
        self.listed.len()
    }

    pub fn insert(&mut self, id: Id, rows: &Footprint) {
        let Some(span) = only_span(rows).filter(|_| self.listed.len() >= LISTED_MIN) else {
            return self.listed.push(id);
        };
        if self.overlapping(span).any(|it| only_span(&it.rows) != Some(span)) {
            return self.listed.push(id);
        }
        let of_table = self.sorted.entry(span.table.into()).or_default();
        let new = || Shared { rows: rows.clone(), ids: SmallVec::new() };
        of_table.entry(span.first.into()).or_insert_with(new).ids.push(id);
    }

    /// `rows` are those that it was inserted with.
    pub fn remove(&mut self, id: Id, rows: &Footprint) {
        if let Some(at) = self.listed.iter().position(|it| *it == id) {
            self.listed.swap_remove(at);
            return;
        }
        let span = only_span(rows).expect("it is sorted");
        let of_table = self.sorted.get_mut(span.table).expect("it is sorted");
        let ids = &mut of_table.get_mut(span.first).expect("it is sorted").ids;
        ids.retain(|it| *it != id);
        if ids.is_empty() {
            of_table.remove(span.first);
        }
        if of_table.is_empty() {
            self.sorted.remove(span.table);
        }
    }

    /// In order, all that have any of these rows. `rows_of` gives the rows that each was inserted with.
    pub fn find<'a>(&self, rows: &Footprint, rows_of: impl Fn(Id) -> &'a Footprint) -> Found<Id> {
        let listed = self.listed.iter().copied().filter(|id| rows_of(*id).overlaps(rows));
        let mut found = Found::from_iter(listed);
        if !self.sorted.is_empty() {
            let shared = rows.spans().flat_map(|span| self.overlapping(span));
            found.extend(shared.flat_map(|it| it.ids.iter().copied()));
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    fn overlapping(&self, span: Span<'_>) -> impl Iterator<Item = &Shared<Id>> {
        self.sorted.get(span.table).into_iter().flat_map(move |of_table| {
            let earlier = of_table.range::<str, _>((Unbounded, Included(span.first))).next_back();
            let around = earlier.filter(|(_, it)| it.rows.has(span.table, span.first));
            let later = of_table.range::<str, _>((Excluded(span.first), Unbounded));
            let within = later.take_while(move |(first, _)| span.reaches(first));
            around.into_iter().chain(within).map(|(_, it)| it)
        })
    }
}

#[cfg(test)]
mod tests {
    use waypoint_machine::TableOperation;

    use super::*;

    #[test]
    fn it_finds_just_those_whose_rows_overlap() {
        let mut random = fastrand::Rng::with_seed(1);
        let draw = |random: &mut fastrand::Rng| {
            let mut rows = Footprint::default();
            for _ in 0..random.choice([0, 1, 1, 1, 1, 1, 1, 3]).unwrap() {
                let (table, key) = (["t", "u"][random.usize(..2)], random.u8(10..60).to_string());
                let prefix = key[..random.choice([0, 1, 1, 2, 2, 2, 2, 2, 2]).unwrap()].to_owned();
                let scan = TableOperation::Scan { prefix, after: None, limit: None };
                match random.bool() {
                    true => rows.add_key(table, &key),
                    false => rows.add_read(table, &scan, None),
                }
            }
            rows
        };
        let (mut index, mut all) = (RowIndex::default(), BTreeMap::<u32, Footprint>::new());
        for _ in 0..20_000 {
            let id = random.u32(..60);
            match all.remove(&id) {
                Some(rows) => index.remove(id, &rows),
                None => index.insert(id, all.entry(id).or_insert(draw(&mut random))),
            }
            let rows = draw(&mut random);
            let expected = all.iter().filter(|(_, it)| it.overlaps(&rows)).map(|(id, _)| *id);
            assert_eq!(index.find(&rows, |id| &all[&id]), Found::from_iter(expected));
        }
        all.iter().for_each(|(id, rows)| index.remove(*id, rows));
        assert!(index.sorted.is_empty() && index.listed.is_empty());
    }
}
