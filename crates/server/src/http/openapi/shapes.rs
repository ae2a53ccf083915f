//! Bodies that have no type of their own in the API, such as those that are a node's types. These say
//! what a client may rely on, and a test holds the map's against the real one.

#![expect(dead_code, reason = "only their schemas are used")]

use serde::Serialize;
use utoipa::ToSchema;
use waypoint_api::{Outcome, Refusal};

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum ResultLine {
    Outcome(Box<Outcome>),
    Refusal(Refusal),
}

/// The bytes of a Python file, in UTF-8.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct SourceText(String);

/// Bytes whose format is the nodes' own business.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(String);

/// The cluster map. Its other fields are the nodes' own business.
#[derive(ToSchema)]
pub struct Map {
    version: u64,
    nodes: Vec<Node>,
    places: Vec<Place>,
    /// Launches' ids are claimed at this many of the first places.
    homes: u32,
    /// The index in `places` of the first registry, or 0 if there is none.
    first_registrar: u32,
}

#[derive(ToSchema)]
pub struct Node {
    name: String,
    /// Nodes with the same host fail together.
    host: String,
    /// `host:port`.
    peer_address: String,
    /// `host:port`.
    http_address: String,
    region: Option<String>,
    /// Nodes with the same zone may fail together too.
    zone: Option<String>,
}

#[derive(ToSchema)]
struct Place {
    listing: Listing,
    /// Positions in `nodes`.
    replicas: Vec<u32>,
    region: Option<String>,
}

#[derive(ToSchema)]
struct Listing {
    name: String,
}
