//! Transcripts of replicas, with no node around them. Each test spells out one order of events, and
//! everything that the replicas say and write in it. `group.rs` explains the notation.

mod elections;
mod exclusion;
mod group;
mod membership;
mod provenance;
mod reads;
mod recovery;
mod replication;
