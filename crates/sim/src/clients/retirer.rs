//! A simulated operator who retires places. While a retiring place is still open, it is the
//! successor of the one before it, so the same state can be handed over more than once.

use std::time::Duration;

use futures_util::future::try_join_all;
use waypoint_node::Edit;
use waypoint_place::{PlaceId, Standing};

use super::Client;
use super::loss_operator::lose_places;
use crate::check::{Checked, require};
use crate::sim::Sim;

pub async fn retire_places(sim: &Sim) -> Checked {
    let places = &sim.scenario.retiring;
    if places.is_empty() {
        return Ok(());
    }
    if sim.scenario.has_losses {
        return lose_places(sim).await;
    }
    let storm = sim.scenario.storm;
    match sim.random().below(3) {
        0 => {
            for place in places {
                retire(sim, *place, storm / places.len() as u32).await?;
            }
            Ok(())
        }
        1 => try_join_all(places.iter().map(|place| retire(sim, *place, storm))).await.map(drop),
        _ => {
            sim.sleep(storm / 3).await;
            let at_once = places.iter().map(|place| retire(sim, *place, Duration::ZERO));
            try_join_all(at_once).await.map(drop)
        }
    }
}

pub async fn retire(sim: &Sim, place: PlaceId, delay_max: Duration) -> Checked {
    let mut client = Client::new(sim);
    sim.sleep(client.random.millis(1..=1 + delay_max.as_millis() as u64)).await;
    sim.tell(format_args!("place {} is to retire", place.0));
    loop {
        let map = client.edit_map(Edit::Retire { place, drops_tables: true }).await?;
        if let Some(Standing::Lost { .. }) = map.standing(place) {
            sim.reach("loss: of a place that was retiring");
            return Ok(());
        }
        if let Some(Standing::Retired { successor }) = map.standing(place) {
            require!(!map.replicas(successor).is_empty(), "successors form a chain: {map:?}");
            sim.tell(format_args!("place {} has retired to {}", place.0, successor.0));
            sim.reach("place: retired");
            if sim.scenario.retiring.contains(&successor) {
                sim.reach("place: retired to one that retires later");
            }
            return Ok(());
        }
        sim.sleep(client.random.millis(20..=1000)).await;
    }
}
