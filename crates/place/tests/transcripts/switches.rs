//! What a switch to a later version does with the state that exists.

use waypoint_place::{
    BASE_VERSION, Command, InspectQuery, LaunchKey, Limits, OwnerMessage, Reply, VERSION_14,
    VERSION_15, View,
};

use crate::launches::{launch, lose, outcomes};
use crate::world::{A, B, HOME, World, failures, the_launch};

/// The versions that a place goes through after 13.
const WAYS: [&[u8]; 2] = [&[VERSION_15], &[VERSION_14, VERSION_15]];

fn of_version_13() -> World {
    let mut world = World::new();
    world.edit_directory(|it| it.cluster_version = BASE_VERSION);
    [HOME, A, B].into_iter().for_each(|place| world.replace_by_replica_of(place, &[]));
    world
}

fn go_through(world: &mut World, versions: &[u8]) {
    for version in versions {
        world.edit_directory(|it| it.cluster_version = *version);
        [HOME, A, B].into_iter().for_each(|place| world.work(place));
        world.pass(3.0);
    }
}

/// `main` is at `b`, and its home is `a`.
fn start(world: &mut World, id: &str, sleep_seconds: u32, timeout: &str) {
    let source = format!(
        "def main(_):\n travel('b')\n sleep({sleep_seconds})\n try: return receive({timeout})\n except TimeoutError: pass"
    );
    launch(world, A, id, &source);
    world.pass(1.0);
}

fn send(world: &mut World, id: &str) {
    let launch = LaunchKey { id: id.into(), ..the_launch() };
    let message = OwnerMessage { launch, sender: "clerk".into(), number: 1, json: "17".into() };
    assert_eq!(world.ask(A, Command::Send(Box::new(message))), Reply::Done);
}

fn failures_after_losing_the_home(mut world: World) -> Vec<String> {
    lose(&mut world, &[A]);
    world.severed = None;
    world.pass(300.0);
    let describe = |it: &std::sync::Arc<_>| failures(it).concat();
    let mut all = outcomes(&mut world, A);
    all.sort_by_key(|it| it.id.clone());
    all.iter().map(describe).collect()
}

#[test]
fn an_earlier_message_is_not_lost_silently_with_its_home() {
    for versions in WAYS {
        let mut world = of_version_13();
        ["sent", "unsent"].into_iter().for_each(|id| start(&mut world, id, 100, "100"));
        send(&mut world, "sent");
        go_through(&mut world, versions);
        assert_eq!(failures_after_losing_the_home(world), ["PlaceLost", ""], "{versions:?}");
    }
}

/// An agent that waits at a lost home is stopped anyway, so the switch need not know whose such a letter is.
#[test]
fn nor_is_one_that_the_home_was_handing_over() {
    for versions in WAYS {
        let mut world = of_version_13();
        start(&mut world, "sent", 0, "None");
        world.severed = Some((A, B));
        send(&mut world, "sent");
        go_through(&mut world, versions);
        assert_eq!(failures_after_losing_the_home(world), ["PlaceLost"], "{versions:?}");
    }
}

#[test]
fn an_agent_that_already_waits_for_one_that_was_stopped_is_cancelled() {
    let source = "
def stopped():
    sleep(1)
    ''.__sizeof__
def main():
    spawn(receive)
    spawn(stopped)
";
    for versions in WAYS {
        let mut world = of_version_13();
        world.launch(Limits::default(), source);
        world.pass(10.0);
        assert_eq!(world.summary(HOME).launches_running, 1);
        go_through(&mut world, versions);
        assert_eq!(failures(&world.finish()), ["Unsupported"; 2], "{versions:?}");
    }
}

#[test]
fn cancelled_children_that_version_13_left_out_are_counted_once() {
    let mut world = of_version_13();
    for (version, ids) in [(VERSION_14, 0..9), (waypoint_place::VERSION_16, 9..14)] {
        for id in ids.map(|it| it.to_string()) {
            launch(&mut world, A, &id, "def main(_): [spawn(sleep, 3600) for _ in range(2)]");
            world.pass(1.0);
            world.ask(A, Command::Cancel(LaunchKey { id: id.into(), ..the_launch() }));
            world.pass(3.0);
        }
        go_through(&mut world, &[version]);
    }
    let query = InspectQuery::Failures("batch".into());
    let Reply::View(view) = world.ask(A, Command::Inspect(query.into())) else { panic!() };
    let View::Failures { failed_children, groups, .. } = *view else { panic!() };
    let in_groups = groups.0.values().map(|it| it.failed_children).sum();
    assert_eq!((failed_children, in_groups), (28, 28));
}
