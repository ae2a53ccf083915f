//! An agent's visits: where it has arrived, when, and by which line of its program.
//!
//! They travel with the agent, so that a hop need tell its home nothing. A visit takes about four bytes, which are added
//! to the end of those before. Only whoever shows them decodes them, and an arrival that drops the oldest.
//!
//! ```text
//! a visit: place | 0, or 1 + milliseconds since the last that had a time | 2 * line + has_file | file, if has_file
//! a file:  length | name
//! ```
//!
//! Each number is a varint. A visit's file is given by its position among the files, and by default is the first.

use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::ids::{PlaceId, Timestamp};

/// The first visit and the latest ones, up to this many in all, are shown.
const SHOWN_MAX: usize = 128;
/// More are kept, so that few arrivals have to drop any.
const KEPT_MAX: u64 = SHOWN_MAX as u64 + 32;
/// Hops that are refused add files but no visits, so the unused files are dropped from this size on.
const FILES_BYTES_MAX: usize = 4 << 10;
const MICROS_PER_TICK: u64 = 1000;

/// They need version 15.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visits {
    kept: u64,
    /// How many have been dropped after the first.
    dropped: u64,
    last_tick: u64,
    /// The call that is taking the agent to its next visit.
    call: Call,
    files: Packed,
    visits: Packed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visit<'a> {
    pub place: PlaceId,
    /// In whole milliseconds. It is never before that of an earlier visit.
    pub arrived_at: Option<Timestamp>,
    /// The file and the line of the call that led there.
    pub site: Option<(&'a str, u32)>,
}

/// A line of 0 says that it is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Call {
    file: u32,
    line: u32,
}

impl Visits {
    pub fn beginning(place: PlaceId, time: Option<Timestamp>) -> Visits {
        let mut visits = Visits::default();
        visits.arrive(place, time);
        visits
    }

    /// Notes that so many visits after the first are not known.
    pub fn skip(&mut self, count: u64) {
        self.dropped = self.dropped.saturating_add(count);
    }

    pub fn is_going_by(&self, site: Option<(&str, u32)>) -> bool {
        self.site_of(self.call) == site
    }

    /// Names the call that leads to the next visit.
    pub fn go_by(&mut self, site: Option<(&str, u32)>) {
        if self.files.0.len() > FILES_BYTES_MAX {
            self.trim();
        }
        self.call = self.call_at(site);
    }

    pub fn arrive(&mut self, place: PlaceId, time: Option<Timestamp>) {
        self.push(place, time);
        if self.kept > KEPT_MAX {
            self.trim();
        }
    }

    /// The first visit, and the latest ones.
    pub fn shown(&self) -> impl Iterator<Item = Visit<'_>> {
        let (mut all, hidden) = (self.all(), self.hidden() as usize);
        all.next().into_iter().chain(all.skip(hidden).take(SHOWN_MAX - 1))
    }

    pub fn count_shown(&self) -> u64 {
        self.kept - self.hidden()
    }

    /// How many visits were between the first two that are shown.
    pub fn left_out(&self) -> u64 {
        self.dropped.saturating_add(self.hidden())
    }

    /// When the latest visit that has a time began.
    pub fn last_time(&self) -> Timestamp {
        Timestamp(self.last_tick.saturating_mul(MICROS_PER_TICK))
    }

    pub fn size_bytes(&self) -> usize {
        self.files.0.len() + self.visits.0.len()
    }

    fn hidden(&self) -> u64 {
        self.kept.saturating_sub(SHOWN_MAX as u64)
    }

    fn push(&mut self, place: PlaceId, time: Option<Timestamp>) {
        let ticks = time.map(|it| (it.0 / MICROS_PER_TICK).saturating_sub(self.last_tick));
        let Call { file, line } = self.call;
        self.visits.push_number(place.0.into());
        self.visits.push_number(ticks.map_or(0, |it| it + 1));
        self.visits.push_number(2 * u64::from(line) + u64::from(file > 0));
        if file > 0 {
            self.visits.push_number(file.into());
        }
        self.last_tick += ticks.unwrap_or(0);
        self.kept = self.kept.saturating_add(1);
    }

    /// Keeps only what is shown.
    fn trim(&mut self) {
        let mut trimmed = Visits { dropped: self.left_out(), ..Visits::default() };
        for Visit { place, arrived_at, site } in self.shown() {
            trimmed.call = trimmed.call_at(site);
            trimmed.push(place, arrived_at);
        }
        trimmed.call = trimmed.call_at(self.site_of(self.call));
        *self = trimmed;
    }

    /// Adds the file if need be.
    fn call_at(&mut self, site: Option<(&str, u32)>) -> Call {
        let Some((name, line)) = site else { return Call::default() };
        let file = self.files().take_while(|it| *it != name.as_bytes()).count();
        if self.files().nth(file).is_none() {
            self.files.push_number(name.len() as u64);
            self.files.0.extend_from_slice(name.as_bytes());
        }
        Call { file: file as u32, line }
    }

    fn site_of(&self, Call { file, line }: Call) -> Option<(&str, u32)> {
        let name = self.files().nth(file as usize).filter(|_| line > 0)?;
        Some((str::from_utf8(name).ok()?, line))
    }

    fn files(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.files.0[..];
        std::iter::from_fn(move || take(&mut rest))
    }

    /// It ends early at bytes that are garbled.
    fn all(&self) -> impl Iterator<Item = Visit<'_>> {
        let (mut rest, mut tick) = (&self.visits.0[..], 0u64);
        std::iter::from_fn(move || {
            let (place, ticks, line): (PlaceId, u64, u64) = take(&mut rest)?;
            let file = if line % 2 == 1 { take(&mut rest)? } else { 0 };
            let arrived_at = ticks.checked_sub(1).map(|ticks| {
                tick = tick.saturating_add(ticks);
                Timestamp(tick.saturating_mul(MICROS_PER_TICK))
            });
            Some(Visit {
                place,
                arrived_at,
                site: self.site_of(Call { file, line: (line / 2) as u32 }),
            })
        })
    }
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// Bytes that need no allocation while they are few, and that are encoded in one piece.
#[derive(Debug, Default, PartialEq, Eq)]
struct Packed(SmallVec<[u8; 64]>);

impl Packed {
    /// As `postcard` writes it.
    fn push_number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }
}

impl Clone for Packed {
    /// A `SmallVec` would clone one byte at a time.
    fn clone(&self) -> Self {
        Packed(SmallVec::from_slice(&self.0))
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_bytes(Packed::default())
    }
}

impl Visitor<'_> for Packed {
    type Value = Self;

    fn expecting(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("bytes")
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Self, E> {
        Ok(Packed(SmallVec::from_slice(bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Option<Timestamp> {
        Some(Timestamp(millis * 1000))
    }

    #[test]
    fn the_first_and_the_latest_are_shown_however_many_there_have_been() {
        let files = ["job.py", "routes/é.py"];
        let visit = |number: u64| Visit {
            place: PlaceId(number as u32 % 300),
            arrived_at: at(1_800_000_000_000 + number * number),
            site: (number > 0)
                .then_some((files[usize::from(number.is_multiple_of(7))], number as u32 % 90 + 1)),
        };
        let mut visits = Visits::beginning(PlaceId(0), visit(0).arrived_at);
        for count in 1..700 {
            let left_out = u64::saturating_sub(count, 128);
            let expected = [0].into_iter().chain(left_out + 1..count).map(visit);
            assert_eq!(Vec::from_iter(visits.shown()), Vec::from_iter(expected));
            assert_eq!(visits.left_out(), left_out);
            assert!(visits.size_bytes() < 1100, "{}", visits.size_bytes());

            // A hop that is refused.
            visits.go_by(Some((&format!("{count:>100}.py"), 1)));
            visits.go_by(visit(count).site);
            visits.arrive(visit(count).place, visit(count).arrived_at);
            assert!(visits.size_bytes() < 2 * FILES_BYTES_MAX);
            visits.trim();
        }
    }

    #[test]
    fn an_arrival_drops_the_oldest_and_keeps_the_call() {
        let mut visits = Visits::beginning(PlaceId(9), at(5));
        visits.go_by(Some(("job.py", 3)));
        (1..=1000).for_each(|number| visits.arrive(PlaceId(number), at(5)));
        let expected = (874..=1000).map(|it| (PlaceId(it), Some(("job.py", 3))));
        assert!(visits.shown().skip(1).map(|it| (it.place, it.site)).eq(expected));
        assert_eq!(visits.left_out(), 873);
        assert!(visits.size_bytes() < 700);
    }

    #[test]
    fn the_bytes_are_pinned_and_times_never_go_back() {
        let mut visits = Visits::beginning(PlaceId(1), None);
        for (place, file, micros) in [(2, "a", 200_999), (3, "b", 100_000)] {
            visits.go_by(Some((file, 4)));
            visits.arrive(PlaceId(place), Some(Timestamp(micros)));
        }
        assert_eq!(
            Vec::from_iter(visits.shown().map(|it| it.arrived_at)),
            [None, at(200), at(200)]
        );
        let header = [3, 0, 200, 1, 1, 4, 4, 1, b'a', 1, b'b', 11];
        let bytes = [&header[..], &[1, 0, 0], &[2, 201, 1, 8], &[3, 1, 9, 1]].concat();
        assert_eq!(postcard::to_stdvec(&visits).unwrap(), bytes);
        assert_eq!(postcard::from_bytes(&bytes), Ok(visits));
    }

    #[test]
    fn garbled_bytes_cause_no_panic() {
        for seed in 0..2000u32 {
            let noise = blake3::hash(&seed.to_le_bytes());
            let (head, rest) = noise.as_bytes().split_at(4);
            let number = |at: usize| [0, 1, 200, u64::MAX][usize::from(head[at] % 4)];
            let (files, visits) = (Packed(rest[..8].into()), Packed(rest[8..].into()));
            let call = Call { file: number(3) as u32, line: 1 };
            let mut garbled = Visits {
                kept: number(0),
                dropped: number(1),
                last_tick: number(2),
                call,
                files,
                visits,
            };
            garbled.go_by(Some(("job.py", 1)));
            garbled.arrive(PlaceId(1), Some(Timestamp(u64::MAX)));
            assert!(garbled.shown().count() <= SHOWN_MAX);
        }
    }
}
