//! Every route in the OpenAPI document is sent every kind of bad request, so a new route is too.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::Value;
use waypoint_client::api::{BODY_BYTES_MAX, Refusal};

use crate::raw::{Caller, parse};
use crate::start;

#[tokio::test]
async fn every_route_refuses_in_the_one_shape() {
    let (cluster, _) = start(1, 1).await;
    let api = Caller::new(cluster.directory());
    let served = api.ok("GET", "openapi.json", "");
    assert!(served == waypoint_server::openapi_document().trim());
    for (template, item) in parse(&served)["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            if operation.get("security").is_none() {
                try_route(&api, &method.to_uppercase(), template, operation);
            }
        }
    }
    for request in ["POST /livez", "POST /console/", "GET /console/nothing.js"] {
        assert_eq!(refusal(&api, request, "", ""), "no_such_route");
    }
}

fn try_route(api: &Caller, method: &str, template: &str, operation: &Value) {
    let token = format!("Authorization: Bearer {}\r\n", api.token);
    let with = |header: &str| format!("{token}{header}\r\n");
    let expect = |code: &str, request: String, headers: &str, body: &str| {
        assert_eq!(refusal(api, &request, headers, body), code, "{request} {body}");
    };
    let path = fill(template, operation, |name| name["example"].as_str().unwrap());
    let request = || format!("{method} {path}");
    expect("unauthorized", request(), "", "");
    expect("wrong_cluster", request(), &with("Waypoint-Cluster: other"), "");
    expect("unavailable", request(), &with("Waypoint-Protocol: 0"), "");
    expect("invalid", request(), &with("Waypoint-Timeout: soon"), "");
    expect("no_such_route", format!("PATCH {path}"), &token, "");
    expect("no_such_route", format!("{method} /v0{path}"), &token, "");
    if parameters(operation, "path").count() > 0 {
        expect("invalid", format!("{method} {}", fill(template, operation, |_| "%ff")), &token, "");
    }
    if parameters(operation, "query").count() > 0 {
        expect("invalid", format!("{method} {path}?unknown=1"), &token, "");
    }
    if operation.get("requestBody").is_some() {
        expect("invalid", request(), &with("Content-Length: 1"), "{");
        let too_long = format!("Content-Length: {}", BODY_BYTES_MAX + 1);
        expect("too_large", request(), &with(&too_long), "");
    }
}

fn parameters<'a>(operation: &'a Value, part: &str) -> impl Iterator<Item = &'a Value> {
    operation["parameters"].as_array().unwrap().iter().filter(move |it| it["in"] == part)
}

fn fill(template: &str, operation: &Value, value: fn(&Value) -> &str) -> String {
    parameters(operation, "path").fold(template.to_owned(), |path, parameter| {
        path.replace(&format!("{{{}}}", parameter["name"].as_str().unwrap()), value(parameter))
    })
}

/// Checks the shape of the answer, and gives its code.
fn refusal(api: &Caller, request: &str, headers: &str, body: &str) -> Value {
    let mut socket = TcpStream::connect(&api.address).unwrap();
    socket.write_all(format!("{request} HTTP/1.0\r\n{headers}\r\n{body}").as_bytes()).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    let Ok(Refusal { error }) = serde_json::from_str(body) else { panic!("{request}: {response}") };
    assert_eq!(head[9..12], error.code.http_status().to_string(), "{response}");
    assert!(head.contains("content-type: application/json"), "{response}");
    assert!(!error.message.is_empty() && !error.remedy.is_empty(), "{response}");
    parse(body)["error"]["code"].take()
}
