//! Accepts connections from peers, authenticates them, and passes their packets to the sink.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, BufRead, ErrorKind};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustls::ServerConnection;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use waypoint_config::certificate_names;
use waypoint_node::{Lane, NodeId};

use super::frame::{Assembler, Batch, Decoder};
use super::greeting::{Carriage, Greeting, refusal};
use super::peers::Peer;
use super::socket::{self, within};
use super::{Event, Payload, Receipt, Shared, count, delta, far};
use crate::process::open_files_max;

const READ_BYTES: usize = 256 << 10;
/// How often the node is told that a slow packet is still arriving.
pub(super) const ARRIVING_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after a failure to accept, whose likeliest cause is a lack of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(250);

thread_local! {
    /// The read buffer. There is one for each thread instead of one for each connection, because
    /// there may be thousands of connections. Without it, TLS would read only a few kilobytes in
    /// each system call.
    static CIPHERTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

/// The exclusive right to read one lane of one peer. The newest connection takes it, after waiting
/// for the previous connection to stop. That keeps the lane's packets in order, and prevents a peer
/// from accumulating connections.
#[derive(Default)]
pub(super) struct InboundLane {
    newest: watch::Sender<u64>,
    occupied: Mutex<()>,
}

struct Connection<P> {
    shared: Arc<Shared<P>>,
    peer: Arc<Peer<P>>,
    lane: Lane,
    carriage: Carriage,
    stream: Box<TlsStream<TcpStream>>,
}

enum Progress {
    CaughtUp,
    /// The read filled its buffer, so more data is probably waiting.
    Behind,
    /// The peer closed the connection in good order.
    Closed,
}

pub(super) async fn accept_all<P: Payload>(shared: Arc<Shared<P>>, listener: TcpListener) {
    let slots = Arc::new(Semaphore::new(shared.limits.accepts));
    let crowded = Arc::new(Notify::new());
    for number in 1.. {
        let tcp = accept(&listener).await;
        // Anybody can begin a handshake, so they get at most a quarter of the files that may be open.
        let unusable = shared.limits.accepts.saturating_sub((open_files_max() / 4).max(1));
        if slots.available_permits() <= unusable {
            crowded.notify_one();
        }
        let free = slots.clone().acquire_many_owned(unusable as u32 + 1).await;
        let slot = free.expect("it is never closed").split(1).expect("there is at least one");
        tokio::spawn(serve(shared.clone(), tcp, number, slot, crowded.clone()));
    }
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((tcp, _)) => return tcp,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!("cannot accept a peer's connection: {error}");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn serve<P: Payload>(
    shared: Arc<Shared<P>>,
    tcp: TcpStream,
    number: u64,
    slot: OwnedSemaphorePermit,
    crowded: Arc<Notify>,
) {
    let address = tcp.peer_addr().ok();
    // A slow handshake gives up its slot when others are waiting, so that unauthenticated
    // connections that send nothing cannot keep the peers out.
    let evicted = async {
        sleep(shared.limits.handshake_grace).await;
        crowded.notified().await;
    };
    let handshake = Box::pin(within(shared.limits.handshake_timeout, shake_hands(&shared, tcp)));
    let outcome = tokio::select! {
        biased;
        outcome = handshake => outcome,
        () = evicted => Err(io::Error::other("it was slow, and others were waiting")),
    };
    drop(slot);
    match outcome {
        Ok(connection) if connection.carriage == Carriage::Chunks => {
            Box::pin(connection.serve_chunks()).await
        }
        Ok(connection) => connection.run(number).await,
        // Anyone can cause this, so it must not fill the log.
        Err(error) => tracing::debug!(?address, "turned a connection away: {error}"),
    }
}

async fn shake_hands<P>(shared: &Arc<Shared<P>>, tcp: TcpStream) -> io::Result<Connection<P>> {
    tcp.set_nodelay(true)?;
    let mut stream = TlsAcceptor::from(shared.tls.server.clone()).accept(tcp).await?;
    let greeting = Greeting::read(&mut stream).await?;
    let Greeting { from, lane, carriage, .. } = greeting;
    let certificate = stream.get_ref().1.peer_certificates().and_then(|chain| chain.first());
    if !certificate.is_some_and(|certificate| certificate_names(certificate, from)) {
        return Err(refusal(format!("it claims to be {from}, but has another's certificate")));
    }
    let peer = shared.peers.admit(from).ok_or_else(|| refusal(format!("{from} is not a peer")))?;
    // The greeting is answered before it is checked, so that the dialling node can also report a
    // mismatch.
    let own = shared.greeting(lane);
    own.write(&mut stream).await?;
    greeting.check(own)?;
    Ok(Connection { shared: shared.clone(), peer, lane, carriage, stream: Box::new(stream) })
}

impl<P: Payload> Connection<P> {
    /// Connections are numbered in the order in which they were accepted.
    async fn run(mut self, number: u64) {
        let peer = self.peer.clone();
        let inbound_lane = peer.inbound_lane(self.lane);
        inbound_lane.newest.send_modify(|newest| *newest = number.max(*newest));
        let mut newest = inbound_lane.newest.subscribe();
        let _occupied = inbound_lane.occupied.lock().await;
        peer.returned.notify_waiters();
        let outcome = tokio::select! {
            biased;
            _ = peer.removed.wait() => return,
            _ = newest.wait_for(|newest| *newest != number) => return,
            outcome = self.receive_all() => outcome,
        };
        let Err(error) = outcome else { return };
        if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::Other) {
            tracing::warn!(lane = ?self.lane, "{} sent what cannot be read: {error}", peer.id);
        }
        (self.shared.sink)(Event::Unreachable(peer.id));
    }

    /// A failure is for the peer to report, which then closes the lane that the chunks are for.
    async fn serve_chunks(self) {
        let (tcp, _) = self.stream.get_ref();
        socket::prefer_bbr(tcp);
        socket::limit_unsent(tcp);
        tokio::select! {
            _ = self.peer.removed.wait() => {}
            _ = far::serve_chunks(&self.shared, &self.peer, self.stream) => {}
        }
    }

    async fn receive_all(&mut self) -> io::Result<()> {
        let (originals, packet_bytes) = (&self.shared.originals, self.shared.limits.packet_bytes);
        let mut decoder: Box<dyn Decoder<P>> = match self.carriage {
            Carriage::Frames => Box::new(Assembler::new(packet_bytes)),
            Carriage::Deltas => Box::new(delta::Receiver::new(originals.clone(), packet_bytes)),
            carriage => {
                let (kind, stream) = ((self.lane, carriage), &mut self.stream);
                return Box::pin(far::receive_all(&self.shared, &self.peer, kind, stream)).await;
            }
        };
        let longest_silence = self.shared.limits.longest_silence();
        let mut period = pin!(sleep(longest_silence));
        let (opened_at, mut was_used) = (Instant::now(), false);
        // What is read first during a vigil may have been in the socket's buffer when a snapshot was taken.
        let mut is_drained = false;
        // Since when every read has ended within a packet, and the node has not been told.
        let mut arriving_since: Option<Instant> = None;
        loop {
            let progress = tokio::select! {
                biased;
                progress = poll_fn(|context| self.poll_read(context, &mut *decoder)) => progress?,
                () = &mut period => {
                    if !std::mem::take(&mut was_used) {
                        return Err(ErrorKind::TimedOut.into());
                    }
                    period.as_mut().reset(Instant::now() + longest_silence);
                    continue;
                }
            };
            was_used = true;
            // Only the lane of the pings is never idle, and so is sure to time out.
            let is_watched = self.shared.vigil.is_kept()
                && self.lane == Lane::Control
                && matches!(progress, Progress::CaughtUp);
            if std::mem::replace(&mut is_drained, is_watched) && is_watched {
                self.shared.vigil.hear(opened_at.into_std());
            }
            while let Some(batch) = decoder.take_batch()? {
                deliver(&self.shared, self.peer.id, self.lane, batch).await;
            }
            self.reply(&decoder.take_replies()).await?;
            if !decoder.is_within_a_packet() {
                arriving_since = None;
            } else if arriving_since.get_or_insert_with(Instant::now).elapsed() >= ARRIVING_INTERVAL
            {
                arriving_since = Some(Instant::now());
                (self.shared.sink)(Event::Arriving(self.peer.id, self.lane));
            }
            match progress {
                Progress::CaughtUp => {}
                Progress::Behind => yield_now().await,
                Progress::Closed => return self.stream.shutdown().await,
            }
        }
    }

    async fn reply(&mut self, replies: &[u8]) -> io::Result<()> {
        if replies.is_empty() {
            return Ok(());
        }
        let write = async {
            self.stream.write_all(replies).await?;
            self.stream.flush().await
        };
        within(self.shared.limits.write_timeout, write).await
    }

    fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        decoder: &mut dyn Decoder<P>,
    ) -> Poll<io::Result<Progress>> {
        let (tcp, tls) = self.stream.get_mut();
        CIPHERTEXT.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut *tcp).poll_read(context, &mut buffer))?;
            let delack = crate::x::get(&crate::x::DELACK);
            if self.lane != Lane::Bulk && fastrand::u8(..if delack > 0 { 16 } else { 100 }) == 0 {
                let _ = socket2::SockRef::from(&*tcp).set_tcp_quickack(delack == 0);
            }
            Poll::Ready(decrypt(tls, buffer.filled(), |plaintext| {
                count(&self.shared.counters.bytes_received, plaintext.len());
                decoder.feed(plaintext)
            }))
        })
    }
}

/// Passes a batch to the sink once the lane's allowance has room for it. The socket is not read
/// during the wait, so TCP slows the peer down.
pub(super) async fn deliver<P>(
    shared: &Shared<P>,
    from: NodeId,
    lane: Lane,
    Batch { packets, bytes }: Batch<P>,
) {
    let lane = lane as usize;
    count(&shared.counters.packets_received, packets.len());
    // A batch that is larger than the whole allowance takes all of it.
    let cost = bytes + packets.capacity() * size_of::<P>();
    let cost = cost.min(shared.limits.unhandled_bytes[lane]) as u32;
    let allowance = shared.allowances[lane].clone().acquire_many_owned(cost).await;
    let receipt = Receipt { at: std::time::Instant::now(), _allowance: allowance.expect("it is never closed") };
    (shared.sink)(Event::Packets { from, packets, receipt });
}

/// Decrypts bytes from the socket and passes them to `feed`. Empty `ciphertext` means the end of the
/// stream.
fn decrypt(
    tls: &mut ServerConnection,
    mut ciphertext: &[u8],
    mut feed: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<Progress> {
    let progress =
        if ciphertext.len() == READ_BYTES { Progress::Behind } else { Progress::CaughtUp };
    loop {
        tls.read_tls(&mut ciphertext)?;
        tls.process_new_packets().map_err(io::Error::other)?;
        loop {
            let mut plaintext = tls.reader();
            let length = match plaintext.fill_buf() {
                Ok([]) => return Ok(Progress::Closed),
                Ok(chunk) => feed(chunk).map(|()| chunk.len())?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            };
            plaintext.consume(length);
        }
        if ciphertext.is_empty() {
            return Ok(progress);
        }
    }
}
