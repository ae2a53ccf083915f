//! Reads request bodies within size limits, and writes response bodies whole or as a stream of
//! lines.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, Stream, StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use utoipa::ToSchema;
use waypoint_api::{BODY_BYTES_MAX, Code, ITEMS_MAX, Launches, Problem, parse_object};

use super::allowance::{FREE_BYTES_MAX, Reservation};
use super::caller::Caller;
use super::connection::Connection;
use super::gateway::{Gateway, Held, unexpected};
use super::guard::Refused;

pub const JSON: &str = "application/json";
pub const JSON_LINES: &str = "application/x-ndjson";

/// A request whose body stalls for this long fails, which releases the memory that was reserved for
/// it.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Work on more bytes than this moves off the runtime's threads, which also carry the peers'
/// heartbeats.
const INLINE_BYTES_MAX: usize = 256 << 10;
/// An item of a list may have three bytes in a body, and take this many once it is parsed.
const PARSED_ITEM_BYTES: usize = 128;
const PARSED_BYTES_PER_BYTE: usize = PARSED_ITEM_BYTES / 3;
const PARSED_ITEMS_MAX: usize = 1 << 19;
/// A launch with all its labels takes this many, besides their text.
const PARSED_LAUNCH_BYTES: usize = 2 << 10;
/// A request has fewer commas than this besides those between its launches.
const OTHER_FIELDS_MAX: usize = 64;
/// An idle stream sends an empty line at this interval, to show the client that the node is not
/// frozen.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Lines that are ready together are written together, up to about this size.
const CHUNK_BYTES: usize = 64 << 10;

/// A success with nothing to tell.
#[derive(Serialize, ToSchema)]
pub struct Done {}

/// A request's body. Its `Content-Type` is ignored, because `curl -d` labels every body as a form.
pub struct Payload {
    pub bytes: Bytes,
    /// The body's share of the gateway's memory limit. Keep it as long as anything that is made
    /// from the bytes.
    pub room: Reservation,
    gateway: Arc<Gateway>,
    caller: Caller,
}

impl FromRequest<Arc<Gateway>> for Payload {
    type Rejection = Refused;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Result<Payload, Refused> {
        let (mut head, body) = request.into_parts();
        let caller: Caller = head.extensions.remove().ok_or_else(unexpected)?;
        let connection: Arc<Connection> = head.extensions.remove().ok_or_else(unexpected)?;
        let size = body.size_hint().exact().unwrap_or(BODY_BYTES_MAX as u64);
        if size > BODY_BYTES_MAX as u64 {
            return Err(too_large().into());
        }
        // Announcing a large body is not enough to be given memory for it.
        let (mut bytes, mut chunks) = (Vec::new(), body.into_data_stream());
        if read(&mut chunks, &mut bytes, FREE_BYTES_MAX).await? {
            let (room, gateway) = (Reservation::default(), gateway.clone());
            return Ok(Payload { bytes: bytes.into(), room, gateway, caller });
        }
        let mut room = gateway.bodies.reserve(&caller, size as usize).await;
        bytes.reserve_exact((size as usize).saturating_sub(bytes.len()));
        connection.is_receiving.store(true, Relaxed);
        let is_whole = read(&mut chunks, &mut bytes, BODY_BYTES_MAX).await;
        connection.is_receiving.store(false, Relaxed);
        if !is_whole? {
            return Err(too_large().into());
        }
        bytes.shrink_to_fit();
        room.shrink_to(bytes.len());
        Ok(Payload { bytes: bytes.into(), room, gateway: gateway.clone(), caller })
    }
}

impl Payload {
    pub async fn parse<T: DeserializeOwned + Send + 'static>(&mut self) -> Result<T, Problem> {
        self.parse_to_depth(usize::MAX).await
    }

    /// For an object with one list, whose items hold users' values. Those stay text, whatever is in them.
    pub async fn parse_list<T: DeserializeOwned + Send + 'static>(&mut self) -> Result<T, Problem> {
        self.parse_to_depth(2).await
    }

    /// The same for launches, which take more than other items.
    pub async fn parse_launches(&mut self) -> Result<Launches, Problem> {
        self.parse_within(2, |commas| {
            if commas > ITEMS_MAX + OTHER_FIELDS_MAX {
                let message =
                    format!("a request may have {ITEMS_MAX} launches at most, not about {commas}");
                return Err(Problem::new(Code::TooLarge, message));
            }
            Ok(commas * PARSED_LAUNCH_BYTES)
        })
        .await
    }

    pub async fn parse_to_depth<T: DeserializeOwned + Send + 'static>(
        &mut self,
        depth: usize,
    ) -> Result<T, Problem> {
        self.parse_within(depth, |items| {
            if items > PARSED_ITEMS_MAX {
                let message =
                    format!("a request may have {PARSED_ITEMS_MAX} items at most, not {items}");
                return Err(Problem::new(Code::TooLarge, message));
            }
            Ok(items * PARSED_ITEM_BYTES)
        })
        .await
    }

    /// `weigh` says how much memory so many commas stand for, or refuses them.
    async fn parse_within<T: DeserializeOwned + Send + 'static>(
        &mut self,
        depth: usize,
        weigh: fn(usize) -> Result<usize, Problem>,
    ) -> Result<T, Problem> {
        let bytes = std::mem::take(&mut self.bytes);
        let text = bytes.clone();
        let items = in_proportion(text.len(), move || Ok(count_commas(&text, depth))).await?;
        let parsed_bytes = weigh(items)?.min(PARSED_BYTES_PER_BYTE * bytes.len());
        self.room.add(self.gateway.parsed.reserve(&self.caller, parsed_bytes).await);
        in_proportion(bytes.len(), move || parse_object(&bytes)).await
    }
}

/// The commas of a JSON text that are in no string, and inside no more than `depth_max` brackets.
fn count_commas(json: &[u8], depth_max: usize) -> usize {
    let (mut commas, mut depth, mut is_in_string, mut bytes) = (0, 0_usize, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            _ if is_in_string => {}
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            b',' if depth <= depth_max => commas += 1,
            _ => {}
        }
    }
    commas
}

/// Reads until it has more than `bytes_max`. Returns whether the body ended first.
async fn read(
    chunks: &mut BodyDataStream,
    bytes: &mut Vec<u8>,
    bytes_max: usize,
) -> Result<bool, Problem> {
    while bytes.len() <= bytes_max {
        match timeout(STALL_TIMEOUT, chunks.next()).await {
            Ok(None) => return Ok(true),
            Ok(Some(Ok(chunk))) => bytes.extend_from_slice(&chunk),
            _ => return Err(Problem::new(Code::Unavailable, "the request's body was cut short")),
        }
    }
    Ok(false)
}

fn too_large() -> Problem {
    Problem::new(Code::TooLarge, format!("a body may have {BODY_BYTES_MAX} bytes at most"))
}

pub fn check_count(what: &str, count: usize) -> Result<(), Problem> {
    let message = || format!("a request may have {ITEMS_MAX} {what} at most, not {count}");
    (count <= ITEMS_MAX).then_some(()).ok_or_else(|| Problem::new(Code::TooLarge, message()))
}

/// Runs work whose duration is proportional to `bytes`: inline if it is small, and otherwise on a
/// thread.
pub async fn in_proportion<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    if bytes <= INLINE_BYTES_MAX { work() } else { on_a_thread(work).await }
}

pub async fn on_a_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let done = tokio::task::spawn_blocking(work).await;
    // A node that is stopping drops the work, and the client should then ask another.
    done.map_err(|error| {
        let code = if error.is_cancelled() { Code::Unavailable } else { Code::Internal };
        Problem::new(code, error.to_string())
    })?
}

pub fn line(value: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("the API's types are plain data");
    line.push(b'\n');
    line
}

pub fn json(value: &impl Serialize) -> Response {
    ([(CONTENT_TYPE, JSON)], line(value)).into_response()
}

/// Like [`json`], for a value that was read into reserved memory.
pub async fn large_json<T: Serialize>(
    Held { bytes, room }: Held,
    make: impl FnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<Response, Problem> {
    let body = in_proportion(bytes, move || Ok(room.cover(line(&make()?)))).await?;
    Ok(([(CONTENT_TYPE, JSON)], body).into_response())
}

pub fn done() -> Response {
    json(&Done {})
}

/// For a stream that has no closing line, so that only its last chunk shows that it is complete.
pub fn check_shows_its_end(version: Version) -> Result<(), Problem> {
    if version >= Version::HTTP_11 {
        return Ok(());
    }
    let message = "in HTTP/1.0, results that break off would look complete";
    let remedy = "use HTTP/1.1, also between a proxy and the node".to_owned();
    Err(Problem { remedy, ..Problem::new(Code::Invalid, message) })
}

/// The stream is polled only as fast as the client reads, and dropped when the client hangs up.
pub fn lines(lines: impl Stream<Item: Into<Bytes>> + Send + 'static) -> Response {
    let lines = Box::pin(lines.map(Into::<Bytes>::into).fuse());
    let chunks = stream::unfold(lines, |mut lines| async move {
        let heartbeat = |_| Some(Bytes::from_static(b"\n"));
        let mut next = timeout(HEARTBEAT_INTERVAL, lines.next()).await.unwrap_or_else(heartbeat);
        let mut small = Vec::new();
        // A large line is not copied, because its memory is reserved for only as long as it lives.
        while let Some(line) = next.take_if(|line| small.len() + line.len() < CHUNK_BYTES) {
            small.extend_from_slice(&line);
            next = lines.next().now_or_never().flatten();
        }
        let chunks =
            Vec::from_iter((!small.is_empty()).then(|| small.into()).into_iter().chain(next));
        (!chunks.is_empty()).then(|| (stream::iter(chunks), lines))
    });
    let body = Body::from_stream(chunks.flatten().map(Ok::<Bytes, Infallible>));
    // Otherwise nginx holds the lines back until its buffer is full.
    ([(CONTENT_TYPE.as_str(), JSON_LINES), ("x-accel-buffering", "no")], body).into_response()
}
