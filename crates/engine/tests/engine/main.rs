//! The engine's contract, and its invariants under real faults.

mod contract;
mod damage;
mod disks;
mod ledger;
mod readers;
mod rewrites;
