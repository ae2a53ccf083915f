//! Opening a connection to a peer, and choosing what it carries.

use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use waypoint_config::server_name;
use waypoint_node::Lane;

use super::greeting::{Carriage, Greeting};
use super::outbound::Stream;
use super::peers::Peer;
use super::socket::{self, within};
use super::{Shared, distance};

/// On a shorter link every congestion control recovers from a loss at once, so the host's choice stands.
const BBR_ROUND_TRIP_MIN: Duration = Duration::from_millis(2);

/// A fresh attempt begins after each `interval`. Only with `may_stripe` can the result be [`Carriage::Striped`].
pub(super) async fn dial_lane<P>(
    shared: &Shared<P>,
    peer: &Peer<P>,
    lane: Lane,
    interval: Duration,
    may_stripe: bool,
) -> io::Result<(Stream, Carriage)> {
    let (tcp, round_trip) = connect(shared, peer, lane, interval).await?;
    let lacks_bbr = round_trip >= BBR_ROUND_TRIP_MIN && !socket::prefer_bbr(&tcp);
    let is_near = distance::is_near(shared, peer);
    let carriage = match lane {
        Lane::Control => Carriage::Frames,
        _ if is_near && shared.peers.count() <= shared.limits.delta_nodes => Carriage::Deltas,
        _ if is_near => Carriage::Frames,
        Lane::Bulk if lacks_bbr && may_stripe => Carriage::Striped,
        Lane::Normal | Lane::Bulk => Carriage::Parcels,
    };
    if matches!(carriage, Carriage::Striped | Carriage::Parcels) {
        socket::limit_unsent(&tcp);
    }
    Ok((open(shared, peer, (lane, carriage), tcp).await?, carriage))
}

pub(super) async fn dial_for_chunks<P>(
    shared: &Shared<P>,
    peer: &Peer<P>,
    lane: Lane,
) -> io::Result<Stream> {
    let (tcp, _) = connect(shared, peer, lane, shared.limits.redial_interval).await?;
    open(shared, peer, (lane, Carriage::Chunks), tcp).await
}

async fn connect<P>(
    shared: &Shared<P>,
    peer: &Peer<P>,
    lane: Lane,
    interval: Duration,
) -> io::Result<(TcpStream, Duration)> {
    let limits = &shared.limits;
    let try_again = || timeout(interval, peer.returned.notified());
    let addresses = timeout(limits.handshake_timeout, peer.addresses.of(&peer.address)).await?;
    let (tcp, round_trip) = socket::connect(addresses, limits, try_again).await?;
    #[cfg(test)]
    let round_trip = round_trip + limits.opening_delay;
    distance::note_round_trip(shared, peer, round_trip);
    let delivery_timeout = match lane {
        Lane::Control => limits.control_delivery_timeout,
        Lane::Normal | Lane::Bulk => limits.delivery_timeout,
    };
    socket::limit_delivery(&tcp, delivery_timeout);
    Ok((tcp, round_trip))
}

/// The newest version that the peer supports, even if this node would refuse it.
pub(super) async fn ask_version<P>(shared: &Shared<P>, peer: &Peer<P>) -> io::Result<u16> {
    let (tcp, _) = connect(shared, peer, Lane::Control, shared.limits.redial_interval).await?;
    Ok(greet(shared, peer, shared.greeting(Lane::Control), tcp).await?.1.version)
}

async fn open<P>(
    shared: &Shared<P>,
    peer: &Peer<P>,
    (lane, carriage): (Lane, Carriage),
    tcp: TcpStream,
) -> io::Result<Stream> {
    let own = Greeting { carriage, ..shared.greeting(lane) };
    let (stream, greeting) = greet(shared, peer, own, tcp).await?;
    greeting.check(own).map(|()| stream)
}

async fn greet<P>(
    shared: &Shared<P>,
    peer: &Peer<P>,
    own: Greeting,
    tcp: TcpStream,
) -> io::Result<(Stream, Greeting)> {
    let shake_hands = async {
        let connector = TlsConnector::from(shared.tls.client.clone());
        let mut stream = Box::new(connector.connect(server_name(peer.id), tcp).await?);
        own.write(&mut stream).await?;
        let greeting = Greeting::read(&mut stream).await?;
        // TLS needs no buffer limit, because it is given one piece at a time. Without a limit,
        // a piece can be sent in one system call.
        stream.as_mut().get_mut().1.set_buffer_limit(None);
        Ok((stream, greeting))
    };
    let slot = shared.dial_slots.acquire().await;
    let mut handshake = pin!(within(shared.limits.handshake_timeout, shake_hands));
    if let Ok(outcome) = timeout(shared.limits.handshake_grace, &mut handshake).await {
        return outcome;
    }
    // A paused peer accepts a connection and then sends nothing. It must not hold a slot that
    // is needed to dial healthy peers.
    drop(slot);
    handshake.await
}
