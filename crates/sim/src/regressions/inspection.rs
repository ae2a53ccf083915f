//! Inspections, which must not show the past of a deposed leader.

use waypoint_node::{Request, Response, Room};
use waypoint_place::{InspectQuery, View};

use super::*;
use crate::programs::{release, source};

#[test]
fn a_leader_that_is_cut_off_does_not_overlook_a_launch_that_its_successor_has_taken() {
    inspect_a_deposed_leader(None);
}

#[test]
fn nor_does_it_if_the_disk_of_one_follower_is_nearly_full() {
    inspect_a_deposed_leader(Some(N2));
}

fn inspect_a_deposed_leader(short_of_disk: Option<NodeId>) {
    let script = async |sim: &Sim| {
        if let Some(node) = short_of_disk {
            sim.world().set_room(node, Room::Short);
            sim.sleep(5 * SECOND).await;
        }
        require!(leads(sim, N0, PLACE), "another node leads");
        let code = release(source!("lottery"), 0);
        isolate(sim, &[N0]);
        wait_until(sim, "another node leads", || leads(sim, N1, PLACE) || leads(sim, N2, PLACE))
            .await?;
        launch_agent(sim, PLACE, &code, "[0]").await;
        let query = InspectQuery::Batches { prefix: "".into(), after: "".into() };
        let request = Request::Command { place: PLACE, command: Command::Inspect(Box::new(query)) };
        let answer = sim.ask(N0, request, SECOND).await;
        let is_stale = matches!(&answer, Some(Response::Reply(Reply::View(view)))
            if matches!(&**view, View::Batches { batches, .. } if batches.is_empty()));
        require!(!is_stale, "it knows no batch");
        Ok(())
    };
    run(|| cluster(3, 1), script);
}
