//! Converts a wait to the form that the API shows. That includes a description in words, so that
//! every client shows the same text.

use waypoint_api::{self as api, describe_seconds};
use waypoint_place::{Cause, Directory, Waited};

use crate::clock::wall_clock;

pub fn publish(directory: &Directory, wait: Waited) -> api::Wait {
    let towards = wait.towards.map(|place| directory.name(place));
    let seconds = wait.length.map(|length| length.as_secs_f64());
    let seconds_left = wait.left.map(|left| left.as_secs_f64());
    let mut text = title(wait.cause, towards, wait.resource.as_deref());
    if let Some(seconds) = seconds {
        let at_least = if wait.is_at_least { "at least " } else { "" };
        text += &format!(" for {at_least}{}", describe_seconds(seconds));
    }
    if let Some(left) = seconds_left {
        text += &format!(", {} left", describe_seconds(left));
    }
    if wait.refusals > 1 {
        text += &format!(", {} tries", wait.refusals);
    }
    api::Wait {
        cause: wait.cause,
        towards: towards.map(str::to_owned),
        resource: wait.resource.map(String::from),
        seconds,
        since: seconds.map(|seconds| wall_clock().seconds_since_1970() - seconds),
        at_least: wait.is_at_least,
        seconds_left,
        refusals: wait.refusals,
        text,
    }
}

pub fn title(cause: Cause, towards: Option<&str>, resource: Option<&str>) -> String {
    let place = towards.unwrap_or("other places");
    match cause {
        Cause::Held => "held after a failure".to_owned(),
        Cause::InDoubt => format!("in doubt towards {place}"),
        Cause::Home => format!("waiting for the launch's home at {place}"),
        Cause::Reporting => format!("ended, and reporting to {place}"),
        Cause::Copying => format!("ended, and copying the outcome to {place}"),
        Cause::Table => format!("waiting for a table at {place}"),
        Cause::Outside => {
            format!("waiting for the resource {} of {place}", resource.unwrap_or_default())
        }
        Cause::Refused => format!("refused by {place}, and retrying"),
        Cause::Credit => "waiting for credit to send or spawn more".to_owned(),
        Cause::NotStarted => format!("waiting to start at {place}"),
        Cause::Running => "running".to_owned(),
        Cause::Reply => "waiting for a reply".to_owned(),
        Cause::Join => "waiting for another agent to end".to_owned(),
        Cause::Message => "waiting for a message".to_owned(),
        Cause::Timer => "asleep".to_owned(),
        Cause::Inner => "waiting for the agent inside it to leave or end".to_owned(),
        Cause::Call => "waiting for a call".to_owned(),
    }
}
