//! The night's batches: one, unless a size is given.
//!
//! A cluster keeps each outcome until its batch is forgotten, so one batch makes memory grow with the
//! night's length. With a size, each batch is forgotten once it has been collected, as a client that
//! runs for ever would have to. A batch is launched while the one before is still running.

use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use waypoint_client::Client;

use crate::Error;
use crate::collector::Collector;
use crate::launcher::Launcher;
use crate::programs::Programs;

/// Microseconds since 1970 have so many in hexadecimal, until the year 2112.
const TIME_DIGITS: usize = 13;

#[derive(Clone)]
pub(crate) struct Batches {
    client: Client,
    size: u64,
    /// Those that have been begun and not forgotten.
    open: Arc<Mutex<Vec<String>>>,
}

impl Batches {
    pub fn new(client: Client, size: Option<u64>) -> Batches {
        Batches { client, size: size.unwrap_or(u64::MAX), open: Arc::default() }
    }

    /// Returns when every outcome has been checked. The last batches are left open.
    pub async fn run(
        self,
        programs: Programs,
        launcher: Launcher,
        collector: Collector,
    ) -> Result<(), Error> {
        let mut tasks = JoinSet::new();
        while !launcher.is_done() {
            let batch = self.begin(&launcher);
            let (launching, launched) = oneshot::channel::<()>();
            let outcomes = self.client.results_while(&batch, async { drop(launched.await) });
            let collecting = collector.clone().run(outcomes);
            tasks.spawn(self.clone().see_out(batch.clone(), collecting, launcher.clone()));
            tokio::select! {
                ended = launcher.run(&self.client, &programs, &batch, self.size) => ended?,
                Err(error) = join_all(&mut tasks) => return Err(error),
            }
            drop(launching);
        }
        join_all(&mut tasks).await
    }

    pub fn open(&self) -> Vec<String> {
        self.open.lock().clone()
    }

    /// A batch of other agents, which is forgotten or cancelled with the night's.
    pub fn begin_beside(&self, kind: &str) -> String {
        let batch = new_name(kind);
        self.open.lock().push(batch.clone());
        batch
    }

    /// The console reads a batch's size or duration from the end of its name, to tell the time left before
    /// all is launched.
    fn begin(&self, launcher: &Launcher) -> String {
        let time = launcher.time_left().map(|left| format!("-for-{}s", left.as_secs_f64().ceil()));
        let size = launcher.agents_left().map(|left| format!("-of-{}", left.min(self.size)));
        let batch = new_name("night") + &size.or(time).unwrap_or_default();
        self.open.lock().push(batch.clone());
        batch
    }

    async fn see_out(
        self,
        batch: String,
        collecting: impl Future<Output = Result<(), Error>>,
        launcher: Launcher,
    ) -> Result<(), Error> {
        collecting.await?;
        if !launcher.is_done() {
            self.client.forget(&batch).await?;
            self.open.lock().retain(|each| *each != batch);
        }
        Ok(())
    }
}

/// A forgotten batch's name cannot be used again, so the seed will not do.
pub(crate) fn new_name(kind: &str) -> String {
    format!("{kind}-{:x}", SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros())
}

/// Whether [`new_name`] has named the batch, for agents that use the night's tables.
pub(crate) fn is_of_a_night(batch: &str) -> bool {
    let mut words = batch.rsplit('/').next().unwrap_or(batch).split('-');
    let is_a_time = |word: &str| word.len() == TIME_DIGITS && u64::from_str_radix(word, 16).is_ok();
    matches!(words.next(), Some("night" | "sleepers")) && words.next().is_some_and(is_a_time)
}

pub(crate) async fn join_all(tasks: &mut JoinSet<Result<(), Error>>) -> Result<(), Error> {
    while let Some(ended) = tasks.join_next().await {
        ended??;
    }
    Ok(())
}
