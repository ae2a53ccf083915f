//! What a place reads of an HTTP response: its status, and how long it asks its client to wait.

use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use crate::ids::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResponseHead {
    pub status: u16,
    retry_after: RetryAfter,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum RetryAfter {
    Seconds(u64),
    /// A time of day, from a service that has not said what its own clock shows.
    Time(Timestamp),
}

/// It looks at only the first few bytes.
pub fn status_of(answer: &Answer) -> Option<u16> {
    let Answer::Bytes(bytes) = answer else { return None };
    str::from_utf8(bytes.get(1..4)?).ok()?.parse().ok()
}

/// What came before a response, under its call's key. It ends the head, as white space that no reader of JSON minds.
/// No response from release 0.4 or before has one.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum Precedent {
    NoEffect = b'\t',
    LostAnswer = b' ',
}

impl Precedent {
    pub fn add_to(self, response: &[u8]) -> Bytes {
        let (head, rest) = response.split_at(head_of(response).len());
        [head, &[self as u8], rest].concat().into()
    }

    pub fn of(response: &[u8]) -> Option<Precedent> {
        let all = [Precedent::NoEffect, Precedent::LostAnswer];
        all.into_iter().find(|it| head_of(response).ends_with(&[*it as u8]))
    }
}

fn head_of(response: &[u8]) -> &[u8] {
    response.split(|byte| *byte == b'\n').next().unwrap_or_default()
}

fn seconds_since_1970(date: &str) -> Option<u64> {
    Some(httpdate::parse_http_date(date).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

impl ResponseHead {
    pub fn of(answer: &Answer) -> Option<ResponseHead> {
        let Answer::Bytes(bytes) = answer else { return None };
        let head = head_of(bytes);
        let (status, headers): (u16, Vec<(String, String)>) = serde_json::from_slice(head).ok()?;
        let header = |name| headers.iter().find(|it| it.0 == name).map(|it| it.1.trim());
        let asked = header("retry-after").unwrap_or_default();
        let retry_after =
            match (seconds_since_1970(asked), header("date").and_then(seconds_since_1970)) {
                (Some(then), Some(now)) => RetryAfter::Seconds(then.saturating_sub(now)),
                (Some(then), None) => {
                    RetryAfter::Time(Timestamp::default().after_seconds(then as f64))
                }
                // Some services send a fraction. The cast makes 0 of what is negative or no number.
                (None, _) => {
                    RetryAfter::Seconds(asked.parse().map_or(0, |it: f64| it.ceil() as u64))
                }
            };
        Some(ResponseHead { status, retry_after })
    }

    /// How long the service has asked to be left alone.
    pub(crate) fn pause(self, time_of_day: Timestamp) -> Duration {
        match self.retry_after {
            RetryAfter::Seconds(seconds) => Duration::from_secs(seconds),
            RetryAfter::Time(time) => time.since(time_of_day),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_seconds_or_a_date_by_the_services_own_clock() {
        let (date, later) = ("Thu, 01 Jan 1970 00:01:00 GMT", "Thu, 01 Jan 1970 00:01:30 GMT");
        for (headers, seconds) in [
            (vec![], 0),
            (vec![("retry-after", "7")], 7),
            (vec![("retry-after", " 1.5")], 2),
            (vec![("retry-after", "-3")], 0),
            (vec![("retry-after", "soon")], 0),
            (vec![("retry-after", "99999999999999999999999")], u64::MAX),
            (vec![("retry-after", later), ("date", date)], 30),
            (vec![("retry-after", date), ("date", later)], 0),
            (vec![("retry-after", later)], 80),
        ] {
            let answer =
                Answer::Bytes(format!("{}\nbody", serde_json::json!([429, headers])).into());
            let pause = ResponseHead::of(&answer).unwrap().pause(Timestamp(10_000_000));
            assert_eq!((status_of(&answer), pause.as_secs()), (Some(429), seconds), "{headers:?}");
        }
    }
}
