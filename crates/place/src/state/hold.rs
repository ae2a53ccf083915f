//! How a retry applies at a home. See `agent/hold.rs`.

use super::{Event, State};
use crate::agent::hold::Release;
use crate::agent::resident::Wakeup;
use crate::command::hold::{Retries, RetryChange};
use crate::common::version::VERSION_14;

impl State {
    pub(super) fn retry(
        &mut self,
        change: RetryChange,
        wakeup: fn(Box<Release>) -> Wakeup,
        events: &mut Vec<Event>,
    ) {
        let (home, program) = (change.home, change.retries.program());
        let Retries { selection, launches } = change.retries;
        // The end of a request must be remembered even where the batch has no launch yet.
        if let Some(home) = self.homes.get_mut(&home).filter(|_| self.version >= VERSION_14) {
            home.batch_mut(&selection.batch);
        }
        let batch = self.homes.get_mut(&home).and_then(|it| it.batches.get_mut(&selection.batch));
        let Some(batch) = batch else { return };
        batch.programs.extend(program);
        if let Some(request) = selection.request {
            batch.held.count_retried(request, launches.len() as u64, self.version);
        }
        let version = self.version;
        for retry in launches {
            self.with_launch(home, &selection.key(&retry.id), events, |launch, effects| {
                launch.retry(&selection, retry, wakeup, version, effects)
            });
        }
    }
}
