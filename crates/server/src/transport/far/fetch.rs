//! One connection on which a receiver fetches chunks. It is open only while it is in use.

use std::io;
use std::pin::pin;

use bytes::Bytes;
use futures_util::FutureExt;
use tokio::io::{AsyncWriteExt, BufWriter, split};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::parcel::{self, CHUNK_BYTES_MAX, ChunkHash};
use super::receive::Receiver;
use crate::transport::dial::dial_for_chunks;

/// A chunk to fetch, and where to put it.
pub type Wanted = (ChunkHash, oneshot::Sender<Bytes>);

/// It has at most `requests_max` unanswered, so that it leaves room in the window for other connections.
pub async fn fetch_all<P>(
    receiver: &Receiver<'_, P>,
    mut wanted: mpsc::UnboundedReceiver<Wanted>,
    requests_max: usize,
) -> io::Result<()> {
    let Receiver { shared, peer, lane, .. } = *receiver;
    while let Some(first) = wanted.recv().await {
        let (mut reader, writer) = split(Box::pin(dial_for_chunks(shared, peer, lane)).await?);
        let (asked, mut awaited) = mpsc::channel(requests_max);
        let asking = async {
            let (asked, mut writer, mut next) = (asked, BufWriter::new(writer), Some(first));
            while let Some((hash, slot)) = next {
                let mut room = pin!(async { (asked.reserve().await, peer.window.take().await) });
                let (place, seat) = match room.as_mut().now_or_never() {
                    Some(room) => room,
                    None => {
                        writer.flush().await?;
                        room.await
                    }
                };
                place.map_err(io::Error::other)?.send((hash, slot, seat));
                writer.write_all(&hash).await?;
                if wanted.is_empty() {
                    writer.flush().await?;
                }
                next = timeout(shared.limits.idle_period, wanted.recv()).await.unwrap_or(None);
            }
            io::Result::Ok(())
        };
        let reading = async {
            while let Some((hash, slot, seat)) = awaited.recv().await {
                let note_read = |bytes| receiver.note_read(bytes, true);
                let block = parcel::read_block(&mut reader, CHUNK_BYTES_MAX as usize, note_read);
                let chunk = Bytes::from(timeout(shared.limits.write_timeout, block).await??);
                seat.note_answer(*peer.round_trip.lock());
                if parcel::hash(&chunk) != hash {
                    return Err(io::Error::other("a chunk is not the one that was asked for"));
                }
                shared.chunks.lock().insert(hash, chunk.clone(), shared.limits.chunk_cache_bytes);
                let _ = slot.send(chunk);
            }
            Ok(())
        };
        tokio::try_join!(asking, reading)?;
    }
    Ok(())
}
