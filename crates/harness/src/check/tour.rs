//! A tour: the agent was where its verdicts say, and its output and result tell the same story.
//!
//! A visit's line is printed in the step that makes its write, so the output names every write of
//! the agent, even if it was cancelled. A write without a line shows as a gap in its cell.

use waypoint_client::api::Outcome;

use super::cells::Access;
use super::changes::Changes;
use super::launches::{Finding, error_of, require};
use super::{Promise, Report, Span, Violation};
use crate::plan::{Cell, NOWHERE, Plan, Tour, Visit};

pub fn read_visits(outcome: &Outcome) -> Finding<Vec<Visit>> {
    let visits: Result<_, _> = outcome.output.iter().map(serde_json::from_str).collect();
    visits.map_err(|error| Violation { promise: Promise::Output, detail: error.to_string() })
}

pub fn collect(
    plan: &Plan,
    tour: &Tour,
    visits: &[Visit],
    life: Span,
    accesses: &mut Vec<Access>,
    hops: &mut Vec<Span>,
    report: &mut Report,
) {
    for (step, (stop, visit)) in tour.stops.iter().zip(visits).enumerate() {
        let cell = Cell { place: visit.place.clone(), key: stop.key.clone() };
        let tag = format!("{}/{}/{step}", plan.id, visit.variant);
        let access = Access::new(cell, visit.found.clone(), Some(tag), life);
        accesses.push(Access { follows_previous: step > 0, ..access });
        hops.push(Span { from_us: visit.left_us, to_us: visit.arrived_us });
        report.count(if visit.refusal.is_some() { "refusals" } else { "arrivals" }, 1);
    }
}

/// Returns the variant that ran, if it got far enough to tell.
pub fn check(
    plan: &Plan,
    tour: &Tour,
    changes: &Changes,
    life: Span,
    visits: &[Visit],
    outcome: &Outcome,
) -> Finding<Option<u32>> {
    let (made, planned) = (visits.len(), tour.stops.len());
    let is_cut_short = error_of(outcome) == Some("Cancelled") && made < planned;
    require(made == planned || is_cut_short, Promise::Output, || {
        format!("{made} lines for {planned} stops")
    })?;
    if error_of(outcome).is_none() {
        let result = outcome.result.as_ref().and_then(|json| json.decode::<Vec<Visit>>().ok());
        require(result.as_deref() == Some(visits), Promise::Output, || {
            format!("it printed {visits:?}, but remembers {result:?}")
        })?;
    }

    let readings = || visits.iter().flat_map(|visit| [visit.left_us, visit.arrived_us]);
    require(readings().is_sorted(), Promise::Clocks, || {
        format!("its clock went back: {:?}", Vec::from_iter(readings()))
    })?;

    let mut here = &plan.start;
    for (stop, visit) in tour.stops.iter().zip(visits) {
        require(is_allowed(changes, life, here, &stop.place, visit), Promise::Verdicts, || {
            format!("from {here}, go({}) came to {visit:?}", stop.place)
        })?;
        here = &visit.place;
    }
    // A cancel may take effect once a hop's doubt has ended, and before `go` returns.
    let next =
        tour.stops.get(made).map(|stop| &stop.place).filter(|it| **it != changes.places.closed);
    let could_be_at = |place| place == here || Some(place) == next;
    require(outcome.place.as_ref().is_none_or(could_be_at), Promise::Verdicts, || {
        format!("it failed at {:?}, but its last step was at {here}", outcome.place)
    })?;
    Ok(visits.first().map(|visit| visit.variant))
}

fn is_allowed(changes: &Changes, life: Span, from: &str, to: &str, visit: &Visit) -> bool {
    let Some(reason) = visit.refusal.as_deref() else {
        return visit.place == to && to != changes.places.closed && to != NOWHERE;
    };
    let can_be_full = to != from && changes.may_be_full(to, life);
    let is_justified = (reason == "full" && can_be_full) || (reason == "unknown" && to == NOWHERE);
    visit.place == from && is_justified
}
