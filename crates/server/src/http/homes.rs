//! Reaches a launch's *home*, which is the place where the launch starts and where its outcome is
//! kept.
//!
//! A launch's id does not say where its home is. But the batch and the id determine its
//! *registrar*, a place that forwards the launch to its home and records which place that was.

use std::time::Duration;

use futures_util::future::{pending, select_ok};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use waypoint_api::{Code, Problem};
use waypoint_place::{
    Cancellation, Command, InspectQuery, KnownLaunch, LaunchKey, NewLaunch, PlaceId, Rejection,
    Reply,
};

use super::gateway::{Call, rejected, unexpected};

/// If the registrar has not said by then where a launch's home is, every place is asked.
const REGISTRAR_TIMEOUT: Duration = Duration::from_millis(700);
/// How long one place has to store a copy before the next is asked as well.
const WITNESS_INTERVAL: Duration = Duration::from_millis(100);
/// How long a command waits for a second place, in a cluster that can do without.
const OPTIONAL_WITNESS_TIMEOUT: Duration = Duration::from_secs(1);
const TOO_MANY_ARE_STOPPING: &str = "the launch is cancelled, but has not ended, and so many others are \
    stopping that the places have no room to confirm it; wait for some to end, or cancel the whole batch";
/// The pause before a home is asked again whether its cancellation has been heard. It doubles each time.
const CANCEL_PAUSE_MIN: Duration = Duration::from_millis(5);
const CANCEL_PAUSE_MAX: Duration = Duration::from_millis(200);

impl Call {
    /// Sends a launch to its registrar. A `busy` error is returned instead of retried, so that the
    /// client slows down. An error includes the launch's home if the home, and not the registrar,
    /// caused it.
    pub async fn launch(&self, launch: NewLaunch) -> Result<(), (Problem, Option<PlaceId>)> {
        let registrar = self.directory().registrar_of(&launch.terms.launch);
        let mut silent_home = None;
        let asking = async {
            loop {
                let reply = self.request(registrar, Command::Launch(launch.clone())).await;
                let Reply::Rejected(rejection) = reply.map_err(|problem| (problem, None))? else {
                    return Ok(());
                };
                let home = match rejection {
                    Rejection::HomeSilent(home) => {
                        silent_home = Some(home);
                        continue;
                    }
                    Rejection::Conflict(difference) => {
                        let id = &launch.terms.launch.id;
                        let message = format!("the id `{id}` has been launched with {difference}");
                        return Err((Problem::new(Code::Conflict, message), None));
                    }
                    Rejection::HomeBusy(home) => Some(home),
                    _ => None,
                };
                let directory = self.directory();
                return Err((rejected(directory.name(home.unwrap_or(registrar)), rejection), home));
            }
        };
        let answered = timeout(self.timeout, asking).await;
        match answered {
            Ok(outcome) => outcome,
            Err(_) => {
                Err((self.explain_silence(&[silent_home.unwrap_or(registrar)]).await, silent_home))
            }
        }
    }

    /// Cancels a launch, and succeeds once the launch has ended or every place has heard. Until then an
    /// agent could wake at a place that has been down, and go on.
    pub async fn cancel(&self, launch: LaunchKey, reason: Cancellation) -> Result<(), Problem> {
        let (deadline, mut pause) = (Instant::now() + self.timeout, CANCEL_PAUSE_MIN);
        let home = self.find_home(&launch).await?;
        let known =
            KnownLaunch { cancellation: Some(reason), ..KnownLaunch::new(launch.clone(), home) };
        let command = Command::cancelling(launch.clone(), reason);
        let mut reply = self.ask_with_witness(home, command, Command::Witness(known)).await?;
        while let Reply::Unheard(places) = reply {
            if Instant::now() + pause >= deadline {
                if places.is_empty() {
                    return Err(Problem::new(Code::Busy, TOO_MANY_ARE_STOPPING));
                }
                let mut problem = self.explain_silence(&places).await;
                problem.message += ", where the cancelled launch may still have agents";
                return Err(problem);
            }
            sleep(pause).await;
            pause = (2 * pause).min(CANCEL_PAUSE_MAX);
            let asking = self.ask(home, Command::cancelling(launch.clone(), reason));
            reply = match timeout_at(deadline + CANCEL_PAUSE_MAX, asking).await {
                // Only a batch that has ended can be forgotten.
                Ok(Err(problem)) if problem.code == Code::Forgotten => break,
                Ok(reply) => reply?,
                Err(_) => return Err(self.explain_silence(&[home]).await),
            };
        }
        Ok(())
    }

    /// Gives a command to a launch's home. That may be lost before the launch's agents hear of it, so a second
    /// place must be told too. The home's stand-in then learns it from there.
    ///
    /// Returns the home's reply.
    pub async fn ask_with_witness(
        &self,
        home: PlaceId,
        command: Command,
        for_witness: Command,
    ) -> Result<Reply, Problem> {
        loop {
            let directory = self.directory();
            let reply = self.ask(home, command.clone()).await?;
            let others = directory.witnesses_of(directory.resolve(home)).into_iter().zip(0..);
            let tell = async |(place, turn)| {
                sleep(WITNESS_INTERVAL * turn).await;
                self.ask(place, for_witness.clone()).await
            };
            let telling: Vec<_> = others.map(|other| Box::pin(tell(other))).collect();
            if !telling.is_empty() {
                let is_needed = self.gateway.node.map().needs_witnesses();
                let patience = if is_needed { self.timeout } else { OPTIONAL_WITNESS_TIMEOUT };
                let told = timeout(patience, select_ok(telling)).await;
                if is_needed {
                    told.map_err(|_| {
                        self.unavailable(&Vec::from_iter(directory.open_after(home)))
                    })??;
                }
            }
            // If a place has retired or been lost meanwhile, the two may now be one.
            if self.directory().living().eq(directory.living()) {
                return Ok(reply);
            }
        }
    }

    /// Finds a launch's home. This works as long as either the registrar or the home answers.
    pub async fn find_home(&self, launch: &LaunchKey) -> Result<PlaceId, Problem> {
        tokio::select! {
            home = self.ask_registrar(launch) => home,
            home = self.search_for_home(launch) => Ok(home),
        }
    }

    /// The old replicas of a lost registrar know nothing of later launches, and a node with an old map
    /// may still ask them. So "no such launch" counts only once the map is known to be current.
    async fn ask_registrar(&self, launch: &LaunchKey) -> Result<PlaceId, Problem> {
        loop {
            let directory = self.directory();
            match self.ask(directory.registrar_of(launch), Command::Locate(launch.clone())).await {
                Ok(Reply::Home(home)) => return Ok(home),
                Ok(_) => return Err(unexpected()),
                Err(problem)
                    if matches!(problem.code, Code::NoSuchLaunch | Code::PlaceLost)
                        && self.current_directory().await?.era() != directory.era() => {}
                Err(problem) => return Err(problem),
            }
        }
    }

    /// Asks every place whether it is the launch's home. If none is, this waits for ever, because
    /// only the registrar can say that there is no such launch.
    async fn search_for_home(&self, launch: &LaunchKey) -> PlaceId {
        sleep(REGISTRAR_TIMEOUT).await;
        let ask = async |place| {
            let query = InspectQuery::Launch { launch: launch.clone(), agents: Vec::new() };
            self.ask(place, Command::Glance(Box::new(query))).await.map(|_| place)
        };
        match select_ok(self.directory().places().map(|place| Box::pin(ask(place)))).await {
            Ok((home, _)) => home,
            Err(_) => pending().await,
        }
    }
}
