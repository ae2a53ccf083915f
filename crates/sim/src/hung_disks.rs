//! Tests of failover when a disk hangs, and of slow disks and pauses that must not be mistaken for
//! that.

use std::time::Duration;

use futures_util::future::try_join_all;
use waypoint_node::{NodeId, Request, Response};
use waypoint_place::{Command, PlaceId};

use crate::check::{Checked, failover, require};
use crate::scenario::Scenario;
use crate::sim::Sim;
use crate::world::Host;

const VICTIM: NodeId = NodeId(0);
const GATEWAY: NodeId = NodeId(3);
const SECOND: Duration = Duration::from_secs(1);

fn run(script: impl AsyncFnOnce(&Sim) -> Checked) {
    let sim = &Sim::unobserved(Scenario::calm(5));
    let told = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(5 * SECOND).await;
        script(sim).await
    });
    assert_eq!(told, Ok(()));
}

fn write_to(place: PlaceId) -> Request {
    Request::Command { place, command: Command::OpenSession }
}

/// Writes to every place, over and over, and requires each write to be confirmed within `limit`.
async fn keep_writing(sim: &Sim, duration: Duration, limit: Duration) -> Checked {
    let end = sim.now() + duration;
    let writer = async |place| {
        while sim.now() < end {
            let response = sim.ask(GATEWAY, write_to(place), limit).await;
            require!(matches!(response, Some(Response::Reply(_))), "{place:?} gave {response:?}");
            sim.sleep(SECOND / 20).await;
        }
        Ok(())
    };
    try_join_all(sim.places().into_iter().map(writer)).await.map(drop)
}

fn count_elections(sim: &Sim) -> u64 {
    sim.world().hosts.iter().filter_map(Host::status).map(|status| status.counters.elections).sum()
}

#[test]
fn writes_go_on_while_a_leaders_disk_hangs_and_the_node_returns_afterwards() {
    run(async |sim| {
        sim.world().hang_disk(VICTIM);
        keep_writing(sim, 20 * SECOND, 4 * SECOND).await?;
        let status = sim.ask(GATEWAY, Request::PeerStatus(VICTIM), SECOND).await;
        let says_why = matches!(&status, Some(Response::Status(it)) if it.is_disk_hung);
        require!(says_why, "its status is {status:?}");
        let response = sim.ask(VICTIM, write_to(PlaceId(2)), SECOND).await;
        require!(response == Some(Response::DiskHung), "it gave a client {response:?}");

        sim.world().release_disk(VICTIM);
        keep_writing(sim, 10 * SECOND, SECOND).await?;
        require!(sim.world().host(VICTIM).places_led() == 1, "it did not get its place back");
        Ok(())
    });
}

#[test]
fn an_idle_place_fails_over_when_its_leaders_disk_hangs() {
    run(async |sim| {
        sim.world().hang_disk(VICTIM);
        sim.sleep(failover::WITHIN).await;
        failover::check_is_replaced(sim, VICTIM)
    });
}

#[test]
fn a_disk_that_takes_a_second_and_a_half_for_each_sync_causes_no_election() {
    run(async |sim| {
        let elections = count_elections(sim);
        sim.world().host(VICTIM).disk.slowness = 3 * SECOND / 2;
        keep_writing(sim, 60 * SECOND, 5 * SECOND).await?;
        require!(count_elections(sim) == elections, "leaders changed");
        Ok(())
    });
}

#[test]
fn a_disk_that_takes_four_seconds_for_each_sync_loses_its_leads_once() {
    run(async |sim| {
        sim.world().host(VICTIM).disk.slowness = 4 * SECOND;
        keep_writing(sim, 10 * SECOND, 5 * SECOND).await?;
        let elections = count_elections(sim);
        keep_writing(sim, 60 * SECOND, SECOND).await?;
        require!(count_elections(sim) == elections, "leaders went on changing");
        Ok(())
    });
}

#[test]
fn a_stall_of_every_disk_at_once_causes_no_election() {
    run(async |sim| {
        let elections = count_elections(sim);
        sim.nodes().into_iter().for_each(|node| sim.world().hang_disk(node));
        try_join_all(sim.places().into_iter().map(async |place| {
            let response = sim.ask(GATEWAY, write_to(place), 10 * SECOND).await;
            require!(response.is_none(), "a write without a disk got {response:?}");
            Ok(())
        }))
        .await?;
        sim.nodes().into_iter().for_each(|node| sim.world().release_disk(node));
        sim.sleep(SECOND / 10).await;
        keep_writing(sim, 5 * SECOND, SECOND).await?;
        require!(count_elections(sim) == elections, "leaders changed");
        Ok(())
    });
}

#[test]
fn a_node_that_was_paused_does_not_blame_its_disk() {
    run(async |sim| {
        sim.world().hang_disk(VICTIM);
        sim.ask(VICTIM, write_to(PlaceId(0)), SECOND / 10).await;
        sim.world().pause(VICTIM, 10 * SECOND);
        sim.sleep(10 * SECOND + SECOND / 10).await;
        let status = sim.world().host(VICTIM).status();
        require!(status.is_some_and(|it| !it.is_disk_hung), "it counted the pause");
        Ok(())
    });
}
