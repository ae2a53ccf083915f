//! Bearer tokens: the operator's, and the ones that the operator issues to owners.
//!
//! An owner's token has the form `OWNER.SECRET.MARK`, and the cluster stores only its hash. The
//! owner's name lets a client compute the full names of its batches, and so their registrars. The
//! mark is a signature made with the hash of the operator's token.
//! It grants nothing, but it lets a node with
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
const JOINT: &str = "~then~";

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

    pub(crate) fn for_operator() -> Result<Token, Error> {
        Ok(Token(format!("{:032x}{:032x}", random_bits()?, random_bits()?)))
    }

    /// The operator's token joined with a new one, unless it is such a pair already. A node accepts a pair if it
    /// accepts either half, so a replacement that is interrupted locks nobody out.
    pub fn with_successor(&self) -> Result<Token, Error> {
        match self.0.contains(JOINT) {
            true => Ok(self.clone()),
            false => Ok(Token([&*self.0, JOINT, &Token::for_operator()?.0].concat())),
        }
    }

    /// The old and the new token of a pair. Any other token is both.
    pub fn halves(&self) -> (Token, Token) {
        let (old, new) = self.0.split_once(JOINT).unwrap_or((&self.0, &self.0));
        (Token(old.to_owned()), Token(new.to_owned()))
    }

    pub fn has_hash(&self, hash: TokenHash) -> bool {
        let (old, new) = self.halves();
        (old.hash().0.ct_eq(&hash.0) | new.hash().0.ct_eq(&hash.0)).into()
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
        Ok(Token(format!("{secret}.{}", mark(self.halves().1.hash(), &secret).0)))
    }

    pub fn is_issued_by(&self, operator: TokenHash) -> bool {
        self.0.rsplit_once('.').is_some_and(|(secret, given)| mark(operator, secret).matches(given))
    }

    /// Writes the token to a new file that only the current user can read.
    pub fn write(&self, path: &Path) -> Result<(), Error> {
        files::create(path, SECRET, &format!("{}\n", self.0))
    }
}

fn mark(operator: TokenHash, secret: &str) -> Token {
    Token(blake3::keyed_hash(&operator.0, secret.as_bytes()).to_hex()[..MARK_DIGITS].to_owned())
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(hidden)")
    }
}
