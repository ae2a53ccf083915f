//! Labels, times and visits, through failovers and losses.

use waypoint_place::{
    AgentId, Command, Filter, InspectQuery, Keeper, Labels, LaunchKey, Match, Matches, Phase,
    PlaceId, Progression, Rejection, Reply, Scope, Search, Timestamp, VERSION_15, View,
};

use crate::launches::{lose, lose_with, outcomes, salvage, starting_at};
use crate::world::{A, B, HOME, World, result, the_launch};

fn labels() -> Labels {
    Labels::new(&[("customer".to_owned(), "acme".to_owned())].into()).unwrap()
}

fn launch_at_a(source: &str) -> World {
    let mut world = World::new();
    let launch = starting_at(&mut world, A, "a", source).with_labels(&labels());
    assert_eq!(world.submit(launch), Reply::Done);
    world.pass(1.0);
    world
}

fn ask_home(world: &mut World, query: InspectQuery) -> View {
    match world.ask(A, Command::Inspect(Box::new(query))) {
        Reply::View(view) => *view,
        other => panic!("{other:?}"),
    }
}

fn find(world: &mut World) -> Match {
    let filter = Filter { labels: labels().to_map().into_iter().collect(), ..Filter::default() };
    let search = Search { batch: "batch".into(), filter, scope: Scope::Id("a".into()) };
    let View::Matches(mut found) = ask_home(world, InspectQuery::Search(search.into())) else {
        panic!()
    };
    found.launches.pop().expect("it has its labels")
}

fn visited(world: &mut World) -> Option<Vec<PlaceId>> {
    let query = InspectQuery::Visits {
        launch: LaunchKey { id: "a".into(), ..the_launch() },
        agent: 0,
        from: 0,
    };
    let View::Visits(kept) = ask_home(world, query) else { panic!() };
    let Keeper::Home { visits, .. } = kept.whereabouts else { return None };
    Some(visits.shown().map(|it| it.place).collect())
}

#[test]
fn a_launch_that_has_waited_to_start_ends_when_its_batch_is_cancelled() {
    let mut world = World::new();
    world.set_capacity(A, 0);
    let launch = starting_at(&mut world, A, "a", "def main(_): pass").with_labels(&labels());
    world.submit(launch);
    world.pass(20.0);
    world.ask(A, Command::CancelBatch("batch".into()));
    world.pass(5.0);
    let Match { started_at, ended_at, .. } = find(&mut world);
    assert_eq!(ended_at.unwrap().since(started_at.unwrap()).as_secs(), 20);
}

#[test]
fn the_home_hears_of_visits_only_at_the_end_and_a_failover_repeats_none() {
    let source = "def main(order):\n    travel('b')\n    sleep(5)\n    travel('b')\n    sleep(5)\n    travel('home')\n    sleep(5)\n    return order\n";
    let mut world = launch_at_a(source);
    world.unreachable = Some(A);
    for _ in 0..4 {
        [HOME, B].into_iter().for_each(|at| world.fail_over(at));
        world.pass(3.0);
    }
    assert_eq!([HOME, B].map(|at| world.summary(at).unsettled), [0, 0]);
    world.unreachable = None;
    assert_eq!((find(&mut world).status, visited(&mut world)), (Progression::Running, None));

    assert_eq!(result(&outcomes(&mut world, A)[0]), "order 17");
    world.flush(A);
    world.fail_over(A);
    assert_eq!(visited(&mut world), Some(vec![A, B, B, HOME]));
    let Match { started_at, ended_at, .. } = find(&mut world);
    assert_eq!(ended_at.unwrap().since(started_at.unwrap()).as_secs(), 15);
}

#[test]
fn labels_outlast_the_loss_of_the_home_whatever_becomes_of_the_agent() {
    for (body, status, places) in [
        ("travel('b')", Progression::Done, vec![A, B]),
        ("travel('b'); sleep(25)", Progression::Done, vec![A, B]),
        ("sleep(25)", Progression::Failed, vec![A]),
    ] {
        let mut world = launch_at_a(&format!("def main(order): {body}"));
        world.unreachable = Some(A);
        lose(&mut world, &[A]);
        let outcome = outcomes(&mut world, A).remove(0);
        assert_eq!(
            (find(&mut world).status, visited(&mut world)),
            (status, Some(places)),
            "{body}"
        );
        if let Err(report) = &outcome.result {
            assert_eq!(report.failure.frames[0].variables[0].1, r#"["order 17"]"#);
        }
    }
}

fn search_since(world: &mut World, home: PlaceId, since: Timestamp) -> Matches {
    let filter = Filter { since: Some(since), ..Filter::default() };
    let search = Search { batch: "batch".into(), filter, scope: Scope::Id("a".into()) };
    let query = Command::Inspect(InspectQuery::Search(search.into()).into());
    let Reply::View(view) = world.ask(home, query) else { panic!() };
    let View::Matches(found) = *view else { panic!() };
    *found
}

fn began(world: &mut World, home: PlaceId) -> Timestamp {
    let query = InspectQuery::Batches { prefix: "batch".into(), after: "".into() };
    let Reply::View(view) = world.ask(home, Command::Inspect(query.into())) else { panic!() };
    let View::Batches { batches, .. } = *view else { panic!() };
    batches[0].1.began.unwrap()
}

/// `HOME` is the registrar, so a launch that starts there has a witness instead.
#[test]
fn the_start_outlasts_the_loss_of_the_home() {
    for (home, body) in [(A, "travel('b'); sleep(900)"), (A, "sleep(900)"), (HOME, "sleep(900)")] {
        let mut world = World::new();
        world.pass(100.0);
        let launch = starting_at(&mut world, home, "a", &format!("def main(_): {body}"));
        assert_eq!(world.submit(launch), Reply::Done);
        world.pass(100.0);
        let start = began(&mut world, home);
        lose(&mut world, &[home]);
        let [before, after] = [start.0 - 1_000_000, start.0 + 1_000_000].map(Timestamp);
        assert!((before..after).contains(&began(&mut world, home)), "{body}");
        let [early, late] = [before, after].map(|since| search_since(&mut world, home, since));
        assert_eq!((early.launches.len(), late.launches.len()), (1, 0), "{body}");
        assert!(!early.lacks_some && !late.lacks_some, "{body}");
    }
}

#[test]
fn a_search_says_so_if_it_needs_a_start_that_has_been_lost() {
    let mut world = World::at_version(VERSION_15);
    let launch = starting_at(&mut world, A, "a", "def main(_): sleep(900)");
    assert_eq!(world.submit(launch), Reply::Done);
    world.pass(100.0);
    let start = began(&mut world, A);
    lose(&mut world, &[A]);
    for (seconds, lacks_some) in [(0, true), (50, true), (500, false)] {
        let found = search_since(&mut world, A, Timestamp(start.0 + seconds * 1_000_000));
        assert_eq!((found.launches.len(), found.lacks_some), (0, lacks_some), "{seconds}");
    }
}

#[test]
fn any_replica_of_the_home_or_the_registrar_restores_the_labels_and_the_start() {
    for body in ["travel('b'); sleep(900)", "travel('b'); receive()"] {
        for survivor in [A, HOME] {
            let mut world = launch_at_a(&format!("def main(_): {body}"));
            let (start, replica) = (began(&mut world, A), world.state(survivor).clone());
            world.pass(100.0);
            lose_with(&mut world, &[HOME, A], |world, phase| {
                if phase == Phase::List {
                    salvage(world, &replica, 1);
                }
            });
            assert!(find(&mut world).started_at.unwrap().0.abs_diff(start.0) < 1_000_000);
            world.pass(1000.0);
            assert_eq!(outcomes(&mut world, A)[0].particulars().unwrap().labels, labels());
        }
    }
}

#[test]
fn a_home_refuses_searches_once_any_may_have_freed_the_batch() {
    let mut world = launch_at_a("def main(_): pass");
    let (batch, time) = ("batch".into(), std::time::Duration::MAX);
    assert_eq!(world.ask(A, Command::HoldLaunches { batch, holder: 1, time }), Reply::Done);
    let search =
        Search { batch: "batch".into(), filter: Filter::default(), scope: Scope::Outcomes(0..0) };
    let reply = world.ask(A, Command::Inspect(InspectQuery::Search(search.into()).into()));
    assert_eq!(reply, Reply::Rejected(Rejection::Forgotten("batch".into())));
}

#[test]
fn the_home_finds_an_agent_by_its_tag_while_it_lives_and_once_it_has_failed() {
    let child = "def child():\n sleep(5)\n raise ValueError\n";
    let mut world = launch_at_a(&format!(
        "{child}def main(_):\n for _ in range(600): spawn(child)\n sleep(15)"
    ));
    // One of them has a shorter handle than most.
    let children = (1..=600).map(|it| AgentId::FIRST.child(it));
    let agents = [children.clone().min().unwrap(), children.max().unwrap()];
    assert!(agents[0].to_handle().len() < agents[1].to_handle().len());
    for _ in 0..3 {
        for agent in agents {
            let (mut found, mut next) = (std::collections::BTreeSet::new(), Some(0));
            while let Some(from) = next {
                let launch = LaunchKey { id: "a".into(), ..the_launch() };
                let query = InspectQuery::Namesakes { launch, tag: agent.tag(), from };
                let View::Namesakes(page, rest) = ask_home(&mut world, query) else { panic!() };
                found.extend(page);
                next = rest;
            }
            assert_eq!(found, [agent].into());
        }
        world.pass(10.0);
    }
}
