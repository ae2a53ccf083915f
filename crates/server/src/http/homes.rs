//! Reaching a launch's home, which is the place where it starts.
//!
//! A launch's id does not say where that is. Its registrar, which follows from the id, takes the
//! launch to its home and remembers which place that was.

use std::time::Duration;

use futures_util::future::{pending, select_ok};
use tokio::time::{sleep, timeout};
use waypoint_client::api::Problem;
use waypoint_place::{Command, InspectQuery, LaunchKey, NewLaunch, PlaceId, Rejection, Reply};

use super::gateway::{Call, rejected, unexpected};

/// If the registrar has not said by then where a launch's home is, every place is asked.
const REGISTRAR_TIMEOUT: Duration = Duration::from_millis(700);

impl Call {
    /// Passes `busy` on, so that the client slows down. An error comes with the launch's home if it
    /// is that place, and not the registrar, that holds the launch up.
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
                    Rejection::HomeBusy(home) => Some(home),
                    _ => None,
                };
                let directory = self.directory();
                return Err((rejected(directory.name(home.unwrap_or(registrar)), rejection), home));
            }
        };
        let answered = timeout(self.timeout, asking).await;
        answered
            .map_err(|_| (self.unavailable(&[silent_home.unwrap_or(registrar)]), silent_home))?
    }

    /// Works while either the registrar or the home answers.
    pub async fn find_home(&self, launch: &LaunchKey) -> Result<PlaceId, Problem> {
        let registrar = self.directory().registrar_of(launch);
        tokio::select! {
            reply = self.ask(registrar, Command::Locate(launch.clone())) => match reply? {
                Reply::Home(home) => Ok(home),
                _ => Err(unexpected()),
            },
            home = self.search_for_home(launch) => Ok(home),
        }
    }

    /// Only the registrar can say that there is no such launch, so this never fails.
    async fn search_for_home(&self, launch: &LaunchKey) -> PlaceId {
        sleep(REGISTRAR_TIMEOUT).await;
        let ask = async |place| {
            let look = InspectQuery::Launch { launch: launch.clone(), agents: Vec::new() };
            self.ask(place, Command::Inspect(Box::new(look))).await.map(|_| place)
        };
        match select_ok(self.directory().places().map(|place| Box::pin(ask(place)))).await {
            Ok((home, _)) => home,
            Err(_) => pending().await,
        }
    }
}
