//! The one check for room that parked agents, the parts of ended launches, large outcomes and the pages of a loss
//! recovery pass on their way into memory. `state/due.rs` lists them.
//!
//! Each is loaded once it fits, by the rule of `room.rs`. Other places count on the same free memory, and hear of a load
//! only after its commit. So a place loads only its small share at a time. For more it needs its host's *leave*, which
//! few places have at once, and it keeps that until the commit.
//!
//! What does not fit is loaded too, after a pause, because the agents that hold the memory may be waiting for it. The
//! pause doubles with each thirty-second by which the memory is overdrawn. So a full node always makes progress, and yet
//! an outage of a day overdraws it by only about a half.
//!
//! An agent whose launch is killed only ends, and its state goes back to the disk. So it needs no room, and waits behind none that do.
//! Agents that keep running may be polling for one on disk, so they take turns with those that wait there.
//!
//! An outcome or a page stays in no account, so nothing bounds how many follow each other. A follower that catches up knows
//! only the sizes of records, and would take any number of those at once. So each comes with *ballast*, in proportion.

use std::collections::VecDeque;
use std::time::Duration;

use waypoint_machine::Answer;

use super::Leader;
use super::draft::Draft;
use super::room::{self, Lack};
use crate::agent::resident::{Wait, Wakeup};
use crate::common::tenant::Tenant;
use crate::common::version::VERSION_16;
use crate::host::{Context, Headroom};
use crate::ids::{LaunchKey, Moment, Name, ResidentId};
use crate::record::Change;
use crate::state::{Due, State, Stored};

/// Smaller things have a queue of their own, so that they do not wait behind large ones. Nor do they wait for flushes.
const SMALL_BYTES_MAX: u64 = 64 << 10;
/// Even with leave, a place loads no more while this much is uncommitted.
const UNCOMMITTED_BYTES_MAX: u64 = 4 << 20;
const LOADED_PER_BALLAST_BYTE: u64 = 4;
const BALLAST_BYTES_MAX: u64 = 4 << 20;
const PAUSE_SECONDS_PER_BYTE: f64 = 2e-6;
/// An agent's longest pause while the memory is not overdrawn, and the longest that a place keeps its leave.
const PAUSE_MAX: Duration = Duration::from_secs(3);
/// No agent waits for an outcome, and the next flush takes it out of memory again. So this pause does not double.
const OUTCOME_PAUSE_MAX: Duration = Duration::from_secs(20);
/// An agent that keeps running gives way to one that has waited for its usual pause, and at least this long.
const GIVE_WAY_AFTER_MIN: Duration = Duration::from_millis(100);
/// See [`doublings`].
const BYSTANDER_FRACTION: u64 = 4;
/// How many of a queue's waiting agents each check looks at, in case they have been killed.
const SEARCHED_AT_ONCE_MAX: usize = 256;
const RECHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Loader {
    /// They take turns, and none is empty.
    queues: VecDeque<Queue>,
    next_check: Moment,
    next_search: Moment,
    wants_leave: bool,
    /// The size of the agents that it has loaded in this turn.
    pub turn_bytes: u64,
    /// The size of all that has ever been due.
    pub listed_bytes: u64,
    keeps_leave_until: Option<Moment>,
    /// The batch and the size of the outcome that it is sending meanwhile.
    copied: Option<(Name, u64)>,
}

struct Queue {
    owner: Name,
    size: Size,
    kind: Kind,
    all: VecDeque<Due>,
    /// How far the search for killed agents has got.
    searched: usize,
    /// When the first of them was first found not to fit.
    lacking_since: Option<Moment>,
    /// Whether an agent has gone to the disk in its place.
    is_let_in: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Agent,
    Killed,
    Outcome,
}

#[derive(Clone, Copy, PartialEq)]
enum Size {
    InMemory,
    Small,
    Large,
}

enum Turn {
    Now,
    WithLeave,
    Later,
}

impl Loader {
    pub fn new(committed: &State) -> Loader {
        let mut loader = Loader::default();
        committed.all_due().for_each(|due| loader.push(due));
        loader
    }

    pub fn push(&mut self, due: Due) {
        self.listed_bytes += due.bytes;
        let kind = if let Stored::Agent(_) = due.what { Kind::Agent } else { Kind::Outcome };
        self.push_as(due, kind);
    }

    /// Moves some of the killed agents that wait for room to queues of their own.
    fn set_killed_apart(&mut self, draft: &Draft) {
        let mut killed = Vec::new();
        let lacking = self.queues.iter_mut().filter(|it| it.lacking_since.is_some());
        for queue in lacking.filter(|it| it.kind == Kind::Agent) {
            for _ in 0..SEARCHED_AT_ONCE_MAX.min(queue.all.len()) {
                queue.searched %= queue.all.len();
                match draft.kill_of(&queue.all[queue.searched].launch) {
                    Some(_) => killed.extend(queue.all.remove(queue.searched)),
                    None => queue.searched += 1,
                }
            }
        }
        self.queues.retain(|it| !it.all.is_empty());
        killed.into_iter().for_each(|due| self.push_as(due, Kind::Killed));
    }

    fn push_as(&mut self, due: Due, kind: Kind) {
        self.next_check = Moment::default();
        let owner = Name::from(due.launch.owner());
        let size = match due.bytes {
            0 => Size::InMemory,
            1..=SMALL_BYTES_MAX => Size::Small,
            _ => Size::Large,
        };
        match self
            .queues
            .iter_mut()
            .find(|it| it.owner == owner && (it.size, it.kind) == (size, kind))
        {
            Some(queue) => queue.all.push_back(due),
            None => {
                let (all, (searched, lacking_since, is_let_in)) =
                    ([due].into(), Default::default());
                self.queues.push_back(Queue {
                    owner,
                    size,
                    kind,
                    all,
                    searched,
                    lacking_since,
                    is_let_in,
                })
            }
        }
    }

    pub fn note_copied(&mut self, batch: &Name) {
        self.copied.take_if(|(it, _)| it == batch);
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }
}

/// How long something waits although it does not fit, unless the memory is overdrawn.
fn usual_pause(due: &Due) -> Duration {
    let most = if let Stored::Agent(_) = due.what { PAUSE_MAX } else { OUTCOME_PAUSE_MAX };
    Duration::from_secs_f64(PAUSE_SECONDS_PER_BYTE * due.bytes as f64).min(most)
}

/// How often an agent's pause doubles. An owner that has next to nothing in memory here does not wait for the overdraft
/// of others, as long as one such agent at each place would add only a bounded part. Nor does one that has next to nothing on
/// the whole node, which others have filled.
fn doublings(state: &State, context: Context<'_>, due: &Due) -> u32 {
    let Some(Headroom { free_mib, whole_mib }) = context.room.memory else { return 0 };
    let own_bytes = state.usage_of(due.launch.owner()).working_bytes;
    let of_others = state.usage().working_bytes.saturating_sub(own_bytes);
    let spare_bytes = (u64::from(whole_mib) << 20) / BYSTANDER_FRACTION;
    let part_bytes = spare_bytes.checked_div(context.room.places.into()).unwrap_or(0);
    let is_bystander = own_bytes < due.bytes.min(context.room.share_bytes)
        && due.bytes <= of_others.max(part_bytes);
    let is_alone_among_others = || {
        let (all, whole_bytes) = (context.hosts.heavy_owners(), u64::from(whole_mib) << 20);
        let own = all.of(Tenant::of_owner(due.launch.owner()).unwrap_or_default());
        (own as u64).max(own_bytes) < due.bytes
            && (all.total() - own) as u64 >= whole_bytes / 2
            && i64::from(free_mib) * (1 << 20) - due.bytes as i64 >= -(whole_bytes as i64) / 2
    };
    if is_bystander || is_alone_among_others() {
        0
    } else {
        (-32.0 * f64::from(free_mib) / f64::from(whole_mib.max(1))) as u32
    }
}

/// If not, a killed agent would stay in memory until its home took letters again.
fn can_report(state: &State, launch: &LaunchKey) -> bool {
    let home =
        state.residents.parked.of_launch(launch).next().map(|(_, it)| it.resident.terms.home);
    home.is_none_or(|home| !state.outbox.is_backed_up(home, launch.owner()))
}

impl Leader {
    /// Loads all that is due and may come now.
    pub(super) fn load_due(&mut self, context: Context<'_>) {
        self.take_events();
        if self
            .loader
            .keeps_leave_until
            .is_some_and(|it| it <= context.now || self.loading_bytes() == 0)
        {
            (self.loader.keeps_leave_until, self.loader.copied) = (None, None);
        }
        let loader = &mut self.loader;
        if loader.is_empty() {
            return;
        }
        if loader.next_search <= context.now {
            loader.next_search = context.now + RECHECK_INTERVAL;
            loader.set_killed_apart(&self.draft);
        }
        (loader.wants_leave, loader.next_check) = (false, context.now + RECHECK_INTERVAL);
        let (mut position, active_bytes) = (0, self.draft.state().residents.active_bytes());
        while let Some(mut queue) = self.loader.queues.remove(position) {
            if !self.load_first(context, &mut queue) {
                self.loader.queues.insert(position, queue);
                position += 1;
            } else if !queue.all.is_empty() {
                self.loader.queues.push_back(queue);
            }
        }
        self.loader.turn_bytes +=
            self.draft.state().residents.active_bytes().saturating_sub(active_bytes);
        self.take_events();
    }

    /// Returns whether this runnable agent has gone to the disk and to the end of the queue, so that another can come.
    pub(super) fn gives_way(&mut self, context: Context<'_>, id: ResidentId) -> bool {
        let state = self.draft.state();
        if self.loader.is_empty() || context.room.memory.is_none_or(|it| it.free_mib >= 0) {
            return false;
        }
        let Some(resident) = state.residents.active.get(&id) else { return false };
        let may_be_polling = match &resident.wait {
            Wait::Over(Wakeup::Receipt(receipt)) => receipt.block.is_none(),
            Wait::Over(Wakeup::Answer(answer)) => *answer != Answer::Done,
            _ => false,
        };
        let (launch, bytes) = (resident.terms.launch.clone(), resident.size_bytes() as u64);
        let has_waited = |it: &&mut Queue| {
            let pause = usual_pause(&it.all[0]).max(GIVE_WAY_AFTER_MIN);
            (it.kind, it.is_let_in, &*it.owner) == (Kind::Agent, false, launch.owner())
                && it.all[0].bytes <= bytes + bytes / 8
                && it.lacking_since.is_some_and(|since| since + pause <= context.now)
        };
        let may_leave = may_be_polling && self.draft.cancellation_of(resident).is_none();
        let Some(queue) = self.loader.queues.iter_mut().find(has_waited).filter(|_| may_leave)
        else {
            return false;
        };
        queue.is_let_in = true;
        self.draft.change(Change::Swap { id, needed_bytes: Some(0) });
        self.loader.push(Due { launch, what: Stored::Agent(id), bytes });
        true
    }

    /// Takes off the free memory what this turn has loaded, which no account has seen yet.
    pub(super) fn after_loads<'a>(&self, mut context: Context<'a>) -> Context<'a> {
        let room = &mut context.room;
        if let Some(memory) = room.memory.as_mut().filter(|_| self.loader.turn_bytes > 0) {
            let known_bytes = room.counted_bytes.saturating_sub(room.stored_bytes);
            let new_bytes = self.draft.state().usage().working_bytes.saturating_sub(known_bytes);
            memory.free_mib -= (new_bytes.min(self.loader.turn_bytes) >> 20) as i32;
        }
        context
    }

    /// What has been loaded, and is still on its way to other nodes.
    pub(super) fn loading_bytes(&self) -> u64 {
        self.draft.loaded_bytes() + self.loader.copied.as_ref().map_or(0, |(_, bytes)| *bytes)
    }

    /// Returns whether it has.
    fn load_first(&mut self, context: Context<'_>, queue: &mut Queue) -> bool {
        if !self.can_work() {
            self.loader.next_check = context.now;
            return false;
        }
        match self.turn_of(context, queue) {
            Turn::Now => {}
            Turn::WithLeave if context.room.holds_backlog => {
                self.loader.wants_leave = true;
                return false;
            }
            Turn::WithLeave if queue.size == Size::Large => {
                self.loader.keeps_leave_until = Some(context.now + PAUSE_MAX)
            }
            Turn::WithLeave => {}
            Turn::Later => return false,
        }
        let Some(Due { launch, what, bytes }) = queue.all.pop_front() else { return false };
        (queue.lacking_since, queue.is_let_in) = (None, false);
        let change = match what {
            // A hint lists an agent that waits for memory, which may have come by now.
            Stored::Agent(id)
                if self.draft.state().swapped.get(&(queue.owner.clone(), id)).is_none() =>
            {
                return true;
            }
            Stored::Agent(id) => Change::Swap { id, needed_bytes: None },
            Stored::Parts { home } => Change::EndLaunch { home, launch: Box::new(launch) },
            // It may have grown since it was measured.
            Stored::Page => Change::Walk { bytes_max: bytes + bytes / 4 },
            Stored::Copy => {
                self.loader.keeps_leave_until = Some(context.now + PAUSE_MAX);
                self.copier.give_room(&launch.batch);
                self.loader.copied = Some((launch.batch, bytes));
                return true;
            }
        };
        self.draft.count_load(bytes);
        self.draft.change(change);
        if queue.kind == Kind::Outcome && queue.size == Size::Large {
            self.add_ballast(context, bytes / LOADED_PER_BALLAST_BYTE);
        }
        true
    }

    fn add_ballast(&mut self, context: Context<'_>, bytes: u64) {
        let bytes = bytes.min(BALLAST_BYTES_MAX);
        let fits = !room::is_short_of_disk(context) && super::salvage::fits(context, bytes);
        if self.draft.state().version >= VERSION_16 && fits {
            self.draft.change(Change::Ballast(vec![0; bytes as usize].into()));
        }
    }

    fn turn_of(&self, context: Context<'_>, queue: &mut Queue) -> Turn {
        let (due, loaded_bytes) = (&queue.all[0], self.loading_bytes());
        if due.what == Stored::Page && self.draft.state().awaits_letters_of_walk() {
            return Turn::Later;
        }
        let is_within_share =
            context.room.memory.is_none() || loaded_bytes + due.bytes <= context.room.share_bytes;
        // What the account of memory includes already is no growth.
        let new_bytes = due.bytes.min(context.room.stored_bytes) as usize;
        let state = self.draft.state();
        let frees_as_much =
            queue.is_let_in || (queue.kind == Kind::Killed && can_report(state, &due.launch));
        if (!frees_as_much && self.lack_for(context, &queue.owner, new_bytes) == Some(Lack::Memory))
            || (context.room.is_busy && queue.size == Size::Large && !is_within_share)
        {
            let waited = context.now.since(*queue.lacking_since.get_or_insert(context.now));
            let stays = !frees_as_much && queue.kind != Kind::Outcome;
            let doublings = if stays { doublings(state, context, due) } else { 0 };
            if waited <= usual_pause(due).saturating_mul(2_u32.saturating_pow(doublings)) {
                return Turn::Later;
            }
        }
        match loaded_bytes {
            _ if is_within_share || queue.size == Size::InMemory => Turn::Now,
            ..UNCOMMITTED_BYTES_MAX => Turn::WithLeave,
            _ => Turn::Later,
        }
    }

    /// See [`Place::backlog_paused_until`](crate::Place::backlog_paused_until).
    pub fn backlog_paused_until(&self) -> Option<Moment> {
        if self.is_halted() || self.is_audited {
            None
        } else if let Some(until) = self.loader.keeps_leave_until
            && self.loading_bytes() > 0
        {
            Some(until)
        } else {
            let for_loads = self.loader.wants_leave.then(Moment::default);
            for_loads.or(self.rousing.backlog_paused_until()).filter(|_| self.can_work())
        }
    }

    pub(super) fn deadline_of_loads(&self, now: Moment) -> Option<Moment> {
        let check = (!self.loader.is_empty() && self.can_work()).then_some(self.loader.next_check);
        check.into_iter().chain(self.loader.keeps_leave_until).min().map(|due| due.max(now))
    }
}
