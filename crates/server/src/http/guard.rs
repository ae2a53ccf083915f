//! The middleware around the API's routes. It authenticates each request, and converts every error
//! to the API's JSON format.

use std::sync::Arc;

use axum::Router;
use axum::body::to_bytes;
use axum::extract::{Extension, MatchedPath, Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tower_service::Service;
use waypoint_api::{
    CLUSTER_HEADER, Code, MAP_HEADER, NODES_HEADER, PROTOCOL_HEADER, Problem, Refusal,
};
use waypoint_node::PROTOCOL_VERSION;

use super::body::{JSON, json};
use super::caller::Caller;
use super::connection::Connection;
use super::gateway::Gateway;

const REASON_BYTES_MAX: usize = 4096;

/// A [`Problem`] that can be a response.
pub struct Refused(Problem);

pub type Answered = Result<Response, Refused>;

impl Refused {
    pub fn into_problem(self) -> Problem {
        self.0
    }
}

impl From<Problem> for Refused {
    fn from(problem: Problem) -> Refused {
        Refused(problem)
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.http_status()).expect("a code has a status");
        let mut response = (status, json(&Refusal { error: self.0 })).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// Authenticates a request before its body is read, and adds the common headers to the response.
pub async fn guard(gateway: &Gateway, mut request: Request, mut routes: Router) -> Answered {
    let caller = admit(gateway, request.headers(), request.uri().path()).await?;
    if let Some(connection) = request.extensions().get::<Arc<Connection>>() {
        *connection.caller.lock() = Some(caller.clone());
    }
    request.extensions_mut().insert(caller);
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let Ok(response) = routes.call(request).await;
    let mut response = in_our_shape(response, method, uri).await.into_response();
    response.headers_mut().insert(MAP_HEADER, gateway.node.map().version.into());
    response.headers_mut().insert(PROTOCOL_HEADER, u16::from(PROTOCOL_VERSION).into());
    Ok(response)
}

/// Checks that the caller may use the route, and keeps the audit log. This runs after routing.
pub async fn permit(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Answered {
    caller.check_route(request.method(), route.as_str())?;
    let entry = gateway.audit.begin(&caller, &request, route.as_str());
    let response = match super::unread::refuse_unread(&gateway, route.as_str(), request).await {
        Ok(request) => next.run(request).await,
        Err(refused) => refused.into_response(),
    };
    if let Some(entry) = entry {
        entry.end(response.status());
    }
    Ok(response)
}

/// Converts errors to the API's format for the routes that need no token, and so bypass [`guard`].
pub async fn keep_shape(request: Request, next: Next) -> Answered {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    match next.run(request).await {
        refusal if refusal.status().is_client_error() => in_our_shape(refusal, method, uri).await,
        response => Ok(response),
    }
}

async fn in_our_shape(response: Response, method: Method, uri: Uri) -> Answered {
    let is_ours = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == JSON);
    if is_ours || response.status().is_success() || response.status() == StatusCode::NOT_MODIFIED {
        return Ok(response);
    }
    // The router and its extractors report errors in plain text.
    if matches!(response.status(), StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED) {
        let message = format!("there is no `{method} {}`", uri.path());
        return Err(Problem::new(Code::NoSuchRoute, message).into());
    }
    let reason = to_bytes(response.into_body(), REASON_BYTES_MAX).await.unwrap_or_default();
    Err(Problem::new(Code::Invalid, String::from_utf8_lossy(&reason)).into())
}

/// Checks the cluster before the token. Another cluster's token is wrong too, but "wrong cluster"
/// is the more useful error.
async fn admit(gateway: &Gateway, headers: &HeaderMap, path: &str) -> Result<Caller, Problem> {
    check_cluster(gateway, headers)?;
    let token = bearer_token(headers)?;
    check_not_outgrown(gateway, headers)?;
    let caller = super::identify::identify(gateway, token, headers, path).await?;
    // The version is checked after the token, so that an unauthenticated client does not learn it.
    if headers.get(PROTOCOL_HEADER).is_some_and(|theirs| *theirs != PROTOCOL_VERSION.to_string()) {
        // The error is one that clients retry, because this node may be the only one with another
        // version.
        let message = format!(
            "it speaks version {PROTOCOL_VERSION} of the protocol and this client does not; run the \
             same release on both"
        );
        return Err(Problem::new(Code::Unavailable, message));
    }
    Ok(caller)
}

pub fn check_cluster(gateway: &Gateway, headers: &HeaderMap) -> Result<(), Problem> {
    if headers.get(CLUSTER_HEADER).is_some_and(|meant| meant != &gateway.cluster) {
        return Err(Problem::new(Code::WrongCluster, "this node belongs to another cluster"));
    }
    Ok(())
}

/// A node that was restored from before its cluster grew has no peer to ask. It must stop serving as
/// soon as a client or a caller shows that there are others, which is before it has their map. It cannot
/// judge a token either, since growing has replaced them all.
pub fn check_not_outgrown(gateway: &Gateway, headers: &HeaderMap) -> Result<(), Problem> {
    let known_nodes =
        headers.get(NODES_HEADER).and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
    if gateway.node.map().nodes.len() == 1
        && (known_nodes > Some(1) || gateway.node.has_met_an_unlisted_peer())
    {
        let message = format!(
            "{} takes itself for the only node, but there are others. If its machine was restored, \
             let them reach it, or start it with their cluster.json",
            gateway.me
        );
        return Err(Problem::new(Code::Unavailable, message));
    }
    Ok(())
}

pub fn bearer_token(headers: &HeaderMap) -> Result<&str, Problem> {
    let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    match credentials.and_then(|text| text.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(Problem::new(Code::Unauthorized, "there is no `Authorization: Bearer` token")),
    }
}
