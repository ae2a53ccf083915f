//! What a failed request to the store means.

use std::error::Error as _;

use hyper::StatusCode;
use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};

const REASON_CHARS_MAX: usize = 300;
const PASSING_CODES: [&str; 6] = [
    "IncompleteBody",
    "InternalError",
    "OperationAborted",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
];

#[derive(Debug)]
pub(super) struct Failure {
    /// `None` if there was no answer.
    pub status: Option<StatusCode>,
    /// S3's name for the error.
    pub code: Option<String>,
    pub is_transient: bool,
    pub reason: String,
}

impl From<&object_store::Error> for Failure {
    fn from(error: &object_store::Error) -> Failure {
        let causes = || std::iter::successors(error.source(), |it| (*it).source());
        let answer = causes().find_map(|it| it.downcast_ref::<RetryError>());
        let element = |name: &str| {
            let (_, rest) = answer?.body()?.split_once(&format!("<{name}>"))?;
            Some(rest.split_once('<')?.0.to_owned())
        };
        let (status, code) = (answer.and_then(RetryError::status), element("Code"));
        let is_transient = match status.map(|it| it.as_u16()) {
            // The end of an upload may fail after its status has been sent.
            Some(200 | 400) => code.as_deref().is_some_and(|code| PASSING_CODES.contains(&code)),
            Some(status) => matches!(status, 408 | 409 | 429 | 500 | 502..),
            None => causes()
                .find_map(|it| it.downcast_ref::<HttpError>())
                .is_some_and(|it| it.kind() != HttpErrorKind::InvalidRequest),
        };
        let reason = match status {
            Some(status) => {
                let said = [Some(status.to_string()), code.clone(), element("Message")];
                format!("it answers {}", Vec::from_iter(said.into_iter().flatten()).join(": "))
            }
            None => causes().last().map_or_else(|| error.to_string(), ToString::to_string),
        };
        let reason = reason.chars().filter(|it| !it.is_control()).take(REASON_CHARS_MAX).collect();
        Failure { status, code, is_transient, reason }
    }
}

impl Failure {
    pub fn is(&self, status: StatusCode) -> bool {
        self.status == Some(status)
    }

    /// Whether a write was refused for its condition that there is no object yet.
    pub fn finds_an_object(&self) -> bool {
        self.is(StatusCode::PRECONDITION_FAILED) || self.is(StatusCode::NOT_MODIFIED)
    }

    /// Whether the store itself has not answered, and so may still carry out the request.
    pub fn may_be_under_way(&self) -> bool {
        matches!(self.status, None | Some(StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT))
    }

    pub fn remedy(&self) -> &'static str {
        match self.status.map(|it| it.as_u16()) {
            Some(400 | 401 | 403) => "check the keys, their rights and AWS_REGION",
            _ => "check the store, AWS_ENDPOINT_URL and AWS_REGION",
        }
    }
}
