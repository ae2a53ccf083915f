//! The two ends of the channels between places. What they remember grows with the peers and with
//! what is in flight, never with what has been.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::Event;
use super::home::Queued;
use crate::ids::{Era, LaunchKey, PlaceId, ResidentId, Sequence};
use crate::letter::{Address, Letter};
use crate::message::Verdict;
use crate::resident::Wakeup;

/// Of the letters towards one place. The step that passes it is still taken whole.
const BACKLOG_BYTES_MAX: usize = 2 << 20;

/// What this place has committed to send, and has no verdict on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outbox {
    next: BTreeMap<PlaceId, Sequence>,
    items: BTreeMap<(PlaceId, Sequence), Item>,
    letter_bytes: BTreeMap<PlaceId, usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Hop(ResidentId),
    Launch(Queued),
    Letter(Letter),
}

impl Item {
    fn letter_bytes(&self) -> usize {
        if let Item::Letter(letter) = self { letter.size_bytes() } else { 0 }
    }
}

impl Outbox {
    pub fn push(&mut self, to: PlaceId, item: Item, events: &mut Vec<Event>) {
        let next = self.next.entry(to).or_default();
        let sequence = std::mem::replace(next, Sequence(next.0 + 1));
        *self.letter_bytes.entry(to).or_default() += item.letter_bytes();
        self.items.insert((to, sequence), item);
        events.push(Event::Outbound { to, sequence });
    }

    /// Ends the wait of the machine at this address.
    pub fn answer(&mut self, address: Address, wakeup: Wakeup, events: &mut Vec<Event>) {
        let letter = Letter::Wakeup { resident: address.resident, wakeup };
        self.push(address.place, Item::Letter(letter), events);
    }

    pub fn remove(&mut self, to: PlaceId, sequence: Sequence) -> Option<Item> {
        let item = self.items.remove(&(to, sequence))?;
        let bytes = self.letter_bytes.entry(to).or_default();
        *bytes = bytes.saturating_sub(item.letter_bytes());
        Some(item)
    }

    /// Whether agents must wait before they post more to this place.
    pub fn is_backed_up(&self, to: PlaceId) -> bool {
        self.letter_bytes.get(&to).is_some_and(|bytes| *bytes >= BACKLOG_BYTES_MAX)
    }

    pub fn has_issued(&self, to: PlaceId, sequence: Sequence) -> bool {
        self.next.get(&to).is_some_and(|next| sequence < *next)
    }

    /// Gives what was unsettled.
    pub fn begin_again(&mut self, to: PlaceId, era: Era) -> Vec<Item> {
        self.next.insert(to, era.first_sequence());
        self.letter_bytes.remove(&to);
        let removed =
            self.items.extract_if((to, Sequence(0))..=(to, Sequence(u64::MAX)), |_, _| true);
        removed.map(|(_, item)| item).collect()
    }

    /// For each channel with something unsettled, the floor that would show all of that settled.
    pub fn marks(&self) -> BTreeMap<PlaceId, Sequence> {
        self.items.keys().map(|(to, sequence)| (*to, Sequence(sequence.0 + 1))).collect()
    }

    pub fn launches(&self) -> impl Iterator<Item = &LaunchKey> {
        self.items.values().filter_map(|item| match item {
            Item::Launch(queued) => Some(&queued.launch.terms.launch),
            _ => None,
        })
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

    pub fn towards(&self, to: PlaceId) -> impl Iterator<Item = (Sequence, &Item)> {
        let range = self.items.range((to, Sequence(0))..=(to, Sequence(u64::MAX)));
        range.map(|((_, sequence), item)| (*sequence, item))
    }

    /// Everything below this has been settled.
    pub fn floor(&self, to: PlaceId) -> Sequence {
        let oldest = self.towards(to).next().map(|(sequence, _)| sequence);
        oldest.or_else(|| self.next.get(&to).copied()).unwrap_or_default()
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.items.values().flat_map(|item| match item {
            Item::Launch(queued) => vec![queued.launch.terms.program],
            Item::Letter(letter) => letter.programs().collect(),
            Item::Hop(_) => Vec::new(),
        })
    }
}

/// The verdicts that their sources may still ask for. A mere high-water mark would forget which of
/// them were refusals, and so drop or double an agent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inbound {
    floors: BTreeMap<PlaceId, Sequence>,
    verdicts: BTreeMap<(PlaceId, Sequence), Verdict>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Known {
    New,
    Decided(Verdict),
    /// The source has committed its verdict, so this offer is a stray copy.
    Settled,
}

impl Inbound {
    pub fn known(&self, from: PlaceId, sequence: Sequence) -> Known {
        if self.floors.get(&from).is_some_and(|floor| sequence < *floor) {
            return Known::Settled;
        }
        self.verdicts.get(&(from, sequence)).map_or(Known::New, |verdict| Known::Decided(*verdict))
    }

    /// The verdict on the highest number that has one.
    pub fn latest(&self, from: PlaceId) -> Option<(Sequence, Verdict)> {
        let mut all = self.verdicts.range((from, Sequence(0))..=(from, Sequence(u64::MAX)));
        all.next_back().map(|((_, sequence), verdict)| (*sequence, *verdict))
    }

    pub fn decide(&mut self, from: PlaceId, sequence: Sequence, floor: Sequence, verdict: Verdict) {
        assert_eq!(self.known(from, sequence), Known::New, "an offer is decided twice");
        self.verdicts.insert((from, sequence), verdict);
        let known_floor = self.floors.entry(from).or_default();
        if floor > *known_floor {
            self.verdicts
                .extract_if((from, *known_floor)..(from, floor), |_, _| true)
                .for_each(drop);
            *known_floor = floor;
        }
    }
}
