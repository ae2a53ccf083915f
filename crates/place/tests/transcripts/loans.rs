//! Machines that are lent to their home, and take their steps there.

use serde_json::json;
use waypoint_place::{Command, Limits};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

/// The partner stays at `a`. `main` consults it from `b` once a second, and so is never lent.
fn conversation(each_turn: &str) -> World {
    let source = format!(
        "
def partner(other):
    total = 0
    for turn in range(10):
        total += receive()
        {each_turn}
        send(other, [total, here()])
    return total
def main():
    other = spawn(partner, me())
    travel('b')
    for number in range(10):
        sleep(1)
        send(other, number)
        stock.put('heard', receive())
    return other.join()
"
    );
    let mut world = World::new();
    world.launch(Limits::default(), &source);
    world
}

#[test]
fn a_partner_that_only_talks_answers_from_its_home_across_failovers() {
    let mut world = conversation("pass");
    world.pass(2.5);
    world.unreachable = Some(A);
    for _ in 0..3 {
        world.pass(2.0);
        [HOME, A].into_iter().for_each(|place| world.fail_over(place));
    }
    assert_eq!(world.row(B, "heard"), Some(json!([28, "a"])));
    assert_eq!(world.summary(A).agents, 1);
    world.unreachable = None;
    assert_eq!(result(&world.finish()), json!(45));
}

#[test]
fn a_step_that_needs_its_place_is_taken_there_once_and_from_the_newest_state() {
    let mut world = conversation("if turn == 6: print(stock.add('total', total))");
    let outcome = world.finish();
    assert_eq!((result(&outcome), outcome.output.as_str()), (json!(45), "21\n"));
    assert_eq!((world.row(A, "total"), world.row(HOME, "total")), (Some(json!(21)), None));
}

#[test]
fn a_lent_agent_fails_at_its_own_place() {
    let mut world = conversation("if turn == 6: send(other, 'last'); raise KeyError(total)");
    world.pass(7.5);
    assert_eq!(world.row(B, "heard"), Some(json!("last")));
    world.ask(HOME, Command::Cancel(the_launch()));
    let report = &world.finish().failures[0];
    assert_eq!((report.place, report.failure.message.as_str()), (A, "21"));
}

#[test]
fn the_report_of_a_cancelled_agent_shows_the_steps_that_it_took_at_home() {
    let mut world = conversation("pass");
    world.pass(7.5);
    world.ask(HOME, Command::Cancel(the_launch()));
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["Cancelled", "Cancelled"]);
    let mut variables = outcome.failures[0].failure.frames.iter().flat_map(|it| &it.variables);
    assert!(variables.any(|(name, value)| name == "total" && value == "21"));
}

#[test]
fn a_loan_outlives_its_home() {
    let mut world = conversation("pass");
    world.pass(3.5);
    world.retire(HOME, B);
    assert_eq!(result(&world.finish()), json!(45));
}

#[test]
fn agents_that_talk_for_ever_do_not_hold_their_home() {
    let source = "
def main():
    while True:
        send(me(), 0)
        receive()
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    for _ in 0..20 {
        let message = world.intercept(HOME, A);
        world.deliver(&message);
    }
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
}
