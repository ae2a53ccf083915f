use waypoint_place::PlaceId;

use super::*;

const ME: NodeId = NodeId(0);
const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);

fn settings() -> Settings {
    Settings { busy_load: 100, busy_agents: 10, ..Settings::default() }
}

fn overloaded() -> Balancer {
    let health = Assessment { status: Status::Overloaded, ..Assessment::default() };
    Balancer { health, ..Balancer::default() }
}

fn load_report(load: Load) -> LoadReport {
    LoadReport { load: load as u32, ceiling: Some(500), ..LoadReport::default() }
}

/// Each place is given as its load and its preferred leader. Returns the number of each place that
/// moves, with its transferee.
fn plan(loads: [Load; 3], places: &[(Load, NodeId)], is_tied: bool) -> Vec<(u32, NodeId)> {
    let meter = Meter { cost: 0, load: loads[0] };
    let rounds_overloaded = ROUNDS_BEFORE_SHEDDING;
    let mut balancer = Balancer { meter, rounds_overloaded, ..overloaded() };
    let leads = places.iter().zip(0..).map(|(&(load, preferred_leader), number)| Lead {
        group: PlaceId(number).into(),
        load,
        agents: 0,
        transferees: vec![A, B],
        preferred_leader,
        is_tied,
    });
    let load_reports = BTreeMap::from([(A, load_report(loads[1])), (B, load_report(loads[2]))]);
    let moves = balancer.plan(leads.collect(), &load_reports, &settings());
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
fn a_neighbour_with_fewer_cores_counts_as_busier() {
    let mut report = LoadReport { cores: 2, ..load_report(100) };
    report.scale_to(8);
    assert_eq!((report.load, report.ceiling, report.weigh(10)), (400, Some(2000), 40));
}

#[test]
fn a_passing_surge_moves_nothing_and_nor_does_a_load_without_a_queue() {
    let mut balancer = Balancer::default();
    let surges = [600, 600, 300, 600, 600].map(|load| (load, Status::Overloaded));
    for (load, status) in surges.into_iter().chain([(600, Status::Healthy); 5]) {
        (balancer.meter.load, balancer.health.status) = (load, status);
        let group = PlaceId(0).into();
        let lead = Lead {
            group,
            load: 100,
            agents: 0,
            transferees: vec![A],
            preferred_leader: ME,
            is_tied: false,
        };
        assert_eq!(
            balancer.plan(vec![lead], &BTreeMap::from([(A, load_report(300))]), &settings()),
            []
        );
    }
}

#[test]
fn a_load_is_light_if_it_is_clearly_below_the_neighbours() {
    let load_reports = [A, B].map(|node| (node, load_report(1000))).into();
    for (load, is_light) in [(500, true), (1000, false)] {
        let balancer = Balancer { meter: Meter { cost: 0, load }, ..Balancer::default() };
        assert_eq!(balancer.evidence(&load_reports, &settings()).is_lightly_loaded, is_light);
    }
}

#[test]
fn a_few_waiting_agents_are_not_a_queue() {
    for (queue, has_queue) in [(9, false), (10, true)] {
        let balancer = Balancer { queue, ..Balancer::default() };
        assert_eq!(balancer.evidence(&BTreeMap::new(), &settings()).has_queue, has_queue);
    }
}

/// Counts the sheddings in ten minutes at an overloaded node, if the place returns `rounds_away` rounds
/// after each.
fn count_sheddings(rounds_away: u32) -> u32 {
    let mut balancer = overloaded();
    let load_reports = BTreeMap::from([(A, load_report(100))]);
    let (mut count, mut back_in_round) = (0, 0);
    for round in 0..2400 {
        balancer.meter.load = 600;
        let group = PlaceId(0).into();
        let lead = Lead {
            group,
            load: 100,
            agents: 0,
            transferees: vec![A],
            preferred_leader: ME,
            is_tied: false,
        };
        let leads = if round < back_in_round { Vec::new() } else { vec![lead] };
        if !balancer.plan(leads, &load_reports, &settings()).is_empty() {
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

/// This happens at a slow node, which is given more work whenever its slow score has decayed.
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
fn a_tied_place_is_led_at_home_whatever_the_load() {
    assert_eq!(plan([900, 0, 0], &[(100, ME)], true), []);
    assert_eq!(plan([100, 900, 0], &[(100, A)], true), [(0, A)]);
}

#[test]
fn a_place_with_a_crowd_of_agents_is_shed_only_by_a_slow_node() {
    let reports = BTreeMap::from([(A, load_report(100))]);
    for (status, moves) in [(Status::Overloaded, 0), (Status::Slow, 1)] {
        let mut balancer = Balancer { rounds_overloaded: ROUNDS_BEFORE_SHEDDING, ..overloaded() };
        (balancer.meter.load, balancer.health.status) = (600, status);
        let (group, transferees) = (PlaceId(0).into(), vec![A]);
        let lead = Lead {
            group,
            load: 100,
            agents: 50_000,
            transferees,
            preferred_leader: ME,
            is_tied: false,
        };
        assert_eq!(balancer.plan(vec![lead], &reports, &settings()).len(), moves);
    }
}
