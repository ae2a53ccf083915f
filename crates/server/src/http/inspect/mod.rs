//! Looking at work under way, by asking every place.
//!
//! Unlike other routes, these never fail for a place that is silent, since that is just when they are
//! wanted. They wait for it only briefly, and name it as `unreachable` beside what the others said.

pub mod agents;
mod full;
pub mod progress;
pub mod stuck;
mod waits;

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::Instant;
use waypoint_client::api::{Code, FailedChild, Problem, full_batch_name};
use waypoint_place::{Bookmark, Command, Failed, InspectQuery, Name, PlaceId, Reply, View};

use super::gateway::{Call, unexpected};
use super::outcomes::agent_id;

/// Long enough for a look to be sent a second time.
const INSPECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A place that has not been gone through by then counts as silent, though what it said is kept.
const WALK_TIME_MAX: Duration = Duration::from_secs(3);

/// What the places said. One that holds much says it in several views.
#[derive(Default)]
struct Sweep {
    views: Vec<(PlaceId, View)>,
    silent: Vec<PlaceId>,
}

impl Sweep {
    fn absorb(&mut self, other: Sweep) {
        self.views.extend(other.views);
        self.silent.extend(other.silent);
    }
}

impl Call {
    fn briefly(&self) -> Call {
        Call { timeout: self.timeout.min(INSPECT_TIMEOUT), ..self.clone() }
    }

    /// Gives `None` if the place is silent.
    async fn look(&self, place: PlaceId, look: InspectQuery) -> Result<Option<View>, Problem> {
        match self.briefly().ask(place, Command::Inspect(Box::new(look))).await {
            Ok(Reply::View(view)) => Ok(Some(*view)),
            Ok(_) => Err(unexpected()),
            Err(problem) if problem.code == Code::Unavailable => Ok(None),
            Err(problem) => Err(problem),
        }
    }

    async fn sweep(
        &self,
        places: impl Iterator<Item = PlaceId>,
        look: impl Fn(Bookmark) -> InspectQuery,
    ) -> Result<Sweep, Problem> {
        let mut sweep = Sweep::default();
        for part in join_all(places.map(|place| self.walk(place, &look))).await {
            sweep.absorb(part?);
        }
        Ok(sweep)
    }

    /// Looks at every place but those in `skipped`, including any that the first answers tell of.
    async fn sweep_everywhere(
        &self,
        skipped: &[PlaceId],
        look: impl Fn(Bookmark) -> InspectQuery,
    ) -> Result<Sweep, Problem> {
        let (mut sweep, mut asked) = (Sweep::default(), skipped.iter().copied().collect());
        while let Some(places) = self.places_not_asked(&mut asked) {
            sweep.absorb(self.sweep(places.into_iter(), &look).await?);
        }
        Ok(sweep)
    }

    /// Looks at every home, including any that the first answers tell of.
    async fn sweep_homes(&self, look: impl Fn(Bookmark) -> InspectQuery) -> Result<Sweep, Problem> {
        let (mut sweep, mut asked) = (Sweep::default(), 0);
        while let Some(homes) = self.homes_not_asked(&mut asked) {
            sweep.absorb(self.sweep(homes, &look).await?);
        }
        Ok(sweep)
    }

    async fn walk(
        &self,
        place: PlaceId,
        look: &impl Fn(Bookmark) -> InspectQuery,
    ) -> Result<Sweep, Problem> {
        let (mut sweep, deadline) = (Sweep::default(), Instant::now() + WALK_TIME_MAX);
        let mut next = Some(Bookmark::Start);
        while let Some(from) = next.take() {
            match self.look(place, look(from)).await {
                Ok(Some(view)) if Instant::now() < deadline => {
                    if let View::Waits { next: more, .. } | View::Agents { next: more, .. } = &view
                    {
                        next = more.clone();
                    }
                    sweep.views.push((place, view));
                }
                Ok(_) => sweep.silent.push(place),
                // It has retired meanwhile, and so holds no agents.
                Err(problem) if problem.code == Code::PlaceRetired => {}
                Err(problem) if problem.code == Code::PlaceLost => sweep.silent.push(place),
                Err(problem) => return Err(problem),
            }
        }
        Ok(sweep)
    }

    /// What the names of all the batches that the caller may see begin with.
    fn prefix(&self) -> Name {
        full_batch_name(self.caller.owner().map(|owner| &*owner.name), "").into()
    }

    /// The name by which the caller knows one of those.
    pub fn own_name(&self, batch: &str) -> String {
        batch.strip_prefix(&*self.prefix()).unwrap_or(batch).to_owned()
    }

    fn failed_child(&self, batch: &str, child: &Failed, running: bool) -> FailedChild {
        FailedChild {
            batch: self.own_name(batch),
            id: child.id.to_string(),
            agent: agent_id(child.agent),
            kind: child.kind.clone(),
            message: child.message.clone(),
            place: self.directory().name(child.place).to_owned(),
            running,
        }
    }

    fn place_names(&self, places: &[PlaceId]) -> Vec<String> {
        let directory = self.directory();
        places.iter().map(|place| directory.name(*place).to_owned()).collect()
    }
}
