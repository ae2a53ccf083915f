//! A simulated operator who declares places lost, rightly or not: some are cut off first, some come
//! back, and some were never in trouble. Their replicas keep running on nodes that have not learned
//! of the loss.

use std::time::Duration;

use futures_util::future::{join, try_join_all};
use waypoint_node::Edit;
use waypoint_place::PlaceId;

use super::Client;
use super::retirer::retire;
use crate::check::Checked;
use crate::sim::Sim;

pub async fn lose_places(sim: &Sim) -> Checked {
    let (mut random, storm) = (sim.random(), sim.scenario.storm);
    let are_together = random.percent(40);
    let mut moment = || random.millis(1..=1) + storm * random.number(0..=1000) as u32 / 1000;
    let shared = moment();
    let ends = sim.scenario.retiring.iter().map(|place| {
        let delay = if are_together { shared } else { moment() };
        async move {
            match sim.random().percent(20) {
                true => retire(sim, *place, storm).await,
                false => lose(sim, *place, delay).await,
            }
        }
    });
    try_join_all(ends).await?;
    let mut client = Client::new(sim);
    while client.edit_map(Edit::Nothing).await?.loss_recovery.is_some() {
        sim.sleep(client.random.millis(20..=1000)).await;
    }
    sim.tell(format_args!("the last loss recovery is over"));
    Ok(())
}

async fn lose(sim: &Sim, place: PlaceId, delay: Duration) -> Checked {
    let (mut client, mut random) = (Client::new(sim), sim.random());
    sim.sleep(delay).await;
    if random.percent(30) {
        sim.tell(format_args!("the letters of place {} stop", place.0));
        sim.world().network.gagged_places.push(place);
    } else if random.percent(75) {
        sim.tell(format_args!("place {} is cut off", place.0));
        sim.world().network.cut_off_places.push(place);
    }
    let notice = random.millis(1..=3000);
    let come_back = async {
        if random.percent(50) {
            sim.sleep(notice + random.millis(1..=2000)).await;
            sim.reach("loss: the replicas came back");
            sim.world().network.cut_off_places.retain(|other| *other != place);
        }
    };
    let declare = async {
        sim.sleep(notice).await;
        sim.tell(format_args!("place {} is to be declared lost", place.0));
        let map = client.edit_map(Edit::DeclareLost(place)).await?;
        sim.tell(format_args!("place {} is declared lost: {:?}", place.0, map.loss_recovery));
        if map.loss_recovery.as_ref().is_some_and(|loss_recovery| loss_recovery.lost.len() > 1) {
            sim.reach("loss: one loss recovery for several places");
        }
        Ok(())
    };
    join(declare, come_back).await.0
}
