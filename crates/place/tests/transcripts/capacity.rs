//! Full places whose agents wait for each other's room.

use serde_json::json;

use crate::launches::{launch, outcomes};
use crate::world::{A, B, HOME, World, result};

/// Each agent returns the most agents that it has seen running at one place.
fn visitor(route: &str) -> String {
    format!(
        "
def visit():
    running = stock.add('running', 1)
    sleep(1)
    stock.add('running', -1)
    return running

def main(_):
    most = visit()
    for place in {route}:
        travel(place)
        most = max(most, visit())
    return most
"
    )
}

#[test]
fn agents_get_round_a_ring_of_full_places_and_no_place_runs_more_than_its_capacity() {
    let pair = [(A, "['b', 'a']"), (B, "['a', 'b']")];
    let ring = [(HOME, "['a', 'b', 'home']"), (A, "['b', 'home', 'a']"), (B, "['home', 'a', 'b']")];
    for (routes, capacity) in [(&pair[..], 1), (&ring, 1), (&ring, 5)] {
        let mut world = World::new();
        for (place, route) in routes {
            world.set_capacity(*place, capacity);
            (0..capacity).for_each(|id| {
                _ = launch(&mut world, *place, &format!("{route}{id}"), &visitor(route))
            });
        }
        world.pass(30.0);
        for (place, _) in routes {
            let most: Vec<_> = outcomes(&mut world, *place).iter().map(|it| result(it)).collect();
            assert_eq!(most.len() as u64, capacity, "they wait for each other");
            assert!(most.iter().all(|it| it.as_u64() <= Some(capacity)), "{most:?}");
        }
    }
}

#[test]
fn a_closed_place_takes_nobody_and_the_place_before_it_only_one_more() {
    let mut world = World::new();
    [(HOME, 0), (A, 3), (B, 3)]
        .into_iter()
        .for_each(|(at, capacity)| world.set_capacity(at, capacity));
    for id in 0..10 {
        launch(&mut world, B, &id.to_string(), &visitor("['a', 'home']"));
    }
    world.pass(30.0);
    // Launches never take a place's last room, so it takes this to make `b` full.
    world.set_capacity(B, world.summary(B).agents);
    world.pass(30.0);
    assert_eq!([HOME, A].map(|at| world.summary(at).agents), [0, 4]);
    world.set_capacity(HOME, 1);
    world.pass(60.0);
    assert_eq!(outcomes(&mut world, B).len(), 10);
    assert_eq!(world.row(HOME, "running"), Some(json!(0)));
}

#[test]
fn an_agent_that_may_give_up_its_hop_leaves_its_room_to_nobody() {
    let mut world = World::new();
    [A, B].into_iter().for_each(|at| world.set_capacity(at, 1));
    launch(&mut world, A, "timed", "def main(_):\n    sleep(1)\n    travel('b', timeout=20)\n");
    launch(&mut world, B, "patient", &visitor("['a']"));
    world.pass(15.0);
    assert_eq!([A, B].map(|at| world.summary(at).launches_running), [1, 1]);
    assert_eq!(outcomes(&mut world, B).len(), 1);
}

#[test]
fn inner_agents_of_two_full_places_change_places() {
    let mut world = World::new();
    for (place, other) in [(A, "b"), (B, "a")] {
        world.set_capacity(place, 2);
        let source = format!("def main(_): agent(lambda: sleep(2) or travel('{other}')).join()");
        launch(&mut world, place, other, &source);
    }
    world.pass(30.0);
    assert_eq!([A, B].map(|place| outcomes(&mut world, place).len()), [1, 1]);
}
