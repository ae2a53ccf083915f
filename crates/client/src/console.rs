//! Where to open the web console.

use std::time::Duration;

use futures_util::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use serde::de::IgnoredAny;
use waypoint_config::is_loopback;
use waypoint_map::{NodeEntry, NodeId};

use crate::api::Bearer;
use crate::request::{Request, RetryReason};
use crate::{Client, Result};

const REQUESTS_MAX: usize = 64;
const PASS_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Returns a link to the console at the first node that answers, if any does. Its fragment has a
    /// pass, which signs one browser in as the holder of the client's token.
    pub async fn console_link(&self) -> Result<Option<String>> {
        let map_cache = self.nodes.map_cache();
        let ask = async |node: NodeId| -> Result<_> {
            Ok(self.ask::<IgnoredAny>(node, "health").await?.map(|_| node))
        };
        // Answers are taken in node order, so that a browser sees the same address and certificate
        // each time.
        let mut answers = stream::iter(map_cache.map.node_ids()).map(ask).buffered(REQUESTS_MAX);
        while let Some(answer) = answers.try_next().await? {
            if let Some(node) = answer {
                let Some(pass) = self.pass_at(node).await? else { continue };
                let NodeEntry { host, http_address, .. } = &map_cache.map.nodes[node.0 as usize];
                // A browser does not trust the cluster's authority unless it is told to.
                let scheme = if is_loopback(host) { "http" } else { "https" };
                return Ok(Some(format!("{scheme}://{http_address}/console/#token={pass}")));
            }
        }
        Ok(None)
    }

    async fn pass_at(&self, node: NodeId) -> Result<Option<String>> {
        let request = Request::new(Method::POST, &["passes"]);
        match self.nodes.send(node, &request, PASS_TIMEOUT).await {
            Ok(response) => Ok(response.whole().await.ok().map(|Bearer { token }| token)),
            Err(RetryReason::Refused(problem)) if !problem.code.is_transient() => {
                Err(problem.into())
            }
            Err(_) => Ok(None),
        }
    }
}
