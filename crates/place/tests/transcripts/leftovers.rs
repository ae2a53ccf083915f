//! The data of a failed launch that is in no report: messages, children's values, and what comes late from the
//! replicas of a lost place.

use waypoint_place::{
    Command, InspectQuery, LaunchKey, Leftovers, Limits, Phase, PlaceId, Reply, Room, Standing,
    View,
};

use crate::launches::{
    launch, lose, lose_but_for_one_replica, lose_with, outcomes, salvage, saved_text,
};
use crate::room::little_memory;
use crate::world::{A, B, HOME, World, failures, the_launch};

fn read(world: &mut World, home: PlaceId, id: &str) -> Leftovers {
    read_with_count_of_confirmed(world, home, id).0
}

fn read_with_count_of_confirmed(world: &mut World, home: PlaceId, id: &str) -> (Leftovers, usize) {
    let mut bytes = Vec::new();
    loop {
        let (child, from) = (Some(InspectQuery::LEFTOVERS), bytes.len() as u64);
        let query = InspectQuery::SavedState {
            launch: LaunchKey { id: id.into(), ..the_launch() },
            child,
            from,
        };
        let Reply::View(view) = world.ask(home, Command::Inspect(Box::new(query))) else {
            panic!()
        };
        let View::Leftovers(part, rest) = *view else { panic!("{view:?}") };
        bytes.extend(part);
        if rest == 0 {
            return Leftovers::decode(&bytes).unwrap();
        }
    }
}

fn leftovers(world: &mut World, home: PlaceId) -> Vec<String> {
    leftovers_of(world, home, "a")
}

/// The kind and the first variable of each.
pub fn leftovers_of(world: &mut World, home: PlaceId, id: &str) -> Vec<String> {
    world.pass(30.0);
    let (all, keeper) = (read(world, home, id), world.directory().resolve(home));
    let texts = all.items().iter().map(|item| {
        let saved = item.state();
        let frames = saved.needed_program().map_or_else(
            || vec![saved.text_frame()],
            |program| {
                assert!(world.state(keeper).programs().contains(&program), "the code is kept");
                saved.frames(world.program(program), 1 << 20).unwrap()
            },
        );
        format!("{:?} {}", item.kind, frames[0].variables[0].1)
    });
    texts.collect()
}

fn launched(home: PlaceId, source: &str) -> World {
    let mut world = World::new();
    launch(&mut world, home, "a", source);
    world.pass(1.0);
    world
}

fn assert_all_is_freed(world: &mut World, at: PlaceId) {
    assert_eq!(world.ask(at, Command::Forget("batch".into())), Reply::Done);
    assert_eq!(world.state(at).usage().total_bytes, 0);
}

#[test]
fn messages_and_values_that_nobody_took_are_kept_however_main_fails() {
    for (ending, kind) in [
        ("1 / 0", "ZeroDivisionError"),
        ("sleep(3600)", "Cancelled"),
        ("'x' * 10**10", "BudgetExceeded"),
    ] {
        let source = format!(
            "
def find(parent):
    for number in range(3):
        send(parent, number)
    send(parent, 'm' * 1_000_000)
    return 18

def main(_):
    spawn(int, 17).join()
    spawn(find, me())
    travel('b')
    sleep(2)
    receive()
    sleep(2)
    {ending}
"
        );
        let mut world = launched(A, &source);
        world.pass(10.0);
        world.ask(A, Command::Cancel(LaunchKey { id: "a".into(), ..the_launch() }));
        let outcome = outcomes(&mut world, A).remove(0);
        assert_eq!((failures(&outcome), outcome.dead_letters), (vec![kind], 3));
        assert!(outcome.leftovers.is_none() && !outcome.may_lack_output());
        world.fail_over(A);
        let large = format!("Message '{}'", "m".repeat(1_000_000));
        assert!(leftovers(&mut world, A) == ["Message 1", "Message 2", &large, "Result 18"]);
        assert!(!read(&mut world, A, "a").is_partial);
        assert!(world.state(A).usage().saved_bytes > 1_000_000);
        assert_all_is_freed(&mut world, A);
    }
}

#[test]
fn what_was_given_to_a_step_that_is_then_discarded_is_kept() {
    for (wait, kept) in
        [("spawn(int, 17).join()", "Result 17"), ("send(me(), 17) or receive()", "Message 17")]
    {
        let mut world =
            launched(A, &format!("def main(_):\n    found = {wait}\n    'x' * 10**10\n"));
        assert_eq!(leftovers(&mut world, A), [kept]);
    }
}

#[test]
fn what_was_meant_for_a_failed_child_is_kept_although_main_returns() {
    let source = "
def clerk():
    spawn(int, 19)
    sleep(2)
    1 / 0

def main(_):
    child = spawn(clerk)
    send(child, 17)
    sleep(5)
    send(child, 18)
";
    assert_eq!(leftovers(&mut launched(A, source), A), ["Message 17", "Message 18", "Result 19"]);
}

#[test]
fn a_launch_in_which_nothing_fails_keeps_nothing() {
    let mut world = launched(A, "def main(_):\n    spawn(int, 17)\n    send(me(), 18)\n");
    assert_eq!(outcomes(&mut world, A)[0].dead_letters, 1);
    assert_eq!(world.state(A).usage().saved_bytes, 0);
}

#[test]
fn a_flood_leaves_only_a_sample_and_says_so() {
    let source = "
def main():
    while True:
        send(me(), 'm' * 100_000)
        sleep(0)
";
    let unlimited: fn(PlaceId, u64) -> Room = |_, _| Room::default();
    for (mailbox, room) in [(100, unlimited), (10_000, little_memory)] {
        let mut world = World::new();
        world.room = room;
        world.launch(Limits { mailbox, ..Limits::default() }, source);
        assert_eq!(failures(&world.finish()), ["BudgetExceeded"]);
        let (.., outcome) = world.state(HOME).outcomes().next().unwrap();
        assert!(outcome.leftovers.as_ref().is_some_and(|it| it.is_partial && it.items().len() > 5));
        assert!(world.state(HOME).size_bytes() < 2 << 20);
    }
}

#[test]
fn what_a_lost_child_had_yet_to_deliver_is_kept_and_the_output_is_not_called_whole() {
    let source = "
def child(parent):
    travel('a')
    sleep(2)
    print('a finding')
    send(parent, 17)
    sleep(3600)

def main(_):
    try: spawn(child, me()).join()
    except Exception: return 'without it'
";
    for is_in_time in [false, true] {
        let mut world = launched(B, source);
        world.unreachable = Some(B);
        world.pass(3.0);
        let replica = world.state(A).clone();
        if is_in_time {
            lose_but_for_one_replica(&mut world, A)
        } else {
            lose(&mut world, &[A])
        }
        let before = outcomes(&mut world, B);
        assert!(before[0].result.is_ok() && before[0].may_lack_output());
        salvage(&mut world, &replica, 1);
        let all = ["Output a finding\n", "Message 17", "State <Handle main>"];
        assert_eq!(leftovers(&mut world, B), all[..if is_in_time { 2 } else { 3 }]);
        assert_eq!(outcomes(&mut world, B), before);
    }
}

#[test]
fn the_messages_of_a_held_agent_are_salvaged() {
    let mut world = crate::holds::holding(
        "def main():\n    send(me(), 17)\n    send(me(), 18)\n    travel('a')\n    receive() / 0\n",
    );
    world.pass(10.0);
    lose_but_for_one_replica(&mut world, A);
    assert_eq!(leftovers_of(&mut world, HOME, &the_launch().id), ["Message 17", "Message 18"]);
}

#[test]
fn a_message_that_is_sent_while_the_home_is_down_is_kept() {
    let source = "def main(_):\n    print()\n    travel('b')\n    sleep(2)\n    send(me(), 17)\n";
    let mut world = launched(A, source);
    world.unreachable = Some(A);
    world.pass(3.0);
    lose(&mut world, &[A]);
    assert_eq!(leftovers(&mut world, A), ["Message 17"]);
}

#[test]
fn the_mail_output_and_agents_that_only_a_late_replica_knew_of_are_kept() {
    let source = "
def child(found):
    sleep(3600)
    return found

def main(_):
    print('a finding')
    send(spawn(child, 17), 18)
    sleep(3600)
";
    let mut world = launched(A, source);
    let replica = world.state(A).clone();
    lose(&mut world, &[A]);
    let before = outcomes(&mut world, A);
    for _ in 0..2 {
        salvage(&mut world, &replica, 1);
        assert_eq!(
            leftovers(&mut world, A),
            ["Message 18", "State 'order 17'", "State 17", "Output a finding\n"]
        );
    }
    assert_eq!(outcomes(&mut world, A), before);
    assert_all_is_freed(&mut world, B);
}

/// The home's clock is a minute ahead, so its launch seems to have ended after the loss recovery.
fn salvage_with_a_wrong_clock(was_shown: bool) -> World {
    let mut world = World::new();
    world.set_clock_ahead(A, 60);
    launch(&mut world, A, "a", "def main(_):\n    sleep(1)\n    print('hi')\n    return 17\n");
    world.mute = (!was_shown).then_some(A);
    assert_eq!(outcomes(&mut world, A).len(), usize::from(was_shown));
    let replica = world.state(A).clone();
    lose(&mut world, &[A]);
    world.pass(100.0);
    salvage(&mut world, &replica, 1);
    world
}

#[test]
fn an_outcome_that_was_never_shown_and_comes_late_is_kept_beside_the_report() {
    let mut world = salvage_with_a_wrong_clock(false);
    assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"]);
    assert_eq!(leftovers(&mut world, A), ["Result 17", "Output hi\n"]);
}

#[test]
fn an_outcome_survives_although_the_clock_of_its_home_was_a_little_ahead() {
    let outcome = outcomes(&mut salvage_with_a_wrong_clock(true), A).remove(0);
    assert!(outcome.result.is_ok(), "the outcome has not come back");
}

#[test]
fn a_stand_in_takes_whole_states_only_once_it_has_room() {
    let mut world = World::new();
    // So the stand-in is not the witness.
    world.set_standing(B, Standing::Retiring);
    for (id, ending) in [("failed", "1 / 0"), ("waits", "sleep(3600)")] {
        let source = format!(
            "def main(cargo):\n    cargo = 'x' * 400_000\n    {ending}\n    return cargo\n"
        );
        launch(&mut world, A, id, &source);
    }
    let (before, replica) = (outcomes(&mut world, A), world.state(A).clone());
    world.set_standing(B, Standing::Open);
    world.room = |at, size_bytes| little_memory(at, size_bytes + (16 << 20));
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::List {
            for (to, command) in world.salvage_from(&replica, 1) {
                assert_eq!(world.ask(to, command), Reply::DoneInPart);
            }
        }
    });
    let after = outcomes(&mut world, A);
    assert_eq!(after[0], before[0]);
    assert!(world.state(B).size_bytes() < 100_000);
    world.room = |_, _| Room::default();
    salvage(&mut world, &replica, 1);
    assert_eq!(saved_text(&mut world, A, "failed", None).len(), 400_002);
    assert_eq!(leftovers_of(&mut world, A, "waits"), [format!("State '{}'", "x".repeat(400_000))]);
    assert_eq!(outcomes(&mut world, A), after);
    assert_all_is_freed(&mut world, B);
}

#[test]
fn a_reply_is_kept_if_its_caller_is_stopped_before_it_has_taken_a_step_with_it() {
    for (size, kept) in [(5, true), (100_000, false)] {
        let source = format!(
            "
class Box:
    def take(self):
        return 'x' * {size}

def main(_):
    found = ref(Box()).take()
    'x' * 10**10
"
        );
        let mut world = launched(A, &source);
        let expected = Vec::from_iter(kept.then_some("Message (True, 'xxxxx')"));
        assert_eq!(leftovers(&mut world, A), expected);
        assert_eq!(read(&mut world, A, "a").is_partial, !kept);
    }
}

#[test]
fn only_what_a_lost_replica_has_brought_is_unconfirmed() {
    let mut world = launched(A, "def main(_):\n    send(me(), 18)\n    sleep(3600)\n");
    let replica = world.state(A).clone();
    lose(&mut world, &[A]);
    salvage(&mut world, &replica, 1);
    let (all, confirmed) = read_with_count_of_confirmed(&mut world, A, "a");
    assert_eq!((all.items().len(), confirmed), (2, 0));
    launch(&mut world, B, "b", "def main(_):\n    send(me(), 17)\n    1 / 0\n");
    world.pass(5.0);
    assert_eq!(read_with_count_of_confirmed(&mut world, B, "b").1, 1);
}
