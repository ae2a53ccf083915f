//! Which nodes have been removed, found out before the client shows its token to any.
//!
//! A removed machine keeps its certificate, and an old `cluster.json` still lists it. The module `proof` keeps newer
//! tokens from it, but it still knows the hashes of the older ones. So the client first holds a *roll call*: it asks the
//! nodes, with no token. A removal is final, so the word of any one is enough for that.
//!
//! A node of release 0.3 gives no proof, and no node's word is enough for its own membership. So such a node needs a
//! second one to answer. The release that ends rolls from 0.3 removes that, and with it `needed`.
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
use waypoint_map::{ClusterMap, NodeId};

use crate::api::{Code, Problem};
use crate::request::RetryReason;

/// So many nodes are asked at once. That doubles after each [`TICK`] with no answer.
const FIRST_QUESTIONS: usize = 8;
const QUESTIONS_MAX: usize = 256;
const TICK: Duration = Duration::from_millis(200);
/// A roll call ends at once when a majority has answered, or so many.
const ANSWERS_MAX: usize = 3;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// This leaves `status` time to report on a cluster whose nodes are frozen.
const MAJORITY_WAIT: Duration = Duration::from_secs(1);
/// How long a roll call stands after the latest response.
const LIFETIME: Duration = Duration::from_secs(1);
/// How long one stands that too few have answered.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Gives the names of the nodes that one node knows to be removed.
pub type Question = BoxFuture<'static, Result<Vec<String>, RetryReason>>;

#[derive(Default)]
pub struct Removals {
    latest: Arc<Mutex<RollCall>>,
    /// Held during a roll call.
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct RollCall {
    /// How many answers it waits for, even after [`MAJORITY_WAIT`].
    needed: usize,
    nodes: Vec<NodeId>,
    removed: BTreeSet<String>,
    answered: Vec<NodeId>,
    failures: BTreeMap<NodeId, RetryReason>,
    /// The nodes whose answers settled the last conclusive roll call. They are asked first, and if they all answer
    /// again, the others get only one [`TICK`].
    witnesses: Vec<NodeId>,
    stands_until: Option<Instant>,
}

impl Removals {
    /// Fails if this node has been removed, or if fewer than `needed` nodes answer.
    pub async fn check(
        &self,
        node: NodeId,
        needed: usize,
        questions: impl FnOnce() -> Vec<(NodeId, Question)>,
    ) -> Result<(), RetryReason> {
        let asked_at = Some(Instant::now());
        let has_lapsed = || {
            let latest = self.latest.lock();
            latest.stands_until < asked_at
                || (latest.needed < needed && !latest.has_answers(needed))
        };
        if has_lapsed() {
            let turn = self.turn.clone().lock_owned().await;
            if has_lapsed() {
                let (latest, next) = (self.latest.clone(), self.latest.lock().successor(needed));
                let holding = next.hold(questions());
                // It may take longer than this caller waits.
                let _ = tokio::spawn(async move {
                    let held = holding.await;
                    *latest.lock() = held;
                    drop(turn);
                })
                .await;
            }
        }
        self.latest.lock().judge(node, needed)
    }

    /// Puts off the next roll call, for a client that will ask again after this rest.
    pub fn renew(&self, rest: Duration) {
        let mut latest = self.latest.lock();
        if latest.has_answers(latest.needed.max(1)) {
            latest.stands_until = latest.stands_until.max(Some(Instant::now() + rest + LIFETIME));
        }
    }
}

/// Takes a node of each region in turn, so that a client in a cut-off region soon asks its own.
pub fn across_regions(map: &ClusterMap, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut counts = BTreeMap::new();
    let mut ranked = Vec::from_iter(nodes.map(|node| {
        let count = counts.entry(&map.nodes[node.0 as usize].region).or_insert(0);
        *count += 1;
        (*count, node)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, node)| node).collect()
}

impl RollCall {
    fn successor(&self, needed: usize) -> RollCall {
        let (removed, witnesses) = (self.removed.clone(), self.witnesses.clone());
        RollCall { needed, removed, witnesses, ..RollCall::default() }
    }

    async fn hold(mut self, questions: Vec<(NodeId, Question)>) -> RollCall {
        self.nodes = questions.iter().map(|(node, _)| *node).collect();
        match self.nodes[..] {
            [only] => self.answered.push(only),
            _ => self.gather(questions).await,
        }
        let is_conclusive = self.has_answers(self.needed);
        if is_conclusive {
            self.witnesses = self.members(&self.answered).collect();
        }
        let lifetime = if is_conclusive { LIFETIME } else { RETRY_INTERVAL };
        RollCall { stands_until: Some(Instant::now() + lifetime), ..self }
    }

    /// Whether so many members have answered, or all.
    fn has_answers(&self, count: usize) -> bool {
        let answers = self.count_members(&self.answered);
        answers >= count || (answers > 0 && answers == self.count_members(&self.nodes))
    }

    fn have_witnesses_answered(&self) -> bool {
        let again = self.members(&self.witnesses).filter(|node| self.answered.contains(node));
        !self.witnesses.is_empty() && again.count() == self.witnesses.len()
    }

    fn has_heard_enough(&self, majority: usize, waited: Duration) -> bool {
        let has_waited =
            waited >= MAJORITY_WAIT || (waited >= TICK && self.have_witnesses_answered());
        self.count_members(&self.answered) >= majority
            || (has_waited && self.has_answers(self.needed))
    }

    async fn gather(&mut self, mut questions: Vec<(NodeId, Question)>) {
        let (started, majority) = (Instant::now(), ANSWERS_MAX.min(questions.len() / 2 + 1));
        questions.sort_by_key(|(node, _)| !self.witnesses.contains(node));
        let (mut unasked, mut asking) = (questions.into_iter(), FuturesUnordered::new());
        let mut at_once = FIRST_QUESTIONS;
        while !self.has_heard_enough(majority, started.elapsed()) {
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

    fn members(&self, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
        nodes.iter().copied().filter(|node| !self.removed.contains(&node.to_string()))
    }

    fn count_members(&self, nodes: &[NodeId]) -> usize {
        self.members(nodes).count()
    }

    fn judge(&self, node: NodeId, needed: usize) -> Result<(), RetryReason> {
        let silent = |why: &str| RetryReason::Silent(why.to_owned());
        if self.removed.contains(&node.to_string()) {
            Err(silent("it has been removed"))
        } else if self.has_answers(needed) {
            Ok(())
        } else if self.answered.contains(&node) {
            let message = format!(
                "only {node} answers, and as a node of release 0.3 it cannot show that it has not been \
                 removed. Start another node, upgrade this one, or use the operator.token of the \
                 directory that has ca.key"
            );
            Err(RetryReason::Refused(Problem::new(Code::Unavailable, message)))
        } else {
            Err(self.failures.get(&node).cloned().unwrap_or_else(|| silent("it does not answer")))
        }
    }
}
