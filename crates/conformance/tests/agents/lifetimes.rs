//! Where an answer would take counted references, or a clock at a top level, the agent stops.

use waypoint_compiler::Sources;
use waypoint_conformance::{Mode, World};

const PACKAGE: &str = "import weakref
ENDED = []
class Lease:
    def __init__(self, name, then=ENDED.append): weakref.finalize(self, then, name)
";
const VIEWS: &str = "from waypoint import travel
class Parser:
    def __init__(self, data): self.views = [memoryview(data)]
    def parse(self): raise ValueError
def fail(view): raise ValueError
def caught(function, *arguments):
    try: function(*arguments)
    except ValueError as error: return error
def beside_a_view(data):
    view = memoryview(data)
    try: raise ValueError
    except ValueError as error: return error
def main():
    data = bytearray(b'ab')
";

fn run_with_leases(top_level: &str, body: &str) -> World {
    let main = format!(
        "import gc\nfrom leases import *\nfrom waypoint import *\n{top_level}\ndef main(): {body}\n"
    );
    crate::run(&crate::with_leases(&main, PACKAGE), Mode::Plain)
}

fn assert_refused(world: World, words: &str, body: &str) {
    let first = world.failures.first();
    assert!(
        first.is_some_and(|it| it.kind == "Unsupported" && it.message.contains(words)),
        "{body}: {first:?}"
    );
}

#[test]
fn an_overdue_callback_stops_its_agent_before_anything_commits() {
    for end in ["pass", "sleep(0); print('seen')", "gc.collect(); print('seen')", "1 / 0"] {
        let body = format!(
            "held = {{n: Lease(n) for n in range(10_000)}}; held.update({{5000: 0}}); {end}"
        );
        let world = run_with_leases("", &body);
        assert_eq!(world.output, "");
        assert_refused(world, "too many to watch", &body);
    }
    let built = run_with_leases("HELD = [Lease(n) for n in range(300)]", "HELD[299] = None");
    assert_refused(built, "too many to watch", "of the build");
}

#[test]
fn finalizers_run_at_the_end_of_every_agent() {
    for (body, output) in [
        ("spawn(keep, 'child').join(); print('joined')", "child\njoined\n"),
        (
            "agent(lambda: (keep('far'), travel('depot-1'))).join(); print('joined')",
            "far\njoined\n",
        ),
        (
            "agent(keep, 'near').join(); print('joined'); KEPT.pop(); print('end')",
            "joined\nnear\nend\n",
        ),
        ("keep('own'); agent(lambda: KEPT.pop() and print('dropped'))", "own\ndropped\n"),
        ("keep('failed'); 1 / 0", "failed\n"),
        (
            "ring = [Lease('ring', print)]; ring.append(ring); del ring; sleep(0); print('before'); gc.collect()",
            "before\nring\n",
        ),
    ] {
        let top_level =
            "KEPT = [Lease('built', print)]\ndef keep(name): KEPT.append(Lease(name, print))";
        assert_eq!(run_with_leases(top_level, body).output, format!("{output}built\n"), "{body}");
    }
}

#[test]
fn a_view_that_only_a_traceback_would_hold_stops_a_resize() {
    for body in [
        "error = caught(fail, memoryview(data)); data.clear()",
        "error = caught(lambda: Parser(data).parse()); travel('depot-1'); data.clear()",
        "error = beside_a_view(data); data.clear()",
        "error = caught(lambda: [int('x') for _ in memoryview(data)]); data.clear()",
    ] {
        assert_refused(crate::run_text(&format!("{VIEWS}    {body}")), "an exception lives", body);
    }
    crate::assert_each_succeeds(
        VIEWS,
        &[
            "caught(fail, memoryview(data)); beside_a_view(data); data.clear()",
            "memoryview(data).tolist(); error = caught(fail, data); data.clear()",
            "with memoryview(data) as view: error = caught(fail, view); travel('depot-1')\n    data.clear()",
        ],
    );
}

#[test]
fn a_top_level_cannot_use_a_date_that_it_does_not_have() {
    let build = |main: &str| {
        let files = [
            ("main.py", main),
            ("dateutil/__init__.py", "import time\nYEAR = time.localtime().tm_year"),
        ];
        let files = files.map(|(name, text)| (name.to_owned(), text.to_owned()));
        Mode::Plain.run(&Sources::in_memory("main.py", files)).map_err(|error| error.to_string())
    };
    let logged = |format| {
        format!("import logging\nlogging.basicConfig(format='{format}')\nlogging.error('late')")
    };
    assert_eq!(build(&logged("%(message)s")).unwrap(), "late\n");
    let dated = ["%(asctime)s", "%(created)f", "%(msecs)d", "%(relativeCreated)s"].map(logged);
    for main in dated.iter().map(String::as_str).chain(["import dateutil\ndateutil.YEAR + 50"]) {
        assert!(build(main).is_err_and(|it| it.contains("Unsupported")), "{main}");
    }
}

const HOLDS: &str = "import io
from waypoint import sleep, travel
def reserve():
    try: yield
    finally: pass
def generator():
    next(it := reserve())
    return it
class Sink(io.BytesIO): pass
def stream(): return io.BufferedWriter(Sink())
def main():
    ";

#[test]
fn an_overdue_cleanup_stops_its_agent_before_anything_commits() {
    for make in ["generator", "stream"] {
        for end in ["sleep(0)", "travel('depot-1')", "1 / 0"] {
            let body = format!(
                "held = {{n: {make}() for n in range(3000)}}; held.update({{1500: 0}}); {end}; print('seen')"
            );
            let world = crate::run_text(&format!("{HOLDS}{body}"));
            assert_eq!(world.output, "", "{body}");
            assert_refused(world, "dropping", &body);
        }
    }
}

#[test]
fn thousands_that_are_still_held_stop_nothing() {
    for make in ["generator", "stream"] {
        let body = format!("held = [{make}() for n in range(3000)]; sleep(0); 1 / 0");
        assert_eq!(
            crate::run_text(&format!("{HOLDS}{body}")).failures[0].kind,
            "ZeroDivisionError"
        );
    }
}

#[test]
fn a_wrapper_that_alone_holds_its_stream_needs_no_watching() {
    let body = "held = {n: io.TextIOWrapper(io.BufferedReader(io.BytesIO()), encoding='ascii') for n in range(3000)}; held.update({1500: 0})";
    assert_eq!(crate::run_text(&format!("{HOLDS}{body}")).failures.len(), 0);
}
