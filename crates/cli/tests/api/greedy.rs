//! Callers who try to use up a node's connections or its memory.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;
use waypoint_client::api::Json;

use crate::owners::admit;
use crate::raw::Caller;
use crate::start;

/// Only turns a hang into a failure.
const TIMEOUT: Duration = Duration::from_secs(120);

fn begin(caller: &Caller, request: &str, body_bytes: usize) -> TcpStream {
    let mut socket = TcpStream::connect(&caller.address).unwrap();
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {body_bytes}", caller.token);
    socket.write_all(format!("{request} HTTP/1.1\r\n{head}\r\n\r\n").as_bytes()).unwrap();
    socket
}

#[tokio::test]
async fn connections_with_no_token_give_way_to_new_ones() {
    waypoint_server::raise_open_file_limit();
    let (cluster, _) = start(1, 1).await;
    let api = Caller::new(cluster.directory());
    let connect = |_| TcpStream::connect(&api.address).unwrap();
    let mut strangers = Vec::from_iter((0..1100).map(connect));
    api.ok("GET", "health", "");
    // An idle connection would otherwise be closed only after 30 s.
    strangers[0].set_read_timeout(Some(Duration::from_secs(15))).unwrap();
    assert_eq!(strangers[0].read(&mut [0]).unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_bodies_keep_no_other_caller_from_writing() {
    let (cluster, operator) = start(1, 1).await;
    let eve = admit(&cluster, &operator, "eve", &[]).await;
    let mut sockets = Vec::from_iter((0..8).map(|_| begin(&eve, "POST /v1/sources", 40 << 20)));
    sockets.iter_mut().for_each(|socket| drop(socket.write(&[b' '; 70_000])));
    let dripping = async {
        loop {
            sockets.iter_mut().for_each(|socket| drop(socket.write(b" ")));
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    let writing =
        operator.put("depot-0", "inventory", "k", Json::of(&"x".repeat(1 << 20)).unwrap());
    tokio::select! {
        written = tokio::time::timeout(TIMEOUT, writing) => written.unwrap().unwrap(),
        () = dripping => {}
    }
}

#[tokio::test]
async fn answers_that_nobody_reads_are_dropped_when_their_memory_is_wanted() {
    let (cluster, operator) = start(1, 1).await;
    let eve = admit(&cluster, &operator, "eve", &["inventory"]).await;
    let value = Json::of(&"x".repeat(24 << 20)).unwrap();
    operator.put("depot-0", "inventory", "k", value).await.unwrap();
    let ask = |_| {
        let mut socket = begin(&eve, "GET /v1/places/depot-0/tables/inventory/k", 0);
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.read_exact(&mut [0; 12]).unwrap();
        socket
    };
    let sockets = Vec::from_iter((0..3).map(ask));
    let read = std::io::copy(&mut (&sockets[0]).take(24 << 20), &mut std::io::sink());
    assert!(!read.is_ok_and(|bytes| bytes == 24 << 20), "the node kept every answer");
}

#[tokio::test]
async fn a_small_request_cannot_ask_for_much_memory() {
    let (cluster, _) = start(1, 1).await;
    let api = Caller::new(cluster.directory());
    let cursor = json!({"home": "depot-0", "from": 0});
    let twice = json!({"cursors": [cursor, cursor]}).to_string();
    assert_eq!(api.refused("POST", "batches/b/pages", &twice), "400 invalid");
    assert_eq!(api.refused("POST", "sources/a.py", "DATA = b'x' * 40_000_000"), "413 too_large");
    // Each name would take twenty times its three bytes. A value stays text, so it may have more items.
    let names = json!(vec![""; 600_000]);
    let sources = json!({"main": "a.py", "files": {"a.py": ""}, "beside": {"unsent": names}});
    assert_eq!(api.refused("POST", "sources", &sources.to_string()), "413 too_large");
    let put = json!({"operations": [{"put": {"key": "\\\",", "value": names}}]});
    api.ok("PUT", "tables/t", "");
    api.ok("POST", "places/depot-0/tables/t", &put.to_string());
}

#[tokio::test]
async fn a_row_is_refused_if_its_dump_could_not_be_loaded() {
    let (cluster, _) = start(1, 1).await;
    let value = format!("\"{}\"", "\u{85}".repeat(6 << 20));
    let row = "places/depot-0/tables/inventory/k";
    assert_eq!(Caller::new(cluster.directory()).refused("PUT", row, &value), "413 too_large");
}
