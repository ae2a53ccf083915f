//! Bearer tokens. The cluster stores only their hashes.
//!
//! An owner's token begins with `OWNER.`, which lets a client compute the full names of its batches, and so
//! their registrars. Every token ends with a *mark*, which is a checksum of the rest and of the cluster's id.
//! That grants nothing, but it lets a node with an old map recognise a new token, and tell the client to try
//! another node instead of rejecting it.
//!
//! A token that is made once no node of release 0.3 can serve has another mark. It tells a client, however old that
//! client's map is, to make no exception for a machine that passes for such a node.

use std::fmt;
use std::path::Path;

use waypoint_map::{ClusterMap, TokenHash};
use waypoint_place::VERSION_15;

use crate::Error;
use crate::credentials::random_bits;
use crate::files::{self, SECRET};

const MARK_DIGITS: usize = 16;
const JOINT: &str = "~then~";
const WITH_PROOF: &str = " with proof";

/// A bearer token. Its `Debug` output is hidden, so that it is not logged by accident.
#[derive(Clone)]
pub struct Token(pub(crate) String);

impl Token {
    /// Returns `None` unless the text is valid in an HTTP header.
    pub fn parse(text: &str) -> Option<Token> {
        let text = text.trim();
        let is_sound = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        is_sound.then(|| Token(text.to_owned()))
    }

    /// A new token, which the cluster does not accept until it has been given the hash.
    pub fn draw(cluster: &str, owner: Option<&str>) -> Result<Token, Error> {
        let secret = match owner {
            Some(owner) => format!("{owner}.{:032x}.", random_bits()?),
            None => format!("{:032x}{:016x}", random_bits()?, random_bits()? as u64),
        };
        Ok(Token(format!("{secret}{}", mark(cluster, &secret))))
    }

    /// Like `draw`, for a cluster that has this map or a later one.
    pub fn draw_for(cluster: &str, map: &ClusterMap, owner: Option<&str>) -> Result<Token, Error> {
        let token = Token::draw(cluster, owner)?;
        if map.cluster_version < VERSION_15 {
            return Ok(token);
        }
        let (secret, _) = token.secret_and_mark();
        Ok(Token(format!("{secret}{}", mark(cluster, &[secret, WITH_PROOF].concat()))))
    }

    /// Whether it lacks the mark that `draw_for` would give it with this map.
    pub fn is_outdated_by(&self, cluster: &str, map: &ClusterMap) -> bool {
        map.cluster_version >= VERSION_15 && !self.demands_proof(cluster)
    }

    /// The operator's token joined with a new one, unless it is such a pair already. A node accepts a pair if it
    /// accepts either half, so a replacement that is interrupted locks nobody out.
    pub fn with_successor(&self, cluster: &str) -> Result<Token, Error> {
        match self.0.contains(JOINT) {
            true => Ok(self.clone()),
            false => Ok(Token([&*self.0, JOINT, &Token::draw(cluster, None)?.0].concat())),
        }
    }

    /// The old and the new token of a pair. Any other token is both.
    pub fn halves(&self) -> (Token, Token) {
        let (old, new) = self.0.split_once(JOINT).unwrap_or((&self.0, &self.0));
        (Token(old.to_owned()), Token(new.to_owned()))
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    pub fn hash(&self) -> TokenHash {
        TokenHash(blake3::hash(self.0.as_bytes()).into())
    }

    /// The hash as the API writes it.
    pub fn hash_text(&self) -> String {
        hex::encode(self.hash().0)
    }

    /// The owner that the token names, unverified, or `None` for the operator's token.
    pub fn owner(&self) -> Option<&str> {
        self.0.split_once('.').map(|(owner, _)| owner)
    }

    pub fn was_drawn_for(&self, cluster: &str) -> bool {
        let (secret, given) = self.secret_and_mark();
        mark(cluster, secret) == given || self.demands_proof(cluster)
    }

    /// Whether every node that may be shown this token can prove that it knows its hash.
    pub fn demands_proof(&self, cluster: &str) -> bool {
        let (secret, given) = self.secret_and_mark();
        mark(cluster, &[secret, WITH_PROOF].concat()) == given
    }

    fn secret_and_mark(&self) -> (&str, &str) {
        self.0.split_at(self.0.len().saturating_sub(MARK_DIGITS))
    }

    /// Writes the token to a new file that only the current user can read.
    pub fn write(&self, path: &Path) -> Result<(), Error> {
        files::create(path, SECRET, &format!("{}\n", self.0))
    }
}

fn mark(cluster: &str, secret: &str) -> String {
    blake3::hash([cluster, secret].concat().as_bytes()).to_hex()[..MARK_DIGITS].to_owned()
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(hidden)")
    }
}
