//! The checks of the scripts and of the operator's commands can fail.
//!
//! The history here is written by hand, so that it is sure to have every kind of event. It keeps every
//! promise. Each forgery is what one bug would leave in it, and must break the promise that it names.

use serde_json::{Value, json};
use waypoint_harness::check::{Promise, check};
use waypoint_harness::history::{Entry, Event};

/// Each command, with its exit.
type Runs = Vec<(Value, Value)>;
type Forgery = (&'static str, Promise, fn(&mut Runs));

// Positions in `honest_runs`.
const MISTYPED_CANCEL: usize = 0;
const REMOVE: usize = 1;
const LOAD: usize = 3;
const DUMP: usize = 4;
const LAUNCH: usize = 5;
const LOSE: usize = 6;
const RESULTS: usize = 7;
const REPEAT: usize = 8;
const RESULTS_AGAIN: usize = 9;
const EARLY_FORGET: usize = 11;
const CANCEL: usize = 12;
const CANCELLED_RESULTS: usize = 14;
const FORGET: usize = 15;
const FORGOTTEN_LAUNCH: usize = 16;
const WITNESSES: usize = 17;

/// In the batch `day`, `far` never goes near the place that is lost, `near` visits it, and `there`
/// starts at it. The batch `night` is cancelled, launched into again, and forgotten.
fn honest_runs() -> Runs {
    let day = |variant, start: [&str; 3]| {
        let trips = [
            trip("far", variant, start[0], json!(["extra"]), false),
            trip("near", variant, start[1], json!(["doomed"]), false),
            trip("there", variant, start[2], json!([0]), false),
        ];
        json!({"launch": {"batch": "day", "trips": trips}})
    };
    let night = |id, variant| {
        let trips = [trip(id, variant, "a", json!([]), variant == 3)];
        json!({"launch": {"batch": "night", "trips": trips}})
    };
    let acks = json!([{"id": "far"}, {"id": "near"}, {"id": "there"}]);
    let conflicts = ["far", "near", "there"].map(|id| format!("conflict: the id `{id}`\n"));
    let steps = json!([{"to": "extra", "place": "extra", "refusal": null}]);
    let outcomes = json!([
        {"id": "far", "result": {"variant": 1, "steps": steps}},
        {"id": "near", "error": {"type": "PlaceLost"}, "state": {"launch": "'day/near'"}},
        {"id": "there", "error": {"type": "PlaceLost"}, "state": {"launch": "'day/there'"}},
    ]);
    let cancelled = ["owl", "late"].map(|id| json!({"id": id, "error": {"type": "Cancelled"}}));
    let witnesses = ["day/far/1", "day/near/1", "day/there/1", "night/owl/3"].map(witness);
    vec![
        (json!({"cancel": {"batch": "night"}}), exit(2, json!([]))),
        (json!({"remove_node": {"node": 1, "force": false}}), exit(0, json!([]))),
        (json!({"add_place": {"place": "extra"}}), exit(0, json!([]))),
        (json!({"load": {"place": "extra", "key": "k"}}), exit(0, json!([]))),
        (
            json!({"dump": {"table": "rows"}}),
            exit(0, json!([{"place": "extra", "key": "k", "value": 1}])),
        ),
        (day(1, ["a", "b", "doomed"]), exit(0, acks)),
        (json!({"lose_place": {"place": "doomed"}}), exit(0, json!([]))),
        (json!({"results": {"batch": "day"}}), exit(0, outcomes.clone())),
        (day(2, ["b", "a", "a"]), json!({"code": 1, "stdout": [], "stderr": conflicts.concat()})),
        (json!({"results": {"batch": "day"}}), exit(0, outcomes)),
        (night("owl", 3), exit(0, json!([{"id": "owl"}]))),
        (json!({"forget": {"batch": "night"}}), exit(1, json!([]))),
        (json!({"cancel": {"batch": "night"}}), exit(0, json!([]))),
        (night("late", 4), exit(0, json!([{"id": "late"}]))),
        (json!({"results": {"batch": "night"}}), exit(0, json!(cancelled))),
        (json!({"forget": {"batch": "night"}}), exit(0, json!([]))),
        (night("owl", 5), exit(2, json!([]))),
        (json!({"dump": {"table": "runs"}}), exit(0, json!(witnesses))),
    ]
}

const FORGERIES: &[Forgery] = &[
    ("a removal that loses places", Promise::Changes, |runs| runs[REMOVE].1["code"] = json!(1)),
    ("a dump without a new place", Promise::Dumps, |runs| stdout(runs, DUMP).clear()),
    ("a row dumped twice", Promise::Dumps, |runs| repeat_first_line(runs, DUMP)),
    ("a row that nobody wrote", Promise::Dumps, |runs| stdout(runs, DUMP).push(witness("x"))),
    ("a load that does not know a new place", Promise::KnownPlaces, |runs| {
        deny_a_place(runs, LOAD)
    }),
    ("a launch that does not know a new place", Promise::KnownPlaces, |runs| {
        deny_a_place(runs, LAUNCH)
    }),
    ("a listed place refused as unknown", Promise::KnownPlaces, |runs| refuse(runs, "unknown")),
    ("an open place refused as retired", Promise::Verdicts, |runs| refuse(runs, "retired")),
    ("a refusal as full, with room on every disk", Promise::Verdicts, |runs| refuse(runs, "full")),
    ("a repeat from another first place that runs too", Promise::FirstLaunchWins, |runs| {
        stdout(runs, WITNESSES).push(witness("day/far/2"));
    }),
    ("a second agent for a launch whose record was lost", Promise::FirstLaunchWins, |runs| {
        stdout(runs, WITNESSES).push(witness("day/there/2"));
    }),
    ("a repeat that takes the first launch's place", Promise::FirstLaunchWins, |runs| {
        stdout(runs, WITNESSES)[1] = witness("day/near/2");
    }),
    ("one launch that runs twice", Promise::EffectsOnce, |runs| {
        stdout(runs, WITNESSES)[1]["value"] = json!(2)
    }),
    ("a result without its write", Promise::EffectsOnce, |runs| {
        drop(stdout(runs, WITNESSES).remove(0))
    }),
    ("a launch that runs under a cancelled name", Promise::ClosedBatches, |runs| {
        stdout(runs, WITNESSES).push(witness("night/late/4"));
    }),
    ("a launch that runs under a forgotten name", Promise::ClosedBatches, |runs| {
        stdout(runs, WITNESSES).push(witness("night/owl/5"));
    }),
    ("a launch acknowledged under a forgotten name", Promise::ClosedBatches, |runs| {
        stdout(runs, FORGOTTEN_LAUNCH).push(json!({"id": "owl"}));
    }),
    ("an outcome lost with a place that it never went near", Promise::LossIsContained, |runs| {
        stdout(runs, RESULTS_AGAIN).remove(0);
    }),
    ("an outcome that changes after the loss of its home alone", Promise::OneOutcome, |runs| {
        stdout(runs, RESULTS_AGAIN)[2]["state"]["step"] = json!("1");
    }),
    ("no report on an agent that visited a lost place", Promise::LossIsContained, |runs| {
        stdout(runs, RESULTS).remove(1);
    }),
    ("an agent failed for a place that it never went near", Promise::LossIsContained, |runs| {
        stdout(runs, RESULTS)[0] = json!({"id": "far", "error": {"type": "PlaceLost"}});
    }),
    ("a launch that vanishes, and results that exit 0", Promise::LossIsContained, |runs| {
        stdout(runs, RESULTS).remove(2);
    }),
    (
        "a launch that vanishes with one place, and results that say so",
        Promise::LossIsContained,
        |runs| {
            stdout(runs, RESULTS).remove(2);
            runs[RESULTS].1["code"] = json!(1);
        },
    ),
    ("results that exit 1 after one loss", Promise::ExitStatus, |runs| {
        runs[RESULTS].1["code"] = json!(1);
    }),
    ("a launch that is refused after one loss", Promise::ExitStatus, |runs| {
        (runs[REPEAT].1["code"], runs[REPEAT].1["stderr"]) = (json!(1), json!("a place is lost"));
    }),
    ("a report with no state on a launch whose home was lost", Promise::LossReports, |runs| {
        stdout(runs, RESULTS)[2]["state"] = json!({})
    }),
    ("a launch that vanishes with no place lost", Promise::OneOutcome, |runs| {
        stdout(runs, RESULTS).clear();
        runs.remove(LOSE);
    }),
    ("a report with no state", Promise::LossReports, |runs| {
        stdout(runs, RESULTS)[1]["state"] = json!({})
    }),
    ("an outcome listed twice", Promise::OneOutcome, |runs| repeat_first_line(runs, RESULTS)),
    ("an outcome that changes", Promise::OneOutcome, |runs| {
        stdout(runs, RESULTS_AGAIN)[0]["output"] = json!(["new"]);
    }),
    ("an outcome of no launch", Promise::OneOutcome, |runs| {
        stdout(runs, RESULTS).push(json!({"id": "x"}))
    }),
    ("a cancel that nobody asked for", Promise::Meaning, |runs| drop(runs.remove(CANCEL))),
    ("an error that the source cannot raise", Promise::Meaning, |runs| {
        stdout(runs, CANCELLED_RESULTS)[0]["error"]["type"] = json!("KeyError");
    }),
    ("a cancel of no batch that succeeds", Promise::ExitStatus, |runs| {
        runs[MISTYPED_CANCEL].1["code"] = json!(0)
    }),
    ("a cancel that fails", Promise::ExitStatus, |runs| runs[CANCEL].1["code"] = json!(1)),
    ("a running batch forgotten", Promise::ExitStatus, |runs| {
        runs[EARLY_FORGET].1["code"] = json!(0)
    }),
    ("an ended batch not forgotten", Promise::ExitStatus, |runs| runs[FORGET].1["code"] = json!(1)),
    ("a launch that exits 0 too soon", Promise::ExitStatus, |runs| stdout(runs, LAUNCH).clear()),
    ("a conflict that exits 0", Promise::ExitStatus, |runs| runs[REPEAT].1["code"] = json!(0)),
    ("a different launch that is acknowledged", Promise::FirstLaunchWins, |runs| {
        runs[REPEAT].1 = runs[LAUNCH].1.clone()
    }),
    ("a conflict with no other launch", Promise::FirstLaunchWins, |runs| {
        runs[LAUNCH].1 = runs[REPEAT].1.clone()
    }),
];

#[test]
fn an_honest_history_passes_although_a_place_is_lost() {
    let report = check(&history(honest_runs())).unwrap();
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn each_forgery_breaks_the_promise_that_it_names() {
    for (name, promise, forge) in FORGERIES {
        let mut runs = honest_runs();
        forge(&mut runs);
        let report = check(&history(runs)).unwrap();
        let is_caught = report.violations.iter().any(|violation| violation.promise == *promise);
        assert!(is_caught, "{name} passed as keeping {promise:?}:\n{report}");
    }
}

#[test]
fn a_listing_may_be_incomplete_only_after_two_losses() {
    let mut runs = honest_runs();
    runs.push((json!({"lose_place": {"place": "extra"}}), exit(0, json!([]))));
    let mut history = history(runs);
    let event = serde_json::from_value(json!({"listing_incomplete": "some are lost"})).unwrap();
    history.push(Entry { at_us: u64::MAX, event });
    assert!(check(&history).unwrap().violations.is_empty());
    history.last_mut().unwrap().at_us = history[history.len() - 4].at_us;
    assert_eq!(check(&history).unwrap().violations[0].promise, Promise::LossIsContained);
}

#[test]
fn a_reader_beside_a_launcher_must_have_every_outcome_or_say_why_not() {
    let is_honest = |code, ids: Value, stderr: &str| {
        let launcher = exit(0, json!([{"id": "0"}, {"id": "1"}]));
        let reader = json!({"code": code, "stdout": ids, "stderr": stderr});
        let event = json!({"overlapped": {"batch": "b", "launcher": launcher, "reader": reader}});
        let mut history = history(honest_runs());
        history.push(Entry { at_us: 0, event: serde_json::from_value(event).unwrap() });
        check(&history).unwrap().violations.is_empty()
    };
    assert!(is_honest(0, json!([{"id": "1"}, {"id": "0"}]), ""));
    assert!(is_honest(1, json!([{"id": "0"}]), "not every launcher of `b` has finished"));
    assert!(!is_honest(0, json!([{"id": "0"}]), ""));
    assert!(!is_honest(1, json!([{"id": "0"}]), "something else"));
}

#[test]
fn an_id_may_be_refused_only_in_a_batch_that_began_soon_after_two_losses() {
    let is_honest = |healings| {
        let mut runs = honest_runs();
        runs.push((json!({"lose_place": {"place": "extra"}}), exit(0, json!([]))));
        let (mut history, done) = (history(runs), exit(0, json!([])));
        let refused = json!({"code": 1, "stdout": [], "stderr": "1 launches were refused"});
        let overlap = |it| json!({"overlapped": {"batch": "b", "launcher": it, "reader": done}});
        let events = vec![json!("healed"); healings].into_iter();
        for (event, at_us) in events.chain([&done, &refused].map(overlap)).zip(u64::MAX / 2..) {
            history.push(Entry { at_us, event: serde_json::from_value(event).unwrap() });
        }
        check(&history).unwrap().violations.is_empty()
    };
    assert!(is_honest(1));
    assert!(!is_honest(2));
}

#[test]
fn a_run_that_was_given_up_has_one_violation_which_names_its_oldest_open_call() {
    let mut history = history(honest_runs());
    history.retain(|entry| match entry.event {
        Event::Answered { call, .. } => call == 0,
        Event::Ended(_) => false,
        _ => true,
    });
    history.push(Entry { at_us: u64::MAX, event: Event::Trouble("stuck clients".into()) });
    let report = check(&history).unwrap();
    let [violation] = &report.violations[..] else { panic!("{report}") };
    assert_eq!(violation.promise, Promise::Progress);
    let oldest = format!("the oldest of {} open calls was made at 3:", honest_runs().len() - 1);
    assert!(violation.detail.contains(&format!("stuck clients; {oldest}")), "{report}");
}

/// The commands run one after another.
fn history(runs: Runs) -> Vec<Entry> {
    let places =
        json!({"open": ["a", "b"], "fickle": "c", "closed": "d", "expendable": ["doomed"]});
    let mut events = vec![json!({"began": {"seed": 0, "batch": "harness", "places": places}})];
    for (call, (command, exit)) in runs.into_iter().enumerate() {
        events.push(json!({"asked": {"call": call, "request": {"command": command}}}));
        events.push(json!({"answered": {"call": call, "reply": {"exited": exit}}}));
    }
    events.push(json!({"ended": waypoint_client::api::Status::default()}));
    let entry = |(event, at_us)| Entry { at_us, event: serde_json::from_value(event).unwrap() };
    events.into_iter().zip(0..).map(entry).collect()
}

fn trip(id: &str, variant: u32, start: &str, stops: Value, lingers: bool) -> Value {
    json!({"id": id, "variant": variant, "start": start, "witness": "a", "stops": stops, "lingers": lingers})
}

fn exit(code: i32, stdout: Value) -> Value {
    json!({"code": code, "stdout": stdout, "stderr": ""})
}

fn witness(key: &str) -> Value {
    json!({"place": "a", "key": key, "value": 1})
}

fn stdout(runs: &mut Runs, position: usize) -> &mut Vec<Value> {
    runs[position].1["stdout"].as_array_mut().unwrap()
}

fn repeat_first_line(runs: &mut Runs, position: usize) {
    let lines = stdout(runs, position);
    lines.push(lines[0].clone());
}

fn deny_a_place(runs: &mut Runs, position: usize) {
    runs[position].1 = json!({"code": 2, "stdout": [], "stderr": "there is no place `extra`"});
}

fn refuse(runs: &mut Runs, reason: &str) {
    stdout(runs, RESULTS)[0]["result"]["steps"][0] =
        json!({"to": "extra", "place": "a", "refusal": reason});
}
