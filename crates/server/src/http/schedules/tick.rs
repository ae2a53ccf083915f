//! Seeing a tick to the end of its plan. `waypoint_schedule::Errand` has the decisions, and this carries them out.
//!
//! The tick is one of its batch's launchers, with the id `PLAN_LAUNCHER`. So readers of results wait for its plan, a
//! plan's error is the name of a launcher that has failed, and the batch itself shows that a tick has made it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::time::{sleep, timeout};
use waypoint_api::{Code, Problem};
use waypoint_place::launchers::{
    Launcher, LauncherCommand, LauncherState, LauncherTag, Roll, Wanted,
};
use waypoint_place::schedules::{PLAN_LAUNCHER, TickName, plan_batch};
use waypoint_place::{Command, Name, PlaceId, Reply};
use waypoint_schedule::{Batch, Errand, Stage, World};

use super::driver::Tended;
use super::plan::{self, Setback};
use super::{PAUSE_MAX, PAUSE_MIN, persist};
use crate::http::gateway::Call;
use crate::http::launchers::{BatchLaunchers, rolls_in};
use crate::http::results::count_command;

pub(super) const CLOSED: &str = "Cancelled: its batch was closed";
pub(super) const FORGOTTEN: &str = "Cancelled: its batch was forgotten";
const CANCELLED: &str = "Cancelled: its batch was cancelled";

/// Takes a tick from whatever stage it is in to `Running`.
pub async fn carry_out(tended: &Tended, due: i64) -> Result<(), Problem> {
    let (call, tick) = (&tended.call, TickName { schedule: &tended.name, due });
    let (batch, hidden) = (tick.batch(), plan_batch(tick));
    call.until_resumed().await;
    while tended.schedule().run(due).is_some_and(|run| run.stage < Stage::Running) {
        let ended = match persist(|| tended.begin_tick(due)).await? {
            None | Some(Errand::MakeBatch) => continue,
            Some(Errand::Announce(error)) => {
                let state =
                    error.as_ref().map_or(LauncherState::Finished, |_| LauncherState::Failed);
                persist(|| call.report_plan(&batch, state, error.as_deref())).await?;
                return tended.change(|it| it.note_announced(due)).await;
            }
            Some(Errand::Stop(reason)) => Err(Setback::GivenUp(reason.to_owned())),
            Some(Errand::Launch(order)) => tokio::select! {
                ended = plan::launch(tended, tick, &order) => ended,
                reason = until_given_up(call, &batch, PAUSE_MAX) => Err(Setback::GivenUp(reason.to_owned())),
            },
        };
        let schedule = tended.schedule();
        let run = schedule.run(due).filter(|run| run.order.as_ref().is_some_and(|it| it.has_plan));
        let error = match ended {
            Ok(()) => None,
            // The command that has cancelled the plan is about to reach the batch, which tells which it was.
            Err(Setback::Failed(error)) if error.starts_with("Cancelled") => {
                let reason = timeout(PAUSE_MAX, until_given_up(call, &batch, PAUSE_MIN)).await;
                Some(reason.map_or(error, str::to_owned))
            }
            Err(Setback::Failed(error)) => Some(error),
            Err(Setback::GivenUp(reason)) => {
                if run.is_some() {
                    persist(|| call.cancel_plan(&hidden, false)).await?;
                }
                Some(reason)
            }
            Err(Setback::Interrupted(problem)) => return Err(problem),
        };
        // Whoever is told of a failure finds that the plan has stopped, and that the records of its bad lines are there.
        if run.is_some_and(|run| run.error.is_some() || error.is_some()) {
            call.until_ended(&hidden).await;
        }
        // Two drivers may differ on the verdict, and the one that is stored stands.
        persist(|| tended.change(|it| it.end_plan(due, error.as_deref(), call.now()))).await?;
    }
    Ok(())
}

/// A command on the batch cancels the plan by itself. This covers one that was interrupted, or that an earlier release has
/// served, and it ends the wait of lines for a place that is down.
async fn until_given_up(call: &Call, batch: &Name, interval: Duration) -> &'static str {
    loop {
        sleep(interval).await;
        if let Ok(Batch::GivenUp(reason)) = call.state_of_used(batch).await {
            return reason;
        }
    }
}

impl Tended {
    /// Makes the tick's batch if need be, and returns the errand after that, once it is safe to run.
    pub async fn begin_tick(&self, due: i64) -> Result<Option<Errand>, Problem> {
        let (call, name, mut known) = (&self.call, &self.name, self.known());
        let batch = TickName { schedule: name, due }.batch();
        loop {
            let state = match known.schedule.run(due).and_then(|run| run.order.as_ref()) {
                Some(order) => call.state_if_ready(&batch, order.place).await?,
                None => Batch::Open,
            };
            let errand;
            (known, errand) = self
                .revise(|schedule| {
                    let decide = |world: &World<'_>| schedule.decide(due, &state, world);
                    call.in_world_of(name, call.now(), &BTreeMap::new(), decide)
                })
                .await?;
            call.spread_schedule(&known.stored).await?;
            if errand == Some(Errand::MakeBatch) {
                call.report_plan(&batch, LauncherState::Sending, None).await?;
            } else if errand.is_some()
                || known.schedule.run(due).is_none_or(|it| it.order.is_none())
            {
                return Ok(errand);
            }
        }
    }
}

impl Call {
    pub(super) async fn until_resumed(&self) {
        while self.gateway.node.map().restoration.is_some() {
            sleep(PAUSE_MAX / 4).await;
        }
    }

    /// It fails if the batch is unused, and cannot be made now for a tick at this place.
    pub(super) async fn state_if_ready(
        &self,
        batch: &Name,
        place: PlaceId,
    ) -> Result<Batch, Problem> {
        let state = self.state_of(batch).await?;
        // A launch that is offered to a place that is down could not be told from one that has run there.
        if state == Batch::Unused {
            self.ask(place, Command::Ping).await?;
            // A loss recovery may cast doubt on each batch that it finds, which matters unless the batch's registries are
            // whole. A stand-in answers this once that is over.
            let map = self.gateway.node.map();
            if let (Some(recovery), None) = (&map.loss_recovery, self.registries_of(batch)) {
                self.tell_each(recovery.lost.clone(), count_command(batch)).await?;
            }
        }
        Ok(state)
    }

    pub(super) async fn state_of(&self, batch: &Name) -> Result<Batch, Problem> {
        // Any launch has a claim at a registrar, and the keepers are registrars too.
        let directory = self.directory();
        let registrars = directory.registrars_of(batch).map(|it| directory.resolve(PlaceId(it)));
        let places = BTreeSet::from_iter(registrars.chain(directory.keepers_of(batch)));
        let asking =
            places.into_iter().map(|place| self.ask(place, Command::KnowsBatch(batch.clone())));
        match try_join_all(asking).await?.contains(&Reply::KnowsBatch(true)) {
            // This comes second, because another try may make the batch at any moment.
            true => self.state_of_used(batch).await,
            false => Ok(Batch::Unused),
        }
    }

    async fn state_of_used(&self, batch: &Name) -> Result<Batch, Problem> {
        let mut roll = self.plan_roll(batch).await?;
        let Some(Launcher { state, tag, .. }) =
            roll.launchers.remove(PLAN_LAUNCHER).map(|it| it.launcher)
        else {
            let keepers = self.directory().keepers_of(batch);
            let replies = self.ask_each(keepers, count_command(batch)).await?;
            let is_forgotten =
                replies.iter().any(|it| it.as_ref().is_err_and(|it| it.code == Code::Forgotten));
            return Ok(if is_forgotten { Batch::GivenUp(FORGOTTEN) } else { Batch::Taken });
        };
        Ok(match (state, tag.name) {
            (LauncherState::Finished, None) => Batch::Announced(None),
            (_, Some(error)) => Batch::Announced(Some(error.into())),
            _ if roll.is_cancelled => Batch::GivenUp(CANCELLED),
            (LauncherState::Sending, None) => Batch::Open,
            _ => Batch::GivenUp(CLOSED),
        })
    }

    /// What the batch's keepers know of the launcher that stands for its plan.
    pub(super) async fn plan_roll(&self, batch: &Name) -> Result<Roll, Problem> {
        let wanted = vec![(batch.clone(), Wanted::UnfinishedAnd(vec![PLAN_LAUNCHER.into()]))];
        let list = Command::from(LauncherCommand::List(wanted));
        let mut roll = Roll::default();
        for reply in self.ask_each(self.directory().keepers_of(batch), list).await? {
            roll.extend(rolls_in(reply?)?);
        }
        Ok(roll)
    }

    async fn report_plan(
        &self,
        batch: &Name,
        state: LauncherState,
        error: Option<&str>,
    ) -> Result<(), Problem> {
        // A zero would begin a fingerprint.
        let name = error.map(|error| error.replace('\0', " ").into());
        let tag = LauncherTag { id: PLAN_LAUNCHER.into(), name, attempt: 0 };
        let launcher = Launcher { state, ..Launcher::begun(tag) };
        let report = LauncherCommand::Report {
            batch: batch.clone(),
            launcher,
            beat: 0,
            replaces: Vec::new(),
        };
        let launchers = BatchLaunchers { call: self.clone(), batch: batch.clone() };
        launchers.tell_any_keeper(report.into()).await.map(drop)
    }
}
