//! Legitimate actions of an operator or a host, taken at an inconvenient time.

use std::pin::pin;

use futures_util::future::select;

use super::Strike;
use crate::check::Checked;
use crate::clients::Client;
use crate::scenario::ROOMY;

pub async fn shrink_capacity(mut strike: Strike<'_>) -> Checked {
    let place = strike.random.pick(&strike.sim.open_places());
    let mut client = Client::new(strike.sim);
    for capacity in [strike.random.pick(&[0, 0, 1, 2]), strike.random.pick(&[3, ROOMY])] {
        strike.sim.tell(format_args!("place {} is to have capacity {capacity}", place.0));
        let set = async {
            client.set_capacity(place, capacity).await;
            std::future::pending::<()>().await;
        };
        // The storm must end even if the place never answers.
        select(pin!(set), pin!(strike.last())).await;
    }
    Ok(())
}

pub async fn demand_checkpoints(strike: Strike<'_>) -> Checked {
    strike.sim.world().want_checkpoints(strike.victim);
    Ok(())
}
