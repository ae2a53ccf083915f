//! A socket that can say whether the service has all of a request, and that can be reset while hyper has it.
//!
//! It also reports a failed write only once there is no more to read. A service may answer and close before it has read a large
//! request (RFC 9112, section 9.5). hyper gives up at the first failed write, with the answer unread.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

#[derive(Clone)]
pub struct Socket(Arc<Mutex<Shared>>);

struct Shared {
    /// It is `None` after a reset.
    stream: Option<TcpStream>,
    failure: Option<io::Error>,
    /// Since the current request began.
    written_bytes: usize,
    /// Whether the layers above had nothing left after the latest write.
    is_flushed: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Socket {
        let shared =
            Shared { stream: Some(stream), failure: None, written_bytes: 0, is_flushed: true };
        Socket(Arc::new(shared.into()))
    }

    pub fn begin_request(&self) {
        self.0.lock().written_bytes = 0;
    }

    /// Whether the other end has acknowledged the whole of the current request.
    pub fn has_delivered(&self, body_bytes: usize) -> bool {
        let Shared { stream, written_bytes, is_flushed, .. } = &*self.0.lock();
        *written_bytes > body_bytes
            && *is_flushed
            && stream.as_ref().is_some_and(|it| unacknowledged_bytes(it) == 0)
    }

    /// Otherwise the kernel goes on sending what it holds when the socket is closed, even by the end of the process.
    pub fn set_resets_when_closed(&self, resets: bool) {
        if let Some(stream) = &self.0.lock().stream {
            _ = SockRef::from(stream).set_linger(resets.then_some(Duration::ZERO));
        }
    }

    pub fn reset(&self) {
        self.set_resets_when_closed(true);
        self.0.lock().stream = None;
    }

    /// `all` is how many bytes it is given.
    fn write(
        &self,
        all: usize,
        write: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let mut shared = self.0.lock();
        shared.is_flushed = false;
        let written = ready!(write(shared.stream()?));
        let written = written.map_err(|error| shared.failure.get_or_insert(error)).unwrap_or(all);
        shared.written_bytes += written;
        Poll::Ready(Ok(written))
    }
}

impl Shared {
    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::ConnectionAborted.into())
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn unacknowledged_bytes(stream: &TcpStream) -> libc::c_int {
    use std::os::fd::AsRawFd;
    let mut bytes: libc::c_int = 0;
    // SAFETY: the socket is open while it is borrowed, and this request writes only one `int`.
    unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes
}

#[cfg(not(target_os = "linux"))]
fn unacknowledged_bytes(_: &TcpStream) -> libc::c_int {
    0
}

impl AsyncRead for Socket {
    /// The kernel reports a reset only once. If a write has had it, a body that was cut short must not seem whole.
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut shared, room) = (self.0.lock(), buffer.remaining());
        ready!(shared.stream()?.poll_read(context, buffer))?;
        Poll::Ready(shared.failure.take_if(|_| buffer.remaining() == room).map_or(Ok(()), Err))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.write(bytes.len(), |stream| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let all = parts.iter().map(|it| it.len()).sum();
        self.write(all, |stream| stream.poll_write_vectored(context, parts))
    }

    /// Otherwise hyper would copy each request's body.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut shared = self.0.lock();
        shared.is_flushed = true;
        shared.stream()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().stream()?.poll_shutdown(context)
    }
}
