//! A row's `ETag`, and the headers `If-Match` and `If-None-Match` (RFC 9110, section 13).

use axum::extract::FromRequestParts;
use axum::http::header::{ETAG, IF_MATCH, IF_NONE_MATCH};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName};
use utoipa::IntoParams;
use waypoint_api::{Code, Problem};
use waypoint_machine::{Clause, TableOperation, Tags};

use super::guard::Refused;

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Preconditions {
    /// Fail with 412 unless the row has one of these entity tags. `*` stands for any row that exists.
    #[param(rename = "If-Match", value_type = String, required = false)]
    pub if_match: Option<Tags>,
    /// Fail with 412, or answer a `GET` with 304, if the row has one of these entity tags, or with `*` if it exists.
    #[param(rename = "If-None-Match", value_type = String, required = false)]
    pub if_none_match: Option<Tags>,
}

impl<S: Sync> FromRequestParts<S> for Preconditions {
    type Rejection = Refused;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Preconditions, Refused> {
        let read = |name| read_tags(&head.headers, name);
        Ok(Preconditions { if_match: read(IF_MATCH)?, if_none_match: read(IF_NONE_MATCH)? })
    }
}

/// A tag may lack its quotes, which a shell easily removes.
fn read_tags(headers: &HeaderMap, name: HeaderName) -> Result<Option<Tags>, Problem> {
    if !headers.contains_key(&name) {
        return Ok(None);
    }
    let invalid = || Problem::new(Code::Invalid, format!("`{name}` must be `*`, or entity tags"));
    let mut tags = Vec::new();
    for value in headers.get_all(&name) {
        let parts = value.to_str().map_err(|_| invalid())?.split(',');
        tags.extend(parts.map(str::trim).filter(|tag| !tag.is_empty()));
    }
    // Only `If-None-Match` takes a weak tag for the strong one.
    let weak_prefix = if name == IF_NONE_MATCH { "W/" } else { "" };
    let bare =
        |tag: &str| tag.strip_prefix(weak_prefix).unwrap_or(tag).trim_matches('"').to_owned();
    match tags[..] {
        ["*"] => Ok(Some(Tags::Any)),
        _ if tags.is_empty() || tags.iter().any(|tag| bare(tag) == "*") => Err(invalid()),
        _ => Ok(Some(Tags::Listed(tags.into_iter().map(bare).collect()))),
    }
}

impl Preconditions {
    /// The checks that must come before a write to this row, in the same transaction.
    pub fn into_checks(self, key: &str) -> Vec<TableOperation> {
        let clauses =
            [self.if_match.map(Clause::Matches), self.if_none_match.map(Clause::MatchesNone)];
        let check =
            |clause| TableOperation::Clause { key: key.to_owned(), clause: Box::new(clause) };
        clauses.into_iter().flatten().map(check).collect()
    }
}

pub fn etag_header(tag: &str) -> [(HeaderName, String); 1] {
    [(ETAG, format!("\"{tag}\""))]
}
