//! The order of a night: prepare, launch and collect while nodes crash, inspect, clear away.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use waypoint_client::{Client, api};

use crate::batches::{Batches, join_all};
use crate::checker::Checker;
use crate::collector::Collector;
use crate::company::Company;
use crate::crashes::{CrashPlan, Nodes};
use crate::launcher::{Launcher, Pace, Window};
use crate::programs::{Code, Programs};
use crate::progress::Progress;
use crate::summary::{Setting, Summary};
use crate::timing::{Timing, timed};
use crate::usage::Meter;
use crate::workload::Workload;
use crate::{Error, depots, disk};

const HEALTH_INTERVAL: Duration = Duration::from_millis(200);
/// Someone who has pressed Ctrl-C does not want to wait for a cluster that is down.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(5);
/// Long enough for a node to put away what loading the inventories took.
const SETTLING_BEFORE_MAX: Duration = Duration::from_secs(15);

pub struct Night {
    pub client: Client,
    pub code: Code,
    /// Where the inventories are, if not in the places' own tables.
    pub databases: Option<crate::Databases>,
    /// Whether the launches' registrars, too, must be among the night's depots.
    pub is_confined: bool,
    /// How long to watch the nodes after the batch has been forgotten.
    pub settle: Option<Duration>,
    pub workload: Arc<Workload>,
    pub pace: Pace,
    /// Launching ends after this long, even if there are agents left.
    pub time_limit: Option<Duration>,
    /// Agents in each batch, if there are to be several.
    pub batch_size: Option<u64>,
    pub measures_disk: bool,
    /// The cluster's.
    pub directory: PathBuf,
    pub crashes: CrashPlan,
    pub nodes: Nodes,
    /// How many hosts the cluster's nodes are on.
    pub machines: usize,
    pub progress: Progress,
}

impl Night {
    /// However the night ends, the nodes that it killed on a lasting cluster are running again.
    pub async fn run(self, interrupted: impl Future<Output = ()>) -> Result<Summary, Error> {
        let batches = Batches::new(self.client.clone(), self.batch_size);
        let ending = tokio::select! {
            // An interruption is listened for before anything is started.
            biased;
            () = interrupted => Err(Error::Interrupted),
            error = self.watch_health() => Err(error),
            summary = self.work(&batches) => summary,
        };
        self.progress.finish();
        if ending.is_err() && self.nodes.outlive_the_night() {
            self.abandon(&batches).await;
        }
        ending
    }

    async fn work(&self, batches: &Batches) -> Result<Summary, Error> {
        let mut setting = self.prepare().await?;
        self.progress.stage("loading the inventories");
        let load_seconds = match &self.databases {
            Some(databases) => timed(databases.stock(&self.client, &self.workload)).await?,
            None => timed(depots::stock(&self.client, &self.workload)).await?,
        };
        let programs = Programs::upload_first(&self.client, &self.code).await?;
        let checker = Checker::new(self.workload.clone()).allowing_salted_ids(self.is_confined);
        let checker = Arc::new(checker);
        let mut company = Company::prepare(self, batches, &checker).await?;
        let disk_bandwidth = self.measure_disk(setting.nodes).await?;
        if let Some(time) = self.settle {
            self.progress.stage("letting the nodes settle");
            tokio::time::sleep(time.min(SETTLING_BEFORE_MAX)).await;
        }
        let meter = Meter::start(self.client.clone()).await?;
        let timing = Arc::new(Timing::start());

        let mut tasks = self.spawn_tasks(programs, batches, &checker, &timing);
        let crashing =
            self.crashes.carry_out(&self.nodes, &self.workload, &meter, &timing, &self.progress);
        tokio::select! {
            ended = join_all(&mut tasks) => ended?,
            Err(error) = crashing => return Err(error),
            Err(error) = company.run(self) => return Err(error),
            () = meter.keep_sampling() => {}
            () = self.progress.keep_showing(&self.workload, &timing, self.time_limit) => {}
        }
        // A frozen node must be awake to say what it used.
        self.nodes.restart_all()?;
        let used = meter.used().await;
        setting.agents = timing.launched();
        let company = company.finish(self, &checker).await?;

        self.progress.stage("checking the tables and the places");
        checker.check_all_ended(timing.launched());
        let databases = self.databases.as_ref();
        depots::inspect(&self.client, &self.workload, databases, &batches.open(), &checker).await?;
        let mut summary =
            Summary::new(setting, checker.take_verdict(), timing.figures(), used, disk_bandwidth);
        (summary.company, summary.load_seconds) = (company, load_seconds);
        self.clear_away(batches, &summary).await?;
        if let Some(time) = self.settle {
            self.progress.stage("letting the nodes settle");
            meter.watch_settling(time).await;
        }
        summary.footprints = meter.into_footprints();
        Ok(summary)
    }

    async fn prepare(&self) -> Result<Setting, Error> {
        self.progress.stage("waiting for every place to serve");
        self.client.wait_for_service().await?;
        let status = depots::require_idle(&self.client, &self.workload).await?;
        if self.crashes.has_any() {
            self.nodes.require_some()?;
        }
        let setting = Setting::new(self, &status);
        self.progress.say(&setting.to_string());
        Ok(setting)
    }

    async fn measure_disk(&self, writers: usize) -> Result<Option<f64>, Error> {
        if !self.measures_disk {
            return Ok(None);
        }
        self.progress.stage("measuring the disk");
        let directory = self.directory.clone();
        let measure = move || disk::measure_bandwidth(&directory, writers);
        tokio::task::spawn_blocking(measure).await?.map(Some).map_err(Error::Disk)
    }

    /// On the runtime's threads, so that they go on while this one waits for a process to die.
    fn spawn_tasks(
        &self,
        programs: Programs,
        batches: &Batches,
        checker: &Arc<Checker>,
        timing: &Arc<Timing>,
    ) -> JoinSet<Result<(), Error>> {
        let window = Window::new(self.pace);
        let launcher = Launcher::new(
            self.workload.clone(),
            window.clone(),
            timing.clone(),
            self.time_limit,
            self.is_confined,
        );
        let collector = Collector { checker: checker.clone(), window, timing: timing.clone() };
        let mut tasks = JoinSet::new();
        tasks.spawn(batches.clone().run(programs, launcher, collector));
        tasks
    }

    /// A node that dies by itself is a fault of the runtime's, and must not pass for a slow night.
    async fn watch_health(&self) -> Error {
        loop {
            tokio::time::sleep(HEALTH_INTERVAL).await;
            if let Err(error) = self.nodes.check() {
                return error;
            }
        }
    }

    async fn clear_away(&self, batches: &Batches, summary: &Summary) -> Result<(), Error> {
        self.progress.stage("forgetting the batch");
        for batch in batches.open() {
            match self.client.forget(&batch).await {
                // The night ended before it had launched anything into its last batch.
                Err(error) if error.code() == Some(api::Code::NoSuchBatch) => {}
                // What went wrong before matters more, and may be why the batch cannot be forgotten.
                Err(error) if !summary.is_right() => self.progress.say(&error.to_string()),
                forgotten => forgotten?,
            }
        }
        Ok(())
    }

    /// Leaves a lasting cluster fit for the next night, as far as that can be done quickly.
    async fn abandon(&self, batches: &Batches) {
        if let Err(error) = self.nodes.restart_all() {
            self.progress.say(&error.to_string());
        }
        for batch in batches.open() {
            let cancel = tokio::time::timeout(CANCEL_TIMEOUT, self.client.kill(&batch, None));
            self.progress.say(&match cancel.await {
                Ok(Ok(())) => format!("cancelled; `waypoint forget {batch}` frees its outcomes"),
                _ => format!("agents may be running still; `waypoint cancel {batch}` stops them"),
            });
        }
    }
}
