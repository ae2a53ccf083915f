//! Checking a server's certificate as PostgreSQL's `sslmode` defines it. HTTPS has the strictest check.
//!
//! webpki follows the web's rules, which refuse the certificates that PostgreSQL's manual has people make: those of X.509
//! version 1, and self-signed ones that are marked as an authority's. So it checks only chains here, and only those of version 3.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, ServerName, SubjectPublicKeyInfoDer, TrustAnchor, UnixTime,
};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};
use x509_cert::der::oid::db::rfc4519::COMMON_NAME;
use x509_cert::der::{AnyRef, Decode, Encode, Tag};
use x509_cert::ext::pkix::{NameConstraints, SubjectAltName};
use x509_cert::{Certificate, TbsCertificate, Version};

use crate::tls;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Check {
    Nothing,
    Issuer,
    IssuerAndName,
}

/// Trusts the certificates in `ca`, or else the host's.
pub fn client_config(check: Check, ca: Option<&str>) -> Result<ClientConfig, String> {
    let builder = tls::builder();
    let verifier = Verifier {
        roots: (check != Check::Nothing).then(|| tls::roots(ca)).transpose()?,
        given: tls::trusted(ca),
        checks_name: check == Check::IssuerAndName,
        algorithms: builder.crypto_provider().signature_verification_algorithms,
    };
    Ok(builder
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth())
}

#[derive(Debug)]
struct Verifier {
    /// `None` if any certificate will do.
    roots: Option<Arc<RootCertStore>>,
    /// The binding's `ca`, or else the host's certificates. A server may show one of these itself.
    given: Arc<[CertificateDer<'static>]>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

fn parse(certificate: &CertificateDer<'_>) -> Result<TbsCertificate, Error> {
    Ok(Certificate::from_der(certificate).or(Err(CertificateError::BadEncoding))?.tbs_certificate)
}

/// webpki reads any version of X.509 if it takes the certificate for an authority's, but then leaves out the key's outer tag.
fn public_key(certificate: &CertificateDer<'_>) -> Result<SubjectPublicKeyInfoDer<'static>, Error> {
    let anchor =
        webpki::anchor_from_trusted_cert(certificate).or(Err(CertificateError::BadEncoding))?;
    Ok(as_sequence(&anchor.subject_public_key_info).ok_or(CertificateError::BadEncoding)?.into())
}

fn as_sequence(contents: &[u8]) -> Option<Vec<u8>> {
    AnyRef::new(Tag::Sequence, contents).and_then(|it| it.to_der()).ok()
}

fn check_dates(certificate: &CertificateDer<'_>, now: UnixTime) -> Result<(), Error> {
    let validity = parse(certificate)?.validity;
    match now.as_secs() {
        now if now < validity.not_before.to_unix_duration().as_secs() => {
            Err(CertificateError::NotValidYet.into())
        }
        now if now > validity.not_after.to_unix_duration().as_secs() => {
            Err(CertificateError::Expired.into())
        }
        _ => Ok(()),
    }
}

fn has_no_alternative_names(certificate: &TbsCertificate) -> bool {
    matches!(certificate.get::<SubjectAltName>(), Ok(None))
}

/// The common name counts only if the certificate has no alternative names.
fn has_common_name(certificate: &TbsCertificate, name: &ServerName<'_>) -> bool {
    let common =
        certificate.subject.0.iter().flat_map(|it| it.0.iter()).find(|it| it.oid == COMMON_NAME);
    has_no_alternative_names(certificate)
        && common.is_some_and(|it| it.value.value().eq_ignore_ascii_case(name.to_str().as_bytes()))
}

impl Verifier {
    fn has_signed(&self, root: &TrustAnchor<'_>, certificate: &Certificate) -> Option<()> {
        let (signed, signature) =
            (certificate.tbs_certificate.to_der().ok()?, certificate.signature.as_bytes()?);
        (as_sequence(&root.subject)? == certificate.tbs_certificate.issuer.to_der().ok()?)
            .then_some(())?;
        let key = as_sequence(&root.subject_public_key_info)?.into();
        let key = webpki::RawPublicKeyEntity::try_from(&key).ok()?;
        self.algorithms.all.iter().find_map(|it| key.verify_signature(*it, &signed, signature).ok())
    }

    /// Constraints on names do not cover a common name, so no issuer that has any may vouch for a certificate that has no other.
    fn check_issuer(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        roots: &RootCertStore,
        now: UnixTime,
    ) -> Result<(), Error> {
        let verify = |roots, intermediates| {
            let (parsed, algorithms) = (certificate.try_into()?, self.algorithms.all);
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                roots,
                intermediates,
                now,
                algorithms,
            )
        };
        let Some(plain) = Certificate::from_der(certificate).ok().filter(|it| {
            let it = &it.tbs_certificate;
            it.version == Version::V1 && it.extensions.is_none()
                || self.checks_name && has_no_alternative_names(it)
        }) else {
            return verify(roots, intermediates);
        };
        let free = roots.roots.iter().filter(|it| it.name_constraints.is_none());
        let roots = RootCertStore::from_iter(free.cloned());
        if plain.tbs_certificate.extensions.is_none()
            && roots.roots.iter().any(|it| self.has_signed(it, &plain).is_some())
        {
            return check_dates(certificate, now);
        }
        let is_free = |it: &&CertificateDer<'_>| {
            parse(it).is_ok_and(|it| matches!(it.get::<NameConstraints>(), Ok(None)))
        };
        verify(&roots, &Vec::from_iter(intermediates.iter().filter(is_free).cloned()))
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        match self.given.iter().any(|it| it == certificate) {
            true => check_dates(certificate, now)?,
            false => self.check_issuer(certificate, intermediates, roots, now)?,
        }
        if self.checks_name && !parse(certificate).is_ok_and(|it| has_common_name(&it, name)) {
            verify_server_name(&certificate.try_into()?, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = public_key(certificate)?;
        let key =
            webpki::RawPublicKeyEntity::try_from(&key).or(Err(CertificateError::BadEncoding))?;
        let of_scheme =
            self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signed.scheme);
        let mut algorithms = of_scheme.flat_map(|(_, algorithms)| *algorithms);
        match algorithms.any(|it| key.verify_signature(*it, message, signed.signature()).is_ok()) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(
            message,
            &public_key(certificate)?,
            signed,
            &self.algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
