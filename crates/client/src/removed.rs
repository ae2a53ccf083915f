//! Which nodes have been removed, found out before the client shows its token to any.
//!
//! A removed machine keeps its certificate, and an old `cluster.json` still lists it. So the client first holds a
//! *roll call*: it asks the nodes, with no token. A removal is final, so the word of any one is enough for that. But
//! no node's word is enough for its own membership, and silence proves nothing: the token stays back until two nodes
//! have answered.
//!
//! The exception is the `operator.token` of the directory that has `ca.key`. It must be able to repair a cluster of
//! which one node is left, and `node remove` and `token rotate` keep that directory's map current.
//!
//! Every response names its node's version of the map, so a busy client hears of later removals by itself. One that
//! has heard nothing for a moment holds another roll call. `python/waypoint/client/removed.py` does the same.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use waypoint_map::NodeId;

use crate::api::{Code, Problem};
use crate::request::RetryReason;

/// So many nodes are asked at once. That doubles after each [`TICK`] with no answer.
const FIRST_QUESTIONS: usize = 8;
const QUESTIONS_MAX: usize = 256;
const TICK: Duration = Duration::from_millis(200);
/// A roll call waits for a majority, or for so many, as long as any node may still answer.
const ANSWERS_MAX: usize = 3;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// This leaves `status` time to report on a cluster whose nodes are frozen.
const OPERATORS_WAIT: Duration = Duration::from_secs(1);
/// How long a roll call stands after the latest response.
const LIFETIME: Duration = Duration::from_secs(1);
/// How long one stands that too few have answered.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Gives the names of the nodes that one node knows to be removed.
pub type Question = BoxFuture<'static, Result<Vec<String>, RetryReason>>;

pub struct Removals {
    trusts_one: bool,
    latest: Arc<Mutex<RollCall>>,
    /// Held during a roll call.
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct RollCall {
    removed: BTreeSet<String>,
    answered: Vec<NodeId>,
    failures: BTreeMap<NodeId, RetryReason>,
    is_conclusive: bool,
    stands_until: Option<Instant>,
}

impl Removals {
    pub fn new(trusts_one: bool) -> Removals {
        Removals { trusts_one, latest: Arc::default(), turn: Arc::default() }
    }

    /// Fails unless this node may be shown the token.
    pub async fn check(
        &self,
        node: NodeId,
        questions: impl FnOnce() -> Vec<(NodeId, Question)>,
    ) -> Result<(), RetryReason> {
        let asked_at = Some(Instant::now());
        let has_lapsed = || self.latest.lock().stands_until < asked_at;
        if has_lapsed() {
            let turn = self.turn.clone().lock_owned().await;
            if has_lapsed() {
                let (latest, removed) = (self.latest.clone(), self.latest.lock().removed.clone());
                let next = RollCall { removed, ..RollCall::default() };
                let holding = next.hold(questions(), self.trusts_one);
                // It may take longer than this caller waits.
                let _ = tokio::spawn(async move {
                    let held = holding.await;
                    *latest.lock() = held;
                    drop(turn);
                })
                .await;
            }
        }
        self.latest.lock().judge(node)
    }

    /// Puts off the next roll call.
    pub fn renew(&self) {
        let mut latest = self.latest.lock();
        if latest.is_conclusive {
            latest.stands_until = Some(Instant::now() + LIFETIME);
        }
    }
}

impl RollCall {
    async fn hold(mut self, questions: Vec<(NodeId, Question)>, trusts_one: bool) -> RollCall {
        let nodes = Vec::from_iter(questions.iter().map(|(node, _)| *node));
        if nodes.len() > 1 {
            self.gather(questions, trusts_one).await;
        }
        let needed = self.count_members(&nodes).min(if trusts_one { 1 } else { 2 });
        self.is_conclusive = nodes.len() == 1 || self.count_members(&self.answered) >= needed;
        let lifetime = if self.is_conclusive { LIFETIME } else { RETRY_INTERVAL };
        RollCall { stands_until: Some(Instant::now() + lifetime), ..self }
    }

    async fn gather(&mut self, questions: Vec<(NodeId, Question)>, trusts_one: bool) {
        let (started, majority) = (Instant::now(), ANSWERS_MAX.min(questions.len() / 2 + 1));
        let wanted =
            || if trusts_one && started.elapsed() >= OPERATORS_WAIT { 1 } else { majority };
        let (mut unasked, mut asking) = (questions.into_iter(), FuturesUnordered::new());
        let mut at_once = FIRST_QUESTIONS;
        while self.count_members(&self.answered) < wanted() {
            for (node, question) in unasked.by_ref().take(at_once - asking.len()) {
                asking.push(async move { (node, timeout(ANSWER_TIMEOUT, question).await) });
            }
            match timeout(TICK, asking.next()).await {
                Ok(Some((node, Ok(Ok(names))))) => {
                    self.answered.push(node);
                    self.removed.extend(names);
                }
                Ok(Some((node, Ok(Err(reason))))) => drop(self.failures.insert(node, reason)),
                Ok(Some((_, Err(_)))) => {}
                Ok(None) => return,
                Err(_) => at_once = QUESTIONS_MAX.min(2 * at_once),
            }
        }
    }

    fn count_members(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|node| !self.removed.contains(&node.to_string())).count()
    }

    fn judge(&self, node: NodeId) -> Result<(), RetryReason> {
        let silent = |why: &str| RetryReason::Silent(why.to_owned());
        if self.removed.contains(&node.to_string()) {
            Err(silent("it has been removed"))
        } else if self.is_conclusive {
            Ok(())
        } else if self.answered.contains(&node) {
            let message = format!(
                "only {node} answers. Until another confirms that it has not been removed, it is \
                 shown no token but the operator.token of the directory that has ca.key"
            );
            Err(RetryReason::Refused(Problem::new(Code::Unavailable, message)))
        } else {
            Err(self.failures.get(&node).cloned().unwrap_or_else(|| silent("it does not answer")))
        }
    }
}
