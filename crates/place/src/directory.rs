//! What a place knows of the others: their names, and whether they are open. It may be out of date.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::ids::{Era, LaunchKey, PlaceId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub name: String,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Open,
    /// It refuses arrivals, but still has replicas.
    Retiring,
    /// It is gone, and the successor answers for it. A successor is never itself retired: when it
    /// retires, everything that named it is rewritten.
    Retired {
        successor: PlaceId,
    },
    /// It is gone with all that it held. The successor takes the launches that would have been its.
    Lost {
        successor: PlaceId,
        /// It is lost again, in a later era, when its successor is.
        era: Era,
    },
}

#[derive(Debug)]
pub struct Directory {
    listings: Vec<Listing>,
    registrars: u32,
    era: Era,
    by_name: HashMap<String, PlaceId>,
    open_names_json: String,
}

impl Directory {
    /// Launches' ids are claimed at the first `registrars` places: those that the cluster began with.
    pub fn new(listings: Vec<Listing>, registrars: u32) -> Directory {
        let by_name =
            listings.iter().zip(0..).map(|(each, id)| (each.name.clone(), PlaceId(id))).collect();
        let open = listings.iter().filter(|each| each.standing == Standing::Open);
        let mut open_names: Vec<&str> = open.map(|each| each.name.as_str()).collect();
        open_names.sort_unstable();
        let open_names_json = serde_json::Value::from(open_names).to_string();
        let era = losses(&listings).map(|(_, era)| era).max().unwrap_or_default();
        Directory { listings, era, registrars: registrars.max(1), by_name, open_names_json }
    }

    pub fn find(&self, name: &str) -> Option<PlaceId> {
        self.by_name.get(name).copied()
    }

    pub fn listing(&self, place: PlaceId) -> Option<&Listing> {
        self.listings.get(place.0 as usize)
    }

    pub fn name(&self, place: PlaceId) -> &str {
        self.listing(place).map_or("?", |listing| &listing.name)
    }

    pub fn standing(&self, place: PlaceId) -> Standing {
        self.listing(place).map_or(Standing::Open, |listing| listing.standing)
    }

    /// The place whose replicas answer for this one.
    pub fn resolve(&self, place: PlaceId) -> PlaceId {
        match self.standing(place) {
            Standing::Retired { successor } | Standing::Lost { successor, .. } => successor,
            Standing::Open | Standing::Retiring => place,
        }
    }

    /// That of the latest loss.
    pub fn era(&self) -> Era {
        self.era
    }

    pub fn losses(&self) -> impl Iterator<Item = (PlaceId, Era)> + '_ {
        losses(&self.listings)
    }

    /// The places that have replicas.
    pub fn living(&self) -> impl Iterator<Item = PlaceId> + '_ {
        (0..self.listings.len() as u32).map(PlaceId).filter(|place| self.resolve(*place) == *place)
    }

    /// Every place that there has ever been. Retired and lost ones are still the homes of launches.
    pub fn places(&self) -> impl ExactSizeIterator<Item = PlaceId> + use<> {
        (0..self.listings.len() as u32).map(PlaceId)
    }

    /// The places at which ids are claimed, whether or not they have ended.
    pub fn registrars(&self) -> impl ExactSizeIterator<Item = PlaceId> + Clone + use<> {
        (0..self.registrars).map(PlaceId)
    }

    /// Where the launch's id is claimed. It depends on nothing that changes, so a launch that is
    /// repeated meets its first claim.
    pub fn registrar_of(&self, launch: &LaunchKey) -> PlaceId {
        launch.registrar(self.registrars)
    }

    pub(crate) fn open_names_json(&self) -> &str {
        &self.open_names_json
    }
}

fn losses(listings: &[Listing]) -> impl Iterator<Item = (PlaceId, Era)> + '_ {
    listings.iter().zip(0..).filter_map(|(listing, id)| match listing.standing {
        Standing::Lost { era, .. } => Some((PlaceId(id), era)),
        _ => None,
    })
}
