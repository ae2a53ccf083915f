//! A statement that one node signs with its own key, and that a client carries to another node.

use std::sync::Arc;

use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::{CertifiedKey, Signer};
use serde::{Deserialize, Serialize};
use waypoint_map::NodeId;
use webpki::EndEntityCert;

use crate::tls::provider;
use crate::{Cluster, Error, certificate_names};

/// What the same key signs in a TLS handshake begins with spaces, so neither passes for the other.
const CONTEXT: &[u8] = b"Waypoint node's statement ";

/// Signs as one node, and checks the signatures of all.
pub struct NodeSigner {
    me: NodeId,
    certificate: CertificateDer<'static>,
    key: Box<dyn Signer>,
    verifier: Arc<dyn ClientCertVerifier>,
}

#[derive(Serialize, Deserialize)]
pub struct Signed {
    pub signer: NodeId,
    statement: Vec<u8>,
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

impl Cluster {
    pub fn node_signer(&self, me: NodeId) -> Result<NodeSigner, Error> {
        let (path, (mut chain, key)) = (self.layout.identity(me), self.identity(me)?);
        let pair = CertifiedKey::from_der(chain.clone(), key, &provider())
            .map_err(|error| Error::damaged(&path, error))?;
        let key = (pair.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]))
            .ok_or_else(|| Error::damaged(&path, "its key is not one of P-256"))?;
        let roots = self.roots(self.authorities()?)?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider())
            .build()
            .map_err(|error| Error::damaged(&self.layout.authority_certificate(), error))?;
        Ok(NodeSigner { me, certificate: chain.swap_remove(0), key, verifier })
    }
}

impl NodeSigner {
    pub fn sign(&self, statement: Vec<u8>) -> Result<Signed, Error> {
        let signature = (self.key.sign(&[CONTEXT, &statement].concat()))
            .map_err(|error| Error::Credentials(error.to_string()))?;
        Ok(Signed { signer: self.me, statement, certificate: self.certificate.to_vec(), signature })
    }

    /// The statement, if its `signer` did sign it. A removed node keeps its key, so the caller must check that too.
    pub fn verify<'a>(&self, signed: &'a Signed) -> Option<&'a [u8]> {
        let certificate = CertificateDer::from(&*signed.certificate);
        self.verifier.verify_client_cert(&certificate, &[], UnixTime::now()).ok()?;
        let message = [CONTEXT, &signed.statement].concat();
        let key = EndEntityCert::try_from(&certificate).ok()?;
        key.verify_signature(webpki::ring::ECDSA_P256_SHA256, &message, &signed.signature).ok()?;
        certificate_names(&certificate, signed.signer).then_some(&signed.statement)
    }
}
