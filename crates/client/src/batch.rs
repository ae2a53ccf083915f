//! Calls that follow one launch, cancel a launch or a batch, and forget a batch.

use futures_util::stream::BoxStream;
use hyper::Method;

use crate::api::{BatchName, Progress, check_name};
use crate::due_queue::produce;
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

impl Client {
    /// Streams one launch's output and trace as they are produced. The last item has the outcome.
    pub fn follow(&self, batch: &str, id: &str) -> BoxStream<'static, Result<Progress>> {
        let (client, route) = (self.clone(), self.route_launch(batch, id));
        let request = Request::new(Method::GET, &["batches", batch, "launches", id]);
        produce(|outlet| async move {
            let (mut route, mut read, mut notes_from) = (route?, String::new(), 0);
            loop {
                let from = read.len();
                let path = format!("{}?from={from}&notes_from={notes_from}", request.path);
                let request = Request { path, ..request.clone() };
                let mut progress: Progress = client.call(&mut route, &request).await?;
                if let Some(outcome) = &progress.outcome
                    && outcome.output_incomplete
                {
                    // If the home was lost, a position in its output means nothing.
                    progress.output = outcome.output.without(&read).into_text();
                }
                read += &progress.output;
                if let Some(trace) = &progress.trace {
                    notes_from = trace.from + trace.notes.len() as u64;
                }
                let is_last = progress.outcome.is_some();
                if progress.has_news() {
                    let _ = outlet.send(Ok(vec![progress])).await;
                }
                if is_last {
                    return Ok(());
                }
            }
        })
    }

    /// Raises `Cancelled` in each agent of a batch, or of one launch.
    pub async fn cancel(&self, batch: &str, id: Option<&str>) -> Result<()> {
        self.send_cancel(batch, id, "").await
    }

    /// Ends each agent of a batch, or of one launch, without running its handlers.
    pub async fn kill(&self, batch: &str, id: Option<&str>) -> Result<()> {
        self.send_cancel(batch, id, "?kill=true").await
    }

    async fn send_cancel(&self, batch: &str, id: Option<&str>, query: &str) -> Result<()> {
        check_name("a batch's name", batch)?;
        let (route, path) = match id {
            Some(id) => {
                (self.route_launch(batch, id)?, &["batches", batch, "launches", id, "cancel"][..])
            }
            None => (Route::anywhere(), &["batches", batch, "cancel"][..]),
        };
        let mut request = Request::new(Method::POST, path);
        request.path += query;
        self.tell(route.for_a_change(), request).await
    }

    /// An unused name, which takes no more room in the cluster once its batch is forgotten.
    pub async fn name_batch(&self) -> Result<String> {
        let request = Request::new(Method::POST, &["names"]);
        Ok(self.call::<BatchName>(&mut Route::anywhere(), &request).await?.name)
    }

    /// Deletes a batch's outcomes. The call fails, and changes nothing, if there is no such batch
    /// or if any of its launches is still running. But if a node has left an earlier try unanswered, it
    /// fails as `Unavailable`, because that try may yet take effect.
    pub async fn forget(&self, batch: &str) -> Result<()> {
        check_name("a batch's name", batch)?;
        let request = Request::new(Method::DELETE, &["batches", batch]);
        self.tell(Route::anywhere().for_a_change(), request).await
    }

    pub(crate) fn route_launch(&self, batch: &str, id: &str) -> Result<Route> {
        check_name("a batch's name", batch)?;
        check_name("a launch's id", id)?;
        Ok(Route::to(self.registrar_of(batch, id)))
    }
}
