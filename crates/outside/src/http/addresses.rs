//! Connecting to a name that has several addresses. They are raced, as in RFC 8305, so that a silent one hides no other.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::{CONNECT_TIMEOUT, describe};

/// How long an address has before the next is tried too.
const HEAD_START: Duration = Duration::from_millis(250);
/// The same once it has accepted the connection, in head starts. A distant service needs several round trips for TLS.
const HANDSHAKE_HEAD_STARTS: u32 = 6;

/// The first connection that `shake_hands` succeeds on.
pub async fn race<T, F: Future<Output = Result<T, String>>>(
    addresses: Vec<SocketAddr>,
    shake_hands: impl Fn(TcpStream) -> F,
) -> Result<T, String> {
    let head_start =
        HEAD_START.min(CONNECT_TIMEOUT / (addresses.len() as u32 + 2 * HANDSHAKE_HEAD_STARTS));
    let (extensions, shake_hands) = (&AtomicU32::new(0), &shake_hands);
    let connect = |address| async move {
        let stream = TcpStream::connect(address).await.map_err(|it| describe(&it))?;
        extensions.store(HANDSHAKE_HEAD_STARTS, Relaxed);
        shake_hands(stream).await
    };
    let (mut waiting, mut racing) = (addresses.into_iter(), FuturesUnordered::new());
    let (mut failure, mut has_met_a_server) = ("its name has no address".to_owned(), false);
    loop {
        match extensions.load(Relaxed) {
            0 => racing.extend(waiting.next().map(connect)),
            left => extensions.store(left - 1, Relaxed),
        }
        match timeout(head_start, racing.next()).await {
            Ok(Some(Ok(connection))) => return Ok(connection),
            Ok(Some(Err(why))) => {
                // What a server has done counts for more than an address at which nothing listens.
                let is_servers = extensions.swap(0, Relaxed) > 0;
                if is_servers || !has_met_a_server {
                    failure = why;
                }
                has_met_a_server |= is_servers;
            }
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn no_address_that_refuses_or_is_silent_hides_a_later_one() {
        let local: SocketAddr = "127.0.0.1:0".parse().unwrap();
        let bind = || {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&local.into()).unwrap();
            (socket.local_addr().unwrap().as_socket().unwrap(), socket)
        };
        let ((refusing, _unheard), (silent, full)) = (bind(), bind());
        // With its queue full, it drops further connections' packets.
        full.listen(0).unwrap();
        let _queued = TcpStream::connect(silent).await.unwrap();
        let listeners =
            [TcpListener::bind(local).await.unwrap(), TcpListener::bind(local).await.unwrap()];
        let [hung, working] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let shake_hands = async |stream: TcpStream| match stream.peer_addr().unwrap() {
            address if address == hung => std::future::pending().await,
            address => Ok(address),
        };
        let racing = race(vec![refusing, silent, hung, working], shake_hands);
        assert_eq!(timeout(Duration::from_secs(60), racing).await, Ok(Ok(working)));
        assert!(race(vec![refusing; 2], shake_hands).await.is_err());
    }
}
