//! Declaring a place lost. The cluster runs the loss recovery, and the client polls its progress.

use std::time::Duration;

use hyper::Method;
use tokio::time::sleep;

use crate::api::{DeclareLost, Loss};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How many polls in a row may find silent places before the call returns them. Each such poll
/// takes 2 s, so together they last longer than an election.
const SILENT_LOOKS_MAX: u32 = 3;

impl Client {
    /// Declares a place lost. Returns an empty list once the loss recovery is over, or else the
    /// places that delay it. The recovery continues by itself once they are back, or are declared
    /// lost too. A place that still serves is refused, unless `force` is set.
    pub async fn declare_lost(&self, place: &str, force: bool) -> Result<Vec<String>> {
        let request =
            Request::new(Method::POST, &["places", place, "lost"]).with(&DeclareLost { force });
        let (mut route, mut silent_looks) = (Route::anywhere().for_a_change(), 0);
        loop {
            match self.call(&mut route, &request).await? {
                Loss::Counted => return Ok(Vec::new()),
                Loss::Counting { silent } if silent.is_empty() => silent_looks = 0,
                Loss::Counting { silent } => {
                    silent_looks += 1;
                    if silent_looks == SILENT_LOOKS_MAX {
                        return Ok(silent);
                    }
                    self.report_waiting(&format!(
                        "{} to join the loss recovery",
                        silent.join(", ")
                    ));
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
