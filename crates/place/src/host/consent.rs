//! How a leader takes back an attempt that it has given to its host.
//!
//! The host *claims* the leader's consent just before the one act that it cannot undo: sending a request, or a commit. The
//! leader may *withdraw* it at any time. Whichever comes first wins, and both know at once which it was.
//!
//! A request is *in transit* from its claim until the service has acknowledged all its bytes. That may take long, and the leader
//! may *cut it off* meanwhile. The host then resets its connection.

use std::task::{Poll, Waker};

use parking_lot::Mutex;

#[derive(Debug, Default)]
pub struct Consent(Mutex<Standing>);

#[derive(Debug, Default)]
struct Standing {
    is_claimed: bool,
    is_unwanted: bool,
    is_in_transit: bool,
    is_cut_off: bool,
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

    /// The same for a request, which is then in transit until [`Consent::end_transit`].
    #[must_use]
    pub fn claim_for_transit(&self) -> bool {
        !self.update(|it| {
            it.is_claimed |= !it.is_unwanted;
            it.is_in_transit = it.is_claimed;
        })
    }

    /// No more of the request will reach the service.
    pub fn end_transit(&self) {
        self.0.lock().is_in_transit = false;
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

    /// Withdraws it even from a request that is in transit. Returns whether nothing more will reach the service.
    pub(crate) fn cut_off(&self) -> bool {
        self.update(|it| (it.is_unwanted, it.is_cut_off) = (true, true));
        !self.is_in_transit()
    }

    pub fn is_cut_off(&self) -> bool {
        self.0.lock().is_cut_off
    }

    pub(crate) fn is_in_transit(&self) -> bool {
        self.0.lock().is_in_transit
    }

    pub(crate) fn has_arrived(&self) -> bool {
        let standing = self.0.lock();
        standing.is_claimed && !standing.is_in_transit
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
