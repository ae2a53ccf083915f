//! Labels, times and visits, through failovers and losses.

use waypoint_place::{
    Command, Filter, InspectQuery, Keeper, Labels, LaunchKey, Match, PlaceId, Progression, Reply,
    Scope, Search, View,
};

use crate::launches::{lose, outcomes, starting_at};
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
