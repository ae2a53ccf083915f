//! A request's way to its service, from the claim of the leader's consent until the service has all its bytes.
//!
//! **Nothing more of a request arrives once its attempt has ended with no answer.** Its bytes may wait in the kernel for as long
//! as the network is down, so its connection is reset.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use waypoint_place::Consent;

use super::socket::Socket;

/// The kernel does not say when bytes are acknowledged.
const LOOK_INTERVAL: Duration = Duration::from_millis(15);
/// A request that has in fact arrived is not cut off, although its acknowledgement may be delayed by this much.
const ACKNOWLEDGEMENT_TIME: Duration = Duration::from_millis(300);

pub struct Transit<'a> {
    socket: Socket,
    body_bytes: usize,
    consent: &'a Consent,
    is_over: bool,
    resets_when_closed: bool,
}

impl<'a> Transit<'a> {
    /// It never ends if the consent has been withdrawn.
    pub async fn begin(socket: Socket, body_bytes: usize, consent: &'a Consent) -> Transit<'a> {
        if !consent.claim_for_transit() {
            std::future::pending().await
        }
        socket.begin_request();
        Transit { socket, body_bytes, consent, is_over: false, resets_when_closed: false }
    }

    /// Ends only if the leader cuts the request off before it has arrived.
    pub async fn cutting_off(&mut self) {
        let mut wanted_at = Instant::now();
        loop {
            sleep(LOOK_INTERVAL).await;
            if self.socket.has_delivered(self.body_bytes) {
                self.end();
                std::future::pending().await
            } else if !self.consent.is_cut_off() {
                wanted_at = Instant::now();
            } else if wanted_at.elapsed() >= ACKNOWLEDGEMENT_TIME {
                return;
            }
            if !std::mem::replace(&mut self.resets_when_closed, true) {
                self.socket.set_resets_when_closed(true);
            }
        }
    }

    /// The service has the request, or has answered it.
    pub fn end(&mut self) {
        if std::mem::take(&mut self.resets_when_closed) {
            self.socket.set_resets_when_closed(false);
        }
        self.is_over = true;
        self.consent.end_transit();
    }
}

impl Drop for Transit<'_> {
    fn drop(&mut self) {
        if !self.is_over && !self.socket.has_delivered(self.body_bytes) {
            self.socket.reset();
        }
        self.end();
    }
}
