//! Tests that the transport rejects connections with a false identity or the wrong protocol.

use std::sync::Arc;

use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use waypoint_config::{ClusterId, server_name};

use super::*;
use crate::transport::greeting::Greeting;

const FRAME: &[u8] = b"\x02\0\0\0hi";

impl Rig {
    fn credentials(&self, node: NodeId) -> Arc<ClientConfig> {
        self.cluster.peer_tls(node).unwrap().client
    }

    fn greeting(&self, from: NodeId) -> Greeting {
        Greeting::new(self.cluster.id(), from, Lane::Normal)
    }

    /// Dials n1 by hand, and sends the bytes if it is greeted back.
    async fn intrude(
        &self,
        tls: Arc<ClientConfig>,
        greeting: Greeting,
        bytes: &[u8],
    ) -> io::Result<TlsStream<TcpStream>> {
        let tcp = TcpStream::connect(self.address(N1)).await.unwrap();
        let mut stream = TlsConnector::from(tls).connect(server_name(N1), tcp).await.unwrap();
        greeting.write(&mut stream).await?;
        Greeting::read(&mut stream).await?;
        stream.write_all(bytes).await?;
        Ok(stream)
    }

    /// Checks that n1 has heard nothing, and still serves its real peers.
    async fn expect_unharmed(&self, n1: &mut Endpoint) {
        let n0 = self.start(N0);
        n0.send(N1, Lane::Normal, "honest");
        assert_eq!(n1.receive(N0, 1).await, ["honest"]);
    }
}

async fn expect_closed(mut stream: impl AsyncRead + Unpin) {
    let _ = timeout(TIMEOUT / 4, stream.read_to_end(&mut Vec::new())).await.expect("a close");
}

#[tokio::test]
async fn a_dialler_needs_its_own_certificate_from_this_cluster() {
    let (rig, foreign) = (Rig::new(), Rig::new());
    let mut b = rig.start(N1);
    let anonymous = Arc::new(rig.cluster.http_client_tls().unwrap());
    // It trusts us, so that only our own check stands in its way.
    let mut outsider = rig.cluster.http_client_tls().unwrap();
    outsider.client_auth_cert_resolver = foreign.credentials(N0).client_auth_cert_resolver.clone();
    for tls in [anonymous, Arc::new(outsider), rig.credentials(N2)] {
        assert!(rig.intrude(tls, rig.greeting(N0), FRAME).await.is_err());
    }
    let _genuine = rig.intrude(rig.credentials(N0), rig.greeting(N0), FRAME).await.unwrap();
    assert_eq!(b.receive(N0, 1).await, ["hi"]);
}

#[tokio::test]
async fn nothing_is_sent_to_another_cluster_or_to_the_wrong_node() {
    let (rig, foreign) = (Rig::new(), Rig::new());
    for (their_rig, them) in [(&foreign, N1), (&rig, N2)] {
        let (mut a, _listening) = (rig.start(N0), their_rig.start(them));
        a.transport.set_peers([(N1, their_rig.address(them))]);
        a.send(N1, Lane::Normal, "secret");
        a.expect_unreachable(N1).await;
        assert_eq!(a.transport.traffic().packets_sent, 0);
        a.stop().await;
    }
}

#[tokio::test]
async fn another_version_or_cluster_id_is_turned_away() {
    let rig = Rig::new();
    let mut b = rig.start(N1);
    let honest = rig.greeting(N0);
    for greeting in
        [Greeting { version: 0, ..honest }, Greeting { cluster: ClusterId(7), ..honest }]
    {
        if let Ok(stream) = rig.intrude(rig.credentials(N0), greeting, FRAME).await {
            expect_closed(stream).await;
        }
    }
    rig.expect_unharmed(&mut b).await;
}

#[tokio::test]
async fn garbage_is_hung_up_on() {
    let rig = Rig::new();
    let mut b = rig.start(N1);
    let mut random = fastrand::Rng::with_seed(1);
    for prefix in [&b""[..], b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\x01\x00\x01"].repeat(50) {
        let mut bytes = prefix.to_vec();
        bytes.extend((0..random.usize(..5000)).map(|_| random.u8(..)));
        let mut tcp = TcpStream::connect(rig.address(N1)).await.unwrap();
        let _ = tcp.write_all(&bytes).await;
        let _ = tcp.shutdown().await;
        expect_closed(tcp).await;
    }
    rig.expect_unharmed(&mut b).await;
}

#[tokio::test]
async fn a_peer_that_sends_nonsense_loses_its_connection() {
    let rig = Rig::new();
    let mut b = rig.start(N1);
    for bytes in [&b"\xff\xff\xff\xff"[..], b"\x09\0\0\0malformed"] {
        let stream = rig.intrude(rig.credentials(N0), rig.greeting(N0), bytes).await.unwrap();
        expect_closed(stream).await;
        b.expect_unreachable(N0).await;
    }
    let mut stream = rig.intrude(rig.credentials(N0), rig.greeting(N0), b"").await.unwrap();
    stream.get_mut().0.write_all(b"\x17\x03\x03\0\x14not really encrypted").await.unwrap();
    b.expect_unreachable(N0).await;
    rig.expect_unharmed(&mut b).await;
}

#[tokio::test]
async fn silent_strangers_cannot_keep_a_peer_out() {
    let rig = Rig::new();
    let limits = Limits {
        accepts: 4,
        handshake_grace: Duration::from_millis(100),
        handshake_timeout: TIMEOUT * 2,
        ..Limits::default()
    };
    let mut b = rig.start_with(N1, limits);
    let mut strangers = Vec::new();
    for _ in 0..20 {
        strangers.push(TcpStream::connect(rig.address(N1)).await.unwrap());
    }
    rig.expect_unharmed(&mut b).await;
}
