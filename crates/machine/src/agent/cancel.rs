//! What a host must know to raise `Cancelled` in an agent.

use super::Request;
use crate::program::{ModuleId, Program};

impl Program {
    /// Whether its library has `Cancelled`. The authors of an older program did not expect that exception, so
    /// its agents can only be killed.
    pub fn can_unwind(&self) -> bool {
        self.global(ModuleId::PRELUDE, "_Cancelled").is_some()
    }
}

impl Request {
    /// Whether it ends a step.
    pub fn is_wait(&self) -> bool {
        use Request::*;
        match self {
            Go { .. } | Sleep { .. } | Receive { .. } | Join { .. } => true,
            SleepUntil { .. } | Call { .. } | TakeCall | RemoteTable { .. } => true,
            Outside { .. } | EndTransaction { .. } => true,
            IsBound { .. } => false,
            Here | Places | Now | SteadyClock | Random { .. } | Table { .. } => false,
            NewHandle | Spawn { .. } | Send { .. } | Reply { .. } => false,
        }
    }
}
