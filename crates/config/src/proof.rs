//! How a node shows that it knows a token's hash, before a client sends it the token.
//!
//! The client names its token by an id, from which the hash does not follow. The node answers with a code over its own
//! certificate, whose key is the hash. The client checks that against the certificate of the connection. So a machine
//! that passes the question on to a real node gets an answer that is of no use to it. No challenge is needed, because
//! the handshake has just shown that the other end has that certificate's key.
//!
//! `python/waypoint/client/proof.py` does the same.

use waypoint_map::{NodeId, TokenHash};

use crate::{Cluster, Error};

impl Cluster {
    /// In DER. All are of one key.
    pub fn certificates_of(&self, node: NodeId) -> Result<Vec<Vec<u8>>, Error> {
        let own =
            self.identity(node)?.0.into_iter().filter(|it| crate::certificate_names(it, node));
        Ok(own.map(|it| it.to_vec()).collect())
    }
}

pub fn token_id(hash: TokenHash) -> blake3::Hash {
    blake3::keyed_hash(&hash.0, b"Waypoint token id")
}

/// `certificate` is in DER.
pub fn node_proof(hash: TokenHash, certificate: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&hash.0, &[b"Waypoint node proof", certificate].concat())
}
