//! The names for which the authority vouches: the nodes, their hosts and the loopback. So a browser that trusts
//! `ca.pem` accepts nothing else that `ca.key` signs.
//!
//! A node on a new host widens `ca.pem`, with the same key. Only outside clients need that new file. Nodes and the
//! Rust client ignore the limits, and the Python client asks for a certificate that names no host (`tls.rs`).

use std::collections::BTreeSet;
use std::net::IpAddr;

use rcgen::{CidrSubnet, GeneralSubtree, KeyPair, NameConstraints};
use waypoint_map::{ClusterMap, Membership};

use crate::credentials::{PURPOSES, authority_params, read_key};
use crate::files::{self, PUBLIC};
use crate::tls::NODE_NAME_SUFFIX;
use crate::{Cluster, ClusterId, Error};

pub(crate) const LOOPBACK_NAMES: [&str; 2] = ["localhost", "127.0.0.1"];

pub(crate) fn hosts_of(map: &ClusterMap) -> BTreeSet<&str> {
    let members = map.nodes.iter().filter(|node| node.membership != Membership::Removed);
    members.map(|node| &*node.host).chain(LOOPBACK_NAMES).collect()
}

/// The authority's own certificate, as PEM.
pub(crate) fn certify(
    id: ClusterId,
    key: &KeyPair,
    hosts: &BTreeSet<&str>,
) -> Result<String, Error> {
    let mut params = authority_params(id)?;
    params.name_constraints = Some(constraints(hosts));
    params.extended_key_usages = PURPOSES.into();
    Ok(params.self_signed(key)?.pem())
}

fn constraints(hosts: &BTreeSet<&str>) -> NameConstraints {
    let mut permitted_subtrees = vec![GeneralSubtree::DnsName(NODE_NAME_SUFFIX[1..].to_owned())];
    let mut excluded_subtrees = Vec::new();
    for host in hosts {
        if let Ok(address) = host.parse::<IpAddr>() {
            let bits = if address.is_ipv4() { 32 } else { 128 };
            permitted_subtrees
                .push(GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address, bits)));
            continue;
        }
        permitted_subtrees.push(GeneralSubtree::DnsName((*host).to_owned()));
        // That also permits every name below it, and a host may be called `shop` or `london`.
        let below = format!(".{host}");
        if !hosts.iter().chain([&NODE_NAME_SUFFIX]).any(|other| other.ends_with(&below)) {
            excluded_subtrees.push(GeneralSubtree::DnsName(below));
        }
    }
    NameConstraints { permitted_subtrees, excluded_subtrees }
}

impl Cluster {
    /// Has `ca.pem` vouch for a host that is about to be added. Returns whether that changed the file.
    pub fn vouch_for(&self, host: &str) -> Result<bool, Error> {
        let mut hosts = hosts_of(self.map());
        if !hosts.insert(host) {
            return Ok(false);
        }
        let paths = [self.layout.authority_key(), self.layout.next_authority_key()];
        let keys = paths.iter().filter(|path| path.exists()).map(|path| read_key(path));
        let keys: Vec<KeyPair> = keys.collect::<Result<_, _>>()?;
        let (old, new) = self.old_and_new()?;
        let (mut texts, mut has_changed) = ([old, new.unwrap_or_default()], false);
        let path = self.layout.authority_certificate();
        for (text, certificate) in texts.iter_mut().zip(self.authorities()?.0) {
            let anchor = webpki::anchor_from_trusted_cert(&certificate);
            let anchor = anchor.map_err(|error| Error::damaged(&path, error))?;
            let is_its =
                |key: &&KeyPair| anchor.subject_public_key_info.ends_with(key.public_key_raw());
            // An earlier release's authority stays unlimited, because that release's nodes would enforce the limits.
            if let Some(key) =
                keys.iter().find(is_its).filter(|_| anchor.name_constraints.is_some())
            {
                (*text, has_changed) = (certify(self.id(), key, &hosts)?, true);
            }
        }
        if has_changed {
            files::replace(&path, PUBLIC, &texts.concat())?;
        }
        Ok(has_changed)
    }
}
