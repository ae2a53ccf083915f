//! Moments at a fixed rate, which do not wait for the cluster.

use std::time::{Duration, Instant};

use futures_util::{Stream, stream};
use tokio::sync::watch;

/// Gives each moment's number and when it was due, until `running`'s sender is dropped.
pub(crate) fn ticks(
    per_second: f64,
    running: watch::Receiver<()>,
) -> impl Stream<Item = (u64, Instant)> + Send + 'static {
    let start = Instant::now();
    stream::unfold((0, running), move |(number, running)| async move {
        let due = start + Duration::from_secs_f64(number as f64 / per_second);
        wait_until(due).await;
        running.has_changed().is_ok().then_some(((number, due), (number + 1, running)))
    })
}

pub(crate) async fn wait_until(due: Instant) {
    // Even a timer that has run out would cost a tick, and so limit the rate.
    if due > Instant::now() {
        tokio::time::sleep_until(due.into()).await;
    }
}
