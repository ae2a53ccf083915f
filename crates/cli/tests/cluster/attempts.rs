//! A place's leader owns its attempts on a real database or service, and a resource keeps its identity.

use std::collections::BTreeSet;
use std::io::Read;
use std::net::TcpListener;
use std::process::Command;

use serde_json::{Value, json};
use waypoint_local::Postgres;

use crate::databases::{WRITER, bind, lines, sql, start};
use crate::harness::{BINARY, Cluster, Running, launches, text, wait_until};
use crate::services::start_service;

/// It stays in its first statement until the table `stock` is emptied.
const SLOW_WRITER: &str = "
from waypoint import rebind
def main(agent):
    with rebind('db').transaction('read committed') as db:
        db.execute('do $$ begin while exists (table stock) loop perform pg_sleep(0.05); end loop; end $$')
        db.execute('insert into ledger values ($1)', agent)
";

fn sessions_that(postgres: &Postgres, condition: &str) -> Value {
    sql(
        postgres,
        &format!(
            "select count(*) from pg_stat_activity where application_name like 'waypoint %' and {condition}"
        ),
    )
}

fn launch_slow_writers(cluster: &Cluster, postgres: &Postgres, count: usize) {
    cluster.launch(SLOW_WRITER, "slow", &launches(count, "depot-0"));
    wait_until("all have called", || listed(cluster)["calls"] == count);
    wait_until("the connections are busy", || {
        sessions_that(postgres, "query like 'do %'") == count.min(16)
    });
}

fn write(cluster: &Cluster, batch: &str, count: usize) {
    cluster.launch(WRITER, batch, &launches(count, "depot-0"));
    assert_eq!(cluster.results(batch).len(), count);
}

fn listed(cluster: &Cluster) -> Value {
    cluster.run(&["resource", "list", "db"], "").succeeds().lines().remove(0)
}

fn wait_for_trouble(cluster: &Cluster, saying: &str) {
    wait_until(saying, || {
        listed(cluster)["trouble"].as_str().is_some_and(|it| it.contains(saying))
    });
}

fn resume(cluster: &Cluster) -> Value {
    cluster.run(&["resource", "resume", "db", "--place=depot-0"], "").succeeds().lines().remove(0)
}

fn unbind(cluster: &Cluster) {
    cluster.run(&["resource", "unbind", "db"], "").succeeds();
}

/// Takes a backup, does the work, and returns a cluster that is restored from before that.
pub fn go_back_after(mut cluster: Cluster, work: impl FnOnce(&Cluster)) -> Cluster {
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    cluster.run(&["backup", text(&backup)], "").succeeds();
    work(&cluster);
    cluster.kill_nodes([0]);
    cluster = Cluster::restored(1, &backup);
    cluster.start_nodes([0]);
    cluster.wait_until_serving();
    cluster.run(&["cluster", "resume"], "").succeeds();
    cluster
}

#[test]
fn nothing_commits_after_a_kill_or_an_unbinding() {
    let endings: [(&[&str], _); 2] = [
        (&["cancel", "slow", "--kill"], "Cancelled"),
        (&["resource", "unbind", "db"], "NoSuchResource"),
    ];
    for (command, error) in endings {
        let (cluster, postgres) = start(1);
        launch_slow_writers(&cluster, &postgres, 30);
        cluster.run(command, "").succeeds();
        let outcomes = cluster.outcomes("slow");
        assert!(outcomes.iter().all(|it| it["error"]["type"] == error), "{outcomes:?}");
        sql(&postgres, "delete from stock");
        wait_until("no transaction is left", || sessions_that(&postgres, "true") == 0);
        bind(&cluster, "depot-0", &postgres.url());
        write(&cluster, "later", 1);
        assert_eq!(lines(&postgres), 1);
    }
}

#[test]
fn an_upload_does_not_go_on_after_a_kill_or_an_unbinding() {
    const UPLOADER: &str = "
from waypoint import rebind
def main(_): rebind('archive').post('/', data=bytes(15_000_000), timeout=600)
";
    let endings: [(&[&str], _); 2] = [
        (&["cancel", "b", "--kill"], "Cancelled"),
        (&["resource", "unbind", "archive"], "InDoubt"),
    ];
    for (command, error) in endings {
        let (cluster, listener) = (Cluster::start(1, 1), TcpListener::bind("127.0.0.1:0").unwrap());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let line = json!({"place": "depot-0", "http": url}).to_string();
        cluster.run(&["resource", "bind", "archive", "--no-check"], &line).succeeds();
        cluster.launch(UPLOADER, "b", &launches(1, "depot-0"));
        let mut streams = listener.incoming().map(Result::unwrap);
        let mut stream = streams.find(|it| it.peek(&mut [0]).is_ok_and(|bytes| bytes > 0)).unwrap();
        cluster.run(command, "").succeeds();
        assert_eq!(cluster.outcomes("b")[0]["error"]["type"], error);
        let mut request = Vec::new();
        _ = stream.by_ref().take(15_000_000).read_to_end(&mut request);
        assert!(request.len() < 15_000_000);
    }
}

#[test]
fn transactions_that_wait_for_a_connection_do_not_go_on_at_a_replica_that_lagged() {
    let ((cluster, mut primary), replica) = (start(1), Postgres::start().unwrap());
    for server in [&primary, &replica] {
        sql(server, "create role clerk login superuser password 'a'");
    }
    let (first, second) = (primary.port(), replica.port());
    bind(
        &cluster,
        "depot-0",
        &format!("postgresql://clerk:a@127.0.0.1:{first},127.0.0.1:{second}/postgres"),
    );
    write(&cluster, "replicated", 1);
    primary.run("pg_dump", &["-Fc", "-fdump"]).unwrap();
    primary.run("pg_restore", &["-d", &replica.url(), "dump"]).unwrap();
    sql(&replica, "delete from stock");

    launch_slow_writers(&cluster, &primary, 100);
    // Those that pass the gate close it behind them.
    sql(
        &primary,
        "create rule close as on insert to ledger do also insert into stock values (0); delete from stock",
    );
    wait_until("some have committed, and all of those are answered", || {
        sessions_that(&primary, "wait_event = 'PgSleep'") == 16
            && lines(&primary) > 1
            && listed(&cluster)["calls"] == 101 - lines(&primary)
    });
    let lost = lines(&primary) - 1;
    primary.crash().unwrap();
    wait_for_trouble(&cluster, "resource resume");
    assert_eq!(lines(&replica), 1);
    assert_eq!(resume(&cluster), json!({"lost": lost, "repeated": 0}));
    assert_eq!((cluster.results("slow").len(), lines(&replica)), (100, 101 - lost));
}

#[test]
fn a_resume_answers_while_transactions_are_under_way() {
    let (cluster, postgres) = start(1);
    launch_slow_writers(&cluster, &postgres, 8);
    assert_eq!(resume(&cluster), json!({"lost": 0, "repeated": 0}));
    sql(&postgres, "delete from stock");
    assert_eq!((cluster.results("slow").len(), lines(&postgres)), (8, 8));
}

#[test]
fn nothing_is_written_to_a_database_whose_dump_is_still_to_be_loaded() {
    let (cluster, postgres) = start(1);
    write(&cluster, "saved", 5);
    postgres.run("pg_dump", &["-Fc", "-fdump"]).unwrap();
    sql(&postgres, "drop schema waypoint cascade; drop table stock, ledger");
    bind(&cluster, "depot-0", &format!("{}?connect_timeout=9", postgres.url()));
    cluster.launch(WRITER, "waiting", &launches(1, "depot-0"));
    wait_for_trouble(&cluster, "lacks 5 transactions");
    postgres.run("pg_restore", &["--schema-only", "-dpostgres", "dump"]).unwrap();
    wait_until("a fence has met the empty table", || {
        sql(&postgres, "select n_tup_ins from pg_stat_user_tables where relname = 'slots'") != 0
    });
    postgres.run("pg_restore", &["--data-only", "-dpostgres", "dump"]).unwrap();
    assert_eq!((cluster.results("waiting").len(), lines(&postgres)), (1, 6));

    sql(&postgres, "drop schema waypoint cascade");
    cluster.launch(WRITER, "later", &launches(1, "depot-0"));
    wait_for_trouble(&cluster, "lacks 6 transactions");
    assert_eq!(resume(&cluster), json!({"lost": 6, "repeated": 0}));
    assert_eq!(cluster.results("later").len(), 1);
}

#[test]
fn a_place_that_has_not_used_a_shared_database_waits_for_its_dump_too() {
    let (cluster, postgres) = start(1);
    // It names the database by another address.
    bind(&cluster, "depot-1", &postgres.url().replace("127.0.0.1", "localhost"));
    write(&cluster, "saved", 1);
    postgres.run("pg_dump", &["-Fc", "-fdump"]).unwrap();
    sql(&postgres, "drop schema waypoint cascade; drop table ledger");
    cluster.launch(WRITER, "other", &launches(1, "depot-1"));
    let has_schema = || sql(&postgres, "select count(to_regnamespace('waypoint'))") == 1;
    wait_until("it has tried the database", || {
        has_schema() || cluster.run(&["resource", "list"], "").stdout.contains("resource resume")
    });
    assert!(!has_schema(), "the schema is in the way of the dump");
    let line = json!({"place": "depot-1", "postgres": postgres.url()});
    cluster.run(&["resource", "bind", "db", "--no-check"], &line.to_string()).succeeds();
    assert!(!has_schema(), "binding it with no check has made the schema");
    sql(&postgres, "drop table stock");
    postgres.run("pg_restore", &["-dpostgres", "dump"]).unwrap();
    assert_eq!((cluster.results("other").len(), lines(&postgres)), (1, 2));
}

#[test]
fn a_database_that_was_bound_after_the_backup_is_seen_to_be_ahead() {
    for is_first_binding in [false, true] {
        let (bound, postgres) = start(1);
        let cluster = if is_first_binding { Cluster::start(1, 2) } else { bound };
        let restored = go_back_after(cluster, |cluster| {
            unbind(cluster);
            bind(cluster, "depot-0", &postgres.url());
            write(cluster, "b", 3);
        });
        bind(&restored, "depot-0", &postgres.url());
        restored.launch(WRITER, "b", &launches(3, "depot-0"));
        wait_for_trouble(&restored, "cluster was restored");
        assert_eq!(lines(&postgres), 3);
        assert_eq!(resume(&restored), json!({"lost": 0, "repeated": 3}));
    }
}

#[test]
fn a_service_that_was_bound_after_the_backup_gets_the_same_keys_and_another_cluster_has_others() {
    let (address, requests) = start_service();
    let pay = |cluster: &Cluster| {
        let line =
            json!({"place": "depot-0", "http": format!("http://{address}"), "idempotent": true});
        cluster.run(&["resource", "bind", "bank"], &line.to_string()).succeeds();
        let payer = "from waypoint import rebind\ndef main(_): rebind('bank').post('/pay')";
        cluster.launch(payer, "b", &launches(1, "depot-0"));
        cluster.results("b");
        BTreeSet::from_iter(&requests.lock().unwrap()["/pay"]).len()
    };
    let restored = go_back_after(Cluster::start(1, 2), |cluster| _ = pay(cluster));
    assert_eq!([pay(&restored), pay(&Cluster::start(1, 2))], [1, 2]);
}

#[test]
fn a_fence_does_not_show_a_commit_that_waits_for_its_standby() {
    let (mut cluster, postgres) = start(1);
    let require_standby = |name: &str| {
        sql(&postgres, &format!("alter system set synchronous_standby_names = '{name}'"));
        sql(&postgres, "select pg_reload_conf()");
        // It is the checkpointer that tells the sessions.
        sql(&postgres, "checkpoint; checkpoint");
    };
    write(&cluster, "first", 1);
    require_standby("absent");
    cluster.launch(WRITER, "b", &launches(1, "depot-0"));
    wait_until("the commit waits", || sessions_that(&postgres, "wait_event = 'SyncRep'") == 1);
    let writer = sql(&postgres, "select pid from pg_stat_activity where wait_event = 'SyncRep'");
    cluster.cut_power();
    let is_fence = format!("pid <> {writer} and wait_event in ('SyncRep', 'transactionid')");
    wait_until("a fence waits too", || sessions_that(&postgres, &is_fence) != 0);
    assert_eq!(lines(&postgres), 1);
    require_standby("");
    assert_eq!((cluster.results("b").len(), lines(&postgres)), (1, 2));

    let line = json!({"place": "depot-0", "postgres": postgres.url(), "timeout": 5});
    cluster.run(&["resource", "bind", "db"], &line.to_string()).succeeds();
    write(&cluster, "fenced", 1);
    require_standby("absent");
    cluster.launch(WRITER, "c", &launches(1, "depot-0"));
    wait_until("another commit waits", || sessions_that(&postgres, "wait_event = 'SyncRep'") == 1);
    unbind(&cluster);
    assert_eq!(cluster.outcomes("c")[0]["error"]["type"], "InDoubt");
    assert_eq!(lines(&postgres), 3);
}

#[test]
fn a_database_in_which_nothing_has_committed_gets_its_schema_from_a_resume_or_a_binding() {
    let (cluster, postgres) = start(1);
    let reader = "from waypoint import rebind\ndef main(_): rebind('db').query('select 1')";
    for batch in ["before", "after"] {
        cluster.launch(reader, batch, &launches(1, "depot-0"));
        if batch == "after" {
            wait_for_trouble(&cluster, "`waypoint resource resume` creates the schema");
            assert_eq!(resume(&cluster), json!({"lost": 0, "repeated": 0}));
        }
        assert_eq!(cluster.results(batch).len(), 1);
        sql(&postgres, "drop schema waypoint cascade");
    }
    bind(&cluster, "depot-0", &postgres.url());
    assert_eq!(sql(&postgres, "select count(*) from waypoint.slots"), 0);

    write(&cluster, "written", 1);
    unbind(&cluster);
    sql(&postgres, "create database another");
    bind(&cluster, "depot-0", &format!("{}?dbname=another", postgres.url()));
    cluster.launch(reader, "another", &launches(1, "depot-0"));
    assert_eq!(cluster.results("another").len(), 1);
}

/// Starts the cluster's one node with so much memory.
fn start_small_node(cluster: &Cluster, gib: u64) -> (tempfile::TempDir, Running) {
    let data = tempfile::tempdir().unwrap();
    let mut serve = Command::new("sh");
    serve.args(["-c", &format!("ulimit -d {} && exec \"$@\"", gib << 20), "sh", BINARY, "serve"]);
    let node =
        Running::start(serve.arg(cluster.directory()).args(["n0", "--data", text(data.path())]));
    cluster.wait_until_serving();
    (data, node)
}

#[test]
fn a_slow_database_delays_no_large_block_on_another() {
    write_beside_a_slow_database(2);
}

#[test]
fn a_slow_database_delays_no_large_block_on_a_node_with_one_turn() {
    write_beside_a_slow_database(1);
}

fn write_beside_a_slow_database(node_gib: u64) {
    let cluster = Cluster::stopped(1, 2);
    let (_data, _node) = start_small_node(&cluster, node_gib);
    let [slow, quick] = ["depot-0", "depot-1"].map(|place| {
        let postgres = Postgres::start().unwrap();
        sql(&postgres, "create table stock (); create table ledger (agent int)");
        let line = json!({"place": place, "postgres": postgres.url(), "timeout": 600});
        cluster.run(&["resource", "bind", "db"], &line.to_string()).succeeds();
        postgres
    });
    sql(&slow, "insert into stock default values");
    let large = SLOW_WRITER.replace("as db:", "as db:\n        document = b'x' * 150_000_000")
        + "        document = len(document)\n";
    cluster.launch(&large, "slow", &launches(16, "depot-0"));
    wait_until("one holds its memory", || sessions_that(&slow, "query like 'do %'") != 0);
    // Each has its chance to get in before the others have taken all turns.
    for count in 1..=20 {
        cluster.launch(&large, &format!("quick{count}"), &launches(1, "depot-1"));
        let wait = format!(
            "do 'begin for i in 1..200 loop exit when (select count(*) from ledger) = {count}; perform pg_sleep(0.05); end loop; end'"
        );
        sql(&quick, &wait);
        assert_eq!(lines(&quick), count);
    }
    sql(&slow, "delete from stock");
    assert_eq!((cluster.results("slow").len(), lines(&slow)), (16, 16));
}

#[test]
fn a_large_block_that_has_given_up_its_memory_goes_on_where_it_was() {
    let cluster = Cluster::stopped(1, 2);
    let (_data, _node) = start_small_node(&cluster, 1);
    let postgres = Postgres::start().unwrap();
    sql(&postgres, "create table ledger (line text); create sequence runs");
    // Each binding has a right to a turn.
    bind(&cluster, "depot-0", &postgres.url());
    bind(&cluster, "depot-1", &format!("{}?connect_timeout=9", postgres.url()));
    let program = "
import time
from waypoint import now, random, rebind
def main(_):
    lines = []
    with rebind('db').transaction('read committed') as db:
        document = b'x' * 150_000_000
        # A block that reads the time over four times may run again for that reason.
        for clocks in [now, time.monotonic], [now], [time.monotonic]:
            [row] = db.query(\"select nextval('runs'), pg_sleep(2.5)::text\")
            lines.append(repr((row, [clock() for clock in clocks], random(), len(document))))
            db.execute('insert into ledger values ($1)', lines[-1])
        document = None
    return lines
";
    cluster.launch(program, "a", &launches(1, "depot-0"));
    wait_until("it holds its memory", || sessions_that(&postgres, "wait_event = 'PgSleep'") != 0);
    cluster.launch(program, "b", &launches(1, "depot-1"));
    for line in
        ["a", "b"].into_iter().flat_map(|it| cluster.results(it)[0].as_array().unwrap().clone())
    {
        let line = line.as_str().unwrap();
        assert_eq!(
            sql(&postgres, &format!("select count(*) from ledger where line = $${line}$$")),
            1
        );
    }
    assert_eq!((lines(&postgres), sql(&postgres, "select last_value from runs")), (6, json!(6)));
}

#[test]
fn blocks_that_hold_much_memory_take_turns() {
    let (cluster, postgres) = (Cluster::stopped(1, 2), Postgres::start().unwrap());
    let (_data, node) = start_small_node(&cluster, 2);
    bind(&cluster, "depot-0", &postgres.url());
    let program = "
from waypoint import rebind
def main(_):
    with rebind('db').transaction() as db:
        document = b'x' * 150_000_000
        db.execute('select pg_sleep(1)')
        document = len(document)
";
    cluster.launch(program, "b", &launches(16, "depot-0"));
    assert_eq!(cluster.results("b").len(), 16);
    // These are too many for the turns and the allowance, and yet all get to the database at once.
    sql(&postgres, "create table stock as select 1");
    let small = SLOW_WRITER.replace("    with", "    state = 'x' * 14_000_000\n    with");
    cluster.launch(&small, "small", &launches(16, "depot-0"));
    wait_until("all have begun", || sessions_that(&postgres, "query like 'do %'") == 16);
    assert!(!node.stderr().contains("memory allocation of"));
}
