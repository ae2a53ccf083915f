//! The hosts that a URL names. As in libpq, each of their addresses is tried in turn, and has its own time to log in.
//! tokio-postgres limits only the time for TCP's handshake, which a hung server still makes.

use std::net::IpAddr;

use bytes::BytesMut;
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_postgres::Config;
use tokio_postgres::config::Host;

use crate::CONNECT_TIMEOUT;

const USUAL_PORT: u16 = 5432;

pub struct Target {
    host: Host,
    address: Option<IpAddr>,
    port: u16,
}

impl Target {
    pub fn all(config: &Config) -> Vec<Target> {
        let ports = config.get_ports();
        let target = |(index, host): (usize, &Host)| Target {
            host: host.clone(),
            address: config.get_hostaddrs().get(index).copied(),
            port: *ports.get(index).or(ports.first()).unwrap_or(&USUAL_PORT),
        };
        config.get_hosts().iter().enumerate().map(target).collect()
    }

    pub fn name(&self) -> String {
        match &self.host {
            Host::Tcp(name) => format!("{name}:{}", self.port),
            Host::Unix(directory) => format!("{}:{}", directory.display(), self.port),
        }
    }

    /// A Unix socket has one, which is `None`.
    pub async fn addresses(&self) -> io::Result<Vec<Option<IpAddr>>> {
        match (&self.host, self.address) {
            (Host::Tcp(name), None) => {
                Ok(lookup_host((&**name, self.port)).await?.map(|it| Some(it.ip())).collect())
            }
            (_, address) => Ok(vec![address]),
        }
    }

    /// The same as `all`, but for this host alone. A `Config` cannot be made to forget its hosts.
    pub fn config(&self, all: &Config, address: Option<IpAddr>) -> Config {
        let mut one = Config::new();
        match &self.host {
            Host::Tcp(name) => one.host(name),
            Host::Unix(directory) => one.host_path(directory),
        };
        address.map(|it| one.hostaddr(it));
        all.get_user().map(|it| one.user(it));
        all.get_password().map(|it| one.password(it));
        all.get_dbname().map(|it| one.dbname(it));
        all.get_options().map(|it| one.options(it));
        all.get_application_name().map(|it| one.application_name(it));
        all.get_tcp_user_timeout().map(|it| one.tcp_user_timeout(*it));
        all.get_keepalives_interval().map(|it| one.keepalives_interval(it));
        all.get_keepalives_retries().map(|it| one.keepalives_retries(it));
        one.port(self.port)
            .ssl_mode(all.get_ssl_mode())
            .ssl_negotiation(all.get_ssl_negotiation())
            .channel_binding(all.get_channel_binding())
            .target_session_attrs(all.get_target_session_attrs())
            .keepalives(all.get_keepalives())
            .keepalives_idle(all.get_keepalives_idle());
        one
    }

    /// Whether it is on whichever machine connects to it. Any other name may resolve to a loopback address on only one node.
    pub fn is_local(&self) -> bool {
        match (&self.host, self.address) {
            (_, Some(address)) => address.is_loopback(),
            (Host::Unix(_), None) => true,
            (Host::Tcp(name), None) => {
                name.eq_ignore_ascii_case("localhost")
                    || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
            }
        }
    }

    /// `None` if it does not answer.
    pub async fn offers_tls(&self) -> Option<bool> {
        for address in self.addresses().await.ok()? {
            let Some(address) = address else { return Some(false) };
            let asking =
                async { ask_for_tls(&mut TcpStream::connect((address, self.port)).await?).await };
            if let Ok(Ok(answer)) = timeout(CONNECT_TIMEOUT, asking).await {
                return Some(answer);
            }
        }
        None
    }
}

/// Returns whether the server agrees.
pub async fn ask_for_tls(socket: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<bool> {
    let mut request = BytesMut::new();
    postgres_protocol::message::frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    match socket.read_u8().await? {
        b'S' => Ok(true),
        b'N' => Ok(false),
        _ => Err(io::Error::other("the server has failed to say whether it supports TLS")),
    }
}
