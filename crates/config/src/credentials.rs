//! Makes a cluster's secrets: its certificate authority, a certificate for each node, and a token.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use waypoint_map::{ClusterMap, NodeEntry, NodeId};

use crate::files::{self, Layout, PUBLIC, SECRET};
use crate::{ClusterId, Error, Token, scope, tls};

/// Each node's file is synced. Several threads write them, because a disk can combine concurrent
/// syncs.
const WRITER_THREADS_MAX: usize = 32;
pub(crate) const PURPOSES: [ExtendedKeyUsagePurpose; 2] =
    [ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];

pub(crate) fn random_bits() -> Result<u128, Error> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).map_err(|error| Error::Credentials(error.to_string()))?;
    Ok(u128::from_le_bytes(bytes))
}

pub(crate) fn write(layout: &Layout, id: ClusterId, map: &ClusterMap) -> Result<(), Error> {
    Token::draw(&id.to_string(), None)?.write(&layout.token())?;
    write_nodes(layout, &write_authority(layout, id, map)?, map)?;
    files::sync_directory(&layout.credentials())
}

/// Issues the certificate of a node that is added after `init`.
pub(crate) fn issue(layout: &Layout, id: ClusterId, node: NodeId, host: &str) -> Result<(), Error> {
    let key = read_key(&layout.authority_key())?;
    write_node(layout, &Issuer::new(authority_params(id)?, key), node, host)?;
    files::sync_directory(&layout.credentials())
}

pub(crate) fn read_key(path: &Path) -> Result<KeyPair, Error> {
    Ok(KeyPair::from_pem(&String::from_utf8_lossy(&files::read(path)?))?)
}

pub(crate) fn authority_params(id: ClusterId) -> Result<CertificateParams, Error> {
    let mut params = timeless_params(format!("Waypoint cluster {id}"), Vec::new())?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

fn write_authority(
    layout: &Layout,
    id: ClusterId,
    map: &ClusterMap,
) -> Result<Issuer<'static, KeyPair>, Error> {
    let params = authority_params(id)?;
    let key = generate_key()?;
    let certificate = scope::certify(id, &key, &scope::hosts_of(map))?;
    files::create(&layout.authority_certificate(), PUBLIC, &certificate)?;
    files::create(&layout.authority_key(), SECRET, &key.serialize_pem())?;
    Ok(Issuer::new(params, key))
}

fn write_nodes(
    layout: &Layout,
    authority: &Issuer<'_, KeyPair>,
    map: &ClusterMap,
) -> Result<(), Error> {
    let write_share = |share: &[(NodeId, &NodeEntry)]| {
        share.iter().try_for_each(|(node, entry)| write_node(layout, authority, *node, &entry.host))
    };
    let nodes: Vec<_> = (0..).map(NodeId).zip(&map.nodes).collect();
    let shares = nodes.chunks(nodes.len().div_ceil(WRITER_THREADS_MAX));
    thread::scope(|scope| {
        let writers: Vec<_> = shares.map(|share| scope.spawn(|| write_share(share))).collect();
        writers.into_iter().try_for_each(|writer| writer.join().expect("a writer does not panic"))
    })
}

fn write_node(
    layout: &Layout,
    authority: &Issuer<'_, KeyPair>,
    node: NodeId,
    host: &str,
) -> Result<(), Error> {
    files::create(&layout.identity(node), SECRET, &new_identity(authority, node, host)?)
}

/// A node's certificate and key. Peers check the node's own name in the certificate. The host's name is
/// there for outside clients, such as `curl`. A second certificate of the same key lacks it, for a client whose
/// `ca.pem` is older than the host.
pub(crate) fn new_identity(
    authority: &Issuer<'_, KeyPair>,
    node: NodeId,
    host: &str,
) -> Result<String, Error> {
    let key = generate_key()?;
    let certify = |host: Option<&str>| -> Result<String, Error> {
        let hosts = BTreeSet::from_iter(host.into_iter().chain(scope::LOOPBACK_NAMES));
        let names = [tls::node_name(node)].into_iter().chain(hosts.into_iter().map(String::from));
        let mut params = timeless_params(tls::node_name(node), names.collect())?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = PURPOSES.into();
        params.use_authority_key_identifier_extension = true;
        Ok(params.signed_by(&key, authority)?.pem())
    };
    Ok([certify(Some(host))?, key.serialize_pem(), certify(None)?].concat())
}

/// Uses P-256, which browsers accept. The default, P-384, makes every handshake several times
/// slower.
pub(crate) fn generate_key() -> Result<KeyPair, Error> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// Parameters for a certificate that is valid from 1970 to 9999, so that a wrong clock cannot cut a
/// node off.
fn timeless_params(common_name: String, names: Vec<String>) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    // Two certificates of one issuer must differ in this, and by default it depends only on the key.
    params.serial_number = Some(Vec::from(random_bits()?.to_be_bytes()).into());
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    Ok(params)
}
