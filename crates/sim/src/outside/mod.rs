//! The world outside the cluster: owners who send messages, and the resources that agents call.
//!
//! `host.rs` stands for a node's drivers, `service.rs` for an HTTP service, and `database.rs` for a database.
//! `carrier.rs` is a service that has a rate, and `hurriers.rs` has the launches that give their calls deadlines.
//! `repairs.rs` has that carrier judge a restore, and `retry --ask-again`.

mod carrier;
mod database;
mod host;
mod hurriers;
#[cfg(test)]
mod repairs;
mod service;

use std::pin::pin;
use std::sync::Arc;

use futures_util::future::{select, try_join, try_join_all, try_join3};
use serde_json::{Value, json};
use waypoint_place::outside::{Binding, Kind};
use waypoint_place::{
    Cancellation, Command, LaunchKey, Limits, NewLaunch, Outcome, OutsideCommand, OwnerMessage,
    PlaceId, Rejection, Reply, Terms,
};

use self::carrier::Carrier;
use self::database::Database;
use self::service::Service;
use crate::check::{Checked, require};
use crate::clients::Client;
use crate::programs::{self, Source, source};
use crate::sim::Sim;

pub const BATCH: &str = "callers";
/// How many launches are killed while they make transactions.
const VICTIMS: usize = 3;

#[derive(Default)]
struct Resources {
    service: Service,
    carrier: Carrier,
    database: Database,
}

pub async fn use_outside(sim: &Sim) -> Checked {
    if !sim.scenario.uses_outside {
        return Ok(());
    }
    let resources = Resources::default();
    let owners = async {
        try_join_all(sim.open_places().into_iter().map(|place| bind(sim, place))).await?;
        let launches = 0..sim.random().number(2..=8);
        let callers = launches.map(|number| own(sim, &resources, format!("caller-{number}")));
        let victims = 0..if sim.scenario.kills_callers { VICTIMS } else { 0 };
        let victims = victims.map(|number| kill(sim, &resources, format!("victim-{number}")));
        try_join3(try_join_all(callers), try_join_all(victims), hurriers::own_all(sim, &resources))
            .await
            .map(drop)
    };
    select(pin!(host::serve(sim, &resources)), pin!(owners)).await.factor_first().0
}

async fn bind(sim: &Sim, place: PlaceId) -> Checked {
    let (mut client, plain) = (Client::new(sim), Binding::new(Kind::Http, String::new()));
    let keyed = Binding { is_idempotent: true, connections: 1, ..plain.clone() };
    let usual =
        [("plain", plain), ("keyed", keyed), ("db", Binding::new(Kind::Postgres, String::new()))];
    let carriers = Carrier::bindings().into_iter().filter(|_| sim.scenario.has_deadlines);
    for (name, binding) in usual.into_iter().chain(carriers) {
        bind_one(&mut client, place, name, binding).await?;
    }
    Ok(())
}

async fn bind_one(
    client: &mut Client<'_>,
    place: PlaceId,
    name: &str,
    binding: Binding,
) -> Checked {
    let Reply::Session(session) = client.command(place, Command::OpenSession).await else {
        return Err(format!("{place:?} opens no session"));
    };
    let (name, binding) = (name.into(), Some(binding));
    let command = OutsideCommand::Bind { name, binding, session, cluster: "sim".into() };
    let reply = client.command(place, command.into()).await;
    require!(reply == Reply::Done, "a binding was answered with {reply:?}");
    Ok(())
}

/// Returns the launch, its home, and how many stops it makes.
async fn launch_caller(sim: &Sim, id: &str, source: Source) -> (LaunchKey, PlaceId, u64) {
    let (mut client, scenario) = (Client::new(sim), &sim.scenario);
    sim.sleep(client.random.millis(1..=scenario.storm.as_millis() as u64 / 2)).await;
    let home = client.random.pick(&[sim.open_places(), scenario.retiring.clone()].concat());
    let stops = client.random.number(2..=6);
    let stop = |_| &scenario.place_names[client.random.pick(&sim.open_places()).0 as usize];
    let arguments = json!([id, Vec::from_iter((0..stops).map(stop))]).to_string();
    let launch = LaunchKey { batch: BATCH.into(), id: id.into() };
    let code = programs::release(source, 0);
    let terms = Terms {
        launch: launch.clone(),
        home,
        program: code.manifest.hash(),
        limits: Limits::default(),
        tables: None,
        tracing: Default::default(),
        on_failure: Default::default(),
        options: Vec::new(),
    };
    let command = Command::Launch(NewLaunch::new(Arc::new(terms), arguments.into()));
    client
        .command_with_code(scenario.map.directory().registrar_of(&launch), command, Some(&code))
        .await;
    (launch, home, stops)
}

async fn follow(sim: &Sim, launch: &LaunchKey, home: PlaceId) -> Result<Arc<Outcome>, String> {
    let mut client = Client::new(sim);
    let follow = Command::Follow { launch: launch.clone(), from: u64::MAX, notes_from: u64::MAX };
    loop {
        match client.command(home, follow.clone()).await {
            Reply::Progress { outcome: Some(outcome), .. } => return Ok(outcome),
            Reply::Progress { .. } => {}
            reply => return Err(format!("the home of {} answers {reply:?}", launch.id)),
        }
    }
}

/// Kills a caller soon after it has begun a transaction. Nothing of its own may commit once it has an outcome.
async fn kill(sim: &Sim, resources: &Resources, id: String) -> Checked {
    let (launch, home, _) = launch_caller(sim, &id, source!("callers")).await;
    send(sim, &launch, home, 1).await?;
    let mut client = Client::new(sim);
    let killing = async {
        while !resources.database.begun.borrow().contains(&format!("{id}/0/first")) {
            sim.sleep(client.random.millis(1..=200)).await;
        }
        client.command(home, Command::cancelling(launch.clone(), Cancellation::Killed)).await;
        std::future::pending().await
    };
    select(pin!(follow(sim, &launch, home)), pin!(killing)).await.factor_first().0?;
    resources.database.ended.borrow_mut().insert(id);
    Ok(())
}

async fn own(sim: &Sim, resources: &Resources, id: String) -> Checked {
    let (launch, home, stops) = launch_caller(sim, &id, source!("callers")).await;
    let (outcome, ()) =
        try_join(follow(sim, &launch, home), send(sim, &launch, home, stops)).await?;
    let result: Vec<Value> = match &outcome.result {
        Ok(json) => serde_json::from_str(json).map_err(|error| error.to_string())?,
        Err(report)
            if report.failure.kind == "Refused" && sim.scenario.retiring.contains(&home) =>
        {
            return Ok(());
        }
        Err(report) => return Err(format!("{id} has failed: {}", report.failure.traceback)),
    };
    require!(outcome.output.lines().count() == result.len(), "{id} has printed {}", outcome.output);
    for (number, stop) in result.iter().enumerate() {
        require!(stop[0] == number, "{id} has received {} as message {number}", stop[0]);
        for (kind, answer) in [("first", &stop[4]), ("second", &stop[5]), ("alone", &stop[6])] {
            resources.database.check_answer(&format!("{id}/{number}/{kind}"), answer)?;
        }
        for (kind, answer) in [("plain", &stop[1]), ("keyed", &stop[2]), ("get", &stop[3])] {
            resources.service.check_answer(sim, &format!("{id}/{number}/{kind}"), answer)?;
        }
    }
    Ok(())
}

async fn send(sim: &Sim, launch: &LaunchKey, home: PlaceId, count: u64) -> Checked {
    let mut client = Client::new(sim);
    for number in 0..count {
        sim.sleep(client.random.millis(1..=1000) / sim.scenario.haste).await;
        let json = number.to_string().into();
        let message = OwnerMessage { launch: launch.clone(), sender: "owner".into(), number, json };
        match client.command(home, Command::Send(Box::new(message))).await {
            Reply::Done => sim.reach("outside: a message was sent"),
            Reply::Rejected(Rejection::LaunchEnded) if sim.scenario.retiring.contains(&home) => {
                break;
            }
            reply => return Err(format!("a message to {} was answered with {reply:?}", launch.id)),
        }
    }
    Ok(())
}
