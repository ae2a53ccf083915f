//! Gets an up-to-date list of places, for answers that would be wrong with an old cluster map.
//! Examples are "there is no such place" and "these are the results of all places".
//!
//! This node's map may lack a place that was added recently. There are two ways to rule that out.
//! Both work because a node handles a reply only when its map is as new as the sender's (see the
//! node's `early.rs`).
//!
//! - A reply from the metadata group brings the current map.
//! - Replies from *all* places do so too, because a new place takes no writes or launches until
//!   another has committed a record while it had the new map. This works even if the metadata
//!   group is down.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::sleep;
use waypoint_api::{Code, Problem};
use waypoint_node::METADATA_GROUP;
use waypoint_place::{ClosedBatches, Command, Directory, PlaceId, Reply, VERSION_15};

use super::gateway::Call;

/// How long the metadata group has to answer before all places are asked as well.
pub(super) const METADATA_TIMEOUT: Duration = Duration::from_millis(500);
/// How long `place add` waits before it names the places that do not answer, and tries again.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(2);
/// How many places are asked at a time for the names of closed batches, which may be many.
const ASKED_AT_ONCE: usize = 32;

/// What a search for the names of closed batches has found.
pub enum Names {
    Known(ClosedBatches),
    /// Some of the places did not answer.
    Unanswered,
    /// Every place still waits for them.
    Nowhere,
}

impl Call {
    /// Returns a directory that shows every change to the places that was complete before this
    /// call.
    ///
    /// This costs one commit in the metadata group, or one at every place if that group does not
    /// answer. So it must not be used on the path of an ordinary launch.
    pub async fn current_directory(&self) -> Result<Arc<Directory>, Problem> {
        let ask_all_places = async {
            sleep(METADATA_TIMEOUT).await;
            self.tell_everywhere(Command::Ping).await
        };
        tokio::select! {
            Ok(Reply::Done) = self.ask(METADATA_GROUP, Command::Ping) => {}
            answered = ask_all_places => answered?,
        }
        Ok(self.directory())
    }

    /// Returns a directory that lacks one of these names only if there really is no such place.
    /// This costs nothing if the node already knows all the names.
    pub async fn directory_with(&self, names: Vec<&str>) -> Result<Arc<Directory>, Problem> {
        let directory = self.directory();
        match names.iter().all(|name| directory.find_place_or_registry(name).is_some()) {
            true => Ok(directory),
            false => self.current_directory().await,
        }
    }

    /// Refuses a feature of format 15, unless the cluster has that.
    pub async fn require_upgrade(&self, feature: &str) -> Result<(), Problem> {
        let has_it = |directory: Arc<Directory>| directory.cluster_version >= VERSION_15;
        if has_it(self.directory()) || has_it(self.current_directory().await?) {
            return Ok(());
        }
        let message = format!("{feature} cannot be used before `waypoint upgrade finalize`");
        Err(Problem::new(Code::Invalid, message))
    }

    pub async fn place(&self, name: &str) -> Result<PlaceId, Problem> {
        let directory = self.directory_with(vec![name]).await?;
        directory.find(name).ok_or_else(|| Problem::no_such_place(name))
    }

    pub async fn place_or_registry(&self, name: &str) -> Result<PlaceId, Problem> {
        let directory = self.directory_with(vec![name]).await?;
        directory.find_place_or_registry(name).ok_or_else(|| Problem::no_such_place(name))
    }

    /// Asks every place that has replicas, including those that this node only learns of from the replies.
    ///
    /// When it returns, every place that any of the replying places knew of has replied too. So no agent
    /// can escape a command by hopping to a place that was added meanwhile.
    pub async fn ask_everywhere(
        &self,
        command: Command,
    ) -> Result<Vec<Result<Reply, Problem>>, Problem> {
        let (mut asked, mut replies) = (BTreeSet::new(), Vec::new());
        while let Some(places) = self.places_not_asked(&mut asked) {
            replies.extend(self.ask_each(places, command.clone()).await?);
        }
        Ok(replies)
    }

    /// Succeeds once every place has carried out the command. See [`Call::ask_everywhere`].
    pub async fn tell_everywhere(&self, command: Command) -> Result<(), Problem> {
        self.ask_everywhere(command).await?.into_iter().try_for_each(|reply| reply.map(drop))
    }

    /// The places with replicas that are not in `asked` yet, if there are any. It adds them to `asked`.
    pub fn places_not_asked(&self, asked: &mut BTreeSet<PlaceId>) -> Option<Vec<PlaceId>> {
        let places: Vec<_> = self.directory().living().filter(|it| asked.insert(*it)).collect();
        (!places.is_empty()).then_some(places)
    }

    /// Brings the map that lists a new place to a quorum of every other place, and the names of closed
    /// batches to the new one.
    pub async fn announce_place(&self, added: PlaceId) -> Result<(), Problem> {
        let brief = Call { timeout: self.timeout.min(ANNOUNCE_TIMEOUT), ..self.clone() };
        // The place that answers knows of the new one, so a later `cancel` or `forget` reaches both.
        if let Names::Known(closed) = brief.find_closed_batches(added).await {
            self.ask(added, Command::CloseBatches(closed)).await?;
        }
        brief.tell_everywhere(Command::Ping).await.map_err(|problem| {
            let name = self.directory().name(added).to_owned();
            let message = format!("not every place has heard of {name} yet: {}", problem.message);
            Problem { message, ..problem }
        })
    }

    /// Asks the places but one, oldest first, for the names of the forgotten and cancelled batches.
    pub async fn find_closed_batches(&self, except: PlaceId) -> Names {
        let others: Vec<PlaceId> = self.directory().living().filter(|it| *it != except).collect();
        let ask = |place| self.ask(place, Command::ListClosedBatches);
        let (mut replies, mut names) =
            (stream::iter(others).map(ask).buffer_unordered(ASKED_AT_ONCE), Names::Nowhere);
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(Reply::ClosedBatches(closed)) if closed.is_complete => {
                    return Names::Known(closed);
                }
                Ok(_) => {}
                Err(_) => names = Names::Unanswered,
            }
        }
        names
    }

    /// Returns once this node lists every place whose `place add` had returned before this call. Any one
    /// place can show that.
    pub async fn hear_from_any_place(&self) -> Result<(), Problem> {
        let places: Vec<PlaceId> = self.directory().living().collect();
        let mut pings = self.fan_out(places, |place| self.ask(place, Command::Ping)).await;
        let mut outcome = Ok(());
        while let Some(reply) = pings.next().await {
            outcome = reply.map(drop);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}
