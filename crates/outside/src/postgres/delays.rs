//! Telling a statement that needs more than the binding's timeout from one that was held up.
//!
//! The server's timeout also runs while a statement waits for locks, and while the server waits for a paused node to read.
//! Its lock timeout notices only one long wait. So the second half of a slow statement is watched from another connection.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use futures_util::future::join;
use tokio::time::{Instant, sleep};

use super::server::{Failure, Server};
use super::session::Session;

/// How often a statement is looked at in the time of one lock timeout.
const LOOKS: u32 = 8;

/// The connection that all slow statements on a server are watched from, while there are any.
#[derive(Default)]
pub struct Watcher(tokio::sync::Mutex<Weak<Session>>);

/// Awaits a statement. Also returns whether it has used up the binding's timeout, and was held up for a lock timeout or more.
pub async fn watch<T>(
    server: &Server,
    process: i32,
    statement: impl Future<Output = T>,
) -> (T, bool) {
    let (began, was_held_up) = (Instant::now(), AtomicBool::new(false));
    let (interval, mut awake_at) = (server.lock_timeout() / LOOKS, began);
    let pauses = async {
        while awake_at.elapsed() < server.lock_timeout() {
            awake_at = Instant::now();
            sleep(interval).await;
        }
        std::future::pending::<()>().await
    };
    let locks = async {
        sleep(server.statement_timeout / 2).await;
        was_held_up.store(Box::pin(see_waits_for_locks(server, process)).await.is_ok(), SeqCst);
    };
    let done = tokio::select! {
        biased;
        done = statement => done,
        _ = join(pauses, locks) => unreachable!("the watch for pauses has no end"),
    };
    let was_paused = awake_at.elapsed() >= server.lock_timeout();
    (done, began.elapsed() >= server.statement_timeout && (was_paused || was_held_up.into_inner()))
}

/// Ends once the process has been seen waiting for locks for about a lock timeout in all.
async fn see_waits_for_locks(server: &Server, process: i32) -> Result<(), Failure> {
    let (mut waits, mut kept) = (0, None);
    while waits < LOOKS {
        let next_look = sleep(server.lock_timeout() / LOOKS);
        let mut shared = server.watcher.0.lock().await;
        let session = kept.insert(match shared.upgrade() {
            Some(session) => session,
            None => Arc::new(Session::open(server).await?),
        });
        *shared = Arc::downgrade(session);
        waits += u32::from(session.waits_for_a_lock(process).await?);
        drop(shared);
        next_look.await;
    }
    Ok(())
}
