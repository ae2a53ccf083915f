//! TCP sockets, with the options that peers need.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;

use super::limits::Limits;

/// Every lane of every peer may dial at the same moment.
const LISTEN_BACKLOG: u32 = 4096;

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// A name is looked up afresh each time, so a peer can come back at another address.
///
/// The kernel repeats a lost SYN only after a second. So each time that `try_again` completes, a fresh
/// attempt begins beside the first one, which goes on in case the link is only slow.
pub(super) async fn connect<Waiting: Future>(
    address: &str,
    limits: &Limits,
    try_again: impl Fn() -> Waiting,
) -> io::Result<TcpStream> {
    let found = within(limits.handshake_timeout, lookup_host(address)).await?;
    let mut candidates: Vec<SocketAddr> = found.collect();
    // A node whose host is a name listens on IPv4.
    candidates.sort_by_key(SocketAddr::is_ipv6);
    let mut outcome = Err(io::Error::other("its name has no address"));
    for candidate in candidates {
        let later_attempts = async {
            try_again().await;
            loop {
                tokio::select! {
                    biased;
                    outcome = connect_to(candidate) => return outcome,
                    _ = try_again() => {}
                }
            }
        };
        outcome = tokio::select! {
            biased;
            outcome = within(limits.connect_timeout, connect_to(candidate)) => outcome,
            outcome = later_attempts => outcome,
        };
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

async fn connect_to(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = open(address)?.connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// If the kernel lacks this option, the write timeout does the same job more slowly.
pub(super) fn limit_delivery(_stream: &TcpStream, _timeout: Duration) {
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(_stream).set_tcp_user_timeout(Some(_timeout));
}

/// Sets `SO_REUSEADDR`, so that a restarted node can bind its port at once. The port may still be
/// held by the node's old connections, or by another node's outgoing connection to which the kernel
/// assigned it.
fn open(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

pub(super) async fn within<T>(
    limit: Duration,
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    timeout(limit, operation).await?
}
