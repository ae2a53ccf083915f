//! Machines that are lent to their home, and take their steps there.

use serde_json::json;
use waypoint_place::{Command, Era, Limits, LossRecoveryOrder, Phase, PlaceId, Reply, Standing};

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

/// An attempt that is dropped for what it drew, and then made again, would turn a half into a quarter.
#[test]
fn a_draw_is_fair_though_it_decides_whether_the_step_needs_its_place() {
    let source = "
from waypoint import random
def main():
    heads = 0
    for _ in range(1000):
        for _ in range(2):
            send(me(), 0)
            receive()
        if random() < 0.5:
            heads = stock.add('heads', 1)
    return heads
";
    let heads = result(&World::run(Limits::default(), source)).as_u64().unwrap();
    assert!((420..580).contains(&heads), "{heads} heads in 1000");
}

#[test]
fn a_home_that_has_not_heard_of_a_place_takes_no_step_in_its_name() {
    let source = "
def partner(other):
    travel('b')
    for _ in range(6):
        receive()
        send(other, here())
def main():
    other, heard = spawn(partner, me()), set()
    for _ in range(6):
        sleep(1)
        send(other, 0)
        heard.add(receive())
    return list(heard)
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(2.5);
    world.set_home_ignorant_of_b(true);
    world.fail_over(HOME);
    world.pass(2.0);
    world.set_home_ignorant_of_b(false);
    assert_eq!(result(&world.finish()), json!(["b"]));
}

#[test]
fn a_large_message_is_left_to_the_agents_own_place() {
    let source = "
def partner(other):
    while True:
        send(other, len(receive()))
def main():
    other = spawn(partner, me())
    travel('b')
    for size in [1, 2, 3, 1 << 20]:
        sleep(1)
        send(other, bytes(size))
        stock.put('heard', receive())
";
    let mut world = World::new();
    world.launch(Limits::default(), source);
    world.pass(2.5);
    world.unreachable = Some(A);
    world.pass(5.0);
    assert_eq!(world.row(B, "heard"), Some(json!(3)));
    world.unreachable = None;
    world.pass(10.0);
    assert_eq!(world.row(B, "heard"), Some(json!(1 << 20)));
}

#[test]
fn an_agent_whose_place_is_lost_takes_no_more_steps_at_home() {
    let mut world = conversation("pass");
    world.pass(2.5);
    world.unreachable = Some(A);
    world.pass(2.0);
    world.set_standing(A, Standing::Lost { successor: B, era: Era(1) });
    world.pass(10.0);
    assert_eq!(world.row(B, "heard"), Some(json!([6, "a"])));
}

#[test]
fn an_agent_whose_home_is_lost_does_not_go_on_from_its_old_image() {
    let mut world = conversation("if turn == 6: stock.put('total', total)");
    world.pass(6.5);
    let give_back = world.intercept(HOME, A);
    world.set_standing(HOME, Standing::Lost { successor: B, era: Era(1) });
    world.work(A);
    world.deliver(&give_back);
    assert_eq!((world.summary(A).agents, world.row(A, "total")), (0, None));
}

#[test]
fn an_image_that_is_given_back_again_and_again_is_taken_once() {
    let mut world = conversation("if turn == 4: stock.add('total', total)");
    world.pass(4.5);
    let give_back = world.intercept(HOME, A);
    for _ in 0..4 {
        [HOME, A].into_iter().for_each(|place| world.fail_over(place));
        world.deliver(&give_back);
        world.pass(1.0);
    }
    assert_eq!((result(&world.finish()), world.row(A, "total")), (json!(45), Some(json!(10))));
}

#[test]
fn a_budget_smaller_than_a_homes_allowance_holds_there_too() {
    let source = "
def main():
    for turn in range(10):
        send(me(), 0)
        receive()
        for _ in range(1000 if turn == 6 else 0): pass
";
    let outcome = World::run(Limits { fuel: 900, ..Limits::default() }, source);
    let report = outcome.result.as_ref().unwrap_err();
    assert_eq!((report.failure.kind.as_str(), report.place), ("BudgetExceeded", A));
    let mut variables = report.failure.frames.iter().flat_map(|it| &it.variables);
    assert!(variables.any(|(name, value)| name == "turn" && value == "6"));
}

/// Does the coordinator's part, for a place that is out of reach.
pub fn lose(world: &mut World, lost: PlaceId, successor: PlaceId) {
    use Phase::{Fence, Judge, List, Part, Report, Watch};
    world.set_standing(lost, Standing::Lost { successor, era: Era(1) });
    for phase in [Fence, Watch, List, Part, Report, Judge] {
        let lost = vec![(lost, successor)];
        let order =
            LossRecoveryOrder { era: Era(1), phase, lost, registrars: 1, batches: Vec::new() };
        for place in [HOME, successor] {
            world.work(place);
            world.ask(place, Command::LossRecovery(order.clone()));
            world.pass(1.0);
            assert!(matches!(
                world.ask(place, Command::LossRecovery(order.clone())),
                Reply::Batches(_)
            ));
        }
        world.fail_over(HOME);
    }
}

/// Loses `b` after the agent's third turn there. Gives the report's place, hops and `total`.
fn report_after_loss(each_turn: &str) -> (PlaceId, u64, String) {
    let source = format!(
        "
def partner():
    travel('b')
    total = 0
    while True:
        total += receive()
        {each_turn}
def main():
    other = spawn(partner)
    for number in range(1, 8):
        sleep(1)
        send(other, number)
    other.join()
"
    );
    let mut world = World::new();
    world.launch(Limits::default(), &source);
    world.pass(3.5);
    world.unreachable = Some(B);
    world.pass(10.0);
    lose(&mut world, B, A);
    world.pass(10.0);
    let results = Command::Results { batch: "batch".into(), from: 0, wait: false };
    let Reply::Results(results) = world.ask(HOME, results) else { panic!() };
    let report = &results.outcomes[0].failures[0];
    assert_eq!(report.failure.kind, "PlaceLost");
    assert!(report.failure.message.contains("may be stale"));
    let mut variables = report.failure.frames.iter().flat_map(|it| &it.variables);
    let (_, total) = variables.find(|(name, _)| name == "total").expect("it has a state");
    (report.place, report.hops, total.clone())
}

#[test]
fn the_report_of_a_lost_agent_shows_the_steps_that_it_took_at_home() {
    assert_eq!(report_after_loss("pass"), (B, 1, "28".to_owned()));
}

#[test]
fn a_loan_that_was_given_back_to_a_lost_place_still_serves_for_the_report() {
    assert_eq!(report_after_loss("if total == 21: now()"), (B, 1, "15".to_owned()));
}

#[test]
fn a_hop_that_came_after_the_last_loan_makes_the_report() {
    let each_turn = "if total == 3: travel('a')\n        if total == 21: travel('b')";
    assert_eq!(report_after_loss(each_turn), (A, 2, "21".to_owned()));
}

#[test]
fn a_home_keeps_the_code_of_a_launch_until_it_has_ended() {
    let mut world = conversation("pass");
    world.pass(2.5);
    assert_eq!(world.state(HOME).programs().len(), 1);
    world.finish();
    assert!(world.state(HOME).programs().is_empty());
}
