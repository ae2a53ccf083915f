//! What is done to a tick's batch: taking its name, saying that its plan has ended, and counting its launches.
//!
//! The tick is one of the batch's launchers, with the id `PLAN_LAUNCHER`. So readers of results wait for its plan, a
//! plan's error is the name of a launcher that has failed, and the batch itself shows that a tick has made it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use waypoint_api::Problem;
use waypoint_place::launchers::{
    Launcher, LauncherCommand, LauncherState, LauncherTag, Roll, Wanted,
};
use waypoint_place::schedules::{PLAN_LAUNCHER, TickName};
use waypoint_place::{Command, InspectQuery, Name, PlaceId, Reply, Tally, View};
use waypoint_schedule::{Counts, Run, Schedule, Stage, Verdict};

use super::driver::Tended;
use super::{PAUSE_MAX, now, persist, plan};
use crate::http::gateway::{Call, unexpected};
use crate::http::launchers::{BatchLaunchers, rolls_in};

/// A batch whose homes do not answer by then keeps the status that it had.
const COUNT_TIMEOUT: Duration = Duration::from_secs(2);
const COUNTS_AT_ONCE: usize = 16;

/// Whose a tick's batch is.
pub enum Claim {
    Ours,
    /// The same, and its plan has ended.
    Made(Verdict),
    /// Somebody else has used its name, as this says.
    Taken(String),
}

/// Takes a tick from whatever stage it is in to `Running`.
pub async fn carry_out(tended: &Tended, due: i64) -> Result<(), Problem> {
    let (call, tick) = (&tended.call, TickName { schedule: &tended.name, due });
    let batch = tick.batch();
    call.until_resumed().await;
    if let Some(order) = tended.schedule().run(due).and_then(|run| run.order.clone()) {
        let verdict = match persist(|| call.claim_batch(&batch)).await? {
            Claim::Ours => plan::launch(call, tick, &order).await,
            Claim::Made(verdict) => verdict,
            Claim::Taken(reason) => return tended.change(|it| it.refuse(due, &reason)).await,
        };
        // Two drivers may differ on the verdict, and the one that is stored stands.
        persist(|| tended.change(|it| it.end_plan(due, &verdict))).await?;
    }
    if let Some(run) = tended.schedule().run(due).filter(|run| run.stage == Stage::Planned) {
        let state =
            if run.error.is_some() { LauncherState::Failed } else { LauncherState::Finished };
        persist(|| call.report_plan(&batch, state, run.error.as_deref())).await?;
        tended.change(|it| it.note_announced(due)).await?;
    }
    Ok(())
}

impl Call {
    pub(super) async fn until_resumed(&self) {
        while self.gateway.node.map().restoration.is_some() {
            sleep(PAUSE_MAX / 4).await;
        }
    }

    /// Makes the batch exist, unless its name has been used. A repeat finds the batch that an earlier try has made.
    pub(super) async fn claim_batch(&self, batch: &Name) -> Result<Claim, Problem> {
        // Any launch has a claim at a registrar, and the keepers are registrars too.
        let directory = self.directory();
        let registrars = directory.registrars_of(batch).map(|it| directory.resolve(PlaceId(it)));
        let places =
            std::collections::BTreeSet::from_iter(registrars.chain(directory.keepers_of(batch)));
        let asking =
            places.into_iter().map(|place| self.ask(place, Command::KnowsBatch(batch.clone())));
        if !try_join_all(asking).await?.contains(&Reply::KnowsBatch(true)) {
            return self
                .report_plan(batch, LauncherState::Sending, None)
                .await
                .map(|()| Claim::Ours);
        }
        // This comes second, because another try may make the batch at any moment.
        Ok(
            match self.plan_roll(batch).await?.launchers.remove(PLAN_LAUNCHER).map(|it| it.launcher)
            {
                Some(Launcher { state: LauncherState::Sending, .. }) => Claim::Ours,
                Some(Launcher { tag, .. }) => {
                    Claim::Made(Verdict { error: tag.name.map(String::from), homes: None })
                }
                None => Claim::Taken("the name of its batch had been used already".to_owned()),
            },
        )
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

    /// The counts of some runs' batches, by their ticks. Those whose homes are silent are left out.
    pub(super) async fn count_launches(
        &self,
        name: &str,
        schedule: &Schedule,
        is_wanted: impl Fn(&Run) -> bool,
    ) -> BTreeMap<i64, Counts> {
        let mut counting = Vec::new();
        for run in schedule.runs.iter().rev().filter(|run| is_wanted(run)) {
            counting.push(self.count_launches_of(name, run));
        }
        let counted = stream::iter(counting).buffer_unordered(COUNTS_AT_ONCE);
        let (mut counted, mut all) =
            (std::pin::pin!(counted.take_until(sleep(COUNT_TIMEOUT))), BTreeMap::new());
        while let Some(counts) = counted.next().await {
            all.extend(counts.ok());
        }
        all
    }

    async fn count_launches_of(&self, schedule: &str, run: &Run) -> Result<(i64, Counts), Problem> {
        let batch = TickName { schedule, due: run.due }.batch();
        let homes = match &run.homes {
            Some(homes) => Vec::from_iter(homes.iter().copied()),
            None => self.homes_of(&batch).or_every_place().not_asked().await?.unwrap_or_default(),
        };
        let mut counts = Counts::default();
        for tally in self.tallies_at(homes, &batch).await? {
            counts.running += tally.running.saturating_sub(tally.held);
            counts.held += tally.held;
            counts.failed += tally.failed + u64::from(tally.is_lost);
        }
        Ok((run.due, counts))
    }

    /// The second by which every launch of the batch had ended, or `None` while one has not.
    pub(super) async fn end_of_launches(&self, batch: &Name) -> Result<Option<i64>, Problem> {
        let homes = self.homes_of(batch).not_asked().await?.unwrap_or_default();
        let tallies = self.tallies_at(homes, batch).await?;
        let last = tallies.iter().filter_map(|it| it.last_ended).max();
        let second = last.map_or(0, |it| it.seconds_since_1970() as i64 + 1);
        Ok(tallies.iter().all(|it| it.running == 0).then_some(second))
    }

    async fn tallies_at(&self, homes: Vec<PlaceId>, batch: &Name) -> Result<Vec<Tally>, Problem> {
        let query = InspectQuery::Batches { prefix: batch.clone(), after: Name::default() };
        let mut tallies = Vec::new();
        for reply in self.ask_each(homes, Command::Inspect(Box::new(query))).await? {
            let Reply::View(view) = reply? else { return Err(unexpected()) };
            let View::Batches { batches, .. } = *view else { return Err(unexpected()) };
            tallies.extend(batches.into_iter().filter(|(name, _)| name == batch).map(|it| it.1));
        }
        Ok(tallies)
    }

    /// For a batch that is about to be forgotten. If a tick has made it, its schedule learns how it has ended.
    pub async fn note_end_of_tick(&self, batch: &str) {
        let Some(tick) = TickName::parse(batch).filter(|_| self.is_finalized()) else { return };
        let noting = async {
            let known = self.read_schedule(&tick.schedule.into()).await?;
            let is_open = |run: &Run| {
                run.due == tick.due && (Stage::Planned..=Stage::Held).contains(&run.stage)
            };
            let counts = self.count_launches(tick.schedule, &known.schedule, is_open).await;
            let note = |schedule: &mut Schedule| {
                counts.iter().for_each(|(due, counts)| schedule.note_counts(*due, *counts, now()));
                Ok(())
            };
            self.change_schedule(known, false, note).await
        };
        let _ = timeout(COUNT_TIMEOUT.min(self.timeout / 2), noting).await;
    }
}
