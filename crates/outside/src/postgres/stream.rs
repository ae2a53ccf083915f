//! The stream beneath tokio-postgres. It fails at two messages that the library would accept: a request for the password in
//! clear, and a row so large that gathering it could exhaust the node's memory.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;
use tokio_postgres::Socket;
use tokio_postgres::tls::{ChannelBinding, MakeTlsConnect, TlsStream};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::either::Either;
use waypoint_place::outside::BYTES_MAX;

/// The method of the message `AuthenticationCleartextPassword`.
const CLEAR_PASSWORD: i32 = 3;
const REFUSAL: &str = "the server asks for the password in clear, and has not proved who it is: use `sslmode=verify-full`, \
    or have the server use SCRAM, or accept the risk with `sslmode=disable`";

/// An error may quote a request several times.
const MESSAGE_BYTES_MAX: usize = 4 * BYTES_MAX;
pub const TOO_LARGE: io::ErrorKind = io::ErrorKind::FileTooLarge;

type Inner = Either<Socket, <MakeRustlsConnect as MakeTlsConnect<Socket>>::Stream>;

/// What a stream has seen that tokio-postgres does not tell.
#[derive(Default)]
pub struct Traffic {
    /// The id that the login has given the session's process.
    pub announced_process: AtomicI32,
    /// When it last carried part of a request or of a row. A function can send notices for ever, so they do not count.
    pub moved_at: Mutex<Option<Instant>>,
}

pub struct Stream {
    inner: Inner,
    may_get_password: bool,
    /// What is left of the current message.
    body_bytes: usize,
    /// As much as has come of the next message's type and length, and of its first number if it belongs to the login.
    head: Vec<u8>,
    is_in_a_row: bool,
    traffic: Arc<Traffic>,
}

impl Stream {
    pub fn new(inner: Inner, may_get_password: bool, traffic: Arc<Traffic>) -> Stream {
        Stream {
            inner,
            may_get_password,
            body_bytes: 0,
            head: Vec::new(),
            is_in_a_row: false,
            traffic,
        }
    }

    fn check(&mut self, mut read: &[u8]) -> io::Result<()> {
        let mut has_rows = self.is_in_a_row && self.body_bytes > 0;
        while let Some([next, rest @ ..]) = read.get(self.body_bytes..) {
            self.head.push(*next);
            (read, self.body_bytes) = (rest, 0);
            self.body_bytes = match self.head[..] {
                [kind, a, b, c, d, e, f, g, h] => {
                    match (kind, i32::from_be_bytes([e, f, g, h])) {
                        (b'K', process) => self.traffic.announced_process.store(process, SeqCst),
                        (_, CLEAR_PASSWORD) if !self.may_get_password => {
                            return Err(io::Error::other(REFUSAL));
                        }
                        _ => {}
                    }
                    u32::from_be_bytes([a, b, c, d]).saturating_sub(8) as usize
                }
                [kind, a, b, c, d] if !b"KR".contains(&kind) => {
                    u32::from_be_bytes([a, b, c, d]).saturating_sub(4) as usize
                }
                _ => continue,
            };
            self.is_in_a_row = self.head[0] == b'D';
            has_rows |= self.is_in_a_row;
            self.head.clear();
            if self.body_bytes > MESSAGE_BYTES_MAX {
                return Err(io::Error::new(TOO_LARGE, "it has sent a message that is too large"));
            }
        }
        self.body_bytes -= read.len();
        if has_rows {
            self.note_movement();
        }
        Ok(())
    }

    fn note_movement(&self) {
        *self.traffic.moved_at.lock() = Some(Instant::now());
    }
}

impl TlsStream for Stream {
    fn channel_binding(&self) -> ChannelBinding {
        match &self.inner {
            Either::Left(_) => ChannelBinding::none(),
            Either::Right(tls) => tls.channel_binding(),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.inner).poll_read(context, buffer))?;
        let checked = self.check(&buffer.filled()[before..]);
        Poll::Ready(checked.inspect_err(|_| buffer.set_filled(before)))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.inner).poll_write(context, bytes));
        self.note_movement();
        Poll::Ready(written)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
