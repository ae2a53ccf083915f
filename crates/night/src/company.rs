//! Those who use the cluster beside the night's own agents: clerks, errands and sleepers.

use std::sync::Arc;

use serde::Serialize;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::batches::{Batches, join_all};
use crate::checker::Checker;
use crate::clerks::{ClerkTimes, Clerks};
use crate::errands::{self, Errands};
use crate::sleepers::Sleepers;
use crate::timing::{Spread, timed};
use crate::{Error, Night};

#[derive(Default)]
pub(crate) struct Company {
    clerks: Option<Arc<Clerks>>,
    errands: Option<Arc<Errands>>,
    sleepers: Option<Sleepers>,
    /// Dropping it ends the schedules.
    running: watch::Sender<()>,
    tasks: JoinSet<Result<(), Error>>,
    figures: CompanyFigures,
}

#[derive(Default, Serialize)]
pub(crate) struct CompanyFigures {
    pub clerk_times: Option<ClerkTimes>,
    pub errand_times: Option<Spread>,
    pub sleepers_launch_seconds: Option<f64>,
    pub sleepers_wake_seconds: Option<f64>,
}

impl Company {
    pub async fn prepare(
        night: &Night,
        batches: &Batches,
        checker: &Arc<Checker>,
    ) -> Result<Company, Error> {
        let Night { client, workload, code, directory, .. } = night;
        let (mut company, variant) = (Company::default(), workload.variant());
        if variant.clerks.is_some() {
            company.clerks = Some(Clerks::prepare(client, workload, checker).await?);
        }
        if variant.errands.is_some() {
            let errands = Errands::prepare(client, directory, &code.errand, workload, checker);
            company.errands = Some(errands.await?);
        }
        if let Some(count) = variant.sleepers {
            night.progress.stage("launching the sleepers");
            let batch = batches.begin_beside("sleepers");
            let (client, workload) = (client.clone(), workload.clone());
            let sleepers = company.sleepers.insert(Sleepers { client, workload, batch, count });
            let seconds = timed(sleepers.launch(&code.sleeper)).await?;
            company.figures.sleepers_launch_seconds = Some(seconds);
        }
        Ok(company)
    }

    /// Starts the schedules, and returns only if there are none, or one of them fails.
    pub async fn run(&mut self, night: &Night) -> Result<(), Error> {
        let variant = night.workload.variant();
        if let Some((clerks, rate)) = self.clerks.clone().zip(variant.clerks) {
            self.tasks.spawn(clerks.run(rate, self.running.subscribe()));
        }
        if let Some((errands, rate)) = self.errands.clone().zip(variant.errands) {
            self.tasks.spawn(errands.run(rate, self.running.subscribe()));
        }
        join_all(&mut self.tasks).await
    }

    pub async fn finish(
        mut self,
        night: &Night,
        checker: &Checker,
    ) -> Result<CompanyFigures, Error> {
        drop(self.running);
        join_all(&mut self.tasks).await?;
        self.figures.clerk_times = self.clerks.map(|clerks| clerks.times());
        if let Some(errands) = self.errands {
            self.figures.errand_times = Some(errands.times());
            errands::dismiss_owner(&night.client).await?;
        }
        if let Some(sleepers) = self.sleepers {
            night.progress.stage("waking the sleepers");
            self.figures.sleepers_wake_seconds = Some(timed(sleepers.wake(checker)).await?);
        }
        Ok(self.figures)
    }
}
