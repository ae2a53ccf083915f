//! A simulated operator who takes a backup during the storm, and restores it in a second world.
//!
//! There, every launch that was acknowledged before the backup must end with a right answer. While the backup
//! begins, a client also creates a *chain* of tables, one after another and each at another place. The backup must
//! not hold a link without all those before it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select, try_join, try_join_all};
use waypoint_machine::{Manifest, Module, ProgramHash};
use waypoint_node::{BackupEdit, ClusterMap, Edit, METADATA_GROUP, NodeId, Request, Response};
use waypoint_place::{BackupCommand, BackupReply, Command, Load, Name, PlaceId, Rejection, Reply};

use super::owner::{Order, is_record_lost, judge};
use super::{Client, Ledger};
use crate::Detail;
use crate::check::{Checked, require};
use crate::programs::Release;
use crate::random::Random;
use crate::scenario::{ROOMY, Scenario, node_entry};
use crate::sim::Sim;
use crate::world::Stop;

const SECOND: Duration = Duration::from_secs(1);
const RESTORE_WITHIN: Duration = Duration::from_secs(300);

pub struct Backup {
    map: Arc<ClusterMap>,
    places: BTreeMap<PlaceId, PlaceCopy>,
}

#[derive(Default)]
struct PlaceCopy {
    pieces: Vec<Bytes>,
    programs: Vec<Release>,
}

pub async fn back_up_and_restore(sim: &Sim, ledger: &Ledger, orders: &[Order]) -> Checked {
    if !sim.scenario.takes_a_backup {
        return Ok(());
    }
    // Launches come in bursts, and their agents move for a short while after one.
    let mut random = sim.random();
    let dues = Vec::from_iter(orders.iter().map(|order| order.due).chain([Duration::ZERO]));
    sim.sleep(random.pick(&dues) + random.millis(0..=300)).await;
    let links = Cell::new(0);
    let note = || ledger.acknowledged.borrow().clone();
    let (backup, acknowledged) = take_backup(sim, &mut random, &links, note).await;
    restore(sim, &mut random, &backup, links.get(), async |restored| {
        let orders = orders.iter().filter(|order| acknowledged.contains(&order.key));
        check_launches(sim, restored, orders).await
    })
}

/// Also returns what `note` gave just before the try that succeeded.
///
/// Each request goes to any node, whose map may be too old to prepare a place. That spoils many tries.
pub async fn take_backup<T>(
    sim: &Sim,
    random: &mut Random,
    links: &Cell<usize>,
    note: impl Fn() -> T,
) -> (Backup, T) {
    take_backup_via(sim, None, random, links, note).await
}

/// With a `gateway`, one node begins the backup and prepares the places, as a server does.
pub async fn take_backup_via<T>(
    sim: &Sim,
    gateway: Option<NodeId>,
    random: &mut Random,
    links: &Cell<usize>,
    note: impl Fn() -> T,
) -> (Backup, T) {
    loop {
        let noted = note();
        if let Some(backup) =
            try_backup(sim, gateway, random.number(0..=u32::MAX.into()) as u32, links).await
        {
            sim.tell(format_args!("a backup has been taken at map {}", backup.map.version));
            return (backup, noted);
        }
        sim.reach("backup: begun again");
        sim.sleep(random.millis(1..=500)).await;
    }
}

/// `check` is given the restored cluster while that is still paused.
pub fn restore(
    sim: &Sim,
    random: &mut Random,
    backup: &Backup,
    links: usize,
    check: impl AsyncFnOnce(&Sim) -> Checked,
) -> Checked {
    let nodes = (0..random.pick(&[1, 3, 4])).map(node_entry).collect();
    let map = Arc::new(backup.map.restored_on(nodes).map_err(|error| error.to_string())?);
    let scenario = Scenario { map, ..Scenario::calm(1) };
    let restored = &Sim::of(scenario, random.fork(), Detail::Nothing);
    restored.world().time_order = sim.world().time_order.for_restored();
    let checked = restored.drive(async {
        restored.nodes().into_iter().try_for_each(|node| restored.world().start(node))?;
        let checking = async {
            try_join(load(restored, backup), restart_nodes(restored)).await?;
            check_chain(sim, restored, links).await?;
            check(restored).await
        };
        let stuck = || format!("it is stuck{}", restored.world().describe_what_is_left());
        restored.at_most(RESTORE_WITHIN, checking).await.ok_or_else(stuck)?
    });
    sim.reach("backup: restored");
    checked.map_err(|violation| format!("in the restored cluster: {violation}"))
}

async fn try_backup(
    sim: &Sim,
    gateway: Option<NodeId>,
    id: u32,
    links: &Cell<usize>,
) -> Option<Backup> {
    let client = || gateway.map_or_else(|| Client::new(sim), |node| Client::at(sim, node));
    let edit = async |edit| client().try_edit(&Edit::Backup(edit)).await.ok();
    let map = edit(BackupEdit::Begin(id)).await?;
    let number = map.backup?.order.number;
    let tell = async |place, it| client().command(place, Command::Backup(it)).await;
    let cutting = async {
        let prepare = |place| tell(place, BackupCommand::Prepare(number));
        join_all(map.directory().living().map(prepare)).await;
        let map = edit(BackupEdit::Cut(id)).await?;
        sim.sleep(SECOND / 5).await;
        map.backup.is_some_and(|it| it.id == id && it.cut_version == map.version).then_some(map)
    };
    let reading = async {
        let map = select(pin!(cutting), pin!(extend_chain(sim, links))).await.factor_first().0?;
        let number = map.backup?.order.number;
        let read = async |place| Some((place, read_place(sim, place, number).await?));
        let places = join_all(map.directory().living().map(read)).await;
        Some(Backup { places: places.into_iter().collect::<Option<_>>()?, map })
    };
    let renewing = async {
        loop {
            sim.sleep(SECOND).await;
            tell(METADATA_GROUP, BackupCommand::Renew(number)).await;
        }
    };
    let backup = select(pin!(reading), pin!(renewing)).await.factor_first().0;
    // An operator who has what it came for may just leave. The audit then sees whether the copies are freed.
    if backup.is_none() || sim.random().percent(70) {
        edit(BackupEdit::End(id)).await;
    }
    backup
}

fn link(sim: &Sim, number: usize) -> (PlaceId, Name) {
    let places = sim.places();
    (places[number % places.len()], format!("link-{number}").into())
}

/// Never returns. `links` counts those that were acknowledged.
async fn extend_chain<T>(sim: &Sim, links: &Cell<usize>) -> T {
    loop {
        let (place, name) = link(sim, links.get());
        Client::new(sim).command(place, Command::CreateTable(name)).await;
        links.set(links.get() + 1);
    }
}

async fn read_place(sim: &Sim, place: PlaceId, number: u64) -> Option<PlaceCopy> {
    let mut nodes = Vec::from_iter(sim.map().members(place));
    while !nodes.is_empty() {
        let node = nodes.swap_remove(sim.random().below(nodes.len()));
        let copy = sim.at_most(3 * SECOND, read_replica(sim, node, place, number)).await.flatten();
        if copy.is_some() {
            return copy;
        }
        sim.reach("backup: turned to another replica");
    }
    None
}

async fn read_replica(sim: &Sim, node: NodeId, place: PlaceId, number: u64) -> Option<PlaceCopy> {
    let (mut copy, mut offset, mut encoding) = (PlaceCopy::default(), 0, None);
    loop {
        let (gateway, read) =
            (sim.random().pick(&sim.nodes()), Request::ReadBackup { node, place, number, offset });
        let piece = match sim.ask(gateway, read, SECOND).await {
            Some(Response::Reply(Reply::Backup(BackupReply::Piece(piece)))) => piece,
            Some(Response::Reply(Reply::Backup(BackupReply::NoCopy | BackupReply::Released))) => {
                return None;
            }
            _ => {
                sim.sleep(SECOND / 50).await;
                continue;
            }
        };
        (*encoding.get_or_insert(piece.encoding) == piece.encoding).then_some(())?;
        for program in piece.programs {
            copy.programs.push(read_program(sim, node, program, place).await?);
        }
        offset += piece.bytes.len() as u64;
        copy.pieces.push(piece.bytes);
        if piece.is_last {
            return Some(copy);
        }
    }
}

async fn read_program(
    sim: &Sim,
    node: NodeId,
    program: ProgramHash,
    from: PlaceId,
) -> Option<Release> {
    let response = sim.ask(node, Request::GetProgram { program, from }, SECOND).await?;
    let Response::Program(modules) = response else { return None };
    let modules = Vec::from_iter(modules.into_iter().flat_map(Module::from_bytes));
    Some(Release {
        manifest: Manifest { modules: modules.iter().map(Module::hash).collect() },
        modules,
    })
}

async fn load(sim: &Sim, backup: &Backup) -> Checked {
    let load_place = async |(&place, copy): (&PlaceId, &PlaceCopy)| {
        let (mut client, mut offset) = (Client::new(sim), 0);
        let command = |load| Command::Backup(BackupCommand::Load(load));
        for code in &copy.programs {
            let load = command(Load::Program(code.manifest.hash()));
            client.command_with_code(place, load, Some(code)).await;
        }
        for piece in &copy.pieces {
            let bytes = piece.clone();
            client.command(place, command(Load::Piece { offset, bytes })).await;
            offset += piece.len() as u64;
        }
        let reply = client.command(place, command(Load::Finish { size_bytes: offset })).await;
        require!(reply == Reply::Done, "the last piece of {place:?} was answered with {reply:?}");
        Ok(())
    };
    try_join_all(backup.places.iter().map(load_place)).await?;
    Client::new(sim).edit_map(Edit::Backup(BackupEdit::FinishLoading)).await.map(drop)
}

async fn restart_nodes(sim: &Sim) -> Checked {
    let mut random = sim.random();
    for _ in 0..random.below(5) {
        sim.sleep(random.millis(1..=600)).await;
        let node = random.pick(&sim.nodes());
        sim.world().stop(node, Stop::PowerLost)?;
        sim.world().start(node)?;
    }
    Ok(())
}

async fn check_chain(sim: &Sim, restored: &Sim, links: usize) -> Checked {
    let mut missing = None;
    for number in 0..=links {
        let (place, name) = link(sim, number);
        let read = Command::Table { name, operations: Vec::new(), once: None };
        match Client::new(restored).command(place, read).await {
            Reply::Rejected(Rejection::NoSuchTable(_)) => missing = missing.or(Some(number)),
            _ => {
                require!(missing.is_none(), "it has link {number}, but not {missing:?}");
            }
        }
    }
    if missing > Some(0) {
        sim.reach("backup: cut in the middle of a client's writes");
    }
    Ok(())
}

async fn check_launches(
    sim: &Sim,
    restored: &Sim,
    orders: impl Iterator<Item = &Order>,
) -> Checked {
    let statuses = || Vec::from_iter(restored.world().hosts.iter().filter_map(|it| it.status()));
    let mut client = Client::new(restored);
    let directory = restored.map().directory();
    for place in directory.living().filter(|place| Some(*place) != sim.scenario.closed) {
        client.set_capacity(place, ROOMY).await;
    }
    require!(statuses().iter().all(|it| it.counters.steps == 0), "an agent has run while paused");
    if statuses().iter().flat_map(|it| &it.led).any(|led| led.summary.in_doubt > 0) {
        sim.reach("backup: held a hop in doubt");
    }
    client.edit_map(Edit::Backup(BackupEdit::Resume)).await?;
    for order in orders.filter(|order| order.ends_by_itself()) {
        let follow =
            Command::Follow { launch: order.key.clone(), from: u64::MAX, notes_from: u64::MAX };
        let judged = loop {
            match client.command(order.home, follow.clone()).await {
                Reply::Progress { outcome: Some(it), .. } => break judge(sim, order, &it, true),
                Reply::Progress { .. } => {}
                // Only a replica of a lost place knew of it, and had yet to name it.
                reply if is_record_lost(sim, order, &reply) => break Ok(()),
                reply => break Err(format!("its home answers {reply:?}")),
            }
        };
        judged.map_err(|violation| format!("{}: {violation}", order.key.id))?;
    }
    restored.sleep(5 * SECOND).await;
    let has_halted = statuses().iter().flat_map(|it| &it.led).any(|led| led.summary.is_halted);
    require!(!has_halted, "a place has halted, so the copies do not fit together");
    Ok(())
}
