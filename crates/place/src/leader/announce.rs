//! Having every place store that an owner has cancelled a launch.
//!
//! Hints stop agents (`hinting.rs`). But the command that cancels one launch succeeds only once no agent of it can go on,
//! even at a place that has been down. So if that launch is still running a second later, its home sends letters, which
//! cost a commit at every place and cannot be lost. It does so even if the command no longer waits.
//!
//! Every place keeps every home's list, so all the lists together are bounded. Beyond that bound, the command waits until its
//! launch has ended, or another has. A home hears the others' lists like any place, and so knows how long they are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::draft::Draft;
use super::room::is_full_of_mail;
use crate::agent::cancellation::{Cancellation, Target, owners_only};
use crate::command::ClosedBatches;
use crate::common::version::VERSION_16;
use crate::handoff::letter::Letter;
use crate::host::Context;
use crate::ids::{LaunchKey, Moment, PlaceId};
use crate::record::Change;
use crate::state::State;

/// How long the hints are given to work before letters are sent.
const LETTERS_DELAY: Duration = Duration::from_secs(1);
/// Letters go to this many places at a time. The pause is [`LETTERS_DELAY`] while the nodes are full of letters.
const LETTERS_AT_ONCE_MAX: usize = 64;
const LETTERS_PAUSE: Duration = Duration::from_millis(10);
/// The bound on the targets that all places have heard together, which take about 40 MB, and its limits for one place.
const HEARD_IN_ALL_MAX: usize = 1 << 18;
const HEARD_MAX: [usize; 2] = [16, 4096];
/// The same for the lists of an earlier release, which had every cancellation.
const HEARD_OF_EARLIER_RELEASES_MAX: usize = 1 << 19;
const TELLERS_MAX: usize = 3;

/// The home's state for announcing cancellations.
#[derive(Default)]
pub struct Announcer {
    /// The launches whose owners wait for every place to hear, and since when. They ask a new leader again.
    awaited: BTreeMap<LaunchKey, Moment>,
    /// The launches for which an owner's cancellation has been issued since the list was last chosen.
    issued: BTreeSet<LaunchKey>,
    /// Whether the bound has kept one of those out of the letters.
    pub lacks_room: bool,
    /// The version of the cancellations at which no letter was left to send.
    announced_version: u64,
    /// How many places there were then. A place that was added since must be sent the list too.
    announced_places: usize,
    letters_due: Option<Moment>,
    /// Where the letters go on.
    next_place: PlaceId,
}

impl Announcer {
    /// An earlier leader may not have sent any letters.
    pub fn new(committed: &State) -> Announcer {
        let mut announcer = Announcer::default();
        committed.cancellations.issued.iter().for_each(|(target, it)| announcer.note(target, *it));
        announcer
    }

    /// Call this for each cancellation that is issued. That can be after its command has been answered: see
    /// [`Post::WaitsOn`](crate::agent::post::Post::WaitsOn).
    pub fn note(&mut self, target: &Target, cancellation: Cancellation) {
        if cancellation == Cancellation::Requested {
            self.issued.insert(target.launch.clone());
        }
    }

    pub fn await_letters(&mut self, launch: &LaunchKey, now: Moment) {
        self.awaited.entry(launch.clone()).or_insert(now);
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.letters_due
    }

    pub fn advance(&mut self, draft: &mut Draft, context: Context<'_>) {
        if self.announced_places != context.directory.places().len() {
            (self.announced_places, self.announced_version) = (context.directory.places().len(), 0);
        }
        tell_added_places(draft, context);
        // What a frozen place has not sent, its successor will.
        if draft.state().lifecycle.is_frozen() {
            self.letters_due = None;
            return;
        }
        if self.letters_due.take_if(|due| *due <= context.now).is_some() {
            self.send_letters(draft, context);
        }
        let state = draft.state();
        let has_listed = !state.cancellations.announced.is_empty() || state.lists_any_launch();
        if !self.awaited.is_empty()
            || !self.issued.is_empty()
            || (has_listed && state.cancellations.version() != self.announced_version)
        {
            self.letters_due.get_or_insert(context.now + LETTERS_DELAY);
        }
    }

    /// A place that has not accepted the previous list is not sent another, so an unresponsive place
    /// costs only one letter.
    fn send_letters(&mut self, draft: &mut Draft, context: Context<'_>) {
        let from = std::mem::take(&mut self.next_place);
        if from == PlaceId::default() && !self.choose_list(draft, context) {
            self.announced_version = draft.state().cancellations.version();
            return;
        }
        let state = draft.state();
        let behind = || context.directory.living().filter(|place| state.is_behind(*place));
        if behind().next().is_none() {
            self.announced_version = state.cancellations.version();
            self.awaited.retain(|launch, _| state.listed_for(launch).is_none());
        }
        let mut free = behind().filter(|place| *place >= from && !state.is_announcing_to(*place));
        let places = Vec::from_iter(free.by_ref().take(LETTERS_AT_ONCE_MAX));
        if let Some(next) = free.next() {
            let is_crowded = context.room.is_busy || is_full_of_mail(context);
            let pause = if is_crowded { LETTERS_DELAY } else { LETTERS_PAUSE };
            (self.next_place, self.letters_due) = (next, Some(context.now + pause));
        }
        drop(free);
        if !places.is_empty() {
            draft.change(Change::Announce(places));
        }
    }

    /// Brings the list that letters have up to date, and returns whether it may be sent.
    fn choose_list(&mut self, draft: &mut Draft, context: Context<'_>) -> bool {
        let (state, cancellations) = (draft.state(), &draft.state().cancellations);
        for launch in std::mem::take(&mut self.issued) {
            // An agent may have told the home of its batch's cancellation, which the client takes to every place.
            if cancellations.of_batch(&launch.batch).is_none() {
                self.await_letters(&launch, context.now);
            }
        }
        self.awaited.retain(|launch, _| cancellations.issued_for(launch).is_some());
        let [least, most] = HEARD_MAX;
        let heard_max = (HEARD_IN_ALL_MAX / context.directory.places().len()).clamp(least, most);
        let of_others = cancellations.heard.values().filter(|(_, from)| *from != state.id).count();
        let mut room = heard_max.saturating_sub(of_others);
        if state.version < VERSION_16 {
            // The list is all that the home has cancelled.
            self.lacks_room = cancellations.issued.len() > room;
            let is_wanted = !self.awaited.is_empty() && !self.lacks_room;
            return is_wanted || cancellations.issued.is_empty();
        }
        room = room.saturating_sub(state.launches_still_listed().count());
        // Other homes may be about to take the same room.
        if context.hints.len() > heard_max {
            room = room.min(1);
        }
        let ripe = self.awaited.iter().filter(|(launch, since)| {
            **since + LETTERS_DELAY <= context.now && state.listed_for(launch).is_none()
        });
        let (mut added, mut lacks_room) = (Vec::<LaunchKey>::new(), false);
        for (launch, _) in ripe {
            // One owner's launches must not keep out another's.
            let is_first = || {
                let heard = cancellations.heard.keys().map(|it| &it.launch);
                heard.chain(&added).all(|it| it.owner() != launch.owner())
            };
            match added.len() < room || is_first() {
                true => added.push(launch.clone()),
                false => lacks_room = true,
            }
        }
        self.lacks_room = lacks_room;
        if !added.is_empty() || state.is_list_out_of_date() {
            draft.change(Change::Relist(added));
        }
        true
    }
}

/// A home of an earlier release sends all its cancellations to every place, and many such lists fill a node. Beyond a bound,
/// the place stores only what owners have asked for. The rest is left to hints.
pub fn shorten_earlier_list(state: &State, context: Context<'_>, letter: &mut Letter) {
    if let Letter::Cancellations { cancellations, .. } = letter
        && state.version < VERSION_16
        && state.cancellations.heard.len() + cancellations.len()
            > HEARD_OF_EARLIER_RELEASES_MAX / context.directory.places().len()
    {
        *cancellations = owners_only(cancellations);
    }
}

/// `place add` copies the names of closed batches to the new place, but it may be interrupted. So the
/// oldest few places send them too, whenever they first hear of it. Those may have missed a name in an outage, so the
/// registries do the same.
fn tell_added_places(draft: &mut Draft, context: Context<'_>) {
    let (state, directory) = (draft.state(), context.directory);
    if state.is_newcomer {
        // If every older place has been lost, the operator has accepted the loss of the names.
        if directory.living().next() == Some(state.id) && !state.lifecycle.is_frozen() {
            let closed = ClosedBatches { is_complete: true, ..state.closed_batches() };
            let letter = Box::new(Letter::ClosedBatches(closed));
            draft.change(Change::Read { at: state.id, from: state.id, letter });
        }
        return;
    }
    let first = state.places_told.0.max(directory.registrars().end);
    let untold: Vec<_> = (first..directory.places().len() as u32).map(PlaceId).collect();
    let is_among_oldest = || directory.living().take(TELLERS_MAX).any(|place| place == state.id);
    let tells = || is_among_oldest() || directory.is_registry(state.id);
    if !untold.is_empty() && !state.lifecycle.is_frozen() && tells() {
        draft.change(Change::TellAddedPlaces(untold));
    }
}
