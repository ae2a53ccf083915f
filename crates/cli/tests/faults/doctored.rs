//! The checker can fail: each forgery here is what one bug would leave in a history.

use serde_json::{Value, json};
use waypoint_client::api::{Json, Outcome};
use waypoint_harness::check::{Promise, check};
use waypoint_harness::history::{Entry, Event, Listing, Reply, Request};
use waypoint_harness::plan::{Found, Job, Visit};

type History = Vec<Entry>;
type Forgery = (&'static str, Promise, fn(&mut History));

const FORGERIES: &[Forgery] = &[
    ("a call that hangs", Promise::Progress, |history| {
        history.retain(|entry| !matches!(entry.event, Event::Answered { call: 1, .. }));
    }),
    ("results lost in a restart", Promise::OneOutcome, |history| {
        history
            .retain(|it| !matches!(it.event, Event::Listed { listing: Listing::Afterwards, .. }));
    }),
    ("a result listed twice", Promise::OneOutcome, |history| {
        let listed = history.iter().find(|entry| matches!(entry.event, Event::Listed { .. }));
        history.push(listed.unwrap().clone());
    }),
    ("a late duplicate that wins", Promise::FirstLaunchWins, |history| {
        results(history, |result| *result.get_mut("variant").unwrap_or(&mut json!(0)) = json!(3));
    }),
    ("a cancel that nobody asked for", Promise::Meaning, |history| {
        history
            .retain(|it| !matches!(it.event, Event::Asked { request: Request::Cancel { .. }, .. }));
    }),
    ("a timeout taken for a refusal", Promise::Verdicts, |history| {
        visits(history, |visit| visit.refusal = Some("full".to_owned()));
    }),
    ("a line printed twice", Promise::Output, |history| {
        outcomes(history, |outcome| {
            let last = outcome.output.iter().last().map(str::to_owned);
            last.inspect(|line| outcome.output.push(line));
        });
    }),
    ("a step run again after its output was seen", Promise::Output, |history| {
        visits(history, |visit| visit.dice += 1);
    }),
    ("a write applied twice", Promise::EffectsOnce, |history| last_read(history).count += 1),
    ("a confirmed write lost", Promise::Linearizable, |history| {
        *last_read(history) = Found { count: 0, tag: None };
    }),
    ("two writes on one value", Promise::EffectsOnce, |history| {
        visits(history, |visit| visit.found = Found { count: 0, tag: None });
    }),
    ("a write from the future", Promise::Linearizable, |history| {
        for entry in history {
            if matches!(entry.event, Event::Asked { request: Request::Write { .. }, .. }) {
                entry.at_us += 60_000_000;
            }
        }
    }),
    ("messages that overtake", Promise::Messages, |history| {
        relayed(history, "received", |received| received.reverse());
    }),
    ("a message lost", Promise::Messages, |history| {
        relayed(history, "received", |received| drop(received.pop()));
    }),
    ("a dead letter too many", Promise::Messages, |history| {
        outcomes(history, |outcome| outcome.dead_letters += 1);
    }),
    ("a call served twice", Promise::Calls, |history| {
        relayed(history, "callers", |callers| callers.push(json!(0)));
    }),
    ("a mailbox that leaks", Promise::NothingLeft, |history| {
        if let Some(Entry { event: Event::Ended(status), .. }) = history.last_mut() {
            status.places[0].mailboxes = Some(1);
        }
    }),
    ("a clock that goes back", Promise::Clocks, |history| {
        visits(history, |visit| visit.arrived_us = visit.left_us - 1);
    }),
    ("a sleep that ends early", Promise::Clocks, |history| {
        for entry in history {
            if let Event::Asked { request: Request::Launch(plan), .. } = &mut entry.event
                && let Job::Nap(nap) = &mut plan.job
            {
                nap.sleep_ms += 3_600_000;
            }
        }
    }),
    ("a timeout that ends early", Promise::Clocks, |history| {
        results(history, |result| {
            if let Some(woke_us) = result.get("woke_us").cloned() {
                result["timed_out_us"] = woke_us;
            }
        });
    }),
    ("a hop that stays in doubt", Promise::DoubtResolves, |history| {
        visits(history, |visit| visit.arrived_us += 600_000_000);
    }),
];

pub fn each_is_caught(history: &History) {
    for (name, promise, forge) in FORGERIES {
        let mut forged = history.clone();
        forge(&mut forged);
        let report = check(&forged).unwrap();
        let is_caught = report.violations.iter().any(|violation| violation.promise == *promise);
        assert!(is_caught, "{name} passed as keeping {promise:?}:\n{report}");
    }
}

/// Changes every copy of each outcome alike, so that comparing them does not give it away.
fn outcomes(history: &mut History, change: impl Fn(&mut Outcome)) {
    for entry in history {
        match &mut entry.event {
            Event::Listed { outcome, .. } => change(outcome),
            Event::Answered { reply: Reply::Followed { output, outcome }, .. } => {
                change(outcome);
                *output = Vec::from_iter(outcome.output.iter()).join("\n");
            }
            _ => {}
        }
    }
}

fn visits(history: &mut History, change: impl Fn(&mut Visit)) {
    outcomes(history, |outcome| {
        for line in std::mem::take(&mut outcome.output).iter() {
            let mut visit = serde_json::from_str(line).unwrap();
            change(&mut visit);
            outcome.output.push(&serde_json::to_string(&visit).unwrap());
        }
    });
}

fn results(history: &mut History, change: impl Fn(&mut Value)) {
    outcomes(history, |outcome| {
        if let Some(result) = &mut outcome.result {
            let mut value = result.decode().unwrap();
            change(&mut value);
            *result = Json::of(&value).unwrap();
        }
    });
}

fn relayed(history: &mut History, field: &str, change: fn(&mut Vec<Value>)) {
    results(history, |result| {
        if let Some(Value::Array(list)) = result.get_mut(field) {
            change(list);
        }
    });
}

/// Of a cell that had been written to.
fn last_read(history: &mut History) -> &mut Found {
    let read = history.iter_mut().rev().find_map(|entry| match &mut entry.event {
        Event::Answered { reply: Reply::Found(found), .. } if found.count > 0 => Some(found),
        _ => None,
    });
    read.unwrap()
}
