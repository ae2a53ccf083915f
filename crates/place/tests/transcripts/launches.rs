//! A launch is claimed at its registrar, which is `HOME` here, and lives at the place where it starts.

use std::sync::Arc;

use bytes::Bytes;
use serde_json::json;
use waypoint_place::launchers::LauncherState;
use waypoint_place::{
    Body, Cancellation, Command, Era, InspectQuery, Kill, KnownLaunch, LaunchKey, Limits,
    LossRecoveryOrder, NewLaunch, Outcome, Phase, PlaceId, Rejection, Reply, Standing, State,
    Terms, VersionedState, View,
};

use crate::launchers::report;
use crate::leftovers::leftovers_of;
use crate::outcome_copies::lose_next;
use crate::world::{A, B, HOME as REGISTRAR, World, failures, result, the_launch};

const ARGUMENTS: &str = r#"["order 17"]"#;
const ELSEWHERE: Reply = Reply::Rejected(Rejection::Conflict(waypoint_place::Difference::Place));
const COUNT_A_RUN: &str = "def main(*_): return stock.add('runs', 1)";

pub fn starting_at(world: &mut World, home: PlaceId, id: &str, source: &str) -> NewLaunch {
    let launch = world.new_launch(Limits::default(), source, r#"["order 17"]"#);
    let key = LaunchKey { id: id.into(), ..the_launch() };
    let terms = Arc::new(Terms { launch: key, home, ..Terms::clone(&launch.terms) });
    NewLaunch { terms, ..launch }
}

pub fn launch(world: &mut World, home: PlaceId, id: &str, source: &str) -> Reply {
    let launch = starting_at(world, home, id, source);
    world.submit(launch)
}

pub fn outcomes(world: &mut World, home: PlaceId) -> Vec<Arc<Outcome>> {
    world.pass(30.0);
    match world.ask(home, Command::Results { batch: "batch".into(), from: 0, wait: false }) {
        Reply::Results(results) => results.outcomes,
        other => panic!("{other:?}"),
    }
}

/// Declares places lost, and holds the loss recovery. `B` answers for them from then on.
pub fn lose(world: &mut World, lost: &[PlaceId]) {
    lose_with(world, lost, |_, _| {});
}

/// The same, with something to do before each phase.
pub fn lose_with(world: &mut World, lost: &[PlaceId], mut before: impl FnMut(&mut World, Phase)) {
    use Phase::{Fence, Judge, List, Part, Report, Watch};
    for place in lost {
        world.set_standing(*place, Standing::Lost { successor: B, era: Era(1) });
    }
    world.unreachable = None;
    let survivors = [REGISTRAR, A, B].into_iter().filter(|place| !lost.contains(place));
    let mut batches = Vec::new();
    for phase in [Fence, Watch, List, Part, Report, Judge] {
        before(world, phase);
        let lost = lost.iter().map(|place| (*place, B)).collect();
        let order = LossRecoveryOrder {
            era: Era(1),
            phase,
            lost,
            registrars: 0..1,
            batches: Some(batches.clone()),
        };
        for place in survivors.clone() {
            world.work(place);
            world.ask(place, Command::LossRecovery(order.clone()));
        }
        world.pass(3.0);
        for place in survivors.clone() {
            let Reply::Batches { known, .. } =
                world.ask(place, Command::LossRecovery(order.clone()))
            else {
                panic!("{place:?} has not finished {phase:?}")
            };
            // As the coordinator knows, a single loss hides no launch.
            batches.extend(known.into_iter().filter(|_| order.lost.len() > 1));
        }
    }
}

/// Launches at `A`, which a second later can no longer be reached, and is then declared lost.
fn launch_and_lose_the_home(source: &str) -> World {
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    world.unreachable = Some(A);
    world.pass(5.0);
    lose(&mut world, &[A]);
    world
}

pub fn lose_but_for_one_replica(world: &mut World, place: PlaceId) {
    let replica = world.state(place).clone();
    lose_with(world, &[place], |world, phase| {
        if phase == Phase::List {
            salvage(world, &replica, 1);
        }
    });
}

/// Tells a place of a phase of the recovery from the loss of `A`, ahead of `lose_with`.
fn begin_early(world: &mut World, place: PlaceId, phase: Phase) {
    let (lost, batches) = (vec![(A, B)], None);
    let order = LossRecoveryOrder { era: Era(1), phase, lost, registrars: 0..1, batches };
    world.ask(place, Command::LossRecovery(order));
}

#[test]
fn a_launch_is_acknowledged_only_once_its_first_place_has_it() {
    let mut world = World::new();
    world.unreachable = Some(A);
    let first = starting_at(&mut world, A, "a", COUNT_A_RUN);
    let ticket = world.tell(REGISTRAR, Command::Launch(first));
    world.pass(2.0);
    assert_eq!(world.reply(ticket), Some(Reply::Rejected(Rejection::HomeSilent(A))));

    // A repeat that names another place waits for the first, also under a new leader.
    world.fail_over(REGISTRAR);
    let repeat = starting_at(&mut world, B, "a", COUNT_A_RUN);
    let ticket = world.tell(REGISTRAR, Command::Launch(repeat));
    world.unreachable = None;
    world.pass(0.9);
    assert_eq!(world.reply(ticket), Some(ELSEWHERE));
    assert_eq!([world.row(A, "runs"), world.row(B, "runs")], [Some(json!(1)), None]);
}

#[test]
fn a_launch_that_a_full_home_refuses_leaves_its_id_free() {
    let mut world = World::new();
    world.set_load_percent(100);
    world.set_capacity(A, 0);
    let large = NewLaunch {
        arguments: format!("[\"{}\"]", "x".repeat(32 << 20)).into(),
        ..starting_at(&mut world, A, "large", COUNT_A_RUN)
    };
    assert_eq!(world.submit(large), Reply::Done);
    assert_eq!(launch(&mut world, A, "a", COUNT_A_RUN), Reply::Rejected(Rejection::HomeBusy(A)));
    assert_eq!(launch(&mut world, B, "a", COUNT_A_RUN), Reply::Done);
    assert_eq!(result(&outcomes(&mut world, B)[0]), json!(1));
}

#[test]
fn a_launch_outlives_its_registrar_and_is_not_run_again_from_another_place() {
    let mut world = World::new();
    let source = "def main(_):\n    sleep(5)\n    print('hi')\n    return stock.add('runs', 1)\n";
    assert_eq!(launch(&mut world, A, "a", source), Reply::Done);
    world.unreachable = Some(REGISTRAR);
    assert_eq!(result(&outcomes(&mut world, A)[0]), json!(1));

    lose(&mut world, &[REGISTRAR]);
    assert_eq!(launch(&mut world, B, "a", source), ELSEWHERE);
    assert_eq!(
        world.ask(REGISTRAR, Command::Locate(LaunchKey { id: "a".into(), ..the_launch() })),
        Reply::Home(A)
    );
    assert_eq!(outcomes(&mut world, B), []);
}

#[test]
fn each_launch_whose_first_place_is_lost_gets_its_result_or_is_named() {
    let mut world = World::new();
    let leaves = |seconds| {
        format!("def main(_):\n    travel('b')\n    sleep({seconds})\n    return here()\n")
    };
    let talks = "def main(_):\n    print('lost')\n    travel('b')\n    findings = [17]\n    sleep(3600)\n    return findings\n";
    launch(&mut world, A, "ended", COUNT_A_RUN);
    launch(&mut world, A, "ends while it is down", &leaves(2));
    launch(&mut world, A, "goes on", &leaves(40));
    launch(&mut world, A, "has talked", talks);
    launch(&mut world, A, "stays", "def main(_): sleep(3600)");
    world.pass(1.0);
    world.unreachable = Some(A);
    world.pass(5.0);

    lose(&mut world, &[A]);
    let mut outcomes = outcomes(&mut world, A);
    outcomes.sort_by(|a, b| a.id.cmp(&b.id));
    let [ended, ends_meanwhile, goes_on, has_talked, stays] = &outcomes[..] else {
        panic!("{outcomes:?}")
    };
    assert_eq!([result(ends_meanwhile), result(goes_on)], [json!("b"), json!("b")]);
    assert_eq!(result(ended), json!(1));
    for (outcome, variable) in
        [(stays, ("arguments", r#"["order 17"]"#)), (has_talked, ("findings", "[17]"))]
    {
        assert_eq!(failures(outcome), ["PlaceLost"]);
        let variables = &outcome.result.as_ref().unwrap_err().failure.frames[0].variables;
        assert!(
            variables.iter().any(|(name, value)| (&**name, &**value) == variable),
            "{variables:?}"
        );
    }
    assert_eq!(world.summary(B).agents, 0);
}

#[test]
fn a_launch_whose_registrar_and_first_place_are_both_lost_does_not_run_again() {
    let mut world = World::new();
    let source =
        "def main(_):\n    travel('b')\n    stock.add('runs', 1)\n    travel('a')\n    sleep(2)\n";
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    // So the outcome's witness is lost too.
    world.unreachable = Some(B);
    world.pass(5.0);
    lose(&mut world, &[REGISTRAR, A]);
    assert_eq!(outcomes(&mut world, A), []);

    assert_eq!(launch(&mut world, B, "a", source), Reply::Rejected(Rejection::Lost));
    assert_eq!(launch(&mut world, A, "a", source), Reply::Done);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"]);
    assert_eq!(world.row(B, "runs"), Some(json!(1)));
}

#[test]
fn a_batch_that_left_no_trace_does_not_run_again_if_its_input_is_repeated() {
    let mut world = World::new();
    world.unreachable = Some(B);
    launch(&mut world, A, "a", COUNT_A_RUN);
    world.pass(5.0);
    lose(&mut world, &[REGISTRAR, A]);
    assert_eq!(launch(&mut world, A, "a", COUNT_A_RUN), Reply::Done);
    let [outcome] = &outcomes(&mut world, A)[..] else { panic!("there is one launch") };
    assert_eq!(failures(outcome), ["PlaceLost"]);
    assert!(outcome.result.as_ref().unwrap_err().failure.message.contains("may have run"));
    assert_eq!(world.row(B, "runs"), None);
}

#[test]
fn a_launch_that_a_stand_in_refuses_during_the_loss_recovery_gets_one_outcome() {
    let mut world = World::new();
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::Report {
            // The offer is on its way when the registrar reports its claims.
            world.set_short_of_room(Some(B));
            let first = starting_at(world, A, "a", COUNT_A_RUN);
            world.tell(REGISTRAR, Command::Launch(first));
        }
    });
    world.set_short_of_room(None);
    assert_eq!(launch(&mut world, B, "a", COUNT_A_RUN), Reply::Done);
    assert_eq!([outcomes(&mut world, A).len(), outcomes(&mut world, B).len()], [0, 1]);
}

#[test]
fn a_name_stays_forgotten_at_a_registrar_whose_successor_still_runs_a_launch_of_it() {
    let mut world = World::new();
    launch(&mut world, A, "a", COUNT_A_RUN);
    launch(&mut world, B, "slipped in", "def main(_): sleep(3600)");
    world.pass(1.0);
    let replies = [REGISTRAR, A, B].map(|at| world.ask(at, Command::Forget("batch".into())));
    assert_eq!(replies[2], Reply::Rejected(Rejection::StillRunning(1)));
    world.retire(REGISTRAR, B);
    let reply = launch(&mut world, B, "a", COUNT_A_RUN);
    assert_eq!(reply, Reply::Rejected(Rejection::Forgotten("batch".into())));
    assert_eq!(world.summary(B).launches_running, 1);
}

#[test]
fn claims_count_towards_the_size_of_what_a_retiring_place_hands_over() {
    let mut world = World::new();
    for id in 0..10 {
        let arguments = format!("[\"{}\"]", "x".repeat(1000)).into();
        let launch = starting_at(&mut world, A, &id.to_string(), COUNT_A_RUN);
        assert_eq!(world.submit(NewLaunch { arguments, ..launch }), Reply::Done);
    }
    let Reply::Occupancy(occupancy) = world.ask(REGISTRAR, Command::GetOccupancy) else { panic!() };
    assert!(occupancy.handover_bytes >= 10_000, "{occupancy:?}");
}

#[test]
fn a_launch_that_only_the_replicas_of_lost_places_acknowledged_gets_an_outcome() {
    let mut world = World::new();
    launch(&mut world, A, "a", "def main(_): sleep(3600)");
    let known: Vec<_> = world.state(A).known_launches().collect();
    lose(&mut world, &[REGISTRAR, A]);
    for _ in 0..2 {
        assert_eq!(world.ask(REGISTRAR, Command::Salvage(known.clone())), Reply::Done);
        let [outcome] = &outcomes(&mut world, A)[..] else { panic!("there is one launch") };
        assert_eq!(failures(outcome), ["PlaceLost"]);
    }
}

/// `A` and `B` count as added places, which were not told of the batch.
#[test]
fn a_forgotten_or_cancelled_name_stays_closed_when_an_added_place_takes_over() {
    for is_lost in [false, true] {
        for (command, is_forgotten) in
            [(Command::Forget as fn(_) -> _, true), (Command::CancelBatch, false)]
        {
            let mut world = World::new();
            assert_eq!(world.ask(REGISTRAR, command("batch".into())), Reply::Done);
            if is_lost {
                // Some survivor was told too, or nothing could be known.
                assert_eq!(world.ask(A, command("batch".into())), Reply::Done);
                lose(&mut world, &[REGISTRAR]);
            } else {
                world.retire(REGISTRAR, B);
            }
            let reply = launch(&mut world, B, "a", COUNT_A_RUN);
            if is_forgotten {
                assert_eq!(reply, Reply::Rejected(Rejection::Forgotten("batch".into())));
            } else {
                assert_eq!(failures(&outcomes(&mut world, B)[0]), ["Cancelled"]);
            }
            assert_eq!(world.row(B, "runs"), None);
        }
    }
}

#[test]
fn a_launch_under_a_cancelled_name_does_not_run_at_a_place_that_was_added_since() {
    let mut world = World::new();
    assert_eq!(world.ask(REGISTRAR, Command::CancelBatch("batch".into())), Reply::Done);
    assert_eq!(launch(&mut world, A, "a", COUNT_A_RUN), Reply::Done);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["Cancelled"]);
}

#[test]
fn cancelling_one_launch_commits_nothing_at_other_places_unless_the_hints_are_lost() {
    for wait in ["sleep(3600)", "travel('a'); travel('b'); sleep(0.01)"] {
        for are_hints_lost in [false, true] {
            let mut world = World::new();
            let source =
                format!("def main(_):\n    travel('b')\n    while True:\n        {wait}\n");
            launch(&mut world, A, "launch", &source);
            world.pass(1.0);
            let records = world.elided(REGISTRAR).len();
            world.loses_hints = are_hints_lost;
            assert!(matches!(world.ask(A, Command::Cancel(the_launch())), Reply::Unheard(_)));
            assert_eq!(failures(&outcomes(&mut world, A)[0]), ["Cancelled"]);
            assert_eq!(world.elided(REGISTRAR).len() > records, are_hints_lost);
        }
    }
}

#[test]
fn a_place_learns_the_closed_names_though_the_command_that_added_it_was_interrupted() {
    let mut world = World::beginning_with(2);
    world.set_home_ignorant_of_b(true);
    assert_eq!(world.ask(REGISTRAR, Command::Forget("batch".into())), Reply::Done);
    world.set_home_ignorant_of_b(false);
    world.work(REGISTRAR);
    world.pass(1.0);
    lose(&mut world, &[REGISTRAR]);
    let reply = launch(&mut world, B, "a", COUNT_A_RUN);
    assert_eq!(reply, Reply::Rejected(Rejection::Forgotten("batch".into())));
}

/// If they did, enough of them would make the nodes refuse launches, and so each other, for ever.
#[test]
fn launches_on_offer_do_not_count_as_load_at_either_end() {
    let mut world = World::new();
    for id in 0..10 {
        let launch = starting_at(&mut world, A, &id.to_string(), COUNT_A_RUN);
        world.tell(REGISTRAR, Command::Launch(launch));
    }
    world.work(REGISTRAR);
    assert_eq!(world.wire.len(), 10, "every launch is on offer");
    while let Some(offer) = world.wire.pop_front() {
        world.enqueue(offer);
    }
    assert_eq!([REGISTRAR, A].map(|at| world.agents_under_way(at)), [0, 0]);
    assert_eq!(outcomes(&mut world, A).len(), 10);
}

#[test]
fn a_parent_does_not_take_its_childs_cancellation_for_a_failure_before_the_home_has_heard() {
    let source = "
def child():
    travel('b')
    sleep(3600)

def main(_):
    try:
        spawn(child).join()
    except AgentFailed:
        return 'a wrong answer'
";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    assert_eq!(world.summary(B).agents, 1);
    world.ask(B, Command::CancelBatch("batch".into()));
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["Cancelled", "Cancelled"]);
}

/// A child spawns `grandchild` at `A`, whose letters no longer reach the home.
fn spawn_at_a_unknown_to_the_home(grandchild: &str) -> World {
    let source = "
def child():
    travel('a')
    spawn(grandchild)
    sleep(3600)

def main(_):
    travel('b')
    try:
        spawn(child).join()
    except AgentFailed:
        return 'only the child is lost'
";
    let mut world = World::new();
    launch(&mut world, REGISTRAR, "a", &format!("{grandchild}{source}"));
    world.severed = Some((A, REGISTRAR));
    world.pass(5.0);
    world
}

#[test]
fn the_output_of_an_ended_agent_whose_birth_was_lost_does_not_vanish_unremarked() {
    let source = "
def grandchild():
    travel('b')
    stock.put('has ended', True)
    print('this waits for the news of my birth')
";
    let mut world = spawn_at_a_unknown_to_the_home(source);
    assert_eq!(world.row(B, "has ended"), Some(json!(true)));
    lose(&mut world, &[A]);
    let outcome = &outcomes(&mut world, REGISTRAR)[0];
    let report = outcome.result.as_ref().expect_err("the launch must not seem whole");
    assert!(report.failure.message.contains("all of it was stopped"), "{report:?}");
}

/// The grandchild is in doubt when the count begins, is never stored again, and its only letter is late.
#[test]
fn an_agent_whose_birth_was_lost_is_noticed_if_it_arrives_and_ends_during_the_loss_recovery() {
    let source = "
def grandchild():
    travel('b')
    travel('home')
    sleep(10)
    travel('b')
    stock.put('has ended', True)
    print('this waits for the news of my birth')
";
    let mut world = spawn_at_a_unknown_to_the_home(source);
    (world.severed, world.unreachable) = (Some((REGISTRAR, B)), Some(A));
    world.pass(10.0);
    lose_with(&mut world, &[A], |world, phase| match phase {
        Phase::Watch => {
            [REGISTRAR, B].into_iter().for_each(|place| begin_early(world, place, phase));
            assert_eq!(world.row(B, "has ended"), None);
            world.severed = None;
            let verdict = loop {
                let message = world.intercept(B, REGISTRAR);
                match message.body {
                    Body::Verdict { .. } => break message,
                    Body::Want { .. } => world.deliver(&message),
                    _ => {}
                }
            };
            world.severed = Some((B, REGISTRAR));
            world.wire.retain(|message| message.from != B);
            world.deliver(&verdict);
            assert_eq!(world.row(B, "has ended"), Some(json!(true)));
        }
        Phase::Part => world.severed = None,
        _ => {}
    });
    let outcome = &outcomes(&mut world, REGISTRAR)[0];
    let report = outcome.result.as_ref().expect_err("the launch must not seem whole");
    assert!(report.failure.message.contains("all of it was stopped"), "{report:?}");
}

/// The agent prints at a place that has reported, and then goes to one that has yet to report.
#[test]
fn a_letter_that_is_sent_late_in_a_loss_recovery_is_not_taken_for_lost() {
    let source = "
def main(_):
    travel('home')
    while not stock.get('go'):
        sleep(0.1)
    print('late')
    travel('b')
    stock.put('has arrived', True)
    sleep(20)
    return 'whole'
";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::Report {
            begin_early(world, REGISTRAR, phase);
            world.pass(1.0);
            world.severed = Some((REGISTRAR, A));
            launch(world, REGISTRAR, "signal", "def main(_): stock.put('go', True)");
            world.pass(1.0);
            assert_eq!(world.row(B, "has arrived"), Some(json!(true)));
        }
    });
    world.severed = None;
    let outcome = &outcomes(&mut world, A)[0];
    assert_eq!((result(outcome), &*outcome.output), (json!("whole"), "late\n"));
}

/// A new coordinator starts from the first phase, and tells nobody of the second until that is over.
#[test]
fn a_place_that_waits_in_a_later_phase_of_a_loss_recovery_has_finished_the_earlier_ones() {
    let mut world = World::new();
    launch(&mut world, B, "a", "def main(_):\n    sleep(1)\n    travel('home')\n");
    world.unreachable = Some(REGISTRAR);
    world.pass(2.0);
    world.set_standing(A, Standing::Lost { successor: B, era: Era(1) });
    world.work(B);
    let mut is_over = |phase| {
        let (lost, batches) = (vec![(A, B)], None);
        let order = LossRecoveryOrder { era: Era(1), phase, lost, registrars: 0..1, batches };
        matches!(world.ask(B, Command::LossRecovery(order)), Reply::Batches { .. })
    };
    assert!(is_over(Phase::Fence));
    assert!(!is_over(Phase::Watch), "it waits for the verdict on the hop");
    assert!(is_over(Phase::Fence));
}

/// The first variable in the whole state of a launch's `main`, or of one of its failed children.
pub fn saved_text(world: &mut World, home: PlaceId, id: &str, child: Option<u64>) -> String {
    let launch = LaunchKey { id: id.into(), ..the_launch() };
    let query = InspectQuery::SavedState { launch, child, from: 0 };
    let Reply::View(view) = world.ask(home, Command::Inspect(Box::new(query))) else { panic!() };
    let View::SavedState(Some((saved, 0))) = *view else { panic!("{view:?}") };
    let mut frames = match saved.needed_program() {
        Some(program) => {
            assert!(world.state(B).programs().contains(&program), "the stand-in keeps the code");
            saved.frames(world.program(program), 1 << 20).unwrap()
        }
        None => vec![saved.text_frame()],
    };
    frames.remove(0).variables.remove(0).1
}

#[test]
fn a_launch_is_reported_with_all_its_arguments_whichever_one_place_knew_of_it() {
    for home in [REGISTRAR, A] {
        let mut world = World::new();
        let arguments = format!("[\"{}\"]", "x".repeat(5000));
        let sleeper = starting_at(&mut world, home, "a", "def main(_): sleep(3600)");
        let sleeper = NewLaunch { arguments: arguments.clone().into(), ..sleeper };
        assert_eq!(world.submit(sleeper), Reply::Done);
        lose(&mut world, &[home]);
        assert_eq!(failures(&outcomes(&mut world, home)[0]), ["PlaceLost"]);
        assert_eq!(saved_text(&mut world, home, "a", None), arguments);
        assert_eq!(launch(&mut world, B, "a", COUNT_A_RUN), ELSEWHERE);
        assert_eq!(launch(&mut world, B, "new", COUNT_A_RUN), Reply::Done);
        assert_eq!(outcomes(&mut world, B).len(), 1);
    }
}

#[test]
fn a_launch_at_its_own_registrar_waits_for_a_witness_and_any_open_place_will_do() {
    let mut world = World::new();
    world.unreachable = Some(A);
    let own = starting_at(&mut world, REGISTRAR, "a", COUNT_A_RUN);
    let ticket = world.tell(REGISTRAR, Command::Launch(own));
    world.pass(0.3);
    assert_eq!((world.reply(ticket), world.row(REGISTRAR, "runs")), (None, None));
    world.fail_over(REGISTRAR);
    assert_eq!(result(&outcomes(&mut world, REGISTRAR)[0]), json!(1));
    assert_eq!(world.state(B).known_launches().count(), 1);
}

#[test]
fn a_launch_gets_a_witness_when_its_registrar_retires_into_its_home() {
    let mut world = World::new();
    launch(&mut world, A, "a", "def main(_): sleep(3600)");
    world.retire(REGISTRAR, A);
    world.pass(1.0);
    let known: Vec<_> = world.state(B).known_launches().collect();
    assert!(
        matches!(&known[..], [launch] if launch.arguments.ends_with(br#"["order 17"]"#)),
        "{known:?}"
    );
}

#[test]
fn a_launch_gets_a_witness_when_its_home_stands_in_for_its_registrar() {
    let mut world = World::new();
    launch(&mut world, B, "a", "def main(_): sleep(3600)");
    lose(&mut world, &[REGISTRAR]);
    assert_eq!(world.state(A).known_launches().count(), 1);
}

#[test]
fn a_cancellation_that_a_second_place_knows_outlives_the_home() {
    let mut world = World::new();
    launch(&mut world, A, "launch", "def main(_):\n    travel('b')\n    sleep(3600)\n");
    world.pass(1.0);
    (world.loses_hints, world.severed) = (true, Some((A, B)));
    assert!(matches!(world.ask(A, Command::Cancel(the_launch())), Reply::Unheard(_)));
    let known = KnownLaunch {
        cancellation: Some(Cancellation::Requested),
        ..KnownLaunch::new(the_launch(), A)
    };
    assert_eq!(world.ask(REGISTRAR, Command::Witness(known)), Reply::Done);
    lose(&mut world, &[A]);
    world.stop_losing_hints_after(20.0);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["Cancelled"]);
    assert_eq!(world.summary(B).agents, 0);
}

#[test]
fn a_cancel_is_not_done_while_an_agent_could_wake_at_a_place_that_has_not_heard() {
    let mut world = World::new();
    launch(&mut world, A, "launch", "def main(_):\n    travel('b')\n    sleep(3600)\n");
    world.pass(1.0);
    (world.loses_hints, world.unreachable) = (true, Some(B));
    let cancel = Command::Cancel(the_launch());
    assert_ne!(world.ask(A, cancel.clone()), Reply::Done);
    world.pass(5.0);
    world.fail_over(A);
    world.pass(5.0);
    let records = world.elided(A).len();
    assert_eq!(world.ask(A, cancel.clone()), Reply::Unheard(vec![B]));
    assert_eq!(world.elided(A).len(), records, "asking again costs no record");
    world.unreachable = None;
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["Cancelled"]);
    assert_eq!(world.ask(A, cancel), Reply::Done);
}

#[test]
fn a_cancel_does_not_wait_for_a_place_that_holds_none_of_the_launch() {
    let mut world = World::new();
    launch(&mut world, A, "launch", "def main(_):\n    sleep(3600)\n");
    world.pass(1.0);
    world.unreachable = Some(B);
    world.ask(A, Command::Cancel(the_launch()));
    world.pass(0.2);
    assert_eq!(world.ask(A, Command::Cancel(the_launch())), Reply::Done);
}

#[test]
fn a_cancel_is_done_once_every_place_has_heard_although_a_hop_is_in_doubt() {
    let mut world = World::new();
    world.severed = Some((B, REGISTRAR));
    let source = "def main(_):\n    travel('b')\n    travel('home')\n    sleep(3600)\n";
    launch(&mut world, A, "launch", source);
    world.pass(1.0);
    world.ask(A, Command::Cancel(the_launch()));
    world.pass(5.0);
    assert_eq!(world.ask(A, Command::Cancel(the_launch())), Reply::Done);
    assert_eq!(world.summary(B).in_doubt, 1);
}

#[test]
fn a_cancel_that_every_place_has_heard_holds_while_its_lost_home_is_replaced() {
    holds_while_its_lost_home_is_replaced(Cancellation::Killed, "pass");
    holds_while_its_lost_home_is_replaced(Cancellation::Requested, "sleep(0)");
}

fn holds_while_its_lost_home_is_replaced(reason: Cancellation, on_arrival: &str) {
    let mut world = World::new();
    (world.loses_hints, world.severed) = (true, Some((B, REGISTRAR)));
    let source = &format!(
        "def main(_):\n    travel('b')\n    travel('home')\n    {on_arrival}\n    rebind('stock').put('shipped', 1)\n"
    );
    launch(&mut world, A, "launch", source);
    world.pass(1.0);
    world.ask(A, Command::cancelling(the_launch(), reason));
    let known = KnownLaunch { cancellation: Some(reason), ..KnownLaunch::new(the_launch(), A) };
    world.ask(REGISTRAR, Command::Witness(known));
    world.pass(10.0);
    assert_eq!(world.ask(A, Command::cancelling(the_launch(), reason)), Reply::Done);
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::Fence {
            // The places have fenced the home, and its stand-in has yet to learn of the cancellation.
            world.work(REGISTRAR);
            world.severed = None;
            world.pass(10.0);
        }
    });
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["Cancelled"]);
    assert_eq!(world.row(REGISTRAR, "shipped"), None);
}

#[test]
fn a_kill_of_a_launch_that_had_failed_holds_while_its_lost_home_is_replaced() {
    let mut world = World::new();
    (world.loses_hints, world.severed) = (true, Some((B, REGISTRAR)));
    let source = "
def child():
    travel('b')
    travel('home')
    rebind('stock').put('shipped', 1)

def main(_):
    spawn(child)
    sleep(2)
    raise ValueError('main fails')
";
    launch(&mut world, A, "launch", source);
    world.pass(5.0);
    world.ask(A, Command::Kill(Kill::Launch(the_launch())));
    let known = KnownLaunch {
        cancellation: Some(Cancellation::Killed),
        ..KnownLaunch::new(the_launch(), A)
    };
    world.ask(REGISTRAR, Command::Witness(known));
    world.pass(10.0);
    assert_eq!(world.ask(A, Command::Kill(Kill::Launch(the_launch()))), Reply::Done);
    assert_eq!(world.summary(B).in_doubt, 1);
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::Fence {
            world.work(REGISTRAR);
            world.severed = None;
            world.pass(10.0);
        }
    });
    assert_eq!(world.row(REGISTRAR, "shipped"), None);
    assert!(outcomes(&mut world, A)[0].result.is_err());
}

#[test]
fn a_launch_can_be_cancelled_after_a_cancel_of_its_batch_that_missed_a_place() {
    for is_home_lost in [false, true] {
        let mut world = World::new();
        launch(&mut world, A, "launch", "def main(_):\n    travel('home')\n    sleep(3600)\n");
        world.pass(1.0);
        for place in [A, B] {
            world.ask(place, Command::CancelBatch("batch".into()));
        }
        if is_home_lost {
            (world.loses_hints, world.severed) = (true, Some((A, REGISTRAR)));
        }
        world.ask(A, Command::Cancel(the_launch()));
        if is_home_lost {
            let known = KnownLaunch {
                cancellation: Some(Cancellation::Requested),
                ..KnownLaunch::new(the_launch(), A)
            };
            world.ask(B, Command::Witness(known));
            lose(&mut world, &[A]);
            world.stop_losing_hints_after(20.0);
        }
        let outcomes = outcomes(&mut world, A);
        assert_eq!(Vec::from_iter(outcomes.iter().flat_map(|it| failures(it))), ["Cancelled"]);
    }
}

#[test]
fn what_an_agent_returned_and_printed_after_its_home_went_down_is_in_its_report() {
    let source = "
def main(_):
    print('lost')
    travel('b')
    sleep(2)
    print('kept')
    return 'x' * 5000
";
    let mut world = launch_and_lose_the_home(source);
    let outcome = &outcomes(&mut world, A)[0];
    assert_eq!((failures(outcome), &*outcome.output), (vec!["PlaceLost"], "kept\n"));
    assert_eq!(outcome.output_around_gap(), ("", "kept\n"));
    assert_eq!(saved_text(&mut world, A, "a", None), json!("x".repeat(5000)).to_string());
}

#[test]
fn children_whose_births_were_lost_with_their_home_are_reported_with_what_they_held() {
    let source = "
def child(seconds):
    travel('b')
    sleep(seconds)
    return {seconds}

def main(_):
    for each in [spawn(child, 2), spawn(child, 3600)]:
        each.join()
";
    let mut world = launch_and_lose_the_home(source);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"; 3]);
    assert_eq!([0, 1].map(|child| saved_text(&mut world, A, "a", Some(child))), ["{2}", "3600"]);
}

#[test]
fn outcomes_on_a_surviving_replica_do_not_change() {
    let mut world = World::new();
    launch(&mut world, A, "done", "def main(_):\n    print('hi')\n    return 17\n");
    launch(&mut world, A, "failed", "def main(order):\n    raise ValueError\n");
    let before = outcomes(&mut world, A);
    lose_but_for_one_replica(&mut world, A);
    assert_eq!(outcomes(&mut world, A), before);
    assert_eq!(saved_text(&mut world, A, "failed", None), "'order 17'");
}

/// Sends what a replica of a lost place has, given the last term in its log.
pub fn salvage(world: &mut World, replica: &State, term: u64) {
    for (to, command) in world.salvage_from(replica, term) {
        assert_eq!(world.ask(to, command), Reply::Done);
    }
}

#[test]
fn a_replica_that_returns_after_the_loss_recovery_changes_no_outcome_and_leaves_its_states() {
    let mut world = World::new();
    launch(&mut world, A, "done", "def main(_):\n    print('hi')\n    return 17\n");
    launch(&mut world, A, "failed", "def main(order):\n    order = 18\n    raise ValueError\n");
    launch(
        &mut world,
        A,
        "waits",
        "def main(order):\n    order = 19\n    sleep(3600)\n    return order\n",
    );
    let before = outcomes(&mut world, A);
    let replica = world.state(A).clone();
    lose(&mut world, &[A]);
    let lost = outcomes(&mut world, A);
    assert_eq!((&lost[..2], failures(&lost[2])), (&before[..], vec!["PlaceLost"]));
    for _ in 0..2 {
        salvage(&mut world, &replica, 1);
        assert_eq!(outcomes(&mut world, A), lost);
        assert_eq!(
            ["failed", "waits"].map(|id| saved_text(&mut world, A, id, None)),
            ["18", ARGUMENTS]
        );
        assert_eq!(leftovers_of(&mut world, A, "waits"), ["State 19"]);
    }
    let query = InspectQuery::Failures("batch".into());
    let Reply::View(view) = world.ask(A, Command::Inspect(Box::new(query))) else { panic!() };
    assert!(
        matches!(&*view, View::Failures { count: 2, first, .. } if first.len() == 2),
        "{view:?}"
    );
    for place in [REGISTRAR, B] {
        assert_eq!(world.ask(place, Command::Forget("batch".into())), Reply::Done);
    }
    assert_eq!(world.state(B).usage().total_bytes, 0);
}

#[test]
fn a_launch_that_was_reported_as_lost_before_it_ended_on_an_old_replica_stays_so() {
    let [mut world, mut cut_off] = [(); 2].map(|()| World::new());
    for each in [&mut world, &mut cut_off] {
        launch(each, A, "a", "def main(_): sleep(100)");
    }
    lose(&mut world, &[A]);
    let lost = outcomes(&mut world, A);
    [&mut world, &mut cut_off].into_iter().for_each(|each| each.pass(100.0));
    assert!(outcomes(&mut cut_off, A)[0].result.is_ok());
    salvage(&mut world, cut_off.state(A), 1);
    assert_eq!(outcomes(&mut world, A), lost);
}

#[test]
fn an_outcome_is_restored_although_the_clock_of_its_home_was_far_ahead() {
    let mut world = World::new();
    world.set_clock_ahead(A, 86_400);
    launch(&mut world, A, "a", COUNT_A_RUN);
    let (before, replica) = (outcomes(&mut world, A), world.state(A).clone());
    lose(&mut world, &[A]);
    salvage(&mut world, &replica, 1);
    assert_eq!(outcomes(&mut world, A), before);
}

#[test]
fn a_lost_child_gets_its_state_from_a_replica_that_returns_while_its_launch_runs_on() {
    let source = "
def child():
    travel('a')
    found = stock.add('found', 17)
    sleep(3600)
    return found

def main(_):
    spawn(child)
    sleep(100)
";
    let mut world = World::new();
    launch(&mut world, B, "a", source);
    world.pass(1.0);
    let replica = world.state(A).clone();
    lose(&mut world, &[A]);
    salvage(&mut world, &replica, 1);
    assert_eq!(world.summary(B).launches_running, 1);
    world.pass(100.0);
    assert_eq!(failures(&outcomes(&mut world, B)[0]), ["PlaceLost"]);
    assert_eq!(leftovers_of(&mut world, B, "a"), ["State 17"]);
}

#[test]
fn an_ending_that_may_not_have_been_committed_is_a_report_unless_another_replica_confirms_it() {
    for sure_at in [None, Some(0), Some(1)] {
        let mut world = World::new();
        launch(&mut world, A, "a", "def main(_):\n    sleep(5)\n    return 17\n");
        world.pass(1.0);
        let (earlier, known) = (world.state(A).clone(), world.elided(A).len());
        world.mute = Some(A);
        world.pass(5.0);
        let mut replicas = vec![(with_doubtful_records(earlier, &world.elided(A)[known..]), 2)];
        sure_at.into_iter().for_each(|at| replicas.insert(at, (world.state(A).clone(), 1)));
        lose_with(&mut world, &[A], |world, phase| {
            if phase == Phase::List {
                replicas.iter().for_each(|(replica, term)| salvage(world, replica, *term));
            }
        });
        let outcome = outcomes(&mut world, A).remove(0);
        if sure_at.is_some() {
            assert_eq!(result(&outcome), json!(17));
        } else {
            assert_eq!(failures(&outcome), ["PlaceLost"]);
            assert!(outcome.reports().all(|report| report.is_unconfirmed()));
            assert_eq!(saved_text(&mut world, A, "a", None), "17");
        }
    }
}

#[test]
fn a_late_image_does_not_replace_what_its_agent_returned() {
    let source = "
def main(order):
    travel('b')
    travel('a')
    print('lost')
    sleep(2)
    travel('b')
    sleep(2)
    return order and 17
";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    let replica = world.state(A).clone();
    world.pass(2.0);
    world.unreachable = Some(A);
    world.pass(5.0);
    lose(&mut world, &[A]);
    assert_eq!(saved_text(&mut world, A, "a", None), "17");
    salvage(&mut world, &replica, 1);
    assert_eq!(saved_text(&mut world, A, "a", None), "17");
}

#[test]
fn the_newest_image_is_reported_in_whatever_order_the_replicas_come() {
    let source = "
def main(turn):
    travel('a')
    turn = 1
    sleep(2)
    turn += 1
    sleep(3600)
    return turn
";
    for (home, is_newest_first) in [(A, false), (A, true), (B, false), (B, true)] {
        for in_time in 0..=2 {
            let mut world = World::new();
            launch(&mut world, home, "a", source);
            let mut replicas = [1.0, 2.0].map(|seconds| {
                world.pass(seconds);
                world.state(A).clone()
            });
            replicas.rotate_left(is_newest_first.into());
            let (early, late) = replicas.split_at(in_time);
            lose_with(&mut world, &[A], |world, phase| {
                if phase == Phase::List {
                    early.iter().for_each(|replica| salvage(world, replica, 1));
                }
            });
            late.iter().for_each(|replica| salvage(&mut world, replica, 1));
            let (state, left) =
                (saved_text(&mut world, home, "a", None), leftovers_of(&mut world, home, "a"));
            let expected = match (in_time, is_newest_first) {
                (0, _) => (ARGUMENTS, "State 2"),
                (1, false) => ("1", "State 2"),
                _ => ("2", ""),
            };
            assert_eq!(
                (&*state, &*left.concat()),
                expected,
                "{home:?}, {is_newest_first}, {in_time}"
            );
        }
    }
}

#[test]
fn the_outcome_of_a_launch_outlasts_its_registrar_and_then_its_home() {
    let mut world = World::new();
    launch(&mut world, A, "a", COUNT_A_RUN);
    let before = outcomes(&mut world, A);
    lose(&mut world, &[REGISTRAR]);
    lose_next(&mut world, &[A], B);
    assert_eq!(outcomes(&mut world, A), before);
}

#[test]
fn an_agent_on_a_surviving_replica_is_reported_with_its_state_wherever_its_home_is() {
    let source = "
def main(order):
    travel('a')
    order = stock.add('order', 17)
    sleep(3600)
    return order
";
    for home in [A, B] {
        let mut world = World::new();
        launch(&mut world, home, "a", source);
        world.pass(1.0);
        lose_but_for_one_replica(&mut world, A);
        assert_eq!(failures(&outcomes(&mut world, home)[0]), ["PlaceLost"]);
        assert_eq!(saved_text(&mut world, home, "a", None), "17");
    }
}

#[test]
fn what_an_agent_printed_before_it_waited_for_a_lost_home_is_kept() {
    let source = "
def main(_):
    travel('b')
    sleep(2)
    print('kept')
    receive()
";
    let mut world = launch_and_lose_the_home(source);
    let outcome = &outcomes(&mut world, A)[0];
    assert_eq!((failures(outcome), &*outcome.output), (vec!["PlaceLost"], "kept\n"));
}

#[test]
fn a_child_that_is_born_after_the_loss_recovery_has_counted_is_reported() {
    let source = "
def child():
    travel('home')
    sleep(3600)

def main(_):
    print('lost')
    travel('b')
    while not stock.get('go'):
        sleep(0.1)
    spawn(child)
    sleep(3600)
";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::Judge {
            launch(world, B, "signal", "def main(_): stock.put('go', True)");
            world.pass(1.0);
            assert_eq!(world.summary(REGISTRAR).agents, 1);
        }
    });
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"; 2]);
}

#[test]
fn an_unreplicated_registrar_does_without_a_witness_until_one_answers() {
    let mut world = World::beginning_with(1);
    world.set_needs_witnesses(false);
    world.set_standing(B, Standing::Retiring);
    world.unreachable = Some(A);
    let own = starting_at(&mut world, REGISTRAR, "a", COUNT_A_RUN);
    world.tell(REGISTRAR, Command::Launch(own));
    assert_eq!(result(&outcomes(&mut world, REGISTRAR)[0]), json!(1));
    world.unreachable = None;
    world.pass(30.0);
    assert_eq!(world.state(A).known_launches().count(), 1);
}

#[test]
fn an_unreplicated_registrar_goes_on_taking_launches_without_a_witness() {
    let mut world = World::beginning_with(1);
    world.set_needs_witnesses(false);
    world.set_standing(B, Standing::Retiring);
    world.unreachable = Some(A);
    for (count, id) in (1..).zip(["a", "b", "c"]) {
        let own = starting_at(&mut world, REGISTRAR, id, COUNT_A_RUN);
        world.tell(REGISTRAR, Command::Launch(own));
        assert_eq!(outcomes(&mut world, REGISTRAR).len(), count);
    }
    world.unreachable = None;
    world.pass(30.0);
    assert_eq!(world.state(A).known_launches().count(), 3);
}

#[test]
fn a_launch_that_is_first_named_after_the_loss_recovery_is_reported_with_its_image() {
    let source = "
def child(order):
    sleep(3600)
    return order

def main(order):
    order = 19
    spawn(child, 20)
    sleep(3600)
    return order
";
    for is_in_time in [false, true] {
        let mut world = World::new();
        launch(&mut world, A, "a", source);
        let replica = world.state(A).clone();
        // A node sends the outcomes and images first, and the names once the loss recovery is over.
        lose_with(&mut world, &[REGISTRAR, A], |world, phase| {
            if is_in_time && phase == Phase::List {
                salvage(world, &replica, 1);
            }
        });
        if !is_in_time {
            salvage(&mut world, &replica, 1);
        }
        for (to, command) in replica.salvage_launches(world.directory(), true) {
            assert_eq!(world.ask(to, command), Reply::Done);
        }
        assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"; 2]);
        assert_eq!(saved_text(&mut world, A, "a", None), "19", "its image was dropped");
        assert_eq!(saved_text(&mut world, A, "a", Some(0)), "20");
        assert_eq!(world.ask(B, Command::Forget("batch".into())), Reply::Done);
        assert!(world.state(B).programs().is_empty());
    }
}

#[test]
fn a_launch_that_is_repeated_before_it_is_named_is_reported_with_its_image() {
    let source = "def main(order):\n    order = 19\n    sleep(3600)\n    return order\n";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    let replica = world.state(A).clone();
    lose(&mut world, &[REGISTRAR, A]);
    salvage(&mut world, &replica, 1);
    launch(&mut world, A, "a", source);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"]);
    assert_eq!(saved_text(&mut world, A, "a", None), "19");
}

/// Loses `b`, which stands in for `a`. The loss recovery gets only the first `in_time` of the replicas, each with
/// its term. Returns the outcome once the others have come too.
fn lose_the_stand_in(
    world: &mut World,
    replicas: &[(&State, u64)],
    in_time: usize,
) -> Arc<Outcome> {
    use Phase::{Fence, Judge, List, Part, Report, Watch};
    let (era, (early, late)) = (Era(2), replicas.split_at(in_time));
    for place in [A, B] {
        world.set_standing(place, Standing::Lost { successor: REGISTRAR, era });
    }
    for phase in [Fence, Watch, List, Part, Report, Judge] {
        if phase == List {
            early.iter().for_each(|(replica, term)| salvage(world, replica, *term));
        }
        let (lost, batches) = (vec![(A, REGISTRAR), (B, REGISTRAR)], None);
        let order = LossRecoveryOrder { era, phase, lost, registrars: 0..1, batches };
        world.work(REGISTRAR);
        world.ask(REGISTRAR, Command::LossRecovery(order));
        world.pass(3.0);
    }
    late.iter().for_each(|(replica, term)| salvage(world, replica, *term));
    outcomes(world, A).remove(0)
}

/// Whether the replica of `a` or of its stand-in comes first, and how many of the two come in time.
const ORDERS: [(usize, usize); 6] = [(0, 0), (0, 1), (0, 2), (1, 0), (1, 1), (1, 2)];

#[test]
fn a_launch_that_was_reported_as_lost_stays_so_when_its_stand_in_is_lost_too() {
    for (first, in_time) in ORDERS {
        let [mut world, mut cut_off] = [(); 2].map(|()| World::new());
        for each in [&mut world, &mut cut_off] {
            launch(each, A, "a", "def main(_): sleep(100)");
        }
        lose(&mut world, &[A]);
        assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"]);
        [&mut world, &mut cut_off].into_iter().for_each(|each| each.pass(100.0));
        let stand_in = world.state(B).clone();
        let mut replicas = [(&stand_in, 1), (cut_off.state(A), 1)];
        replicas.rotate_left(first);
        let outcome = lose_the_stand_in(&mut world, &replicas, in_time);
        assert_eq!(failures(&outcome), ["PlaceLost"], "{first}, {in_time}");
    }
}

#[test]
fn a_launch_that_had_ended_gets_its_outcome_back_although_its_stand_in_is_lost_too() {
    for (first, in_time) in ORDERS {
        let mut world = World::new();
        launch(&mut world, A, "a", COUNT_A_RUN);
        let (before, home) = (outcomes(&mut world, A), world.state(A).clone());
        lose(&mut world, &[A]);
        let stand_in = world.state(B).clone();
        let mut replicas = [(&stand_in, 1), (&home, 1)];
        replicas.rotate_left(first);
        assert_eq!(lose_the_stand_in(&mut world, &replicas, in_time), before[0]);
    }
}

#[test]
fn an_outcome_that_a_stand_in_saw_come_about_is_believed_whatever_the_lost_homes_term() {
    let source = "def main(_):\n    travel('home')\n    sleep(100)\n    return stock.get('k')\n";
    for (first, in_time) in ORDERS {
        let [mut world, mut cut_off] = [(); 2].map(|()| World::new());
        for each in [&mut world, &mut cut_off] {
            launch(each, A, "a", source);
            each.pass(1.0);
        }
        cut_off.ask(A, Command::Cancel(LaunchKey { id: "a".into(), ..the_launch() }));
        assert_eq!(failures(&outcomes(&mut cut_off, A)[0]), ["Cancelled"]);
        lose(&mut world, &[A]);
        world.pass(100.0);
        let (before, stand_in) = (outcomes(&mut world, A), world.state(B).clone());
        assert!(before[0].result.is_ok());
        let mut replicas = [(&stand_in, 1), (cut_off.state(A), 9)];
        replicas.rotate_left(first);
        assert_eq!(lose_the_stand_in(&mut world, &replicas, in_time), before[0]);
    }
}

#[test]
fn what_only_the_record_of_a_running_launch_held_is_salvaged() {
    let source = "
def fail(found):
    1 / 0

def stay(found):
    travel('b')
    sleep(3600)
    return found

def main(_):
    spawn(fail, 18)
    spawn(stay, 19)
    return 17
";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    lose_but_for_one_replica(&mut world, A);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"; 3]);
    let states = [None, Some(0), Some(1)].map(|child| saved_text(&mut world, A, "a", child));
    assert_eq!(states, ["17", "18", "19"]);
}

#[test]
fn a_server_at_a_lost_home_is_reported_although_main_is_alive_elsewhere() {
    let source =
        "def main(_):\n    found = ref([17])\n    travel('b')\n    sleep(3600)\n    return found\n";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    lose_but_for_one_replica(&mut world, A);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"; 2]);
    assert_eq!(saved_text(&mut world, A, "a", Some(0)), "[17]");
}

#[test]
fn an_end_that_a_lost_place_had_yet_to_deliver_is_salvaged_and_no_image_replaces_it() {
    for (ending, is_in_time) in
        ["return 17", "1 / 0"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let source = format!(
            "def main(order):\n    travel('a')\n    sleep(2)\n    order = 17\n    {ending}\n"
        );
        let mut world = World::new();
        launch(&mut world, B, "a", &source);
        world.pass(1.0);
        let behind = world.state(A).clone();
        world.unreachable = Some(B);
        world.pass(3.0);
        let replica = world.state(A).clone();
        lose_with(&mut world, &[A], |world, phase| {
            if is_in_time && phase == Phase::List {
                [&replica, &behind].into_iter().for_each(|it| salvage(world, it, 1));
            }
        });
        [&behind, &replica, &behind].into_iter().for_each(|it| salvage(&mut world, it, 1));
        assert_eq!(failures(&outcomes(&mut world, B)[0]), ["PlaceLost"]);
        let (state, left) =
            (saved_text(&mut world, B, "a", None), leftovers_of(&mut world, B, "a"));
        let expected = match (is_in_time, ending) {
            (true, _) => ("17", ""),
            (false, "return 17") => (ARGUMENTS, "Result 17"),
            (false, _) => (ARGUMENTS, "State 17"),
        };
        assert_eq!((&*state, &*left.concat()), expected, "{ending}, {is_in_time}");
    }
}

#[test]
fn what_a_child_returned_is_reported_if_main_is_lost() {
    let source = "
def main(_):
    child = spawn(stock.add, 'found', 17)
    travel('a')
    sleep(3600)
    return child.join()
";
    for (home, kind) in [(B, "Cancelled"), (A, "PlaceLost")] {
        let mut world = World::new();
        launch(&mut world, home, "a", source);
        world.pass(1.0);
        lose_but_for_one_replica(&mut world, A);
        assert_eq!(failures(&outcomes(&mut world, home)[0]), ["PlaceLost", kind]);
        assert_eq!(saved_text(&mut world, home, "a", Some(0)), "17");
    }
}

#[test]
fn a_child_that_was_joined_is_reported_once_if_main_is_lost_and_not_otherwise() {
    let source = "
def main(_):
    child = spawn(stock.add, 'found', 17)
    child.join()
    travel('a')
    sleep(20)
    return child.join()
";
    for (home, lost, reports) in [(B, A, 2), (A, A, 2), (B, REGISTRAR, 0)] {
        let mut world = World::new();
        launch(&mut world, home, "a", source);
        world.pass(1.0);
        let replica = world.state(lost).clone();
        lose_but_for_one_replica(&mut world, lost);
        let first = outcomes(&mut world, home);
        assert_eq!(first[0].reports().count(), reports);
        salvage(&mut world, &replica, 1);
        assert_eq!(outcomes(&mut world, home), first);
    }
}

#[test]
fn what_a_child_returned_while_its_home_was_down_is_reported_although_its_birth_was_not_lost() {
    let source = "
def main(_):
    travel('b')
    sleep(2)
    child = spawn(stock.add, 'found', 17)
    sleep(1)
    return child.join()
";
    let mut world = launch_and_lose_the_home(source);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost", "Cancelled"]);
    assert_eq!(saved_text(&mut world, A, "a", Some(0)), "17");
}

#[test]
fn what_a_child_returned_or_sent_is_kept_if_main_fails() {
    let source = "
import waypoint

def find(parent):
    waypoint.send(parent, 'm' * 100_000)
    return 'v' * 100_000

def main(_):
    child = spawn(find, waypoint.me())
    sleep(10)
    1 / 0
";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    let outcome = outcomes(&mut world, A).remove(0);
    assert_eq!((failures(&outcome)[0], outcome.dead_letters), ("ZeroDivisionError", 1));
    assert!(leftovers_of(&mut world, A, "a").concat().len() > 200_000, "the findings are nowhere");
}

#[test]
fn what_a_running_launch_had_printed_is_salvaged_once_although_a_letter_is_sent_again() {
    for first in ["", "one\n"] {
        let source = format!(
            "
def main(_):
    print(end={first:?})
    travel('b')
    sleep(2)
    print('two')
    sleep(2)
    print('three')
    sleep(3600)
"
        );
        let mut world = World::new();
        launch(&mut world, A, "a", &source);
        world.pass(1.0);
        world.intercept(A, B);
        let replica = world.state(A).clone();
        world.unreachable = Some(A);
        world.pass(5.0);
        lose_with(&mut world, &[A], |world, phase| {
            if phase == Phase::List {
                salvage(world, &replica, 1);
            }
        });
        world.pass(3600.0);
        let outcome = outcomes(&mut world, A).remove(0);
        assert_eq!(outcome.output_around_gap(), (&*format!("{first}two\nthree\n"), ""));
    }
}

/// The agent prints a number every second, before, during and after the loss recovery.
#[test]
fn output_has_a_gap_only_if_the_replica_of_a_lost_home_lacks_a_letter() {
    let source = "
def main(_):
    spawn(int).join()
    travel('b')
    for number in range(100):
        sleep(1)
        print(number)
";
    for (read, is_behind, is_in_doubt) in
        [(0, false, false), (2, false, false), (2, true, false), (2, false, true)]
    {
        let mut world = World::new();
        launch(&mut world, A, "a", source);
        world.pass(f64::from(read) + 0.5);
        let (mut replica, known) = (world.state(A).clone(), world.elided(A).len());
        if is_behind {
            world.pass(1.0);
        } else if is_in_doubt {
            world.intercept(A, B);
            replica = with_doubtful_records(replica, &world.elided(A)[known..]);
        }
        world.unreachable = Some(A);
        world.pass(3.0);
        lose_with(&mut world, &[A], |world, phase| {
            if phase == Phase::List {
                salvage(world, &replica, 1);
            }
        });
        let outcome = outcomes(&mut world, A).remove(0);
        let lines = |numbers: std::ops::Range<usize>| {
            numbers.map(|number| format!("{number}\n")).collect::<String>()
        };
        let count = outcome.output.lines().count();
        assert!(count > 10, "{outcome:?}");
        let (before, after) = match is_behind {
            true => (lines(0..2), lines(3..count + 1)),
            false => (lines(0..count), String::new()),
        };
        assert_eq!(outcome.output_around_gap(), (&*before, &*after));
    }
}

/// Launches at `A`, and gives the output around its gap. The replica that survives is from after 1 s. `A` goes on
/// for `lag_seconds` more, and is declared lost 10 s later.
fn output_from_a_replica(source: &str, lag_seconds: f64) -> [String; 2] {
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    let replica = world.state(A).clone();
    world.pass(lag_seconds);
    world.unreachable = Some(A);
    world.pass(10.0);
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::List {
            salvage(world, &replica, 1);
        }
    });
    let outcome = outcomes(&mut world, A).remove(0);
    <[&str; 2]>::from(outcome.output_around_gap()).map(str::to_owned)
}

/// If `main` stays at its home, it is lost there, and nothing shows that it has printed another line.
#[test]
fn a_line_that_may_follow_from_another_agents_lost_line_comes_after_the_gap() {
    let by_message = ("send(handle, 1)", "receive()");
    let by_table =
        ("rebind('stock').add('go', 1)", "while not rebind('stock').get('go'): sleep(0.5)");
    let outputs =
        [("b", by_message), ("a", by_message), ("b", by_table)].map(|(place, (tell, hear))| {
            let source = format!(
                "
def child():
    travel('b')
    {hear}
    sleep(5)
    print('confirmed')

def main(_):
    handle = spawn(child)
    travel('{place}')
    print('start')
    sleep(2)
    print('ordered')
    {tell}
    handle.join()
"
            );
            output_from_a_replica(&source, 3.0)
        });
    assert_eq!(outputs, [["start\n", "confirmed\n"]; 3]);
}

/// In the first launch no letter is lost. In the second, the replica
/// lacks the only letter of a child that has ended.
#[test]
fn a_line_that_follows_from_another_agents_line_through_a_row_never_leaves_a_hole() {
    let common = "
def order():
    sleep(2)
    print('ordered')
    rebind('stock').add('go', 1)

def confirm():
    while not rebind('stock').get('go'):
        sleep(0.5)
    sleep(5)
    print('confirmed')
    sleep(999)

def main(_):
    travel('b')
    print('start')
";
    let after_a_wait = "
    spawn(confirm)
    try:
        receive(timeout=3.5)
    except TimeoutError:
        order()
    sleep(999)
";
    let after_an_end = "
    spawn(order)
    confirm()
";
    let outputs =
        [after_a_wait, after_an_end].map(|it| output_from_a_replica(&format!("{common}{it}"), 3.0));
    assert_eq!(outputs, [["start\nordered\nconfirmed\n", ""], ["start\n", "confirmed\n"]]);
}

#[test]
fn the_lines_of_two_agents_are_not_sorted_by_agent_after_their_home_is_lost() {
    let source = "
def count(first):
    sleep(2 + first)
    for number in range(first, 6, 2):
        print(number)
        sleep(2)

def main(_):
    travel('b')
    print('start')
    spawn(count, 1)
    count(0)
";
    assert_eq!(output_from_a_replica(source, 0.0), ["start\n0\n1\n2\n3\n4\n5\n", ""]);
}

/// No letter is lost, but the replica cannot show that.
#[test]
fn the_lines_of_several_machines_all_survive_their_home_after_the_gap() {
    let beside_others = "
def child(seconds):
    travel('b')
    sleep(seconds)
    print('line')

def main(_):
    spawn(receive)
    spawn(child, 6)
    travel('b')
    sleep(5)
    print('line')
    spawn(child, 2).join()
";
    assert_eq!(output_from_a_replica(beside_others, 3.0), ["", "line\nline\nline\n"]);
}

#[test]
fn output_goes_on_for_as_long_as_no_letter_is_missing() {
    let until_a_birth = "
def main(_):
    spawn(int).join()
    travel('b')
    sleep(5)
    print('alone')
    spawn(print, 'child')
    sleep(1)
    print('parent')
";
    let after_a_wait = "
def main(_):
    travel('b')
    try:
        receive(timeout=2)
    except TimeoutError:
        sleep(5)
        print('line')
";
    let in_its_first_letter = "
def main(_):
    travel('b')
    sleep(5)
    print('line')
    receive()
";
    let outputs = [until_a_birth, after_a_wait, in_its_first_letter]
        .map(|source| output_from_a_replica(source, 3.0));
    assert_eq!(outputs, [["alone\nchild\nparent\n", ""], ["line\n", ""], ["line\n", ""]]);
}

/// Runs `main` at `B`, which cannot reach the home for 20 s. The letters from the other places arrive meanwhile.
fn output_after_the_letters_of_b_are_late(functions: &str, main: &str) -> String {
    let source = format!("{functions}\ndef main(_):\n    travel('b')\n    sleep(2)\n    {main}\n");
    let mut world = World::new();
    launch(&mut world, A, "a", &source);
    world.pass(1.0);
    world.severed = Some((B, A));
    world.pass(20.0);
    world.severed = None;
    let outcome = outcomes(&mut world, A).remove(0);
    assert_eq!(failures(&outcome), [""; 0]);
    outcome.output.replace('\n', " ")
}

const PRINT_IN_TURN: &str = "
def play(who, players=2):
    travel('home')
    table = rebind('stock')
    while (turn := table.get('turn', 0)) < 6:
        if turn % players == who:
            print(turn)
            table.put('turn', turn + 1)
        sleep(0.1)

def lead(who):
    travel('home')
    print('leading')
    spawn(play, who, 3)
    play(who + 1, 3)
";

#[test]
fn lines_that_have_waited_for_the_same_letter_are_in_causal_order() {
    let mains = [
        "spawn(play, 0); spawn(play, 1)",
        "spawn(play, 1); play(0)",
        "print('first'); spawn(play, 2, 3); spawn(lead, 0)",
    ];
    let outputs = mains.map(|it| output_after_the_letters_of_b_are_late(PRINT_IN_TURN, it));
    assert_eq!(outputs, ["0 1 2 3 4 5 ", "0 1 2 3 4 5 ", "first leading 0 1 2 3 4 5 "]);
}

#[test]
fn lines_that_have_waited_for_different_letters_are_in_causal_order() {
    let main = "spawn(play, 0); sleep(0.2); spawn(play, 1)";
    let output = output_after_the_letters_of_b_are_late(PRINT_IN_TURN, main);
    assert_eq!(output, "0 1 2 3 4 5 ", "the lines are sorted by agent");
}

/// The child's first letter is stuck at `B`, so its second waits at the home.
#[test]
fn a_letter_that_cannot_be_read_yet_holds_up_no_other_agent() {
    let source = "
def child():
    travel('b')
    sleep(2)
    print('at b')
    travel('home')
    print('at home')

def main(_):
    spawn(child)
    travel('home')
    sleep(5)
    send(me(), 'done')
    rebind('stock').put('main', receive())
";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    world.severed = Some((B, A));
    world.pass(20.0);
    assert_eq!(world.row(REGISTRAR, "main"), Some(json!("done")));
    world.severed = None;
    assert_eq!(outcomes(&mut world, A).remove(0).output, "at b\nat home\n");
}

/// The child's letter goes down with `B`, and `main` has read the row there before that.
#[test]
fn a_line_that_its_home_has_read_does_not_follow_from_one_that_is_lost_later() {
    let source = "
def order():
    travel('b')
    sleep(2)
    print('ordered')
    rebind('stock').add('go', 1)
    travel('home')
    sleep(999)

def main(_):
    spawn(order)
    travel('b')
    while not rebind('stock').get('go'):
        sleep(0.5)
    travel('home')
    print('confirmed')
    sleep(999)
";
    let mut world = World::new();
    launch(&mut world, A, "a", source);
    world.pass(1.0);
    world.severed = Some((B, A));
    world.pass(5.0);
    lose(&mut world, &[B]);
    let outcome = outcomes(&mut world, A).remove(0);
    assert_eq!(outcome.output, "confirmed\n");
    assert_eq!(outcome.output_around_gap().0, "", "the output has a hole");
}

#[test]
fn an_outcome_does_not_change_while_the_last_replica_of_its_lost_home_is_down() {
    let mut world = World::new();
    launch(&mut world, A, "a", COUNT_A_RUN);
    let (before, replica) = (outcomes(&mut world, A), world.state(A).clone());
    lose(&mut world, &[A]);
    let meanwhile = outcomes(&mut world, A);
    salvage(&mut world, &replica, 1);
    assert_eq!(outcomes(&mut world, A), before);
    assert_eq!(meanwhile, before, "the outcome has changed");
}

fn is_in_doubt(world: &mut World, home: PlaceId, batch: &str) -> bool {
    match world.ask(home, Command::Results { batch: batch.into(), from: 0, wait: false }) {
        Reply::Results(results) => results.may_be_incomplete,
        other => panic!("{other:?}"),
    }
}

/// The launch `hidden` vanishes with the two places, and no agent of the batch has been at `B`.
#[test]
fn two_losses_put_a_batch_in_doubt_whatever_trace_it_has_left() {
    let traces = [
        Command::Witness(KnownLaunch::new(the_launch(), A)),
        report("batch", "launcher", LauncherState::Finished),
        report("batch", "launcher", LauncherState::Failed),
        Command::CancelBatch("batch".into()),
    ];
    let puts_in_doubt = traces.map(|trace| {
        let mut world = World::new();
        launch(&mut world, A, "hidden", COUNT_A_RUN);
        assert!(matches!(world.ask(B, trace), Reply::Done | Reply::Launchers(_)));
        lose(&mut world, &[REGISTRAR, A]);
        assert!(!is_in_doubt(&mut world, A, "later"));
        is_in_doubt(&mut world, A, "batch")
            && launch(&mut world, B, "hidden", COUNT_A_RUN) == Reply::Rejected(Rejection::Lost)
    });
    assert_eq!(puts_in_doubt, [true; 4]);
}

fn with_doubtful_records(sure: State, records: &[Bytes]) -> State {
    let later = VersionedState::from(sure.clone()).with_records(records.iter());
    sure.with_doubtful_records(later.into_current())
}
