//! The task that dials one lane of one peer, and writes what is in its outbox.

use std::io::{self, IoSlice};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::client::TlsStream;
use waypoint_node::Lane;

use super::backoff::Backoff;
use super::dial::dial_lane;
use super::greeting::Carriage;
use super::outbox::Outbox;
use super::peers::Peer;
use super::socket::within;
use super::{Event, Payload, Shared, count, far, frame};

/// About this much is encrypted and written at a time, and then other tasks get a turn.
pub(super) const PIECE_BYTES: usize = 256 << 10;
/// A connection that lasted this long counts as a success, so the backoff is reset when it ends.
const SOUND_AFTER: Duration = Duration::from_secs(1);

/// The stream is boxed, because a future reserves space for it in every function that it passes
/// through.
pub(super) type Stream = Box<TlsStream<TcpStream>>;

pub(super) struct Link<P> {
    pub shared: Arc<Shared<P>>,
    pub peer: Arc<Peer<P>>,
    pub lane: Lane,
    pub outbox: Arc<Outbox<P>>,
    /// Whether it is a control lane that has worked. Others are dialled less often, because a whole cluster
    /// may be waiting for its nodes to start.
    is_urgent: bool,
}

pub(super) fn spawn<P: Payload>(
    shared: &Arc<Shared<P>>,
    peer: &Arc<Peer<P>>,
    lane: Lane,
) -> Arc<Outbox<P>> {
    let outbox = Arc::new(Outbox::new());
    let (shared, peer) = (shared.clone(), peer.clone());
    let runtime = shared.runtime.clone();
    let mut link = Link { shared, peer, lane, outbox: outbox.clone(), is_urgent: false };
    runtime.spawn(async move {
        let peer = link.peer.clone();
        tokio::select! {
            biased;
            _ = peer.removed.wait() => link.report_unreachable(),
            () = link.run() => {}
        }
    });
    outbox
}

impl<P: Payload> Link<P> {
    async fn run(&mut self) {
        let (mut backoff, mut was_wrong, peer) = (Backoff::default(), false, self.peer.clone());
        loop {
            self.outbox.wait_for_packets().await;
            let returned = peer.returned.notified();
            // Each stage is boxed, so that a link holds memory only for the one that it is in.
            let Err(error) = Box::pin(self.connect_and_send(&mut backoff)).await else { continue };
            // A mismatch is logged even during a backoff, because a peer that comes back with the
            // wrong binary was down just before.
            self.log_failure(&error, backoff.is_fresh() || !was_wrong);
            was_wrong = error.kind() == io::ErrorKind::InvalidData;
            self.report_unreachable();
            if error.kind() == io::ErrorKind::ConnectionRefused {
                (self.shared.sink)(Event::Refused(self.peer.id));
            }
            let mut wait = backoff.next_wait();
            if self.is_urgent && !was_wrong {
                wait = wait.min(self.shared.limits.redial_interval);
            }
            let _ = timeout(wait, returned).await;
        }
    }

    /// Succeeds when the connection has been closed for being idle, with nothing lost.
    async fn connect_and_send(&mut self, backoff: &mut Backoff) -> io::Result<()> {
        let (shared, limits) = (self.shared.clone(), &self.shared.limits);
        let interval = if self.is_urgent { limits.redial_interval } else { limits.connect_timeout };
        let may_stripe = shared.striped_links.available_permits() > 0;
        let dialling = Box::pin(dial_lane(&shared, &self.peer, self.lane, interval, may_stripe));
        let (mut stream, carriage) = dialling.await.inspect_err(|_| {
            count(&self.shared.counters.packets_dropped, self.outbox.take().packets.len());
        })?;
        let connected_at = Instant::now();
        self.is_urgent = self.lane == Lane::Control;
        let _permit = (carriage == Carriage::Striped).then(|| shared.striped_links.try_acquire());
        let outcome = match carriage {
            Carriage::Frames => self.send_until_idle(&mut stream).await,
            _ => Box::pin(far::send_until_idle(self, &mut stream)).await,
        };
        if outcome.is_ok() || connected_at.elapsed() >= SOUND_AFTER {
            *backoff = Backoff::default();
        }
        outcome?;
        within(self.shared.limits.delivery_timeout, close(stream)).await
    }

    async fn send_until_idle(&self, stream: &mut Stream) -> io::Result<()> {
        let idle_period = self.shared.limits.idle_period;
        // The timer is set once in each period, because resetting it at every write would cost too
        // much.
        let mut period = pin!(sleep(idle_period));
        let mut was_used = false;
        let lease = self.shared.roster.enrol(&self.shared.limits);
        loop {
            tokio::select! {
                biased;
                // The peer sends nothing after its greeting, so a read completes only if the
                // connection has failed.
                outcome = stream.read_u8() => {
                    return Err(outcome.err().unwrap_or(io::Error::other("it spoke out of turn")));
                }
                () = self.outbox.wait_for_packets() => {
                    was_used = true;
                    self.send_queued(stream).await?;
                    lease.renew();
                }
                () = lease.ended.notified() => return Ok(()),
                () = &mut period => {
                    if !std::mem::take(&mut was_used) {
                        return Ok(());
                    }
                    period.as_mut().reset(Instant::now() + idle_period);
                }
            }
        }
    }

    /// The packets that are to be sent, and their size.
    pub fn take_queued(&self) -> (Vec<P>, usize) {
        let queue = self.outbox.take();
        if queue.has_overflowed {
            // Dropped packets are reported here and not at each drop, because the queue now has
            // room for the node to send them again.
            self.report_unreachable();
        }
        let (mut packets, mut bytes) = (queue.packets, 0);
        packets.retain(|packet| {
            let size = frame::size_bytes(packet);
            let fits = size <= self.shared.limits.packet_bytes;
            if fits {
                bytes += size
            } else {
                self.report_too_large(size)
            }
            fits
        });
        count(&self.shared.counters.packets_sent, packets.len());
        (packets, bytes)
    }

    async fn send_queued(&self, stream: &mut Stream) -> io::Result<()> {
        let (packets, bytes) = self.take_queued();
        count(&self.shared.counters.bytes_sent, bytes);
        let headers = frame::headers(&packets);
        self.write(stream, &mut frame::slices(&packets, &headers, PIECE_BYTES)).await
    }

    /// Writes the slices a piece at a time. TLS copies them directly into its records.
    async fn write(&self, stream: &mut Stream, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        while !slices.is_empty() {
            let piece = first_piece(slices);
            let write = async {
                let written = stream.write_vectored(piece).await?;
                stream.flush().await.map(|()| written)
            };
            match within(self.shared.limits.write_timeout, write).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut slices, written),
            }
            if !slices.is_empty() {
                yield_now().await;
            }
        }
        Ok(())
    }

    fn report_too_large(&self, size: usize) {
        tracing::error!(peer = %self.peer.id, size, "dropped a packet too large to send");
        count(&self.shared.counters.packets_dropped, 1);
        self.report_unreachable();
    }

    fn report_unreachable(&self) {
        (self.shared.sink)(Event::Unreachable(self.peer.id));
    }

    /// A peer that is down is normal, and is logged only at debug level. A peer with the wrong
    /// certificate, cluster or version needs an operator's attention, so it gets one warning.
    fn log_failure(&self, error: &io::Error, is_first: bool) {
        let Peer { id, address, .. } = &*self.peer;
        if is_first && error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!("what answers at {address} cannot be accepted as {id}: {error}");
        } else {
            tracing::debug!(lane = ?self.lane, "cannot reach {id} at {address}: {error}");
        }
    }
}

fn first_piece<'a, 'b>(slices: &'a [IoSlice<'b>]) -> &'a [IoSlice<'b>] {
    let mut bytes = 0;
    let fills_piece = |slice: &IoSlice<'_>| {
        bytes += slice.len();
        bytes >= PIECE_BYTES
    };
    slices.iter().position(fills_piece).map_or(slices, |last| &slices[..=last])
}

/// Closes the connection and waits for the peer to close its end. The peer does so only after it
/// has read everything, so packets on the next connection cannot overtake those on this one.
async fn close(mut stream: Stream) -> io::Result<()> {
    stream.shutdown().await?;
    stream.read(&mut [0]).await.map(drop)
}
