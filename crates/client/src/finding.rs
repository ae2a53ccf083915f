//! Finding launches, and where their agents have been. Neither call waits long for a place that is down.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::stream::BoxStream;
use hyper::Method;

use crate::api::{Code, History, ListLine, ListedLaunch, Problem, Search, check_name};
use crate::due_queue::{Outlet, produce};
use crate::request::{Request, Response, RetryReason};
use crate::route::Route;
use crate::{Client, Error, Result};

impl Client {
    /// Streams each launch that matches once, in any order. If some may be missing, an error comes last.
    pub fn list(&self, search: Search) -> BoxStream<'static, Result<ListedLaunch>> {
        let client = self.clone();
        produce(|outlet| async move {
            search.check()?;
            let request = search
                .to_query()
                .into_iter()
                .fold(Request::new(Method::GET, &["launches"]), |request, (name, value)| {
                    request.with_parameter(name, Some(value))
                });
            let (mut route, has_begun) = (Route::anywhere().for_a_search(), AtomicBool::new(false));
            let read = |response| read_list(response, &outlet, &has_begun);
            let until_down = async {
                client.until_all_are_silent().await;
                if has_begun.load(Relaxed) {
                    std::future::pending().await
                }
            };
            tokio::select! {
                gap = client.call_and_read(&mut route, &request, read) => gap?.map_or(Ok(()), |it| Err(it.into())),
                () = until_down => Err(Error::NoNodeAnswers),
            }
        })
    }

    /// The visits of a launch's `main`, or of the agent whose id is given.
    pub async fn history(&self, batch: &str, id: &str, agent: Option<&str>) -> Result<History> {
        check_name("a batch's name", batch)?;
        check_name("a launch's id", id)?;
        let request = Request::new(Method::GET, &["batches", batch, "launches", id, "history"])
            .with_parameter("agent", agent);
        self.call_to_inspect(&request, |it: &History| &it.unreachable).await
    }
}

/// Returns why the list is not whole. Once it has begun, another try would repeat launches.
async fn read_list(
    mut response: Response,
    outlet: &Outlet<ListedLaunch>,
    has_begun: &AtomicBool,
) -> std::result::Result<Option<Problem>, RetryReason> {
    let mut gap = None;
    loop {
        let lines: Vec<ListLine> = match response.lines().await {
            Ok(lines) if lines.is_empty() => return Ok(gap),
            Ok(lines) => lines,
            Err(RetryReason::Silent(reason)) if has_begun.load(Relaxed) => {
                let message = format!("the list is not whole, because its node failed: {reason}");
                return Ok(Some(Problem::new(Code::Unavailable, message)));
            }
            Err(reason) => return Err(reason),
        };
        let mut launches = Vec::with_capacity(lines.len());
        for line in lines {
            match line {
                ListLine::Launch(launch) => launches.push(launch),
                ListLine::Gap { error, .. } => gap = Some(error),
            }
        }
        has_begun.store(true, Relaxed);
        let _ = outlet.send(Ok(launches)).await;
    }
}
