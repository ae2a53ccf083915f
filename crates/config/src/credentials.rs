//! Makes a cluster's secrets: its certificate authority, a certificate for each node, and a token.

use std::path::Path;
use std::thread;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use waypoint_map::{ClusterMap, NodeEntry, NodeId};

use crate::files::{self, Layout, PUBLIC, SECRET};
use crate::{ClusterId, Error, Token, tls};

/// Each node's file is synced. Several threads write them, because a disk can combine concurrent
/// syncs.
const WRITER_THREADS_MAX: usize = 32;

pub(crate) fn random_bits() -> Result<u128, Error> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).map_err(|error| Error::Credentials(error.to_string()))?;
    Ok(u128::from_le_bytes(bytes))
}

pub(crate) fn write(layout: &Layout, id: ClusterId, map: &ClusterMap) -> Result<(), Error> {
    Token::draw(&id.to_string(), None)?.write(&layout.token())?;
    write_nodes(layout, &write_authority(layout, id)?, map)?;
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

fn write_authority(layout: &Layout, id: ClusterId) -> Result<Issuer<'static, KeyPair>, Error> {
    let params = authority_params(id)?;
    let key = generate_key()?;
    files::create(&layout.authority_certificate(), PUBLIC, &params.self_signed(&key)?.pem())?;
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
/// there for outside clients, such as `curl`.
pub(crate) fn new_identity(
    authority: &Issuer<'_, KeyPair>,
    node: NodeId,
    host: &str,
) -> Result<String, Error> {
    let mut names = vec![tls::node_name(node), host.to_owned()];
    names.extend(["localhost", "127.0.0.1"].into_iter().filter(|n| *n != host).map(String::from));
    let mut params = timeless_params(tls::node_name(node), names)?;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    let key = generate_key()?;
    Ok(params.signed_by(&key, authority)?.pem() + &key.serialize_pem())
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
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    Ok(params)
}
