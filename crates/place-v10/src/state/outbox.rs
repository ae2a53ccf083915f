//! The outbox: the sending end of the channels between places. Its size depends on the number of peers
//! and on what is in flight, and does not grow with past traffic.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::launch::ClaimedLaunch;
use crate::ledger::Ledger;
use crate::letter::Letter;
use crate::tables::TableOperation;
use waypoint_primitives::by_place::ByPlace;
use waypoint_primitives::ids::{Era, PlaceId, ResidentId, Sequence};

/// What this place has committed to send, and has no verdict on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outbox {
    pub next: ByPlace<Sequence>,
    pub items: BTreeMap<(PlaceId, Sequence), Item>,
    /// Only for places that have letters or launches on their way. Answers (`true`) are counted apart,
    /// because they may wait for a step that must itself post before it can finish. Calls that read
    /// a row may wait for those answers, so they are in neither count. An agent has at most one of them.
    pub backlog_bytes: BTreeMap<(PlaceId, bool), Ledger>,
    pub bytes: Ledger,
}

/// One entry of the outbox. Nearly all are hops, so the other variants are boxed to keep the tree
/// small.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Hop(ResidentId),
    Launch(Box<ClaimedLaunch>),
    Letter(Box<Letter>),
}

impl Item {
    pub fn letter(letter: Letter) -> Item {
        Item::Letter(Box::new(letter))
    }

    /// Whether it is a table call whose answer may be large, so that `leader/answers.rs` may put it off.
    fn is_read(&self) -> bool {
        use TableOperation::{Add, Get, Scan};
        let Item::Letter(letter) = self else { return false };
        matches!(
            **letter,
            Letter::TableCall { operation: Get { .. } | Add { .. } | Scan { .. }, .. }
        )
    }
}

impl Outbox {
    fn count(&mut self, to: PlaceId, item: &Item, change: fn(&mut Ledger, &str, usize)) {
        let (owner, bytes, is_answer) = match item {
            // Its agent is counted among the residents.
            Item::Hop(_) => return,
            Item::Launch(it) => (it.launch.terms.launch.owner(), it.launch.size_bytes(), false),
            Item::Letter(it) => {
                (it.owner(), it.size_bytes(), matches!(**it, Letter::Wakeup { .. }))
            }
        };
        change(&mut self.bytes, owner, bytes);
        if item.is_read() {
            return;
        }
        let backlog = self.backlog_bytes.entry((to, is_answer)).or_default();
        change(backlog, owner, bytes);
        if backlog.total() == 0 {
            self.backlog_bytes.remove(&(to, is_answer));
        }
    }

    pub fn push(&mut self, to: PlaceId, item: Item) {
        let next = self.next.get_mut(to);
        let sequence = std::mem::replace(next, Sequence(next.0 + 1));
        self.count(to, &item, Ledger::add);
        self.items.insert((to, sequence), item);
    }

    pub fn remove(&mut self, to: PlaceId, sequence: Sequence) -> Option<Item> {
        let item = self.items.remove(&(to, sequence))?;
        self.count(to, &item, Ledger::subtract);
        Some(item)
    }

    pub fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    /// Restarts the channel to a lost place in a new era, and returns the items that had no verdict.
    pub fn begin_again(&mut self, to: PlaceId, era: Era) -> Vec<Item> {
        *self.next.get_mut(to) = era.first_sequence();
        let removed =
            self.items.extract_if((to, Sequence(0))..=(to, Sequence(u64::MAX)), |_, _| true);
        let removed: Vec<Item> = removed.map(|(_, item)| item).collect();
        removed.iter().for_each(|item| self.count(to, item, Ledger::subtract));
        removed
    }

    /// For each channel with something unsettled, the floor that would show all of that settled.
    pub fn marks(&self) -> BTreeMap<PlaceId, Sequence> {
        self.items.keys().map(|(to, sequence)| (*to, Sequence(sequence.0 + 1))).collect()
    }

    pub fn towards(&self, to: PlaceId) -> impl Iterator<Item = (Sequence, &Item)> {
        let range = self.items.range((to, Sequence(0))..=(to, Sequence(u64::MAX)));
        range.map(|((_, sequence), item)| (*sequence, item))
    }

    /// Everything below this has been settled.
    pub fn floor(&self, to: PlaceId) -> Sequence {
        let oldest = self.towards(to).next().map(|(sequence, _)| sequence);
        oldest.unwrap_or_else(|| self.next.get(to))
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.items.values().flat_map(|item| match item {
            Item::Launch(claimed) => vec![claimed.launch.terms.program],
            Item::Letter(letter) => letter.programs().collect(),
            Item::Hop(_) => Vec::new(),
        })
    }
}
