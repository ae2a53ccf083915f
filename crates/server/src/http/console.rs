//! Serves the web console, whose files are in `console/` and are built into the binary.
//!
//! The files are the same for every cluster and contain no data, so they need no token. A browser
//! could not send one when it loads them anyway. The page gets its data from the API, like any
//! other client.

use std::sync::LazyLock;

use axum::Router;
use axum::extract::Path;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, ETAG, IF_NONE_MATCH, REFERRER_POLICY,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;

/// The content security policy. The page shows untrusted text from agents while it holds the
/// operator's token. So it may contact only this node, cannot be framed, and cannot turn a string
/// into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'; \
                      trusted-types 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../console/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files![
    "actions.js",
    "agent.css",
    "agent.js",
    "base.css",
    "dom.js",
    "feed.js",
    "find.js",
    "format.js",
    "headline.js",
    "icon.svg",
    "index.html",
    "launches.js",
    "links.js",
    "main.js",
    "notices.js",
    "overview.css",
    "pages.js",
    "places.js",
    "plot.js",
    "progress.js",
    "schedules.js",
    "search.js",
    "session.js",
    "source.js",
    "timeline.js",
    "trouble.js",
];

/// The `ETag` of all the files. A browser revalidates its copy at each load, so an upgrade shows at
/// once.
static EDITION: LazyLock<String> = LazyLock::new(|| {
    let mut hasher = blake3::Hasher::new();
    for (_, text) in FILES {
        hasher.update(text.as_bytes());
    }
    format!("\"{:.16}\"", hasher.finalize().to_hex())
});

pub fn routes() -> Router {
    let to_console = get(async || Redirect::temporary("/console/"));
    Router::new()
        .route("/", to_console.clone())
        .route("/console", to_console)
        .route("/console/", get(async |headers: HeaderMap| file("index.html", &headers)))
        .route("/console/{name}", get(named))
}

async fn named(Path(name): Path<String>, headers: HeaderMap) -> Response {
    file(&name, &headers)
}

fn file(name: &str, asked: &HeaderMap) -> Response {
    let Some((_, text)) = FILES.iter().find(|(each, _)| *each == name) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let headers = [
        (CONTENT_TYPE, media_type(name)),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        (CACHE_CONTROL, "no-cache"),
        (ETAG, &EDITION),
    ];
    if asked.get(IF_NONE_MATCH).is_some_and(|held| *held == *EDITION) {
        return (StatusCode::NOT_MODIFIED, headers).into_response();
    }
    (headers, *text).into_response()
}

fn media_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    }
}
