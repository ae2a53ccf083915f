//! A dump of the whole table has every row that was confirmed before it began, unless that row's
//! place has been retired or lost. It has no row twice, and none that nobody wrote.

use std::collections::{BTreeMap, BTreeSet};

use super::changes::{Changes, broken_by_failure};
use super::{Promise, Report, Run};
use crate::command::{Command, ROWS_TABLE};

/// By place and key.
type Loads<'a> = BTreeMap<(&'a str, &'a str), &'a Run<'a>>;

pub fn check(runs: &[Run], changes: &Changes, report: &mut Report) {
    let mut loads = Loads::new();
    for run in runs {
        let may_fail = match run.command {
            Command::Load { place, key } => {
                loads.insert((place, key), run);
                changes.may_be_gone(place, run.span.to_us)
            }
            Command::Dump { .. } => false,
            _ => continue,
        };
        if !run.has_succeeded() && !may_fail {
            report.breach(broken_by_failure(run), run.to_string());
        }
    }
    for run in runs.iter().filter(|run| run.has_succeeded()) {
        if matches!(run.command, Command::Dump { table } if table == ROWS_TABLE) {
            report.count("dumps", 1);
            if let Some(flaw) = find_flaw(run, &loads, changes) {
                report.breach(Promise::Dumps, format!("{run}, but {flaw}"));
            }
        }
    }
}

fn find_flaw(dump: &Run, loads: &Loads, changes: &Changes) -> Option<String> {
    let mut rows = BTreeSet::new();
    for row in &dump.exit.stdout {
        let name = (row["place"].as_str().unwrap_or(""), row["key"].as_str().unwrap_or(""));
        if !rows.insert(name) {
            return Some(format!("it has {row} twice"));
        }
        if row["value"] != 1 || !loads.contains_key(&name) {
            return Some(format!("nobody wrote {row}"));
        }
    }
    let is_due = |place: &str, load: &Run| {
        load.has_succeeded()
            && load.span.to_us < dump.span.from_us
            && !changes.may_be_gone(place, dump.span.to_us)
    };
    let missing = loads.iter().find(|(name, load)| is_due(name.0, load) && !rows.contains(name));
    missing.map(|((place, key), _)| format!("it lacks the row {key} of {place}"))
}
