//! Cancelling and forgetting a whole batch. Both commands go to every place, and are safe to
//! repeat. If the batch's homes are recorded, they wait only for those (`batch_homes.rs`).
//!
//! Every place then stores the batch's name permanently, so both handlers first check that the
//! batch exists.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::{Path, Query};
use futures_util::StreamExt;
use futures_util::future::join;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;
use waypoint_api::{Code, LauncherWatch, Problem};
use waypoint_place::{Cancellation, Closing, Command, Kill, Name, Reply};

use super::body::{Done, done};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::launchers::BatchLaunchers;
use super::results::count_command;

/// A hold on a batch's launches lasts for the three rounds of commands that close the batch, each of
/// which has the call's timeout, and for a margin.
const HOLD_TIMEOUTS: u32 = 3;
const HOLD_MARGIN: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CancelOptions {
    /// End the agents without running their handlers, even if they are unwinding already.
    #[serde(default)]
    pub kill: bool,
}

/// Cancel a batch. It succeeds once every place has heard, or no launch of the batch is running.
#[utoipa::path(post, path = "/v1/batches/{batch}/cancel", operation_id = "cancel_batch",
    tag = "launches", params(CancelOptions), responses((status = OK, body = Done)))]
pub async fn cancel(
    call: Call,
    Path(batch): Path<String>,
    Query(CancelOptions { kill }): Query<CancelOptions>,
) -> Answered {
    let batch = call.batch_name(&batch)?;
    call.check_batch_exists(&batch).await?;
    call.after_stopping_plan(&batch, kill, cancel_batch(call.clone(), batch.clone(), kill)).await
}

/// The batch need not exist yet.
pub(super) async fn cancel_batch(call: Call, batch: Name, kill: bool) -> Answered {
    let (command, reason) = match kill {
        true => (Command::Kill(Kill::Batch(batch.clone())), Cancellation::Killed),
        false => (Command::CancelBatch(batch.clone()), Cancellation::Requested),
    };
    let Some(registries) = call.registries_of(&batch) else {
        call.tell_everywhere(command).await?;
        return Ok(done());
    };
    let telling_others = call.tell_those_that_answer(&command, registries.into_iter().collect());
    let (told, heard) = join(call.tell_batch(&batch, command.clone()), telling_others).await;
    told?;
    call.pass_to_the_rest(&batch, Closing::Cancelled(reason), heard.clone()).await?;
    call.reach_every_agent(&batch, &command, heard).await?;
    // The registries that have heard may turn out to be the old replicas of lost ones.
    if call.registries_of(&batch).is_none() {
        call.tell_everywhere(command).await?;
    }
    Ok(done())
}

/// Free the outcomes of a batch that has ended. Its name cannot be used again.
#[utoipa::path(delete, path = "/v1/batches/{batch}", operation_id = "forget_batch",
    tag = "launches", responses((status = OK, body = Done)))]
pub async fn forget(call: Call, Path(batch): Path<String>) -> Answered {
    let batch = call.batch_name(&batch)?;
    call.check_batch_exists(&batch).await?;
    let launchers = BatchLaunchers { call: call.clone(), batch: batch.clone() };
    let mut watch = LauncherWatch::new(launchers.clone());
    // Once an earlier try has freed outcomes, it is too late to spare a launcher.
    let has_begun = async || is_partly_forgotten(&call, &batch).await;
    // One keeper can show that a launcher lives, but it takes all of them to show that none does.
    let has_a_live_launcher = tokio::select! {
        biased;
        found = watch.finds_a_live_launcher() => found?,
        true = launchers.beats_at_any_keeper() => true,
    };
    if has_a_live_launcher && !has_begun().await {
        let message = format!("a launcher is still sending to the batch `{batch}`");
        return Err(Problem::new(Code::StillRunning, message).into());
    }
    // A place with running launches would refuse to forget the batch, but by then the other places
    // would have freed their outcomes. So all places are checked first. The first check disturbs
    // no launcher. The second is made while no place takes launches, so its answer stays true.
    check_ended(&call, &batch).await?;
    call.prepare_to_forget(&batch).await?;
    let holder = fastrand::u64(..);
    let hold = |time| Command::HoldLaunches { batch: batch.clone(), holder, time };
    let checking = async {
        call.tell_batch(&batch, hold(HOLD_TIMEOUTS * call.timeout + HOLD_MARGIN)).await?;
        check_ended(&call, &batch).await?;
        // The checks may have waited long for a place. The next try finds out whether this launcher lives.
        watch.poll().await?;
        if watch.may_any_send() && !has_begun().await {
            let message = format!("a launcher has begun to send to the batch `{batch}`");
            return Err(Problem::new(Code::Unavailable, message));
        }
        call.check_not_paused()
    };
    let is_late = |_| Err(Problem::new(Code::Unavailable, "not every place answered in time"));
    if let Err(problem) = timeout(2 * call.timeout, checking).await.unwrap_or_else(is_late) {
        // A hold that cannot be ended now ends by itself.
        let release = hold(Duration::ZERO);
        tokio::spawn(async move { call.tell_everywhere(release).await });
        return Err(problem.into());
    }
    // If this call is interrupted, no launch may get into a batch that has lost some of its outcomes.
    call.tell_batch(&batch, hold(Duration::MAX)).await?;
    // The first holds may have ended before these arrived.
    call.check_not_paused()?;
    free(&call, &batch).await.map_err(|problem| match problem.code {
        Code::StillRunning => half_forgotten(),
        _ => problem,
    })?;
    Ok(done())
}

/// The registries come last, because a repeat needs their lists of homes.
async fn free(call: &Call, batch: &Name) -> Result<(), Problem> {
    let forget = Command::Forget(batch.clone());
    let Some(registries) = call.registries_of(batch) else {
        return call.tell_everywhere(forget).await;
    };
    let mut heard = BTreeSet::from_iter(registries.iter().copied());
    if let Some(homes) = call.homes_to_tell(batch).await? {
        heard.extend(&homes);
        call.tell_each(homes, forget.clone()).await?;
        let heard = call.tell_those_that_answer(&forget, heard).await;
        call.pass_to_the_rest(batch, Closing::Forgotten, heard).await?;
    } else {
        while let Some(places) = call.places_not_asked(&mut heard) {
            call.tell_each(places, forget.clone()).await?;
        }
    }
    call.tell_each(registries, forget).await
}

/// A home that is down does not count, or a refusal would wait for it, and outlast its reason.
async fn is_partly_forgotten(call: &Call, batch: &Name) -> bool {
    let homes = match call.homes_of(batch).not_asked().await {
        Ok(homes) => homes.unwrap_or_default(),
        Err(problem) => return problem.code == Code::Forgotten,
    };
    let replies = call.fan_out_in_order(homes, |home| call.ask(home, count_command(batch))).await;
    replies.iter().any(|reply| reply.as_ref().is_err_and(|it| it.code == Code::Forgotten))
}

pub(super) async fn check_ended(call: &Call, batch: &Name) -> Result<(), Problem> {
    let (mut homes, mut replies) = (call.homes_of(batch), Vec::new());
    loop {
        match homes.not_asked().await {
            Ok(Some(new)) => replies.extend(call.ask_each(new, count_command(batch)).await?),
            Ok(None) => break,
            Err(problem) => break replies.push(Err(problem)),
        }
    }
    let (mut running, mut held, mut has_begun) = (0, 0, false);
    for reply in replies {
        match reply {
            Ok(Reply::Results(results)) => {
                running += results.running - results.unshown;
                held += results.held;
            }
            Ok(_) => return Err(unexpected()),
            // An earlier attempt to forget the batch already reached this home.
            Err(problem) if problem.code == Code::Forgotten => has_begun = true,
            Err(problem) => return Err(problem),
        }
    }
    let held = if held > 0 { format!(", counting {held} held") } else { String::new() };
    let message = format!("the batch `{batch}` is still running ({running} of its launches{held})");
    match running {
        0 => Ok(()),
        _ if has_begun => Err(half_forgotten()),
        _ => Err(Problem::new(Code::StillRunning, message)),
    }
}

/// Once some outcomes have been freed it is too late to refuse, so the client is told to try again.
fn half_forgotten() -> Problem {
    let message = "the batch is partly forgotten, and a launch that came meanwhile has yet to end";
    Problem::new(Code::Unavailable, message)
}

impl Call {
    /// Checks that a batch exists, without writing anything. The check succeeds as soon as one
    /// place knows the batch, so a place that is down seldom matters. It reports that there is no
    /// such batch only if its registries have answered, or without those, every place.
    pub async fn check_batch_exists(&self, batch: &Name) -> Result<(), Problem> {
        let era = self.directory().era();
        let found = self.find_batch(batch).await;
        if found.as_ref().is_err_and(|problem| problem.code == Code::NoSuchBatch) {
            self.learn_of_losses().await?;
            if self.directory().era() != era {
                return self.find_batch(batch).await;
            }
        }
        found
    }

    async fn find_batch(&self, batch: &Name) -> Result<(), Problem> {
        let ask = |place| self.ask(place, Command::KnowsBatch(batch.clone()));
        let mut failure = Problem::no_such_batch(&self.own_name(batch));
        let mut asked = BTreeSet::new();
        let mut next_places = || match self.registries_of(batch) {
            Some(all) => Some(Vec::from_iter(all.into_iter().filter(|it| asked.insert(*it)))),
            None => self.places_not_asked(&mut asked),
        };
        while let Some(places) = next_places().filter(|places| !places.is_empty()) {
            let mut replies = self.fan_out(places, ask).await;
            while let Some(reply) = replies.next().await {
                match reply {
                    Ok(Reply::KnowsBatch(true)) => return Ok(()),
                    Ok(Reply::KnowsBatch(false)) => {}
                    Ok(_) => failure = unexpected(),
                    Err(problem) => failure = problem,
                }
            }
        }
        Err(failure)
    }
}
