//! A node that has not heard of a new place gives no final answer from its old map.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use serde_json::json;

use crate::harness::{Cluster, Running, launches, wait_until};
use crate::members::restart_cut_off;

/// Waits for `annex` to exist, and then stays there for ever.
const SETTLER: &str = "
from waypoint import places, sleep, travel
from gates import wait_at
def main(number):
    while 'annex' not in places():
        sleep(0.1)
    travel('annex')
    wait_at('the end')
";

fn start(nodes: usize, places: usize) -> Cluster {
    let cluster = Cluster::start(nodes, places);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster
}

/// Sends a request to this very node, which need not be awake yet.
pub fn send(cluster: &Cluster, node: usize, request: &str, timeout_seconds: u32) -> TcpStream {
    let config = waypoint_config::Cluster::open(&cluster.directory()).unwrap();
    send_as(config.token().unwrap().expose(), cluster, node, request, timeout_seconds)
}

fn send_as(
    token: &str,
    cluster: &Cluster,
    node: usize,
    request: &str,
    timeout_seconds: u32,
) -> TcpStream {
    let config = waypoint_config::Cluster::open(&cluster.directory()).unwrap();
    let mut socket = TcpStream::connect(&config.map().nodes[node].http_address).unwrap();
    let headers = format!("Authorization: Bearer {token}\r\nWaypoint-Timeout: {timeout_seconds}");
    write!(socket, "{request} HTTP/1.0\r\n{headers}\r\n\r\n").unwrap();
    socket
}

/// Returns the body.
#[track_caller]
fn expect_status(mut socket: TcpStream, status: &str) -> String {
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    assert_eq!(&response[9..12], status, "{response}");
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
}

/// The place `annex` is added while n3 is down, and n3 then starts where it meets no peer.
fn start_with_n3_unaware_of_annex(copy: &Path) -> Cluster {
    let mut cluster = start(4, 4);
    cluster.kill_nodes([3]);
    cluster.run(&["place", "add", "annex"], "").succeeds();
    restart_cut_off(&mut cluster, 3, copy);
    cluster
}

#[test]
fn a_node_that_cannot_confirm_its_map_does_not_deny_that_a_place_exists() {
    let copy = tempfile::tempdir().unwrap();
    let cluster = start_with_n3_unaware_of_annex(copy.path());
    let requests = [
        "GET /v1/places/annex/tables/inventory",
        "POST /v1/places/annex/sessions",
        "POST /v1/places/annex/lost",
        "GET /v1/map?current=true",
    ];
    for socket in requests.map(|request| send(&cluster, 3, request, 1)) {
        expect_status(socket, "503");
    }
}

#[test]
fn a_client_that_reaches_only_a_node_with_an_old_map_waits() {
    let copy = tempfile::tempdir().unwrap();
    let mut cluster = start_with_n3_unaware_of_annex(copy.path());
    cluster.kill_nodes(0..3);
    let set = ["place", "set", "annex", "--capacity", "7"];
    let mut setting = Running::start(&mut cluster.command(&set));
    wait_until("it says that it waits", || {
        assert!(setting.child.try_wait().unwrap().is_none(), "{}", setting.stderr());
        setting.stderr().contains("waiting for")
    });
    cluster.kill_nodes([3]);
    cluster.start_nodes(0..4);
    setting.finish().succeeds();
}

#[test]
fn nodes_that_were_paused_while_a_place_was_added_include_it_in_their_first_answers() {
    // These are all the replicas of depot-4, and only one of them keeps the map.
    let (mut cluster, paused) = (start(9, 9), [4, 5, 6]);
    cluster.launch(SETTLER, "settlers", &launches(20, "depot-0"));
    paused.into_iter().for_each(|node| cluster.nodes.pause(node).unwrap());
    let mut adding = Running::start(&mut cluster.command(&["place", "add", "annex"]));
    wait_until("it waits for the paused place", || {
        assert!(adding.child.try_wait().unwrap().is_none(), "{}", adding.stderr());
        adding.stderr().contains("not every place has heard of annex")
    });
    wait_until("some have settled", || cluster.stock("annex", "at the end").is_u64());

    let scan = send(&cluster, 4, "GET /v1/places/annex/tables/inventory", 60);
    let map = send(&cluster, 5, "GET /v1/map?current=true", 60);
    let cancel = send(&cluster, 5, "POST /v1/batches/settlers/cancel", 60);
    paused.into_iter().for_each(|node| cluster.nodes.resume(node).unwrap());
    assert!(expect_status(scan, "200").contains("at the end"));
    assert!(expect_status(map, "200").contains("annex"));
    expect_status(cancel, "200");
    adding.finish().succeeds();
    let outcomes = cluster.outcomes("settlers");
    assert_eq!(outcomes.iter().filter(|it| it["error"]["type"] == "Cancelled").count(), 20);
}

#[test]
fn final_answers_need_no_metadata_group_while_every_place_answers() {
    // The map is kept by n0, n3 and n6. No place has more than one replica on those.
    let mut cluster = start(9, 2);
    let row = json!({"place": "depot-1", "key": "k", "value": 1});
    cluster.run(&["table", "load", "inventory"], &row.to_string()).succeeds();
    cluster.kill_nodes([3, 6]);
    assert_eq!(cluster.run(&["table", "dump", "inventory"], "").succeeds().lines(), [row]);
    cluster.run(&["place", "set", "moon", "--capacity", "1"], "").fails(2, "moon");
    cluster.launch(SETTLER, "settlers", &launches(2, "depot-0"));
    cluster.run(&["cancel", "settlers"], "").succeeds();
    assert_eq!(cluster.outcomes("settlers").len(), 2);
}

#[test]
fn a_node_that_has_just_started_admits_no_owner_before_its_map_is_confirmed() {
    let (copy, mut cluster) = (tempfile::tempdir().unwrap(), start(4, 4));
    let token = cluster.run(&["token", "create", "ann"], "").succeeds().stdout.trim().to_owned();
    cluster.kill_nodes([3]);
    cluster.run(&["token", "revoke", "ann"], "").fails(1, "n3");
    restart_cut_off(&mut cluster, 3, copy.path());
    expect_status(send_as(&token, &cluster, 3, "GET /v1/health", 1), "503");
}

/// `depot-0` is on n0 to n2, and the map is kept by n0, n3 and n6.
#[test]
fn the_last_place_that_knows_the_closed_batches_is_given_up_only_by_force() {
    let mut cluster = start(9, 1);
    cluster.kill_nodes(0..3);
    let adding = Running::start(&mut cluster.command(&["place", "add", "annex"]));
    wait_until("it waits for depot-0", || adding.stderr().contains("not every place has heard"));
    cluster.run(&["place", "declare-lost", "depot-0"], "").fails(1, "forgotten or cancelled");
    cluster.run(&["place", "declare-lost", "depot-0", "--force"], "").succeeds();
    adding.finish().succeeds();
    cluster.launch("def main(number): pass", "new", &launches(1, "annex"));
    assert_eq!(cluster.outcomes("new")[0]["status"], "done");
}
