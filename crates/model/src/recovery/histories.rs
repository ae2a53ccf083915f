//! Histories that are too long for a quick search, and too unlikely for a walk.

mod arbiters;

use super::Action::*;
use super::*;

const BOUNDS: RecoveryModel = RecoveryModel {
    replicas: 3,
    terms: 2,
    campaigns: None,
    writes: 1,
    reads: 0,
    crashes: 0,
    bad_disks: 2,
    rollbacks: true,
    empty_together: false,
    histories: false,
    second_history: false,
    snapshots: false,
    bookmarks: false,
    delayed: 0,
    epochs: 4,
    setbacks: false,
    exclusions: 0,
    arbiters: 0,
    deaths: false,
    removal: true,
    removal_first: false,
    flaw: None,
};

impl RecoveryModel {
    /// Takes the action if the model allows it, and returns whether it does.
    fn try_action(&self, state: &mut State, action: Action) -> bool {
        let mut allowed = Vec::new();
        self.actions(state, &mut allowed);
        let is_allowed = allowed.contains(&action);
        if is_allowed {
            *state = self.next_state(state, action).unwrap();
        }
        is_allowed
    }

    #[track_caller]
    fn play(&self, state: &mut State, actions: &[Action]) {
        for action in actions {
            assert!(self.try_action(state, action.clone()), "{action:?}");
        }
    }

    /// These nodes adopt the newest map, and then each sends twice to each of the others.
    fn exchange(&self, state: &mut State, among: &[u8]) {
        for me in among {
            self.try_action(state, Adopt(*me, state.newest().epoch as u8));
        }
        for from in among.iter().chain(among) {
            for to in among {
                if let Some(packet) = state.next_packet(*from, *to) {
                    self.play(state, &[Send(packet, Fate::Arrives)]);
                }
            }
        }
    }
}

/// Node 1 votes for the newcomer, is rolled back to when that was a learner, and votes again.
#[test]
fn a_voter_that_does_not_ask_the_learner_can_vote_twice() {
    for flaw in [None, Some(Flaw::LearnerNotAsked)] {
        let model = RecoveryModel { epochs: 2, bad_disks: 1, removal: false, flaw, ..BOUNDS };
        let state = &mut model.init_states().remove(0);
        (0..4).for_each(|me| model.adopt(state, me, 1));
        [3, 0].into_iter().for_each(|me| model.talk(state, me, &[0, 1, 2, 3]));
        assert!(state.newest().is_joint() && state.at(3).recovery.is_done());
        [1, 3].into_iter().for_each(|me| model.adopt(state, me, 2));
        state.at_mut(3).campaign();
        model.talk(state, 3, &[1]);
        *state = model.next_state(state, Action::Forget(1, 1, 2)).unwrap();
        model.talk(state, 1, &[0, 2, 3]);
        state.at_mut(0).campaign();
        model.talk(state, 0, &[1]);
        model.adopt(state, 2, 2);
        model.talk(state, 3, &[2]);
        assert_eq!(state.has_one_leader_a_term(), flaw.is_none());
    }
}

/// Node 1 loses its slot in a pair and never hears of that. Once the newcomer has recovered, node 0 is
/// rolled back, and the old pair elects a leader. The node prevents this by saving the new map apart from
/// its disk, which the model leaves out.
#[test]
fn a_replaced_node_of_a_pair_and_an_old_disk_make_a_second_group() {
    for flaw in [None, Some(Flaw::BadDiskBesideTheReplaced)] {
        for loss in [&[Force(1), Refill(1)][..], &[PresumeDead(1), Refill(1), EndPresumption]] {
            let model = RecoveryModel { replicas: 2, deaths: true, flaw, ..BOUNDS };
            let state = &mut model.init_states().remove(0);
            model.play(state, loss);
            model.play(state, &[Propose(0)]);
            model.exchange(state, &[0, 2]);
            model.try_action(state, Forget(0, 0, 1));
            model.talk(state, 0, &[1]);
            model.play(state, &[Campaign(1)]);
            model.talk(state, 1, &[0]);
            assert_eq!(state.has_lost_nothing(), flaw.is_none());
        }
    }
}

/// Node 2 is replaced while it is cut off, and then node 1 is removed. Node 0 is rolled back to the first
/// map. If it hears of the removal there, it asks only node 2, and the two are a quorum.
#[test]
fn news_of_a_removal_must_not_come_before_the_map() {
    for flaw in [None, Some(Flaw::RemovalAheadOfTheMap)] {
        let model = RecoveryModel { flaw, ..BOUNDS };
        let state = &mut model.init_states().remove(0);
        model.play(state, &[Move(2)]);
        (0..3).for_each(|_| model.exchange(state, &[0, 1, 3]));
        model.play(state, &[Force(1), Adopt(4, 3), Refill(1)]);
        model.exchange(state, &[0, 3, 4]);
        model.play(state, &[Forget(0, 0, 1)]);
        model.try_action(state, LearnRemoval(0));
        model.talk(state, 0, &[2]);
        model.play(state, &[Campaign(2)]);
        model.talk(state, 2, &[0]);
        assert_eq!(state.has_lost_nothing(), flaw.is_none());
    }
}

/// Node 1 is rolled back to an exclusion that has ended, and recovers. Node 0 then commits with node 2 and
/// loses its disk. If node 1 still vouched for it, it would not ask node 2.
#[test]
fn a_replica_stops_vouching_for_a_pledge_that_is_not_renewed() {
    for flaw in [None, Some(Flaw::KeepVouching)] {
        let model = RecoveryModel { epochs: 0, exclusions: 9, removal: false, flaw, ..BOUNDS };
        let state = &mut model.init_states().remove(0);
        let force = |state: &mut State, action| *state = model.next_state(state, action).unwrap();
        force(state, Campaign(0));
        model.exchange(state, &[0, 1, 2]);
        let packet = state.packet(1, 0, Message::Propose(Some(2)));
        model.play(state, &[Negotiate(packet, Fate::Arrives)]);
        force(state, BackUp(1));
        model.readmit(state, &[0, 1]);
        force(state, RollBack(1));
        model.exchange(state, &[0, 1, 2]);
        force(state, Propose(0));
        model.talk(state, 0, &[2]);
        force(state, Wipe(0));
        model.talk(state, 0, &[1]);
        force(state, Campaign(1));
        model.talk(state, 1, &[0]);
        assert_eq!(state.has_lost_nothing(), flaw.is_none());
    }
}

impl RecoveryModel {
    /// Nodes 0 and 1 exclude node 2, and the disk of node 1 is copied.
    fn begin_with_an_exclusion(&self) -> State {
        let mut state = self.init_states().remove(0);
        for (from, to) in [(0, 1), (1, 0)] {
            let packet = state.packet(from, to, Message::Propose(Some(2)));
            self.play(&mut state, &[Negotiate(packet, Fate::Arrives)]);
        }
        self.play(&mut state, &[BackUp(1)]);
        state
    }

    /// Node 0 is removed by force, and never hears of that. The others refill its slot, and commit more.
    fn go_on_without_the_ally(&self, state: &mut State) {
        self.play(state, &[Force(0), LearnRemoval(1), LearnRemoval(2), Refill(0)]);
        self.exchange(state, &[1, 2, 3]);
        self.readmit(state, &[1, 2, 3]);
        self.play(state, &[Campaign(1)]);
        (0..3).for_each(|_| self.exchange(state, &[1, 2, 3]));
        assert!(self.may_be_bad(state, 1) && state.committed.len() > 1);
    }
}

/// Node 1 goes back to an old or empty disk, and reaches only node 0, which still vouches for it.
#[test]
fn a_removed_ally_and_a_bad_disk_do_not_make_a_second_group() {
    for (fault, flaw) in
        [(RollBack(1), Flaw::RemovalOnlyOnDisk), (Wipe(1), Flaw::EmptyDiskTrustsAPact)]
    {
        for flaw in [None, Some(flaw)] {
            let model = RecoveryModel { exclusions: 9, flaw, ..BOUNDS };
            let state = &mut model.begin_with_an_exclusion();
            model.go_on_without_the_ally(state);
            *state = model.next_state(state, fault.clone()).unwrap();
            model.talk(state, 1, &[0]);
            model.play(state, &[Propose(0)]);
            model.talk(state, 0, &[1]);
            assert_eq!(state.has_lost_nothing(), flaw.is_none(), "{fault:?}");
        }
    }
}

/// Why an image of a whole machine serves with a removed ally, and why an empty machine waits for an excluded peer.
/// In each pair of histories the two are in the same state, so no rule lets them serve in only the harmless one.
#[test]
fn two_replicas_cannot_tell_that_one_of_them_has_forgotten_the_others_removal() {
    let model = RecoveryModel { exclusions: 9, ..BOUNDS };
    for (harmless, harmful) in [(Crash(1), RollBack(1)), (Wipe(1), Wipe(1))] {
        let quiet = model.begin_with_an_exclusion();
        let mut busy = quiet.clone();
        model.go_on_without_the_ally(&mut busy);
        let quiet = model.next_state(&quiet, harmless).unwrap();
        let mut busy = model.next_state(&busy, harmful).unwrap();
        // The watermark goes with the machine.
        busy.at_mut(1).removal_noted_in = None;
        assert_eq!(quiet.replicas[..2], busy.replicas[..2]);
        assert!(quiet.committed.len() < busy.committed.len());
    }
}

/// An answer to node 0 is still on its way when the snapshot is taken, and arrives after the restore.
#[test]
fn a_restored_replica_takes_no_answer_from_before_the_restore() {
    for flaw in [None, Some(Flaw::AnswersFromBeforeTheRestore)] {
        let model =
            RecoveryModel { epochs: 0, crashes: 1, delayed: 1, snapshots: true, flaw, ..BOUNDS };
        let state = &mut model.init_states().remove(0);
        model.play(state, &[Crash(0)]);
        model.play(state, &[Send(state.packet(0, 2, Message::Question), Fate::ReplyDelayed)]);
        model.talk(state, 0, &[1, 2]);
        model.play(state, &[TakeSnapshot(0), Campaign(2)]);
        model.talk(state, 2, &[0]);
        model.play(state, &[RestoreSnapshot(0)]);
        model.talk(state, 0, &[1]);
        for packet in state.delayed.clone() {
            model.play(state, &[Deliver(packet, Fate::Arrives)]);
        }
        model.try_action(state, Campaign(0));
        model.talk(state, 0, &[1]);
        assert_eq!(state.has_one_leader_a_term(), flaw.is_none());
    }
}

/// Why a group cannot both do without an excluded replica and do without the ally of that exclusion.
///
/// Nodes 0 and 1 exclude node 2. In one history nothing more happens. In the other, node 1 is silent, and
/// node 0 commits with node 2 and is then rolled back. Once nodes 0 and 1 have restarted, they are in the
/// same state in both. So if they serve in the first, as they must, they lose the entry in the second.
#[test]
fn two_replicas_cannot_tell_that_one_of_them_has_served_with_the_excluded_one() {
    let bounds = RecoveryModel { epochs: 0, exclusions: 9, removal: false, ..BOUNDS };
    let model = RecoveryModel { flaw: Some(Flaw::HearTheExcluded), ..bounds };
    let force = |state: &mut State, action| *state = model.next_state(state, action).unwrap();
    let mut quiet = model.init_states().remove(0);
    force(&mut quiet, Campaign(0));
    model.exchange(&mut quiet, &[0, 1, 2]);
    for (from, to) in [(0, 1), (1, 0)] {
        let message = Message::Propose(Some(2));
        let packet = quiet.packet(from, to, message);
        model.play(&mut quiet, &[Negotiate(packet, Fate::Arrives)]);
    }
    let mut busy = quiet.clone();
    [BackUp(0), Propose(0)].into_iter().for_each(|action| force(&mut busy, action));
    model.talk(&mut busy, 0, &[2]);
    [RollBack(0), Crash(1)].into_iter().for_each(|action| force(&mut busy, action));
    [Crash(0), Crash(1)].into_iter().for_each(|action| force(&mut quiet, action));
    assert_eq!(quiet.replicas[..2], busy.replicas[..2]);
    for state in [&mut quiet, &mut busy] {
        model.exchange(state, &[0, 1]);
        model.play(state, &[Campaign(1)]);
        model.exchange(state, &[0, 1]);
        assert_eq!(state.at(1).role, Role::Leader);
    }
    assert!(quiet.has_lost_nothing() && !busy.has_lost_nothing() && busy.bad_disks == 1);
}

/// This is the known issue K2c, which remains without arbiters. It is the part of `SURVIVES_ONE` that the checks
/// of the model leave out.
#[test]
#[should_panic(expected = "it cannot go on without node 0")]
fn a_group_goes_on_without_any_one_node_during_an_exclusion() {
    let model = RecoveryModel { exclusions: 1, ..BOUNDS };
    let state = &mut model.init_states().remove(0);
    let packet = state.packet(0, 1, Message::Propose(Some(2)));
    model.play(state, &[Negotiate(packet, Fate::Arrives)]);
    for (failed, others) in [(2, [0, 1]), (0, [1, 2]), (1, [0, 2])] {
        assert!(model.can_go_on(state, &others), "it cannot go on without node {failed}");
    }
}

/// Node 1 restarts, and hears that node 0 has lost its disk. Node 0 recovers, and then node 2 loses its own.
/// No replica could tell those answers from two bad disks at once, so node 1 must ask again.
#[test]
fn a_replica_that_hears_of_two_losses_one_after_the_other_asks_again() {
    let model = RecoveryModel { epochs: 0, crashes: 1, rollbacks: false, ..BOUNDS };
    let state = &mut model.init_states().remove(0);
    model.play(state, &[Campaign(2)]);
    model.exchange(state, &[0, 1, 2]);
    model.play(state, &[Crash(1), Wipe(0)]);
    model.talk(state, 1, &[0]);
    model.talk(state, 0, &[1, 2]);
    model.play(state, &[Send(state.next_packet(2, 0).unwrap(), Fate::Arrives)]);
    model.play(state, &[Wipe(2)]);
    assert!(state.believes_in_a_past_loss(1) && model.can_recover(state));
    model.talk(state, 1, &[0, 2]);
    assert!(!state.at(1).recovery.may_acknowledge());
    model.talk(state, 1, &[0, 2]);
    assert!(state.at(1).recovery.is_done());
}
