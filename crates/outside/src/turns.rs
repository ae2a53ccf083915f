//! The *turns* that a node's large transaction blocks take, because it has the memory for only a few.
//!
//! A turn is a *right* and the *memory*. Each database has one right, and all compete for a few further ones. A block that has waited
//! a while for its database gives the memory to any block that wants it, so a slow database holds up no other. It keeps its right.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

/// For so long a block keeps the memory while it waits for one statement.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Turns {
    all: Arc<Semaphore>,
    further: Arc<Semaphore>,
    /// Each block that waits for the memory holds a receiver.
    wishes: watch::Sender<()>,
}

/// One database's right to a turn that is not one of the further ones.
#[derive(Clone)]
pub struct FirstTurn(Arc<Semaphore>);

pub struct Turn {
    _right: OwnedSemaphorePermit,
    pub memory: Option<OwnedSemaphorePermit>,
}

impl Default for FirstTurn {
    fn default() -> FirstTurn {
        FirstTurn(Semaphore::new(1).into())
    }
}

impl Turns {
    pub fn new(count: usize) -> Turns {
        let further = count.saturating_sub(1) * 2 / 3;
        let [all, further] = [count, further].map(|it| Semaphore::new(it).into());
        Turns { all, further, wishes: watch::Sender::new(()) }
    }

    pub async fn take(&self, first: &FirstTurn) -> Turn {
        let right = tokio::select! {
            biased;
            right = first.0.clone().acquire_owned() => right,
            right = self.further.clone().acquire_owned() => right,
        };
        let right = right.expect("the semaphores are never closed");
        Turn { _right: right, memory: Some(self.take_memory().await) }
    }

    pub async fn take_memory(&self) -> OwnedSemaphorePermit {
        let _wish = self.wishes.subscribe();
        self.all.clone().acquire_owned().await.expect("the semaphores are never closed")
    }

    /// Ends once a block that waits for its database is to give up the memory.
    pub async fn demand(&self) {
        loop {
            tokio::time::sleep(PATIENCE).await;
            if self.wishes.receiver_count() > 0 {
                return;
            }
        }
    }
}
