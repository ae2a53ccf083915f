//! The addresses of one peer.
//!
//! A dial uses the addresses that the peer's name last had, and looks the name up again in the background. So a name
//! server that is slow or down delays only the first dial, and a peer can still come back at another address.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::net::lookup_host;
use tokio::sync::watch;

#[derive(Default)]
pub(super) struct Addresses(Arc<watch::Sender<Known>>);

#[derive(Default)]
struct Known {
    addresses: Vec<SocketAddr>,
    is_looking_up: bool,
    has_failed: bool,
}

impl Addresses {
    /// `name` is `host:port`. The result is empty if no look-up has succeeded yet.
    pub async fn of(&self, name: &str) -> Vec<SocketAddr> {
        // A node that has called before the map listed it has no name yet.
        if name.is_empty() {
            return Vec::new();
        }
        let host = name.to_owned();
        self.refreshed_by(name, async { Ok(lookup_host(host).await?.collect()) }).await
    }

    async fn refreshed_by(
        &self,
        name: &str,
        look_up: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> Vec<SocketAddr> {
        if self.0.send_if_modified(|known| !std::mem::replace(&mut known.is_looking_up, true)) {
            let (shared, name) = (self.0.clone(), name.to_owned());
            tokio::spawn(async move {
                let found = look_up.await;
                shared.send_modify(|known| known.handle_answer(&name, found));
            });
        }
        let mut changes = self.0.subscribe();
        let known = changes.wait_for(|it| !it.addresses.is_empty() || !it.is_looking_up).await;
        known.expect("this holds the sender").addresses.clone()
    }
}

impl Known {
    fn handle_answer(&mut self, name: &str, found: io::Result<Vec<SocketAddr>>) {
        self.is_looking_up = false;
        let had_failed = std::mem::replace(&mut self.has_failed, found.is_err());
        match found {
            Ok(mut addresses) => {
                // Many hosts have an IPv6 address, but no route for it.
                addresses.sort_by_key(SocketAddr::is_ipv6);
                self.addresses = addresses;
            }
            Err(error) if !had_failed => tracing::warn!(
                event = "name_unresolved",
                "cannot look {name} up in DNS: {error}. Until it can, this node dials the addresses \
                 that the name last had: {:?}",
                self.addresses
            ),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn the_last_good_address_outlasts_a_name_server_that_fails_or_hangs() {
        let (addresses, at) = (Addresses::default(), |port| vec![([127, 0, 0, 1], port).into()]);
        let dial = async |answer: Option<u16>| {
            let answer = answer.map(at).ok_or(io::Error::other("no name server"));
            let found = addresses.refreshed_by("peer", ready(answer)).await;
            tokio::task::yield_now().await;
            found
        };
        assert_eq!(dial(None).await, []);
        assert_eq!(dial(Some(1)).await, at(1));
        assert_eq!(dial(None).await, at(1));
        assert_eq!(dial(Some(2)).await, at(1));
        assert_eq!(addresses.refreshed_by("peer", pending()).await, at(2));
    }
}
