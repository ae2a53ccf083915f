//! Homes, their batches, and the outcomes in those.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Convert;
use crate::agent::report::Outcome;
use crate::command::view::Failed;
use crate::command::{Found, Trust};
use crate::home::{Batch, Home};
use crate::ids::{LaunchKey, Name, PlaceId, Timestamp};
use waypoint_place_v10 as v10;
use waypoint_place_v10::agent::resident::Alarm;

impl Convert for v10::home::Home {
    type New = Home;

    fn convert(self) -> Home {
        let is_own = self.loss == v10::home::Loss::None;
        let mut home = Home {
            inbound: self.inbound.convert(),
            claims: self.claims.convert(),
            copies: self.copies.convert(),
            loss: self.loss.convert(),
            salvaged: self.salvaged.convert().into_iter().collect(),
            remains: self.remains.convert().into_iter().collect(),
            newest_images: self.newest_images.into_iter().collect(),
            forgotten: self.forgotten,
            era: self.era,
            ..Home::default()
        };
        self.batches.into_iter().for_each(|(name, it)| add_batch(&mut home, &name, it, is_own));
        home
    }
}

/// Version 10 kept the timeouts of all homes among the alarms of their place.
pub fn with_timeouts<'a>(
    mut homes: BTreeMap<PlaceId, Home>,
    alarms: impl IntoIterator<Item = &'a (Timestamp, Alarm)>,
) -> BTreeMap<PlaceId, Home> {
    for (due, alarm) in alarms {
        if let Alarm::Receive { home, launch, agent } = alarm
            && let Some(home) = homes.get_mut(home)
        {
            let alarm = (*due, (launch.clone(), *agent));
            home.timeouts.clear(&alarm);
            home.timeouts.set(alarm);
        }
    }
    homes
}

fn add_batch(home: &mut Home, name: &Name, old: v10::home::batch::Batch, is_own: bool) {
    let key = |id| LaunchKey { batch: name.clone(), id };
    let mut batch = Batch {
        running: 0,
        programs: old.programs,
        programs_of_failures: old.programs_of_failures,
        // They may all have been read, so they are final. The leader sends them to a witness.
        shown: old.outcomes.len(),
        outcomes: home.outcome_store.new_list(),
        coverage: Default::default(),
        judged: 0,
        awaited: Default::default(),
        left: 0,
        senders: 0,
        salvaged: old.salvaged.convert(),
        counted_bytes: 0,
        saved_bytes: 0,
        began: old.began,
        last_ended: old.last_ended,
        failed: old.failed,
        first_failures: old.first_failures.convert(),
        failed_children: old.failed_children,
        children_of_running: old.children_of_running.convert(),
        children_of_ended: old.children_of_ended.convert(),
        failure_groups: Default::default(),
        held: Default::default(),
    };
    let salvaged_bytes: usize = batch.salvaged.values().map(|(_, it)| it.size_bytes()).sum();
    let mut saved_bytes = salvaged_bytes;
    // A home that is no stand-in has provisional outcomes only in a replica that waits to be salvaged. They are its last
    // ones, from records that may never have been committed.
    let doubtful = if is_own { old.provisional.len() as u64 } else { 0 };
    // They keep their order, so readers' positions and checksums stay valid.
    for outcome in old.outcomes.with_states_from(0).map(Arc::convert) {
        if batch.outcomes.len() + doubtful < old.outcomes.len() {
            saved_bytes += outcome.saved_bytes();
            batch.failure_groups.count_reports(&outcome.id, outcome.reports());
            home.outcome_store.push(&mut batch.outcomes, outcome);
        } else {
            home.salvaged
                .insert(key(outcome.id.clone()), Found { outcome, trust: Trust::Doubtful });
        }
    }
    home.uncopied.extend(batch.first_uncopied().map(|_| name.clone()));
    let bytes = salvaged_bytes + batch.outcomes.stored_bytes();
    home.batches.insert(name.clone(), batch);
    home.recount(name, 0, bytes, saved_bytes);
    old.left.into_iter().for_each(|((id, agent), saved)| home.keep_left(&key(id), agent, saved));
    for (id, launch) in old.running {
        super::launches::add_record(home, &key(id), launch);
    }
}

impl Convert for v10::agent::report::Outcome {
    type New = Outcome;

    fn convert(self) -> Outcome {
        Outcome {
            id: self.id,
            result: self.result.convert(),
            output: self.output,
            after_gap_bytes: self.after_gap_bytes,
            arrival: Vec::new(),
            failures: self.failures.convert(),
            dead_letters: self.dead_letters,
            trace: self.trace.convert(),
            has_dropped_output: self.has_dropped_output,
            leftovers: self.leftovers.convert(),
            options: Vec::new(),
        }
    }
}

impl Convert for v10::command::Failed {
    type New = Failed;

    fn convert(self) -> Failed {
        Failed {
            id: self.id,
            agent: self.agent,
            kind: self.kind,
            site: None,
            message: self.message,
            place: self.place,
            at: self.at,
        }
    }
}
