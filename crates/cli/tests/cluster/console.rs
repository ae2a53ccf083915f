//! The console's files and its link. What it shows is tested in a browser, by `tests/console`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use crate::harness::Cluster;

/// The response's head and body, to a request with no token.
fn get(address: &str, path: &str, headers: &str) -> (String, String) {
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\n{headers}\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.to_owned(), body.to_owned())
}

fn address_in_link(cluster: &Cluster) -> String {
    let link = cluster.run(&["console"], "").succeeds().stdout;
    let (address, token) = link.trim().split_once("/console/#token=").unwrap();
    let address = address.strip_prefix("http://").unwrap();
    let (head, _) = get(address, "/v1/map", &format!("Authorization: Bearer {token}\r\n"));
    assert!(head.contains(" 200 "), "{head}");
    address.to_owned()
}

/// Whether a `POST` that shows this pass is admitted, and the answer.
fn post(address: &str, route: &str, pass: &str) -> (bool, serde_json::Value) {
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "POST /v1/{route} HTTP/1.0\r\nAuthorization: Bearer {pass}\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    assert!(head.contains(" 200 ") || head.contains(" 401 "), "{response}");
    (head.contains(" 200 "), serde_json::from_str(body).unwrap())
}

#[test]
fn an_onward_pass_works_once_at_its_own_node_and_no_pass_outlives_that() {
    let mut cluster = Cluster::start(4, 2);
    let link = cluster.run(&["console"], "").succeeds().stdout;
    let (n0, pass) =
        link.trim().strip_prefix("http://").unwrap().split_once("/console/#token=").unwrap();
    let (_, map) = get(n0, "/v1/map", &format!("Authorization: Bearer {pass}\r\n"));
    let map: serde_json::Value = serde_json::from_str(&map).unwrap();
    let at = |node: usize| map["nodes"][node]["http_address"].as_str().unwrap();
    let redeem = |node, pass: &str| {
        post(at(node), "passes/redeem", pass).1["token"].as_str().map(String::from)
    };
    let onward = |from, session: &str, to: &str| {
        let (_, answer) = post(at(from), "passes/onward", session);
        let pass = answer["passes"].as_array().unwrap().iter().find(|it| it["node"] == to);
        pass.unwrap()["token"].as_str().unwrap().to_owned()
    };
    let session = redeem(0, pass).unwrap();
    let [first, second] = [(); 2].map(|()| onward(0, &session, "n1"));
    let mut altered = second.clone();
    altered.replace_range(30..31, if &second[30..31] == "A" { "B" } else { "A" });
    assert_eq!([redeem(2, &first), redeem(0, &first), redeem(1, &altered)], [None, None, None]);
    let moved = redeem(1, &first).unwrap();
    assert_eq!(redeem(1, &first), None);
    assert!(post(at(1), "passes/onward", &moved).0 && !post(at(2), "passes/onward", &moved).0);

    cluster.kill_nodes([1]);
    cluster.start_nodes([1]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    assert!(redeem(1, &second).is_none() && !post(at(1), "passes/onward", &moved).0);

    let at_n3 = redeem(3, &onward(0, &session, "n3")).unwrap();
    let from_n3 = onward(3, &at_n3, "n0");
    cluster.kill_nodes([3]);
    cluster.run(&["node", "remove", "n3"], "").succeeds();
    cluster.run(&["token", "create", "spread"], "").succeeds();
    assert_eq!(redeem(0, &from_n3), None);
}

#[test]
fn any_node_that_is_up_serves_the_console_s_files_and_no_data_without_a_token() {
    let mut cluster = Cluster::start(3, 2);
    let first = address_in_link(&cluster);
    cluster.kill_nodes([0]);
    let address = address_in_link(&cluster);
    assert_ne!(address, first);

    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("../server/console");
    for file in sources.read_dir().unwrap().map(Result::unwrap) {
        let (head, body) = get(&address, &format!("/console/{}", file.file_name().display()), "");
        assert_eq!(body, std::fs::read_to_string(file.path()).unwrap(), "{file:?}: {head}");
        assert!(head.contains("content-security-policy: default-src 'none'"), "{head}");
    }

    let (head, _) = get(&address, "/console/", "");
    let edition = head.lines().find_map(|line| line.strip_prefix("etag: ")).unwrap();
    let held = format!("If-None-Match: {edition}\r\n");
    for (path, headers, status) in [
        ("/", "", " 307 "),
        ("/console/main.js", &held, " 304 "),
        ("/console/..%2Fsrc%2Flib.rs", "", " 404 "),
        ("/console/../v1/map", "", " 401 "),
        ("/v1/map", "", " 401 "),
        ("/v1/map", "Waypoint-Protocol: 0\r\n", " 401 "),
    ] {
        let (head, _) = get(&address, path, headers);
        assert!(head.contains(status), "{path}: {head}");
    }

    cluster.kill_nodes([1, 2]);
    cluster.run(&["console"], "").fails(1, "no node answers");
}
