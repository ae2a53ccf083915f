//! Choosing the certificates that a resource's may be signed by.

use std::sync::{Arc, LazyLock};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};

static HOSTS_CERTIFICATES: LazyLock<Arc<[CertificateDer<'static>]>> =
    LazyLock::new(|| rustls_native_certs::load_native_certs().certs.into());

static HOSTS_ROOTS: LazyLock<Arc<RootCertStore>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(HOSTS_CERTIFICATES.iter().cloned());
    Arc::new(roots)
});

/// The certificates in `ca`, or else the host's.
pub fn trusted(ca: Option<&str>) -> Arc<[CertificateDer<'static>]> {
    ca.map_or_else(|| HOSTS_CERTIFICATES.clone(), |pem| certificates(pem).collect())
}

pub fn roots(ca: Option<&str>) -> Result<Arc<RootCertStore>, String> {
    ca.map_or_else(|| Ok(HOSTS_ROOTS.clone()), parse_roots)
}

fn certificates(pem: &str) -> impl Iterator<Item = CertificateDer<'static>> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok)
}

#[allow(deprecated, reason = "the nodes use ring too")]
pub fn builder() -> rustls::ConfigBuilder<ClientConfig, rustls::WantsVerifier> {
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    builder.with_safe_default_protocol_versions().expect("the provider has the default versions")
}

fn parse_roots(pem: &str) -> Result<Arc<RootCertStore>, String> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(pem));
    match roots.is_empty() {
        true => Err("`ca` must be the text of one or more certificates, as PEM".to_owned()),
        false => Ok(Arc::new(roots)),
    }
}
