//! A place that goes on from an old copy must not take an old verdict for a new offer's.

use serde_json::json;
use waypoint_place::{AuditCommand, Command, Decided, Limits, Reply};

use crate::world::{A, B, HOME, World, result};

const VISIT: &str = "
def main():
    travel('b')
    return stock.add('visits', 1)
";

fn after_a_hop() -> World {
    let mut world = World::new();
    world.launch(Limits::default(), VISIT);
    world.finish();
    world
}

fn decided_after_a_hop() -> Vec<Decided> {
    match after_a_hop().ask(B, Command::Audit(AuditCommand::Recall([A].into()))) {
        Reply::Decided(decided) => decided,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_idle_place_skips_the_numbers_that_it_has_forgotten() {
    let mut world = World::new();
    world.ask(A, Command::Audit(AuditCommand::Reconcile(decided_after_a_hop())));
    world.fail_over(A);
    world.launch(Limits::default(), VISIT);
    let (offer, mut remembering) = (world.intercept(A, B), after_a_hop());
    remembering.deliver(&offer);
    assert_eq!(remembering.row(B, "visits"), Some(json!(2)));
}

#[test]
fn a_place_that_has_forgotten_numbers_halts_if_it_has_agents() {
    let mut world = World::new();
    world.launch(Limits::default(), "def main(): sleep(100)");
    let hop = world.intercept(HOME, A);
    world.deliver(&hop);
    world.ask(A, Command::Audit(AuditCommand::Reconcile(decided_after_a_hop())));
    assert!(world.summary(A).is_halted);
}

#[test]
fn a_place_serves_only_its_tables_until_its_audit_is_over() {
    let mut world = World::new();
    world.launch(Limits::default(), VISIT);
    let hop = world.intercept(HOME, A);
    world.set_audited(&[A]);
    let recall = Command::Audit(AuditCommand::Recall([HOME].into()));
    let decided = world.ask(A, recall.clone());
    world.deliver(&hop);
    assert_eq!(world.row(A, "visits"), None);
    assert_eq!(world.ask(A, recall), decided);
    world.set_audited(&[]);
    world.deliver(&hop);
    assert_eq!(result(&world.finish()), json!(1));
}
