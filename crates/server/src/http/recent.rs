//! A cached value that many callers share, so that its cost does not grow with the rate of
//! requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;

#[derive(Default)]
pub struct Recent<T>(Arc<Mutex<Option<(Instant, T)>>>);

impl<T: Clone + Send + 'static> Recent<T> {
    /// Returns the cached value, or awaits `fresh` if that value is older than `age_max`. Other
    /// callers wait while the value is being refreshed. Returns `None` if the node is stopping.
    pub async fn get(
        &self,
        age_max: Duration,
        fresh: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let mut last = Arc::clone(&self.0).lock_owned().await;
        if let Some((_, value)) = last.as_ref().filter(|(made, _)| made.elapsed() < age_max) {
            return Some(value.clone());
        }
        // The refresh is a separate task. Otherwise each caller that disconnected would cancel it,
        // and the next caller would start the work again.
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
