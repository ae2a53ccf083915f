//! Inspections, which must not show the past of a deposed leader.

use waypoint_node::{Request, Response};
use waypoint_place::{InspectQuery, View};

use super::*;
use crate::programs::{release, source};

#[test]
fn a_leader_that_is_cut_off_does_not_overlook_a_launch_that_its_successor_has_taken() {
    let script = async |sim: &Sim| {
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
