//! Keeping the password from a server that has not proved who it is.
//!
//! The server chooses the method of login, and tokio-postgres sends the password in clear if it is asked to. Its only hook
//! is the connector for TLS. So it is told that TLS begins at once, and this connector does the negotiation instead. The
//! stream that it returns, encrypted or not, fails if the server's first message is that request.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio_postgres::config::{SslMode, SslNegotiation};
use tokio_postgres::tls::{ChannelBinding, MakeTlsConnect, TlsConnect, TlsStream};
use tokio_postgres::{Config, Socket};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::either::Either;

/// The message `AuthenticationCleartextPassword`.
const CLEAR_PASSWORD_REQUEST: &[u8] = b"R\0\0\0\x08\0\0\0\x03";
const REFUSAL: &str = "the server asks for the password in clear, and has not proved who it is: use `sslmode=verify-full`, \
    or have the server use SCRAM, or accept the risk with `sslmode=disable`";

#[derive(Clone)]
pub struct Connector {
    tls: MakeRustlsConnect,
    verifies: bool,
    needs_tls: bool,
    asks_for_tls: bool,
    host: String,
}

pub struct Stream {
    inner: Either<Socket, <MakeRustlsConnect as MakeTlsConnect<Socket>>::Stream>,
    /// The rest of the forbidden message, for as long as the server has sent only the start of it.
    forbidden: Option<&'static [u8]>,
}

impl Connector {
    /// Takes the negotiation over from `config`. With `sslmode=disable`, tokio-postgres uses no connector.
    pub fn new(config: &mut Config, tls: rustls::ClientConfig, verifies: bool) -> Connector {
        let asks_for_tls = config.get_ssl_negotiation() != SslNegotiation::Direct;
        let needs_tls = verifies || config.get_ssl_mode() == SslMode::Require;
        if needs_tls || config.get_ssl_mode() != SslMode::Disable {
            config.ssl_mode(SslMode::Require).ssl_negotiation(SslNegotiation::Direct);
        }
        let tls = MakeRustlsConnect::new(tls);
        Connector { tls, verifies, needs_tls, asks_for_tls, host: String::new() }
    }

    async fn negotiate(mut self, mut socket: Socket) -> io::Result<Stream> {
        let has_tls = !self.asks_for_tls || {
            let mut request = BytesMut::new();
            postgres_protocol::message::frontend::ssl_request(&mut request);
            socket.write_all(&request).await?;
            socket.read_u8().await? == b'S'
        };
        let inner = if has_tls {
            let tls = MakeTlsConnect::<Socket>::make_tls_connect(&mut self.tls, &self.host);
            Either::Right(tls.map_err(io::Error::other)?.connect(socket).await?)
        } else if self.needs_tls {
            return Err(io::Error::other("server does not support TLS"));
        } else {
            Either::Left(socket)
        };
        Ok(Stream { inner, forbidden: (!self.verifies).then_some(CLEAR_PASSWORD_REQUEST) })
    }
}

impl MakeTlsConnect<Socket> for Connector {
    type Stream = Stream;
    type TlsConnect = Connector;
    type Error = io::Error;

    fn make_tls_connect(&mut self, host: &str) -> io::Result<Connector> {
        Ok(Connector { host: host.to_owned(), ..self.clone() })
    }
}

impl TlsConnect<Socket> for Connector {
    type Stream = Stream;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Stream>>;

    fn connect(self, socket: Socket) -> Self::Future {
        Box::pin(self.negotiate(socket))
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
        let read = &buffer.filled()[before..];
        if self.forbidden.is_some_and(|rest| read.starts_with(rest)) {
            buffer.set_filled(before);
            return Poll::Ready(Err(io::Error::other(REFUSAL)));
        }
        self.forbidden = self.forbidden.and_then(|rest| rest.strip_prefix(read));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
