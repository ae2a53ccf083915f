//! Calls on an HTTP service. The test plays the host.

use serde_json::json;
use waypoint_machine::Answer;
use waypoint_place::outside::{AttemptResult, Binding, Kind};
use waypoint_place::{Command, Exchange, Limits, OutsideCommand, Reply, Task};

use crate::world::{A, B, HOME, World, failures, result, the_launch};

pub const POSTER: &str = "
from waypoint import InDoubt
def main():
    try:
        return rebind('r').post('/a').status
    except InDoubt:
        return 'in doubt'
";

impl World {
    /// Binds or unbinds `r` at `a`.
    pub fn bind(&mut self, binding: Option<Binding>) {
        assert_eq!(self.try_to_bind(binding), Reply::Done);
    }

    pub fn try_to_bind(&mut self, binding: Option<Binding>) -> Reply {
        let Reply::Session(session) = self.ask(A, Command::OpenSession) else { panic!() };
        let command =
            OutsideCommand::Bind { name: "r".into(), binding, session, cluster: "c".into() };
        self.ask(A, command.into())
    }

    /// The next attempt, at the point at which its host could send its request or its commit.
    #[track_caller]
    pub fn next_exchange(&mut self) -> Box<Exchange> {
        let exchange = self.next_unready_exchange();
        self.get_ready(&exchange);
        exchange
    }

    pub fn get_ready(&mut self, exchange: &Exchange) {
        if exchange.consent.lacks_mark() {
            self.report(exchange, AttemptResult::Ready);
        }
    }

    #[track_caller]
    pub fn next_unready_exchange(&mut self) -> Box<Exchange> {
        for _ in 0..300 {
            if let Some(exchange) = self.exchanges.pop_front() {
                return exchange;
            }
            self.pass(0.1);
        }
        panic!("no attempt was made");
    }

    pub fn report(&mut self, exchange: &Exchange, result: AttemptResult) {
        assert_eq!(self.ask(A, exchange.report(result)), Reply::Done);
    }
}

pub fn calling(is_idempotent: bool, source: &str) -> World {
    let mut world = World::new();
    world.bind(Some(Binding { is_idempotent, ..Binding::new(Kind::Http, String::new()) }));
    world.launch(Limits::default(), source);
    world
}

pub fn created() -> AttemptResult {
    AttemptResult::Answered(Answer::Bytes("[201,[]]\n".into()))
}

pub fn key(exchange: &Exchange) -> u128 {
    let Task::Http { idempotency_key, .. } = exchange.task else { panic!("{exchange:?}") };
    idempotency_key
}

#[test]
fn a_request_leaves_only_once_its_mark_is_committed() {
    let mut world = calling(false, POSTER);
    let offer = std::iter::repeat_with(|| world.intercept(HOME, A))
        .find(|it| it.cargo_bytes() > 0 && it.programs().count() > 0);
    world.hand(A, &offer.unwrap());
    world.hang_disks(A, 1.0);
    assert!(world.exchanges.is_empty());
    world.fail_over(A);
    let exchange = world.next_unready_exchange();
    world.tell(A, exchange.report(AttemptResult::Ready));
    world.think(A);
    let record = world.propose(A).unwrap();
    assert!(!exchange.consent.claim());
    world.commit(A, record);
    assert!(exchange.consent.claim());
    world.report(&exchange, created());
    assert_eq!(result(&world.finish()), 201);
}

#[test]
fn a_new_leader_doubts_a_marked_call_and_does_not_repeat_it() {
    let mut world = calling(false, POSTER);
    let exchange = world.next_exchange();
    world.fail_over(A);
    assert_eq!(result(&world.finish()), "in doubt");
    world.report(&exchange, created());
    assert!(world.exchanges.is_empty());
}

#[test]
fn a_new_leader_takes_the_answer_from_an_old_one_that_is_alive() {
    let mut world = calling(false, POSTER);
    let exchange = world.next_exchange();
    world.fail_over(A);
    for _ in 0..20 {
        world.pass(1.0);
        world.report(&exchange, AttemptResult::UnderWay);
    }
    world.report(&exchange, created());
    assert_eq!(result(&world.finish()), 201);
}

#[test]
fn a_call_that_never_left_waits_through_failovers_and_a_late_report_cannot_free_its_next_attempt() {
    let (mut world, refused) = (calling(false, POSTER), AttemptResult::Unreachable("no".into()));
    let first = world.next_exchange();
    world.report(&first, refused.clone());
    let probe = world.next_exchange();
    assert!(matches!(probe.task, Task::Probe));
    world.fail_over(A);
    let probe = world.next_exchange();
    world.report(&probe, AttemptResult::Reachable);
    let second = world.next_exchange();
    world.report(&first, refused);
    world.pass(10.0);
    assert!(world.exchanges.is_empty());
    world.report(&second, created());
    assert_eq!(result(&world.finish()), 201);
}

#[test]
fn no_crash_puts_in_doubt_a_call_that_waits_for_its_service() {
    let mut world = calling(false, POSTER);
    let first = world.next_exchange();
    world.report(&first, AttemptResult::Unreachable("no".into()));
    for _ in 0..3 {
        assert!(matches!(world.next_exchange().task, Task::Probe));
        world.fail_over(A);
    }
    let probe = world.next_exchange();
    world.report(&probe, AttemptResult::Reachable);
    let second = world.next_exchange();
    world.report(&second, created());
    assert_eq!(result(&world.finish()), 201);
}

#[test]
fn an_idempotent_call_keeps_its_key_and_the_next_has_another() {
    let mut world =
        calling(true, "def main(): return [rebind('r').post('/a').status for _ in 'ab']");
    let first = world.next_exchange();
    world.report(&first, AttemptResult::Unanswered("reset".into()));
    assert_eq!(key(&world.next_exchange()), key(&first));
    world.fail_over(A);
    for is_first_call in [true, false] {
        let exchange = world.next_exchange();
        assert_eq!(key(&exchange) == key(&first), is_first_call);
        world.report(&exchange, created());
    }
    assert_eq!(result(&world.finish()), json!([201, 201]));
}

#[test]
fn cancelling_interrupts_a_call_only_if_it_cannot_have_had_its_effect() {
    let mut world = calling(true, POSTER);
    let exchange = world.next_exchange();
    world.report(&exchange, AttemptResult::Unreachable("no".into()));
    world.ask(HOME, Command::Cancel(the_launch()));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);

    let mut world = calling(true, POSTER);
    let exchange = world.next_exchange();
    world.ask(HOME, Command::Cancel(the_launch()));
    world.pass(5.0);
    world.report(&exchange, AttemptResult::Unanswered("reset".into()));
    let exchange = world.next_exchange();
    world.report(&exchange, created());
    assert_eq!(result(&world.finish()), 201);
}

#[test]
fn a_kill_or_an_unbinding_ends_a_call_that_is_never_answered() {
    let mut world = calling(false, POSTER);
    world.next_exchange();
    world.ask(HOME, Command::cancelling(the_launch(), waypoint_place::Cancellation::Killed));
    assert_eq!(failures(&world.finish()), ["Cancelled"]);

    let mut world = calling(false, POSTER);
    let exchange = world.next_exchange();
    world.report(&exchange, AttemptResult::Unreachable("no".into()));
    world.bind(None);
    assert_eq!(failures(&world.finish()), ["NoSuchResource"]);
}

#[test]
fn a_place_does_not_retire_while_it_makes_a_call_for_an_agent_elsewhere() {
    let source = "
from waypoint import resource, NoSuchResource
def main():
    service = resource('r')
    travel('b')
    status = service.post('/a').status
    sleep(20)
    try:
        service.get('/a')
    except NoSuchResource:
        return status
";
    let mut world = calling(false, source);
    let exchange = world.next_exchange();
    world.pass(1.0);
    let freeze = Command::Freeze { attempt: 0, successor: B, drops_tables: true };
    assert!(matches!(world.ask(A, freeze), Reply::Occupancy(it) if it.agents == 1));
    world.report(&exchange, created());
    world.retire(A, B);
    assert_eq!(result(&world.finish()), 201);
}

#[test]
fn a_body_that_a_node_of_release_0_3_has_left_compressed_reads_as_any_other() {
    const GZIP: &[u8] = b"\x1f\x8b\x08\0\0\0\0\0\x02\x0331\x02\0\x88\xb0$2\x02\0\0\0";
    let source = "
def main():
    answer = rebind('r').get('/')
    return answer.headers.get('content-encoding') or answer.text
";
    let bodies: [(_, &[u8], _); 6] = [
        ("GZIP", GZIP, "42"),
        ("identity, gzip", &GZIP.repeat(2), "4242"),
        ("deflate", b"x\x9c31\x02\0\0\x9c\0g", "42"),
        ("deflate", b"31\x02\0", "42"),
        ("gzip", &GZIP[..15], "gzip"),
        ("br, gzip", GZIP, "br"),
    ];
    for (coding, body, read) in bodies {
        let mut world = calling(false, source);
        let (exchange, head) =
            (world.next_exchange(), json!([200, [["content-encoding", coding]]]));
        let response = [format!("{head}\n").as_bytes(), body].concat();
        world.report(&exchange, AttemptResult::Answered(Answer::Bytes(response.into())));
        assert_eq!(result(&world.finish()), read, "{coding}");
    }
}

#[test]
fn a_call_whose_leader_dies_before_it_has_connected_is_made() {
    let mut world = calling(false, POSTER);
    let first = world.next_unready_exchange();
    assert!(!first.consent.claim());
    world.fail_over(A);
    let probe = world.next_exchange();
    world.report(&probe, AttemptResult::Reachable);
    let second = world.next_unready_exchange();
    // The old leader's host was only slow.
    world.report(&first, AttemptResult::Ready);
    assert!(!first.consent.claim() && !second.consent.claim());
    world.get_ready(&second);
    assert!(second.consent.claim());
    world.report(&second, created());
    assert_eq!(result(&world.finish()), 201);
}

#[test]
fn before_format_16_a_call_is_marked_when_its_attempt_begins() {
    let mut world = World::at_version(waypoint_place::VERSION_15);
    world.bind(Some(Binding::new(Kind::Http, String::new())));
    world.launch(Limits::default(), POSTER);
    assert!(world.next_unready_exchange().consent.claim());
    world.fail_over(A);
    assert_eq!(result(&world.finish()), "in doubt");
}

#[test]
fn a_call_is_marked_at_once_only_if_an_answer_has_just_left_a_connection_idle() {
    let source = "def main(): return [rebind('r').post('/').status for _ in range(3)]";
    let mut world = calling(false, source);
    for is_reused in [false, true] {
        let exchange = world.next_unready_exchange();
        assert!(!exchange.expects_connection());
        world.get_ready(&exchange);
        if is_reused {
            exchange.consent.note_reused_connection();
        }
        world.report(&exchange, created());
    }
    let exchange = world.next_unready_exchange();
    assert!(exchange.expects_connection());
    world.report(&exchange, AttemptResult::Reachable);
    assert!(!world.next_unready_exchange().consent.claim());
    world.fail_over(A);
    for result in [AttemptResult::Reachable, created()] {
        let exchange = world.next_exchange();
        world.report(&exchange, result);
    }
    assert_eq!(result(&world.finish()), json!([201, 201, 201]));
}
