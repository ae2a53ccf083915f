//! The items that will be sent at the end of the round, already grouped into packets.
//!
//! A packet costs far more than a small item in it, and most verdicts only let their receiver delete its copy of what
//! it sent. So on a link that is in use, such a verdict waits briefly for a packet that has to be sent anyway.

use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::table::NodeTable;
use crate::packet::{Item, Lane, Routed};

/// A packet takes no more items once it is about this large.
const PACKET_BYTES_FULL: usize = 2 << 20;
/// Verdicts wait until this long after the last packet to their receiver. With a relay they may do so twice, which must not
/// make them late (`overlay/search.rs`).
const WAIT_MAX: Duration = Duration::from_millis(15);
/// The receiver counts their agents as under way meanwhile, so they may stand for only this many.
const WAITING_WEIGHT_MAX: usize = 8;

/// The contents of one packet.
#[derive(Default)]
pub struct Contents {
    pub items: Vec<Item>,
    pub routed: Vec<Routed>,
    bytes: usize,
    /// The weight of the verdicts that nobody awaits.
    unawaited_weight: usize,
    /// Whether there is any other reason to send it.
    is_urgent: bool,
}

impl Contents {
    fn note(&mut self, item: &Item) {
        let weight =
            if let Item::Place { message, .. } = item { message.unawaited_weight() } else { None };
        match weight {
            Some(weight) => self.unawaited_weight += weight.max(1),
            None => self.is_urgent = true,
        }
    }
}

/// The packets for one node, by lane.
#[derive(Default)]
pub struct Packets {
    lanes: [Vec<Contents>; Lane::ALL.len()],
    may_wait_until: Moment,
}

#[derive(Default)]
pub struct Outbox {
    by_node: NodeTable<Packets>,
    /// The nodes that have any packet.
    receivers: Vec<NodeId>,
    next_deadline: Option<Moment>,
}

impl Outbox {
    pub fn grow_to(&mut self, nodes: usize) {
        self.by_node.grow_to(nodes);
    }

    pub fn push(&mut self, to: NodeId, lane: Lane, item: Item, bytes: usize) {
        if let Some(contents) = self.reserve(to, lane, bytes) {
            contents.note(&item);
            contents.items.push(item);
        }
    }

    pub fn push_routed(&mut self, next: NodeId, lane: Lane, routed: Routed, bytes: usize) {
        if let Some(contents) = self.reserve(next, lane, bytes) {
            contents.note(&routed.item);
            contents.routed.push(routed);
        }
    }

    /// Makes sure that a packet is sent, even if nothing is put in it.
    pub fn open(&mut self, to: NodeId, lane: Lane) {
        self.reserve(to, lane, 0).into_iter().for_each(|contents| contents.is_urgent = true);
    }

    fn reserve(&mut self, to: NodeId, lane: Lane, bytes: usize) -> Option<&mut Contents> {
        let Packets { lanes, .. } = self.by_node.get_or_default(to)?;
        if lanes[lane as usize].last().is_none_or(|last| last.bytes >= PACKET_BYTES_FULL) {
            if lanes.iter().all(Vec::is_empty) {
                self.receivers.push(to);
            }
            // Most lanes never have a second packet, and a node may have a thousand lanes.
            lanes[lane as usize].reserve_exact(1);
            lanes[lane as usize].push(Contents::default());
        }
        let contents = lanes[lane as usize].last_mut()?;
        contents.bytes += bytes;
        Some(contents)
    }

    pub fn drop_raft_messages(&mut self, to: NodeId) {
        let lanes = self.by_node.get_mut(to).into_iter().flat_map(|packets| &mut packets.lanes);
        lanes.flatten().for_each(|contents| contents.items.retain(|item| !item.is_raft()));
    }

    /// Gives each receiver's packets to `send`, unless they can wait, and drops any that it leaves.
    pub fn flush(&mut self, now: Moment, mut send: impl FnMut(NodeId, &mut Packets)) {
        self.next_deadline = None;
        self.receivers.retain(|&to| {
            let packets = self.by_node.get_mut(to).expect("a receiver has packets");
            if packets.may_wait(now) {
                let due = packets.may_wait_until;
                self.next_deadline = Some(self.next_deadline.map_or(due, |it| it.min(due)));
                return true;
            }
            send(to, packets);
            packets.lanes.iter_mut().for_each(Vec::clear);
            packets.may_wait_until = now + WAIT_MAX;
            false
        });
    }

    /// When what the last flush has kept must be sent.
    pub fn next_deadline(&self) -> Option<Moment> {
        self.next_deadline
    }
}

impl Packets {
    fn may_wait(&self, now: Moment) -> bool {
        let all = || self.lanes.iter().flatten();
        now < self.may_wait_until
            && !all().any(|it| it.is_urgent)
            && all().map(|it| it.unawaited_weight).sum::<usize>() <= WAITING_WEIGHT_MAX
    }

    pub fn take(&mut self, lane: Lane) -> impl Iterator<Item = Contents> + '_ {
        self.lanes[lane as usize].drain(..)
    }

    /// Saves the control lane's packet if it holds only acknowledgements and verdicts, by moving them
    /// into the normal lane's. Unless that lane is known to be clear, nobody may be waiting for any of them.
    pub fn piggyback_answers(&mut self, is_clear: bool, vouches: bool) {
        let [control, normal, _] = &mut self.lanes;
        if let ([answers], [.., carrier]) = (&mut control[..], &mut normal[..])
            && (is_clear || !answers.is_urgent)
            && !answers.items.is_empty()
            && answers.routed.is_empty()
            && answers.items.iter().all(|it| it.is_routine_answer() || (vouches && matches!(it, Item::Vouch(_) | Item::WantVouch { .. })))
        {
            carrier.items.append(&mut answers.items);
            control.clear();
            stat("merged".into());
        } else if !control.is_empty() && stats_on() {
            let other = control[0].items.iter().find(|it| !it.is_routine_answer() && !matches!(it, Item::Vouch(_) | Item::WantVouch { .. }));
            let name = match other {
                Some(Item::Raft { message, .. }) => format!("{message:?}").chars().take(10).collect(),
                Some(it) => format!("{it:?}").chars().take(5).collect(),
                None => String::new(),
            };
            stat(format!("clear={is_clear} carrier={} {name}", !normal.is_empty()));
        }
    }
}

#[cfg(test)]
mod tests {
    use waypoint_place::{Advice, Body, Message, Options, PlaceId, Sequence, Verdict};

    use super::*;

    const PEER: NodeId = NodeId(0);

    fn verdict(unawaited_weight: Option<u8>) -> Item {
        let advice = Advice { unawaited_weight, ..Advice::default() };
        let body = Body::Verdict { verdict: Verdict::Accepted, advice };
        let (from, to, sequence) = (PlaceId(0), PlaceId(1), Sequence(0));
        Item::Place { term: 1, message: Message { from, to, sequence, body, options: Options } }
    }

    /// Ends a round that has these items, and returns how many items leave.
    fn round(outbox: &mut Outbox, now: Moment, items: &[Item]) -> usize {
        outbox.grow_to(1);
        items.iter().for_each(|item| outbox.push(PEER, Lane::Control, item.clone(), 1));
        let mut sent = Vec::new();
        outbox.flush(now, |_, it| sent.extend(it.take(Lane::Control).flat_map(|it| it.items)));
        sent.len()
    }

    #[test]
    fn on_a_link_in_use_an_unawaited_verdict_leaves_with_the_next_packet_or_at_its_deadline() {
        let (outbox, unawaited) = (&mut Outbox::default(), &[verdict(Some(1))]);
        assert_eq!(round(outbox, Moment(0), unawaited), 1);
        assert_eq!(round(outbox, Moment(1), unawaited), 0);
        assert_eq!(round(outbox, Moment(2), &[verdict(None)]), 2);
        assert_eq!(outbox.next_deadline(), None);

        assert_eq!(round(outbox, Moment(3), unawaited), 0);
        assert_eq!(outbox.next_deadline(), Some(Moment(2) + WAIT_MAX));
        assert_eq!(round(outbox, Moment(2) + WAIT_MAX, &[]), 1);
    }

    #[test]
    fn neither_a_ping_nor_the_verdicts_on_many_agents_wait() {
        let (outbox, heavy) = (&mut Outbox::default(), &[verdict(Some(5))]);
        assert_eq!([0, 1, 2, 3].map(|now| round(outbox, Moment(now), heavy)), [1, 0, 2, 0]);
        outbox.open(PEER, Lane::Control);
        assert_eq!(round(outbox, Moment(4), &[]), 1);
    }
}

fn stats_on() -> bool {
    static V: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_STATS").is_ok());
    *V
}
fn stat(name: String) {
    static S: std::sync::Mutex<(u64, std::collections::BTreeMap<String, u64>)> = std::sync::Mutex::new((0, std::collections::BTreeMap::new()));
    if !stats_on() { return }
    let mut s = S.lock().unwrap();
    s.0 += 1;
    *s.1.entry(name).or_default() += 1;
    if s.0 % 3000 == 0 {
        let _ = std::fs::write(format!("/work/run/rounds/stats.{}.{}", std::process::id(), s.0), format!("{:#?}", s.1));
        s.1.clear();
    }
}
