//! What every request passes through: the checks before it, and the shape of its errors after.

use std::sync::Arc;

use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use waypoint_client::api::{CLUSTER_HEADER, Code, MAP_HEADER, Problem, Refusal};

use super::body::{JSON, json};
use super::gateway::Gateway;

const REASON_BYTES_MAX: usize = 4096;

/// A [`Problem`] that can be a response.
pub struct Refused(Problem);

pub type Answered = Result<Response, Refused>;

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

/// No body is read before its sender has shown the token.
pub async fn guard(State(gateway): State<Arc<Gateway>>, request: Request, next: Next) -> Answered {
    admit(&gateway, request.headers())?;
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let mut response = in_our_shape(next.run(request).await, method, uri).await.into_response();
    response.headers_mut().insert(MAP_HEADER, gateway.node.map().version.into());
    Ok(response)
}

async fn in_our_shape(response: Response, method: Method, uri: Uri) -> Answered {
    let is_ours = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == JSON);
    if is_ours || response.status().is_success() {
        return Ok(response);
    }
    // The router and its extractors refuse in plain text.
    if matches!(response.status(), StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED) {
        let message = format!("there is no `{method} {}`", uri.path());
        return Err(Problem::new(Code::NoSuchRoute, message).into());
    }
    let reason = to_bytes(response.into_body(), REASON_BYTES_MAX).await.unwrap_or_default();
    Err(Problem::new(Code::Invalid, String::from_utf8_lossy(&reason)).into())
}

/// The cluster comes first, because another cluster's token is wrong too, and that says less.
fn admit(gateway: &Gateway, headers: &HeaderMap) -> Result<(), Problem> {
    if headers.get(CLUSTER_HEADER).is_some_and(|meant| meant != &gateway.cluster) {
        let message = format!("this node is {} of another cluster", gateway.me);
        return Err(Problem::new(Code::WrongCluster, message));
    }
    let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    match credentials.and_then(|text| text.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
            let wrong = || Problem::new(Code::Unauthorized, "the token is wrong");
            gateway.token.matches(token.trim()).then_some(()).ok_or_else(wrong)
        }
        _ => Err(Problem::new(Code::Unauthorized, "there is no `Authorization: Bearer` token")),
    }
}
