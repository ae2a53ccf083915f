//! How long the hops that were under way at a healing took to end.
//!
//! This alone compares the places' clocks with the harness's, so on separate machines it is as good
//! as their clocks are.

use super::{Promise, Report, Run, Span};
use crate::command::Command;
use crate::history::{Entry, Event};

const RESOLUTION_MS_MAX: u64 = 10_000;
/// How long replicas that have restarted wait for a dead node, if it is removed without `--force`.
const PRESUMED_DEAD_AFTER_US: u64 = 10_000_000;

pub fn check(history: &[Entry], runs: &[Run], hops: &[Span], report: &mut Report) {
    let durations_us = hops.iter().map(|hop| hop.to_us.saturating_sub(hop.from_us));
    report.longest_hop_ms = durations_us.max().unwrap_or(0) / 1000;

    for (index, healing) in history.iter().enumerate() {
        if !matches!(healing.event, Event::Healed) {
            continue;
        }
        let healed_us = healing.at_us;
        let held_up = hops.iter().filter(|hop| (hop.from_us..hop.to_us).contains(&healed_us));
        let Some(resolved_us) = held_up.map(|hop| hop.to_us).max() else { continue };
        let next_fault = history[index..].iter().find(|it| matches!(it.event, Event::Fault(_)));
        let calm_until_us = next_fault.map_or(u64::MAX, |fault| fault.at_us);
        let from_us = end_of_faults_us(history, runs, healed_us);
        let took_ms = resolved_us.min(calm_until_us).saturating_sub(from_us) / 1000;
        report.doubt_ms.push(took_ms);
        if took_ms > RESOLUTION_MS_MAX {
            let detail = format!("a hop ended {took_ms} ms after the healing at {from_us}");
            report.breach(Promise::DoubtResolves, detail);
        }
    }
}

/// A healing does not bring back a node that is dead for good. If a second replica of one of its places
/// has restarted, the place is stalled until the dead node's removal takes effect. That is at once with
/// `--force`, and otherwise after the wait that `docs/membership.md` gives, or when the command returns.
fn end_of_faults_us(history: &[Entry], runs: &[Run], healed_us: u64) -> u64 {
    let is_dead =
        |node| history.iter().any(|it| matches!(it.event, Event::Destroyed(dead) if dead == node));
    let removal = runs.iter().find(|run| {
        (run.span.from_us..run.span.to_us).contains(&healed_us)
            && matches!(*run.command, Command::RemoveNode { node, force: false } if is_dead(node))
    });
    removal.map_or(healed_us, |run| run.span.to_us.min(healed_us + PRESUMED_DEAD_AFTER_US))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::Exit;

    /// The healing is at 2 s, and a removal lasts from 1 s to `returned_s`.
    fn passes(is_dead: bool, force: bool, returned_s: u64, hop_ended_s: u64) -> bool {
        let until = |seconds: u64| Span { from_us: 1_000_000, to_us: seconds * 1_000_000 };
        let mut history = vec![Entry { at_us: 2_000_000, event: Event::Healed }];
        history.extend(is_dead.then_some(Entry { at_us: 0, event: Event::Destroyed(1) }));
        let command = &Command::RemoveNode { node: 1, force };
        let exit = &Exit { code: 0, stdout: Vec::new(), stderr: String::new() };
        let mut report = Report::default();
        check(
            &history,
            &[Run { span: until(returned_s), command, exit }],
            &[until(hop_ended_s)],
            &mut report,
        );
        report.violations.is_empty()
    }

    #[test]
    fn only_the_unforced_removal_of_a_dead_node_delays_the_deadline_and_only_by_its_wait() {
        assert!(passes(true, false, 60, 22));
        assert!(!passes(true, false, 60, 23));
        assert!(!passes(true, false, 3, 14));
        assert!(!passes(true, true, 60, 13));
        assert!(!passes(false, false, 60, 13));
    }
}
