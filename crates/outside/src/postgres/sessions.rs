//! A node's sessions with one database, and who gets which.
//!
//! - **A session serves one owner,** because no reset takes back all that SQL can leave in it.
//! - **Whoever waits for a new session takes a freed one instead.** A pooler that is full keeps a new one waiting.
//! - **A pooler's session is soon given up,** since another node may be waiting for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::sleep;
use waypoint_place::Name;

use super::server::{Failure, Server};
use super::session::Session;
use crate::CONNECT_TIMEOUT;
use crate::pool::IDLE_TIME_MAX;

pub const FULL_SERVER_PAUSE: Duration = Duration::from_millis(100);
/// After this time, a session through a pooler begins no more transactions.
const POOLED_AGE_MAX: Duration = Duration::from_secs(2);
const POOLED_IDLE_TIME_MAX: Duration = Duration::from_millis(100);

pub struct Sessions {
    server: Arc<Server>,
    permits: Semaphore,
    stock: Arc<Mutex<Stock>>,
}

#[derive(Default)]
struct Stock {
    /// Oldest first, each with when it was last used.
    idle: Vec<(Owned, Instant)>,
    waiting: VecDeque<(Wish, oneshot::Sender<Result<Owned, Failure>>)>,
    /// How many are being opened. It is never less than the number that wait.
    opening: usize,
    /// The server has had no room for this, which only another owner's session can make.
    shut_out: Option<Wish>,
}

#[derive(Clone)]
struct Owned {
    session: Arc<Session>,
    /// `None` until an agent has used it.
    owner: Option<Name>,
    opened_at: Instant,
}

/// Which sessions will do. By default any does, as for the driver's own statements.
#[derive(Clone, Default)]
pub struct Wish {
    pub owner: Option<Name>,
    pub opened_after: Option<Instant>,
}

/// One use of a session.
pub struct Lease<'a> {
    owned: Owned,
    stock: &'a Mutex<Stock>,
    /// Without one, the session is closed afterwards.
    permit: Option<SemaphorePermit<'a>>,
}

impl Owned {
    fn meets(&self, wish: &Wish) -> bool {
        self.owner.as_ref().zip(wish.owner.as_ref()).is_none_or(|(own, wished)| own == wished)
            && Some(self.opened_at) >= wish.opened_after
    }

    fn is_usable(&self, idle_time: Duration) -> bool {
        let is_due = match self.session.is_pooled {
            true => idle_time >= POOLED_IDLE_TIME_MAX || self.opened_at.elapsed() >= POOLED_AGE_MAX,
            false => idle_time >= IDLE_TIME_MAX,
        };
        !is_due && !self.session.client.is_closed()
    }
}

impl Stock {
    /// The session that was used last, so that those beyond what the load needs grow old.
    fn take(&mut self, wish: &Wish) -> Option<Owned> {
        loop {
            let (owned, since) =
                self.idle.remove(self.idle.iter().rposition(|it| it.0.meets(wish))?);
            if owned.is_usable(since.elapsed()) {
                return Some(owned);
            }
        }
    }

    fn offer(&mut self, owned: Owned) {
        if self.shut_out.take_if(|wish| !owned.meets(wish)).is_some() {
            return;
        }
        while let Some(index) = self.waiting.iter().position(|(wish, _)| owned.meets(wish)) {
            if self.waiting.remove(index).is_some_and(|it| it.1.send(Ok(owned.clone())).is_ok()) {
                return;
            }
        }
        self.idle.push((owned, Instant::now()));
    }

    fn count_waiting(&mut self) -> usize {
        self.waiting.retain(|(_, sender)| !sender.is_closed());
        self.waiting.len()
    }

    fn close_idle(&mut self) {
        self.idle.retain(|(it, since)| it.is_usable(since.elapsed()));
    }

    fn close_oldest(&mut self, count: usize) {
        self.idle.drain(..count.min(self.idle.len()));
    }
}

impl Sessions {
    pub fn new(server: Arc<Server>, connections_max: usize) -> Sessions {
        Sessions { server, permits: Semaphore::new(connections_max), stock: Arc::default() }
    }

    /// Waits for the right to use one session.
    pub async fn permit(&self) -> SemaphorePermit<'_> {
        self.permits.acquire().await.expect("the semaphore is never closed")
    }

    pub async fn lease<'a>(
        &'a self,
        wish: Wish,
        permit: Option<SemaphorePermit<'a>>,
    ) -> Result<Lease<'a>, String> {
        let found = self.find(wish.clone()).await;
        let mut owned = found.map_err(|failure| format!("cannot connect: {failure}"))?;
        owned.owner = owned.owner.or(wish.owner);
        Ok(Lease { owned, stock: &self.stock, permit })
    }

    async fn find(&self, wish: Wish) -> Result<Owned, Failure> {
        let receiver = {
            let mut stock = self.stock.lock();
            if let Some(owned) = stock.take(&wish) {
                return Ok(owned);
            }
            let (sender, receiver) = oneshot::channel();
            stock.waiting.push_back((wish, sender));
            if stock.count_waiting() > stock.opening {
                let excess = stock.idle.len().saturating_sub(self.permits.available_permits());
                stock.close_oldest(excess);
                stock.opening += 1;
                tokio::spawn(open(self.server.clone(), self.stock.clone()));
            }
            receiver
        };
        receiver.await.expect("whoever waits is answered")
    }

    /// Closes those that have long been idle, and returns whether any is left or may come.
    pub fn close_idle(&self) -> bool {
        let mut stock = self.stock.lock();
        stock.close_idle();
        !stock.idle.is_empty() || stock.opening > 0
    }
}

/// Opens a session for whoever waits by then. If the server takes no more connections, this waits a while for it.
async fn open(server: Arc<Server>, stock: Arc<Mutex<Stock>>) {
    let began = Instant::now();
    let pooled = loop {
        let opened = Session::open(&server).await;
        {
            let mut stock = stock.lock();
            let is_needed = stock.count_waiting() >= stock.opening;
            match opened {
                Ok(session) => {
                    let (session, opened_at) = (Arc::new(session), Instant::now());
                    let pooled = session.is_pooled.then(|| Arc::downgrade(&session));
                    (stock.opening, stock.shut_out) = (stock.opening - 1, None);
                    stock.offer(Owned { session, owner: None, opened_at });
                    break pooled;
                }
                Err(Failure::Conflict(_)) if is_needed && began.elapsed() < CONNECT_TIMEOUT => {
                    stock.close_oldest(1);
                    stock.shut_out = stock.waiting.front().map(|(wish, _)| wish.clone());
                }
                Err(failure) => {
                    stock.opening -= 1;
                    if let Some((_, sender)) = stock.waiting.pop_front_if(|_| is_needed) {
                        _ = sender.send(Err(failure));
                    }
                    return;
                }
            }
        }
        sleep(FULL_SERVER_PAUSE).await;
    };
    while pooled.as_ref().is_some_and(|it| it.strong_count() > 0) {
        sleep(POOLED_IDLE_TIME_MAX).await;
        stock.lock().close_idle();
    }
}

impl std::ops::Deref for Lease<'_> {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.owned.session
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        if self.permit.is_some() && self.is_clean() && self.owned.is_usable(Duration::ZERO) {
            self.stock.lock().offer(self.owned.clone());
        }
    }
}
