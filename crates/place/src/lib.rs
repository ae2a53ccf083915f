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
//!
//! # The files
//!
//! - `record/`, `state/`: The changes that a record can hold, and the replicated state that they apply to. The next
//!   table lists its parts.
//! - `home/`: The part of the state that a retiring place hands to its successor. `claims.rs`, `batch.rs`, `launch.rs`
//!   and `outcomes.rs` hold launches, from the claim to the outcome. `mailbox.rs` holds messages between agents,
//!   `credits.rs` decides when their senders may go on, and `agent/output.rs` orders what they print. `inbound.rs` has the
//!   verdicts that the place has given.
//! - `leader/`: What only the leader does: deciding, scheduling steps, sending and retrying. All of it is lost when the
//!   leader changes.
//! - `leader/duties.rs`: The leader's occasional work, which most turns skip.
//! - `leader/admission.rs`: Admission control. A home leaves a gap between the starts of two launches, which grows with
//!   the load that their owner puts on its node, and when places are over half full.
//! - `common/ledger.rs`, `leader/room.rs`, `leader/shares.rs`, `leader/swap.rs`, `leader/answers.rs`: Counts of
//!   what each owner holds; the one rule for what may make the place larger; each launch's share; launches that wait
//!   for each other's memory; and flow control for large answers, which many agents may ask for at once.
//! - `leader/fair.rs`, `leader/window.rs`, `leader/rest.rs`, `leader/locks.rs`: Steps are served by *tenant* in turn,
//!   which is the owner, or for the operator the batch. Owners' offers take turns too, and an owner *rests* after a
//!   heavy record. Only a few hundred of an owner's agents are offered to one place at a time. A step that has met
//!   a conflict locks the rows that it has read (`footprint.rs`), and only writes to those wait.
//! - `leader/schedule/`, `leader/recent_writes.rs`: Running steps side by side, and committing them as if one at a time.
//! - `step/`, `host/long.rs`: Running a machine from one wait to the next, which nothing else does; and work that is
//!   sent to a worker thread.
//! - `agent/resident.rs`, `record/stored.rs`: A *resident* is an agent between steps. These say how
//!   a record holds its image: whole, elided, or as a delta from the previous one.
//! - `store/`: The tables and maps that a host keeps on its disk, their keys, and transactions over tables.
//! - `handoff/message.rs`, `handoff/letter.rs`, `agent/post.rs`, `command/`: What places send each other, what a step
//!   tells its home, and the commands that clients send.
//! - `agent/launch.rs`, `agent/report.rs`, `agent/leftovers.rs`: A launch as it is asked for, its outcome or failure
//!   report, and the messages and values that a failure leaves over.
//! - `agent/cancellation.rs`, `agent/hints.rs`: The lists of agents to stop, which are sent to every node because
//!   nobody knows where the agents are.
//! - `agent/hold.rs`, `step/hold.rs`, `home/holds.rs`, `home/held_index.rs`: Holding a failed agent until it is
//!   retried. `step/again.rs` makes its last wait again. `command/failure_groups.rs` counts failures by their cause.
//! - `command/view.rs`, `inspect/`: The queries and answers for `inspect`, `stuck` and `batches`, computed a bounded
//!   part at a time.
//! - `agent/labels.rs`, `agent/particulars.rs`, `step/visits.rs`: A launch's labels and times, and its agents' visits.
//!   `command/search.rs`, `home/search.rs` and `home/visits.rs` answer `list` and `history` from those.
//! - `outside/`, `agent/outside.rs`, `step/outside.rs`, `state/outside.rs`, `leader/outside/`: Calls on HTTP services
//!   and databases. `leader/outside/mod.rs` has the protocol. `leader/send.rs` has that of messages from outside.
//! - `schedules/`, `state/schedules.rs`, `leader/schedules.rs`, `home/plan.rs`: Storing schedules, and passing on the lines
//!   that their plans yield.
//! - `legacy/`: The conversion of the first release's state, which `waypoint-place-v10` reads, into today's.
//!   `tests/released/` has that release's data.
//! - `agent/trace.rs`: The notes that a traced launch sends to its home.
//!
//! In `state/`:
//!
//! - `residents.rs`, `outbox.rs`: The agents that are here, and the source's end of the handoff.
//! - `routine.rs`, `sizes.rs`: The few kinds of change that a hop makes, which apply cheaply; and the state's size.
//! - `parked.rs`, `rouse.rs`: Keeping the agents with long waits on disk, and waking them a few at a time.
//! - `due.rs`: The agents and outcomes that wait on disk until `leader/load.rs` finds room for them in memory.
//! - `switch.rs`: What the switch to a later version does with the state that exists.
//! - `flush.rs`: Writing the state to its host's store, and opening it from there.
//! - `claims.rs`, `launches.rs`, `queue.rs`: How changes apply to the launches in `home/`, and the launches that wait
//!   to start.
//! - `witness.rs`: Keeping a copy of a claim at a second place, if the claim and the launch record are at the same one.
//! - `cancellation.rs`: Unwinding or killing agents without knowing where they are. `home/cancel.rs` ends their waits
//!   at the home, and `step/cancel.rs` raises `Cancelled`. `home/cancel_one.rs` cancels a single agent.
//! - `session.rs`, `launchers.rs`: Clients' sessions, which make a repeated write apply once; and the facts about
//!   launchers, which show whether a batch is whole. `place/src/launchers/` describes that protocol.
//! - `retire.rs`, `handover.rs`: Closing a place, and handing its records over to a successor.
//! - `fence.rs`, `loss_recovery.rs`: After the operator declares a place lost: ignoring its replicas, and finding out
//!   which agents were lost with it (with `home/loss_check.rs`).
//! - `outcome_copies.rs`: Keeping each outcome at a second place. `leader/outcome_copies.rs` chooses that place.
//! - `salvage.rs`, `judgement.rs`: What a surviving replica of a lost place has, and how a home judges its launches by
//!   that. `leader/salvage.rs` decides how much fits.

mod agent;
mod command;
mod common;
mod handoff;
mod home;
mod host;
mod inspect;
pub mod launchers;
mod leader;
mod legacy;
pub mod outside;
mod place;
mod record;
pub mod schedules;
mod state;
mod step;
mod store;

use waypoint_primitives::ids;
pub use waypoint_primitives::panels;
pub use waypoint_primitives::visits::Visits;

pub use agent::cancellation::{Cancellation, Kill};
pub use agent::fingerprint::{Difference, Fingerprint};
pub use agent::hints::{Hint, Hints};
pub use agent::hold::{Hold, OnFailure, Release};
pub use agent::labels::Labels;
pub use agent::launch::{KnownLaunch, Limits, NewLaunch, Terms, TermsOption};
pub use agent::leftovers::{Leftover, LeftoverKind, Leftovers};
pub use agent::particulars::Particulars;
pub use agent::post::Address;
pub use agent::report::{Outcome, Report};
pub use agent::resident::Clocks;
pub use agent::sent::OwnerMessage;
pub use agent::trace::{Entry, Happening, Note, Trace, Tracing};
pub use agent::trail::Trail;
pub use command::failure_groups::{CauseId, FailureGroup, FailureGroups};
pub use command::hold::{
    Detail, HeldAgent, HeldCursor, HeldLaunch, HeldPage, HeldState, HoldCommand, HoldReply,
    LaunchRetry, Retries, Selection,
};
pub use command::search::{Filter, Keeper, KeptVisits, Match, Matches, Progression, Scope, Search};
pub use command::view::{
    AgentDump, Bookmark, Cause, Example, Failed, InspectQuery, Resource, Seen, Shortfall, Tally,
    Undelivered, View, WaitGroup, Waited,
};
pub use command::{AuditCommand, Decided, Fact, Recollection};
pub use command::{BackupCommand, BackupReply, LOAD_BYTES_MAX, Load, PIECE_BYTES, Piece};
pub use command::{BatchChoice, Closing, RegistryCommand};
pub use command::{Catalogue, CatalogueCommand};
pub use command::{
    ClosedBatches, Command, Document, HandoverFit, LossRecoveryOrder, Occupancy, Once, Phase, Read,
    Rejection, Reply, Results, RowCursor, Ticket,
};
pub use command::{OutsideCommand, OutsideReply, ResourceStatus};
pub use command::{Revision, SaveCommand, Saving};
pub use common::backstop::{Backstop, Fault, unmetered_time};
pub use common::delta::Delta;
pub use common::delta::{common_prefix, common_suffix};
pub use common::directory::{BackupOrder, Directory, Listing, Restoration, Standing};
pub use common::encoding::Malformed;
pub use common::ledger::Usage;
pub use common::prefetch::prefetch;
pub use common::programs::{Link, ProgramCache, Programs, StoredProgram};
pub use common::tenant::{BatchTag, OwnerCounts, Tenant};
pub use common::version::{
    BASE_VERSION, Options, SUPPORTED_VERSIONS, VERSION, VERSION_14, VERSION_15, VERSION_16,
};
pub use handoff::message::{Advice, Body, Cargo, CargoKind, Message};
pub use home::Verdict;
pub use host::baseline::Baseline;
pub use host::concluded::Concluded;
pub use host::consent::Consent;
pub use host::exchange::{Exchange, Task};
pub use host::long::{Step, Stepped, Urgency};
pub use host::{
    Context, Counters, FreeDisk, Headroom, Hosts, LongQueue, MapFreshness, Output, Proposal, Room,
    Uptime, Uptimes,
};
pub use ids::{
    AgentId, Era, LaunchKey, Moment, Name, PlaceId, Sequence, SessionId, Stamp, Timestamp,
};
pub use inspect::launch_counts::{LaunchCounts, StatusCounts};
pub use inspect::place_summary::{OldestDoubt, PlaceSummary};
pub use leader::HostNeed;
pub use leader::{Costs, PublishedTables, SteadyClock};
pub use legacy::VersionedState;
pub use place::Place;
pub use record::readings::Reading;
pub use record::stored::Elided;
pub use state::{SalvageCursor, State, Summary};
pub use step::{Cue, Rehearsal, Script};
pub use store::base::{Base, Finder, MemoryBase, Visitor};
pub use store::clauses::entity_tag;
pub use store::digests::{DigestReader, Digests};
pub use store::pages::{PAGE_BYTES, PageReader, PageSplitter, Pair, store_pairs};
pub use store::stretch::{Found, Stretch};
