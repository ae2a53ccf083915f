//! Walking through everything that waits at a place, one page at a time, and saying what each item
//! waits for.

use std::time::Duration;

use super::Inspector;
use crate::agent::post::{Post, Posts};
use crate::agent::resident::{Resident, Wait};
use crate::command::view::{Bookmark, Cause, Example, Seen, Undelivered, Waited};
use crate::common::version::VERSION_15;
use crate::handoff::letter::Letter;
use crate::home::Home;
use crate::home::launch::Launch;
use crate::ids::{AgentId, LaunchKey, PlaceId, ResidentId, Sequence};
use crate::state::{Item, Queued};
use crate::store::map::Value;

/// An agent that retries after a refusal is shown as refused, unless it has been running or in doubt
/// for this long.
const RETRY_TIME_MAX: Duration = Duration::from_secs(2);

/// An agent whose sleep ended so long ago is in line for a step.
const OVERDUE_MIN: Duration = Duration::from_millis(20);

/// Reading this much of a launch record takes about as long as any other item of a walk.
const BYTES_PER_STOP: usize = 1 << 10;

/// One item of a walk. An item that is not an agent's wait has `None`, but still counts towards the
/// page's limit, because it takes time to visit.
pub type Stop = (Bookmark, Option<(LaunchKey, Seen)>);

impl<'a> Inspector<'a> {
    /// Walks the active and the parked residents, the outbox, and the launches that wait to start. With `only`, it may
    /// leave out those of other launches.
    pub(super) fn walk_agents(
        self,
        from: &Bookmark,
        only: Option<&LaunchKey>,
    ) -> impl Iterator<Item = Stop> + use<'a> {
        let (resident, item, queued) = match *from {
            Bookmark::Start => Default::default(),
            Bookmark::Resident(id) => (id, Default::default(), Default::default()),
            Bookmark::Parked(..) => (PAST_RESIDENTS, Default::default(), Default::default()),
            Bookmark::Outbox(to, sequence) => (PAST_RESIDENTS, (to, sequence), Default::default()),
            Bookmark::Queue(order) => (PAST_RESIDENTS, PAST_OUTBOX, order),
            Bookmark::Mailbox(..) => (PAST_RESIDENTS, PAST_OUTBOX, u64::MAX),
        };
        let residents = self.state.residents.active_from(resident);
        let residents =
            residents.map(move |(id, it)| (Bookmark::Resident(id), self.resident(id, it)));
        let items = self.state.outbox.starting_at(item).map(move |(&(to, sequence), item)| {
            (Bookmark::Outbox(to, sequence), self.item(to, sequence, item))
        });
        let queue = self
            .state
            .queue
            .starting_at(queued)
            .map(move |(&order, queued)| (Bookmark::Queue(order), Some(self.queued(queued))));
        residents.chain(self.walk_parked(from, only)).chain(items).chain(queue)
    }

    fn walk_parked(
        self,
        from: &Bookmark,
        only: Option<&LaunchKey>,
    ) -> impl Iterator<Item = Stop> + use<'a> {
        let first = match from {
            Bookmark::Start | Bookmark::Resident(_) => {
                Some(only.map(|it| (it.clone(), ResidentId(0))))
            }
            Bookmark::Parked(launch, id) => Some(Some((launch.clone(), *id))),
            _ => None,
        };
        let (parked, only) = (&self.state.residents.parked, only.cloned());
        let all =
            first.filter(|_| !parked.is_empty()).into_iter().flat_map(|it| parked.starting_at(it));
        all.map_while(move |(id, outline)| {
            let launch = &outline.resident.terms.launch;
            let stop =
                || (Bookmark::Parked(launch.clone(), id), self.resident(id, &outline.resident));
            only.as_ref().is_none_or(|it| it == launch).then(stop)
        })
    }

    /// The agents that wait at this home, wherever they are.
    pub(super) fn walk_mailboxes(self, from: &Bookmark) -> impl Iterator<Item = Stop> + use<'a> {
        let (first_home, first_key, first_agent) = match from.clone() {
            Bookmark::Mailbox(home, key, agent) => (home, Some(key), agent),
            _ => Default::default(),
        };
        self.state.homes.range(first_home..).flat_map(move |(&id, home)| {
            let first_key = first_key.clone().filter(|_| id == first_home);
            home.running_from(first_key.clone()).flat_map(move |(key, launch)| {
                let is_resumed = first_key.as_ref() == Some(&key);
                let first = if is_resumed { first_agent } else { AgentId(0) };
                let itself = (Bookmark::Mailbox(id, key.clone(), first), None);
                let unwinding = self.unwinding(&launch, home).filter(|_| !is_resumed);
                let unwinding = unwinding.map(|it| (itself.0.clone(), Some((key.clone(), it))));
                let weight =
                    if is_resumed { 0 } else { 1 + launch.memory_bytes() / BYTES_PER_STOP };
                let mut next = Some(first);
                let members = std::iter::from_fn(move || {
                    let launch = home.with_parts(&launch);
                    let agent = launch.members_from(next?).next()?;
                    next = agent.0.checked_add(1).map(AgentId);
                    let seen = launch.waiter(agent, home.clock(self.now));
                    Some((
                        Bookmark::Mailbox(id, key.clone(), agent),
                        seen.map(|it| (key.clone(), it)),
                    ))
                });
                unwinding.into_iter().chain(std::iter::repeat_n(itself, weight)).chain(members)
            })
        })
    }

    /// Describes a cancelled launch as a whole, because a loop that waits only in cleanups need never wait long.
    fn unwinding(self, launch: &Launch, home: &Home) -> Option<Seen> {
        let now = home.clock(self.now);
        let wait = match launch.cancelled_at() {
            Some(time) => Waited::new(Cause::Cleanup, Some(time), now),
            None => Waited::at_least(Cause::Cleanup, Duration::ZERO),
        };
        let is_shown =
            launch.is_cancelled() && !launch.is_killed() && self.state.version >= VERSION_15;
        is_shown.then(|| Seen::new(AgentId::FIRST, self.state.id, wait))
    }

    /// Describes the resident's innermost agent, which is the only one that can wait for anything
    /// outside the machine.
    fn resident(self, id: ResidentId, resident: &Resident) -> Option<(LaunchKey, Seen)> {
        let boundary = resident.boundaries.last()?;
        let due = match resident.wait {
            Wait::Sleep { until, is_time_of_day } => {
                Some(self.state.steady_time(until, is_time_of_day)).max(resident.since)
            }
            _ => resident.since,
        };
        let wait = match (self.lacks_room)(id) {
            true => Waited::new(Cause::Refused, due, self.now).towards(self.state.id),
            false if (self.awaits_home)(id) => {
                Waited::new(Cause::Home, due, self.now).towards(resident.terms.home)
            }
            false => self.wait_of(resident),
        };
        let seen = Seen::of(boundary, self.state.id, wait);
        Some((resident.terms.launch.clone(), seen))
    }

    fn wait_of(self, resident: &Resident) -> Waited {
        let waited = |cause| Waited::new(cause, resident.since, self.now);
        let is_brief = waited(Cause::Running).length < Some(RETRY_TIME_MAX);
        let is_in_a_loop = resident.refusals.as_ref().is_some_and(|it| it.is_in_a_loop());
        let (wait, is_retrying) = match resident.wait {
            Wait::Over(_) => (waited(Cause::Running), is_brief && is_in_a_loop),
            Wait::Hop { to, .. } => (waited(Cause::InDoubt).towards(to), is_brief),
            Wait::Sleep { until, is_time_of_day } => {
                let until = self.state.steady_time(until, is_time_of_day);
                let due = Some(until).max(resident.since);
                let wait = match Waited::new(Cause::Running, due, self.now) {
                    in_line if in_line.length >= Some(OVERDUE_MIN) => in_line,
                    _ => Waited { left: Some(until.since(self.now)), ..waited(Cause::Timer) },
                };
                (wait, is_in_a_loop)
            }
            Wait::Home { .. } if resident.held.is_some() => (waited(Cause::Held), false),
            Wait::Home { home, .. } => (waited(Cause::Home).towards(home), false),
            Wait::Swapped(_) => (waited(Cause::Refused).towards(self.state.id), false),
            Wait::Table { place } => (waited(Cause::Table).towards(place), false),
            Wait::Outside(ref wait) => {
                let resource = Some(wait.resource.clone());
                (Waited { resource, ..waited(Cause::Outside).towards(wait.place) }, false)
            }
        };
        match resident.refusals.as_ref().filter(|_| is_retrying) {
            Some(refusals) => Waited {
                refusals: refusals.count,
                ..Waited::new(Cause::Refused, refusals.since, self.now).towards(refusals.by)
            },
            None => wait,
        }
    }

    fn item(self, to: PlaceId, sequence: Sequence, item: &Item) -> Option<(LaunchKey, Seen)> {
        match item {
            // Such a launch is not acknowledged yet, and its client says what it waits for.
            Item::Hop(_) | Item::Launch(_) | Item::Outcomes(_) => None,
            Item::Letter(letter) => match &**letter {
                Letter::Posts(letter) => self.letter(to, sequence, letter),
                _ => None,
            },
        }
    }

    /// Describes a letter to a home. Any undelivered letter holds up its launch, because the home
    /// cannot read that machine's later letters before it.
    fn letter(self, to: PlaceId, sequence: Sequence, letter: &Posts) -> Option<(LaunchKey, Seen)> {
        let (agent, cause) = match letter.posts.last()? {
            Post::Ended { agent, .. } => (*agent, Cause::Reporting),
            _ => (letter.machine, Cause::Home),
        };
        let wait = Waited::at_least(cause, (self.offered_for)(to, sequence)?).towards(to);
        Some((letter.launch.clone(), Seen::new(agent, self.state.id, wait)))
    }

    /// The answer to an agent that is at this position in the outbox, if there is one. The answer names
    /// only a resident id, so only its destination knows which agent it is for.
    pub(super) fn undelivered(self, bookmark: &Bookmark) -> Option<(PlaceId, Undelivered)> {
        let Bookmark::Outbox(to, sequence) = *bookmark else { return None };
        let Item::Letter(letter) = self.state.outbox.get(to, sequence)? else { return None };
        let (Letter::Wakeup { resident, .. } | Letter::Delivery { resident, .. }) = **letter else {
            return None;
        };
        Some((to, Undelivered { resident, length: (self.offered_for)(to, sequence)? }))
    }

    /// The agent that still waits for this answer. A wait that began after the answer was offered is a
    /// different, later wait.
    pub(super) fn addressee(self, answer: Undelivered) -> Option<Example> {
        let resident = self.state.residents.get(answer.resident)?;
        let Wait::Home { home, .. } = resident.wait else { return None };
        let wait = Waited::at_least(Cause::Home, answer.length).towards(home);
        let is_as_old = self.now.since(resident.since?) >= answer.length;
        is_as_old.then(|| Example {
            launch: resident.terms.launch.clone(),
            place: self.state.id,
            wait,
        })
    }

    fn queued(self, queued: &Queued) -> (LaunchKey, Seen) {
        let wait = Waited::new(Cause::NotStarted, Some(queued.since), self.now);
        let seen = Seen::new(AgentId::FIRST, self.state.id, wait.towards(self.state.id));
        (queued.launch.terms.launch.clone(), seen)
    }
}

const PAST_PLACES: PlaceId = PlaceId(u32::MAX);
const PAST_RESIDENTS: ResidentId = ResidentId(u64::MAX);
const PAST_OUTBOX: (PlaceId, Sequence) = (PAST_PLACES, Sequence(0));
