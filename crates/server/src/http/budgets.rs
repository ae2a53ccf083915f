//! The budget of a launch, and the ceilings that the operator sets on an owner's.

use waypoint_api::{self as api, Code, DEFAULT_CEILINGS, Problem};
use waypoint_machine::Budget;
use waypoint_node::Owner;
use waypoint_place::Limits;

use crate::memory_limit::agent_bytes_max;

/// Returns a launch's budget, or an error if it exceeds the owner's ceilings. A limit that was not
/// given has its default, or the ceiling if that is lower. The operator has no ceilings.
pub fn of_launch(given: api::Limits, owner: Option<&Owner>) -> Result<Limits, Problem> {
    let default = Limits::default();
    let choose = |name: &str, given: Option<u64>, field: fn(&Limits) -> u64| {
        let ceiling = owner.map_or(u64::MAX, |owner| field(&owner.ceilings));
        match given.unwrap_or(field(&default).min(ceiling)) {
            wanted if wanted <= ceiling => Ok(wanted),
            wanted => Err(Problem::new(
                Code::Forbidden,
                format!(
                    "the budget's {name} is {wanted}, but this token's ceiling is {ceiling}. Ask for \
                     less, or ask the operator for a token with a higher ceiling"
                ),
            )),
        }
    };
    Ok(Limits {
        fuel: choose("fuel (--fuel)", given.fuel, |it| it.fuel)?,
        memory_bytes: choose("memory in bytes (--max-memory)", given.memory_bytes, |it| {
            it.memory_bytes
        })?,
        children: choose("number of children (--max-children)", given.children, |it| it.children)?,
        mailbox: choose("mailbox size (--max-mailbox)", given.mailbox, |it| it.mailbox)?,
    })
}

/// A top level has the default fuel and memory, or those that were given if they are more.
pub fn top_level_budget(given: api::Limits) -> Budget {
    let least = Budget::default();
    Budget {
        fuel: given.fuel.unwrap_or(0).max(least.fuel),
        memory_bytes: given.memory_bytes.unwrap_or(0).clamp(least.memory_bytes, agent_bytes_max()),
    }
}

/// The budget of a top level that a node runs. It is the one that the command would give it, unless
/// the limits are over the owner's ceilings.
pub fn of_build(given: api::Limits, owner: Option<&Owner>) -> Budget {
    of_launch(given, owner).map_or_else(|_| Budget::default(), |_| top_level_budget(given))
}

pub fn ceilings(given: api::Limits) -> Limits {
    with_defaults(given, DEFAULT_CEILINGS)
}

pub fn with_defaults(given: api::Limits, defaults: Limits) -> Limits {
    Limits {
        fuel: given.fuel.unwrap_or(defaults.fuel),
        memory_bytes: given.memory_bytes.unwrap_or(defaults.memory_bytes),
        children: given.children.unwrap_or(defaults.children),
        mailbox: given.mailbox.unwrap_or(defaults.mailbox),
    }
}

pub fn publish(limits: Limits) -> api::Limits {
    api::Limits {
        fuel: Some(limits.fuel),
        memory_bytes: Some(limits.memory_bytes),
        children: Some(limits.children),
        mailbox: Some(limits.mailbox),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_gives_an_owners_top_level_the_budget_that_the_command_gives_it() {
        let limits = api::Limits { fuel: Some(DEFAULT_CEILINGS.fuel), ..Default::default() };
        let owner = Owner {
            name: "ann".into(),
            tables: None,
            ceilings: ceilings(limits),
            terms: Default::default(),
        };
        assert_eq!(of_build(limits, Some(&owner)).fuel, top_level_budget(limits).fuel);
        let unlimited = api::Limits { fuel: Some(u64::MAX), ..limits };
        assert_eq!(of_build(unlimited, Some(&owner)), Budget::default());
        assert_eq!(of_build(unlimited, None).fuel, u64::MAX);
    }
}
