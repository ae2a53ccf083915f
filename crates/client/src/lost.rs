//! Declaring a place lost. The cluster holds the loss recovery, and the client asks how far it has got.

use std::time::Duration;

use hyper::Method;
use tokio::time::sleep;

use crate::api::Loss;
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A look that finds a place silent takes 2 s, so together they outlast an election.
const SILENT_LOOKS_MAX: u32 = 3;

impl Client {
    /// Returns once the loss recovery is over, or else with the places that hold it up. It goes on by
    /// itself once they are back, or are declared lost too.
    pub async fn declare_lost(&self, place: &str) -> Result<Vec<String>> {
        let request = Request::new(Method::POST, &["places", place, "lost"]);
        let (mut route, mut silent_looks) = (Route::anywhere(), 0);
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
