//! The ways in which a night can be wrong.

use std::ops::RangeInclusive;

use super::chain::{Break, Row};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("launch {id} was acknowledged, but has no result")]
    NoResult { id: String },
    #[error("launch {id} has two results")]
    TwoResults { id: String },
    #[error("there is a result for {id}, which was never launched")]
    NeverLaunched { id: String },
    #[error("the result of {id} cannot be read: {reason}")]
    Unreadable { id: String, reason: String },
    #[error("the findings of {id} leave its route at stop {stop}")]
    OffRoute { id: String, stop: usize },
    #[error("{id} was launched with version {launched}, but ran version {ran}")]
    WrongVersion { id: String, launched: u64, ran: u64 },
    #[error("the cargo of {id} has the wrong digest")]
    WrongCargo { id: String },
    #[error("the answers that {id} had from its partner do not follow from its findings")]
    WrongAnswers { id: String },
    #[error("{key} at {depot}: {cause}")]
    BrokenChain { depot: String, key: String, cause: Break },
    #[error("{key} at {depot} should end with qty {} and rev {}, but is {found}", .end.qty, .end.rev)]
    WrongRow { depot: String, key: String, end: Row, found: String },
    #[error("the old lots that {id} counted, or its arithmetic, are wrong")]
    WrongWork { id: String },
    #[error("{key} at {depot} has not had exactly the corrections of its visits")]
    WrongCorrections { depot: String, key: String },
    #[error("{key} at {depot} is not the row that was loaded there: it is {found}")]
    SpoiltRow { depot: String, key: String, found: String },
    #[error("a clerk read {found} as the tally of writes at {depot}, which was in {possible:?}")]
    WrongTally { depot: String, found: String, possible: RangeInclusive<u64> },
    #[error("{id} should return {expected}, but gave {found}")]
    WrongResult { id: String, expected: String, found: String },
    #[error("{place} still holds {agents} agents and {in_doubt} hops in doubt")]
    LeftBehind { place: String, agents: u64, in_doubt: u64 },
    #[error("the ledger does not have exactly one line for each visit to {key} at {depot}")]
    WrongLedger { depot: String, key: String },
}
