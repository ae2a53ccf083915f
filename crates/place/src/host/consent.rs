//! How a leader takes back an attempt that it has given to its host.
//!
//! The host *claims* the leader's consent just before the one act that it cannot undo: sending a request, or a commit. The
//! leader may *withdraw* it at any time. Whichever comes first wins, and both know at once which it was.
//!
//! Some attempts may be claimed only once a record *marks* their call, so that a later leader knows of them. The host asks for
//! that when it is ready to act, and the leader allows the claim when the record has committed.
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
    lacks_mark: bool,
    is_ready: bool,
    has_reused_connection: bool,
    waiters: Vec<Waker>,
}

impl Standing {
    fn is_withdrawn(&self) -> bool {
        self.is_unwanted && !self.is_claimed
    }

    fn claim(&mut self) -> bool {
        self.is_claimed |= !self.is_unwanted && !self.lacks_mark;
        self.is_claimed
    }
}

impl Consent {
    pub(crate) fn new(lacks_mark: bool) -> Consent {
        Consent(Mutex::new(Standing { lacks_mark, ..Standing::default() }))
    }

    pub fn lacks_mark(&self) -> bool {
        self.0.lock().lacks_mark
    }

    /// It comes before a claim, and ends once the call has any mark that it needs, or the attempt is withdrawn.
    pub async fn await_mark(&self) {
        self.update(|it| it.is_ready = true);
        self.until(|it| !it.lacks_mark || it.is_unwanted).await
    }

    /// Ends once the host is to report [`AttemptResult::Ready`](crate::outside::AttemptResult::Ready).
    pub async fn wish_for_mark(&self) {
        self.until(|it| it.is_ready && it.lacks_mark).await
    }

    pub(crate) fn note_mark(&self) {
        self.update(|it| it.lacks_mark = false);
    }

    /// The service keeps its connections open, so an answer will leave one for the next request.
    pub fn note_reused_connection(&self) {
        self.0.lock().has_reused_connection = true;
    }

    pub(crate) fn has_reused_connection(&self) -> bool {
        self.0.lock().has_reused_connection
    }

    /// Whether the request or the commit may be sent.
    #[must_use]
    pub fn claim(&self) -> bool {
        self.0.lock().claim()
    }

    /// The same for a request, which is then in transit until [`Consent::end_transit`].
    #[must_use]
    pub fn claim_for_transit(&self) -> bool {
        let mut standing = self.0.lock();
        standing.is_in_transit = standing.claim();
        standing.is_in_transit
    }

    /// No more of the request will reach the service.
    pub fn end_transit(&self) {
        self.0.lock().is_in_transit = false;
    }

    /// Claims it, or never ends. It is for a host that also waits for [`Consent::withdrawal`].
    pub async fn obtain(&self) {
        self.await_mark().await;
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

    /// Ends once the host should drop the attempt.
    pub async fn withdrawal(&self) {
        self.until(Standing::is_withdrawn).await
    }

    async fn until(&self, holds: impl Fn(&Standing) -> bool) {
        std::future::poll_fn(|context| {
            let mut standing = self.0.lock();
            if holds(&standing) {
                return Poll::Ready(());
            }
            if !standing.waiters.iter().any(|it| it.will_wake(context.waker())) {
                standing.waiters.push(context.waker().clone());
            }
            Poll::Pending
        })
        .await
    }

    /// Returns whether it is now withdrawn.
    fn update(&self, change: impl FnOnce(&mut Standing)) -> bool {
        let mut standing = self.0.lock();
        change(&mut standing);
        let (is_withdrawn, waiters) =
            (standing.is_withdrawn(), std::mem::take(&mut standing.waiters));
        drop(standing);
        waiters.into_iter().for_each(Waker::wake);
        is_withdrawn
    }
}
