//! A launch keeps the rights of the token that launched it. New code must not get more than the token that supplies it has.

use waypoint_api::Problem;
use waypoint_place::{Address, HeldLaunch, HoldCommand, HoldReply, Limits};

use super::Retrier;
use crate::http::gateway::unexpected;

const WIDER: &str =
    "it may use tables that this token may not, so only the operator can give it new code";

impl Retrier {
    /// Refuses the launch unless the caller may use every table that it may.
    pub(super) async fn may_give_code(
        &self,
        launch: &HeldLaunch,
        address: Address,
    ) -> Result<bool, Problem> {
        let Some(owner) = self.call.caller.owner().filter(|it| it.tables.is_some()) else {
            return Ok(true);
        };
        let command = HoldCommand::Tables { launch: self.selection.key(&launch.id), address };
        match self.call.ask_about_holds(address.place, command).await? {
            HoldReply::Tables(Some(Some(tables))) if tables.iter().all(|it| owner.may_use(it)) => {
                return Ok(true);
            }
            HoldReply::Tables(Some(_)) => self.refuse(launch, WIDER.to_owned()),
            HoldReply::Tables(None) => {}
            _ => return Err(unexpected()),
        }
        Ok(false)
    }

    pub(super) fn within_ceilings(&self, limits: Limits) -> Limits {
        let Some(owner) = self.call.caller.owner().filter(|_| self.translator.is_some()) else {
            return limits;
        };
        let Limits { fuel, memory_bytes, children, mailbox } = owner.ceilings;
        Limits {
            fuel: limits.fuel.min(fuel),
            memory_bytes: limits.memory_bytes.min(memory_bytes),
            children: limits.children.min(children),
            mailbox: limits.mailbox.min(mailbox),
        }
    }
}
