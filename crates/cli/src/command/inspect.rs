//! `waypoint inspect`: one launch as it is now. The first few agents are shown in full, and the rest
//! get a line each.

use waypoint_client::api::{Agent, Cause, Frame, Inspection, LaunchStatus, Outcome};

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::table::table;
use crate::{output, report};

const AGENTS_IN_FULL_MAX: usize = 3;
const ROWS_MAX: usize = 20;
/// The innermost say the most.
const FRAMES_MAX: usize = 6;
const VALUE_CHARACTERS_MAX: usize = 100;
/// What holds a smaller agent's bytes is of no interest.
const MEMORY_SHOWN_BYTES_MIN: u64 = 64 << 10;

#[derive(clap::Args)]
pub struct Inspect {
    /// The batch's name
    batch: String,
    /// The launch's id
    id: String,
    /// Show only this one of its agents
    #[arg(long, value_name = "ID")]
    agent: Option<String>,
    /// Print JSON, which also has the program's source
    #[arg(long)]
    json: bool,
    /// Show every frame, and every agent that was listed
    #[arg(long)]
    all: bool,
    // It shows what a report cuts off, which is all but the first 400 bytes of each variable. One
    // such report showed 6 of 29 findings (journal/decisions/76-the-whole-state-of-a-failed-agent.md). No
    // reason for its being off is recorded, but the text can be huge: a state of 250 MB made a
    // gigabyte (journal/bugs/H6-whole-state-as-text.md). Use it to recover what a failed agent held.
    /// Show the whole last durable state of each agent that has failed, with no variable cut short
    #[arg(long)]
    full: bool,
}

impl Inspect {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_reading_client(async |client| {
            let agent = self.agent.as_deref();
            let launch = match self.full {
                true => client.inspect_in_full(&self.batch, &self.id, agent).await?,
                false => client.inspect(&self.batch, &self.id, agent).await?,
            };
            match self.json {
                true => output::write(&output::json_line(&launch)?)?,
                false => output::write_defused(&self.describe(&launch))?,
            }
            Error::unless_whole(launch.error)
        })
    }

    fn at_most(&self, usual: usize) -> usize {
        if self.all { usize::MAX } else { usual }
    }

    fn describe(&self, launch: &Inspection) -> String {
        let mut parts = vec![headline(launch)];
        let in_full = launch.agents.len().min(self.at_most(AGENTS_IN_FULL_MAX));
        let (first, rest) = launch.agents.split_at(in_full);
        parts.extend(first.iter().map(|agent| self.describe_agent(agent)));
        if !rest.is_empty() {
            parts.push(table(["AGENT", "AT", "LINE", "WAIT"], 4, rest.iter().map(row), ROWS_MAX));
        }
        parts.extend(self.describe_unlisted(launch));
        parts.extend(report::describe_reports(
            &launch.failures,
            None,
            launch.unlisted_failures as usize,
        ));
        if let Some(outcome) = &launch.outcome {
            parts.extend(report::describe_failures_as(outcome, subject(launch, outcome)));
        }
        parts.join("\n")
            + &output::incomplete(&launch.unreachable, "Any agents there may be missing.")
    }

    fn describe_agent(&self, agent: &Agent) -> String {
        let kind = if agent.server { "server" } else { "agent" };
        let has_started = agent.wait.cause != Cause::NotStarted;
        let place = if has_started { format!(" at {}", agent.place) } else { String::new() };
        let mut text = format!("{kind} {}{place}: {}\n", agent.id, agent.wait.text);
        if agent.hops > 0 {
            text += &format!("  Path: {}\n", report::describe_path(&agent.path));
        }
        let left_out = agent.frames.len().saturating_sub(self.at_most(FRAMES_MAX));
        if left_out > 0 {
            text += &format!("  … {} (--all shows them)\n", output::count(left_out, "outer frame"));
        }
        text.extend(agent.frames[left_out..].iter().map(|frame| self.describe_frame(frame)));
        let memory = agent.memory.iter().filter(|it| it.total_bytes >= MEMORY_SHOWN_BYTES_MIN);
        text.extend(memory.map(report::describe_memory));
        text
    }

    fn describe_frame(&self, Frame { file, line, function, source, variables }: &Frame) -> String {
        let mut text = format!("  In {function} ({file}, line {line}):\n  > {source}\n");
        for (name, value) in variables {
            let shown: String = value.chars().take(self.at_most(VALUE_CHARACTERS_MAX)).collect();
            let rest = if shown.len() < value.len() { "..." } else { "" };
            text += &format!("      {name} = {shown}{rest}\n");
        }
        text
    }

    fn describe_unlisted(&self, launch: &Inspection) -> Option<String> {
        let is_running = launch.status == LaunchStatus::Running;
        match (&self.agent, launch.agents.is_empty()) {
            (Some(id), true) if is_running => Some(format!("No agent {id} was found.\n")),
            (None, true) if is_running && launch.unreachable.is_empty() => {
                Some("Its agents moved on before any was seen. Look again.\n".to_owned())
            }
            (None, _) if launch.unlisted > 0 => {
                let agents = output::count(launch.unlisted as usize, "agent");
                Some(format!("{agents} not shown.\n"))
            }
            _ => None,
        }
    }
}

/// The agent whose error the outcome itself has. In a held launch, it is the held agent that the other reports leave out.
fn subject<'a>(launch: &'a Inspection, outcome: &Outcome) -> Option<&'a str> {
    if launch.status != LaunchStatus::Held {
        return Some("main");
    }
    let is_named = |agent: &Agent| outcome.failures.iter().any(|it| it.agent == agent.id);
    let mut rest = launch.agents.iter().filter(|it| it.wait.cause == Cause::Held && !is_named(it));
    let first = rest.next()?;
    (launch.unlisted == 0 && rest.next().is_none()).then_some(first.id.as_str())
}

fn headline(launch: &Inspection) -> String {
    let Inspection { batch, id, home, .. } = launch;
    let agents = output::count(launch.agents.len() + launch.unlisted as usize, "agent");
    let result =
        launch.outcome.as_ref().and_then(|outcome| serde_json::to_string(&outcome.result).ok());
    let failed = launch.failures.len() as u64 + launch.unlisted_failures;
    let standing = match launch.status {
        LaunchStatus::Running if launch.stopping => format!("is stopping, with {agents} left"),
        LaunchStatus::Running if failed > 0 => {
            format!("is running, with {agents}; {failed} more failed")
        }
        LaunchStatus::Running => format!("is running, with {agents}"),
        LaunchStatus::Held => "is held, until `waypoint retry` or `waypoint cancel`".to_owned(),
        LaunchStatus::Done => format!("is done: {}", result.unwrap_or_default()),
        LaunchStatus::Failed => "has failed".to_owned(),
        LaunchStatus::Unknown => match home {
            Some(home) => format!("has its home at {home}, which does not answer"),
            None if launch.agents.is_empty() => "is not known at any place that answers".to_owned(),
            None => "has a home that does not answer, or was lost with its record".to_owned(),
        },
    };
    output::one_line(&format!("{id} of {batch} {standing}")) + "\n"
}

fn row(agent: &Agent) -> [String; 4] {
    let line = agent.frames.last().map(|frame| format!("{}:{}", frame.file, frame.line));
    [agent.id.clone(), agent.place.clone(), line.unwrap_or_default(), agent.wait.text.clone()]
}
