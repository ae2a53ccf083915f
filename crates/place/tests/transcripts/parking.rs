//! Many agents wait for a long time, and cost their place next to no memory, reads or writes.

use waypoint_place::{Command, LaunchKey, Limits, NewLaunch, Reply, Terms};

use crate::world::{A, B, HOME, World};

const COUNT: u64 = 1000;
const SLEEPER: &str = "def main(cargo):\n    sleep(1000)\n    return len(cargo)";
const RECEIVER: &str = "
def main(cargo):
    try:
        receive(timeout=1000)
    except TimeoutError:
        return len(cargo)
";

/// They all wait at their home, each with 4 KiB, and have been flushed.
fn with_waiters(source: &str) -> World {
    let mut world = World::new();
    world.set_capacity(HOME, 10 * COUNT);
    let terms = world.new_launch(Limits::default(), source, "[]").terms;
    for id in 0..COUNT {
        let launch = LaunchKey { batch: "waiters".into(), id: id.to_string().into() };
        let terms = Terms { launch, ..Terms::clone(&terms) };
        let arguments = format!("[\"{}\"]", "x".repeat(4096));
        assert_eq!(world.submit(NewLaunch::new(terms.into(), arguments.into())), Reply::Done);
    }
    world.pass(10.0);
    assert_eq!(world.summary(HOME).agents, COUNT);
    world.flush(HOME);
    world
}

/// What each has returned, or the type of its failure.
fn ends(world: &World) -> Vec<String> {
    let outcomes = world.state(HOME).outcomes().filter(|(_, batch, _)| *batch == "waiters");
    outcomes.map(|(.., it)| it.result.clone().unwrap_or_else(|it| it.failure.kind)).collect()
}

#[test]
fn waiting_agents_take_no_memory_and_a_new_leader_reads_none_of_them() {
    for source in [SLEEPER, RECEIVER] {
        let mut world = with_waiters(source);
        assert!(world.state(HOME).size_bytes() > 4096 * COUNT);
        assert!(world.state(HOME).memory_bytes() < COUNT);
        let (reads, written_bytes) = (world.stores[0].reads(), world.stores[0].written_bytes);
        world.restart(HOME);
        world.pass(100.0);
        assert_eq!(world.state(HOME).programs().len(), 1);
        assert_eq!(world.summary(HOME).launches_running, COUNT);
        assert!(world.stores[0].reads() < reads + 30);
        assert!(world.stores[0].written_bytes < written_bytes + 1000, "the header has grown");
        world.pass(1000.0);
        assert_eq!(ends(&world), ["4096"; COUNT as usize]);
        world.fail_over(HOME);
    }
}

#[test]
fn an_agent_that_passes_among_sleepers_reads_nothing_from_the_store() {
    let mut world = with_waiters(SLEEPER);
    let source = "def main():\n    sleep(5)\n    for _ in range(50): travel('home'); travel('a')\n    sleep(20)";
    world.launch(Limits::default(), source);
    world.pass(1.0);
    let reads = world.stores[0].reads();
    world.pass(10.0);
    assert_eq!(world.stores[0].reads(), reads);
}

#[test]
fn a_cancel_wakes_a_few_agents_at_a_time_and_reaches_all_even_if_their_alarms_come_first() {
    for (source, seconds) in
        [(SLEEPER, 1.0), (RECEIVER, 1.0), (SLEEPER, 2000.0), (RECEIVER, 2000.0)]
    {
        let mut world = with_waiters(source);
        world.tell(HOME, Command::CancelBatch("waiters".into()));
        (0..3).for_each(|_| world.take_turn(HOME));
        assert!(world.state(HOME).memory_bytes() < world.state(HOME).size_bytes() / 5);
        world.restart_alone(seconds, 0);
        world.pass(60.0);
        assert_eq!(ends(&world), ["Cancelled"; COUNT as usize]);
        world.fail_over(HOME);
    }
}

#[test]
fn forgetting_a_batch_reads_none_of_it_and_empties_the_store_even_across_a_restart() {
    let mut world = with_waiters(SLEEPER);
    world.pass(2000.0);
    for at in [HOME, A, B] {
        world.flush(at);
        let reads = world.stores[at.0 as usize].reads();
        assert_eq!(world.ask(at, Command::Forget("waiters".into())), Reply::Done);
        assert_eq!(world.stores[at.0 as usize].reads(), reads);
        world.fail_over(at);
        world.flush(at);
        assert!(world.stores[at.0 as usize].size_bytes() < 1000);
    }
}

#[test]
fn copying_an_outcome_does_not_read_the_large_state_that_it_leaves_out() {
    let mut world = World::new();
    let source = "def main():\n    sleep(1)\n    cargo = bytes(8 << 20)\n    1 / 0";
    let launch = world.new_launch(Limits::default(), source, "[]");
    assert_eq!(world.submit(launch), Reply::Done);
    world.mute = Some(HOME);
    world.pass(2.0);
    world.flush(HOME);
    world.mute = None;
    assert!(world.finish().result.is_err());
    assert!(world.stores[0].size_bytes() > 8 << 20);
    assert!(world.stores[0].largest_read_bytes() < 1 << 20);
}
