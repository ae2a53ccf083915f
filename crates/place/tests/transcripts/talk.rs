//! Long conversations between agents, at their home and away from it.

use std::mem::{replace, take};

use serde_json::json;
use waypoint_machine::{Answer, TableOperation};
use waypoint_place::{
    Body, Command, Era, Limits, LossRecoveryOrder, Message, Phase, PlaceId, Reply, Standing,
};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

/// The partner stays at `a`. `main` consults it from `b` once a second.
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
fn a_partner_at_the_home_answers_in_the_record_that_reads_the_message() {
    let source = "
def partner(other):
    while True:
        send(other, stock.add('total', receive()))
def main():
    other = spawn(partner, me())
    travel('a')
    for number in range(1, 4):
        send(other, number)
        stock.put('heard', receive())
    raise KeyError
";
    let mut world = World::new();
    let launch = world.new_launch(Limits::default(), source, "[]");
    assert_eq!(world.submit(launch), Reply::Done);
    let is_offer = |message: &Message| matches!(message.body, Body::Offer { .. });
    for total in [1, 3, 6] {
        let message = std::iter::repeat_with(|| world.intercept(A, HOME)).find(is_offer).unwrap();
        world.fail_over(HOME);
        // Nothing but this one letter is delivered, and it is delivered twice.
        (0..2).for_each(|_| world.deliver(&message));
        assert_eq!(world.row(HOME, "total"), Some(json!(total)));
    }
    world.finish();
    assert_eq!(world.row(A, "heard"), Some(json!(6)));
}

#[test]
fn a_partner_uses_the_tables_of_its_own_place() {
    let mut world = conversation("if turn == 6: print(stock.add('total', total))");
    let outcome = world.finish();
    assert_eq!((result(&outcome), outcome.output.as_str()), (json!(45), "21\n"));
    assert_eq!((world.row(A, "total"), world.row(HOME, "total")), (Some(json!(21)), None));
}

#[test]
fn a_partner_fails_at_its_own_place() {
    let mut world = conversation("if turn == 6: send(other, 'last'); raise KeyError(total)");
    world.pass(7.5);
    assert_eq!(world.row(B, "heard"), Some(json!("last")));
    world.ask(HOME, Command::Cancel(the_launch()));
    let report = &world.finish().failures[0];
    assert_eq!((report.place, report.failure.message.as_str()), (A, "21"));
}

#[test]
fn the_report_of_a_cancelled_agent_shows_its_last_step() {
    let mut world = conversation("pass");
    world.pass(7.5);
    world.ask(HOME, Command::Cancel(the_launch()));
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["Cancelled", "Cancelled"]);
    let mut variables = outcome.failures[0].failure.frames.iter().flat_map(|it| &it.variables);
    assert!(variables.any(|(name, value)| name == "total" && value == "21"));
}

#[test]
fn a_conversation_outlives_its_home() {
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

#[test]
fn an_agent_that_talks_for_ever_at_its_home_does_not_hold_it() {
    let source = "
def main():
    while True:
        send(me(), 1)
        stock.add('turns', receive())
";
    let mut world = World::new();
    let launch = world.new_launch(Limits::default(), source, "[]");
    // The home never runs out of work, so it is given one turn and one commit at a time.
    let ticket = world.tell(HOME, Command::Launch(launch));
    let copy = world.intercept(HOME, A);
    world.deliver(&copy);
    let reply_to = |world: &mut World, ticket| {
        (0..3).find_map(|_| {
            take(&mut world.wire).iter().for_each(|message| world.hand(HOME, message));
            world.take_turn(HOME);
            world.reply(ticket)
        })
    };
    assert_eq!(reply_to(&mut world, ticket), Some(Reply::Done));
    let mut turns = 0;
    for _ in 0..20 {
        world.take_turn(HOME);
        let operations = vec![TableOperation::Get { key: "turns".into() }];
        let read = Command::Table { name: "stock".into(), operations, once: None };
        let ticket = world.tell(HOME, read);
        let Some(Reply::Answers(answers)) = reply_to(&mut world, ticket) else { panic!() };
        let [Answer::Json(count)] = &answers[..] else { panic!("{answers:?}") };
        let earlier = replace(&mut turns, count.parse::<u64>().unwrap());
        assert!(turns > earlier, "the agent has stopped at turn {turns}");
    }
    let ticket = world.tell(HOME, Command::Cancel(the_launch()));
    assert!(reply_to(&mut world, ticket).is_some());
    assert_eq!(failures(&world.finish()), ["Cancelled"]);
}

#[test]
fn an_agent_whose_home_is_lost_ignores_its_last_answer() {
    let mut world = conversation("if turn == 6: stock.put('total', total)");
    world.pass(6.5);
    let answer = world.intercept(HOME, A);
    world.set_standing(HOME, Standing::Lost { successor: B, era: Era(1) });
    world.work(A);
    world.deliver(&answer);
    assert_eq!((world.summary(A).agents, world.row(A, "total")), (0, None));
}

#[test]
fn an_answer_that_is_delivered_again_and_again_is_taken_once() {
    let mut world = conversation("if turn == 4: stock.add('total', total)");
    world.pass(4.5);
    let answer = world.intercept(HOME, A);
    for _ in 0..4 {
        [HOME, A].into_iter().for_each(|place| world.fail_over(place));
        world.deliver(&answer);
        world.pass(1.0);
    }
    assert_eq!((result(&world.finish()), world.row(A, "total")), (json!(45), Some(json!(10))));
}

/// Does the coordinator's part, for a place that is out of reach.
pub fn lose(world: &mut World, lost: PlaceId, successor: PlaceId) {
    use Phase::{Fence, Judge, List, Part, Report, Watch};
    world.set_standing(lost, Standing::Lost { successor, era: Era(1) });
    for phase in [Fence, Watch, List, Part, Report, Judge] {
        let lost = vec![(lost, successor)];
        let order = LossRecoveryOrder { era: Era(1), phase, lost, registrars: 0..1, batches: None };
        for place in [HOME, successor] {
            world.work(place);
            world.ask(place, Command::LossRecovery(order.clone()));
            world.pass(1.0);
            assert!(matches!(
                world.ask(place, Command::LossRecovery(order.clone())),
                Reply::Batches { .. }
            ));
        }
        world.fail_over(HOME);
    }
}

#[test]
fn a_home_keeps_the_code_of_a_launch_until_it_has_ended() {
    let mut world = conversation("pass");
    world.pass(2.5);
    assert_eq!(world.state(HOME).programs().len(), 1);
    world.finish();
    assert!(world.state(HOME).programs().is_empty());
}
