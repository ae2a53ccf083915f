//! What places know of a batch's launchers. `HOME` is the registrar of every launch here.

use std::sync::Arc;

use waypoint_place::launchers::LauncherState::{Closed, Failed, Finished, Sending, Withdrawn};
use waypoint_place::launchers::{
    Launcher, LauncherCommand, LauncherState, LauncherTag, Roll, Sighting, Wanted,
};
use waypoint_place::{Command, NewLaunch, PlaceId, Rejection, Reply};

use crate::launches::{lose, starting_at};
use crate::world::{A, B, HOME, World};

fn launcher(id: &str, state: LauncherState) -> Launcher {
    let tag = LauncherTag { id: id.into(), name: Some("north".into()), attempt: 0 };
    Launcher { state, ..Launcher::begun(tag) }
}

pub fn report(batch: &str, id: &str, state: LauncherState) -> Command {
    report_of(batch, launcher(id, state), 1, &[])
}

fn report_of(batch: &str, launcher: Launcher, beat: u64, replaces: &[&str]) -> Command {
    let replaces = replaces.iter().map(|id| ((*id).into(), 0)).collect();
    LauncherCommand::Report { batch: batch.into(), launcher, beat, replaces }.into()
}

fn ask(world: &mut World, at: PlaceId, command: Command) -> Roll {
    let Reply::Launchers(mut rolls) = world.ask(at, command) else { panic!() };
    rolls.remove(0)
}

fn roll(world: &mut World, at: PlaceId, batch: &str) -> Roll {
    ask(world, at, LauncherCommand::List(vec![(batch.into(), Wanted::All)]).into())
}

/// The launchers that would fail a reader who has waited for them in vain.
fn missed(world: &mut World, batch: &str) -> Vec<String> {
    let places = Vec::from_iter(world.directory().living());
    let mut sum: Roll = places.into_iter().map(|at| roll(world, at, batch)).collect();
    sum.clone().launchers.keys().for_each(|id| sum.give_up(id, u64::MAX));
    sum.close_replaced();
    sum.unfinished().map(|it| it.launcher.tag.id.to_string()).collect()
}

fn close(id: &str) -> Command {
    let sightings = vec![Sighting::of(launcher(id, Closed))];
    LauncherCommand::Learn { batch: "batch".into(), sightings }.into()
}

fn sent_by(world: &mut World, launcher_id: &str, home: PlaceId, id: &str) -> NewLaunch {
    let launcher = Some(Arc::new(launcher(launcher_id, Sending).tag));
    NewLaunch { launcher, ..starting_at(world, home, id, "def main(*_): pass") }
}

#[test]
fn a_launcher_outlasts_its_leader_and_a_late_report_cannot_undo_its_end() {
    let mut world = World::new();
    assert_eq!(world.ask(A, Command::KnowsBatch("new".into())), Reply::KnowsBatch(false));
    world.ask(A, report("new", "mine", Sending));
    world.fail_over(A);
    assert_eq!(missed(&mut world, "new"), ["mine"]);

    world.ask(A, report("new", "mine", Finished));
    world.ask(A, report("new", "mine", Sending));
    world.ask(B, report("new", "mine", Sending));
    assert!(missed(&mut world, "new").is_empty());

    world.ask(A, Command::Forget("new".into()));
    world.ask(A, report("new", "mine", Sending));
    assert_eq!(roll(&mut world, A, "new"), Roll::default());
    assert_eq!(world.ask(A, Command::KnowsBatch("new".into())), Reply::KnowsBatch(true));
}

#[test]
fn a_beat_is_heard_and_not_stored() {
    let mut world = World::new();
    world.ask(A, report("b", "mine", Sending));
    world.ask(A, report_of("b", launcher("mine", Sending), 7, &[]));
    assert_eq!(roll(&mut world, A, "b").launchers["mine"].pulse.beat, 7);
    world.fail_over(A);
    assert_eq!(roll(&mut world, A, "b").launchers["mine"].pulse.beat, 0);
}

#[test]
fn a_launcher_that_failed_is_missed_until_its_batch_is_cancelled() {
    let mut world = World::new();
    world.ask(A, report("b", "mine", Failed));
    assert_eq!(missed(&mut world, "b"), ["mine"]);
    world.ask(B, Command::CancelBatch("b".into()));
    assert!(missed(&mut world, "b").is_empty());
}

/// `B` has missed the end of `first`.
#[test]
fn no_number_of_later_launchers_displaces_a_paused_one_or_the_end_of_a_finished_one() {
    for (later_batch, later_state) in
        [("old", Finished), ("old", Withdrawn), ("other", Sending), ("@eve/b", Failed)]
    {
        let mut world = World::new();
        world.ask(B, report("old", "first", Sending));
        world.ask(A, report("old", "first", Finished));
        world.ask(A, report("old", "paused", Sending));
        for number in 0..1100 {
            let mut later = launcher(&number.to_string(), later_state);
            later.tag.name = None;
            world.ask(A, report_of(later_batch, later, 1, &[]));
        }
        assert_eq!(missed(&mut world, "old"), ["paused"]);
        world.retire(A, HOME);
        assert_eq!(missed(&mut world, "old"), ["paused"]);
    }
}

#[test]
fn launchers_that_withdraw_make_no_batch_and_take_bounded_room() {
    let mut world = World::new();
    let sizes = [1000..2100, 2100..2500].map(|numbers| {
        numbers.for_each(|it| drop(world.ask(A, report(&it.to_string(), "mine", Withdrawn))));
        world.state(A).usage().name_bytes
    });
    assert_eq!(sizes[0], sizes[1]);
    assert_eq!(world.ask(A, Command::KnowsBatch("2499".into())), Reply::KnowsBatch(false));
}

/// The two names have the same CRC-32.
#[test]
fn a_launcher_is_shown_only_the_unfinished_ones_of_its_whole_name() {
    let mut world = World::new();
    let mut begin = |id: &str, name: Option<&str>, state| {
        let mut launcher = launcher(id, state);
        launcher.tag.name = name.map(Into::into);
        Vec::from_iter(ask(&mut world, A, report_of("b", launcher, 1, &[])).launchers.into_keys())
    };
    assert_eq!(begin("a", None, Sending), ["a"]);
    assert_eq!(begin("b", None, Sending), ["b"]);
    assert_eq!(begin("c", Some("plumless"), Finished), ["c"]);
    assert_eq!(begin("d", Some("plumless"), Sending), ["d"]);
    assert_eq!(begin("e", Some("buckeroo"), Sending), ["e"]);
    assert_eq!(begin("f", Some("plumless"), Sending), ["d", "f"]);
}

#[test]
fn a_late_beat_does_not_undo_a_repeat_but_a_new_attempt_does() {
    let mut world = World::new();
    world.ask(A, report("b", "first", Sending));
    world.ask(A, report_of("b", launcher("repeat", Finished), 1, &["first"]));
    let answer = ask(&mut world, A, report_of("b", launcher("first", Sending), 100, &[]));
    assert!(answer.launchers["first"].launcher.is_replaced());
    assert!(missed(&mut world, "b").is_empty());

    let mut alive = launcher("first", Sending);
    alive.tag.attempt = 1;
    world.ask(B, report_of("b", alive, 101, &[]));
    assert_eq!(missed(&mut world, "b"), ["first"]);
}

#[test]
fn a_registrar_refuses_the_launches_of_a_closed_launcher_and_of_no_other() {
    let mut world = World::new();
    assert_eq!(world.ask(HOME, close("paused")), Reply::Done);
    world.fail_over(HOME);
    let late = sent_by(&mut world, "paused", A, "late");
    assert_eq!(world.submit(late), Reply::Rejected(Rejection::LauncherClosed));
    let other = sent_by(&mut world, "other", A, "late");
    assert_eq!(world.submit(other), Reply::Done);
}

/// The claim waits for its home, or for a witness if the registrar is the home.
#[test]
fn a_launcher_is_not_closed_until_its_claims_are_settled() {
    for home in [A, HOME] {
        let mut world = World::new();
        let launch = sent_by(&mut world, "paused", home, "slow");
        world.tell(HOME, Command::Launch(launch));
        let tickets = ["paused", "other"].map(|id| world.tell(HOME, close(id)));
        world.work(HOME);
        let replies = tickets.map(|ticket| world.reply(ticket).unwrap());
        assert_eq!(replies, [Reply::Rejected(Rejection::Busy), Reply::Done]);
        world.pass(5.0);
        assert_eq!(world.ask(HOME, close("paused")), Reply::Done);
        let count = Command::Results { batch: "batch".into(), from: 0, wait: false };
        assert!(matches!(world.ask(home, count), Reply::Results(it) if it.ended == 1));
    }
}

/// No keeper has had any report.
#[test]
fn an_acknowledged_launch_shows_its_launcher_after_any_one_loss() {
    for (home, lost) in [(A, HOME), (A, A), (HOME, HOME)] {
        let mut world = World::new();
        let launch = sent_by(&mut world, "dead", home, "first");
        assert_eq!(world.submit(launch), Reply::Done);
        lose(&mut world, &[lost]);
        assert_eq!(missed(&mut world, "batch"), ["dead"]);
    }
}

/// Only `HOME` knows of the launcher at first, and it is dead, so it makes no more reports.
#[test]
fn a_silent_launcher_is_known_at_two_places_after_a_retirement_or_a_loss() {
    let retire: fn(&mut World) = |world| world.retire(HOME, A);
    let lose_another: fn(&mut World) = |world| lose(world, &[A]);
    for change in [retire, lose_another] {
        let mut world = World::beginning_with(3);
        world.ask(HOME, report("batch", "dead", Sending));
        change(&mut world);
        [HOME, A].into_iter().for_each(|at| world.work(world.directory().resolve(at)));
        world.pass(5.0);
        for at in [HOME, B] {
            assert_eq!(roll(&mut world, at, "batch").unfinished().count(), 1);
        }
    }
}

/// A frozen place takes no launch, for any home that it answers for.
#[test]
fn a_place_does_not_freeze_while_it_owes_a_launcher_to_one_that_is_down() {
    let mut world = World::new();
    world.ask(HOME, report("batch", "dead", Sending));
    world.unreachable = Some(B);
    world.retire(HOME, A);
    world.pass(5.0);
    let freeze = Command::Freeze { attempt: 1, successor: B, drops_tables: true };
    assert_eq!(world.ask(A, freeze), Reply::Rejected(Rejection::Busy));
    assert_eq!(world.ask(A, Command::CreateTable("more".into())), Reply::Done);
    world.unreachable = None;
    world.pass(30.0);
    world.retire(A, B);
}

#[test]
fn a_successor_knows_what_either_place_knew_of_each_launcher() {
    let mut world = World::new();
    for (at, id, state) in [
        (HOME, "a", Finished),
        (B, "a", Sending),
        (HOME, "b", Sending),
        (B, "b", Failed),
        (HOME, "c", Sending),
    ] {
        world.ask(at, report("batch", id, state));
    }
    world.ask(HOME, report("empty", "a", Finished));
    world.ask(HOME, report("forgotten", "a", Sending));
    world.ask(B, Command::Forget("forgotten".into()));
    world.retire(HOME, B);
    world.fail_over(B);
    let known = roll(&mut world, HOME, "batch").launchers.into_values().map(|it| it.launcher.state);
    assert_eq!(Vec::from_iter(known), [Finished, Failed, Sending]);
    assert_eq!(roll(&mut world, HOME, "forgotten"), Roll::default());
    assert_eq!(world.ask(B, Command::KnowsBatch("empty".into())), Reply::KnowsBatch(true));
}

#[test]
fn an_end_from_before_format_16_outlasts_its_keeper() {
    let mut world = World::at_version(waypoint_place::VERSION_15);
    let launch = sent_by(&mut world, "mine", B, "a");
    assert_eq!(world.submit(launch), Reply::Done);
    world.ask(A, report("batch", "mine", Finished));
    world.edit_directory(|it| it.cluster_version = waypoint_place::VERSION_16);
    [HOME, A, B].into_iter().for_each(|place| world.work(place));
    world.pass(3.0);
    lose(&mut world, &[A]);
    assert_eq!(missed(&mut world, "batch"), [""; 0]);
}
