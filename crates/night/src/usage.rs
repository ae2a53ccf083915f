//! What the nodes used during the night.
//!
//! A node's counters start again with its process, so they are sampled often and the increases are
//! summed. Only what a node used between its last sample and its death is missed, and a sample is
//! taken just before each crash that the night itself causes.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::sync::Mutex;
use waypoint_client::Client;
use waypoint_client::api::Usage;

use crate::{Error, disk, lock};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Meter {
    client: Client,
    /// By node. Held while a sample is taken: an old one after a newer would look like a restart.
    accounts: Mutex<Vec<Account>>,
    /// The cluster's, under which the nodes on this machine keep their data.
    directory: PathBuf,
    started: Instant,
    own_cpu_at_start: Duration,
    footprints: std::sync::Mutex<Footprints>,
}

pub(crate) struct Used {
    pub by_node: Vec<Usage>,
    pub footprints: Footprints,
    /// Of the night's own process.
    pub own_cpu: Duration,
}

/// Summed over the nodes, at the end of each second. One that is down counts as it was last seen.
#[derive(Default, Serialize)]
pub(crate) struct Footprints {
    memory_bytes_by_second: Vec<u64>,
    disk_in_use_bytes_by_second: Vec<u64>,
}

#[derive(Default)]
struct Account {
    last_sample: Usage,
    total: Usage,
}

impl Meter {
    pub async fn start(client: Client, directory: PathBuf) -> Result<Meter, Error> {
        let open = |sample: Option<Usage>| Account {
            last_sample: sample.unwrap_or_default(),
            total: Usage::default(),
        };
        let accounts = client.usage().await?.into_iter().map(open).collect();
        Ok(Meter {
            client,
            accounts: Mutex::new(accounts),
            directory,
            started: Instant::now(),
            own_cpu_at_start: own_cpu(),
            footprints: Default::default(),
        })
    }

    pub async fn keep_sampling(&self) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.sample().await;
            self.note_footprint().await;
        }
    }

    async fn note_footprint(&self) {
        let accounts = self.accounts.lock().await;
        let memory_bytes = accounts.iter().map(|account| account.last_sample.memory_bytes).sum();
        let disk_bytes = disk::bytes_in_use(&self.directory);
        // A sample that was slow stands for all the seconds since the one before.
        let seconds = self.started.elapsed().as_secs() as usize;
        let mut footprints = lock(&self.footprints);
        footprints.memory_bytes_by_second.resize(seconds, memory_bytes);
        footprints.disk_in_use_bytes_by_second.resize(seconds, disk_bytes);
    }

    /// A node that does not answer is made up for by its next sample.
    pub async fn sample(&self) {
        let mut accounts = self.accounts.lock().await;
        let samples = self.client.usage().await.unwrap_or_default();
        for (account, sample) in accounts.iter_mut().zip(samples) {
            sample.into_iter().for_each(|sample| account.add(sample));
        }
    }

    pub async fn finish(self) -> Used {
        let own_cpu = own_cpu() - self.own_cpu_at_start;
        self.sample().await;
        let footprints = std::mem::take(&mut *lock(&self.footprints));
        let by_node = self.accounts.into_inner().into_iter().map(|account| account.total).collect();
        Used { by_node, footprints, own_cpu }
    }
}

fn own_cpu() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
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
