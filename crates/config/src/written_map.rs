//! The cluster map as `cluster.json` has it.
//!
//! Scripts read its `places` as the operator's own, so the registries of panels are listed apart. Those of a cluster
//! with regions stay among the places, where the last release looks for them.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use waypoint_map::{ClusterMap, PlaceEntry};

#[derive(Serialize)]
struct Written {
    #[serde(flatten)]
    map: ClusterMap,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    registries: Vec<PlaceEntry>,
}

pub fn serialize<S: Serializer>(map: &ClusterMap, serializer: S) -> Result<S::Ok, S::Error> {
    let (mut map, apart) = (map.clone(), map.panels_among_places());
    let registries = map.places.drain(apart).collect();
    Written { map, registries }.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ClusterMap, D::Error> {
    // A flattened struct cannot read the maps that have numbers as their keys.
    let mut written = serde_json::Map::deserialize(deserializer)?;
    let registries = written.remove("registries").map(Vec::<PlaceEntry>::deserialize).transpose();
    let mut map = ClusterMap::deserialize(written).map_err(de::Error::custom)?;
    let at = map.places.len().min(map.first_registrar as usize);
    map.places.splice(at..at, registries.map_err(de::Error::custom)?.unwrap_or_default());
    Ok(map)
}
