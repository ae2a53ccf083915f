//! Work that begins at once, and goes on while its caller waits for something else.

use futures_util::FutureExt;
use tokio::task::{JoinError, JoinSet};

/// Keeps a slow disk, or a checksum, from holding up the other transfers.
pub(super) fn on_a_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    tokio::task::spawn_blocking(work).then(outcome_of)
}

/// Dropping the result stops the work.
pub(super) fn in_a_task<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    let mut task = JoinSet::new();
    task.spawn(work);
    async move { outcome_of(task.join_next().await.expect("it has a task")).await }
}

async fn outcome_of<T>(joined: Result<T, JoinError>) -> T {
    match joined {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}
