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
