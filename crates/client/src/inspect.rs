//! Calls that inspect work in progress. They do not wait for a place that is down: each answer
//! lists the places that could not be reached, and then has an `error`.
//! If no node at all answers, they fail within 5 s.

use std::cmp::min_by_key;

use hyper::Method;
use serde::de::DeserializeOwned;

use crate::api::{Batches, Failures, Inspection, Stuck, check_name};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Error, Result};

impl Client {
    /// Lists all batches, ordered by name.
    pub async fn batches(&self) -> Result<Batches> {
        let mut all = Batches::default();
        loop {
            let request = get(&["batches"], "after", all.next.take());
            let page = self.call_to_inspect(&request, |it: &Batches| &it.unreachable).await?;
            all.batches.extend(page.batches);
            let mut unreachable = page.unreachable;
            unreachable.retain(|place| !all.unreachable.contains(place));
            all.unreachable.extend(unreachable);
            all.error = all.error.or(page.error);
            all.next = page.next;
            if all.next.is_none() {
                return Ok(all);
            }
        }
    }

    pub async fn failures(&self, batch: &str) -> Result<Failures> {
        check_name("a batch's name", batch)?;
        let request = Request::new(Method::GET, &["batches", batch, "failures"]);
        self.call_to_inspect(&request, |it: &Failures| &it.unreachable).await
    }

    /// Lists a launch's agents, or only the agent whose id is given.
    pub async fn inspect(&self, batch: &str, id: &str, agent: Option<&str>) -> Result<Inspection> {
        self.call_to_inspect(&get_agents(batch, id, agent)?, |it: &Inspection| &it.unreachable)
            .await
    }

    /// Like `inspect`, but includes the whole last durable state of each agent that has failed.
    pub async fn inspect_in_full(
        &self,
        batch: &str,
        id: &str,
        agent: Option<&str>,
    ) -> Result<Inspection> {
        let mut request = get_agents(batch, id, agent)?;
        request.path += if agent.is_some() { "&full=true" } else { "?full=true" };
        let ask = || self.call_unless_down(Route::anywhere().for_a_slow_answer(), &request);
        let first: Inspection = ask().await?;
        if first.error.is_none() {
            return Ok(first);
        }
        Ok(min_by_key(ask().await?, first, |it| it.unreachable.len()))
    }

    pub async fn stuck(&self, older_than_seconds: Option<f64>) -> Result<Stuck> {
        let request = get(&["stuck"], "older_than", older_than_seconds);
        // It reads every agent that waits, a few places at a time.
        let route = || Route::anywhere().for_a_slow_answer();
        self.inspect_by(route, &request, |it: &Stuck| &it.unreachable).await
    }

    /// Sends an inspection request. If the answer is not whole, its node may be the one that is cut
    /// off, or an election may be under way. So it asks once more, and keeps the more complete answer.
    pub(crate) async fn call_to_inspect<T: DeserializeOwned>(
        &self,
        request: &Request,
        unreachable: fn(&T) -> &Vec<String>,
    ) -> Result<T> {
        self.inspect_by(Route::anywhere, request, unreachable).await
    }

    async fn inspect_by<T: DeserializeOwned>(
        &self,
        route: fn() -> Route,
        request: &Request,
        unreachable: fn(&T) -> &Vec<String>,
    ) -> Result<T> {
        let first: T = self.call_unless_down(route(), request).await?;
        if unreachable(&first).is_empty() {
            return Ok(first);
        }
        let second: T = self.call_unless_down(route(), request).await?;
        Ok(min_by_key(second, first, |it| unreachable(it).len()))
    }

    pub(crate) async fn call_unless_down<T: DeserializeOwned>(
        &self,
        mut route: Route,
        request: &Request,
    ) -> Result<T> {
        tokio::select! {
            answer = self.call(&mut route, request) => answer,
            () = self.until_all_are_silent() => Err(Error::NoNodeAnswers),
        }
    }
}

fn get_agents(batch: &str, id: &str, agent: Option<&str>) -> Result<Request> {
    check_name("a batch's name", batch)?;
    check_name("a launch's id", id)?;
    Ok(get(&["batches", batch, "launches", id, "agents"], "agent", agent))
}

fn get(segments: &[&str], name: &str, value: Option<impl ToString>) -> Request {
    Request::new(Method::GET, segments).with_parameter(name, value)
}
