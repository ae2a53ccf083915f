//! Keeping an agent's HTTP request within the URL that was bound.

use http::uri::PathAndQuery;
use http::{HeaderName, HeaderValue};
use percent_encoding::percent_decode;
use waypoint_machine::HttpRequest;

use super::Binding;

const METHODS: [&str; 5] = ["GET", "POST", "PUT", "PATCH", "DELETE"];
const HEAD_BYTES_MAX: usize = 48 << 10;
const HEADERS_MAX: usize = 100;
/// A proxy and the server behind it may each decode a path.
const DECODINGS_MAX: usize = 3;

/// Whether a header could send a request to another host, or end it somewhere else than at the end of its body.
pub fn is_about_the_connection(name: &HeaderName) -> bool {
    let all =
        ["host", "connection", "content-length", "transfer-encoding", "upgrade", "te", "expect"];
    all.contains(&name.as_str())
}

pub(super) fn head_bytes(request: &HttpRequest) -> usize {
    let headers = request.headers.iter().map(|(name, value)| name.len() + value.len());
    request.method.len() + request.target.len() + headers.sum::<usize>()
}

pub(super) fn check(request: &HttpRequest) -> Result<(), String> {
    if head_bytes(request) > HEAD_BYTES_MAX || request.headers.len() > HEADERS_MAX {
        let kib = HEAD_BYTES_MAX >> 10;
        return Err(format!(
            "a request may have {HEADERS_MAX} headers, and {kib} KiB of path and headers"
        ));
    }
    if !METHODS.contains(&&*request.method) {
        return Err("there is no such method".to_owned());
    }
    let seconds_max = Binding::TIMEOUT_MAX.as_secs_f64();
    if !request.timeout_seconds.is_none_or(|it| it > 0.0 && it <= seconds_max) {
        return Err(format!("a timeout must be over 0 and at most {seconds_max} seconds"));
    }
    for (name, value) in &request.headers {
        match (HeaderName::try_from(name), HeaderValue::try_from(value)) {
            (Ok(name), Ok(_)) if !is_about_the_connection(&name) => {}
            (Ok(name), Ok(_)) => return Err(format!("an agent cannot set the header '{name}'")),
            _ => {
                return Err(format!(
                    "the header {name:.80?} has a character that HTTP does not allow"
                ));
            }
        }
    }
    match stays_within(&request.target) {
        true => Ok(()),
        false => {
            Err(format!("'{:.200}' is not a path within the URL that is bound", request.target))
        }
    }
}

/// Whether any common server takes the target to be below the path that it is appended to.
fn stays_within(target: &str) -> bool {
    let path = target.split('?').next().unwrap_or_default();
    let names_a_host = path.starts_with("//") || (!path.starts_with('/') && path.contains("://"));
    let decode = |text: Vec<u8>, _| percent_decode(&text).collect();
    let decoded = (0..DECODINGS_MAX).fold(path.as_bytes().to_vec(), decode);
    let goes_up = decoded.split(|it| b"/\\;\0".contains(it)).any(|it| it.trim_ascii() == b"..");
    let is_valid = !target.contains('#') && PathAndQuery::try_from(format!("/{target}")).is_ok();
    is_valid && !names_a_host && !goes_up
}

#[cfg(test)]
mod tests {
    use super::stays_within;

    #[test]
    fn a_path_cannot_leave_the_bound_url() {
        for target in
            ["", "/", "a/b", "/a..b/.c", "/v1/jobs:cancel", "/a%2Fb?next=../x&u=http://x/"]
        {
            assert!(stays_within(target), "{target}");
        }
        let up = ["..", "/a/../../b", "/%2e%2E/b", "/%252e%252e/b", "/..%2fb", "/..%5Cb", "/..;/b"];
        for target in up.into_iter().chain(["//host/a", "http://host/a", "/a b", "/a\r\nb", "/a#b"])
        {
            assert!(!stays_within(target), "{target}");
        }
    }
}
