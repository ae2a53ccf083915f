//! How a leader takes back an attempt that it has given to its host.
//!
//! The host *claims* the leader's consent just before the one act that it cannot undo: sending a request, or a commit. The
//! leader may *withdraw* it at any time. Whichever comes first wins, and both know at once which it was.

use std::task::{Poll, Waker};

use parking_lot::Mutex;

#[derive(Debug, Default)]
pub struct Consent(Mutex<Standing>);

#[derive(Debug, Default)]
struct Standing {
    is_claimed: bool,
    is_unwanted: bool,
    waiter: Option<Waker>,
}

impl Standing {
    fn is_withdrawn(&self) -> bool {
        self.is_unwanted && !self.is_claimed
    }
}

impl Consent {
    /// Whether the request or the commit may be sent.
    #[must_use]
    pub fn claim(&self) -> bool {
        !self.update(|it| it.is_claimed |= !it.is_unwanted)
    }

    /// Claims it, or never ends. It is for a host that also waits for [`Consent::withdrawal`].
    pub async fn obtain(&self) {
        if !self.claim() {
            std::future::pending().await
        }
    }

    /// Undoes a claim whose act has certainly had no effect.
    pub fn give_back(&self) {
        self.update(|it| it.is_claimed = false);
    }

    /// Returns whether the attempt will have no effect. If it has been claimed, it cannot be claimed a second time.
    pub(crate) fn withdraw(&self) -> bool {
        self.update(|it| it.is_unwanted = true)
    }

    pub(crate) fn is_claimed(&self) -> bool {
        self.0.lock().is_claimed
    }

    /// Whether the leader has tried to withdraw it, in time or not.
    pub fn is_unwanted(&self) -> bool {
        self.0.lock().is_unwanted
    }

    pub fn is_withdrawn(&self) -> bool {
        self.0.lock().is_withdrawn()
    }

    /// Ends once the host should drop the attempt. Only one task may wait for that.
    pub async fn withdrawal(&self) {
        std::future::poll_fn(|context| {
            let mut standing = self.0.lock();
            standing.waiter = Some(context.waker().clone());
            if standing.is_withdrawn() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// Returns whether it is now withdrawn.
    fn update(&self, change: impl FnOnce(&mut Standing)) -> bool {
        let mut standing = self.0.lock();
        change(&mut standing);
        let is_withdrawn = standing.is_withdrawn();
        let waiter = standing.waiter.take_if(|_| is_withdrawn);
        drop(standing);
        waiter.into_iter().for_each(Waker::wake);
        is_withdrawn
    }
}
