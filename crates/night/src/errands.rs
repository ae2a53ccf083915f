//! *Errands*: the small, urgent agents that a second owner launches on a schedule during the night.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use waypoint_client::api::{Grant, Json, Launch, Limits};
use waypoint_client::{Client, Program};
use waypoint_machine::Module;

use crate::checker::Checker;
use crate::collector::result_or_report;
use crate::timing::{Durations, Spread};
use crate::workload::Workload;
use crate::{Error, batches, schedule};

const OWNER: &str = "night-errands";
const STOPS: usize = 3;

pub(crate) struct Errands {
    /// The second owner's.
    client: Client,
    program: Program,
    batch: String,
    workload: Arc<Workload>,
    checker: Arc<Checker>,
    /// By id: when each was due, and what it must return.
    under_way: Mutex<HashMap<String, (Instant, String)>>,
    times: Mutex<Durations>,
}

impl Errands {
    pub async fn prepare(
        operator: &Client,
        directory: &Path,
        code: &[Module],
        workload: &Arc<Workload>,
        checker: &Arc<Checker>,
    ) -> Result<Arc<Errands>, Error> {
        let grant = Grant { owner: OWNER.to_owned(), ..Grant::default() };
        let token = operator.draw_token(&grant)?;
        operator.grant_token(&token, &grant).await?;
        let client = Client::connect_as(directory, Some(token)).await?;
        Ok(Arc::new(Errands {
            program: client.put_program(code).await?,
            client,
            batch: batches::new_name("errands"),
            workload: workload.clone(),
            checker: checker.clone(),
            under_way: Mutex::default(),
            times: Mutex::default(),
        }))
    }

    /// Returns once `running` has ended, and every errand has.
    pub async fn run(
        self: Arc<Self>,
        per_second: u32,
        running: watch::Receiver<()>,
    ) -> Result<(), Error> {
        let errands = self.clone();
        let launches = schedule::ticks(per_second.into(), running)
            .map(move |(number, due)| errands.begin(number, due));
        let (launching, launched) = oneshot::channel::<()>();
        let launch = async {
            let acknowledged =
                self.client.launch(&self.program, &self.batch, Limits::default(), launches);
            acknowledged.map_ok(drop).try_collect::<()>().await.map(|()| drop(launching))
        };
        let collect = async {
            let mut outcomes =
                self.client.results_while(&self.batch, async { drop(launched.await) });
            while let Some(outcome) = outcomes.try_next().await? {
                let (due, expected) = self.under_way.lock().remove(&outcome.id).unzip();
                due.inspect(|due| self.times.lock().record(due.elapsed().as_micros() as u64));
                let found = result_or_report(&outcome);
                self.checker.check_bystander(&outcome.id, expected.as_deref(), Some(&found));
            }
            Ok(())
        };
        tokio::try_join!(launch, collect)?;
        for (id, (_, expected)) in self.under_way.lock().drain() {
            self.checker.check_bystander(&id, Some(&expected), None);
        }
        Ok(self.client.forget(&self.batch).await?)
    }

    pub fn times(&self) -> Spread {
        self.times.lock().spread()
    }

    fn begin(&self, number: u64, due: Instant) -> Launch {
        // No agent of the night has so high a number.
        let plan = self.workload.plan(u64::MAX - number);
        let name = |depot: usize| &self.workload.depots()[depot];
        let stops: Vec<_> = plan.route[..STOPS].iter().map(|stop| name(stop.depot)).collect();
        let expected = serde_json::to_string(&stops).expect("names are JSON");
        let id = format!("errand-{number}");
        self.under_way.lock().insert(id.clone(), (due, expected));
        let args = Json::of(&[stops]).expect("names are JSON");
        Launch { id, place: name(plan.start).clone(), args, labels: Default::default() }
    }
}

/// Revokes the second owner's tokens, with any that an interrupted night has left.
pub(crate) async fn dismiss_owner(operator: &Client) -> Result<(), Error> {
    let tokens = operator.tokens().await?.tokens.into_iter();
    let hashes: Vec<_> = tokens.filter(|it| it.owner == OWNER).map(|it| it.hash).collect();
    Ok(operator.revoke_tokens(&hashes).await.map(drop)?)
}
