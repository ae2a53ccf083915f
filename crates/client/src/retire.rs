//! Retiring a place. The cluster carries out the retirement, and the client polls its progress.

use std::time::Duration;

use hyper::Method;
use tokio::time::sleep;

use crate::api::{Retire, Retirement};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Retires a place, and returns once nothing depends on it. If the future is dropped, the
    /// retirement still continues.
    pub async fn retire(&self, place: &str, drop_tables: bool) -> Result<()> {
        let mut route = Route::to(self.find_place(place).await?);
        let request =
            Request::new(Method::POST, &["places", place, "retire"]).with(&Retire { drop_tables });
        loop {
            match self.call(&mut route, &request).await? {
                Retirement::Retired => return Ok(()),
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
