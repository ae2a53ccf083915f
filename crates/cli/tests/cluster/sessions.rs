//! What the PostgreSQL driver must not guess: the state of a session, a transaction's effects, and whether a failure can pass.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde_json::{Value, json};
use waypoint_local::Postgres;

use crate::databases::sql;
use crate::harness::{Cluster, launches, wait_until};
use crate::sends::first_leader;

pub const PRELUDE: &str = "
from waypoint import SqlError, rebind
db = rebind('db')
def value(expression, *params):
    return db.query(f'select {expression} as it', *params)[0]['it']
def block(*statements):
    try:
        with db.transaction():
            for statement in statements:
                statement() if callable(statement) else db.execute(statement)
    except SqlError as error:
        return error.sqlstate
    except ValueError:
        return 'ValueError'
def hidden(statement):
    return f'select run($${statement}$$)'
def compute():
    return sum(each * each for each in range(50_000))
def main(_):";
const RUN: &str = "create function run(sql text) returns int language plpgsql as 'begin execute sql; return 1; end'";

pub const WAIT_AT_GATE: &str = "do 'begin for i in 1..2400 loop exit when exists (table gate); perform pg_sleep(0.05); end loop; end'";

pub struct Site {
    pub cluster: Cluster,
    pub postgres: Postgres,
}

impl Site {
    /// All transactions share one connection.
    pub fn new(nodes: usize, setup: &str) -> Site {
        let site = Site { cluster: Cluster::start(nodes, 2), postgres: Postgres::start().unwrap() };
        sql(&site.postgres, &format!("{RUN}; {setup}"));
        site.bind(&site.postgres.url(), 600);
        site
    }

    #[track_caller]
    pub fn bind(&self, url: &str, timeout: u32) {
        let line =
            json!({"place": "depot-0", "postgres": url, "connections": 1, "timeout": timeout});
        self.cluster.run(&["resource", "bind", "db"], &line.to_string()).succeeds();
    }

    pub fn url_of(&self, login: &str) -> String {
        format!("postgresql://{login}:a@127.0.0.1:{}/postgres", self.postgres.port())
    }

    pub fn launch(&self, batch: &str, body: &str) {
        self.cluster.launch(&format!("{PRELUDE}{body}\n"), batch, &launches(1, "depot-0"));
    }

    #[track_caller]
    pub fn result(&self, body: &str) -> Value {
        let batch = format!("b{}", fastrand::u64(..));
        self.launch(&batch, body);
        self.cluster.results(&batch).remove(0)
    }
}

/// Once armed, it cuts the client off in place of passing on the next data that has its mark. The server is not told.
struct Proxy {
    url: String,
    is_armed: Arc<AtomicBool>,
}

impl Proxy {
    fn new(postgres: &Postgres, mark: &'static [u8]) -> Proxy {
        let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), postgres.port());
        let address = listener.local_addr().unwrap().to_string();
        let url = postgres.url().replace(&format!("127.0.0.1:{port}"), &address);
        let proxy = Proxy { url, is_armed: Arc::default() };
        let is_armed = proxy.is_armed.clone();
        std::thread::spawn(move || {
            let mut all = Vec::new();
            for client in listener.incoming().flatten() {
                let server = TcpStream::connect(("127.0.0.1", port)).unwrap();
                let link = Arc::new(([client, server], AtomicBool::new(false)));
                for from in [0, 1] {
                    let (link, is_armed) = (link.clone(), is_armed.clone());
                    std::thread::spawn(move || relay(&link, from, mark, &is_armed));
                }
                all.push(link);
            }
        });
        proxy
    }

    /// Runs the program with one cut, after the fence that a new binding needs.
    fn result(&self, site: &Site, body: &str) -> Value {
        site.bind(&self.url, 600);
        site.result("value('1')");
        self.is_armed.store(true, SeqCst);
        let result = site.result(body);
        assert!(!self.is_armed.load(SeqCst), "no connection was cut");
        result
    }
}

fn relay(
    (ends, is_cut): &([TcpStream; 2], AtomicBool),
    from: usize,
    mark: &[u8],
    is_armed: &AtomicBool,
) -> std::io::Result<()> {
    let (mut source, mut target, mut buffer) = (&ends[from], &ends[1 - from], [0; 1 << 16]);
    target.set_nodelay(true)?;
    while let Ok(length @ 1..) = source.read(&mut buffer) {
        if buffer[..length].windows(mark.len()).any(|it| it == mark) && is_armed.swap(false, SeqCst)
        {
            is_cut.store(true, SeqCst);
            return ends[0].shutdown(Shutdown::Both);
        }
        target.write_all(&buffer[..length])?;
    }
    if is_cut.load(SeqCst) { Ok(()) } else { target.shutdown(Shutdown::Both) }
}

#[test]
fn a_parameter_has_the_type_that_its_column_has_now() {
    let site = Site::new(1, "create table parcels (postcode int, seen date)");
    let program = "
    insert = 'insert into parcels values ($1, $2)'
    db.execute(insert, '75001', '2027-01-08')
    db.execute(hidden('alter table parcels alter postcode type text, alter seen type timestamp'))
    db.execute(insert, '01234', '2027-01-08 17:45')
    return value('(select min(parcels::text) from parcels)')";
    assert_eq!(site.result(program), "(01234,\"2027-01-08 17:45:00\")");
    assert_eq!(site.result("return len({value(\"timestamp 'now'\") for _ in range(3)})"), 3);
}

#[test]
fn a_block_can_read_a_table_before_and_after_altering_it() {
    let site = Site::new(1, "create table stock as select 10 as qty");
    let program = "
    with db.transaction():
        db.query('table stock')
        db.execute('alter table stock add bin int default 1')
        return db.query('table stock')";
    assert_eq!(site.result(program), json!([{"qty": 10, "bin": 1}]));
}

#[test]
fn nothing_that_a_function_leaves_in_its_session_reaches_the_next_transaction() {
    let site = Site::new(1, "create sequence numbers; create role clerk");
    let program = r#"
    state = '''concat_ws(' ', current_user, session_user, current_setting('TimeZone'), to_regclass('basket'),
        current_setting('statement_timeout'), (select count(*) from pg_locks where locktype = 'advisory'),
        (select count(*) from pg_listening_channels()), (select count(*) from pg_cursors where is_holdable),
        (select count(*) from pg_prepared_statements where from_sql))'''
    before, process = value(state), value('pg_backend_pid()')
    for leak in ['create temp table basket ()', 'set timezone = 5', 'set role clerk', 'set session authorization clerk',
            'reset all', 'select pg_advisory_lock(1)', 'listen news', 'declare c cursor with hold for select',
            "select nextval('numbers')", 'prepare p as select']:
        assert value('pg_backend_pid()') == process, 'the session is not reused'
        for ending, sqlstate in ('select', None), ('select 1 / 0', '22012'):
            assert block(hidden(leak), ending) == sqlstate, leak
            assert (value(state), block('select lastval()')) == (before, '55000'), leak
    block(hidden('deallocate all'), 'select 1 / 0')
    return block('create table after ()')"#;
    assert_eq!(site.result(program), Value::Null);
}

#[test]
fn a_second_run_of_a_block_meets_nothing_of_the_first() {
    let site = Site::new(1, "create table exports (day int primary key)");
    let program = "
    def export():
        if db.execute('insert into exports values (1) on conflict do nothing'):
            try:
                db.query('select repeat($1, 1000) from generate_series(1, 20000)', 'x')
            finally:
                compute()
    return block(export), block('prepare p as select', compute), db.execute('table exports')";
    assert_eq!(site.result(program), json!(["ValueError", null, 0]));
}

#[test]
fn a_value_that_is_read_and_written_back_is_unchanged() {
    let site = Site::new(1, "");
    site.cluster.write("job.py", include_str!("programs/round_trips.py"));
    site.cluster.run(&["run", "job.py"], "").succeeds();
}

/// The foreign table `ledger` stands for the table `entries`.
pub fn make_foreign_ledger(postgres: &Postgres) {
    let (url, port) = (postgres.url(), postgres.port());
    let password = url.split([':', '@']).nth(2).unwrap();
    let setup = format!(
        "create table entries (amount int); create extension postgres_fdw; \
        create server other foreign data wrapper postgres_fdw options (host '127.0.0.1', port '{port}'); \
        create user mapping for postgres server other options (user 'postgres', password '{password}'); \
        create foreign table ledger (amount int) server other options (table_name 'entries'); \
        create table parts (amount int) partition by list (amount); \
        create foreign table part partition of parts default server other options (table_name 'entries')"
    );
    sql(postgres, &setup);
}

#[test]
fn a_write_through_dblink_happens_once_if_the_answer_to_its_commit_is_lost() {
    let site = Site::new(1, "");
    make_foreign_ledger(&site.postgres);
    let proxy = Proxy::new(&site.postgres, b"COMMIT\0");
    sql(&site.postgres, "create extension dblink");
    let other = site.postgres.url();
    proxy.result(
        &site,
        &format!("value('dblink_exec($1, $2)', {other:?}, 'insert into entries values (3)')"),
    );
    assert_eq!(sql(&site.postgres, "select json_agg(amount) from entries"), json!([3]));
}

#[test]
fn a_functions_notification_is_sent_once_if_the_answer_to_its_commit_is_lost() {
    let site = Site::new(1, "create table gate ()");
    let proxy = Proxy::new(&site.postgres, b"COMMIT\0");
    let create = |name: &str, settings: &str| {
        let body = format!("returns void language sql {settings} as 'notify news, ''{name}'''");
        sql(&site.postgres, &format!("create function {name}() {body}"));
    };
    let heard = std::thread::scope(|scope| {
        let listener = scope.spawn(|| {
            site.postgres.run("psql", &["-X", "-clisten news", "-c", WAIT_AT_GATE, "-cselect"])
        });
        wait_until("it listens", || sleepers(&site.postgres) == 1);
        create("plain", "");
        proxy.result(&site, "value('plain()')");
        create("hushed", "");
        proxy.result(&site, "block('set client_min_messages = error', 'select hushed()')");
        create("quiet", "set client_min_messages = error");
        proxy.result(&site, "value('quiet()')");
        sql(&site.postgres, "insert into gate default values");
        listener.join().unwrap().unwrap()
    });
    assert_eq!(["plain", "hushed", "quiet"].map(|it| heard.matches(it).count()), [1; 3], "{heard}");
}

pub fn sleepers(postgres: &Postgres) -> Value {
    sql(postgres, "select count(*) from pg_stat_activity where wait_event = 'PgSleep'")
}

#[test]
fn a_transaction_that_only_reads_writes_nothing() {
    let site = Site::new(1, "create table stock as select 10 as notify");
    let program =
        "return block('select notify from stock'), block('set transaction_read_only = on')";
    assert_eq!(site.result(program), json!([null, null]));
    assert_eq!(sql(&site.postgres, "select count(*) from waypoint.slots where receipt <> ''"), 0);
}

#[test]
fn a_role_that_owns_the_schema_cannot_commit_a_change_to_it() {
    let site = Site::new(1, "create table ledger (n int)");
    let setup = "create role waypoint login password 'a'; grant create on database postgres to waypoint; \
        drop schema waypoint cascade";
    sql(&site.postgres, setup);
    site.bind(&site.url_of("waypoint"), 600);
    let program = r#"
    assert block('create table notes (sql text)', '''create function later() returns trigger language plpgsql as $f$ begin
            execute new.sql; return null; end $f$''',
        'create constraint trigger later after insert on notes initially deferred for each row execute function later()') is None
    def defer(sql):
        return lambda: db.execute('insert into notes values ($1)', sql)
    for change in ['drop trigger refuse_agents on slots', 'alter table slots disable trigger all', 'drop table slots',
            'revoke all on slots from current_user', 'drop function commits', 'alter function use_slot security invoker',
            "create function commits(text) returns int language sql as 'select 0'", 'alter schema waypoint rename to other']:
        assert block(hidden(change)) == block(defer(change)) == '42501', change
        assert block(defer(f'set constraints all deferred; insert into notes values ($${change}$$)')) == '42501', change
    return block(defer('select'))"#;
    assert_eq!(site.result(program), Value::Null);
}

#[test]
fn a_failure_that_a_transaction_brings_on_itself_is_raised() {
    let setup = "create table stock (); create table gate (); \
        create function brief() returns void language sql set lock_timeout = 10 as 'lock stock'";
    let site = Site::new(1, setup);
    std::thread::scope(|scope| {
        scope.spawn(|| sql(&site.postgres, &format!("lock stock; {WAIT_AT_GATE}")));
        wait_until("the table is locked", || sleepers(&site.postgres) == 1);
        let brief =
            "return block('set local lock_timeout = 10', 'table stock'), block('select brief()')";
        assert_eq!(site.result(brief), json!(["55P03", "55P03"]));
        site.bind(&site.postgres.url(), 6);
        assert_eq!(
            site.result("return block('set local lock_timeout = 1500', 'table stock')"),
            "55P03"
        );
        sql(&site.postgres, "insert into gate default values");
    });
    let slow = "return block('set local statement_timeout = 0', 'select pg_sleep(600)')";
    assert_eq!(site.result(slow), "57014");
    wait_until("its statement has been stopped", || sleepers(&site.postgres) == 0);
    assert_eq!(
        site.result("return block('select pg_terminate_backend(pg_backend_pid())')"),
        "57P01"
    );
}

#[test]
fn a_deferred_trigger_that_outlasts_the_timeout_runs_once_and_is_rolled_back() {
    let setup = "create sequence runs; create table entries (amount int); create function slow() returns trigger language plpgsql as \
            $$ begin perform nextval('public.runs'), pg_sleep(8); return null; end $$; \
        create constraint trigger slow after insert on entries initially deferred for each row execute function slow()";
    let site = Site::new(1, setup);
    site.bind(&site.postgres.url(), 4);
    assert_eq!(site.result("return block('insert into entries values (1)')"), "57014");
    let state = "select json_build_array(last_value, array(table entries)) from runs";
    assert_eq!(sql(&site.postgres, state), json!([1, []]));
}

#[test]
fn a_block_does_not_wait_for_the_locks_of_its_own_lost_connection() {
    let site = Site::new(1, "create table stock as select 10 as qty");
    let proxy = Proxy::new(&site.postgres, b"select 'picked'");
    proxy.result(&site, "block('update stock set qty = qty - 1', \"select 'picked'\")");
    assert_eq!(sql(&site.postgres, "table stock"), 9);
}

/// Freezes the leader while its block holds a lock, and returns once the other nodes have committed the block.
fn sell_past_a_frozen_leader(first_statement: &str, timeout: u32) {
    let setup = "create role erp; create role login login password 'a' in role erp; alter role login set role erp; \
        create table stock as select 10 as qty; create sequence runs; grant all on stock, runs to erp";
    let mut site = Site::new(3, setup);
    sql(&site.postgres, "grant usage on schema waypoint to erp");
    site.bind(&site.url_of("login"), timeout);
    let program = format!(
        "
    with db.transaction():
        db.execute({first_statement:?})
        db.execute('update stock set qty = qty - 1')
        while not value('(select is_called from runs)'):
            value('pg_sleep(0.1)')
    return value('current_user')"
    );
    site.launch("sale", &program);
    wait_until("the block has its lock", || sleepers(&site.postgres) == 1);
    let leader = first_leader(&site.cluster);
    site.cluster.nodes.pause(leader).unwrap();
    sql(&site.postgres, "select nextval('runs')");
    assert_eq!(site.cluster.results("sale"), ["erp"]);
    assert_eq!(sql(&site.postgres, "table stock"), 9);
}

#[test]
fn a_new_leader_ends_a_frozen_ones_transaction_if_the_login_switches_to_a_group_role() {
    sell_past_a_frozen_leader("select", 600);
}

#[test]
fn the_server_ends_a_frozen_leaders_transaction_that_no_fence_can_find() {
    sell_past_a_frozen_leader("set local application_name = sales", 8);
}

#[test]
fn the_server_closes_a_frozen_leaders_idle_connection() {
    let mut site = Site::new(3, "create role clerk login password 'a' connection limit 1");
    sql(&site.postgres, "grant usage on schema waypoint to clerk");
    site.bind(&site.url_of("clerk"), 600);
    let leader = first_leader(&site.cluster);
    site.result("value('1')");
    site.cluster.nodes.pause(leader).unwrap();
    assert_eq!(site.result("return value('2')"), 2);
}

#[test]
fn a_statement_that_does_not_touch_the_slots_is_not_refused_for_it() {
    let setup = "create table readings (temp int); \
        alter role postgres set default_transaction_isolation = serializable";
    let site = Site::new(1, setup);
    let program = "
    statements = ['insert into readings (temp) values (1)'] * 3 + ['select waypoint.temp from readings as waypoint']
    return [block(each) for each in statements], db.execute(statements[-1])";
    std::thread::scope(|scope| {
        // Predicate locks stay for as long as a transaction that overlaps theirs does.
        scope.spawn(|| site.postgres.run("psql", &["-cselect pg_sleep(120)"]));
        wait_until("it has begun", || sleepers(&site.postgres) == 1);
        let result = site.result(program);
        sql(
            &site.postgres,
            "select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'PgSleep'",
        );
        assert_eq!(result, json!([[null, null, null, null], 3]));
    });
}

#[test]
fn one_huge_value_is_refused_before_it_fills_the_nodes_memory() {
    let site = Site::new(1, "");
    let program = r#"
    huge = "repeat(repeat('x', 1000), 300000)", 'array_fill(1e131071, array[3000])'
    return [block(lambda: value(each)) for each in huge]"#;
    assert_eq!(site.result(program), json!(["ValueError", "ValueError"]));
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", site.cluster.nodes.pid(0).unwrap()))
            .unwrap();
    let peak_kib = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(peak_kib.parse::<u64>().unwrap() < 300_000, "{peak_kib}");
}

#[test]
fn a_block_that_computes_for_long_does_not_pass_for_a_frozen_nodes() {
    let site = Site::new(1, "");
    site.bind(&site.postgres.url(), 5);
    let program = "
    clock, work, seconds = 'extract(epoch from clock_timestamp())::float8', 10**7, 0
    with db.transaction():
        while seconds < 6:
            began = value(clock)
            sum(each & 1 for each in range(work))
            seconds = value(clock) - began
            work = int(work * 7 / seconds)";
    site.cluster.write("job.py", &format!("{PRELUDE}{program}\n"));
    site.cluster.run(&["run", "--fuel=100000000000", "job.py", "0"], "").succeeds();
}

pub const DEFERRING: &str = "create table notes (sql text); \
        create function later() returns trigger language plpgsql as 'begin execute new.sql; return null; end'; \
        create constraint trigger later after insert on notes initially deferred for each row execute function later()";

/// The SQLSTATE of a block whose deferred trigger runs this statement.
fn deferring(statement: &str) -> Value {
    let insert = format!("db.execute('insert into notes values ($1)', {statement:?})");
    Site::new(1, DEFERRING).result(&format!("return block(lambda: {insert})"))
}

#[test]
fn a_deferred_trigger_may_grant_on_another_schema() {
    let statement = "create schema tenant; grant usage on schema tenant to public";
    assert_eq!(deferring(statement), Value::Null);
    assert_eq!(
        deferring("create function fence() returns int language sql as 'select 1'"),
        Value::Null
    );
}

#[test]
fn a_role_that_does_not_own_the_schema_cannot_change_it_by_closing_all_cursors() {
    let site = Site::new(1, DEFERRING);
    let setup = "create role clerk login password 'a'; grant usage on schema waypoint to clerk; \
        grant all on notes to clerk";
    sql(&site.postgres, setup);
    site.bind(&site.url_of("clerk"), 600);
    let program = "return [block(lambda: db.execute('insert into notes values ($1)', it)) for it in \
        ('select 1', 'close all; alter table waypoint.slots disable trigger all')]";
    assert_eq!(site.result(program), json!([null, "42501"]));
}

#[test]
fn deferred_triggers_run_as_in_any_commit() {
    let setup = "create role clerk; create schema books authorization clerk; set role clerk; set search_path = books; \
        create table orders (); create table lines (amount int); create table checks (who text, total int); \
        create function post() returns trigger language plpgsql as \
            'begin insert into lines values (5); insert into lines values (-5); return null; end'; \
        create function total() returns trigger language plpgsql as \
            'begin insert into checks select current_user, sum(amount) from lines; return null; end'; \
        create constraint trigger post after insert on orders initially deferred for each row execute function post(); \
        create constraint trigger total after insert on lines initially deferred for each row execute function total()";
    let site = Site::new(1, setup);
    site.result("block('set local role clerk', 'set local search_path = books', 'insert into orders default values')");
    assert_eq!(
        sql(&site.postgres, "select json_agg(who || total) from books.checks"),
        json!(["clerk0", "clerk0"])
    );
}

#[test]
fn a_session_is_not_reused_after_what_no_reset_takes_back() {
    let site = Site::new(1, "create extension dblink");
    let other = site.postgres.url();
    let program = format!(
        r#"
    for statement in 'set local app.tenant = 5', "select set_config('app.tenant', '5', true)",\
            hidden("select dblink_connect('books', '{other}')"):
        assert block(statement) is None
        assert value("current_setting('app.tenant', true)") is value('dblink_get_connections()') is None, statement"#
    );
    site.result(&program);
}

#[test]
fn hidden_catalogs_are_done_without_or_refused_at_the_binding() {
    let setup = format!(
        "create role clerk login password 'a'; grant create on database postgres to clerk; create extension dblink; \
        {DEFERRING}; grant all on notes to clerk; revoke select on pg_locks, pg_proc, pg_prepared_statements, pg_roles, \
            pg_stat_activity, pg_foreign_data_wrapper, pg_foreign_server, pg_foreign_table, pg_trigger from public"
    );
    let site = Site::new(1, &setup);
    sql(&site.postgres, "drop schema waypoint cascade");
    site.bind(&site.url_of("clerk"), 600);
    let program = "
    changes = 'select', 'drop function waypoint.commits', 'lock waypoint.slots'
    return [block(lambda: db.execute(how, each)) for each in changes for how in ['select run($1)', 'insert into notes values ($1)']]";
    assert_eq!(site.result(program), json!([null, null, "42501", "42501", "42501", "42501"]));
    sql(&site.postgres, "revoke execute on function pg_lock_status from public");
    let line = json!({"place": "depot-1", "postgres": site.url_of("clerk")});
    site.cluster.run(&["resource", "bind", "db"], &line.to_string()).fails(1, "pg_lock_status");
}

#[test]
fn sql_may_prepare_statements_with_any_name_but_cannot_replace_the_drivers() {
    let program = r#"
    forge = """do $do$ declare it record; begin
        for it in select name from pg_prepared_statements where statement like 'with held%' loop
            execute format('deallocate %s; prepare %1$s as select', it.name); end loop; end $do$"""
    many = [f'prepare s{number} as insert into notes default values' for number in range(100)]
    return block(*many, 'execute s1'), block(*many[:1] * 2), db.execute('table notes'), block(forge)"#;
    assert_eq!(
        Site::new(1, "create table notes ()").result(program),
        json!([null, "42P05", 1, "42501"])
    );
}

#[test]
fn a_databases_encoding_and_settings_change_no_answer() {
    let site = Site::new(1, "alter role postgres set array_nulls = off");
    sql(&site.postgres, "create database old encoding sql_ascii template template0");
    site.bind(&format!("{}?dbname=old", site.postgres.url()), 600);
    let program = r#"
    return block("do $$ begin raise log '%', E'caf\\351'; end $$"), block(lambda: value("E'caf\\351'")), value('$1::text[]', [None])"#;
    assert_eq!(site.result(program), json!([null, "22021", [null]]));
}

#[test]
fn a_conflict_that_a_function_always_raises_reaches_the_program() {
    let site = Site::new(1, &format!("{DEFERRING}; create sequence runs"));
    let raising = |condition| {
        format!("'do $do$ begin if {condition} then raise serialization_failure; end if; end $do$'")
    };
    let always = raising("true");
    site.launch("plain", &format!("return block({always})"));
    site.launch(
        "deferred",
        &format!("return block(lambda: db.execute('insert into notes values ($1)', {always}))"),
    );
    assert_eq!(
        site.result(&format!("return block({})", raising("nextval($$runs$$) < 5"))),
        Value::Null
    );
    assert_eq!([site.cluster.results("plain"), site.cluster.results("deferred")], [["40001"]; 2]);
}

#[test]
fn short_waits_for_locks_do_not_add_up_to_a_timeout() {
    let site = Site::new(1, "");
    site.bind(&site.postgres.url(), 6);
    wait_for_locks_and_then_work(&site, 16, 0.0);
}

#[test]
fn short_waits_for_locks_do_not_count_if_they_come_first_or_cannot_be_watched() {
    let site = Site::new(1, "create role clerk login password 'a' connection limit 1");
    sql(&site.postgres, "grant usage on schema waypoint to clerk");
    site.bind(&site.postgres.url(), 6);
    wait_for_locks_and_then_work(&site, 7, 2.7);
    site.bind(&site.url_of("clerk"), 6);
    wait_for_locks_and_then_work(&site, 16, 0.0);
}

/// Each lock is freed half a second after a statement has begun to wait for it.
fn wait_for_locks_and_then_work(site: &Site, locks: u32, seconds: f64) {
    let holder = &format!(
        "do $$ begin perform pg_advisory_lock(n) from generate_series(1, {locks}) as n; for n in 1..{locks} loop \
        while not exists (select from pg_locks where not granted) loop perform pg_sleep(0.01); end loop; \
        perform pg_sleep(0.5), pg_advisory_unlock(n); end loop; end $$"
    );
    std::thread::scope(|scope| {
        scope.spawn(|| {
            site.postgres.run("psql", &["-cset statement_timeout = '2min'", "-c", holder])
        });
        wait_until("the locks are held", || sleepers(&site.postgres) == 1);
        let result = site.result(
            &format!("return block('select pg_advisory_xact_lock(n), pg_sleep(n / {locks} * {seconds}) from generate_series(1, {locks}) as n')"),
        );
        sql(
            &site.postgres,
            "select pg_cancel_backend(pid) from pg_stat_activity where query like 'do %'",
        );
        assert_eq!(result, Value::Null);
    });
}

#[test]
fn a_statement_does_not_time_out_because_its_node_is_paused() {
    let mut site = Site::new(1, "create sequence gate");
    site.bind(&site.postgres.url(), 8);
    let wait = "create function wait() returns void language plpgsql as \
        'begin while not (select is_called from gate) loop perform pg_sleep(0.05); end loop; end'";
    sql(&site.postgres, wait);
    site.launch("b", "return len(db.query('select repeat($1, 1000) from wait(), generate_series(1, 14000)', 'x'))");
    wait_until("the query runs", || sleepers(&site.postgres) == 1);
    site.cluster.nodes.pause(0).unwrap();
    let until_timeout = "select nextval('gate'); select pg_sleep_until(query_start + '8.1 s') \
        from pg_stat_activity where query like 'select repeat%'";
    sql(&site.postgres, until_timeout);
    site.cluster.nodes.resume(0).unwrap();
    assert_eq!(site.cluster.results("b"), [14000]);
}

#[test]
fn only_the_statement_that_crashes_the_database_fails() {
    let site = Site::new(1, "create sequence gate");
    // Each recovery would otherwise sync every file.
    site.postgres
        .run("psql", &["-calter system set fsync = off", "-cselect pg_reload_conf()"])
        .unwrap();
    crate::databases::bind(&site.cluster, "depot-0", &site.postgres.url());
    let wait = "do $$ begin while not (select is_called from gate) loop perform pg_sleep(0.05); end loop; end $$";
    site.launch("neighbour", &format!("return block('{wait}')"));
    wait_until("the neighbour runs", || sleepers(&site.postgres) == 1);
    assert_eq!(site.result("return block(\"copy (select) to program 'kill -9 $PPID'\")"), "57P02");
    wait_until("the gate is open", || {
        site.postgres.run("psql", &["-cselect nextval('gate')"]).is_ok()
    });
    assert_eq!(site.cluster.results("neighbour"), [Value::Null]);
}

#[test]
fn a_deferred_trigger_that_crashes_the_database_fails_its_transaction() {
    let site = Site::new(1, DEFERRING);
    site.postgres
        .run("psql", &["-calter system set fsync = off", "-cselect pg_reload_conf()"])
        .unwrap();
    let program = r#"
    crash = "copy (select) to program 'kill -9 $PPID'"
    return block(lambda: db.execute('insert into notes values ($1)', crash)), db.execute('table notes')"#;
    assert_eq!(site.result(program), json!(["57P02", 0]));
}

#[test]
fn a_deferred_trigger_that_ends_its_session_fails_its_transaction_unless_that_passes() {
    let site = Site::new(1, &format!("{DEFERRING}; create sequence runs"));
    let program = "
    def ending(condition):
        sql = f'select pg_terminate_backend(pg_backend_pid()), pg_sleep(5) where {condition}'
        return block(lambda: db.execute('insert into notes values ($1)', sql))
    return ending('true'), ending('nextval($$runs$$) < 5'), db.execute('table notes')";
    assert_eq!(site.result(program), json!(["57P01", null, 1]));
}

#[test]
fn a_functions_seed_reaches_no_later_transaction() {
    let setup = "create function sample() returns void language sql as 'select setseed(0.5)'";
    let program = "return len({(value('sample()::text'), value('random()')) for _ in range(3)})";
    assert_eq!(Site::new(1, setup).result(program), 3);
}

#[test]
fn a_statement_without_columns_runs_once() {
    let setup = "create sequence runs; create table notes (n int); \
        create procedure note(int) language sql as 'insert into notes values (nextval($$runs$$))'";
    let program = r#"
    count = "nextval('runs')"
    return block('', '-- commit', lambda: db.execute('call note($1)', 1), f'select from {count}', f'select {count} into commit',
        f'with added as (insert into notes values ({count})) select', 'select from notes for update',
        f'prepare p as select from {count}', 'execute p', f'do $$ begin perform {count}; end $$;'), value(count)"#;
    assert_eq!(Site::new(1, setup).result(program), json!([null, 7]));
}

#[test]
fn a_block_that_begins_with_a_lock_sees_what_was_committed_while_it_waited() {
    let site = Site::new(1, "create table stock (); create table gate ()");
    let program = r#"
    with db.transaction('repeatable read'):
        for statement in 'set local work_mem = 77 --', 'show work_mem', 'notify news', '/**/ LOCK stock':
            db.execute(statement)
        return db.execute('table stock'), value("current_setting('work_mem')")"#;
    std::thread::scope(|scope| {
        let holder = format!("insert into stock default values; {WAIT_AT_GATE}");
        let postgres = &site.postgres;
        scope.spawn(move || sql(postgres, &holder));
        wait_until("the table is locked", || sleepers(postgres) == 1);
        site.launch("b", program);
        wait_until("the block waits", || {
            sql(postgres, "select count(*) from pg_locks where not granted") == 1
        });
        sql(postgres, "insert into gate default values");
    });
    assert_eq!(site.cluster.results("b"), [json!([1, "77kB"])]);
}

#[test]
fn a_role_needs_no_right_to_the_servers_statistics() {
    let site = Site::new(1, "create role clerk login password 'a'");
    let setup = "grant usage on schema waypoint to clerk; \
        revoke execute on function pg_stat_get_bgwriter_stat_reset_time from public";
    sql(&site.postgres, setup);
    site.bind(&site.url_of("clerk"), 600);
    assert_eq!(site.result("return block('create temp table notes ()')"), Value::Null);
}

#[test]
fn a_binding_is_refused_if_its_connections_share_a_session() {
    let site = Site::new(1, "");
    // This is what the clients of a quiet pooler see, if it pools by transaction.
    let shared = "create or replace function pg_catalog.pg_backend_pid() returns int language sql as 'select 7'";
    sql(&site.postgres, shared);
    let line = json!({"place": "depot-1", "postgres": site.postgres.url()});
    site.cluster.run(&["resource", "bind", "db"], &line.to_string()).fails(1, "pool by session");
}

#[test]
fn a_conflict_that_a_function_raises_for_a_while_is_waited_out() {
    let program = r#"
    end = value("(now() + '25 s')::text")
    return block(f"do $$ begin if now() < '{end}' then raise serialization_failure; end if; end $$")"#;
    assert_eq!(Site::new(1, "").result(program), Value::Null);
}

#[test]
fn a_block_stays_in_the_transaction_that_has_taken_its_lock() {
    let site = Site::new(1, "create table stock (); create table gate ()");
    let (postgres, waiting) = (&site.postgres, "select count(*) from pg_locks where not granted");
    let program = "
    with db.transaction():
        db.execute('lock stock')
        db.execute('set local app.clerk = 7')
        return db.execute('table stock')";
    std::thread::scope(|scope| {
        scope.spawn(|| sql(postgres, &format!("lock stock; {WAIT_AT_GATE}")));
        wait_until("the table is locked", || sleepers(postgres) == 1);
        site.launch("b", program);
        wait_until("the block waits", || sql(postgres, waiting) == 1);
        scope.spawn(|| sql(postgres, "insert into stock default values"));
        wait_until("a writer waits behind it", || sql(postgres, waiting) == 2);
        sql(postgres, "insert into gate default values");
    });
    assert_eq!(site.cluster.results("b"), [0]);
}

#[test]
fn a_write_needs_no_right_to_a_language() {
    let setup = "create table stock (); create role clerk login password 'a'; grant insert on stock to clerk";
    let site = Site::new(1, setup);
    sql(&site.postgres, "grant usage on schema waypoint to clerk");
    site.bind(&site.url_of("clerk"), 600);
    site.result("value('1')");
    sql(&site.postgres, "revoke usage on language plpgsql from public");
    assert_eq!(site.result("return db.execute('insert into stock default values')"), 1);
}

#[test]
fn whatever_the_server_takes_for_transaction_control_is_refused() {
    let site = Site::new(1, include_str!("programs/transaction_control.sql"));
    // Each block waits for a sync, and there are thousands. Children share the syncs.
    let program = "
    from waypoint import spawn
    texts = [row['sql'] for row in db.query('table controls')]
    assert {'abort', 'end', '/*/**/*/commit', '--\\rcommit', ';commit', \"prepare/**/transaction 'a'\"} <= set(texts)
    def is_refused(sql):
        try:
            block(sql)
        except RuntimeError:
            return True
    def refused(share):
        return [sql for sql in share if is_refused(sql)]
    children = [spawn(refused, texts[first::200]) for first in range(200)]
    return sorted(set(texts).difference(*(child.join() for child in children)))";
    assert_eq!(site.result(program), json!([]));
}

#[test]
fn a_foreign_servers_conflict_reaches_the_program_only_if_a_function_keeps_raising_it() {
    let site = Site::new(
        1,
        "create extension dblink; create table gate (); create table hot as select 0 as n",
    );
    make_foreign_ledger(&site.postgres);
    let url = site.postgres.url();
    // An amount of 3 meets a real conflict until the gate is open.
    let setup = format!(
        "create function conflict() returns trigger language plpgsql set search_path = public as $$ begin \
            if new.amount = tg_argv[0]::int then raise serialization_failure; end if; \
            if new.amount = 3 and not exists (table gate) then \
                perform dblink_exec('{url}', 'update hot set n = n + 1'); update hot set n = 0; end if; \
            return null; end $$; \
        create trigger early after insert on entries for each row execute function conflict(1)"
    );
    sql(&site.postgres, &setup);
    let conflicts = || sql(&site.postgres, "select n from hot").as_u64().unwrap();
    site.launch("real", "return block('insert into ledger values (3)')");
    wait_until("the real conflicts have begun", || conflicts() > 12);
    site.launch("early", "return block('insert into ledger values (1)')");
    let linked = format!("select dblink_exec('{url}', 'insert into entries values (1)')");
    site.launch("linked", &format!("return block({linked:?})"));
    assert_eq!(["early", "linked"].map(|it| site.cluster.results(it)), [["40001"]; 2]);
    sql(&site.postgres, "insert into gate default values");
    assert_eq!(site.cluster.results("real"), ["0A000"]);
    assert_eq!(sql(&site.postgres, "select count(*) from entries"), 0);
}

#[test]
fn a_json_parameter_has_one_meaning_or_is_refused() {
    let site = Site::new(1, "create table docs (id int, doc jsonb, plain json, docs jsonb[])");
    site.cluster.write("job.py", include_str!("programs/json_parameters.py"));
    site.cluster.run(&["run", "job.py"], "").succeeds();
}

#[test]
fn the_name_of_a_functions_setting_reaches_no_other_owner() {
    let site = Site::new(1, "");
    let program = r#"
    seen = value("current_setting('app.who', true)")
    block(hidden("set app.who = 'ann'"))
    return seen"#;
    site.cluster.write("job.py", &format!("{PRELUDE}{program}\n"));
    assert_eq!(site.result(program), Value::Null);
    for owner in ["ann", "bob"] {
        let token =
            site.cluster.run(&["token", "create", owner, "--tables=db"], "").succeeds().stdout;
        let run = site.cluster.run(&["run", "job.py", "0", "--token", token.trim()], "").succeeds();
        assert!(["", "null"].contains(&run.stdout.trim()), "{run:?}");
    }
}

#[test]
fn sql_cannot_change_the_encoding_of_its_texts() {
    let site = Site::new(1, "create table notes (note text)");
    let program = r#"
    changes = "set client_encoding = latin1", "set names 'sjis'", hidden("set local client_encoding = big5")
    return [block(each, "insert into notes values ('Köln')") for each in changes], block("set names 'utf8'"), db.execute('table notes')"#;
    assert_eq!(site.result(program), json!([["0A000", "0A000", "0A000"], null, 0]));
}

#[test]
fn a_function_that_catches_errors_sees_none_while_it_waits_for_a_lock() {
    let selling = |name: &str, errors: &str| {
        format!(
            "create function {name}() returns void language plpgsql as $$ begin perform nextval('runs'); \
            update stock set qty = qty - 1; exception when {errors} then insert into failures default values; end $$"
        )
    };
    let setup = format!(
        "{DEFERRING}; create table stock as select 10 as qty; create table failures (); create sequence runs; {}; {}; \
        create role clerk login password 'a' connection limit 1; grant all on stock, failures, runs to clerk",
        selling("sell", "others"),
        selling("sell_anyhow", "others or query_canceled")
    );
    let site = Site::new(1, &setup);
    sql(&site.postgres, "grant usage on schema waypoint to clerk");
    let runs = || sql(&site.postgres, "select nextval('runs')").as_u64().unwrap();
    // Nothing can watch the clerk's statement.
    let cases = [
        (site.postgres.url(), "select sell_anyhow()", 7),
        (site.postgres.url(), "insert into notes values ($$select sell()$$)", 5),
        (site.url_of("clerk"), "select sell()", 10),
    ];
    for (index, (url, statement, seconds)) in cases.into_iter().enumerate() {
        site.bind(&url, 3);
        let (batch, before) = (format!("b{index}"), runs());
        let holder = format!(
            "lock stock; do 'begin while (select last_value from runs) = {before} loop perform pg_sleep(0.05); end loop; end'; \
            select pg_sleep({seconds})"
        );
        std::thread::scope(|scope| {
            scope.spawn(|| sql(&site.postgres, &holder));
            wait_until("the table is locked", || sleepers(&site.postgres) == 1);
            site.launch(&batch, &format!("return block('{statement}')"));
        });
        assert_eq!(site.cluster.results(&batch), [Value::Null], "{statement}");
    }
    let state = "select json_build_array(qty, (select count(*) from failures)) from stock";
    assert_eq!(sql(&site.postgres, state), json!([7, 0]));
}

#[test]
fn a_float_keeps_its_digits_and_a_negative_timedelta_its_length() {
    let setup = "alter database postgres set timezone = 'Europe/Berlin'; create table sums (one numeric, many numeric[], rough float8)";
    let program = r#"
    from datetime import timedelta
    long = 12345678901234.56
    db.execute('insert into sums values ($1, $2, $3 * $4)', long, [long, 1.5], long, 1 / 3)
    db.execute('update sums set one = one + $1::numeric where one = $1', long)
    assert value('(select rough from sums)') == long * (1 / 3) and value('$1', long) == long
    assert type(value('1.5 * $1', long)) is float
    earlier = "((timestamptz '2024-03-31 10:00Z' + $1) at time zone 'UTC')::time::text"
    spans = [value('$1::interval::text', value('$1::interval', it)) for it in ('-1 day +23:55', '-5 min', '-2 days')]
    return value('(select concat(one, many) from sums)'), value(earlier, timedelta(minutes=-5)), spans"#;
    let spans = ["-1 days +23:55:00", "-00:05:00", "-2 days"];
    assert_eq!(
        Site::new(1, setup).result(program),
        json!(["24691357802469.12{12345678901234.56,1.5}", "09:55:00", spans])
    );
}

#[test]
fn a_float_keeps_its_digits_in_each_use_that_asks_for_a_numeric() {
    let program = r#"
    long = 12345678901234.56
    db.execute('insert into sums select $1::numeric where $1 > 0', long)
    assert db.query("insert into sums values ($1) returning $1 as it, '$1' as text", long) == [{'it': long, 'text': '$1'}]
    rows = ', '.join(f'(${2 * row + 1}, to_jsonb(${2 * row + 2}))' for row in range(200))
    db.execute('insert into sums values ' + rows, *[long, 1 / 3] * 200)
    for form in '2 * $1::numeric', '2 * ($1::numeric + 0)', '2 * ($1)::numeric', 'cast($1 as numeric) / 0.5':
        assert value(f'({form})::numeric(20, 2)::text', long) == '24691357802469.12', form
    digits = '0.12345678901234567890123'
    assert value('jsonb_build_array($1, $1)::text', value(f"'{digits}'::jsonb")) == f'[{digits}, {digits}]'
    return value('(select count(*) from sums where total = 12345678901234.56)')"#;
    assert_eq!(
        Site::new(1, "create table sums (total numeric, detail jsonb)").result(program),
        202
    );
}

#[test]
fn a_long_float_changes_no_arithmetic_of_floats() {
    let setup = "create table sums (n int, m int, rough float8, total numeric); insert into sums values (3)";
    let program = r#"
    def after(change, *parameters):
        return list(db.query(f'update sums set {change} returning m, rough, total::text', *parameters)[0].values())
    assert after('rough = n * $1', 1 / 3) == [None, 1.0, None]
    assert after('rough = n * $1, total = $1', 1 / 3) == [None, 1.0, '0.3333333333333333']
    assert after('rough = $1, total = total + $1::numeric', 1 / 3) == [None, 1 / 3, '0.6666666666666666']
    assert after('n = $1, m = $2', 1 / 3, 2.5)[0] == 2
    return value('(select count(*) from sums where 3 * $1 >= 1)', 1 / 3)"#;
    assert_eq!(Site::new(1, setup).result(program), 1);
}

/// A text that is cast to a float is one that the driver cannot treat in any other way.
#[test]
fn whatever_computes_with_a_long_float_or_compares_it_sees_a_float() {
    let setup = "create table sums (third numeric, total numeric, whole int); insert into sums values (1 / 3.0)";
    let program = r#"
    def stored(expression, given):
        [row] = db.query(f'update sums set total = {expression}, whole = {expression} returning total::text, whole', given)
        return row
    for form in ['floor(3.0 * $1)', '3.0 * $1', '($1) * 3.0', '3.0 * -- rate\n $1', '1.0 / $1', '$1 / third', 'third + $1', '$1 - third',
            '(third = $1)::int', '($1 in (third, 7))::int', '(third between $1 and 1)::int', '3 * coalesce($1, third)', '3 * least(third, $1)',
            '3 * case when false then third else $1 end', 'power($1, 0.5)', 'width_bucket($1, 0.0, 1.0, 3)', '3 * (array[$1, third])[1]']:
        for share in 1 / 3, 0.1 + 0.2, 123456789.12345679:
            assert stored(form, share) == stored(form.replace('$1', '$1::text::float8'), repr(share)), (form, share)
    return [value(f'(select count(*) from sums where third = {it})', given) for it, given in [('$1', 1 / 3), ('any($1)', [1 / 3])]]"#;
    assert_eq!(Site::new(1, setup).result(program), json!([1, 1]));
}

#[test]
fn a_transaction_that_always_conflicts_with_itself_gets_the_error() {
    let site = Site::new(1, "create extension dblink; create table hot as select 0 as n");
    site.bind(&site.postgres.url(), 6);
    let linked =
        format!("select dblink_exec('{}', 'update hot set n = n + 1')", site.postgres.url());
    let indirect = format!(
        "create function bump() returns text language sql as $${linked}$$; create table notes (n int); \
        create function tell() returns trigger language plpgsql as 'begin perform bump(); return null; end'; \
        create trigger tell after insert on notes for each row execute function tell(); \
        create view memos as table notes"
    );
    sql(&site.postgres, &indirect);
    let program = format!(
        "\n    from waypoint import spawn\n    return [it.join() for it in [spawn(block, it, 'update hot set n = 0') for it in ({linked:?}, 'insert into memos values (1)')]]"
    );
    assert_eq!(site.result(&program), json!(["40001", "40001"]));
}

#[test]
fn an_error_that_the_driver_could_have_caused_reaches_the_program_if_a_function_raises_it() {
    let program = r#"
    def raising(code): return f"do $do$ begin raise 'closed' using errcode = '{code}'; end $do$"
    def deferred(code): return lambda: db.execute('insert into notes values ($1)', raising(code))
    return [block(how(code)) for how in (raising, deferred) for code in ('25006', '22021')]"#;
    assert_eq!(
        Site::new(1, DEFERRING).result(program),
        json!(["25006", "22021", "25006", "22021"])
    );
}

#[test]
fn a_block_that_runs_again_after_a_long_wait_keeps_its_own_statement_timeout() {
    let site = Site::new(1, "create table stock ()");
    site.bind(&site.postgres.url(), 2);
    let program = "
    with db.transaction():
        db.execute('table stock')
        db.execute(\"set local statement_timeout = '1900ms'\")
        db.execute(\"set local lock_timeout = '1s'\")
        return db.query('show statement_timeout')[0]['statement_timeout']";
    std::thread::scope(|scope| {
        scope.spawn(|| sql(&site.postgres, "lock stock; do 'begin perform pg_sleep(6); end'"));
        wait_until("the table is locked", || sleepers(&site.postgres) == 1);
        assert_eq!(site.result(program), "1900ms");
    });
}

#[test]
fn a_lock_timeout_holds_although_it_is_long_or_the_wait_is_in_the_commit() {
    let setup = "create table gate (); create table stock (sku int primary key); insert into stock values (1); \
        create table orders (sku int references stock initially deferred)";
    let site = Site::new(1, setup);
    site.bind(&site.postgres.url(), 2);
    let program = "
    def wait(isolation, limit, statement):
        try:
            with db.transaction(isolation):
                db.execute(f\"set local lock_timeout = '{limit}'\")
                db.execute(statement)
        except SqlError as error:
            return error.sqlstate
    order = 'insert into orders values (1)'
    return wait('serializable', '3s', 'delete from stock'), wait('serializable', '1s', order), wait('read committed', '1s', order)";
    std::thread::scope(|scope| {
        scope.spawn(|| {
            sql(&site.postgres, &format!("select from stock for update; {WAIT_AT_GATE}"))
        });
        wait_until("the row is locked", || sleepers(&site.postgres) == 1);
        let result = site.result(program);
        sql(&site.postgres, "insert into gate default values");
        assert_eq!(result, json!(["55P03", "55P03", "55P03"]));
    });
}

/// This is expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "it has changed the record of commits")]
fn a_role_that_owns_the_schema_cannot_change_it_through_a_second_connection() {
    let site = Site::new(1, "create extension dblink");
    let change = "concat('alter table way', 'point.slots rename receipt to other')";
    let linked = format!("select dblink_exec('{}', {change})", site.postgres.url());
    site.launch("b", &format!("return block({linked:?}, 'select 1 / 0')"));
    site.cluster.outcomes("b");
    let columns = "select count(*) from pg_attribute where attrelid = 'waypoint.slots'::regclass and attname = 'receipt'";
    assert_eq!(sql(&site.postgres, columns), 1, "it has changed the record of commits");
}

#[test]
fn rows_that_take_longer_than_the_timeout_to_arrive_end_their_call() {
    let (site, listener) = (Site::new(1, ""), TcpListener::bind("127.0.0.1:0").unwrap());
    let (port, address) = (site.postgres.port(), listener.local_addr().unwrap().to_string());
    let carry = |mut from: TcpStream, mut to: TcpStream| -> std::io::Result<()> {
        let mut buffer = [0; 10_000];
        while let length @ 1.. = from.read(&mut buffer)? {
            to.write_all(&buffer[..length])?;
            std::thread::sleep(std::time::Duration::from_micros(4 * length as u64));
        }
        to.shutdown(Shutdown::Both)
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(("127.0.0.1", port)) else { return };
            for ends in [[&client, &server], [&server, &client]] {
                let [from, to] = ends.map(|it| it.try_clone().unwrap());
                std::thread::spawn(move || carry(from, to));
            }
        }
    });
    site.bind(&site.postgres.url().replace(&format!("127.0.0.1:{port}"), &address), 2);
    let query = "select repeat('a', 1000) as it from generate_series(1, 900)";
    let ending = site.result(&format!("return block(lambda: db.query({query:?}))"));
    // The server itself ends a statement, or a session, that has had to wait for the link.
    assert!([json!(null), json!("57014"), json!("25P03")].contains(&ending), "{ending}");
}

#[test]
fn a_deferred_constraint_is_checked_with_the_transactions_search_path() {
    let setup = "create function half(n int) returns int language plpgsql immutable as 'begin return n / 2; end'; \
        create function pair(n int) returns int language plpgsql immutable as 'begin return half(n); end'; \
        create table seats (n int, exclude (pair(n) with =) initially deferred); insert into seats values (0)";
    let program = "
    for isolation in 'serializable', 'read committed':
        with db.transaction(isolation):
            db.execute('insert into seats select 1 - n from seats')
            db.execute('delete from seats where n = $1', int(isolation != 'serializable'))
    return db.query('table seats')";
    assert_eq!(Site::new(1, setup).result(program), json!([{"n": 0}]));
}
