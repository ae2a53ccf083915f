//! The directory: a place's view of the cluster map, with the name and status of every place. The view
//! may be out of date.

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use waypoint_primitives::panels;

use crate::ids::{Era, LaunchKey, Name, PlaceId};

const KEEPERS: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub name: String,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Open,
    /// The place refuses arrivals, but still has replicas.
    Retiring,
    /// The place is gone, and its successor answers for it. `successor` never names a retired place:
    /// when a successor retires, every listing that named it is rewritten.
    Retired {
        successor: PlaceId,
    },
    /// The place is gone with all its data. Its successor, the stand-in, takes the launches that would
    /// have gone to it.
    Lost {
        successor: PlaceId,
        /// The era of the loss. If the successor is lost too, this place counts as lost again, in that
        /// later era.
        era: Era,
    },
    /// It only keeps claims, and depends on no one region or place. No agent can go there.
    Registry,
}

/// The backup that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupOrder {
    /// Each backup has a higher number than the last.
    pub number: u64,
    /// Whether the places are to cut now.
    pub is_cut: bool,
}

/// How far a cluster that was made from a backup has got, until its agents may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restoration {
    Loading,
    Paused,
}

// The alignment keeps the fields out of the cache line of the `Arc`'s counts, which every step on every
// thread changes.
#[derive(Debug)]
#[repr(align(128))]
pub struct Directory {
    listings: Vec<Listing>,
    first_places: u32,
    /// It is 0 unless the registrars are registries.
    pub first_registrar: u32,
    era: Era,
    retirements: u32,
    by_name: HashMap<String, PlaceId>,
    open_names_json: String,
    pub backup: Option<BackupOrder>,
    pub restoration: Option<Restoration>,
    /// The version in which the cluster stores and sends everything.
    pub cluster_version: u8,
    pub audited: BTreeSet<PlaceId>,
    /// For each place, the numbers of the nodes that have its replicas.
    pub nodes: Vec<Vec<u32>>,
    /// By place.
    pub regions: Vec<Option<String>>,
}

impl Directory {
    /// The cluster began with `first_places` of the listings.
    pub fn new(listings: Vec<Listing>, first_places: u32) -> Directory {
        let by_name =
            listings.iter().zip(0..).map(|(each, id)| (each.name.clone(), PlaceId(id))).collect();
        let open = listings.iter().filter(|each| each.standing == Standing::Open);
        let mut open_names: Vec<&str> = open.map(|each| each.name.as_str()).collect();
        open_names.sort_unstable();
        let open_names_json = serde_json::Value::from(open_names).to_string();
        let era = losses(&listings).map(|(_, era)| era).max().unwrap_or_default();
        let retired = listings.iter().filter(|it| matches!(it.standing, Standing::Retired { .. }));
        let retirements = retired.count() as u32;
        let (first_registrar, backup, restoration, nodes, regions) = Default::default();
        Directory {
            listings,
            cluster_version: super::version::VERSION,
            era,
            retirements,
            first_places: first_places.max(1),
            first_registrar,
            regions,
            by_name,
            open_names_json,
            backup,
            restoration,
            audited: BTreeSet::new(),
            nodes,
        }
    }

    pub fn find(&self, name: &str) -> Option<PlaceId> {
        self.find_place_or_registry(name).filter(|place| !self.is_registry(*place))
    }

    pub fn find_place_or_registry(&self, name: &str) -> Option<PlaceId> {
        self.by_name.get(name).copied()
    }

    /// That includes one that has been lost.
    pub fn is_registry(&self, place: PlaceId) -> bool {
        self.first_registrar > 0 && self.registrars().contains(&place.0)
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
            Standing::Open | Standing::Retiring | Standing::Registry => place,
        }
    }

    /// The era of the latest loss of a place.
    pub fn era(&self) -> Era {
        self.era
    }

    /// How many places have retired.
    pub fn retirements(&self) -> u32 {
        self.retirements
    }

    pub fn losses(&self) -> impl Iterator<Item = (PlaceId, Era)> + '_ {
        losses(&self.listings)
    }

    /// The places that have replicas.
    pub fn living(&self) -> impl Iterator<Item = PlaceId> + '_ {
        (0..self.listings.len() as u32).map(PlaceId).filter(|place| self.resolve(*place) == *place)
    }

    /// The same, without the registries.
    pub fn inhabitable(&self) -> impl Iterator<Item = PlaceId> + '_ {
        self.living().filter(|place| !self.is_registry(*place))
    }

    /// The other open places, beginning with the next one after `place`.
    pub fn open_after(&self, place: PlaceId) -> impl Iterator<Item = PlaceId> + '_ {
        let ring =
            self.places().skip(place.0 as usize + 1).chain(self.places().take(place.0 as usize));
        ring.filter(|other| self.standing(*other) == Standing::Open)
    }

    /// The same places, with those first that share the fewest nodes with `place`, and so are least likely to be lost
    /// with it. The regions take turns, so that one that is cut off is soon passed over.
    pub fn witnesses_of(&self, place: PlaceId) -> Vec<PlaceId> {
        let nodes = |of: PlaceId| self.nodes.get(of.0 as usize).map_or(&[][..], Vec::as_slice);
        let mut others: Vec<PlaceId> = self.open_after(place).collect();
        let is_shared = |node: &&u32| nodes(place).contains(node);
        let region = |of: PlaceId| self.regions.get(of.0 as usize);
        others.sort_by_cached_key(|other| {
            (nodes(*other).iter().filter(is_shared).count(), region(*other) != region(place))
        });
        let mut turns = HashMap::default();
        let with_turn =
            |other| (*turns.entry(region(other)).and_modify(|it| *it += 1).or_insert(0), other);
        let mut others: Vec<(u32, PlaceId)> = others.into_iter().map(with_turn).collect();
        others.sort_by_key(|(turn, _)| *turn);
        others.into_iter().map(|(_, other)| other).collect()
    }

    /// Every place that has ever existed. Retired and lost places are still the homes of launches.
    pub fn places(&self) -> impl ExactSizeIterator<Item = PlaceId> + use<> {
        (0..self.listings.len() as u32).map(PlaceId)
    }

    /// The numbers of the places at which ids are claimed, including any that have retired or been lost. The
    /// places after them were added to the cluster later.
    pub fn registrars(&self) -> Range<u32> {
        self.first_registrar..self.first_places
    }

    /// Those of the registrars at which the batch's ids are claimed.
    pub fn registrars_of(&self, batch: &str) -> Range<u32> {
        panels::panel_of(batch, &self.registrars())
    }

    /// Whether it is a registry with a replica in each of three regions, as opposed to one of a panel.
    pub fn is_regional_registry(&self, place: PlaceId) -> bool {
        self.is_registry(place) && !panels::has_panels(&self.registrars())
    }

    /// Whether there are registries, and they note the homes of new batches. See `state/registry.rs`.
    pub fn records_homes(&self) -> bool {
        self.first_registrar > 0 && self.cluster_version >= super::version::VERSION_15
    }

    /// The place where the launch's id is claimed. The answer never changes, so a repeated launch finds
    /// its earlier claim.
    pub fn registrar_of(&self, launch: &LaunchKey) -> PlaceId {
        launch.registrar_among(&self.registrars())
    }

    /// The places to which the batch's launchers report. Its name chooses them among its registrars, as far
    /// apart as they can be, because neighbouring places share nodes. If that gives too few, the oldest
    /// other places make up the number.
    pub fn keepers_of(&self, batch: &Name) -> Vec<PlaceId> {
        let candidates = self.first_keepers_of(batch).chain(self.places());
        let mut seen = BTreeSet::new();
        candidates.map(|it| self.resolve(it)).filter(|it| seen.insert(*it)).take(KEEPERS).collect()
    }

    /// Whether all that its first keepers knew may have gone with a loss.
    pub fn has_lost_keepers_of(&self, batch: &Name) -> bool {
        self.era != Era::default() && self.first_keepers_of(batch).all(|it| self.resolve(it) != it)
    }

    fn first_keepers_of(&self, batch: &Name) -> impl Iterator<Item = PlaceId> + use<> {
        let first = self.registrar_of(&LaunchKey { batch: batch.clone(), id: Name::default() });
        let registrars = self.registrars_of(batch);
        let count = registrars.len();
        let from_first = registrars.map(PlaceId).cycle().skip_while(move |it| *it != first);
        from_first.step_by((count / KEEPERS).max(1)).take(KEEPERS.min(count))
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
