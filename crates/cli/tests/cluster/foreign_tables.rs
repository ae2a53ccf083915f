//! Nothing commits on a foreign server, since it could commit there twice.

use serde_json::{Value, json};

use crate::databases::sql;
use crate::harness::wait_until;
use crate::sessions::{DEFERRING, Site, make_foreign_ledger};

const READ_ONLY: &str =
    "alter server other options (add options '-c default_transaction_read_only=on')";

/// Reading the foreign table `posting` adds a row to `entries`.
fn site() -> Site {
    let site = Site::new(1, DEFERRING);
    make_foreign_ledger(&site.postgres);
    let setup = "insert into entries values (1); create table copies (amount int); \
        create function post() returns int language sql as 'insert into public.entries values (9) returning amount'; \
        create view posts as select post() as amount; \
        create foreign table posting (amount int) server other options (table_name 'posts')";
    sql(&site.postgres, setup);
    site
}

fn entries(site: &Site) -> Value {
    sql(&site.postgres, "select json_agg(amount) from entries")
}

#[test]
fn a_foreign_write_is_refused_however_it_is_made() {
    let site = site();
    let program = "
    writes = ['insert into ledger values (2)', 'insert into parts values (2)', 'update ledger set amount = 2', 'delete from ledger',
        'truncate ledger', 'create temp table read as table posting']
    def defer(sql):
        return lambda: db.execute('insert into notes values ($1)', sql)
    return sorted({block('insert into copies values (1)', how(each)) for each in writes for how in (str, hidden, defer)} | {block('table posting')})";
    assert_eq!(site.result(program), json!(["0A000"]));
    assert_eq!(entries(&site), json!([1]));
    assert_eq!(sql(&site.postgres, "select count(*) from copies"), 0);
}

#[test]
fn a_foreign_table_can_be_read_if_its_server_is_known_to_write_nothing() {
    let site = site();
    let program = "
    assert block('insert into ledger values (2)', 'select 1 / 0') == '22012'
    return db.query('table ledger'), db.execute('insert into copies table ledger')";
    assert_eq!(site.result(program), json!([[{"amount": 1}], 1]));

    let setup = "create role clerk login password 'a' connection limit 1; create view book as table ledger; \
        create view booking as table posting; grant all on book, booking, notes, copies to clerk; grant usage on schema waypoint to clerk";
    sql(&site.postgres, setup);
    site.bind(&site.url_of("clerk"), 600);
    let program = "
    return [block(each) for each in ('table book', 'table booking', 'insert into notes values ($$insert into copies table book$$)')]";
    assert_eq!(site.result(program), json!(["0A000", "0A000", "0A000"]));
    sql(&site.postgres, READ_ONLY);
    assert_eq!(site.result(program), json!([null, "25006", null]));
    assert_eq!(entries(&site), json!([1]));
}

#[test]
fn a_write_behind_a_foreign_view_is_refused_although_its_server_does_not_count_it() {
    let site = site();
    let setup = "create function pass() returns int language sql as 'insert into public.ledger values (9) returning amount'; \
        create view passes as select pass() as amount; \
        create foreign table passing (amount int) server other options (table_name 'passes'); \
        create foreign table relaying (amount int) server other options (table_name 'posting')";
    sql(&site.postgres, setup);
    let program = "return [block('table ' + each) for each in ('passing', 'relaying', 'ledger')]";
    assert_eq!(site.result(program), json!(["0A000", "0A000", null]));
    sql(&site.postgres, "alter server other options (add options '-c track_counts=off')");
    let program = "return [block('table ' + each) for each in ('posting', 'ledger')]";
    assert_eq!(site.result(program), json!(["0A000", null]));
    assert_eq!(entries(&site), json!([1]));
}

#[test]
fn a_foreign_write_is_refused_although_its_table_is_dropped() {
    let site = site();
    let program = "
    uses = [('insert into ledger values (2)', 'drop foreign table ledger'), ('table posting', 'drop foreign table posting')]
    return [block(*each) for each in uses + [('create temp table waypoint as table ledger', 'analyze ledger')]]";
    assert_eq!(site.result(program), json!(["0A000", "0A000", null]));
    assert_eq!(entries(&site), json!([1]));
}

/// Before version 15, the server takes a partition's copy of a trigger for one of its own.
#[test]
fn a_foreign_write_is_refused_in_the_deferred_trigger_of_a_partition() {
    let site = site();
    let setup = "create table tasks (sql text) partition by list (sql); create table task partition of tasks default; \
        create constraint trigger later after insert on tasks initially deferred for each row execute function later()";
    sql(&site.postgres, setup);
    // Only a session's first insert locks the parent, whose own trigger then shows.
    let program = "
    def insert():
        try:
            with db.transaction('read committed'):
                db.execute('insert into task values ($1)', 'insert into public.ledger values (2)')
        except SqlError as error:
            return error.sqlstate
    return [insert() for _ in range(4)]";
    assert_eq!(site.result(program), json!(["0A000", "0A000", "0A000", "0A000"]));
    assert_eq!(entries(&site), json!([1]));
}

#[test]
fn a_foreign_write_is_refused_although_a_migration_has_brought_it_about_since_the_snapshot() {
    let site = site();
    let setup = "create table keys (sql text primary key); create table first (sql text); \
        create table second (sql text references keys); insert into keys values ('insert into public.ledger values (2)')";
    sql(&site.postgres, setup);
    let trigger = |table| {
        format!(
            "create constraint trigger later after insert on {table} initially deferred for each row execute function later()"
        )
    };
    let foreign = |name| {
        format!(
            "create foreign table {name} (amount int) server other options (table_name 'entries')"
        )
    };
    let cases = [
        (foreign("new"), "insert into new values (2)"),
        (foreign("newer"), "insert into notes values ($$insert into newer values (2)$$)"),
        (trigger("first"), "insert into first table keys"),
        (trigger("second"), "insert into second table keys"),
    ];
    for (index, (migration, write)) in cases.into_iter().enumerate() {
        // A sequence is read outside the snapshot.
        sql(&site.postgres, "drop sequence if exists go; create sequence go");
        let wait = "do $$ begin while not (select is_called from go) loop perform pg_sleep(0.05); end loop; end $$";
        site.launch(
            &format!("b{index}"),
            &format!("return block('table keys', {wait:?}, {write:?})"),
        );
        let sleepers = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
        wait_until("it has its snapshot", || sql(&site.postgres, sleepers) == 1);
        sql(&site.postgres, &migration);
        sql(&site.postgres, "select nextval('go')");
        assert_eq!(site.cluster.results(&format!("b{index}")), ["0A000"], "{migration}");
    }
    assert_eq!(entries(&site), json!([1]));
}

#[test]
fn a_foreign_table_can_be_read_beside_a_write_to_a_table_with_foreign_keys() {
    let site = site();
    sql(&site.postgres, "create table tree (id int primary key, parent int references tree)");
    let program = "return block('table ledger', 'insert into tree values (1, 1)')";
    assert_eq!(site.result(program), Value::Null);
}

#[test]
fn a_write_on_a_third_server_behind_a_read_only_one_is_refused() {
    let site = site();
    let setup = "do $$ begin execute format('create server near foreign data wrapper postgres_fdw options (host ''127.0.0.1'', \
            port %L, options ''-c default_transaction_read_only=on'')', current_setting('port')); \
        execute (select format('create user mapping for postgres server near options (user ''postgres'', password %L)', \
            split_part(umoptions[2], '=', 2)) from pg_user_mappings); end $$; \
        create foreign table relaying (amount int) server near options (table_name 'posting')";
    sql(&site.postgres, setup);
    sql(
        &site.postgres,
        "create foreign table relayed (amount int) server near options (table_name 'ledger')",
    );
    let program = "return block('table relaying'), block('table relayed')";
    assert_eq!(site.result(program), json!(["0A000", "0A000"]));
    sql(&site.postgres, READ_ONLY);
    assert_eq!(site.result(program), json!(["25006", null]));
    assert_eq!(entries(&site), json!([1]));
}

/// As if a pooler before it had dropped the option.
#[test]
fn a_write_is_refused_on_a_server_that_only_its_options_call_read_only() {
    let site = site();
    let options = "-c default_transaction_read_only=on -c default_transaction_read_only=off";
    sql(&site.postgres, &format!("alter server other options (add options '{options}')"));
    assert_eq!(
        site.result("return block('table posting'), block('table ledger')"),
        json!(["0A000", null])
    );
    assert_eq!(entries(&site), json!([1]));
}

#[test]
fn a_server_on_which_no_read_can_have_an_effect_is_seldom_asked() {
    let site = site();
    sql(&site.postgres, READ_ONLY);
    // Making a table takes a transaction id.
    let program = "
    def next_id(): return value('pg_snapshot_xmax(pg_current_snapshot())::text::int8')
    first = next_id()
    assert all([db.query('table ledger') for _ in range(100)])
    return next_id() - first";
    let ids = site.result(program);
    assert!(ids.as_u64() < Some(100), "{ids}");
}

/// How a read of a foreign view of that value ends.
fn read_view_of(site: &Site, value: &str) -> Value {
    let setup = format!(
        "create or replace view tells as select {value}::text as it; \
        create foreign table if not exists telling (it text) server other options (table_name 'tells')"
    );
    sql(&site.postgres, &setup);
    site.result("return block('table telling')")
}

#[test]
fn a_notification_behind_a_foreign_view_is_refused() {
    let site = site();
    let setup = "create function \"Tell\"() returns int language plpgsql as 'begin notify a; return 1; end'; \
        create function relay() returns int language sql stable as 'select public.\"Tell\" ()'; \
        create function quiet() returns text language sql as $$ select upper('Notify party; notify me;') -- then notify a, pg_notify()\n$$; \
        create schema far; create function far.upper() returns void language sql as 'notify a'; \
        create materialized view stored as select relay(); \
        create rule tell as on insert to copies do also select pg_notify('a', 'b'); \
        create view inner_view as select pg_notify('a', 'b')::text";
    sql(&site.postgres, setup);
    for setting in ["select", READ_ONLY] {
        sql(&site.postgres, setting);
        for value in ["pg_notify('a', 'b')", "relay()", "(table inner_view)"] {
            assert_eq!(read_view_of(&site, value), "0A000", "{value}");
        }
        for value in ["quiet()", "(table stored)", "(table copies)"] {
            assert_eq!(read_view_of(&site, value), Value::Null, "{value}");
        }
    }
}

/// This is expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "it has committed there")]
fn a_notification_that_a_foreign_view_puts_together_is_refused() {
    let value = "public.run('noti' || 'fy a')";
    assert_eq!(read_view_of(&site(), value), "0A000", "it has committed there");
}

#[test]
fn an_intent_that_an_earlier_release_has_left_raises_in_doubt() {
    let site = Site::new(1, "create extension dblink; create table notes ()");
    site.result("value('1')");
    // As that release did, this commits an intent elsewhere, whose receipt ends with the text "?" in place of `Done`. Then it fails.
    let setup = format!(
        r#"create function leave_intent() returns trigger language plpgsql as $$ begin
            perform public.dblink_exec('{}', format('insert into waypoint.slots values (%L, %s, 1, 1, %L)', new.resource || 'intents',
                new.slot, convert_to(json_build_object('epoch', old.epoch, 'count', old.count, 'transaction', '3', 'server_run',
                    '[]'::json) || E'\n', 'utf8') || substr(new.receipt, 1, length(new.receipt) - 2) || '\x03013f01'));
            perform pg_terminate_backend(pg_backend_pid()), pg_sleep(5);
        end $$;
        create trigger leave_intent after update on waypoint.slots for each row
            when (new.count > old.count and current_query() like '%byteaeq%') execute function leave_intent()"#,
        site.postgres.url()
    );
    sql(&site.postgres, &setup);
    site.launch("b", "db.execute('insert into notes default values')");
    let outcome = site.cluster.outcomes("b").remove(0);
    assert_eq!(outcome["error"]["type"], "InDoubt", "{outcome}");
    assert_eq!(sql(&site.postgres, "select count(*) from notes"), 0);
}
