//! Makes a cluster directory, and opens one.

use std::fs::{self, DirBuilder};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::{fmt, str};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use waypoint_map::{ClusterMap, Milestones, NodeEntry, NodeId};

use crate::files::{self, Layout, PUBLIC, SECRET_DIRECTORY};
use crate::{Backup, Error, InitOptions, Token, address, credentials};

const FORMAT: u32 = 4;

/// A random number that `init` draws. It distinguishes this cluster's peers and data from any
/// other's. A restored cluster draws only the lower half: see [`ClusterId::lineage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterId(pub u128);

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Description {
    format: u32,
    id: ClusterId,
    /// See [`checksum`].
    checksum: u32,
    #[serde(with = "crate::written_map")]
    map: ClusterMap,
    /// Those of the map that added nodes, by which a node knows the data of a namesake.
    #[serde(default, skip_serializing_if = "Milestones::is_empty")]
    milestones: Milestones,
}

/// What every format of `cluster.json` has.
#[derive(Deserialize)]
struct Header {
    format: u32,
}

#[derive(Clone, Debug)]
pub struct Cluster {
    pub(crate) layout: Layout,
    description: Description,
}

impl Cluster {
    /// The directory must be new or empty.
    pub fn init(dir: &Path, options: &InitOptions) -> Result<Cluster, Error> {
        Cluster::create(dir, options.to_map()?, None)
    }

    /// Like `init`, with the backup's places and capacities in place of those in the options. The
    /// directory keeps a copy of the backup, or its address in a bucket, until the nodes have loaded it.
    pub fn restore(dir: &Path, options: &InitOptions, backup: &Backup) -> Result<Cluster, Error> {
        let map = backup.map().restored_on(options.to_nodes()?);
        Cluster::create(dir, map.map_err(|it| Error::BadOptions(it.to_string()))?, Some(backup))
    }

    fn create(dir: &Path, map: ClusterMap, backup: Option<&Backup>) -> Result<Cluster, Error> {
        let mut id = ClusterId(credentials::random_bits()?);
        if let Some(original) = backup.map(Backup::cluster).transpose()? {
            id.0 = u128::from(original.lineage()) << u64::BITS | u128::from(id.0 as u64);
        }
        let layout = Layout { root: dir.to_owned() };
        let cluster = Cluster { layout, description: Description::new(id, map) };
        cluster.claim_directory()?;
        cluster.write(backup).inspect_err(|_| {
            // Leaves the directory empty, so that `init` can be tried again.
            cluster.discard_ticket_stub();
            let _ = fs::remove_file(cluster.layout.description());
            let _ = fs::remove_dir_all(cluster.layout.credentials());
            let _ = fs::remove_dir_all(cluster.layout.restore());
        })?;
        Ok(cluster)
    }

    pub fn open(dir: &Path) -> Result<Cluster, Error> {
        let layout = Layout { root: dir.to_owned() };
        let path = layout.description();
        let json = fs::read(&path).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Error::NotACluster(dir.to_owned()),
            _ => Error::io("read", &path, cause),
        })?;
        if let Ok(Header { format: found }) = serde_json::from_slice(&json)
            && found != FORMAT
        {
            return Err(Error::OtherFormat { path, found, wanted: FORMAT });
        }
        let mut description: Description =
            serde_json::from_slice(&json).map_err(|error| Error::damaged(&path, error))?;
        // The checksum covers what was written, which may lack some of this release's fields.
        if serde_json::from_slice(&json).ok().map(checksum) != Some(description.checksum) {
            let reason = "its checksum is wrong, and only its addresses may be edited";
            return Err(Error::damaged(&path, reason));
        }
        description.check().map_err(|reason| Error::damaged(&path, reason))?;
        description.map.milestones = description.milestones.clone();
        Ok(Cluster { layout, description })
    }

    /// Whether `init` has finished in this directory.
    pub fn exists(dir: &Path) -> bool {
        Layout { root: dir.to_owned() }.description().exists()
    }

    pub fn dir(&self) -> &Path {
        &self.layout.root
    }

    pub fn id(&self) -> ClusterId {
        self.description.id
    }

    /// The map as `init` made it, or as it was last recorded here. It has no tokens, so a node uses
    /// it only to find its peers.
    pub fn map(&self) -> &ClusterMap {
        &self.description.map
    }

    /// Atomically replaces the map in `cluster.json`, if this one is newer. It takes a lock,
    /// because a node and a command may do this at the same time.
    pub fn record_map(&mut self, map: ClusterMap) -> Result<(), Error> {
        self.record_below(map.version, map)
    }

    /// Records a map although it is older, because the cluster has abandoned the other's history.
    pub fn replace_map(&mut self, abandoned: &ClusterMap, map: ClusterMap) -> Result<(), Error> {
        self.record_below(abandoned.version + 1, map)
    }

    fn record_below(&mut self, version: u64, mut map: ClusterMap) -> Result<(), Error> {
        let _lock = files::lock(self.dir())?;
        *self = Cluster::open(self.dir())?;
        // A node that is added again replaces its namesake, whose history may have got further.
        let has_namesake = map.node_ids().any(|node| map.has_namesake_in(self.map(), node));
        if version <= self.map().version && !has_namesake {
            return Ok(());
        }
        // Most routes send the map without them.
        if map.milestones.is_empty() {
            map.milestones = self.map().milestones.clone();
        }
        self.description = Description::new(self.id(), map);
        files::replace(&self.layout.description(), PUBLIC, &self.description.to_json())
    }

    pub fn find_node(&self, name: &str) -> Result<NodeId, Error> {
        self.map().find_node(name).ok_or_else(|| self.unknown_node(name))
    }

    pub fn node(&self, node: NodeId) -> Result<&NodeEntry, Error> {
        self.map().node(node).ok_or_else(|| self.unknown_node(&node.to_string()))
    }

    pub fn peer_listen_address(&self, node: NodeId) -> Result<SocketAddr, Error> {
        let node = self.node(node)?;
        self.listen_address(&node.host, &node.peer_address)
    }

    pub fn http_listen_address(&self, node: NodeId) -> Result<SocketAddr, Error> {
        let node = self.node(node)?;
        self.listen_address(&node.host, &node.http_address)
    }

    /// The HTTP API is plain on loopback, and over TLS everywhere else.
    pub fn http_uses_tls(&self, node: NodeId) -> bool {
        !self.node(node).is_ok_and(|node| address::is_loopback(&node.host))
    }

    /// The operator's token.
    pub fn token(&self) -> Result<Token, Error> {
        let path = self.layout.token();
        let token = str::from_utf8(&files::read(&path)?).ok().and_then(Token::parse);
        token.ok_or_else(|| Error::damaged(&path, "it holds no token"))
    }

    /// Whether this is the token in the directory.
    pub fn has_token(&self, token: &Token) -> bool {
        self.token().is_ok_and(|it| it.hash() == token.hash())
    }

    /// Call this while holding [`Cluster::lock_credentials`].
    pub fn replace_token(&self, token: &Token) -> Result<(), Error> {
        files::replace(&self.layout.token(), files::SECRET, &format!("{}\n", token.expose()))
    }

    fn listen_address(&self, host: &str, address: &str) -> Result<SocketAddr, Error> {
        address::to_listen_on(host, address).ok_or_else(|| {
            Error::damaged(&self.layout.description(), format!("{address:?} has no port"))
        })
    }

    fn unknown_node(&self, name: &str) -> Error {
        Error::UnknownNode { name: name.to_owned(), last: self.map().nodes.len() - 1 }
    }

    /// Reserves the directory. Of two concurrent `init` commands, only one can create the
    /// credentials directory.
    fn claim_directory(&self) -> Result<(), Error> {
        let dir = self.dir();
        if Cluster::exists(dir) {
            return Err(Error::AlreadyInitialised(dir.to_owned()));
        }
        if !files::is_new_or_empty(dir)? {
            return Err(Error::NotEmpty(dir.to_owned()));
        }
        let path = self.layout.credentials();
        let created = DirBuilder::new().mode(SECRET_DIRECTORY).create(&path);
        created.map_err(|cause| Error::io("create", &path, cause))
    }

    /// `cluster.json` comes last, so a directory that has it is complete.
    fn write(&self, backup: Option<&Backup>) -> Result<(), Error> {
        backup.map_or(Ok(()), |backup| backup.keep_in(&self.layout.restore()))?;
        self.write_ticket()?;
        credentials::write(&self.layout, self.id(), self.map())?;
        files::create(&self.layout.description(), PUBLIC, &self.description.to_json())?;
        files::sync_directory(self.dir())
    }
}

impl Description {
    /// The tokens are left out, because every owner has a copy of the file.
    fn new(id: ClusterId, map: ClusterMap) -> Description {
        let milestones = map.milestones.only_additions();
        let map = ClusterMap { access: Default::default(), milestones: milestones.clone(), ..map };
        let description = Description { format: FORMAT, id, checksum: 0, map, milestones };
        Description { checksum: checksum(json!(description)), ..description }
    }

    fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a map is plain data") + "\n"
    }

    /// Validates the contents, because people edit this file and other code uses its numbers as
    /// indexes.
    fn check(&self) -> Result<(), String> {
        let map = &self.map;
        if map.nodes.is_empty()
            || map.registrars().is_empty()
            || map.first_places as usize > map.places.len()
        {
            return Err("it lacks nodes or places".to_owned());
        }
        let mut replicas = map.places.iter().flat_map(|place| &place.replicas);
        match replicas.find(|node| node.0 as usize >= map.nodes.len()) {
            Some(node) => Err(format!("a replica is on {node}, which is not listed")),
            None => Ok(()),
        }
    }
}

/// The CRC-32 of the id and the map, as compact JSON with sorted keys. It leaves out the hosts and
/// addresses, because a machine may need its own way to reach a node. The Python client does the same.
fn checksum(description: Value) -> u32 {
    let mut covered = json!([description["id"], description["map"]]);
    let nodes = covered.pointer_mut("/1/nodes").and_then(Value::as_array_mut);
    for node in nodes.into_iter().flatten().filter_map(Value::as_object_mut) {
        node.extend(["host", "peer_address", "http_address"].map(|key| (key.into(), "".into())));
    }
    covered.sort_all_objects();
    crc32fast::hash(covered.to_string().as_bytes())
}

impl ClusterId {
    /// What a cluster has in common with those that are restored from its backups.
    pub fn lineage(self) -> u64 {
        (self.0 >> u64::BITS) as u64
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> String {
        id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<ClusterId, Self::Error> {
        u128::from_str_radix(&text, 16).map(ClusterId)
    }
}
