//! Which of a batch's outcomes have a second copy, and where. `state/outcome_copies.rs` explains the copies.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::ids::PlaceId;

/// Ranges of positions, each as its start, its end and its witness. They do not overlap. A home seldom changes its
/// witness, so there are few.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage(BTreeMap<u64, (u64, PlaceId)>);

impl Coverage {
    /// The first run of these positions that have no copy.
    pub fn first_gap(&self, Range { mut start, end }: Range<u64>) -> Option<Range<u64>> {
        while let Some((_, (after, _))) = self.0.range(..=start).next_back()
            && *after > start
        {
            start = *after;
        }
        let end = self.0.range(start..).next().map_or(end, |(next, _)| end.min(*next));
        (start < end).then_some(start..end)
    }

    /// Notes that the witness has these. Those that had a witness already keep it.
    pub fn add(&mut self, mut positions: Range<u64>, witness: PlaceId) {
        while let Some(gap) = self.first_gap(positions.clone()) {
            match self.0.range_mut(..gap.start).next_back() {
                Some((_, before)) if *before == (gap.start, witness) => before.0 = gap.end,
                _ => _ = self.0.insert(gap.start, (gap.end, witness)),
            }
            positions.start = gap.end;
        }
    }

    pub fn has_any_of(&self, witnesses: &[PlaceId]) -> bool {
        self.0.values().any(|(_, witness)| witnesses.contains(witness))
    }

    pub fn remove(&mut self, is_gone: impl Fn(PlaceId) -> bool) {
        self.0.retain(|_, (_, witness)| !is_gone(*witness));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_that_is_gone_leaves_gaps_where_only_it_had_copies() {
        let (mut coverage, [first, second]) = (Coverage::default(), [1, 2].map(PlaceId));
        for (positions, witness) in [(0..2, first), (2..4, first), (3..6, second), (0..8, first)] {
            coverage.add(positions, witness);
        }
        assert_eq!((coverage.0.len(), coverage.first_gap(0..9)), (3, Some(8..9)));
        coverage.remove(|it| it == first);
        assert_eq!(coverage.first_gap(0..8), Some(0..4));
        assert_eq!(coverage.first_gap(4..8), Some(6..8));
        assert_eq!(coverage.first_gap(4..6), None);
    }
}
