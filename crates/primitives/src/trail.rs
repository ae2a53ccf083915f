//! An agent's trail: the places that it has passed through. Failure reports and inspect queries show
//! it.
//!
//! The trail travels on every hop, so it holds only the place where the agent was made and the last few
//! places that it left. The agent's hop count shows how many places are missing in between. A trail is
//! never inherited: an agent that is made by `spawn`, `agent` or `ref` starts with an empty one.
//!
//! From version 15 on it also holds the agent's [`Visits`]. They differ from the places in that `go(here())` counts.

use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::ids::{PlaceId, Timestamp};
use crate::visits::Visits;

/// Each place adds one byte to a hop, or two bytes in a cluster of over 128 places.
const PLACES_MAX: usize = 8;
/// In an encoded trail, the visits follow this. No place has the id.
const MARK: PlaceId = PlaceId(u32::MAX);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail(Stops);

/// It is encoded as the list of the places, which is all that a trail once was. Any visits are two more items of that list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Stops {
    /// The places that the agent has left, oldest first. Its current place is not included.
    places: SmallVec<[PlaceId; PLACES_MAX]>,
    visits: Option<Arc<Visits>>,
}

impl Trail {
    pub fn places(&self) -> &[PlaceId] {
        &self.0.places
    }

    /// How many places were dropped from the trail of an agent that has made this many hops. They
    /// belong right after the first place.
    pub fn left_out(&self, hops: u64) -> u64 {
        hops.saturating_sub(self.0.places.len() as u64)
    }

    pub fn leave(&mut self, place: PlaceId) {
        if self.0.places.len() >= PLACES_MAX {
            self.0.places.remove(1);
        }
        self.0.places.push(place);
    }

    pub fn has_visits(&self) -> bool {
        self.0.visits.is_some()
    }

    /// What its visits add to the size of an agent or a report.
    pub fn size_bytes(&self) -> usize {
        self.0.visits.as_ref().map_or(0, |it| it.size_bytes())
    }

    /// Notes the first visit of a new agent. It needs version 15.
    pub fn begin(&mut self, place: PlaceId, time: Timestamp) {
        self.0.visits = Some(Arc::new(Visits::beginning(place, Some(time))));
    }

    /// Notes the call by which an agent that is `here` asks for a hop. It needs version 15.
    pub fn go_by(&mut self, hops: u64, here: PlaceId, site: Option<(&str, u32)>) {
        if !self.has_visits() {
            self.0.visits = Some(self.visits(hops, here));
        }
        // A loop comes back to the same call, and then nothing need be copied.
        if let Some(visits) = self.0.visits.as_mut().filter(|it| !it.is_going_by(site)) {
            Arc::make_mut(visits).go_by(site);
        }
    }

    /// Notes a visit, unless the agent asked for its hop before version 15.
    pub fn arrive(&mut self, place: PlaceId, time: Timestamp) {
        if let Some(visits) = &mut self.0.visits {
            Arc::make_mut(visits).arrive(place, Some(time));
        }
    }

    /// The visits of an agent that is `here`. If it is from before version 15, they are only its places.
    pub fn visits(&self, hops: u64, here: PlaceId) -> Arc<Visits> {
        self.0.visits.clone().unwrap_or_else(|| {
            let mut visits = Visits::default();
            self.places().iter().chain([&here]).for_each(|place| visits.arrive(*place, None));
            visits.skip(self.left_out(hops));
            Arc::new(visits)
        })
    }
}

impl Serialize for Stops {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let length = self.places.len() + 2 * usize::from(self.visits.is_some());
        let mut list = out.serialize_seq(Some(length))?;
        self.places.iter().try_for_each(|place| list.serialize_element(place))?;
        if let Some(visits) = &self.visits {
            list.serialize_element(&MARK)?;
            list.serialize_element(visits)?;
        }
        list.end()
    }
}

impl<'de> Deserialize<'de> for Stops {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Stops, D::Error> {
        input.deserialize_seq(Stops::default())
    }
}

impl<'de> Visitor<'de> for Stops {
    type Value = Stops;

    fn expecting(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("a list of places")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Stops, A::Error> {
        while let Some(place) = list.next_element()? {
            match place {
                MARK => {
                    self.visits =
                        Some(list.next_element()?.ok_or_else(|| Error::missing_field("visits"))?)
                }
                place => self.places.push(place),
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_journey_keeps_its_start_and_its_end_in_a_few_bytes() {
        let encoded_bytes = |trail: &Trail| postcard::to_stdvec(trail).unwrap().len();
        let mut trail = Trail::default();
        assert_eq!(encoded_bytes(&trail), 1);
        (300..600).for_each(|place| trail.leave(PlaceId(place)));
        assert_eq!(trail.places(), [300, 593, 594, 595, 596, 597, 598, 599].map(PlaceId));
        assert_eq!((trail.left_out(300), encoded_bytes(&trail)), (292, 17));
    }

    #[test]
    fn a_trail_without_visits_has_its_old_bytes_and_gains_them_at_its_next_hop() {
        let mut trail: Trail = postcard::from_bytes(&[2, 5, 6]).unwrap();
        trail.arrive(PlaceId(7), Timestamp(1000));
        assert_eq!(postcard::to_stdvec(&trail).unwrap(), [2, 5, 6]);

        trail.go_by(12, PlaceId(7), Some(("job.py", 3)));
        trail.leave(PlaceId(7));
        trail.arrive(PlaceId(8), Timestamp(2000));
        let visits = trail.visits(13, PlaceId(8));
        let shown = Vec::from_iter(visits.shown().map(|it| (it.place.0, it.arrived_at, it.site)));
        let last = (8, Some(Timestamp(2000)), Some(("job.py", 3)));
        assert_eq!(shown, [(5, None, None), (6, None, None), (7, None, None), last]);
        assert_eq!(visits.left_out(), 10);

        let bytes = postcard::to_stdvec(&trail).unwrap();
        assert_eq!(bytes[..9], [5, 5, 6, 7, 255, 255, 255, 255, 15]);
        assert_eq!(postcard::from_bytes(&bytes), Ok(trail));
    }
}
