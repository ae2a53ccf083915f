//! The final audit, which runs after all work has ended. The tables must hold exactly the marks
//! that were printed, and no agent, code or unused replica may be left anywhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_machine::{Answer, TableOperation};
use waypoint_node::{BlobKey, METADATA_GROUP, NodeId, Request, Response, Status};
use waypoint_place::{Command, PlaceId, Rejection, Reply, Summary};

use super::batches::{CANCELLED_BATCH, KEPT_BATCH};
use super::inspector::inspect_at_rest;
use super::table_client::read_counter;
use super::{Client, Ledger};
use crate::check::launch::Mark;
use crate::check::outcomes::have_two_copies;
use crate::check::{Checked, losses, output, require};
use crate::sim::Sim;
use crate::world::Stop;

const POLL_EVERY: Duration = Duration::from_millis(500);

pub async fn audit(sim: &Sim, ledger: &Ledger) -> Checked {
    // What clients have been told must survive a power loss on every node.
    if sim.random().percent(30) {
        sim.tell(format_args!("the power goes once more"));
        sim.nodes().into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
    }
    if sim.scenario.has_losses {
        check_salvage(sim, ledger).await?;
    }
    sim.tell(format_args!("the audit waits for every outcome to have two copies"));
    wait_until(sim, |_| have_two_copies(sim)).await;
    if sim.scenario.has_losses {
        stop_orphans(sim).await?;
    }
    wait_until(sim, |_| sim.map().down.is_empty() && !sim.map().needs_arranging()).await;
    sim.tell(format_args!("the audit waits for the places to empty"));
    wait_until(sim, |statuses| is_at_rest(sim, statuses)).await;
    if sim.scenario.is_watched {
        wait_until(sim, |statuses| is_at_rest(sim, statuses) && has_committed_its_rest(sim)).await;
        inspect_at_rest(sim, ledger).await?;
    }
    let mut client = Client::new(sim);
    let mut rows = Vec::new();
    for place in sim.places() {
        read_counter(&mut client, ledger, place).await?;
        if !sim.scenario.has_losses {
            ledger.tickets(place).check_none_is_missing()?;
        }
        rows.extend(check_marks(sim, &mut client, ledger, place).await?);
        forget_batches(sim, &mut client, place).await?;
    }
    // An added place may have taken over outcomes, and with them the code of failed agents.
    let directory = sim.map().directory();
    for place in directory.living().filter(|place| !sim.places().contains(place)) {
        forget_batches(sim, &mut client, place).await?;
    }
    if sim.scenario.has_losses {
        check_losses(ledger, &rows)?;
    }
    sim.tell(format_args!("the audit waits for the replicas to catch up and free their code"));
    let is_clean = |statuses: &[Status]| statuses.iter().all(|status| status.programs == 0);
    wait_until(sim, |statuses| is_at_rest(sim, statuses) && is_clean(statuses) && is_level(sim))
        .await;
    sim.tell(format_args!("the audit waits for retired places to leave every disk"));
    wait_until(sim, |_| sim.scenario.retiring.iter().all(|place| is_dropped(sim, *place))).await;
    if sim.scenario.moves_replicas() {
        sim.tell(format_args!("the audit waits for removed nodes to stop, and old replicas to go"));
        sim.map().removed().into_iter().try_for_each(|node| sim.world().start(node))?;
        wait_until(sim, |_| sim.map().node_ids().all(|node| has_only_its_slots(sim, node))).await;
    }
    Ok(())
}

async fn forget_batches(sim: &Sim, client: &mut Client<'_>, place: PlaceId) -> Checked {
    let of_callers = sim.scenario.kills_callers.then_some(crate::outside::BATCH);
    let of_approvers = sim.scenario.sends_approvals.then_some(super::approver::BATCH);
    for batch in [KEPT_BATCH, CANCELLED_BATCH].into_iter().chain(of_callers).chain(of_approvers) {
        let reply = client.command(place, Command::Forget(batch.into())).await;
        require!(reply == Reply::Done, "`{batch}` cannot be forgotten: {reply:?}");
    }
    Ok(())
}

/// Once every replica of a lost home has been salvaged, its launches must have the outcomes that were read
/// before the loss. Only losses that overlap excuse a change. An outcome that has then replaced a report is audited in
/// its stead.
async fn check_salvage(sim: &Sim, ledger: &Ledger) -> Checked {
    sim.tell(format_args!("the audit waits for the replicas of lost places to be salvaged"));
    let is_salvaged = |place: &PlaceId| {
        let has_copy = |node| {
            sim.world().host(node).disk.durable.blobs.contains_key(&BlobKey::Salvage(*place))
        };
        is_dropped(sim, *place) && !sim.nodes().into_iter().any(has_copy)
    };
    wait_until(sim, |_| sim.scenario.retiring.iter().all(is_salvaged)).await;
    let have_overlapped = sim.map().places.iter().any(|place| place.hides_launches);
    let mut client = Client::new(sim);
    for (launch, (home, is_early)) in ledger.at_risk.take() {
        let id = launch.id.clone();
        let follow = Command::Follow { launch, from: u64::MAX, notes_from: u64::MAX };
        let reply = client.command(home, follow).await;
        if reply == Reply::Rejected(Rejection::Lost) && have_overlapped && sim.has_lost_remains() {
            continue;
        }
        let Reply::Progress { outcome: Some(last), .. } = reply else {
            return Err(format!("{id} had an outcome, and now the answer is {reply:?}"));
        };
        let mut outcomes = ledger.outcomes.borrow_mut();
        let Some(first) = outcomes.get_mut(&id).filter(|first| **first != last) else { continue };
        if have_overlapped && losses::has_lost_its_home(first) {
            sim.reach("loss: a report was lost with its witness");
            *first = last;
        } else {
            let is_safe = !have_overlapped || (is_early && !sim.has_lost_remains());
            let is_excused = losses::has_lost_its_home(&last) && !is_safe;
            require!(is_excused, "the outcome of {id} has changed from {first:?} to {last:?}");
        }
    }
    Ok(())
}

/// The agents of a launch whose record is gone carry on, some for ever, until their batch is
/// cancelled or forgotten.
async fn stop_orphans(sim: &Sim) -> Checked {
    let mut client = Client::new(sim);
    let command = client.random.pick(&[Command::CancelBatch as fn(_) -> _, Command::Forget]);
    for place in sim.places() {
        client.command(place, Command::CancelBatch(CANCELLED_BATCH.into())).await;
        if client.command(place, command(KEPT_BATCH.into())).await != Reply::Done {
            let reply = client.command(place, Command::CancelBatch(KEPT_BATCH.into())).await;
            require!(reply == Reply::Done, "a batch's cancel was answered with {reply:?}");
        }
    }
    Ok(())
}

fn check_losses(ledger: &Ledger, rows: &[String]) -> Checked {
    let mut by_launch: BTreeMap<&str, Vec<&str>> = BTreeMap::new();
    for (id, line) in rows.iter().filter_map(|row| row.split_once(' ')) {
        by_launch.entry(id).or_default().push(line);
    }
    for (id, children) in ledger.castaways.borrow().iter() {
        let rows = by_launch.remove(&**id).unwrap_or_default();
        let checked = ledger.outcomes.borrow().get(id).map_or(Ok(()), |outcome| {
            losses::check_none_is_doubled(&rows)?;
            output::check_causes(outcome, &rows)?;
            losses::check_castaways(outcome, &rows, *children)
        });
        checked.map_err(|violation| format!("{id}: {violation}"))?;
    }
    Ok(())
}

async fn wait_until(sim: &Sim, condition: impl Fn(&[Status]) -> bool) {
    loop {
        let mut statuses = Vec::new();
        for node in sim.nodes() {
            if let Some(Response::Status(status)) = sim.ask(node, Request::Status, POLL_EVERY).await
            {
                statuses.push(*status);
            }
        }
        if statuses.len() == sim.nodes().len() && condition(&statuses) {
            return;
        }
        sim.sleep(POLL_EVERY).await;
    }
}

/// Every place is led, by its preferred node alone, and holds nothing but rows.
fn is_at_rest(sim: &Sim, statuses: &[Status]) -> bool {
    let (map, mut led_places) = (sim.map(), 0);
    for status in statuses {
        for led in status.led.iter().filter(|led| led.place != METADATA_GROUP) {
            if !is_empty(led.summary) || map.replicas(led.place).first() != Some(&status.node) {
                return false;
            }
            led_places += 1;
        }
    }
    let added = map.place_ids().filter(|place| sim.is_added(*place)).count();
    led_places == sim.places_and_registries().len() + added
        && statuses.iter().all(|status| status.recovering == 0)
}

fn is_empty(summary: Summary) -> bool {
    summary == Summary { capacity: summary.capacity, rows: summary.rows, ..Summary::default() }
}

/// A status includes what a leader has yet to commit, but an inspect query shows only committed
/// state.
fn has_committed_its_rest(sim: &Sim) -> bool {
    sim.places().into_iter().all(|place| {
        let (leader, mut world) = (sim.map().replicas(place)[0], sim.world());
        let replica = world
            .host(leader)
            .node()
            .and_then(|node| node.with_replica(place, |_, it| it.summary()));
        replica.is_some_and(is_empty)
    })
}

fn has_only_its_slots(sim: &Sim, node: NodeId) -> bool {
    let (map, mut world) = (sim.map(), sim.world());
    let host = world.host(node);
    match map.removed().contains(&node) {
        // A removed node can learn of its removal only from a remaining node that is in its map.
        true => {
            host.node().is_none_or(|it| it.map().node_ids().all(|it| map.removed().contains(&it)))
        }
        false => host.disk.durable.groups.keys().all(|it| map.replicas(it.place()).contains(&node)),
    }
}

fn is_dropped(sim: &Sim, place: PlaceId) -> bool {
    sim.nodes().into_iter().all(|node| {
        let mut world = sim.world();
        let host = world.host(node);
        let is_in_memory =
            host.node().is_some_and(|node| node.with_replica(place, |_, _| ()).is_some());
        !is_in_memory && !host.disk.durable.groups.contains_key(&place.into())
    })
}

/// Every replica has all of its place's log on its disk.
fn is_level(sim: &Sim) -> bool {
    sim.places_and_registries().into_iter().all(|place| {
        let map = sim.map();
        let replicas = map.replicas(place).iter();
        let ends = replicas.map(|node| sim.world().host(*node).disk.last_index(place.into()));
        ends.collect::<BTreeSet<u64>>().len() == 1
    })
}

/// A mark's row and its line come from one step, so there must be both or neither, and one of each.
/// Gives all the rows.
async fn check_marks(
    sim: &Sim,
    client: &mut Client<'_>,
    ledger: &Ledger,
    place: PlaceId,
) -> Result<Vec<String>, String> {
    let operations = vec![TableOperation::Scan { prefix: String::new(), after: None, limit: None }];
    let command = Command::Table { name: "marks".into(), operations, once: None };
    let reply = client.command(place, command).await;
    let rows = match &reply {
        Reply::Answers(answers) if let [Answer::Json(rows)] = &answers[..] => rows,
        _ => return Err(format!("a scan was answered with {reply:?}")),
    };
    let rows: Vec<(String, u64)> = serde_json::from_str(rows).map_err(|error| error.to_string())?;
    let all = rows.iter().map(|(row, _)| row.clone()).collect();
    let mut rows = BTreeMap::from_iter(rows);
    let name = &sim.scenario.place_names[place.0 as usize];
    for (id, outcome) in ledger.outcomes.borrow().iter() {
        for line in outcome.output.lines() {
            if Mark::parse(line)?.place == name {
                let times = rows.remove(&format!("{id} {line}")).unwrap_or(0);
                require!(times == 1, "{id} printed `{line}`, which took effect {times} times");
            }
        }
    }
    rows.retain(|row, _| !may_be_unprinted(ledger, row));
    require!(rows.is_empty(), "{name} has the rows of steps that printed nothing: {rows:?}");
    Ok(all)
}

/// Output is lost when a launch is written off.
fn may_be_unprinted(ledger: &Ledger, row: &str) -> bool {
    let id = row.split(' ').next().unwrap_or_default();
    ledger.outcomes.borrow().get(id).is_some_and(|outcome| losses::is_written_off(outcome))
}
