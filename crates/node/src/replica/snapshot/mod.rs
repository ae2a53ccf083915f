//! Snapshots: how a follower gets the leader's committed state, when it needs entries that are gone.
//!
//! ```text
//! leader                                          follower
//! pins its state     ── page 0 ─────────────────► takes a new generation
//!                    ◄─ has 1, wants up to 17 ──
//! reads a few ahead  ── pages 1, 2, 3, 4 ───────► flushes them, and asks for more
//!                    ── the last page ──────────► opens the state, and only now tells Raft
//!                    ◄─ Raft's acknowledgement ─  once its log names the new generation
//! ```
//!
//! So each end holds a few pages, and the follower's old state stays whole until the new one is.
//!
//! A page may take a millisecond or a minute, so no timeout can tell whether it was lost. Instead the leader keeps
//! sending *probes* in the same ordered lane. A probe has the number of the next page, and so shows the follower any
//! gap. The leader then begins another *pass* from there. A transfer thus outlasts lost packets, broken connections
//! and pauses.
//!
//! After a restart of either end, or an election, a new transfer begins, of a later state. The follower has kept what it
//! had stored, as a *remnant*. The leader's probes ask for the digests of that copy, a page at a time, and it sends
//! only the ranges that differ (`place/src/store/digests.rs`). Each message names the copy, so pages that leave
//! something out never reach a follower that has lost it.
//!
//! Each end needs a permit to begin, and gives it back early if the other end falls silent. It never waits for one
//! again, because two transfers could then each hold the permit that the other lacks.

mod receiver;
mod remnant;
mod sender;

pub use self::receiver::{Receiver, Staged};
pub use self::remnant::Remnant;
pub use self::sender::Sender;

/// A transfer is given up when its other end has been silent for this many times `Settings::stall_after`.
const ABANDON_AFTER: u32 = 6;
