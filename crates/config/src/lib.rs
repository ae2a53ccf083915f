//! The cluster directory: all that a node or a client needs in order to find and trust the others.
//!
//! ```text
//! DIR/cluster.json                   the cluster's id, and a map to start from
//! DIR/credentials/ca.pem             the certificate that nodes and clients trust
//! DIR/credentials/ca.key             secret: signs the nodes' certificates, and can issue an operator's token
//! DIR/credentials/n0.pem, n1.pem, …  secret: each node's certificate and key
//! DIR/credentials/operator.token     secret: the operator's bearer token, which no node needs
//! DIR/credentials/founding.ticket    lets the first command found the cluster, and is then deleted
//! DIR/restore/                       a backup or its address, until a restored cluster has loaded it
//! DIR/waypoint.toml                  optional: the operator's settings, which the server reads
//! DIR/n0.started, …                  each node's watermark, which the server keeps
//! DIR/n0/, DIR/n0.pid, …             each node's data, by default; not this crate's concern
//! ```
//!
//! Nothing in it names a path, so it can be copied as it is to other hosts. A secret is read only
//! when it is asked for, so a client's copy can leave out the keys. An owner, who has a token of
//! its own, needs only `cluster.json` and `ca.pem`.

mod address;
mod authority;
mod backup;
mod cluster;
mod credentials;
mod error;
mod files;
mod members;
mod options;
mod proof;
mod scope;
mod signature;
mod ticket;
mod tls;
mod token;
mod written_map;

pub use address::is_loopback;
pub use authority::{Authorities, Countersigner};
pub use backup::{
    Backup, BackupFile, BackupWriter, BucketUrl, FileWriter, Location, Part, SPAN_BYTES,
    WaitingHook,
};
pub use cluster::{Cluster, ClusterId};
pub use error::Error;
pub use members::check_node;
pub use options::{DEFAULT_BASE_PORT, DEFAULT_CAPACITY, InitOptions};
pub use proof::{node_proof, token_id};
pub use signature::{NodeSigner, Signed};
pub use ticket::Ticket;
pub use tls::{PeerTls, certificate_names, server_name};
pub use token::Token;
