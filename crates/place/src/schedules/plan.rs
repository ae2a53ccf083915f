//! How a plan's lines reach the node that launches them.
//!
//! A plan is a launch in a hidden batch, and the machine drops whatever the program prints in it. It prints each line as `PLAN_MARK`, the line's number, a space and the
//! JSON, so that a line is committed with the step that yields it. After many lines it prints the mark and their count
//! alone, and calls `PLAN_READER`. No agent has that id. The home answers once the node says that it has launched those
//! lines, and drops the output. `machine/src/agent/plan.py` is the plan's side of this.

use crate::ids::AgentId;

pub const PLAN_ID: &str = "plan";
/// The id of the launcher that stands for a tick's plan in the tick's batch. It shows whose the batch is.
pub const PLAN_LAUNCHER: &str = "(schedule)";
/// As the `attempt` of that launcher, it marks the one launch of a tick that has no plan.
pub const WHOLE_TICK: u32 = 1;
pub const PLAN_MARK: &str = "\x1eplan ";
pub const PLAN_READER: AgentId = AgentId(u128::MAX - 1);

pub(crate) fn pause_line(count: u64) -> String {
    format!("{PLAN_MARK}{count}\n")
}
