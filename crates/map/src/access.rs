//! Who may use the cluster, besides its operator.
//!
//! The map lists the hash of every owner's token, so any node can check one without asking another.
//! A revoked token stays listed: a late copy of the edit that granted it then finds nothing to do.

use std::fmt;

use serde::{Deserialize, Serialize};
use waypoint_place::{Limits, Name};

/// The most tokens that can ever be granted, counting revoked ones. The limit bounds the size of the
/// map, which every node receives in full at each change.
const TOKENS_MAX: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 32]);

/// The random secret with which nodes seal an owner's sessions and programs. No client is ever shown it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealKey(pub [u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub name: Name,
    /// The only tables that the owner and its agents may use, sorted, or `None` if there is no
    /// restriction.
    pub tables: Option<Vec<Name>>,
    /// The largest budget that a launch made with this token may have.
    pub ceilings: Limits,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub grants: Vec<Grant>,
    #[serde(default)]
    pub operator: Option<Succession>,
}

/// A node whose file has the operator's `old` token accepts the `new` one in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub old: TokenHash,
    pub new: TokenHash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub hash: TokenHash,
    /// `None` once it has been revoked.
    pub owner: Option<Owner>,
    /// Whose it is or was, so that a revocation can be repeated by that name.
    pub holder: Name,
    /// The same for all of a holder's tokens, so that its seals outlast any one of them.
    pub seal_key: SealKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessEdit {
    /// The key is used only if this is the owner's first token.
    Grant(TokenHash, Owner, SealKey),
    Revoke(TokenHash),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    #[error("there is no such token")]
    UnknownToken,
    #[error("a token with this hash has been revoked, or is another owner's")]
    Taken,
    /// An owner's tokens share their batches, so a token with fewer tables could read what another had
    /// fetched.
    #[error("all of an owner's tokens have the same tables, so revoke those that it has first")]
    OtherTables,
    #[error("the cluster has granted {TOKENS_MAX} tokens, which is the most that it can list")]
    TooMany,
}

impl Access {
    /// The search does not take constant time. Its timing can reveal hashes, but not the tokens behind
    /// them.
    pub fn find(&self, hash: TokenHash) -> Option<&Grant> {
        self.grants.iter().find(|grant| grant.hash == hash)
    }

    /// The operator's token, at a node whose file has this one.
    pub fn operators(&self, in_file: TokenHash) -> TokenHash {
        self.operator.filter(|it| it.old == in_file).map_or(in_file, |it| it.new)
    }

    pub(super) fn replace_all(&mut self, succession: Succession) {
        self.grants.iter_mut().for_each(|grant| grant.owner = None);
        self.operator = Some(succession);
    }

    pub(super) fn edit(&mut self, edit: &AccessEdit) -> Result<(), AccessError> {
        match edit {
            AccessEdit::Grant(hash, owner, key) => self.grant(*hash, owner, *key),
            AccessEdit::Revoke(hash) => {
                let grant = self.grants.iter_mut().find(|grant| grant.hash == *hash);
                grant.ok_or(AccessError::UnknownToken)?.owner = None;
                Ok(())
            }
        }
    }

    fn grant(&mut self, hash: TokenHash, owner: &Owner, key: SealKey) -> Result<(), AccessError> {
        if let Some(grant) = self.find(hash) {
            return (grant.owner.as_ref() == Some(owner)).then_some(()).ok_or(AccessError::Taken);
        }
        let mut owners = self.grants.iter().filter_map(|grant| grant.owner.as_ref());
        if owners.any(|other| other.name == owner.name && other.tables != owner.tables) {
            return Err(AccessError::OtherTables);
        }
        if self.grants.len() >= TOKENS_MAX {
            return Err(AccessError::TooMany);
        }
        let holder = owner.name.clone();
        let earlier = self.grants.iter().find(|grant| grant.holder == holder);
        let seal_key = earlier.map_or(key, |grant| grant.seal_key);
        self.grants.push(Grant { hash, owner: Some(owner.clone()), holder, seal_key });
        Ok(())
    }
}

impl Owner {
    pub fn may_use(&self, table: &str) -> bool {
        self.tables.as_ref().is_none_or(|tables| tables.iter().any(|name| **name == *table))
    }
}

impl fmt::Debug for SealKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SealKey(hidden)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_copy_of_a_grant_does_not_bring_a_revoked_token_back() {
        let (mut access, hash) = (Access::default(), TokenHash([1; 32]));
        let owner = Owner { name: "ann".into(), tables: None, ceilings: Limits::default() };
        let seal_key = SealKey([2; 32]);
        let grant = AccessEdit::Grant(hash, owner, seal_key);
        for edit in [&grant, &grant, &AccessEdit::Revoke(hash), &AccessEdit::Revoke(hash)] {
            access.edit(edit).unwrap();
        }
        assert_eq!(access.edit(&grant), Err(AccessError::Taken));
        assert_eq!(access.grants, [Grant { hash, owner: None, holder: "ann".into(), seal_key }]);
    }

    #[test]
    fn each_owner_keeps_the_seal_key_of_its_first_token() {
        let mut access = Access::default();
        for (number, name) in (1..).zip(["ann", "bob", "ann"]) {
            let owner = Owner { name: name.into(), tables: None, ceilings: Limits::default() };
            let hash = TokenHash([number; 32]);
            access.edit(&AccessEdit::Grant(hash, owner, SealKey([number; 32]))).unwrap();
            access.edit(&AccessEdit::Revoke(hash)).unwrap();
        }
        assert!(access.grants.iter().map(|grant| grant.seal_key.0[0]).eq([1, 2, 1]));
    }
}
