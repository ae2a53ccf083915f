//! Agents that call an HTTP service, while their leaders are killed and frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;

use crate::harness::{Cluster, launches, wait_until};
use crate::sends::first_leader;

const CALLER: &str = "
from waypoint import InDoubt, rebind
plain, keyed, stock = rebind('plain'), rebind('keyed'), rebind('inventory')
def main(agent):
    answers = {}
    while not stock.get('stop'):
        path = f'/{agent}/{len(answers)}'
        try:
            answers[path] = plain.post(path).text
        except InDoubt:
            answers[path] = None
        assert keyed.post(path).text == '/keyed' + path
    return answers
";

/// The idempotency key of each request, by its path.
pub type Requests = Arc<Mutex<BTreeMap<String, Vec<String>>>>;

/// Answers each request with its path, slowly enough that most agents are always in a call.
pub fn answer(mut stream: &TcpStream, requests: &Requests) -> Option<()> {
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
    loop {
        let head = Vec::from_iter(lines.by_ref().take_while(|line| !line.is_empty()));
        let path = head.first()?.split(' ').nth(1)?;
        let key = head.iter().find_map(|line| line.strip_prefix("Idempotency-Key: "))?;
        requests.lock().unwrap().entry(path.to_owned()).or_default().push(key.to_owned());
        std::thread::sleep(Duration::from_millis(100));
        let response = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{path}", path.len());
        stream.write_all(response.as_bytes()).ok()?;
    }
}

pub fn start_service() -> (SocketAddr, Requests) {
    let (listener, requests) = (TcpListener::bind("127.0.0.1:0").unwrap(), Requests::default());
    let (address, shared) = (listener.local_addr().unwrap(), requests.clone());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let requests = shared.clone();
            std::thread::spawn(move || answer(&stream, &requests));
        }
    });
    (address, requests)
}

fn start_callers() -> (Cluster, Requests) {
    let ((address, requests), cluster) = (start_service(), Cluster::start(3, 2));
    for name in ["plain", "keyed"] {
        let url = format!("http://{address}/{name}");
        let line = json!({"place": "depot-0", "http": url, "idempotent": name == "keyed"});
        cluster.run(&["resource", "bind", name], &line.to_string()).succeeds();
    }
    cluster.launch(CALLER, "b", &launches(12, "depot-0"));
    (cluster, requests)
}

fn wait_for_more(requests: &Requests) {
    let count = requests.lock().unwrap().len();
    wait_until("more calls are made", || requests.lock().unwrap().len() > count + 24);
}

/// Stops the agents, checks all that the service has got, and returns how many calls were in doubt.
fn count_doubts(cluster: &Cluster, requests: &Requests) -> usize {
    cluster.open_gate("depot-0", "stop");
    let (results, mut doubts) = (cluster.results("b"), 0);
    let requests = requests.lock().unwrap();
    for (path, answer) in results.iter().flat_map(|it| it.as_object().unwrap()) {
        let path = format!("/plain{path}");
        assert!(requests.get(&path).is_none_or(|keys| keys.len() == 1), "{path} was sent twice");
        assert!(answer.is_null() || *answer == path, "{path} was answered with {answer}");
        doubts += usize::from(answer.is_null());
    }
    assert!(requests.values().all(|keys| keys.iter().all(|key| *key == keys[0])), "{requests:?}");
    assert_eq!(BTreeSet::from_iter(requests.values().flatten()).len(), requests.len());
    doubts
}

#[test]
fn no_call_is_sent_twice_through_killed_and_frozen_leaders() {
    let (mut cluster, requests) = start_callers();
    wait_for_more(&requests);
    let leader = first_leader(&cluster);
    cluster.nodes.pause(leader).unwrap();
    wait_for_more(&requests);
    cluster.nodes.resume(leader).unwrap();
    wait_for_more(&requests);
    cluster.kill_nodes([first_leader(&cluster)]);
    wait_for_more(&requests);
    cluster.cut_power();
    wait_for_more(&requests);
    let repeats = requests.lock().unwrap().values().filter(|keys| keys.len() > 1).count();
    assert!(count_doubts(&cluster, &requests) + repeats > 0, "no fault met a call");
}

#[test]
fn a_rolling_restart_puts_no_call_in_doubt() {
    let (mut cluster, requests) = start_callers();
    for node in 0..3 {
        wait_for_more(&requests);
        cluster.nodes.stop(node).unwrap();
        cluster.start_nodes([node]);
        cluster.wait_until_recovered();
    }
    assert_eq!(count_doubts(&cluster, &requests), 0);
}
