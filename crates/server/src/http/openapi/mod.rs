//! The OpenAPI document, made from the same list of routes as the router.
//!
//! A handler's `#[utoipa::path]` describes only what is specific to it: its name, query, body and
//! response. Its doc comment becomes the summary. This module adds what all routes have in common:
//! the token, the headers, the errors, and the descriptions of path parameters.

mod amend;
mod common;
mod errors;
mod shapes;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde_json::{Map as Object, Value, json};
pub use shapes::{Binary, Map, Node, ResultLine, SourceText};

use super::body::{JSON, JSON_LINES};
use super::caller::is_for_owners;
use super::gateway::Call;

static DOCUMENT: LazyLock<String> = LazyLock::new(|| format!("{:#}\n", document()));

pub fn openapi_document() -> &'static str {
    &DOCUMENT
}

/// Read this document.
#[utoipa::path(get, path = "/v1/openapi.json", operation_id = "get_openapi",
    tag = "cluster", responses((status = OK, body = Object)))]
pub async fn serve(_: Call) -> Response {
    ([(CONTENT_TYPE, JSON)], openapi_document()).into_response()
}

fn document() -> Value {
    let mut own = json!(super::join(super::routes()).into_openapi());
    let mut document = common::skeleton();
    for (route, item) in entries(&mut own["paths"]) {
        entries(item).for_each(|(_, operation)| complete(route, operation));
        // OpenAPI has no way to say that a name may have slashes in it.
        document["paths"][route.replace("{*", "{")] = item.take();
    }
    let mut open = json!(super::join(super::probes()).into_openapi());
    for (route, item) in entries(&mut open["paths"]) {
        document["paths"][route] = item.take();
    }
    for (name, schema) in
        [&mut own, &mut open].into_iter().flat_map(|it| entries(&mut it["components"]["schemas"]))
    {
        let known = &mut document["components"]["schemas"][name];
        if known.is_null() {
            *known = schema.take();
        }
    }
    amend::amend(&mut document["components"]["schemas"]);
    // Otherwise the order would depend on which features of `serde_json` a build happens to have.
    document.sort_all_objects();
    document
}

fn complete(route: &str, operation: &mut Value) {
    let query = operation["parameters"].as_array().cloned().unwrap_or_default();
    operation["parameters"] = common::parameters(route).chain(query).collect();
    let responses = &mut operation["responses"];
    let is_stream = !responses["200"]["content"][JSON_LINES].is_null();
    responses["200"]["description"] = json!(if is_stream { common::STREAM } else { "Success." });
    responses["200"]["headers"] = common::response_headers();
    for class in ["4XX", "5XX"] {
        responses[class] = json!({"$ref": "#/components/responses/Refusal"});
    }
    operation["x-operator-only"] = json!(!is_for_owners(route));
}

fn entries(object: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    object.as_object_mut().into_iter().flat_map(Object::iter_mut)
}
