//! Failure reports, written out for people.

use waypoint_client::api::{Frame, Outcome, Report};

use crate::output::count;

/// A fan-out tends to fail in one way many times over.
const REPORTS_MAX: usize = 10;
/// Runaway recursion has thousands, of which the innermost say the most.
const FRAMES_MAX: usize = 8;

/// `None` if no agent of the launch failed.
pub fn describe_failures(outcome: &Outcome) -> Option<String> {
    let others = outcome.failures.iter().take(REPORTS_MAX);
    let mut parts: Vec<String> = others.map(|report| describe("An agent", report)).collect();
    if outcome.failures.len() > REPORTS_MAX {
        parts.push(format!("… and {} more.\n", outcome.failures.len() - REPORTS_MAX));
    }
    // Last, where the eye lands.
    parts.extend(outcome.report().map(|report| describe("`main`", &report)));
    (!parts.is_empty()).then(|| parts.join("\n"))
}

fn describe(who: &str, report: &Report) -> String {
    let hops = count(report.state.hops as usize, "hop");
    let mut text = format!("{who} failed at {}, after {hops}.\n", report.place);
    let frames = &report.state.frames;
    for frame in &frames[frames.len().saturating_sub(FRAMES_MAX)..] {
        text += &describe_variables(frame);
    }
    text + report.error.traceback.trim_end() + "\n"
}

fn describe_variables(frame: &Frame) -> String {
    if frame.variables.is_empty() {
        return String::new();
    }
    let heading = format!("  In {} ({}, line {}):\n", frame.function, frame.file, frame.line);
    let lines = frame.variables.iter().map(|(name, value)| format!("    {name} = {value}\n"));
    heading + &lines.collect::<String>()
}
