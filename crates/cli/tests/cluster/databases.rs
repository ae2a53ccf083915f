//! Agents that use a real PostgreSQL server, while it, their leaders and their connections fail.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};

use serde_json::{Value, json};
use waypoint_local::Postgres;

use crate::harness::{Cluster, launches, run, text, wait_until, waypoint};
use crate::sends::first_leader;

const TABLES: &str = "create table stock as select generate_series(0, 2) as sku, 0 as qty; \
    create table ledger (agent int, visit int, sku int, seen int)";

/// It makes visits until it is told to stop, and returns the lines that it believes it has written.
const VISITOR: &str = "
from waypoint import random, rebind, travel
db, stock = rebind('db'), rebind('inventory')
def main(agent):
    lines = []
    while not lines or not stock.get('stop'):
        with db.transaction('serializable' if agent % 2 else 'read committed'):
            sku = int(random() * 3)
            [row] = db.query('select qty from stock where sku = $1 for update', sku)
            db.execute('update stock set qty = $2 where sku = $1', sku, row['qty'] + 1)
            lines.append([agent, len(lines), sku, row['qty']])
            db.execute('insert into ledger values ($1, $2, $3, $4)', *lines[-1])
        travel(f'depot-{len(lines) % 2}')
    return lines
";

pub const WRITER: &str = "
from waypoint import rebind
def main(agent):
    return rebind('db').execute('insert into ledger values ($1)', agent)
";

#[track_caller]
pub fn sql(postgres: &Postgres, sql: &str) -> Value {
    serde_json::from_str(&postgres.run("psql", &["-XAtq", "-c", sql]).unwrap()).unwrap_or_default()
}

pub fn lines(postgres: &Postgres) -> u64 {
    sql(postgres, "select count(*) from ledger").as_u64().unwrap()
}

#[track_caller]
pub fn bind(cluster: &Cluster, place: &str, url: &str) {
    let line = json!({"place": place, "postgres": url});
    cluster.run(&["resource", "bind", "db"], &line.to_string()).succeeds();
}

pub fn start(nodes: usize) -> (Cluster, Postgres) {
    let (cluster, postgres) = (Cluster::start(nodes, 2), Postgres::start().unwrap());
    sql(&postgres, TABLES);
    bind(&cluster, "depot-0", &postgres.url());
    (cluster, postgres)
}

/// The URL of a proxy that cuts a connection just after one commit in twenty has passed.
fn unreliable_url(postgres: &Postgres) -> String {
    let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), postgres.port());
    let url = postgres
        .url()
        .replace(&format!("127.0.0.1:{port}"), &listener.local_addr().unwrap().to_string());
    let relay = move |mut client: TcpStream| {
        let mut server = TcpStream::connect(("127.0.0.1", port))?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let (mut from, mut to, mut buffer) = (server.try_clone()?, client.try_clone()?, [0; 8192]);
        std::thread::spawn(move || {
            (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))
        });
        while let Ok(length @ 1..) = client.read(&mut buffer) {
            if buffer[..length].ends_with(b"commit\0") && fastrand::u8(..20) == 0 {
                client.shutdown(Shutdown::Both)?;
            }
            server.write_all(&buffer[..length])?;
        }
        server.shutdown(Shutdown::Write)
    };
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| drop(std::thread::spawn(move || relay(it))))
    });
    url
}

#[test]
fn statements_and_blocks_do_what_the_reference_says() {
    let (cluster, postgres) = start(1);
    let line =
        json!({"place": "depot-0", "postgres": postgres.url(), "timeout": 8, "connections": 1});
    cluster.run(&["resource", "bind", "db"], &line.to_string()).succeeds();
    cluster.write("job.py", include_str!("programs/statements.py"));
    cluster.run(&["run", "job.py"], "").succeeds();
    let stopped = "import os\nfrom waypoint import rebind\ndef main():\n    with rebind('db').transaction() as db:\n        \
        db.execute('insert into ledger values (1)')\n        os.fork()\n";
    cluster.write("job.py", stopped);
    cluster.run(&["run", "job.py"], "").fails(1, "Unsupported");
    cluster.write(
        "job.py",
        &WRITER
            .replace("agent):", "agent=1):")
            .replace(".execute", ".transaction().__enter__().execute"),
    );
    cluster.run(&["run", "job.py"], "").fails(1, "without leaving its transaction block");
    assert_eq!(lines(&postgres), 0);
}

#[test]
fn binding_says_what_is_wrong_and_shows_no_password() {
    let (cluster, postgres) = start(1);
    sql(&postgres, "drop schema waypoint cascade; create role clerk login password 'SECRET'");
    let try_with = |password: &str| {
        let url = format!("postgresql://clerk:{password}@127.0.0.1:{}/postgres", postgres.port());
        cluster.run(
            &["resource", "bind", "other"],
            &json!({"place": "depot-0", "postgres": url}).to_string(),
        )
    };
    let wrong = try_with("SECRET2").fails(1, "password authentication failed");
    let powerless = try_with("SECRET").fails(1, "schema `waypoint`: permission denied");
    sql(&postgres, "create schema waypoint authorization clerk");
    try_with("SECRET").succeeds();
    let listed = cluster.run(&["resource", "list", "other"], "").succeeds();
    assert_eq!(listed.lines().len(), 1);
    assert!(!format!("{:?}", [wrong, powerless, listed]).contains("SECRET"));
}

#[test]
fn a_role_that_does_not_own_the_schema_commits_but_can_neither_read_nor_alter_it() {
    let (cluster, postgres) = start(1);
    let grants = "create role clerk login password 'a'; grant usage on schema waypoint to clerk; grant insert on ledger to clerk; \
        create function run(sql text) returns int language plpgsql as 'begin execute sql; return 1; end'";
    sql(&postgres, grants);
    bind(
        &cluster,
        "depot-0",
        &format!("postgresql://clerk:a@127.0.0.1:{}/postgres", postgres.port()),
    );
    let program = "from waypoint import rebind\ndef main(sql):\n    rebind('db').query('select run($1)', sql)\n";
    cluster.write("job.py", program);
    let run = |sql: &str| cluster.run(&["run", "job.py", &json!(sql).to_string()], "");
    run("insert into ledger values (1)").succeeds();
    assert_eq!(lines(&postgres), 1);
    run("select from waypoint.slots").fails(1, "permission denied");
    run("drop trigger refuse_agents on waypoint.slots").fails(1, "must be owner");
}

#[test]
fn each_visit_has_one_line_through_faults_of_nodes_connections_and_the_server() {
    let (cluster, postgres) = start(3);
    bind(&cluster, "depot-1", &unreliable_url(&postgres));
    visit_through_faults(cluster, postgres);
}

#[test]
fn each_visit_has_one_line_through_those_faults_when_transactions_queue_for_connections() {
    let (cluster, postgres) = start(3);
    for (place, url) in [("depot-0", postgres.url()), ("depot-1", unreliable_url(&postgres))] {
        let line = json!({"place": place, "postgres": url, "connections": 2});
        cluster.run(&["resource", "bind", "db"], &line.to_string()).succeeds();
    }
    visit_through_faults(cluster, postgres);
}

fn visit_through_faults(mut cluster: Cluster, mut postgres: Postgres) {
    cluster.launch(VISITOR, "b", &launches(10, "depot-0"));
    let mut others_additions = 0;
    let mut wait_for_more = |postgres: &Postgres| {
        let count = lines(postgres);
        wait_until("more visits are made", || {
            sql(postgres, "update stock set qty = qty + 1 where sku = 0");
            others_additions += 1;
            lines(postgres) > count + 60
        });
    };
    wait_for_more(&postgres);
    let leader = first_leader(&cluster);
    cluster.nodes.pause(leader).unwrap();
    wait_for_more(&postgres);
    cluster.nodes.resume(leader).unwrap();
    wait_for_more(&postgres);
    postgres.restart().unwrap();
    wait_for_more(&postgres);
    cluster.kill_nodes([first_leader(&cluster)]);
    wait_for_more(&postgres);
    postgres.crash().unwrap();
    cluster.cut_power();
    postgres.restart().unwrap();
    wait_for_more(&postgres);
    cluster.open_gate("depot-0", "stop");
    let believed =
        Value::from_iter(cluster.results("b").iter().flat_map(|it| it.as_array().unwrap().clone()));
    let ledger =
        "select json_agg(array[agent, visit, sku, seen] order by agent, visit) from ledger";
    assert_eq!(sql(&postgres, ledger), believed);
    assert_eq!(sql(&postgres, "select sum(qty) from stock"), lines(&postgres) + others_additions);
}

#[test]
fn a_restore_of_either_side_stops_all_transactions_until_the_operator_accepts_it() {
    let (mut cluster, postgres) = start(1);
    let write = |cluster: &Cluster, batch: &str, count| {
        cluster.launch(WRITER, batch, &launches(count, "depot-0"));
        cluster.results(batch)
    };
    let resume = |cluster: &Cluster, batch: &str, saying: &str| {
        let before = lines(&postgres);
        cluster.launch(WRITER, batch, &launches(20, "depot-0"));
        wait_until("`stuck` says why", || {
            cluster.run(&["stuck", "--older-than=0"], "").stdout.contains(saying)
        });
        assert_eq!(lines(&postgres), before);
        let accepted = cluster.run(&["resource", "resume", "db", "--place=depot-0"], "").succeeds();
        assert_eq!((cluster.results(batch).len(), lines(&postgres)), (20, before + 20));
        accepted.lines().remove(0)
    };
    write(&cluster, "saved", 2);
    postgres.run("pg_dump", &["-Fc", "-fdump"]).unwrap();
    write(&cluster, "lost", 3);
    postgres.run("pg_restore", &["--clean", "--create", "-dtemplate1", "dump"]).unwrap();
    assert_eq!(resume(&cluster, "b", "database was restored"), json!({"lost": 3, "repeated": 0}));

    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    cluster.run(&["backup", text(&backup)], "").succeeds();
    write(&cluster, "ahead", 1);
    cluster.kill_nodes([0]);
    let mut restored = Cluster::restored(1, &backup);
    restored.start_nodes([0]);
    restored.wait_until_serving();
    restored.run(&["cluster", "resume"], "").succeeds();
    assert!(restored.run(&["resource", "list"], "").succeeds().stdout.contains("bound again"));
    bind(&restored, "depot-0", &postgres.url());
    assert_eq!(resume(&restored, "c", "cluster was restored"), json!({"lost": 0, "repeated": 1}));
}

#[test]
fn a_small_night_has_one_line_for_each_visit() {
    let night = ["night", "--postgres", "--agents=20", "--places=2", "--state=2KiB"];
    run(&mut waypoint(&night), "").succeeds();
}
