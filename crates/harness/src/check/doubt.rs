//! How long the hops that were under way at a healing took to end.
//!
//! This alone compares the places' clocks with the harness's, so on separate machines it is as good
//! as their clocks are.

use super::{Promise, Report, Span};
use crate::history::{Entry, Event};

const RESOLUTION_MS_MAX: u64 = 10_000;

pub fn check(history: &[Entry], hops: &[Span], report: &mut Report) {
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
        let took_ms = resolved_us.min(calm_until_us).saturating_sub(healed_us) / 1000;
        report.doubt_ms.push(took_ms);
        if took_ms > RESOLUTION_MS_MAX {
            let detail = format!("a hop ended {took_ms} ms after the healing at {healed_us}");
            report.breach(Promise::DoubtResolves, detail);
        }
    }
}
