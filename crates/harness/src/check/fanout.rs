//! A fanout's members each count their own visits in the places' tables, so the route says what every
//! count must be. A step that was lost or repeated shows at the member's next visit to that place.

use waypoint_client::api::Outcome;

use super::launches::{Finding, require};
use super::{Promise, Report, Violation};
use crate::plan::{Fanout, FanoutResult, LARGE_BYTES};

/// Gives the variant that ran, unless the launch has no result.
pub fn check(job: &Fanout, outcome: &Outcome, report: &mut Report) -> Finding<Option<u32>> {
    let Some(result) = &outcome.result else { return Ok(None) };
    let FanoutResult { variant, counts } =
        result.decode::<FanoutResult>().map_err(|error| Violation {
            promise: Promise::Meaning,
            detail: format!("its result is not a fanout's: {error}"),
        })?;
    require(counts.len() == job.cargoes.len(), Promise::Meaning, || {
        format!("{} of its {} members came back", counts.len(), job.cargoes.len())
    })?;
    for (member, counts) in counts.iter().enumerate() {
        let mut route = job.route.clone();
        route.rotate_left(member % job.route.len());
        let visits = |step: usize| route[..=step].iter().filter(|at| **at == route[step]).count();
        let is_exact = counts.iter().copied().eq((0..route.len()).map(visits));
        require(is_exact, Promise::EffectsOnce, || {
            format!("member {member} counted {counts:?} along {route:?}")
        })?;
    }
    let large = job.cargoes.iter().filter(|bytes| **bytes >= LARGE_BYTES).count();
    report.count("fanout_visits", counts.len() * job.route.len());
    report.count("large_visits", large * job.route.len());
    Ok(Some(variant))
}
