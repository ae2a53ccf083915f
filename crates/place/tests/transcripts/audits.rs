//! A place goes on from an old copy only if it has forgotten no handoff, and is told again what clients told it.

use serde_json::json;
use waypoint_place::{
    AuditCommand, Cancellation, Closing, Command, Directory, Era, Fact, KnownLaunch, LaunchKey,
    Limits, OwnerMessage, Phase, PlaceId, RegistryCommand, Rejection, Reply,
};

use crate::launches::{launch, lose, outcomes};
use crate::world::{A, B, HOME, World, failures, result, the_launch};

const VISIT: &str = "
def main():
    travel('b')
    return stock.add('visits', 1)
";

impl World {
    pub fn offers_of_a_decided_at_b(&mut self) -> Vec<Fact> {
        let reply = self.ask(B, Command::Audit(AuditCommand::RecallAll([A].into())));
        let Reply::Recollection(recollection) = reply else { panic!("{reply:?}") };
        let facts = recollection.facts.into_iter().map(|(_, fact)| fact);
        facts.filter(|it| matches!(it, Fact::Offered(_))).collect()
    }

    pub fn reconcile_a_with(&mut self, facts: Vec<Fact>) {
        self.set_audited(&[A]);
        self.fail_over(A);
        let reply = self.ask(A, Command::Audit(AuditCommand::ReconcileAll(facts)));
        assert!(matches!(reply, Reply::Done | Reply::DoneInPart), "{reply:?}");
        self.set_audited(&[]);
    }

    /// Puts the place back to where it was before the work, and audits it as the coordinator would. Returns whether it
    /// goes on.
    fn forget(&mut self, at: PlaceId, of_map: &[Fact], work: impl FnOnce(&mut World)) -> bool {
        let own = self.records.iter().filter(|(place, _)| *place == at);
        let copy = Vec::from_iter(own.map(|(_, record)| record.clone()));
        work(self);
        self.set_audited(&[at]);
        self.replace_by_replica_of(at, &copy);
        let mut facts = of_map.to_vec();
        for place in Vec::from_iter(self.directory().living()) {
            let reply = self.ask(place, Command::Audit(AuditCommand::RecallAll([at].into())));
            let Reply::Recollection(recollection) = reply else { panic!("{reply:?}") };
            facts.extend(recollection.facts.into_iter().map(|(_, fact)| fact));
            facts.push(Fact::Closed(recollection.closed));
        }
        std::mem::take(&mut self.wire).iter().for_each(|late| self.deliver(late));
        for _ in 0..2 {
            let reconcile = Command::Audit(AuditCommand::ReconcileAll(facts.clone()));
            let reply = self.ask(at, reconcile);
            let has_halted = self.summary(at).is_halted;
            assert!(
                reply == Reply::Done || (reply == Reply::DoneInPart && has_halted),
                "{reply:?}"
            );
        }
        self.set_audited(&[]);
        self.fail_over(at);
        self.work(at);
        !self.summary(at).is_halted
    }
}

fn launch_a() -> LaunchKey {
    LaunchKey { id: "a".into(), ..the_launch() }
}

fn decided_after_a_hop() -> Vec<Fact> {
    let mut world = World::new();
    world.launch(Limits::default(), VISIT);
    world.finish();
    world.offers_of_a_decided_at_b()
}

#[test]
fn an_idle_place_never_issues_a_number_that_it_has_forgotten() {
    let mut world = World::new();
    world.reconcile_a_with(decided_after_a_hop());
    world.fail_over(A);
    launch(&mut world, B, "a", "def main(_): travel('a'); travel('b'); stock.put('visits', 1)");
    world.pass(30.0);
    assert!(world.summary(A).is_halted);
    assert_eq!((world.summary(A).unsettled, world.summary(B).in_doubt), (0, 1));
}

#[test]
fn a_place_that_has_forgotten_numbers_halts_if_it_has_agents() {
    let mut world = World::new();
    world.launch(Limits::default(), "def main(): sleep(100)");
    let hop = world.intercept(HOME, A);
    world.deliver(&hop);
    world.reconcile_a_with(decided_after_a_hop());
    assert!(world.summary(A).is_halted);
}

#[test]
fn a_place_serves_only_its_tables_until_its_audit_is_over() {
    let mut world = World::new();
    world.launch(Limits::default(), VISIT);
    let hop = world.intercept(HOME, A);
    world.set_audited(&[A]);
    let recall = Command::Audit(AuditCommand::RecallAll([HOME].into()));
    let decided = world.ask(A, recall.clone());
    world.deliver(&hop);
    assert_eq!(world.row(A, "visits"), None);
    assert_eq!(world.ask(A, recall), decided);
    world.set_audited(&[]);
    world.deliver(&hop);
    assert_eq!(result(&world.finish()), json!(1));
}

#[test]
fn an_agent_or_a_launch_whose_arrival_is_forgotten_is_reported() {
    for home in [HOME, A] {
        let mut world = World::new();
        let goes_on = world.forget(A, &[], |world| {
            launch(world, home, "a", "def main(_): travel('a'); sleep(100)");
            world.pass(5.0);
        });
        assert!(!goes_on);
        lose(&mut world, &[A]);
        assert_eq!(failures(&outcomes(&mut world, home)[0]), ["PlaceLost"]);
    }
}

/// Each place forgets each stretch of a round trip, which may be empty.
#[test]
fn whatever_is_forgotten_an_agent_runs_once_or_its_place_halts() {
    let source = "
def main(_):
    for place in ['b', 'home', 'a']:
        travel(place)
        stock.add('visits', 1)
";
    let mut seed = World::new();
    let new = crate::launches::starting_at(&mut seed, A, "a", source);
    let deliver = |world: &mut World, count| {
        for _ in 0..count {
            world.wire.pop_front().inspect(|message| world.deliver(message));
        }
    };
    for at in [HOME, A, B] {
        for (kept, forgotten) in (0..14).flat_map(|kept| [0, 1, 2, 5].map(|it| (kept, it))) {
            let mut world = seed.with_same_programs();
            world.tell(HOME, Command::Launch(new.clone()));
            world.work(HOME);
            deliver(&mut world, kept);
            if !world.forget(at, &[], |world| deliver(world, forgotten)) {
                assert!(forgotten > 0, "{at:?} halts after {kept} with nothing forgotten");
                continue;
            }
            assert_eq!(outcomes(&mut world, A).len(), 1, "{at:?} {kept} {forgotten}");
            for place in [HOME, A, B] {
                assert_eq!(world.row(place, "visits"), Some(json!(1)), "{at:?} {kept} {forgotten}");
            }
        }
    }
}

#[test]
fn an_arrival_that_was_overtaken_is_missed_too() {
    let mut world = World::new();
    let source = "
def visit(seconds):
    sleep(seconds); travel('a'); sleep(100)
def main(_):
    spawn(visit, 1); visit(1)
";
    launch(&mut world, B, "a", source);
    let [first, second] = [(); 2].map(|()| world.intercept(B, A));
    assert!(first.sequence < second.sequence);
    world.deliver(&second);
    assert!(!world.forget(A, &[], |world| world.pass(30.0)));
}

#[test]
fn a_forgotten_closing_of_a_batch_is_learned_again() {
    let mut world = World::new();
    let tell_all = |command: Command| {
        move |world: &mut World| drop([HOME, A, B].map(|at| world.ask(at, command.clone())))
    };
    assert!(world.forget(HOME, &[], tell_all(Command::CancelBatch("batch".into()))));
    launch(&mut world, HOME, "a", "def main(_): pass");
    assert_eq!(failures(&outcomes(&mut world, HOME)[0]), ["Cancelled"]);
    assert!(world.forget(HOME, &[], tell_all(Command::Forget("batch".into()))));
    let refusal = Reply::Rejected(Rejection::Forgotten("batch".into()));
    assert_eq!(launch(&mut world, HOME, "b", "def main(_): pass"), refusal);
}

#[test]
fn a_launch_does_not_run_on_without_its_cancellation_or_its_message() {
    let cancelled = KnownLaunch {
        cancellation: Some(Cancellation::Requested),
        ..KnownLaunch::new(launch_a(), A)
    };
    let message =
        OwnerMessage { launch: launch_a(), sender: "".into(), number: 1, json: "1".into() };
    for (command, known, kind) in [
        (Command::Cancel(launch_a()), cancelled, "Cancelled"),
        (Command::Send(message.into()), KnownLaunch::with_mail(launch_a(), A), "PlaceLost"),
    ] {
        let mut world = World::new();
        world.loses_hints = true;
        launch(&mut world, A, "a", "def main(_): sleep(20); receive(0)");
        world.pass(1.0);
        assert!(world.forget(A, &[], |world| {
            world.ask(A, command);
            world.ask(B, Command::Witness(known));
        }));
        assert_eq!(failures(&outcomes(&mut world, A)[0]), [kind]);
    }
}

#[test]
fn a_forgotten_table_is_made_again_but_not_by_a_late_command() {
    let mut world = World::new();
    let has = |world: &mut World, name: &str| {
        let read = Command::Table { name: name.into(), operations: Vec::new(), once: None };
        matches!(world.ask(A, read), Reply::Answers(_))
    };
    assert!(world.forget(A, &[Fact::Table("prices".into())], |_| {}));
    world.ask(A, Command::Audit(AuditCommand::ReconcileAll(vec![Fact::Table("late".into())])));
    assert!(has(&mut world, "prices") && !has(&mut world, "late"));
}

#[test]
fn a_copy_from_before_another_place_ended_cannot_be_checked_and_halts() {
    let recovered = Fact::Recovered { reached: (Era(1), Phase::Judge), is_added: false };
    let ends: [(_, fn(&mut World)); 2] =
        [(Fact::Retirements(1), |it| it.retire(HOME, B)), (recovered, |it| lose(it, &[HOME]))];
    for (fact, end) in ends {
        let (facts, mut world) = ([fact], World::new());
        end(&mut world);
        world.work(A);
        assert!(world.forget(A, &facts, |_| {}));
        assert!(!World::new().forget(A, &facts, end));
    }
}

#[test]
fn a_registry_that_has_forgotten_its_letters_tells_every_place_of_the_closed_batches() {
    let mut world = World::new();
    world.edit_directory(|directory| {
        let listings = [HOME, A, B].map(|at| directory.listing(at).unwrap().clone());
        *directory = Directory::new(listings.into(), 3);
        directory.first_registrar = B.0;
    });
    let goes_on = world.forget(B, &[], |world| {
        let (batch, closing) = ("old".into(), Closing::Forgotten);
        world.ask(HOME, Command::Forget("old".into()));
        world.ask(B, RegistryCommand::Pass { batch, closing, places: vec![A] }.into());
    });
    assert!(goes_on);
    assert_eq!(world.ask(A, Command::KnowsBatch("old".into())), Reply::KnowsBatch(false));
    world.pass(30.0);
    assert_eq!(world.ask(A, Command::KnowsBatch("old".into())), Reply::KnowsBatch(true));
}
