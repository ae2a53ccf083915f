//! Keeps a node that has missed the loss of a registry from answering with that registry's old replicas.
//!
//! Those replicas may still serve behind a partition, and know nothing of later homes, batches or launchers. So an answer
//! that rests on what a registry lacks needs a map with the current era. [`Call::current_directory`] would give one, but
//! without the metadata group it needs every place, and an offline depot must not hold up other batches.
//!
//! Every living place takes part in a loss recovery, so a reply from any of them brings the era. The node cannot know
//! which places live, and takes the word of more than half. That fails only if so many have been declared lost together.

use futures_util::StreamExt;
use tokio::time::sleep;
use waypoint_api::Problem;
use waypoint_node::METADATA_GROUP;
use waypoint_place::{Command, PlaceId, Reply};

use super::current::METADATA_TIMEOUT;
use super::gateway::Call;

impl Call {
    /// Returns once this node knows of the registries that were lost before this call. It does nothing in a cluster
    /// whose registries list no homes, because every place is asked there.
    pub async fn learn_of_losses(&self) -> Result<(), Problem> {
        if !self.directory().records_homes() {
            return Ok(());
        }
        tokio::select! {
            Ok(Reply::Done) = self.ask(METADATA_GROUP, Command::Ping) => Ok(()),
            heard = self.hear_from_most_places() => heard,
        }
    }

    async fn hear_from_most_places(&self) -> Result<(), Problem> {
        sleep(METADATA_TIMEOUT).await;
        let places: Vec<PlaceId> = self.directory().living().collect();
        let needed = places.len() / 2 + 1;
        let pings = self.fan_out(places, |place| self.ask(place, Command::Ping)).await;
        let answers = pings.filter(|reply| std::future::ready(reply.is_ok())).take(needed);
        match answers.count().await == needed {
            true => Ok(()),
            false => Err(self.no_answer_from_metadata_group()),
        }
    }
}
