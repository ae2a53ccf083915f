//! What agents are told at a place whose nodes have missed the addition of another place.

use std::sync::Arc;
use std::time::Duration;

use waypoint_node::{Edit, NodeId, Request, Response};
use waypoint_place::{Command, LaunchKey, Limits, NewLaunch, PlaceId, Reply, Terms};

use crate::check::{Checked, require};
use crate::programs::{release, source};
use crate::scenario::Scenario;
use crate::sim::Sim;
use crate::world::Stop;

const NODES: u32 = 24;
/// Every launch starts here, has its home here, and is sent to this place's leader.
const START: PlaceId = PlaceId(0);
const GATEWAY: NodeId = NodeId(0);
/// A place with no replica on a node of the metadata group, or on a neighbour of the gateway.
const UNAWARE: PlaceId = PlaceId(11);
const SECOND: Duration = Duration::from_secs(1);

fn run(script: impl AsyncFnOnce(&Sim) -> Checked) {
    let sim = &Sim::unobserved(Scenario::calm(NODES));
    let told = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(5 * SECOND).await;
        script(sim).await
    });
    assert_eq!(told, Ok(()));
}

async fn add_annex(sim: &Sim) -> Checked {
    let edit = Request::EditMap(Edit::AddPlace {
        name: "annex".into(),
        region: None,
        up: Default::default(),
    });
    let response = sim.ask(GATEWAY, edit, 5 * SECOND).await;
    require!(matches!(response, Some(Response::Map(_))), "the edit got {response:?}");
    sim.sleep(SECOND).await;
    Ok(())
}

async fn launch_explorer(sim: &Sim, sleep_seconds: u32, question: &str) -> LaunchKey {
    let (code, directory) = (release(source!("explorer"), 0), sim.map().directory());
    let mut keys = (0..).map(|id| LaunchKey { batch: question.into(), id: id.to_string().into() });
    let key =
        keys.find(|key| directory.registrar_of(key) == START).expect("some id is claimed there");
    let modules = code.modules.iter().map(|module| module.bytes().clone()).collect();
    sim.ask(GATEWAY, Request::PutProgram { manifest: code.manifest.clone(), modules }, SECOND)
        .await;
    let terms = Arc::new(Terms {
        launch: key.clone(),
        home: START,
        program: code.manifest.hash(),
        limits: Limits::default(),
        tables: None,
        tracing: Default::default(),
        on_failure: Default::default(),
        options: Vec::new(),
    });
    let arguments = format!(r#"["{}", {sleep_seconds}, "{question}"]"#, directory.name(UNAWARE));
    let command = Command::Launch(NewLaunch::new(terms, arguments.into()));
    sim.ask(GATEWAY, Request::Command { place: START, command }, SECOND).await;
    key
}

/// Waits for 20 s, and then checks what the launch has returned, if anything.
async fn require_result(sim: &Sim, key: &LaunchKey, expected: Option<&str>) -> Checked {
    sim.sleep(20 * SECOND).await;
    let command = Command::Results { batch: key.batch.clone(), from: 0, wait: false };
    let response = sim.ask(GATEWAY, Request::Command { place: START, command }, 5 * SECOND).await;
    let Some(Response::Reply(Reply::Results(results))) = response else {
        return Err(format!("the results are {response:?}"));
    };
    let result = results.outcomes.first().map(|it| it.result.as_deref());
    require!(result == expected.map(Ok), "the result is {result:?}, and not {expected:?}");
    Ok(())
}

/// Cuts the place's nodes off from all others, in both directions.
fn isolate_unaware_place(sim: &Sim) {
    let inside = sim.map().replicas(UNAWARE).to_vec();
    for outside in sim.nodes().into_iter().filter(|node| !inside.contains(node)) {
        let cuts = inside.iter().flat_map(|node| [(*node, outside), (outside, *node)]);
        sim.world().network.cuts.extend(cuts);
    }
}

#[test]
fn an_agent_that_has_seen_a_new_place_sees_it_wherever_it_goes() {
    run(async |sim| {
        // This brings the code there, so that the second agent does not wait for that.
        let first = launch_explorer(sim, 0, "warm up").await;
        require_result(sim, &first, Some("false")).await?;
        isolate_unaware_place(sim);
        add_annex(sim).await?;
        sim.world().network.cuts.retain(|(from, to)| *from != GATEWAY && *to != GATEWAY);
        let second = launch_explorer(sim, 0, "list").await;
        require_result(sim, &second, Some("true")).await
    });
}

#[test]
fn an_agent_that_is_cut_off_is_not_told_that_a_new_place_is_unknown() {
    run(async |sim| {
        let key = launch_explorer(sim, 5, "go").await;
        sim.sleep(SECOND).await;
        isolate_unaware_place(sim);
        add_annex(sim).await?;
        require_result(sim, &key, None).await?;
        sim.world().network.cuts.clear();
        require_result(sim, &key, Some("true")).await
    });
}

#[test]
fn an_agent_that_wakes_with_its_paused_nodes_sees_a_place_that_was_added_meanwhile() {
    run(async |sim| {
        let key = launch_explorer(sim, 3, "list").await;
        sim.sleep(SECOND).await;
        for node in sim.map().replicas(UNAWARE) {
            sim.world().pause(*node, 5 * SECOND);
        }
        add_annex(sim).await?;
        require_result(sim, &key, Some("true")).await
    });
}

#[test]
fn a_node_that_is_short_of_cpu_still_notices_that_it_was_paused() {
    run(async |sim| {
        let key = launch_explorer(sim, 6, "list").await;
        let pause = |duration| {
            sim.map().replicas(UNAWARE).iter().for_each(|node| sim.world().pause(*node, duration))
        };
        // These pauses are too short to cause an election, but they give the greatest slowdown.
        for _ in 0..4 {
            sim.sleep(SECOND).await;
            pause(Duration::from_millis(380));
        }
        sim.sleep(SECOND).await;
        pause(5 * SECOND);
        add_annex(sim).await?;
        require_result(sim, &key, Some("true")).await
    });
}

#[test]
fn agents_list_places_and_hop_while_the_metadata_group_is_down() {
    run(async |sim| {
        let map = sim.map();
        map.metadata_replicas[1..]
            .iter()
            .try_for_each(|node| sim.world().stop(*node, Stop::PowerLost))?;
        map.replicas(UNAWARE).iter().for_each(|node| sim.world().pause(*node, 2 * SECOND));
        let key = launch_explorer(sim, 0, "list").await;
        require_result(sim, &key, Some("false")).await
    });
}
