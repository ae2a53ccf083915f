//! The receiver's end: it reads parcels, has their chunks fetched, and delivers their packets in order.

use std::io;

use bytes::Bytes;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, split};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;
use waypoint_node::Lane;

use super::fetch::{Wanted, fetch_all};
use super::parcel::{self, ChunkHash, Part};
use crate::transport::frame::{self, Batch};
use crate::transport::greeting::Carriage;
use crate::transport::inbound::{ARRIVING_INTERVAL, deliver};
use crate::transport::peers::Peer;
use crate::transport::{Event, Gauge, Payload, Shared, count};

/// With 0.5% loss and a round trip of 80 ms, CUBIC gets about 2 Mbit/s from each connection.
pub(in crate::transport) const STRIPES: usize = 32;
/// So many parcels may wait behind one whose chunks are being fetched. Theirs are fetched meanwhile too.
const READ_AHEAD_PARCELS: usize = 32;
/// A smaller parcel may pass a link that loses all large packets, and so is no sign that chunks are arriving.
const PROGRESS_BYTES_MIN: usize = 10_000;

pub(super) struct Receiver<'a, P> {
    pub shared: &'a Shared<P>,
    pub peer: &'a Peer<P>,
    pub lane: Lane,
    /// Since when bytes have been arriving, and the node has heard nothing of them.
    arriving_since: Mutex<Option<Instant>>,
}

enum Frame {
    Whole(Bytes),
    Chunks(Vec<oneshot::Receiver<Bytes>>),
}

/// Succeeds when the peer has closed the connection in good order.
pub(in crate::transport) async fn receive_all<P: Payload>(
    shared: &Shared<P>,
    peer: &Peer<P>,
    (lane, carriage): (Lane, Carriage),
    stream: impl AsyncRead + AsyncWrite,
) -> io::Result<()> {
    let receiver = Receiver { shared, peer, lane, arriving_since: Mutex::default() };
    let permit = shared.striped_links.try_acquire().ok().filter(|_| carriage == Carriage::Striped);
    let (stripes, requests_max) =
        if permit.is_some() { (STRIPES, 1) } else { (1, Semaphore::MAX_PERMITS) };
    let (fetchers, queues): (Vec<_>, Vec<_>) =
        (0..stripes).map(|_| mpsc::unbounded_channel()).unzip();
    let fetching =
        Vec::from_iter(queues.into_iter().map(|wanted| fetch_all(&receiver, wanted, requests_max)));
    let ((reader, writer), (read, unfinished)) = (split(stream), mpsc::channel(READ_AHEAD_PARCELS));
    tokio::try_join!(
        receiver.read_parcels(reader, fetchers, read),
        try_join_all(fetching),
        receiver.finish_parcels(unfinished, writer)
    )
    .map(drop)
}

impl<P> Receiver<'_, P> {
    pub fn note_read(&self, bytes: usize, is_progress: bool) {
        count(&self.shared.counters.bytes_received, bytes);
        let mut since = self.arriving_since.lock();
        if is_progress && since.get_or_insert_with(Instant::now).elapsed() >= ARRIVING_INTERVAL {
            *since = Some(Instant::now());
            (self.shared.sink)(Event::Arriving(self.peer.id, self.lane));
        }
    }
}

impl<P: Payload> Receiver<'_, P> {
    async fn read_parcels(
        &self,
        reader: impl AsyncRead + Unpin,
        fetchers: Vec<mpsc::UnboundedSender<Wanted>>,
        read: mpsc::Sender<Vec<Frame>>,
    ) -> io::Result<()> {
        let (mut reader, mut turn) = (BufReader::new(reader), 0);
        let mut find = |hash: ChunkHash| {
            let (slot, chunk) = oneshot::channel();
            match self.shared.chunks.lock().get(&hash) {
                Some(known) => drop(slot.send(known)),
                None => {
                    turn = (turn + 1) % fetchers.len();
                    let _ = fetchers[turn].send((hash, slot));
                }
            }
            chunk
        };
        let limits = &self.shared.limits;
        while !tokio::time::timeout(limits.longest_silence(), reader.fill_buf()).await??.is_empty()
        {
            let mut so_far = 0;
            let note_read = |bytes| {
                so_far += bytes;
                self.note_read(bytes, so_far >= PROGRESS_BYTES_MIN)
            };
            let block = parcel::read_block(&mut reader, limits.packet_bytes, note_read).await?;
            let parts: Vec<Part<'_>> = postcard::from_bytes(&block).map_err(io::Error::other)?;
            let frames = Vec::from_iter(parts.into_iter().map(|part| match part {
                Part::Whole(frame) => Frame::Whole(Bytes::copy_from_slice(frame)),
                Part::Listed(hashes) => Frame::Chunks(hashes.into_iter().map(&mut find).collect()),
            }));
            if !frames.is_empty() {
                let _ = read.send(frames).await;
            }
        }
        Ok(())
    }

    async fn finish_parcels(
        &self,
        mut unfinished: mpsc::Receiver<Vec<Frame>>,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let received = &self.shared.counters.bytes_received;
        while let Some(parcel) = unfinished.recv().await {
            let (mut frames, mut gauge) = (Vec::new(), None);
            for frame in parcel {
                frames.push(match frame {
                    Frame::Whole(bytes) => bytes,
                    Frame::Chunks(chunks) => {
                        gauge.get_or_insert_with(|| Gauge::start(received));
                        try_join_all(chunks).await.map_err(io::Error::other)?.concat().into()
                    }
                });
            }
            if let Some(gauge) = gauge {
                (self.shared.sink)(gauge.finish(self.peer.id, received));
                writer.write_u8(0).await?;
                writer.flush().await?;
            }
            let packet = P::assemble(&mut frames)?;
            let packet = packet.ok_or_else(|| io::Error::other("a parcel lacks a frame"))?;
            let bytes = frame::size_bytes(&packet);
            // The node is waiting for the later parcels too.
            self.arriving_since.lock().take_if(|_| unfinished.is_empty());
            deliver(self.shared, self.peer.id, self.lane, Batch { packets: vec![packet], bytes })
                .await;
        }
        writer.shutdown().await
    }
}
