//! What arrives when nothing is broken.

use tokio::time::{Instant, sleep};

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_lane_delivers_packets_of_every_size_in_order() {
    let rig = Rig::new();
    let (a, mut b) = (rig.start(N0), rig.start(N1));
    let lengths = [0, 100, 16_380, 16_384, 300_000, 9, 20 << 20, 50].into_iter();
    let lengths = lengths.chain((0..5000).map(|number| number % 700));
    let packets: Vec<Bytes> = lengths.enumerate().map(|(n, length)| numbered(n, length)).collect();
    for lane in Lane::ALL {
        packets.iter().for_each(|packet| a.send(N1, lane, packet.clone()));
        assert!(b.receive(N0, packets.len()).await == packets);
    }
    let (sent, received) = (a.transport.traffic(), b.transport.traffic());
    assert_eq!((sent.packets_sent, sent.packets_dropped), (3 * packets.len() as u64, 0));
    assert_eq!(sent.bytes_sent, received.bytes_received);
}

#[tokio::test]
async fn a_full_queue_drops_packets_and_says_so_but_admits_one_of_any_size() {
    let rig = Rig::new();
    let mut a = rig.start_with(N0, Limits { queued_bytes: [2500; 3], ..Limits::default() });
    let mut b = rig.start(N1);
    for (number, length) in [1000, 1 << 20, 1000, 1000, 1 << 20].into_iter().enumerate() {
        a.send(N1, Lane::Bulk, numbered(number, length));
    }
    a.expect_unreachable(N1).await;
    assert_eq!(b.receive(N0, 3).await.iter().map(number_of).collect::<Vec<_>>(), [0, 1, 2]);
    assert_eq!(a.transport.traffic().packets_dropped, 2);
}

#[tokio::test]
async fn a_lane_that_is_not_handled_is_not_read_and_control_goes_on() {
    let rig = Rig::new();
    let a = rig.start(N0);
    let mut b = rig.start_with(N1, Limits { unhandled_bytes: [1 << 20; 3], ..Limits::default() });
    (0..20).for_each(|number| a.send(N1, Lane::Bulk, numbered(number, 1 << 20)));
    let held = b.next_event().await;
    sleep(Duration::from_millis(200)).await;
    a.send(N1, Lane::Control, "vote");
    assert_eq!(b.receive(N0, 1).await, ["vote"]);
    assert!(b.transport.traffic().bytes_received < 3 << 20);
    drop(held);
    assert!(b.receive(N0, 19).await.iter().map(number_of).eq(1..20));
}

#[tokio::test]
async fn an_idle_connection_is_closed_quietly_and_dialled_again() {
    let rig = Rig::new();
    let mut a =
        rig.start_with(N0, Limits { idle_period: Duration::from_millis(5), ..Limits::default() });
    let mut b = rig.start(N1);
    // The pauses straddle the moment of closing.
    for number in 0..40 {
        a.send(N1, Lane::Normal, numbered(number, 8));
        assert_eq!(number_of(&b.receive(N0, 1).await[0]), number);
        sleep(Duration::from_micros(500 * number as u64)).await;
    }
    sleep(Duration::from_millis(300)).await;
    // With a connection open, this would be reported.
    b.stop().await;
    sleep(Duration::from_millis(100)).await;
    assert!(a.events.try_recv().is_err());
}

#[tokio::test]
async fn one_connection_too_many_closes_the_one_that_was_used_longest_ago() {
    let rig = Rig::new();
    let limits = Limits { connections: 1, in_use_for: Duration::ZERO, ..Limits::default() };
    let (mut a, mut b, mut c) = (rig.start_with(N0, limits), rig.start(N1), rig.start(N2));
    for number in 0..10 {
        for (to, receiver) in [(N1, &mut b), (N2, &mut c)] {
            a.send(to, Lane::Normal, numbered(number, 8));
            assert_eq!(number_of(&receiver.receive(N0, 1).await[0]), number);
        }
    }
    sleep(Duration::from_millis(300)).await;
    // Only the end of a connection that is still open is reported.
    b.stop().await;
    sleep(Duration::from_millis(100)).await;
    c.stop().await;
    a.expect_unreachable(N2).await;
}

#[tokio::test]
async fn peers_can_be_removed_and_moved() {
    let rig = Rig::new();
    let (mut a, mut b) = (rig.start(N0), rig.start(N1));
    a.transport.set_peers([(N1, rig.address(N2))]);
    a.send(N1, Lane::Normal, "lost");
    a.expect_unreachable(N1).await;
    a.transport.set_peers([(N1, rig.address(N1))]);
    a.expect_unreachable(N1).await;
    a.send(N1, Lane::Normal, "found");
    assert_eq!(b.receive(N0, 1).await, ["found"]);

    b.transport.set_peers([]);
    a.expect_unreachable(N1).await;
    a.send(N1, Lane::Normal, "refused");
    a.expect_unreachable(N1).await;
    assert_eq!(b.transport.traffic().packets_received, 1);
}

// This repeats the timings of journal/decisions/16-transport.md, such as 1.1 GB/s at 4 KiB. It is off because
// it only measures, and needs much memory. Run it after a change to the transport.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement, which needs 5 GiB: run it with --release --ignored --nocapture"]
async fn measure_packets() {
    let rig = Rig::new();
    let (mut a, mut b) = (rig.start(N0), rig.start(N1));
    let start = Instant::now();
    for _ in 0..10_000 {
        a.send(N1, Lane::Control, "ping");
        b.receive(N0, 1).await;
        b.send(N0, Lane::Control, "pong");
        a.receive(N1, 1).await;
    }
    println!("round trip: {:?}", start.elapsed() / 10_000);
    for (length, burst, bursts) in
        [(100, 10_000, 200), (4096, 1000, 200), (1 << 20, 32, 32), (1 << 30, 1, 1)]
    {
        let (packet, start) = (numbered(1, length), Instant::now());
        for _ in 0..bursts {
            (0..burst).for_each(|_| a.send(N1, Lane::Bulk, packet.clone()));
            b.receive(N0, burst).await;
        }
        let rate = (burst * bursts) as f64 / start.elapsed().as_secs_f64();
        println!("{length} B: {rate:.0} packets/s, {:.0} MB/s", rate * length as f64 / 1e6);
    }
    let start = Instant::now();
    drop(b);
    a.expect_unreachable(N1).await;
    println!("a closed peer is noticed in {:?}", start.elapsed());
}

// This repeats the timings of journal/decisions/16-transport.md, such as 0.64 ms for a connection. It is off
// because it only measures, and needs many files. Run it after a change to TLS.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "a measurement, which needs 16,000 file descriptors: run it like the one above"]
async fn measure_connections() {
    let rig = Rig::of_size(50);
    let nodes: Vec<NodeId> = rig.cluster.map().node_ids().collect();
    let mut endpoints: Vec<Endpoint> = nodes.iter().map(|node| rig.start(*node)).collect();
    let start = Instant::now();
    for &from in &nodes {
        for (&to, lane) in nodes.iter().flat_map(|to| Lane::ALL.map(|lane| (to, lane))) {
            endpoints[from.0 as usize].send(to, lane, numbered(1, 2000));
        }
        for endpoint in &mut endpoints {
            endpoint.receive(from, Lane::ALL.len()).await;
        }
    }
    let connections = nodes.len() * nodes.len() * Lane::ALL.len();
    println!("{:?} a connection, both ends on one thread", start.elapsed() / connections as u32);
}
