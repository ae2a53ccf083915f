//! The sender's end: it writes parcels, and gives out their chunks until it has the receipts.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::parcel::{self, ChunkHash, Part};
use crate::transport::distance::Lookout;
use crate::transport::outbound::{Link, PIECE_BYTES, Stream};
use crate::transport::peers::Peer;
use crate::transport::socket::within;
use crate::transport::{Gauge, Payload, Shared, count};

/// By lane. A smaller frame is not worth a round trip, or must not give way to other traffic as chunks do.
const LISTED_BYTES_MIN: [usize; 3] = [usize::MAX, 1 << 20, 128 << 10];
/// No parcel is written while those that await receipts list this much.
const AWAITED_BYTES_MAX: usize = 16 << 20;
/// While a receipt is awaited, only writing can show that the connection has failed.
const TEST_INTERVAL: Duration = Duration::from_secs(1);

type Chunks = HashMap<ChunkHash, Bytes>;

/// The chunks that one peer may fetch, by parcel.
#[derive(Default)]
pub(in crate::transport) struct Shelf(Mutex<Vec<Weak<Chunks>>>);

impl Shelf {
    fn add(&self, chunks: &Arc<Chunks>) {
        let mut parcels = self.0.lock();
        parcels.retain(|it| it.strong_count() > 0);
        parcels.push(Arc::downgrade(chunks));
    }

    fn get(&self, hash: &ChunkHash) -> Option<Bytes> {
        self.0.lock().iter().find_map(|chunks| chunks.upgrade()?.get(hash).cloned())
    }
}

/// A parcel whose receipt has yet to come.
struct Awaited {
    _chunks: Arc<Chunks>,
    bytes: usize,
    gauge: Gauge,
}

/// Lets chunks refer to a packet's frame without copying it.
struct FrameOf<P>(Arc<P>, usize);

impl<P: Payload> AsRef<[u8]> for FrameOf<P> {
    fn as_ref(&self) -> &[u8] {
        self.0.frames().nth(self.1).expect("the packet has that frame")
    }
}

/// Also returns if the peer proves to be near, so that the lane is dialled again.
pub(in crate::transport) async fn send_until_idle<P: Payload>(
    link: &Link<P>,
    stream: &mut Stream,
) -> io::Result<()> {
    let Shared { limits, counters, roster, sink, .. } = &*link.shared;
    let (lease, mut awaited) = (roster.enrol(limits), VecDeque::<Awaited>::new());
    let (mut packets, mut lookout) = (VecDeque::new(), Lookout::new());
    loop {
        let has_room = awaited.iter().map(|it| it.bytes).sum::<usize>() < AWAITED_BYTES_MAX;
        if let Some(packet) = packets.pop_front_if(|_| has_room) {
            awaited.extend(write_parcel(link, stream, packet).await?);
            continue;
        }
        let is_idle = awaited.is_empty();
        let is_near = lookout.look(&link.shared, &link.peer, stream);
        if is_near && is_idle {
            return Ok(());
        }
        tokio::select! {
            biased;
            receipt = stream.read_u8() => {
                receipt?;
                let parcel = awaited.pop_front().ok_or(io::Error::other("it spoke out of turn"))?;
                sink(parcel.gauge.finish(link.peer.id, &counters.bytes_sent));
            }
            () = link.outbox.wait_for_packets(), if packets.is_empty() && !is_near => {
                packets = link.take_queued().0.into();
                lease.renew();
            }
            () = lease.ended.notified(), if is_idle => return Ok(()),
            () = sleep(limits.idle_period), if is_idle => return Ok(()),
            () = sleep(TEST_INTERVAL), if !is_idle => write_parts(link, stream, &[]).await?,
        }
    }
}

async fn write_parcel<P: Payload>(
    link: &Link<P>,
    stream: &mut Stream,
    packet: P,
) -> io::Result<Option<Awaited>> {
    let (packet, mut chunks, mut bytes) = (Arc::new(packet), Chunks::default(), 0);
    let mut parts = Vec::from_iter(packet.frames().map(|frame| Part::Whole(frame)));
    for (index, part) in parts.iter_mut().enumerate() {
        if matches!(part, Part::Whole(frame) if frame.len() >= LISTED_BYTES_MIN[link.lane as usize])
        {
            let frame = Bytes::from_owner(FrameOf(packet.clone(), index));
            bytes += frame.len();
            let cut = spawn_blocking(move || parcel::cut(&frame)).await?;
            *part = Part::Listed(cut.iter().map(|(hash, _)| *hash).collect());
            chunks.extend(cut);
        }
    }
    let awaited = (bytes > 0).then(|| {
        let chunks = Arc::new(chunks);
        link.peer.shelf.add(&chunks);
        Awaited { _chunks: chunks, bytes, gauge: Gauge::start(&link.shared.counters.bytes_sent) }
    });
    write_parts(link, stream, &parts).await.map(|()| awaited)
}

async fn write_parts<P>(link: &Link<P>, stream: &mut Stream, parts: &[Part<'_>]) -> io::Result<()> {
    let parcel = postcard::to_extend(parts, Vec::new()).map_err(io::Error::other)?;
    write_block(&link.shared, stream, &parcel).await
}

async fn write_block<P>(
    shared: &Shared<P>,
    stream: &mut (impl AsyncWrite + Unpin),
    bytes: &[u8],
) -> io::Result<()> {
    let block = parcel::block(bytes)?;
    count(&shared.counters.bytes_sent, block.len());
    for piece in block.chunks(PIECE_BYTES) {
        let write = async {
            stream.write_all(piece).await?;
            stream.flush().await
        };
        within(shared.limits.write_timeout, write).await?;
    }
    Ok(())
}

/// Answers each hash with its chunk, until the connection ends.
pub(in crate::transport) async fn serve_chunks<P>(
    shared: &Shared<P>,
    peer: &Peer<P>,
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut hash = ChunkHash::default();
    loop {
        within(shared.limits.longest_silence(), stream.read_exact(&mut hash)).await?;
        let chunk = peer.shelf.get(&hash).ok_or(io::ErrorKind::NotFound)?;
        write_block(shared, &mut stream, &chunk).await?;
    }
}
