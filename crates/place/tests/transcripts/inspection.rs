//! What a look says of waits that are hard to see, and what it costs when the agent is hostile.

use std::time::Duration;

use waypoint_place::{
    AgentId, Bookmark, Cause, Command, InspectQuery, Limits, PlaceId, Reply, Seen, View, Waited,
};

use crate::world::{A, B, HOME, World, the_launch};

fn inspect(world: &mut World, at: PlaceId, query: InspectQuery) -> View {
    let Reply::View(view) = world.ask(at, Command::Inspect(Box::new(query))) else {
        panic!("there is no view")
    };
    *view
}

fn main_at(world: &mut World, at: PlaceId) -> Seen {
    let agents = InspectQuery::Agents { launch: the_launch(), only: None, from: Bookmark::Start };
    let View::Agents { agents, .. } = inspect(world, at, agents) else { panic!() };
    agents.into_iter().find(|seen| seen.agent == AgentId::FIRST).expect("it is there")
}

/// As `stuck` finds them: each group's count and longest wait.
pub fn stuck(world: &mut World, prefix: &str) -> Vec<(u64, Waited)> {
    let older_than = Duration::from_secs(5);
    let waits = InspectQuery::Waits { prefix: prefix.into(), older_than, from: Bookmark::Start };
    let mut inspect_queue = Vec::from([HOME, A, B].map(|at| (at, waits.clone())));
    let mut found = Vec::new();
    while let Some((at, next)) = inspect_queue.pop() {
        let View::Waits { groups, undelivered, .. } = inspect(world, at, next) else { panic!() };
        found.extend(groups.iter().map(|group| (group.count, group.longest[0].wait.clone())));
        inspect_queue.extend(undelivered.into_iter().map(|(at, answer)| {
            (at, InspectQuery::Addressees { prefix: prefix.into(), answers: vec![answer] })
        }));
    }
    found
}

fn counts(world: &mut World) -> Vec<(u64, Cause)> {
    stuck(world, "").into_iter().map(|(count, wait)| (count, wait.cause)).collect()
}

fn seconds(wait: Waited) -> u64 {
    wait.length.unwrap().as_secs_f64().round() as u64
}

fn refused_by_b(source: &str) -> World {
    let mut world = World::new();
    world.set_capacity(B, 0);
    world.launch(Limits::default(), source);
    world
}

#[test]
fn an_hour_of_refusals_is_shown_whole_under_any_leader() {
    for body in ["travel('b')", "while not go('b'): sleep(100)"] {
        let mut world = refused_by_b(&format!("def main():\n    {body}\n"));
        for part in 1..=6 {
            world.pass(600.0);
            [A, B].into_iter().for_each(|at| world.fail_over(at));
            let [(1, ref wait)] = stuck(&mut world, "")[..] else { panic!("{body}") };
            assert_eq!(
                (wait.cause, wait.towards, seconds(wait.clone())),
                (Cause::Refused, Some(B), 600 * part)
            );
        }
    }
}

#[test]
fn an_agent_that_has_given_up_is_merely_asleep() {
    let at_once = "def main():\n    refusal = go('b')\n    sleep(30)\n";
    let at_last = "
def main():
    try:
        travel('b', timeout=10)
    except Exception:
        sleep(30)
";
    for source in [at_once, at_last] {
        let mut world = refused_by_b(source);
        world.pass(20.0);
        assert_eq!(counts(&mut world), [(1, Cause::Timer)], "{source}");
    }
}

#[test]
fn a_wait_at_a_place_that_had_been_idle_begins_when_it_does() {
    let mut world = World::new();
    world.pass(1000.0);
    world.launch(
        Limits::default(),
        "def main():\n    sleep(1000)\n    travel('b')\n    receive()\n",
    );
    world.pass(1010.0);
    let [(1, ref wait)] = stuck(&mut world, "")[..] else { panic!() };
    assert_eq!((wait.cause, seconds(wait.clone())), (Cause::Message, 10));
}

#[test]
fn an_agent_whose_answer_cannot_reach_it_is_stuck() {
    let mut world = World::new();
    world.launch(Limits::default(), "def main():\n    receive(timeout=10)\n");
    world.pass(8.0);
    assert_eq!(counts(&mut world), [(1, Cause::Message)]);
    world.unreachable = Some(A);
    world.pass(32.0);
    let [(1, ref wait)] = stuck(&mut world, "")[..] else { panic!() };
    assert_eq!((wait.cause, wait.towards, seconds(wait.clone())), (Cause::Home, Some(HOME), 30));
    assert_eq!(stuck(&mut world, "@ann/"), []);
}

/// The home has its last letter, and may not read that before the first.
#[test]
fn a_launch_whose_output_cannot_reach_its_home_is_stuck() {
    let mut world = World::new();
    let source = "
def main():
    for line in range(5):
        sleep(1)
        print(line)
    travel('b')
    sleep(3600)
";
    world.launch(Limits::default(), source);
    world.pass(0.5);
    world.unreachable = Some(HOME);
    world.pass(30.0);
    assert_eq!(counts(&mut world), [(1, Cause::Timer), (1, Cause::Home)]);
}

#[test]
fn all_of_a_crowd_that_cannot_reach_its_home_is_counted() {
    let mut world = World::new();
    let source = "
def child():
    sleep(10)
def main():
    for each in range(900):
        spawn(child)
";
    world.launch(Limits::default(), source);
    world.pass(5.0);
    world.unreachable = Some(HOME);
    world.pass(30.0);
    assert_eq!(counts(&mut world), [(900, Cause::Reporting)]);
}

/// The image is tiny, since frozen values and names belong to the code.
#[test]
fn a_dump_is_small_and_cheap_whatever_the_variables_name() {
    let names: Vec<String> = (0..60).map(|number| format!("v{number}")).collect();
    let source = format!(
        "
HUGE = 7 ** 5000
def dive(depth):
    {long} = {names} = HUGE
    dive(depth - 1) if depth else sleep(3600)
    return [{long}, {listed}]
def main():
    dive(40)
",
        long = "x".repeat(20_000),
        names = names.join(" = "),
        listed = names.join(", "),
    );
    let mut world = World::new();
    world.launch(Limits::default(), &source);
    world.pass(1.0);
    let frames = main_at(&mut world, A).dump.unwrap().frames;
    let variables = || frames.iter().flat_map(|frame| &frame.variables);
    assert!(variables().all(|(name, _)| name.len() < 1000));
    let written_out = variables().filter(|(_, value)| value.len() > 100).count();
    assert!((1..100).contains(&written_out), "{written_out} numbers of 4,000 digits were written");
    assert_eq!(frames.last().unwrap().variables[0], ("depth".into(), "0".into()));
}
