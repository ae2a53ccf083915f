//! Workloads whose agents hop: alone, with long steps, or with children.

use serde_json::{Value, json};
use waypoint_place::PlaceId;

use super::{Draw, Ending, LONG_STEP_WORK, Plan};
use crate::programs::source;
use crate::random::Random;

pub fn tour(draw: &mut Draw<'_>) -> Plan {
    let route = draw.route(12);
    let stops: Vec<Value> =
        route.iter().map(|place| json!([place, draw.random.below(60)])).collect();
    // The largest are announced before they are sent.
    let cargo_bytes = if draw.random.percent(8) { 300_000 } else { draw.random.scale(1..=20_000) };
    let ending = Ending::Returns(json!(route));
    let mut plan = Plan::new(source!("tour"), json!([stops, cargo_bytes, draw.closed]), ending);
    plan.marks("main", "start", [&draw.start()]);
    plan.marks("main", "visit", &route);
    plan
}

pub fn grind(draw: &mut Draw<'_>) -> Plan {
    let route = draw.route(4);
    let stops: Vec<Value> =
        route.iter().map(|place| json!([place, draw.random.percent(70)])).collect();
    let ending = Ending::Returns(json!(route.len()));
    let mut plan = Plan::new(source!("grind"), json!([stops, LONG_STEP_WORK]), ending);
    plan.marks("main", "visit", &route);
    plan
}

pub fn family(draw: &mut Draw<'_>) -> Plan {
    let meeting_place = draw.place();
    let mut plan = Plan::new(source!("family"), Value::Null, Ending::Never);
    let (mut children, mut results) = (Vec::new(), Vec::new());
    for (number, route) in draw.routes(4, 3).iter().enumerate() {
        let body = draw.random.pick(&["walk", "nest", "stumble"]);
        let is_joined = draw.random.percent(75);
        children.push(json!([body, draw.random.percent(50), is_joined, route]));
        plan.marks("main", "parted", [&draw.start()]);
        plan.marks(&format!("child{number}"), "visit", route);
        match body {
            "nest" => plan.marks(&format!("child{number}.inner"), "visit", route.iter().rev()),
            "stumble" => plan.failures.push("KeyError"),
            _ => {}
        }
        if is_joined {
            results.push(if body == "stumble" { Value::Null } else { json!(route) });
        }
    }
    plan.marks("main", "joined", results.iter().map(|_| &meeting_place));
    let ending = Ending::Returns(json!(results));
    Plan { arguments: json!([children, meeting_place]), ending, ..plan }
}

pub fn castaways(draw: &mut Draw<'_>) -> Plan {
    let everywhere = [draw.places, draw.retiring].concat();
    let route = |random: &mut Random, places: &[String]| -> Vec<String> {
        (0..random.number(1..=14)).map(|_| random.pick(places)).collect()
    };
    let main_stays_safe = draw.random.percent(60);
    let own_route = route(draw.random, if main_stays_safe { draw.places } else { &everywhere });
    let mut children = Vec::new();
    for _ in 0..draw.random.number(0..=4) {
        let (is_spawned, talks) = (draw.random.percent(50), draw.random.percent(30));
        children.push(json!([is_spawned, talks, route(draw.random, &everywhere)]));
    }
    if !main_stays_safe {
        draw.start = PlaceId(draw.random.below(everywhere.len()) as u32);
    }
    let pause = draw.random.pick(&[0.0, 0.05, 0.5, 1.5]);
    Plan::new(
        source!("castaways"),
        json!([own_route, children, draw.places, pause]),
        Ending::Castaway,
    )
}

pub fn hermits(draw: &mut Draw<'_>) -> Plan {
    Plan { source: source!("hermits"), ..castaways(draw) }
}
