//! A request that has been claimed, and that its service does not have yet. The test plays the host.

use waypoint_place::outside::AttemptResult;
use waypoint_place::{Cancellation, Command, Exchange, Limits, Rejection, Reply};

use crate::rates::service;
use crate::services::{POSTER, calling};
use crate::world::{A, HOME, World, failures, result, the_launch};

fn sending() -> (World, Box<Exchange>) {
    let mut world = calling(false, POSTER);
    let exchange = world.next_exchange();
    assert!(exchange.consent.claim_for_transit());
    (world, exchange)
}

fn reset(world: &mut World, exchange: &Exchange) {
    exchange.consent.end_transit();
    world.report(exchange, AttemptResult::Unanswered("cut off".into()));
}

#[test]
fn a_kill_waits_until_no_more_of_the_request_can_arrive() {
    for fails_over in [false, true] {
        let (mut world, exchange) = sending();
        if fails_over {
            world.fail_over(A);
        }
        world.ask(HOME, Command::cancelling(the_launch(), Cancellation::Killed));
        for _ in 0..10 {
            world.pass(1.0);
            world.report(&exchange, AttemptResult::UnderWay);
        }
        assert_eq!(world.summary(HOME).launches_running, 1);
        assert_eq!(exchange.consent.is_cut_off(), !fails_over);
        reset(&mut world, &exchange);
        assert_eq!(failures(&world.finish()), ["Cancelled"]);
    }
}

#[test]
fn an_unbinding_does_too() {
    let (mut world, exchange) = sending();
    assert_eq!(world.try_to_bind(None), Reply::Rejected(Rejection::Busy));
    assert!(exchange.consent.is_cut_off());
    reset(&mut world, &exchange);
    world.bind(None);
    assert_eq!(result(&world.finish()), "in doubt");
}

#[test]
fn a_request_keeps_its_turn_of_the_rate_through_failovers() {
    let source =
        "def main(): [it.join() for it in [spawn(rebind('r').post, '/') for _ in range(10)]]";
    let (mut world, mut stuck) = (World::new(), Vec::new());
    world.bind(service(Some(3), &[]));
    world.launch(Limits::default(), source);
    for second in 0..15 {
        world.pass(1.0);
        for exchange in Vec::from_iter(world.exchanges.drain(..)) {
            world.get_ready(&exchange);
            match exchange.is_marked {
                true => stuck.extend(exchange.consent.claim_for_transit().then_some(exchange)),
                false => world.report(&exchange, AttemptResult::Reachable),
            }
        }
        if second == 8 {
            world.fail_over(A);
        }
        stuck.iter().for_each(|it| world.report(it, AttemptResult::UnderWay));
    }
    assert_eq!(stuck.len(), 3);
    stuck.iter().for_each(|it| it.consent.end_transit());
    stuck.iter().for_each(|it| world.report(it, AttemptResult::UnderWay));
    assert!(world.next_exchange().is_marked);
}
