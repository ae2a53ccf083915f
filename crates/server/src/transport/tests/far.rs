//! Lanes that carry parcels. Every peer here counts as far away.

use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};

use super::*;

const MIB: usize = 1 << 20;

fn far() -> Limits {
    Limits { far_round_trip: Duration::ZERO, ..Limits::default() }
}

#[tokio::test]
async fn packets_of_any_size_keep_their_order_across_idle_connections() {
    let rig = Rig::new();
    let limits = || Limits { chunk_cache_bytes: MIB, ..far() };
    let sender = rig.start_with(N0, Limits { idle_period: Duration::from_millis(20), ..limits() });
    let mut receiver = rig.start_with(N1, limits());
    for round in 0..3 {
        let sizes = [0, 9 * MIB, 5, 200_000, 9 * MIB, 3000, MIB, 1].into_iter();
        let packets = Vec::from_iter(sizes.zip(round..).map(|(size, seed)| noise(seed, size)));
        packets.iter().for_each(|packet| sender.send(N1, Lane::Bulk, packet.clone()));
        assert!(receiver.receive(N0, packets.len()).await == packets);
        tokio::time::sleep(Duration::from_millis(60)).await;
    }
}

#[tokio::test]
async fn what_the_receiver_has_from_any_peer_is_not_sent_and_the_rest_is_compressed() {
    let rig = Rig::new();
    let [first, mut receiver, second] = [N0, N1, N2].map(|node| rig.start_with(node, far()));
    first.send(N1, Lane::Bulk, noise(0, 4 * MIB));
    receiver.receive(N0, 1).await;
    let changed = [&noise(1, 999)[..], &noise(0, 4 * MIB), &[b'x'; MIB]].concat();
    second.send(N1, Lane::Bulk, changed.clone());
    assert!(receiver.receive(N2, 1).await == [changed]);
    assert!(second.transport.traffic().bytes_sent < 200_000);
}

#[tokio::test]
async fn a_transfer_gets_through_connections_that_each_break_after_a_quarter_of_it() {
    let rig = Rig::new();
    let [mut sender, mut receiver] = [N0, N1].map(|node| rig.start_with(node, far()));
    let (proxy, target) = (TcpListener::bind(rig.address(N2)).await.unwrap(), rig.address(N0));
    receiver.transport.set_peers([(N0, rig.address(N2))]);
    tokio::spawn(async move {
        loop {
            let (mut asks, mut to_receiver) = proxy.accept().await.unwrap().0.into_split();
            let (chunks, mut to_sender) = TcpStream::connect(&target).await.unwrap().into_split();
            let mut chunks = chunks.take(MIB as u64);
            tokio::select! {
                _ = copy(&mut asks, &mut to_sender) => {}
                _ = copy(&mut chunks, &mut to_receiver) => {}
            }
        }
    });
    let packet = noise(0, 4 * MIB);
    for _ in 0..20 {
        sender.send(N1, Lane::Bulk, packet.clone());
        if let Event::Packets { packets, .. } = receiver.next_event().await {
            assert!(packets == [packet]);
            return assert!(receiver.transport.traffic().bytes_received < 5 * MIB as u64);
        }
        sender.expect_unreachable(N1).await;
    }
    panic!("the transfer began again each time");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_peer_that_seemed_far_only_while_it_was_dialled_is_soon_sent_deltas() {
    let rig = Rig::new();
    let limits = Limits { far_round_trip: TIMEOUT, opening_delay: TIMEOUT, ..Limits::default() };
    let (sender, mut receiver) = (rig.start_with(N0, limits), rig.start(N1));
    let mut sizes = Vec::new();
    while sizes.last().is_none_or(|bytes| *bytes > 10_000) {
        assert!(sizes.len() < 1000, "every packet was sent whole");
        let packet = [&numbered(sizes.len(), 8)[..], &noise(0, 50_000)].concat();
        let before = sender.transport.traffic().bytes_sent;
        sender.send(N1, Lane::Normal, packet.clone());
        assert!(receiver.receive(N0, 1).await == [packet]);
        sizes.push(sender.transport.traffic().bytes_sent - before);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
