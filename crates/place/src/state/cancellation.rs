//! How cancellations reach the agents at this place, and are announced to other places.

use super::rouse::Sweep;
use super::{Event, Item, State};
use crate::agent::cancellation::{Cancellation, InterruptedWait, Target};
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::handoff::letter::Letter;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, ResidentId};

impl State {
    pub(super) fn cancel(
        &mut self,
        home: PlaceId,
        key: &LaunchKey,
        reason: Cancellation,
        events: &mut Vec<Event>,
    ) {
        for launch in self.queue.remove_all(|each| each == key) {
            self.abandon(&launch, reason.describe(), events);
        }
        self.with_launch(home, key, events, |launch, effects| launch.cancel(reason, effects));
        // The client that cancelled the batch may have been interrupted before it had told every place.
        if let Some(of_batch) = self.cancellations.of_batch(&key.batch)
            && self.is_running(home, key)
            && of_batch.outranks(self.cancellations.issued_for(key))
        {
            self.issue(Target { launch: key.clone(), agent: None }, of_batch, events);
        }
    }

    pub(super) fn cancel_batch(
        &mut self,
        name: Name,
        reason: Cancellation,
        events: &mut Vec<Event>,
    ) {
        self.count_closing(&name);
        self.cancellations.cancelled_batches.insert(name.clone());
        if reason.kills() {
            self.cancellations.killed_batches.insert(name.clone());
        }
        for launch in self.queue.remove_all(|key| key.batch == name) {
            self.abandon(&launch, reason.describe(), events);
        }
        let reason = self.cancellations.of_batch(&name).unwrap_or(reason);
        for home in self.homes.values_mut().filter(|home| home.running_in(&name) > 0) {
            home.untold.insert(name.clone(), (reason, Name::default()));
        }
        self.begin_sweep(Sweep::Batch(name));
    }

    pub(super) fn issue(&mut self, target: Target, reason: Cancellation, events: &mut Vec<Event>) {
        events.push(Event::Cancelled(Box::new(target.clone()), reason));
        self.cancellations.issue(target, reason);
    }

    pub(super) fn cancelled_batches(&self) -> Vec<(Name, Cancellation)> {
        let names = self.cancellations.cancelled_batches.iter();
        names.filter_map(|name| Some((name.clone(), self.cancellations.of_batch(name)?))).collect()
    }

    /// Why this machine's innermost agent is cancelled, if this place knows that it is.
    pub(crate) fn cancellation_of(&self, resident: &Resident) -> Option<Cancellation> {
        self.cancellation_of_agent(&resident.terms.launch, resident.innermost())
    }

    pub(crate) fn cancellation_of_agent(
        &self,
        launch: &LaunchKey,
        agent: Option<AgentId>,
    ) -> Option<Cancellation> {
        // After a place is lost, an agent can outlive its launch record. If the owner has forgotten the
        // batch, the agent must stop.
        if self.loss_recovery.has_losses() && self.forgotten.contains(&launch.batch) {
            return Some(Cancellation::Killed);
        }
        self.heard_of(launch, agent)
    }

    /// Why none of this launch's agents may run again, as far as this place knows.
    pub(crate) fn cancellation_of_launch(&self, launch: &LaunchKey) -> Option<Cancellation> {
        self.heard_of(launch, None).filter(|cancellation| cancellation.kills())
    }

    fn heard_of(&self, launch: &LaunchKey, agent: Option<AgentId>) -> Option<Cancellation> {
        let heard = Target::find(&self.cancellations.heard, launch, agent).map(|(it, _)| *it);
        // An agent that is at its home need not wait for the announcement.
        let issued = Target::find(&self.cancellations.issued, launch, agent);
        let own = issued.copied().filter(|it| *it == Cancellation::ByHandle);
        Cancellation::strongest([self.cancellations.of_batch(&launch.batch), heard, own])
    }

    /// The wakeup that ends this resident's sleep at once, if there is one.
    pub(super) fn interruption_of(&self, resident: &Resident) -> Option<Wakeup> {
        let Wait::Sleep { .. } = resident.wait else { return None };
        let cancellation = self.cancellation_of(resident)?;
        resident.is_interrupted_by(cancellation).then(|| self.end_of_sleep(resident, cancellation))
    }

    fn end_of_sleep(&self, resident: &Resident, by: Cancellation) -> Wakeup {
        let wait = match resident.wait {
            Wait::Sleep { until, is_time_of_day } => {
                Some(InterruptedWait::Sleep { until, is_time_of_day })
            }
            _ => None,
        };
        Wakeup::interrupting(wait, by, self.version)
    }

    pub(super) fn stop_sleeper(
        &mut self,
        id: ResidentId,
        by: Cancellation,
        events: &mut Vec<Event>,
    ) {
        let wakeup = self.residents.get(id).map(|it| self.end_of_sleep(it, by));
        self.wake(id, wakeup.unwrap_or(Wakeup::Cancelled(by)), events);
    }

    pub(super) fn hear_of_cancellations(
        &mut self,
        (from, version): (PlaceId, u64),
        predecessors: &[PlaceId],
        cancellations: Vec<(Target, Cancellation)>,
    ) {
        for (target, cancellation) in &cancellations {
            if self.cancellations.heard.get(target).is_none_or(|(it, _)| it != cancellation) {
                self.begin_sweep(Sweep::Launch(target.launch.clone()));
            }
        }
        self.cancellations.hear(from, version, predecessors, cancellations);
    }

    /// Whether a list of cancellations is on its way to the place.
    pub(crate) fn is_announcing_to(&self, place: PlaceId) -> bool {
        self.outbox.towards(place).any(|(_, item)| match item {
            Item::Letter(letter) => matches!(**letter, Letter::Cancellations { .. }),
            Item::Hop(_) | Item::Launch(_) | Item::Outcomes(_) => false,
        })
    }

    pub(super) fn announce(&mut self, places: &[PlaceId], events: &mut Vec<Event>) {
        let version = self.cancellations.version();
        let cancellations: Vec<_> = self
            .cancellations
            .issued
            .iter()
            .map(|(target, cancellation)| (target.clone(), *cancellation))
            .collect();
        let predecessors: Vec<PlaceId> =
            self.homes.keys().copied().filter(|home| *home != self.id).collect();
        for place in places {
            match cancellations.is_empty() {
                true => self.cancellations.announced.remove(place),
                false => self.cancellations.announced.insert(*place, version),
            };
            self.outbox.push(
                *place,
                Item::letter(Letter::Cancellations {
                    version,
                    predecessors: predecessors.clone(),
                    cancellations: cancellations.clone(),
                }),
                events,
            );
        }
    }
}
