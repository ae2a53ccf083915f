//! Which nodes have been removed, found out before the client shows its token to any.
//!
//! A removed machine keeps its certificate, and an old `cluster.json` still lists it. So the client first holds a
//! *roll call*: it asks the nodes, with no token. A removal is final, so the word of any one is enough for that. But
//! no node's word is enough for its own membership, and silence proves nothing: the token stays back until two nodes
//! have answered. A node that alone answers may yet be all that this client can reach of a cluster that serves, so it
//! gets the token after [`LONE_WAIT`].
//!
//! The exception is the `operator.token` of the directory that has `ca.key`. It must be able to repair a cluster of
//! which one node is left, and `node remove` and `token rotate` keep that directory's map current.
//!
//! Every response names its node's version of the map, so a busy client hears of later removals by itself. One that
//! has heard nothing for a moment holds another roll call. `python/waypoint/client/removed.py` does the same.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, TryFutureExt};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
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
/// This outlasts a pause or a restart of the other nodes.
const LONE_WAIT: Duration = Duration::from_secs(15);
/// How long a roll call stands after the latest response.
const LIFETIME: Duration = Duration::from_secs(1);
/// How long one stands that too few have answered.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Gives the names of the nodes that one node knows to be removed.
pub type Question = BoxFuture<'static, Result<Vec<String>, RetryReason>>;

pub struct Removals {
    trusts_one: bool,
    latest: Arc<Mutex<RollCall>>,
    /// The member that last answered, even in a roll call that still waits for others.
    heard: Arc<Mutex<Option<NodeId>>>,
    /// Held during a roll call.
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct RollCall {
    removed: BTreeSet<String>,
    answered: Vec<NodeId>,
    failures: BTreeMap<NodeId, RetryReason>,
    /// The nodes whose answers settled the last conclusive roll call. They are asked first, and if they all answer
    /// again, the others get only one [`TICK`].
    witnesses: Vec<NodeId>,
    /// How long the client has been asking while only one node answered.
    alone_for: Duration,
    is_conclusive: bool,
    stands_until: Option<Instant>,
}

impl Removals {
    pub fn new(trusts_one: bool) -> Removals {
        Removals { trusts_one, latest: Arc::default(), heard: Arc::default(), turn: Arc::default() }
    }

    /// Fails unless this node may be shown the token.
    pub async fn check(
        &self,
        node: NodeId,
        questions: impl FnOnce() -> Vec<(NodeId, Question)>,
    ) -> Result<(), RetryReason> {
        self.refresh(questions).await;
        self.latest.lock().judge(node)
    }

    async fn refresh(&self, questions: impl FnOnce() -> Vec<(NodeId, Question)>) {
        let asked_at = Some(Instant::now());
        let has_lapsed = || self.latest.lock().stands_until < asked_at;
        if has_lapsed() {
            let turn = self.turn.clone().lock_owned().await;
            if has_lapsed() {
                let (latest, next) = (self.latest.clone(), self.latest.lock().successor());
                let holding = next.hold(self.overhear(questions()), self.trusts_one);
                // It may take longer than this caller waits.
                let _ = tokio::spawn(async move {
                    let held = holding.await;
                    *latest.lock() = held;
                    drop(turn);
                })
                .await;
            }
        }
    }

    fn overhear(&self, questions: Vec<(NodeId, Question)>) -> Vec<(NodeId, Question)> {
        let overhear = |(node, question): (NodeId, Question)| {
            let heard = self.heard.clone();
            let note = move |removed: &Vec<String>| {
                if !removed.contains(&node.to_string()) {
                    *heard.lock() = Some(node);
                }
            };
            (node, question.inspect_ok(note).boxed())
        };
        questions.into_iter().map(overhear).collect()
    }

    /// A node that has answered, and from which the token is kept for want of a second.
    pub fn lone_node(&self) -> Option<NodeId> {
        let (heard, latest) = (*self.heard.lock(), self.latest.lock());
        heard.filter(|node| {
            !self.trusts_one && !latest.is_conclusive && latest.count_members(&[*node]) == 1
        })
    }

    /// Waits for as long as the token is kept from a node that alone answers. Returns whether it was.
    pub async fn outwait(&self, questions: impl Fn() -> Vec<(NodeId, Question)>) -> bool {
        if self.trusts_one {
            return false;
        }
        let mut was_kept = false;
        loop {
            self.refresh(&questions).await;
            if self.latest.lock().alone_for.is_zero() {
                return was_kept;
            }
            was_kept = true;
            sleep(TICK).await;
        }
    }

    /// Puts off the next roll call, for a client that will ask again after this rest.
    pub fn renew(&self, rest: Duration) {
        let mut latest = self.latest.lock();
        if latest.is_conclusive {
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
    fn successor(&self) -> RollCall {
        let mut alone_for = self.alone_for;
        if let Some(lapsed_at) = self.stands_until.filter(|_| !alone_for.is_zero()) {
            // The others may have been back while nobody asked.
            alone_for += LIFETIME.min(RETRY_INTERVAL + lapsed_at.elapsed());
        }
        let (removed, witnesses) = (self.removed.clone(), self.witnesses.clone());
        RollCall { removed, witnesses, alone_for, ..RollCall::default() }
    }

    async fn hold(mut self, questions: Vec<(NodeId, Question)>, trusts_one: bool) -> RollCall {
        let started = Instant::now();
        let nodes = Vec::from_iter(questions.iter().map(|(node, _)| *node));
        match nodes[..] {
            [only] => self.answered.push(only),
            _ => self.gather(questions, trusts_one).await,
        }
        let (answers, waited) = (self.count_members(&self.answered), started.elapsed());
        let needed = self.count_members(&nodes).min(self.needed(trusts_one, waited));
        self.is_conclusive = answers >= needed || self.have_witnesses_answered();
        let is_alone = answers == 1 && !self.is_conclusive;
        self.alone_for = if is_alone { self.alone_for + waited } else { Duration::ZERO };
        if self.is_conclusive {
            self.witnesses = self.members(&self.answered).collect();
        }
        let lifetime = if self.is_conclusive { LIFETIME } else { RETRY_INTERVAL };
        RollCall { stands_until: Some(Instant::now() + lifetime), ..self }
    }

    fn needed(&self, trusts_one: bool, waited: Duration) -> usize {
        if trusts_one || self.alone_for + waited >= LONE_WAIT { 1 } else { 2 }
    }

    fn have_witnesses_answered(&self) -> bool {
        let again = self.members(&self.witnesses).filter(|node| self.answered.contains(node));
        !self.witnesses.is_empty() && again.count() == self.witnesses.len()
    }

    fn has_heard_enough(&self, majority: usize, trusts_one: bool, waited: Duration) -> bool {
        let answers = self.count_members(&self.answered);
        answers >= majority
            || (waited >= TICK && self.have_witnesses_answered())
            || (waited >= MAJORITY_WAIT && answers >= self.needed(trusts_one, waited))
    }

    async fn gather(&mut self, mut questions: Vec<(NodeId, Question)>, trusts_one: bool) {
        let (started, majority) = (Instant::now(), ANSWERS_MAX.min(questions.len() / 2 + 1));
        questions.sort_by_key(|(node, _)| !self.witnesses.contains(node));
        let (mut unasked, mut asking) = (questions.into_iter(), FuturesUnordered::new());
        let mut at_once = FIRST_QUESTIONS;
        while !self.has_heard_enough(majority, trusts_one, started.elapsed()) {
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

    fn judge(&self, node: NodeId) -> Result<(), RetryReason> {
        let silent = |why: &str| RetryReason::Silent(why.to_owned());
        if self.removed.contains(&node.to_string()) {
            Err(silent("it has been removed"))
        } else if self.is_conclusive {
            Ok(())
        } else if self.answered.contains(&node) {
            let message = format!(
                "only {node} answers. Until another confirms that it has not been removed, or \
                 for {LONE_WAIT:?}, it is shown no token but the operator.token of the directory \
                 that has ca.key"
            );
            Err(RetryReason::Refused(Problem::new(Code::Unavailable, message)))
        } else {
            Err(self.failures.get(&node).cloned().unwrap_or_else(|| silent("it does not answer")))
        }
    }
}
