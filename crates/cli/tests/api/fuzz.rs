//! Garbled requests to every route of a real node, from a stranger, an owner and the operator.
//!
//! Each starts as a request that would succeed. `WAYPOINT_FUZZ=SEED,REQUESTS` runs others, or more.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use fastrand::Rng;

use crate::owners::admit;
use crate::raw::{Caller, parse};
use crate::start;

const REQUESTS: u64 = 6000;
/// Only turns a hang into a failure.
const TIMEOUT: Duration = Duration::from_secs(60);
/// A garbled request may be for a stream without end, so only the start of a response is read.
const RESPONSE_BYTES_MAX: usize = 1 << 16;

/// A method, a path and a body on each line.
const OWNERS_REQUESTS: &str = r#"GET health
GET map
GET ready
POST programs {"modules":["AAAA"]}
POST sources/a.py def main(a): return [a, 1.5, "b", {2: 3}]
POST batches/BATCH/launches {"program":PROGRAM,"limits":{"fuel":900,"memory_bytes":99999,"children":1,"mailbox":1},"launches":[{"id":"a","place":"depot-0","args":[1]}]}
GET batches/BATCH/launches/a?from=0
POST batches/BATCH/launches/a/cancel
POST batches/BATCH/cancel
GET batches/BATCH/results?wait=false
POST batches/BATCH/pages {"cursors":[{"home":"depot-0","from":0}],"until":"now"}
DELETE batches/old
POST places/depot-0/sessions
GET places/depot-0/tables/inventory?prefix=a&after=a&limit=5
POST places/depot-0/tables/inventory {"operations":[{"put":{"key":"a","value":[1]}},{"add":{"key":"n","amount":1}},{"scan":{"prefix":"a","after":"a","limit":1}}]}
POST places/depot-0/tables/inventory {"operations":[{"delete":{"key":"a"}},{"get":{"key":"a"}}],"once":{"session":1,"number":1}}
PUT places/depot-0/tables/inventory/a {"a":[1,2.5,"x",null]}
GET places/depot-0/tables/inventory/a
DELETE places/depot-0/tables/inventory/a"#;
const OPERATORS_REQUESTS: &str = r#"GET status
GET usage
GET tokens
PUT tokens/HASH {"owner":"eve","tables":["a"]}
DELETE tokens/HASH
PUT tables/more
PUT places/depot-1/capacity {"capacity":5,"session":1}
POST places/depot-2/retire {"drop_tables":false}"#;

const ODDITIES: &str = "0 -1 1e999 0.5 4294967296 18446744073709551615 18446744073709551616 null true \
    [] {} \"\" \" \\ \\ud800 \\u0000 % %00 %ff %2F %C3%A9 .. / // ? & = # é \0 \r\n , :";

struct Fuzzer {
    random: Rng,
    program: String,
}

impl Fuzzer {
    /// Replaces a word or a byte, so that much of what it makes gets past the parsers.
    fn garble(&mut self, text: &[u8]) -> Vec<u8> {
        let (random, mut bytes) = (&mut self.random, text.to_vec());
        let start = random.usize(..=bytes.len());
        let word = bytes[start..].iter().take_while(|byte| byte.is_ascii_alphanumeric()).count();
        let oddity = random.choice(ODDITIES.split(' ').collect::<Vec<_>>()).unwrap();
        let digits: Vec<_> = (0..bytes.len()).filter(|at| bytes[*at].is_ascii_digit()).collect();
        match (random.u8(..8), random.choice(digits)) {
            (0, _) => bytes.truncate(start),
            (1, _) => bytes.insert(start, random.u8(..)),
            (2, _) => {
                let long = random.choice(["[", "{\"a\":", "9", "é", "("]).unwrap();
                bytes.splice(start..start, long.repeat(1 << random.u8(..15)).into_bytes());
            }
            (3..6, Some(at)) => drop(bytes.splice(at..=at, oddity.bytes())),
            _ => drop(bytes.splice(start..start + word, oddity.bytes())),
        }
        bytes
    }

    /// Says too whether the HTTP around it is whole.
    fn request(&mut self, template: &str, token: &str) -> (Vec<u8>, bool) {
        let template = template
            .replace("PROGRAM", &self.program)
            .replace("BATCH", &format!("b{}", self.random.u8(..50)))
            .replace("HASH", &format!("{:064x}", self.random.u8(..50)));
        let words: Vec<&str> = template.splitn(3, ' ').chain([""]).collect();
        let mut parts = [words[0], words[1], "5", words[2]].map(|part| part.as_bytes().to_vec());
        let target = self.random.choice([0, 1, 1, 1, 2, 3, 3, 3, 3, 4]).unwrap();
        if let Some(part) = parts.get_mut(target) {
            *part = self.garble(part);
        }
        let [method, path, timeout, body] = &parts;
        let size = body.len();
        let rest = format!("\r\nAuthorization: Bearer {token}\r\nContent-Length: {size}\r\n\r\n");
        let headers = b" HTTP/1.1\r\nConnection: close\r\nWaypoint-Timeout: ";
        let request =
            [method, &b" /v1/"[..], path, headers, timeout, rest.as_bytes(), body].concat();
        if target == parts.len() { (self.garble(&request), false) } else { (request, true) }
    }
}

/// A node may hang up before it has read everything, so a broken connection is no failure.
fn exchange(address: &str, request: &[u8], is_whole: bool) -> String {
    let mut socket = TcpStream::connect(address).expect("the node is up");
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(request).ok();
    if !is_whole {
        socket.shutdown(Shutdown::Write).ok();
    }
    let mut response = vec![0; RESPONSE_BYTES_MAX];
    let size = socket.read(&mut response).unwrap_or_else(|error| {
        assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "{}", request.escape_ascii());
        0
    });
    String::from_utf8_lossy(&response[..size]).into_owned()
}

fn seed_and_count() -> (u64, u64) {
    // This tries other requests, or more. A run of 150,000 found nothing new
    // (journal/decisions/28-owners-and-fuzzing.md). It is off to keep the test short and repeatable. Set it
    // after a change to the API.
    let Ok(given) = std::env::var("WAYPOINT_FUZZ") else { return (0, REQUESTS) };
    let (seed, count) = given.split_once(',').expect("SEED,REQUESTS");
    (seed.parse().unwrap(), count.parse().unwrap())
}

#[tokio::test]
async fn garbled_requests_break_nothing_and_give_nothing_away() {
    let (mut cluster, client) = start(1, 3).await;
    let operator = Caller::new(cluster.directory());
    let owner = admit(&cluster, &client, "ann", &["inventory"]).await;
    let templates: Vec<_> = OWNERS_REQUESTS.lines().chain(OPERATORS_REQUESTS.lines()).collect();
    let (seed, count) = seed_and_count();
    let mut fuzzer = Fuzzer { random: Rng::with_seed(seed), program: String::new() };
    let mut statuses = BTreeMap::<_, u64>::new();
    for (role, api) in [("stranger", &owner), ("owner", &owner), ("operator", &operator)] {
        let uploaded = api.ok("POST", "sources/a.py", "def main(a):\n    print('é')\n");
        fuzzer.program = parse(&uploaded)["program"].to_string();
        for _ in 0..count / 3 {
            let template = *fuzzer.random.choice(&templates).unwrap();
            let near_miss = api.token.replacen('.', "..", 1);
            let wrong = fuzzer.random.choice(["", "ann", "é", &near_miss]).unwrap();
            let token = if role == "stranger" { wrong } else { &api.token };
            let (request, is_whole) = fuzzer.request(template, token);
            let response = exchange(&api.address, &request, is_whole);
            let status = response.get(9..12).unwrap_or("none").to_owned();
            let story = format!("{role}: {:.600}\n{response}", request.escape_ascii().to_string());
            assert!(!response.contains("\"internal\"") && status != "500", "{story}");
            assert!(!response.contains(&api.token), "{story}");
            if role == "stranger" {
                assert!(["none", "400", "401", "414", "431"].contains(&&*status), "{story}");
                let secrets = ["depot", "n0", "waypoint-map", "allow:"];
                assert!(!secrets.iter().any(|secret| response.contains(secret)), "{story}");
            }
            if role == "owner" && OPERATORS_REQUESTS.lines().any(|line| line == template) {
                assert_ne!(status, "200", "{story}");
            }
            *statuses.entry((role, status)).or_default() += 1;
        }
    }
    println!("{statuses:?}");
    cluster.check().unwrap();
    operator.ok("GET", "ready", "");
    let log = std::fs::read_to_string(cluster.directory().join("n0.log")).unwrap();
    assert!(!log.contains("panicked"), "{log}");
    assert!(!log.contains(&owner.token) && !log.contains(&operator.token));
}
