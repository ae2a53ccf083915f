//! Hostile input gives an error: never a panic, a hang, an overflow of the host's stack or an
//! allocation beyond the budget.
//!
//! The fuzzers are seeded and short. `WAYPOINT_FUZZ_SCALE=100` runs a hundred times as many cases,
//! and `WAYPOINT_FUZZ_SEED` picks others. `WAYPOINT_FUZZ_TRACE=1` names each case before it runs,
//! which finds one that kills the process.

mod budgets;
mod bytecode;
mod bytes_from_peers;
mod deep_data;
mod guard;
mod natives;
mod programs;
mod source;
