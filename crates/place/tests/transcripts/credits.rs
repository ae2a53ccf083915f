//! Senders and parents that wait for credit, and launches that have used up their share of a place.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use waypoint_place::{Cause, Command, InspectQuery, Limits, PlaceId, Reply, Room, View};

use crate::room::{assert_waits_harmlessly, launch_as, little_disk, little_memory};
use crate::world::{A, B, HOME, World, failures, result};

const SMALL_MAILBOX: u64 = 3;

fn small_mailbox() -> Limits {
    Limits { mailbox: SMALL_MAILBOX, ..Limits::default() }
}

/// What `stuck` would show, over all the places.
pub fn causes(world: &mut World) -> Vec<Cause> {
    let mut causes = BTreeSet::new();
    for at in [HOME, A, B] {
        let mut next = Some(Default::default());
        while let Some(from) = next.take() {
            let (prefix, older_than) = Default::default();
            let query = InspectQuery::Waits { prefix, older_than, from };
            let Reply::View(view) = world.ask(at, Command::Inspect(query.into())) else { panic!() };
            let View::Waits { groups, next: rest, .. } = *view else { panic!("{view:?}") };
            causes.extend(groups.iter().map(|it| it.longest[0].wait.cause));
            next = rest;
        }
    }
    causes.into_iter().collect()
}

/// The results of a batch whose home is `a`, ten seconds from now.
pub fn results_at_a(world: &mut World, batch: &str) -> Vec<Value> {
    world.pass(10.0);
    let results = Command::Results { batch: batch.into(), from: 0, wait: false };
    let Reply::Results(results) = world.ask(A, results) else { panic!() };
    results.outcomes.iter().map(|it| result(it)).collect()
}

/// Runs the program with no fault, and with each place cut off for a minute from various moments. Every run must end
/// with these failures.
#[track_caller]
fn assert_no_outage_matters(
    room: fn(PlaceId, u64) -> Room,
    limits: Limits,
    source: &str,
    expected: &[&str],
) {
    let outages = [HOME, A, B].into_iter().flat_map(|at| [0.0, 1.5].map(|from| (Some(at), from)));
    for (down, from_seconds) in outages.chain([(None, 0.0)]) {
        let mut world = World::new();
        world.room = room;
        world.launch(limits, source);
        if from_seconds > 0.0 {
            world.pass(from_seconds);
        }
        world.unreachable = down;
        world.pass(30.0);
        [HOME, A, B].into_iter().for_each(|at| world.fail_over(at));
        world.pass(30.0);
        world.unreachable = None;
        world.pass(120.0);
        let outcome = world.finish();
        let mut kinds = failures(&outcome);
        kinds.dedup();
        assert_eq!(kinds, expected, "with {down:?} down from {from_seconds} s:\n{source}");
    }
}

/// Two agents each send some messages and then receive all of the other's.
#[test]
fn agents_that_flood_each_other_fail_in_every_run_or_in_none() {
    for (first, second) in [(3, 3), (3, 40), (40, 3), (4, 4), (40, 40)] {
        let source = format!(
            "
def talk(place, other, sent, received):
    travel(place)
    for number in range(sent):
        send(other, number)
        sleep(0.5)
    assert [receive() for _ in range(received)] == list(range(received))
def main():
    talk('a', spawn(talk, 'b', me(), {second}, {first}), {first}, {second})
"
        );
        let expected = vec!["BudgetExceeded"; usize::from(first.min(second) > SMALL_MAILBOX)];
        assert_no_outage_matters(|_, _| Room::default(), small_mailbox(), &source, &expected);
    }
}

#[test]
fn a_sender_within_the_budget_is_not_failed_by_one_that_came_first() {
    let source = "
def tell(place, parent, count):
    travel(place)
    for number in range(count):
        send(parent, number)
        sleep(0.01)
def main():
    spawn(tell, 'a', me(), 2000)
    spawn(tell, 'b', me(), 600).join()
    for _ in range(2600): receive()
";
    let limits = Limits { mailbox: 600, ..Limits::default() };
    assert_no_outage_matters(|_, _| Room::default(), limits, source, &[]);
}

#[test]
fn a_step_that_was_put_off_begins_as_it_would_have() {
    let source = "
from waypoint import resource
def drain():
    while receive(): pass
def leave():
    travel('b')
    return 5
def main():
    sink, table, server = spawn(drain), resource('stock'), ref([1, 2])
    def spend():
        for _ in range(4): send(sink, 1)
    def inner():
        sleep(1)
        spend()
        return 6
    table.put('k', 7)
    for number in range(3): send(me(), number)
    seen = []
    for wait in [receive, receive, receive, lambda: bool(go('home')), lambda: bool(go('nowhere')),
                 lambda: table.get('k'), lambda: server.pop(), lambda: agent(leave).join(),
                 lambda: agent(inner).join(), lambda: sleep(1)]:
        spend()
        seen.append(wait())
    send(sink, None)
    assert seen == [0, 1, 2, True, False, 7, 2, 5, 6, None], seen
";
    assert_no_outage_matters(|_, _| Room::default(), small_mailbox(), source, &[]);
}

const DEAF_RECEIVER: &str = "
def main():
    sleeper = spawn(sleep, 1000)
    for number in range(100):
        travel('ab'[number % 2])
        stock.add('sent', 1)
        send(sleeper, number)
";

#[test]
fn a_sender_that_hops_waits_for_a_sleeping_receiver() {
    let mut world = World::new();
    world.launch(small_mailbox(), DEAF_RECEIVER);
    world.pass(60.0);
    assert_eq!([A, B].map(|at| world.row(at, "sent")), [Some(json!(2)), Some(json!(2))]);
    assert_eq!(causes(&mut world), [Cause::Credit, Cause::Timer]);
    assert_waits_harmlessly(&mut world);
}

#[test]
fn a_sender_goes_on_when_its_receiver_ends_after_their_home_has_retired() {
    let mut world = World::new();
    world.launch(small_mailbox(), DEAF_RECEIVER);
    world.pass(1.0);
    world.retire(HOME, B);
    world.pass(1000.0);
    let outcome = world.finish();
    assert_eq!((failures(&outcome), outcome.dead_letters), (vec![], 100));
}

#[test]
fn a_runaway_leaves_room_for_its_owners_other_launches_during_an_outage() {
    let other = "
def main():
    cargo = bytes(500_000)
    return sum(child.join() for child in [spawn(len, cargo) for _ in range(2)])
";
    for grow in ["spawn(hold)", "spawn(hold, bytes(300_000))", "send(sleeper, bytes(300_000))"] {
        let runaway = format!(
            "
def hold(cargo=None):
    cargo = cargo or bytes(300_000)
    sleep(10_000)
def main():
    spawn(travel, 'b')
    sleeper = spawn(hold)
    while True:
        {grow}
        sleep(0.1)
"
        );
        let mut world = World::new();
        (world.room, world.unreachable) = (little_memory, Some(B));
        assert_eq!(launch_as(&mut world, "batch", 0, &runaway), Reply::Done);
        world.pass(60.0);
        assert_eq!(launch_as(&mut world, "other", 0, other), Reply::Done, "{grow}");
        assert_eq!(results_at_a(&mut world, "other"), [json!(1_000_000)], "{grow}");
    }
}

/// The launch's share is about 8 MB, and it may hold 11 MB at most.
#[test]
fn a_launch_exceeds_its_share_if_it_must_and_fails_only_if_it_can_never_fit() {
    let children = "
def hold(cargo): receive()
def main():
    children = [sleep(0.1) or spawn(hold, bytes(200_000)) for _ in range(COUNT)]
    for child in children: send(child, None)
";
    let messages = "
def tell(parent):
    travel('b')
    for _ in range(COUNT): sleep(0.1) or send(parent, bytes(200_000))
def main():
    spawn(tell, me()).join()
    for _ in range(COUNT): receive()
";
    for source in [children, messages] {
        for (count, expected) in [("54", &[][..]), ("200", &["BudgetExceeded"])] {
            let source = source.replace("COUNT", count);
            assert_no_outage_matters(little_memory, Limits::default(), &source, expected);
        }
    }
}

#[test]
fn children_that_have_piled_up_can_still_make_the_helpers_that_they_need() {
    let source = "
def work(cargo):
    spawn(travel, 'b').join()
    spawn(len, cargo).join()
def main():
    for _ in range(200):
        spawn(work, bytes(200_000))
        sleep(0.1)
";
    assert_no_outage_matters(little_memory, Limits::default(), source, &[]);
}

#[test]
fn children_that_go_round_do_not_fill_every_place_of_their_round() {
    let source = "
def tour(cargo):
    for place in ['home', 'b'] * 2:
        travel(place)
        sleep(0.2)
def main():
    for _ in range(200):
        spawn(tour, bytes(300_000))
        sleep(0.01)
";
    assert_no_outage_matters(little_memory, Limits::default(), source, &[]);
}

#[test]
fn a_launch_with_a_step_that_can_never_fit_fails_once_its_other_agents_are_done() {
    let source = "
def finish():
    travel('b')
    sleep(100)
    stock.put('done', 1)
def main():
    spawn(finish)
    sleep(1)
    cargo = bytes(20_000_000)
    sleep(1)
";
    let mut world = World::new();
    world.room = little_memory;
    world.launch(Limits::default(), source);
    world.pass(100.0);
    assert_eq!(failures(&world.finish()), ["BudgetExceeded"]);
    assert_eq!(world.row(B, "done"), Some(json!(1)));
}

/// None of the senders spends its credit.
#[test]
fn a_receiver_can_empty_a_mailbox_with_which_many_senders_have_filled_its_home() {
    let source = "
def tell(parent):
    for _ in range(10): sleep(0.1) or send(parent, bytes(10_000))
def main():
    for _ in range(300): spawn(tell, me())
    sleep(20)
    for number in range(3000):
        receive()
        print(number)
";
    for room in [little_memory, little_disk] {
        let mut world = World::new();
        world.room = room;
        world.launch(Limits::default(), source);
        world.pass(60.0);
        assert_eq!(failures(&world.finish()), [""; 0]);
        assert!(world.peak_bytes < 16 << 20, "a place reached {}", world.peak_bytes);
    }
}

/// The launch that wants to grow is at a standstill. Those that hold the memory would be too, but for their children at `b`.
#[test]
fn launches_that_wait_for_a_place_that_is_down_are_no_gridlock() {
    let holder = "
def main():
    cargo = bytes(2_200_000)
    spawn(travel, 'b').join()
";
    let grower = "def main():\n    sleep(1)\n    cargo = bytes(3_500_000)\n    sleep(1)\n";
    let mut world = World::new();
    (world.room, world.shares_nodes, world.severed) = (little_memory, true, Some((A, B)));
    for number in 0..6 {
        assert_eq!(launch_as(&mut world, &format!("@{number}/batch"), 0, holder), Reply::Done);
        world.pass(0.5);
    }
    world.launch(Limits::default(), grower);
    world.pass(200.0);
    assert!(causes(&mut world).contains(&Cause::Refused));
    world.severed = None;
    assert_eq!(failures(&world.finish()), [""; 0]);
}

#[test]
fn a_lone_agent_that_can_never_fit_fails() {
    let mut world = World::new();
    world.room = little_memory;
    world.launch(Limits::default(), "def main():\n    cargo = bytes(20_000_000)\n    sleep(1)\n");
    assert_eq!(failures(&world.finish()), ["BudgetExceeded"]);
}

#[test]
fn a_sender_that_is_cancelled_while_it_waits_for_credit_unwinds() {
    let source = "
def main():
    sleeper = spawn(sleep, 1000)
    try:
        while True:
            for _ in range(10): send(sleeper, 0)
            travel('b')
    finally:
        travel('a')
        stock.put('undone', 1)
";
    let mut world = World::new();
    world.launch(small_mailbox(), source);
    world.pass(10.0);
    world.ask(HOME, Command::Cancel(crate::world::the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"; 2]);
    assert_eq!(world.row(A, "undone"), Some(json!(1)));
}
