//! A program carries the library of the command that built it. So the last release's library meets our nodes, and ours meets its.

use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use waypoint_local::{Shape, Throwaway};

use crate::harness::{Cluster, launches, run};

fn released() -> PathBuf {
    std::env::var_os("WAYPOINT_RELEASED").unwrap().into()
}

#[test]
#[ignore = "it needs a build of the last release: run `.ci/run upgrade-from-release`"]
fn its_agents_take_new_code_inside_its_library_and_with_its_objects() {
    let cluster = Cluster::start(1, 2);
    cluster.set_capacity("depot-1", 0);
    cluster.write("late.py", "try: print()\nfinally: QTY = 4\n");
    for (batch, body) in [
        (
            "limit",
            "import sys; sys.setrecursionlimit(2000); sleep(0); f = lambda n: n and f(n - 1)\n    try: return f(3000) // 0\n    except RecursionError: return 4",
        ),
        ("late", "import late; sleep(0); return late.QTY // 0"),
        ("local", "return sum(sleep(0) or qty // 0 for _, qty in stock.items())"),
        ("remote", "return sum(qty // 0 for _, qty in resource('inventory').items())"),
        ("unbegun", "rows = stock.items(); sleep(0); return len(list(rows)) // 0"),
        ("method", "items = stock.items; sleep(0); return len(list(items())) // 0"),
        ("travel", "try: travel('depot-1', timeout=0.3)\n    except Refused: return 4 // 0"),
        (
            "context",
            "with decimal.localcontext(prec=2): sleep(0); return len(str(decimal.Decimal(1) / 3)) // 0",
        ),
        ("token", "token = QTY.set(1); sleep(0); QTY.reset(token); return QTY.get() // 0"),
        (
            "zlib",
            "it = zlib.compressobj(); data = it.compress(b'4'); sleep(0); return int(zlib.decompress(data + it.flush())) // 0",
        ),
        (
            "gunzip",
            "it = gzip.open(io.BytesIO(gzip.compress(b'14'))); it.read(1); sleep(0); return int(it.read()) // 0",
        ),
        (
            "gzip",
            "it = gzip.open(to := io.BytesIO(), 'wt'); it.write('4'); sleep(0); it.close(); return int(gzip.decompress(to.getvalue())) // 0",
        ),
        (
            "xml",
            "it = ET.fromstring('<a><b n=\"3\">1</b></a>'); sleep(0); return (int(it[0].get('n')) + int(it.findtext('b'))) // 0",
        ),
        (
            "unwritten",
            "it = tempfile.TemporaryFile(); it.write(b'abc'); sleep(0); it.write(b'd'); it.seek(0); return (it.read() == b'abcd') * 4 // 0",
        ),
        (
            "ahead",
            "it = tempfile.TemporaryFile(); it.write(b'014'); it.seek(0); it.read(1); sleep(0); it.write(b'0'); it.seek(0); return int(it.read()) // 0",
        ),
        (
            "lines",
            "it = io.TextIOWrapper(io.BytesIO(b'1\\n4'), 'utf-8-sig'); it.readline(); sleep(0); return int(it.read()) // 0",
        ),
        (
            "text",
            "it = tempfile.TemporaryFile('w+'); it.write('0'); sleep(0); it.write('4'); it.seek(0); return int(it.read()) // 0",
        ),
        (
            "dropped",
            "to = tempfile.NamedTemporaryFile(); it = open(to.name, 'w'); it.write('0'); sleep(0); it.write('4'); del it; return int(to.read()) // 0",
        ),
    ] {
        correct(&cluster, batch, body);
    }
}

/// The release launches this body of `main`, which is held at its `// 0`. With that mended, it must give 4.
fn correct(cluster: &Cluster, batch: &str, body: &str) {
    let source = format!(
        "from waypoint import Refused, rebind, resource, sleep, travel
import contextvars, decimal, gzip, io, tempfile, xml.etree.ElementTree as ET, zlib
QTY = contextvars.ContextVar('qty', default=4)
stock = rebind('inventory')
def main(n):
    for key in 'abcd': stock.put(key, 1)
    sleep(0.001)
    {body}
"
    );
    std::fs::write(cluster.directory().join("job.py"), &source).unwrap();
    let mut launch = Command::new(released());
    launch.args(["launch", "job.py", "--batch", batch, "--on-failure", "hold", "--cluster", "."]);
    run(launch.current_dir(cluster.directory()), &launches(1, "depot-0")).succeeds();
    assert_eq!(cluster.outcomes(batch)[0]["status"], "held");
    cluster.write("job.py", &source.replace("// 0", "// 1"));
    cluster.run(&["retry", batch, "--code", "job.py"], "").succeeds();
    assert_eq!(cluster.results(batch), [4], "{batch}");
}

/// Sums rows in one step that has a hundredth of the usual fuel.
fn sum_on_its_node(count: usize) -> Value {
    let shape = Shape { nodes: 1, places: 1, capacity: None };
    let mut cluster = Cluster::of(Throwaway::init(&released(), shape).unwrap());
    cluster.start_nodes([0]);
    cluster.wait_until_serving();
    let rows = String::from_iter((0..count).map(|key| format!("depot-0,{key:07},1\n")));
    let file = format!("place,key,_value\n{rows}");
    cluster.run(&["table", "load", "inventory", "--csv"], &file).succeeds();
    let source = "from waypoint import rebind
def main(n): return sum(qty for _, qty in rebind('inventory').items())
";
    cluster.write("job.py", source);
    let launch = ["launch", "job.py", "--batch", "b", "--fuel", "1500000"];
    cluster.run(&launch, &launches(1, "depot-0")).succeeds();
    cluster.outcomes("b").remove(0)
}

#[test]
#[ignore = "it needs a build of the last release: run `.ci/run upgrade-from-release`"]
fn its_nodes_have_fuel_for_half_as_many_rows_as_ours() {
    let outcome = sum_on_its_node(5_000);
    assert_eq!(outcome["result"], 5_000, "{outcome}");
}

/// This is expected to fail: see docs/known-issues.md.
#[test]
#[ignore = "it needs a build of the last release: run `.ci/run upgrade-from-release`"]
#[should_panic(expected = "BudgetExceeded")]
fn its_nodes_have_fuel_for_as_many_rows_as_ours() {
    let outcome = sum_on_its_node(10_000);
    assert_eq!(outcome["result"], 10_000, "{outcome}");
}

#[test]
#[ignore = "it needs a build of the last release: run `.ci/run upgrade-from-release`"]
#[should_panic(expected = "in `Element.iter`")]
fn known_issue_its_agent_takes_new_code_inside_a_walk_of_an_xml_tree() {
    let cluster = Cluster::start(1, 1);
    correct(&cluster, "walk", "for _ in ET.fromstring('<a/>').iter(): sleep(0); return 4 // 0");
}
