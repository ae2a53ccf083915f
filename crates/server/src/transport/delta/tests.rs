//! Senders and receivers of deltas, joined by queues of bytes that a seed delays.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use waypoint_node::NodeId;

use super::message::Message;
use super::{Originals, Receiver, Sender};
use crate::transport::frame::{self, Decoder};

const NODES: usize = 4;
const MIB: usize = 1 << 20;

struct Link {
    sender: Sender,
    receiver: Receiver,
    forth: Vec<u8>,
    back: Vec<u8>,
    expected: VecDeque<Bytes>,
    sent_bytes: usize,
}

impl Link {
    fn write(&mut self, messages: &[Message]) {
        for slice in frame::slices(messages, &frame::headers(messages), usize::MAX) {
            self.sent_bytes += slice.len();
            self.forth.extend_from_slice(&slice);
        }
    }

    fn send(&mut self, packet: &[u8]) {
        let packet = Bytes::copy_from_slice(packet);
        let message = self.sender.encode(&packet);
        self.write(&[message]);
        self.expected.push_back(packet);
    }

    /// Lets at most so many bytes arrive at the receiver, and at the sender.
    fn carry(&mut self, forth: usize, back: usize) {
        let arrived = Vec::from_iter(self.forth.drain(..forth.min(self.forth.len())));
        let receiver: &mut dyn Decoder<Bytes> = &mut self.receiver;
        receiver.feed(&arrived).unwrap();
        while let Some(batch) = receiver.take_batch().unwrap() {
            assert!(self.expected.drain(..batch.packets.len()).eq(batch.packets));
        }
        self.back.extend(receiver.take_replies());
        self.sender.replies.extend(self.back.drain(..back.min(self.back.len())));
        let answers = self.sender.answer().unwrap();
        self.write(&answers);
    }

    fn finish(&mut self) {
        let last = self.sender.settle();
        self.write(last.as_slice());
        (0..2).for_each(|_| self.carry(usize::MAX, usize::MAX));
        assert!(self.expected.is_empty() && self.sender.is_settled());
    }
}

/// The link from node `a` to node `b` is at `a * NODES + b`.
fn mesh(mut room_bytes: impl FnMut() -> usize) -> Vec<Link> {
    let node = |id| Arc::new(Originals::new(NodeId(id as u32), id as u64, room_bytes()));
    let nodes: Vec<_> = (0..NODES).map(node).collect();
    let link = |index: usize| Link {
        sender: Sender::new(nodes[index / NODES].clone(), NodeId((index % NODES) as u32)),
        receiver: Receiver::new(nodes[index % NODES].clone(), MIB),
        forth: Vec::new(),
        back: Vec::new(),
        expected: VecDeque::new(),
        sent_bytes: 0,
    };
    (0..NODES * NODES).map(link).collect()
}

fn noise(random: &mut Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill(&mut bytes);
    bytes
}

fn edit(random: &mut Rng, image: &mut Vec<u8>, bytes_max: usize) {
    let (start, length) = (random.usize(..=image.len()), random.usize(..bytes_max));
    let end = image.len().min(start + random.usize(..bytes_max));
    image.splice(start..end, if random.bool() { noise(random, length) } else { vec![7; length] });
}

#[tokio::test]
async fn packets_arrive_intact_and_in_order_whatever_the_nodes_have_forgotten() {
    for seed in 0..100 {
        let random = &mut Rng::with_seed(seed);
        let mut links = mesh(|| [0, 50_000, 170_000, 8 * MIB][random.usize(..4)]);
        let mut agents = Vec::from_iter((0..20).map(|agent| noise(random, 1000 * agent)));
        for _ in 0..300 {
            let [agent, other] = [(); 2].map(|()| random.usize(..agents.len()));
            let bytes_max = [10, 10, 200, 9000][random.usize(..4)];
            edit(random, &mut agents[agent], bytes_max);
            let other = if random.u8(..4) == 0 { &agents[other][..] } else { &[] };
            links[random.usize(..NODES * NODES)].send(&[&agents[agent], other].concat());
            links[random.usize(..NODES * NODES)].carry(random.usize(..40_000), random.usize(..30));
        }
        links.iter_mut().for_each(Link::finish);
    }
}

#[tokio::test]
async fn an_agent_that_changes_little_is_sent_to_each_node_once() {
    let (random, mut links) = (&mut Rng::with_seed(0), mesh(|| 8 * MIB));
    let (mut image, mut at) = (noise(random, 500_000), 0);
    for _ in 0..40 {
        let next = (at + random.usize(1..NODES)) % NODES;
        edit(random, &mut image, 40);
        links[at * NODES + next].send(&image);
        links[at * NODES + next].finish();
        at = next;
    }
    assert!(links.iter().map(|it| it.sent_bytes).sum::<usize>() < (NODES - 1) * 520_000);
}

#[tokio::test(start_paused = true)]
async fn an_original_that_is_not_used_is_dropped() {
    let originals = Arc::new(Originals::new(NodeId(0), 0, MIB));
    let [used, unused] = [(); 2].map(|()| originals.create(&[1; 5000]).unwrap().id);
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(originals.get(used).is_some());
    }
    assert!(originals.get(unused).is_none());
}

#[tokio::test]
async fn garbled_bytes_cause_errors_and_no_panic() {
    let is_refused = |seed: &u64| {
        let (random, link) = (&mut Rng::with_seed(*seed), &mut mesh(|| MIB)[1]);
        let image = noise(random, 3000);
        link.send(&image);
        link.finish();
        link.send(&image);
        let position = random.usize(frame::HEADER_BYTES..link.forth.len());
        link.forth[position] = random.u8(..);
        link.sender.replies = vec![random.u8(..3); 20];
        assert!(link.sender.answer().is_err() || link.sender.replies.is_empty());
        let receiver: &mut dyn Decoder<Bytes> = &mut link.receiver;
        receiver.feed(&link.forth).and_then(|()| receiver.take_batch()).is_err()
    };
    assert!((0..300).filter(is_refused).count() > 50);
}
