//! Sending a message to a launch's `main`.

use std::time::Duration;

use axum::extract::Path;
use futures_util::StreamExt;
use waypoint_api::{Code, Message, Problem, SendOnce};
use waypoint_place::{Command, KnownLaunch, OwnerMessage, PlaceId, Standing, VERSION_16};

use super::body::{Done, Payload, done};
use super::gateway::Call;
use super::guard::Answered;

/// A place has this long to find a receipt, which outlasts an election.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);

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
    let receipt = OwnerMessage { launch, sender: sender.into(), number, json: Default::default() };
    let command = Command::Send(Box::new(OwnerMessage { json, ..receipt.clone() }));
    let for_witness = match call.directory().cluster_version {
        VERSION_16.. => Command::KeepReceipt(home, receipt.clone().into()),
        _ => Command::Witness(KnownLaunch::with_mail(receipt.launch.clone(), home)),
    };
    let is_lost = || matches!(call.directory().standing(home), Standing::Lost { .. });
    match call.ask_with_witness(home, command, for_witness).await {
        Ok(_) => Ok(done()),
        Err(problem) if problem.code == Code::LaunchEnded && is_repeatable && is_lost() => {
            find_receipt(&call, home, receipt).await?;
            Ok(done())
        }
        Err(problem) if problem.code.is_transient() && !is_repeatable => {
            let message = format!("the message may have been sent, or may yet be: {problem}");
            Err(Problem::new(Code::OutcomeUnknown, message).into())
        }
        Err(problem) => Err(problem.into()),
    }
}

/// Without a receipt the message was never acknowledged, but the lost home may have taken it all the same.
async fn find_receipt(call: &Call, home: PlaceId, receipt: OwnerMessage) -> Result<(), Problem> {
    let (directory, find) = (call.directory(), Command::FindReceipt(receipt.into()));
    let places = directory.living().filter(|_| directory.cluster_version >= VERSION_16).collect();
    let brief = Call { timeout: call.timeout.min(RECEIPT_TIMEOUT), ..call.clone() };
    let mut replies = call.fan_out(places, |place| brief.ask(place, find.clone())).await;
    while let Some(reply) = replies.next().await {
        if reply.is_ok() {
            return Ok(());
        }
    }
    let message = format!(
        "the launch's `main` has ended, and whether an earlier try of this message reached it has been lost with {}",
        directory.name(home)
    );
    let remedy = "`waypoint results` shows how the launch has ended".to_owned();
    Err(Problem { remedy, ..Problem::new(Code::OutcomeUnknown, message) })
}

fn new_sender() -> Result<SendOnce, Problem> {
    let mut bits = [0; 16];
    getrandom::fill(&mut bits).map_err(|error| Problem::new(Code::Internal, error.to_string()))?;
    Ok(SendOnce::first(bits))
}
