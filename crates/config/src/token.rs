//! Bearer tokens: the operator's, and those that it issues to owners.
//!
//! An owner's token is `OWNER.SECRET.MARK`. The cluster knows it only by its hash. The name lets a
//! client work out where its batches have their homes. The mark is made with the operator's token,
//! and grants nothing: it lets a node whose map is behind say "ask another" instead of "wrong".

use std::fmt;
use std::path::Path;

use subtle::ConstantTimeEq;
use waypoint_node::TokenHash;

use crate::Error;
use crate::credentials::random_bits;
use crate::files::{self, SECRET};

const MARK_DIGITS: usize = 16;

/// A bearer token. It never shows itself by accident.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    /// `None` unless it could be put in a header.
    pub fn parse(text: &str) -> Option<Token> {
        let text = text.trim();
        let is_sound = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        is_sound.then(|| Token(text.to_owned()))
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    /// Takes the same time wherever the first difference lies.
    pub fn matches(&self, offered: &str) -> bool {
        self.0.as_bytes().ct_eq(offered.as_bytes()).into()
    }

    pub fn hash(&self) -> TokenHash {
        TokenHash(blake3::hash(self.0.as_bytes()).into())
    }

    /// Whose it claims to be, or `None` for the operator's.
    pub fn owner(&self) -> Option<&str> {
        self.0.split_once('.').map(|(owner, _)| owner)
    }

    /// A new token, which is good for nothing until the cluster has been given its hash.
    pub fn issue(&self, owner: &str) -> Result<Token, Error> {
        let secret = format!("{owner}.{:032x}", random_bits()?);
        Ok(Token(format!("{secret}.{}", self.mark(&secret).0)))
    }

    pub fn has_issued(&self, token: &Token) -> bool {
        token.0.rsplit_once('.').is_some_and(|(secret, mark)| self.mark(secret).matches(mark))
    }

    /// What only a holder of this token can work out from the parts.
    pub fn sign(&self, parts: &[&[u8]]) -> blake3::Hash {
        let key = blake3::derive_key("Waypoint token signature 1", self.0.as_bytes());
        let mut hasher = blake3::Hasher::new_keyed(&key);
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher.finalize()
    }

    /// To a new file that only its user can read.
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
