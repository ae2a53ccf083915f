//! The options that set an agent's budget, shared by the commands that start agents.

use bytesize::ByteSize;
use waypoint_client::api;
use waypoint_machine::Budget;
use waypoint_server::agent_bytes_max;

#[derive(clap::Args)]
#[command(next_help_heading = "Budget")]
pub struct BudgetOptions {
    /// Fuel for each step, at about one unit an instruction [default: 150000000]
    #[arg(long, value_name = "UNITS")]
    fuel: Option<u64>,
    /// Memory for each agent, such as 64MiB [default: 256MiB]
    #[arg(long, value_name = "SIZE")]
    max_memory: Option<ByteSize>,
    /// How many children each agent may have [default: 100000]
    #[arg(long, value_name = "COUNT")]
    max_children: Option<u64>,
    /// How many unreceived messages each agent may have [default: 100000]
    #[arg(long, value_name = "COUNT")]
    max_mailbox: Option<u64>,
}

impl BudgetOptions {
    /// A top level is no agent, so a small budget for agents must not stop a program from being
    /// built. A large one is passed on, since there is no other way to give a top level more.
    pub fn top_level_budget(&self) -> Budget {
        let (least, given) = (Budget::default(), self.limits());
        Budget {
            fuel: given.fuel.unwrap_or(0).max(least.fuel),
            memory_bytes: given
                .memory_bytes
                .unwrap_or(0)
                .clamp(least.memory_bytes, agent_bytes_max()),
        }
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
