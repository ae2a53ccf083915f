//! Reaches the places that a batch uses, so that a command on it waits for no others.
//!
//! A batch's registries list its homes (`place/src/state/registry.rs`). Where there are no such lists, any place may be
//! a home, and all are asked.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::{Path, Query};
use futures_util::StreamExt;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;
use waypoint_api::{Code, Homes, Problem};
use waypoint_place::{BatchChoice, Closing, Command, Name, PlaceId, RegistryCommand, Reply};

use super::body::json;
use super::gateway::{Call, unexpected};
use super::guard::Answered;

/// When no place has answered for this long, the rest are left to be told by letter.
const PATIENCE: Duration = Duration::from_secs(1);

/// Gives each home of some batches once, including retired and lost ones.
pub struct BatchHomes {
    call: Call,
    choice: BatchChoice,
    asked: BTreeSet<PlaceId>,
    /// The registries have no lists, so they are not asked again.
    may_be_any: bool,
    needs_registries: bool,
    knows_of_losses: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HomesOptions {
    /// First rule out that this node has missed the loss of a registry. A reader's last request needs this.
    #[serde(default)]
    current: bool,
}

/// List the places at which a batch has launches, which are the homes that a reader of its pages must ask.
#[utoipa::path(get, path = "/v1/batches/{batch}/homes", operation_id = "list_homes",
    tag = "results", params(HomesOptions), responses((status = OK, body = Homes)))]
pub async fn list(call: Call, Path(batch): Path<String>, options: Query<HomesOptions>) -> Answered {
    let choice = BatchChoice::Named(call.batch_name(&batch)?);
    if options.current {
        call.learn_of_losses().await?;
    }
    // The list must not pass for one of a later era.
    let era = call.directory().era().0.into();
    let homes = call.recorded_homes(&choice).await?;
    let directory = call.directory();
    let homes = homes.map(|all| all.into_iter().map(|it| directory.name(it).to_owned()).collect());
    Ok(json(&Homes { homes, era }))
}

impl BatchHomes {
    /// For a route that does what it can during an outage. If the registries give no answer, it asks every place.
    pub fn or_every_place(self) -> BatchHomes {
        BatchHomes { needs_registries: false, ..self }
    }

    /// The homes that have not been given yet, if there are any. Call it until there are none, since the homes' replies
    /// may tell this node of added places. It is cancel-safe.
    pub async fn not_asked(&mut self) -> Result<Option<Vec<PlaceId>>, Problem> {
        let answer = match self.may_be_any {
            true => Ok(None),
            false => self.ask_registries().await,
        };
        let recorded = match (answer, &self.choice) {
            (Ok(recorded), _) => recorded,
            (Err(problem), _) if self.needs_registries => return Err(problem),
            // They answer for a forgotten batch as any place does.
            (Err(problem), BatchChoice::Named(batch)) if problem.code == Code::Forgotten => {
                self.call.registries_of(batch).map(BTreeSet::from_iter)
            }
            (Err(_), _) => None,
        };
        self.may_be_any = recorded.is_none();
        let all = recorded.unwrap_or_else(|| self.call.directory().places().collect());
        let new = Vec::from_iter(all.into_iter().filter(|home| self.asked.insert(*home)));
        Ok((!new.is_empty()).then_some(new))
    }

    async fn ask_registries(&mut self) -> Result<Option<BTreeSet<PlaceId>>, Problem> {
        if !self.knows_of_losses {
            self.call.learn_of_losses().await?;
            self.knows_of_losses = true;
        }
        self.call.recorded_homes(&self.choice).await
    }
}

impl Call {
    pub fn homes_of(&self, batch: &Name) -> BatchHomes {
        self.homes_of_all(BatchChoice::Named(batch.clone()))
    }

    pub fn homes_of_all(&self, choice: BatchChoice) -> BatchHomes {
        let (call, asked) = (self.clone(), BTreeSet::new());
        BatchHomes {
            call,
            choice,
            asked,
            may_be_any: false,
            needs_registries: true,
            knows_of_losses: false,
        }
    }

    /// They know all that clients have done to the batch. It is `None` in a cluster whose registries record no
    /// homes, and if one of them has been lost.
    pub fn registries_of(&self, batch: &Name) -> Option<Vec<PlaceId>> {
        self.registries_among(self.directory().registrars_of(batch))
    }

    fn registries_among(&self, registrars: std::ops::Range<u32>) -> Option<Vec<PlaceId>> {
        let directory = self.directory();
        let all = registrars.map(PlaceId);
        let are_whole = || all.clone().all(|it| directory.resolve(it) == it);
        (directory.records_homes() && are_whole()).then(|| all.collect())
    }

    /// The homes of every launch that was claimed before this call, or `None` if they may be any.
    async fn recorded_homes(
        &self,
        choice: &BatchChoice,
    ) -> Result<Option<BTreeSet<PlaceId>>, Problem> {
        let registries = match choice {
            BatchChoice::Named(batch) => self.registries_of(batch),
            BatchChoice::WithPrefix(_) => self.registries_among(self.directory().registrars()),
        };
        let Some(registries) = registries else { return Ok(None) };
        let mut homes = Some(BTreeSet::new());
        let list = RegistryCommand::ListHomes(choice.clone());
        for reply in self.ask_each(registries, list.into()).await? {
            match (reply?, &mut homes) {
                (Reply::Homes(Some(listed)), Some(homes)) => homes.extend(listed),
                (Reply::Homes(_), _) => homes = None,
                _ => return Err(unexpected()),
            }
        }
        Ok(homes)
    }

    /// The places that must carry out a command on the batch, besides its registries. It is `None` if all must.
    pub async fn homes_to_tell(&self, batch: &Name) -> Result<Option<Vec<PlaceId>>, Problem> {
        match self.recorded_homes(&BatchChoice::Named(batch.clone())).await {
            Ok(homes) => Ok(homes.map(Vec::from_iter)),
            // The registries forget last.
            Err(problem) if problem.code == Code::Forgotten => Ok(Some(Vec::new())),
            Err(problem) => Err(problem),
        }
    }

    /// Succeeds once the batch's registries and homes have carried out a command that bears on new launches. The
    /// registries come first, so a home that is added meanwhile gets only launches that were claimed under the command.
    pub async fn tell_batch(&self, batch: &Name, command: Command) -> Result<(), Problem> {
        if let Some(registries) = self.registries_of(batch) {
            self.tell_each(registries, command.clone()).await?;
            if let Some(homes) = self.homes_to_tell(batch).await? {
                return self.tell_each(homes, command).await;
            }
        }
        self.tell_everywhere(command).await
    }

    /// Tells every place but these, for as long as some of them answer. Returns those that have heard, with these.
    pub async fn tell_those_that_answer(
        &self,
        command: &Command,
        mut heard: BTreeSet<PlaceId>,
    ) -> BTreeSet<PlaceId> {
        let tell = |place| async move { (place, self.ask(place, command.clone()).await) };
        let others = self.places_not_asked(&mut heard.clone()).unwrap_or_default();
        let mut replies = self.fan_out(others, tell).await;
        while let Ok(Some((place, reply))) = timeout(PATIENCE, replies.next()).await {
            heard.extend(reply.is_ok().then_some(place));
        }
        heard
    }

    /// Has one of the batch's registries tell the places that have not `heard`.
    pub async fn pass_to_the_rest(
        &self,
        batch: &Name,
        closing: Closing,
        mut heard: BTreeSet<PlaceId>,
    ) -> Result<(), Problem> {
        let Some(places) = self.places_not_asked(&mut heard) else { return Ok(()) };
        let registry = PlaceId(self.directory().registrars_of(batch).start);
        let pass = RegistryCommand::Pass { batch: batch.clone(), closing, places };
        self.ask(registry, pass.into()).await.map(drop)
    }
}
