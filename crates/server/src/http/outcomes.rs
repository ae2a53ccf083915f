//! Converts an outcome from the form that its home stores to the form that the API shows.

use waypoint_api::{self as api, Ending, Fault, Frame, Json, Problem, State};
use waypoint_machine::{FrameReport, Holder, MemoryReport};
use waypoint_place::{Directory, Outcome, PlaceId, Report, Trail};

use super::agent_ids::AgentIds;

pub fn publish(directory: &Directory, outcome: &Outcome) -> Result<api::Outcome, Problem> {
    let (output, after_gap) = outcome.output_around_gap();
    let ids = &AgentIds::among(outcome.failures.iter().map(|it| it.agent));
    let mut published = api::Outcome {
        id: outcome.id.to_string(),
        status: Ending::Done,
        result: None,
        error: None,
        place: None,
        state: None,
        output: api::Lines::of(output),
        output_after_gap: (!after_gap.is_empty()).then(|| api::Lines::of(after_gap)),
        failures: outcome.failures.iter().map(|each| report(directory, ids, each)).collect(),
        output_incomplete: outcome.may_lack_output(),
        dead_letters: outcome.dead_letters,
        labels: outcome.particulars().map(|it| it.labels.to_map()).unwrap_or_default(),
        leftovers: None,
    };
    match &outcome.result {
        Ok(json) => published.result = Some(Json::from_cluster(json.clone())?),
        Err(failed) => {
            let api::Report { error, place, state, .. } = report(directory, ids, failed);
            published.status = Ending::Failed;
            published.error = Some(error);
            published.place = Some(place);
            published.state = Some(state);
        }
    }
    Ok(published)
}

pub fn report(directory: &Directory, ids: &AgentIds, report: &Report) -> api::Report {
    let Report { agent, failure, place, hops, trail, .. } = report;
    let path = path(directory, trail, *hops, *place);
    let place = directory.name(*place).to_owned();
    let error = Fault {
        kind: failure.kind.clone(),
        message: failure.message.clone(),
        traceback: failure.traceback.clone(),
        help: failure.help.clone(),
    };
    let frames = failure.frames.iter().cloned().map(frame).collect();
    let memory = failure.memory.as_deref().map(memory);
    let (hops, stale, unconfirmed) = (*hops, report.may_be_stale(), report.is_unconfirmed());
    let state = State {
        frames,
        place: place.clone(),
        hops,
        path,
        memory,
        stale,
        unconfirmed,
        complete: None,
    };
    api::Report { agent: ids.of(*agent), error, place, state }
}

/// Returns the path of an agent that is at `place` after `hops` hops.
pub fn path(directory: &Directory, trail: &Trail, hops: u64, place: PlaceId) -> api::Path {
    let places = trail.places().iter().chain([&place]);
    let places = places.map(|place| directory.name(*place).to_owned()).collect();
    api::Path { places, left_out: trail.left_out(hops) }
}

pub fn memory(report: &MemoryReport) -> api::Memory {
    let holder = |Holder { file, line, function, variable, bytes }| api::Holder {
        file,
        line,
        function,
        variable,
        bytes,
    };
    let holders = report.holders.iter().cloned().map(holder).collect();
    api::Memory { total_bytes: report.total_bytes, holders, is_complete: report.is_complete }
}

pub fn frame(FrameReport { file, line, function, source, variables }: FrameReport) -> Frame {
    Frame { file, line, function, source, variables: variables.into_iter().collect() }
}
