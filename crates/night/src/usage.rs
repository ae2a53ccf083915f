//! What the nodes used during the night.
//!
//! A node's counters start again with its process, so they are sampled often and the increases are
//! summed. Only what a node used between its last sample and its death is missed, and a sample is
//! taken just before each crash that the night itself causes.

use std::time::Duration;

use tokio::sync::Mutex;
use waypoint_client::Client;
use waypoint_client::api::Usage;

use crate::Error;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Meter {
    client: Client,
    /// By node. Held while a sample is taken: an old one after a newer would look like a restart.
    accounts: Mutex<Vec<Account>>,
}

#[derive(Default)]
struct Account {
    last_sample: Usage,
    total: Usage,
}

impl Meter {
    pub async fn start(client: Client) -> Result<Meter, Error> {
        let open = |sample: Option<Usage>| Account {
            last_sample: sample.unwrap_or_default(),
            total: Usage::default(),
        };
        let accounts = client.usage().await?.into_iter().map(open).collect();
        Ok(Meter { client, accounts: Mutex::new(accounts) })
    }

    pub async fn keep_sampling(&self) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.sample().await;
        }
    }

    /// A node that does not answer is made up for by its next sample.
    pub async fn sample(&self) {
        let mut accounts = self.accounts.lock().await;
        let samples = self.client.usage().await.unwrap_or_default();
        for (account, sample) in accounts.iter_mut().zip(samples) {
            sample.into_iter().for_each(|sample| account.add(sample));
        }
    }

    /// By node.
    pub fn finish(self) -> Vec<Usage> {
        self.accounts.into_inner().into_iter().map(|account| account.total).collect()
    }
}

impl Account {
    fn add(&mut self, sample: Usage) {
        let last = std::mem::replace(&mut self.last_sample, sample);
        let has_restarted = sample.cpu_seconds < last.cpu_seconds
            || sample.disk_bytes < last.disk_bytes
            || sample.syncs < last.syncs
            || sample.wire_bytes < last.wire_bytes
            || sample.packets < last.packets;
        let before = if has_restarted { Usage::default() } else { last };
        self.total.cpu_seconds += sample.cpu_seconds - before.cpu_seconds;
        self.total.disk_bytes += sample.disk_bytes - before.disk_bytes;
        self.total.syncs += sample.syncs - before.syncs;
        self.total.wire_bytes += sample.wire_bytes - before.wire_bytes;
        self.total.packets += sample.packets - before.packets;
        self.total.peak_memory_bytes = self.total.peak_memory_bytes.max(sample.peak_memory_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn use_is_summed_over_restarts_without_what_came_before_the_night() {
        let sample = |syncs| Usage { syncs, peak_memory_bytes: syncs, ..Usage::default() };
        let mut account = Account { last_sample: sample(100), total: Usage::default() };
        [130, 150, 7, 20].into_iter().for_each(|syncs| account.add(sample(syncs)));
        assert_eq!((account.total.syncs, account.total.peak_memory_bytes), (50 + 20, 150));
    }
}
