//! TLS settings for peers, HTTP servers and clients: TLS 1.3, trusting the cluster's authority alone.
//!
//! A node is known by a name in its certificate, `n3.node.waypoint.invalid`, and not by its
//! address, so it keeps its identity when it moves and cannot pose as another on the same host.

use std::sync::Arc;

use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};
use waypoint_map::NodeId;

use crate::{Authorities, Cluster, Error, files};

pub(crate) const NODE_NAME_SUFFIX: &str = ".node.waypoint.invalid";

/// Both ends of a node's connections with its peers. Each end must show its certificate.
#[derive(Clone)]
pub struct PeerTls {
    pub server: Arc<ServerConfig>,
    pub client: Arc<ClientConfig>,
}

/// A client that asks for a node by its own name gets a certificate for which every edition of `ca.pem` vouches.
#[derive(Debug)]
struct Certificates {
    with_host: Arc<CertifiedKey>,
    without_host: Option<Arc<CertifiedKey>>,
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let names_a_node = hello.server_name().is_some_and(|it| it.ends_with(NODE_NAME_SUFFIX));
        Some(self.without_host.as_ref().filter(|_| names_a_node).unwrap_or(&self.with_host).clone())
    }
}

pub(crate) fn node_name(node: NodeId) -> String {
    format!("{node}{NODE_NAME_SUFFIX}")
}

/// The name to expect when dialling this node, on either of its ports.
pub fn server_name(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(node_name(node)).expect("a node's name is a valid DNS name")
}

/// Whether a certificate, already verified by a handshake, is this node's.
pub fn certificate_names(certificate: &CertificateDer<'_>, node: NodeId) -> bool {
    ParsedCertificate::try_from(certificate)
        .is_ok_and(|parsed| verify_server_name(&parsed, &server_name(node)).is_ok())
}

impl Cluster {
    pub fn peer_tls(&self, node: NodeId) -> Result<PeerTls, Error> {
        let path = self.layout.identity(node);
        let roots = self.roots(self.authorities()?)?;
        let (mut chain, key) = self.identity(node)?;
        chain.truncate(1);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
            .build()
            .map_err(|error| Error::damaged(&self.layout.authority_certificate(), error))?;
        let mut server = server_builder()
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())
            .map_err(|error| Error::damaged(&path, error))?;
        let mut client = client_builder()
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)
            .map_err(|error| Error::damaged(&path, error))?;
        // Peers mostly reconnect after a restart, when no session is left to resume.
        // So resumption is off. It would shorten the handshake of a reconnection, but that gain was
        // not measured, and no journal entry covers it. A whole handshake took 0.64 ms
        // (journal/decisions/16-transport.md). Turn it on only if peers come to reconnect often without
        // restarting.
        server.send_tls13_tickets = 0;
        client.resumption = Resumption::disabled();
        Ok(PeerTls { server: Arc::new(server), client: Arc::new(client) })
    }

    /// The HTTP server's settings. It asks for no client certificate, because clients present a
    /// token. The caller chooses the ALPN protocols.
    pub fn http_server_tls(&self, node: NodeId) -> Result<ServerConfig, Error> {
        let (certificates, key) = self.identity(node)?;
        let pair = |certificate: &CertificateDer<'static>| {
            let pair =
                CertifiedKey::from_der(vec![certificate.clone()], key.clone_key(), &provider());
            pair.map(Arc::new).map_err(|error| Error::damaged(&self.layout.identity(node), error))
        };
        let with_host = pair(&certificates[0])?;
        let without_host = certificates.get(1).filter(|it| certificate_names(it, node));
        let choice = Certificates { with_host, without_host: without_host.map(pair).transpose()? };
        Ok(server_builder().with_no_client_auth().with_cert_resolver(Arc::new(choice)))
    }

    /// A node's certificate is good for its host as well as for its [`server_name`].
    pub fn http_client_tls(&self) -> Result<ClientConfig, Error> {
        self.client_tls_trusting(self.authorities()?)
    }

    pub fn client_tls_trusting(&self, authorities: Authorities) -> Result<ClientConfig, Error> {
        Ok(client_builder().with_root_certificates(self.roots(authorities)?).with_no_client_auth())
    }

    pub(crate) fn roots(&self, authorities: Authorities) -> Result<Arc<RootCertStore>, Error> {
        let path = self.layout.authority_certificate();
        let mut roots = RootCertStore::empty();
        for certificate in authorities.0 {
            roots.add(certificate).map_err(|error| Error::damaged(&path, error))?;
        }
        // These roots are used only for the cluster's own nodes, whose hosts may be newer than `ca.pem`.
        roots.roots.iter_mut().for_each(|root| root.name_constraints = None);
        Ok(Arc::new(roots))
    }

    pub(crate) fn identity(
        &self,
        node: NodeId,
    ) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), Error> {
        let path = self.layout.identity(node);
        let pem = files::read(&path)?;
        // The parser's own message could quote a line of the key.
        let certificates =
            Vec::from_iter(CertificateDer::pem_slice_iter(&pem).map_while(Result::ok));
        let certificate =
            certificates.first().ok_or_else(|| Error::damaged(&path, "it holds no certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(&pem)
            .map_err(|_| Error::damaged(&path, "it holds no key"))?;
        if !certificate_names(certificate, node) {
            return Err(Error::damaged(&path, "its certificate is another node's"));
        }
        Ok((certificates, key))
    }
}

/// AES-128 comes first: it has fewer rounds than AES-256, and matches the strength of the keys.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is quick to build")]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // The first is the one that peers use, and the cheapest.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn server_builder() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    let builder = ServerConfig::builder_with_provider(provider());
    builder.with_protocol_versions(&[&TLS13]).expect("the cipher suites are those of TLS 1.3")
}

fn client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    let builder = ClientConfig::builder_with_provider(provider());
    builder.with_protocol_versions(&[&TLS13]).expect("the cipher suites are those of TLS 1.3")
}
