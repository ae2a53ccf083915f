//! Model checking of the protocols that Waypoint's guarantees depend on.
//!
//! The simulator runs the real code through a sample of long histories. These models run an
//! abstraction through *all* the short ones. [`handoff`] models agents that move between places.
//! [`recovery`] runs the node's real `Recovery` type inside a minimal Raft whose disks can lose
//! data, and whose replicas move through the map's real `Configuration` type. [`cut`] models a backup, and
//! [`founding`] the birth of a group.
//! [`bookmark`] models how a process that restarts knows that its disk is whole.
//! [`outcomes`] models the two copies of an outcome, while places are lost or retire.
//! [`launchers`] models how a reader of results knows that a batch is whole.
//! [`registry`] models how a batch is cancelled or forgotten while places are offline.
//! [`schedule`] runs a schedule's real decisions through one tick, with two drivers.
//! [`keepers`] models how another place takes over the schedules while the one that keeps them is down.
//! [`slots`] models how a transaction in an outside database commits exactly once.
//!
//! Liveness ("the protocol can always finish") is checked as an invariant: from each reachable
//! state, a fixed script without faults must reach the end. That needs no assumption about
//! fairness.
//!
//! Each model can be given a *flaw*, a deliberate bug, to show that its checks can fail.

pub mod bookmark;
pub mod cut;
pub mod founding;
pub mod handoff;
pub mod keepers;
pub mod launchers;
pub mod outcomes;
pub mod recovery;
pub mod registry;
pub mod schedule;
pub mod slots;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

pub struct Report {
    pub states: usize,
    pub violation: Option<Violation>,
}

#[derive(Debug)]
pub struct Violation {
    pub property: &'static str,
    pub actions: Vec<String>,
}

/// Visits every state, or stops at the first violation. With one thread, the reported history is a
/// shortest one.
pub fn check<M>(model: M, threads: usize) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let builder = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    let first = checker.discoveries().into_iter().min_by_key(|(property, _)| *property);
    let violation = first.map(|(property, path)| Violation {
        property,
        actions: path.into_actions().iter().map(|action| format!("{action:?}")).collect(),
    });
    Report { states: checker.unique_state_count(), violation }
}
