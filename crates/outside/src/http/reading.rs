//! Reading a service's responses, with a limit on the memory that they take together.

use std::error::Error;
use std::io::{self, ErrorKind, Read};

use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use hyper::header::{CONTENT_ENCODING, CONTENT_LENGTH, HeaderValue, TRANSFER_ENCODING};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};
use waypoint_machine::{Answer, Problem};
use waypoint_place::outside::BYTES_MAX;

use super::codings::{CODINGS_MAX, codings_of, decoder};

/// A response takes room in units of this size. Its first one is free.
const UNIT_BYTES: usize = 128 << 10;
const SHARED_BYTES: usize = 64 << 20;
/// Half-read responses can fill the shared room, so this many may be read to their end without it.
const RESERVES: usize = 4;

pub struct Room {
    units: Semaphore,
    reserves: Semaphore,
}

/// The room that one response has. While a body is decoded, it covers the larger of its two forms.
struct Share<'a> {
    room: &'a Room,
    bytes: usize,
    permits: Vec<SemaphorePermit<'a>>,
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
        let (mut head, mut body) = response.into_parts();
        let is_framed =
            [CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|it| head.headers.contains_key(it));
        let status = head.status.as_u16();
        let too_large = || {
            let mib = BYTES_MAX >> 20;
            let message = format!(
                "the service answered with status {status}, but its response is over {mib} MiB"
            );
            Ok(Answer::Error(Problem::ValueError, message))
        };
        let (mut content, mut share) =
            (Vec::new(), Share { room: self, bytes: UNIT_BYTES, permits: Vec::new() });
        while let Some(frame) = timeout_at(deadline, body.frame()).await.or(Err(Unread::Late))? {
            let data = frame
                .map_err(|it| Unread::in_body(it, content.len(), is_framed))?
                .into_data()
                .unwrap_or_default();
            if content.len() + data.len() > BYTES_MAX {
                return too_large();
            }
            let began = Instant::now();
            share.cover(content.len() + data.len()).await;
            deadline += began.elapsed();
            content.extend_from_slice(&data);
        }
        // The agent's library takes this header to mean that the body could not be decoded. The status still counts.
        let mut codings = codings_of(&head.headers);
        head.headers.remove(CONTENT_ENCODING);
        while let Some(coding) = codings.last().filter(|_| codings.len() <= CODINGS_MAX)
            && let Some(decoded) = share.decode(coding, &content).await
        {
            if decoded.len() > BYTES_MAX {
                return too_large();
            }
            content = decoded;
            codings.pop();
            head.headers.remove(CONTENT_LENGTH);
        }
        if !codings.is_empty() {
            let left = HeaderValue::from_bytes(codings.join(", ").as_bytes())
                .unwrap_or(HeaderValue::from_static("unknown"));
            head.headers.insert(CONTENT_ENCODING, left);
        }
        let headers = head
            .headers
            .iter()
            .map(|(name, it)| (name.as_str(), String::from_utf8_lossy(it.as_bytes())));
        let mut line =
            serde_json::to_vec(&(status, Vec::from_iter(headers))).expect("it is plain data");
        line.push(b'\n');
        content.splice(..0, line);
        Ok(Answer::Bytes(content.into()))
    }
}

impl Share<'_> {
    async fn cover(&mut self, length: usize) {
        while self.bytes < length.min(BYTES_MAX) {
            let (permit, more) = self.room.take().await;
            self.permits.push(permit);
            self.bytes += more;
        }
    }

    /// Stops once it has more than a response may. Returns `None` if the coding is unknown, or not all the bytes are in it.
    async fn decode(&mut self, coding: &str, mut bytes: &[u8]) -> Option<Vec<u8>> {
        let (mut decoder, mut decoded) = (decoder(coding, &mut bytes)?, Vec::new());
        while decoder.by_ref().take(UNIT_BYTES as u64).read_to_end(&mut decoded).ok()? > 0 {
            if decoded.len() > BYTES_MAX {
                return Some(decoded);
            }
            self.cover(decoded.len()).await;
            tokio::task::yield_now().await;
        }
        // Brotli's reports what is left in its buffer only when it is read beyond its end.
        let has_ended = decoder.read(&mut [0]).is_ok();
        drop(decoder);
        (has_ended && bytes.is_empty()).then_some(decoded)
    }
}
