//! One place: its agents and tables, its end of every handoff, and the launches whose home it is.
//!
//! A place is a replicated state machine. The crate `node` replicates it with Raft, and this crate
//! knows nothing about that. A *record* is one entry of the Raft log, and every replica applies the
//! same committed records to its [`State`]. Only the leader runs agents. A record holds the results of
//! their steps, so followers never run an agent's code.
//!
//! The leader does not wait for one record to commit before it builds the next. It keeps a second,
//! *speculative* state that includes the uncommitted records, and discards that state if it is deposed.
//! **Nothing leaves a place before the record that caused it is committed:** offers and letters are
//! read only from the committed state, and verdicts and replies are held back until their record
//! commits.
//!
//! A *machine* in this crate is the interpreter's state for an agent, not a computer.
//!
//! This crate has no IO, clock, thread or source of randomness. Inputs are the `handle_*` methods of
//! [`Place`], and outputs are its `poll_*` methods.

mod agent;
mod command;
mod common;
mod handoff;
mod home;
mod host;
mod ids;
mod inspect;
pub mod launchers;
mod leader;
mod legacy;
mod place;
mod record;
mod state;
mod step;
mod store;

pub use agent::cancellation::{Cancellation, Kill};
pub use agent::fingerprint::{Difference, Fingerprint};
pub use agent::hints::{Hint, Hints};
pub use agent::launch::{KnownLaunch, Limits, NewLaunch, Terms};
pub use agent::leftovers::{Leftover, LeftoverKind, Leftovers};
pub use agent::report::{Outcome, Report};
pub use agent::trace::{Entry, Happening, Note, Trace, Tracing};
pub use agent::trail::Trail;
pub use command::view::{
    AgentDump, Bookmark, Cause, Example, Failed, InspectQuery, Resource, Seen, Shortfall, Tally,
    Undelivered, View, WaitGroup, Waited,
};
pub use command::{AuditCommand, Decided};
pub use command::{BackupCommand, BackupReply, Load, PIECE_BYTES, Piece};
pub use command::{
    ClosedBatches, Command, Document, HandoverFit, LossRecoveryOrder, Occupancy, Once, Phase, Read,
    Rejection, Reply, Results, RowCursor, Ticket,
};
pub use command::{Revision, SaveCommand, Saving};
pub use common::backstop::{Backstop, Fault, unmetered_time};
pub use common::delta::{common_prefix, common_suffix};
pub use common::directory::{BackupOrder, Directory, Listing, Restoration, Standing};
pub use common::encoding::Malformed;
pub use common::ledger::Usage;
pub use handoff::message::{Advice, Body, Cargo, CargoKind, Message};
pub use home::Verdict;
pub use host::long::{Step, Stepped};
pub use host::{
    Context, Counters, FreeDisk, Headroom, MapFreshness, Output, Proposal, Room, Uptime, Uptimes,
};
pub use ids::{
    AgentId, Era, LaunchKey, Moment, Name, PlaceId, Sequence, SessionId, Stamp, Timestamp,
};
pub use inspect::place_summary::{OldestDoubt, PlaceSummary};
pub use leader::SteadyClock;
pub use legacy::VersionedState;
pub use place::Place;
pub use record::stored::Elided;
pub use state::{State, Summary};
pub use store::base::{Base, MemoryBase, Visitor};
pub use store::clauses::entity_tag;
