//! Deciding what may make a place larger, so that no node runs out of memory or disk, and no place
//! outgrows what a replica can be sent.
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
//! A letter stays at its source until it is read, so on shared nodes it may take the very room that it waits for. Once
//! letters have been *jammed* like that for long, they may use the room that large growth leaves free. One that does not
//! fit even then stops its launch, if it is large and would not fit if the nodes held nothing but letters.
//!
//! Whatever does not grow the place always goes ahead: reads, deletes, cancelling and forgetting.
//!
//! A launch is *at fault* if it accounts for much of a large holder that has no room in memory, and for more
//! than others could free. Once the place has been short for some seconds, such a launch is stopped, with a report. A lack of disk stops no launch,
//! because another program may be the cause. Nor does an outage (`outage.rs`). `blame.rs` finds the faults that one place cannot see.
//!
//! Innocent launches may each need a little more before any of them can end and free what it holds. So one
//! of them at a time is *favoured*: its holder may take half of the room that it would otherwise leave.
//!
//! The same goes for a *consumer*: an agent that has messages to receive, and sends only to mailboxes that hold less
//! than its own. It may have to print or reply before it can free their room, and their senders must not take that from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_machine::{RefusalReason, TableOperation};

use super::Leader;
use super::schedule::BlockedSteps;
use crate::agent::cancellation::Cancellation;
use crate::agent::hints::Holding;
use crate::agent::post::{Post, Posts};
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::handoff::letter::Letter;
use crate::home::{CHILD_BYTES, Verdict};
use crate::host::{Context, Headroom, Room};
use crate::ids::{AgentId, LaunchKey, Moment, Name, PlaceId, ResidentId};
use crate::state::State;
use crate::step::Effects;
use crate::store::tables::Write;

/// A snapshot is one packet of at most 4,000 MiB. The rest is for what is admitted without a check.
pub const PLACE_BYTES_MAX: u64 = 3584 << 20;
/// A holder that is alone takes six sevenths of the room.
const HELD_PER_FREE_BYTE: i64 = 6;
/// Growth up to this size is small. An agent that leaves or ends may always grow by this much.
const SMALL_BYTES_MAX: u64 = 16 << 10;
/// A launch is at fault only if it accounts for one part in this many of all the room.
const FAULT_FRACTION: u64 = 16;
/// How long the place must have been short of memory before a launch is stopped.
const GRACE: Duration = Duration::from_secs(5);
/// How often a step goes ahead although letters have taken its room.
const EXEMPTION_INTERVAL: Duration = Duration::from_secs(2);
const RECHECK_INTERVAL: Duration = Duration::from_millis(200);
const REVIEWED_AT_ONCE_MAX: usize = 2048;
const BULK_BYTES_MAX: usize = 4 << 20;
/// How much of the steps that busy nodes have held up is tried again at each review.
const RETRIED_BYTES_MAX: usize = 16 << 20;
const WRITERS_MAX: usize = 1024;

/// What asks for room. Each value is how many thirty-seconds of the whole it must leave free. So new work
/// stops first, and the work that is under way has room to finish.
#[derive(Clone, Copy)]
pub enum Priority {
    Launch = 5,
    Start = 4,
    Large = 2,
    Small = 0,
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
    bytes: u64,
    /// What shows whether it is a consumer's. Only growth that would not fit otherwise needs this.
    author: Option<Box<Author>>,
}

impl Growth {
    fn new(holder: Holder, bytes: u64) -> Growth {
        Growth { holder, bytes, author: None }
    }
}

/// The machine that a step or a letter is from.
#[derive(Clone)]
struct Author {
    home: PlaceId,
    /// The agents in it, as far as they are known.
    agents: Vec<AgentId>,
    /// The agents that it sends to.
    receivers: BTreeSet<AgentId>,
}

impl Author {
    /// `None` if it makes children, because there is no end to the room that those may want.
    fn new(home: PlaceId, mut agents: Vec<AgentId>, posts: &[Post]) -> Option<Box<Author>> {
        for post in posts {
            match post {
                Post::Born { .. } => return None,
                Post::Await { agent, .. } => agents.push(*agent),
                _ => {}
            }
        }
        let receivers = posts.iter().filter_map(Post::receiver).collect();
        Some(Box::new(Author { home, agents, receivers }))
    }

    fn is_consumer(&self, state: &State, launch: &LaunchKey) -> bool {
        state.homes.get(&self.home).and_then(|it| it.launch(launch)).is_some_and(|record| {
            let bytes = |agent: &AgentId| record.mailbox_bytes(*agent);
            let own_bytes = self.agents.iter().map(bytes).max().unwrap_or(0);
            own_bytes > self.receivers.iter().map(bytes).max().unwrap_or(0)
        })
    }
}

/// Why a step is held.
#[derive(Clone)]
pub enum Obstacle {
    Growth(Growth),
    /// It would store this many bytes, and the nodes have many on their way already.
    Busy(usize),
    /// It would fit, but for the copies of the letters that are on their way.
    Mail(Growth),
}

#[derive(Clone, Default)]
pub struct Shortage {
    /// Where the next review of the steps that did not fit begins.
    reviewed: ResidentId,
    /// The size of each launch's residents, and when it was measured.
    survey: Option<(Moment, BTreeMap<LaunchKey, u64>)>,
    /// The residents whose next step is to stop their launch.
    at_fault: BTreeMap<ResidentId, Cancellation>,
    /// It stays favoured until it has no residents here.
    favoured: Option<LaunchKey>,
    /// The residents whose next step need not wait for letters, and when another may join them.
    exempt: BTreeSet<ResidentId>,
    next_exemption: Moment,
    next_check: Moment,
    /// When the current run of refusals for lack of memory began, and when it last had one.
    span: Option<(Moment, Moment)>,
    /// The bytes of rows that the heaviest writers have added under this leader.
    writers: BTreeMap<LaunchKey, u64>,
}

impl Shortage {
    pub fn next_deadline(&self, blocked: &BlockedSteps) -> Option<Moment> {
        blocked.any_lacks_room().then_some(self.next_check)
    }

    pub fn cancellation_of(&self, id: ResidentId) -> Option<Cancellation> {
        self.at_fault.get(&id).copied()
    }

    pub fn note_step(&mut self, id: ResidentId) {
        self.at_fault.remove(&id);
        self.exempt.remove(&id);
    }

    /// Notes that the launch has made the tables larger by this much, or smaller.
    pub fn note_rows(&mut self, launch: &LaunchKey, bytes: i64) {
        if bytes == 0 {
            return;
        }
        let written = self.writers.entry(launch.clone()).or_default();
        *written = written.saturating_add_signed(bytes);
        if self.writers.len() > WRITERS_MAX {
            let mean = self.writers.values().sum::<u64>() / WRITERS_MAX as u64;
            self.writers.retain(|_, bytes| *bytes > 2 * mean);
        }
    }

    pub fn writers(&self) -> impl Iterator<Item = (&LaunchKey, u64)> {
        self.writers.iter().map(|(launch, bytes)| (launch, *bytes))
    }

    pub fn repack(&mut self) {
        self.writers.retain(|_, bytes| *bytes > SMALL_BYTES_MAX);
        self.survey = None;
    }

    /// Notes a refusal for lack of memory, and returns whether those have gone on for long.
    fn has_lasted(&mut self, now: Moment) -> bool {
        let current = self.span.filter(|(_, last)| now.since(*last) < GRACE);
        let since = current.map_or(now, |(since, _)| since);
        self.span = Some((since, now));
        now.since(since) >= GRACE
    }
}

/// Whether a holder of `held_bytes` may grow by `more_bytes`.
pub fn check(
    state: &State,
    context: Context<'_>,
    priority: Priority,
    held_bytes: u64,
    more_bytes: u64,
) -> Result<(), Lack> {
    let (room, size_bytes) = (context.room, state.size_bytes());
    let wanted = (held_bytes + more_bytes) as i64;
    let uncounted_bytes = size_bytes.saturating_sub(room.counted_bytes);
    let fits = |headroom: Headroom| {
        let left = headroom.free_bytes(priority as i64) - (uncounted_bytes + more_bytes) as i64;
        wanted <= room.share_bytes as i64 || wanted <= left.saturating_mul(HELD_PER_FREE_BYTE)
    };
    let fits_a_snapshot = size_bytes < PLACE_BYTES_MAX
        && fits(Headroom::new(PLACE_BYTES_MAX, size_bytes - uncounted_bytes));
    if !fits_a_snapshot || !room.memory.is_none_or(fits) {
        return Err(Lack::Memory);
    }
    room.disk.is_none_or(fits).then_some(()).ok_or(Lack::Disk)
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

fn beside_mail(context: Context<'_>) -> Context<'_> {
    let memory = context.room.memory_beside_mail.or(context.room.memory);
    Context { room: Room { memory, ..context.room }, ..context }
}

/// How much memory the copies of the letters that are on their way are counted at. That is eight ninths of the most
/// that the letters themselves take.
fn mail_bytes(context: Context<'_>) -> i64 {
    let Room { memory, memory_beside_mail, .. } = context.room;
    memory.zip(memory_beside_mail).map_or(0, |(all, it)| all.free_bytes(0) - it.free_bytes(0))
}

/// Whether letters that are on their way take a good part of the memory that the nodes have in use.
fn is_full_of_mail(context: Context<'_>) -> bool {
    let bytes = mail_bytes(context);
    bytes > 0 && context.room.memory.is_some_and(|it| bytes >= -it.free_bytes(32) / 4)
}

fn is_from_consumer(state: &State, home: PlaceId, letter: &Letter) -> bool {
    let Letter::Posts(Posts { launch, machine, posts, .. }) = letter else { return false };
    Author::new(home, vec![*machine], posts).is_some_and(|it| it.is_consumer(state, launch))
}

/// What an agent may add to the place as it leaves or ends is not counted, because that frees room.
fn net_bytes(bytes: usize, is_leaving: bool) -> u64 {
    Some(bytes as u64).filter(|it| !is_leaving || *it > SMALL_BYTES_MAX).unwrap_or(0)
}

impl Leader {
    fn held_by(&self, holder: &Holder) -> u64 {
        match holder {
            Holder::Owner(owner) => self.draft.state().usage_of(owner).total_bytes,
            Holder::Table(table) => self.draft.tables().size_bytes_of(table),
        }
    }

    fn check_growth(&self, context: Context<'_>, growth: &Growth) -> Result<(), Lack> {
        self.check_holder(context, self.held_by(&growth.holder), growth)
    }

    /// The same for a step of this launch.
    fn check_step(
        &self,
        context: Context<'_>,
        launch: &LaunchKey,
        growth: &Growth,
    ) -> Result<(), Lack> {
        let is_favoured = (self.shortage.favoured.as_ref() == Some(launch)
            && matches!(growth.holder, Holder::Owner(_)))
            || growth.author.as_ref().is_some_and(|it| it.is_consumer(self.draft.state(), launch));
        let held_bytes = self.held_by(&growth.holder);
        self.check_holder(context, if is_favoured { held_bytes / 2 } else { held_bytes }, growth)
    }

    fn check_holder(
        &self,
        context: Context<'_>,
        held_bytes: u64,
        growth: &Growth,
    ) -> Result<(), Lack> {
        let priority = match growth.bytes {
            0 => return Ok(()),
            1..=SMALL_BYTES_MAX => Priority::Small,
            _ => Priority::Large,
        };
        check(self.draft.state(), context, priority, held_bytes, growth.bytes)
    }

    /// The first table that has no room for these writes.
    pub(super) fn lack_for_writes(
        &self,
        context: Context<'_>,
        writes: &[Write],
    ) -> Option<(Lack, Growth)> {
        let tables = self.draft.tables();
        writes.chunk_by(|a, b| a.table == b.table).find_map(|writes| {
            let of_write =
                |it: &Write| tables.growth_bytes(&it.table, &it.key, it.value.as_deref());
            let bytes = writes.iter().map(of_write).sum::<i64>().max(0) as u64;
            let growth = Growth::new(Holder::Table(writes[0].table.clone()), bytes);
            Some((self.check_growth(context, &growth).err()?, growth))
        })
    }

    pub(super) fn lack_for(&self, context: Context<'_>, owner: &str, bytes: usize) -> Option<Lack> {
        let growth = Growth::new(Holder::Owner(owner.into()), bytes as u64);
        self.check_growth(context, &growth).err()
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
        let is_leaving = effects.spawned.is_empty()
            && (has_ended || matches!(after.wait, Wait::Hop { traveller: None, .. }));
        let bytes = net_bytes(new_bytes.saturating_sub(old_bytes), is_leaving);
        let mut growth = Growth::new(Holder::Owner(after.terms.launch.owner().into()), bytes);
        let room = self.check_step(context, &after.terms.launch, &growth).or_else(|_| {
            let agents = after.boundaries.iter().map(|it| it.agent).collect();
            growth.author = Author::new(after.terms.home, agents, &effects.posts);
            self.check_step(context, &after.terms.launch, &growth)
        });
        let lacking = match room {
            Ok(()) if bytes <= SMALL_BYTES_MAX || !self.outruns_disk_accounts(context) => {
                self.lack_for_writes(context, &effects.writes).map(|(_, growth)| growth)
            }
            _ => Some(growth.clone()),
        };
        let row_bytes =
            || effects.writes.iter().flat_map(|it| &it.value).map(|it| it.len()).sum::<usize>();
        let stored_bytes = context.room.is_busy.then(|| new_bytes + row_bytes());
        let bulky = stored_bytes.filter(|bytes| *bytes > bulk_bytes_max(context));
        let waits_for_mail = bytes > SMALL_BYTES_MAX
            && !self.shortage.exempt.contains(&id)
            && self.check_step(beside_mail(context), &after.terms.launch, &growth).is_err();
        let mail = waits_for_mail.then_some(Obstacle::Mail(growth));
        lacking.map(Obstacle::Growth).or(bulky.map(Obstacle::Busy)).or(mail)
    }

    /// The leaders of other places learn of this one's growth only once it is committed. Until then they count on
    /// the same free space, so each may take only a part of it.
    fn outruns_disk_accounts(&self, context: Context<'_>) -> bool {
        let unseen_bytes = self.draft.uncommitted_bytes() as i64;
        context.room.disk.is_some_and(|it| unseen_bytes > (it.free_bytes(0) / 8).max(1 << 20))
    }

    /// Whether launches, arrivals, steps or letters may be waiting for the place's nodes to have more room.
    pub(super) fn is_short_of_room(&self, context: Context<'_>) -> bool {
        let state = self.draft.state();
        context.holds_starts
            || context.is_short_of_disk
            || self.blame.has_refused_any()
            || check(state, context, Priority::Start, state.size_bytes(), 0).is_err()
    }

    /// `agent_bytes` is the size of the launch's residents at this place.
    fn is_at_fault(
        &self,
        context: Context<'_>,
        launch: &LaunchKey,
        agent_bytes: u64,
        growth: &Growth,
    ) -> bool {
        if self.blame.follows_outage(context.now, launch) {
            return false;
        }
        let own_bytes = match growth.holder {
            Holder::Table(_) => self.shortage.writers.get(launch).copied().unwrap_or(0),
            Holder::Owner(_) => {
                let records = self.draft.state().homes.values().filter_map(|it| it.launch(launch));
                agent_bytes + records.map(|record| record.size_bytes() as u64).sum::<u64>()
            }
        };
        let of_nodes = context.room.memory.map_or(u64::MAX, |it| u64::from(it.whole_mib) << 20);
        let (whole_bytes, held_bytes) =
            (of_nodes.min(PLACE_BYTES_MAX), self.held_by(&growth.holder));
        // A holder that has little is short because of others, unless it asks for more than can ever fit.
        let is_to_blame =
            held_bytes >= whole_bytes / 8 || held_bytes + growth.bytes > whole_bytes * 3 / 4;
        let wanted_bytes = own_bytes + growth.bytes;
        // Half will do, so that launches of about one size take turns.
        let may_wait = wanted_bytes <= whole_bytes * 3 / 4
            && self.blame.is_outweighed(launch, own_bytes.max(growth.bytes / 2));
        let here = Some(self.draft.state().id);
        let elsewhere_bytes = context.hints.held_bytes(&Holding::Launch(launch.clone()), here);
        (is_to_blame && !may_wait && wanted_bytes > whole_bytes.max(held_bytes) / FAULT_FRACTION)
            || self.blame.holds_much(context, launch, own_bytes + elsewhere_bytes)
            || self.blame.is_deadlocked(context, launch, (held_bytes, whole_bytes))
    }

    /// Whether a jammed letter, which would add this much, is to stop its launch.
    fn is_at_fault_for_jam(&self, context: Context<'_>, launch: &LaunchKey, bytes: u64) -> bool {
        let Some(memory) = context.room.memory else { return false };
        let (whole_bytes, more_bytes) = (i64::from(memory.whole_mib) << 20, bytes as i64);
        // This would be left if the nodes held only the letters, and a little for programs.
        let left = whole_bytes - whole_bytes / 32 - mail_bytes(context) * 9 / 8 - more_bytes;
        bytes > whole_bytes as u64 / FAULT_FRACTION
            && more_bytes > left * HELD_PER_FREE_BYTE
            && !self.blame.is_outweighed(launch, bytes)
            && !self.blame.follows_outage(context.now, launch)
    }

    /// Lets some held steps run again, if they now fit or their agents are to stop.
    pub(super) fn review_held_steps(&mut self, context: Context<'_>) {
        if self.shortage.next_deadline(&self.blocked).is_none_or(|due| context.now < due) {
            return;
        }
        let Shortage { reviewed, next_check, .. } = &mut self.shortage;
        let some = self.blocked.lacking_room(*reviewed).take(REVIEWED_AT_ONCE_MAX);
        let some: Vec<_> = some.map(|(id, step)| (id, step.clone())).collect();
        (*reviewed, *next_check) = match some.get(REVIEWED_AT_ONCE_MAX - 1) {
            Some((last, _)) => (*last, context.now + RECHECK_INTERVAL / 10),
            None => (ResidentId(0), context.now + RECHECK_INTERVAL),
        };
        // Steps are released only as far as they fit together, or most would be discarded again.
        let mut released: BTreeMap<Holder, u64> = BTreeMap::new();
        let mut retried_bytes = 0;
        for (id, step) in some {
            let resident = self.draft.state().residents.get(id);
            let may_go = resident.is_none()
                || self.has_missed_cancellation(context, id)
                || match step {
                    Obstacle::Busy(bytes) => {
                        retried_bytes += bytes;
                        !context.room.is_busy && retried_bytes - bytes < RETRIED_BYTES_MAX
                    }
                    Obstacle::Growth(growth) => {
                        self.review_growth(context, id, growth, &mut released)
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

    /// Returns whether the resident's step should run again: because it fits, or to stop its launch.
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
        let Err(lack) = self.check_step(context, launch, &together) else {
            released.insert(together.holder, together.bytes);
            self.blame.note_growth(launch);
            return true;
        };
        if lack == Lack::Memory {
            self.blame.note_refusal(context, launch);
        }
        if lack != Lack::Memory || earlier.is_some() || !self.shortage.has_lasted(context.now) {
            return false;
        }
        let survey = &mut self.shortage.survey;
        survey.take_if(|(made_at, _)| context.now.since(*made_at) >= GRACE);
        let (_, sizes) = survey.get_or_insert_with(|| (context.now, agent_bytes_by_launch(state)));
        let agent_bytes = sizes.get(launch).copied().unwrap_or(0);
        self.shortage.favoured.take_if(|favoured| !sizes.contains_key(favoured));
        // Letters that are on their way will probably make room by themselves.
        let is_at_fault = self.is_at_fault(context, launch, agent_bytes, &growth)
            && (state.outbox.bytes().of(launch.owner()) < BULK_BYTES_MAX as u64
                || self.blame.has_stalled(context.now, launch));
        if is_at_fault {
            self.shortage.at_fault.insert(id, Cancellation::OutOfRoom);
        } else if self.shortage.favoured.is_none()
            && matches!(growth.holder, Holder::Owner(_))
            && self.check_holder(context, self.held_by(&growth.holder) / 2, &growth).is_ok()
        {
            self.shortage.favoured = Some(launch.clone());
        }
        is_at_fault
    }

    /// The launch that a letter is from, and what the letter would add, if it can add anything.
    fn growth_of(&self, letter: &Letter) -> Option<(LaunchKey, Growth)> {
        match letter {
            Letter::Posts(Posts { launch, posts, .. }) => {
                // An agent that only waits or ends is never put off, because others may wait for it.
                let adds = |post: &Post| matches!(post, Post::Send { .. } | Post::Output(_));
                let ends = posts.iter().any(|post| matches!(post, Post::Ended { .. }));
                let births = posts.iter().filter(|it| matches!(it, Post::Born { .. })).count();
                let is_leaving = births == 0 && (ends || !posts.iter().any(adds));
                let bytes = net_bytes(letter.size_bytes() + births * CHILD_BYTES, is_leaving);
                Some((launch.clone(), Growth::new(Holder::Owner(launch.owner().into()), bytes)))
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
            _ => None,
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
        let (mut verdict, letter_bytes) = (Verdict::Accepted, letter.size_bytes());
        if let Letter::Posts(posts) = letter
            && posts.posts.iter().any(|post| post.bulk_bytes() > 0)
            && self.lack_for(context, posts.launch.owner(), letter_bytes).is_some()
        {
            posts.take_bulk(RefusalReason::Full);
            verdict = Verdict::Refused(RefusalReason::Full);
        }
        let Some((launch, growth)) = self.growth_of(letter) else { return Some(verdict) };
        let is_jammed = self.blame.has_stalled(context.now, &launch) && is_full_of_mail(context);
        let room = self.check_growth(context, &growth).or_else(|lack| {
            let (state, held_bytes) = (self.draft.state(), self.held_by(&growth.holder));
            let fits = check(state, context, Priority::Small, held_bytes, growth.bytes).is_ok();
            let may_go = (is_jammed && lack == Lack::Memory && fits)
                || (is_from_consumer(state, at, letter)
                    && self.check_holder(context, held_bytes / 2, &growth).is_ok());
            may_go.then_some(()).ok_or(lack)
        });
        let Err(lack) = room else {
            if let Holder::Table(_) = growth.holder {
                self.shortage.note_rows(&launch, growth.bytes as i64);
            }
            if growth.bytes > SMALL_BYTES_MAX {
                self.blame.note_growth(&launch);
            }
            return Some(verdict);
        };
        if lack == Lack::Memory {
            self.blame.note_refusal(context, &launch);
        }
        let state = self.draft.state();
        let record = state.homes.get(&at).and_then(|home| home.launch(&launch));
        let cancellation = state.cancellation_of_launch(&launch).or_else(|| {
            let has_lasted = lack == Lack::Memory && self.shortage.has_lasted(context.now);
            has_lasted.then_some(Cancellation::OutOfRoom)
        });
        let is_stopping = state.cancellation_of_launch(&launch).is_some()
            || record.is_some_and(|record| record.is_killed());
        let is_at_fault = || {
            self.is_at_fault(context, &launch, 0, &growth)
                || (is_jammed && self.is_at_fault_for_jam(context, &launch, growth.bytes))
        };
        if !is_stopping && (cancellation.is_none() || !is_at_fault()) {
            return None;
        }
        match letter {
            Letter::Posts(posts) => {
                let of_place = Headroom::new(PLACE_BYTES_MAX, state.size_bytes());
                let mut limits = context.room.memory.into_iter().chain([of_place]);
                if limits.any(|it| it.free_bytes(0) < growth.bytes as i64) {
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
            Letter::TableCall { reply_to, .. } => {
                let wakeup = Wakeup::Cancelled(cancellation.unwrap_or(Cancellation::Killed));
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

pub fn agent_bytes_by_launch(state: &State) -> BTreeMap<LaunchKey, u64> {
    let mut sizes = BTreeMap::new();
    for (_, resident) in state.residents.iter() {
        *sizes.entry(resident.terms.launch.clone()).or_default() += resident.size_bytes() as u64;
    }
    sizes
}
