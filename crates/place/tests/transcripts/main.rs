//! Transcripts: three places wired together by hand, so that a test can say exactly which message
//! arrives when, and which record is committed. The simulator finds orders that nobody thought of,
//! and these pin down the ones that somebody did.

mod arrivals;
mod audits;
mod backstop;
mod boundaries;
mod bounds;
mod capacity;
mod clients;
mod clocks;
mod conflicts;
mod convoys;
mod credits;
mod databases;
mod elision;
mod flow;
mod flushing;
mod following;
mod handoff;
mod holds;
mod inspection;
mod joins;
mod large_launches;
mod launchers;
mod launches;
mod leftovers;
mod messages;
mod outcome_copies;
mod output;
mod parallel;
mod parking;
mod reads;
mod reports;
mod retirement;
mod room;
mod scans;
mod sends;
mod services;
mod sharing;
mod small_successors;
mod stale_maps;
mod stops;
mod talk;
mod unwinding;
mod world;
