//! Keeps a replica's provenance, and halts the replica if the answers to its recovery call for that. The
//! crate's module `provenance` explains both.

use std::collections::BTreeMap;

use waypoint_map::{NodeId, Position};

use super::Replica;
use super::interface::Output;
use super::view::View;
use crate::disk::{StoredGroup, Write};
use crate::halt::{Halt, find_halt};
use crate::packet::{Item, RaftMessage};
use crate::provenance::{ANY_POSITION, History, MOVED, Provenance, Reach, moved_whole};
use crate::recovery::{Answer, Recovery};

impl Replica {
    /// Completes the opening of a replica. `lost` is what the node knows of entries that it has lost.
    pub(super) fn open_provenance(
        &mut self,
        view: &View,
        stored: &StoredGroup,
        lost: Option<Position>,
        is_first_run: bool,
    ) {
        let (configuration, removed) = (&self.slots.configuration, &view.topology.removed);
        // A pair gives a dead node's slot away without barriers, as any group does a removed node's.
        let takes_a_lost_slot = configuration.lacks_a_removed_disk(view.me, removed)
            || (configuration.replicas.len() == 2 && configuration.pending().is_none());
        let is_blank = *stored == StoredGroup::default();
        let is_new = view.topology.map.is_new_in(self.outputs.group.place(), view.me);
        let lost = match is_new && is_blank {
            _ if is_first_run => None,
            true if takes_a_lost_slot => Some(ANY_POSITION),
            true => lost.or(Some(Position::default())),
            false => lost,
        };
        let mut provenance = stored.provenance;
        // A loss that the operator has accepted stays accepted.
        if !provenance.is_accepted {
            provenance.lost = provenance.lost.max(lost);
        }
        // A lone replica cannot ask whether its disk is old. If it is, the group has gone on elsewhere.
        if configuration.members().eq([view.me]) && provenance.history.id != 0 {
            provenance.history.id = self.new_history_id();
        }
        self.moved_at = (provenance.lost == Some(MOVED)).then(|| (stored.last_position(), MOVED));
        self.outputs.provenance = stored.provenance;
        self.set_provenance(provenance);
        if !is_first_run {
            self.check_that_it_is_new(view);
            self.begin_recovery(view);
        }
    }

    /// Call this just after [`Replica::open`], if the node's files were moved and its bookmark vouches for them.
    pub fn note_moved_whole(&mut self) {
        if self.has_entries() {
            // Any other entry came from a peer, or was committed.
            let (last, proposed) = (self.raft.last_position(), self.raft.tail().doubtful.len());
            self.moved_at.get_or_insert((last, moved_whole(last.index - proposed as u64)));
        }
    }

    /// If the files are moved, they then show which of the entries that this replica proposed were on another disk too.
    pub(super) fn store_commit_before_stop(&mut self) {
        if self.raft.has_led_this_term() {
            let hard_state = self.raft.take_hard_state();
            self.write_hard_state(hard_state);
        }
    }

    /// A replica stores that it is new until it has recovered. If the map shows that it has, the disk is an old
    /// copy. Returns whether that has just been found.
    pub(super) fn check_that_it_is_new(&mut self, view: &View) -> bool {
        let provenance = self.outputs.provenance;
        let is_old = provenance.lost == Some(Position::default())
            && !provenance.is_accepted
            && !view.topology.map.is_new_in(self.outputs.group.place(), view.me);
        if is_old {
            self.set_provenance(Provenance { lost: Some(ANY_POSITION), ..provenance });
        }
        is_old
    }

    /// Begins recovery, or begins it again.
    pub(super) fn begin_recovery(&mut self, view: &View) {
        self.recovery = Recovery::new(self.slots.recovery_peers.iter().copied());
        (self.ask_at, self.halt) = (view.now, None);
        if self.recovery.is_done() {
            self.examine_answers(view);
        }
    }

    pub(super) fn own_answer(&self, view: &View) -> Answer {
        // A learner cannot lead, so a peer might never be able to catch up with it.
        let (mut position, mut provenance) = (self.raft.last_position(), self.outputs.provenance);
        // The first to recover must not pass for a replica that has stayed, and so outdate the others.
        if let Some((_, how)) = self.moved_at.filter(|(at, _)| *at == position) {
            provenance.lost = provenance.lost.or(Some(how));
        }
        if self.slots.configuration.learner() == Some(view.me) {
            (position, provenance.lost) = (Position::default(), Some(Position::default()));
        }
        Answer { term: self.raft.term(), position, provenance }
    }

    /// Call this whenever recovery has all its answers. Returns whether it may go on. If not, it asks again.
    pub(super) fn examine_answers(&mut self, view: &View) -> bool {
        let own = self.own_answer(view);
        // Recovery does not ask a peer that is excluded, but that peer's history still counts.
        let others = self.other_histories.iter().filter(|(node, _)| view.is_alive(**node));
        let others = others.map(|(node, &history)| {
            let provenance =
                Provenance { history, lost: Some(Position::default()), ..Provenance::default() };
            (*node, Answer { provenance, ..Answer::default() })
        });
        let answers: BTreeMap<NodeId, Answer> =
            others.chain(self.recovery.answers()).chain([(view.me, own)]).collect();
        self.halt = find_halt(&self.slots.configuration, &view.topology.removed, &answers);
        if own.provenance.lost.is_none() {
            self.set_provenance(Provenance { lost: own.lost(&answers), ..self.outputs.provenance });
        }
        let Some(halt) = self.halt else { return true };
        self.is_intact = false;
        let peers = &self.slots.recovery_peers;
        // A lone replica waits for an answer from itself, which never comes.
        self.recovery =
            Recovery::new(peers.iter().copied().chain(peers.is_empty().then_some(view.me)));
        let (group, epoch, history) =
            (self.outputs.group, self.outputs.epoch, own.provenance.history);
        for peer in peers.iter().filter(|_| halt == Halt::TwoHistories) {
            self.outputs.push(Output::Send(*peer, Item::OtherHistory { group, epoch, history }));
        }
        false
    }

    /// Either history may be the false one, so this replica stops serving too.
    pub(super) fn handle_other_history(&mut self, view: &View, from: NodeId, history: History) {
        if !self.slots.recovery_peers.contains(&from)
            || !history.conflicts_with(self.outputs.provenance.history)
        {
            return;
        }
        self.other_histories.insert(from, history);
        self.is_intact = false;
        if self.recovery.may_acknowledge() {
            self.raft.step_down();
            self.begin_recovery(view);
        }
    }

    /// The node has been suspended for long, perhaps as a snapshot, so the disk may be old.
    pub(super) fn handle_suspended(&mut self, view: &View) {
        self.is_intact = false;
        self.exclusion.retain_standing(|_, _| false);
        if !self.slots.recovery_peers.is_empty() {
            self.raft.step_down();
            self.begin_recovery(view);
        }
    }

    /// The operator's word that the group may go on without what this replica has lost.
    pub(super) fn accept_loss(&mut self, view: &View) {
        if self.halt.is_some() && self.outputs.provenance.lost.is_some() {
            let lost = Some(Position::default());
            let history = self.outputs.provenance.history;
            self.set_provenance(Provenance { history, lost, is_accepted: true });
            self.begin_recovery(view);
        }
    }

    /// Takes in the history that came with a message, and returns whether Raft may see the message.
    pub(super) fn hear_history(
        &mut self,
        term: u64,
        message: &RaftMessage,
        theirs: History,
    ) -> bool {
        use RaftMessage::{Append, Heartbeat, Snapshot};
        let mut provenance = self.outputs.provenance;
        if term >= self.raft.term()
            && matches!(message, Append { .. } | Heartbeat { .. } | Snapshot(_))
        {
            provenance.history.follow(theirs);
            self.set_provenance(provenance);
            return provenance.history.id == theirs.id;
        }
        !provenance.history.conflicts_with(theirs)
    }

    /// A group's first leader names the history before it sends or stores its first entry.
    pub(super) fn name_history(&mut self) {
        if self.raft.is_leader() && self.outputs.provenance.history.id == 0 {
            let history = History { id: self.new_history_id(), reach: Reach::Proposed };
            self.set_provenance(Provenance { history, ..self.outputs.provenance });
        }
    }

    /// Call this once Raft's writes have been handed over, because a loss must not be forgotten before the
    /// entries that make it good are stored.
    pub(super) fn advance_provenance(&mut self) {
        let Provenance { mut history, lost, is_accepted } = self.outputs.provenance;
        if history.id != 0 && self.raft.commit() > 0 {
            let reach =
                if self.raft.held_by_all() > 0 { Reach::HeldByAll } else { Reach::Committed };
            history.reach = history.reach.max(reach);
        }
        self.set_provenance(Provenance {
            history,
            lost: lost.filter(|_| !self.recovery.is_done()),
            is_accepted: is_accepted && !self.recovery.is_done(),
        });
    }

    fn new_history_id(&mut self) -> u32 {
        u32::from_le_bytes(self.random.bytes()).max(1)
    }

    fn set_provenance(&mut self, provenance: Provenance) {
        if std::mem::replace(&mut self.outputs.provenance, provenance) != provenance {
            let group = self.outputs.group;
            self.outputs.push(Output::Write(Write::Provenance { group, provenance }));
        }
    }

    pub fn halt(&self) -> Option<Halt> {
        self.halt.filter(|_| !self.recovery.is_done())
    }

    /// A replica with no entries cannot know that it has lost some until all its peers have answered.
    pub fn may_lack_entries(&self) -> bool {
        !self.has_entries() || self.outputs.provenance.lost > Some(self.raft.last_position())
    }

    pub fn has_entries(&self) -> bool {
        self.raft.last_index() > 0
    }
}
