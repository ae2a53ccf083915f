//! How cancellations reach the agents at this place, and are announced to other places.

use std::sync::Arc;

use super::options::StateOption;
use super::rouse::Sweep;
use super::{Event, Item, State};
use crate::agent::cancellation::{
    Cancellation, CancellationList, InterruptedWait, Listed, Target, owners_only,
};
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::common::version::VERSION_16;
use crate::handoff::letter::Letter;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId, ResidentId};

/// The limit on the targets in all the letters of one record.
const ANNOUNCED_AT_ONCE_MAX: usize = 1 << 20;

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
        self.cancellations.cancelled_batches.add(&name);
        if reason.kills() {
            self.cancellations.killed_batches.add(&name);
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
        let names = self.cancellations.cancelled_batches.keys();
        names.filter_map(|name| Some((name.clone(), self.cancellations.of_batch(&name)?))).collect()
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
        cancellations: &[(Target, Cancellation)],
    ) {
        for (target, cancellation) in cancellations {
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

    fn listed(&self) -> Option<&Listed> {
        self.options.iter().find_map(|option| {
            if let StateOption::Listed(listed) = option { Some(&**listed) } else { None }
        })
    }

    /// Whether letters have any launch in them.
    pub(crate) fn lists_any_launch(&self) -> bool {
        self.listed().is_some_and(|it| !it.launches.is_empty())
    }

    /// The launch's cancellation, as letters have it now.
    pub(crate) fn listed_for(&self, launch: &LaunchKey) -> Option<Cancellation> {
        match self.version >= VERSION_16 {
            true => self.listed()?.launches.get(launch).copied(),
            false => self.cancellations.issued_for(launch),
        }
    }

    /// Those of the listed launches that are still to be stopped, each with its reason as it is now.
    pub(crate) fn launches_still_listed(&self) -> impl Iterator<Item = (&LaunchKey, Cancellation)> {
        let launches = self.listed().into_iter().flat_map(|it| it.launches.keys());
        launches.filter_map(|launch| Some((launch, self.cancellations.issued_for(launch)?)))
    }

    pub(crate) fn is_list_out_of_date(&self) -> bool {
        let mut listed = self.listed().into_iter().flat_map(|it| &it.launches);
        listed.any(|(launch, it)| self.cancellations.issued_for(launch) != Some(*it))
    }

    pub(super) fn relist(&mut self, added: &[LaunchKey]) {
        let added = added.iter().filter_map(|it| Some((it, self.cancellations.issued_for(it)?)));
        let all = self.launches_still_listed().chain(added);
        let launches = all.map(|(launch, it)| (launch.clone(), it)).collect();
        self.cancellations.version += 1;
        let listed = Listed { version: self.cancellations.version, launches };
        self.options.retain(|it| !matches!(it, StateOption::Listed(_)));
        self.options.push(StateOption::Listed(Arc::new(listed)));
    }

    /// Goes on with the letters of an earlier format, or of a retired home. If an owner was told that every place has heard
    /// of a cancellation, this place has too.
    pub(super) fn relist_what_was_heard(&mut self) {
        if self.version >= VERSION_16 && !self.cancellations.announced.is_empty() {
            let heard = self.cancellations.heard.keys().filter(|it| it.agent.is_none());
            self.relist(&Vec::from_iter(heard.map(|it| it.launch.clone())));
        }
    }

    /// The version of the list that letters have, and whether that list is empty.
    fn list_version(&self) -> (u64, bool) {
        match self.version >= VERSION_16 {
            true => (self.listed().map_or(0, |it| it.version), !self.lists_any_launch()),
            false => (self.cancellations.version(), self.cancellations.issued.is_empty()),
        }
    }

    /// Whether the place has yet to be sent the list.
    pub(crate) fn is_behind(&self, place: PlaceId) -> bool {
        let (version, is_empty) = self.list_version();
        self.cancellations.announced.get(&place).map_or(!is_empty, |sent| *sent < version)
    }

    pub(super) fn announce(&mut self, places: &[PlaceId], events: &mut Vec<Event>) {
        let (version, is_empty) = self.list_version();
        let mut cancellations: CancellationList = Arc::new(if self.version >= VERSION_16 {
            let listed = self.listed().into_iter().flat_map(|it| &it.launches);
            listed.map(|(key, it)| (Target { launch: key.clone(), agent: None }, *it)).collect()
        } else {
            self.cancellations.issued.iter().map(|(target, it)| (target.clone(), *it)).collect()
        });
        // Only an earlier release writes such a record, which killed it. Nothing that is applied later depends on what
        // a letter in the outbox lists, so a replica of that release may have the whole list beside this one.
        if cancellations.len() * places.len() > ANNOUNCED_AT_ONCE_MAX {
            cancellations = owners_only(&cancellations);
        }
        let predecessors: Vec<PlaceId> =
            self.homes.keys().copied().filter(|home| *home != self.id).collect();
        for place in places {
            match is_empty {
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
