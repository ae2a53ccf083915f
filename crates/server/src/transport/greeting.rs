//! The greeting, which is the first thing that each end sends inside TLS. It names the sender's
//! protocol version, cluster and node, and the connection's lane.
//!
//! The dialling node greets first, and sends no packet until it has received a greeting in return.
//! The accepting node does not trust the node id in a greeting, and checks it against the
//! certificate.

use std::io;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use waypoint_config::ClusterId;
use waypoint_node::{Lane, NodeId, PROTOCOL_VERSION};

/// The version of the peer protocol. The greeting's own layout never changes, so that any two
/// releases can report a mismatch.
pub(super) const VERSION: u32 = PROTOCOL_VERSION as u32;
const MAGIC: u64 = u64::from_be_bytes(*b"waypoint");
const GREETING_BYTES: usize = 8 + 4 + 16 + 4 + 1;

#[derive(Clone, Copy)]
pub(super) struct Greeting {
    pub version: u32,
    pub cluster: ClusterId,
    pub from: NodeId,
    pub lane: Lane,
}

impl Greeting {
    pub fn new(cluster: ClusterId, from: NodeId, lane: Lane) -> Greeting {
        Greeting { version: VERSION, cluster, from, lane }
    }

    pub async fn write(self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(GREETING_BYTES);
        bytes.put_u64(MAGIC);
        bytes.put_u32(self.version);
        bytes.put_u128(self.cluster.0);
        bytes.put_u32(self.from.0);
        bytes.put_u8(self.lane as u8);
        stream.write_all(&bytes).await?;
        stream.flush().await
    }

    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Greeting> {
        let mut bytes = [0; GREETING_BYTES];
        stream.read_exact(&mut bytes).await?;
        let mut bytes = &bytes[..];
        if bytes.get_u64() != MAGIC {
            return Err(refusal("it does not speak Waypoint's peer protocol".to_owned()));
        }
        let version = bytes.get_u32();
        let cluster = ClusterId(bytes.get_u128());
        let from = NodeId(bytes.get_u32());
        match Lane::ALL.get(usize::from(bytes.get_u8())) {
            Some(&lane) => Ok(Greeting { version, cluster, from, lane }),
            None => Err(refusal("it names a lane that does not exist".to_owned())),
        }
    }

    pub fn check(self, ours: ClusterId) -> io::Result<()> {
        let Greeting { version, cluster, .. } = self;
        if version != VERSION {
            return Err(refusal(format!(
                "it speaks version {version} of the peer protocol and this node speaks {VERSION}; \
                 run the same release on both"
            )));
        }
        if cluster != ours {
            return Err(refusal(format!("it belongs to cluster {cluster}, not to {ours}")));
        }
        Ok(())
    }
}

/// Makes an error of the kind that TLS uses for a bad certificate. That kind means that the other
/// end is misconfigured, and not merely down.
pub(super) fn refusal(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
