//! Peers that are away, die, stall and come back.

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use super::*;
use crate::transport::{TransportError, socket};

#[tokio::test]
async fn a_taken_port_is_a_clear_error() {
    let rig = Rig::new();
    let _first = rig.start(N0);
    let error = Transport::<Bytes>::start(
        &rig.cluster,
        N0,
        &Default::default(),
        crate::transport::Releases::Supported,
        drop,
    )
    .err()
    .unwrap();
    assert!(matches!(error, TransportError::PortTaken(_)));
    assert!(error.to_string().contains(&rig.address(N0)));
}

#[tokio::test]
async fn a_death_is_noticed_without_sending_and_a_restart_rebinds_at_once() {
    let rig = Rig::new();
    let mut a = rig.start(N0);
    a.send(N1, Lane::Control, "too early");
    a.expect_unreachable(N1).await;
    for life in 0..5 {
        let mut b = rig.start(N1);
        a.send(N1, Lane::Control, numbered(life, 8));
        assert_eq!(b.receive(N0, 1).await, [numbered(life, 8)]);
        b.stop().await;
        timeout(Duration::from_secs(1), a.expect_unreachable(N1)).await.unwrap();
    }
}

#[tokio::test]
async fn a_paused_peer_times_out_and_does_not_keep_us_from_the_others() {
    let rig = Rig::new();
    let _paused = TcpListener::bind(rig.address(N2)).await.unwrap();
    let limits = Limits {
        dials: 1,
        handshake_grace: Duration::from_millis(20),
        handshake_timeout: Duration::from_secs(2),
        ..Limits::default()
    };
    let (mut a, mut b) = (rig.start_with(N0, limits), rig.start(N1));
    a.send(N2, Lane::Control, "unheard");
    sleep(Duration::from_millis(10)).await;
    a.send(N1, Lane::Control, "heard");
    assert_eq!(b.receive(N0, 1).await, ["heard"]);
    assert!(a.events.try_recv().is_err());
    a.expect_unreachable(N2).await;
}

#[tokio::test]
async fn a_stalled_connection_is_replaced() {
    let rig = Rig::new();
    let limits = Limits { write_timeout: Duration::from_millis(500), ..Limits::default() };
    let mut a = rig.start_with(N0, limits);
    let mut b = rig.start_with(N1, Limits { unhandled_bytes: [1; 3], ..Limits::default() });
    (0..100).for_each(|number| a.send(N1, Lane::Bulk, numbered(number, 1 << 20)));
    let held = b.next_event().await;
    a.expect_unreachable(N1).await;
    a.send(N1, Lane::Bulk, "again");
    drop(held);
    loop {
        if let Event::Packets { packets, .. } = b.next_event().await
            && packets.contains(&"again".into())
        {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_that_are_cut_again_and_again_never_reorder_repeat_or_damage() {
    let rig = Rig::new();
    let (a, mut b) = (rig.start(N0), rig.start(N1));
    let (proxy, target) = (TcpListener::bind(rig.address(N2)).await.unwrap(), rig.address(N1));
    a.transport.set_peers([(N1, rig.address(N2))]);
    tokio::spawn(async move {
        let mut random = fastrand::Rng::with_seed(1);
        while let Ok((mut near, _)) = proxy.accept().await {
            let mut far = TcpStream::connect(&target).await.unwrap();
            let life = Duration::from_millis(random.u64(1..80));
            let _ = timeout(life, copy_bidirectional(&mut near, &mut far)).await;
        }
    });
    let packet = |number: usize| numbered(number, number * 7919 % 50_000);
    tokio::spawn(async move {
        for number in 1.. {
            a.send(N1, Lane::Normal, packet(number));
            if number % 10 == 0 {
                sleep(Duration::from_millis(1)).await;
            }
        }
    });
    let (mut last, mut cuts) = (0, 0);
    while cuts < 6 || last == 0 {
        match b.next_event().await {
            Event::Arriving(..)
            | Event::Refused(_)
            | Event::RoundTrip(..)
            | Event::Transferred(..) => {}
            Event::Unreachable(_) => cuts += 1,
            Event::Packets { packets, .. } => {
                for received in packets {
                    assert!(number_of(&received) > last);
                    last = number_of(&received);
                    assert!(received == packet(last));
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_old_connection_that_still_brings_packets_shows_that_a_gap_was_a_mere_pause() {
    let rig = Rig::new();
    let (a, mut b) = (rig.start(N0), rig.start(N1));
    let before_it_was_opened = std::time::Instant::now();
    a.send(N1, Lane::Control, "ping");
    b.receive(N0, 1).await;
    let while_it_was_open = std::time::Instant::now();
    tokio::spawn(async move {
        loop {
            a.send(N1, Lane::Control, "ping");
            sleep(Duration::from_millis(20)).await;
        }
    });
    assert!(b.transport.has_stayed_connected_since(while_it_was_open));
    assert!(!b.transport.has_stayed_connected_since(before_it_was_opened));
}

/// A listener whose backlog is full drops SYNs, as a cut link does, and the kernel repeats one only after a
/// second. A busy machine may be too slow for any one round.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_dial_does_not_wait_for_the_kernel_to_repeat_a_lost_syn() {
    let limits = Limits { connect_timeout: Duration::from_millis(900), ..Limits::default() };
    let round = async || {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let _filler = TcpStream::connect(&address).await.unwrap();
        let dial = socket::connect(vec![address.parse().unwrap()], &limits, || {
            sleep(limits.redial_interval)
        });
        let mend = async {
            sleep(Duration::from_millis(50)).await;
            listener.accept().await.unwrap()
        };
        tokio::join!(dial, mend).0.is_ok()
    };
    timeout(TIMEOUT, async { while !round().await {} }).await.expect("a connection in time");
}

#[tokio::test]
async fn a_node_that_listens_everywhere_is_reached_by_ipv6_too() {
    let listener = socket::listen("0.0.0.0:0".parse().unwrap()).unwrap();
    let port = listener.local_addr().unwrap().port();
    TcpStream::connect(("127.0.0.1", port)).await.unwrap();
    let has_ipv6 = TcpListener::bind("[::1]:0").await.is_ok();
    assert_eq!(TcpStream::connect(("::1", port)).await.is_ok(), has_ipv6);
}
