//! What is the same for every route: the token, the headers, the names in paths, and the errors.

use serde_json::{Value, json};
use utoipa::PartialSchema;
use waypoint_api::{
    CLUSTER_HEADER, Launch, MAP_HEADER, NAME_BYTES_MAX, NODES_HEADER, PROTOCOL_HEADER, Problem,
    Refusal, TIMEOUT_HEADER,
};

use crate::http::body::JSON;

const INTRODUCTION: &str = "Every node serves the whole API. Every request may be repeated, at any \
    node, except a table write or a message without `once`. An unknown field in a request is an error. Responses \
    may gain fields within `/v1`, but never lose or change one. Lengths of names are in bytes, and \
    an integer is written without a point.";

pub const STREAM: &str = "A stream with one such object on each line. An empty line comes each \
    second that it has nothing to say.";

/// The document without its routes and their types.
pub fn skeleton() -> Value {
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Waypoint",
            "version": "1",
            "description": INTRODUCTION,
            "license": {"name": "MIT", "identifier": "MIT"},
        },
        "security": [{"bearer": []}],
        "components": {
            "securitySchemes": {"bearer": {
                "type": "http",
                "scheme": "bearer",
                "description": "The operator's token, or an owner's unless `x-operator-only`.",
            }},
            "parameters": request_headers(),
            "headers": {
                MAP_HEADER: header("The version of this node's cluster map."),
                PROTOCOL_HEADER: header("The version of the protocol that this node speaks."),
            },
            "responses": {"Refusal": {
                "description": "An error, whose `code` decides the status.",
                "content": {JSON: {"schema": {"$ref": "#/components/schemas/Refusal"}}},
            }},
            "schemas": {
                "Refusal": Refusal::schema(),
                "Problem": Problem::schema(),
                // The generator does not follow the default of a type's parameter.
                "Launch": Launch::schema(),
                "Code": super::errors::code_schema(),
            },
        },
    })
}

/// The names in the route's path, and then the headers.
pub fn parameters(route: &str) -> impl Iterator<Item = Value> {
    let names = route.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
    let headers = [TIMEOUT_HEADER, CLUSTER_HEADER, PROTOCOL_HEADER, NODES_HEADER];
    let headers = headers.map(|name| json!({"$ref": format!("#/components/parameters/{name}")}));
    names.map(|name| path_parameter(name.trim_start_matches('*'))).chain(headers)
}

pub fn response_headers() -> Value {
    let refer = |name| (name, json!({"$ref": format!("#/components/headers/{name}")}));
    [MAP_HEADER, PROTOCOL_HEADER].map(refer).into_iter().collect()
}

fn path_parameter(name: &str) -> Value {
    let text = json!({"type": "string", "minLength": 1});
    let short = json!({"type": "string", "minLength": 1, "maxLength": NAME_BYTES_MAX});
    let (description, schema, example) = match name {
        "batch" => ("A batch. The operator calls an owner's `@OWNER/NAME`.", short, "monday"),
        "schedule" => ("A schedule. The operator calls an owner's `@OWNER/NAME`.", short, "uk"),
        "id" => ("A launch's id within its batch.", short, "a1"),
        "place" => ("A place's name.", text, "depot-0"),
        "node" => ("A node's name.", text, "n0"),
        "resource" => ("The name that agents give to `rebind`.", short, "carrier"),
        "table" => ("A table's name.", short, "inventory"),
        "key" => ("A row's key. Its slashes need no encoding.", text, "bolts"),
        "file" => ("The file's name, as tracebacks will show it.", short, "count.py"),
        "program" => (
            "A program's hash.",
            text,
            "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262",
        ),
        "backup" => (
            "A backup's id: a random number below 2³², which the client chooses.",
            json!({"type": "string", "pattern": "^[0-9]{1,10}$"}),
            "7",
        ),
        "hash" => (
            "The token's BLAKE3 hash.",
            json!({"type": "string", "pattern": "^[0-9a-fA-F]{64}$"}),
            "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262",
        ),
        _ => ("", text, ""),
    };
    json!({
        "name": name, "in": "path", "required": true,
        "description": description, "schema": schema, "example": example,
    })
}

fn request_headers() -> Value {
    let headers = [
        (
            TIMEOUT_HEADER,
            "Seconds to wait for a place before answering `unavailable`. Over 600 counts as 600.",
            json!({"type": "number", "minimum": 0, "default": 30}),
        ),
        (
            CLUSTER_HEADER,
            "The id in `cluster.json`. A node of any other cluster answers `wrong_cluster`.",
            json!({"type": "string"}),
        ),
        (
            PROTOCOL_HEADER,
            "A node that speaks another version of the protocol answers `unavailable`.",
            json!({"type": "integer"}),
        ),
        (
            NODES_HEADER,
            "How many nodes `cluster.json` lists. A node that takes itself for the only one answers \
             `unavailable` if there are more.",
            json!({"type": "integer"}),
        ),
    ];
    let describe = |(name, description, schema)| {
        (name, json!({"name": name, "in": "header", "description": description, "schema": schema}))
    };
    headers.into_iter().map(describe).collect()
}

fn header(description: &str) -> Value {
    json!({"description": description, "required": true, "schema": {"type": "integer"}})
}
