//! The map as release 0.1.0 stored it, on every node's disk and in the metadata group's log.
//!
//! These types are frozen. Before changing a type that they borrow from the live map, copy it here.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use waypoint_place::{Limits, Listing, Name};

use crate::{Handover, LossRecovery, NodeEntry, NodeId, SealKey, SlotAssignment, TokenHash};

#[derive(Deserialize)]
pub struct ClusterMap {
    version: u64,
    directory_version: u64,
    nodes: Vec<NodeEntry>,
    places: Vec<PlaceEntry>,
    homes: u32,
    initial_capacity: u64,
    initial_tables: Vec<Name>,
    access: Access,
    keepers: Vec<NodeId>,
    handover: Option<Handover>,
    census: Option<LossRecovery>,
    added_tables: Vec<Name>,
    seatings: BTreeMap<u32, SlotAssignment>,
    down: BTreeSet<NodeId>,
    #[expect(dead_code, reason = "they told the maps of restored nodes apart")]
    milestones: Vec<Milestone>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only skipped")]
struct Milestone {
    version: u64,
    author: u32,
    nodes: u32,
}

#[derive(Deserialize)]
struct PlaceEntry {
    listing: Listing,
    replicas: Vec<NodeId>,
    drops_tables: bool,
    hides_launches: bool,
    owes_copies: bool,
    added_tables: usize,
    region: Option<String>,
}

impl From<PlaceEntry> for crate::PlaceEntry {
    fn from(old: PlaceEntry) -> crate::PlaceEntry {
        crate::PlaceEntry {
            listing: old.listing,
            replicas: old.replicas,
            drops_tables: old.drops_tables,
            hides_launches: old.hides_launches,
            owes_copies: old.owes_copies,
            added_tables: old.added_tables,
            region: old.region,
            has_chosen_host: false,
        }
    }
}

#[derive(Deserialize)]
struct Access {
    grants: Vec<Grant>,
}

#[derive(Deserialize)]
struct Grant {
    hash: TokenHash,
    owner: Option<Owner>,
    holder: Name,
    seal_key: SealKey,
}

#[derive(Deserialize)]
struct Owner {
    name: Name,
    tables: Option<Vec<Name>>,
    ceilings: Limits,
}

impl From<Grant> for crate::Grant {
    fn from(Grant { hash, owner, holder, seal_key }: Grant) -> crate::Grant {
        let owner = owner.map(|Owner { name, tables, ceilings }| crate::Owner {
            name,
            tables,
            ceilings,
            terms: Default::default(),
        });
        crate::Grant { hash, owner, holder, seal_key }
    }
}

/// The version to which a cluster of the first release is converted as its nodes start.
pub fn cluster_version() -> u8 {
    13
}

impl From<ClusterMap> for crate::ClusterMap {
    fn from(old: ClusterMap) -> crate::ClusterMap {
        crate::ClusterMap {
            version: old.version,
            directory_version: old.directory_version,
            nodes: old.nodes,
            places: old.places.into_iter().map(Into::into).collect(),
            first_places: old.homes,
            first_registrar: 0,
            initial_capacity: old.initial_capacity,
            initial_capacities: Vec::new(),
            initial_tables: old.initial_tables,
            access: crate::Access {
                grants: old.access.grants.into_iter().map(Into::into).collect(),
                adopted: None,
            },
            metadata_replicas: old.keepers,
            handover: old.handover,
            loss_recovery: old.census,
            added_tables: old.added_tables,
            slot_assignments: old.seatings,
            down: old.down,
            // Every place has been born, and no disk may found one again.
            founding: Default::default(),
            backup: None,
            restoration: None,
            cluster_version: cluster_version(),
            audit: None,
            milestones: Default::default(),
        }
    }
}
