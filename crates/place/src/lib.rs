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

mod backstop;
mod by_place;
mod cancellation;
mod command;
mod delta;
mod directory;
mod encoding;
mod footprint;
mod hints;
mod home;
mod host;
mod ids;
mod inspect;
mod launch;
mod leader;
mod leases;
mod ledger;
mod leftovers;
mod letter;
mod long;
mod message;
mod place;
mod place_summary;
mod post;
mod record;
mod report;
mod resident;
mod rows;
mod state;
mod step;
mod stored;
mod tables;
mod trace;
mod trail;
mod view;

pub use backstop::{Backstop, Fault, unmetered_time};
pub use command::{
    ClosedBatches, Command, Document, HandoverFit, Lease, LeaseState, LossRecoveryOrder, Occupancy,
    Once, Phase, Read, Rejection, Reply, Results, RowCursor, Ticket,
};
pub use delta::{common_prefix, common_suffix};
pub use directory::{Directory, Listing, Standing};
pub use encoding::Malformed;
pub use hints::{Hint, Hints, Holding, Holdings};
pub use home::Verdict;
pub use host::{Boot, Context, Counters, FreeDisk, Headroom, MapFreshness, Output, Proposal, Room};
pub use ids::{AgentId, Era, LaunchKey, Moment, Name, PlaceId, Sequence, SessionId, Timestamp};
pub use launch::{KnownLaunch, Limits, NewLaunch, Terms};
pub use leader::SteadyClock;
pub use ledger::Usage;
pub use leftovers::{Leftover, LeftoverKind, Leftovers};
pub use long::{Step, Stepped};
pub use message::{Advice, Body, Cargo, CargoKind, Message};
pub use place::Place;
pub use place_summary::{OldestDoubt, PlaceSummary};
pub use report::{Outcome, Report};
pub use state::{State, Summary};
pub use stored::Elided;
pub use trace::{Entry, Happening, Note, Trace, Tracing};
pub use trail::Trail;
pub use view::{
    AgentDump, Bookmark, Cause, Example, Failed, InspectQuery, Seen, Tally, Undelivered, View,
    WaitGroup, Waited,
};
