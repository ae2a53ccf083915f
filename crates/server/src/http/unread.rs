//! Refuses input that a route would not read. Otherwise a cancel whose body names one launch would cancel the batch.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::Method;
use axum::http::header::{IF_MATCH, IF_NONE_MATCH};
use serde::Deserialize;
use serde_json::{Value, json};
use waypoint_api::{Code, Problem};

use super::body::Payload;
use super::gateway::Gateway;
use super::guard::Refused;

/// What a route reads, by its OpenAPI description.
struct Reads {
    method: Method,
    body: bool,
    /// A route that has a query refuses unknown names itself.
    query: bool,
    conditions: bool,
}

/// Many clients send `{}` or `null` when they have nothing to say.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

static ROUTES: LazyLock<HashMap<String, Vec<Reads>>> = LazyLock::new(|| {
    let mut paths = super::join(super::routes()).into_openapi().paths.paths;
    // Scrapers add parameters of their own to `/metrics`.
    paths.retain(|route, _| route.starts_with(super::API_PREFIX));
    let methods = |item: Value| item.as_object().into_iter().flatten().map(Reads::of).collect();
    paths.into_iter().map(|(route, item)| (route, methods(json!(item)))).collect()
});

impl Reads {
    fn of((method, operation): (&String, &Value)) -> Reads {
        let parameters = || operation["parameters"].as_array().into_iter().flatten();
        let is_condition = |name: &str| name.eq_ignore_ascii_case(IF_MATCH.as_str());
        Reads {
            method: method.to_uppercase().parse().expect("a path's item has only methods"),
            body: !operation["requestBody"].is_null(),
            query: parameters().any(|it| it["in"] == "query"),
            conditions: parameters().filter_map(|it| it["name"].as_str()).any(is_condition),
        }
    }
}

pub async fn refuse_unread(
    gateway: &Arc<Gateway>,
    route: &str,
    request: Request,
) -> Result<Request, Refused> {
    let mut methods = ROUTES.get(route).into_iter().flatten();
    let Some(reads) = methods.find(|it| it.method == request.method()) else { return Ok(request) };
    let refuse = |what: &str| {
        let message = format!("`{} {route}` takes no {what}", reads.method);
        Err(Problem::new(Code::Invalid, message).into())
    };
    if !reads.query && request.uri().query().is_some_and(|query| !query.is_empty()) {
        return refuse("parameters after `?`");
    }
    let has_condition =
        [IF_MATCH, IF_NONE_MATCH].iter().any(|it| request.headers().contains_key(it));
    if !reads.conditions && has_condition && reads.method != Method::GET {
        return refuse(
            "`If-Match` or `If-None-Match`, which are for one row; a transaction has `check`",
        );
    }
    if reads.body || request.body().is_end_stream() {
        return Ok(request);
    }
    let (head, body) = request.into_parts();
    let payload = Payload::from_request(Request::from_parts(head.clone(), body), gateway).await?;
    let text = payload.bytes.trim_ascii();
    if !text.is_empty() && serde_json::from_slice::<Option<NoFields>>(text).is_err() {
        return refuse("body");
    }
    Ok(Request::from_parts(head, Body::empty()))
}
