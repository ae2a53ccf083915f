//! Hosts, which are names or addresses, and where a node on one listens.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use rustls::pki_types::ServerName;

use waypoint_map::NodeEntry;

use crate::Error;

const REGION_BYTES_MAX: usize = 63;

/// Whether a host is the loopback. No DNS lookup is made, so every machine gets the same answer.
pub fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
}

/// Validates a host, and returns the spelling that the map and the certificates use.
pub(crate) fn normalise_host(given: &str) -> Result<String, Error> {
    // A certificate cannot hold a name's final dot.
    let host =
        given.trim().trim_start_matches('[').trim_end_matches([']', '.']).to_ascii_lowercase();
    let is_wildcard = host.parse::<IpAddr>().is_ok_and(|ip| ip.is_unspecified());
    let is_reserved = host.ends_with(crate::tls::NODE_NAME_SUFFIX);
    if is_wildcard || is_reserved || ServerName::try_from(host.as_str()).is_err() {
        return Err(Error::BadOptions(format!(
            "{given:?} cannot be a host: give --hosts the names or IP addresses at which the \
             machines reach each other, without ports"
        )));
    }
    Ok(host)
}

/// A region's name must be short and plain, because it is written in lists of hosts and shown in
/// tables.
pub(crate) fn check_region(region: &str) -> Result<(), Error> {
    check_label("region", region)
}

pub(crate) fn check_zone(zone: &str) -> Result<(), Error> {
    check_label("zone", zone)
}

/// Two regions or zones that differ only in their case are surely meant to be one, as two such hosts are.
/// An earlier release may have let both in, and each can then still get a node.
pub(crate) fn check_spelling(node: &NodeEntry, others: &[NodeEntry]) -> Result<(), Error> {
    let others = || others.iter().filter(|it| it.membership.stays());
    check_case("region", node.region.as_deref(), others().filter_map(|it| it.region.as_deref()))?;
    check_case("zone", node.zone.as_deref(), others().filter_map(|it| it.zone.as_deref()))
}

fn check_case<'a>(
    kind: &str,
    name: Option<&str>,
    known: impl Iterator<Item = &'a str>,
) -> Result<(), Error> {
    let Some(name) = name else { return Ok(()) };
    let alike = Vec::from_iter(known.filter(|it| it.eq_ignore_ascii_case(name)));
    match alike.first().filter(|_| !alike.contains(&name)) {
        Some(known) => Err(Error::BadOptions(format!(
            "the {kind}s `{known}` and `{name}` differ only in their case: spell one {kind} in one way"
        ))),
        None => Ok(()),
    }
}

fn check_label(kind: &str, name: &str) -> Result<(), Error> {
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
    if is_plain && (1..=REGION_BYTES_MAX).contains(&name.len()) {
        return Ok(());
    }
    Err(Error::BadOptions(format!(
        "{name:.80?} cannot be a {kind}: use 1 to {REGION_BYTES_MAX} letters, digits, `-`, `_` or `.`"
    )))
}

pub(crate) fn join(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// The address to bind. A node that is not on loopback listens on every interface, because behind
/// NAT the address that others dial belongs to none of its interfaces.
pub(crate) fn to_listen_on(host: &str, address: &str) -> Option<SocketAddr> {
    let port = address.rsplit_once(':')?.1.parse().ok()?;
    let ip = match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if is_loopback(host) => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Some(SocketAddr::new(ip, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spelling_that_the_cluster_already_has_is_taken() {
        let check = |name| check_case("zone", Some(name), ["ab", "AB"].into_iter()).is_ok();
        assert_eq!(["ab", "AB", "Ab", "c"].map(check), [true, true, false, true]);
    }
}
