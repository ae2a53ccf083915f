//! What nodes say to each other. A packet is an envelope and any number of items.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Manifest, ModuleHash, ProgramHash};
pub use waypoint_map::{Incarnation, PROTOCOL_VERSION};
use waypoint_map::{NodeId, Report};
use waypoint_place::{
    Body, Command, Hint, Message, Moment, Options, PlaceId, Reply, Timestamp, Uptime,
};

use crate::arbiter::{Plea, Revocations, Ruling};
use crate::disk::{Entry, GroupId};
use crate::exclusion::{Pledge, Stance, Terms};
use crate::metrics::{NodeMetrics, Status};
use crate::pages::Page;
use crate::provenance::History;
use crate::recovery::{Answer, Position};
use crate::request_id::RequestId;

/// A guess at the encoded size of an item or an entry, without its payload.
const HEADER_BYTES: usize = 24;

/// The largest slowdown that a node applies, or believes of a neighbour.
pub const SLOWDOWN_MAX: u8 = 16;

/// More than fits in a jumbo frame, even if it is compressed.
pub static PADDING: std::sync::LazyLock<[u8; 10_000]> = std::sync::LazyLock::new(|| {
    let mut noise = [0; _];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    noise
});

/// One of the three channels between two nodes. A lane delivers packets in order but may lose some, and
/// there is no order between lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small things that must not wait: pings, votes, acknowledgements and verdicts.
    Control,
    /// Appends, commands and small offers.
    Normal,
    /// Large offers, snapshots and code.
    Bulk,
}

impl Lane {
    pub const ALL: [Lane; 3] = [Lane::Control, Lane::Normal, Lane::Bulk];
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packet {
    /// Present only between nodes that share a group.
    pub(crate) envelope: Option<Envelope>,
    /// The version of the sender's cluster map.
    pub(crate) map_version: u64,
    /// The oldest version of the map with which the receiver may act on the items. See `node/early.rs`.
    pub(crate) directory_version: u64,
    /// Nodes that have been removed, though that map does not say so yet.
    pub(crate) removed: Vec<NodeId>,
    /// The sender's time of day, for `place/src/leader/clock.rs`. Only a packet with an envelope and
    /// items has it, so that one ping is the same as the next.
    pub(crate) wall_clock: Option<Timestamp>,
    /// Present only with routed items.
    pub(crate) timestamps: Option<Timestamps>,
    pub(crate) items: Vec<Item>,
    pub(crate) routed: Vec<Routed>,
}

/// Lets each end of a link measure its round trip.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timestamps {
    pub sent_at: Moment,
    /// The last `sent_at` from the receiver, plus the time that has passed since it arrived.
    pub echo: Option<Moment>,
}

/// An item whose first sender and final receiver may differ from those of the packet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Routed {
    pub path: Path,
    /// The version of the first sender's cluster map.
    pub map_version: u64,
    pub item: Item,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Path {
    pub from: NodeId,
    pub via: [Option<NodeId>; 2],
    pub to: NodeId,
    /// Whether the usual path is broken, so that even large answers should return along this one.
    pub is_detour: bool,
}

impl Path {
    pub fn direct(from: NodeId, to: NodeId) -> Path {
        Path { from, via: [None; 2], to, is_detour: false }
    }

    pub fn via(self, via: [Option<NodeId>; 2]) -> Path {
        Path { via, ..self }
    }

    pub fn reversed(self) -> Path {
        let mut back = self.via.into_iter().rev().flatten();
        Path { from: self.to, via: [back.next(), back.next()], to: self.from, ..self }
    }

    pub fn nodes(self) -> impl Iterator<Item = NodeId> {
        [Some(self.from), self.via[0], self.via[1], Some(self.to)].into_iter().flatten()
    }

    /// The first node that only forwards the item.
    pub fn relay(self) -> Option<NodeId> {
        self.via[0].or(self.via[1])
    }

    pub fn after(self, node: NodeId) -> Option<NodeId> {
        self.nodes().skip_while(|it| *it != node).nth(1)
    }

    /// Whether the path leads from one node straight to the other. A path that has a node twice has no
    /// links, so that items cannot loop.
    pub fn has_link(self, from: NodeId, to: NodeId) -> bool {
        let is_new = |(index, node)| !self.nodes().take(index).any(|earlier| earlier == node);
        self.after(from) == Some(to) && self.nodes().enumerate().all(is_new)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub sender: Incarnation,
    /// The receiver's incarnation, as far as the sender knows.
    pub receiver: Option<Incarnation>,
    pub lane: Lane,
    /// Whether the sender has lately heard from the receiver.
    pub is_hearing: bool,
    /// Whether the sender is short of disk space, and so should not be given leadership.
    pub is_short_of_disk: bool,
    /// How much more the sender can hold.
    pub account: crate::account::Account,
    /// Whether the sender's disk has hung. If so, the packet does not count as a sign that it is alive.
    pub is_disk_hung: bool,
    /// Whether the sender is about to stop.
    pub is_stopping: bool,
    /// How many times less often than usual the sender pings. See `health/cpu.rs`.
    pub slowdown: u8,
    pub load_report: LoadReport,
    /// The bytes of appends sent to the receiver so far in this lane.
    pub appends_sent: u64,
    /// The highest such count that the sender has seen from the receiver, in the normal and the bulk lane.
    pub appends_seen: [u64; 2],
    /// A count that rises with each batch of writes at the sender, and at each of its starts.
    pub age: u64,
    /// The highest such count that the sender has seen from any incarnation of the receiver.
    pub age_seen: u64,
    pub options: Options,
}

/// What a node tells its neighbours so that they can balance leadership. See `balance`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    pub load: u32,
    /// The load that the node could carry. It is zero until the node's first balancing round.
    pub capacity: u32,
    /// The load up to which the node takes back its places, if it has had to shed some.
    pub welcome: Option<u32>,
    pub commit_time_ms: u16,
    /// See `health/link.rs`.
    pub link_kib_per_second: u32,
    /// Whether the node is so slow that it should lead nothing.
    pub is_too_slow: bool,
}

/// Identifies a client's request. The incarnation keeps a later run of the node from taking the reply
/// for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Call {
    pub incarnation: Incarnation,
    pub id: RequestId,
}

/// One message from a node to another. A packet carries many.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Raft {
        group: GroupId,
        /// The epoch in which the message was made. A replica in any other ignores it.
        epoch: u64,
        term: u64,
        message: RaftMessage,
        /// The place's steady clock, if the sender knows it, and the term of the leader that it comes from.
        clock: Option<(Timestamp, u64)>,
        history: History,
    },
    /// A recovering replica asks for the receiver's term and log position. The nonce changes at
    /// each start of its node, and after a suspension.
    Question {
        group: GroupId,
        epoch: u64,
        nonce: Incarnation,
        /// Whether the operator has accepted the loss of entries that the replica had.
        has_accepted_loss: bool,
        lineage: Lineage,
    },
    Answer {
        group: GroupId,
        epoch: u64,
        nonce: Incarnation,
        answer: Answer,
        stance: Stance,
        lineage: Lineage,
    },
    Exclusion {
        group: GroupId,
        epoch: u64,
        message: ExclusionMessage,
    },
    /// The sender's recovery has found that the group has had two histories. This is its own.
    OtherHistory {
        group: GroupId,
        history: History,
        epoch: u64,
    },
    /// The operator accepts what the replica of this incarnation of the receiver has lost.
    AcceptLoss {
        group: GroupId,
        incarnation: Incarnation,
    },

    Notice {
        group: GroupId,
        notice: Notice,
    },
    /// Shows that this lane of the direct link carries the sender's packets. See `replica/progress.rs`.
    Sample {
        group: GroupId,
        lane: Lane,
        padding: Bytes,
    },

    /// The sender leads `message.from` in this term.
    Place {
        term: u64,
        message: Message,
    },
    Command {
        call: Call,
        at: PlaceId,
        command: Command,
    },
    Reply {
        call: Call,
        reply: Reply,
    },
    /// Is sent again in place of a large command, in the same lane.
    CommandProbe {
        call: Call,
        at: PlaceId,
        attempt: u32,
    },
    /// The leader did not have the command when that probe came.
    WantCommand {
        call: Call,
        attempt: u32,
    },
    Hint(Hint),
    WhoLeads(PlaceId),
    /// `is_redirect` says that the sender has dropped something that was meant for the leader.
    Leader {
        place: PlaceId,
        term: u64,
        leader: Option<NodeId>,
        is_redirect: bool,
    },

    WantManifest(ProgramHash),
    Manifest(Manifest),
    WantModules(Vec<ModuleHash>),
    Module(Bytes),

    WantMap,
    Map(Bytes),

    /// Asks the coordinator to survey the nodes, because one has been down for long or has returned.
    WantSurvey,
    /// Tells the coordinator that agents keep queueing at the sender.
    Strained,
    WantReport,
    Report(Box<Report>),
    /// The only answer that a removed node gets.
    Removed,

    WantStatus(Call),
    Status(Call, Box<Status>),
    WantMetrics {
        call: Call,
        since: u64,
    },
    Metrics(Call, Box<NodeMetrics>),

    /// A packet from the receiver is slow to arrive, but its bytes still come. See `net/flows.rs`.
    Receiving(Lane),
    Mark {
        sent_at: Moment,
        lane: Lane,
        is_echo: bool,
    },

    /// A relay cannot reach this node, so items that it was given for the node may have been lost.
    CannotReach(NodeId),

    /// Tests a path. `lane` is the lane whose usual path this is, if any. See `net/overlay/search.rs`.
    PathPing {
        sent_at: Moment,
        lane: Option<Lane>,
        padding: Bytes,
    },
    PathPong {
        sent_at: Moment,
        lane: Option<Lane>,
        padding: Bytes,
    },
    /// See `node/uptimes.rs`.
    Uptimes(Vec<Uptime>),
    Lineage(Lineage),
    /// The sender knows the receiver by another lineage than this. `group` is that of the question or answer that it ignored.
    Superseded {
        lineage: Incarnation,
        group: Option<GroupId>,
    },
    /// Asks whether the receiver's replica follows the sender's. See `node/reads.rs`.
    WantVouch {
        group: GroupId,
        caller: (NodeId, Call),
    },
    Vouch(Vouch),

    /// This and the next three are sent only in format 16. See `arbiter.rs`.
    Warranted {
        group: GroupId,
        epoch: u64,
        word: Box<(Word, Terms)>,
    },
    Plea {
        group: GroupId,
        nonce: Incarnation,
        plea: Plea,
    },
    Ruling {
        group: GroupId,
        nonce: Incarnation,
        ruling: Ruling,
    },
    Revocations(Revocations),
}

/// The rest of an [`Item::Answer`] or an [`Item::Exclusion`] that has warrants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Word {
    Answer { nonce: Incarnation, answer: Answer, stance: Stance, lineage: Lineage },
    Exclusion(ExclusionMessage),
}

/// Says whether the sender's replica followed the receiver's at some time after a client's call began.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vouch {
    pub group: GroupId,
    pub caller: (NodeId, Call),
    /// If it did: the epoch, the term and the id of the history.
    pub follows: Option<(u64, u64, u32)>,
    /// Otherwise it goes behind the call itself, in the same lane.
    pub is_asked: bool,
}

/// The lineage of the sender's run. See `node/lineage.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lineage {
    Begun(Incarnation),
    Inherited(Incarnation),
}

/// A message between the replicas of a group. `held_by_all` is the index up to which every replica has
/// the committed entries, so none needs to keep them in memory for another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RaftMessage {
    Append {
        after: Position,
        entries: Vec<Entry>,
        commit: u64,
        held_by_all: u64,
    },
    Appended {
        index: u64,
        commit: u64,
    },
    NotAppended {
        index: u64,
        hint: Position,
        commit: u64,
    },
    /// `round` is 0, unless the heartbeat is to confirm a read. See `replica/reads.rs`.
    Heartbeat {
        commit: u64,
        held_by_all: u64,
        round: u64,
    },
    HeartbeatHeard {
        commit: u64,
        round: u64,
    },
    Snapshot(Box<SnapshotPart>),
    WantVote {
        is_pre_vote: bool,
        last: Position,
    },
    Vote {
        is_pre_vote: bool,
        is_granted: bool,
    },
    /// The leader tells the transferee to campaign at once.
    TimeoutNow,
    WantPages(Box<WantedPages>),
    Preload(Box<Preload>),
}

/// See `replica/preload.rs`. The leader draws an id for each image.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Preload {
    Image(u64, Bytes),
    Receipt(u64),
    /// An append in which some entries have no data, but an abridgement each.
    Append {
        after: Position,
        entries: Vec<(Entry, Option<Abridgement>)>,
        commit: u64,
        held_by_all: u64,
    },
}

/// An entry's data, as its differences from an image that the follower has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Abridgement {
    pub image: u64,
    pub delta: waypoint_place::Delta,
    pub checksum: u32,
}

impl RaftMessage {
    pub fn is_heartbeat_or_probe(&self) -> bool {
        match self {
            RaftMessage::Snapshot(part) => part.page.is_none(),
            other => matches!(other, RaftMessage::Heartbeat { .. }),
        }
    }
}

/// What replicas tell each other about their progress. See `replica/progress.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// The follower has yet to store what it was sent, or to fetch its code.
    Working,
    /// The leader cannot fill some follower.
    HandingOver,
    /// The leader of this term could commit nothing, and has stepped down.
    Resigned {
        term: u64,
    },
    /// This member seems dead to the sender.
    Misses(NodeId),
    Hears(NodeId),
    /// The sender no longer misses any member.
    HearsAll,
    /// Asks the receiver to show that its link to the sender works.
    WantSamples,
}

/// A message about a silent member of the group. See `exclusion.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExclusionMessage {
    /// Asks the receiver to exclude this node. With none, asks it to stop vouching for the sender.
    Propose(Ticket, Option<NodeId>),
    Pledge(Ticket, Pledge),
    /// The sender does not vouch for the receiver.
    Refuse(Ticket),
    /// Asks the receiver to vouch for the sender only under the warrants that go with this, from format 16 on.
    Amend(Ticket),
    /// The sender vouches only under those that go with this.
    Amended(Ticket),
    /// Asks to be released only so as to pledge again. The sender would stop vouching meanwhile, so a receiver that has
    /// yet to recover ignores it.
    Renew(Ticket),
}

/// Ties an answer to the proposer's nonce, and to how many answers it had itself given.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    pub nonce: Incarnation,
    pub pledges: u64,
    pub refusals: u64,
}

/// A page of a snapshot, or a probe. See `replica/snapshot/`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotPart {
    /// Names the transfer, which began at that time by the leader's clock.
    pub source: u64,
    pub began_at: Moment,
    pub position: Position,
    pub programs: Vec<ProgramHash>,
    pub pass: u32,
    /// How many pages come before this part.
    pub number: u64,
    pub page: Option<Page>,
    /// The pages hold only what differs from this copy.
    pub copy: Option<u64>,
    /// The number of the page of that copy's digests which the leader asks for.
    pub wants_digests: Option<u64>,
}

/// The follower has the pages before `received`, and room for those before `until`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantedPages {
    pub source: u64,
    pub received: u64,
    pub until: u64,
    /// The pass in which a page was lost. Many answers may say so, and only the first begins another pass.
    pub gap_in_pass: Option<u32>,
    /// Names what the follower had stored when this transfer reached it, if it had anything.
    pub copy: Option<u64>,
    /// A page of that copy's digests, and its number.
    pub digests: Option<(u64, Page)>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a peer's packet cannot be read: {0}")]
pub struct MalformedPacket(pub(crate) String);

impl From<postcard::Error> for MalformedPacket {
    fn from(error: postcard::Error) -> MalformedPacket {
        MalformedPacket(error.to_string())
    }
}

impl Packet {
    /// Drops some of the items. The simulator uses this to cut off some places but not others on the
    /// same nodes.
    pub fn retain(
        &mut self,
        keeps_raft_of: impl Fn(PlaceId) -> bool,
        keeps_message: impl Fn(&waypoint_place::Message) -> bool,
    ) {
        let keeps = |item: &Item| match item {
            Item::Raft { group, .. }
            | Item::WantVouch { group, .. }
            | Item::Vouch(Vouch { group, .. }) => keeps_raft_of(group.place()),
            Item::Place { message, .. } => keeps_message(message),
            _ => true,
        };
        self.items.retain(keeps);
        self.routed.retain(|routed| keeps(&routed.item));
    }

    /// Asks a node for its map, and tells it nothing.
    pub fn asking_for_map() -> Packet {
        Packet {
            envelope: None,
            map_version: 0,
            directory_version: 0,
            removed: Vec::new(),
            wall_clock: None,
            timestamps: None,
            items: vec![Item::WantMap],
            routed: Vec::new(),
        }
    }

    pub fn offered_map(&self) -> Option<waypoint_map::ClusterMap> {
        self.items.iter().find_map(|item| match item {
            Item::Map(bytes) => waypoint_map::ClusterMap::decode(bytes),
            _ => None,
        })
    }

    /// Whether the packet is a ping: it has an envelope and no items.
    pub fn is_ping(&self) -> bool {
        self.envelope.is_some() && self.item_count() == 0
    }

    /// How many of its items the sender only passes on.
    pub fn forwarded_count(&self, sender: NodeId) -> usize {
        self.routed.iter().filter(|routed| routed.path.from != sender).count()
    }

    pub fn item_count(&self) -> usize {
        self.items.len() + self.routed.len()
    }

    /// Appends the encoded packet to the buffer.
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        buffer.push(PROTOCOL_VERSION);
        *buffer = postcard::to_extend(self, std::mem::take(buffer))
            .expect("writing to a vector cannot fail");
    }

    pub fn decode(bytes: &[u8]) -> Result<Packet, MalformedPacket> {
        match bytes.split_first() {
            Some((&PROTOCOL_VERSION, rest)) => Ok(postcard::from_bytes(rest)?),
            _ => Err(MalformedPacket("another version of Waypoint sent it".to_owned())),
        }
    }

    /// Its encoded size, without encoding it.
    pub fn size_bytes(&self) -> usize {
        1 + encoded_size(self)
    }
}

fn encoded_size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("counting cannot fail")
}

impl Item {
    pub fn size_bytes(&self) -> usize {
        encoded_size(self)
    }

    /// Roughly its encoded size. This is much quicker than `size_bytes` for the items of a hop.
    pub fn estimated_bytes(&self) -> usize {
        match self {
            Item::Raft { message: RaftMessage::Append { entries, .. }, .. } => {
                let entries = entries.iter().map(|entry| HEADER_BYTES + entry.data.len());
                HEADER_BYTES + entries.sum::<usize>()
            }
            Item::Place { message: Message { body: Body::Offer { cargo, .. }, .. }, .. } => {
                HEADER_BYTES + cargo.size_bytes()
            }
            Item::Raft { message: RaftMessage::Snapshot(part), .. } => {
                HEADER_BYTES + part.page.as_ref().map_or(0, |page| page.bytes.len())
            }
            Item::Raft { message: RaftMessage::Preload(_), .. } => self.size_bytes(),
            Item::Raft { .. } | Item::Place { .. } | Item::WantVouch { .. } | Item::Vouch(_) => {
                HEADER_BYTES
            }
            _ => self.size_bytes(),
        }
    }

    /// Adds the terms, if there are any, to an answer or to a message about an exclusion.
    pub fn on(self, terms: Terms) -> Item {
        let (group, epoch, word) = match self {
            _ if terms == Terms::default() => return self,
            Item::Answer { group, epoch, nonce, answer, stance, lineage } => {
                (group, epoch, Word::Answer { nonce, answer, stance, lineage })
            }
            Item::Exclusion { group, epoch, message } => (group, epoch, Word::Exclusion(message)),
            _ => unreachable!("only those two have terms"),
        };
        Item::Warranted { group, epoch, word: Box::new((word, terms)) }
    }

    pub fn is_raft(&self) -> bool {
        matches!(self, Item::Raft { .. })
    }

    /// Whether its sender can take no part in its group, or only with one peer, until it has an answer.
    pub fn asks_to_take_part(&self) -> bool {
        use ExclusionMessage::Propose;
        matches!(
            self,
            Item::Question { .. }
                | Item::Exclusion { message: Propose(_, None), .. }
                | Item::Plea { .. }
        )
    }

    /// Whether this is the answer that lets an exclusion end.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Item::Exclusion { message: ExclusionMessage::Refuse(_), .. })
    }

    /// The group, if this is a recovery question or its answer, or concerns an exclusion.
    pub fn recovering_group(&self) -> Option<GroupId> {
        match self {
            Item::Question { group, .. }
            | Item::Answer { group, .. }
            | Item::Exclusion { group, .. }
            | Item::Warranted { group, .. }
            | Item::Plea { group, .. }
            | Item::Ruling { group, .. } => Some(*group),
            Item::Superseded { group, .. } => *group,
            _ => None,
        }
    }

    /// The programs that a Raft message refers to.
    pub fn raft_programs(&self) -> Vec<ProgramHash> {
        match self {
            Item::Raft { message: RaftMessage::Snapshot(it), .. } => it.programs.clone(),
            Item::Raft { message: RaftMessage::Append { entries, .. }, .. } => {
                entries.iter().flat_map(|entry| &entry.programs).copied().collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn is_append(&self) -> bool {
        match self {
            Item::Raft { message: RaftMessage::Preload(it), .. } => {
                matches!(**it, Preload::Append { .. })
            }
            other => matches!(other, Item::Raft { message: RaftMessage::Append { .. }, .. }),
        }
    }

    /// Whether this is an acknowledgement, a verdict or a part of vouching for a read. Every hop or read causes these,
    /// and no failover waits for them.
    pub fn is_routine_answer(&self) -> bool {
        matches!(
            self,
            Item::Raft { message: RaftMessage::Appended { .. }, .. }
                | Item::Place { message: Message { body: Body::Verdict { .. }, .. }, .. }
                | Item::WantVouch { .. }
                | Item::Vouch(_)
        )
    }

    /// `net/window.rs` chooses the lane of an append.
    pub fn lane(&self, size_bytes: usize, bulk_bytes_min: usize) -> Lane {
        let by_size = |bytes| if bytes >= bulk_bytes_min { Lane::Bulk } else { Lane::Normal };
        match self {
            Item::Raft { message: RaftMessage::Preload(it), .. }
                if matches!(**it, Preload::Image(..)) =>
            {
                Lane::Bulk
            }
            Item::Raft { message: RaftMessage::Snapshot(_), .. } => Lane::Bulk,
            Item::Vouch(Vouch { is_asked: false, .. }) => Lane::Normal,
            Item::CommandProbe { .. } => Lane::Bulk,
            Item::Mark { lane, .. } | Item::Sample { lane, .. } => *lane,
            Item::Place { message, .. } => match message.body {
                Body::Offer { .. } | Body::Probe { .. } => by_size(message.cargo_bytes()),
                _ => Lane::Control,
            },
            Item::Command { .. } | Item::Reply { .. } | Item::Module(_) => by_size(size_bytes),
            // Metrics include a page of history, which must not delay a ping.
            Item::Metrics(..) | Item::Hint(_) => Lane::Normal,
            _ => Lane::Control,
        }
    }
}

#[cfg(test)]
mod tests {
    use waypoint_formats::Format;

    use super::*;
    use waypoint_map::ClusterMap;

    #[test]
    fn packets_are_as_pinned() {
        let format = Format::default().with_fact("protocol", PROTOCOL_VERSION);
        format.with::<Packet>().assert_pinned("packets");
    }

    #[test]
    fn maps_are_as_pinned() {
        Format::default()
            .with::<ClusterMap>()
            .with::<waypoint_map::Milestones>()
            .with::<waypoint_map::Appended>()
            .assert_pinned("maps");
    }
}
