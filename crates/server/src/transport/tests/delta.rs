//! Lanes that carry deltas, and those of a cluster that is too large for them.

use super::*;

const IMAGE_BYTES: usize = 1 << 20;

/// Sends many edited copies of one image, and returns how many images' worth of bytes that took.
async fn images_sent(sender: Limits, receiver: Limits, copies: usize) -> usize {
    let rig = Rig::new();
    let sender = rig.start_with(N0, Limits { idle_period: Duration::from_millis(20), ..sender });
    let (mut receiver, image) = (rig.start_with(N1, receiver), noise(0, IMAGE_BYTES));
    let copy = |number| Bytes::from([numbered(number, number), image.clone()].concat());
    (0..copies).for_each(|number| sender.send(N1, Lane::Bulk, copy(number)));
    assert!(receiver.receive(N0, copies).await.into_iter().eq((0..copies).map(copy)));
    sender.transport.traffic().bytes_sent as usize / IMAGE_BYTES
}

#[tokio::test]
async fn an_image_crosses_once_however_many_copies_await_receipts() {
    assert_eq!(images_sent(Limits::default(), Limits::default(), 100).await, 1);
}

#[tokio::test]
async fn a_receiver_that_keeps_nothing_asks_for_the_original_and_loses_no_packet() {
    let forgetful = Limits { original_bytes: 0, ..Limits::default() };
    assert!(images_sent(Limits::default(), forgetful, 100).await > 1);
}

#[tokio::test]
async fn a_large_cluster_sends_whole_frames() {
    let limits = || Limits { delta_nodes: 2, ..Limits::default() };
    assert_eq!(images_sent(limits(), limits(), 5).await, 5);
}
