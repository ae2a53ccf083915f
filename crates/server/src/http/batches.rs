//! Cancelling and forgetting a whole batch. Both commands go to every place, and are safe to
//! repeat.
//!
//! Every place then stores the batch's name permanently, so both handlers first check that the
//! batch exists.

use axum::extract::Path;
use waypoint_api::{Code, Problem};
use waypoint_place::{Command, Name, Reply};

use super::body::{Done, done};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::leases::BatchLeases;
use super::results::count_command;

/// Cancel a batch, at every place.
#[utoipa::path(post, path = "/v1/batches/{batch}/cancel", operation_id = "cancel_batch",
    tag = "launches", responses((status = OK, body = Done)))]
pub async fn cancel(call: Call, Path(batch): Path<String>) -> Answered {
    let batch = call.batch_name(&batch)?;
    call.check_batch_exists(&batch).await?;
    call.tell_everywhere(Command::CancelBatch(batch)).await?;
    Ok(done())
}

/// Free the outcomes of a batch that has ended. Its name cannot be used again.
#[utoipa::path(delete, path = "/v1/batches/{batch}", operation_id = "forget_batch",
    tag = "launches", responses((status = OK, body = Done)))]
pub async fn forget(call: Call, Path(batch): Path<String>) -> Answered {
    let batch = call.batch_name(&batch)?;
    call.check_batch_exists(&batch).await?;
    if (BatchLeases { call: call.clone(), batch: batch.clone() }).is_any_renewed().await? {
        let message = format!("a launcher is still sending to the batch `{batch}`");
        return Err(Problem::new(Code::StillRunning, message).into());
    }
    // A place with running launches would refuse to forget the batch, but by then the other places
    // would have freed their outcomes. So all places are checked first.
    let running = count_running(&call, &batch).await?;
    if running > 0 {
        let message = format!("the batch `{batch}` is still running ({running} of its launches)");
        return Err(Problem::new(Code::StillRunning, message).into());
    }
    call.tell_everywhere(Command::Forget(batch)).await?;
    Ok(done())
}

async fn count_running(call: &Call, batch: &Name) -> Result<u64, Problem> {
    let (mut asked, mut replies) = (0, Vec::new());
    while let Some(homes) = call.homes_not_asked(&mut asked) {
        replies.extend(call.ask_each(homes.collect(), count_command(batch)).await?);
    }
    let running = replies.into_iter().map(|reply| match reply {
        Ok(Reply::Results(results)) => Ok(results.running),
        Ok(_) => Err(unexpected()),
        // An earlier attempt to forget the batch already reached this home.
        Err(problem) if problem.code == Code::Forgotten => Ok(0),
        Err(problem) => Err(problem),
    });
    running.sum()
}
