//! The API as `curl` sees it.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use waypoint_config::Cluster;

use crate::start;

pub struct Caller {
    pub address: String,
    pub token: String,
}

impl Caller {
    pub fn new(directory: &std::path::Path) -> Caller {
        let cluster = Cluster::open(directory).unwrap();
        let address = cluster.map().nodes[0].http_address.clone();
        Caller { address, token: cluster.token().unwrap().expose().to_owned() }
    }

    pub fn call(&self, method: &str, path: &str, body: &str) -> (u16, String) {
        self.call_in("HTTP/1.1", method, path, body)
    }

    fn call_in(&self, version: &str, method: &str, path: &str, body: &str) -> (u16, String) {
        self.call_at(version, method, &format!("/v1/{path}"), body)
    }

    pub fn call_at(&self, version: &str, method: &str, path: &str, body: &str) -> (u16, String) {
        let mut socket = TcpStream::connect(&self.address).unwrap();
        let head =
            format!("Authorization: Bearer {}\r\nContent-Length: {}", self.token, body.len());
        let request =
            format!("{method} {path} {version}\r\nConnection: close\r\n{head}\r\n\r\n{body}");
        socket.write_all(request.as_bytes()).unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        let is_chunked = head.contains("transfer-encoding: chunked");
        let body = if is_chunked { join_chunks(body) } else { body.to_owned() };
        (head[9..12].parse().unwrap(), body.trim().to_owned())
    }

    pub fn ok(&self, method: &str, path: &str, body: &str) -> String {
        let (status, body) = self.call(method, path, body);
        assert_eq!(status, 200, "{body}");
        body
    }

    pub fn refused(&self, method: &str, path: &str, body: &str) -> String {
        let (status, body) = self.call(method, path, body);
        let error = &parse(&body)["error"];
        assert!(error["message"].is_string() && error["remedy"].is_string(), "{body}");
        format!("{status} {}", error["code"].as_str().unwrap())
    }
}

fn join_chunks(mut chunks: &str) -> String {
    let mut whole = String::new();
    loop {
        let (size, rest) = chunks.split_once("\r\n").expect("the stream has a last chunk");
        let (chunk, rest) = rest.split_at(usize::from_str_radix(size, 16).unwrap());
        if chunk.is_empty() {
            return whole;
        }
        whole.push_str(chunk);
        chunks = rest.strip_prefix("\r\n").unwrap();
    }
}

pub fn parse(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[tokio::test]
async fn a_value_passes_exactly_from_a_row_through_an_agent_to_a_result() {
    let (cluster, _) = start(1, 2).await;
    let api = Caller::new(cluster.directory());
    let value = r#"{"z":1.0,"a":[1,123456789012345678901234567890,null]}"#;
    let row = "places/depot-1/tables/inventory/a/b";
    api.ok("PUT", row, &value.replace(',', " ,\n"));
    assert_eq!(api.ok("GET", row, ""), value);

    let source = "from waypoint import rebind, travel\n\
                  def main(key):\n    travel('depot-1')\n    return rebind('inventory').get(key)\n";
    let program = parse(&api.ok("POST", "sources/a.py", source))["program"].clone();
    let launch = |key| json!({"id": "a", "place": "depot-0", "args": [key]});
    let request =
        json!({"program": program, "launches": [launch("a/b"), launch("second"), launch("a/b")]});
    let verdicts = api.ok("POST", "batches/b/launches", &request.to_string());
    let [first, rival, repeat] = Vec::from_iter(verdicts.lines())[..] else { panic!("{verdicts}") };
    assert_eq!([first, repeat], [r#"{"index":0,"id":"a"}"#, r#"{"index":2,"id":"a"}"#]);
    assert_eq!(parse(rival)["error"]["code"], "conflict");

    let outcome = api.ok("GET", "batches/b/results?wait=true", "").replace(' ', "");
    let rest = r#""output":[],"failures":[],"dead_letters":0,"labels":{}"#;
    assert_eq!(outcome, format!(r#"{{"id":"a","status":"done","result":{value},{rest}}}"#));
}

#[tokio::test]
async fn results_are_refused_where_a_broken_stream_would_look_complete() {
    let (cluster, _) = start(1, 1).await;
    let api = Caller::new(cluster.directory());
    api.ok(
        "POST",
        "batches/b/launchers",
        r#"{"launcher": {"id": "mine"}, "beat": 0, "state": "finished"}"#,
    );
    for path in ["batches/b/results", "batches/b/results?wait=true"] {
        assert_eq!(api.ok("GET", path, ""), "");
        let (status, body) = api.call_in("HTTP/1.0", "GET", path, "");
        assert_eq!(status, 400);
        assert!(body.contains("HTTP/1.1"), "{body}");
    }
}

#[tokio::test]
async fn a_write_that_is_sent_again_applies_once() {
    let (cluster, _) = start(1, 1).await;
    let api = Caller::new(cluster.directory());
    let session = parse(&api.ok("POST", "places/depot-0/sessions", ""))["session"].clone();
    let add = |number| {
        let operations = [json!({"add": {"key": "n", "amount": 5}})];
        json!({"operations": operations, "once": {"session": session, "number": number}})
            .to_string()
    };
    let table = "places/depot-0/tables/inventory";
    assert_eq!(api.ok("POST", table, &add(1)), r#"{"answers":[{"value":5}]}"#);
    assert_eq!(api.ok("POST", table, &add(1)), r#"{"answers":[{"value":5}]}"#);
    assert_eq!(api.ok("POST", table, &add(2)), r#"{"answers":[{"value":10}]}"#);
    assert_eq!(api.refused("POST", table, &add(1)), "409 superseded");
    assert_eq!(api.ok("GET", table, ""), r#"[["n",10]]"#);
}

#[tokio::test]
async fn every_error_has_a_code_and_a_remedy() {
    let (cluster, _) = start(1, 1).await;
    let mut api = Caller::new(cluster.directory());
    let row = "places/depot-0/tables/inventory/k";
    let unknown = json!({"program": "0".repeat(64), "launches": [{"id": "a", "place": "moon"}]});
    let cases = [
        ("GET", "nothing", "", "404 no_such_route"),
        ("POST", "status", "", "404 no_such_route"),
        ("GET", row, "", "404 no_such_row"),
        ("GET", "places/moon/tables/inventory", "", "404 no_such_place"),
        ("GET", "places/depot-0/tables/other", "", "404 no_such_table"),
        ("GET", "batches/b/launches/a", "", "404 no_such_launch"),
        ("POST", "batches/b/launches", &unknown.to_string(), "404 no_such_place"),
        ("GET", "batches/b/results?wait=perhaps", "", "400 invalid"),
        ("GET", "batches/%ff/results", "", "400 invalid"),
        ("PUT", row, "NaN", "400 invalid"),
        ("PUT", row, r#""\ud800""#, "400 invalid"),
        ("POST", "sources/a.py", "def", "400 invalid"),
        ("POST", "programs", r#"{"modules": ["AAAA"]}"#, "400 invalid"),
        ("POST", "programs", r#"{"modules": []}"#, "400 invalid"),
    ];
    for (method, path, body, expected) in cases {
        assert_eq!(api.refused(method, path, body), expected, "{method} {path}");
    }
    api.token.pop();
    assert_eq!(api.refused("GET", "status", ""), "401 unauthorized");
}

#[tokio::test]
async fn a_mistyped_batch_is_not_found_and_a_launcher_keeps_its_results_open() {
    let (cluster, _) = start(1, 4).await;
    let api = Caller::new(cluster.directory());
    let paths = ["b/results", "b/results?wait=true", "b/failures"].map(|path| ("GET", path));
    for (method, path) in paths.into_iter().chain([("POST", "b/cancel"), ("DELETE", "b")]) {
        assert_eq!(api.refused(method, &format!("batches/{path}"), ""), "404 no_such_batch");
    }

    let program = parse(&api.ok("POST", "sources/a.py", "def main(): pass"))["program"].clone();
    let report = |beat: u64, state: &str| {
        let body = json!({"launcher": {"id": "mine"}, "beat": beat, "state": state});
        api.ok("POST", "batches/b/launchers", &body.to_string());
    };
    report(0, "sending");
    std::thread::scope(|scope| {
        let reading = scope.spawn(|| api.ok("GET", "batches/b/results?wait=true", ""));
        for number in 1..=3 {
            std::thread::sleep(std::time::Duration::from_millis(400));
            let launch = json!({"id": number.to_string(), "place": "depot-0", "args": []});
            let request = json!({"program": program, "launches": [launch]});
            api.ok("POST", "batches/b/launches", &request.to_string());
            report(number, "sending");
        }
        report(4, "finished");
        let outcomes = reading.join().unwrap();
        assert_eq!(outcomes.lines().filter(|line| !line.is_empty()).count(), 3);
    });
    let error_in = |query: &str| {
        let lines = api.ok("GET", &format!("batches/b/results?{query}"), "");
        parse(lines.trim_end().lines().last().unwrap())["error"]["code"].clone()
    };
    assert_eq!(error_in("wait=true&expect=4"), "unexpected_count");
    let failed = json!({"launcher": {"id": "other"}, "beat": 1, "state": "failed"}).to_string();
    api.ok("POST", "batches/b/launchers", &failed);
    assert_eq!(error_in("wait=true&expect=3"), "lease_expired");
    assert_eq!(parse(&api.ok("POST", "batches/b/close", ""))["closed"][0]["id"], "other");
    for no_body in ["null", "\n"] {
        assert_eq!(parse(&api.ok("POST", "batches/b/close", no_body))["closed"], parse("[]"));
    }
    assert!(error_in("wait=true&expect=3").is_null());
    assert_eq!(parse(&api.ok("POST", "batches/b/launchers", &failed))["is_closed"], true);
}
