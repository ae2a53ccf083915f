//! Conditional writes, and writes whose outcome is unknown.

use std::io::{Read, Write};
use std::net::TcpStream;

use futures_util::future::join_all;
use waypoint_client::api::{Code, Json, Operation};

use crate::raw::{Caller, parse};
use crate::start;

const TABLE: &str = "places/depot-0/tables/inventory";
const ROW: &str = "places/depot-0/tables/inventory/bolts";

/// Returns the status, the `ETag` and the body.
fn send(api: &Caller, method: &str, path: &str, header: &str, body: &str) -> (u16, String, String) {
    let mut socket = TcpStream::connect(&api.address).unwrap();
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", api.token, body.len());
    let request = format!("{method} /v1/{path} HTTP/1.0\r\n{head}\r\n{header}\r\n\r\n{body}");
    socket.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    let tag = head.lines().find_map(|line| line.strip_prefix("etag: ")).unwrap_or_default();
    (head[9..12].parse().unwrap(), tag.to_owned(), body.trim().to_owned())
}

#[tokio::test]
async fn a_write_with_a_stale_tag_changes_nothing() {
    let (cluster, _) = start(1, 1).await;
    let api = Caller::new(cluster.directory());
    let row = |method, header: &str, body| send(&api, method, ROW, header, body);
    assert_eq!(row("PUT", "If-Match: *", "0").0, 412);
    let (_, first, _) = row("PUT", "If-None-Match: *", "[1, 2]");
    assert_eq!(row("GET", "Accept: */*", ""), (200, first.clone(), "[1,2]".into()));
    assert_eq!(
        row("GET", &format!("If-None-Match: W/{first}"), ""),
        (304, first.clone(), "".into())
    );
    let (status, second, _) = row("PUT", &format!("If-Match: \"other\", {first}"), "2");
    assert!(status == 200 && second != first);

    for stale in [
        format!("If-Match: {first}"),
        format!("If-Match: W/{second}"),
        format!("If-None-Match: {second}"),
        format!("If-Match: {second}\r\nIf-None-Match: *"),
    ] {
        assert_eq!([row("PUT", &stale, "3").0, row("DELETE", &stale, "").0], [412; 2], "{stale}");
    }
    for malformed in ["If-Match:", "If-None-Match: ,", "If-None-Match: \"*\"", "If-Match: é"] {
        assert_eq!(row("PUT", malformed, "3").0, 400, "{malformed}");
    }
    let delete = r#"{"operations": [{"delete": {"key": "bolts"}}]}"#;
    assert_eq!(send(&api, "POST", TABLE, &format!("If-Match: {first}"), delete).0, 400);
    assert_eq!(row("GET", &format!("If-Match: {first}"), "").0, 412);
    assert_eq!(api.ok("GET", ROW, ""), "2");
    assert_eq!(row("DELETE", &format!("If-Match: {second}"), "").0, 200);
    assert_eq!(api.refused("GET", ROW, ""), "404 no_such_row");
}

#[tokio::test]
async fn a_transaction_with_a_failed_condition_applies_nothing() {
    let (cluster, _) = start(1, 1).await;
    let api = Caller::new(cluster.directory());
    api.ok("PUT", ROW, r#"{"qty": 3, "price": 19.90}"#);
    let after_a_put = |it: &str| {
        format!(r#"{{"operations": [{{"put": {{"key": "new", "value": null}}}}, {it}]}}"#)
    };
    for (operation, refusal) in [
        (r#"{"check": {"key": "bolts", "equals": {"qty": 3}}}"#, "412 condition_failed"),
        (r#"{"check": {"key": "nuts", "equals": null}}"#, "412 condition_failed"),
        (r#"{"check": {"key": "new", "absent": true}}"#, "412 condition_failed"),
        (r#"{"check": {"key": "nuts", "absent": false}}"#, "412 condition_failed"),
        (r#"{"add": {"key": "nuts", "amount": 2, "max": 1.5}}"#, "412 condition_failed"),
        (
            r#"{"add": {"key": "bolts", "field": "qty", "amount": -4, "min": 0}}"#,
            "412 condition_failed",
        ),
        (r#"{"add": {"key": "nuts", "amount": 2, "max": "9"}}"#, "400 invalid"),
        (r#"{"add": {"key": "new", "field": "qty", "amount": 2}}"#, "400 invalid"),
        (r#"{"check": {"key": "bolts"}}"#, "400 invalid"),
        (r#"{"check": {"key": "nuts", "equals": 1, "absent": true}}"#, "400 invalid"),
    ] {
        assert_eq!(api.refused("POST", TABLE, &after_a_put(operation)), refusal, "{operation}");
    }
    let only_reads =
        r#"{"operations": [{"get": {"key": "a"}}, {"check": {"key": "bolts", "absent": true}}]}"#;
    assert_eq!(api.refused("POST", TABLE, only_reads), "412 condition_failed");
    assert_eq!(api.ok("GET", TABLE, ""), r#"[["bolts",{"qty":3,"price":19.90}]]"#);

    let holding = r#"{"check": {"key": "bolts", "equals": {"price": 19.9, "qty": 3}}},
        {"check": {"key": "new", "equals": null}}, {"check": {"key": "nuts", "absent": true}},
        {"add": {"key": "bolts", "field": "qty", "amount": -3, "min": 0, "max": 0}}"#;
    let answers = api.ok("POST", TABLE, &after_a_put(holding));
    assert_eq!(answers, r#"{"answers":[{},{},{},{},{"value":0}]}"#);
    assert_eq!(api.ok("GET", ROW, ""), r#"{"qty":0,"price":19.90}"#);
}

#[tokio::test]
async fn an_add_with_a_field_or_a_bound_is_exact() {
    let (cluster, _) = start(1, 1).await;
    let api = Caller::new(cluster.directory());
    let add =
        |terms: &str| format!(r#"{{"operations": [{{"add": {{"key": "bolts", {terms}}}}}]}}"#);
    for (row, terms, after_three) in [
        ("0.3", r#""amount": -0.1, "min": 0"#, "0.0"),
        ("0", r#""amount": 0.1, "max": 0.3"#, "0.3"),
        (
            r#"{"a":1234567890123.4567}"#,
            r#""amount": 1, "field": "a""#,
            r#"{"a":1234567890126.4567}"#,
        ),
        ("0", r#""amount": 0.1"#, "0.3"),
    ] {
        api.ok("PUT", ROW, row);
        (0..3).for_each(|_| _ = api.ok("POST", TABLE, &add(terms)));
        assert_eq!(api.ok("GET", ROW, ""), after_three);
    }
    let tiny = add(r#""amount": 1e-999999999, "min": 0"#);
    assert_eq!(api.refused("POST", TABLE, &tiny), "400 invalid");
}

#[tokio::test]
async fn racing_clerks_sell_only_what_is_in_stock() {
    let (_cluster, client) = start(3, 1).await;
    let json = |text| Json::parse(text).unwrap();
    client.put("depot-0", "inventory", "bolts", json(r#"{"qty":3}"#)).await.unwrap();
    let (key, field) = ("bolts".to_owned(), Some("qty".to_owned()));
    let sale = Operation::Add { key, field, amount: json("-1"), min: Some(json("0")), max: None };
    let sales = (0..8).map(|_| client.transact("depot-0", "inventory", vec![sale.clone()]));
    let refusals = join_all(sales).await.into_iter().filter_map(|it| it.err()?.code());
    assert_eq!(Vec::from_iter(refusals), [Code::ConditionFailed; 5]);
    assert_eq!(
        client.get("depot-0", "inventory", "bolts").await.unwrap(),
        Some(json(r#"{"qty":0}"#))
    );
}

#[tokio::test]
async fn a_write_without_once_is_never_told_to_try_again_if_it_may_have_applied() {
    let (mut cluster, client) = start(3, 1).await;
    let api = Caller::new(cluster.directory());
    let add = r#"{"operations": [{"add": {"key": "bolts", "amount": 1}}]}"#;
    // A write is sent only if its node still has a session from the one before, which a slow host may miss.
    for confirmed in 1..=10 {
        api.ok("POST", TABLE, add);
        (1..3).for_each(|node| cluster.pause(node).unwrap());
        let (_, _, body) = send(&api, "POST", TABLE, "Waypoint-Timeout: 0.3", add);
        (1..3).for_each(|node| cluster.resume(node).unwrap());
        let code: Code = serde_json::from_value(parse(&body)["error"]["code"].take()).unwrap();
        let sum = client.add("depot-0", "inventory", "bolts", Json::of(&0).unwrap()).await.unwrap();
        if !code.is_transient() {
            return assert_eq!(code, Code::OutcomeUnknown);
        }
        assert_eq!(sum.text(), confirmed.to_string(), "it applied, and got {body}");
    }
    panic!("no write was left unanswered");
}
