//! An answer that many callers share, so that what it costs does not grow with how often it is asked for.

use std::time::{Duration, Instant};

use tokio::sync::Mutex;

#[derive(Default)]
pub struct Recent<T>(Mutex<Option<(Instant, T)>>);

impl<T: Clone> Recent<T> {
    /// Awaits `fresh` only if the last value is too old. Those who ask meanwhile wait for the same one.
    pub async fn get(&self, age_max: Duration, fresh: impl Future<Output = T>) -> T {
        let mut last = self.0.lock().await;
        if let Some((_, value)) = last.as_ref().filter(|(made, _)| made.elapsed() < age_max) {
            return value.clone();
        }
        let value = fresh.await;
        *last = Some((Instant::now(), value.clone()));
        value
    }
}
