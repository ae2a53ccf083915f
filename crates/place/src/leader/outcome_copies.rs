//! Sending outcomes to witnesses, and judging the copies that arrive. `state/outcome_copies.rs` explains the protocol.
//!
//! Each list of outcomes has one letter on its way at a time, and what ends meanwhile goes in the next. So the busier a
//! home is, the larger its letters are. If the witness refuses or stays silent, the next one is asked too, and the
//! first to accept counts. A new leader may send a letter again, which does no harm.
//!
//! Copies must not crowd out a small place's own work. So a witness at first takes them only if half its room is free.
//! Once a few have refused, the home insists at the one that has most room.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::RefusalReason;

use super::Leader;
use super::salvage;
use super::witness::WITNESS_TIMEOUT;
use crate::agent::report::Outcome;
use crate::command::Salvaged;
use crate::command::view::{Cause, Example, WaitGroup, Waited};
use crate::common::directory::Directory;
use crate::handoff::outcome_copies::{Consignment, CopyChange, CopyLetter, Purpose, Urgency};
use crate::home::{ListId, Verdict};
use crate::host::Context;
use crate::ids::{Era, LaunchKey, Moment, Name, PlaceId, owner_of};
use crate::record::Change;
use crate::state::{Due, Stored};

/// So many lists are repaired or returned at once. Outcomes that wait to be shown never wait for those.
const BACKLOG_LISTS_MAX: usize = 8;
/// A letter gets the time that it would take at this rate, for each witness that has been asked.
const BYTES_PER_MICROSECOND: usize = 8;
/// Once every witness has been asked, one is asked again this often.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// For this long, a place that has refused one letter is asked to take others only if the home insists.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
const REFUSALS_BEFORE_INSISTING: usize = 4;
/// It insists sooner once refusals have cost this much time. Those of a large letter could otherwise be forgotten
/// faster than they come.
const WASTED_TIME_MAX: Duration = Duration::from_secs(4);
/// A larger letter waits for room in memory (`load.rs`).
const UNCHECKED_BYTES_MAX: usize = 2 << 20;
/// While this many have not answered a letter, it goes to no further place that is known to be silent.
const SILENT_WITNESSES_MAX: usize = 3;

/// How many thirty-seconds of its memory and of its disk a witness leaves free. The accounts hold back much more than
/// the negative ones take, and the report on a launch that has used up all the room must still get through.
fn spared(urgency: Urgency) -> [i64; 2] {
    match urgency {
        Urgency::Low => [16, 16],
        Urgency::Medium => [8, 8],
        Urgency::High => [-16, -1],
    }
}

/// The same, if it is to take the whole states of failed agents too.
const SPARED_BY_STATES: [i64; 2] = [24, 24];

type Ranking = Arc<[PlaceId]>;

#[derive(Default)]
pub struct Copier {
    deliveries: BTreeMap<(ListId, Purpose), Delivery>,
    /// When to look at what is owed. Most turns have no need to.
    due: Option<Moment>,
    /// What [`Directory::witnesses_of`] gave for this directory, once that has been needed.
    ranking: Option<(Arc<Directory>, Option<Ranking>)>,
    /// The places that have refused lately, each with when, and with the room that it has last reported.
    shunned: BTreeMap<PlaceId, (Moment, i32)>,
    /// See [`Advice::free_mib`](crate::Advice::free_mib).
    pub free_mib: i32,
    /// A fence drops letters without a verdict, so every delivery begins again in a new era.
    era: Era,
}

/// The tries to deliver the first outcomes that one list owes.
struct Delivery {
    start: u64,
    since: Moment,
    due: Moment,
    /// The places that have been asked, each with when it refused, if it has.
    asked: BTreeMap<PlaceId, Option<Moment>>,
    /// The place that was asked last, the first launch in its letter, and how long that takes to send.
    last: Option<(PlaceId, Name, Duration)>,
    /// How many outcomes wait, in the letter and behind it.
    count: u64,
    /// Every place that answers has refused.
    lacks_room: bool,
    wasted_time: Duration,
    memory: Memory,
}

/// Whether there is room for a delivery's next letter.
#[derive(Clone, Copy, Default, PartialEq)]
enum Memory {
    #[default]
    Unasked,
    Awaited,
    Given,
}

impl Delivery {
    fn new(start: u64, now: Moment) -> Delivery {
        let (asked, last, count, lacks_room, wasted_time, memory) = Default::default();
        Delivery {
            start,
            since: now,
            due: now,
            asked,
            last,
            count,
            lacks_room,
            wasted_time,
            memory,
        }
    }
}

impl Copier {
    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        self.due.map(|due| due.max(now))
    }

    pub fn note_owed(&mut self) {
        self.due = Some(Moment::default());
    }

    pub fn give_room(&mut self, batch: &Name) {
        let mut all = self.deliveries.iter_mut();
        if let Some((_, it)) =
            all.find(|((list, _), it)| list.batch == *batch && it.memory == Memory::Awaited)
        {
            (it.memory, it.due) = (Memory::Given, Moment::default());
            self.note_owed();
        }
    }

    /// The other open places, with the best witness first.
    pub fn witnesses(&mut self, place: PlaceId, directory: &Arc<Directory>) -> Ranking {
        self.ranking_in(directory)
            .get_or_insert_with(|| directory.witnesses_of(place).into())
            .clone()
    }

    fn ranking_in(&mut self, directory: &Arc<Directory>) -> &mut Option<Ranking> {
        self.ranking.take_if(|(known, _)| !Arc::ptr_eq(known, directory));
        if self.ranking.is_none() {
            self.note_owed();
        }
        &mut self.ranking.get_or_insert_with(|| (directory.clone(), None)).1
    }

    /// The outcomes that wait for another place, for `stuck`.
    pub fn waits(&self, place: PlaceId, context: Context<'_>) -> Vec<WaitGroup> {
        let group = |((list, purpose), delivery): (&(ListId, Purpose), &Delivery)| {
            let (to, id, _) = delivery.last.clone()?;
            let cause = match purpose {
                Purpose::Show | Purpose::Repair => Cause::Copying,
                Purpose::Return { .. } => Cause::Reporting,
            };
            let wait = Waited::at_least(cause, context.now.since(delivery.since));
            let wait = wait.towards(context.directory.resolve(to));
            let launch = LaunchKey { batch: list.batch.clone(), id };
            Some(WaitGroup {
                trouble: None,
                count: delivery.count,
                longest: vec![Example { launch, place, wait }],
            })
        };
        self.deliveries.iter().filter_map(group).collect()
    }
}

impl Leader {
    /// Sends whatever outcomes are owed and due.
    pub(super) fn review_outcome_copies(&mut self, context: Context<'_>) {
        self.copier.ranking_in(context.directory);
        if self.copier.due.take_if(|due| *due <= context.now).is_none() {
            return;
        }
        let (state, mut earlier) =
            (self.draft.state(), std::mem::take(&mut self.copier.deliveries));
        if std::mem::replace(&mut self.copier.era, state.loss_recovery.era()) != self.copier.era {
            earlier.clear();
        }
        let is_alone = context.directory.open_after(state.id).next().is_none();
        let repairs = state.outcomes_to_repair().take_while(|_| !is_alone);
        let owed = state.outcomes_to_show().chain(state.outcomes_to_return()).chain(repairs);
        let owed: Vec<Consignment> = owed.collect();
        // Its outbox must drain. The successor sends what is left, unless the place thaws.
        if state.lifecycle.is_frozen() {
            self.copier.due = (!owed.is_empty()).then_some(context.now + WITNESS_TIMEOUT);
            return;
        }
        let mut backlog_lists = 0;
        for owed in owed {
            let (key, start) = ((owed.list.clone(), owed.purpose), owed.positions.start);
            let known = earlier.remove(&key).filter(|it| it.start == start);
            let is_backlog = owed.purpose != Purpose::Show;
            if is_backlog && backlog_lists >= BACKLOG_LISTS_MAX && known.is_none() {
                continue;
            }
            let mut delivery = known.unwrap_or_else(|| Delivery::new(start, context.now));
            delivery.count = owed.positions.end - start;
            if delivery.due <= context.now {
                self.deliver(context, &mut delivery, owed);
            }
            backlog_lists += usize::from(is_backlog && !delivery.lacks_room);
            self.copier.due = Some(self.copier.due.map_or(delivery.due, |it| it.min(delivery.due)));
            self.copier.deliveries.insert(key, delivery);
        }
    }

    fn deliver(&mut self, context: Context<'_>, delivery: &mut Delivery, mut owed: Consignment) {
        delivery.due = context.now + WITNESS_TIMEOUT * context.slowdown;
        if delivery.memory == Memory::Awaited {
            return;
        }
        self.copier.shunned.retain(|_, (at, _)| context.now.since(*at) < SHUNNED_FOR);
        let places = match owed.purpose {
            Purpose::Return { .. } => [owed.list.home].into(),
            _ => self.copier.witnesses(self.draft.state().id, context.directory),
        };
        let unasked = || places.iter().copied().filter(|it| !delivery.asked.contains_key(it));
        let answering = || unasked().filter(|it| self.answers(context, *it));
        let shunned = &self.copier.shunned;
        let roomy = answering().find(|it| !shunned.contains_key(it));
        let roomy = roomy.filter(|_| {
            shunned.len() < REFUSALS_BEFORE_INSISTING && delivery.wasted_time < WASTED_TIME_MAX
        });
        let roomiest = || answering().min_by_key(|it| Reverse(shunned.get(it).map(|(_, mib)| mib)));
        let promising = roomy.or_else(roomiest);
        owed.urgency = match owed.purpose {
            Purpose::Return { .. } => Urgency::High,
            _ if roomy.is_some() => Urgency::Low,
            Purpose::Repair => Urgency::Medium,
            Purpose::Show => Urgency::High,
        };
        if promising.is_none()
            && owed.purpose == Purpose::Show
            && (places.is_empty() || !context.needs_witnesses)
        {
            return self.show_alone(context, owed, places.is_empty());
        }
        let refusals = || delivery.asked.iter().filter_map(|(place, at)| Some(((*at)?, *place)));
        let may_ask_silent = delivery.asked.len() - refusals().count() < SILENT_WITNESSES_MAX;
        let silent = || unasked().next().filter(|_| may_ask_silent);
        // Each try costs records, which could take the room that is needed to forget a batch.
        let refuser = || Some(refusals().min().filter(|_| !context.room.has_short_disk)?.1);
        let chosen = promising.or_else(silent).or_else(refuser);
        delivery.lacks_room |= promising.is_none() && refusals().next().is_some();
        let Some(to) = chosen else { return };
        let Some((first, bytes)) = self.draft.state().fit_to_a_letter(&mut owed) else { return };
        if std::mem::take(&mut delivery.memory) == Memory::Unasked && bytes > UNCHECKED_BYTES_MAX {
            delivery.memory = Memory::Awaited;
            let launch = LaunchKey { batch: owed.list.batch, id: first };
            return self.loader.push(Due { launch, what: Stored::Copy, bytes: bytes as u64 });
        }
        let sending = Duration::from_micros((bytes / BYTES_PER_MICROSECOND) as u64);
        delivery.asked.insert(to, None);
        let unanswered = delivery.asked.values().filter(|it| it.is_none()).count();
        delivery.due = delivery.due + sending * unanswered as u32;
        delivery.last = Some((to, first, sending));
        self.change_copies(CopyChange::Send { to, consignment: owed });
    }

    fn show_alone(&mut self, context: Context<'_>, owed: Consignment, is_only_place: bool) {
        let (list, end) = (owed.list.clone(), owed.positions.end);
        self.change_copies(CopyChange::ShowAlone { list, end });
        if is_only_place {
            self.release_arguments(context, owed);
        }
        self.copier.note_owed();
    }

    fn release_arguments(&mut self, context: Context<'_>, consignment: Consignment) {
        let registrars = context.directory.registrars();
        self.change_copies(CopyChange::Release { consignment, registrars });
    }

    fn change_copies(&mut self, change: CopyChange) {
        self.draft.change(Change::Outcomes(Box::new(change)));
    }

    /// Acts on the verdict on a consignment, which is recorded in the same record.
    pub(super) fn hear_of_consignment(
        &mut self,
        context: Context<'_>,
        to: PlaceId,
        consignment: Consignment,
        verdict: Verdict,
        free_mib: i32,
    ) {
        self.copier.note_owed();
        self.loader.note_copied(&consignment.list.batch);
        if verdict == Verdict::Accepted {
            self.copier.shunned.entry(to).and_modify(|it| it.1 = free_mib);
            if self.draft.state().counts_as_witness(to) {
                self.release_arguments(context, consignment);
            }
            return;
        }
        self.copier.shunned.insert(to, (context.now, free_mib));
        if let Some(delivery) =
            self.copier.deliveries.get_mut(&(consignment.list, consignment.purpose))
            && let Some((last, _, sending)) = delivery.last
            && delivery.start == consignment.positions.start
        {
            match consignment.urgency {
                Urgency::Low => delivery.asked.remove(&to),
                _ => delivery.asked.insert(to, Some(context.now)),
            };
            if last == to {
                delivery.wasted_time = context.now.since(delivery.since) + sending;
                delivery.due = context.now + sending + ASK_AGAIN_AFTER * delivery.lacks_room.into();
            }
        }
    }

    /// Whether a retirement or a loss recovery must still wait for outcomes to be delivered. Neither waits for
    /// room, because nobody can make any until it is over.
    pub(super) fn owes_outcomes(
        &mut self,
        context: Context<'_>,
        counts: fn(Purpose) -> bool,
    ) -> bool {
        self.copier.note_owed();
        self.review_outcome_copies(context);
        let state = self.draft.state();
        let mut moving = self.copier.deliveries.iter().filter(|(_, it)| !it.lacks_room);
        moving.any(|((list, purpose), it)| {
            counts(*purpose) && (*purpose != Purpose::Show || state.has_judged(list, it.start))
        })
    }

    /// The verdict on a letter for the home `at`. The letter may be made smaller.
    pub(super) fn admit_copy_letter(
        &mut self,
        context: Context<'_>,
        at: PlaceId,
        letter: &mut CopyLetter,
    ) -> Verdict {
        let rooms = context.room.memory.into_iter().chain(context.room.disk);
        self.copier.free_mib = rooms.map(|it| it.free_mib).min().unwrap_or(i32::MAX);
        // A letter that is refused is read all the same, so it must be emptied.
        let fits = match letter {
            CopyLetter::Copies { list, outcomes, urgency } => {
                let fits = self.fit_copies(context, owner_of(&list.batch), outcomes, *urgency);
                outcomes.retain(|_| fits);
                fits
            }
            CopyLetter::Returned(salvaged) => {
                let fits = matches!(self.fit_salvaged(context, at, salvaged), Ok(Some(_)));
                if !fits {
                    *salvaged = Salvaged::default();
                }
                fits
            }
            CopyLetter::Release { .. } => true,
        };
        if fits { Verdict::Accepted } else { Verdict::Refused(RefusalReason::Full) }
    }

    /// Whether there is room for these copies. Their whole states are dropped unless there is plenty.
    fn fit_copies(
        &self,
        context: Context<'_>,
        owner: &str,
        outcomes: &mut [Arc<Outcome>],
        urgency: Urgency,
    ) -> bool {
        let (state, room) = (self.draft.state(), context.room);
        let bytes = |all: &[Arc<Outcome>]| all.iter().map(|it| it.size_bytes() as u64).sum::<u64>();
        let uncounted_bytes = state.size_bytes().saturating_sub(room.counted_bytes);
        let fit = |bytes: u64, spared: [i64; 2]| {
            let mut rooms = [room.memory, room.disk].into_iter().zip(spared);
            let wanted = (uncounted_bytes + bytes) as i64;
            salvage::fits(context, bytes)
                && rooms.all(|(room, spared)| room.is_none_or(|it| it.free_bytes(spared) >= wanted))
        };
        if !fit(bytes(outcomes), SPARED_BY_STATES) {
            let with_states = outcomes.iter_mut().filter(|it| it.saved_bytes() > 0);
            with_states.for_each(|it| Arc::make_mut(it).drop_states());
        }
        let held_bytes: u64 = state.homes.values().map(|it| it.witnessed.bytes().of(owner)).sum();
        let share_bytes = match salvage::fits(context, bytes(outcomes)) {
            true => room.share_bytes,
            false => room.share_bytes.min(salvage::UNCHECKED_BYTES_MAX),
        };
        outcomes.is_empty()
            || held_bytes + bytes(outcomes) <= share_bytes
            || fit(bytes(outcomes), spared(urgency))
    }
}
