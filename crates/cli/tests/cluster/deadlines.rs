//! Deadlines, rates and `retry_on`, judged by the records of a real service and a real database.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::databases::{lines, sql, start};
use crate::harness::{Cluster, launches, wait_until};
use crate::sends::first_leader;
use crate::sessions::{DEFERRING, Site};
use crate::watching::metric;

/// It makes calls with deadlines of all lengths until it is told to stop.
const HURRIER: &str = "
from waypoint import InDoubt, random, rebind, resource
stock, db, carrier = rebind('inventory'), rebind('db'), resource('carrier', at='depot-0')
def write(agent, visit, deadline):
    with db.transaction('read committed', deadline):
        db.execute('insert into ledger values ($1, $2)', agent, visit)
        db.execute('select pg_sleep($1)', random() / 10)
def post(agent, visit, deadline):
    assert carrier.post(f'/{agent}/{visit}', deadline=deadline).status == 200
def main(agent):
    endings = []
    while not stock.get('stop'):
        try:
            CALL(agent, len(endings), 8 * random() ** 6)
            endings.append('done')
        except (TimeoutError, InDoubt) as error:
            endings.append(type(error).__name__)
    return endings
";

/// The path and the status of each request.
type Record = Arc<Mutex<Vec<(String, u16)>>>;

/// `status` is given the number of requests so far.
fn start_service(status: fn(usize) -> u16) -> (String, Record) {
    let (listener, record) = (TcpListener::bind("127.0.0.1:0").unwrap(), Record::default());
    let (url, shared) = (format!("http://{}", listener.local_addr().unwrap()), record.clone());
    let answer = move |mut stream: &TcpStream, record: Record| -> Option<()> {
        let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
        loop {
            let head = Vec::from_iter(lines.by_ref().take_while(|line| !line.is_empty()));
            let (path, mut record) = (head.first()?.split(' ').nth(1)?, record.lock().unwrap());
            let status = status(record.len());
            record.push((path.to_owned(), status));
            drop(record);
            std::thread::sleep(Duration::from_millis(20));
            stream
                .write_all(format!("HTTP/1.1 {status} X\r\nContent-Length: 0\r\n\r\n").as_bytes())
                .ok()?;
        }
    };
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let record = shared.clone();
            std::thread::spawn(move || answer(&stream, record));
        }
    });
    (url, record)
}

fn bind(cluster: &Cluster, url: &str, mut fields: Value) -> crate::harness::Run {
    (fields["place"], fields["http"]) = (json!("depot-0"), json!(url));
    cluster.run(&["resource", "bind", "carrier"], &fields.to_string())
}

/// Freezes one leader and kills another, and returns how each agent's calls have ended.
fn hurry_through_faults(
    cluster: &mut Cluster,
    call: &str,
    effects: impl Fn() -> u64,
) -> Vec<Value> {
    let wait_for_more = || {
        let count = effects();
        wait_until("more calls are made", || effects() > count + 15);
    };
    cluster.launch(&HURRIER.replace("CALL", call), "b", &launches(8, "depot-0"));
    wait_for_more();
    let leader = first_leader(cluster);
    cluster.nodes.pause(leader).unwrap();
    wait_for_more();
    cluster.nodes.resume(leader).unwrap();
    wait_for_more();
    cluster.kill_nodes([first_leader(cluster)]);
    wait_for_more();
    cluster.open_gate("depot-0", "stop");
    let results = cluster.results("b");
    assert!(endings(&results).any(|it| it.2 == "TimeoutError"));
    results
}

fn endings(results: &[Value]) -> impl Iterator<Item = (usize, usize, &str)> {
    results.iter().enumerate().flat_map(|(agent, all)| {
        let all = all.as_array().unwrap().iter().enumerate();
        all.map(move |(visit, it)| (agent, visit, it.as_str().unwrap()))
    })
}

#[test]
fn no_request_that_timed_out_has_an_effect_through_frozen_and_killed_leaders() {
    let (url, record) = start_service(|count| if count % 3 == 0 { 429 } else { 200 });
    let (mut cluster, began) = (Cluster::start(3, 2), Instant::now());
    bind(&cluster, &url, json!({"rate": 30, "retry_on": [429]})).succeeds();
    let results =
        hurry_through_faults(&mut cluster, "post", || record.lock().unwrap().len() as u64);
    let record = record.lock().unwrap();
    for (agent, visit, ending) in endings(&results) {
        let effects = record.iter().filter(|it| **it == (format!("/{agent}/{visit}"), 200)).count();
        let is_right =
            matches!((ending, effects), ("done", 1) | ("TimeoutError", 0) | ("InDoubt", 0 | 1));
        assert!(is_right, "/{agent}/{visit} is {ending}, with {effects} effects");
    }
    assert!(record.len() as u64 <= 30 * (began.elapsed().as_secs() + 1));
}

#[test]
fn no_transaction_that_timed_out_commits_through_frozen_and_killed_leaders() {
    let (mut cluster, postgres) = start(3);
    let results = hurry_through_faults(&mut cluster, "write", || lines(&postgres));
    assert!(endings(&results).all(|it| it.2 != "InDoubt"));
    let done = endings(&results).filter(|it| it.2 == "done").map(|it| json!([it.0, it.1]));
    let ledger = "select json_agg(array[agent, visit] order by agent, visit) from ledger";
    assert_eq!(sql(&postgres, ledger), Value::from_iter(done));
}

#[test]
fn a_statement_that_timed_out_is_ended_at_the_server() {
    let site = Site::new(1, "create table stock as select 0 as qty");
    let program = "
    for naming in 'select', 'set local application_name = audit', \"select set_config('application_name', '', true)\":
        try:
            with db.transaction(deadline=2):
                db.execute(naming)
                db.execute('update stock set qty = 100')
                db.execute('select pg_sleep(3600)')
        except TimeoutError:
            db.execute('update stock set qty = qty + 1', deadline=3600)
    return value('(table stock)')";
    assert_eq!(site.result(program), 3);
}

#[test]
fn a_statement_that_outlasts_the_timeout_is_ended_although_its_block_has_renamed_it() {
    let site = Site::new(1, "");
    site.bind(&site.postgres.url(), 2);
    let program = "return block('set local application_name = audit', 'set local statement_timeout = 0', 'select pg_sleep(3600)')";
    assert_eq!(site.result(program), "57014");
}

#[test]
fn a_retry_asks_again_once_the_status_is_in_retry_on() {
    let ((url, record), cluster) =
        (start_service(|count| if count < 3 { 429 } else { 200 }), Cluster::start(1, 2));
    for (fields, saying) in [
        (json!({"rate": 0}), "positive integer"),
        (json!({"rate": 1.5}), "expected"),
        (json!({"retry_on": [200]}), "400 to 599"),
    ] {
        bind(&cluster, &url, fields).fails(2, saying);
    }
    bind(&cluster, &url, json!({})).succeeds();
    let source = "from waypoint import resource\ndef main(n): assert resource('carrier', at='depot-0').post(f'/{n}').status == 200";
    cluster.write("job.py", source);
    cluster
        .run(&["launch", "job.py", "--batch=b", "--on-failure=hold"], &launches(3, "depot-1"))
        .succeeds();
    let are_all = |status: &str| cluster.outcomes("b").iter().all(|it| it["status"] == status);
    wait_until("all are held", || are_all("held"));
    bind(&cluster, &url, json!({"rate": 5, "retry_on": [503, 429]})).succeeds();
    let listed = cluster.run(&["resource", "list"], "").succeeds().lines().remove(0);
    assert_eq!((&listed["rate"], &listed["retry_on"]), (&json!(5), &json!([429, 503])));
    cluster.run(&["retry", "b", "--ask-again"], "").succeeds();
    wait_until("all are done", || are_all("done"));
    assert_eq!(record.lock().unwrap().len(), 6);
    let of = |class| {
        metric(
            &cluster,
            &format!("waypoint_resource_responses_total{{resource=\"carrier\",class=\"{class}\"}}"),
        )
    };
    assert_eq!(["2xx", "4xx", "5xx"].map(of), [3.0, 3.0, 0.0]);
}

#[test]
fn a_restored_cluster_does_not_say_that_a_call_of_the_original_has_had_no_effect() {
    const BOOKER: &str = "
from waypoint import InDoubt, rebind, receive
def main(_):
    try:
        return rebind('carrier').post('/booking', deadline=receive()).status
    except (InDoubt, TimeoutError) as error:
        return type(error).__name__
";
    let ((url, _), cluster) = (start_service(|_| 201), Cluster::start(1, 1));
    bind(&cluster, &url, json!({"idempotent": true})).succeeds();
    cluster.launch(BOOKER, "b", r#"{"id": "a", "place": "depot-0", "args": [0]}"#);
    let book = |cluster: &Cluster, deadline| {
        cluster.run(&["send", "b", "a", deadline], "").succeeds();
        cluster.results("b").remove(0)
    };
    let restored = crate::attempts::go_back_after(cluster, |it| assert_eq!(book(it, "600"), 201));
    assert_eq!(book(&restored, "0"), "InDoubt");
}

#[test]
fn an_abandoned_commit_whose_trigger_never_ends_holds_up_no_other_call() {
    let mut site = Site::new(1, DEFERRING);
    site.bind(&site.postgres.url(), 2);
    // It goes on after a cancel.
    let endless = "do $$ begin loop begin perform pg_sleep(100); exception when query_canceled then end; end loop; end $$";
    let program = |deadline| {
        format!(
            "
    try: db.execute('insert into notes values ($1)', {endless:?}, deadline={deadline})
    except TimeoutError: return value('1')"
        )
    };
    assert_eq!(site.result(&program("1")), 1);

    site.launch("killed", &program("None"));
    let sleepers = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
    wait_until("the trigger runs", || sql(&site.postgres, sleepers) == 1);
    site.cluster.cut_power();
    site.cluster.run(&["cancel", "killed", "--kill"], "").succeeds();
    assert_eq!(site.cluster.outcomes("killed")[0]["error"]["type"], "Cancelled");
    assert_eq!(site.result("return db.execute('table notes')"), 0);
}

#[test]
fn stuck_says_why_a_call_at_another_place_waits() {
    let ((url, _), cluster) = (start_service(|_| 429), Cluster::start(1, 2));
    bind(&cluster, &url, json!({"retry_on": [429]})).succeeds();
    let source =
        "from waypoint import resource\ndef main(_): resource('carrier', at='depot-0').post('/')";
    cluster.launch(source, "b", &launches(1, "depot-1"));
    wait_until("it shows the status", || {
        cluster.run(&["stuck", "--older-than=0"], "").stdout.contains("answers 429")
    });
}

#[test]
fn a_request_whose_node_dies_while_it_connects_is_not_in_doubt() {
    let (mut cluster, silent) = (Cluster::start(3, 2), TcpListener::bind("127.0.0.1:0").unwrap());
    let line =
        json!({"place": "depot-0", "http": format!("https://{}", silent.local_addr().unwrap())});
    cluster.run(&["resource", "bind", "carrier", "--no-check"], &line.to_string()).succeeds();
    let source =
        "from waypoint import rebind\ndef main(_): return rebind('carrier').post('/').status";
    let leader = first_leader(&cluster);
    cluster.launch(source, "b", &launches(1, "depot-0"));
    let _handshake = silent.accept().unwrap();
    cluster.kill_nodes([leader]);
    let (url, record) = start_service(|_| 201);
    bind(&cluster, &url, json!({})).succeeds();
    assert_eq!((cluster.results("b"), record.lock().unwrap().len()), (vec![json!(201)], 1));
}

#[test]
fn a_block_times_out_although_its_node_has_died_and_its_database_is_out_of_reach() {
    let mut site = Site::new(3, "");
    let program = "
    try:
        with db.transaction(deadline=20): db.execute('select pg_sleep(3600)')
    except TimeoutError: return 'timed out'";
    site.launch("b", program);
    let sleepers = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
    wait_until("it runs", || sql(&site.postgres, sleepers) != 0);
    sql(&site.postgres, "alter role postgres nologin");
    site.cluster.kill_nodes([first_leader(&site.cluster)]);
    assert_eq!(site.cluster.results("b"), ["timed out"]);
}
