//! Sending a message to a launch's `main`.

use axum::extract::Path;
use waypoint_api::{Code, Message, Problem, SendOnce};
use waypoint_place::{Command, KnownLaunch, OwnerMessage};

use super::body::{Done, Payload, done};
use super::gateway::Call;
use super::guard::Answered;

/// Send a value to a launch's `main`, which gets it from `receive()`.
#[utoipa::path(post, path = "/v1/batches/{batch}/launches/{id}/messages", operation_id = "send",
    tag = "launches", request_body = Message, responses((status = OK, body = Done)))]
pub async fn send(
    call: Call,
    Path((batch, id)): Path<(String, String)>,
    mut body: Payload,
) -> Answered {
    let launch = call.launch_key(&batch, &id)?;
    let message: Message = body.parse_to_depth(1).await?;
    message.check()?;
    let home = call.find_home(&launch).await?;
    let is_repeatable = message.once.is_some();
    let SendOnce { sender, number } = message.once.map_or_else(new_sender, Ok)?;
    let json = message.value.into_text().into();
    let known = KnownLaunch::with_mail(launch.clone(), home);
    let message = OwnerMessage { launch, sender: sender.into(), number, json };
    let command = Command::Send(Box::new(message));
    match call.ask_with_witness(command, known).await {
        Ok(_) => Ok(done()),
        Err(problem) if problem.code.is_transient() && !is_repeatable => {
            let message = format!("the message may have been sent, or may yet be: {problem}");
            Err(Problem::new(Code::OutcomeUnknown, message).into())
        }
        Err(problem) => Err(problem.into()),
    }
}

fn new_sender() -> Result<SendOnce, Problem> {
    let mut bits = [0; 16];
    getrandom::fill(&mut bits).map_err(|error| Problem::new(Code::Internal, error.to_string()))?;
    Ok(SendOnce::first(bits))
}
