//! Telling a statement that needs more than the binding's timeout from one that was held up.
//!
//! The server's timeout also runs while a statement waits for locks, and while the server waits for a paused node to read.
//! A lock timeout would notice only one long wait, and a function's `exception when others` would catch it. So a statement has
//! none, and is watched from another connection once it has run for as long as the driver's own may wait.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::join;
use tokio::time::{Instant, sleep};

use super::server::{Failure, Server};
use super::session::Session;

/// How often a statement is looked at in the time of one lock timeout.
const LOOKS: u32 = 8;

/// The connection that all slow statements on a server are watched from, while there are any.
#[derive(Default)]
pub struct Watcher(tokio::sync::Mutex<Weak<Session>>);

/// Awaits a statement. Also returns whether it has used up its timeout, and was held up for a lock timeout or more.
/// That is unknown if the server has had no connection to spare.
pub async fn watch<T>(
    server: &Server,
    process: i32,
    timeout: Duration,
    statement: impl Future<Output = T>,
) -> (T, Option<bool>) {
    let (began, waits, looks) = (Instant::now(), AtomicU32::new(0), AtomicU32::new(0));
    let (interval, mut awake_at) = (server.lock_timeout() / LOOKS, began);
    let pauses = async {
        while awake_at.elapsed() < server.lock_timeout() {
            awake_at = Instant::now();
            sleep(interval).await;
        }
        std::future::pending::<()>().await
    };
    let locks = async {
        sleep(server.lock_timeout()).await;
        while Box::pin(count_waits(server, process, &waits, &looks)).await.is_err() {
            looks.store(0, SeqCst);
            sleep(server.lock_timeout()).await;
        }
    };
    let done = tokio::select! {
        biased;
        done = statement => done,
        _ = join(pauses, locks) => unreachable!("the watch for pauses has no end"),
    };
    let was_paused = awake_at.elapsed() >= server.lock_timeout();
    let was_held_up = match began.elapsed() >= timeout {
        true if was_paused || waits.into_inner() >= LOOKS => Some(true),
        true if looks.into_inner() < LOOKS => None,
        _ => Some(false),
    };
    (done, was_held_up)
}

impl Session {
    /// Lengthens the timeout of the transaction's statements by its own lock timeout, so that this can end a wait. Returns the sum.
    /// `last_sum` is the previous one. A timeout that the transaction has set itself stays.
    pub async fn make_room_for_lock_timeout(
        &self,
        server: &Server,
        last_sum: Duration,
    ) -> Result<Duration, Failure> {
        let own = self.show_time("lock_timeout").await?;
        let sum = (server.statement_timeout + own).min(Duration::from_millis(i32::MAX as u64));
        let is_ours = |it: Duration| {
            [server.statement_timeout, last_sum]
                .iter()
                .any(|ours| ours.as_millis() == it.as_millis())
        };
        if (!own.is_zero() || sum != last_sum)
            && is_ours(self.show_time("statement_timeout").await?)
        {
            self.client
                .batch_execute(&format!("set local statement_timeout = {}", sum.as_millis()))
                .await?;
        }
        Ok(sum)
    }

    /// Unlike a query, this takes no snapshot.
    async fn show_time(&self, name: &str) -> Result<Duration, Failure> {
        let setting = self.last_value(&format!("show {name}")).await?.unwrap_or_default();
        let (number, unit) =
            setting.split_at(setting.find(char::is_alphabetic).unwrap_or(setting.len()));
        let millis = match unit {
            "s" => 1000,
            "min" => 60_000,
            "h" => 3_600_000,
            "d" => 86_400_000,
            _ => 1,
        };
        Ok(Duration::from_millis(number.parse::<u64>().unwrap_or(0).saturating_mul(millis)))
    }
}

/// Ends once the process has been seen waiting for locks for about a lock timeout in all.
async fn count_waits(
    server: &Server,
    process: i32,
    waits: &AtomicU32,
    looks: &AtomicU32,
) -> Result<(), Failure> {
    let mut kept = None;
    while waits.load(SeqCst) < LOOKS {
        let next_look = sleep(server.lock_timeout() / LOOKS);
        let mut shared = server.watcher.0.lock().await;
        let session = kept.insert(match shared.upgrade() {
            Some(session) => session,
            None => Arc::new(Session::open(server).await?),
        });
        *shared = Arc::downgrade(session);
        waits.fetch_add(session.waits_for_a_lock(process).await?.into(), SeqCst);
        looks.fetch_add(1, SeqCst);
        drop(shared);
        session.with_heartbeats(next_look).await;
    }
    Ok(())
}
