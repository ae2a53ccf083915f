//! Boundaries, `go` and the binding rules, in the machine alone.

mod aliases;
mod corners;
mod installed;
mod json;
mod lending;
mod lifetimes;
mod module_state;
mod oracle;
mod scans;
mod shipping;
mod unmarked_cleanups;

use std::sync::Arc;

use waypoint_compiler::{SentDirectory, Sources};
use waypoint_conformance::{Mode, World, programs_in, repository_path};
use waypoint_machine::{Answer, Budget, Ending, Machine, Program, Request, Stop};

fn link(sources: &Sources) -> Arc<Program> {
    let built = waypoint_compiler::build(sources, Budget::default())
        .unwrap_or_else(|error| panic!("{error}"));
    Arc::new(Program::link(&built.modules).unwrap())
}

fn run(sources: &Sources, mode: Mode) -> World {
    World::run(link(sources), mode)
}

fn run_text(source: &str) -> World {
    run(&Sources::single("test.py", source), Mode::Plain)
}

/// Runs one program for each of `bodies`, which is the last line of the `main` that ends `top_level`.
fn assert_each_succeeds(top_level: &str, bodies: &[&str]) {
    for body in bodies {
        let failures = run_text(&format!("{top_level}    {body}\n")).failures;
        assert!(failures.is_empty(), "{body}: {failures:?}");
    }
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

/// This is not in the corpus, because CPython's answer depends on the version of the C library. It is that of glibc 2.36.
#[test]
fn a_time_that_claims_to_be_summer_time_is_an_hour_earlier() {
    let top_level = "import datetime, time, zoneinfo
def noon(month): return datetime.datetime(2026, month, 1, 12, tzinfo=zoneinfo.ZoneInfo('Europe/Berlin'))
def main():
";
    let bodies = [
        "assert [noon(1).strftime('%s'), noon(7).strftime('%s')] == ['1767268800', '1782903600']",
        "assert [time.mktime((2026, 7, 1, 12, 0, 0, 0, 0, it)) - 1782907200 for it in (-1, 0, 1, 2)] == [0, 0, -3600, -3600]",
    ];
    assert_each_succeeds(top_level, &bodies);
}

#[test]
fn a_caught_exception_hops_without_the_large_variables_of_its_catcher() {
    let world = run_text(
        "from waypoint import travel
def rows():
    try: yield
    finally: print('closed')
def attempt():
    held = [rows(), 'x' * 100_000]
    try: raise KeyError(next(held[0]))
    except KeyError as error: return error
def main():
    error = attempt(); travel('depot-1'); print('kept')
    del error; print('end')
",
    );
    assert_eq!(world.output, "kept\nclosed\nend\n");
    assert!(world.hop_bytes[0] < 10_000, "{:?}", world.hop_bytes);
}

#[test]
fn an_exception_hops_without_the_large_variables_that_hold_views() {
    let world = run_text(
        "from waypoint import travel
def beside_a_view():
    held = [memoryview(bytearray(4)), 'x' * 100_000]; raise KeyError
def under_a_view():
    view = memoryview(bytearray(100_000)); raise KeyError
def attempt(fail):
    view = memoryview(bytearray(100_000))
    try: fail()
    except KeyError as error: return error
def main():
    errors = [attempt(beside_a_view), attempt(under_a_view)]; travel('depot-1'); print(len(errors))
",
    );
    assert_eq!(world.output, "2\n");
    assert!(world.hop_bytes[0] < 10_000, "{:?}", world.hop_bytes);
}

#[test]
fn an_exception_hops_without_the_small_variables_that_hold_views() {
    let world = run_text(
        "from waypoint import travel
def parse(rows):
    view = memoryview(bytearray(30_000)); rows.append(view); raise KeyError
def attempt():
    rows = []
    try: parse(rows)
    except KeyError as error: rows.append('x' * 100_000); return error
def main():
    errors = [attempt(), attempt()]; travel('depot-1'); print(len(errors))
",
    );
    assert_eq!(world.output, "2\n");
    assert!(world.hop_bytes[0] < 10_000, "{:?}", world.hop_bytes);
}

#[test]
fn an_exception_that_hops_takes_nothing_from_an_object_with_a_view() {
    let top_level = "from waypoint import agent, move, travel
def report(error): travel('depot-1'); return 1
class Reader:
    def __init__(self): self.view = memoryview(bytearray(4))
    def read(self): raise ValueError
    def reports(self):
        try: self.read()
        except ValueError as error: yield agent(report, error).join()
def main():
    reader = Reader()
";
    assert_each_succeeds(
        top_level,
        &[
            "reader.rows = (n for n in range(5)); next(reader.rows)
    assert list(reader.reports()) == [1] and next(reader.rows) == 1",
            "reader.ledger = move([1]); assert list(reader.reports()) == [reader.ledger[0]]",
            "reader.running = reader.reports(); assert list(reader.running) == [1]",
        ],
    );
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
def matched(subject):
    match subject:
        case [*_]: pass
async def later(): pass
def skipping(table):
    for key in 0, 1, 2, 3, 4: del table[key]
    for key in table: table[-key] = table.pop(key)
import collections
";
    for expression in [
        "setattr(json, 'dumps', None)",
        "dir(json.JSONEncoder)",
        "changed() | changed()",
        "changed() == changed()",
        "matched(type('Both', (collections.UserDict, list), {})())",
        "later().cr_frame",
        "skipping(dict.fromkeys(range(8)))",
    ] {
        let main = format!("def main():\n try: {expression}\n except BaseException: pass\n");
        let world = run_text(&format!("{top_level}{main}"));
        let kinds: Vec<_> = world.failures.iter().map(|failure| failure.kind.as_str()).collect();
        assert_eq!(kinds, ["Unsupported"], "{expression}");
    }
}

#[test]
fn a_generator_is_closed_where_it_is_dropped_or_else_fails_its_agent() {
    let top_level = "import contextlib, gc
from waypoint import agent, sleep, spawn, travel
def rows(owner=None):
    try: yield 1
    finally: print('closed')
def started(generator):
    held = [generator]
    held[0].send(None)
    return held
BUILT = started(rows())
def drop(held): held.clear(); print('dropped')
def fail(held): raise KeyError
def cycle():
    owner = []
    owner += started(rows(owner))
def within(owner):
    with contextlib.contextmanager(rows)(): yield
def handle():
    try: fail(started(rows()))
    except KeyError: travel('depot-1'); print('caught')
def strip():
    try: fail(started(rows()))
    except KeyError as error: return error.with_traceback(None)
def attempt(held):
    try: raise KeyError
    except KeyError as error: travel('depot-1'); return error
class Job:
    def __init__(self, errors):
        held = started(rows())
        try: raise KeyError
        except KeyError as error: errors.append(error)
BOXES = [[], [], started(rows())]
";
    for (body, printed) in [
        ("started(rows()); print('end')", Some("closed end")),
        (
            "held = started(rows()); travel('depot-1'); held = None; print('end')",
            Some("closed end"),
        ),
        ("held = started(rows()); sleep(1); print('end')", Some("end closed")),
        (
            "held = started(rows()); agent(travel, 'depot-1'); sleep(1); list(held[0])",
            Some("closed"),
        ),
        ("spawn(started, rows()).join(); print('end')", Some("closed end")),
        ("handle(); print('end')", Some("caught closed end")),
        ("error = strip(); print('end')", Some("closed end")),
        (
            "error = attempt(started(rows())); print('kept'); del error; print('end')",
            Some("kept closed end"),
        ),
        ("agent(lambda: [attempt(started(rows()))]).join(); print('end')", Some("closed end")),
        ("attempt(started(rows())); print('end')", Some("closed end")),
        (
            "error = attempt(started(rows()) + ['x' * 100_000]); print('kept'); del error; print('end')",
            Some("kept closed end"),
        ),
        (
            "errors = []; Job(errors); sleep(1); print('kept'); drop(errors)",
            Some("kept closed dropped"),
        ),
        ("held = started(rows()); error = attempt(held); drop(held)", Some("closed dropped")),
        ("held = started(rows()); spawn(id, attempt(held)).join(); list(held[0])", Some("closed")),
        ("BOXES[1] += started(rows()); sleep(1); del BOXES[1]; print('end')", Some("closed end")),
        ("BOXES[2].append(1); BOXES.pop(); print('end')", Some("closed end")),
        ("BOXES[0] += started(rows(BOXES[0])); del BOXES[0]; print('end')", Some("end")),
        (
            "box = BOXES.pop(0); box += started(rows()); spawn(print, 'child').join(); agent(travel, 'depot-1').join(); print('end')",
            Some("child end closed"),
        ),
        ("cycle(); sleep(1); print('end')", Some("end")),
        ("drop.calls = 1; spawn(drop, started(rows())).join()", Some("closed dropped")),
        ("BUILT[0].close(); BUILT.clear()", Some("closed")),
        ("BUILT.clear(); print('end')", Some("closed end")),
        ("travel('depot-1'); drop(BUILT)", Some("closed dropped")),
        ("held = BUILT.pop(); sleep(1); print('end')", Some("end closed")),
        ("held = BUILT.pop(); spawn(print, 'child').join()", Some("child closed")),
        ("spawn(lambda: drop(BUILT)).join(); print('end')", Some("closed dropped end")),
        ("cycle(); gc.collect(); print('end')", Some("closed end")),
        ("own = []; own += started(within(own)); own = None; print('end')", Some("end")),
        (
            "contextlib.contextmanager(rows)().__enter__(); sleep(1); print('end')",
            Some("closed end"),
        ),
    ] {
        let source = Sources::single("test.py", &format!("{top_level}def main(): {body}"));
        for mode in Mode::ALL {
            let world = run(&source, mode);
            let kinds = Vec::from_iter(world.failures.iter().map(|it| it.kind.as_str()));
            assert_eq!(kinds, ["Unsupported"][..printed.is_none().into()], "{body}");
            let output = world.output.trim_end().replace('\n', " ");
            assert!(printed.is_none_or(|it| it == output), "{body}: {output}");
        }
    }
}

#[test]
fn what_needs_counted_references_or_deeper_recursion_is_unsupported() {
    let top_level = "import json, sys, waypoint, weakref
class Lease: pass
def depth(count): return count and 1 + depth(count - 1)
";
    for (body, is_refused) in [
        ("sys.setrecursionlimit(50_000); depth(20_000)", true),
        ("sys.setrecursionlimit(5000); json.loads('[' * 1500 + ']' * 1500)", true),
        ("sys.setrecursionlimit(5000); depth(20_000)", false),
        ("weakref.ref(Lease, print)", true),
        ("weakref.finalize(Lease(), print)", true),
        ("kept = Lease(); waypoint.spawn(lambda it: it(), weakref.ref(kept))", true),
        ("kept = Lease(); both = weakref.WeakSet([kept, Lease]); len(both), list(both)", false),
        ("kept = [Lease()]; weakref.ref(kept[0])(), weakref.proxy(kept[0]).__dict__", false),
    ] {
        let main = format!("def main():\n try: {body}\n except RecursionError: pass\n");
        let failures = run_text(&format!("{top_level}{main}")).failures;
        let kinds = Vec::from_iter(failures.iter().map(|it| it.kind.as_str()));
        assert_eq!(kinds, ["Unsupported"][..is_refused.into()], "{body}: {failures:?}");
    }
}

/// The output is CPython 3.11's, where `main` is called from a top level, and so has one frame less to spare.
#[test]
fn recursion_ends_at_the_limit_that_the_program_sets() {
    let world = run_text(
        "import sys, waypoint
def depth(count): return count and 1 + depth(count - 1)
def attempt(count):
    try: return depth(count)
    except RecursionError: return 'deep'
def main():
    print(attempt(900), attempt(-1))
    for limit in 200, 2000, 1000:
        sys.setrecursionlimit(limit)
        waypoint.sleep(0)
        print(sys.getrecursionlimit(), attempt(limit - 4), attempt(limit - 2), attempt(-1))
",
    );
    assert_eq!(
        world.output,
        "900 deep\n200 196 deep deep\n2000 1996 deep deep\n1000 996 deep deep\n"
    );
}

#[test]
fn a_set_recursion_limit_holds_in_a_childs_first_step_and_costs_little_fuel() {
    let world = run_text(
        "import sys, waypoint
def attempt(count):
    try: return count and attempt(count - 1)
    except RecursionError: return 'deep'
def one(_): return 1
def total(depth):
    own = sum(one(n) for n in range(1000 if depth < 300 else 0))
    return own + sum(map(total, [depth - 1] if depth else []))
def main():
    for limit in 200, 2000:
        sys.setrecursionlimit(limit)
        print(waypoint.spawn(attempt, limit + 100).join())
    sys.setrecursionlimit(3000)
    print(total(2200), attempt(2990), attempt(3010))
",
    );
    assert_eq!(world.output, "deep\ndeep\n300000 0 deep\n");
}

#[test]
fn a_weak_reference_ends_with_its_object() {
    let top_level = "import gc, weakref
from waypoint import travel
class Lease: pass
BUILT = [Lease(), Lease()]
WEAK = weakref.WeakSet(BUILT)
def main():
    kept = Lease()
    it = weakref.ref(kept)
";
    let bodies = [
        "[it() for _ in range(200_000)]; del kept; assert it() is None",
        "travel('depot-1'); assert it() is kept; del kept; assert it() is None",
        "kept.own = kept; del kept; assert it(); gc.collect(); assert it() is None",
        "kept.own = kept; some = weakref.WeakSet([kept]); del kept; assert len(some) == len(some) == len(some) == 1; gc.collect(); assert not some",
        "assert len(WEAK) == 2; BUILT.pop(); assert list(WEAK) == BUILT",
    ];
    assert_each_succeeds(top_level, &bodies);
}

#[test]
fn one_of_thousands_of_generators_is_closed_when_it_leaves_its_container() {
    let source = "import waypoint
CLOSED = []
def rows(number):
    try: yield
    finally: CLOSED.append(number)
def main():
    many = [rows(number) for number in range(6000)]
    [next(each) for each in many]
    by_name = {'one': [many.pop(5000)], 'other': many.pop(4000)}
    del many[3000]
    many[2000] = None
    many.pop(1000)
    many.remove(many[500])
    del by_name['one']
    assert CLOSED == [3000, 2000, 1000, 500, 5000], CLOSED
    waypoint.travel('depot-1')
    while many: many.pop(0)
    assert len(CLOSED) == 5999
";
    let failures = run_text(source).failures;
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn generators_that_are_too_many_to_watch_are_closed_together_or_else_fail_their_agent() {
    let top_level = "import heapq
CLOSED = []
def rows(count=100):
    try: yield from range(count)
    finally: CLOSED.append(count)
def beneath(depth):
    held = rows(); next(held)
    return beneath(depth - 1) if depth else sum([number for number in range(2_000_000)])
";
    for (built, body, stops) in [
        (0, "beneath(240); assert len(CLOSED) == 241", false),
        (
            0,
            "for row in heapq.merge(*[rows(20 + n % 100) for n in range(600)]):
        if row > 110: break
    assert len(CLOSED) == 600",
            false,
        ),
        (
            0,
            "many = [rows() for _ in range(4000)]; [next(it) for it in many]; del many[500:502]
    many[1000:2000] = (); assert len(CLOSED) == 1002",
            false,
        ),
        (
            0,
            "many = [rows() for _ in range(4000)]; [next(it) for it in many]; it = many.pop(500)
    many += [it] + [each for each in [rows() for _ in range(99)] if not next(each)]
    many = dict(enumerate(many)); it = 0; many.update({3999: 0})",
            true,
        ),
        (
            0,
            "many = {n: rows(n + 1) for n in range(4000)}; [next(it) for it in many.values()]; many.clear()
    assert CLOSED == list(range(1, 4001))",
            false,
        ),
        (
            200,
            "for n in range(400_000): BUILT[n % 200] = BUILT.pop(n % 200)\n    del BUILT[7]",
            true,
        ),
    ] {
        let built = format!(
            "BUILT = {{n: rows() for n in range({built})}}; [next(it) for it in BUILT.values()]"
        );
        let failures = run_text(&format!("{top_level}{built}\ndef main():\n    {body}")).failures;
        let kinds = Vec::from_iter(failures.iter().map(|it| it.kind.as_str()));
        assert_eq!(kinds, ["Unsupported"][..usize::from(stops)], "{body}");
    }
}

#[test]
fn a_packages_finalizer_runs_where_its_object_is_dropped() {
    let package = "import weakref
def leased(it): weakref.finalize(it, print, 'released').atexit = False; return it
";
    let top_level = "from leases import leased
from waypoint import spawn, travel
class Lease: pass
def rows():
    try: yield 1
    finally: print('closed')
HELD, PLAIN, ONE = [leased(Lease())], [Lease()], leased(Lease())
";
    for (body, printed) in [
        ("pass", "end"),
        ("HELD.clear()", "released end"),
        ("global ONE, PLAIN; PLAIN = 1; ONE = None", "released end"),
        ("HELD.append(1); spawn(lambda: HELD.clear()).join()", "released end"),
        ("leased(Lease())", "released end"),
        ("HELD[0].used = True; travel('depot-1'); HELD.clear(); travel('depot-0')", "released end"),
        ("it = HELD.pop(); spawn(print, 'child').join()", "child end released"),
        ("leased(PLAIN[0]); print('kept'); PLAIN.clear()", "kept released end"),
        ("it = leased(rows()); next(it); del it", "released closed end"),
        ("it = leased(rows()); list(it); travel('depot-1'); del it", "closed released end"),
        ("leased(it for it in ())", "released end"),
    ] {
        let sources = with_leases(&format!("{top_level}def main(): {body}; print('end')"), package);
        for mode in Mode::ALL {
            let world = run(&sources, mode);
            assert!(world.failures.is_empty(), "{body}: {:?}", world.failures);
            assert_eq!(world.output.trim_end().replace('\n', " "), printed, "{body}");
        }
    }
}

fn with_leases(main: &str, package: &str) -> Sources {
    let directory = |name: &str, text: &str| {
        SentDirectory::new([(name.to_owned(), text.into())].into(), Default::default())
    };
    Sources::sent("main.py", directory("main.py", main), &[directory("leases.py", package)])
}

#[test]
fn a_packages_callbacks_run_among_thousands_for_a_method_and_at_the_end() {
    let package = "import weakref
ENDED = []
class Lease:
    def __init__(self, name, then=ENDED.append): weakref.finalize(self, then, name)
    def renew(self): pass
def follow(lease): return weakref.WeakMethod(lease.renew, lambda _: ENDED.append('method'))
";
    let top_level = "from leases import *
from waypoint import spawn, travel
KEPT = [Lease('first', print), Lease(0, lambda it: 1 / it), Lease('last', print)]
def main():
";
    for body in [
        "it = Lease('it'); weak = follow(it); travel('depot-1'); del it; assert ENDED == ['method', 'it']",
        "spawn(len, KEPT).join()",
        "many = [Lease(n) for n in range(3000)]; del many[2000]; many.pop(1500); travel('depot-1')
    many[1000] = None; del many[500:502]; assert ENDED == [2000, 1500, 1000, 501, 500], ENDED
    many = None; assert len(ENDED) == 3000",
    ] {
        let world = run(&with_leases(&format!("{top_level}    {body}\n"), package), Mode::Plain);
        assert!(world.failures.is_empty(), "{body}: {:?}", world.failures);
        assert_eq!(world.output, "last\nfirst\n", "{body}");
    }
}

#[test]
fn a_finalizer_that_runs_after_main_has_returned_cannot_change_its_result() {
    let package = "import collections, weakref
RESULT = [collections.OrderedDict(rows=1.5)]
def tidy(): RESULT.clear(); print('tidying')
weakref.finalize(RESULT[0], tidy)
";
    let main = "import leases
KEPT = leases.RESULT[0]
def main(): return leases.RESULT
";
    for mode in Mode::ALL {
        let world = run(&with_leases(main, package), mode);
        assert!(world.failures.is_empty(), "{:?}", world.failures);
        assert_eq!(world.output, "tidying\n");
        let result = world.outcomes.into_values().next();
        assert!(
            matches!(&result, Some(Answer::Json(it)) if it == r#"[{"rows":1.5}]"#),
            "{result:?}"
        );
    }
}

#[test]
fn a_finalizer_at_the_end_does_not_double_the_memory_of_the_result() {
    let package = "import weakref
KEPT = []
def lease(): KEPT.append(set()); weakref.finalize(KEPT[0], print, 'ended')
";
    let main = "import leases
def main():
    leases.lease()
    return [[[]] for _ in range(100_000)]
";
    let budget = Budget { memory_bytes: 16 << 20, ..Budget::default() };
    let program = link(&with_leases(main, package));
    let mut machine = Machine::launch(program, "[]", b"main", budget).unwrap();
    let stop = machine.run();
    assert!(matches!(&stop, Stop::Ended(Ending::Json(it)) if it.len() == 500_001), "{stop:?}");
    assert!(!machine.take_output().is_empty());
}

/// A program that drops the build's leases one by one beside so many rows, and checks that each has ended.
fn dropping_leases(leases: usize, rows: usize) -> Sources {
    let package = "import weakref
ENDED = []
class Lease:
    def __init__(self): weakref.finalize(self, ENDED.append, 0)
";
    let main = format!(
        "import leases, waypoint
ROWS, HELD = [[n] for n in range({rows})], [[leases.Lease()] for _ in range({leases})]
def main():
    for count, holder in enumerate(HELD, 1):
        holder.pop()
        assert len(leases.ENDED) == count
    leases.Lease()
    assert len(leases.ENDED) == count + 1
    waypoint.sleep(1)
"
    );
    with_leases(&main, package)
}

/// A host first tries each step with a little fuel, and keeps what that attempt did if it was enough.
#[test]
fn a_finalizer_is_on_time_however_little_fuel_is_left() {
    let program = link(&dropping_leases(8, 0));
    for fuel in (10_000..100_000).step_by(5000) {
        let budget = Budget { fuel, ..Budget::default() };
        let stop = Machine::launch(program.clone(), "[]", b"main", budget).unwrap().run();
        assert!(!matches!(&stop, Stop::Failed(it) if it.is_exception), "{fuel}: {stop:?}");
    }
}

#[test]
fn the_searches_that_find_a_callback_due_use_little_of_a_steps_fuel() {
    let used = Budget::default().fuel - fuel_left_at_sleep(&dropping_leases(150, 200_000));
    assert!(used < 12_000_000, "{used}");
}

#[test]
fn a_view_prevents_a_resize_wherever_it_was_made_and_a_parser_that_releases_its_views_pays_nothing()
{
    let top_level = "from waypoint import spawn, travel
DATA = bytearray(b'ab')
VIEWS = [memoryview(DATA)]
def grows(data):
    try: data.append(0)
    except BufferError: return False
    return True
def main():
";
    assert_each_succeeds(
        top_level,
        &[
            "assert not grows(DATA) and not spawn(lambda: grows(DATA)).join(); VIEWS.clear(); assert grows(DATA)",
            "VIEWS[0].release(); assert grows(DATA)",
            "data, view = spawn(lambda: (it := bytearray(1), memoryview(it))).join(); assert not grows(data)",
            "data = bytearray(1); held = {0: memoryview(data)}; travel('depot-1'); assert not grows(data)
    del held[0]; travel('depot-0'); assert grows(data)",
            "data, rows = bytearray(100_000), []
    while data:
        with memoryview(data) as view: rows.append([view[0]])
        del data[0]
    view = memoryview(data); assert not grows(data)",
        ],
    );
}

/// A parser that releases no view, so that each of its resizes searches the heap.
const LONG_PARSE: &str = "def parse(late, size=4000):
    data, rows, refused = bytearray(size), [], 0
    while len(data) > 1:
        rows.append(memoryview(data)[:1].tolist())
        if len(data) < 1500: late(data, rows)
        try: del data[0]
        except BufferError: refused += 1; rows.pop()
    return data, rows, refused
def main():
";

#[test]
fn after_a_long_parse_a_view_in_a_container_still_prevents_a_resize() {
    assert_each_succeeds(
        LONG_PARSE,
        &[
            "data, rows, _ = parse(lambda *_: None); rows[0] = memoryview(data)
    try: data.clear()
    except BufferError: pass
    assert data",
            "once = [0]
    assert parse(lambda data, rows: once and rows.append((once.pop(), memoryview(data))))[2] == 1",
        ],
    );
}

/// CPython runs this. It is the known issue Y25e, so it is expected to fail.
#[test]
#[should_panic(expected = "resizing a buffer this often")]
fn known_issue_a_parser_of_forty_thousand_turns_ends() {
    assert_each_succeeds(LONG_PARSE, &["parse(lambda *_: None, 40_000)"]);
}

#[test]
fn a_parser_whose_searches_become_too_dear_is_stopped() {
    let body = "    parse(lambda *_: None, 100_000)\n";
    let failures = run_text(&format!("{LONG_PARSE}{body}")).failures;
    assert!(matches!(&failures[..], [it] if it.kind == "Unsupported"), "{failures:?}");
}

#[test]
fn thousands_of_custom_keys_are_cheap_beside_thousands_of_any_other_kind() {
    let top_level = "from dataclasses import dataclass
@dataclass(frozen=True)
class Plain: number: int
class Custom:
    def __init__(self, other): self.other = other
    def __hash__(self): return hash(self.other)
    def __eq__(self, other): return self.other == other
def fill(make):
    keys = [make(n) for n in range(20_000)]
    table = dict.fromkeys(keys)
    table.update({Custom(-n - 1): n for n in range(20_000)})
    assert len(table) == 40_000 and all([Custom(key) in table for key in keys])
def main():
";
    assert_each_succeeds(
        top_level,
        &["fill(int); fill(str); fill(Plain); fill(lambda _: object())"],
    );
}

#[test]
fn a_late_module_that_imports_only_dataclasses_costs_an_agent_nothing() {
    let late = "from dataclasses import dataclass, fields
import dataclasses
@dataclass
class Item:
    _: 'dataclasses.KW_ONLY'
    weight: int
ITEMS = [Item(weight=n) for n in range(3000)]
";
    let main = "import sys, waypoint
def main():
    assert 'late' not in sys.modules
    import late
    waypoint.travel('depot-1')
    print(late.ITEMS[7])
";
    let world = run(&with_late_module(main, late), Mode::Plain);
    assert_eq!(world.output, "Item(weight=7)\n");
    assert!(world.hop_bytes[0] < 2000, "{:?}", world.hop_bytes);
}

#[test]
fn a_finalizer_for_an_object_of_the_builds_costs_an_agent_that_leaves_it_alone_nothing() {
    let main = "import leases, waypoint
def main():
    global total
    for total in range(1000): pass
    waypoint.sleep(1)
";
    let fuel_left = |count| {
        let package = format!(
            "import weakref\nfor n in range({count}): weakref.finalize(globals().setdefault(f'f{{n}}', set()), print)"
        );
        fuel_left_at_sleep(&with_leases(main, &package))
    };
    assert_eq!(fuel_left(200), fuel_left(0));
}

fn fuel_left_at_sleep(sources: &Sources) -> u64 {
    let mut machine = Machine::launch(link(sources), "[]", b"main", Budget::default()).unwrap();
    let stop = machine.run();
    assert!(matches!(stop, Stop::Request(Request::Sleep { .. })), "{stop:?}");
    machine.fuel_left()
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
    let bodies = [
        "for _ in range(5000): next(rows()), any(row for row in rows()), reader.read()",
        "for _ in range(5000): next(enumerate(rows()))",
        "for _ in range(5000): large.append([Reader().read()])",
        "def attempt():\n        held = Reader(); held.read()\n        try: raise KeyError\n        except KeyError as error: return error\n    errors = [attempt() for _ in range(3000)]; errors = None",
        "some = weakref.WeakSet()\n    for _ in range(3000): it = Lease(); it.own = it; some.add(it); len(some)",
        "many = [rows() for _ in range(300)]; [next(each) for each in many]",
        "many = [rows() for _ in range(250)]; [next(each) for each in many]\n    for _ in range(400_000): many.append(many.pop(0))",
        "many = [rows() for _ in range(1000)]; [next(each) for each in many]; many.pop(); many = None",
        "cache = weakref.WeakValueDictionary(); cache[1] = Lease(); assert cache.get(1) is None and not cache",
        "large += [Lease() for _ in range(1000)]; some = weakref.WeakSet(large[-1000:]); [len(some) for _ in range(100_000)]",
    ];
    assert_each_succeeds(top_level, &bodies);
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

#[test]
fn dateutil_guesses_a_century_by_the_agents_clock() {
    let files = [
        ("main.py", "import dateutil\ndef main(): print(dateutil.YEAR - 50, dateutil.YEAR + 50)"),
        ("dateutil/__init__.py", "import time\nYEAR = time.localtime().tm_year"),
    ];
    let files = files.map(|(name, text)| (name.to_owned(), text.to_owned()));
    assert_eq!(run(&Sources::in_memory("main.py", files), Mode::Plain).output, "1920 2020\n");
}

#[test]
fn an_agent_does_not_carry_the_decimals_and_dates_of_a_late_table() {
    let late = "from datetime import date
from decimal import Decimal
RATES = {n: (Decimal(n) / 7, date.fromordinal(n)) for n in range(1, 3000)}
";
    let main = "import decimal
from waypoint import spawn, travel
def rate(precision):
    decimal.getcontext().prec = precision
    import late
    travel('depot-1')
    return late.RATES[8], len({*late.RATES[8], *spawn(lambda: late.RATES[8]).join()})
def main():
    for precision in 28, 3: print(spawn(rate, precision).join())
";
    let world = run(&with_late_module(main, late), Mode::Plain);
    let row = |rate| format!("((Decimal('{rate}'), datetime.date(1, 1, 8)), 2)\n");
    assert_eq!(world.output, row("1.142857142857142857142857143") + &row("1.14"));
    assert!(world.hop_bytes[0] < 2000, "{:?}", world.hop_bytes);
}

fn with_late_module(main: &str, late: &str) -> Sources {
    let files = [("main.py", main), ("late.py", late)];
    Sources::in_memory("main.py", files.map(|(name, text)| (name.to_owned(), text.to_owned())))
}

#[test]
fn a_generator_of_a_late_module_is_closed_where_it_is_dropped() {
    let late = "import waypoint
def rows():
    try: yield waypoint.here()
    finally: print('closed')
class Feed:
    def __init__(self): self.source = rows(); next(self.source)
OPEN, FEED = [rows()], Feed()
next(OPEN[0])
";
    for (body, printed) in [
        ("late.OPEN.clear()", "closed end"),
        ("travel('depot-1'); late.FEED = None", "closed end"),
        ("spawn(lambda: late.OPEN.clear()).join()", "closed end"),
        ("held = late.OPEN.pop(); spawn(print, 'child').join()", "child end closed"),
        ("assert spawn(lambda: late.FEED).join() is late.FEED", "end"),
    ] {
        let main = format!(
            "from waypoint import spawn, travel\ndef main(): import late; {body}; print('end')"
        );
        for mode in Mode::ALL {
            let world = run(&with_late_module(&main, late), mode);
            assert!(world.failures.is_empty(), "{body}: {:?}", world.failures);
            assert_eq!(world.output.trim_end().replace('\n', " "), printed, "{body}");
        }
    }
}

#[test]
fn an_instance_of_a_late_module_is_the_receivers_own_unless_the_sender_has_changed_it() {
    let late = "import waypoint
class Depot:
    def __init__(self, name): self.name, self.visits, self.neighbours = name, 0, []
NORTH, SOUTH, LISTED, LOCAL = Depot('north'), Depot('south'), [Depot('east')], [Depot(waypoint.here())]
NORTH.neighbours.append(SOUTH), SOUTH.neighbours.append(NORTH)
RATES = {NORTH: 3, LISTED[0]: 4}
";
    let main = "from waypoint import spawn, travel
def choose(change):
    travel('depot-1')
    import late
    late.SOUTH.visits += change
    return late.NORTH, late.LISTED[0], late.LOCAL[0]
def main():
    children = [spawn(choose, change) for change in (0, 5)]
    import late
    late.NORTH.visits = late.LISTED[0].visits = 1
    for child in children:
        north, east, local = child.join()
        print(north.visits, north.neighbours[0].visits, east.visits, late.RATES[north], late.RATES[east], local in late.LOCAL)
";
    for mode in Mode::ALL {
        let world = run(&with_late_module(main, late), mode);
        assert_eq!(world.output, "1 0 1 3 4 False\n0 5 1 3 4 False\n", "{:?}", world.failures);
    }
}

#[test]
fn receiving_from_a_module_that_the_build_ran_early_imports_it() {
    for sent in ["K", "K()", "f", "[X]", "make()"] {
        let main = format!(
            "import sys, waypoint
def choose():
    from late import K, X, f, make
    return {sent}
def main():
    child = waypoint.spawn(choose)
    print('late' in sys.modules)
    child.join()
    print('late' in sys.modules)
"
        );
        let late = "class K: pass\nX = K()\ndef f(): pass\ndef make(): return lambda: 1";
        let world = run(&with_late_module(&main, late), Mode::Plain);
        assert_eq!(world.output, "False\nTrue\n", "{sent} {:?}", world.failures);
    }
}

#[test]
fn what_a_top_level_binds_after_it_has_left_with_an_inner_agent_is_unsupported() {
    let late = "import waypoint
A, RATES, ROWS, BY_NAME, READ = 1, None, [], {}, [0]
def rates(): return RATES
waypoint.travel('depot-1')
B, RATES = 2, [3]
ROWS.append(READ.count(0))
BY_NAME['a'] = READ[0]
";
    for using in
        ["late.B", "late.RATES", "late.rates()", "hasattr(late, 'B')", "late.ROWS", "late.BY_NAME"]
    {
        let main = format!(
            "import waypoint
def load():
    import late
    return late.B, late.rates
def main():
    child = waypoint.agent(load)
    import late
    print(late.A + late.READ[0], child.join() == (2, late.rates))
    try: print({using})
    except Exception: print('caught')
"
        );
        for mode in Mode::ALL {
            let world = run(&with_late_module(&main, late), mode);
            assert_eq!(world.output, "1 True\n", "{using} {:?}", world.failures);
            assert_eq!(world.failures[0].kind, "Unsupported");
        }
    }
}

#[test]
fn what_comes_back_from_an_agent_that_a_top_level_made_keeps_its_identity() {
    let late = "from waypoint import agent, spawn, travel
class Job: pass
X = Job()
def both(): return both, X
def change(job):
    job.is_done = True
    return job
print(spawn(both).join() == (both, X), agent(lambda: travel('depot-1') or both()).join() == (both, X))
FIRST, LATER, EARLIER = X, spawn(both), []
X = Job()
for n in range(3):
    job = Job()
    print(spawn(lambda: job).join() is job, (done := spawn(change, job).join()) in {job})
    EARLIER.append((spawn(lambda it: it, job), done))
job = Job()
";
    let main = "from waypoint import spawn, travel
def main():
    import late
    travel('depot-2')
    print(late.LATER.join() == (late.both, late.FIRST), spawn(late.both).join()[1] is late.X)
    print([done in {child.join()} and done is not late.job for child, done in late.EARLIER])
";
    for mode in Mode::ALL {
        let world = run(&with_late_module(main, late), mode);
        let expected = "True True\n".repeat(5) + "[True, True, True]\n";
        assert_eq!(world.output, expected, "{:?}", world.failures);
    }
}

#[test]
fn the_shipped_data_of_a_late_module_can_move() {
    let late = "import string
ROWS = [f'{n} {string.ascii_letters * 9}' for n in range(1000)]
NOTES, COUNTS = [1], {'a': 1}
HOLDER = {'notes': (NOTES, 2)}
";
    let main = "from waypoint import Moved, move, ref, spawn, travel
def main():
    import late
    late.NOTES.append(2)
    before, notes = id(late.NOTES), move(late.NOTES)
    print(id(notes) == before, notes is late.NOTES is late.HOLDER['notes'][0])
    print(spawn(len, notes).join(), ref(late.COUNTS)['a'])
    travel('depot-1')
    for gone in late.HOLDER['notes'][0], late.COUNTS:
        try: len(gone)
        except Moved: print('moved')
";
    let world = run(&with_late_module(main, late), Mode::Plain);
    assert_eq!(world.output, "True True\n2 1\nmoved\nmoved\n", "{:?}", world.failures);
    assert!(world.hop_bytes[0] < 20_000, "{:?}", world.hop_bytes);
}

#[test]
fn a_late_module_too_large_to_ship_whole_ships_in_part() {
    let late = "import string\nROWS = [str(n).ljust(10_000) for n in range(3100)]";
    let main = "from waypoint import travel
def main():
    import late
    travel('depot-1')
    print(late.ROWS[0].strip(), late.ROWS[-1].strip())
";
    let world = run(&with_late_module(main, late), Mode::Plain);
    assert_eq!(world.output, "0 3099\n", "{:?}", world.failures);
    assert!(world.hop_bytes[0] < 4 << 20, "{:?}", world.hop_bytes);
}

#[test]
fn an_agent_carries_only_what_differs_from_the_rehearsal_of_a_late_module() {
    let late = "import string, sys
class Rate:
    def __init__(self, n): self.code, self.notes = f'{n} {string.ascii_letters * 9}', []
VAT = sys.vat
ROWS = [{'a long name for a key': f'{n} {string.ascii_letters}', 'tags': [], 'ids': {n, -n}} for n in range(3000)]
RATES, MIXED, FIRST = [Rate(n) for n in range(300)], [ROWS[1], [VAT]], ROWS[0]
READER = iter(ROWS)
sys.kept.append(ROWS[2])
";
    let main = "import sys
from waypoint import spawn, travel
sys.vat, sys.kept = 19, []
def main():
    sys.vat = 7
    import late
    late.FIRST['tags'].append(1), late.RATES[0].notes.append(2), sys.kept[0].clear()
    late.RATES[1].code = 3
    travel('depot-1')
    print([row.get('tags') for row in late.ROWS[:3]], late.MIXED[0] is late.ROWS[1], late.MIXED[1], next(late.READER) is late.FIRST)
    print([(len(str(it.code)), it.notes) for it in late.RATES[:2]], spawn(lambda: late.RATES[5]).join() is late.RATES[5])
";
    let world = run(&with_late_module(main, late), Mode::Plain);
    let expected = "[[1], [], None] True [7] True\n[(470, [2]), (1, [])] True\n";
    assert_eq!(world.output, expected, "{:?}", world.failures);
    // The data is over 300 KB. The image is 20,100 bytes, give or take the lengths of 600 digests, which any change to the prelude draws anew.
    assert!(world.hop_bytes[0] < 20_160, "{:?}", world.hop_bytes);
}

#[test]
fn a_change_that_the_receiver_has_too_does_not_make_an_instance_a_copy() {
    let late = "import dataclasses, datetime, functools
class Depot:
    def __init__(self): self.visits, self.notes, self.opened = 0, [], datetime.date(2026, 1, 1)
@dataclasses.dataclass(frozen=True)
class Sku:
    code: int
    label = functools.cached_property(lambda self: str(self.code))
NORTH, BOLTS, HANDLERS = Depot(), Sku(1), [(lambda seen: lambda: seen.append(1) or len(seen))([])]
";
    let main = "from waypoint import agent, ref, spawn, travel
class Server:
    def call(self, function, *args): return function(*args)
def main():
    import late
    early = ref(Server())
    late.NORTH.visits = 1
    late.NORTH.notes.append('opened')
    choose = lambda: hash(late.NORTH.opened) and late.NORTH
    for child in [spawn(choose), spawn(lambda: spawn(choose).join()), agent(lambda: travel('depot-1') or choose()), spawn(choose)]:
        child.join().visits += 1
    print(late.NORTH.visits, spawn(lambda: early.call(lambda it: it.visits, late.NORTH)).join())
    # Going back to the first contents is a change too.
    later = ref(Server())
    late.NORTH.visits, late.NORTH.notes = 0, []
    print(later.call(lambda it: (it.visits, it.notes), late.NORTH))
    print(spawn(lambda: late.BOLTS.label and late.BOLTS).join() is late.BOLTS)
    print(spawn(lambda: late.HANDLERS[0]() and late.HANDLERS[0]).join() in set(late.HANDLERS))
";
    for top_level in ["", "import late\n"] {
        for mode in Mode::ALL {
            let world = run(&with_late_module(&format!("{top_level}{main}"), late), mode);
            assert_eq!(
                world.output, "5 5\n(0, [])\nTrue\nTrue\n",
                "{top_level}{:?}",
                world.failures
            );
        }
    }
}
