//! Accepts clients' connections: over TLS, and on loopback also plain.
//!
//! Anybody can connect. So when there are too many connections, a new one displaces the oldest that has
//! shown no token, or the oldest of an owner who has still more of them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use waypoint_config::{Cluster, ClusterId};
use waypoint_node::NodeId;

use super::Routers;
use super::caller::Caller;
use super::connection::Connection;
use super::gateway::Gateway;
use super::identify::{Trust, adopt_old_token};
use crate::ServeError;
use crate::handle::NodeHandle;
use crate::process::open_files_max;
use crate::transport::socket::listen;

/// Clients also get no more than half of the files that the node may open.
const CONNECTIONS_MAX: usize = 4096;
const STRANGERS_MAX: usize = 1024;
/// A new connection has this long to show a token before another can displace it.
const STRANGER_GRACE: Duration = Duration::from_millis(250);
/// No connection is displaced whose owner has only this many.
const OWNERS_CONNECTIONS_KEPT: usize = 16;
/// The most for a request's line and headers.
const BUFFER_BYTES_MAX: usize = 72 << 10;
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
    trust: Trust,
    tls: Tls,
}

/// The connections that are open, oldest first.
#[derive(Default)]
struct Clients(BTreeMap<u64, Client>);

struct Client {
    connection: Arc<Connection>,
    accepted_at: Instant,
    task: AbortHandle,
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
        Ok(Api { listener, cluster: cluster.id(), trust: Trust::read(cluster, me)?, tls })
    }

    /// Runs until it is dropped, which closes every connection.
    pub async fn serve(self, node: NodeHandle) {
        let gateway = Arc::new(Gateway::new(self.cluster, self.trust, node));
        tokio::spawn(adopt_old_token(gateway.clone()));
        let mut driver = JoinSet::new();
        driver.spawn(super::schedules::drive(gateway.clone()));
        let router = Arc::new(Routers::new(gateway.clone()));
        let (mut tasks, mut clients) = (JoinSet::new(), Clients::default());
        let (mut number, mut waiting) = (0, None);
        loop {
            while let Some(ended) = tasks.try_join_next() {
                clients.remove(ended);
            }
            if let Some(socket) = waiting.take_if(|_| clients.make_room()) {
                let (connection, gateway) = (Arc::new(Connection::default()), gateway.clone());
                let watched = connection.clone();
                let serving = greet(socket, self.tls.clone(), router.clone(), connection.clone());
                number += 1;
                let task = tasks.spawn(async move {
                    tokio::select! {
                        () = serving => number,
                        () = watched.until_unwelcome(&gateway) => number,
                    }
                });
                clients.0.insert(number, Client { connection, accepted_at: Instant::now(), task });
            }
            // A displaced connection keeps its file until its task has ended.
            let may_accept = waiting.is_none() && tasks.len() <= clients.0.len();
            tokio::select! {
                Some(ended) = tasks.join_next() => clients.remove(ended),
                () = sleep(ACCEPT_PAUSE), if waiting.is_some() => {}
                accepted = self.listener.accept(), if may_accept => match accepted {
                    Ok((socket, _)) => waiting = Some(socket),
                    Err(error) => {
                        tracing::warn!("cannot accept a client: {error}");
                        sleep(ACCEPT_PAUSE).await;
                    }
                },
            }
        }
    }
}

impl Clients {
    fn remove(&mut self, ended: Result<u64, JoinError>) {
        match ended {
            Ok(number) => drop(self.0.remove(&number)),
            // It has been displaced.
            Err(error) if error.is_cancelled() => {}
            Err(error) => self.0.retain(|_, client| client.task.id() != error.id()),
        }
    }

    /// Returns whether there is room for one more, after displacing another if necessary.
    fn make_room(&mut self) -> bool {
        let connections_max = CONNECTIONS_MAX.min(open_files_max() / 2);
        if self.0.len() < connections_max.min(STRANGERS_MAX) {
            return true;
        }
        let (mut strangers, mut by_owner) = (Vec::new(), HashMap::new());
        for (number, client) in &self.0 {
            match client.connection.caller.lock().as_ref().map(Caller::owner) {
                None => strangers.push(*number),
                Some(None) => {}
                Some(Some(owner)) => {
                    by_owner.entry(owner.name.clone()).or_insert((*number, 0)).1 += 1
                }
            }
        }
        let is_full = self.0.len() >= connections_max;
        if !is_full && strangers.len() < STRANGERS_MAX {
            return true;
        }
        let has_had_time = |number: &&u64| self.0[number].accepted_at.elapsed() >= STRANGER_GRACE;
        let greediest = by_owner.into_values().max_by_key(|(_, count)| *count);
        let displaced = match greediest {
            Some((oldest, count))
                if is_full && count > OWNERS_CONNECTIONS_KEPT.max(strangers.len()) =>
            {
                Some(oldest)
            }
            _ => strangers.first().filter(has_had_time).copied(),
        };
        displaced
            .and_then(|number| self.0.remove(&number))
            .map(|client| client.task.abort())
            .is_some()
    }
}

async fn greet(socket: TcpStream, tls: Tls, router: Arc<Routers>, connection: Arc<Connection>) {
    // These fail only for a connection that has already gone.
    let _ = socket.set_nodelay(true);
    let _ = SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIMEOUT));
    let mut first = [0];
    let Ok(Ok(_)) = timeout(IDLE_TIMEOUT, socket.peek(&mut first)).await else { return };
    let socket = connection.clone().watch(socket);
    if !tls.is_required && first != [TLS_HANDSHAKE] {
        return converse(socket, router, connection).await;
    }
    match timeout(HANDSHAKE_TIMEOUT, tls.acceptor.accept(socket)).await {
        Ok(Ok(stream)) => converse(stream, router, connection).await,
        Ok(Err(error)) => tracing::debug!("a client's handshake failed: {error}"),
        Err(_) => tracing::debug!("a client's handshake timed out"),
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Arc<Routers>,
    connection: Arc<Connection>,
) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(BUFFER_BYTES_MAX);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(connection.clone());
        let router = router.clone();
        async move { router.answer(request.map(Body::new)).await }
    });
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!("a client's connection ended: {error}");
    }
}
