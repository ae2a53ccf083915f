//! Which homes one reading of a batch's outcomes must finish.
//!
//! The batch's registries may have a list. If not, any place can be a home. Either way the answer can grow, so it is
//! asked for once more after the last home has finished.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::Method;
use tokio::time::{Instant, sleep, timeout_at};
use waypoint_place::PlaceId;

use crate::api::{self, Code, Until, pause_between_lists_of_homes};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

/// If the registries are silent for this long, the reader begins with all places, so that it shows what it can.
const REGISTRIES_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Homes {
    client: Client,
    batch: String,
    until: Until,
    asked: BTreeSet<PlaceId>,
    finished: BTreeSet<PlaceId>,
    /// Of those in the latest answer. It is `None` before the first.
    unfinished: Option<BTreeSet<PlaceId>>,
    /// That in which the reading began.
    era: u64,
    began_at: Instant,
    question: Option<Question>,
}

struct Question {
    /// Whether it was asked when every known home had finished.
    is_last: bool,
    /// The homes, and the era.
    answer: BoxFuture<'static, Result<(Vec<PlaceId>, u64)>>,
}

impl Homes {
    pub fn new(client: &Client, batch: &str, until: Until) -> Homes {
        let (asked, finished, unfinished, question) = Default::default();
        let (era, began_at) = (client.directory().era().0.into(), Instant::now());
        let (client, batch) = (client.clone(), batch.to_owned());
        Homes { client, batch, until, asked, finished, unfinished, era, began_at, question }
    }

    pub fn finish(&mut self, home: PlaceId) {
        self.finished.insert(home);
        self.unfinished.iter_mut().for_each(|all| _ = all.remove(&home));
    }

    /// Waits for more homes to read, or gives `None` once all have been read. It is cancel-safe, and must be called anew
    /// after `finish`.
    pub async fn more(&mut self) -> Result<Option<Vec<PlaceId>>> {
        loop {
            let is_last = self.until != Until::Closed
                && self.unfinished.as_ref().is_some_and(BTreeSet::is_empty);
            if self.question.as_ref().is_none_or(|it| it.is_last != is_last) {
                self.question = Some(self.ask(is_last));
            }
            let answer = &mut self.question.as_mut().expect("it has been asked").answer;
            let (homes, era) = if self.unfinished.is_none() && self.asked.is_empty() {
                match timeout_at(self.began_at + REGISTRIES_TIMEOUT, answer).await {
                    Ok(answer) => answer?,
                    Err(_) => return Ok(Some(self.take_new(self.client.directory().places()))),
                }
            } else {
                answer.await?
            };
            self.question = None;
            // A home that has been lost meanwhile may have been read from one of its old replicas.
            if is_last && era > self.era {
                self.era = era;
                self.asked.retain(|home| !self.finished.contains(home));
                self.finished.clear();
            }
            let unfinished = homes.iter().filter(|home| !self.finished.contains(home));
            if self.unfinished.insert(unfinished.copied().collect()).is_empty() && is_last {
                return Ok(None);
            }
            let new = self.take_new(homes.into_iter());
            if !new.is_empty() {
                return Ok(Some(new));
            }
        }
    }

    fn take_new(&mut self, homes: impl Iterator<Item = PlaceId>) -> Vec<PlaceId> {
        homes.filter(|home| self.asked.insert(*home)).collect()
    }

    fn ask(&self, is_last: bool) -> Question {
        let (client, batch) = (self.client.clone(), self.batch.clone());
        let pause = match &self.unfinished {
            Some(_) if !is_last => pause_between_lists_of_homes(self.asked.len()),
            _ => Duration::ZERO,
        };
        let answer = async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            if let Some(recorded) = client.recorded_homes(&batch, is_last).await? {
                return Ok(recorded);
            }
            let directory =
                if is_last { client.current_directory().await? } else { client.directory() };
            Ok((directory.places().collect(), directory.era().0.into()))
        };
        Question { is_last, answer: answer.boxed() }
    }
}

impl Client {
    async fn recorded_homes(
        &self,
        batch: &str,
        is_last: bool,
    ) -> Result<Option<(Vec<PlaceId>, u64)>> {
        if self.directory().first_registrar == 0 {
            return Ok(None);
        }
        let mut request = Request::new(Method::GET, &["batches", batch, "homes"]);
        request.path += &format!("?current={is_last}");
        let known_era = u64::from(self.directory().era().0);
        let (names, era) = match self.call(&mut Route::anywhere(), &request).await {
            // A list from an earlier era may come from the old replicas of a lost registry.
            Ok(api::Homes { homes: Some(names), era }) if era >= known_era => (names, era),
            Err(error) if error.code() == Some(Code::Forgotten) => return Err(error),
            // A node of the last release lacks the route. The homes give any other refusal again.
            _ => return Ok(None),
        };
        let mut homes = Vec::with_capacity(names.len());
        for name in names {
            homes.push(self.find_place(&name).await?);
        }
        Ok(Some((homes, era)))
    }
}
