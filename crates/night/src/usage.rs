//! What the nodes used during the night, as they tell it themselves, wherever they run.
//!
//! A node's counters start again with its process, so they are sampled often and the increases are
//! summed. Only what a node used between its last sample and its death is missed, and a sample is
//! taken just before each crash that the night itself causes.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::sync::Mutex;
use waypoint_client::Client;
use waypoint_client::api::Usage;

use crate::Error;

const SAMPLE_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// A large cluster is sampled less often, but before the client closes an idle connection.
const SAMPLE_INTERVAL_PER_NODE: Duration = Duration::from_millis(8);
const SAMPLE_INTERVAL_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Meter {
    client: Client,
    /// By node. Held while a sample is taken: an old one after a newer would look like a restart.
    accounts: Mutex<Vec<Account>>,
    interval: Duration,
    started: Instant,
    own_cpu_at_start: Duration,
    footprints: parking_lot::Mutex<Footprints>,
}

pub(crate) struct Used {
    pub by_node: Vec<NodeUse>,
    /// Of the night's own process.
    pub own_cpu: Duration,
}

/// One node's share of the night. Its `memory_bytes` and `disk_in_use_bytes` are those at the end.
#[derive(Serialize)]
pub(crate) struct NodeUse {
    pub name: String,
    pub restarts: u64,
    #[serde(flatten)]
    pub usage: Usage,
}

/// Summed over the nodes. One that is down counts as it was last seen.
#[derive(Clone, Copy, Default, Serialize)]
pub(crate) struct Footprint {
    pub memory_bytes: u64,
    pub disk_in_use_bytes: u64,
    /// How many did not answer.
    pub silent_nodes: usize,
}

#[derive(Default, Serialize)]
pub(crate) struct Footprints {
    /// With the inventories loaded.
    pub footprint_before: Footprint,
    /// Once the batch has been forgotten, and the nodes have had time to settle.
    pub footprint_settled: Option<Footprint>,
    pub forgotten_at_seconds: Option<f64>,
    pub memory_bytes_by_second: Vec<u64>,
    pub disk_in_use_bytes_by_second: Vec<u64>,
}

#[derive(Default)]
struct Account {
    last_sample: Usage,
    is_silent: bool,
    restarts: u64,
    total: Usage,
}

impl Meter {
    pub async fn start(client: Client) -> Result<Meter, Error> {
        let open = |sample: Option<Usage>| Account {
            last_sample: sample.unwrap_or_default(),
            is_silent: sample.is_none(),
            ..Account::default()
        };
        let accounts: Vec<Account> = client.usage().await?.into_iter().map(open).collect();
        let interval = SAMPLE_INTERVAL_PER_NODE * accounts.len() as u32;
        let footprints = Footprints { footprint_before: sum(&accounts), ..Footprints::default() };
        Ok(Meter {
            client,
            accounts: Mutex::new(accounts),
            interval: interval.clamp(SAMPLE_INTERVAL_MIN, SAMPLE_INTERVAL_MAX),
            started: Instant::now(),
            own_cpu_at_start: own_cpu(),
            footprints: footprints.into(),
        })
    }

    pub async fn keep_sampling(&self) {
        loop {
            tokio::time::sleep(self.interval).await;
            self.sample().await;
        }
    }

    /// A node that does not answer is made up for by its next sample.
    pub async fn sample(&self) -> Footprint {
        let mut accounts = self.accounts.lock().await;
        let samples = self.client.usage().await.unwrap_or_default();
        let count = samples.len().max(accounts.len());
        accounts.resize_with(count, Account::default);
        for (account, sample) in accounts.iter_mut().zip(samples) {
            account.is_silent = sample.is_none();
            sample.into_iter().for_each(|sample| account.add(sample));
        }
        // A sample stands for all the seconds since the one before.
        let (footprint, seconds) = (sum(&accounts), self.started.elapsed().as_secs() as usize);
        let mut footprints = self.footprints.lock();
        footprints.memory_bytes_by_second.resize(seconds, footprint.memory_bytes);
        footprints.disk_in_use_bytes_by_second.resize(seconds, footprint.disk_in_use_bytes);
        footprint
    }

    /// Since the start.
    pub async fn used(&self) -> Used {
        let own_cpu = own_cpu() - self.own_cpu_at_start;
        self.sample().await;
        let describe = |(account, name): (&Account, String)| NodeUse {
            name,
            restarts: account.restarts,
            usage: account.total,
        };
        let accounts = self.accounts.lock().await;
        let by_node = accounts.iter().zip(self.client.node_names()).map(describe).collect();
        Used { by_node, own_cpu }
    }

    /// For when the last batch has just been forgotten.
    pub async fn watch_settling(&self, time: Duration) {
        self.sample().await;
        self.footprints.lock().forgotten_at_seconds = Some(self.started.elapsed().as_secs_f64());
        let _ = tokio::time::timeout(time, self.keep_sampling()).await;
        let settled = self.sample().await;
        self.footprints.lock().footprint_settled = Some(settled);
    }

    pub fn into_footprints(self) -> Footprints {
        std::mem::take(&mut self.footprints.lock())
    }
}

fn sum(accounts: &[Account]) -> Footprint {
    let samples = || accounts.iter().map(|account| account.last_sample);
    Footprint {
        memory_bytes: samples().map(|sample| sample.memory_bytes).sum(),
        disk_in_use_bytes: samples().map(|sample| sample.disk_in_use_bytes).sum(),
        silent_nodes: accounts.iter().filter(|account| account.is_silent).count(),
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
        self.restarts += u64::from(has_restarted);
        self.total.cpu_seconds += sample.cpu_seconds - before.cpu_seconds;
        self.total.disk_bytes += sample.disk_bytes - before.disk_bytes;
        self.total.syncs += sample.syncs - before.syncs;
        self.total.wire_bytes += sample.wire_bytes - before.wire_bytes;
        self.total.packets += sample.packets - before.packets;
        self.total.hops += sample.hops.saturating_sub(before.hops);
        self.total.code_fetches += sample.code_fetches.saturating_sub(before.code_fetches);
        self.total.peak_memory_bytes = self.total.peak_memory_bytes.max(sample.peak_memory_bytes);
        self.total.cores = sample.cores;
        self.total.memory_bytes = sample.memory_bytes;
        self.total.disk_in_use_bytes = sample.disk_in_use_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn use_is_summed_over_restarts_without_what_came_before_the_night() {
        let sample = |syncs| Usage { syncs, peak_memory_bytes: syncs, ..Usage::default() };
        let mut account = Account { last_sample: sample(100), ..Account::default() };
        [130, 150, 7, 20].into_iter().for_each(|syncs| account.add(sample(syncs)));
        assert_eq!((account.total.syncs, account.total.peak_memory_bytes), (50 + 20, 150));
        assert_eq!(account.restarts, 1);
    }
}
