//! Jobs: work that takes too long for the node's own thread, and that the host runs on worker threads.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::{Module, ModuleError, Program, ProgramHash};
use waypoint_map::NodeId;
use waypoint_place::{Command, Fault, LaunchKey, PublishedTables, Reply, Step, Stepped, Urgency};

use crate::disk::GroupId;
use crate::linker::Linker;
use crate::packet::Call;
use crate::pages::PageRead;
use crate::request_id::RequestId;

pub struct Job(pub(crate) Work);

pub struct JobDone(pub(crate) Done);

pub enum Work {
    Step(GroupId, Box<Step>),
    ReadPages(Box<PageRead>),
    ReadTable(Box<(PublishedTables, TableRead)>),
    Link { linker: Linker, hash: ProgramHash, modules: Vec<Module>, request: Option<RequestId> },
}

pub enum Done {
    Stepped(GroupId, Box<Stepped>),
    PagesRead(Box<PageRead>),
    TableRead(Box<TableRead>),
    Linked(Linked),
}

/// See `node/reads.rs`.
pub struct TableRead {
    pub caller: (NodeId, Call),
    pub command: Arc<Command>,
    pub reply: Option<Reply>,
}

pub struct Linked {
    pub hash: ProgramHash,
    pub modules: Vec<Module>,
    /// The client's request that supplied the program, or `None` if it was fetched from a peer.
    pub request: Option<RequestId>,
    pub program: Result<Arc<Program>, ModuleError>,
}

impl Job {
    pub fn run(self) -> JobDone {
        JobDone(match self.0 {
            Work::Step(group, step) => Done::Stepped(group, Box::new(step.run())),
            Work::ReadPages(mut read) => {
                read.run();
                Done::PagesRead(read)
            }
            Work::ReadTable(work) => {
                let (tables, read) = *work;
                Done::TableRead(Box::new(TableRead { reply: tables.read(&read.command), ..read }))
            }
            Work::Link { linker, hash, modules, request } => {
                let program = linker.link(&modules);
                Done::Linked(Linked { hash, modules, request, program })
            }
        })
    }

    /// See [`Step::owners_work`].
    pub fn owners_work(&self) -> Option<(&LaunchKey, Duration)> {
        let Work::Step(_, step) = &self.0 else { return None };
        step.owners_work()
    }

    /// See [`Step::prepare_for_isolation`].
    pub fn prepare_for_isolation(&mut self) {
        if let Work::Step(_, step) = &mut self.0 {
            step.prepare_for_isolation();
        }
    }

    /// See [`Step::blame`].
    pub fn blame(&mut self, fault: Fault) {
        if let Work::Step(_, step) = &mut self.0 {
            step.blame(fault);
        }
    }

    /// See [`Step::is_short`].
    pub fn is_short_step(&self) -> bool {
        matches!(&self.0, Work::Step(_, step) if step.is_short())
    }

    /// Whether the job reads a few rows for a client. It takes little CPU, but may wait for the disk.
    pub fn is_read(&self) -> bool {
        matches!(self.0, Work::ReadTable(_))
    }

    pub fn urgency(&self) -> Urgency {
        if let Work::Step(_, step) = &self.0 { step.urgency() } else { Urgency::default() }
    }

    /// Whether the job runs an agent, and so may last as long as the agent's fuel. A host should not
    /// let such jobs occupy all of its workers.
    pub fn is_step(&self) -> bool {
        matches!(self.0, Work::Step(..))
    }
}

impl JobDone {
    /// See [`Stepped::size_bytes`].
    pub fn size_bytes(&self) -> usize {
        if let Done::Stepped(_, stepped) = &self.0 { stepped.size_bytes() } else { 0 }
    }

    /// See [`Stepped::attachment`].
    pub fn attach(&mut self, attachment: Box<dyn Send>) {
        if let Done::Stepped(_, stepped) = &mut self.0 {
            stepped.attachment = Some(attachment);
        }
    }

    /// See [`Stepped::is_large`].
    pub fn is_large_step(&self) -> bool {
        matches!(&self.0, Done::Stepped(_, stepped) if stepped.is_large())
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Work::Step(group, _) => write!(formatter, "Step({group:?})"),
            Work::ReadPages(read) => write!(formatter, "ReadPages({:?})", read.group),
            Work::ReadTable(work) => write!(formatter, "ReadTable({:?})", work.1.caller),
            Work::Link { hash, .. } => write!(formatter, "Link({hash:?})"),
        }
    }
}

impl fmt::Debug for JobDone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Done::Stepped(group, _) => write!(formatter, "Stepped({group:?})"),
            Done::PagesRead(read) => write!(formatter, "PagesRead({:?})", read.group),
            Done::TableRead(read) => write!(formatter, "TableRead({:?})", read.caller),
            Done::Linked(linked) => write!(formatter, "Linked({:?})", linked.hash),
        }
    }
}
