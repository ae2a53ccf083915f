//! What the document must be, whichever routes it has.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_api::Code;
use waypoint_node::ClusterMap;

use super::*;

#[test]
fn the_committed_document_is_current() {
    assert!(
        read("openapi.json") == openapi_document(),
        "docs/openapi.json is stale: run `cargo run --bin waypoint -- openapi > docs/openapi.json`"
    );
}

#[test]
fn every_operation_has_a_name_of_its_own_a_summary_and_a_tag() {
    let mut names = BTreeSet::new();
    for (path, item) in entries(&mut document()["paths"]) {
        for (_, operation) in entries(item) {
            assert!(names.insert(operation["operationId"].to_string()), "{path}");
            assert!(operation["summary"].is_string() && operation["tags"][0].is_string(), "{path}");
            let parameters = operation["parameters"].as_array().cloned().unwrap_or_default();
            let is_unknown = |parameter: &Value| parameter["description"] == "";
            assert!(!parameters.iter().any(is_unknown), "`path_parameter` lacks a name in {path}");
        }
    }
}

#[test]
fn every_reference_leads_somewhere() {
    let document = document();
    for rest in openapi_document().split("\"$ref\": \"#").skip(1) {
        let (pointer, _) = rest.split_once('"').unwrap();
        assert!(document.pointer(pointer).is_some(), "there is no {pointer}");
    }
}

/// The generator would silently keep the last.
#[test]
fn no_two_types_share_a_name() {
    let mut known = BTreeMap::new();
    for (name, schema) in crate::http::routes().into_iter().flat_map(|(schemas, ..)| schemas) {
        let first = known.entry(name.clone()).or_insert(json!(schema));
        assert!(*first == json!(schema), "rename one `{name}` with `#[schema(as = ...)]`");
    }
}

/// Clients depend on these. Add to the list, and never change it.
#[test]
fn codes_keep_their_names_and_statuses() {
    let pinned = "invalid=400 unauthorized=401 forbidden=403 no_such_route=404 no_such_place=404 \
        no_such_table=404 no_such_row=404 no_such_launch=404 unknown_program=409 still_running=409 \
        superseded=409 would_reopen=409 still_serving=409 holds_rows=409 holds_results=409 forgotten=410 session_expired=410 \
        place_lost=410 place_retired=410 too_large=413 wrong_cluster=421 busy=429 internal=500 \
        launch_ended=409 nodes_behind=409 resource_unusable=409 outcome_unknown=409 answers_gone=410 not_held=409 condition_failed=412 \
        unavailable=503 no_such_batch=404 no_such_schedule=404 conflict=409 lease_expired=409 unexpected_count=409 stale_cursor=409 backup_gone=410";
    let pin = |code: &Code| format!("{}={}", errors::name(*code), code.http_status());
    let pinned: BTreeSet<_> = pinned.split(' ').map(str::to_owned).collect();
    assert_eq!(Code::ALL.iter().map(pin).collect::<BTreeSet<_>>(), pinned);
}

#[test]
fn the_guide_has_the_table_of_codes() {
    let table = errors::table();
    assert!(read("api.md").contains(&format!("\n\n{table}\n")), "docs/api.md needs:\n{table}");
}

#[test]
fn the_real_map_has_the_fields_that_are_promised() {
    let node = json!({"name": "node-0", "host": "a", "peer_address": "a:1", "http_address": "a:2", "zone": "z"});
    let map = json!(ClusterMap::new(vec![serde_json::from_value(node).unwrap()], 1, 1));
    let place = &map["places"][0];
    let schemas = &document()["components"]["schemas"];
    for (name, real) in [
        ("Map", &map),
        ("Node", &map["nodes"][0]),
        ("Place", place),
        ("Listing", &place["listing"]),
    ] {
        for field in schemas[name]["properties"].as_object().unwrap().keys() {
            assert!(real.get(field).is_some(), "{name} has no {field}");
        }
    }
}

fn read(document: &str) -> String {
    let docs = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/");
    std::fs::read_to_string(docs.to_owned() + document).unwrap()
}
