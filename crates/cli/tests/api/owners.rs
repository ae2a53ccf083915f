//! An owner who does not use our client, and tries to reach what is not its own.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use waypoint_client::Client;
use waypoint_client::api::Grant;
use waypoint_local::Throwaway;

use crate::raw::{Caller, parse};
use crate::start;

const SOURCE: &str = "def main():\n    return 1\n";

pub async fn admit(cluster: &Throwaway, operator: &Client, owner: &str, tables: &[&str]) -> Caller {
    let tables = Some(tables.iter().map(|table| table.to_string()).collect());
    let grant = Grant { owner: owner.to_owned(), tables, ..Grant::default() };
    let token = operator.draw_token(&grant).unwrap();
    operator.grant_token(&token, &grant).await.unwrap();
    Caller { token: token.expose().to_owned(), ..Caller::new(cluster.directory()) }
}

fn launch_of(program: &Value) -> String {
    json!({"program": program, "launches": [{"id": "a", "place": "depot-0"}]}).to_string()
}

#[tokio::test]
async fn an_owner_cannot_use_anothers_session_program_or_batch() {
    let (cluster, operator) = start(1, 2).await;
    let ann = admit(&cluster, &operator, "ann", &["inventory"]).await;
    let bob = admit(&cluster, &operator, "bob", &["inventory"]).await;

    let mut once = parse(&ann.ok("POST", "places/depot-0/sessions", ""));
    once["number"] = json!(1);
    let add = json!({"operations": [{"add": {"key": "n", "amount": 1}}], "once": once}).to_string();
    assert_eq!(bob.refused("POST", "places/depot-0/tables/inventory", &add), "403 forbidden");
    assert_eq!(ann.refused("POST", "places/depot-1/tables/inventory", &add), "403 forbidden");
    ann.ok("POST", "places/depot-0/tables/inventory", &add);

    let program = parse(&ann.ok("POST", "sources/a.py", SOURCE))["program"].clone();
    for stolen in [program.clone(), json!(program.as_str().unwrap()[..64])] {
        assert_eq!(bob.refused("POST", "batches/b/launches", &launch_of(&stolen)), "403 forbidden");
    }
    ann.ok("POST", "batches/b/launches", &launch_of(&program));
    for batch in ["b", "@ann%2Fb", "..%2F@ann%2Fb"] {
        let launch = format!("batches/{batch}/launches/a");
        assert_eq!(bob.refused("GET", &launch, ""), "404 no_such_launch");
        let (whole, results) = (format!("batches/{batch}"), format!("batches/{batch}/results"));
        assert_eq!(bob.refused("GET", &results, ""), "404 no_such_batch");
        assert_eq!(bob.refused("DELETE", &whole, ""), "404 no_such_batch");
    }
    assert_eq!(parse(&ann.ok("GET", "batches/b/results?wait=true", ""))["result"], 1);
    assert!(!bob.ok("GET", "map", "").contains("ann"));
}

#[tokio::test]
async fn an_owner_cannot_watch_the_cluster() {
    let (cluster, operator) = start(1, 1).await;
    let ann = admit(&cluster, &operator, "ann", &[]).await;
    for path in ["/metrics", "/v1/overview", "/v1/status", "/v1/usage"] {
        let mut socket = TcpStream::connect(&ann.address).unwrap();
        write!(socket, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", ann.token)
            .unwrap();
        let response = std::io::read_to_string(socket).unwrap();
        assert!(response.starts_with("HTTP/1.0 403"), "{path}: {response}");
    }
}

#[tokio::test]
async fn revoking_a_token_ends_its_open_streams() {
    let (cluster, operator) = start(1, 1).await;
    let ann = admit(&cluster, &operator, "ann", &[]).await;
    let body = r#"{"cursors": [{"home": "depot-0", "from": 0}], "until": "closed"}"#;
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", ann.token, body.len());
    let mut socket = TcpStream::connect(&ann.address).unwrap();
    write!(socket, "POST /v1/batches/b/pages HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert!(status.ends_with(b"200"));

    let hash = operator.tokens().await.unwrap().tokens.remove(0).hash;
    assert_eq!(operator.revoke_tokens(&[hash]).await.unwrap().error, None);
    assert!(std::io::read_to_string(socket).unwrap().contains("revoked"));
    assert_eq!(ann.refused("GET", "health", ""), "401 unauthorized");
}

#[tokio::test]
async fn a_token_that_a_node_has_not_heard_of_is_worth_another_try_only_if_it_is_genuine() {
    let (cluster, operator) = start(1, 1).await;
    let token =
        operator.draw_token(&Grant { owner: "ann".to_owned(), ..Grant::default() }).unwrap();
    let mut api = Caller { token: token.expose().to_owned(), ..Caller::new(cluster.directory()) };
    assert_eq!(api.refused("GET", "health", ""), "503 unavailable");
    api.token = api.token.replace("ann", "bob");
    assert_eq!(api.refused("GET", "health", ""), "401 unauthorized");
}

/// Only a debug build has the faults that these lines ask for.
#[cfg(debug_assertions)]
#[tokio::test]
async fn a_top_level_that_hangs_or_crashes_is_refused_and_the_node_carries_on() {
    let (mut cluster, _) = start(1, 1).await;
    let api = crate::raw::Caller::new(cluster.directory());
    for (fault, saying) in [("crash", "crashed the process"), ("hang", "without spending fuel")] {
        let source = format!("print('debug build: {fault}')");
        let (status, body) = api.call("POST", "sources/a.py", &source);
        assert!(status == 400 && body.contains(saying), "{status} {body}");
    }
    api.ok("POST", "sources/a.py", "def main(): pass");
    cluster.check().unwrap();
    let log = std::fs::read_to_string(cluster.directory().join("n0.log")).unwrap();
    assert_eq!(log.matches("program_blamed").count(), 2, "{log}");
}

#[cfg(debug_assertions)]
#[tokio::test]
async fn a_top_level_that_hangs_holds_up_no_upload_and_is_not_taken_for_a_node() {
    let (cluster, operator) = start(1, 1).await;
    let eve = admit(&cluster, &operator, "eve", &[]).await;
    let ann = admit(&cluster, &operator, "ann", &[]).await;
    let (mut socket, source) =
        (TcpStream::connect(&eve.address).unwrap(), "print('debug build: hang')");
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", eve.token, source.len());
    write!(socket, "POST /v1/sources/a.py HTTP/1.0\r\n{head}\r\n\r\n{source}").unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));

    let nodes = waypoint_local::Detached::find(cluster.directory()).unwrap().found_names();
    assert_eq!(ann.refused("POST", "programs", r#"{"modules": []}"#), "400 invalid");
    let log = std::fs::read_to_string(cluster.directory().join("n0.log")).unwrap();
    assert!(!log.contains("program_blamed"), "the upload waited for the top level");
    assert_eq!(nodes, ["n0"]);
}

#[tokio::test]
async fn an_endless_top_level_holds_up_no_ordinary_build_and_ends_when_its_client_goes() {
    let (cluster, operator) = start(1, 1).await;
    let (api, ann) =
        (Caller::new(cluster.directory()), admit(&cluster, &operator, "ann", &[]).await);
    let program = |source: &str, limits| {
        json!({"main": "a.py", "files": {"a.py": source}, "limits": limits}).to_string()
    };
    // The default budget ends it at once, for its memory.
    let large = "SIZE = len(bytes(270 << 20))\n";
    let limits = json!({"fuel": u64::MAX, "memory_bytes": 300 << 20});
    let endless = program(&format!("{large}while True: pass"), limits.clone());
    let mut socket = TcpStream::connect(&api.address).unwrap();
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", api.token, endless.len());
    write!(socket, "POST /v1/sources HTTP/1.1\r\nHost: a\r\n{head}\r\n\r\n{endless}").unwrap();
    // By the last of these, the endless one has had its turn with the default budget.
    for _ in 0..5 {
        api.ok("POST", "sources", &program(SOURCE, limits.clone()));
    }
    drop(socket);
    assert_eq!(ann.refused("POST", "sources", &program(large, json!({}))), "400 invalid");
    ann.ok("POST", "sources", &program(large, json!({"memory_bytes": 300 << 20})));
}
