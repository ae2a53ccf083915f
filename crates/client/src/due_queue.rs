//! A queue of the places that are due for a request. It groups them by node, so that several places
//! share one request.
//!
//! The first place that becomes due is returned at once. Places that become due during a short
//! pause after that are returned together. The number of requests therefore depends on the number
//! of nodes, and not on the number of places or on the load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use waypoint_map::NodeId;
use waypoint_place::PlaceId;

use crate::request::RetryReason;
use crate::route::{REPORT_AFTER, Route};
use crate::{Client, Result};

/// How many chunks may wait for the caller before the work that makes them is held back.
const OUTLET_CHUNKS_MAX: usize = 16;

/// The key `K` is a place, or one of several queues of work for a place.
pub struct DueQueue<K = PlaceId> {
    client: Client,
    routes: BTreeMap<K, Route>,
    due: BTreeSet<(Instant, K)>,
    pause: Duration,
    paused_until: Instant,
    succeeded_at: Option<Instant>,
}

/// The places that are to be asked through one node.
pub struct DuePlaces<K = PlaceId> {
    pub homes: Vec<K>,
    pub timeout: Duration,
}

pub type Outlet<T> = mpsc::Sender<Result<Vec<T>>>;

impl<K: Copy + Ord + Into<PlaceId>> DueQueue<K> {
    pub fn new(client: &Client, pause: Duration) -> DueQueue<K> {
        DueQueue {
            client: client.clone(),
            routes: BTreeMap::new(),
            due: BTreeSet::new(),
            pause,
            paused_until: Instant::now(),
            succeeded_at: None,
        }
    }

    /// Makes a place due now. The place must not be due already, or be part of a request in flight.
    pub fn add(&mut self, home: K) {
        self.due.insert((Instant::now(), home));
    }

    /// Makes a place due after a backoff, because an attempt at `node` failed. Returns an error if
    /// the failure is permanent.
    pub fn add_again(&mut self, home: K, node: NodeId, retry_reason: RetryReason) -> Result<()> {
        let route = self.routes.entry(home).or_insert_with(|| Route::to(home.into()));
        route.set_stream_moving(self.succeeded_at.is_some_and(|at| at.elapsed() < REPORT_AFTER));
        let pause = route.handle_failure(&self.client, node, retry_reason)?;
        self.due.insert((Instant::now() + pause, home));
        Ok(())
    }

    pub fn succeed(&mut self, home: K) {
        self.succeeded_at = Some(Instant::now());
        self.routes.entry(home).and_modify(Route::succeed);
    }

    /// Waits until some places are due, and takes them. Dropping the future loses nothing.
    pub async fn next(&mut self) -> BTreeMap<NodeId, DuePlaces<K>> {
        let Some((first, _)) = self.due.first() else { return std::future::pending().await };
        let start = self.paused_until.max(*first);
        // Even a sleep that is already over would cost a tick of the timer.
        if start > Instant::now() {
            sleep_until(start).await;
        }
        let now = Instant::now();
        self.paused_until = now + self.pause;
        let mut due_by_node = BTreeMap::new();
        while let Some(&(at, home)) = self.due.first()
            && at <= now
        {
            self.due.pop_first();
            let route = self.routes.entry(home).or_insert_with(|| Route::to(home.into()));
            let due_places = due_by_node
                .entry(route.pick(&self.client))
                .or_insert(DuePlaces { homes: Vec::new(), timeout: Duration::ZERO });
            due_places.homes.push(home);
            due_places.timeout = due_places.timeout.max(route.timeout());
        }
        due_by_node
    }
}

/// Runs `work` as a task for as long as the stream is kept. An error is the stream's last item.
pub fn produce<T, F>(work: impl FnOnce(Outlet<T>) -> F) -> BoxStream<'static, Result<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (outlet, chunks) = mpsc::channel(OUTLET_CHUNKS_MAX);
    let work = work(outlet.clone());
    let task = tokio::spawn(async move {
        tokio::select! {
            () = outlet.closed() => {}
            result = work => {
                if let Err(error) = result {
                    let _ = outlet.send(Err(error)).await;
                }
            }
        }
    });
    let chunks = stream::unfold((chunks, task), |(mut chunks, task)| async {
        let items = match chunks.recv().await {
            Some(Ok(items)) => items.into_iter().map(Ok).collect(),
            Some(Err(error)) => vec![Err(error)],
            None => {
                // The end of the stream means success, so a task that panicked must not end it
                // quietly.
                task.await.expect("the stream's task neither panics nor is aborted");
                return None;
            }
        };
        Some((stream::iter(items), (chunks, task)))
    });
    chunks.flatten().fuse().boxed()
}
