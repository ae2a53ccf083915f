//! How much memory and disk the nodes of one place have. A leader asks many such questions before each turn, so it
//! looks its members up once.

use smallvec::SmallVec;
use waypoint_map::NodeId;
use waypoint_place::{FreeDisk, Headroom};

use crate::account::Account;
use crate::topology::NodeState;

pub struct Members {
    me: NodeId,
    /// With the dead ones.
    count: usize,
    living: SmallVec<[Member; 4]>,
    /// The one node whose disk is tight, if two others are alive and theirs are not. The place then carries on as it
    /// would if that node were dead.
    pub outgrown: Option<NodeId>,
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

    pub fn accounts(&self) -> impl Iterator<Item = Account> {
        self.living.iter().map(|it| it.account)
    }

    /// The accounts of the disks that limit the place. It carries on without a follower whose disk is full or outgrown.
    pub fn disk_accounts(&self) -> impl Iterator<Item = Account> {
        self.limiting_disks().map(|it| it.account)
    }

    /// The least room among those disks, but for the nodes that are left out.
    pub fn disk_without(&self, is_left_out: impl Fn(NodeId) -> bool) -> Option<Headroom> {
        let rest = self.limiting_disks().filter(|it| !is_left_out(it.node));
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
