//! Where to open the web console.

use futures_util::stream::{self, StreamExt, TryStreamExt};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::IgnoredAny;
use waypoint_config::is_loopback;
use waypoint_map::{NodeEntry, NodeId};

use crate::{Client, Result};

const REQUESTS_MAX: usize = 64;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

impl Client {
    /// Returns a link to the console at the first node that answers, if any does. The client's
    /// token is in the URL's fragment, which a browser does not send, so the link is as secret as
    /// the token.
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
                let token = utf8_percent_encode(self.token.expose(), ESCAPED);
                let NodeEntry { host, http_address, .. } = &map_cache.map.nodes[node.0 as usize];
                // A browser does not trust the cluster's authority unless it is told to.
                let scheme = if is_loopback(host) { "http" } else { "https" };
                return Ok(Some(format!("{scheme}://{http_address}/console/#token={token}")));
            }
        }
        Ok(None)
    }
}
