//! What a replica tells its node after each run, so that reads need not wait for its next one. See `node/reads.rs`.

use waypoint_map::NodeId;
use waypoint_place::PublishedTables;

use super::Replica;
use super::interface::Input;
use super::standby::Leadership;
use super::view::View;
use crate::packet::Notice;

#[derive(Clone)]
pub enum Role {
    /// It would answer this leader's heartbeat.
    Follower(Leadership),
    Leader {
        leadership: Leadership,
        /// Each of these makes a quorum with the leader.
        vouchers: [Option<NodeId>; 2],
        tables: PublishedTables,
    },
}

impl Input {
    /// Whether the replica's role stands until it has handled this. Others may show that it has forgotten a vote.
    pub fn keeps_role(&self) -> bool {
        self.is_ordinary()
            || matches!(
                self,
                Input::Notice { notice: Notice::Working, .. }
                    | Input::WhoLeads { .. }
                    | Input::Rerouted(_)
                    | Input::Hinted
                    | Input::CheckpointWanted
                    | Input::FlushWanted { .. }
                    | Input::Flushed(_)
                    | Input::Trim(_)
            )
    }
}

impl Replica {
    pub(super) fn role(&self, view: &View) -> Option<Role> {
        let node = self.raft.leader().filter(|_| self.recovery.is_done())?;
        let (epoch, history) = (self.outputs.epoch, self.outputs.provenance.history);
        let leadership = Leadership { node, epoch, term: self.raft.term(), history };
        if node != view.me {
            return self.listens_to(node).then_some(Role::Follower(leadership));
        }
        self.leading_term().filter(|_| view.has_readers)?;
        let mut vouchers = self.followers.iter().map(|it| it.node).filter(|peer| {
            view.is_alive(*peer)
                && self.listens_to(*peer)
                && self.slots.has_quorum(|node| node == view.me || node == *peer)
        });
        let vouchers = [vouchers.next(), vouchers.next()];
        Some(Role::Leader { leadership, vouchers, tables: self.place.publish()? })
    }
}
