//! The traps of the handoff.

use serde_json::json;
use waypoint_machine::RefusalReason;
use waypoint_place::{
    Body, CargoKind, Command, Directory, Limits, Listing, Message, PlaceId, Sequence, Standing,
    Verdict,
};

use crate::world::{A, B, World, result};

const FULL: Verdict = Verdict::Refused(RefusalReason::Full);
const ONE_TRY: &str = "
def main():
    went = bool(go('b'))
    stock.add('visits', 1)
    return [went, here()]
";

fn launched(source: &str) -> World {
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world
}

#[track_caller]
fn verdict(message: &Message) -> Verdict {
    match message.body {
        Body::Verdict { verdict, .. } => verdict,
        _ => panic!("no verdict: {message:?}"),
    }
}

#[test]
fn a_refusal_is_repeated_after_room_has_come_and_a_later_offer_was_accepted() {
    let mut world = launched(
        "
def visit():
    went = bool(go('b'))
    stock.add('visits', 1)
    return went
def main():
    return [each.join() for each in [spawn(visit), spawn(visit)]]
",
    );
    world.set_capacity(B, 0);
    let (first, second) = (world.intercept(A, B), world.intercept(A, B));
    world.deliver(&first);
    assert_eq!(verdict(&world.intercept(B, A)), FULL);

    world.set_capacity(B, 10);
    world.deliver(&second);
    assert_eq!(verdict(&world.intercept(B, A)), Verdict::Accepted);
    world.fail_over(B);
    world.deliver(&first);
    assert_eq!(verdict(&world.intercept(B, A)), FULL);

    assert_eq!(result(&world.finish()), json!([false, true]));
    assert_eq!([world.row(A, "visits"), world.row(B, "visits")], [Some(json!(1)), Some(json!(1))]);
}

#[test]
fn a_late_verdict_does_not_touch_the_agent_that_came_back() {
    let mut world = launched(
        "
def main():
    travel('b')
    travel('a')
    sleep(5)
    return stock.add('visits', 1)
",
    );
    let out = world.intercept(A, B);
    world.deliver(&out);
    let (late, back) = (world.intercept(B, A), world.intercept(B, A));
    assert_eq!(verdict(&late), Verdict::Accepted);
    world.deliver(&back);
    assert_eq!((world.summary(A).agents, world.summary(A).in_doubt), (2, 1));

    world.deliver(&late);
    world.pass(1.0);
    world.deliver(&late);
    world.deliver(&out);
    assert_eq!((world.summary(A).agents, world.summary(A).in_doubt), (1, 0));
    assert_eq!(result(&world.finish()), json!(1));
}

#[test]
fn an_offer_below_the_floor_is_ignored() {
    let mut world = launched(
        "
def main():
    for _ in range(2):
        travel('b')
        stock.add('visits', 1)
        travel('a')
        sleep(1)
",
    );
    let stray = world.intercept(A, B);
    world.finish();
    world.deliver(&stray);
    assert_eq!(world.wire, []);
    assert_eq!(world.row(B, "visits"), Some(json!(2)));
}

#[test]
fn nothing_leaves_before_its_record_is_committed() {
    let mut world = launched("def main():\n    travel('b')\n    print('hi')\n    travel('a')\n");
    let offer = world.intercept(A, B);
    world.wire.clear();
    world.hand(B, &offer);
    world.hand(B, &offer);
    let read = world.tell(B, Command::Ping);
    assert_eq!((world.wire.len(), world.reply(read)), (0, None));

    world.work(B);
    assert_eq!(world.wire.len(), 3, "the verdict, the output and the next offer");
    assert!(world.reply(read).is_some());
    assert_eq!(world.finish().output, "hi\n");
}

#[test]
fn a_deposed_leaders_acceptance_never_happened() {
    let mut world = launched(ONE_TRY);
    let offer = world.intercept(A, B);
    world.hand(B, &offer);
    world.fail_over(B);
    world.set_capacity(B, 0);
    assert_eq!(result(&world.finish()), json!([false, "a"]));
    assert_eq!(world.row(B, "visits"), None);
}

#[test]
fn a_source_that_loses_a_refusal_with_its_leader_hears_the_same_again() {
    let mut world = launched(ONE_TRY);
    world.set_capacity(B, 0);
    let refusal = world.intercept(B, A);
    world.hand(A, &refusal);
    world.fail_over(A);
    world.set_capacity(B, 10);
    assert_eq!(result(&world.finish()), json!([false, "a"]));
    assert_eq!([world.row(A, "visits"), world.row(B, "visits")], [Some(json!(1)), None]);
}

#[test]
fn silence_and_a_cancel_leave_a_hop_in_doubt() {
    let mut world = launched(ONE_TRY);
    world.intercept(A, B);
    world.ask(A, Command::CancelBatch("batch".into()));
    for _ in 0..100 {
        world.intercept(A, B);
    }
    assert_eq!(world.summary(A).in_doubt, 1);
    assert_eq!(result(&world.finish()), json!([true, "b"]));
}

#[test]
fn a_full_place_refuses_a_large_offer_unseen() {
    let mut world =
        launched("def main():\n    load = 'x' * (4 << 20)\n    return go('b').reason\n");
    world.set_capacity(B, 0);
    let probe = world.intercept(A, B);
    assert!(matches!(probe.body, Body::Probe { .. }));
    world.deliver(&probe);
    assert_eq!(verdict(&world.intercept(B, A)), FULL);
    assert_eq!(result(&world.finish()), json!("full"));
}

/// What is addressed to a retired place goes to its successor, whose own offers have the same numbers.
#[test]
fn a_successor_does_not_take_its_predecessors_verdict_for_its_own() {
    let mut world = launched(ONE_TRY);
    let lost = world.intercept(A, B);
    let body = Body::Verdict { verdict: Verdict::Accepted, advice: Default::default() };
    world.hand(
        A,
        &Message {
            from: B,
            to: PlaceId(7),
            sequence: lost.sequence,
            body,
            options: waypoint_place::Options,
        },
    );
    assert_eq!(result(&world.finish()), json!([true, "b"]));
}

#[test]
fn a_server_in_doubt_counts_among_the_agents() {
    let mut world = launched(
        "
class Rover:
    def leave(self):
        travel('b')
def main():
    ref(Rover()).leave()
",
    );
    world.intercept(A, B);
    let summary = world.summary(A);
    assert_eq!((summary.agents, summary.in_doubt, summary.servers), (2, 1, 1));
    world.finish();
}

#[test]
fn backing_off_neither_stores_nor_offers_the_agent_again() {
    let mut world = launched(
        "
def main():
    load = [str(number) * 200 for number in range(300)]
    tries = []
    while not go('b'):
        tries.append(now())
        sleep(1)
    return sum(map(len, load))
",
    );
    world.set_capacity(B, 0);
    let first = world.intercept(A, B);
    world.deliver(&first);
    let before = world.stored_bytes();
    for _ in 0..20 {
        let retry = world.intercept(A, B);
        assert!(matches!(retry.body, Body::Probe { .. }));
        world.deliver(&retry);
    }
    let stored = world.stored_bytes() - before;
    println!("20 retries of {} bytes stored {stored}", first.cargo_bytes());
    assert!(stored < first.cargo_bytes());
    world.fail_over(A);
    world.set_capacity(B, 1);
    assert_eq!(result(&world.finish()), json!(158_000));
}

#[test]
fn a_retry_that_was_put_off_for_lack_of_cpu_is_brought_forward_when_that_ends() {
    let mut world = World::new();
    world.set_slowdown(16);
    world.launch(Limits::default(), ONE_TRY);
    (0..4).for_each(|_| drop(world.intercept(A, B)));
    world.set_slowdown(1);
    world.take_turn(A);
    world.pass(2.0);
    assert_eq!(world.row(B, "visits"), Some(json!(1)));
}

const LARGE: &str = "
def main():
    cargo = 'x' * 4_000_000
    return [bool(go('b')), len(cargo)]
";

/// Places that are not in this world, and so never send their cargoes, ask b whether they may.
fn probe_from_strangers(world: &mut World, like: &Message, count: u32, cargo_bytes: u64) {
    for from in (100..100 + count).map(PlaceId) {
        let (floor, kind, attempt, source_excess) = (Sequence(0), CargoKind::Hop, 1, None);
        let body = Body::Probe { floor, kind, cargo_bytes, attempt, source_excess };
        world.hand(B, &Message { from, body, ..like.clone() });
    }
}

fn take_invited(world: &mut World) -> Vec<PlaceId> {
    let wants = world.wire.drain(..).filter(|it| matches!(it.body, Body::Want { .. }));
    wants.map(|it| it.to).collect()
}

#[test]
fn hundreds_of_sources_are_asked_for_large_cargoes_a_few_at_a_time_and_for_small_ones_at_once() {
    for (cargo_bytes, invited) in [(4 << 20, 16), (4 << 10, 600)] {
        let mut world = launched(LARGE);
        let probe = world.intercept(A, B);
        probe_from_strangers(&mut world, &probe, 600, cargo_bytes);
        assert_eq!(take_invited(&mut world).len(), invited);
    }
}

#[test]
fn a_cargo_that_arrives_gives_its_turn_to_the_next_source() {
    let mut world = launched(LARGE);
    let probe = world.intercept(A, B);
    world.hand(B, &probe);
    let offer = world.intercept(A, B);
    probe_from_strangers(&mut world, &probe, 30, 3 << 20);
    let earlier = take_invited(&mut world).len() as u32;
    world.hand(B, &offer);
    assert_eq!(take_invited(&mut world), [PlaceId(100 + earlier)]);
}

#[test]
fn sources_that_never_send_their_large_cargoes_lose_their_turns() {
    let mut world = launched(LARGE);
    let probe = world.intercept(A, B);
    probe_from_strangers(&mut world, &probe, 16, 4 << 20);
    assert_eq!(take_invited(&mut world).len(), 16);
    world.hand(B, &probe);
    assert_eq!(take_invited(&mut world), []);
    assert_eq!(result(&world.finish()), json!([true, 4_000_000]));
}

#[test]
fn among_many_places_a_cargo_of_200_kb_waits_to_be_asked_for() {
    for (places, is_probed) in [(3, false), (600, true)] {
        let mut world = launched(
            "
def main():
    cargo = 'x' * 200_000
    sleep(10)
    return [bool(go('b')), len(cargo)]
",
        );
        world.pass(9.9);
        // The first of the new places is written to, but is not in this world.
        world.unreachable = Some(PlaceId(3));
        world.edit_directory(|directory| {
            let listing = |id| {
                let new = Listing { name: format!("depot-{id}"), standing: Standing::Open };
                directory.listing(PlaceId(id)).cloned().unwrap_or(new)
            };
            *directory = Directory::new((0..places).map(listing).collect(), 1);
        });
        assert_eq!(matches!(world.intercept(A, B).body, Body::Probe { .. }), is_probed);
    }
}
