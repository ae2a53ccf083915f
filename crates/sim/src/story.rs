//! The script of every run: the storm of faults under load, a period without faults in which all
//! work must finish, and the audit.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{
    Either, join_all, select, try_join, try_join_all, try_join3, try_join4,
};

use crate::check::{Checked, doubt, require};
use crate::clients::{self, Client, Ledger};
use crate::faults;
use crate::sim::Sim;

/// With no fault left, work that has not ended after this long is taken to be stuck.
const FINISH_WITHIN: Duration = Duration::from_secs(90);
/// The audit's time limit. It includes the time for which nodes keep unused code.
const AUDIT_WITHIN: Duration = Duration::from_secs(180);

pub async fn tell(sim: &Sim) -> Checked {
    let scenario = &sim.scenario;
    let (nodes, places) = (scenario.map.nodes.len(), scenario.map.places.len());
    let (capacity, pace) = (scenario.map.initial_capacity, scenario.pace);
    sim.tell(format_args!("{nodes} nodes, {places} places of capacity {capacity}, {pace:?}"));
    sim.tell(format_args!("{:?}", scenario.settings));
    sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;

    let ledger = Ledger::new(sim);
    let storm = try_join_all((0..scenario.saboteurs).map(|_| faults::sabotage(sim)));
    let mut work = pin!(async {
        let (work, mending) = (pin!(work(sim, &ledger)), pin!(faults::keep_cuts_bearable(sim)));
        select(work, mending).await.factor_first().0
    });
    let storm = pin!(async {
        try_join3(storm, faults::stop_nodes_on_purpose(sim), faults::cut_links_for_good(sim))
            .await?;
        sim.sleep(scenario.storm.saturating_sub(sim.now())).await;
        sim.tell(format_args!("the storm is over"));
        Checked::Ok(())
    });
    match select(storm, work.as_mut()).await {
        Either::Left((storm, _)) => {
            storm?;
            let open = [sim.open_places(), scenario.retiring.clone()].concat();
            let reopen = join_all(open.into_iter().map(|at| clients::reopen(sim, at)));
            let finish = try_join(finish(sim, work), doubt::watch(sim));
            if let Either::Left((worked, _)) = select(pin!(finish), pin!(reopen)).await {
                worked?;
            }
        }
        Either::Right((worked, storm)) => {
            worked?;
            storm.await?;
        }
    }
    faults::mend_links_between_replicas(sim);
    within(sim, AUDIT_WITHIN, "the audit", clients::audit(sim, &ledger)).await?;

    // These failures come last, so that a run that has one is still held to every other promise.
    let issues = Vec::from_iter(sim.world().known_issues.iter().copied());
    require!(issues.is_empty() || scenario.allows_known_issues, "{}", issues.join("; "));
    Ok(())
}

async fn work(sim: &Sim, ledger: &Ledger) -> Checked {
    if let Some(closed) = sim.scenario.closed {
        Client::new(sim).set_capacity(closed, 0).await;
    }
    let orders = clients::draw_orders(sim);
    let owners = try_join_all(orders.iter().map(|order| clients::own(sim, ledger, order)));
    let table_clients =
        try_join_all((0..sim.scenario.table_clients).map(|_| clients::table_client(sim, ledger)));
    let batches = clients::run_batches(sim, ledger, &orders);
    let operators = try_join(clients::retire_places(sim), clients::change_members(sim));
    let operators = try_join(operators, clients::inspect_throughout(sim, ledger, &orders));
    let operators = try_join(operators, clients::back_up_and_restore(sim, ledger, &orders));
    let owners = try_join(owners, crate::outside::use_outside(sim));
    let owners = try_join(owners, clients::approve_launches(sim));
    try_join4(owners, table_clients, batches, operators).await.map(drop)
}

async fn within(
    sim: &Sim,
    limit: Duration,
    what: &str,
    script: impl Future<Output = Checked>,
) -> Checked {
    match select(pin!(script), pin!(sim.sleep(limit))).await {
        Either::Left((checked, _)) => checked,
        Either::Right(_) => {
            Err(format!("no progress: {what} is stuck{}", sim.world().describe_what_is_left()))
        }
    }
}

/// Late work always fails the run. It is K17 only if it is late by less than the time for which two nodes were
/// swamped, in a cluster so small that those two share every place.
async fn finish(sim: &Sim, work: impl Future<Output = Checked>) -> Checked {
    let before = sim.world().swamped_for;
    let mut work = pin!(work);
    if let Either::Left((checked, _)) = select(&mut work, pin!(sim.sleep(FINISH_WITHIN))).await {
        return checked;
    }
    let share_every_place = sim.nodes().len() <= 3;
    let swamped_for = sim.world().swamped_for - before;
    let excused = if share_every_place { swamped_for } else { Duration::ZERO };
    within(sim, excused, "the work", work).await?;
    sim.tell(format_args!("the work was late, and nodes were swamped for {swamped_for:?}"));
    sim.world().known_issues.insert("K17: the work was late, after nodes were swamped");
    Ok(())
}
