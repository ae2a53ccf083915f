//! Messages from outside.

use serde_json::json;
use waypoint_place::{Command, KnownLaunch, LaunchKey, Limits, OwnerMessage, Rejection, Reply};

use crate::launches::{launch, lose, outcomes};
use crate::world::{A, B, HOME, World, failures, result, the_launch};

fn message(number: u64, json: &'static str) -> Command {
    let (launch, sender) = (the_launch(), "clerk".into());
    Command::Send(Box::new(OwnerMessage { launch, sender, number, json: json.into() }))
}

#[test]
fn repeats_arrive_once_and_succeed_even_after_the_message_has_ended_the_launch() {
    let mut world = World::new();
    world.launch(Limits::default(), "def main(): return [receive() for _ in range(3)]");
    for (number, json) in [(1, r#"{"price":19.90}"#), (2, "null"), (3, r#""WPP""#)] {
        assert_eq!(world.ask(HOME, message(number, json)), Reply::Done);
        world.fail_over(HOME);
        world.pass(1.0);
        assert_eq!(world.ask(HOME, message(number, json)), Reply::Done);
    }
    assert_eq!(world.finish().result, Ok(r#"[{"price":19.90},null,"WPP"]"#.to_owned()));
    assert_eq!(world.ask(HOME, message(2, "null")), Reply::Done);
    assert_eq!(world.ask(HOME, message(4, "4")), Reply::Rejected(Rejection::LaunchEnded));
    let Command::Send(mut stray) = message(1, "1") else { panic!() };
    stray.launch = LaunchKey { id: "other".into(), ..the_launch() };
    assert_eq!(world.ask(HOME, Command::Send(stray)), Reply::Rejected(Rejection::NoSuchLaunch));
}

#[test]
fn an_earlier_number_succeeds_if_it_has_arrived_and_is_refused_if_it_was_skipped() {
    let (mut world, sent) = (World::new(), [1, 2, 3, 5, 8, 9]);
    world.launch(Limits::default(), "def main(): return list(iter(receive, None))");
    for number in sent {
        assert_eq!(world.ask(HOME, message(number, "1")), Reply::Done);
    }
    world.fail_over(HOME);
    world.pass(1.0);
    for number in 0..10 {
        let refusal = Reply::Rejected(Rejection::Superseded);
        let reply = if sent.contains(&number) { Reply::Done } else { refusal };
        assert_eq!(world.ask(HOME, message(number, "1")), reply, "{number}");
    }
    assert_eq!(world.ask(HOME, message(u64::MAX, "null")), Reply::Done);
    assert_eq!(result(&world.finish()), json!(sent.map(|_| 1)));
}

#[test]
fn a_successor_knows_what_the_retired_home_was_sent() {
    let mut world = World::new();
    world.launch(Limits::default(), "def main(): return [receive(), receive()]");
    assert_eq!(world.ask(HOME, message(1, "1")), Reply::Done);
    world.pass(1.0);
    world.retire(HOME, B);
    assert_eq!(world.ask(HOME, message(1, "1")), Reply::Done);
    assert_eq!(world.ask(HOME, message(2, "2")), Reply::Done);
    assert_eq!(result(&world.finish()), json!([1, 2]));
}

#[test]
fn a_full_mailbox_makes_the_owner_wait_and_unread_messages_are_left_over() {
    let mut world = World::new();
    let source = "def main():\n    sleep(5)\n    receive()\n    sleep(5)\n    raise KeyError";
    world.launch(Limits { mailbox: 2, ..Limits::default() }, source);
    assert_eq!(world.ask(HOME, message(1, "1")), Reply::Done);
    assert_eq!(world.ask(HOME, message(2, "2")), Reply::Done);
    assert_eq!(world.ask(HOME, message(3, "3")), Reply::Rejected(Rejection::MailboxFull));
    world.pass(7.0);
    assert_eq!(world.ask(HOME, message(3, "3")), Reply::Done);
    let outcome = world.finish();
    assert_eq!((failures(&outcome), outcome.dead_letters), (vec!["KeyError"], 2));
}

#[test]
fn main_may_wait_for_its_owner_once_it_has_joined_a_child_that_was_stopped() {
    let mut world = World::new();
    let source = "
import os
def child():
    os.fork()
def main():
    try:
        spawn(child).join()
    except AgentFailed:
        return receive()
";
    world.launch(Limits::default(), source);
    world.pass(10.0);
    assert_eq!(world.ask(HOME, message(1, "true")), Reply::Done);
    let outcome = world.finish();
    assert_eq!((result(&outcome), failures(&outcome)), (json!(true), vec!["Unsupported"]));
}

/// The agent asks for its message before each phase of the loss recovery in turn, and after them all.
#[test]
fn a_launch_whose_message_went_with_its_home_is_stopped() {
    for (seconds, timeout) in (2..24).step_by(3).flat_map(|it| [(it, "0"), (it, "None")]) {
        let source = format!(
            "def main(_):\n travel('b')\n sleep({seconds})\n try: return receive({timeout})\n except TimeoutError: stock.put('unsent', 1)"
        );
        let (mut world, key) = (World::new(), LaunchKey { id: "a".into(), ..the_launch() });
        launch(&mut world, A, "a", &source);
        world.pass(1.0);
        let Command::Send(mut approval) = message(1, "true") else { panic!() };
        approval.launch = key.clone();
        assert_eq!(world.ask(A, Command::Send(approval)), Reply::Done);
        assert_eq!(world.ask(HOME, Command::Witness(KnownLaunch::with_mail(key, A))), Reply::Done);
        lose(&mut world, &[A]);
        world.pass(30.0);
        assert_eq!(failures(&outcomes(&mut world, A)[0]), ["PlaceLost"], "{source}");
        assert_eq!(world.row(B, "unsent"), None, "{source}");
    }
}

/// `main` is at `b`, and does this after so many seconds. Its message is at `A`, and only `HOME` knows of that.
fn sent_a_message(seconds: u32, action: &str) -> World {
    let source = format!("def main(_):\n travel('b')\n sleep({seconds})\n {action}");
    let (mut world, key) = (World::new(), LaunchKey { id: "a".into(), ..the_launch() });
    launch(&mut world, A, "a", &source);
    world.pass(1.0);
    world.severed = Some((A, B)).filter(|_| seconds == 0);
    let Command::Send(mut approval) = message(1, "17") else { panic!() };
    approval.launch = key.clone();
    assert_eq!(world.ask(A, Command::Send(approval)), Reply::Done);
    assert_eq!(world.ask(HOME, Command::Witness(KnownLaunch::with_mail(key, A))), Reply::Done);
    world
}

#[test]
fn after_two_losses_a_launch_is_stopped_only_if_it_asks_for_a_message() {
    for seconds in (2..24).step_by(3) {
        for (action, kinds) in
            [("receive(0)", &["PlaceLost"][..]), ("receive()", &["PlaceLost"]), ("pass", &[])]
        {
            let mut world = sent_a_message(seconds, action);
            lose(&mut world, &[HOME, A]);
            assert_eq!(failures(&outcomes(&mut world, A)[0]), kinds, "{action} after {seconds} s");
        }
    }
}

#[test]
fn another_place_learns_of_a_message_when_the_one_that_knew_is_lost() {
    let mut world = sent_a_message(1000, "receive(0)");
    lose(&mut world, &[HOME]);
    assert!(
        world.state(B).known_launches().any(|it| it.cancellation == Some(KnownLaunch::HAS_MAIL))
    );
}

#[test]
fn a_message_on_its_way_from_a_lost_home_is_salvaged() {
    let mut world = sent_a_message(0, "receive()");
    let replica = world.state(A).clone();
    lose(&mut world, &[A]);
    crate::launches::salvage(&mut world, &replica, 1);
    assert_eq!(crate::leftovers::leftovers_of(&mut world, A, "a"), ["Message 17"]);
}

#[test]
fn a_second_place_knows_exactly_the_messages_of_which_it_has_receipts() {
    let mut world = World::new();
    launch(&mut world, A, "a", "def main(_): receive()");
    let receipt = |id: &str, number| {
        let launch = LaunchKey { id: id.into(), ..the_launch() };
        Box::new(OwnerMessage { launch, sender: "clerk".into(), number, json: "".into() })
    };
    let numbers = [5, 6, 2, 9, 8, 6, 3];
    for number in numbers {
        assert_eq!(world.ask(B, Command::KeepReceipt(A, receipt("a", number))), Reply::Done);
    }
    world.flush(B);
    lose(&mut world, &[A]);
    let mut has =
        |id, number| world.ask(B, Command::FindReceipt(receipt(id, number))) == Reply::Done;
    (0..12).for_each(|number| assert_eq!(has("a", number), numbers.contains(&number), "{number}"));
    assert!(!has("b", 5));
    world.pass(5.0);
    assert_eq!(world.ask(B, Command::Forget("batch".into())), Reply::Done);
    assert_eq!(world.state(B).usage().total_bytes, 0);
}
