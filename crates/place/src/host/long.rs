//! Work that takes too long to do in the place's turn, and that the host runs on a worker thread: a
//! series of agents' steps, a read of many rows, or an inspect query on large agents. Each piece of work has
//! its own copy of the data that it reads, so it sees a consistent view however long it takes.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use waypoint_machine::{Answer, TableOperation};

use crate::agent::post::Address;
use crate::command::Ticket;
use crate::command::view::View;
use crate::common::backstop::Fault;
use crate::handoff::message::Message;
use crate::ids::{LaunchKey, Moment, Name};
use crate::inspect::PendingDump;
use crate::step::{Effects, Series, SeriesDone, Stint, StintDone, Tier};
use crate::store::tables::{Tables, Transaction, too_large};

/// The answer to a scan from another place is stored in a record, and travels as one letter.
const REMOTE_SCAN_BYTES_MAX: usize = 64 << 20;

const LARGE_STEP_ITEMS_MIN: usize = 20_000;
const LARGE_STEP_BYTES_MIN: usize = 16 << 20;

/// A piece of long work. The host calls [`Step::run`] on a worker thread.
pub struct Step {
    /// Tells one leader's steps from those of an earlier one on the same node.
    pub(crate) tenure: u64,
    pub(crate) work: Work,
}

/// What a [`Step`] did. Give it to [`Place::handle_stepped`](crate::Place::handle_stepped).
pub struct Stepped {
    pub(crate) tenure: u64,
    pub(crate) done: Done,
    /// The largest image that any of the steps began with.
    image_bytes_before: usize,
    /// Anything of the host's, which is dropped once the place has taken this.
    pub attachment: Option<Box<dyn Send>>,
}

/// Says in which order a host should run one tenant's work. The default comes first.
#[derive(Default)]
pub struct Urgency {
    /// The oldest goes first. So steps that have queued for their rows do not then hold them in a second queue.
    pub since: Moment,
    /// Once this is set, a client or another step waits for the work, and it should go before all else.
    pub is_awaited: Option<Arc<AtomicBool>>,
}

pub enum Work {
    Agents(Series),
    Convoy(Stint),
    /// An outside client's transaction, which writes nothing.
    Read {
        ticket: Ticket,
        tables: Tables,
        name: Name,
        operations: Vec<TableOperation>,
        bytes_max: usize,
    },
    RemoteScan {
        call: Box<RemoteScan>,
        tables: Tables,
    },
    Dump {
        ticket: Ticket,
        pending_dump: Box<PendingDump>,
    },
    Search {
        ticket: Ticket,
        search: Box<crate::home::search::PendingSearch>,
    },
}

pub enum Done {
    Agents(SeriesDone),
    Convoy(StintDone),
    Read { ticket: Ticket, answers: Option<Vec<Answer>>, bytes_max: usize },
    RemoteScan { call: Box<RemoteScan>, answer: Answer },
    Dump { ticket: Ticket, view: Box<View> },
    Search { ticket: Ticket, matches: Box<crate::command::search::Matches> },
}

/// A scan through a `resource` handle, whose offer has no verdict yet.
pub struct RemoteScan {
    pub offer: Message,
    pub reply_to: Address,
    pub owner: Name,
    pub table: String,
    pub operation: TableOperation,
}

impl Stepped {
    fn effects(&self) -> impl Iterator<Item = &Effects> {
        let series = if let Done::Agents(done) = &self.done { Some(done) } else { None };
        let stint = if let Done::Convoy(done) = &self.done { Some(done) } else { None };
        let of_series = series.into_iter().flat_map(SeriesDone::effects);
        of_series.chain(stint.into_iter().flat_map(StintDone::effects))
    }

    /// The image of an agent that a step has made larger by at least this much.
    pub fn image_grown_by(&self, bytes: usize) -> Option<&bytes::Bytes> {
        let Done::Agents(done) = &self.done else { return None };
        let mut images = done.effects().map(|effects| effects.resident.form.bytes());
        images.find(|image| image.len() >= self.image_bytes_before + bytes)
    }

    /// Whether recording it may take a good part of a second, or more.
    pub fn is_large(&self) -> bool {
        self.effects().any(is_large)
    }

    /// The size of what its agents' steps would store.
    pub fn size_bytes(&self) -> usize {
        self.effects().map(Effects::size_bytes).sum()
    }
}

fn is_large(effects: &Effects) -> bool {
    effects.writes.len() + effects.posts.len() >= LARGE_STEP_ITEMS_MIN
        || effects.size_bytes() >= LARGE_STEP_BYTES_MIN
}

impl Step {
    /// Whether it ends within some milliseconds, and takes little memory.
    pub fn is_short(&self) -> bool {
        matches!(&self.work, Work::Agents(series) if series.tier == Tier::Short)
            || matches!(self.work, Work::Convoy(_))
    }

    pub fn urgency(&self) -> Urgency {
        match &self.work {
            Work::Agents(it) => {
                Urgency { since: it.since, is_awaited: Some(it.is_awaited.clone()) }
            }
            _ => Urgency::default(),
        }
    }

    /// The arguments for [`Backstop::watch`](crate::Backstop::watch), if the work runs or decodes an
    /// owner's code.
    pub fn owners_work(&self) -> Option<(&LaunchKey, Duration)> {
        match &self.work {
            Work::Agents(Series { steps, .. }) => {
                let unmetered = steps.iter().map(|step| step.unmetered_time()).max()?;
                Some((&steps[0].resident.terms.launch, unmetered))
            }
            Work::Convoy(stint) => (!stint.is_suspect).then_some((&stint.launch, stint.unmetered)),
            Work::Dump { pending_dump, .. } => pending_dump.owners_work(),
            Work::Read { .. } | Work::RemoteScan { .. } | Work::Search { .. } => None,
        }
    }

    /// Call this before trying the work in a child process. A convoy shares locks with other threads, so it gives its steps back.
    pub fn prepare_for_isolation(&mut self) {
        if let Work::Convoy(stint) = &mut self.work {
            stint.is_suspect = true;
        }
    }

    /// Removes the work that hung or crashed in isolation: an agent's step will fail its agent, and an
    /// inspect query will show no frames. The remaining work may fail in isolation too, but after a
    /// third call none of it needs isolating.
    pub fn blame(&mut self, fault: Fault) {
        match &mut self.work {
            // Any of them may be at fault. The others are sent again, and so each comes to be the first.
            Work::Agents(series) if series.steps.len() > 1 => series.steps.truncate(1),
            Work::Agents(series) => series.steps[0].blame(fault),
            Work::Dump { pending_dump, .. } => pending_dump.drop_images(),
            Work::Convoy(_) | Work::Read { .. } | Work::RemoteScan { .. } | Work::Search { .. } => {
            }
        }
    }

    pub fn run(self) -> Stepped {
        let mut image_bytes_before = 0;
        let done = match self.work {
            Work::Agents(series) => {
                let sizes = series.steps.iter().map(|step| step.resident.form.bytes().len());
                image_bytes_before = sizes.max().unwrap_or(0);
                Done::Agents(series.run())
            }
            Work::Convoy(stint) => Done::Convoy(stint.run()),
            Work::Read { ticket, tables, name, operations, bytes_max } => {
                let answers = Transaction::new(&tables).read_all(&name, &operations, bytes_max);
                Done::Read { ticket, answers, bytes_max }
            }
            Work::RemoteScan { call, tables } => {
                let answer = Transaction::new(&tables)
                    .perform_within(&call.table, &call.operation, REMOTE_SCAN_BYTES_MAX)
                    .unwrap_or_else(too_large);
                Done::RemoteScan { call, answer }
            }
            Work::Search { ticket, search } => {
                Done::Search { ticket, matches: Box::new(search.run()) }
            }
            Work::Dump { ticket, pending_dump } => {
                Done::Dump { ticket, view: Box::new(pending_dump.finish()) }
            }
        };
        Stepped { tenure: self.tenure, done, image_bytes_before, attachment: None }
    }
}
