//! Mutated and monstrous source files.

use fastrand::Rng;
use waypoint_compiler::BuildError;
use waypoint_machine::{Machine, bytecode};

use crate::guard::{Guard, pick, seeded_cases};
use crate::programs::{SAMPLES, SMALL_BUDGET, SMALL_LIBRARY, exercise};

const CASES: u64 = 2_000;

#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    "(", ")", "[", "]", "{", "}", ":", ",", ".", "=", ":=", "*", "**", "-", "@", "\"", "'''", "f\"{",
    "\\", "\n", "\r", "\t", "    ", "\0", "\u{c}", "é", "\u{feff}", "\u{1f600}", "\\ud800", "0", "-1",
    "1e999", "2**63", "10**30", "None", "()", "[]", "''", "b''", "...", " yield ", " yield from ",
    "return ", "break", "continue", "raise ", "del ", "nonlocal ", "lambda: ", "class ", "def ",
    " for x in ", " if ", " else ", " not ", " is ", " as ", "super()", "__class__", "self", "print",
];

#[test]
fn mutated_source_is_refused_or_runs() {
    let mut guard = Guard::new(SMALL_BUDGET);
    for (case, mut rng) in seeded_cases(CASES) {
        let mut source = pick(&mut rng, &SAMPLES).source.clone();
        for _ in 0..rng.usize(1..4) {
            source = mutate(&mut rng, &source);
        }
        guard.case(&format!("source {case}:\n{source}"), || compile_and_run(&source));
    }
    guard.finish();
}

#[test]
fn deeply_nested_source_is_refused_or_runs() {
    #[rustfmt::skip]
    let nestings = [
        ("(", ")"), ("[", "]"), ("{1:", "}"), ("f(", ")"), ("-", ""), ("not ", ""), ("lambda:", ""),
        ("1+", ""), ("1**", ""), ("1<", ""), ("1 or ", ""), ("1 if 1 else ", ""), ("x=", ""),
        ("", ".a"), ("", "()"), ("", "[0]"), ("[x for x in ", "]"), ("f'{", "}'"), ("(", ""),
    ];
    let mut guard = Guard::new(waypoint_machine::Budget::default());
    for depth in [30, 900, 20_000] {
        for (open, close) in nestings {
            let source = format!("{}x{}", open.repeat(depth), close.repeat(depth));
            guard.case(&format!("{depth} of `{open}x{close}`"), || compile_and_run(&source));
        }
    }
    // A `finally` block is compiled once for each way out of its `try`, which could multiply.
    for depth in [10, 19, 90] {
        for block in ["if x:", "for x in x:", "with x:", "def f():", "try: x\nfinally:"] {
            let indent =
                |level| block.lines().map(move |line| format!("{}{line}\n", " ".repeat(level)));
            let source = (0..depth).flat_map(indent).collect::<String>() + &" ".repeat(depth) + "x";
            guard.case(&format!("{depth} of {block:?}"), || compile_and_run(&source));
        }
    }
    guard.finish();
}

fn compile_and_run(source: &str) -> Result<(), String> {
    match waypoint_compiler::compile("case.py", source) {
        Ok(unit) => {
            bytecode::verify(&unit).map_err(|error| format!("the compiler wrote {error}"))?;
            let machine = Machine::top_level(&SMALL_LIBRARY, unit, SMALL_BUDGET);
            exercise(machine.map_err(|error| error.to_string())?);
            Ok(())
        }
        Err(BuildError::Compile(errors)) if !errors.render(false).is_empty() => Ok(()),
        Err(other) => Err(other.to_string()),
    }
}

/// Most changes swap whole words or lines, so that the result often gets past the parser.
fn mutate(rng: &mut Rng, source: &str) -> String {
    let by_lines = rng.bool();
    let split = |text| pieces(text, by_lines);
    let mut own = split(source);
    if own.is_empty() {
        return String::new();
    }
    let at = rng.usize(..own.len());
    match rng.u8(..6) {
        0 => _ = own.remove(at),
        1 => own.insert(at, *pick(rng, FRAGMENTS)),
        2 => own[at] = *pick(rng, FRAGMENTS),
        3 => {
            let stranger = split(&pick(rng, &SAMPLES).source);
            own.insert(at, *pick(rng, &stranger));
        }
        _ => own[at] = *pick(rng, &own),
    }
    own.concat()
}

fn pieces(text: &str, by_lines: bool) -> Vec<&str> {
    if by_lines {
        return text.split_inclusive('\n').collect();
    }
    let is_separator = |character: char| !character.is_alphanumeric() && character != '_';
    let halves = text.split_inclusive(is_separator).flat_map(|piece| {
        let (word, separator) = piece.split_at(piece.trim_end_matches(is_separator).len());
        [word, separator]
    });
    halves.filter(|half| !half.is_empty()).collect()
}
