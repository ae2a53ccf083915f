//! `table create`, `load` and `dump`.

use serde_json::json;

use crate::harness::{Cluster, run, text, waypoint};

#[test]
fn rows_come_back_as_they_went_in() {
    let cluster = Cluster::start(3, 2);
    cluster.run(&["table", "create", "prices"], "").succeeds();
    let row = |n: usize| json!({"place": format!("depot-{}", n % 2), "key": format!("{n:05}"), "value": n});
    let input: String = (0..5000).map(|n| row(n).to_string() + "\n").collect();
    cluster.run(&["table", "load", "prices"], &input).succeeds();
    let mut rows = cluster.run(&["table", "dump", "prices"], "").succeeds().lines();
    rows.sort_by_key(|row| row["value"].as_u64());
    assert!(rows.into_iter().eq((0..5000).map(row)));
}

#[test]
fn the_last_line_for_a_key_wins_and_its_value_is_kept_exactly() {
    let cluster = Cluster::start(1, 2);
    let exact = r#"{"place":"depot-1","key":"k","value":{"z":100000000000000000000000,"a":1.0}}"#;
    let input = format!("{}\n{exact}\n", json!({"place": "depot-1", "key": "k", "value": null}));
    cluster.run(&["table", "load", "manifests"], &input).succeeds();
    let directory = cluster.directory();
    let (option, dump) = (["--cluster", text(&directory)], ["table", "dump", "manifests"]);
    for arguments in [[&option[..], &dump].concat(), [&dump[..], &option].concat()] {
        assert_eq!(run(&mut waypoint(&arguments), "").succeeds().stdout, format!("{exact}\n"));
    }
}

#[test]
fn no_place_gets_a_table_whose_name_is_bound_at_one() {
    let cluster = Cluster::start(1, 2);
    let service = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let line =
        json!({"place": "depot-1", "http": format!("http://{}", service.local_addr().unwrap())});
    cluster.run(&["resource", "bind", "prices", "--no-check"], &line.to_string()).succeeds();
    cluster.run(&["table", "create", "prices"], "").fails(2, "is bound to an outside resource");
    assert!(!cluster.run(&["table", "list"], "").succeeds().stdout.contains("prices"));
}
