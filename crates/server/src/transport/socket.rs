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
pub(super) async fn connect(address: &str, limits: &Limits) -> io::Result<TcpStream> {
    let found = within(limits.handshake_timeout, lookup_host(address)).await?;
    let mut candidates: Vec<SocketAddr> = found.collect();
    // A node whose host is a name listens on IPv4.
    candidates.sort_by_key(SocketAddr::is_ipv6);
    let mut outcome = Err(io::Error::other("its name has no address"));
    for candidate in candidates {
        outcome = connect_to(candidate, limits).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

async fn connect_to(address: SocketAddr, limits: &Limits) -> io::Result<TcpStream> {
    let stream = within(limits.connect_timeout, open(address)?.connect(address)).await?;
    stream.set_nodelay(true)?;
    // If the kernel lacks this option, the write timeout does the same job more slowly.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(limits.delivery_timeout));
    Ok(stream)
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
