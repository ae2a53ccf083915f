//! Bounds the memory of the requests and answers that a node holds for its clients.
//!
//! Whatever is large is reserved before it is read or built, and all at once, so that no two requests
//! can each hold half of what they need. The operator has an allowance of its own, and an owner may use
//! only a share of the owners' allowance. Small things need no reservation, so they never wait.
//! While somebody waits, `connection.rs` closes the connections whose clients have stalled.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::caller::Caller;

pub const FREE_BYTES_MAX: usize = 64 << 10;
const TOTAL_BYTES: usize = 256 << 20;
const SHARE_BYTES: usize = 96 << 20;

pub struct Allowance {
    total_bytes: usize,
    share_bytes: usize,
    operator: Arc<Semaphore>,
    owners: Arc<Semaphore>,
    shares: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// Memory that is set aside until this is dropped.
#[derive(Default)]
pub struct Reservation(Vec<OwnedSemaphorePermit>);

struct Reserved {
    bytes: Vec<u8>,
    _reservation: Reservation,
}

impl Allowance {
    pub fn new() -> Allowance {
        Allowance::of(TOTAL_BYTES, SHARE_BYTES)
    }

    /// The operator and the owners each have this part of the host's memory, and one owner has half of that.
    pub fn part_of_host(fraction: u64) -> Allowance {
        let total_bytes = (crate::memory_limit::host_bytes() / fraction).min(u32::MAX.into());
        Allowance::of(total_bytes as usize, total_bytes as usize / 2)
    }

    fn of(total_bytes: usize, share_bytes: usize) -> Allowance {
        let [operator, owners] = [(); 2].map(|()| Arc::new(Semaphore::new(total_bytes)));
        Allowance { total_bytes, share_bytes, operator, owners, shares: Mutex::default() }
    }

    /// Waits for its turn. Something that is larger than the caller's whole share takes all of it.
    pub async fn reserve(&self, caller: &Caller, bytes: usize) -> Reservation {
        let most = if caller.owner().is_some() { self.share_bytes } else { self.total_bytes };
        let mut permits = Vec::new();
        if bytes > FREE_BYTES_MAX {
            for pool in self.pools(caller) {
                let permit = pool.acquire_many_owned(bytes.min(most) as u32).await;
                permits.push(permit.expect("a pool is never closed"));
            }
        }
        Reservation(permits)
    }

    /// Like [`Allowance::reserve`], but gives up after a while.
    pub async fn reserve_within(
        &self,
        patience: Duration,
        caller: &Caller,
        bytes: usize,
    ) -> Option<Reservation> {
        tokio::time::timeout(patience, self.reserve(caller, bytes)).await.ok()
    }

    /// Whether what this caller holds may keep somebody waiting. Whoever waits has taken what was left.
    pub fn is_used_up(&self, caller: &Caller) -> bool {
        self.pools(caller).iter().any(|pool| pool.available_permits() == 0)
    }

    /// An owner's share comes first, so that its queue does not stand before other owners.
    fn pools(&self, caller: &Caller) -> Vec<Arc<Semaphore>> {
        let Some(owner) = caller.owner() else { return vec![self.operator.clone()] };
        let new = || Arc::new(Semaphore::new(self.share_bytes));
        let share = self.shares.lock().entry(owner.name.to_string()).or_insert_with(new).clone();
        vec![share, self.owners.clone()]
    }
}

impl Reservation {
    pub fn add(&mut self, other: Reservation) {
        self.0.extend(other.0);
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        for permit in &mut self.0 {
            drop(permit.split(permit.num_permits().saturating_sub(bytes)));
        }
    }

    /// Takes this much off it, or all that is left.
    pub fn split(&mut self, bytes: usize) -> Reservation {
        let split = |it: &mut OwnedSemaphorePermit| it.split(bytes.min(it.num_permits()));
        Reservation(self.0.iter_mut().filter_map(split).collect())
    }

    /// Keeps the reservation for as long as the future.
    pub fn cover_future<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        future.inspect(move |_| drop(self))
    }

    /// Keeps the reservation until the bytes have been sent, or dropped.
    pub fn cover(mut self, bytes: Vec<u8>) -> Bytes {
        self.shrink_to(bytes.capacity());
        Bytes::from_owner(Reserved { bytes, _reservation: self })
    }
}

impl AsRef<[u8]> for Reserved {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_waits_for_those_that_hold_the_memory_and_each_answer_frees_its_part() {
        const MIB: usize = 1 << 20;
        let (allowance, caller) = (Allowance::of(4 * MIB, MIB), Caller::of_schedule(None));
        let fits = async |bytes| allowance.reserve_within(Duration::ZERO, &caller, bytes).await;
        let mut room = allowance.reserve(&caller, 4 * MIB).await;
        let silent = room.split(MIB).cover_future(std::future::pending::<()>());
        let answered = room.split(3 * MIB).cover_future(async {});
        assert!(fits(MIB).await.is_none());
        answered.await;
        assert!(fits(3 * MIB).await.is_some() && fits(4 * MIB).await.is_none());
        drop(silent);
        assert!(fits(4 * MIB).await.is_some());
    }
}
