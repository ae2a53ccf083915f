//! Boundaries, `go` and the binding rules, in the machine alone.

mod module_state;
mod oracle;
mod world;

use std::sync::Arc;

use waypoint_compiler::Sources;
use waypoint_conformance::{Mode, programs_in, repository_path};
use waypoint_machine::{Budget, Program};
use world::World;

fn run(sources: &Sources, mode: Mode) -> World {
    let built = waypoint_compiler::build(sources, Budget::default())
        .unwrap_or_else(|error| panic!("{error}"));
    World::run(Arc::new(Program::link(&built.modules).unwrap()), mode)
}

fn run_text(source: &str) -> World {
    run(&Sources::single("test.py", source), Mode::Plain)
}

#[test]
fn each_agent_prints_what_the_reference_says() {
    for path in programs_in(&repository_path("tests/agents")) {
        let expected = std::fs::read_to_string(path.with_extension("out")).unwrap();
        for mode in Mode::ALL {
            let world = run(&Sources::at(&path), mode);
            let tracebacks: String =
                world.failures.iter().map(|failure| failure.traceback.as_str()).collect();
            assert_eq!(world.output, expected, "{} {mode:?}\n{tracebacks}", path.display());
        }
    }
}

#[test]
fn an_agent_with_one_small_list_is_under_300_bytes() {
    let world = run_text(
        "from waypoint import travel\ndef main():\n    cargo = [1, 2, 3]\n    travel('depot-1')\n",
    );
    println!("{:?} bytes", world.hop_bytes);
    assert!(world.hop_bytes[0] < 300);
}

#[test]
fn importing_the_standard_library_adds_almost_nothing_to_an_image() {
    let bytes = |imports| {
        run_text(&format!("{imports}\nfrom waypoint import travel\ndef main(): travel('depot-1')"))
            .hop_bytes[0]
    };
    assert!(bytes("import datetime, logging, re, typing") < bytes("") + 10);
}

#[test]
fn a_pathological_pattern_runs_out_of_its_budget() {
    for pattern in ["(a*)*b", "(?:|){4000000000}b", "(?:a?){4000000000}b"] {
        let world = run_text(&format!("import re\ndef main(): re.match({pattern:?}, 'a' * 50)"));
        assert_eq!(world.failures[0].kind, "BudgetExceeded", "{pattern}");
    }
}

#[test]
fn neither_the_callers_data_nor_frozen_data_travels() {
    let world = run_text(
        "from waypoint import agent, travel
TABLE = list(range(100_000))
def child(table, dropped):
    del dropped
    travel('depot-1')
def main():
    kept = b'x' * 1_000_000
    agent(child, TABLE, kept)
",
    );
    assert!(world.hop_bytes[0] < 300, "{:?}", world.hop_bytes);
}

#[test]
fn a_report_has_the_traceback_and_the_variables() {
    let world = run_text(
        "def check(count):
    limit = 3
    raise ValueError(f'{count} is too many')
def main():
    seen = ['a']
    try:
        check(7)
    finally:
        seen.append('b')
",
    );
    let [failure] = &world.failures[..] else { panic!("{:?}", world.failures) };
    assert_eq!(
        failure.traceback,
        "Traceback (most recent call last):
  File \"test.py\", line 7, in main
    check(7)
  File \"test.py\", line 3, in check
    raise ValueError(f'{count} is too many')
ValueError: 7 is too many
"
    );
    let variables = failure.frames.iter().flat_map(|frame| &frame.variables);
    let variables: Vec<String> =
        variables.map(|(name, value)| format!("{name} = {value}")).collect();
    assert_eq!(variables, ["seen = ['a', 'b']", "count = 7", "limit = 3"]);
}

#[test]
fn what_differs_from_cpython_cannot_be_caught() {
    let top_level = "import dataclasses, json
@dataclasses.dataclass(unsafe_hash=True)
class Record:
    count: int
def changed():
    members = {Record(1)}
    next(iter(members)).count = 2
    return members
";
    for expression in [
        "setattr(json, 'dumps', None)",
        "dir(json.JSONEncoder)",
        "changed() | changed()",
        "changed() == changed()",
    ] {
        let main = format!("def main():\n try: {expression}\n except BaseException: pass\n");
        let world = run_text(&format!("{top_level}{main}"));
        let kinds: Vec<_> = world.failures.iter().map(|failure| failure.kind.as_str()).collect();
        assert_eq!(kinds, ["Unsupported"], "{expression}");
    }
}

#[test]
fn a_generator_that_was_dropped_unclosed_fails_its_agent_at_the_end() {
    let top_level = "from waypoint import agent, sleep, spawn, travel
def rows():
    try: yield 1
    finally: print('closed')
def plain():
    try: yield 1
    except ValueError: pass
def started(generator):
    held = [generator]
    held[0].send(None)
    return held
";
    for (body, kinds) in [
        ("started(rows())", &["Unsupported"][..]),
        ("started(rows()); travel('depot-1'); sleep(1)", &["Unsupported"]),
        ("started(rows()); [bytes(1 << 20) and 0 for _ in range(9)]", &["Unsupported"]),
        ("held = started(rows()); sleep(1); held = None; sleep(1)", &["Unsupported"]),
        ("held = started(rows()); sleep(1); del held; sleep(1)", &[]),
        ("started(plain()); rows()", &[]),
        ("held = started(rows()); agent(travel, 'depot-1'); travel('depot-2'); list(held[0])", &[]),
        ("spawn(started, rows()).join()[0].close()", &[]),
    ] {
        let source = Sources::single("test.py", &format!("{top_level}def main(): {body}"));
        for mode in Mode::ALL {
            let world = run(&source, mode);
            assert_eq!(Vec::from_iter(world.failures.iter().map(|it| &it.kind)), kinds, "{body}");
        }
    }
}

#[test]
fn what_needs_counted_references_or_deeper_recursion_is_unsupported() {
    let top_level = "import json, sys, weakref
class Lease: pass
def depth(count): return count and 1 + depth(count - 1)
";
    for (body, is_refused) in [
        ("sys.setrecursionlimit(50_000); depth(20_000)", true),
        ("sys.setrecursionlimit(5000); json.loads('[' * 1500 + ']' * 1500)", true),
        ("sys.setrecursionlimit(5000); depth(20_000)", false),
        ("len(weakref.WeakSet([Lease()]))", true),
        ("table = weakref.WeakValueDictionary(); table[1] = Lease(); list(table)", true),
        ("table = weakref.WeakKeyDictionary(); table[Lease()] = 1; len(table)", true),
        ("weakref.ref(Lease())()", true),
        (
            "kept = Lease(); it = weakref.ref(kept); [*map(lambda _: 0 * id(it()), range(300))]; del kept; it()",
            true,
        ),
        ("weakref.ref(Lease, print)", true),
        ("weakref.finalize(Lease(), print)", true),
        ("kept = Lease(); both = weakref.WeakSet([kept, Lease]); len(both), list(both)", false),
        ("kept = [Lease()]; weakref.ref(kept[0])(), weakref.proxy(kept[0]).__dict__", false),
    ] {
        let main = format!("def main():\n try: {body}\n except RecursionError: pass\n");
        let failures = run_text(&format!("{top_level}{main}")).failures;
        let kinds = Vec::from_iter(failures.iter().map(|it| it.kind.as_str()));
        assert_eq!(kinds, ["Unsupported"][..is_refused.into()], "{body}: {failures:?}");
    }
}

#[test]
fn what_looks_for_generators_and_weak_references_lets_ordinary_programs_run() {
    let top_level = "import weakref
class Lease: pass
def rows():
    try:
        while True: yield 1
    finally: pass
class Reader:
    def __init__(self): self.source = rows()
    def read(self): return next(self.source)
def main():
    large, reader = [[n] for n in range(50_000)], Reader()
";
    for body in [
        "for _ in range(5000): next(rows()), any(row for row in rows()), reader.read()",
        "for _ in range(5000): next(enumerate(rows()))",
        "many = [rows() for _ in range(100)]; [next(each) for each in many]",
        "cache = weakref.WeakValueDictionary(); cache[1] = Lease(); assert cache.get(1) is None and not cache",
    ] {
        let failures = run_text(&format!("{top_level}    {body}\n")).failures;
        assert!(failures.is_empty(), "{body}: {failures:?}");
    }
}

#[test]
fn a_top_level_user_string_arrives_with_the_senders_change() {
    let source = "import collections, waypoint
TEXT = collections.UserString('built')
def change():
    TEXT.data = 'changed'
    return TEXT
def main(): assert waypoint.spawn(change).join() == 'changed'
";
    assert!(run_text(source).failures.is_empty());
}
