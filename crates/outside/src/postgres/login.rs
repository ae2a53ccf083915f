//! Keeping the password from a server that has not proved who it is.
//!
//! The server chooses the method of login, and tokio-postgres sends the password in clear if it is asked to. Its only hook
//! is the connector for TLS. So it is told that TLS begins at once, and this connector does the negotiation instead. The
//! stream that it returns, encrypted or not, fails if the server makes that request.

use std::io;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use tokio_postgres::config::{SslMode, SslNegotiation};
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};
use tokio_postgres::{Config, Socket};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::either::Either;

use super::hosts::ask_for_tls;
use super::stream::{Stream, Traffic};

#[derive(Clone)]
pub struct Connector {
    tls: MakeRustlsConnect,
    verifies: bool,
    mode: SslMode,
    negotiation: SslNegotiation,
    host: String,
    traffic: Arc<Traffic>,
}

impl Connector {
    /// Takes the negotiation over from `config`.
    pub fn new(config: &mut Config, tls: rustls::ClientConfig, verifies: bool) -> Connector {
        let mode = if verifies { SslMode::Require } else { config.get_ssl_mode() };
        let (tls, negotiation) = (MakeRustlsConnect::new(tls), config.get_ssl_negotiation());
        config.ssl_mode(SslMode::Require).ssl_negotiation(SslNegotiation::Direct);
        Connector { tls, verifies, mode, negotiation, host: String::new(), traffic: Arc::default() }
    }

    /// A copy for one connection, which notes its traffic.
    pub fn noting(&self, traffic: Arc<Traffic>) -> Connector {
        Connector { traffic, ..self.clone() }
    }

    async fn negotiate(mut self, mut socket: Socket) -> io::Result<Stream> {
        let has_tls = match (self.mode, self.negotiation) {
            (SslMode::Disable, _) => false,
            (_, SslNegotiation::Direct) => true,
            _ => ask_for_tls(&mut socket).await?,
        };
        let inner = if has_tls {
            let tls = MakeTlsConnect::<Socket>::make_tls_connect(&mut self.tls, &self.host);
            Either::Right(
                tls.map_err(io::Error::other)?.connect(socket).await.map_err(with_advice)?,
            )
        } else if self.mode == SslMode::Require {
            return Err(io::Error::other(
                "server does not support TLS: turn it on there, or accept the risk with `sslmode=disable`",
            ));
        } else {
            Either::Left(socket)
        };
        Ok(Stream::new(inner, self.verifies || self.mode == SslMode::Disable, self.traffic))
    }
}

fn with_advice(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => io::Error::other(format!(
            "{error}. Use the name that the certificate has, and give it or its issuer's as the binding's `ca`, or accept the risk \
            with `sslmode=require`"
        )),
        _ => error,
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
