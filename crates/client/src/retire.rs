//! Retiring a place. The cluster carries out the retirement, and the client polls its progress.

use std::time::Duration;

use hyper::Method;
use tokio::time::sleep;

use crate::api::{Retire, Retirement};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Error, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Well within the time for which a place pauses its writes.
const PAUSE_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Retires a place whose tables are empty, and returns once nothing depends on it. If the future is
    /// dropped, the retirement still continues.
    pub async fn retire(&self, place: &str) -> Result<()> {
        self.advance_retirement(place, &Retire::default()).await.map(drop)
    }

    /// Retires a place, and calls `save` with the names of its tables once its last agent has left. If
    /// they may have changed during that call, it is called again.
    pub async fn save_and_retire<E: From<Error>>(
        &self,
        place: &str,
        mut save: impl AsyncFnMut(&[String]) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let mut request = Retire { save_tables: true, ..Retire::default() };
        while let Some((revision, tables)) = self.advance_retirement(place, &request).await? {
            let pausing_writes = async {
                while self.advance_retirement(place, &request).await?.is_some() {
                    sleep(PAUSE_INTERVAL).await;
                }
                Ok::<(), Error>(())
            };
            tokio::select! {
                saved = save(&tables) => saved?,
                retired = pausing_writes => return Ok(retired?),
            }
            request.saved = Some(revision);
        }
        Ok(())
    }

    /// Returns `None` once the place has retired, or else the revision and the tables to save.
    async fn advance_retirement(
        &self,
        place: &str,
        retire: &Retire,
    ) -> Result<Option<(String, Vec<String>)>> {
        let mut route = Route::to(self.find_place(place).await?).for_a_change();
        let request = Request::new(Method::POST, &["places", place, "retire"]).with(retire);
        loop {
            match self.call(&mut route, &request).await? {
                Retirement::Retired => return Ok(None),
                Retirement::Saving { revision, tables } => return Ok(Some((revision, tables))),
                // These stages are too brief to report. If a place is down, the call itself reports
                // the wait.
                Retirement::Occupied { agents: 0, servers: 0, .. } | Retirement::Releasing => {}
                Retirement::Occupied { agents, servers, launches } => {
                    self.report_waiting(&describe(place, agents, servers, &launches));
                }
                Retirement::HandingOver { successor } => {
                    self.report_waiting(&format!("{place} to hand over to {successor}"));
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn describe(place: &str, agents: u64, servers: u64, launches: &[String]) -> String {
    let count = |number, what| format!("{number} {what}{}", if number == 1 { "" } else { "s" });
    let (agents, servers) = (count(agents, "agent"), count(servers, "server"));
    format!("{agents} and {servers} to leave {place} (launches: {})", launches.join(", "))
}
