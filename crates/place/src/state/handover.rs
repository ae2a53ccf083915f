//! Sending a retiring place's homes to its successor, however large they are.
//!
//! The first letter has everything but the homes' maps, and the first *part* of those. The verdict on each part puts
//! the next one in the outbox, so the parts arrive once each and in order, and the outbox is empty only when all have.
//! A place that has handed over changes none of its maps. If it thaws, it sends no more parts of that attempt.
//!
//! The successor makes no use of a handover until it has the last part.

use super::{Event, Item, State};
use crate::common::fields::account_for_fields;
use crate::common::version::VERSION_16;
use crate::handoff::handover::{HandoverCursor, HandoverPart};
use crate::handoff::letter::{HandoverState, Letter};
use crate::ids::{PlaceId, Timestamp};
use crate::record::Lifecycle;
use crate::store::keys::Kind;

/// The first part is small, because the rest of its letter may be large. Each later one is larger, up to a limit.
const FIRST_PART_BYTES: usize = 4 << 10;
const PART_GROWTH: usize = 8;
const PART_BYTES_MAX: usize = 2 << 20;

impl State {
    pub(super) fn hand_over(&mut self, events: &mut Vec<Event>) {
        account_for_fields! {
            State: self;
            handles: lifecycle homes clock cancellations forgotten is_newcomer loss_recovery
                launch_holds launchers options;
            ignores: version id capacity capacity_session wall_offset_micros anchor tables tally
                residents alarms appointments sweeps outbox handovers partial_handovers
                last_home_number storage queue witness is_halted closed_bytes places_told sessions
                document stamp swapped backup outside
        }
        let Lifecycle::Frozen { successor, attempt } = self.lifecycle else { return };
        self.lifecycle = Lifecycle::HandedOver { successor, attempt };
        let mut homes = self.homes.clone();
        homes.values_mut().flat_map(|home| home.maps_mut()).for_each(|(_, map)| map.detach());
        homes.values_mut().flat_map(|home| home.shelves_mut()).for_each(|(_, it)| it.load_all());
        let start = HandoverCursor { bytes_max: FIRST_PART_BYTES, ..HandoverCursor::default() };
        let handover_state = HandoverState {
            attempt,
            homes,
            first_part: self.handover_part(attempt, &start),
            closed: self.closed_batches(),
            clock: self.clock,
            cancellations: self.cancellations.in_memory(),
            batches: self.loss_recovery.batches(),
            launch_holds: self.launch_holds.clone(),
            launchers: self.launchers.clone(),
        };
        let letter = Letter::HandoverState(Box::new(handover_state));
        self.outbox.push(successor, Item::letter(letter), events);
        self.hand_over_schedules(successor, events);
    }

    fn handover_part(&self, attempt: u64, from: &HandoverCursor) -> HandoverPart {
        let mut part = HandoverPart { attempt, ..HandoverPart::default() };
        let maps = self
            .homes
            .iter()
            .flat_map(|(id, home)| home.maps().map(|(kind, map)| ((*id, kind as u8), map)));
        let is_known = |kind| self.version >= VERSION_16 || kind != Kind::SalvagedLeftovers as u8;
        let mut maps = Vec::from_iter(maps.filter(|(id, _)| *id >= from.map && is_known(id.1)));
        maps.sort_by_key(|(id, _)| *id);
        for (id, map) in maps {
            let key = from.key.as_deref().filter(|_| id == from.map);
            let page = map.page(key, from.bytes_max.saturating_sub(part.size_bytes()));
            let page = page.expect("the cursor was made from this map");
            let bytes_max = PART_BYTES_MAX.min(from.bytes_max.saturating_mul(PART_GROWTH));
            part.next =
                page.next.clone().map(|key| HandoverCursor { map: id, key: Some(key), bytes_max });
            part.pages.push((id, page));
            if part.next.is_some() {
                break;
            }
        }
        part
    }

    /// About what the homes take on a disk, where outcomes are compressed. This reads them all, so it may take long.
    pub(crate) fn stored_handover_bytes(&self) -> u64 {
        let start = HandoverCursor { bytes_max: PART_BYTES_MAX, ..HandoverCursor::default() };
        let next = |part: &HandoverPart| Some(self.handover_part(0, part.next.as_ref()?));
        let parts = std::iter::successors(Some(self.handover_part(0, &start)), next);
        parts.flat_map(|part| part.pages).map(|(_, page)| page.entries.len() as u64).sum()
    }

    /// Acts on the acceptance of a letter, if it held a part of a handover.
    pub(super) fn continue_handover(&mut self, letter: &Letter, events: &mut Vec<Event>) {
        if let Lifecycle::HandedOver { successor, attempt } = self.lifecycle
            && let Some(accepted) = letter.handover_part().filter(|it| it.attempt == attempt)
            && let Some(next) = &accepted.next
        {
            let letter = Letter::HandoverPart(Box::new(self.handover_part(attempt, next)));
            self.outbox.push(successor, Item::letter(letter), events);
        }
    }

    /// Stores the start of what a retiring place hands over, unless a later attempt has overtaken it.
    pub(super) fn receive_handover(
        &mut self,
        from: PlaceId,
        mut handover_state: HandoverState,
        events: &mut Vec<Event>,
    ) {
        let earlier = self.handovers.get(&from).or(self.partial_handovers.get(&from));
        if earlier.is_some_and(|it| it.attempt > handover_state.attempt) {
            return;
        }
        self.drop_handover(from);
        // The two places' clocks may differ by anything, so what carries over is the time left.
        let (now, then) = (self.clock, handover_state.clock);
        for home in handover_state.homes.values_mut() {
            self.last_home_number += 1;
            home.number = self.last_home_number;
            home.clock_lead_micros = home.clock(then).0.wrapping_sub(now.0) as i64;
        }
        for until in handover_state.launch_holds.values_mut().filter(|it| it.0 < u64::MAX) {
            *until = Timestamp(now.0.saturating_add(until.0.saturating_sub(then.0)));
        }
        let first_part = std::mem::take(&mut handover_state.first_part);
        self.partial_handovers.insert(from, handover_state);
        self.receive_handover_part(from, first_part, events);
    }

    pub(super) fn receive_handover_part(
        &mut self,
        from: PlaceId,
        part: HandoverPart,
        events: &mut Vec<Event>,
    ) {
        let partial = self.partial_handovers.get_mut(&from);
        let Some(partial) = partial.filter(|it| it.attempt == part.attempt) else { return };
        for ((home, kind), page) in &part.pages {
            let mut maps = partial.homes.get_mut(home).into_iter().flat_map(|it| it.maps_mut());
            let map = maps.find(|(own, _)| *own as u8 == *kind);
            // The retiring place will take the verdict to mean that its data is safe here.
            self.is_halted |= map.is_none_or(|(_, map)| map.add_page(page).is_err());
        }
        if part.next.is_none() {
            self.handovers.extend(self.partial_handovers.remove_entry(&from));
            self.witness.owe_copies();
            self.discount_witnesses(events);
        }
    }

    pub(super) fn drop_handover(&mut self, from: PlaceId) {
        let stored = [self.handovers.remove(&from), self.partial_handovers.remove(&from)];
        for home in stored.into_iter().flatten().flat_map(|it| it.homes.into_values()) {
            self.drop_home(home);
        }
    }
}
