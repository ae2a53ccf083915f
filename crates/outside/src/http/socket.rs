//! A socket that reports a failed write only once there is no more to read.
//!
//! A service may answer and close before it has read a large request (RFC 9112, section 9.5). hyper gives up at the first
//! failed write, with the answer unread.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub struct Socket {
    stream: TcpStream,
    failure: Option<io::Error>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Socket {
        Socket { stream, failure: None }
    }

    fn put_off(&mut self, written: io::Result<usize>, all: usize) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(written.map_err(|error| self.failure.get_or_insert(error)).unwrap_or(all)))
    }
}

impl AsyncRead for Socket {
    /// The kernel reports a reset only once. If a write has had it, a body that was cut short must not seem whole.
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        Poll::Ready(self.failure.take_if(|_| buffer.remaining() == room).map_or(Ok(()), Err))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(context, bytes));
        self.put_off(written, bytes.len())
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let all = parts.iter().map(|it| it.len()).sum();
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, parts));
        self.put_off(written, all)
    }

    /// Otherwise hyper would copy each request's body.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
