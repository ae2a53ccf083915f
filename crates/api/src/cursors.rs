//! How far a reader has got with each home of a batch, so that it gives each launch one outcome.
//!
//! When a home is lost, its stand-in rebuilds the list of outcomes in another order, and reports even
//! the launches that had ended as lost. The reader then begins that home again, and skips the
//! launches whose outcomes it has given already.
//!
//! A held launch has no position. The reader gives it when it first hears of it, and then skips any other line for it.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;

use super::{Cursor, Outcome, Page};

#[derive(Default)]
pub struct Cursors {
    /// By the name of the home.
    positions: HashMap<String, Position>,
    /// A hash of each id that has been given, which takes far less memory than the id.
    given: HashSet<u64>,
    /// The same for those that were given as held.
    held: HashSet<u64>,
}

#[derive(Clone, Copy, Default)]
struct Position {
    era: u16,
    from: u64,
    checksum: u32,
}

/// Adds outcomes, by their ids, to the checksum of a [`Cursor`].
pub fn extend_checksum<'a>(checksum: u32, ids: impl Iterator<Item = &'a String>) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    for id in ids {
        hasher.update(id.as_bytes());
        hasher.update(b"\n");
    }
    hasher.finalize()
}

impl Cursors {
    pub fn of(&self, home: &str) -> Cursor {
        let Position { era, from, checksum } =
            self.positions.get(home).copied().unwrap_or_default();
        Cursor { home: home.to_owned(), from, era: Some(era), checksum: Some(checksum) }
    }

    /// Moves past the page, and returns those of its outcomes that are new to the reader.
    pub fn advance(&mut self, mut page: Page) -> Vec<Outcome> {
        let outcomes = std::mem::take(&mut page.outcomes);
        let held = std::mem::take(&mut page.held);
        self.advance_past(&page, [outcomes, held], |outcome| &outcome.id)
    }

    /// The same, for outcomes and held launches that have been taken out of their page, in any form.
    pub fn advance_past<T>(
        &mut self,
        &Page { ref home, era, from, .. }: &Page,
        [mut outcomes, mut held]: [Vec<T>; 2],
        id: fn(&T) -> &String,
    ) -> Vec<T> {
        let position = self.positions.entry(home.clone()).or_default();
        let earlier = if from == 0 { 0 } else { position.checksum };
        let checksum = extend_checksum(earlier, outcomes.iter().map(id));
        *position = Position { era, from: from + outcomes.len() as u64, checksum };
        outcomes.retain(|outcome| {
            let hash = self.given.hasher().hash_one(id(outcome));
            // Only a stand-in can repeat a launch.
            (self.given.insert(hash) || era == 0) && !self.held.contains(&hash)
        });
        held.retain(|launch| {
            let hash = self.given.hasher().hash_one(id(launch));
            !self.given.contains(&hash) && self.held.insert(hash)
        });
        outcomes.append(&mut held);
        outcomes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_numbered_ids_have_different_checksums() {
        let checksum = |block: u32| {
            let ids = Vec::from_iter((0..10_000).map(|number| format!("a{block:02}{number:04}")));
            extend_checksum(0, ids.iter())
        };
        assert_eq!((0..100).map(checksum).collect::<HashSet<_>>().len(), 100);
    }
}
