//! Retries a batch's held launches, a page of each home at a time.

use axum::extract::Path;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use waypoint_api::{self as api, Code, Problem, Retried, Retry, RetryRefusal};
use waypoint_place::{
    HeldCursor, HeldLaunch, HoldCommand, HoldReply, LaunchRetry, PlaceId, Release, Selection,
};

use super::body::{JSON_LINES, Payload, line, lines};
use super::budgets;
use super::gateway::{Call, unexpected};
use super::guard::Answered;

const HOMES_AT_ONCE: usize = 32;
const REFUSALS_LISTED_MAX: usize = 10_000;
const HAS_CROSSED_A_WAIT: &str = "its exception has crossed a wait, as in a `finally` that hops, so it cannot go \
    back to where that was raised: cancel it";

struct Retrier {
    call: Call,
    selection: Selection,
    limits: api::Limits,
    is_dry_run: bool,
    answer: Mutex<Retried>,
}

/// Resume held agents from their last waits.
///
/// The answer is one line, which comes once the retry is durable.
#[utoipa::path(post, path = "/v1/batches/{batch}/retry", operation_id = "retry_batch",
    tag = "launches", request_body = Option<Retry>,
    responses((status = OK, body = Retried, content_type = JSON_LINES)))]
pub async fn retry(call: Call, Path(batch): Path<String>, mut payload: Payload) -> Answered {
    let request: Retry =
        if payload.bytes.is_empty() { Retry::default() } else { payload.parse().await? };
    budgets::of_launch(request.limits, call.caller.owner())?;
    let mut selection = match &request.id {
        Some(id) => call.launch_key(&batch, id)?.into(),
        None => Selection { batch: call.batch_name(&batch)?, ..Selection::default() },
    };
    request.error.iter().try_for_each(|error| api::check_name("an error's type", error))?;
    selection.error = request.error;
    selection.request = Some(request.once.unwrap_or_else(|| fastrand::u64(..)));
    let home = match &selection.id {
        Some(id) => Some(call.find_home(&selection.key(id)).await?),
        None => call.check_batch_exists(&selection.batch).await.map(|()| None)?,
    };
    let (limits, is_dry_run) = (request.limits, request.dry_run);
    let retrier = Retrier { call, selection, limits, is_dry_run, answer: Mutex::default() };
    Ok(lines(stream::once(async move { line(&retrier.run(home).await) })))
}

impl Retrier {
    async fn run(self, only_home: Option<PlaceId>) -> Retried {
        let ended = match only_home {
            Some(home) => self.retry_at(home).await,
            None => self.retry_everywhere().await,
        };
        let mut answer = Retried { error: ended.err(), ..self.answer.into_inner() };
        answer.refusals.sort_unstable_by(|a, b| a.id.cmp(&b.id));
        if let Some(id) = self.selection.id.filter(|_| answer.retried + answer.refused == 0) {
            let error = self.selection.error.map(|it| format!(" for `{it}`")).unwrap_or_default();
            let message = format!("the launch `{id}` is not held{error}");
            answer.error.get_or_insert(Problem::new(Code::NotHeld, message));
        }
        answer
    }

    /// A home that does not answer holds up no other.
    async fn retry_everywhere(&self) -> Result<(), Problem> {
        let (mut asked, mut ends) = (0, Vec::new());
        while let Some(homes) = self.call.homes_not_asked(&mut asked) {
            let retries = Vec::from_iter(homes.map(|home| self.retry_at(home)));
            ends.extend(
                stream::iter(retries).buffer_unordered(HOMES_AT_ONCE).collect::<Vec<_>>().await,
            );
        }
        ends.into_iter().collect()
    }

    async fn retry_at(&self, home: PlaceId) -> Result<(), Problem> {
        let (mut next, mut counted) = (Some(HeldCursor::default()), 0);
        while let Some(from) = next {
            let page = self.call.held_page(home, self.selection.clone(), from, false).await?;
            let launches = Vec::from_iter(page.launches.iter().filter_map(|it| self.prepare(it)));
            let total = if self.is_dry_run {
                counted + launches.len() as u64
            } else if launches.is_empty() {
                page.retried
            } else {
                self.commit(home, launches).await?
            };
            self.answer.lock().retried += total.saturating_sub(counted);
            (next, counted) = (page.next, total);
        }
        Ok(())
    }

    fn prepare(&self, launch: &HeldLaunch) -> Option<LaunchRetry> {
        if launch.has_crossed_a_wait {
            self.refuse(launch, HAS_CROSSED_A_WAIT.to_owned());
            return None;
        }
        let release = Release { limits: budgets::with_defaults(self.limits, launch.limits) };
        Some(LaunchRetry { id: launch.id.clone(), number: launch.number, release })
    }

    fn refuse(&self, launch: &HeldLaunch, reason: String) {
        let mut answer = self.answer.lock();
        answer.refused += 1;
        if answer.refusals.len() < REFUSALS_LISTED_MAX {
            answer.refusals.push(RetryRefusal { id: launch.id.to_string(), reason });
        }
    }

    async fn commit(&self, home: PlaceId, launches: Vec<LaunchRetry>) -> Result<u64, Problem> {
        let command = HoldCommand::Retry { selection: self.selection.clone(), launches };
        match self.call.ask_about_holds(home, command).await? {
            HoldReply::Retried(total) => Ok(total),
            _ => Err(unexpected()),
        }
    }
}
