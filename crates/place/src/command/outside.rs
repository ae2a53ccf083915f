//! The commands that concern resources outside the cluster.

use serde::{Deserialize, Serialize};

use crate::ids::{Name, SessionId};
use crate::outside::{Attempt, AttemptResult, Binding, Divergence};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OutsideCommand {
    /// `Done`. Binds or unbinds a name. Each such command uses a new session, and is ignored once one from a later
    /// session has applied. So a late duplicate cannot bring an old secret back. An unbinding is `Busy` while a call
    /// may still have its effect. `cluster` is the same in a cluster that is restored from a backup.
    Bind { name: Name, binding: Option<Binding>, session: SessionId, cluster: Name },
    /// `Resources`.
    List,
    /// `Done`. The host tells of an [`Exchange`](crate::Exchange).
    Report(Attempt, AttemptResult),
    /// `Resumed`, and `Busy` until the database has been read. A repeat has the same session.
    Resume { name: Name, session: SessionId },
    /// `HasCommits`: whether anything may have committed in the database that has this name. Since version 14.
    HasCommits(Name),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OutsideReply {
    Resources(Vec<ResourceStatus>),
    Resumed(Divergence),
    HasCommits(bool),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResourceStatus {
    pub name: Name,
    pub binding: Binding,
    /// How many have no answer yet.
    pub calls: u64,
    /// Why the latest attempt failed, if any calls still wait.
    pub trouble: Option<String>,
}

impl From<OutsideCommand> for super::Command {
    fn from(command: OutsideCommand) -> super::Command {
        super::Command::Outside(Box::new(command))
    }
}

impl OutsideCommand {
    pub(super) fn size_bytes(&self) -> usize {
        match self {
            OutsideCommand::Report(_, result) => result.size_bytes(),
            _ => 0,
        }
    }
}
