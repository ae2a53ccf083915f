//! *Sleepers*: agents that wait through the whole night, half of them asleep and half for a message.
//!
//! Nobody knows beforehand how long a night will take, so they are woken by a cancellation, which they catch.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use sha2::{Digest, Sha256};
use waypoint_client::Client;
use waypoint_client::api::{self, Json, Launch, Limits, Outcome};
use waypoint_machine::Module;

use crate::checker::Checker;
use crate::collector::result_or_report;
use crate::tables::{self, TALLIES as TABLE};
use crate::workload::{Purpose, Workload};
use crate::{Error, clerks};

const CARGO_BYTES: usize = 4096;
/// Each sleeper counts itself in this row, in the step in which it begins to wait.
const TALLY: &str = "night-sleepers";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const ID_PREFIX: &str = "sleeper-";

pub(crate) struct Sleepers {
    pub client: Client,
    pub workload: Arc<Workload>,
    pub batch: String,
    pub count: u64,
}

impl Sleepers {
    /// Returns once all are waiting, or one has ended, which [`Sleepers::wake`] will report.
    pub async fn launch(&self, code: &[Module]) -> Result<(), Error> {
        let zero = |place: &String| api::Row {
            place: place.clone(),
            key: TALLY.to_owned(),
            value: clerks::number(0),
        };
        tables::create(&self.client, TABLE).await?;
        self.client.load(TABLE, stream::iter(self.workload.depots().iter().map(zero))).await?;
        let program = self.client.put_program(code).await?;
        let workload = self.workload.clone();
        let launches = stream::iter(0..self.count).map(move |number| {
            let depot = workload.random(Purpose::Sleeper, number).usize(..workload.depots().len());
            let args = (seed_of(&workload, number), CARGO_BYTES, number % 2 == 1);
            Launch {
                id: format!("{ID_PREFIX}{number}"),
                place: workload.depots()[depot].clone(),
                args: Json::of(&args).expect("the arguments are JSON"),
                labels: Default::default(),
            }
        });
        let acknowledged = self.client.launch(&program, &self.batch, Limits::default(), launches);
        acknowledged.map_ok(drop).try_collect::<()>().await?;
        while self.count_waiting().await? < self.count
            && self.client.results(&self.batch, false).try_next().await?.is_none()
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn wake(&self, checker: &Checker) -> Result<(), Error> {
        self.client.cancel(&self.batch, None).await?;
        let mut is_waiting = vec![true; self.count as usize];
        let mut outcomes = self.client.results(&self.batch, true);
        while let Some(outcome) = outcomes.try_next().await? {
            let was_waiting =
                |it: &u64| is_waiting.get_mut(*it as usize).is_some_and(std::mem::take);
            let expected = number_of(&outcome).filter(was_waiting).map(|it| self.digest(it));
            let found = result_or_report(&outcome);
            checker.check_bystander(&outcome.id, expected.as_deref(), Some(&found));
        }
        for number in (0..self.count).filter(|number| is_waiting[*number as usize]) {
            let id = format!("{ID_PREFIX}{number}");
            checker.check_bystander(&id, Some(&self.digest(number)), None);
        }
        Ok(())
    }

    async fn count_waiting(&self) -> Result<u64, Error> {
        let mut waiting = 0;
        for place in self.workload.depots() {
            let tally = self.client.get(place, TABLE, TALLY).await?;
            waiting += tally.and_then(|it| it.decode::<u64>().ok()).unwrap_or(0);
        }
        Ok(waiting)
    }

    /// What the sleeper must return, as JSON.
    fn digest(&self, number: u64) -> String {
        let (mut cargo, seed) = (Sha256::new(), seed_of(&self.workload, number));
        for part in 0..CARGO_BYTES / Sha256::output_size() {
            cargo.update(Sha256::digest(format!("{seed}/{part}")));
        }
        format!("\"{}\"", hex::encode(cargo.finalize()))
    }
}

fn seed_of(workload: &Workload, number: u64) -> String {
    format!("{}/{ID_PREFIX}{number}", workload.seed)
}

fn number_of(outcome: &Outcome) -> Option<u64> {
    outcome.id.strip_prefix(ID_PREFIX)?.parse().ok()
}
