//! The addresses of the nodes' hosts.
//!
//! A look-up takes five seconds or more if the first name server is dead, which is longer than a node is given to answer. So
//! the names are looked up before the first request. Later connections use the last good addresses, and refresh them in the background.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

const REFRESH_AFTER: Duration = Duration::from_secs(2);
/// Enough for a resolver to give up on two name servers.
const FIRST_TIMEOUT: Duration = Duration::from_secs(12);
/// Once one name has been looked up, the others are waited for only so long.
const OTHERS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Names(Arc<Mutex<HashMap<String, Known>>>);

struct Known {
    addresses: Vec<SocketAddr>,
    /// It is `None` during a look-up.
    looked_up_at: Option<Instant>,
}

impl Names {
    pub async fn prepare(&self, hosts: BTreeSet<String>) {
        let names = hosts.into_iter().filter(|host| host.parse::<IpAddr>().is_err());
        let mut look_ups = JoinSet::from_iter(names.map(|name| self.clone().look_up(name)));
        let _ = timeout(FIRST_TIMEOUT, look_ups.join_next()).await;
        let _ =
            timeout(OTHERS_TIMEOUT, async { while look_ups.join_next().await.is_some() {} }).await;
        look_ups.detach_all();
    }

    async fn look_up(self, name: String) -> io::Result<Vec<SocketAddr>> {
        let found = tokio::net::lookup_host((&*name, 0)).await.map(Vec::from_iter);
        let mut all = self.0.lock();
        let addresses =
            found.or_else(|error| all.remove(&name).map(|it| it.addresses).ok_or(error))?;
        all.insert(
            name,
            Known { addresses: addresses.clone(), looked_up_at: Some(Instant::now()) },
        );
        Ok(addresses)
    }

    fn known(&self, name: &str) -> Option<Vec<SocketAddr>> {
        let mut all = self.0.lock();
        let known = all.get_mut(name)?;
        if known.looked_up_at.take_if(|at| at.elapsed() >= REFRESH_AFTER).is_some() {
            tokio::spawn(self.clone().look_up(name.to_owned()));
        }
        Some(known.addresses.clone())
    }
}

impl tower_service::Service<Name> for Names {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let names = self.clone();
        Box::pin(async move {
            match names.known(name.as_str()) {
                Some(addresses) => Ok(addresses.into_iter()),
                None => names.look_up(name.as_str().to_owned()).await.map(Vec::into_iter),
            }
        })
    }
}
