//! What the holder of `ca.key` can do beyond making nodes: sign a token, and replace the authority itself.
//!
//! A *signed* token needs no grant. It can found the cluster, or have itself granted, and nothing else.
//!
//! A *countersignature* goes with a token that has a grant, to a node that cannot tell whether that has been revoked.
//! It names the node, so that no other can use it.
//!
//! The authority is replaced in three steps, and every node restarts between them, so that any two nodes always
//! trust each other. Each step can be repeated.

use std::fs;

use rcgen::{Issuer, KeyPair, SigningKey};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use waypoint_map::{Membership, NodeId};
use webpki::EndEntityCert;

use crate::credentials::{authority_params, generate_key, new_identity, read_key};
use crate::files::{self, PUBLIC, SECRET};
use crate::{Cluster, Error, Token, scope};

const JOINT: &str = "~signed~";
const CERTIFICATE_BEGINS: &str = "-----BEGIN CERTIFICATE-----";

/// The certificates in `ca.pem`: one, or two while the authority is being replaced.
pub struct Authorities(pub(crate) Vec<CertificateDer<'static>>);

impl Token {
    pub fn is_signed(&self) -> bool {
        self.0.contains(JOINT)
    }
}

impl Authorities {
    /// The token without its signature, if that is one of theirs.
    pub fn verify(&self, signed: &Token) -> Option<Token> {
        let (token, signature) = signed.0.split_once(JOINT)?;
        Token::parse(token).filter(|token| self.have_signed(&statement(token), signature))
    }

    pub fn have_countersigned(&self, token: &Token, node: NodeId, signature: &str) -> bool {
        self.have_signed(&statement_for(node, token), signature)
    }

    fn have_signed(&self, message: &[u8], signature: &str) -> bool {
        let Ok(signature) = hex::decode(signature) else { return false };
        let algorithm = webpki::ring::ECDSA_P256_SHA256;
        let mut keys = self.0.iter().flat_map(EndEntityCert::try_from);
        keys.any(|key| key.verify_signature(algorithm, message, &signature).is_ok())
    }
}

/// Countersigns the directory's own token.
pub struct Countersigner {
    key: KeyPair,
    token: Token,
}

impl Countersigner {
    pub fn sign_for(&self, node: NodeId) -> Option<String> {
        self.key.sign(&statement_for(node, &self.token)).ok().map(hex::encode)
    }
}

impl Cluster {
    pub fn authorities(&self) -> Result<Authorities, Error> {
        let path = self.layout.authority_certificate();
        let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&files::read(&path)?).collect();
        match all.map_err(|error| Error::damaged(&path, error))? {
            all if all.is_empty() => Err(Error::damaged(&path, "it holds no certificate")),
            all => Ok(Authorities(all)),
        }
    }

    pub fn has_authority_key(&self) -> bool {
        self.layout.authority_key().exists()
    }

    pub fn sign(&self, token: &Token) -> Result<Token, Error> {
        let signature = read_key(&self.layout.authority_key())?.sign(&statement(token))?;
        Ok(Token([&*token.0, JOINT, &hex::encode(signature)].concat()))
    }

    /// `None` unless the directory has this token, and `ca.key`.
    pub fn countersigner_of(&self, token: &Token) -> Option<Countersigner> {
        let key = read_key(&self.layout.authority_key()).ok()?;
        self.has_token(token).then(|| Countersigner { key, token: token.clone() })
    }

    /// Makes the next authority, and adds it to `ca.pem`. It is limited to the cluster's own names.
    pub fn begin_rotation(&self) -> Result<(), Error> {
        let (next, (old, new)) = (self.layout.next_authority_key(), self.old_and_new()?);
        if !next.exists() {
            if new.is_some() {
                return Err(out_of_turn("finish"));
            }
            files::replace(&next, SECRET, &generate_key()?.serialize_pem())?;
        }
        let new = scope::certify(self.id(), &read_key(&next)?, &scope::hosts_of(self.map()))?;
        files::replace(&self.layout.authority_certificate(), PUBLIC, &(old + &new))
    }

    /// Has the next authority issue every node's certificate, and makes it the current one.
    pub fn switch_authority(&self) -> Result<(), Error> {
        let next = self.layout.next_authority_key();
        self.old_and_new()?.1.ok_or_else(|| out_of_turn("begin"))?;
        if !next.exists() {
            return Ok(());
        }
        let issuer = Issuer::new(authority_params(self.id())?, read_key(&next)?);
        let nodes = self.map().node_ids().zip(&self.map().nodes);
        for (id, node) in nodes.filter(|(_, node)| node.membership != Membership::Removed) {
            let identity = new_identity(&issuer, id, &node.host)?;
            files::replace(&self.layout.identity(id), SECRET, &identity)?;
        }
        let key = self.layout.authority_key();
        fs::rename(next, &key).map_err(|cause| Error::io("replace", &key, cause))?;
        files::sync_directory(&self.layout.credentials())
    }

    /// The authority that [`Cluster::finish_rotation`] would leave.
    pub fn lasting_authority(&self) -> Result<Authorities, Error> {
        if self.layout.next_authority_key().exists() {
            return Err(out_of_turn("switch"));
        }
        Ok(Authorities(self.authorities()?.0.into_iter().take(2).next_back().into_iter().collect()))
    }

    /// Takes the old authority out of `ca.pem`.
    pub fn finish_rotation(&self) -> Result<(), Error> {
        self.lasting_authority()?;
        let (old, new) = self.old_and_new()?;
        files::replace(&self.layout.authority_certificate(), PUBLIC, &new.unwrap_or(old))
    }

    pub(crate) fn old_and_new(&self) -> Result<(String, Option<String>), Error> {
        self.authorities()?;
        let pem = files::read(&self.layout.authority_certificate())?;
        let pem = String::from_utf8_lossy(&pem);
        let whole = |rest: &str| format!("{CERTIFICATE_BEGINS}{}\n", rest.trim_end());
        let mut each = pem.split(CERTIFICATE_BEGINS).skip(1).map(whole);
        Ok((each.next().unwrap_or_default(), each.next()))
    }
}

fn out_of_turn(step: &str) -> Error {
    Error::BadOptions(format!("`waypoint cluster rotate-certificates {step}` must come first"))
}

fn statement(token: &Token) -> Vec<u8> {
    [b"Waypoint operator's token ".as_slice(), &token.hash().0].concat()
}

fn statement_for(node: NodeId, token: &Token) -> Vec<u8> {
    [b"Waypoint countersignature ".as_slice(), &node.0.to_le_bytes(), &token.hash().0].concat()
}
