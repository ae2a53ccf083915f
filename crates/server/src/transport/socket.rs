//! TCP sockets, with the options that peers need.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, timeout};

use super::limits::Limits;

/// Every lane of every peer may dial at the same moment.
const LISTEN_BACKLOG: u32 = 4096;
const UNSENT_BYTES_MAX: u32 = 128 << 10;

/// `0.0.0.0` stands for every interface, by IPv6 too if the host has that.
pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let both = SocketAddr::from((Ipv6Addr::UNSPECIFIED, address.port()));
    let (socket, address) = match address.ip().is_unspecified().then(|| open(both)) {
        Some(Ok(socket)) => {
            SockRef::from(&socket).set_only_v6(false)?;
            (socket, both)
        }
        _ => (open(address)?, address),
    };
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Also returns the round trip, which is how long the first packet took to be answered.
///
/// The kernel repeats a lost SYN only after a second. So each time that `try_again` completes, a fresh
/// attempt begins beside the first one, which goes on in case the link is only slow.
pub(super) async fn connect<Waiting: Future>(
    candidates: Vec<SocketAddr>,
    limits: &Limits,
    try_again: impl Fn() -> Waiting,
) -> io::Result<(TcpStream, Duration)> {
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

async fn connect_to(address: SocketAddr) -> io::Result<(TcpStream, Duration)> {
    let began = Instant::now();
    let stream = open(address)?.connect(address).await?;
    stream.set_nodelay(true)?;
    let round_trip = match address.ip().is_loopback() {
        // There any time shows only how busy the machine is.
        true => Duration::ZERO,
        false => kernel_round_trip(&stream).unwrap_or_else(|| began.elapsed()),
    };
    Ok((stream, round_trip))
}

/// The kernel's figure leaves out how long this thread has waited for a core, which on a crowded host would make
/// every peer seem distant. It is a moving average, and there may be none if the first packet was lost.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(super) fn kernel_round_trip(stream: &TcpStream) -> Option<Duration> {
    use std::os::fd::AsRawFd;
    let (socket, mut size) = (stream.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the struct has only integers, so any bytes are valid, and the kernel writes at most `size` of them.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut size,
        );
        info
    };
    (info.tcpi_rtt > 0).then(|| Duration::from_micros(info.tcpi_rtt.into()))
}

#[cfg(not(target_os = "linux"))]
pub(super) fn kernel_round_trip(_: &TcpStream) -> Option<Duration> {
    None
}

/// CUBIC takes every lost packet for congestion, so it uses only a small part of a long link that loses a few.
/// Returns whether the connection now has BBR.
pub(super) fn prefer_bbr(_stream: &TcpStream) -> bool {
    #[cfg(target_os = "linux")]
    if let Err(error) = SockRef::from(_stream).set_tcp_congestion(b"bbr") {
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| {
            tracing::warn!(
                event = "no_bbr",
                "this node may not use BBR: {error}. Agents will be slower on long links that \
                 lose packets. Run `modprobe tcp_bbr`, and see that \
                 net.ipv4.tcp_allowed_congestion_control lists it"
            );
        });
        return false;
    }
    cfg!(target_os = "linux")
}

/// Keeps the kernel from taking megabytes ahead, so that the count of bytes sent follows the link.
pub(super) fn limit_unsent(_stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(_stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX);
}

/// If the kernel lacks this option, the write timeout does the same job more slowly.
pub(super) fn limit_delivery(_stream: &TcpStream, _timeout: Duration) {
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(_stream).set_tcp_user_timeout(Some(_timeout));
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_kernel_knows_the_round_trip_as_soon_as_a_connection_is_open() {
        let (listener, began) = (listen(([127, 0, 0, 1], 0).into()).unwrap(), Instant::now());
        let (stream, _) = connect_to(listener.local_addr().unwrap()).await.unwrap();
        assert!(kernel_round_trip(&stream).unwrap() <= began.elapsed());
    }
}
