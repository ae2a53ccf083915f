//! Each protocol keeps its properties within small bounds, and each flaw breaks the one expected.

use waypoint_model::handoff::{self, CAN_FINISH, Handoff, ONE_LIVE_COPY};
use waypoint_model::recovery::{
    self, CAN_RECOVER, FIRST_HISTORY_KEPT, NO_FORK, NOTHING_LOST, ONE_LEADER, READS_ARE_CURRENT,
    RecoveryModel,
};
use waypoint_model::{Report, check};

const HANDOFF: Handoff = Handoff { places: 2, agents: 2, hops: 2, drafts: 1, flaw: None };

const PROMPT: RecoveryModel = RecoveryModel {
    replicas: 3,
    terms: 2,
    campaigns: None,
    writes: 0,
    reads: 0,
    crashes: 0,
    bad_disks: 1,
    rollbacks: false,
    empty_together: false,
    histories: false,
    second_history: false,
    snapshots: false,
    bookmarks: false,
    delayed: 0,
    epochs: 0,
    setbacks: false,
    exclusions: 0,
    arbiters: 0,
    deaths: false,
    removal: false,
    removal_first: false,
    flaw: None,
};
const DELAYED: RecoveryModel = RecoveryModel { terms: 1, delayed: 1, ..PROMPT };
/// One whole move.
const MOVE: RecoveryModel = RecoveryModel { epochs: 3, campaigns: Some(0), bad_disks: 0, ..PROMPT };
/// Growth from one replica to two.
const LONE: RecoveryModel = RecoveryModel { replicas: 1, epochs: 3, rollbacks: true, ..PROMPT };
/// A pair, and one change of its configuration.
const PAIR: RecoveryModel = RecoveryModel { replicas: 2, epochs: 1, ..PROMPT };
/// Bounds for random walks.
const WIDE: RecoveryModel = RecoveryModel {
    replicas: 3,
    terms: 6,
    campaigns: None,
    writes: 3,
    reads: 0,
    crashes: 4,
    bad_disks: 4,
    rollbacks: true,
    empty_together: false,
    histories: false,
    second_history: false,
    snapshots: false,
    bookmarks: false,
    delayed: 1,
    epochs: 9,
    setbacks: true,
    exclusions: 0,
    arbiters: 0,
    deaths: false,
    removal: true,
    removal_first: false,
    flaw: None,
};

#[track_caller]
fn require_sound(report: Report) {
    assert!(report.violation.is_none(), "{:#?}", report.violation);
    println!("{} states", report.states);
}

fn broken(report: Report) -> Option<&'static str> {
    report.violation.map(|violation| violation.property)
}

#[test]
fn the_handoff_is_sound() {
    require_sound(check(HANDOFF, 1));
    require_sound(check(Handoff { places: 3, agents: 1, hops: 3, drafts: 2, ..HANDOFF }, 1));
}

#[test]
fn each_flaw_in_the_handoff_is_found() {
    use handoff::Flaw::*;
    for (flaw, property) in [
        (BareHighWaterMark, ONE_LIVE_COPY),
        (TimeoutIsRefusal, ONE_LIVE_COPY),
        (OfferBeforeCommit, ONE_LIVE_COPY),
        (VerdictBeforeCommit, ONE_LIVE_COPY),
        (FloorBeforeCommit, CAN_FINISH),
        (SettleByAgent, ONE_LIVE_COPY),
        (DecideBelowFloor, ONE_LIVE_COPY),
    ] {
        let report = check(Handoff { flaw: Some(flaw), ..HANDOFF }, 1);
        assert_eq!(broken(report), Some(property), "{flaw:?}");
    }
}

#[test]
fn the_recovery_rule_is_sound() {
    require_sound(check(RecoveryModel { crashes: 1, ..PROMPT }, 1));
    require_sound(check(RecoveryModel { rollbacks: true, ..PROMPT }, 1));
    require_sound(check(RecoveryModel { rollbacks: true, ..DELAYED }, 1));
}

#[test]
fn each_flaw_in_the_recovery_rule_is_found() {
    use recovery::Flaw::*;
    for (flaw, bounds, property) in [
        (NoAbstention, PROMPT, ONE_LEADER),
        (AskOnePeer, PROMPT, ONE_LEADER),
        (VoteAgain, PROMPT, ONE_LEADER),
        (VoteWhileBehind, PROMPT, NOTHING_LOST),
        (AskOnlyOnce, RecoveryModel { crashes: 1, ..PROMPT }, CAN_RECOVER),
        (NoNonce, RecoveryModel { crashes: 1, ..DELAYED }, ONE_LEADER),
        (TwoBadDisks, RecoveryModel { bad_disks: 2, ..PROMPT }, NOTHING_LOST),
        (
            GoodBeforeSync,
            RecoveryModel { terms: 1, crashes: 1, bad_disks: 2, ..PROMPT },
            NOTHING_LOST,
        ),
    ] {
        let report = check(RecoveryModel { flaw: Some(flaw), ..bounds }, 1);
        assert_eq!(broken(report), Some(property), "{flaw:?}");
    }
}

#[test]
fn emptied_disks_halt_the_group_before_it_commits_anything_over_what_they_lost() {
    let model = RecoveryModel { empty_together: true, bad_disks: 2, crashes: 1, ..PROMPT };
    require_sound(check(model, 1));
    require_sound(
        RecoveryModel { terms: 6, bad_disks: 4, crashes: 4, writes: 2, ..model }.walk(0..500),
    );
    let flawed = RecoveryModel { flaw: Some(recovery::Flaw::LossNotStored), ..model };
    assert_eq!(broken(check(flawed, 1)), Some(NO_FORK));
}

#[test]
fn the_ids_of_histories_never_halt_a_group_that_has_one_bad_disk() {
    let model = RecoveryModel { histories: true, rollbacks: true, ..PROMPT };
    require_sound(check(model, 1));
    require_sound(RecoveryModel { histories: true, ..WIDE }.walk(0..300));
    let flawed = RecoveryModel { flaw: Some(recovery::Flaw::BoundByAProposal), ..model };
    assert_eq!(broken(check(flawed, 1)), Some(CAN_RECOVER));
}

#[test]
fn a_second_history_does_not_overwrite_the_first() {
    let model = RecoveryModel { histories: true, second_history: true, bad_disks: 0, ..PROMPT };
    let model = RecoveryModel { terms: 6, writes: 3, crashes: 2, delayed: 1, ..model };
    require_sound(model.walk(0..2000));
    let flawed = RecoveryModel { flaw: Some(recovery::Flaw::HistoriesNotCompared), ..model };
    assert_eq!(broken(flawed.walk(0..10_000)), Some(FIRST_HISTORY_KEPT));
}

#[test]
fn a_machine_that_is_restored_with_its_memory_must_recover_again() {
    let model = RecoveryModel { snapshots: true, ..PROMPT };
    require_sound(check(model, 1));
    let wide = RecoveryModel { snapshots: true, rollbacks: false, ..EXCLUDING };
    require_sound(RecoveryModel { exclusions: 0, ..wide }.walk(0..1000));
    require_sound(wide.walk(0..1000));
    let flawed = RecoveryModel { flaw: Some(recovery::Flaw::RestoreUnnoticed), ..model };
    assert!(check(flawed, 1).violation.is_some());
}

#[test]
fn moving_a_replica_is_sound() {
    require_sound(check(MOVE, 1));
    require_sound(check(RecoveryModel { epochs: 1, bad_disks: 1, rollbacks: true, ..MOVE }, 1));
    require_sound(WIDE.walk(0..500));
}

/// The histories beside the model have more flaws, which no short walk finds.
#[test]
fn each_flaw_in_moving_a_replica_is_found() {
    use recovery::Flaw::*;
    for flaw in [
        NoBarrier,
        OldQuorumOnly,
        RaftAcrossEpochs,
        AnswerAcrossEpochs,
        LearnerSetsTheTarget,
        NewcomerNeverCampaigns,
    ] {
        let report = RecoveryModel { flaw: Some(flaw), ..WIDE }.walk(0..10_000);
        assert!(report.violation.is_some(), "{flaw:?}");
    }
}

/// Bounds for walks in which replicas exclude and readmit each other.
const EXCLUDING: RecoveryModel =
    RecoveryModel { exclusions: 16, delayed: 2, epochs: 0, removal: false, ..WIDE };

#[test]
fn excluding_a_replica_is_sound() {
    require_sound(check(RecoveryModel { exclusions: 2, terms: 1, rollbacks: true, ..PROMPT }, 1));
    require_sound(EXCLUDING.walk(0..1000));
    require_sound(RecoveryModel { epochs: 9, removal: true, ..EXCLUDING }.walk(0..500));
}

/// The histories beside the model have its flaws.
#[test]
fn ending_an_exclusion_by_way_of_arbiters_is_sound() {
    let arbitrated = RecoveryModel { arbiters: 2, bookmarks: true, ..EXCLUDING };
    require_sound(arbitrated.walk(0..500));
    require_sound(RecoveryModel { epochs: 9, removal: true, ..arbitrated }.walk(0..300));
}

#[test]
fn each_flaw_in_excluding_a_replica_is_found() {
    use recovery::Flaw::*;
    for flaw in
        [HearTheExcluded, VouchWhileBehind, PledgeWhileRecovering, TrustOwnExclusion, LateAnswers]
    {
        let report = RecoveryModel { flaw: Some(flaw), ..EXCLUDING }.walk(0..50_000);
        assert!(report.violation.is_some(), "{flaw:?}");
    }
}

#[test]
fn growth_is_sound() {
    require_sound(check(RecoveryModel { crashes: 1, ..LONE }, 1));
    require_sound(check(RecoveryModel { replicas: 2, campaigns: Some(0), ..LONE }, 1));
    require_sound(RecoveryModel { replicas: 1, deaths: true, ..WIDE }.walk(0..500));
}

#[test]
fn presuming_a_node_dead_is_sound() {
    require_sound(check(
        RecoveryModel { deaths: true, crashes: 1, terms: 1, bad_disks: 2, ..PROMPT },
        1,
    ));
    require_sound(check(RecoveryModel { deaths: true, campaigns: Some(1), ..PAIR }, 1));
    require_sound(RecoveryModel { deaths: true, ..WIDE }.walk(0..500));
}

#[test]
fn a_forced_removal_is_sound() {
    require_sound(check(RecoveryModel { removal: true, crashes: 1, terms: 1, ..PROMPT }, 1));
    let pair = RecoveryModel { campaigns: Some(0), crashes: 1, ..PAIR };
    require_sound(check(RecoveryModel { removal: true, ..pair }, 1));
    // The slot is refilled, and then a replica makes a whole move.
    require_sound(check(RecoveryModel { removal_first: true, epochs: 4, ..MOVE }, 1));
}

#[test]
fn each_flaw_in_growth_and_in_giving_up_a_node_is_found() {
    use recovery::Flaw::*;
    let two_disks = RecoveryModel { bad_disks: 2, ..PROMPT };
    for (flaw, bounds, property) in [
        (NoBarrier, LONE, NOTHING_LOST),
        (
            NoBarrier,
            RecoveryModel { removal_first: true, epochs: 4, bad_disks: 2, ..MOVE },
            NOTHING_LOST,
        ),
        (FounderForgetsItsPeers, LONE, ONE_LEADER),
        (PairReplacesASilentNode, PAIR, NOTHING_LOST),
        (StopWaitingForTheDead, RecoveryModel { deaths: true, ..two_disks }, ONE_LEADER),
        (BadDiskBesideTheRemoved, RecoveryModel { removal: true, ..two_disks }, CAN_RECOVER),
    ] {
        let report = check(RecoveryModel { flaw: Some(flaw), ..bounds }, 1);
        assert_eq!(broken(report), Some(property), "{flaw:?}");
    }
}

#[test]
fn a_read_that_heartbeats_confirm_is_current() {
    use recovery::Flaw::*;
    for (flaw, bounds) in [
        (EchoWhileAsking, RecoveryModel { reads: 1, ..PROMPT }),
        (
            AnyRoundConfirms,
            RecoveryModel { reads: 2, delayed: 1, bad_disks: 0, campaigns: Some(2), ..PROMPT },
        ),
    ] {
        require_sound(check(bounds, 1));
        let report = check(RecoveryModel { flaw: Some(flaw), ..bounds }, 1);
        assert_eq!(broken(report), Some(READS_ARE_CURRENT), "{flaw:?}");
    }
    for wide in [WIDE, EXCLUDING, RecoveryModel { replicas: 1, deaths: true, ..WIDE }] {
        require_sound(RecoveryModel { reads: 30, ..wide }.walk(0..300));
    }
}

#[test]
fn a_replica_whose_bookmark_shows_it_intact_may_do_without_any_answer() {
    use recovery::Flaw::*;
    let model = RecoveryModel { bookmarks: true, crashes: 1, ..PROMPT };
    require_sound(check(model, 1));
    for wide in [WIDE, EXCLUDING, RecoveryModel { replicas: 1, deaths: true, ..WIDE }] {
        require_sound(RecoveryModel { bookmarks: true, crashes: 8, ..wide }.walk(0..300));
    }
    for (flaw, bounds) in [
        (IntactBeforeRecovery, model),
        (BookmarkOnDisk, RecoveryModel { rollbacks: true, crashes: 0, ..model }),
    ] {
        let found = broken(check(RecoveryModel { flaw: Some(flaw), ..bounds }, 1));
        assert!(matches!(found, Some(ONE_LEADER | NOTHING_LOST)), "{flaw:?}: {found:?}");
    }
}
