//! Telling a statement that crashes the database from one that only runs while it crashes.
//!
//! When one of its processes dies, the server warns the clients of all others, and recovers under the same postmaster. So a
//! transaction is to blame if it loses its connection without a warning, in one such run of the server after another.
//!
//! Sessions that the server ends in the middle of a commit are counted here too. Each ends its attempt, which so cannot count them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_postgres::error::DbError;

pub const CRASHES_MAX: u32 = 12;
/// Longer than most recoveries.
const LIFETIME: Duration = Duration::from_secs(600);

/// When the postmaster started, unless a crash ends that too. Then when it last started or recovered, which resets the statistics.
pub const SERVER_RUN: &str = "select waypoint.* from pg_catalog.byteacat(pg_catalog.timestamptz_send( \
        case when pg_catalog.current_setting('restart_after_crash')::boolean then pg_catalog.pg_postmaster_start_time() else 'epoch' end), \
    pg_catalog.timestamptz_send(greatest(pg_catalog.pg_postmaster_start_time(), pg_catalog.pg_stat_get_bgwriter_stat_reset_time()))) as waypoint";
const TIMESTAMP_BYTES: usize = 8;

/// By a call's key, the connections that it has lost in a row.
#[derive(Default)]
pub struct Crashes(Mutex<HashMap<u128, Losses>>);

struct Losses {
    count: u32,
    /// The error with which the server has ended each commit. Without one, they were lost with no warning.
    error: Option<Box<DbError>>,
    server_run: Vec<u8>,
    latest: Instant,
}

impl Crashes {
    pub fn note_loss(&self, key: u128, server_run: &[u8]) {
        let count = self.count_before(key, server_run) + 1;
        self.keep(key, count, None, server_run);
    }

    pub fn note_ended_commit(&self, key: u128, server_run: &[u8], error: Box<DbError>) {
        let count = self.ended_commits(key, server_run).map_or(0, |(count, _)| count) + 1;
        self.keep(key, count, Some(error), server_run);
    }

    fn keep(&self, key: u128, count: u32, error: Option<Box<DbError>>, server_run: &[u8]) {
        let (server_run, latest) = (server_run.to_vec(), Instant::now());
        self.0.lock().insert(key, Losses { count, error, server_run, latest });
    }

    /// How many of the call's commits this run of the server has ended, and with which error.
    pub fn ended_commits(&self, key: u128, server_run: &[u8]) -> Option<(u32, Box<DbError>)> {
        let all = self.0.lock();
        let losses = all.get(&key).filter(|it| it.server_run == server_run)?;
        Some((losses.count, losses.error.clone()?))
    }

    /// How many crashes in a row the call has caused before this run of the server.
    pub fn count_before(&self, key: u128, server_run: &[u8]) -> u32 {
        let has_recovered = |earlier: &[u8]| {
            earlier != server_run
                && earlier.get(..TIMESTAMP_BYTES) == server_run.get(..TIMESTAMP_BYTES)
        };
        let are_crashes = |it: &&Losses| it.error.is_none() && has_recovered(&it.server_run);
        self.0.lock().get(&key).filter(are_crashes).map_or(0, |it| it.count)
    }

    /// Returns whether any is left.
    pub fn forget_old(&self) -> bool {
        let mut all = self.0.lock();
        all.retain(|_, it| it.latest.elapsed() < LIFETIME);
        !all.is_empty()
    }
}
