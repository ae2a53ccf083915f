//! Converts a wait to the form that the API shows. That includes a description in words, so that
//! every client shows the same text.

use waypoint_api::{self as api, describe_seconds};
use waypoint_place::{Cause, Directory, Waited};

use crate::clock::wall_clock;

pub fn publish(directory: &Directory, wait: Waited) -> api::Wait {
    let towards = wait.towards.map(|place| directory.name(place));
    let seconds = wait.length.map(|length| length.as_secs_f64());
    let seconds_left = wait.left.map(|left| left.as_secs_f64());
    let mut text = title(&wait, towards);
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

pub fn title(wait: &Waited, towards: Option<&str>) -> String {
    let place = towards.unwrap_or("other places");
    match wait.cause {
        Cause::Held => "held after a failure".to_owned(),
        Cause::InDoubt => format!("in doubt towards {place}"),
        Cause::Home => format!("waiting for the launch's home at {place}"),
        Cause::Reporting => format!("ended, and reporting to {place}"),
        Cause::Copying => format!("ended, and copying the outcome to {place}"),
        Cause::Table => format!("waiting for a table at {place}"),
        Cause::Outside => {
            format!(
                "waiting for the resource {} of {place}",
                wait.resource.as_deref().unwrap_or_default()
            )
        }
        // No hop was refused: its own place has no room for its next step.
        Cause::Refused if wait.refusals == 0 => format!("waiting for room at {place}"),
        Cause::Refused => format!("refused by {place}, and retrying"),
        Cause::Credit => "waiting for credit to send or spawn more".to_owned(),
        Cause::NotStarted => format!("waiting to start at {place}"),
        Cause::Running => "running".to_owned(),
        Cause::Reply => "waiting for a reply".to_owned(),
        Cause::Join => "waiting for another agent to end".to_owned(),
        Cause::Message => "waiting for a message".to_owned(),
        Cause::Timer => "asleep".to_owned(),
        Cause::Inner => "waiting for the agent inside it to leave or end".to_owned(),
        Cause::Cleanup => "cancelled, and still cleaning up".to_owned(),
        Cause::Call => "waiting for a call".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_agent_whose_hop_was_refused_is_called_refused() {
        let (towards, resource, length, left, is_at_least) = Default::default();
        let wait = Waited {
            cause: Cause::Refused,
            refusals: 0,
            towards,
            resource,
            length,
            left,
            is_at_least,
        };
        assert_eq!(title(&wait, Some("Leeds")), "waiting for room at Leeds");
        assert!(
            title(&Waited { refusals: 1, ..wait }, Some("Leeds")).starts_with("refused by Leeds")
        );
    }
}
