//! Schedules, which make a batch at each of their ticks.
//!
//! A schedule is a document at a place (`store.rs`), and `waypoint_schedule` has the rules by which it changes. The
//! node that leads that place runs the *driver* (`driver.rs`), which starts the ticks that are due, and sees each to its
//! end (`tick.rs`). In a cluster with panels, another place takes over while that one is down (`succession.rs`). The driver is a client like any other: it reports as a launcher, and sends launches to their registrars.
//!
//! **Nothing depends on there being only one driver.** A deposed one may go on for a while, and another begins from
//! the stored document. A write to that document applies only to the revision that it was made from. Everything else
//! that a driver does is a repeat of what any other would do: the plan's launch and each of its lines has its id claimed.
//!
//! **The document holds intentions, and what has happened is read from the batch** (`counts.rs`). A tick is `done` only if
//! its plan has ended well, and every line that the plan has committed was launched (`plan.rs`, `lines.rs`). Nothing
//! that cannot be undone rests on one copy of the document (`store.rs`), or on one clock (`clock.rs`, `expiry.rs`).

mod clock;
mod commands;
mod counts;
mod driver;
mod expiry;
mod lines;
mod plan;
mod roster;
pub mod routes;
mod silence;
mod store;
mod succession;
mod tick;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use driver::{Driven, drive};
use tokio::time::sleep;
use waypoint_api::{Code, Problem, Role};
use waypoint_node::{ClusterMap, UnixTime};
use waypoint_place::{PlaceId, Standing};
use waypoint_schedule::{Counts, Grant, World};

use super::budgets;
use super::caller::Caller;
use super::gateway::{Call, Gateway};
use super::pauses::uptime;

const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// The node's own, with the operator's rights.
fn own_call(gateway: Arc<Gateway>) -> Call {
    Call { gateway, caller: Caller::of_schedule(None), timeout: TIMEOUT, read_at: uptime() }
}

fn may_pass(problem: &Problem) -> bool {
    problem.code.is_transient() || problem.code == Code::UnknownProgram
}

/// Tries for as long as the error may pass.
async fn persist<T, F: Future<Output = Result<T, Problem>>>(
    mut attempt: impl FnMut() -> F,
) -> Result<T, Problem> {
    let mut pause = PAUSE_MIN;
    loop {
        match attempt().await {
            Err(it) if may_pass(&it) => {}
            outcome => return outcome,
        }
        sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
        pause = PAUSE_MAX.min(2 * pause);
    }
}

/// The place itself, or else the one that answers for it or is about to.
fn open_place(map: &ClusterMap, place: PlaceId) -> PlaceId {
    match map.standing(place) {
        Some(Standing::Retired { successor } | Standing::Lost { successor, .. })
            if map.standing(successor) == Some(Standing::Open) =>
        {
            successor
        }
        Some(Standing::Open) => place,
        _ => map.heir_of(place).unwrap_or(place),
    }
}

impl Call {
    /// Calls `act` with what decides the fate of this schedule's ticks at the moment.
    fn in_world_of<T>(
        &self,
        schedule: &str,
        now: i64,
        counts: &BTreeMap<i64, Counts>,
        act: impl FnOnce(&World<'_>) -> T,
    ) -> T {
        let map = self.gateway.node.map();
        let grant = match waypoint_api::owner_of_batch(schedule) {
            None => Some(Grant::default()),
            Some(owner) => (map.access.grants.iter().rev().filter_map(|it| it.owner.as_ref()))
                .filter(|it| it.name == owner && it.terms.role == Role::Owner)
                .find(|it| !it.has_expired(UnixTime(now as u64)))
                .map(|it| Grant {
                    tables: it.tables.clone(),
                    ceilings: budgets::publish(it.ceilings),
                }),
        };
        let open_place = &|place| open_place(&map, place);
        let may_start = map.restoration.is_none();
        act(&World { now, counts, may_start, grant, open_place, unready: &[] })
    }
}
