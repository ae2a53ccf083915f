//! A launch with much mail, output, arguments or children costs its home only what changes.

use serde_json::json;
use waypoint_place::{Command, Limits, NewLaunch, OwnerMessage, Reply};

use crate::world::{A, B, HOME, World, result, the_launch};

/// `main` does the `setup`, prints each of four messages from outside, and returns the `value`.
fn launch(setup: &str, value: &str, arguments: String) -> World {
    let source = format!(
        "
def hoard():
    sleep(1000)
    return sum(len(receive()) for _ in range(1000))
def fail(cargo):
    raise KeyError
def main(text):
    length, text = len(text), None
    travel('a')
    {setup}
    for _ in range(4):
        print(receive())
    return {value}
"
    );
    let mut world = World::new();
    world.set_capacity(A, 10_000);
    let terms = world.new_launch(Limits::default(), &source, "[]").terms;
    let arguments = json!([arguments]).to_string().into();
    world.tell(
        world.directory().registrar_of(&the_launch()),
        Command::Launch(NewLaunch::new(terms, arguments)),
    );
    world.pass(10.0);
    assert!(world.state(HOME).size_bytes() > 1_000_000);
    world
}

fn send(world: &mut World, number: u64) {
    let (launch, sender, json) = (the_launch(), "clerk".into(), number.to_string().into());
    let message = Box::new(OwnerMessage { launch, sender, number, json });
    assert_eq!(world.ask(HOME, Command::Send(message)), Reply::Done);
    world.pass(1.0);
}

/// Afterwards the home has retired, and the launch has ended.
#[track_caller]
fn assert_steps_cost_little(world: &mut World) {
    for number in 1..=3 {
        world.flush(HOME);
        let written_bytes = world.stores[0].written_bytes;
        send(world, number);
        assert!(world.state(HOME).memory_bytes() < 100_000);
        world.flush(HOME);
        assert!(world.stores[0].written_bytes < written_bytes + 200_000);
        world.restart(HOME);
    }
    world.retire(HOME, B);
    send(world, 4);
    world.pass(2000.0);
}

#[test]
fn a_full_mailbox_is_neither_read_nor_written_again() {
    let setup = "child = spawn(hoard)\n    for _ in range(1000): send(child, 'x' * 1000)";
    let mut world = launch(setup, "child.join()", String::new());
    assert_steps_cost_little(&mut world);
    assert_eq!(result(&world.finish()), json!(1_000_000));
}

#[test]
fn children_that_live_or_have_returned_are_neither_read_nor_written_again() {
    let setup = "for seconds in [0, 1000] * 1500: last = spawn(sleep, seconds)";
    let mut world = launch(setup, "last.join()", String::new());
    assert_steps_cost_little(&mut world);
    assert_eq!(result(&world.finish()), json!(null));
}

#[test]
fn the_states_of_failed_children_are_neither_read_nor_written_again() {
    let mut world = launch("for _ in range(20): spawn(fail, bytes(60_000))", "1", String::new());
    assert_steps_cost_little(&mut world);
    assert_eq!(world.finish().failures.len(), 20);
}

#[test]
fn long_arguments_are_neither_read_nor_written_again() {
    let mut world = launch("pass", "length", "x".repeat(1_000_000));
    assert_steps_cost_little(&mut world);
    assert_eq!(result(&world.finish()), json!(1_000_000));
}

#[test]
fn earlier_output_is_not_written_again_and_can_be_read_from_any_line() {
    let setup = "for number in range(300): print(number, 'é' * 1000); sleep(0.001)";
    let mut world = launch(setup, "1", String::new());
    let printed = String::from_iter((0..300).map(|it| format!("{it} {}\n", "é".repeat(1000))));
    world.flush(HOME);
    for from in printed.match_indices('\n').map(|(at, _)| at + 1).step_by(14).chain([0]) {
        let (launch, at) = (the_launch(), from as u64);
        let ask = Command::Follow { launch, from: at, notes_from: 0 };
        let Reply::Progress { output, .. } = world.ask(HOME, ask) else { panic!() };
        assert!(output == printed[from..]);
    }
    assert_steps_cost_little(&mut world);
    assert!(world.finish().output == printed + "1\n2\n3\n4\n");
}

#[test]
fn a_launch_that_ends_leaves_none_of_its_parts_in_the_store() {
    for count in [30, 300] {
        let setup = format!(
            "for _ in range({count}): send(spawn(hoard), 1); spawn(fail, 1); print('x' * 5000); sleep(0.001)"
        );
        let mut world = launch(&setup, "1", "x".repeat(1_000_000));
        world.flush(HOME);
        world.ask(HOME, Command::Cancel(the_launch()));
        world.finish();
        assert_eq!(world.ask(HOME, Command::Forget("batch".into())), Reply::Done);
        world.pass(10.0);
        world.flush(HOME);
        assert_eq!(world.stores[0].count_keys(), 1, "more than the header is left");
    }
}

/// This is the known issue "A busy neighbour".
#[test]
#[should_panic = "the whole image is written again"]
fn an_agent_that_changes_little_of_a_large_state_costs_the_disk_little() {
    let setup = "import random\n    cargo = random.randbytes(2_000_000)\n    travel('home')";
    let mut world = launch(setup, "len(cargo)", String::new());
    world.flush(HOME);
    let written_bytes = world.stores[0].written_bytes;
    send(&mut world, 1);
    world.flush(HOME);
    let more_bytes = world.stores[0].written_bytes - written_bytes;
    assert!(more_bytes < 200_000, "the whole image is written again");
}
