//! What `cancel`, `close` and `forget` do to the plan of a tick's batch. They act on the plan's hidden batch first.

use std::time::Duration;

use axum::extract::Path;
use futures_util::future::{BoxFuture, join};
use futures_util::{FutureExt, TryFutureExt};
use tokio::time::{Instant, sleep, timeout};
use waypoint_api::{Code, Problem};
use waypoint_place::Name;
use waypoint_place::launchers::{LauncherState, Roll};
use waypoint_place::schedules::{PLAN_LAUNCHER, TickName, is_plan, plan_batch};
use waypoint_schedule::{Schedule, Stage};

use super::PAUSE_MIN;
use crate::http::batches;
use crate::http::gateway::Call;
use crate::http::guard::Refused;

/// A command waits this long for a plan, whose place may be down.
const PATIENCE: Duration = Duration::from_secs(2);

impl Call {
    /// Cancels or kills the batch's plan, if it has one that may be running, and then carries out the command on the
    /// batch. It succeeds only if both do.
    pub async fn after_stopping_plan<T, E: From<Problem>>(
        &self,
        batch: &Name,
        kill: bool,
        command: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let stopping = async {
            match self.plan_in(batch, [LauncherState::Sending, LauncherState::Closed]).await? {
                Some(plan) => self.cancel_plan(&plan, kill).await,
                None => Ok(()),
            }
        };
        let stopping = stopping.shared();
        let command = timeout(PATIENCE, stopping.clone()).then(|_| command);
        let (stopped, done) = join(stopping, command).await;
        stopped?;
        done
    }

    /// For a batch whose launches have ended. If a tick has made it, its schedule learns how it has ended, and what a failed
    /// plan has left is forgotten.
    pub async fn prepare_to_forget(&self, batch: &Name) -> Result<(), Problem> {
        let _ = timeout(PATIENCE.min(self.timeout / 2), self.note_end_of_tick(batch)).await;
        let Some(plan) =
            self.plan_in(batch, [LauncherState::Failed, LauncherState::Closed]).await?
        else {
            return Ok(());
        };
        // A plan that has just been stopped takes a moment to end.
        let patient_until = Instant::now() + PATIENCE;
        loop {
            match self.forget_batch(&plan).await {
                Err(it) if it.code == Code::StillRunning && Instant::now() < patient_until => {}
                forgotten => return forgotten,
            }
            sleep(5 * PAUSE_MIN).await;
        }
    }

    /// As far as the batch's keepers answer, and only until the batch is closed.
    pub async fn error_of_plan(&self, batch: &Name) -> Result<Option<String>, Problem> {
        let Some(_) = self.tick_of(batch) else { return Ok(None) };
        let (rolls, _) = self.ask_keepers(vec![batch.clone()], Default::default()).await?;
        let mut unfinished = rolls.values().flat_map(Roll::unfinished).map(|it| &it.launcher.tag);
        Ok(unfinished
            .find(|tag| tag.id == PLAN_LAUNCHER)
            .and_then(|tag| Some(tag.name.as_ref()?.to_string())))
    }

    /// Succeeds if the batch is gone, or never was. The future is boxed because forgetting a tick forgets its plan.
    pub(super) fn forget_batch(&self, batch: &Name) -> BoxFuture<'static, Result<(), Problem>> {
        let forgetting = batches::forget(self.clone(), Path(self.own_name(batch)));
        let is_gone = |it: &Problem| matches!(it.code, Code::NoSuchBatch | Code::Forgotten);
        (forgetting.map_ok(drop).map_err(Refused::into_problem))
            .or_else(move |it| async move { if is_gone(&it) { Ok(()) } else { Err(it) } })
            .boxed()
    }

    pub(super) async fn cancel_plan(&self, plan: &Name, kill: bool) -> Result<(), Problem> {
        let cancelled = batches::cancel_batch(self.clone(), plan.clone(), kill).await;
        cancelled.map(drop).map_err(Refused::into_problem)
    }

    /// The hidden batch of the plan, if a tick has made this batch and its launcher is in one of these states.
    async fn plan_in(
        &self,
        batch: &Name,
        states: [LauncherState; 2],
    ) -> Result<Option<Name>, Problem> {
        let Some(tick) = self.tick_of(batch) else { return Ok(None) };
        let launcher = self.plan_roll(batch).await?.launchers.remove(PLAN_LAUNCHER);
        Ok(launcher.filter(|it| states.contains(&it.launcher.state)).map(|_| plan_batch(tick)))
    }

    fn tick_of<'a>(&self, batch: &'a str) -> Option<TickName<'a>> {
        TickName::parse(batch).filter(|_| self.is_finalized() && !is_plan(batch))
    }

    async fn note_end_of_tick(&self, batch: &Name) -> Result<(), Problem> {
        let Some(TickName { schedule, due }) = self.tick_of(batch) else { return Ok(()) };
        let known = self.read_latest_schedule(&schedule.into()).await?;
        let stages = Stage::Planned..=Stage::Held;
        if known.schedule.run(due).is_some_and(|run| stages.contains(&run.stage)) {
            self.agree_on_time().await?;
            let counts = self.count(batch).await;
            let note = |it: &mut Schedule| {
                it.note_counts(due, counts, self.now());
                Ok(())
            };
            self.change_schedule(known, false, note).await?;
        }
        Ok(())
    }
}
