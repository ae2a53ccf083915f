//! Sends one request to several nodes. Detecting a frozen node takes seconds, in which a launcher
//! could be taken for dead.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};
use waypoint_map::NodeId;

use crate::request::{Request, RetryReason};
use crate::{Client, Result};

const INTERVAL_MAX: Duration = Duration::from_secs(1);
/// The timeout of one attempt, which is long enough for a very slow cluster. A long timeout delays
/// nothing, because other nodes are asked meanwhile.
const TIMEOUT: Duration = Duration::from_secs(16);
/// Other calls usually say sooner, and more exactly, what is down.
const REPORT_AFTER: Duration = Duration::from_secs(5);
/// The pause before the next node is tried, after one that has failed at once.
const ERROR_PAUSE: Duration = Duration::from_millis(2);

impl Client {
    /// Like `call`, but asks one more node after each interval, without waiting for the earlier
    /// attempts to fail. The interval doubles, up to `INTERVAL_MAX`.
    pub(crate) async fn hedge<T: DeserializeOwned>(
        &self,
        mut interval: Duration,
        request: impl Fn() -> Request,
    ) -> Result<T> {
        let (mut tries, mut untried) = (FuturesUnordered::new(), Vec::new());
        let (started, mut rounds) = (Instant::now(), 0);
        loop {
            if untried.is_empty() {
                untried.extend(self.nodes.shuffled());
                untried.sort_by_cached_key(|node| self.nodes.seems_alive(*node));
                rounds += 1;
            }
            tries.extend(untried.pop().map(|node| self.try_at(node, request())));
            let settling = async {
                loop {
                    match tries.next().await {
                        Some(Ok(answer)) => return Some(Ok(answer)),
                        Some(Err(RetryReason::Refused(problem)))
                            if !problem.code.is_transient() =>
                        {
                            return Some(Err(problem.into()));
                        }
                        // A dead node must cost no interval, until all have been tried.
                        Some(Err(RetryReason::Silent(_))) if rounds == 1 => return None,
                        Some(Err(_)) => {}
                        None => std::future::pending().await,
                    }
                }
            };
            match timeout(interval, settling).await {
                Ok(Some(settled)) => return settled,
                Ok(None) => sleep(ERROR_PAUSE).await,
                Err(_) => interval = INTERVAL_MAX.min(2 * interval),
            }
            if started.elapsed() >= REPORT_AFTER {
                self.report_waiting("the places that keep the batch's launchers");
            }
        }
    }

    async fn try_at<T: DeserializeOwned>(
        &self,
        node: NodeId,
        request: Request,
    ) -> std::result::Result<T, RetryReason> {
        let response = self.nodes.send(node, &request, TIMEOUT).await;
        if let Err(RetryReason::Silent(_)) = response {
            self.nodes.suspect(node);
        }
        response?.whole().await
    }
}
