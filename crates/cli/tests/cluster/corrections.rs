//! What `retry --code` accepts and refuses. The translation itself is tested in `crates/conformance/tests/migration`.

use serde_json::json;
use waypoint_local::Postgres;

use crate::harness::{Cluster, launches, wait_until};
use crate::tokens::Owner;

const LAUNCH: [&str; 6] = ["launch", "job.py", "--batch", "b", "--on-failure", "hold"];
const WAIT: [&str; 3] = ["results", "b", "--wait"];
const RETRY: [&str; 4] = ["retry", "b", "--code", "job.py"];

const COUNTER: &str = "from waypoint import rebind, sleep
total = 0
def main(_):
    global total
    total += 100
    sleep(0)
    return total + '5'
";

fn hold(cluster: &Cluster, source: &str) {
    cluster.write("job.py", source);
    cluster.run(&LAUNCH, &launches(1, "depot-0")).succeeds();
    assert_eq!(cluster.run(&WAIT, "").succeeds().lines()[0]["status"], "held");
}

#[test]
fn a_refusal_is_the_same_in_a_dry_run_and_leaves_the_launch_for_a_better_correction() {
    let (cluster, fixed) = (Cluster::start(1, 1), COUNTER.replace("'5'", "5"));
    hold(&cluster, COUNTER);
    cluster.write("job.py", &fixed.replace("total", "net"));
    let dry = cluster
        .run(&[&RETRY[..], &["--dry-run"]].concat(), "")
        .fails(1, "a0: line 5 of the new job.py may have run, and now stores to other names");
    assert_eq!(cluster.run(&RETRY, "").fails(1, "`global total`").stderr, dry.stderr);
    cluster.write("job.py", &fixed);
    cluster.run(&RETRY, "").succeeds();
    assert_eq!(cluster.results("b"), [json!(105)]);
}

#[test]
fn a_writer_and_its_reader_change_only_with_keep_values() {
    let cluster = Cluster::start(1, 1);
    hold(&cluster, COUNTER);
    cluster.write("job.py", &COUNTER.replace("100", "1").replace("+ '5'", "* 100"));
    cluster.run(&RETRY, "").fails(1, "is not the only edit: line 7 of the new job.py is another");
    cluster.run(&["retry", "b", "--keep-values"], "").fails(2, "--code");
    cluster.run(&[&RETRY[..], &["--keep-values"]].concat(), "").succeeds();
    assert_eq!(cluster.results("b"), [json!(10_000)]);
}

#[test]
fn an_agent_takes_new_code_after_a_lone_statement() {
    let (cluster, postgres) = (Cluster::start(1, 1), Postgres::start().unwrap());
    let sql = |sql| postgres.run("psql", &["-XAtq", "-c", sql]).unwrap();
    sql("create table bookings (id int)");
    let line = json!({"place": "depot-0", "postgres": postgres.url()});
    cluster.run(&["resource", "bind", "db"], &line.to_string()).succeeds();
    let source = COUNTER
        .replace("sleep(0)", "total += rebind('db').execute('insert into bookings values (1)')");
    hold(&cluster, &source);
    cluster.write("job.py", &source.replace("'5'", "5"));
    cluster.run(&RETRY, "").succeeds();
    assert_eq!(cluster.results("b"), [json!(106)]);
    assert_eq!(sql("select count(*) from bookings").trim(), "1");
}

#[test]
fn new_code_gets_no_more_than_its_token_has() {
    let cluster = Cluster::start(1, 1);
    let ann = Owner::admit(&cluster, &["ann", "--tables", "inventory,manifests"]);
    cluster.write("job.py", COUNTER);
    ann.run(&LAUNCH, &launches(1, "depot-0")).succeeds();
    assert_eq!(ann.run(&WAIT, "").succeeds().lines()[0]["status"], "held");
    let replace_token = |terms: &[&str]| {
        cluster.run(&["token", "revoke", "ann"], "").succeeds();
        Owner::admit(&cluster, &[&["ann", "--tables"], terms].concat())
    };
    cluster.write("job.py", &COUNTER.replace("'5'", "sum(0 for _ in range(100_000))"));
    replace_token(&["inventory"])
        .run(&RETRY, "")
        .fails(1, "may use tables that this token may not");

    let ann = replace_token(&["inventory,manifests", "--fuel", "50000"]);
    ann.run(&RETRY, "").succeeds();
    assert_eq!(ann.run(&WAIT, "").succeeds().lines()[0]["error"]["type"], "BudgetExceeded");
}

#[test]
fn new_code_gets_no_table_of_a_token_that_has_expired() {
    let cluster = Cluster::start(1, 1);
    cluster.write("job.py", COUNTER);
    let wide = ["ann", "--tables", "inventory,manifests", "--expires", "8s"];
    Owner::admit(&cluster, &wide).run(&LAUNCH, &launches(1, "depot-0")).succeeds();
    // An owner's valid tokens all have the same tables.
    let narrow = ["token", "create", "ann", "--tables", "inventory"];
    wait_until("the token has expired", || cluster.run(&narrow, "").status == Some(0));
    let ann = Owner::admit(&cluster, &narrow[2..]);
    assert_eq!(ann.run(&WAIT, "").succeeds().lines()[0]["status"], "held");
    cluster.write("job.py", &COUNTER.replace("'5'", "5"));
    ann.run(&RETRY, "").fails(1, "may use tables that this token may not");
}
