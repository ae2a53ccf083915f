//! `waypoint stuck`: what the cluster is holding up and what to do, then what waits of its own accord.

use waypoint_client::api::{
    self, FailedChild, Queue, Resource, Shortage, WaitGroup, Waiting, describe_seconds,
};

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::table::table;
use crate::{output, report};

const FAILED_CHILDREN_MAX: usize = 10;
const PLACES_NAMED_MAX: usize = 5;

#[derive(clap::Args)]
pub struct Stuck {
    /// Leave out shorter waits [default: 5]
    #[arg(long, value_name = "SECONDS")]
    older_than: Option<f64>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Stuck {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_reading_client(async |client| {
            let stuck = client.stuck(self.older_than).await?;
            match self.json {
                true => output::write(&output::json_line(&stuck)?)?,
                false => output::write_defused(&describe(&stuck))?,
            }
            if stuck.error.is_none() {
                crate::child_failures::note_if_paused(&client).await;
            }
            Error::unless_whole(stuck.error)
        })
    }
}

fn describe(
    api::Stuck { older_than, groups, queues, shortages, failed_children, unreachable, .. }: &api::Stuck,
) -> String {
    let (held_up, others): (Vec<_>, Vec<_>) = groups.iter().partition(|it| it.needs_attention);
    let mut parts: Vec<String> = held_up.into_iter().map(describe_held_up).collect();
    parts.extend(shortages.iter().map(describe_shortage));
    if parts.is_empty() {
        let scope = if unreachable.is_empty() { "" } else { " at the places that answer" };
        let time = describe_seconds(*older_than);
        parts.push(format!("Nothing{scope} has been held up for over {time}.\n"));
    }
    if !queues.is_empty() {
        let headings = [
            "WORK QUEUES AT",
            "AGENTS",
            "TO RUN",
            "TO ARRIVE",
            "TO START",
            "FOR A RESOURCE",
            "OTHER",
            "LONGEST",
        ];
        parts.push(table(headings, 1, queues.iter().map(queue_row), usize::MAX));
    }
    if !failed_children.is_empty() {
        parts.push(describe_failed_children(failed_children));
    }
    if !others.is_empty() {
        let headings = ["OTHER WAITS", "FOR EXAMPLE", "AGENTS", "LONGEST"];
        parts.push(table(headings, 2, others.into_iter().map(row), usize::MAX));
    }
    parts.join("\n") + &output::incomplete(unreachable, "What waits there may not be shown.")
}

fn describe_shortage(Shortage { node, lacks, places }: &Shortage) -> String {
    let lacks = match lacks {
        Resource::Memory => "memory",
        Resource::Disk => "disk",
    };
    let (named, others) = places.split_at(places.len().min(PLACES_NAMED_MAX));
    let more =
        if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
    format!(
        "Launches are refused at {}{more}, because {node} is short of {lacks}\n  \
         → `waypoint forget` a batch, delete rows, or give {node} more {lacks}\n",
        named.join(", ")
    )
}

fn describe_failed_children(children: &[FailedChild]) -> String {
    let mut text = "These launches are still running, but a child has failed. Their other agents may be waiting for it.\n".to_owned();
    for child in children.iter().take(FAILED_CHILDREN_MAX) {
        let launch = arguments(&child.batch, &child.id);
        text += &format!("    waypoint inspect {launch}  # {}\n", report::describe_child(child));
    }
    if children.len() > FAILED_CHILDREN_MAX {
        text += "    … and more, which `waypoint batches --failures BATCH` lists.\n";
    }
    text
}

fn describe_held_up(group: &WaitGroup) -> String {
    let agents = match group.wait.cause {
        api::Cause::Cleanup => output::launches(group.count),
        _ => output::count(group.count as usize, "agent"),
    };
    let time = if group.count == 1 { "for" } else { "the longest for" };
    let mut text = format!("{agents} {}, {time} {}\n", group.title, longest(group));
    for Waiting { batch, id, place, seconds, line } in &group.examples {
        let time = describe_seconds(*seconds);
        // An owner chooses a file's name, and a line break in it would end the comment.
        let at =
            line.as_ref().map_or_else(|| place.clone(), |it| it.replace(char::is_control, " "));
        text += &format!("    waypoint inspect {}  # at {at}, {time}\n", arguments(batch, id));
    }
    text.extend(
        group.advice.iter().map(|advice| format!("  → {}\n", advice.replace('\n', "\n    "))),
    );
    text
}

fn queue_row(queue: &Queue) -> [String; 8] {
    let Queue { agents, running, arriving, starting, outside, other, .. } = *queue;
    let [a, b, c, d, e, f] = [agents, running, arriving, starting, outside, other]
        .map(|count| if count == 0 { String::new() } else { count.to_string() });
    [queue.place.clone(), a, b, c, d, e, f, describe_seconds(queue.seconds)]
}

fn row(group: &WaitGroup) -> [String; 4] {
    let example = group.examples.first().map(|it| arguments(&it.batch, &it.id));
    [group.title.clone(), example.unwrap_or_default(), group.count.to_string(), longest(group)]
}

fn longest(group: &WaitGroup) -> String {
    let bound = if group.wait.at_least { "at least " } else { "" };
    format!("{bound}{}", describe_seconds(group.wait.seconds.unwrap_or_default()))
}

/// For a shell. An owner chooses these names, and an operator pastes them.
fn arguments(batch: &str, id: &str) -> String {
    let end_of_options = if batch.starts_with('-') || id.starts_with('-') { "-- " } else { "" };
    format!("{end_of_options}{} {}", quote(batch), quote(id))
}

fn quote(name: &str) -> String {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_./@:".contains(letter);
    if name.chars().all(is_plain) {
        return name.to_owned();
    }
    // The other way of quoting is safe only if the line is pasted whole, and cannot show these.
    if name.contains(output::steers) {
        let spell = |byte: u8| match byte.is_ascii() && is_plain(byte.into()) {
            true => char::from(byte).to_string(),
            false => format!("\\x{byte:02x}"),
        };
        return format!("$'{}'", name.bytes().map(spell).collect::<String>());
    }
    format!("'{}'", name.replace('\'', r"'\''"))
}
