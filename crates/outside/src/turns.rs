//! The *turns* that a node's large transaction blocks take, because it has the memory for only a few.
//!
//! A block keeps its turn while it waits for its database, so a slow database could come to have them all. Therefore each
//! database may have one turn, and all compete for further ones, which are too few to use up the rest.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone)]
pub struct Turns {
    all: Arc<Semaphore>,
    further: Arc<Semaphore>,
}

/// One database's right to a turn that is not one of the further ones.
#[derive(Clone)]
pub struct FirstTurn(Arc<Semaphore>);

pub struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Default for FirstTurn {
    fn default() -> FirstTurn {
        FirstTurn(Semaphore::new(1).into())
    }
}

impl Turns {
    pub fn new(count: usize) -> Turns {
        let further = count.saturating_sub(1) * 2 / 3;
        Turns { all: Semaphore::new(count).into(), further: Semaphore::new(further).into() }
    }

    pub async fn take(&self, first: &FirstTurn) -> Turn {
        let right = tokio::select! {
            biased;
            right = first.0.clone().acquire_owned() => right,
            right = self.further.clone().acquire_owned() => right,
        };
        let permits = [self.all.clone().acquire_owned().await, right];
        Turn { _permits: permits.map(|it| it.expect("the semaphores are never closed")) }
    }
}
