//! The owners of launches that give their calls deadlines, and cancel the children that take too long.

use futures_util::future::try_join_all;
use serde_json::Value;

use super::{Resources, follow, launch_caller};
use crate::check::{Checked, require};
use crate::programs::source;
use crate::sim::Sim;

const LAUNCHES: usize = 4;

pub(super) async fn own_all(sim: &Sim, resources: &Resources) -> Checked {
    let numbers = (0..LAUNCHES).filter(|_| sim.scenario.has_deadlines);
    try_join_all(numbers.map(|it| own(sim, resources, format!("hurrier-{it}")))).await.map(drop)
}

async fn own(sim: &Sim, resources: &Resources, id: String) -> Checked {
    let (launch, home, _) = launch_caller(sim, &id, source!("hurriers")).await;
    let outcome = follow(sim, &launch, home).await?;
    let answers: Vec<(String, Value)> = match &outcome.result {
        Ok(json) => serde_json::from_str(json).map_err(|error| error.to_string())?,
        Err(report)
            if report.failure.kind == "Refused" && sim.scenario.retiring.contains(&home) =>
        {
            return Ok(());
        }
        Err(report) => return Err(format!("{id} has failed: {}", report.failure.traceback)),
    };
    require!(outcome.failures.is_empty(), "{id} has the failures {:?}", outcome.failures);
    for (label, answer) in answers {
        let is_sql = label.ends_with("/block") || label.ends_with("/alone");
        match (is_sql, answer.as_str()) {
            (true, Some("timeout")) => sim.reach("deadlines: a transaction timed out"),
            (false, Some("timeout")) => sim.reach("deadlines: a request timed out"),
            (false, Some("in doubt")) => sim.reach("deadlines: a request was in doubt"),
            _ => {}
        }
        match is_sql {
            true if answer == "timeout" => resources.database.check_never_commits(&label)?,
            true => resources.database.check_answer(&label, &answer)?,
            false => resources.carrier.check_answer(&label, &answer)?,
        }
    }
    resources.database.ended.borrow_mut().insert(id);
    Ok(())
}
