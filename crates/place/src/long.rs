//! Steps that are too long for the place's own thread: an agent's, a read of many rows, or a look at
//! large agents. Each has its own copy of what it reads, so it sees one view however long it takes.

use std::time::Duration;

use waypoint_machine::{Answer, TableOperation};

use crate::backstop::Fault;
use crate::command::Ticket;
use crate::ids::{LaunchKey, Name};
use crate::inspect::{PendingDump, View};
use crate::letter::Address;
use crate::message::Message;
use crate::step::{AgentStep, AgentStepped};
use crate::tables::{Tables, Transaction, too_large};

/// The answer to a scan from another place is stored in a record, and travels as one letter.
const REMOTE_SCAN_BYTES_MAX: usize = 64 << 20;

/// Call [`Step::run`] on another thread.
pub struct Step {
    /// Tells one leader's steps from those of an earlier one on the same node.
    pub(crate) tenure: u64,
    pub(crate) work: Work,
}

/// What a [`Step`] did. Give it to [`Place::handle_stepped`](crate::Place::handle_stepped).
pub struct Stepped {
    pub(crate) tenure: u64,
    pub(crate) done: Done,
}

pub enum Work {
    Agent(Box<AgentStep>),
    /// An outside client's transaction, which writes nothing.
    Read {
        ticket: Ticket,
        tables: Tables,
        name: Name,
        operations: Vec<TableOperation>,
    },
    RemoteScan {
        call: Box<RemoteScan>,
        tables: Tables,
    },
    Dump {
        ticket: Ticket,
        pending_dump: Box<PendingDump>,
    },
}

pub enum Done {
    Agent(Box<AgentStepped>),
    Read { ticket: Ticket, answers: Vec<Answer> },
    RemoteScan { call: Box<RemoteScan>, answer: Answer },
    Dump { ticket: Ticket, view: Box<View> },
}

/// A scan through a `resource` handle, whose offer has no verdict yet.
pub struct RemoteScan {
    pub offer: Message,
    pub reply_to: Address,
    pub table: String,
    pub operation: TableOperation,
}

impl Step {
    /// If it runs or decodes an owner's code, the arguments for [`Backstop::watch`](crate::Backstop::watch).
    pub fn owners_work(&self) -> Option<(&LaunchKey, Duration)> {
        match &self.work {
            Work::Agent(step) => Some((&step.resident.terms.launch, step.unmetered_time())),
            Work::Dump { pending_dump, .. } => pending_dump.owners_work(),
            Work::Read { .. } | Work::RemoteScan { .. } => None,
        }
    }

    /// Makes it do without the work that failed in isolation: an agent's step fails its agent, and a
    /// look shows no frames. What is left may need isolating again, but not after a second call.
    pub fn blame(&mut self, fault: Fault) {
        match &mut self.work {
            Work::Agent(step) => step.blame(fault),
            Work::Dump { pending_dump, .. } => pending_dump.drop_images(),
            Work::Read { .. } | Work::RemoteScan { .. } => {}
        }
    }

    pub fn run(self) -> Stepped {
        let done = match self.work {
            Work::Agent(step) => Done::Agent(Box::new(step.run())),
            Work::Read { ticket, tables, name, operations } => {
                let answers = Transaction::new(&tables).read_all(&name, &operations);
                Done::Read { ticket, answers }
            }
            Work::RemoteScan { call, tables } => {
                let answer = Transaction::new(&tables)
                    .perform_within(&call.table, &call.operation, REMOTE_SCAN_BYTES_MAX)
                    .unwrap_or_else(too_large);
                Done::RemoteScan { call, answer }
            }
            Work::Dump { ticket, pending_dump } => {
                Done::Dump { ticket, view: Box::new(pending_dump.finish()) }
            }
        };
        Stepped { tenure: self.tenure, done }
    }
}
