//! A large replica of a lost place is salvaged a little at a time.

use waypoint_place::{Command, Phase, PlaceId, State};

use crate::launches::{launch, lose_with, salvage, saved_text};
use crate::world::{A, World};

impl World {
    fn rounds_of(&self, replica: &State, term: u64) -> Vec<Vec<(PlaceId, Command)>> {
        let round = |from| replica.salvage_round(self.directory(), term, &|_| true, from);
        let rounds = std::iter::successors(Some(round(Default::default())), |it| it.1.map(round));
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
