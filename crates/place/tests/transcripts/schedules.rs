//! What places do for schedules, when two drivers are at work on one.

use std::sync::Arc;

use waypoint_place::launchers::LauncherTag;
use waypoint_place::schedules::ScheduleCommand::{Gathered, Get, KeepCopy, Replace, TakeLines};
use waypoint_place::schedules::ScheduleReply::{Done, NeedsCopies, Outdated, Page};
use waypoint_place::schedules::{
    Epoch, PLAN_ID, PLAN_LAUNCHER, PLAN_MARK, ScheduleCommand, ScheduleReply, StoredSchedule,
    TickName, WHOLE_TICK, plan_batch,
};
use waypoint_place::{
    Command, Era, LaunchKey, Limits, NewLaunch, Phase, PlaceId, Rejection, Reply, Terms,
};

use crate::launches::{lose, lose_with};
use crate::world::{A, B, HOME, World};

fn ask(world: &mut World, at: PlaceId, command: ScheduleCommand) -> ScheduleReply {
    match world.ask(at, Command::Schedule(Box::new(command))) {
        Reply::Schedule(reply) => reply,
        other => panic!("{other:?}"),
    }
}

fn stored(revision: u64) -> StoredSchedule {
    StoredSchedule { name: "uk".into(), revision, programs: Vec::new(), body: "body".into() }
}

fn replace(replaces: u64, revision: u64) -> ScheduleCommand {
    Replace { stored: stored(revision), replaces, needs_room: true, brings: None }
}

#[test]
fn a_write_applies_only_to_its_revision_even_at_a_successor_that_had_an_old_copy() {
    let mut world = World::new();
    let programs =
        vec![world.new_launch(Limits::default(), "def main(): pass", "[]").terms.program];
    let latest = StoredSchedule { programs: programs.clone(), ..stored(2) };
    assert_eq!(ask(&mut world, A, replace(0, 1)), Done);
    assert_eq!(ask(&mut world, B, KeepCopy { stored: stored(1), brings: None }), Done);
    let second = Replace { stored: latest.clone(), replaces: 1, needs_room: false, brings: None };
    assert_eq!(ask(&mut world, A, second), Done);
    world.flush(A);
    world.restart(A);
    world.retire(A, B);
    assert_eq!(ask(&mut world, B, KeepCopy { stored: stored(1), brings: None }), Done);
    assert_eq!(ask(&mut world, A, replace(1, 3)), Outdated);
    assert_eq!(ask(&mut world, A, Get("uk".into())), Page(vec![latest]));
    assert!(world.state(B).programs().into_iter().eq(programs));
}

#[test]
fn a_stand_in_serves_no_schedule_until_it_has_been_given_the_copies() {
    let mut world = World::new();
    lose(&mut world, &[A]);
    assert_eq!(ask(&mut world, A, replace(0, 1)), NeedsCopies(Era(1)));
    assert_eq!(ask(&mut world, A, KeepCopy { stored: stored(7), brings: None }), Done);
    assert_eq!(ask(&mut world, A, Gathered(Era(1))), Done);
    assert_eq!(ask(&mut world, A, Get("uk".into())), Page(vec![stored(7)]));
}

#[test]
fn a_stand_in_waits_for_lost_replicas_whose_uncommitted_revisions_replace_no_later_copy() {
    for (copy, kept) in [(100, "uncommitted"), (200, "body")] {
        let mut world = World::new();
        assert_eq!(ask(&mut world, A, replace(0, 100)), Done);
        let committed = world.state(A).clone();
        let last = StoredSchedule { body: "uncommitted".into(), ..stored(300) };
        assert_eq!(ask(&mut world, A, KeepCopy { stored: last, brings: None }), Done);
        assert_eq!(ask(&mut world, B, KeepCopy { stored: stored(copy), brings: None }), Done);
        let commands = world.state(A).salvage_schedules(Some(&committed), A, |_| true);
        lose_with(&mut world, &[A], |world, phase| {
            if phase == Phase::Judge {
                let early = world.ask(A, Command::Schedule(Get("uk".into()).into()));
                assert_eq!(early, Reply::Rejected(Rejection::Busy));
                commands.iter().for_each(|it| _ = world.ask(A, it.clone()));
            }
        });
        assert_eq!(ask(&mut world, A, Gathered(Era(1))), Done);
        let Page(page) = ask(&mut world, A, Get("uk".into())) else { panic!() };
        assert_eq!(page[0].body, kept);
    }
}

/// It yields 300 long lines.
fn start_plan(world: &mut World) -> LaunchKey {
    let source = "
def plan(due):
    travel('a')
    for number in range(due):
        yield 'x' * 50_000
def main():
    pass
";
    let launch = world.new_launch(Limits::default(), source, "[]");
    let plan =
        LaunchKey { batch: plan_batch(TickName { schedule: "uk", due: 0 }), id: PLAN_ID.into() };
    let terms = Arc::new(Terms { launch: plan.clone(), ..Terms::clone(&launch.terms) });
    assert_eq!(world.submit(NewLaunch::new(terms, "[300]".into())), Reply::Done);
    plan
}

#[test]
fn a_refused_line_is_recorded_without_the_code_for_plans_that_its_program_was_built_with() {
    let mut world = World::new();
    world.builds_without_plans = true;
    let launch = world.new_launch(Limits::default(), "def main(): pass", "[]");
    let batch = plan_batch(TickName { schedule: "uk", due: 0 });
    let key = LaunchKey { batch, id: "line 4".into() };
    let terms = Arc::new(Terms { launch: key.clone(), ..Terms::clone(&launch.terms) });
    let arguments = r#"[0,{"error":"no, never","line":"[1]"}]"#;
    assert_eq!(world.submit(NewLaunch::new(terms, arguments.into())), Reply::Done);
    world.pass(5.0);
    let follow = Command::Follow { launch: key, from: 0, notes_from: 0 };
    let Reply::Progress { outcome, .. } = world.ask(HOME, follow) else { panic!() };
    assert_eq!(outcome.unwrap().result.as_ref().unwrap(), r#"{"error":"no, never","line":"[1]"}"#);
}

#[test]
fn a_cancellation_ends_a_plan_that_waits_for_its_lines_to_be_taken() {
    let mut world = World::new();
    let plan = start_plan(&mut world);
    world.pass(5.0);
    world.ask(HOME, Command::Cancel(plan.clone()));
    world.pass(5.0);
    let follow = Command::Follow { launch: plan, from: 0, notes_from: 0 };
    let Reply::Progress { outcome, .. } = world.ask(HOME, follow) else { panic!() };
    assert_eq!(outcome.unwrap().result.as_ref().unwrap_err().failure.kind, "Cancelled");
}

#[test]
fn a_plan_holds_few_lines_and_a_late_request_drops_none_that_were_not_taken() {
    let mut world = World::new();
    let plan = start_plan(&mut world);
    let (mut numbers, mut pauses) = (Vec::new(), Vec::new());
    loop {
        world.pass(5.0);
        for count in &pauses {
            ask(&mut world, HOME, TakeLines { plan: plan.clone(), count: *count });
        }
        let follow = Command::Follow { launch: plan.clone(), from: 0, notes_from: 0 };
        let Reply::Progress { output, outcome, .. } = world.ask(HOME, follow) else { panic!() };
        assert!(output.len() < 5 << 20);
        let number = |line: &str| line.split([' ', '\n']).next().unwrap().parse::<u64>().unwrap();
        numbers.extend(output.split(PLAN_MARK).skip(1).map(number));
        if let Some(outcome) = outcome {
            assert!(outcome.result.is_ok(), "{:?}", outcome.result);
            break;
        }
        let count = numbers.pop().unwrap();
        world.fail_over(HOME);
        ask(&mut world, HOME, TakeLines { plan: plan.clone(), count });
        pauses.push(count);
    }
    assert!(pauses.len() >= 3 && numbers.into_iter().eq(0..300));
}

#[test]
fn a_tick_s_first_launch_starts_although_its_place_has_closed_or_retired() {
    for is_retired in [false, true] {
        let mut world = World::new();
        let launch = world.new_launch(Limits::default(), "def main(due): return here()", "[]");
        let key =
            LaunchKey { batch: TickName { schedule: "uk", due: 0 }.batch(), id: "main".into() };
        let terms = Arc::new(Terms { launch: key.clone(), home: A, ..Terms::clone(&launch.terms) });
        let tag = LauncherTag { id: PLAN_LAUNCHER.into(), name: None, attempt: WHOLE_TICK };
        world.ask(A, Command::Close);
        if is_retired {
            world.retire(A, B);
        }
        let launch =
            NewLaunch { launcher: Some(Arc::new(tag)), ..NewLaunch::new(terms, "[0]".into()) };
        world.tell(HOME, Command::Launch(launch));
        world.pass(5.0);
        let follow = Command::Follow { launch: key, from: 0, notes_from: 0 };
        let Reply::Progress { outcome, .. } = world.ask(A, follow) else { panic!() };
        assert_eq!(
            outcome.unwrap().result.as_deref().ok(),
            Some(if is_retired { "\"b\"" } else { "\"a\"" })
        );
    }
}

#[test]
fn a_candidate_that_has_promised_a_later_epoch_takes_nothing_of_an_earlier_one() {
    use ScheduleCommand::{Confirm, Promise, Serve};
    let mut world = World::new();
    let (first, later) = (Epoch::FIRST, Epoch::FIRST.next_of(1).1);
    let of = |epoch: Epoch| epoch.revision_after(0, Default::default());
    let confirm = |epoch| Confirm { stored: stored(of(epoch)), brings: None };
    ask(&mut world, A, Promise(first));
    assert_eq!(ask(&mut world, A, replace(0, 1)), Outdated);
    assert_eq!(ask(&mut world, A, replace(0, of(first))), Outdated);
    ask(&mut world, A, Serve(first));
    assert_eq!(ask(&mut world, A, replace(0, of(first))), Done);
    assert_eq!(ask(&mut world, B, confirm(first)), Done);
    for place in [A, B] {
        ask(&mut world, place, Promise(later));
        world.flush(place);
        world.restart(place);
    }
    ask(&mut world, A, Serve(first));
    assert_eq!(ask(&mut world, A, replace(of(first), of(first) + 1)), Outdated);
    assert_eq!([first, later].map(|it| ask(&mut world, B, confirm(it))), [Outdated, Done]);
}
