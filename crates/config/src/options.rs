//! The flags of `waypoint cluster init`, and the map that they describe.

use std::collections::HashMap;

use waypoint_map::{ClusterMap, Membership, NodeEntry, PlannedPlace};

use crate::{Error, address};

pub const DEFAULT_BASE_PORT: u16 = 7400;
pub const DEFAULT_CAPACITY: u64 = 100_000;

/// One for peers, and the next for HTTP.
const PORTS_PER_NODE: u64 = 2;
/// Every node holds the whole map, so a typing error must not make it enormous.
const PLACES_MAX: u32 = 100_000;

#[derive(Clone, Debug)]
pub struct InitOptions {
    pub nodes: u32,
    pub places: u32,
    /// Unless this is empty, it stands for `places`.
    pub planned_places: Vec<PlannedPlace>,
    /// Host names or addresses, to which the nodes are assigned round-robin. An empty list means
    /// loopback. Either every host is written `REGION=HOST`, or none is.
    pub hosts: Vec<String>,
    /// They are dealt out in turn: to the hosts, or to the nodes if there are fewer hosts than zones.
    pub zones: Vec<String>,
    pub base_port: u16,
    /// How many agents a place holds before it refuses.
    pub capacity: u64,
}

impl InitOptions {
    pub fn new(nodes: u32, places: u32) -> InitOptions {
        InitOptions {
            nodes,
            places,
            planned_places: Vec::new(),
            hosts: Vec::new(),
            zones: Vec::new(),
            base_port: DEFAULT_BASE_PORT,
            capacity: DEFAULT_CAPACITY,
        }
    }

    /// The hosts and zones that were given, and that none of these nodes has.
    pub fn unused(&self, nodes: &[NodeEntry]) -> Vec<String> {
        let hosts = self.normalised_hosts().unwrap_or_default().into_iter().map(|(_, host)| host);
        let hosts = hosts.filter(|host| nodes.iter().all(|it| it.host != *host));
        let zones = self.zones.iter().map(|zone| zone.trim());
        let zones = zones.filter(|zone| nodes.iter().all(|it| it.zone.as_deref() != Some(zone)));
        let hosts = hosts.map(|it| format!("the host {it}"));
        hosts.chain(zones.map(|it| format!("the zone {it}"))).collect()
    }

    pub(crate) fn to_map(&self) -> Result<ClusterMap, Error> {
        let map = match self.planned_places.is_empty() {
            true => ClusterMap::new(self.to_nodes()?, self.places, self.capacity),
            false => self.to_planned_map()?,
        };
        map.check_regions().map_err(|error| Error::BadOptions(error.to_string()))?;
        let (places, map) = (map.directory(), map.with_registries().with_panels_if_large());
        let mut registries = map.places[places.places().len()..].iter().map(|it| &it.listing.name);
        match registries.find(|name| places.find(name).is_some()) {
            Some(name) => Err(Error::BadOptions(format!(
                "`{name}` names a registry: give the place another name"
            ))),
            None => Ok(map),
        }
    }

    fn to_planned_map(&self) -> Result<ClusterMap, Error> {
        let mut places = self.planned_places.clone();
        for host in places.iter_mut().filter_map(|place| place.host.as_mut()) {
            *host = address::normalise_host(host)?;
        }
        ClusterMap::planned(self.to_nodes()?, &places, self.capacity).map_err(|place| {
            let host = place.host.iter().map(|host| format!(" on the host `{host}`"));
            let region = place.region.iter().map(|region| format!(" in the region `{region}`"));
            Error::BadOptions(format!(
                "`{}` needs a node{}, and there is none: see --nodes, and --hosts, which takes REGION=HOST",
                place.name,
                String::from_iter(host.chain(region))
            ))
        })
    }

    pub(crate) fn to_nodes(&self) -> Result<Vec<NodeEntry>, Error> {
        self.check().map_err(Error::BadOptions)?;
        let hosts = self.normalised_hosts()?;
        let zones = self.deal_zones(&hosts)?;
        // No two nodes share a port even on different hosts, which may be one machine's aliases.
        let ports = (self.base_port..u16::MAX).step_by(PORTS_PER_NODE as usize);
        let nodes = (0..self.nodes).zip(hosts.iter().cycle()).zip(ports);
        let nodes = nodes.map(|((id, (region, host)), port)| NodeEntry {
            name: format!("n{id}"),
            host: host.clone(),
            peer_address: address::join(host, port),
            http_address: address::join(host, port + 1),
            membership: Membership::Member,
            region: region.clone(),
            zone: zones.get(id as usize % zones.len().max(1)).cloned(),
        });
        let nodes = Vec::from_iter(nodes);
        let with_earlier = |(id, node)| address::check_spelling(node, &nodes[..id]);
        nodes.iter().enumerate().try_for_each(with_earlier)?;
        Ok(nodes)
    }

    /// The zones that the nodes take in turn. A host is in one zone, unless the hosts are too few, as in a trial on one.
    fn deal_zones(&self, hosts: &[(Option<String>, String)]) -> Result<Vec<String>, Error> {
        let zones = Vec::from_iter(self.zones.iter().map(|zone| zone.trim().to_owned()));
        zones.iter().try_for_each(|zone| address::check_zone(zone))?;
        let (mut turns, mut dealt) = (zones.iter().cycle(), HashMap::new());
        let zone_of = |(_, host): &(_, String)| {
            dealt.entry(host.clone()).or_insert_with(|| turns.next()).cloned()
        };
        let of_hosts = Vec::from_iter(hosts.iter().filter_map(zone_of));
        Ok(if dealt.len() < zones.len() { zones } else { of_hosts })
    }

    fn check(&self) -> Result<(), String> {
        if self.nodes == 0 {
            return Err("--nodes must be at least 1".to_owned());
        }
        if !(1..=PLACES_MAX).contains(&self.places) {
            return Err(format!("--places must be from 1 to {PLACES_MAX}"));
        }
        if self.base_port == 0 {
            return Err("--base-port must be at least 1".to_owned());
        }
        let last_port = u64::from(self.base_port) + u64::from(self.nodes) * PORTS_PER_NODE - 1;
        if last_port > u64::from(u16::MAX) {
            return Err(format!(
                "{} nodes need ports {} to {last_port}, but the highest is 65535; \
                 lower --base-port or --nodes",
                self.nodes, self.base_port
            ));
        }
        Ok(())
    }

    /// Each host as a pair of its region, if it has one, and its normalised name.
    fn normalised_hosts(&self) -> Result<Vec<(Option<String>, String)>, Error> {
        if self.hosts.is_empty() {
            return Ok(vec![(None, "127.0.0.1".to_owned())]);
        }
        let normalise = |given: &String| match given.trim().split_once('=') {
            Some((region, host)) => {
                address::check_region(region)?;
                Ok((Some(region.to_owned()), address::normalise_host(host)?))
            }
            None => Ok((None, address::normalise_host(given)?)),
        };
        self.hosts.iter().map(normalise).collect()
    }
}
