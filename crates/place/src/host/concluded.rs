//! What a host is told of a launch that has ended, so that it can export a trace.

use std::sync::Arc;

use waypoint_primitives::visits::Visits;

use crate::agent::labels::Labels;
use crate::command::search::Keeper;
use crate::command::view::Failed;
use crate::common::tick_names::is_plan;
use crate::ids::{LaunchKey, PlaceId, Timestamp};
use crate::state::State;

/// Only the leader that has proposed the launch's end gives this, once that is committed. So it comes at most once.
#[derive(Clone, Debug, PartialEq)]
pub struct Concluded {
    pub launch: LaunchKey,
    pub labels: Labels,
    pub started_at: Timestamp,
    pub ended_at: Timestamp,
    /// Those of `main`.
    pub visits: Arc<Visits>,
    /// The type and the start of the message of the error, if `main` has failed.
    pub error: Option<String>,
}

impl Concluded {
    pub(crate) fn of(state: &State, home: PlaceId, launch: &LaunchKey) -> Option<Concluded> {
        if is_plan(&launch.batch) {
            return None;
        }
        let outcome = state.homes.get(&home)?.outcomes(&launch.batch).get(&launch.id)?;
        let particulars = outcome.particulars()?;
        let Keeper::Home { visits, .. } = outcome.keeper_of_main(home) else { return None };
        let failure = outcome.result.as_ref().err().map(|report| &report.failure);
        Some(Concluded {
            launch: launch.clone(),
            labels: particulars.labels.clone(),
            started_at: particulars.started_at?,
            ended_at: particulars.ended_at?,
            visits,
            error: failure
                .map(|it| format!("{}: {}", Failed::cut(&it.kind), Failed::cut(&it.message))),
        })
    }
}
