//! Checks the order of a launch's output. Each mark takes its place's next ticket from a row, so it follows from
//! every mark of that place with a lower ticket.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_place::Outcome;

use super::launch::Mark;
use super::{Checked, require};

/// No line comes before one that it follows from.
pub fn check_order(outcome: &Outcome) -> Checked {
    let mut tickets = BTreeMap::new();
    for line in outcome.output.lines() {
        let Mark { place, ticket, .. } = Mark::parse(line)?;
        let is_in_order = tickets.insert(place, ticket) < Some(ticket);
        require!(is_in_order, "`{line}` comes after its effect in\n{}", outcome.output);
    }
    Ok(())
}

/// No line before the gap follows from one that is missing there. `rows` are the marks that the tables have.
pub fn check_causes(outcome: &Outcome, rows: &[&str]) -> Checked {
    let lines: BTreeSet<&str> = outcome.output_around_gap().0.lines().collect();
    for row in rows.iter().filter(|row| !lines.contains(*row)) {
        let missing = Mark::parse(row)?;
        for line in &lines {
            let Mark { actor, count, place, ticket, .. } = Mark::parse(line)?;
            let follows = (place == missing.place && ticket > missing.ticket)
                || (actor == missing.actor && count > missing.count);
            require!(!follows, "the output has `{line}` without its cause `{row}`");
        }
    }
    Ok(())
}

/// A reader has got every line before the gap once, and each agent's in their order. It may have later ones too.
pub fn check_stream(read: &str, outcome: &Outcome) -> Checked {
    let (before_gap, after_gap) = outcome.output_around_gap();
    let mut streamed: Vec<&str> = read.lines().collect();
    let shown_early = after_gap.lines().filter(|line| streamed.contains(line));
    let mut kept: Vec<&str> = before_gap.lines().chain(shown_early).collect();
    for lines in [&mut streamed, &mut kept] {
        lines.sort_by_key(|line| line.split(' ').next());
    }
    require!(streamed == kept, "it printed\n{read}and then\n{}", outcome.output);
    Ok(())
}
