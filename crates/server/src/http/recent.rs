//! An answer that many callers share, so that what it costs does not grow with how often it is asked for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;

#[derive(Default)]
pub struct Recent<T>(Arc<Mutex<Option<(Instant, T)>>>);

impl<T: Clone + Send + 'static> Recent<T> {
    /// Awaits `fresh` only if the last value is too old. Those who ask meanwhile wait for the same one.
    /// `None` if the node is stopping.
    pub async fn get(
        &self,
        age_max: Duration,
        fresh: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let mut last = Arc::clone(&self.0).lock_owned().await;
        if let Some((_, value)) = last.as_ref().filter(|(made, _)| made.elapsed() < age_max) {
            return Some(value.clone());
        }
        // As a task, or callers who hang up at once could each have the work begun again.
        let refreshing = tokio::spawn(async move {
            let value = fresh.await;
            *last = Some((Instant::now(), value.clone()));
            value
        });
        refreshing.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn work_that_its_caller_gave_up_on_is_finished_for_the_next() {
        let (recent, (answer, answered)) = (Recent::default(), oneshot::channel());
        let slow = async { answered.await.unwrap() };
        assert_eq!(recent.get(Duration::MAX, slow).now_or_never(), None);
        answer.send("first").unwrap();
        assert_eq!(recent.get(Duration::MAX, async { "second" }).await, Some("first"));
    }
}
