//! Warnings that a cluster's replicas are not as far apart as its operator may think.

use waypoint_client::api::name_some;
use waypoint_config::InitOptions;
use waypoint_map::{ClusterMap, METADATA_GROUP, NodeEntry};
use waypoint_place::PlaceId;

use crate::output::{count, note};

pub fn warn_of_shared_zones(map: &ClusterMap) {
    if let Some(groups) = describe(map.groups_that_share_a_zone()) {
        note(&format!(
            "warning: the loss of one zone can stop {groups}. That takes three zones to avoid, in each region if there are any"
        ));
    }
}

pub fn warn_of_crowding(map: &ClusterMap) {
    if let Some(groups) = describe(map.crowded_groups()) {
        note(&format!(
            "warning: two replicas share a region, a zone or a host for {groups}. One will move once the nodes that it needs \
             are up and have room"
        ));
    }
}

pub fn warn_of_unused_options(options: &InitOptions, map: &ClusterMap) {
    let unused = options.unused(&map.nodes);
    if !unused.is_empty() {
        note(&format!(
            "warning: no node has {}, because there are too few: give more --nodes in a new directory, or use `waypoint node add`",
            name_some(&Vec::from_iter(unused.iter().map(String::as_str)))
        ));
    }
}

pub fn warn_of_what_a_restore_drops(old: &ClusterMap, new: &ClusterMap) {
    let is_dropped = |has: fn(&NodeEntry) -> bool| {
        old.nodes.iter().any(|it| it.membership.stays() && has(it)) && !new.nodes.iter().any(has)
    };
    let warn = |what: &str, flag: &str| {
        note(&format!(
            "warning: the original cluster had {what}, and this one has not. To keep them, restore into a new directory with {flag}"
        ));
    };
    if is_dropped(|node| node.zone.is_some()) {
        warn("zones", "--zones");
    }
    if is_dropped(|node| node.region.is_some()) {
        warn("regions", "--hosts REGION=HOST,…");
    }
    if old
        .places
        .iter()
        .zip(&new.places)
        .any(|(old, new)| old.has_chosen_host && !new.has_chosen_host)
    {
        warn("places on the hosts that were named for them", "those --hosts");
    }
}

fn describe(groups: impl Iterator<Item = PlaceId>) -> Option<String> {
    let (own, places): (Vec<_>, Vec<_>) = groups.partition(|group| *group == METADATA_GROUP);
    let places = (!places.is_empty()).then(|| count(places.len(), "place"));
    let all =
        Vec::from_iter(places.into_iter().chain(own.iter().map(|_| "the cluster map".into())));
    (!all.is_empty()).then(|| all.join(" and "))
}
