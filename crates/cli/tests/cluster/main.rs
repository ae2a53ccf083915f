//! Clusters of real processes, driven from outside through the `waypoint` binary.
//!
//! Nothing here asserts how long something takes. An agent that must be in a certain state while a
//! test does something waits at a *gate*, a row that the test writes when it is ready.

mod agents;
mod backstop;
mod backups;
mod bad_input;
mod batches;
mod conflicts;
mod console;
mod costs;
mod credentials;
mod databases;
mod disks;
mod documents;
mod doubt;
mod examples;
mod founding;
mod harness;
mod holds;
mod inspect;
mod inspect_edges;
mod launchers;
mod lifetime;
mod lost;
mod members;
mod names;
mod night;
mod overload;
mod parking;
mod passwords;
mod paths;
mod references;
mod regions;
mod registries;
mod release;
mod released;
mod reports;
mod responses;
mod restarts;
mod retire;
mod rolling;
mod saved_tables;
mod scripts;
mod sends;
mod services;
mod sessions;
mod spreadsheets;
mod stale_maps;
mod storm;
mod strangers;
mod tables;
mod tokens;
mod upgrade;
mod warnings;
mod watching;
