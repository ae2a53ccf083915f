//! Accepts clients' connections: over TLS, and on loopback also plain.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use waypoint_config::{Cluster, ClusterId, Token};
use waypoint_node::NodeId;

use super::gateway::Gateway;
use crate::ServeError;
use crate::handle::NodeHandle;
use crate::transport::socket::listen;

/// Beyond this many, new connections wait in the kernel's queue.
const CONNECTIONS_MAX: usize = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that sends no request for this long is closed. TCP keepalive starts after the same
/// time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The first byte that a client of TLS sends.
const TLS_HANDSHAKE: u8 = 22;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The API, with its port open.
pub struct Api {
    listener: TcpListener,
    cluster: ClusterId,
    token: Token,
    tls: Tls,
}

#[derive(Clone)]
struct Tls {
    acceptor: TlsAcceptor,
    is_required: bool,
}

impl Api {
    pub fn bind(cluster: &Cluster, me: NodeId) -> Result<Api, ServeError> {
        let acceptor = TlsAcceptor::from(Arc::new(cluster.http_server_tls(me)?));
        let tls = Tls { acceptor, is_required: cluster.http_uses_tls(me) };
        let address = cluster.http_listen_address(me)?;
        let listener =
            listen(address).map_err(|source| ServeError::HttpPort { address, source })?;
        Ok(Api { listener, cluster: cluster.id(), token: cluster.token()?, tls })
    }

    /// Runs until it is dropped, which closes every connection.
    pub async fn serve(self, node: NodeHandle) {
        let router = super::router(Arc::new(Gateway::new(self.cluster, self.token, node)));
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                Some(_) = connections.join_next() => {}
                accepted = self.listener.accept(), if connections.len() < CONNECTIONS_MAX => {
                    match accepted {
                        Ok((socket, _)) => {
                            connections.spawn(greet(socket, self.tls.clone(), router.clone()));
                        }
                        Err(error) => {
                            tracing::warn!("cannot accept a client: {error}");
                            sleep(ACCEPT_PAUSE).await;
                        }
                    }
                }
            }
        }
    }
}

async fn greet(socket: TcpStream, tls: Tls, router: Router) {
    // These fail only for a connection that has already gone.
    let _ = socket.set_nodelay(true);
    let _ = SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIMEOUT));
    let mut first = [0];
    let Ok(Ok(_)) = timeout(IDLE_TIMEOUT, socket.peek(&mut first)).await else { return };
    if !tls.is_required && first != [TLS_HANDSHAKE] {
        return converse(socket, router).await;
    }
    match timeout(HANDSHAKE_TIMEOUT, tls.acceptor.accept(socket)).await {
        Ok(Ok(stream)) => converse(stream, router).await,
        Ok(Err(error)) => tracing::debug!("a client's handshake failed: {error}"),
        Err(_) => tracing::debug!("a client's handshake timed out"),
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, router: Router) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    let service = TowerToHyperService::new(router);
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!("a client's connection ended: {error}");
    }
}
