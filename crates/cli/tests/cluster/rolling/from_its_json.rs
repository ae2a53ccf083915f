//! Release 0.3 has another rule for JSON parameters. No value may change when one release's program meets the other's node.

use std::path::PathBuf;
use std::process::Command;

use serde_json::json;
use waypoint_local::{Postgres, Shape, Throwaway};

use crate::databases::{bind, sql};
use crate::harness::{Cluster, launches, run};

fn on_its_node() -> (Cluster, Postgres, PathBuf) {
    let released = super::release_0_3();
    let shape = Shape { nodes: 1, places: 1, capacity: None };
    let mut cluster = Cluster::of(Throwaway::init(&released, shape).unwrap());
    cluster.start_nodes([0]);
    super::found(&cluster, &released);
    let postgres = Postgres::start().unwrap();
    sql(&postgres, "create table docs (doc jsonb); create extension dblink");
    bind(&cluster, "depot-0", &postgres.url());
    (cluster, postgres, released)
}

#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
fn its_node_stores_no_bare_value_of_our_programs_as_json() {
    let (cluster, _postgres, _) = on_its_node();
    let source = r#"from waypoint import Json, rebind
def stored(value):
    try:
        return rebind('db').query('insert into docs values ($1) returning doc::text', value)[0]['doc']
    except TypeError:
        return 'refused'
def main(_): return [stored(each) for each in ('7', None, Json('7'), Json(None))]
"#;
    cluster.launch(source, "b", &launches(1, "depot-0"));
    assert_eq!(cluster.results("b"), [json!(["refused", "refused", "\"7\"", "null"])]);
}

#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
fn our_node_keeps_the_rule_of_its_programs() {
    let (mut cluster, _postgres, released) = on_its_node();
    super::roll(&mut cluster, super::THIS.as_ref(), 0..1);
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/programs/json_nulls.py");
    run(Command::new(released).args(["run", program, "--cluster"]).arg(cluster.directory()), "")
        .succeeds();
}

#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
fn its_node_changes_no_list_of_our_programs() {
    let (cluster, _postgres, _) = on_its_node();
    let source = r#"from waypoint import SqlError, rebind
def value(expression, items):
    try:
        return rebind('db').query(f'select {expression} as it', items)[0]['it']
    except (SqlError, TypeError):
        return 'refused'
def main(_):
    dicts = [{'a': 1}]
    return [value("'[0]'::jsonb || $1", dicts), value('$1::text', [1, 'a']), value('cardinality($1)', dicts),
        value("array['0'::jsonb] || $1::jsonb[]", dicts)]
"#;
    cluster.launch(source, "b", &launches(1, "depot-0"));
    assert_eq!(cluster.results("b"), [json!(["refused", "refused", 1, [0, {"a": 1}]])]);
}

/// This is expected to fail: see docs/known-issues.md.
#[test]
#[ignore = "it needs a build of release 0.3: run `.ci/run upgrade-from-release`"]
#[should_panic(expected = "it was parsed as JSON")]
fn its_node_refuses_a_bare_text_as_json_in_a_read() {
    let (cluster, _postgres, _) = on_its_node();
    let source = "from waypoint import rebind\ndef main(_): return rebind('db').query('select $1::jsonb as it', '7')";
    cluster.launch(source, "b", &launches(1, "depot-0"));
    assert_eq!(cluster.outcomes("b")[0]["error"]["type"], "TypeError", "it was parsed as JSON");
}
