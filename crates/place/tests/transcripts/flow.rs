//! The limits on letters and on large answers, where one of them waits for another.

use serde_json::json;
use waypoint_place::Limits;

use crate::world::{World, result};

/// The keys are long, so that sixty calls are as large as 15,000 ordinary ones.
#[track_caller]
fn assert_readers_end(place: &str, read: &str) {
    let source = format!(
        "
from waypoint import resource
KEY = 'k' * 50_000
def work(table):
    sleep(1)
    return len({read})
def main():
    travel('home')
    table = resource('stock')
    table.put(KEY, 'x' * 1_000_000)
    travel('{place}')
    return len([child.join() for child in [spawn(work, table) for _ in range(80)]])
"
    );
    let mut world = World::new();
    world.launch(Limits::default(), &source);
    assert_eq!(result(&world.finish()), json!(80));
    assert!(world.peak_bytes < 30 << 20, "a place reached {}", world.peak_bytes);
}

#[test]
fn many_agents_can_read_a_large_row_at_their_home_and_then_end() {
    assert_readers_end("a", "table.get(KEY)");
    assert_readers_end("a", "table.scan(KEY)");
}

#[test]
fn many_agents_can_read_a_large_row_through_a_handle_without_leaving_their_home() {
    assert_readers_end("home", "table.get(KEY)");
}
