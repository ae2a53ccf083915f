//! Databases as administrators run them: behind a pooler, frozen, published, or with a standby.

use std::net::TcpListener;
use std::process::Command;

use serde_json::json;
use waypoint_local::{Ports, Postgres};

use crate::databases::{WRITER, bind, lines, sql, start};
use crate::harness::{Cluster, Running, launches, wait_until};
use crate::sessions::Site;

/// pgbouncer with its default settings, but for the size of its pool.
struct Pooler {
    url: String,
    _kept: (Running, Ports, tempfile::TempDir),
}

impl Pooler {
    fn start(postgres: &Postgres, pool_size: usize) -> Pooler {
        let (ports, directory) = (Ports::claim(1).unwrap(), tempfile::tempdir().unwrap());
        let (url, own, port) = (postgres.url(), postgres.port(), ports.first);
        let password = url.split([':', '@']).nth(2).unwrap();
        let settings = format!(
            "[databases]\n* = host=127.0.0.1 port={own} user=postgres password={password}\n[pgbouncer]\nlisten_addr = 127.0.0.1\n\
            listen_port = {port}\nunix_socket_dir =\nauth_type = any\ndefault_pool_size = {pool_size}\n"
        );
        std::fs::write(directory.path().join("settings"), settings).unwrap();
        // It refuses to run as root, and Debian keeps it off other users' paths.
        let run =
            "PATH=$PATH:/usr/sbin; exec pgbouncer $([ $(id -u) = 0 ] && echo -unobody) settings";
        let running = Running::start(Command::new("sh").args(["-c", run]).current_dir(&directory));
        let url = format!("postgresql://postgres@127.0.0.1:{port}/postgres");
        wait_until("pgbouncer serves", || postgres.run("psql", &[&url, "-cselect"]).is_ok());
        Pooler { url, _kept: (running, ports, directory) }
    }
}

#[test]
fn text_reaches_a_database_of_another_encoding_through_a_pooler() {
    let site = Site::new(1, "");
    sql(&site.postgres, "create database old encoding latin1 template template0");
    let pooler = Pooler::start(&site.postgres, 20);
    site.bind(&format!("{}?dbname=old", pooler.url), 600);
    let program = r#"return [(value("length($1)", 'Köln'), value("chr(246)")) for _ in range(2)]"#;
    assert_eq!(site.result(program), json!([[4, "ö"], [4, "ö"]]));
}

#[test]
fn agents_that_keep_a_poolers_sessions_busy_shut_nobody_out() {
    let (cluster, postgres) = start(1);
    let pooler = Pooler::start(&postgres, 2);
    // With two bindings, the places share no sessions, as if they were on two nodes.
    bind(&cluster, "depot-0", &pooler.url);
    bind(&cluster, "depot-1", &format!("{}?connect_timeout=60", pooler.url));
    let waiter = "from waypoint import rebind\ndef main(_):\n    rebind('db').execute('insert into ledger values (-1)')\n    \
        while not rebind('db').query('select from ledger where agent >= 0'): pass";
    cluster.launch(waiter, "busy", &launches(8, "depot-0"));
    wait_until("all eight take turns", || lines(&postgres) == 8);
    cluster.launch(WRITER, "other", &launches(1, "depot-1"));
    assert_eq!((cluster.results("other").len(), cluster.results("busy").len()), (1, 8));
}

#[test]
fn a_database_that_is_read_only_by_default_is_read_but_not_written() {
    let site = Site::new(1, "create table stock as select 10 as qty");
    let freeze = |value: &str| {
        let statement =
            format!("alter database postgres set default_transaction_read_only = {value}");
        site.postgres.run("psql", &["-dtemplate1", "-c", &statement]).unwrap();
    };
    freeze("on");
    site.bind(&site.postgres.url(), 599);
    let program = "return block('update stock set qty = qty - 1'), value('(table stock)')";
    assert_eq!(site.result(program), json!(["25006", 10]));
    // The session that has just read stays read-only.
    freeze("off");
    assert_eq!(site.result(program), json!([null, 9]));

    sql(&site.postgres, "drop schema waypoint cascade");
    freeze("on");
    let line = json!({"place": "depot-1", "postgres": site.postgres.url()});
    site.cluster.run(&["resource", "bind", "db"], &line.to_string()).fails(1, "read-only");
}

#[test]
fn a_database_that_publishes_all_tables_gets_its_schema_from_the_administrator() {
    let (cluster, postgres) = (Cluster::start(1, 1), Postgres::start().unwrap());
    sql(&postgres, "create table ledger (agent int); create publication everything for all tables");
    let line = json!({"place": "depot-0", "postgres": postgres.url()}).to_string();
    let refusal =
        cluster.run(&["resource", "bind", "db"], &line).fails(1, "publication everything");
    assert_eq!(sql(&postgres, "select count(to_regnamespace('waypoint'))"), 0);
    let (start, end) = (refusal.stderr.find("do $install$"), refusal.stderr.rfind("$install$"));
    sql(&postgres, &format!("{}$install$", &refusal.stderr[start.unwrap()..end.unwrap()]));
    cluster.run(&["resource", "bind", "db"], &line).succeeds();
    cluster.launch(WRITER, "b", &launches(1, "depot-0"));
    assert_eq!(cluster.results("b"), [1]);
}

#[test]
fn a_host_that_never_answers_does_not_hide_the_next() {
    let (site, silent) = (Site::new(1, ""), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = site.postgres.url().replace('@', &format!("@{},", silent.local_addr().unwrap()));
    site.bind(
        &format!("{url}?sslmode=disable&target_session_attrs=primary&keepalives_count=5"),
        600,
    );
    assert_eq!(site.result("return value('1')"), 1);
}
