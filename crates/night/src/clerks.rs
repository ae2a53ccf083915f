//! Clerks, who read the night's rows on a schedule, and write some of them back on a condition.
//!
//! A write stores the row that its clerk has just read, if that is unchanged. Had the condition been
//! ignored, it would undo a visit, and break a chain. It also adds 1 to its depot's *tally*, which every
//! read fetches too. A tally shows a stale read, and a write that was lost or repeated.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::JoinSet;
use waypoint_client::Client;
use waypoint_client::api::{self, Code, Json, Operation};

use crate::batches::join_all;
use crate::checker::Checker;
use crate::timing::{Durations, Spread};
use crate::workload::{Purpose, Workload};
use crate::{Error, depots, schedule};

const TALLY: &str = "night-tally";
const READS_PER_WRITE: u64 = 4;
/// One request in so many goes to the busiest depot, and the others spread evenly.
const BUSIEST_ODDS: usize = 12;
/// Each needs a connection. Those that wait for one are still timed from when they were due.
const UNDER_WAY_MAX: usize = 512;

pub(crate) struct Clerks {
    client: Client,
    workload: Arc<Workload>,
    checker: Arc<Checker>,
    /// By depot.
    tallies: Vec<Bounds>,
    everywhere: Mutex<Times>,
    at_busiest: Mutex<Times>,
    conditions_failed: AtomicU64,
}

#[derive(Default)]
struct Bounds {
    /// Writes that have been acknowledged.
    least: AtomicU64,
    /// Writes that have been sent.
    sent: AtomicU64,
    /// Of those, the ones that are known not to have applied.
    refused: AtomicU64,
}

#[derive(Default)]
struct Times {
    reads: Durations,
    writes: Durations,
}

#[derive(Serialize)]
pub(crate) struct ClerkTimes {
    pub reads: Spread,
    pub writes: Spread,
    pub reads_at_busiest: Spread,
    pub writes_at_busiest: Spread,
    conditions_failed: u64,
}

impl Clerks {
    /// Sets every tally to 0.
    pub async fn prepare(
        client: &Client,
        workload: &Arc<Workload>,
        checker: &Arc<Checker>,
    ) -> Result<Arc<Clerks>, Error> {
        let zero = |place: &String| api::Row {
            place: place.clone(),
            key: TALLY.to_owned(),
            value: number(0),
        };
        let zeros: Vec<_> = workload.depots().iter().map(zero).collect();
        client.load(depots::table_of(workload), stream::iter(zeros)).await?;
        Ok(Arc::new(Clerks {
            client: client.clone(),
            workload: workload.clone(),
            checker: checker.clone(),
            tallies: workload.depots().iter().map(|_| Bounds::default()).collect(),
            everywhere: Mutex::default(),
            at_busiest: Mutex::default(),
            conditions_failed: AtomicU64::default(),
        }))
    }

    /// Returns once `running` has ended, and every request has been answered.
    pub async fn run(
        self: Arc<Self>,
        per_second: u32,
        running: watch::Receiver<()>,
    ) -> Result<(), Error> {
        let reads = f64::from(per_second) * READS_PER_WRITE as f64 / (READS_PER_WRITE + 1) as f64;
        let mut ticks = pin!(schedule::ticks(reads, running));
        let mut tasks = JoinSet::new();
waypoint_place::probe::switch(true);
        while let Some((turn, due)) = ticks.next().await {
            tasks.spawn(self.clone().serve(turn, due));
            if tasks.len() >= UNDER_WAY_MAX {
                tasks.join_next().await.transpose()?.transpose()?;
            }
        }
waypoint_place::probe::switch(false);
        join_all(&mut tasks).await?;
        for depot in 0..self.tallies.len() {
            self.read(depot, TALLY).await?;
        }
        Ok(())
    }

    pub fn times(&self) -> ClerkTimes {
        let (everywhere, at_busiest) = (self.everywhere.lock(), self.at_busiest.lock());
        ClerkTimes {
            reads: everywhere.reads.spread(),
            writes: everywhere.writes.spread(),
            reads_at_busiest: at_busiest.reads.spread(),
            writes_at_busiest: at_busiest.writes.spread(),
            conditions_failed: self.conditions_failed.load(SeqCst),
        }
    }

    async fn serve(self: Arc<Self>, turn: u64, due: Instant) -> Result<(), Error> {
waypoint_place::probe!("lag", due.elapsed());
        let mut random = self.workload.random(Purpose::Clerk, turn);
        let is_busiest = random.usize(..BUSIEST_ODDS) == 0;
        let depot = if is_busiest { 0 } else { random.usize(1..self.tallies.len()) };
        let stop = self.workload.stop_at(depot, &mut random);
        let key = self.workload.row_key(&stop);
        let row = self.read(depot, &key).await?;
        let answered = Instant::now();
        self.note(depot, due, |times| &mut times.reads);
        self.checker.check_read(&stop, row.as_ref().map(Json::text));
        if let Some(row) = row.filter(|_| turn.is_multiple_of(READS_PER_WRITE)) {
            self.write_back(depot, key, row).await?;
            self.note(depot, answered, |times| &mut times.writes);
        }
        Ok(())
    }

    async fn read(&self, depot: usize, key: &str) -> Result<Option<Json>, Error> {
        let bounds = &self.tallies[depot];
        let (least, refused) = (bounds.least.load(SeqCst), bounds.refused.load(SeqCst));
        let gets = [key, TALLY].map(|key| Operation::Get { key: key.to_owned() });
        let mut values = self.transact(depot, gets.into()).await?.into_iter().map(|it| it.value);
        let (row, tally) = (values.next().flatten(), values.next().flatten());
        let possible = least..=bounds.sent.load(SeqCst) - refused;
        self.checker.check_tally(depot, tally.as_ref().map(Json::text), possible);
        Ok(row)
    }

    async fn write_back(&self, depot: usize, key: String, row: Json) -> Result<(), Error> {
        let bounds = &self.tallies[depot];
        let operations = vec![
            Operation::Check { key: key.clone(), equals: Some(row.clone()), absent: None },
            Operation::Put { key, value: row },
            Operation::add(TALLY.to_owned(), number(1)),
        ];
        bounds.sent.fetch_add(1, SeqCst);
        match self.transact(depot, operations).await {
            Ok(_) => bounds.least.fetch_add(1, SeqCst),
            Err(error) if error.code() == Some(Code::ConditionFailed) => {
                self.conditions_failed.fetch_add(1, SeqCst);
                bounds.refused.fetch_add(1, SeqCst)
            }
            Err(error) => return Err(error.into()),
        };
        Ok(())
    }

    async fn transact(
        &self,
        depot: usize,
        operations: Vec<Operation>,
    ) -> waypoint_client::Result<Vec<api::Answer>> {
        let table = depots::table_of(&self.workload);
        self.client.transact(&self.workload.depots()[depot], table, operations).await
    }

    fn note(&self, depot: usize, due: Instant, kind: fn(&mut Times) -> &mut Durations) {
        let time_us = due.elapsed().as_micros() as u64;
        kind(&mut self.everywhere.lock()).record(time_us);
        if depot == 0 {
            kind(&mut self.at_busiest.lock()).record(time_us);
        }
    }
}

pub(crate) fn number(value: u64) -> Json {
    Json::of(&value).expect("a number is JSON")
}
