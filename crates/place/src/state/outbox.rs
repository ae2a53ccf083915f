//! The outbox: the sending end of the channels between places. Its size depends on the number of peers
//! and on what is in flight, and does not grow with past traffic.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, TableOperation};

use super::Event;
use crate::agent::launch::ClaimedLaunch;
use crate::agent::post::Posts;
use crate::common::by_place::ByPlace;
use crate::common::ledger::Ledger;
use crate::handoff::letter::Letter;
use crate::handoff::outcome_copies::Consignment;
use crate::ids::{Era, LaunchKey, PlaceId, ResidentId, Sequence};
use crate::store::mirror::Mirror;

/// The limit on one owner's unsettled letters and launches towards one place. The step that crosses the
/// limit is still committed in full.
const BACKLOG_BYTES_MAX: u64 = 2 << 20;

/// What this place has committed to send, and has no verdict on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outbox {
    pub(crate) next: ByPlace<Sequence>,
    pub(crate) items: Mirror<(PlaceId, Sequence), Item>,
    /// Only for places that have letters or launches on their way. Calls that read a row may wait for answers, so
    /// they are in no count. An agent has at most one of them.
    pub(crate) backlog_bytes: BTreeMap<(PlaceId, Backlog), Ledger>,
    pub(crate) bytes: Ledger,
}

/// Items that are counted apart, because their destination may put off one kind until another has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Backlog {
    /// They may wait for a step that must post before it can finish.
    Answers,
    /// Letters with messages. They may wait for a receiver that must post before it can receive.
    Messages,
    Others,
}

/// One entry of the outbox. Nearly all are hops, so the other variants are boxed to keep the tree
/// small.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Hop(ResidentId),
    Launch(Box<ClaimedLaunch>),
    Letter(Box<Letter>),
    Outcomes(Box<Consignment>),
}

impl Item {
    pub fn letter(letter: Letter) -> Item {
        Item::Letter(Box::new(letter))
    }

    /// Whether it is a table call whose answer may be large, so that `leader/answers.rs` may put it off.
    fn is_read(&self) -> bool {
        use TableOperation::{Add, Get, Page, Scan};
        let Item::Letter(letter) = self else { return false };
        matches!(
            **letter,
            Letter::TableCall {
                operation: Get { .. } | Add { .. } | Scan { .. } | Page { .. },
                ..
            }
        )
    }
}

impl Outbox {
    pub fn count(&mut self, to: PlaceId, item: &Item, change: fn(&mut Ledger, &str, usize)) {
        let (owner, bytes, kind) = match item {
            // Its agent is counted among the residents, and outcomes in their lists.
            Item::Hop(_) | Item::Outcomes(_) => return,
            Item::Launch(it) => {
                (it.launch.terms.launch.owner(), it.launch.size_bytes(), Backlog::Others)
            }
            Item::Letter(it) => {
                let kind = match &**it {
                    Letter::Wakeup { .. } | Letter::Delivery { .. } => Backlog::Answers,
                    Letter::Posts(it) if it.posts.iter().any(|post| post.receiver().is_some()) => {
                        Backlog::Messages
                    }
                    _ => Backlog::Others,
                };
                (it.owner(), it.size_bytes(), kind)
            }
        };
        change(&mut self.bytes, owner, bytes);
        if item.is_read() {
            return;
        }
        let backlog = self.backlog_bytes.entry((to, kind)).or_default();
        change(backlog, owner, bytes);
        if backlog.total() == 0 {
            self.backlog_bytes.remove(&(to, kind));
        }
    }

    /// Takes the channel's next number.
    pub(super) fn issue(&mut self, to: PlaceId) -> Sequence {
        let next = self.next.get_mut(to);
        std::mem::replace(next, Sequence(next.0 + 1))
    }

    pub fn push(&mut self, to: PlaceId, item: Item, events: &mut Vec<Event>) {
        let sequence = self.issue(to);
        self.count(to, &item, Ledger::add);
        self.items.insert((to, sequence), item);
        events.push(Event::Outbound { to, sequence });
    }

    pub fn remove(&mut self, to: PlaceId, sequence: Sequence) -> Option<Item> {
        let item = self.items.remove(&(to, sequence))?;
        self.count(to, &item, Ledger::subtract);
        Some(item)
    }

    pub fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    /// Whether the owner's agents must wait before they post more to this place, and its clients before
    /// they launch.
    pub fn is_backed_up(&self, to: PlaceId, owner: &str) -> bool {
        self.backlog(to, Backlog::Messages, owner) + self.backlog(to, Backlog::Others, owner)
            >= BACKLOG_BYTES_MAX
    }

    /// The same for a step that sends no message.
    pub fn is_backed_up_without_messages(&self, to: PlaceId, owner: &str) -> bool {
        self.backlog(to, Backlog::Others, owner) >= BACKLOG_BYTES_MAX
    }

    fn backlog(&self, to: PlaceId, kind: Backlog, owner: &str) -> u64 {
        self.backlog_bytes.get(&(to, kind)).map_or(0, |it| it.of(owner))
    }

    pub fn are_answers_backed_up(&self, to: PlaceId, owner: &str) -> bool {
        self.backlog(to, Backlog::Answers, owner) >= BACKLOG_BYTES_MAX
    }

    pub fn are_any_answers_backed_up(&self, owner: &str) -> bool {
        self.backlog_bytes.keys().any(|(to, _)| self.are_answers_backed_up(*to, owner))
    }

    pub fn has_issued(&self, to: PlaceId, sequence: Sequence) -> bool {
        // The number is nearly always among the items, which the caller is about to read anyway.
        self.get(to, sequence).is_some() || sequence < self.next.get(to)
    }

    /// Restarts the channel to a lost place in a new era, and returns the items that had no verdict.
    pub fn begin_again(&mut self, to: PlaceId, era: Era) -> Vec<Item> {
        *self.next.get_mut(to) = era.first_sequence();
        let removed = self.items.remove_if((to, Sequence(0))..=(to, Sequence(u64::MAX)), |_| true);
        removed.iter().for_each(|item| self.count(to, item, Ledger::subtract));
        removed
    }

    /// For each channel with something unsettled, the floor that would show all of that settled.
    pub fn marks(&self) -> BTreeMap<PlaceId, Sequence> {
        self.items.keys().map(|(to, sequence)| (*to, Sequence(sequence.0 + 1))).collect()
    }

    pub fn get(&self, to: PlaceId, sequence: Sequence) -> Option<&Item> {
        self.items.get(&(to, sequence))
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (PlaceId, Sequence, &Item)> {
        self.items.iter().map(|((to, sequence), item)| (*to, *sequence, item))
    }

    /// The launches about whose share a letter is on its way.
    pub fn share_news(&self) -> impl Iterator<Item = &LaunchKey> {
        self.items.values().filter_map(|item| {
            let Item::Letter(letter) = item else { return None };
            if let Letter::Share { launch, .. } = &**letter { Some(launch) } else { None }
        })
    }

    /// The letters that hold posts, each with its home.
    pub fn posts(&self) -> impl Iterator<Item = (PlaceId, &Posts)> {
        self.iter().filter_map(|(to, _, item)| {
            let Item::Letter(letter) = item else { return None };
            let Letter::Posts(posts) = &**letter else { return None };
            Some((to, posts))
        })
    }

    pub fn starting_at(
        &self,
        first: (PlaceId, Sequence),
    ) -> impl Iterator<Item = (&(PlaceId, Sequence), &Item)> {
        self.items.range(first..)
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
            Item::Hop(_) | Item::Outcomes(_) => Vec::new(),
        })
    }
}
