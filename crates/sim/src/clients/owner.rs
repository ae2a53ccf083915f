//! The simulated owner of one launch. It launches, follows the output, perhaps cancels, and checks
//! the outcome.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, join, select, try_join3};
use serde_json::Value;
use waypoint_place::launchers::{Launcher, LauncherCommand, LauncherState, LauncherTag, Sighting};
use waypoint_place::{
    Cancellation, Command, Difference, Era, InspectQuery, KnownLaunch, LaunchKey, NewLaunch,
    OnFailure, Outcome, PlaceId, Rejection, Reply, Report, Standing, Terms, Tracing,
};

use super::batches::{CANCELLED_BATCH, KEPT_BATCH};
use super::{Client, Ledger};
use crate::check::launch::{Launched, Mark};
use crate::check::{Checked, require};
use crate::check::{losses, output};
use crate::programs;
use crate::random::Random;
use crate::sim::Sim;
use crate::workloads::{Draw, Ending, Plan};

/// The storm is divided among this many releases of each program.
const RELEASES: u64 = 3;
/// How long after the storm an owner still hopes for a replica that may have been destroyed.
const SALVAGE_TIMEOUT: Duration = Duration::from_secs(30);
const CLOSED_ONE_IN: u128 = 11;

pub struct Order {
    pub key: LaunchKey,
    registrar: PlaceId,
    /// The place where the launch starts.
    pub home: PlaceId,
    plan: Plan,
    pub due: Duration,
    version: u64,
}

impl Order {
    pub fn ends_by_itself(&self) -> bool {
        !matches!(self.plan.ending, Ending::Never)
    }

    fn may_lose_both_places(&self, sim: &Sim) -> bool {
        sim.scenario.may_lose(self.home) && sim.scenario.may_lose(self.registrar)
    }

    /// Whether a second place was lost before the cluster had recovered from the first, and the
    /// launch's registrar was one of them. Only that can hide a launch.
    fn may_be_hidden(&self, sim: &Sim) -> bool {
        let map = sim.map();
        map.places.iter().any(|place| place.hides_launches) && sim.scenario.may_lose(self.registrar)
    }

    /// The same promises are asked of a traced launch as of any other.
    fn tracing(&self, sim: &Sim) -> Tracing {
        let all = [Tracing::Off, Tracing::Path, Tracing::Memory];
        all[if sim.scenario.is_watched { self.due.as_micros() as usize % all.len() } else { 0 }]
    }
}

/// Launches come in bursts, so that their agents meet.
pub fn draw_orders(sim: &Sim) -> Vec<Order> {
    let mut random = sim.random();
    let storm_us = sim.scenario.storm.as_micros() as u64;
    let bursts: Vec<u64> =
        (0..random.number(1..=12)).map(|_| random.number(0..=storm_us)).collect();
    let cancelled_percent = random.pick(&[0, 0, 30]);
    let draw = |number| {
        let burst_us = random.pick(&bursts);
        let due = Duration::from_micros(burst_us) + random.millis(1..=500);
        let batch = if random.percent(cancelled_percent) { CANCELLED_BATCH } else { KEPT_BATCH };
        let key = LaunchKey { batch: batch.into(), id: format!("launch-{number}").into() };
        draw_order(sim, &mut random, key, due, burst_us * RELEASES / (storm_us + 1))
    };
    (0..sim.scenario.launches).map(draw).collect()
}

fn draw_order(
    sim: &Sim,
    random: &mut Random,
    key: LaunchKey,
    due: Duration,
    version: u64,
) -> Order {
    let (workload, start) = (random.pick(&sim.scenario.workloads), random.pick(&sim.open_places()));
    let (lasting, retiring) = sim.scenario.place_names.split_at(sim.places().len());
    let (places, closed) = lasting.split_at(sim.open_places().len());
    let mut draw = Draw { random, places, closed: closed.first(), retiring, start };
    let (plan, home) = (workload(&mut draw), draw.start);
    let registrar = sim.scenario.map.directory().registrar_of(&key);
    Order { registrar, home, key, plan, due, version }
}

pub async fn own(sim: &Sim, ledger: &Ledger, order: &Order) -> Checked {
    let Order { key: LaunchKey { id, .. }, plan, .. } = order;
    let name = plan.source.name;
    let owned = async {
        sim.sleep(order.due.saturating_sub(sim.now())).await;
        let (registrar, home) = (order.registrar.0, order.home.0);
        sim.tell(format_args!(
            "{id}: {name} {}, registrar {registrar}, home {home}",
            plan.arguments
        ));
        if matches!(plan.ending, Ending::Castaway) {
            let children = plan.arguments[1].as_array().map_or(0, Vec::len);
            ledger.castaways.borrow_mut().insert(id.clone(), children);
        }
        let Some(reply) = launch_first(sim, order).await? else {
            ledger.refused.borrow_mut().insert(id.clone());
            return Ok(());
        };
        if reply == Reply::Rejected(Rejection::Lost) && order.may_be_hidden(sim) {
            // The audit fails if this refused launch has left any mark.
            sim.reach("loss: a launch was refused by its registrar's stand-in");
            ledger.refused.borrow_mut().insert(id.clone());
            return Ok(());
        }
        require!(reply == Reply::Done, "the launch was answered with {reply:?}");
        sim.tell(format_args!("{id} is acknowledged"));
        ledger.acknowledged.borrow_mut().insert(order.key.clone());
        let has_cancelled = Cell::new(false);
        let judge = async {
            let outcome = follow_and_mend(sim, ledger, order).await?;
            let is_batch_cancelled =
                &*order.key.batch == CANCELLED_BATCH && ledger.has_cancelled_batch.get();
            judge(sim, order, &outcome, has_cancelled.get() || is_batch_cancelled)
        };
        try_join3(judge, cancel(sim, order, &has_cancelled), launch_again(sim, order))
            .await
            .map(drop)
    };
    owned.await.map_err(|violation| format!("{id} ({name}): {violation}"))
}

/// Sometimes the launcher is closed while its launch is under way. From then on the home must either have
/// the launch, or never get it, in which case this returns `None`.
async fn launch_first(sim: &Sim, order: &Order) -> Result<Option<Reply>, String> {
    let tag = LauncherTag { id: order.key.id.clone(), name: None, attempt: 0 };
    let launching = launch_as(sim, order, order.home, order.version, Some(tag.clone()));
    let is_at_risk = sim.scenario.may_lose(order.home) || sim.scenario.may_lose(order.registrar);
    if is_at_risk || !order.due.as_micros().is_multiple_of(CLOSED_ONE_IN) {
        return Ok(Some(launching.await));
    }
    let closing = async {
        let mut client = Client::new(sim);
        sim.sleep(client.random.millis(1..=30)).await;
        let closed =
            Sighting::of(Launcher { state: LauncherState::Closed, ..Launcher::begun(tag) });
        let learn =
            LauncherCommand::Learn { batch: order.key.batch.clone(), sightings: vec![closed] };
        client.command(order.registrar, learn.into()).await;
        let query = InspectQuery::Launch { launch: order.key.clone(), agents: Vec::new() };
        client.command(order.home, Command::Inspect(Box::new(query))).await
    };
    match join(launching, closing).await {
        (Reply::Done | Reply::Rejected(Rejection::LauncherClosed), Reply::View(_)) => {
            sim.reach("launcher: closed after its launch was claimed");
            Ok(Some(Reply::Done))
        }
        (Reply::Rejected(Rejection::LauncherClosed), Reply::Rejected(Rejection::NoSuchLaunch)) => {
            sim.reach("launcher: closed before its launch was claimed");
            Ok(None)
        }
        (reply, at_home) => {
            Err(format!("its closed launcher got {reply:?}, and its home said {at_home:?}"))
        }
    }
}

async fn launch(sim: &Sim, order: &Order, home: PlaceId, version: u64) -> Reply {
    launch_as(sim, order, home, version, None).await
}

async fn launch_as(
    sim: &Sim,
    order: &Order,
    home: PlaceId,
    version: u64,
    launcher: Option<LauncherTag>,
) -> Reply {
    let Order { key, plan, .. } = order;
    let code = programs::release(plan.source, version);
    let terms = Terms {
        launch: key.clone(),
        home,
        program: code.manifest.hash(),
        limits: plan.limits,
        tables: None,
        tracing: order.tracing(sim),
        on_failure: plan.on_failure,
        options: Vec::new(),
    };
    let rest = plan.arguments.as_array().into_iter().flatten().cloned();
    let arguments: Value = std::iter::once(Value::from(&*key.id)).chain(rest).collect();
    let launch = NewLaunch::new(Arc::new(terms), arguments.to_string().into());
    let launch = NewLaunch { launcher: launcher.map(Arc::new), ..launch };
    Client::new(sim).command_with_code(order.registrar, Command::Launch(launch), Some(&code)).await
}

/// If a launch's home and its registrar are both lost, the stand-in knows nothing of it until one of
/// their old replicas has named it.
pub fn is_record_lost(sim: &Sim, order: &Order, reply: &Reply) -> bool {
    order.may_lose_both_places(sim)
        && order.may_be_hidden(sim)
        && matches!(reply, Reply::Rejected(Rejection::Lost | Rejection::NoSuchLaunch))
}

/// A second launch under the same id must change nothing. If it names a newer release or another
/// first place, it must be refused.
async fn launch_again(sim: &Sim, order: &Order) -> Checked {
    let mut random = sim.random();
    if !random.percent(20) {
        return Ok(());
    }
    sim.sleep(random.millis(1..=5000)).await;
    sim.reach("client: launched a duplicate");
    // A batch that has run only at lost places cannot be told from a new one.
    let home = if order.may_lose_both_places(sim) || random.percent(30) {
        order.home
    } else {
        random.pick(&sim.open_places())
    };
    let version = (order.version + random.number(0..=1)) % RELEASES;
    let expected = match (home == order.home, version == order.version) {
        (true, true) => Reply::Done,
        (true, false) => Reply::Rejected(Rejection::Conflict(Difference::Source)),
        (false, _) => Reply::Rejected(Rejection::Conflict(Difference::Place)),
    };
    let reply = launch(sim, order, home, version).await;
    let may_be_unknown = order.may_lose_both_places(sim) && order.may_be_hidden(sim);
    let is_right = reply == expected || (may_be_unknown && reply == Reply::Done);
    require!(is_right, "its repeat was answered with {reply:?}");
    let reply = Client::new(sim).command(order.registrar, Command::Locate(order.key.clone())).await;
    let is_right = reply == Reply::Home(order.home) || is_record_lost(sim, order, &reply);
    require!(is_right, "its registrar gives its home as {reply:?}");
    Ok(())
}

async fn cancel(sim: &Sim, order: &Order, has_cancelled: &Cell<bool>) -> Checked {
    let mut client = Client::new(sim);
    let reasons = match order.plan.ending {
        Ending::Never => &[Cancellation::Killed][..],
        Ending::Unwinds { is_killed: true } => &[Cancellation::Requested, Cancellation::Killed],
        Ending::Unwinds { is_killed: false } => &[Cancellation::Requested],
        _ if client.random.percent(10) => &[Cancellation::Requested],
        _ => &[],
    };
    for reason in reasons {
        sim.sleep(client.random.millis(1..=5000)).await;
        sim.tell(format_args!("{} is to be cancelled: {reason:?}", order.key.id));
        has_cancelled.set(true);
        send_cancel(sim, &mut client, order, *reason).await?;
    }
    Ok(())
}

async fn send_cancel(
    sim: &Sim,
    client: &mut Client<'_>,
    order: &Order,
    reason: Cancellation,
) -> Checked {
    let command = Command::cancelling(order.key.clone(), reason);
    let mut reply = ask_home(sim, client, order, command.clone()).await;
    let is_stored = |reply: &Reply| matches!(reply, Reply::Done | Reply::Unheard(_));
    if is_stored(&reply) && sim.scenario.may_lose(order.home) {
        // As the server does, tell a second place, and then whichever place answers for the home by now.
        let known = KnownLaunch::new(order.key.clone(), order.home);
        let witness = Command::Witness(KnownLaunch { cancellation: Some(reason), ..known });
        client.command(sim.places()[0], witness).await;
        reply = ask_home(sim, client, order, command).await;
    }
    let is_right = is_stored(&reply) || is_record_lost(sim, order, &reply);
    require!(is_right, "its cancel was answered with {reply:?}");
    Ok(())
}

/// A node with an old map may pass the command to a replica of the lost home that never had the launch.
/// The server avoids that by asking the registrar first, since its reply brings the newer map. So the
/// answer "no such launch" counts only if it comes from a node that has just done so.
async fn ask_home(sim: &Sim, client: &mut Client<'_>, order: &Order, command: Command) -> Reply {
    let mut changes_when_located = None;
    loop {
        let reply = client.command(order.home, command.clone()).await;
        if reply != Reply::Rejected(Rejection::NoSuchLaunch)
            || !sim.scenario.may_lose(order.home)
            || changes_when_located == Some(client.node_changes)
        {
            return reply;
        }
        client.command(order.registrar, Command::Locate(order.key.clone())).await;
        changes_when_located = Some(client.node_changes);
    }
}

async fn follow_and_mend(
    sim: &Sim,
    ledger: &Ledger,
    order: &Order,
) -> Result<Arc<Outcome>, String> {
    let following = pin!(follow(sim, ledger, order));
    if order.plan.on_failure == OnFailure::Fail {
        return following.await;
    }
    let (Order { home, key, plan, version, .. }, mended) = (order, Default::default());
    let mending = pin!(super::mender::mend(sim, *home, key, plan.source, *version, &mended));
    let outcome = match select(following, mending).await {
        Either::Left((outcome, _)) => outcome?,
        Either::Right((verdict, following)) => {
            verdict?;
            following.await?
        }
    };
    for failure in losses::reports(&outcome).map(|report| &report.failure) {
        let was_held = mended.borrow().contains(&failure.message);
        require!(!was_held, "a held failure became final: {}", failure.traceback);
    }
    Ok(outcome)
}

/// Reads the output as it comes. What has been read can never be taken back, unless the home is lost.
/// An acknowledged launch must get an outcome in any case.
async fn follow(sim: &Sim, ledger: &Ledger, order: &Order) -> Result<Arc<Outcome>, String> {
    let (mut client, mut read) = (Client::new(sim), String::new());
    loop {
        let from = read.len() as u64;
        let command = Command::Follow { launch: order.key.clone(), from, notes_from: u64::MAX };
        let reply = ask_home(sim, &mut client, order, command).await;
        if is_record_lost(sim, order, &reply) {
            sim.reach("loss: only an old replica knows of a launch");
            // If no such replica is left, the owner repeats the launch, as the runbook says.
            if sim.has_lost_remains() && sim.now() > sim.scenario.storm + SALVAGE_TIMEOUT {
                sim.reach("loss: a launch that had left no trace was repeated");
                let reply = launch(sim, order, order.home, order.version).await;
                // `launch_again` may have taken the id meanwhile.
                let taken = Reply::Rejected(Rejection::Conflict(Difference::Source));
                require!(
                    reply == Reply::Done || reply == taken,
                    "its repeat was answered with {reply:?}"
                );
            }
            sim.sleep(client.random.millis(100..=1000)).await;
            continue;
        }
        let Reply::Progress { output, outcome, .. } = reply else {
            return Err(format!("it was acknowledged, and now the answer is {reply:?}"));
        };
        // If the home was lost, the output that survives need not continue what has been read.
        let is_home_lost = matches!(sim.map().standing(order.home), Some(Standing::Lost { .. }));
        let salvaged = outcome.as_ref().filter(|it| is_home_lost && losses::is_written_off(it));
        let new_lines = match &outcome {
            Some(outcome) if outcome.may_lack_output() => {
                losses::unread_lines(&read, &outcome.output)?
            }
            _ => output.lines().collect(),
        };
        for line in new_lines {
            let mark = Mark::parse(line)?;
            let place = sim.scenario.place_names.iter().position(|name| name == mark.place);
            let place = PlaceId(place.ok_or(format!("`{line}` names no place"))? as u32);
            ledger.tickets(place).taken(mark.ticket, 0, &format!("{} {line}", order.key.id))?;
        }
        let has_gaps = salvaged.is_some();
        read += &output;
        if let Some(outcome) = outcome {
            output::check_order(&outcome)?;
            if !has_gaps {
                output::check_stream(&read, &outcome)?;
            }
            ledger.note_outcome(&outcome)?;
            if sim.scenario.may_lose(order.home) {
                let is_early = sim.map().directory().era() == Era(0);
                ledger.at_risk.borrow_mut().insert(order.key.clone(), (order.home, is_early));
            }
            return Ok(outcome);
        }
    }
}

pub fn judge(sim: &Sim, order: &Order, outcome: &Outcome, may_be_cancelled: bool) -> Checked {
    let result = outcome.result.as_ref().map_err(|report| &report.failure.kind);
    sim.tell(format_args!("{} has ended: {result:?}", order.key.id));
    sim.reach(match result {
        Ok(_) => "launch: returned",
        Err(kind) if kind == "Cancelled" => "launch: was cancelled",
        Err(_) => "launch: failed",
    });
    let is_unborn = |report: &Report| report.failure.message.ends_with("refused it: retired");
    if sim.scenario.retiring.contains(&order.home)
        && outcome.result.as_ref().is_err_and(|report| is_unborn(report))
    {
        sim.reach("launch: its first place had retired");
        require!(outcome.output.is_empty(), "it was refused, and printed {}", outcome.output);
        return Ok(());
    }
    // The audit checks such a launch later, against the tables.
    if matches!(order.plan.ending, Ending::Castaway) {
        let may_lose_home = sim.scenario.may_lose(order.home);
        require!(may_lose_home || !losses::has_lost_its_home(outcome), "its home was not lost");
        for report in losses::reports(outcome).filter(|it| it.failure.kind == "PlaceLost") {
            sim.reach(match (losses::is_written_off(outcome), report.failure.frames.is_empty()) {
                _ if losses::has_lost_its_home(outcome) => "loss: reported, for its home was lost",
                (true, _) => "loss: stopped, for letters were lost",
                (false, true) => "loss: an agent was reported",
                (false, false) => "loss: an agent was reported with its state",
            });
        }
        return Ok(());
    }
    let Order { plan, version, .. } = order;
    let places = &sim.scenario.place_names;
    Launched { plan, version: *version, places, may_be_cancelled }.check(outcome)
}
