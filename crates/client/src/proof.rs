//! Lets a connection carry the client's token only once its node has shown that it knows the token's hash.
//!
//! A removed machine keeps its certificate, but never learns of a token that is made afterwards. `waypoint_config`'s
//! module `proof` has the exchange. It takes one round trip on the first connection to each node, and again on the first
//! new one after a roll call.

use std::collections::HashSet;
use std::error::Error as StdError;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper::header::HOST;
use hyper::{StatusCode, Uri};
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tower_service::Service;
use waypoint_config::{Cluster, Token, node_proof, token_id};
use waypoint_map::TokenHash;

use crate::api::{CLUSTER_HEADER, Code, NODES_HEADER, Problem, Proofs};
use crate::names::Names;
use crate::request::{Response, RetryReason};

type Stream = MaybeHttpsStream<TokioIo<TcpStream>>;
type AnyError = Box<dyn StdError + Send + Sync>;

/// With an examiner, it gives only connections whose node has given the proof.
#[derive(Clone)]
pub struct Connector(pub HttpsConnector<HttpConnector<Names>>, pub Option<Arc<Examiner>>);

pub struct Examiner {
    cluster: String,
    known_nodes: usize,
    /// A node accepts a pair of tokens if it knows either.
    hashes: [TokenHash; 2],
    has_the_clusters_mark: bool,
    /// The hashes of the certificates whose holders have given the proof.
    proven: Mutex<HashSet<blake3::Hash>>,
}

#[derive(Debug, thiserror::Error)]
#[error("the node has not shown that it knows the token")]
pub enum Unproven {
    /// It does not have the route, or so it says.
    PassesForRelease03,
    Failed(RetryReason),
}

impl Service<Uri> for Connector {
    type Response = Stream;
    type Error = AnyError;
    type Future = BoxFuture<'static, Result<Stream, AnyError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), AnyError>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (connecting, examiner) = (self.0.call(uri.clone()), self.1.clone());
        Box::pin(async move {
            let mut stream = connecting.await?;
            if let Some(examiner) = examiner {
                examiner.examine(&mut stream, &uri).await?;
            }
            Ok(stream)
        })
    }
}

impl Examiner {
    pub fn new(cluster: &Cluster, token: &Token) -> Examiner {
        let (id, (old, new)) = (cluster.id().to_string(), token.halves());
        Examiner {
            known_nodes: cluster.map().nodes.len(),
            hashes: [new.hash(), old.hash()],
            has_the_clusters_mark: token.was_drawn_for(&id),
            cluster: id,
            proven: Mutex::default(),
        }
    }

    /// While the client heard nothing, a node's key may have passed into other hands.
    pub fn forget_proofs(&self) {
        self.proven.lock().clear();
    }

    async fn examine(&self, stream: &mut Stream, uri: &Uri) -> Result<(), Unproven> {
        let certificate = certificate_of(stream).ok_or_else(|| silent("it has no certificate"))?;
        let known_as = blake3::hash(&certificate);
        if self.proven.lock().contains(&known_as) {
            return Ok(());
        }
        let Proofs { proofs, error } = self.ask(stream, uri).await?;
        let expected = self.hashes.map(|hash| node_proof(hash, &certificate));
        if proofs.iter().flat_map(blake3::Hash::from_hex).any(|it| expected.contains(&it)) {
            self.proven.lock().insert(known_as);
            return Ok(());
        }
        Err(match error {
            // It cannot see the mark, so it cannot tell a new token from a wrong one.
            Some(it) if it.code == Code::Unauthorized && self.has_the_clusters_mark => {
                let message =
                    format!("the node at {} has not heard of this token yet", host_of(uri));
                Unproven::Failed(RetryReason::Refused(Problem::new(Code::Unavailable, message)))
            }
            Some(problem) => Unproven::Failed(RetryReason::Refused(problem)),
            None => silent("it has not shown that it knows the token"),
        })
    }

    async fn ask(&self, stream: &mut Stream, uri: &Uri) -> Result<Proofs, Unproven> {
        let [id, other] = self.hashes.map(token_id);
        let request = hyper::Request::get(format!("/proof?id={id}&or={other}"))
            .header(HOST, host_of(uri))
            .header(CLUSTER_HEADER, &self.cluster)
            .header(NODES_HEADER, self.known_nodes)
            .body(Empty::<Bytes>::new())
            .map_err(silent)?;
        let (mut sender, connection) = http1::handshake(stream).await.map_err(silent)?;
        let asking = async {
            let response = sender.send_request(request).await.map_err(silent)?;
            match response.status() {
                StatusCode::OK => (Response::new(response.into_body()).whole().await)
                    .map_err(|_| silent("what answers there is not a node")),
                StatusCode::UNAUTHORIZED => Err(Unproven::PassesForRelease03),
                status => Err(silent(format!("something there says {status}"))),
            }
        };
        // Once the connection has ended, `asking` does too.
        let driving = async {
            drop(connection.without_shutdown().await);
            std::future::pending().await
        };
        tokio::select! {
            answer = asking => answer,
            never = driving => never,
        }
    }
}

fn certificate_of(stream: &Stream) -> Option<Vec<u8>> {
    let MaybeHttpsStream::Https(tls) = stream else { return None };
    Some(tls.inner().get_ref().1.peer_certificates()?.first()?.to_vec())
}

fn host_of(uri: &Uri) -> &str {
    uri.authority().map_or("", |it| it.as_str())
}

fn silent(why: impl ToString) -> Unproven {
    Unproven::Failed(RetryReason::Silent(why.to_string()))
}
