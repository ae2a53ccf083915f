//! The options that set an agent's budget, shared by the commands that start agents.

use bytesize::ByteSize;
use waypoint_client::api;
use waypoint_machine::Budget;
use waypoint_place::Limits;
use waypoint_server::agent_bytes_max;

#[derive(clap::Args)]
#[command(next_help_heading = "Budget")]
pub struct BudgetOptions {
    /// Fuel for each step, at about one unit an instruction
    #[arg(long, value_name = "UNITS", default_value_t = Budget::default().fuel)]
    fuel: u64,
    /// Memory for each agent, such as 64MiB
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(Budget::default().memory_bytes))]
    max_memory: ByteSize,
    /// How many children each agent may have
    #[arg(long, value_name = "COUNT", default_value_t = Limits::default().children)]
    max_children: u64,
    /// How many unreceived messages each agent may have
    #[arg(long, value_name = "COUNT", default_value_t = Limits::default().mailbox)]
    max_mailbox: u64,
}

impl BudgetOptions {
    /// A top level is no agent, so a small budget for agents must not stop a program from being
    /// built. A large one is passed on, since there is no other way to give a top level more.
    pub fn top_level_budget(&self) -> Budget {
        let least = Budget::default();
        let memory_bytes = self.max_memory.as_u64().clamp(least.memory_bytes, agent_bytes_max());
        Budget { fuel: self.fuel.max(least.fuel), memory_bytes }
    }

    pub fn limits(&self) -> api::Limits {
        api::Limits {
            fuel: Some(self.fuel),
            memory_bytes: Some(self.max_memory.as_u64()),
            children: Some(self.max_children),
            mailbox: Some(self.max_mailbox),
        }
    }
}
