//! How much memory and disk the nodes of one place have. A leader asks many such questions before each turn, so it
//! looks its members up once.

use smallvec::SmallVec;
use waypoint_map::NodeId;
use waypoint_place::{FreeDisk, Headroom};

use crate::account::{Account, TIGHT_THIRTY_SECONDS};
use crate::topology::NodeState;

/// Like disks become tight at about the same time, and their logs and compactions take each back and forth across that line.
/// So an outgrown node gives up its places only if it has this many thirty-seconds less room than the others.
const YIELDING_THIRTY_SECONDS: i64 = 4;
/// And it is given none while it has this many less.
const AVOIDED_THIRTY_SECONDS: i64 = 2;

pub struct Members {
    me: NodeId,
    /// With the dead ones.
    count: usize,
    living: SmallVec<[Member; 4]>,
    /// The one node whose disk is tight, if two others are alive and theirs are not. The place then carries on as it
    /// would if that node were dead.
    outgrown: Option<NodeId>,
}

struct Member {
    node: NodeId,
    account: Account,
    is_short_of_disk: bool,
}

impl Member {
    fn is_tight(&self) -> bool {
        self.account.is_disk_tight() || self.is_short_of_disk
    }
}

impl Members {
    pub fn new(me: NodeId, all: impl Iterator<Item = (NodeId, NodeState)>) -> Members {
        let (mut count, mut living) = (0, SmallVec::new());
        for (node, NodeState { alive_since, account, is_short_of_disk, .. }) in all {
            count += 1;
            if alive_since.is_some() {
                living.push(Member { node, account, is_short_of_disk });
            }
        }
        let tight = living.iter().find(|it: &&Member| it.is_tight()).map(|it| it.node);
        let outgrown = tight.filter(|_| living.iter().filter(|it| !it.is_tight()).count() >= 2);
        Members { me, count, living, outgrown }
    }

    /// Whether this node should not lead the place, because its disk is outgrown.
    pub fn must_yield(&self) -> bool {
        self.outgrown_by(YIELDING_THIRTY_SECONDS) == Some(self.me)
    }

    /// The node that should not be given the place for that reason.
    pub fn avoided(&self) -> Option<NodeId> {
        self.outgrown_by(AVOIDED_THIRTY_SECONDS)
    }

    /// The outgrown node, if it is so far beyond being tight, or behind all the others.
    fn outgrown_by(&self, thirty_seconds: i64) -> Option<NodeId> {
        let member = self.living.iter().find(|it| Some(it.node) == self.outgrown)?;
        let Some(own) = member.account.disk.filter(|_| !member.is_short_of_disk) else {
            return self.outgrown;
        };
        let is_far_ahead = |other: &Member| {
            other.account.disk.is_none_or(|it| it.free_bytes(0) > own.free_bytes(-thirty_seconds))
        };
        let mut others = self.living.iter().filter(|it| it.node != member.node);
        let is_clear =
            own.free_bytes(TIGHT_THIRTY_SECONDS - thirty_seconds) < 0 || others.all(is_far_ahead);
        self.outgrown.filter(|_| is_clear)
    }

    pub fn accounts(&self) -> impl Iterator<Item = Account> {
        self.living.iter().map(|it| it.account)
    }

    /// The accounts of the disks that limit the place. It carries on without a follower whose disk is full or outgrown.
    pub fn disk_accounts(&self) -> impl Iterator<Item = Account> {
        self.limiting_disks().map(|it| it.account)
    }

    /// The least room among those disks, but for the nodes that are left out. A leader that is outgrown and stays counts no
    /// more than it would as a follower.
    pub fn disk_without(&self, is_left_out: impl Fn(NodeId) -> bool) -> Option<Headroom> {
        let staying = self.outgrown.filter(|it| *it == self.me && !self.must_yield());
        let rest =
            self.limiting_disks().filter(|it| !is_left_out(it.node) && Some(it.node) != staying);
        Headroom::least(rest.filter_map(|it| it.account.disk))
    }

    fn limiting_disks(&self) -> impl Iterator<Item = &Member> {
        let limits = |it: &&Member| {
            it.node == self.me || (!it.is_short_of_disk && Some(it.node) != self.outgrown)
        };
        self.living.iter().filter(limits)
    }

    /// Whether every majority of the replicas has one that is known to be short of disk.
    pub fn needs_short_disk(&self) -> bool {
        2 * self.living.iter().filter(|it| it.is_short_of_disk).count() >= self.count.max(1)
    }

    /// The free space that a majority of the replicas have, and the same if every disk that limits the place counts.
    pub fn free_disk(&self) -> Option<FreeDisk> {
        let bytes = |it: Account| it.free_disk_mib.map_or(u64::MAX, |mib| u64::from(mib) << 20);
        let all = || self.accounts().map(bytes);
        let is_common = |bytes: &u64| all().filter(|it| it >= bytes).count() > self.count / 2;
        let majority_bytes = all().filter(is_common).max().or_else(|| all().min())?;
        let least_bytes = self.disk_accounts().map(bytes).fold(majority_bytes, u64::min);
        (least_bytes < u64::MAX).then_some(FreeDisk { majority_bytes, least_bytes })
    }

    /// The node that has least of some room. It is this one if this one `is_short` by a measure of its own.
    pub fn node_with_least(
        &self,
        is_short: bool,
        room: impl Fn(Account) -> Option<Headroom>,
    ) -> NodeId {
        let all = self.living.iter().filter(|_| !is_short);
        let least = all.filter_map(|it| Some((room(it.account)?.free_mib, it.node))).min();
        least.map_or(self.me, |(_, node)| node)
    }
}

#[cfg(test)]
mod tests {
    use waypoint_place::Moment;

    use super::*;

    /// The first is this node's. Each disk has 3,200 MiB, so it is tight with under 900.
    fn with_free_mib(free: [i32; 3]) -> Members {
        let state = |free_mib| {
            let disk = Some(Headroom { free_mib, whole_mib: 3200 });
            let account = Account { disk, ..Account::default() };
            NodeState { alive_since: Some(Moment(0)), account, ..NodeState::default() }
        };
        Members::new(NodeId(0), (0..).map(NodeId).zip(free.map(state)))
    }

    #[test]
    fn a_leader_yields_for_its_disk_only_if_the_others_have_clearly_more_room() {
        for (free, must_yield, room_mib) in [
            ([880, 920, 950], false, 920),
            ([600, 920, 3000], false, 920),
            ([880, 2000, 3000], true, 880),
            ([490, 900, 3000], true, 490),
            ([490, 880, 3000], false, 490),
        ] {
            let members = with_free_mib(free);
            let room = members.disk_without(|_| false).unwrap();
            assert_eq!((members.must_yield(), room.free_mib), (must_yield, room_mib), "{free:?}");
        }
    }

    #[test]
    fn a_node_that_has_yielded_is_not_given_its_places_straight_back() {
        assert_eq!(with_free_mib([950, 600, 950]).avoided(), Some(NodeId(1)));
        assert_eq!(with_free_mib([950, 880, 950]).avoided(), None);
    }
}
