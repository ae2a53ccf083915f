//! Workloads whose agents exchange messages while they move. The agents themselves check the order
//! of the messages that they receive.

use serde_json::json;
use waypoint_place::PlaceId;

use super::{Draw, Ending, Plan};
use crate::programs::source;

pub fn streams(draw: &mut Draw<'_>) -> Plan {
    let (routes, own_route) = (draw.routes(3, 4), draw.route(3));
    let burst = draw.random.scale(1..=6) as usize;
    let padding = draw.random.scale(1..=9000);
    let timeout = draw.random.pick(&[None, Some(0.3), Some(2.0)]);
    let dead_letters = draw.random.number(0..=2);
    let counts: Vec<usize> = routes.iter().map(|route| burst * route.len()).collect();
    let arguments = json!([routes, burst, padding, own_route, timeout, dead_letters]);
    let mut plan = Plan::new(source!("streams"), arguments, Ending::Returns(json!(counts)));
    for (number, route) in routes.iter().enumerate() {
        plan.marks(&format!("sender{number}"), "visit", route);
    }
    let places = own_route.iter().cycle().flat_map(|place| std::iter::repeat_n(place, burst));
    plan.marks("main", "received", places.take(counts.iter().sum()));
    Plan { dead_letters, ..plan }
}

pub fn servers(draw: &mut Draw<'_>) -> Plan {
    let (routes, server_route) = (draw.routes(3, 3), draw.route(3));
    let calls: usize = routes.iter().map(Vec::len).sum();
    let ending = Ending::Returns((1..=calls).collect());
    let mut plan = Plan::new(source!("servers"), json!([routes, server_route]), ending);
    for (number, route) in routes.iter().enumerate() {
        plan.marks(&format!("caller{number}"), "called", route);
    }
    plan.marks("server", "served", server_route.iter().cycle().take(calls));
    plan
}

pub fn nomads(draw: &mut Draw<'_>) -> Plan {
    let (town, anywhere) = (draw.place(), [draw.places, draw.retiring].concat());
    draw.start = PlaceId(draw.random.below(anywhere.len()) as u32);
    let mut routes = draw.routes(3, 8);
    routes.iter_mut().flatten().for_each(|place| *place = draw.random.pick(&anywhere));
    let arguments = json!([routes, draw.random.pick(&[0.0, 0.3, 2.0]), town]);
    let ending = Ending::Returns(routes.iter().map(Vec::len).collect());
    let mut plan = Plan::new(source!("nomads"), arguments, ending);
    (0..routes.len()).for_each(|number| plan.marks(&format!("nomad{number}"), "settled", [&town]));
    plan
}

pub fn relay(draw: &mut Draw<'_>) -> Plan {
    let (routes, own_route) = (draw.routes(4, 3), draw.route(3));
    let numbers = Vec::from_iter(1..=routes.iter().map(Vec::len).sum());
    let ending = Ending::Returns(json!([numbers, numbers]));
    let mut plan = Plan::new(source!("relay"), json!([routes, own_route]), ending);
    plan.marks("main", "untangled", [&draw.start()]);
    for (number, route) in routes.iter().enumerate() {
        plan.marks(&format!("runner{number}"), "ran", route);
    }
    plan.marks("listener", "received", own_route.iter().cycle().take(numbers.len()));
    plan
}

pub fn partners(draw: &mut Draw<'_>) -> Plan {
    let (route, place) = (draw.route(4), draw.place());
    let burst = draw.random.scale(1..=16) as usize;
    let marks_every = draw.random.scale(2..=20) as usize;
    let timeout = draw.random.pick(&[None, Some(0.05), Some(2.0)]);
    let count = burst * route.len();
    let arguments = json!([route, burst, place, marks_every, timeout]);
    let mut plan = Plan::new(source!("partners"), arguments, Ending::Returns(json!(count)));
    plan.marks("main", "visit", &route);
    if count >= marks_every {
        plan.marks("partner", "counted", std::iter::repeat_n(&place, count / marks_every));
    }
    plan
}

pub fn tellers(draw: &mut Draw<'_>) -> Plan {
    let (place, routes) = (draw.place(), draw.routes(4, 3));
    let burst = draw.random.scale(1..=24) as usize;
    let marks_every = draw.random.scale(2..=40) as usize;
    let timeout = draw.random.pick(&[None, Some(0.05), Some(2.0)]);
    let count = burst * routes.iter().map(Vec::len).sum::<usize>();
    let arguments = json!([place, routes, burst, marks_every, timeout]);
    let mut plan = Plan::new(source!("tellers"), arguments, Ending::Returns(json!(count)));
    (plan.failures, plan.dead_letters) = (vec!["KeyError"], routes.len() as u64);
    if count >= marks_every {
        plan.marks("teller", "counted", std::iter::repeat_n(&place, count / marks_every));
    }
    plan
}

pub fn rationed(draw: &mut Draw<'_>) -> Plan {
    let (routes, place) = (draw.routes(3, 4), draw.place());
    let (burst, budget) = (draw.random.number(1..=6), draw.random.number(1..=4));
    let children = draw.random.pick(&[0, 0, 0, 70]);
    let count = budget + burst * routes.iter().map(|it| it.len() as u64).sum::<u64>();
    let arguments = json!([routes, burst, budget, place, children]);
    let mut plan = Plan::new(source!("rationed"), arguments, Ending::Returns(json!(count)));
    plan.limits.mailbox = budget;
    for (number, route) in routes.iter().enumerate() {
        plan.marks(&format!("sender{number}"), "visit", route);
    }
    plan.marks("modest", "visit", [&place]);
    plan.marks("main", "received", [&place]);
    plan
}
