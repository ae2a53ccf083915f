//! The routes that inspect running work, by sending a query to every place.
//!
//! Unlike other routes, these do not fail when a place does not answer, because that is when they
//! are needed most. They wait only briefly for such a place, and list it as `unreachable` beside
//! the answers of the others. As in a stream that ends early, an `error` then says that the answer is
//! not whole.
//!
//! A place answers a query with a *view*. A *walk* fetches all the views of one place, a page at a
//! time, and a *sweep* walks many places concurrently.
//!
//! A place *confirms* a view by committing a record after it. If it cannot do so in time, its view is still
//! shown, but may be that of a deposed leader. So the place counts as silent.

pub mod agents;
mod full;
pub mod history;
pub mod list;
pub mod progress;
mod queues;
pub mod stuck;
mod waits;

use std::future::pending;
use std::time::Duration;

use futures_util::future::OptionFuture;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use waypoint_api::{Code, FailedChild, Problem, full_batch_name};
use waypoint_place::{
    BatchChoice, Bookmark, Command, Failed, InspectQuery, Name, PlaceId, Reply, View,
};

use super::agent_ids::AgentIds;
use super::gateway::{Call, unexpected};

/// Long enough for a query to be sent a second time.
const INSPECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A walk could go on for ever while agents come faster than it reads them.
const WALK_TIME_MAX: Duration = Duration::from_secs(120);
/// A page of waits reads thousands of agents in its place's own turn. So a sweep asks for only this many at a time, for
/// each node. A place that does not answer gives up its turn after this long.
const PAGES_PER_NODE: usize = 2;
const TURN_MAX: Duration = Duration::from_millis(250);

/// The result of a sweep. A place that holds many agents contributes several views.
#[derive(Default)]
struct Sweep {
    views: Vec<(PlaceId, View)>,
    silent: Vec<PlaceId>,
    /// The silent places that have views all the same.
    unconfirmed: Vec<PlaceId>,
}

enum Look {
    Confirmed(View),
    Unconfirmed(View),
    Silent,
}

impl Sweep {
    fn absorb(&mut self, other: Sweep) {
        self.views.extend(other.views);
        self.silent.extend(other.silent);
        self.unconfirmed.extend(other.unconfirmed);
    }
}

impl Call {
    fn briefly(&self) -> Call {
        Call { timeout: self.timeout.min(INSPECT_TIMEOUT), ..self.clone() }
    }

    /// Sends one query to a place. If half the time passes without an answer, it also takes a glance.
    async fn inspect(&self, place: PlaceId, query: InspectQuery) -> Result<Look, Problem> {
        let (mut glimpsed, half) = (None, self.briefly().timeout / 2);
        let command = Command::Inspect(Box::new(query.clone()));
        let glancing = async {
            sleep(half).await;
            glimpsed = self.glance(place, query).await.ok().flatten();
            pending().await
        };
        let confirmed = tokio::select! {
            confirmed = self.view(place, command) => confirmed?,
            never = glancing => never,
        };
        Ok(confirmed
            .map(Look::Confirmed)
            .or(glimpsed.map(Look::Unconfirmed))
            .unwrap_or(Look::Silent))
    }

    async fn glance(&self, place: PlaceId, query: InspectQuery) -> Result<Option<View>, Problem> {
        self.view(place, Command::Glance(Box::new(query))).await
    }

    /// Returns `None` if the place does not answer.
    async fn view(&self, place: PlaceId, command: Command) -> Result<Option<View>, Problem> {
        match self.briefly().ask(place, command).await {
            Ok(Reply::View(view)) => Ok(Some(*view)),
            Ok(_) => Err(unexpected()),
            Err(problem) if problem.code == Code::Unavailable => Ok(None),
            Err(problem) => Err(problem),
        }
    }

    async fn sweep(
        &self,
        places: impl Iterator<Item = PlaceId>,
        query: impl Fn(Bookmark) -> InspectQuery,
    ) -> Result<Sweep, Problem> {
        let mut sweep = Sweep::default();
        let is_costly = matches!(query(Bookmark::Start), InspectQuery::Waits { .. });
        let nodes = self.gateway.node.map().nodes.len();
        let turns = is_costly.then(|| Semaphore::new(PAGES_PER_NODE * nodes));
        let walk = |place| self.walk(place, &query, turns.as_ref());
        for part in self.fan_out_in_order(places.collect(), walk).await {
            sweep.absorb(part?);
        }
        Ok(sweep)
    }

    /// Queries every place except those in `skipped`, including places that this node learns of
    /// from the answers.
    async fn sweep_everywhere(
        &self,
        skipped: &[PlaceId],
        query: impl Fn(Bookmark) -> InspectQuery,
    ) -> Result<Sweep, Problem> {
        let (mut sweep, mut asked) = (Sweep::default(), skipped.iter().copied().collect());
        while let Some(places) = self.places_not_asked(&mut asked) {
            sweep.absorb(self.sweep(places.into_iter(), &query).await?);
        }
        Ok(sweep)
    }

    /// Queries every home of these batches, including homes that this node learns of from the answers.
    async fn sweep_homes(
        &self,
        batches: BatchChoice,
        query: impl Fn(Bookmark) -> InspectQuery,
    ) -> Result<Sweep, Problem> {
        let mut sweep = Sweep::default();
        let mut homes = self.briefly().homes_of_all(batches).or_every_place();
        while let Some(new) = homes.not_asked().await? {
            sweep.absorb(self.sweep(new.into_iter(), &query).await?);
        }
        Ok(sweep)
    }

    async fn look(
        &self,
        place: PlaceId,
        query: InspectQuery,
        is_first: bool,
    ) -> Result<Look, Problem> {
        match is_first {
            true => self.inspect(place, query).await,
            // The first page has shown who leads.
            false => Ok(self.glance(place, query).await?.map_or(Look::Silent, Look::Confirmed)),
        }
    }

    /// A place that is still answering after [`WALK_TIME_MAX`] counts as silent, though its views are kept.
    async fn walk(
        &self,
        place: PlaceId,
        query: &impl Fn(Bookmark) -> InspectQuery,
        turns: Option<&Semaphore>,
    ) -> Result<Sweep, Problem> {
        let deadline = Instant::now() + WALK_TIME_MAX;
        let (mut sweep, mut next) = (Sweep::default(), Some(Bookmark::Start));
        while let Some(from) = next.take() {
            let turn = OptionFuture::from(turns.map(Semaphore::acquire)).await;
            let ending_turn = async move {
                sleep(TURN_MAX).await;
                drop(turn);
                pending().await
            };
            let is_first = from == Bookmark::Start;
            let look = tokio::select! {
                look = self.look(place, query(from), is_first) => look,
                never = ending_turn => never,
            };
            if let Ok(Look::Unconfirmed(_)) = look {
                (sweep.silent, sweep.unconfirmed) = (vec![place], vec![place]);
            }
            match look {
                Ok(Look::Confirmed(view) | Look::Unconfirmed(view)) => {
                    if let View::Waits { next: more, .. } | View::Agents { next: more, .. } = &view
                    {
                        next = more.clone();
                    }
                    if next.take_if(|_| Instant::now() >= deadline).is_some() {
                        sweep.silent = vec![place];
                    }
                    sweep.views.push((place, view));
                }
                Ok(Look::Silent) => sweep.silent = vec![place],
                // The place has retired meanwhile, and so holds no agents.
                Err(problem) if problem.code == Code::PlaceRetired => {}
                Err(problem) if problem.code == Code::PlaceLost => sweep.silent = vec![place],
                Err(problem) => return Err(problem),
            }
        }
        Ok(sweep)
    }

    /// The common prefix of the names of all batches that the caller may see.
    pub fn prefix(&self) -> Name {
        full_batch_name(self.caller.owner().map(|owner| &*owner.name), "").into()
    }

    /// Returns a batch's name as the caller knows it, without the owner's prefix.
    pub fn own_name(&self, batch: &str) -> String {
        batch.strip_prefix(&*self.prefix()).unwrap_or(batch).to_owned()
    }

    fn failed_child(&self, batch: &str, child: &Failed, running: bool) -> FailedChild {
        FailedChild {
            batch: self.own_name(batch),
            id: child.id.to_string(),
            agent: AgentIds::default().of(child.agent),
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

fn incomplete(unreachable: &[String]) -> Option<Problem> {
    let others = match unreachable.len().checked_sub(1)? {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    let message = format!("the answer is incomplete without {}{others}", unreachable[0]);
    Some(Problem::new(Code::Unavailable, message))
}
