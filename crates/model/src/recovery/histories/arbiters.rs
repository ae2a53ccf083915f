//! Histories in which nodes 0 and 1 exclude node 2 under warrants. The arbiters are 5 and 6.

use super::*;

const BOUNDS: RecoveryModel =
    RecoveryModel { epochs: 0, exclusions: 9, arbiters: 2, removal: false, ..super::BOUNDS };

impl RecoveryModel {
    fn force(&self, state: &mut State, actions: &[Action]) {
        actions.iter().for_each(|it| *state = self.next_state(state, it.clone()).unwrap());
    }

    /// Node 0 sends its questions, or else its revocations, to these arbiters.
    fn plead_with(&self, state: &mut State, arbiters: &[u8], revokes: bool) {
        for packet in self.pleas(state, 0) {
            let Message::Plea(plea) = packet.message else { continue };
            if arbiters.contains(&packet.to) && plea.revoke.is_some() == revokes {
                self.play(state, &[Plead(packet, Fate::Arrives)]);
            }
        }
    }

    /// Node 0 leads.
    fn elect(&self) -> State {
        let mut state = self.init_states().remove(0);
        self.force(&mut state, &[Campaign(0)]);
        self.exchange(&mut state, &[0, 1, 2]);
        state
    }

    fn pledge_under(&self, state: &mut State, arbiters: &[u8]) {
        state.at_mut(0).exclusion.retain_standing(|_, _| false);
        self.plead_with(state, arbiters, false);
        let packet = state.packet(1, 0, Message::Propose(Some(2)));
        self.play(state, &[Negotiate(packet, Fate::Arrives)]);
    }

    /// Node 0 revokes its warrants at these arbiters, and tries to commit with node 2.
    fn leave_the_ally(&self, state: &mut State, arbiters: &[u8]) {
        self.plead_with(state, arbiters, true);
        self.force(state, &[Propose(0)]);
        self.talk(state, 0, &[2]);
    }

    /// Node 0 has gone back, and tries to elect node 1.
    fn is_safe_with_the_ally(&self, state: &mut State) -> bool {
        self.plead_with(state, &[5, 6], false);
        self.talk(state, 0, &[1]);
        self.force(state, &[Campaign(1)]);
        self.talk(state, 1, &[0]);
        state.has_lost_nothing()
    }
}

#[test]
fn the_group_goes_on_without_any_one_node() {
    let state = &mut BOUNDS.elect();
    BOUNDS.pledge_under(state, &[5, 6]);
    assert!(BOUNDS.can_go_on(state, &[0, 1]) && BOUNDS.can_go_on(state, &[0, 2]));
}

#[test]
fn an_old_disk_does_not_serve_with_an_ally_that_was_left_behind() {
    for (flaw, revoked_at, emptied) in [
        (Flaw::ArbitersNotAsked, &[5, 6][..], &[][..]),
        (Flaw::OneRevocationSuffices, &[5], &[]),
        (Flaw::WarrantNamesNoDisk, &[5, 6], &[EmptyArbiter(0)]),
    ] {
        for flaw in [None, Some(flaw)] {
            let model = RecoveryModel { flaw, ..BOUNDS };
            let state = &mut model.elect();
            model.pledge_under(state, &[5, 6]);
            model.force(state, &[BackUp(0)]);
            model.leave_the_ally(state, revoked_at);
            model.force(state, emptied);
            model.force(state, &[RollBack(0)]);
            assert_eq!(model.is_safe_with_the_ally(state), flaw.is_none(), "{flaw:?}");
        }
    }
}

/// Node 1 is rolled back to an earlier exclusion, whose warrant is not the one that node 0 would revoke.
#[test]
fn a_replica_stops_vouching_under_warrants_that_are_not_renewed() {
    for flaw in [None, Some(Flaw::RenewalIgnoresWarrants)] {
        let model = RecoveryModel { flaw, ..BOUNDS };
        let state = &mut model.elect();
        model.pledge_under(state, &[5]);
        model.force(state, &[BackUp(1)]);
        let release = state.packet(0, 1, Message::Propose(None));
        model.play(state, &[Negotiate(release, Fate::Arrives)]);
        model.pledge_under(state, &[6]);
        model.force(state, &[RollBack(1)]);
        model.talk(state, 1, &[0, 2]);
        model.leave_the_ally(state, &[6]);
        model.force(state, &[Wipe(0)]);
        assert_eq!(model.is_safe_with_the_ally(state), flaw.is_none());
    }
}

#[test]
fn a_restored_replica_forgets_which_warrants_stood() {
    for flaw in [None, Some(Flaw::RulingFromBeforeTheRestore)] {
        let model = RecoveryModel { flaw, snapshots: true, ..BOUNDS };
        let state = &mut model.elect();
        model.pledge_under(state, &[5]);
        model.force(state, &[TakeSnapshot(0)]);
        model.leave_the_ally(state, &[5]);
        model.force(state, &[RestoreSnapshot(0)]);
        model.talk(state, 0, &[1]);
        assert_eq!(model.is_safe_with_the_ally(state), flaw.is_none());
    }
}

/// A pledge without warrants is still on its way to node 1 when that amends its word.
#[test]
fn a_late_pledge_does_not_undo_an_amendment() {
    for flaw in [None, Some(Flaw::LateAnswers)] {
        let model = RecoveryModel { flaw, delayed: 1, ..BOUNDS };
        let state = &mut model.elect();
        model.play(
            state,
            &[Negotiate(state.packet(1, 0, Message::Propose(Some(2))), Fate::ReplyDelayed)],
        );
        model.pledge_under(state, &[]);
        model.plead_with(state, &[5], false);
        let amendment = model.proposals(state, 0).pop().unwrap();
        model.play(state, &[Negotiate(amendment, Fate::Arrives)]);
        for packet in state.delayed.clone() {
            model.play(state, &[Deliver(packet, Fate::Arrives)]);
        }
        model.leave_the_ally(state, &[5]);
        assert_eq!(state.committed.len(), 2);
        model.force(state, &[Wipe(0)]);
        assert_eq!(model.is_safe_with_the_ally(state), flaw.is_none());
    }
}
