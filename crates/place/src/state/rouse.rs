//! Ending the waits that are overdue, because their time has come or their agents are cancelled.
//!
//! Millions of parked agents may be overdue at once, and each takes memory once it is awake. So neither the clock nor
//! the cancellation of a batch wakes any. The leader *rouses* them one by one, as fast as it can run them
//! (`leader/rouse.rs`).
//!
//! That delay changes nothing else. If an alarm or a letter reaches a cancelled agent or launch record first, the
//! cancellation is applied before it.

use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use super::{Event, State};
use crate::agent::resident::{Wait, Wakeup};
use crate::common::version::VERSION_14;
use crate::home::Home;
use crate::ids::{LaunchKey, Name, PlaceId, ResidentId, Timestamp};
use crate::record::Lifecycle;
use crate::store::alarms::Alarms;

/// Each cancelled launch may have a sweep, so a turn looks at only the first few.
const SWEEPS_SEEN_MAX: usize = 64;

/// The parked residents among which a cancellation has yet to find its sleepers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sweep {
    Launch(LaunchKey),
    Batch(Name),
}

impl State {
    /// When there is next something to rouse. A place that has handed over its alarms must not act on them too.
    pub(crate) fn next_alarm(&self) -> Option<Timestamp> {
        let dues = self.next_sleeper().map(|(due, _)| due).into_iter();
        let dues = dues.chain(self.homes.values().filter_map(Home::next_timeout));
        let due =
            dues.chain((self.is_sweeping() || self.is_recounting()).then_some(self.clock)).min();
        due.filter(|_| !matches!(self.lifecycle, Lifecycle::HandedOver { .. }))
    }

    /// Whether a cancellation has yet to reach some agents.
    pub(crate) fn is_sweeping(&self) -> bool {
        !self.sweeps.is_empty() || self.homes.values().any(|it| !it.untold.is_empty())
    }

    /// Whether a kill has yet to reach some agents, and rousing the others too would only list them (`due.rs`).
    pub(crate) fn is_sweeping_for_a_kill(&self) -> bool {
        let of_sweep = |sweep: &Sweep| match sweep {
            Sweep::Launch(launch) => self.cancellation_of_launch(launch),
            Sweep::Batch(batch) => self.cancellations.of_batch(batch),
        };
        let untold = self.homes.values().flat_map(|it| it.untold.values()).map(|(it, _)| *it);
        let mut reasons =
            untold.chain(self.sweeps.keys().take(SWEEPS_SEEN_MAX).filter_map(of_sweep));
        self.version >= VERSION_14 && reasons.any(|it| it.kills())
    }

    /// When the first sleep ends, and whether it goes by the time of day.
    fn next_sleeper(&self) -> Option<(Timestamp, bool)> {
        let appointment = self.appointments.next_due().map(|it| (self.steady_time(it, true), true));
        self.alarms.next_due().map(|due| (due, false)).into_iter().chain(appointment).min()
    }

    pub(super) fn alarms_by(&mut self, time_of_day: bool) -> &mut Alarms<ResidentId> {
        if time_of_day { &mut self.appointments } else { &mut self.alarms }
    }

    /// Does one piece of each kind of overdue work, so that no kind waits for all of another.
    pub(super) fn rouse(&mut self, events: &mut Vec<Event>) {
        self.tell_next_record(events);
        self.sweep_next_resident(events);
        self.end_next_sleep(events);
        self.time_out_next_receiver(events);
        self.recount_next_outcomes();
    }

    fn end_next_sleep(&mut self, events: &mut Vec<Event>) -> Option<()> {
        let (_, is_time_of_day) = self.next_sleeper().filter(|(due, _)| *due <= self.clock)?;
        let id = self.alarms_by(is_time_of_day).pop()?;
        let interruption = self.interruption_of(self.residents.get(id)?);
        self.wake(id, interruption.unwrap_or(Wakeup::Answer(Answer::Done)), events);
        Some(())
    }

    /// The home in which the first receiver times out, if `Change::Rouse` is applied at this time.
    fn home_with_timeout(&self, now: Timestamp) -> Option<(PlaceId, &Home)> {
        let is_due = |home: &Home| home.next_timeout().is_some_and(|due| due <= now);
        self.homes.iter().find(|(_, home)| is_due(home)).map(|(at, home)| (*at, home))
    }

    /// When that timeout was due, and the time of day that it shows to have passed if its receiver is at this place.
    pub(crate) fn overdue_timeout(&self, now: Timestamp) -> Option<(Timestamp, Option<Timestamp>)> {
        let (_, home) = self.home_with_timeout(now)?;
        let reading = || {
            let (key, agent) = home.timeouts.peek()?;
            let address = home.whole_launch(key)?.address_of_waiter(*agent)?;
            let id = Some(address.resident).filter(|_| address.place == self.id)?;
            if let Some(resident) = self.residents.active.get(&id) {
                return resident.reading_at_alarm();
            }
            let (found, outline) =
                self.residents.parked.rest_of_launch((key.clone(), id)).next()?;
            outline.resident.reading_at_alarm().filter(|_| found == id)
        };
        Some((home.next_timeout()?, reading()))
    }

    fn time_out_next_receiver(&mut self, events: &mut Vec<Event>) -> Option<()> {
        let (at, _) = self.home_with_timeout(self.clock)?;
        let (key, agent) = self.homes.get_mut(&at)?.timeouts.pop()?;
        self.with_launch(at, &key, events, |launch, effects| launch.time_out(agent, effects));
        Some(())
    }

    fn tell_next_record(&mut self, events: &mut Vec<Event>) -> Option<()> {
        let (&at, home) = self.homes.iter_mut().find(|(_, home)| !home.untold.is_empty())?;
        let (batch, (reason, from)) = home.untold.pop_first()?;
        let (key, _) = home.records_in(&batch, from).next()?;
        home.untold.insert(batch, (reason, smol_str::format_smolstr!("{}\0", key.id)));
        self.with_launch(at, &key, events, |launch, effects| launch.cancel(reason, effects));
        Some(())
    }

    /// Makes sure that these sleepers are woken, if they are cancelled. Every other kind of wait ends by itself, and
    /// the agent's next step then sees the cancellation.
    pub(super) fn begin_sweep(&mut self, sweep: Sweep) {
        if !self.residents.parked.is_empty() {
            let first = match &sweep {
                Sweep::Launch(launch) => launch.clone(),
                Sweep::Batch(batch) => LaunchKey { batch: batch.clone(), id: Name::default() },
            };
            self.sweeps.insert(sweep, (first, ResidentId(0)));
        }
    }

    fn sweep_next_resident(&mut self, events: &mut Vec<Event>) -> Option<()> {
        let (sweep, from) = self.sweeps.pop_first()?;
        let (id, outline) = match sweep {
            Sweep::Launch(_) => self.residents.parked.rest_of_launch(from).next(),
            Sweep::Batch(_) => self.residents.parked.rest_of_batch(from).next(),
        }?;
        self.sweeps.insert(sweep, (outline.resident.terms.launch.clone(), ResidentId(id.0 + 1)));
        if let Wait::Swapped(_) = outline.resident.wait {
            self.cancellation_of(&outline.resident)?;
            match self.version >= VERSION_14 {
                true => self.list_as_due(outline.resident.terms.launch.clone(), id, events),
                false => self.swap_in(id, events),
            }
            return Some(());
        }
        self.wake(id, self.interruption_of(&outline.resident)?, events);
        Some(())
    }
}
