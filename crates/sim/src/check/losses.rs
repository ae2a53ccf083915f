//! Checks what must hold when places are lost: no agent is duplicated, no living agent is reported
//! lost, and every lost agent is reported. An agent that has left the mark `settled` can no longer
//! be lost.

use std::collections::BTreeSet;

use waypoint_place::{Outcome, Report};

use super::launch::Mark;
use super::{Checked, require};

/// Whether the whole launch was given up, including its living agents. That happens when its home
/// or some of its letters were lost.
pub fn is_written_off(outcome: &Outcome) -> bool {
    has_lost_its_home(outcome)
        || reports(outcome).any(|report| report.failure.message.contains("all of it was stopped"))
}

/// Whether the launch's record was lost. If so, any of its agents may have ended long ago.
pub fn has_lost_its_home(outcome: &Outcome) -> bool {
    let says_so = |message: &str| {
        message.contains("where the launch started was declared lost")
            || message.contains("it may have run then")
    };
    reports(outcome).any(|report| says_so(&report.failure.message))
}

/// Checks the output that has survived a home against what was read there, and returns its new lines.
/// It may have gaps. But no line is repeated or torn, and the lines that were read come once each and,
/// for `main`, in the same order and before any new one.
pub fn unread_lines<'a>(read: &str, survived: &'a str) -> Result<Vec<&'a str>, String> {
    let (mut seen, mut new, mut last_of_main) = (Vec::new(), Vec::new(), 0);
    for line in survived.lines() {
        let position = read.lines().position(|earlier| earlier == line).unwrap_or(usize::MAX);
        let is_of_main = Mark::parse(line)?.actor == "main";
        let is_in_order = !is_of_main || std::mem::replace(&mut last_of_main, position) <= position;
        require!(is_in_order && !seen.contains(&line), "it printed\n{read}and then\n{survived}");
        seen.push(line);
        new.extend((position == usize::MAX).then_some(line));
    }
    Ok(new)
}

pub fn reports(outcome: &Outcome) -> impl Iterator<Item = &Report> {
    outcome.result.as_ref().err().map(|report| &**report).into_iter().chain(&outcome.failures)
}

/// Checks the outcome of a launch whose agents may be lost. `rows` are the launch's marks in the
/// tables of the surviving places.
pub fn check_castaways(outcome: &Outcome, rows: &[&str], children: usize) -> Checked {
    let marks = rows.iter().map(|row| Mark::parse(row)).collect::<Result<Vec<_>, _>>()?;
    let settled = marks.iter().filter(|mark| mark.label == "settled").map(|mark| mark.actor);
    let settled: BTreeSet<&str> = settled.collect();
    let count = |kind| reports(outcome).filter(|report| report.failure.kind == kind).count();
    let (lost, cancelled) = (count("PlaceLost"), count("Cancelled"));
    require!(lost + cancelled + count("Refused") == reports(outcome).count(), "{outcome:?}");
    require!(reports(outcome).count() <= 1 + children, "an agent is reported twice: {outcome:?}");
    if is_written_off(outcome) {
        return Ok(());
    }
    require!(lost + settled.len() <= 1 + children, "{settled:?} settled, and {lost} were lost");
    match &outcome.result {
        Err(report) if report.failure.kind == "PlaceLost" => {
            require!(!settled.contains("main"), "main was reported lost, and settled");
        }
        Ok(json) if cancelled == 0 => {
            let names: Vec<String> = serde_json::from_str(json).map_err(|it| it.to_string())?;
            require!(names.len() == lost, "{names:?} failed to join, and {lost} were reported");
            require!(lost + settled.len() == 1 + children, "only {settled:?} settled");
            let is_alive = |name: &String| settled.contains(name.as_str());
            require!(!names.iter().any(is_alive), "{names:?} were lost, and {settled:?} settled");
        }
        _ => {}
    }
    Ok(())
}

/// Whatever became of a launch, none of its agents took the same step twice.
pub fn check_none_is_doubled(rows: &[&str]) -> Checked {
    let mut steps = BTreeSet::new();
    for row in rows {
        let Mark { actor, count, .. } = Mark::parse(row)?;
        require!(steps.insert((actor, count)), "{actor} took step {count} twice: {rows:?}");
    }
    Ok(())
}
