//! Retries a batch's held launches, a page of each home at a time.

mod code;
mod rights;

use axum::extract::Path;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use waypoint_api::{self as api, Code, Problem, Retried, Retry, RetryRefusal};
use waypoint_place::{
    Detail, HeldCursor, HeldLaunch, HoldCommand, HoldReply, LaunchRetry, PlaceId, Retries,
    Selection,
};

use self::code::Translator;
use super::body::{JSON_LINES, Payload, line, lines};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::{budgets, programs};

const HOMES_AT_ONCE: usize = 32;
const REFUSALS_LISTED_MAX: usize = 10_000;

struct Retrier {
    call: Call,
    selection: Selection,
    limits: api::Limits,
    is_dry_run: bool,
    asks_again: bool,
    /// A copy of the request may come later, and find launches that this one has not met.
    is_repeatable: bool,
    translator: Option<Translator>,
    answer: Mutex<Retried>,
}

struct Home {
    place: PlaceId,
    /// How many of its launches the answer counts as retried.
    counted: u64,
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
    if request.keep_values && request.program.is_none() {
        let message = "`keep_values` is only for a retry that has a `program`";
        return Err(Problem::new(Code::Invalid, message).into());
    }
    if request.ask_again {
        call.require_upgrade("`--ask-again`").await?;
    }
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
    let is_repeatable = request.once.is_some() && !is_dry_run;
    let translator = match &request.program {
        Some(name) => Some(
            Translator::new(&call, programs::parse_name(&call, name)?, request.keep_values).await?,
        ),
        None => None,
    };
    let retrier = Retrier {
        call,
        selection,
        limits,
        is_dry_run,
        asks_again: request.ask_again,
        is_repeatable,
        translator,
        answer: Mutex::default(),
    };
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
        let mut homes = self.call.homes_of(&self.selection.batch).or_every_place();
        let mut ends = Vec::new();
        while let Some(new) = homes.not_asked().await? {
            let retries = Vec::from_iter(new.into_iter().map(|home| self.retry_at(home)));
            ends.extend(
                stream::iter(retries).buffer_unordered(HOMES_AT_ONCE).collect::<Vec<_>>().await,
            );
        }
        ends.into_iter().collect()
    }

    async fn retry_at(&self, place: PlaceId) -> Result<(), Problem> {
        let detail = if self.translator.is_some() { Detail::Values } else { Detail::None };
        let (mut next, mut home) = (Some(HeldCursor::default()), Home { place, counted: 0 });
        while let Some(from) = next {
            let mut page = self.call.held_page(place, self.selection.clone(), from, detail).await?;
            self.count(&mut home, page.retried);
            page.launches.retain(|launch| {
                let obstacle = launch.values.as_ref().err().cloned();
                obstacle.map(|reason| self.refuse(launch, reason)).is_none()
            });
            match &self.translator {
                Some(translator) => {
                    self.retry_with_code(translator, &mut home, page.launches).await?
                }
                None => {
                    let retries = page.launches.iter().map(|it| it.retry(self.limits_for(it)));
                    self.commit(&mut home, retries.collect()).await?;
                }
            }
            next = page.next;
        }
        if self.is_repeatable {
            self.call.ask_about_holds(place, HoldCommand::Finish(self.selection.clone())).await?;
        }
        Ok(())
    }

    fn limits_for(&self, launch: &HeldLaunch) -> waypoint_place::Limits {
        self.within_ceilings(budgets::with_defaults(self.limits, launch.limits))
    }

    fn count(&self, home: &mut Home, total: u64) {
        self.answer.lock().retried += total.saturating_sub(home.counted);
        home.counted = home.counted.max(total);
    }

    fn refuse(&self, launch: &HeldLaunch, reason: String) {
        let mut answer = self.answer.lock();
        answer.refused += 1;
        if answer.refusals.len() < REFUSALS_LISTED_MAX {
            answer.refusals.push(RetryRefusal { id: launch.id.to_string(), reason });
        }
    }

    async fn commit(&self, home: &mut Home, launches: Vec<LaunchRetry>) -> Result<(), Problem> {
        let total = if self.is_dry_run || launches.is_empty() {
            home.counted + launches.len() as u64
        } else {
            let retries = Retries { selection: self.selection.clone(), launches };
            let command = if self.asks_again { HoldCommand::AskAgain } else { HoldCommand::Retry };
            match self.call.ask_about_holds(home.place, command(retries)).await? {
                HoldReply::Retried(total) => total,
                _ => return Err(unexpected()),
            }
        };
        self.count(home, total);
        Ok(())
    }
}
