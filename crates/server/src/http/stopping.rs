//! When the cancellation of a batch is complete.
//!
//! A place that is silent to this node may be running, and nothing says where a batch's agents are. So every place must
//! have heard, unless the homes say that no launch is running. That is also the rule for one launch (`homes.rs`).

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use tokio::time::{sleep, timeout};
use waypoint_api::Problem;
use waypoint_place::{Command, Name, PlaceId};

use super::batches::check_ended;
use super::gateway::Call;

/// The pause before the homes are asked again. It doubles each time.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(500);

impl Call {
    /// Succeeds once no agent of the batch can be at a place that has not carried out the command. Its registries and
    /// homes must have done so, like the places that have `heard`.
    pub async fn reach_every_agent(
        &self,
        batch: &Name,
        command: &Command,
        heard: BTreeSet<PlaceId>,
    ) -> Result<(), Problem> {
        let ending = async {
            let mut pause = PAUSE_MIN;
            while check_ended(self, batch).await.is_err() {
                sleep(pause).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
        };
        // A place that is known to be out of reach fails at once, when the homes may not have answered yet.
        let telling = async {
            while self.tell_the_rest(command, heard.clone()).await.is_err() {
                sleep(PAUSE_MAX).await;
            }
        };
        // The other half may have gone on the registries and the homes.
        if timeout(self.timeout / 2, select(pin!(telling), pin!(ending))).await.is_ok() {
            return Ok(());
        }
        let silent = self.places_with_agents(&mut heard.clone());
        let mut problem = self.explain_silence(&silent).await;
        problem.message += ", where the cancelled batch may still have agents";
        Err(problem)
    }

    async fn tell_the_rest(
        &self,
        command: &Command,
        mut heard: BTreeSet<PlaceId>,
    ) -> Result<(), Problem> {
        loop {
            match self.places_with_agents(&mut heard) {
                places if places.is_empty() => return Ok(()),
                places => self.tell_each(places, command.clone()).await?,
            }
        }
    }

    /// Like [`Call::places_not_asked`], without the registries, which run no agents.
    fn places_with_agents(&self, asked: &mut BTreeSet<PlaceId>) -> Vec<PlaceId> {
        let (mut places, directory) =
            (self.places_not_asked(asked).unwrap_or_default(), self.directory());
        places.retain(|place| !directory.is_registry(*place));
        places
    }
}
