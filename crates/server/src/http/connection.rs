//! Watches one client's connection, and says when the client may keep it no longer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::time::sleep;
use tokio_util::io::InspectReader;

use super::caller::Caller;
use super::gateway::Gateway;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A client has stalled if the node has waited for it through this many checks, in which it moved fewer
/// than `PROGRESS_BYTES_MIN`.
const STALLED_CHECKS: u32 = 4;
const PROGRESS_BYTES_MIN: u64 = 64 << 10;

#[derive(Default)]
pub struct Connection {
    /// Whose token it has shown last. Until it shows one, its client is a *stranger*.
    pub caller: Mutex<Option<Caller>>,
    /// Whether memory is reserved for a body that is still arriving.
    pub is_receiving: AtomicBool,
    is_write_blocked: AtomicBool,
    moved_bytes: AtomicU64,
}

struct Watched(OwnedWriteHalf, Arc<Connection>);

impl Connection {
    /// Returns a socket that keeps this up to date.
    pub fn watch(self: Arc<Self>, socket: TcpStream) -> impl AsyncRead + AsyncWrite {
        let (reader, writer) = socket.into_split();
        let writer = Watched(writer, self.clone());
        let count = move |read: &[u8]| _ = self.moved_bytes.fetch_add(read.len() as u64, Relaxed);
        tokio::io::join(InspectReader::new(reader, count), writer)
    }

    /// Returns once the client's token is revoked, or the client has stalled while memory is wanted.
    pub async fn until_unwelcome(&self, gateway: &Gateway) {
        let (mut was_revoked, mut checks, mut earlier_bytes) = (false, 0, 0);
        loop {
            sleep(CHECK_INTERVAL).await;
            let Some(caller) = self.caller.lock().clone() else { continue };
            // A stream has had one interval in which to say why it ends.
            let is_revoked = caller.check_not_revoked(&gateway.node.map()).is_err();
            if std::mem::replace(&mut was_revoked, is_revoked) && is_revoked {
                return;
            }
            let is_write_blocked = self.is_write_blocked.load(Relaxed);
            let held: &[_] = match is_write_blocked {
                true => &[&gateway.answers, &gateway.readers, &gateway.questions],
                false => &[&gateway.bodies],
            };
            let bytes = self.moved_bytes.load(Relaxed);
            let is_awaited = is_write_blocked || self.is_receiving.load(Relaxed);
            if !is_awaited || bytes - earlier_bytes >= PROGRESS_BYTES_MIN {
                (checks, earlier_bytes) = (0, bytes);
            } else if checks >= STALLED_CHECKS && held.iter().any(|it| it.is_used_up(&caller)) {
                return;
            } else {
                checks += 1;
            }
        }
    }

    fn note_write(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.is_write_blocked.store(written.is_pending(), Relaxed);
        if let Poll::Ready(Ok(bytes)) = written {
            self.moved_bytes.fetch_add(bytes as u64, Relaxed);
        }
        written
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.0).poll_write_vectored(context, slices);
        self.1.note_write(written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
