//! From an outcome as its home keeps it to an outcome as the API shows it.

use waypoint_client::api::{self, Ending, Fault, Frame, Json, Problem, State};
use waypoint_machine::FrameReport;
use waypoint_place::{Directory, Outcome, Report};

pub fn publish(directory: &Directory, outcome: &Outcome) -> Result<api::Outcome, Problem> {
    let mut published = api::Outcome {
        id: outcome.id.to_string(),
        status: Ending::Done,
        result: None,
        error: None,
        place: None,
        state: None,
        output: outcome.output.split_terminator('\n').map(str::to_owned).collect(),
        failures: outcome.failures.iter().map(|each| report(directory, each)).collect(),
        dead_letters: outcome.dead_letters,
    };
    match &outcome.result {
        Ok(json) => published.result = Some(Json::from_cluster(json.clone())?),
        Err(failed) => {
            let api::Report { error, place, state } = report(directory, failed);
            published.status = Ending::Failed;
            published.error = Some(error);
            published.place = Some(place);
            published.state = Some(state);
        }
    }
    Ok(published)
}

fn report(directory: &Directory, Report { failure, place, hops }: &Report) -> api::Report {
    let place = directory.name(*place).to_owned();
    let error = Fault {
        kind: failure.kind.clone(),
        message: failure.message.clone(),
        traceback: failure.traceback.clone(),
    };
    let frames = failure.frames.iter().cloned().map(frame).collect();
    api::Report { error, place: place.clone(), state: State { frames, place, hops: *hops } }
}

fn frame(FrameReport { file, line, function, source, variables }: FrameReport) -> Frame {
    Frame { file, line, function, source, variables: variables.into_iter().collect() }
}
