//! Who may use the cluster.
//!
//! The map lists the hash of every token, so any node can check one without asking another.
//! A revoked token stays listed until thousands of others have been granted or revoked, so that a late copy of the edit
//! that granted it finds nothing to do. The list may thus lack any token or name, and what it lacks is allowed nothing.

use std::fmt;

use serde::{Deserialize, Serialize};
use waypoint_place::{Limits, Name};

/// The most tokens that can be valid at once. This and the next bound the size of the map, which every node receives
/// in full at each change.
const TOKENS_MAX: usize = 8192;
/// So many of the latest grants are listed even if they have been revoked or have expired.
const GRANTS_REMEMBERED: usize = 4096;
/// The name in an operator's token, unless it is given another.
pub const OPERATOR: &str = "operator";
/// The label of a token that was made for the cluster's directory.
pub const DIRECTORY_LABEL: &str = "operator.token";
/// For a token of the cluster's directory, which needs no seals.
const NO_KEY: SealKey = SealKey([0; 32]);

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
    pub terms: TokenTerms,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenTerms {
    pub role: Role,
    /// In seconds since 1970, by the clock of the node that is asked.
    pub expires_at: Option<u64>,
    pub label: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Uses its own batches, and its tables.
    #[default]
    Owner,
    /// Sees what its owner sees, and changes nothing.
    Reader,
    /// Reads the metrics.
    Metrics,
    /// May do anything.
    Operator,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub grants: Vec<Grant>,
    /// The operator's token from release 0.1.0, of which every node held a copy.
    #[serde(default)]
    pub adopted: Option<TokenHash>,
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

/// The time by which an edit judges which tokens have expired, in seconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnixTime(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessEdit {
    /// The key is used only if this is the owner's first token.
    Grant(TokenHash, Owner, SealKey, UnixTime),
    Revoke(TokenHash, UnixTime),
    /// Makes this the operator's token, unless there is one.
    Adopt(TokenHash),
    /// Like `Revoke` for each, in one edit. It passes over those that have been forgotten.
    RevokeAll(Vec<TokenHash>, UnixTime),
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
    #[error(
        "the cluster has {TOKENS_MAX} valid tokens, which is the most that it can list, so revoke some first"
    )]
    TooMany,
    #[error("this is the operator's last token, so create another first")]
    LastOperator,
    #[error(
        "no token of that owner says which tables it may use, so name the reader's tables, or create \
         the owner's token first"
    )]
    UnknownTables,
}

impl Access {
    /// The search does not take constant time. Its timing can reveal hashes, but not the tokens behind
    /// them.
    pub fn find(&self, hash: TokenHash) -> Option<&Grant> {
        self.grants.iter().find(|grant| grant.hash == hash)
    }

    /// Only a cluster that has just been upgraded lacks one.
    pub fn has_an_operator(&self) -> bool {
        self.operators().next().is_some()
    }

    pub fn is_adopted_token_valid(&self) -> bool {
        self.operators().any(|hash| Some(hash) == self.adopted)
    }

    /// As any of its valid tokens describes it.
    fn owner_named(&self, name: &str, now: UnixTime) -> Option<&Owner> {
        let mut owners = self.valid(now).map(|(_, owner)| owner);
        owners.find(|owner| *owner.name == *name && owner.terms.role.has_batches())
    }

    /// The tables of a reader's token that names none.
    pub fn tables_for_reader(
        &self,
        name: &str,
        now: UnixTime,
    ) -> Result<Option<Vec<Name>>, AccessError> {
        if let Some(owner) = self.owner_named(name, now) {
            return Ok(owner.tables.clone());
        }
        // Only the latest counts, because an earlier one may have had more tables.
        let mut own = self.grants.iter().filter(|it| *it.holder == *name).map(|it| &it.owner);
        match own.rfind(|it| it.as_ref().is_none_or(|owner| owner.terms.role.has_batches())) {
            Some(Some(expired)) => Ok(expired.tables.clone()),
            Some(None) | None => Err(AccessError::UnknownTables),
        }
    }

    fn valid(&self, now: UnixTime) -> impl Iterator<Item = (TokenHash, &Owner)> {
        let unrevoked = self.grants.iter().filter_map(|it| Some((it.hash, it.owner.as_ref()?)));
        unrevoked.filter(move |(_, owner)| !owner.has_expired(now))
    }

    /// Leaves only this token valid, as the operator's.
    pub fn replace_all(&mut self, operator: TokenHash) -> Result<(), AccessError> {
        self.find(operator).map_or(Ok(()), |_| Err(AccessError::Taken))?;
        self.grants.iter_mut().for_each(Grant::revoke);
        self.add_operator(operator);
        Ok(())
    }

    pub fn add_operator(&mut self, hash: TokenHash) {
        let mut owner = Owner::new(OPERATOR, Role::Operator);
        owner.terms.label = Some(DIRECTORY_LABEL.to_owned());
        let owner = Some(owner);
        self.grants.push(Grant { hash, owner, holder: OPERATOR.into(), seal_key: NO_KEY });
    }

    fn operators(&self) -> impl Iterator<Item = TokenHash> {
        let is_operator = |it: &Owner| it.terms.role == Role::Operator;
        self.grants
            .iter()
            .filter(move |it| it.owner.as_ref().is_some_and(is_operator))
            .map(|it| it.hash)
    }

    pub(super) fn edit(&mut self, edit: &AccessEdit) -> Result<(), AccessError> {
        match edit {
            AccessEdit::Grant(hash, owner, key, now) => self.grant(*hash, owner, *key, *now),
            AccessEdit::Revoke(hash, now) => {
                let operators = self.valid(*now).filter(|(_, it)| it.terms.role == Role::Operator);
                if operators.map(|(hash, _)| hash).eq([*hash]) {
                    return Err(AccessError::LastOperator);
                }
                self.revoke(*hash)
            }
            AccessEdit::RevokeAll(hashes, now) => hashes.iter().try_for_each(|hash| {
                match self.edit(&AccessEdit::Revoke(*hash, *now)) {
                    Err(AccessError::UnknownToken) => Ok(()),
                    outcome => outcome,
                }
            }),
            AccessEdit::Adopt(hash) => {
                if !self.has_an_operator() {
                    self.add_operator(*hash);
                    self.adopted = Some(*hash);
                }
                Ok(())
            }
        }
    }

    /// The grant moves to the end of the list, so that it is remembered as long as a new one.
    fn revoke(&mut self, hash: TokenHash) -> Result<(), AccessError> {
        let at = self.grants.iter().position(|it| it.hash == hash);
        let at = at.ok_or(AccessError::UnknownToken)?;
        if self.grants[at].owner.is_some() {
            let mut grant = self.grants.remove(at);
            grant.revoke();
            self.grants.push(grant);
        }
        Ok(())
    }

    fn grant(
        &mut self,
        hash: TokenHash,
        owner: &Owner,
        key: SealKey,
        now: UnixTime,
    ) -> Result<(), AccessError> {
        if let Some(grant) = self.find(hash) {
            return (grant.owner.as_ref() == Some(owner)).then_some(()).ok_or(AccessError::Taken);
        }
        let other = self.owner_named(&owner.name, now).filter(|_| owner.terms.role.has_batches());
        if other.is_some_and(|other| other.tables != owner.tables) {
            return Err(AccessError::OtherTables);
        }
        if self.valid(now).count() >= TOKENS_MAX && owner.terms.role != Role::Operator {
            return Err(AccessError::TooMany);
        }
        let holder = owner.name.clone();
        let earlier = self.grants.iter().find(|it| it.holder == holder && it.seal_key != NO_KEY);
        let seal_key = earlier.map_or(key, |grant| grant.seal_key);
        self.grants.push(Grant { hash, owner: Some(owner.clone()), holder, seal_key });
        self.forget_old_grants(now);
        Ok(())
    }

    /// The oldest go first, so the latest that is listed for a holder is its latest, unless it is valid. The directory's
    /// tokens stay, because `ca.key` has signed them, and a signed token that is not listed can have itself granted.
    fn forget_old_grants(&mut self, now: UnixTime) {
        let old = ..self.grants.len().saturating_sub(GRANTS_REMEMBERED);
        let is_over = |it: &mut Grant| {
            it.seal_key != NO_KEY && it.owner.as_ref().is_none_or(|it| it.has_expired(now))
        };
        self.grants.extract_if(old, is_over).for_each(drop);
    }
}

impl Grant {
    fn revoke(&mut self) {
        let is_directorys = |it: Owner| {
            it.terms.role == Role::Operator && it.terms.label.as_deref() == Some(DIRECTORY_LABEL)
        };
        if self.owner.take().is_some_and(is_directorys) {
            self.seal_key = NO_KEY;
        }
    }
}

impl Role {
    pub fn has_batches(self) -> bool {
        matches!(self, Role::Owner | Role::Reader)
    }
}

impl Owner {
    pub fn new(name: &str, role: Role) -> Owner {
        let terms = TokenTerms { role, ..TokenTerms::default() };
        Owner { name: name.into(), tables: None, ceilings: Limits::default(), terms }
    }

    pub fn has_expired(&self, UnixTime(now): UnixTime) -> bool {
        self.terms.expires_at.is_some_and(|at| now >= at)
    }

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
        let owner = Owner::new("ann", Role::Owner);
        let seal_key = SealKey([2; 32]);
        let grant = AccessEdit::Grant(hash, owner, seal_key, UnixTime(0));
        for edit in [
            &grant,
            &grant,
            &AccessEdit::Revoke(hash, UnixTime(0)),
            &AccessEdit::Revoke(hash, UnixTime(0)),
        ] {
            access.edit(edit).unwrap();
        }
        assert_eq!(access.edit(&grant), Err(AccessError::Taken));
        assert_eq!(access.grants, [Grant { hash, owner: None, holder: "ann".into(), seal_key }]);
    }

    fn numbered(number: usize) -> TokenHash {
        let mut hash = [0; 32];
        hash[..8].copy_from_slice(&(number as u64).to_le_bytes());
        TokenHash(hash)
    }

    fn grant(number: usize, expires_at: Option<u64>) -> AccessEdit {
        let mut owner = Owner::new("ann", Role::Owner);
        owner.terms.expires_at = expires_at;
        let key = SealKey(numbered(number + 1).0);
        AccessEdit::Grant(numbered(number), owner, key, UnixTime(number as u64))
    }

    #[test]
    fn tokens_that_are_revoked_or_expire_leave_room_for_ever() {
        let (mut access, last) = (Access::default(), TOKENS_MAX + 100);
        access.edit(&grant(0, None)).unwrap();
        for number in 1..=last {
            let expires_at = (number % 2 == 0).then_some(number as u64 + 1);
            access.edit(&grant(number, expires_at)).unwrap();
            if expires_at.is_none() {
                access.edit(&AccessEdit::Revoke(numbered(number), UnixTime(0))).unwrap();
            }
        }
        assert_eq!(access.grants.len(), 1 + GRANTS_REMEMBERED);
        assert!(access.find(numbered(0)).is_some_and(|it| it.owner.is_some()));
        assert!(access.grants.iter().all(|it| it.seal_key == access.grants[0].seal_key));
        let late = grant(last - GRANTS_REMEMBERED + 1, None);
        assert_eq!(access.edit(&late), Err(AccessError::Taken));
    }

    /// Grants enough tokens that expire at once for every earlier one to be forgotten.
    fn grant_many(access: &mut Access) {
        for number in 10..10 + GRANTS_REMEMBERED {
            access.edit(&grant(number, Some(0))).unwrap();
        }
    }

    #[test]
    fn an_old_token_is_remembered_from_the_time_of_its_revocation() {
        let mut access = Access::default();
        access.edit(&grant(0, None)).unwrap();
        grant_many(&mut access);
        access.edit(&AccessEdit::Revoke(numbered(0), UnixTime(0))).unwrap();
        access.edit(&grant(1, None)).unwrap();
        assert_eq!(access.edit(&grant(0, None)), Err(AccessError::Taken));
    }

    #[test]
    fn a_reader_gets_no_tables_from_a_name_that_is_unknown_or_forgotten() {
        let mut access = Access::default();
        let mut bob = Owner::new("bob", Role::Owner);
        (bob.tables, bob.terms.expires_at) = (Some(vec!["inventory".into()]), Some(1));
        let tables = |access: &Access, name| access.tables_for_reader(name, UnixTime(5));
        let edit = AccessEdit::Grant(numbered(0), bob.clone(), SealKey([1; 32]), UnixTime(0));
        access.edit(&edit).unwrap();
        assert_eq!(tables(&access, "bob"), Ok(bob.tables));
        assert_eq!(tables(&access, "bbo"), Err(AccessError::UnknownTables));
        grant_many(&mut access);
        assert_eq!(tables(&access, "bob"), Err(AccessError::UnknownTables));
    }

    #[test]
    fn a_revoked_token_of_the_directory_is_never_granted_again() {
        let (mut access, mut operator) = (Access::default(), Owner::new(OPERATOR, Role::Operator));
        operator.terms.label = Some(DIRECTORY_LABEL.to_owned());
        let grant = |number| {
            AccessEdit::Grant(numbered(number), operator.clone(), SealKey([1; 32]), UnixTime(0))
        };
        for edit in [grant(0), grant(1), AccessEdit::Revoke(numbered(0), UnixTime(0))] {
            access.edit(&edit).unwrap();
        }
        grant_many(&mut access);
        assert_eq!(access.edit(&grant(0)), Err(AccessError::Taken));
    }

    #[test]
    fn only_so_many_tokens_are_valid_at_once() {
        let mut access = Access::default();
        (0..TOKENS_MAX).for_each(|number| access.edit(&grant(number, None)).unwrap());
        assert_eq!(access.edit(&grant(TOKENS_MAX, None)), Err(AccessError::TooMany));
        access.edit(&AccessEdit::Revoke(numbered(7), UnixTime(0))).unwrap();
        access.edit(&grant(TOKENS_MAX, None)).unwrap();
    }

    #[test]
    fn an_old_file_is_adopted_once_and_the_last_operator_stays() {
        let (mut access, [old, new]) = (Access::default(), [1, 2].map(|it| TokenHash([it; 32])));
        access.edit(&AccessEdit::Adopt(old)).unwrap();
        assert!(access.is_adopted_token_valid());
        assert_eq!(
            access.edit(&AccessEdit::Revoke(old, UnixTime(0))),
            Err(AccessError::LastOperator)
        );
        let grant = AccessEdit::Grant(
            new,
            Owner::new(OPERATOR, Role::Operator),
            SealKey([3; 32]),
            UnixTime(0),
        );
        for edit in [grant, AccessEdit::Revoke(old, UnixTime(0)), AccessEdit::Adopt(old)] {
            access.edit(&edit).unwrap();
        }
        assert!(access.operators().eq([new]) && !access.is_adopted_token_valid());
        assert_eq!(access.find(new).unwrap().seal_key, SealKey([3; 32]));
    }

    #[test]
    fn each_owner_keeps_the_seal_key_of_its_first_token() {
        let mut access = Access::default();
        for (number, name) in (1..).zip(["ann", "bob", "ann"]) {
            let owner = Owner::new(name, Role::Owner);
            let hash = TokenHash([number; 32]);
            access
                .edit(&AccessEdit::Grant(hash, owner, SealKey([number; 32]), UnixTime(0)))
                .unwrap();
            access.edit(&AccessEdit::Revoke(hash, UnixTime(0))).unwrap();
        }
        assert!(access.grants.iter().map(|grant| grant.seal_key.0[0]).eq([1, 2, 1]));
    }
}
