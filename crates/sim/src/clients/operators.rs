//! Operators who change the cluster at the same time, and know nothing of each other. Their commands
//! are interrupted and repeated, and the nodes that they remove are paused and killed meanwhile.
//!
//! Unless a node is really dead, nobody forces anything, so no disk may be given up that is needed.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{select, try_join, try_join_all};
use waypoint_node::{Edit, EditError, NodeId, Request};
use waypoint_place::Standing;

use super::Client;
use super::membership_operator::{add_node, check_table, is_replaced};
use crate::check::{Checked, exclusions};
use crate::faults::restart;
use crate::sim::Sim;
use crate::world::Stop;

const POLL_EVERY: Duration = Duration::from_millis(200);

pub async fn operate(sim: &Sim) -> Checked {
    let (mut client, changes) = (Client::new(sim), sim.scenario.member_changes);
    for _ in 0..changes {
        let gap_max_ms = sim.scenario.storm.as_millis() as u64 / changes;
        let gap_ms = match client.random.percent(50) {
            true => client.random.scale(1..=gap_max_ms),
            false => client.random.number(1..=gap_max_ms),
        };
        sim.sleep(Duration::from_millis(gap_ms)).await;
        if !sim.is_stormy() {
            break;
        }
        let node = client.random.pick(&sim.nodes());
        match client.random.below(10) {
            0..3 => add_node(sim, &mut client).await?,
            3 | 4 => add_place(sim, &mut client).await?,
            5 | 6 => remove_with_an_outage(sim, node).await?,
            7 => remove_two_that_share_a_group(sim, &mut client).await?,
            _ if sim.may_lose_a_disk() => remove_one_that_dies(sim, node).await?,
            _ => drop(remove(sim, node).await?),
        }
    }
    Ok(())
}

async fn add_place(sim: &Sim, client: &mut Client<'_>) -> Checked {
    let name = format!("annex-{}", sim.map().places.len());
    client.edit_map(Edit::AddTable(name.as_str().into())).await?;
    let region = sim.map().places[0].region.clone();
    let map = loop {
        let up = client.statuses().await.iter().map(|it| it.node).collect();
        let edit = Edit::AddPlace { name: name.clone(), region: region.clone(), up };
        match client.try_edit(&edit).await {
            Ok(map) => break map,
            Err(EditError::LossRecoveryUnderWay) => sim.sleep(POLL_EVERY).await,
            Err(error) => return Err(format!("{edit:?} was refused: {error}")),
        }
    };
    let place = map.directory().find(&name).ok_or("an added place is not in the map")?;
    sim.tell(format_args!("place {} is added at {:?}", place.0, map.replicas(place)));
    sim.reach("operators: place added");
    match map.standing(place) {
        Some(Standing::Open) => check_table(client, place, name).await,
        standing => Err(format!("a new place is {standing:?}")),
    }
}

async fn remove_two_that_share_a_group(sim: &Sim, client: &mut Client<'_>) -> Checked {
    let map = sim.map();
    let group = client.random.pick(&map.groups().collect::<Vec<_>>());
    sim.reach("operators: two nodes of one group removed at once");
    let nodes = map.replicas(group).iter().take(2);
    try_join_all(nodes.map(|node| remove_with_an_outage(sim, *node))).await.map(drop)
}

/// The node is paused or killed just before the command or during it, and comes back with its disk.
async fn remove_with_an_outage(sim: &Sim, node: NodeId) -> Checked {
    let mut random = sim.random();
    let (delay, outage) = (random.millis(1..=2000), random.millis(500..=7000));
    let command = async {
        sim.sleep(Duration::from_millis(100)).await;
        remove(sim, node).await.map(drop)
    };
    let fault = async {
        sim.sleep(delay).await;
        if random.percent(40) {
            return restart(sim, node, Stop::PowerLost, outage).await;
        }
        sim.tell(format_args!("{node} is paused for {outage:?}"));
        sim.world().pause(node, outage);
        Ok(())
    };
    try_join(command, fault).await.map(drop)
}

/// The node dies before the command or during it. Its disk is the cluster's one bad disk.
async fn remove_one_that_dies(sim: &Sim, node: NodeId) -> Checked {
    let mut client = Client::new(sim);
    if client.random.percent(40) {
        let _ = client.try_edit(&Edit::DrainNode(node)).await;
        sim.sleep(client.random.millis(1..=500)).await;
    }
    if sim.may_lose_a_disk() {
        sim.tell(format_args!("{node} dies"));
        sim.reach("operators: dead node removed");
        sim.world().stop(node, Stop::PowerLost)?;
        sim.world().host(node).disk.is_bad = true;
        sim.world().host(node).disk.was_spoiled = true;
        sim.world().host(node).is_written_off = true;
        let watch = async { exclusions::watch(sim, node).await.map(|()| false) };
        if select(pin!(remove(sim, node)), pin!(watch)).await.factor_first().0? {
            sim.world().host(node).disk.is_bad = false;
        } else {
            // Other removals have left too few nodes, so this one is repaired after all.
            sim.world().host(node).is_written_off = false;
            sim.world().start(node)?;
        }
    }
    Ok(())
}

/// Does as `waypoint node remove` does, and says whether it was allowed.
async fn remove(sim: &Sim, node: NodeId) -> Result<bool, String> {
    let mut client = Client::new(sim);
    sim.tell(format_args!("{node} is to be removed"));
    let (mut is_first_request, mut calm_at) = (true, sim.now());
    while !is_replaced(&sim.map(), node) {
        let statuses = client.statuses().await;
        let is_down = statuses.iter().all(|status| status.node != node);
        let edit = match is_down && is_first_request {
            true => Edit::PresumeDead(node),
            false => Edit::DrainNode(node),
        };
        if is_down && !is_first_request {
            sim.reach("operators: a node fell silent while it was removed");
        }
        let editing = client.try_edit(&edit);
        let result = sim.at_most(Duration::from_secs(4), editing).await;
        // A node that has not heard of the forced removal yet may refuse to repeat it.
        if let Some(Err(error)) = result.as_ref().filter(|_| !sim.world().host(node).is_forced_out)
        {
            sim.tell(format_args!("{node} is not removed: {error}"));
            return Ok(false);
        }
        force_if_told_to(sim, &mut client, node, &mut calm_at).await?;
        // Another operator's forced removal can leave this node's replicas with nowhere to go.
        let map = sim.map();
        let was_forced = sim.world().hosts.iter().any(|host| host.is_forced_out);
        if was_forced && map.node_ids().filter(|it| map.membership(*it).stays()).count() < 3 {
            let _ = add_node(sim, &mut client).await;
        }
        // Sometimes the command is interrupted, and given again.
        is_first_request = (is_first_request && result.is_none()) || client.random.percent(25);
        sim.sleep(POLL_EVERY).await;
    }
    Ok(true)
}

/// A replica keeps waiting for a dead node that it had no time to exclude, or that was its ally. The command
/// says so, and this operator knows that the dead node's disk is the only bad one. It first waits for long
/// enough to show that the group cannot do without its help. The run goes on, but fails at its end.
async fn force_if_told_to(
    sim: &Sim,
    client: &mut Client<'_>,
    node: NodeId,
    calm_at: &mut Duration,
) -> Checked {
    let waiting = sim.groups_that_await(node);
    if waiting.is_empty() || sim.is_stormy() {
        *calm_at = sim.now();
    } else if *calm_at + 2 * sim.scenario.settings.presumed_dead_after <= sim.now() {
        sim.tell(format_args!("{node} is to be removed by force, for the sake of {waiting:?}"));
        sim.reach("operators: told to force the removal of a dead node");
        for group in waiting {
            let issue = exclusions::cause_of_wait(sim, group, node)?;
            sim.world().known_issues.insert(issue);
        }
        sim.world().host(node).is_forced_out = true;
        let request = Request::ForceRemoval { node, may_lose: BTreeSet::new() };
        sim.ask(client.random.pick(&sim.nodes()), request, POLL_EVERY).await;
    }
    Ok(())
}
