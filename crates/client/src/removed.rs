//! Which nodes have been removed, found out before the client shows its token to any.
//!
//! A removed machine keeps its certificate, and an old `cluster.json` still lists it. So the client
//! first asks a few nodes, with no token. A removal is final, so the word of any one is enough. If only
//! removed machines answer, nothing can tell them from the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use tokio::time::timeout;
use waypoint_map::NodeId;

const QUESTIONS_MAX: usize = 8;
const ANSWERS_MAX: usize = 3;
/// This leaves `status` time to report on a cluster whose nodes are frozen.
const TIMEOUT: Duration = Duration::from_secs(1);

/// `ask` gives the names of the nodes that one node knows to be removed, if it answers.
pub async fn find_removed<Answer: Future<Output = Option<Vec<String>>>>(
    nodes: Vec<NodeId>,
    ask: impl Fn(NodeId) -> Answer,
) -> BTreeSet<String> {
    let wanted = if nodes.len() > 1 { ANSWERS_MAX.min(nodes.len() / 2 + 1) } else { 0 };
    let answers = stream::iter(nodes).map(ask).buffer_unordered(QUESTIONS_MAX);
    let mut answers = answers.filter_map(std::future::ready).take(wanted);
    let mut removed = BTreeSet::new();
    let gathering = async {
        while let Some(names) = answers.next().await {
            removed.extend(names);
        }
    };
    let _ = timeout(TIMEOUT, gathering).await;
    removed
}
