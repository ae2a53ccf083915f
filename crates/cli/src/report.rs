//! Failure reports and memory reports, written out for people.

use bytesize::ByteSize;
use waypoint_client::api::{
    Ending, FailedChild, Frame, Happening, Holder, Leftover, LeftoverKind, Leftovers, Memory, Note,
    Outcome, Path, Report,
};
use waypoint_machine::BUDGET_EXCEEDED;

use crate::output::{count, one_line};

/// A fan-out tends to fail in one way many times over.
const REPORTS_MAX: usize = 10;
/// Runaway recursion has thousands, of which the innermost say the most.
const FRAMES_MAX: usize = 8;
/// A variable that holds less than one part in so many is not worth a line.
const HOLDER_SHARE_DIVISOR: u64 = 1000;
const OUTPUT_WARNING: &str = "Lines may be missing from the launch's output.\n\n";

/// `None` if no agent of the launch failed.
pub fn describe_failures(outcome: &Outcome) -> Option<String> {
    describe_failures_as(outcome, (outcome.status != Ending::Held).then_some("main"))
}

/// `agent` is the one whose error the outcome itself has, if that is known. In a held launch it can be any.
pub fn describe_failures_as(outcome: &Outcome, agent: Option<&str>) -> Option<String> {
    let own = outcome.report().map(|it| Report { agent: agent.unwrap_or("ID").to_owned(), ..it });
    let reports = describe_reports(&outcome.failures, own.as_ref(), 0)?;
    let warning = if outcome.output_incomplete { OUTPUT_WARNING } else { "" };
    Some(outcome.leftovers.iter().map(describe_leftovers).collect::<String>() + warning + &reports)
}

fn describe_leftovers(Leftovers { items, complete }: &Leftovers) -> String {
    let mut text = String::new();
    for Leftover { kind, agent, unconfirmed, frames } in items {
        text += &match kind {
            LeftoverKind::Message => format!("Left over: a message for {agent}.\n"),
            LeftoverKind::Result => format!("Left over: what {agent} returned.\n"),
            LeftoverKind::State => format!("Left over: the last state of {agent}.\n"),
            LeftoverKind::Output => "Left over: output that a lost place had.\n".to_owned(),
        };
        if *unconfirmed {
            text += "It is unconfirmed, and may come from a step that never took effect.\n";
        }
        text.extend(frames.iter().map(|frame| match kind {
            LeftoverKind::State => describe_variables(frame),
            _ => list_variables(frame),
        }));
    }
    text + if *complete { "\n" } else { "More may have been left over, which cannot be shown.\n\n" }
}

/// `unlisted` counts further agents that have failed, whose reports are not at hand.
pub fn describe_reports(
    children: &[Report],
    main: Option<&Report>,
    unlisted: usize,
) -> Option<String> {
    // A reader who has asked for whole states wants all of them.
    let is_shown =
        |(index, it): &(usize, &Report)| *index < REPORTS_MAX || it.state.complete.is_some();
    let shown = children.iter().enumerate().filter(is_shown);
    let mut parts: Vec<String> = shown.map(|(_, report)| describe(report)).collect();
    let more = children.len() - parts.len() + unlisted;
    if more > 0 {
        parts.push(format!("… and {more} more.\n"));
    }
    // Last, where the eye lands.
    parts.extend(main.map(describe));
    (!parts.is_empty()).then(|| parts.join("\n"))
}

/// For a table: the type of an error, and the first line of its message.
pub fn summarize(kind: &str, message: &str) -> String {
    format!("{kind}: {}", message.lines().next().unwrap_or_default())
}

pub fn describe_child(FailedChild { id, agent, kind, message, place, .. }: &FailedChild) -> String {
    one_line(&format!("child {agent} of {id} failed at {place} with {}", summarize(kind, message)))
}

fn describe(report: &Report) -> String {
    let who = if report.agent == "main" { "`main`" } else { "An agent" };
    let hops = count(report.state.hops as usize, "hop");
    let mut text = format!("{who} failed at {}, after {hops}.\n", report.place);
    if report.state.hops > 0 {
        text += &format!("  Path: {}\n", describe_path(&report.state.path));
    }
    let frames = &report.state.frames;
    let has_variables = frames.iter().any(|frame| !frame.variables.is_empty());
    if has_variables && [BUDGET_EXCEEDED, "Unsupported"].contains(&&*report.error.kind) {
        text += "  Its last step was dropped, so these are its variables from before that step.\n";
    }
    if report.state.complete == Some(false) {
        text += &format!(
            "  This is not its whole state. If more was kept, --full --agent {} shows it.\n",
            report.agent
        );
    }
    let frames_max = if report.state.complete == Some(true) { usize::MAX } else { FRAMES_MAX };
    for frame in &frames[frames.len().saturating_sub(frames_max)..] {
        text += &describe_variables(frame);
    }
    text.extend(report.state.memory.as_ref().map(describe_memory));
    text + &with_help(&report.error.traceback, report.error.help.as_deref())
}

pub fn with_help(traceback: &str, help: Option<&str>) -> String {
    let help = help.map(|help| format!("help: {help}\n"));
    format!("{}\n{}", traceback.trim_end(), help.unwrap_or_default())
}

pub fn describe_path(path: &Path) -> String {
    let mut parts = path.places.clone();
    if path.left_out > 0 {
        parts.insert(parts.len().min(1), format!("({} more)", path.left_out));
    }
    parts.join(" → ")
}

/// The wait at which an agent held the most.
pub fn describe_peak(peak: Option<&Note>) -> String {
    let Some(Note { happening: Happening::Measured { memory }, place, site, .. }) = peak else {
        return "Memory is measured at waits, and there was none: put `sleep(0)` where you want it measured.".to_owned();
    };
    let site =
        site.as_ref().map(|site| format!(", by {} ({}:{})", site.entry, site.file, site.line));
    format!(
        "The most memory at any wait was held at {place}{}.\n{}",
        site.unwrap_or_default(),
        describe_memory(memory).trim_end()
    )
}

/// Indented lines.
pub fn describe_memory(memory: &Memory) -> String {
    let bound = if memory.is_complete { "" } else { "at least " };
    let mut text = format!("  Memory: {bound}{}\n", size(memory.total_bytes));
    let mut rest_bytes = memory.total_bytes;
    let matters = |holder: &&Holder| holder.bytes >= memory.total_bytes / HOLDER_SHARE_DIVISOR;
    for Holder { file, line, function, variable, bytes } in memory.holders.iter().filter(matters) {
        let name = variable.as_deref().unwrap_or("(values in no variable)");
        text += &format!("    {:>10}  {name}, in {function} ({file}:{line})\n", size(*bytes));
        rest_bytes = rest_bytes.saturating_sub(*bytes);
    }
    if rest_bytes > memory.total_bytes / HOLDER_SHARE_DIVISOR {
        text += &format!("    {:>10}  the rest\n", size(rest_bytes));
    }
    text
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

fn describe_variables(frame: &Frame) -> String {
    if frame.variables.is_empty() {
        return String::new();
    }
    let has_result = frame.variables.contains_key("result");
    let heading = match frame.file.is_empty() {
        true if has_result => "  When it returned:\n".to_owned(),
        true if frame.function == "main" => "  When the launch was made:\n".to_owned(),
        true => "  When it was spawned:\n".to_owned(),
        false => format!("  In {} ({}, line {}):\n", frame.function, frame.file, frame.line),
    };
    heading + &list_variables(frame)
}

fn list_variables(frame: &Frame) -> String {
    frame.variables.iter().map(|(name, value)| format!("    {name} = {value}\n")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_was_returned_is_not_shown_as_the_start_of_the_launch() {
        let (file, source, function) = (String::new(), String::new(), "main".to_owned());
        let variables = [("result".to_owned(), "17".to_owned())].into();
        let text = describe_variables(&Frame { file, line: 1, function, source, variables });
        assert_eq!(text, "  When it returned:\n    result = 17\n");
    }
}
