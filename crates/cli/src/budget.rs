//! The options that set an agent's budget, and the same options as ceilings on an owner's budgets.

use bytesize::ByteSize;
use waypoint_client::api;
use waypoint_machine::Budget;
use waypoint_place::Limits;

pub type BudgetOptions = LimitOptions<false>;
pub type Ceilings = LimitOptions<true>;

#[derive(clap::Args)]
#[command(next_help_heading = match ARE_CEILINGS {
    true => "Ceilings on the budgets of the token's launches",
    false => "Budget",
})]
pub struct LimitOptions<const ARE_CEILINGS: bool> {
    #[arg(long, value_name = "UNITS", visible_aliases = ARE_CEILINGS.then_some("max-fuel"),
        help = help("Fuel for each step, at about one unit an instruction", Self::defaults().fuel))]
    fuel: Option<u64>,
    #[arg(long, value_name = "SIZE", help = help(
        "Memory for each agent, such as 64MiB", format!("{}MiB", Self::defaults().memory_bytes >> 20)))]
    max_memory: Option<ByteSize>,
    #[arg(long, value_name = "COUNT",
        help = help("How many children each agent may have", Self::defaults().children))]
    max_children: Option<u64>,
    #[arg(long, value_name = "COUNT",
        help = help("How many unreceived messages each agent may have", Self::defaults().mailbox))]
    max_mailbox: Option<u64>,
}

fn help(meaning: &str, default: impl std::fmt::Display) -> String {
    format!("{meaning} [default: {default}]")
}

impl BudgetOptions {
    /// A top level is no agent, so a small budget for agents must not stop a program from being
    /// built. A large one is passed on, since there is no other way to give a top level more.
    pub fn top_level_budget(&self) -> Budget {
        waypoint_server::top_level_budget(self.limits())
    }
}

impl<const ARE_CEILINGS: bool> LimitOptions<ARE_CEILINGS> {
    fn defaults() -> Limits {
        if ARE_CEILINGS { api::DEFAULT_CEILINGS } else { Limits::default() }
    }

    /// The cluster fills in the defaults, since an owner's ceiling may be lower than they are.
    pub fn limits(&self) -> api::Limits {
        api::Limits {
            fuel: self.fuel,
            memory_bytes: self.max_memory.map(|size| size.as_u64()),
            children: self.max_children,
            mailbox: self.max_mailbox,
        }
    }
}
