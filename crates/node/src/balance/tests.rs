//! The rules, one at a time. `cluster_tests.rs` has what they come to together.

use waypoint_place::PlaceId;

use super::*;

const ME: NodeId = NodeId(0);
const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);

fn settings() -> Settings {
    Settings { busy_load: 100, busy_agents: 10, ..Settings::default() }
}

/// It has been so for long enough to act.
fn overloaded(load: Load) -> Balancer {
    let mut balancer = Balancer { rounds_overloaded: PATIENCE_ROUNDS - 1, ..Balancer::new(1) };
    (balancer.meter.load, balancer.health.status) = (load, Status::Overloaded);
    balancer
}

fn load_report(load: Load) -> LoadReport {
    LoadReport { welcome: Some(335), ..overloaded(load).load_report() }
}

fn lead(number: u32, load: Load) -> Lead {
    Lead {
        group: PlaceId(number).into(),
        load,
        away_for: None,
        agents: 0,
        transferees: vec![A, B],
        preferred_leader: ME,
        is_tied: false,
    }
}

/// Each place is given as its load and its preferred leader. Returns the number of each place that
/// moves, with its transferee.
fn plan(loads: [Load; 3], places: &[(Load, NodeId)], is_tied: bool) -> Vec<(u32, NodeId)> {
    let leads = places.iter().zip(0..).map(|(&(load, preferred_leader), number)| Lead {
        preferred_leader,
        is_tied,
        ..lead(number, load)
    });
    let load_reports = [(A, load_report(loads[1])), (B, load_report(loads[2]))].into();
    let moves = overloaded(loads[0]).plan(leads.collect(), load_reports, &settings());
    moves.into_iter().map(|(group, transferee)| (group.place().0, transferee)).collect()
}

#[test]
fn a_busy_node_sheds_its_excess_and_no_more() {
    assert_eq!(plan([600, 310, 290], &[(100, ME); 6], false), [(0, B), (1, A)]);
}

#[test]
fn a_node_keeps_the_place_that_is_most_of_its_load_and_sheds_the_others() {
    assert_eq!(plan([900, 10, 20], &[(600, ME), (100, ME), (100, ME)], false), [(1, A), (2, B)]);
}

#[test]
fn two_busy_places_on_one_node_are_parted() {
    assert_eq!(plan([1100, 200, 300], &[(600, ME), (500, ME)], false), [(1, A)]);
}

#[test]
fn a_neighbour_with_fewer_cores_counts_as_busier() {
    let [small, large] = [2, 8].map(|cores| Balancer::new(cores).load_report().busyness_with(100));
    assert_eq!(small, 4.0 * large);
}

#[test]
fn a_passing_surge_moves_nothing_and_nor_does_a_load_without_a_queue() {
    let mut balancer = Balancer::new(1);
    let surges = [600, 600, 300, 600, 600].map(|load| (load, Status::Overloaded));
    for (load, status) in surges.into_iter().chain([(600, Status::Healthy); 20]) {
        (balancer.meter.load, balancer.health.status) = (load, status);
        let load_reports = [(A, load_report(300))].into();
        assert_eq!(balancer.plan(vec![lead(0, 100)], load_reports, &settings()), []);
    }
}

#[test]
fn a_load_is_light_if_it_is_clearly_below_the_neighbours() {
    let load_reports = [A, B].map(|node| (node, load_report(1000))).into();
    for (load, is_light) in [(500, true), (1000, false)] {
        let evidence = overloaded(load).evidence(&load_reports, &settings());
        assert_eq!(evidence.is_lightly_loaded, is_light);
    }
}

#[test]
fn a_few_waiting_agents_are_not_a_queue() {
    for (queue, has_queue) in [(9, false), (10, true)] {
        let balancer = Balancer { queue, ..Balancer::new(1) };
        assert_eq!(balancer.evidence(&BTreeMap::new(), &settings()).has_queue, has_queue);
    }
}

/// Counts the sheddings in ten minutes at an overloaded node, if the place returns `rounds_away` rounds
/// after each.
fn count_sheddings(rounds_away: u32) -> u32 {
    let mut balancer = overloaded(600);
    let (mut count, mut back_in_round) = (0, 0);
    for round in 0..2400 {
        balancer.meter.load = 600;
        let leads = if round < back_in_round { Vec::new() } else { vec![lead(0, 100)] };
        if !balancer.plan(leads, [(A, load_report(100))].into(), &settings()).is_empty() {
            (count, back_in_round) = (count + 1, round + rounds_away);
        }
    }
    count
}

#[test]
fn a_lead_that_keeps_coming_straight_back_is_shed_ever_more_seldom() {
    for rounds_away in [1, 8, 20] {
        let count = count_sheddings(rounds_away);
        assert!((10..=15).contains(&count), "{count} times, if away for {rounds_away} rounds");
    }
}

/// This happens at a slow node, which is given more work as it regains its capacity.
#[test]
fn a_lead_that_was_long_away_is_shed_again_at_once() {
    assert_eq!(count_sheddings(80), 30);
}

#[test]
fn a_hub_stays_and_the_others_leave() {
    let places = [(50, ME), (900, ME), (50, ME)];
    assert_eq!(plan([1000, 200, 210], &places, false), [(0, A), (2, B)]);
}

#[test]
fn a_calm_node_and_a_small_difference_move_nothing() {
    assert_eq!(plan([90, 0, 0], &[(10, ME); 9], false), []);
    assert_eq!(plan([1040, 980, 980], &[(10, ME), (10, A)], false), []);
}

#[test]
fn a_place_goes_home_once_there_is_room() {
    assert_eq!(plan([400, 400, 400], &[(0, A)], false), []);
    assert_eq!(plan([0, 0, 0], &[(0, A), (0, ME)], false), [(0, A)]);
}

#[test]
fn a_hub_goes_back_to_a_node_that_has_restarted_only_once_no_agents_queue() {
    for (status, is_moved) in [(Status::Overloaded, false), (Status::Healthy, true)] {
        let mut balancer = overloaded(1000);
        balancer.health.status = status;
        let mut round = || {
            let hub = Lead { preferred_leader: A, away_for: Some(STAY_MAX), ..lead(0, 400) };
            let reports = [(A, LoadReport { welcome: None, ..load_report(1000) })];
            balancer.plan(vec![hub], reports.into(), &settings())
        };
        assert_eq!((0..PATIENCE_ROUNDS).any(|_| !round().is_empty()), is_moved);
    }
}

#[test]
fn a_tied_place_is_led_at_home_whatever_the_load() {
    assert_eq!(plan([900, 0, 0], &[(100, ME)], true), []);
    assert_eq!(plan([100, 900, 0], &[(100, A)], true), [(0, A)]);
}

#[test]
fn a_place_with_a_crowd_of_agents_is_shed_only_by_a_slow_node() {
    for (status, moves) in [(Status::Overloaded, 0), (Status::Slow, 1)] {
        let mut balancer = overloaded(600);
        balancer.health.status = status;
        let (lead, reports) = (Lead { agents: 50_000, ..lead(0, 100) }, [(A, load_report(100))]);
        assert_eq!(balancer.plan(vec![lead], reports.into(), &settings()).len(), moves);
    }
}
