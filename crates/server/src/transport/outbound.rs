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
use super::distance::Lookout;
use super::greeting::Carriage;
use super::outbox::Outbox;
use super::peers::Peer;
use super::socket::within;
use super::{Event, Payload, Shared, count, delta, far, frame};

/// About this much is encrypted and written at a time, and then other tasks get a turn.
pub(super) const PIECE_BYTES: usize = 256 << 10;
/// A connection that lasted this long counts as a success, so the backoff is reset when it ends.
const SOUND_AFTER: Duration = Duration::from_secs(1);
/// A sender of deltas asks for a receipt at least this often, so that it can let go of their originals.
const SETTLE_INTERVAL: Duration = Duration::from_secs(1);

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

    /// Succeeds when the connection has been closed with nothing lost, because it was idle or its peer proved to be near.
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
            Carriage::Frames => self.send_until_idle(&mut stream, None).await,
            Carriage::Deltas => {
                let deltas = delta::Sender::new(shared.originals.clone(), self.peer.id);
                self.send_until_idle(&mut stream, Some(deltas)).await
            }
            _ => Box::pin(far::send_until_idle(self, &mut stream)).await,
        };
        if outcome.is_ok() || connected_at.elapsed() >= SOUND_AFTER {
            *backoff = Backoff::default();
        }
        outcome?;
        within(self.shared.limits.delivery_timeout, close(stream)).await
    }

    async fn send_until_idle(
        &self,
        stream: &mut Stream,
        mut deltas: Option<delta::Sender>,
    ) -> io::Result<()> {
        let idle_period = self.shared.limits.idle_period;
        // The timer is set once in each period, because resetting it at every write would cost too
        // much.
        let mut period = pin!(sleep(idle_period));
        let mut settling = pin!(sleep(SETTLE_INTERVAL));
        let (mut was_used, mut lookout) = (false, Lookout::new());
        let lease = self.shared.roster.enrol(&self.shared.limits);
        loop {
            let is_unsettled = deltas.as_ref().is_some_and(|deltas| !deltas.is_settled());
            tokio::select! {
                biased;
                deltas = read_replies(stream, deltas.as_mut()) => {
                    self.send(stream, &deltas?.answer()?).await?
                }
                () = &mut settling, if is_unsettled => {
                    self.send(stream, deltas.as_mut().and_then(|it| it.settle()).as_slice()).await?;
                    settling.as_mut().reset(Instant::now() + SETTLE_INTERVAL);
                }
                () = self.outbox.wait_for_packets() => {
                    was_used = true;
                    let at = std::time::Instant::now();
                    self.send_queued(stream, deltas.as_mut()).await?;
                    crate::x::since(["sendC", "sendN", "sendB"][self.lane as usize], at);
                    lease.renew();
                    lookout.look(&self.shared, &self.peer, stream);
                }
                () = lease.ended.notified() => break,
                () = &mut period => {
                    if !std::mem::take(&mut was_used) {
                        break;
                    }
                    period.as_mut().reset(Instant::now() + idle_period);
                }
            }
        }
        if let Some(deltas) = &mut deltas {
            self.send(stream, deltas.settle().as_slice()).await?;
            self.answer_until(stream, deltas, delta::Sender::is_settled).await?;
        }
        Ok(())
    }

    async fn answer_until(
        &self,
        stream: &mut Stream,
        deltas: &mut delta::Sender,
        is_done: fn(&delta::Sender) -> bool,
    ) -> io::Result<()> {
        while !is_done(deltas) {
            within(self.shared.limits.write_timeout, read_replies(stream, Some(deltas))).await?;
            self.send(stream, &deltas.answer()?).await?;
        }
        Ok(())
    }

    /// The packets that are to be sent, and their size.
    pub fn take_queued(&self) -> (Vec<P>, usize) {
        let queue = self.outbox.take();
        if let Some(at) = queue.first_at { crate::x::since(["outC", "outN", "outB"][self.lane as usize], at) }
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

    async fn send_queued(
        &self,
        stream: &mut Stream,
        deltas: Option<&mut delta::Sender>,
    ) -> io::Result<()> {
        let (packets, mut bytes_left) = self.take_queued();
        let Some(deltas) = deltas else { return self.send(stream, &packets).await };
        let (mut messages, mut piece_bytes) = (Vec::new(), 0);
        for packet in packets {
            piece_bytes += frame::size_bytes(&packet);
            messages.push(deltas.encode(&packet));
            if piece_bytes >= PIECE_BYTES.min(bytes_left) {
                self.send(stream, &std::mem::take(&mut messages)).await?;
                self.answer_until(stream, deltas, |deltas| !deltas.is_full()).await?;
                bytes_left -= std::mem::take(&mut piece_bytes);
                if bytes_left > 0 {
                    yield_now().await;
                }
            }
        }
        Ok(())
    }

    async fn send(&self, stream: &mut Stream, packets: &[impl Payload]) -> io::Result<()> {
        count(&self.shared.counters.bytes_sent, packets.iter().map(frame::size_bytes).sum());
        let headers = frame::headers(packets);
        self.write(stream, &mut frame::slices(packets, &headers, PIECE_BYTES)).await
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

/// Only a receiver of deltas sends anything after its greeting. On other connections, this completes only with
/// their failure.
async fn read_replies<'a>(
    stream: &mut Stream,
    deltas: Option<&'a mut delta::Sender>,
) -> io::Result<&'a mut delta::Sender> {
    let Some(deltas) = deltas else {
        return Err(stream
            .read_u8()
            .await
            .err()
            .unwrap_or(io::Error::other("it spoke out of turn")));
    };
    match stream.read_buf(&mut deltas.replies).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(deltas),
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
