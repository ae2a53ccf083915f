//! Deciding what may make a place larger, so that no node runs out of disk or memory. Everything counts against the
//! disk. Only work under way counts against memory, because a flush takes the rest out.
//!
//! Every byte of a place belongs to a *holder*, which is an owner or a table. There is one rule: **a holder
//! may grow only while it holds less than a few times the room that is still free.** This is the dynamic
//! threshold by which a network switch shares its buffers. The largest holder stops first, and leaves
//! room for the others. Each holder also has a small *share* that it may always use.
//!
//! What does not fit is put off, and nothing of it is stored:
//!
//! | what would grow | what happens |
//! |---|---|
//! | a launch, or a client's write | It is refused. |
//! | an arrival | It is refused as full. |
//! | a step | It is discarded, and runs again when there is room. |
//! | a letter | It gets no verdict, so its source offers it again. |
//! | a failed agent's state | It stays where the agent failed (`state/left.rs`). |
//!
//! A large step also waits while the copies of letters that are on their way take its room. That stops no launch. Since
//! those letters may be waiting for it, one such step goes ahead every few seconds.
//!
//! Whatever does not grow the place always goes ahead: reads, deletes, cancelling and forgetting. Nor does an arrival
//! need room on a disk that holds its source too. `pace.rs` keeps many places from taking the same room at once.
//!
//! Nothing here depends on how long something has waited, so an outage fails no launch. `shares.rs` keeps one launch
//! from taking all of its owner's room, and finds those that can never fit. `swap.rs` makes those that cannot
//! fit together take turns.
//!
//! Many launches may each need a little more before any of them can end and free what it holds. So one
//! of them at a time is *favoured*: its holder may take half of the room that it would otherwise leave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_machine::{Answer, RefusalReason, TableOperation};

use super::pace::Pace;
use super::schedule::BlockedSteps;
use super::shares::Addition;
use super::{Leader, salvage};
use crate::agent::cancellation::Cancellation;
use crate::agent::credit::ShareNews;
use crate::agent::launch::Terms;
use crate::agent::outside::CallLetter;
use crate::agent::post::{Post, Posts};
use crate::agent::resident::{Form, Resident, Traveller, Wait, Wakeup};
use crate::common::ledger::{SMALL_ANSWER_BYTES_MAX, Usage};
use crate::handoff::letter::Letter;
use crate::home::{CHILD_BYTES, Verdict};
use crate::host::{Context, Headroom, Room};
use crate::ids::{AgentId, LaunchKey, Moment, Name, PlaceId, ResidentId};
use crate::state::State;
use crate::step::Effects;
use crate::store::tables::Write;

/// A holder that is alone takes six sevenths of the room.
const HELD_PER_FREE_BYTE: i64 = 6;
/// [`Priority::Exchange`] overdraws memory less than a disk, because sleepers that wake take memory unasked.
const MEMORY_EXCHANGE: i64 = -6;
/// An agent of up to this part of the whole may overdraw the disks of a place where its owner has next to none.
const VISITOR_FRACTION: u64 = 4;
/// Growth up to this size is small. An agent that leaves or ends may always grow by this much.
const SMALL_BYTES_MAX: u64 = 16 << 10;
/// A step is steady if it adds less than this part of its agent's size.
const STEADY_FRACTION: u64 = 1024;
/// A holder that is alone can grow in large steps to a little over this part of the whole.
const ALONE_THIRTY_SECONDS_MAX: u64 = 24;
/// What an owner's letters may take of the free room, before every step that posts must wait for them.
const BACKLOG_FRACTION: i64 = 8;
/// A node is busy once about this part of its room in memory is on its way to the disks.
const BUSY_FRACTION: u32 = 8;
/// How long one launch is favoured at least. Finding out whether it has left takes a walk through the residents.
const FAVOUR_INTERVAL: Duration = Duration::from_secs(1);
/// What still waits for room is offered again well within this time.
const REFUSAL_MEMORY: Duration = Duration::from_secs(10);
/// After a place has refused an owner's agent for lack of room, that owner's new agents may not grow there for this long.
/// Otherwise they would take the room that each refused one frees while it sleeps, until all were on disk.
const NEWCOMERS_PAUSE: Duration = Duration::from_secs(1);
/// How often a step goes ahead although letters have taken its room.
const EXEMPTION_INTERVAL: Duration = Duration::from_secs(2);
pub const RECHECK_INTERVAL: Duration = Duration::from_millis(200);
const REVIEWED_AT_ONCE_MAX: usize = 2048;
const BULK_BYTES_MAX: usize = 4 << 20;
/// How much of the steps that busy nodes have held up is tried again at each review.
const RETRIED_BYTES_MAX: usize = 16 << 20;

/// What asks for room. Each value is how many thirty-seconds of the whole it must leave free. So new work
/// stops first, and the work that is under way has room to finish.
#[derive(Clone, Copy)]
pub enum Priority {
    /// More messages from a sender whose earlier ones have not been received.
    Credit = 8,
    Launch = 5,
    Start = 4,
    /// Messages that have been sent to a fuller mailbox than their sender's.
    Flood = 3,
    Large = 2,
    Small = 0,
    /// An arrival at a place that will free nothing by itself. The places may be waiting for each other, and the
    /// hop frees as much at its source, so it may overdraw.
    Exchange = -8,
    /// A large agent's step that leaves it about as large as it was. Otherwise an exchange would stop every agent.
    Steady = -12,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// The nodes' memory, or the limit on the size of a place.
    Memory,
    Disk,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Holder {
    Owner(Name),
    Table(Name),
}

/// A holder, and how much larger it would become.
#[derive(Clone)]
pub struct Growth {
    holder: Holder,
    pub bytes: u64,
    /// See [`Priority::Flood`].
    is_flood: bool,
    /// See [`Priority::Steady`].
    is_steady: bool,
    /// Whether it is the first step of a launch.
    is_first: bool,
}

impl Growth {
    fn new(holder: Holder, bytes: u64) -> Growth {
        Growth { holder, bytes, is_flood: false, is_steady: false, is_first: false }
    }
}

/// Whether the machine sends to a mailbox that holds more than its own. Very many senders can fill a place without
/// spending their credit, and must leave the receiver room to print or reply.
fn is_flood(
    state: &State,
    home: PlaceId,
    launch: &LaunchKey,
    machine: AgentId,
    posts: &[Post],
) -> bool {
    posts.iter().filter_map(Post::receiver).any(|to| {
        let record = state.homes.get(&home).and_then(|it| it.whole_launch(launch));
        record.is_some_and(|it| it.mailbox_bytes(to) > it.mailbox_bytes(machine))
    })
}

/// Why a step is held.
#[derive(Clone)]
pub enum Obstacle {
    Growth(Growth),
    /// It would add this many bytes to a launch that has used up its share.
    Share(Addition, u64),
    /// It would store this many bytes, and the nodes have many on their way already.
    Busy(usize),
    /// It would fit, but for the copies of the letters that are on their way.
    Mail(Growth),
}

#[derive(Clone, Default)]
pub struct Shortage {
    /// Where the next review of the steps that did not fit begins.
    reviewed: ResidentId,
    /// It stays favoured until it has no residents here.
    favoured: Option<LaunchKey>,
    next_favour: Moment,
    /// The residents whose next step need not wait for letters, and when another may join them.
    exempt: BTreeSet<ResidentId>,
    next_exemption: Moment,
    next_check: Moment,
    /// For display: until when a refused arrival or letter may be taken to wait still.
    short_until: Moment,
    /// The owner whose arrival was last refused, and when.
    refused: Option<(Holder, Moment)>,
    pub pace: Pace,
}

impl Shortage {
    pub fn next_deadline(&self, blocked: &BlockedSteps) -> Option<Moment> {
        blocked.any_lacks_room().then_some(self.next_check)
    }

    pub fn note_refusal(&mut self, now: Moment) {
        self.short_until = now + REFUSAL_MEMORY;
    }

    pub fn note_refused_arrival(&mut self, now: Moment, owner: &str) {
        self.note_refusal(now);
        self.refused = Some((Holder::Owner(owner.into()), now));
    }

    pub fn note_step(&mut self, id: ResidentId) {
        self.exempt.remove(&id);
        self.pace.end_pass(id);
    }
}

/// One of the limits on a place's size.
pub struct Bound {
    pub lack: Lack,
    pub whole_bytes: u64,
    /// It is negative if the place or its nodes hold too much already.
    pub free_bytes: i64,
}

pub fn bounds(state: &State, context: Context<'_>) -> impl Iterator<Item = Bound> + use<> {
    let (room, size_bytes) = (context.room, state.size_bytes());
    let uncounted_bytes = size_bytes.saturating_sub(room.counted_bytes);
    [(Lack::Memory, room.memory), (Lack::Disk, room.disk)].into_iter().filter_map(
        move |(lack, headroom)| {
            let free_bytes = headroom?.free_bytes(0) - uncounted_bytes as i64;
            Some(Bound { lack, whole_bytes: u64::from(headroom?.whole_mib) << 20, free_bytes })
        },
    )
}

/// What a holder has at the place.
#[derive(Clone, Copy)]
pub struct Holding {
    pub total_bytes: u64,
    /// The part that is work under way. It is `None` for a table, which needs no memory.
    pub working_bytes: Option<u64>,
}

impl Holding {
    /// For what stays in memory.
    pub fn of(bytes: u64) -> Holding {
        Holding { total_bytes: bytes, working_bytes: Some(bytes) }
    }

    fn halved(self) -> Holding {
        let working_bytes = self.working_bytes.map(|bytes| bytes / 2);
        Holding { total_bytes: self.total_bytes / 2, working_bytes }
    }
}

impl From<Usage> for Holding {
    fn from(usage: Usage) -> Holding {
        Holding { total_bytes: usage.total_bytes, working_bytes: Some(usage.working_bytes) }
    }
}

/// Whether a holder may grow by `more_bytes`.
pub fn check(
    state: &State,
    context: Context<'_>,
    priority: Priority,
    held: Holding,
    more_bytes: u64,
) -> Result<(), Lack> {
    let exceeded = bounds(state, context).find(|bound| {
        let held_bytes = match bound.lack {
            // Large records stay in memory too while they are in use.
            Lack::Memory => (held.working_bytes)
                .map(|it| it.max(held.total_bytes.saturating_sub(context.room.stored_bytes))),
            Lack::Disk => Some(held.total_bytes),
        };
        let reserved = match (priority, bound.lack) {
            (Priority::Exchange, Lack::Memory) => MEMORY_EXCHANGE,
            _ => priority as i64,
        };
        let left = bound.free_bytes - bound.whole_bytes as i64 / 32 * reserved - more_bytes as i64;
        let allowed = left.saturating_mul(HELD_PER_FREE_BYTE).max(context.room.share_bytes as i64);
        held_bytes.is_some_and(|held_bytes| (held_bytes + more_bytes) as i64 > allowed)
    });
    exceeded.map_or(Ok(()), |bound| Err(bound.lack))
}

/// Whether this much would not fit in memory even if the place's nodes held nothing else. A disk is never too small
/// for good, because another program may be what fills it.
pub fn can_never_fit(context: Context<'_>, bytes: u64) -> bool {
    let whole_bytes = context.room.memory.map_or(u64::MAX, |it| u64::from(it.whole_mib) << 20);
    bytes > whole_bytes / 32 * ALONE_THIRTY_SECONDS_MAX
}

/// Whether the disks have too little room for what the place holds to be written once more.
pub fn is_short_of_disk(context: Context<'_>) -> bool {
    let size_bytes = context.room.counted_bytes as i64;
    context.is_short_of_disk
        || context
            .room
            .disk
            .is_some_and(|it| it.free_bytes(16) < 0 || it.free_bytes(0) < size_bytes)
}

/// How much a tenant's steps may have on their way to the disks, besides one more step. While the nodes are busy,
/// a larger step waits. A record is copied several times on that way, even if the place does not grow.
pub fn bulk_bytes_max(context: Context<'_>) -> usize {
    let share_bytes = (context.room.share_bytes as usize).max(SMALL_BYTES_MAX as usize);
    if context.room.is_busy { share_bytes.min(BULK_BYTES_MAX) } else { BULK_BYTES_MAX }
}

/// The size up to which the place may grow by sending one owner's large answers to several places at once. Other
/// places count on the same free memory, so it is only a part of that.
pub fn roomy_bytes_max(context: Context<'_>) -> u64 {
    let Room { memory, counted_bytes, .. } = beside_mail(context).room;
    memory.map_or(u64::MAX, |it| counted_bytes.saturating_add_signed(it.free_bytes(16) / 4))
}

/// Whether the place's rows and results take over half of its disks. It is then full for a reason that no hop can end.
fn is_full_of_data(state: &State, context: Context<'_>) -> bool {
    let bytes = state.size_bytes().saturating_sub(state.residents.bytes().total());
    context.room.disk.is_some_and(|it| bytes >> 20 > u64::from(it.whole_mib / 2))
}

fn beside_mail(context: Context<'_>) -> Context<'_> {
    let memory = context.room.memory_beside_mail.or(context.room.memory);
    Context { room: Room { memory, ..context.room }, ..context }
}

/// How much memory the copies of the letters that are on their way are counted at.
fn mail_bytes(context: Context<'_>) -> i64 {
    let Room { memory, memory_beside_mail, .. } = context.room;
    memory.zip(memory_beside_mail).map_or(0, |(all, it)| all.free_bytes(0) - it.free_bytes(0))
}

/// Whether letters that are on their way take a good part of the memory that the nodes have in use.
pub fn is_full_of_mail(context: Context<'_>) -> bool {
    let bytes = mail_bytes(context);
    bytes > 0 && context.room.memory.is_some_and(|it| bytes >= -it.free_bytes(32) / 4)
}

/// Whether a letter of this size can never fit. It stays at its source until it is read, which may be on the same
/// nodes. There it counts for about half, as at any place that is not its node's largest.
fn can_never_deliver(context: Context<'_>, bytes: u64) -> bool {
    let at_source = (mail_bytes(context).max(0) as u64).min(bytes / 2);
    can_never_fit(context, bytes + at_source)
}

/// What an agent may add to the place as it leaves or ends is not counted, because that frees room.
fn net_bytes(bytes: usize, is_leaving: bool) -> u64 {
    Some(bytes as u64).filter(|it| !is_leaving || *it > SMALL_BYTES_MAX).unwrap_or(0)
}

impl Leader {
    fn held_by(&self, holder: &Holder) -> Holding {
        match holder {
            Holder::Owner(owner) => self.draft.state().usage_of(owner).into(),
            Holder::Table(table) => Holding {
                total_bytes: self.draft.state().tables.size_bytes_of(table),
                working_bytes: None,
            },
        }
    }

    pub(super) fn check_growth(&self, context: Context<'_>, growth: &Growth) -> Result<(), Lack> {
        // What all holders have together is quicker to find, and nearly always leaves room.
        let all = Holding::of(self.draft.state().size_bytes());
        self.check_holder(context, all, growth)
            .or_else(|_| self.check_holder(context, self.held_by(&growth.holder), growth))
    }

    /// The same for a step of this launch.
    fn check_step(
        &self,
        context: Context<'_>,
        launch: &LaunchKey,
        growth: &Growth,
    ) -> Result<(), Lack> {
        let is_favoured = self.shortage.favoured.as_ref() == Some(launch)
            && matches!(growth.holder, Holder::Owner(_))
            && !growth.is_flood;
        match is_favoured {
            true => self.check_holder(context, self.held_by(&growth.holder).halved(), growth),
            false => self.check_growth(context, growth),
        }
    }

    fn check_holder(
        &self,
        context: Context<'_>,
        held: Holding,
        growth: &Growth,
    ) -> Result<(), Lack> {
        let is_recent = |(holder, at): &(Holder, Moment)| {
            *holder == growth.holder && context.now < *at + NEWCOMERS_PAUSE
        };
        let priority = match growth.bytes {
            0 => return Ok(()),
            _ if growth.is_flood => Priority::Flood,
            1..=SMALL_BYTES_MAX if growth.is_steady => Priority::Steady,
            1..=SMALL_BYTES_MAX => Priority::Small,
            _ if growth.is_first && self.shortage.refused.as_ref().is_some_and(is_recent) => {
                return Err(Lack::Memory);
            }
            _ => Priority::Large,
        };
        check(self.draft.state(), self.after_loads(context), priority, held, growth.bytes)
    }

    /// The first table that has no room for these writes.
    pub(super) fn lack_for_writes(&self, context: Context<'_>, writes: &[Write]) -> Option<Growth> {
        self.growths_by(writes).find(|growth| self.check_growth(context, growth).is_err())
    }

    fn growths_by(&self, writes: &[Write]) -> impl Iterator<Item = Growth> {
        let tables = self.draft.tables();
        writes.chunk_by(|a, b| a.table == b.table).map(|writes| {
            let of_write = |it: &Write| tables.growth_by(it);
            let bytes = writes.iter().map(of_write).sum::<i64>().max(0) as u64;
            Growth::new(Holder::Table(writes[0].table.clone()), bytes)
        })
    }

    pub(super) fn lack_for(&self, context: Context<'_>, owner: &str, bytes: usize) -> Option<Lack> {
        let growth = Growth::new(Holder::Owner(owner.into()), bytes as u64);
        self.check_growth(context, &growth).err()
    }

    pub(super) fn has_room_for_arrival(
        &self,
        context: Context<'_>,
        source: PlaceId,
        traveller: &Traveller,
        bytes: usize,
    ) -> bool {
        // A node that holds both places needs space only for a moment. If it refused, its agents could never leave it.
        let fits_where_it_is_new = || {
            let disk = context.hosts.disk_apart_from(self.draft.state().id, source);
            let apart = Context { room: Room { disk, ..context.room }, ..context };
            !is_full_of_data(self.draft.state(), context)
                && salvage::fits(context, bytes as u64)
                && self.arrival_fits(apart, traveller, bytes)
        };
        self.arrival_fits(context, traveller, bytes) || fits_where_it_is_new()
    }

    fn arrival_fits(&self, context: Context<'_>, traveller: &Traveller, bytes: usize) -> bool {
        let addition =
            if traveller.boundary.hops == 0 { Addition::Births } else { Addition::Child };
        let (state, owner) = (self.draft.state(), traveller.terms.launch.owner());
        let may_exchange = |lack| {
            let held = state.usage_of(owner).into();
            // The agents that fill the disks are then at other places, and may all be bound for such as this one.
            let is_vacant = lack == Lack::Disk
                && !is_full_of_data(state, context)
                && state.residents.bytes().of(owner) <= context.room.share_bytes
                && bounds(state, context)
                    .all(|it| bytes as u64 <= it.whole_bytes / VISITOR_FRACTION);
            (is_vacant || self.admission.has_refused_agents(context.now))
                && check(state, context, Priority::Exchange, held, bytes as u64).is_ok()
        };
        self.lack_for(context, owner, bytes).is_none_or(may_exchange)
            && (traveller.boundary.agent == AgentId::FIRST
                || self.is_within_share(context, (None, &traveller.terms), addition, 0))
    }

    /// Whether the resident's step may post although letters to its home are backed up. Messages and large answers
    /// keep others from being delivered until a step has used them (`answers.rs`), so such a step goes ahead while
    /// letters take little of the room.
    pub(super) fn may_add_to_backlog(&self, context: Context<'_>, resident: &Resident) -> bool {
        let state = self.draft.state();
        let bytes = state.outbox.bytes().of(resident.terms.launch.owner()) as i64;
        (resident.answer_bytes() > SMALL_ANSWER_BYTES_MAX
            || matches!(resident.wait, Wait::Over(Wakeup::Messages(_))))
            && bounds(state, beside_mail(context))
                .all(|it| bytes <= it.free_bytes / BACKLOG_FRACTION)
    }

    /// Why a step cannot be recorded now, if it cannot. `before` is the resident that took it. A step that
    /// only stops its agent needs no room, and is not asked about.
    pub(super) fn lack_for_step(
        &self,
        context: Context<'_>,
        id: ResidentId,
        before: &Resident,
        effects: &Effects,
    ) -> Option<Obstacle> {
        let (after, has_ended) = (&effects.resident, effects.resident.boundaries.is_empty());
        let call = effects.table_call.as_ref();
        let new_bytes = (if has_ended { 0 } else { after.size_bytes() })
            + effects.posts.iter().map(Post::size_bytes).sum::<usize>()
            + effects.spawned.iter().map(|it| it.size_bytes() + CHILD_BYTES).sum::<usize>()
            + call.map_or(0, |call| crate::store::tables::operation_bytes(&call.operation));
        // An answer that the agent keeps is a new copy, so it counts as growth.
        let old_bytes = before.size_bytes() - before.answer_bytes();
        // An agent that has been refused must get to its next attempt.
        let was_refused = matches!(before.wait, Wait::Over(Wakeup::Answer(Answer::Refused(_))));
        let is_leaving = effects.spawned.is_empty()
            && (has_ended
                || was_refused
                || matches!(after.wait, Wait::Hop { traveller: None, .. }));
        let bytes = net_bytes(new_bytes.saturating_sub(old_bytes), is_leaving);
        let Terms { launch, home, .. } = &*after.terms;
        let addition = match effects.spawned.is_empty() {
            false => Some(Addition::Births),
            true if bytes <= SMALL_BYTES_MAX || is_leaving || !before.is_child() => None,
            // A child that keeps a message or an answer adds nothing to what its launch holds.
            true => (after.size_bytes() > before.size_bytes() + SMALL_BYTES_MAX as usize)
                .then_some(Addition::Child),
        };
        if let Some(addition) = addition
            && !self.is_within_share(context, (Some(id), &after.terms), addition, 0)
        {
            return Some(Obstacle::Share(addition, bytes));
        }
        let is_flood = is_flood(self.draft.state(), *home, launch, effects.machine, &effects.posts);
        let is_steady = bytes < old_bytes as u64 / STEADY_FRACTION;
        let growth = Growth {
            holder: Holder::Owner(launch.owner().into()),
            bytes,
            is_flood,
            is_steady,
            is_first: matches!(before.form, Form::Arguments(_)),
        };
        let keeps_pace = |it: &Growth| {
            self.needs_no_pass(context, it.bytes, 0) || self.shortage.pace.has_pass(id)
        };
        let lacking = match self.check_step(context, launch, &growth) {
            Ok(()) if keeps_pace(&growth) => (self.growths_by(&effects.writes))
                .find(|it| self.check_growth(context, it).is_err() || !keeps_pace(it)),
            _ => Some(growth.clone()),
        };
        let row_bytes =
            || effects.writes.iter().flat_map(|it| &it.value).map(|it| it.len()).sum::<usize>();
        let stored_bytes = self.is_busy(context).then(|| new_bytes + row_bytes());
        let bulky = stored_bytes.filter(|bytes| *bytes > bulk_bytes_max(context));
        // By using up its answer, a step lets as much of the mail arrive.
        let waits_for_mail = bytes > SMALL_BYTES_MAX + before.answer_bytes() as u64
            && !self.shortage.exempt.contains(&id)
            && self.check_step(beside_mail(context), &after.terms.launch, &growth).is_err();
        let mail = waits_for_mail.then_some(Obstacle::Mail(growth));
        lacking.map(Obstacle::Growth).or(bulky.map(Obstacle::Busy)).or(mail)
    }

    /// [`Room::is_busy`], or whether it will be once the node hears of the steps that have just been recorded.
    fn is_busy(&self, context: Context<'_>) -> bool {
        let is_over = |it: Headroom| {
            self.draft.uncommitted_bytes() >> 20 > (it.whole_mib / BUSY_FRACTION) as usize
        };
        context.room.is_busy || context.room.memory.is_some_and(is_over)
    }

    /// Whether a step may add this much at once, after others have added `earlier_bytes` (`pace.rs`).
    fn needs_no_pass(&self, context: Context<'_>, bytes: u64, earlier_bytes: u64) -> bool {
        let sizes = || (self.draft.state().size_bytes(), self.draft.uncommitted_bytes() as u64);
        bytes <= SMALL_BYTES_MAX
            || self.shortage.pace.is_within_part(context, sizes(), earlier_bytes + bytes)
    }

    /// See [`Place::growth_paused_until`](crate::Place::growth_paused_until).
    pub fn growth_paused_until(&self) -> Option<Moment> {
        let takes_steps = || !self.is_halted() && !self.is_audited && !self.is_loading();
        self.shortage.pace.paused_until().filter(|_| takes_steps())
    }

    /// Whether launches, arrivals, steps or letters may be waiting for the place's nodes to have more room.
    pub(super) fn is_short_of_room(&self, context: Context<'_>) -> bool {
        let state = self.draft.state();
        context.holds_starts
            || context.is_short_of_disk
            || self.blocked.any_lacks_room()
            || state.has_swapped_agents()
            || context.now < self.shortage.short_until
            || check(
                state,
                context,
                Priority::Start,
                Holding { total_bytes: state.size_bytes(), ..state.usage().into() },
                0,
            )
            .is_err()
    }

    /// Lets some held steps run again, if they now fit or their agents are to stop.
    pub(super) fn review_held_steps(&mut self, context: Context<'_>) {
        let is_committing = || self.draft.uncommitted_bytes() as u64 > SMALL_BYTES_MAX;
        if self.shortage.pace.begin_turn(context, is_committing) {
            self.shortage.next_check = context.now;
        }
        if self.shortage.next_deadline(&self.blocked).is_none_or(|due| context.now < due) {
            return;
        }
        self.shortage.pace.observe(context.now, || self.draft.state().size_bytes());
        self.review_favour(context);
        let Shortage { reviewed, next_check, .. } = &mut self.shortage;
        let some = self.blocked.lacking_room(*reviewed).take(REVIEWED_AT_ONCE_MAX);
        let some: Vec<_> = some.map(|(id, step)| (id, step.clone())).collect();
        (*reviewed, *next_check) = match some.get(REVIEWED_AT_ONCE_MAX - 1) {
            Some((last, _)) => (*last, context.now + RECHECK_INTERVAL / 10),
            None => (ResidentId(0), context.now + RECHECK_INTERVAL),
        };
        // Steps are released only as far as they fit together, or most would be discarded again.
        let mut released: BTreeMap<Holder, u64> = BTreeMap::new();
        let mut added: BTreeMap<LaunchKey, u64> = BTreeMap::new();
        let mut retried_bytes = 0;
        for (id, step) in some {
            let resident = self.draft.state().residents.get(id);
            let may_go = resident.is_none()
                || self.has_missed_cancellation(context, id)
                || match step {
                    Obstacle::Busy(bytes) => {
                        retried_bytes += bytes;
                        !self.is_busy(context) && retried_bytes - bytes < RETRIED_BYTES_MAX
                    }
                    Obstacle::Growth(growth) => {
                        self.review_growth(context, id, growth, &mut released)
                    }
                    Obstacle::Share(addition, bytes) => {
                        resident.is_some_and(|Resident { terms, .. }| {
                            let added = added.entry(terms.launch.clone()).or_default();
                            let fits =
                                self.is_within_share(context, (Some(id), terms), addition, *added);
                            *added += if fits { bytes } else { 0 };
                            fits
                        })
                    }
                    Obstacle::Mail(growth) => self.review_mail(context, id, growth, &mut released),
                };
            if may_go {
                self.blocked.remove(id);
                if self.draft.state().residents.get(id).is_some() {
                    self.scheduler.wake(id);
                }
            }
        }
    }

    /// Returns whether the resident's step should run again: because letters have left it room, or because it is
    /// its turn to go ahead of them.
    fn review_mail(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        growth: Growth,
        released: &mut BTreeMap<Holder, u64>,
    ) -> bool {
        let bytes = released.get(&growth.holder).unwrap_or(&0) + growth.bytes;
        let together = Growth { bytes, ..growth };
        if self.check_growth(beside_mail(context), &together).is_err() {
            if context.now < self.shortage.next_exemption {
                return false;
            }
            self.shortage.next_exemption = context.now + EXEMPTION_INTERVAL;
            self.shortage.exempt.insert(id);
        }
        released.insert(together.holder, bytes);
        true
    }

    fn review_favour(&mut self, context: Context<'_>) {
        if context.now >= self.shortage.next_favour {
            self.shortage.next_favour = context.now + FAVOUR_INTERVAL;
            self.shortage.favoured.take_if(|it| !self.draft.state().residents.has_any_of(it));
        }
    }

    /// Returns whether the resident's step now fits. If not, its launch may become the favoured one.
    fn review_growth(
        &mut self,
        context: Context<'_>,
        id: ResidentId,
        growth: Growth,
        released: &mut BTreeMap<Holder, u64>,
    ) -> bool {
        let earlier = released.get(&growth.holder).copied();
        let together = Growth { bytes: earlier.unwrap_or(0) + growth.bytes, ..growth.clone() };
        let state = self.draft.state();
        let Some(launch) = state.residents.get(id).map(|it| &it.terms.launch) else { return false };
        if self.check_step(context, launch, &together).is_ok() {
            self.shares.note_progress(context.now);
            let may_go = self.needs_no_pass(context, growth.bytes, released.values().sum())
                || self.shortage.pace.ask_for_pass(context, id, growth.bytes);
            released.extend(may_go.then_some((together.holder, together.bytes)));
            return may_go;
        }
        if earlier.is_none()
            && !growth.is_flood
            && self.shortage.favoured.is_none()
            && matches!(growth.holder, Holder::Owner(_))
            && self.check_holder(context, self.held_by(&growth.holder).halved(), &growth).is_ok()
        {
            self.shortage.favoured = Some(launch.clone());
        }
        false
    }

    /// The launch that a letter is from, and what the letter would add, if it can add anything.
    fn growth_of(&self, at: PlaceId, letter: &Letter) -> Option<(LaunchKey, Growth)> {
        match letter {
            Letter::Posts(Posts { launch, machine, posts, .. }) => {
                // An agent that only waits or ends is never put off, because others may wait for it.
                let adds = |post: &Post| matches!(post, Post::Send { .. } | Post::Output(_));
                let ends = posts.iter().any(|post| matches!(post, Post::Ended { .. }));
                let births = posts.iter().filter(|it| matches!(it, Post::Born { .. })).count();
                let is_leaving = births == 0 && (ends || !posts.iter().any(adds));
                let bytes = net_bytes(letter.size_bytes() + births * CHILD_BYTES, is_leaving);
                let is_flood = is_flood(self.draft.state(), at, launch, *machine, posts);
                let holder = Holder::Owner(launch.owner().into());
                Some((launch.clone(), Growth { is_flood, ..Growth::new(holder, bytes) }))
            }
            Letter::TableCall { launch, table, operation, .. } => {
                let (TableOperation::Put { key, value }
                | TableOperation::Add { key, amount: value }) = operation
                else {
                    return None;
                };
                let bytes = self.draft.tables().growth_bytes(table, key, Some(value)).max(0) as u64;
                Some((launch.clone(), Growth::new(Holder::Table(table.into()), bytes)))
            }
            Letter::Outside(CallLetter { call, reply_to: _ }) => {
                let holder = Holder::Owner(call.launch.owner().into());
                Some((call.launch.clone(), Growth::new(holder, call.size_bytes() as u64)))
            }
            Letter::Wakeup { resident: _, owner: _, wakeup: _ }
            | Letter::Delivery { resident: _, launch: _, agent: _, wakeup: _ }
            | Letter::Cancellations { version: _, predecessors: _, cancellations: _ }
            | Letter::Stranded { launch: _, agent: _, report: _ }
            | Letter::Share { launch: _, news: _ }
            | Letter::LiveAgents(_)
            | Letter::Claims(_)
            | Letter::LostRecords(_)
            | Letter::Copies(_)
            | Letter::ClosedBatches(_)
            | Letter::HandoverState(_)
            | Letter::HandoverPart(_)
            | Letter::Outcomes(_)
            | Letter::Schedules(_)
            | Letter::Launchers(_) => None,
        }
    }

    /// The verdict on a letter for the home `at`, or `None` if it may not be read now. The letter may be
    /// changed so that it stops its launch, or takes less room.
    pub(super) fn admit_letter(
        &mut self,
        context: Context<'_>,
        at: PlaceId,
        letter: &mut Letter,
    ) -> Option<Verdict> {
        if let Letter::Share { launch, news: ShareNews::GoAhead } = letter {
            self.go_ahead(context, launch);
        }
        super::announce::shorten_earlier_list(self.draft.state(), context, letter);
        let (mut verdict, letter_bytes) = (Verdict::Accepted, letter.size_bytes());
        if let Letter::Posts(posts) = letter
            && posts.posts.iter().any(|post| post.bulk_bytes() > 0)
            && self.lack_for(context, posts.launch.owner(), letter_bytes).is_some()
        {
            posts.take_bulk(RefusalReason::Full);
            verdict = Verdict::Refused(RefusalReason::Full);
        }
        let Some((launch, growth)) = self.growth_of(at, letter) else { return Some(verdict) };
        let Err(lack) = self.check_growth(context, &growth) else { return Some(verdict) };
        // Letters that take the room for their own delivery may use what large steps leave free.
        let (state, held) = (self.draft.state(), self.held_by(&growth.holder));
        if lack == Lack::Memory
            && is_full_of_mail(context)
            && !growth.is_flood
            && check(state, context, Priority::Small, held, growth.bytes).is_ok()
        {
            return Some(verdict);
        }
        let record = state.homes.get(&at).and_then(|home| home.launch(&launch));
        // A call that cleans up after `Cancelled` waits for room like any other.
        let cleans_up = matches!(letter, Letter::Outside(it) if !it.call.is_interruptible);
        let cancellation = self.draft.kill_of(&launch).filter(|it| it.kills() || !cleans_up);
        let is_stopping = cancellation.is_some() || record.is_some_and(|it| it.is_killed());
        if !is_stopping && !can_never_deliver(context, growth.bytes) {
            self.shortage.note_refusal(context.now);
            return None;
        }
        match letter {
            Letter::Posts(posts) => {
                if bounds(state, context)
                    .any(|it| it.lack == Lack::Memory && it.free_bytes < growth.bytes as i64)
                {
                    posts.take_bulk(RefusalReason::TooLarge);
                    verdict = Verdict::Refused(RefusalReason::TooLarge);
                }
                if record.is_some_and(|record| record.is_killed()) {
                    posts.drop_messages();
                }
                if !is_stopping {
                    posts.posts.insert(0, Post::OutOfRoom);
                }
            }
            Letter::TableCall { reply_to, .. } | Letter::Outside(CallLetter { reply_to, .. }) => {
                let wakeup = Wakeup::Cancelled(cancellation.unwrap_or(match is_stopping {
                    true => Cancellation::Killed,
                    false => Cancellation::OutOfRoom,
                }));
                let (to, resident) = (reply_to.place, reply_to.resident);
                let answer = Letter::Wakeup { resident, owner: launch.owner().into(), wakeup };
                self.draft.change(crate::record::Change::Mail { to, letter: Box::new(answer) });
                // The call is not made. A letter with no agents in it has no effect.
                *letter = Letter::LiveAgents(Vec::new());
            }
            _ => {}
        }
        Some(verdict)
    }
}
