//! Disk faults: a disk is slow, hangs, fills up, is wiped, or is rolled back to an old copy.

use std::time::Duration;

use waypoint_node::{BlobKey, Room, Stored};
use waypoint_place::Standing;

use super::{Strike, restart};
use crate::check::{Checked, failover};
use crate::world::Stop;

pub async fn slow_disk(mut strike: Strike<'_>) -> Checked {
    let slowness = strike.random.millis(10..=4000) / strike.sim.scenario.haste;
    strike.sim.world().host(strike.victim).disk.slowness += slowness;
    strike.last().await;
    strike.sim.world().host(strike.victim).disk.slowness -= slowness;
    Ok(())
}

/// Hangs the victim's disk, or sometimes every node's, as if they shared one disk.
pub async fn hang_disk(mut strike: Strike<'_>) -> Checked {
    let sim = strike.sim;
    let victims = if strike.random.percent(20) { sim.nodes() } else { vec![strike.victim] };
    victims.iter().for_each(|victim| sim.world().hang_disk(*victim));
    strike.last().await;
    victims.iter().for_each(|victim| sim.world().release_disk(*victim));
    Ok(())
}

pub async fn hang_disk_until_failover(strike: Strike<'_>) -> Checked {
    let (sim, victim) = (strike.sim, strike.victim);
    // A replica that has just started needs an answer from both others, so it cannot replace one.
    let has_recovered = |node| sim.world().host(node).status().is_some_and(|it| it.recovering == 0);
    if !sim.nodes().into_iter().all(has_recovered) {
        return Ok(());
    }
    sim.world().hang_disk(victim);
    sim.sleep(failover::WITHIN).await;
    failover::check_is_replaced(sim, victim)?;
    sim.reach("hung disk: places failed over in time");
    strike.last().await;
    sim.world().release_disk(victim);
    Ok(())
}

/// Fills the victim's disk, or sometimes every node's, as if they shared one disk.
pub async fn fill_disk(mut strike: Strike<'_>) -> Checked {
    let sim = strike.sim;
    let victims = if strike.random.percent(25) { sim.nodes() } else { vec![strike.victim] };
    for _ in 0..=strike.random.below(2) {
        let room = strike.random.pick(&[Room::Short, Room::Full]);
        victims.iter().for_each(|victim| sim.world().set_room(*victim, room));
        strike.last().await;
    }
    victims.iter().for_each(|victim| sim.world().set_room(*victim, Room::Plenty));
    Ok(())
}

pub async fn wipe(strike: Strike<'_>) -> Checked {
    replace_disk(strike, Stored::default()).await
}

/// A backup is taken now, and restored later.
pub async fn roll_back(mut strike: Strike<'_>) -> Checked {
    let backup = strike.sim.world().host(strike.victim).disk.durable.clone();
    strike.sim.sleep(strike.random.millis(5..=5000) / strike.sim.scenario.haste).await;
    replace_disk(strike, backup).await
}

/// The victim stays down until its replicas have been rebuilt, unless that takes too long. Its disk does
/// not count as bad meanwhile, so another may be. It comes back with an intact, empty or old disk.
pub async fn stay_down_until_replaced(mut strike: Strike<'_>) -> Checked {
    const POLL_EVERY: Duration = Duration::from_millis(20);
    let (sim, victim) = (strike.sim, strike.victim);
    let backup = sim.world().host(victim).disk.durable.clone();
    sim.sleep(strike.random.millis(5..=2000) / sim.scenario.haste).await;
    if sim.world().host(victim).life().is_none() {
        return Ok(());
    }
    sim.world().stop(victim, strike.random.pick(&[Stop::Killed, Stop::PowerLost]))?;
    sim.tell(format_args!("{victim} stops for long"));
    let is_replaced = || sim.map().groups_at(victim).next().is_none();
    let replacement = async {
        while !is_replaced() {
            sim.sleep(POLL_EVERY).await;
        }
    };
    sim.at_most(Duration::from_secs(12) / sim.scenario.haste, replacement).await;
    if is_replaced() && sim.map().down.contains(&victim) {
        sim.reach("replacement: a node that stayed down was replaced");
    }
    let is_still_down = sim.world().host(victim).life().is_none();
    if is_still_down && is_within_the_fault_model(&strike) && strike.random.percent(60) {
        let contents = if strike.random.percent(50) { backup } else { Stored::default() };
        spoil(&mut strike, contents);
        sim.reach("replacement: a node came back with a bad disk");
    }
    sim.tell(format_args!("{victim} starts"));
    sim.world().start(victim)
}

pub(super) async fn replace_disk(mut strike: Strike<'_>, contents: Stored) -> Checked {
    let (sim, victim) = (strike.sim, strike.victim);
    if sim.world().host(victim).life().is_none() || !is_within_the_fault_model(&strike) {
        return Ok(());
    }
    for place in sim.places_and_registries() {
        let mut world = sim.world();
        let host = world.host(victim);
        if let Some(applied) = host.node().and_then(|it| it.with_replica(place, |index, _| index)) {
            host.disk.owed.push((place, applied.min(host.disk.last_index(place.into()))));
        }
    }
    sim.world().stop(victim, strike.random.pick(&[Stop::Killed, Stop::PowerLost]))?;
    spoil(&mut strike, contents);
    sim.tell(format_args!("{victim} stops, and its disk is replaced"));
    if sim.scenario.moves_replicas()
        && sim.world().hosts.iter().filter(|it| it.disk.is_bad).count() > 1
    {
        sim.reach("disk: bad beside another while replicas may move");
    }
    strike.last().await;
    sim.tell(format_args!("{victim} starts"));
    sim.world().start(victim)?;
    while strike.random.percent(40) {
        sim.sleep(strike.random.millis(1..=200) / sim.scenario.haste).await;
        if !sim.is_stormy() || !sim.world().host(victim).disk.is_bad {
            break;
        }
        sim.reach("disk: a bad one restarted before it had caught up");
        restart(sim, victim, Stop::PowerLost, Duration::ZERO).await?;
    }
    Ok(())
}

fn spoil(strike: &mut Strike<'_>, contents: Stored) {
    let (map, mut world) = (strike.sim.map(), strike.sim.world());
    let disk = &mut world.host(strike.victim).disk;
    let Stored { groups, blobs, .. } = std::mem::replace(&mut disk.durable, contents);
    (disk.is_bad, disk.was_spoiled) = (true, true);
    // The whole machine may have been replaced or restored.
    disk.watermark.take_if(|_| strike.random.percent(30));
    disk.has_lost_remains |= map.place_ids().any(|place| {
        matches!(map.standing(place), Some(Standing::Lost { .. }))
            && (groups.contains_key(&place.into()) || blobs.contains_key(&BlobKey::Salvage(place)))
    });
}

/// Of a place's three disks, only one at a time may be bad.
fn is_within_the_fault_model(strike: &Strike<'_>) -> bool {
    if strike.sim.scenario.moves_replicas() {
        return strike.sim.may_spoil_disk(strike.victim);
    }
    let map = &strike.sim.scenario.map;
    map.groups_at(strike.victim).all(|place| {
        let others = map.replicas(place).iter().filter(|node| **node != strike.victim);
        others.filter(|node| !strike.sim.world().host(**node).disk.is_bad).count() >= 2
    })
}

/// The victim is given an older or a newer `cluster.json`, and starts with its disk or an empty one.
pub async fn replace_description(mut strike: Strike<'_>) -> Checked {
    strike.sim.world().replace_description(strike.victim, &mut strike.random);
    if strike.random.percent(50) { wipe(strike).await } else { super::process::crash(strike).await }
}
