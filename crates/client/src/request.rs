//! One request, and reading its response.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::Method;
use hyper::body::Incoming;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::api::{Code, Problem};

/// A node sends something at least once a second while a response lasts.
const SILENCE_MAX: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    pub path: String,
    pub body: Bytes,
    /// For what orders the request among others.
    pub header: Option<(&'static str, String)>,
    /// In place of the client's own.
    pub token: Option<waypoint_config::Token>,
}

/// Why one attempt failed.
#[derive(Clone, Debug)]
pub enum RetryReason {
    /// The node is dead, frozen or out of reach.
    Silent(String),
    Refused(Problem),
}

/// A successful response whose body is still arriving.
pub struct Response {
    body: Incoming,
    buffer: BytesMut,
    /// How much of the buffer is known to hold no newline.
    searched: usize,
}

impl Request {
    /// Builds a request from path segments. Each segment is escaped, so it can be any name.
    pub fn new(method: Method, segments: &[&str]) -> Request {
        let mut path = String::from("/v1");
        for segment in segments {
            path.push('/');
            path.extend(utf8_percent_encode(segment, NON_ALPHANUMERIC));
        }
        Request { method, path, body: Bytes::new(), header: None, token: None }
    }

    /// Adds to the query, if there is a value.
    pub fn with_parameter(mut self, name: &str, value: Option<impl ToString>) -> Request {
        if let Some(value) = value.map(|value| value.to_string()) {
            let joint = if self.path.contains('?') { '&' } else { '?' };
            self.path +=
                &format!("{joint}{name}={}", utf8_percent_encode(&value, NON_ALPHANUMERIC));
        }
        self
    }

    pub fn with(self, body: &impl Serialize) -> Request {
        let body = serde_json::to_vec(body).expect("the API's types are plain data");
        Request { body: body.into(), ..self }
    }
}

impl Response {
    pub fn new(body: Incoming) -> Response {
        Response { body, buffer: BytesMut::new(), searched: 0 }
    }

    pub async fn whole<T: DeserializeOwned>(mut self) -> Result<T, RetryReason> {
        while self.read_more().await? {}
        decode(&self.buffer)
    }

    /// Decodes the first line, and also returns all the bytes after it.
    pub async fn line_and_bytes<T: DeserializeOwned>(mut self) -> Result<(T, Bytes), RetryReason> {
        while self.read_more().await? {}
        let end = memchr::memchr(b'\n', &self.buffer).ok_or_else(RetryReason::cut_short)?;
        Ok((decode(&self.buffer.split_to(end + 1))?, self.buffer.freeze()))
    }

    /// Decodes the complete lines that have arrived. Waits for at least one, unless the response
    /// has ended.
    pub async fn lines<T: DeserializeOwned>(&mut self) -> Result<Vec<T>, RetryReason> {
        while self.read_more().await? {
            let last = memchr::memrchr(b'\n', &self.buffer[self.searched..]);
            let whole = self.buffer.split_to(last.map_or(0, |last| self.searched + last + 1));
            self.searched = self.buffer.len();
            let lines = whole[..].split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
            let lines = lines.map(decode).collect::<Result<Vec<T>, _>>()?;
            if !lines.is_empty() {
                return Ok(lines);
            }
        }
        Ok(Vec::new())
    }

    async fn read_more(&mut self) -> Result<bool, RetryReason> {
        let frame = match timeout(SILENCE_MAX, self.body.frame()).await {
            Ok(None) => return Ok(false),
            Ok(Some(Ok(frame))) => frame,
            Ok(Some(Err(_))) => return Err(RetryReason::cut_short()),
            Err(_) => return Err(RetryReason::Silent("it fell silent".to_owned())),
        };
        self.buffer.extend_from_slice(&frame.into_data().unwrap_or_default());
        Ok(true)
    }
}

impl RetryReason {
    pub fn cut_short() -> RetryReason {
        RetryReason::Silent("its response was cut short".to_owned())
    }

    /// A permanent error, for a response that breaks the API's rules. A retry would not fix it.
    pub fn nonsense(what: impl std::fmt::Display) -> RetryReason {
        let message = format!("a node's response makes no sense: {what}");
        RetryReason::Refused(Problem::new(Code::Internal, message))
    }

    pub fn code(&self) -> Option<Code> {
        match self {
            RetryReason::Silent(_) => None,
            RetryReason::Refused(problem) => Some(problem.code),
        }
    }

    pub fn is_transient(&self) -> bool {
        self.code().is_none_or(|code| code.is_transient() || code == Code::UnknownProgram)
    }
}

fn decode<T: DeserializeOwned>(text: &[u8]) -> Result<T, RetryReason> {
    crate::api::from_slice(text).map_err(RetryReason::nonsense)
}
