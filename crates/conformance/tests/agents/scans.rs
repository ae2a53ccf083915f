//! A scan's rows are read when they are used, and no program or host can tell.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use waypoint_compiler::Sources;
use waypoint_conformance::setting;
use waypoint_machine::{
    Answer, Budget, Extent, Machine, Output, Program, Request, Rows, Stop, TableOperation,
};

const USES: [&str; 6] = ["carry", "by_name", "by_getter", "change", "whole", "keep_few"];
const NAMES: &str =
    r#"a b é a_name_of_over_15_bytes a_name_that_has_well_over_32_bytes \u0061 q\"\":"#;
const SCALARS: &str = r#"0 -0 7 -12 1234567 12345678 123456789012345 1234567890123456 -9223372036854775808
    19.90 -0.0 0.000 0.0001 0.00001 -0.00001 0.1 1234567.1234567 123456789012.4567 1234567890123.4567 1e3 1.5E-7 1e+22
    0.30000000000000004 null true false "" "x" "fifteen_letters" "sixteen__letters" "é" "éééééééé" "a\\" "\"a\":1,"
    "\u00e9\u00e9\u00e9" "\ud83d\ude00" "}]," "a_text_of_more_than_thirty-two_bytes_in_all" [] {}"#;
/// Only the general reader knows these.
const RARE: &str = "9223372036854775808 1.00000000000000000000000000000001 1e-200 [[[[[[[[[[[[[[[[[[1]]]]]]]]]]]]]]]]]]";

fn pick(random: &mut Rng, words: &'static str) -> &'static str {
    random.choice(Vec::from_iter(words.split_whitespace())).unwrap()
}

fn names(random: &mut Rng) -> Vec<&'static str> {
    let mut names = Vec::from_iter(NAMES.split(' ').take(5).filter(|_| random.u8(..5) > 0));
    names.extend("c d e f g h".split(' ').take(random.usize(..7)));
    names.extend((random.u8(..5) == 0).then(|| pick(random, NAMES)));
    random.shuffle(&mut names);
    names
}

fn object(random: &mut Rng, names: &[&str]) -> String {
    let fields = names.iter().map(|name| format!(r#""{name}":{}"#, value(random)));
    format!("{{{}}}", Vec::from_iter(fields).join(","))
}

fn value(random: &mut Rng) -> String {
    match random.u8(..100) {
        0 => pick(random, RARE).to_owned(),
        1..4 => {
            let names = names(random);
            object(random, &names)
        }
        4..14 => format!("[{},{}]", value(random), value(random)),
        _ => pick(random, SCALARS).to_owned(),
    }
}

fn rows(seed: u64) -> Rows {
    let (mut rows, random) = (Rows::default(), &mut Rng::with_seed(seed));
    let layouts = Vec::from_iter((0..[1, 2, 12][seed as usize % 3]).map(|_| names(random)));
    for row in 0..random.u32(20..100) {
        let (layout, suffix) = (random.choice(&layouts).unwrap(), pick(random, NAMES));
        let json = if random.u8(..20) == 0 { value(random) } else { object(random, layout) };
        rows.push(&format!("{row:03}/{suffix}{}", pick(random, NAMES)), &json);
    }
    rows
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Fast,
    BySteps,
    /// The machine is saved and restored after each scan, so it has only ordinary dicts.
    Read,
}

#[derive(Debug, Default, PartialEq)]
struct Outcome {
    image: Bytes,
    live_bytes: u64,
    fuel_left: u64,
    output: Vec<Output>,
}

fn run(
    program: &Arc<Program>,
    arguments: &str,
    rows: &Rows,
    way: Way,
    budget: Budget,
) -> Result<Outcome, String> {
    let mut machine = Machine::launch(program.clone(), arguments, &[], budget).unwrap();
    let mut outcome = Outcome::default();
    loop {
        match if way == Way::BySteps { machine.step() } else { machine.run() } {
            Stop::Paused => {}
            Stop::Request(Request::Here) => machine.resume(Answer::Text("here".into())),
            Stop::Request(Request::Table {
                operation:
                    TableOperation::Scan { after, limit, .. }
                    | TableOperation::Page { after, limit, .. },
                ..
            }) => {
                let (mut found, limit) = (Rows::default(), limit.unwrap_or(u64::MAX) as usize);
                let later = rows.iter().filter(|it| Some(it.0) > after.as_deref());
                later.take(limit).for_each(|(key, json)| found.push(key, json));
                machine.resume(Answer::Rows(found.into()));
                if way == Way::Read {
                    assert!(matches!(machine.step(), Stop::Paused));
                    let budget = Budget { fuel: machine.fuel_left(), ..budget };
                    machine =
                        Machine::restore(program.clone(), machine.save().unwrap(), budget).unwrap();
                }
            }
            Stop::Request(Request::Table { .. }) => {
                outcome.live_bytes = machine.memory_report(Extent::Agent, usize::MAX).total_bytes;
                outcome.image = machine.save_exact().unwrap_or_default();
                machine.resume(Answer::Done);
            }
            Stop::Ended(_) => {
                return Ok(Outcome {
                    fuel_left: machine.fuel_left(),
                    output: machine.take_output(),
                    ..outcome
                });
            }
            other => return Err(format!("{other:?}")),
        }
    }
}

fn program() -> Arc<Program> {
    super::link(&Sources::single("scans.py", include_str!("scans.py")))
}

#[test]
fn results_fuel_and_images_are_those_of_ordinary_dicts() {
    let program = program();
    for seed in 0..setting("WAYPOINT_SCAN_SEEDS", 18) {
        let rows = rows(seed);
        let texts = Vec::from_iter(rows.iter().map(|(_, json)| json));
        for name in USES {
            let arguments = format!("[{name:?}, {}, {texts:?}]", seed % 2 == 0);
            let run = |way| run(&program, &arguments, &rows, way, Budget::default()).unwrap();
            let expected = run(Way::Read);
            for way in [Way::Fast, Way::BySteps] {
                let outcome = run(way);
                assert_eq!(outcome.fuel_left, expected.fuel_left, "{seed} {name} {way:?}");
                assert_eq!(outcome, expected, "{seed} {name} {way:?}");
            }
        }
    }
}

#[test]
fn the_collector_allows_the_rows_that_an_image_does_and_no_more() {
    let program = program();
    for (seed, name) in (0..6).flat_map(|seed| ["carry", "change"].map(|it| (seed, it))) {
        let (rows, arguments) = (rows(seed), format!("[{name:?}, {}, []]", seed % 2 == 0));
        let budget = |memory_bytes| Budget { memory_bytes, ..Budget::default() };
        let run = |budget| run(&program, &arguments, &rows, Way::Fast, budget);
        let image = run(Budget::default()).unwrap().image;
        let size =
            Machine::restore(program.clone(), image, Budget::default()).unwrap().heap_bytes();
        // Each collection also finds the latest of the program's blocks of 10,000 bytes, and its stack.
        run(budget(size as u64 + 11_000)).unwrap();
        assert!(run(budget(size as u64 + 10_000)).unwrap_err().contains("BudgetExceeded"));
    }
}

#[test]
fn a_scan_pays_for_exactly_the_memory_that_its_rows_will_take() {
    let program = program();
    for (scalar, decimals) in SCALARS.split_whitespace().flat_map(|it| [(it, false), (it, true)]) {
        let (mut rows, arguments) = (Rows::default(), format!(r#"["carry", {decimals}, []]"#));
        let json = format!(r#"{{"a":{scalar},"b":[{{"a_name_of_over_15_bytes":{scalar}}}]}}"#);
        NAMES.split(' ').for_each(|key| rows.push(key, &json));
        let mut machine =
            Machine::launch(program.clone(), &arguments, &[], Budget::default()).unwrap();
        let garbage = |machine: &Machine| {
            let live =
                Machine::restore(program.clone(), machine.save_exact().unwrap(), Budget::default());
            machine.heap_bytes() - live.unwrap().heap_bytes()
        };
        assert!(matches!(machine.run(), Stop::Request(Request::Table { .. })));
        let before = garbage(&machine);
        machine.resume(Answer::Rows(rows.into()));
        machine.step();
        assert_eq!(garbage(&machine), before, "{scalar} {decimals}");
    }
}
