//! The launches that a home has recorded, and that wait to be offered to their first places.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::Event;
use crate::command::NewLaunch;
use crate::ids::{LaunchKey, PlaceId, Timestamp};

/// By their first place and then oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Queue {
    waiting: BTreeMap<(PlaceId, u64), Queued>,
    pub(super) admitted: u64,
    bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Queued {
    pub(super) home: PlaceId,
    pub(super) order: u64,
    pub since: Timestamp,
    pub launch: NewLaunch,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes as usize
    }

    pub fn has_any_for(&self, start: PlaceId) -> bool {
        self.waiting.range((start, 0)..=(start, u64::MAX)).next().is_some()
    }

    pub fn starting_at(
        &self,
        first: (PlaceId, u64),
    ) -> impl Iterator<Item = (&(PlaceId, u64), &Queued)> {
        self.waiting.range(first..)
    }

    pub fn starts(&self) -> impl Iterator<Item = PlaceId> {
        self.waiting.keys().map(|(start, _)| *start)
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.waiting.values().map(|queued| queued.launch.terms.program)
    }

    pub fn launches(&self) -> impl Iterator<Item = &LaunchKey> {
        self.waiting.values().map(|queued| &queued.launch.terms.launch)
    }

    pub fn absorb(&mut self, other: Queue, events: &mut Vec<Event>) {
        for queued in other.waiting.into_values() {
            self.admitted += 1;
            self.push(Queued { order: self.admitted, ..queued }, events);
        }
    }

    pub(super) fn push(&mut self, queued: Queued, events: &mut Vec<Event>) {
        events.push(Event::Queued { start: queued.launch.start });
        self.bytes += queued.launch.arguments.len() as u64;
        self.waiting.insert((queued.launch.start, queued.order), queued);
    }

    pub(super) fn pop(&mut self, start: PlaceId) -> Option<Queued> {
        let (_, queued) =
            self.waiting.extract_if((start, 0)..=(start, u64::MAX), |_, _| true).next()?;
        self.bytes -= queued.launch.arguments.len() as u64;
        Some(queued)
    }

    pub(super) fn remove_all(&mut self, matches: impl Fn(&LaunchKey) -> bool) -> Vec<Queued> {
        let removed = self.waiting.extract_if(.., |_, queued| matches(&queued.launch.terms.launch));
        let removed: Vec<Queued> = removed.map(|(_, queued)| queued).collect();
        self.bytes -=
            removed.iter().map(|queued| queued.launch.arguments.len() as u64).sum::<u64>();
        removed
    }
}
