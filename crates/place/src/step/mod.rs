//! One step of one machine: from the answer that ends a wait to the request that begins the next.
//!
//! A step is a pure function of what it is given, and changes nothing: it returns what should
//! change. So it can be dropped, run again, or paused and taken to another thread while its place carries on.

mod again;
mod backstop;
mod block;
mod cancel;
mod clock;
mod contact;
mod convoy;
mod failure;
mod hold;
mod join;
mod notes;
mod outside;
mod pause;
mod reads;
mod rehearsal;
mod result;
mod run;
mod series;
mod size;
mod tier;
mod visits;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use waypoint_machine::TableOperation;

pub use self::block::Cue;
use self::cancel::ends_unrun;
pub(crate) use self::clock::{LEAD_MAX_MICROS, WIDTH_MAX_MICROS, WIDTH_MIN_MICROS};
pub use self::clock::{Readings, TimeTicket};
pub use self::contact::TimedContact;
pub use self::convoy::{Queued, StepResult, Stint, StintDone, Track};
use self::pause::Paused;
pub use self::reads::Reads;
pub use self::rehearsal::{Rehearsal, Script};
pub use self::series::{Attempt, Series, SeriesDone, SeriesId};
pub use self::tier::Tier;
use crate::agent::cancellation::Cancellation;
use crate::agent::post::Post;
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::common::backstop::Fault;
use crate::common::directory::Directory;
use crate::handoff::letter::Letter;
use crate::ids::{AgentId, PlaceId, ResidentId, Timestamp};
use crate::store::tables::{Tables, Write};

/// If steps start further ahead of the host's clock than this, the clock was put back, and they follow it.
pub(crate) const STEPS_LEAD_MAX_MICROS: u64 = 100_000;
/// A place's tickets follow an agent that is at most this far ahead of the host's clock. Hosts' clocks usually differ by
/// less, so that few visitors wait.
pub(crate) const FOLLOWED_LEAD_MAX_MICROS: u64 = 10_000;

/// All that an agent's step depends on.
pub struct AgentStep {
    pub(crate) place: PlaceId,
    pub(crate) id: ResidentId,
    pub(crate) resident: Resident,
    pub(crate) program: crate::common::programs::StepProgram,
    pub(crate) directory: Arc<Directory>,
    pub(crate) tables: Tables,
    pub(crate) bindings: crate::outside::Bindings,
    /// The place's steady clock.
    pub(crate) clock: Timestamp,
    pub(crate) time_of_day: Timestamp,
    pub(crate) ticket: TimeTicket,
    pub(crate) seed: [u8; 32],
    pub(crate) cancellation: Option<Cancellation>,
    /// What the host can give, which may be less than the agent's budget.
    pub(crate) host_memory_bytes: u64,
    /// Set when the host blames this step, which then fails its agent without running it.
    pub(crate) fault: Option<Fault>,
    /// Set when the host blames even the decoding of the agent's state.
    pub(crate) is_undecodable: bool,
    /// Only for a long step. The leader sets it when the agent is cancelled, and the step gives up.
    pub(crate) stop: Option<Arc<AtomicBool>>,
    pub(crate) reads: Reads,
    /// How far an earlier attempt has got, if the next can go on from there.
    pub(crate) paused: Option<Box<Paused>>,
}

/// What a step wants committed.
pub struct Effects {
    pub writes: Vec<Write>,
    pub posts: Vec<Post>,
    /// New machines at this place.
    pub spawned: Vec<Resident>,
    /// The machine's outermost agent, in whose name the posts are sent.
    pub machine: AgentId,
    /// The machine after the step. If it has no boundaries left, it has ended.
    pub resident: Resident,
    pub table_call: Option<TableCall>,
    /// The seed that the agent's next step must have, because this one has seen what comes of it. See `join.rs`.
    pub next_seed: Option<Box<[u8; 32]>>,
    /// The report on a stranded agent, for its home. It is not a numbered post, because the agent may
    /// be sending posts from another place by now.
    pub stranded: Option<Letter>,
    pub map_use: MapUse,
    /// The step runs none of the program, and only stops its agent. That needs no room.
    pub only_stops: bool,
    /// The step fails its agent for lack of memory, on a host that gives it less than its budget.
    pub needs_larger_host: bool,
    /// When the step happens, by the place's steady clock. It is not recorded before then.
    pub clock: Timestamp,
    pub timed: Option<TimedContact>,
    /// Present if it has read the time.
    pub readings: Option<Readings>,
}

impl Effects {
    /// The size of what the step would store.
    pub fn size_bytes(&self) -> usize {
        let values = self.writes.iter().filter_map(|write| write.value.as_deref());
        let posts = self.posts.iter().map(|post| post.size_bytes());
        let residents = self.spawned.iter().chain([&self.resident]).map(|it| it.size_bytes());
        values.map(str::len).chain(posts).chain(residents).sum()
    }
}

/// What a step was told that would be wrong if the directory lacked a place. Each variant needs
/// more certainty about the map than the one before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MapUse {
    None,
    /// The answer to `places()`.
    Listed,
    /// That no place has some name. The step ends right after this answer.
    NotFound,
}

pub struct TableCall {
    pub place: PlaceId,
    pub table: String,
    pub operation: TableOperation,
}

/// Why a step has no effects of its own.
enum Dropped {
    /// The step needs more than its tier allows, and cannot pause here. Or it was told to stop.
    Unfinished,
    Paused(Box<Paused>),
    /// The agent's image is within its budget, but this host cannot restore it.
    TooLargeForHost,
    /// `Cancelled` ended the agent with no other effect. It is killed instead, because that needs no room.
    NothingToUndo(Cancellation),
    Failed(Box<waypoint_machine::Failure>),
    /// An exception has ended an agent that is to be held.
    Held(Box<waypoint_machine::Failure>),
}

impl AgentStep {
    fn is_stopped(&self) -> bool {
        self.stop.as_ref().is_some_and(|stop| stop.load(Relaxed))
    }

    /// Runs the step, or goes on with it, and adds to `fuel_spent`. Returns `None` if it does not end in this tier.
    pub(crate) fn attempt(&mut self, tier: Tier, fuel_spent: &mut u64) -> Option<Effects> {
        let mut effects = self.run_or_stop(tier, fuel_spent)?;
        self.tell_home_of_cancellation(&mut effects);
        Some(effects)
    }

    fn run_or_stop(&mut self, tier: Tier, fuel_spent: &mut u64) -> Option<Effects> {
        if self.resident.wait == Wait::Over(Wakeup::Stranded) {
            return Some(Effects { only_stops: true, ..self.stranded() });
        }
        if let Some(cancellation) = self.cancellation.filter(|_| self.paused.is_none()) {
            self.cancel_retry(cancellation);
        }
        if let Some(cancellation) = self.cancellation
            && ends_unrun(cancellation, &self.resident, &self.program)
        {
            return Some(self.cancelled(cancellation));
        }
        if let Some(fault) = self.fault {
            return Some(self.blamed(fault));
        }
        if self.resident.is_out_of_credit() {
            let mut resident = self.resident.clone();
            let posts = resident.ask_for_credit();
            return Some(Effects { resident, posts, ..self.no_effects() });
        }
        let (paused, mut reads) = (self.paused.take(), std::mem::take(&mut self.reads));
        // Catch panics, so that a bug in the interpreter cannot crash each new leader in turn.
        let ran =
            catch_unwind(AssertUnwindSafe(|| run::run(self, paused, tier, &mut reads, fuel_spent)));
        self.reads = reads;
        match ran.unwrap_or_else(|_| Err(failure::dropped("MachineFault", "the machine panicked")))
        {
            Ok(done) => Some(done),
            Err(Dropped::Unfinished) => None,
            Err(Dropped::Paused(paused)) => {
                self.paused = Some(paused);
                None
            }
            Err(Dropped::NothingToUndo(reason)) => Some(self.cancelled(reason)),
            Err(Dropped::Held(failure)) => Some(self.held(*failure)),
            Err(Dropped::TooLargeForHost) => Some(self.too_large_for_host()),
            Err(Dropped::Failed(failure)) => {
                let needs_larger_host = failure.is_out_of_memory() && self.is_host_small();
                Some(Effects { needs_larger_host, ..self.dropped(*failure) })
            }
        }
    }

    /// The effects of a step that does nothing.
    fn no_effects(&self) -> Effects {
        let mut resident = self.resident.clone();
        resident.last_reading = resident.reading_at_wakeup();
        resident.options.clear();
        let mut posts = Vec::from_iter(self.opening_note());
        if let Wait::Over(Wakeup::Messages(messages)) = &resident.wait
            && let Some(boundary) = resident.boundaries.last_mut()
        {
            boundary.inbox.extend(messages.iter().cloned());
        }
        if let Wait::Over(Wakeup::Parted(agent)) = resident.wait {
            posts.push(Post::Parted { agent });
        }
        Effects {
            writes: Vec::new(),
            posts,
            spawned: Vec::new(),
            machine: resident.outermost(),
            resident,
            table_call: None,
            next_seed: None,
            stranded: None,
            map_use: MapUse::None,
            only_stops: false,
            needs_larger_host: false,
            timed: None,
            readings: None,
            clock: self.clock,
        }
    }
}
