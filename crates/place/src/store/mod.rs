//! How a place's state lies in its host's ordered store, which the place reads as its *base*.
//!
//! A *flush* writes what has changed since the last one. The state has five kinds of part:
//!
//! | part | holds | in memory |
//! |---|---|---|
//! | the [`stored_tables::StoredTables`] | rows | the writes since the last flush |
//! | a [`map::Map`] | parked agents, alarms, launch records, claims and outcomes | the same, and what was read since |
//! | a [`mirror::Mirror`] | the work under way: active agents, the outbox and the queue | everything |
//! | a [`shelf::Shelf`] | what is known of each batch, and forgotten names | those in use, as part of the header |
//! | the *header* | the rest, such as clocks, channels and counters | everything |
//!
//! Replicas flush at different times, so no behaviour may depend on where a value is.

pub mod alarms;
mod backlog;
pub mod base;
mod beneath;
mod changed_rows;
pub mod clauses;
pub mod collection;
pub mod compressed;
pub mod digests;
pub mod footprint;
pub mod header;
pub mod key;
pub mod keys;
pub mod map;
pub mod mirror;
pub mod name_set;
pub mod pages;
pub mod ranges;
mod row_page;
pub mod rows;
mod scan;
pub mod shelf;
pub mod stored_tables;
pub mod stretch;
pub mod table;
pub mod tables;
mod tick_runs;
pub mod writes;
