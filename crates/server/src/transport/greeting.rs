//! The greeting, which is the first thing that each end sends inside TLS. It names the sender's
//! supported versions, cluster and node, and the connection's lane.
//!
//! The dialling node greets first, and sends no packet until it has received a greeting in return.
//! The accepting node does not trust the node id in a greeting, and checks it against the
//! certificate.

use std::io;
use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use waypoint_config::ClusterId;
use waypoint_node::{Lane, NodeId};
use waypoint_place::SUPPORTED_VERSIONS;

/// The greeting's own layout never changes, so that any two releases can report a mismatch.
const MAGIC: u64 = u64::from_be_bytes(*b"waypoint");
const GREETING_BYTES: usize = 8 + 4 + 16 + 4 + 1;

/// What follows the greetings on a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Carriage {
    Frames,
    /// See `far/`.
    Parcels,
    /// Parcels whose chunks should be fetched on many connections.
    Striped,
    /// Requests for the chunks of the other node's parcels.
    Chunks,
    /// See `delta/`.
    Deltas,
}

const CARRIAGES: [Carriage; 5] =
    [Carriage::Frames, Carriage::Parcels, Carriage::Striped, Carriage::Chunks, Carriage::Deltas];

#[derive(Clone, Copy)]
pub(super) struct Greeting {
    /// How many versions before its newest the sender also supports.
    pub earlier_versions: u16,
    pub version: u16,
    pub cluster: ClusterId,
    pub from: NodeId,
    pub lane: Lane,
    pub carriage: Carriage,
}

impl Greeting {
    pub fn new(cluster: ClusterId, from: NodeId, lane: Lane) -> Greeting {
        let (oldest, newest) = SUPPORTED_VERSIONS.into_inner();
        Greeting {
            earlier_versions: (newest - oldest).into(),
            version: newest.into(),
            cluster,
            from,
            lane,
            carriage: Carriage::Frames,
        }
    }

    pub async fn write(self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(GREETING_BYTES);
        bytes.put_u64(MAGIC);
        bytes.put_u16(self.earlier_versions);
        bytes.put_u16(self.version);
        bytes.put_u128(self.cluster.0);
        bytes.put_u32(self.from.0);
        bytes.put_u8(self.lane as u8 | (self.carriage as u8) << 4);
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
        let (earlier_versions, version) = (bytes.get_u16(), bytes.get_u16());
        let cluster = ClusterId(bytes.get_u128());
        let from = NodeId(bytes.get_u32());
        let kind = usize::from(bytes.get_u8());
        match Lane::ALL.get(kind & 0xf).zip(CARRIAGES.get(kind >> 4)) {
            Some((&lane, &carriage)) => {
                Ok(Greeting { earlier_versions, version, cluster, from, lane, carriage })
            }
            None => Err(refusal("it names a lane that does not exist".to_owned())),
        }
    }

    fn versions(self) -> RangeInclusive<u16> {
        self.version.saturating_sub(self.earlier_versions)..=self.version
    }

    pub fn check(self, own: Greeting) -> io::Result<()> {
        let Greeting { version, cluster, .. } = self;
        let (newest, ours) = (own.version, own.cluster);
        if !own.versions().any(|it| self.versions().contains(&it)) {
            return Err(refusal(format!(
                "it speaks version {version} of the peer protocol and this node speaks {newest}; \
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_release_is_accepted_if_it_still_supports_this_version() {
        let own = Greeting::new(ClusterId(7), NodeId(0), Lane::Normal);
        let later =
            |earlier_versions| Greeting { earlier_versions, version: own.version + 2, ..own };
        assert_eq!([1, 2].map(|it| later(it).check(own).is_ok()), [false, true]);
    }

    #[test]
    fn an_earlier_release_is_accepted_only_if_both_support_a_version() {
        let own = Greeting::new(ClusterId(7), NodeId(0), Lane::Normal);
        let releases = [(11, 0), (13, 0), (14, 1)].map(|(version, earlier_versions)| Greeting {
            version,
            earlier_versions,
            ..own
        });
        let agree =
            |own: Greeting| releases.map(|it| [it.check(own).is_ok(), own.check(it).is_ok()]);
        assert_eq!(agree(own), [[false; 2], [false; 2], [true; 2]]);
        assert_eq!(agree(Greeting { earlier_versions: 0, ..own }), [[false; 2]; 3]);
    }
}
