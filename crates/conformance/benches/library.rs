//! Times each statement of `benches/library.txt` in the machine and in CPython:
//! `cargo bench -p waypoint-conformance --bench library [-- GROUP [PART OF A STATEMENT]]`.
//!
//! Both run the same source. A time is the least of many short runs, so a busy machine disturbs it little.
//! `PYTHON` names the CPython, which should be an optimised 3.11, as a distribution's is.
//!
//! In the group `visit`, `scan` gives 200 rows of about 100 bytes. The machine scans a table, and
//! CPython parses the same rows as one JSON text. Rows that are `wide` or `nested` have twenty more values.

use std::collections::HashMap;
use std::error::Error;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use waypoint_compiler::{Sources, build};
use waypoint_machine::{
    Answer, Budget, Machine, Output, Program, Request, Rows, Stop, TableOperation,
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const BUDGET: Budget = Budget { fuel: u64::MAX, memory_bytes: 1 << 30 };
const ROWS: u32 = 200;
const KINDS: [&str; 3] = ["narrow", "wide", "nested"];
const DRIVER: &str = r#"
import sys as _sys, time as _time
if "cpython" in _sys.argv:
    import decimal as _decimal, json as _json
    scan = lambda decimals, kind="narrow": _json.loads(_ROWS[kind], parse_float=_decimal.Decimal if decimals else None)
else:
    import waypoint as _waypoint
    _tables = [_waypoint.rebind("stock", decimals) for decimals in (False, True)]
    scan = lambda decimals, kind="narrow": _tables[decimals].scan(kind)

def _seconds(case, turns):
    start = _time.perf_counter()
    case(turns)
    return _time.perf_counter() - start

def main():
    for case in _CASES:
        turns = 1
        case(1)
        while _seconds(case, turns) < 0.001:
            turns *= 2
        print(min(_seconds(case, turns) for _ in range(_RUNS)) / turns)

if "cpython" in _sys.argv:
    main()
"#;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let wanted: Vec<String> = std::env::args().skip(1).filter(|it| it != "--bench").collect();
    let listed = waypoint_conformance::repository_path("benches/library.txt");
    println!("{:>10} {:>10} {:>6}", "ns", "CPython", "ratio");
    for group in std::fs::read_to_string(listed)?.split("\n# ").skip(1) {
        let (name, lines) = group.split_once('\n').ok_or("a group is empty")?;
        if wanted.first().is_some_and(|it| it != name) {
            continue;
        }
        let (setup, mut cases): (Vec<_>, Vec<_>) =
            lines.lines().partition(|it| it.starts_with(' '));
        cases.retain(|case| wanted.get(1).is_none_or(|part| case.contains(part)));
        let folder = tempfile::tempdir()?;
        let file = folder.path().join("timed.py");
        std::fs::write(&file, source(&setup, &cases))?;
        let python = std::env::var("PYTHON").unwrap_or("/usr/bin/python3.11".to_owned());
        let theirs = Command::new(python).arg("-I").arg(&file).arg("cpython").output()?.stdout;
        let (ours, theirs, mut sum) = (run(&Sources::at(&file))?, String::from_utf8(theirs)?, 0.0);
        for ((case, ours), theirs) in cases.iter().zip(ours.lines()).zip(theirs.lines()) {
            let (ours, theirs) = (ours.parse::<f64>()? * 1e9, theirs.parse::<f64>()? * 1e9);
            println!("{ours:10.0} {theirs:10.0} {:6.2}  {case}", ours / theirs);
            sum += (ours / theirs).ln();
        }
        println!("{:28.2}  the geometric mean of {name}\n", (sum / cases.len() as f64).exp());
    }
    Ok(())
}

fn source(setup: &[&str], cases: &[&str]) -> String {
    let mut lines = Vec::from_iter(setup.iter().map(|line| line.replacen("    ", "", 1)));
    let runs = waypoint_conformance::setting("WAYPOINT_BENCH_RUNS", 15);
    lines.push(format!("_CASES, _RUNS, _ROWS = [], {runs}, {{}}"));
    for kind in KINDS {
        let pairs =
            Vec::from_iter(rows(kind).iter().map(|(key, json)| format!("[{key:?},{json}]")));
        lines.push(format!("_ROWS['{kind}'] = '[{}]'", pairs.join(",")));
    }
    for case in cases {
        lines.push(format!("@_CASES.append\ndef _(turns):\n for _ in range(turns):\n  {case}"));
    }
    lines.join("\n") + DRIVER
}

fn rows(kind: &str) -> Rows {
    let (mut rows, mut random) = (Rows::default(), fastrand::Rng::with_seed(1));
    for row in 0..ROWS {
        let (qty, cents) = (random.u32(..1000), random.u32(..100_000));
        let price = format!("{}.{:02}", cents / 100, cents % 100);
        let date = format!("2026-{:02}-{:02}", random.u8(1..=8), random.u8(1..=28));
        let lot = String::from_iter((0..20).map(|_| random.alphanumeric()));
        let numbers = format!(r#""qty":{qty},"cents":{cents},"price":{price},"cost":"{price}""#);
        let more = Vec::from_iter((0..5).map(|n| {
            let (count, word) = (row * 7919 % 10u32.pow(n + 1), &lot[..(row + n) as usize % 12]);
            format!(
                r#""count{n}":{count},"rate{n}":{price},"code{n}":"{word}","note{n}":"{lot}{word}""#
            )
        }));
        let numbers = match kind {
            "wide" => format!("{},{numbers}", more.join(",")),
            "nested" => format!(r#""lines":[{{{}}}],{numbers}"#, more.join("},{")),
            _ => numbers,
        };
        rows.push(
            &format!("a17/{row:05}"),
            &format!(r#"{{{numbers},"date":"{date}","lot":"{lot}"}}"#),
        );
    }
    rows
}

/// What `main` prints, on a host whose clocks run even during a step.
fn run(sources: &Sources) -> Result<String> {
    let program = Arc::new(Program::link(&build(sources, BUDGET)?.modules)?);
    let mut machine =
        Machine::launch(program, "[]", &[], BUDGET).map_err(|it| format!("{it:?}"))?;
    let (start, rows) = (Instant::now(), HashMap::from(KINDS.map(|it| (it, Arc::new(rows(it))))));
    loop {
        let answer = match machine.run() {
            Stop::Request(Request::Now | Request::SteadyClock) => {
                Answer::Number(start.elapsed().as_secs_f64())
            }
            Stop::Request(Request::Table {
                operation: TableOperation::Scan { prefix, .. },
                ..
            }) => Answer::Rows(rows[&*prefix].clone()),
            Stop::Ended(_) => break,
            other => return Err(format!("the program stopped with {other:?}").into()),
        };
        machine.resume(answer);
    }
    Ok(machine.take_output().into_iter().map(|Output::Text(text)| text).collect())
}
