//! One place: its agents and tables, its end of every handoff, and the launches whose home it is.
//!
//! A place is a replicated state machine that knows nothing of how it is replicated. Every replica
//! applies the same committed *records* to its [`State`]. Only the leader runs agents, and a record
//! holds the outcomes of their steps, so followers need neither code nor fuel.
//!
//! The leader does not wait for one record before it builds the next. It keeps a second, speculative
//! state that is ahead of the committed one, and throws it away if it is deposed. **Nothing leaves a
//! place before the record that caused it is committed:** offers and letters are read from the
//! committed state alone, and verdicts and replies are locked up with their record until it is.
//!
//! There is no IO here, and no clock, thread or randomness: inputs are `handle_*`, and outputs are
//! `poll_*`.

mod backstop;
mod command;
mod delta;
mod directory;
mod ids;
mod inspect;
mod leader;
mod letter;
mod long;
mod maps;
mod message;
mod place;
mod place_summary;
mod record;
mod resident;
mod rows;
mod state;
mod step;
mod stored;
mod tables;
mod trace;
mod trail;

pub use backstop::{Backstop, Fault, unmetered_time};
pub use command::{
    Command, Document, NewLaunch, Occupancy, Once, Outcome, Rejection, Reply, Report, Results,
    Ticket,
};
pub use delta::{common_prefix, common_suffix};
pub use directory::{Directory, Listing, Standing};
pub use ids::{AgentId, Era, LaunchKey, Moment, Name, PlaceId, Sequence, SessionId, Timestamp};
pub use inspect::{
    AgentDump, Bookmark, Cause, Example, Failed, InspectQuery, Seen, Tally, Undelivered, View,
    WaitGroup, Waited,
};
pub use leader::{Hint, Hints, SteadyClock};
pub use long::{Step, Stepped};
pub use message::{Advice, Body, Cargo, CargoKind, Message, Verdict};
pub use place::{Context, Counters, MapFreshness, Output, Place, Proposal};
pub use place_summary::{OldestDoubt, PlaceSummary};
pub use resident::{Limits, Terms};
pub use state::{
    KnownLaunch, Lease, LeaseState, LossRecoveryOrder, Malformed, Phase, State, Summary,
};
pub use stored::Elided;
pub use trace::{Entry, Happening, Note, Trace, Tracing};
pub use trail::Trail;
