//! The options that set an agent's budget, shared by the commands that start agents.

use bytesize::ByteSize;
use waypoint_machine::Budget;

#[derive(clap::Args)]
#[command(next_help_heading = "Budget")]
pub struct BudgetOptions {
    /// Fuel for each step, at about one unit an instruction
    #[arg(long, value_name = "UNITS", default_value_t = Budget::default().fuel)]
    fuel: u64,
    /// Memory for each agent, such as 64MiB
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(Budget::default().memory_bytes))]
    max_memory: ByteSize,
}

impl BudgetOptions {
    pub fn budget(&self) -> Budget {
        Budget { fuel: self.fuel, memory_bytes: self.max_memory.as_u64() }
    }
}
