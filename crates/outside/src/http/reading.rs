//! Reading a service's responses, with a limit on the memory that they take together.

use std::error::Error;
use std::io::{self, ErrorKind};

use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use hyper::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};
use waypoint_machine::{Answer, Problem};
use waypoint_place::outside::BYTES_MAX;

/// A response takes room in units of this size. Its first one is free.
const UNIT_BYTES: usize = 128 << 10;
const SHARED_BYTES: usize = 64 << 20;
/// Half-read responses can fill the shared room, so this many may be read to their end without it.
const RESERVES: usize = 4;

pub struct Room {
    units: Semaphore,
    reserves: Semaphore,
}

pub enum Unread {
    Late,
    /// The connection ended before the response did, as it would in an outage.
    Cut(hyper::Error),
    /// The response breaks the rules of HTTP, after so many bytes of its body.
    Broken(hyper::Error, usize),
}

impl Unread {
    /// `is_framed` says that the head gives a way to find the body's end.
    fn in_body(error: hyper::Error, length: usize, is_framed: bool) -> Unread {
        match error.source().and_then(|it| it.downcast_ref()).map(io::Error::kind) {
            Some(ErrorKind::InvalidData | ErrorKind::InvalidInput) => Unread::Broken(error, length),
            // Some services never close their TLS.
            Some(ErrorKind::UnexpectedEof) if !is_framed => Unread::Broken(error, length),
            _ => Unread::Cut(error),
        }
    }
}

impl Room {
    pub fn new() -> Room {
        Room {
            units: Semaphore::new(SHARED_BYTES / UNIT_BYTES),
            reserves: Semaphore::new(RESERVES),
        }
    }

    /// Waits for room, and returns it with its size.
    async fn take(&self) -> (SemaphorePermit<'_>, usize) {
        let (permit, bytes) = tokio::select! {
            biased;
            unit = self.units.acquire() => (unit, UNIT_BYTES),
            reserve = self.reserves.acquire() => (reserve, BYTES_MAX),
        };
        (permit.expect("the semaphores are never closed"), bytes)
    }

    /// A wait for room is not the service's doing, so it puts the deadline off.
    pub async fn read(
        &self,
        response: Response<Incoming>,
        mut deadline: Instant,
    ) -> Result<Answer, Unread> {
        let (head, mut body) = response.into_parts();
        let headers = head
            .headers
            .iter()
            .map(|(name, it)| (name.as_str(), String::from_utf8_lossy(it.as_bytes())));
        let is_framed =
            [CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|it| head.headers.contains_key(it));
        let status = head.status.as_u16();
        let mut bytes =
            serde_json::to_vec(&(status, Vec::from_iter(headers))).expect("it is plain data");
        bytes.push(b'\n');
        let (mut length, mut room, mut permits) = (0, UNIT_BYTES, Vec::new());
        while let Some(frame) = timeout_at(deadline, body.frame()).await.or(Err(Unread::Late))? {
            let data = frame
                .map_err(|it| Unread::in_body(it, length, is_framed))?
                .into_data()
                .unwrap_or_default();
            length += data.len();
            if length > BYTES_MAX {
                let mib = BYTES_MAX >> 20;
                let message = format!(
                    "the service answered with status {status}, but its response is over {mib} MiB"
                );
                return Ok(Answer::Error(Problem::ValueError, message));
            }
            while room < length {
                let began = Instant::now();
                let (permit, more) = self.take().await;
                permits.push(permit);
                (room, deadline) = (room + more, deadline + began.elapsed());
            }
            bytes.extend_from_slice(&data);
        }
        Ok(Answer::Bytes(bytes.into()))
    }
}
