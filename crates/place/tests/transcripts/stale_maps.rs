//! A place whose node has a map from before another place was added.

use std::time::Duration;

use serde_json::json;
use waypoint_place::{Command, Limits, MapFreshness, Moment, Reply};

use crate::world::{B, HOME, World, failures, result, the_launch};

/// The agent starts at the home, which has not heard of `b` and has never confirmed its map.
fn launch_at_an_ignorant_home(suspect_for: Duration, source: &str) -> World {
    let mut world = World::new();
    world.set_home_ignorant_of_b(true);
    let suspect_until = Moment(0) + suspect_for;
    world.set_map_freshness(Some(MapFreshness { suspect_until, ..MapFreshness::default() }));
    let launch = world.new_launch(Limits::default(), source, "[]");
    assert_eq!(world.submit(launch), Reply::Done);
    world
}

fn confirm_the_map(world: &mut World) {
    world.set_home_ignorant_of_b(false);
    world.set_map_freshness(None);
}

#[test]
fn a_place_is_called_unknown_only_once_the_map_has_been_confirmed() {
    for work in ["pass", "for _ in range(200_000): pass"] {
        let source = format!(
            "def main():
    {work}
    stock.add('tries', 1)
    first = go('b')
    return [bool(first), here(), go('moon').reason]"
        );
        let mut world = launch_at_an_ignorant_home(Duration::ZERO, &source);
        world.pass(30.0);
        assert_eq!(world.row(HOME, "tries"), None);
        confirm_the_map(&mut world);
        assert_eq!(result(&world.finish()), json!([true, "b", "unknown"]));
        assert_eq!(world.row(HOME, "tries"), Some(json!(1)));
    }
}

#[test]
fn an_agent_that_waits_for_the_map_can_be_cancelled() {
    let mut world =
        launch_at_an_ignorant_home(Duration::ZERO, "def main():\n    return go('moon').reason");
    world.pass(5.0);
    assert!(matches!(world.ask(HOME, Command::Cancel(the_launch())), Reply::Unheard(_)));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
}

const LISTER: &str = "from waypoint import places\ndef main():\n    return places()";

#[test]
fn places_are_listed_after_a_pause_once_the_map_has_been_confirmed() {
    let mut world = launch_at_an_ignorant_home(Duration::from_secs(2), LISTER);
    world.pass(1.0);
    confirm_the_map(&mut world);
    assert_eq!(result(&world.finish()), json!(["a", "b", "home"]));
}

#[test]
fn places_are_listed_though_the_map_is_never_confirmed() {
    let mut world = launch_at_an_ignorant_home(Duration::from_secs(2), LISTER);
    assert_eq!(result(&world.finish()), json!(["a", "home"]));
}

#[test]
fn a_cancellation_follows_an_agent_to_a_place_that_its_home_learns_of_later() {
    let mut world = World::new();
    world.launch(Limits::default(), "def main():\n    travel('b')\n    sleep(1_000_000)");
    world.pass(5.0);
    assert_eq!(world.summary(B).agents, 1);
    world.set_home_ignorant_of_b(true);
    assert!(matches!(world.ask(HOME, Command::Cancel(the_launch())), Reply::Unheard(_)));
    world.pass(5.0);
    confirm_the_map(&mut world);
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
}
