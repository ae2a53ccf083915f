//! Workloads whose agents fail, or run until they are cancelled.

use serde_json::json;

use super::{Draw, Ending, LONG_STEP_WORK, Plan};
use crate::programs::source;

pub fn failure(draw: &mut Draw<'_>) -> Plan {
    let route = draw.route(3);
    let how = draw.random.pick(&["exception", "fuel", "memory", "children"]);
    let has_child = draw.random.percent(40);
    let place = route[route.len() - 1].clone();
    let (kind, stage) = match how {
        "exception" => ("ValueError", "'after'"),
        _ => ("BudgetExceeded", "'before'"),
    };
    let ending = Ending::Fails { kind, place: place.clone(), variable: ("stage", stage) };
    let mut plan = Plan::new(source!("failure"), json!([route, how, has_child]), ending);
    plan.limits.fuel = draw.random.pick(&[50_000, 200_000]);
    plan.limits.memory_bytes = 1 << 20;
    plan.limits.children = 3;
    plan.marks("main", "visit", &route);
    if how == "exception" {
        plan.marks("main", "last", [&place]);
    }
    if has_child {
        plan.marks("child", "start", [&draw.start()]);
        plan.bystanders.push("child");
        plan.failures.push("Cancelled");
    }
    plan
}

pub fn flood(draw: &mut Draw<'_>) -> Plan {
    let messages = draw.random.number(5..=9);
    let arguments = json!([draw.place(), messages]);
    let variable = ("stage", "'flooding'");
    let ending = Ending::Fails { kind: "BudgetExceeded", place: draw.start(), variable };
    let mut plan = Plan::new(source!("flood"), arguments, ending);
    plan.limits.mailbox = 4;
    plan.marks("main", "flooding", [&draw.start()]);
    Plan { failures: vec!["BudgetExceeded"], dead_letters: messages, ..plan }
}

pub fn endless(draw: &mut Draw<'_>) -> Plan {
    let route = draw.route(4);
    let mut plan = Plan::new(source!("endless"), json!([route, LONG_STEP_WORK]), Ending::Never);
    plan.marks("wanderer", "visit", &route);
    plan
}

pub fn borrowers(draw: &mut Draw<'_>) -> Plan {
    let routes = Vec::from_iter((0..draw.random.number(2..=6)).map(|_| draw.route(4)));
    let ending = Ending::Unwinds { is_killed: draw.random.percent(20) };
    let mut plan = Plan::new(source!("borrowers"), json!([routes, LONG_STEP_WORK]), ending);
    for (actor, route) in routes.iter().enumerate() {
        plan.marks(&actor.to_string(), "borrow", route);
    }
    plan
}

pub fn tidiers(draw: &mut Draw<'_>) -> Plan {
    let routes = Vec::from_iter((0..draw.random.number(1..=3)).map(|_| draw.route(12)));
    let ending = Ending::Unwinds { is_killed: draw.random.percent(20) };
    let arguments = json!([routes, draw.random.number(0..=19)]);
    let mut plan = Plan::new(source!("tidiers"), arguments, ending);
    for (actor, route) in routes.iter().enumerate() {
        let round = |at: &String| ["lend", "repay"].map(|label| (label, at.clone()));
        plan.trails.insert(actor.to_string(), route.iter().flat_map(round).collect());
    }
    plan
}

pub fn stumblers(draw: &mut Draw<'_>) -> Plan {
    let routes = draw.routes(3, 3);
    let mut how = || draw.random.pick(&["", "", "", "exception", "exception", "fuel"]);
    let stops =
        Vec::from_iter(routes.iter().map(|it| Vec::from_iter(it.iter().map(|at| (at, how())))));
    let hows = Vec::from_iter((0..2 * routes.len()).map(|_| how()));
    let ending = Ending::Returns(json!(routes.iter().map(Vec::len).sum::<usize>()));
    let mut plan = Plan::new(source!("stumblers"), json!([stops, hows]), ending);
    plan.limits.fuel = 50_000;
    plan.marks("main", "visit", &vec![draw.start(); hows.len()]);
    for (actor, route) in routes.iter().enumerate() {
        plan.marks(&actor.to_string(), "visit", route);
    }
    Plan { on_failure: waypoint_place::OnFailure::Hold, ..plan }
}
