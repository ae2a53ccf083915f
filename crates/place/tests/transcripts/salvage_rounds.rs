//! A large replica of a lost place is salvaged a little at a time.

use waypoint_place::{Command, Phase, PlaceId, State};

use crate::launches::{launch, lose_but_for_one_replica, lose_with, outcomes, salvage, saved_text};
use crate::world::{A, World};

impl World {
    pub fn rounds_of(&self, replica: &State, term: u64) -> Vec<Vec<(PlaceId, Command)>> {
        let round = |from| replica.salvage_round(None, self.directory(), term, &|_| true, from);
        let rounds =
            std::iter::successors(Some(round(Default::default())), |it| it.1.clone().map(round));
        rounds.map(|(commands, _)| commands).collect()
    }

    pub fn salvage_from(&self, replica: &State, term: u64) -> Vec<(PlaceId, Command)> {
        self.rounds_of(replica, term).concat()
    }
}

#[test]
fn every_round_is_small_and_together_they_have_each_outcome_and_agent_once() {
    let mut world = World::new();
    for number in 0..24 {
        let [ended, parked] = ["ended", "parked"].map(|it| format!("{it}-{number}"));
        launch(&mut world, A, &ended, "def main(_): return 'x' * 900_000");
        launch(
            &mut world,
            A,
            &parked,
            "def main(hoard): hoard = 'y' * 450_000; sleep(9999); return hoard",
        );
        world.pass(1.0);
    }
    let replica = world.state(A).clone();
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::List {
            salvage(world, &replica, 1);
        }
    });
    let mut counts = (0, 0);
    for round in world.rounds_of(&replica, 1) {
        assert!(round.iter().map(|(_, command)| command.size_bytes()).sum::<usize>() < 10 << 20);
        for (_, command) in round {
            let Command::SalvageOutcomes(part) = command else { panic!() };
            counts = (counts.0 + part.outcomes.len(), counts.1 + part.agents.len());
        }
    }
    assert_eq!(counts, (24, 24));
    world.pass(30.0);
    for number in 0..24 {
        assert!(saved_text(&mut world, A, &format!("parked-{number}"), None).contains("yyy"));
    }
}

#[test]
fn only_a_state_from_a_record_that_may_not_have_been_committed_is_unconfirmed() {
    let mut world = World::new();
    for (id, before, after) in [("a", 9999, 0), ("b", 5, 9999), ("c", 5, 10), ("d", 12, 0)] {
        let source = format!("def main(n): sleep({before}); n = 17; sleep({after}); return n");
        launch(&mut world, A, id, &source);
    }
    world.pass(1.0);
    let committed = world.state(A).clone();
    world.pass(6.0);
    let replica = world.state(A).clone();
    lose_with(&mut world, &[A], |world, phase| {
        if phase == Phase::List {
            let (directory, from) = (world.directory(), Default::default());
            let (commands, _) =
                replica.salvage_round(Some(&committed), directory, 1, &|_| true, from);
            commands.into_iter().for_each(|(to, command)| drop(world.ask(to, command)));
        }
    });
    let outcomes = outcomes(&mut world, A);
    let marked = outcomes.iter().filter(|it| it.reports().any(|report| report.is_unconfirmed()));
    assert_eq!((outcomes.len(), Vec::from_iter(marked.map(|it| &*it.id))), (4, vec!["b", "c"]));
    assert_eq!(saved_text(&mut world, A, "b", None), "17");
}

#[test]
fn the_output_and_the_mail_of_running_launches_are_salvaged_a_little_at_a_time() {
    let mut world = World::new();
    for number in 0..40 {
        launch(
            &mut world,
            A,
            &number.to_string(),
            "def main(_): print('x' * 400_000); send(me(), 'y' * 400_000); sleep(9999)",
        );
        world.pass(1.0);
    }
    let replica = world.state(A).clone();
    lose_but_for_one_replica(&mut world, A);
    for round in world.rounds_of(&replica, 1) {
        assert!(round.iter().map(|(_, command)| command.size_bytes()).sum::<usize>() < 10 << 20);
    }
}
