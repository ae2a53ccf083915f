//! Bearer tokens: the operator's, and the ones that the operator issues to owners.
//!
//! An owner's token has the form `OWNER.SECRET.MARK`, and the cluster stores only its hash. The
//! owner's name lets a client compute the full names of its batches, and so their registrars. The
//! mark is a signature made with the operator's token. It grants nothing, but it lets a node with
//! an old map recognise a new token, and tell the client to try another node instead of rejecting
//! the token.

use std::fmt;
use std::path::Path;

use subtle::ConstantTimeEq;
use waypoint_map::TokenHash;

use crate::Error;
use crate::credentials::random_bits;
use crate::files::{self, SECRET};

const MARK_DIGITS: usize = 16;

/// A bearer token. Its `Debug` output is hidden, so that it is not logged by accident.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    /// Returns `None` unless the text is valid in an HTTP header.
    pub fn parse(text: &str) -> Option<Token> {
        let text = text.trim();
        let is_sound = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        is_sound.then(|| Token(text.to_owned()))
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    /// Compares in constant time, so that the timing does not reveal where the tokens differ.
    pub fn matches(&self, offered: &str) -> bool {
        self.0.as_bytes().ct_eq(offered.as_bytes()).into()
    }

    pub fn hash(&self) -> TokenHash {
        TokenHash(blake3::hash(self.0.as_bytes()).into())
    }

    /// The owner that the token names, unverified, or `None` for the operator's token.
    pub fn owner(&self) -> Option<&str> {
        self.0.split_once('.').map(|(owner, _)| owner)
    }

    /// Makes a new owner's token, which the cluster does not accept until it has been given the
    /// hash.
    pub fn issue(&self, owner: &str) -> Result<Token, Error> {
        let secret = format!("{owner}.{:032x}", random_bits()?);
        Ok(Token(format!("{secret}.{}", self.mark(&secret).0)))
    }

    pub fn has_issued(&self, token: &Token) -> bool {
        token.0.rsplit_once('.').is_some_and(|(secret, mark)| self.mark(secret).matches(mark))
    }

    /// A keyed hash of the parts, which only a holder of this token can compute.
    fn sign(&self, parts: &[&[u8]]) -> blake3::Hash {
        let key = blake3::derive_key("Waypoint token signature 1", self.0.as_bytes());
        let mut hasher = blake3::Hasher::new_keyed(&key);
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher.finalize()
    }

    /// Writes the token to a new file that only the current user can read.
    pub fn write(&self, path: &Path) -> Result<(), Error> {
        files::create(path, SECRET, &format!("{}\n", self.0))
    }

    fn mark(&self, secret: &str) -> Token {
        Token(self.sign(&[b"mark", secret.as_bytes()]).to_hex()[..MARK_DIGITS].to_owned())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(hidden)")
    }
}
