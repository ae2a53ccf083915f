//! Calls that follow one launch, cancel a launch or a batch, and forget a batch.

use futures_util::stream::BoxStream;
use hyper::Method;

use crate::api::{Progress, check_name};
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
            let (mut route, mut from, mut notes_from) = (route?, 0, 0);
            loop {
                let path = format!("{}?from={from}&notes_from={notes_from}", request.path);
                let request = Request { path, ..request.clone() };
                let progress: Progress = client.call(&mut route, &request).await?;
                from += progress.output.len();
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

    pub async fn cancel(&self, batch: &str, id: Option<&str>) -> Result<()> {
        check_name("a batch's name", batch)?;
        let (route, path) = match id {
            Some(id) => {
                (self.route_launch(batch, id)?, &["batches", batch, "launches", id, "cancel"][..])
            }
            None => (Route::anywhere(), &["batches", batch, "cancel"][..]),
        };
        self.tell(route, Request::new(Method::POST, path)).await
    }

    /// Deletes a batch's outcomes. The call fails, and changes nothing, if there is no such batch
    /// or if any of its launches is still running.
    pub async fn forget(&self, batch: &str) -> Result<()> {
        check_name("a batch's name", batch)?;
        self.tell(Route::anywhere(), Request::new(Method::DELETE, &["batches", batch])).await
    }

    fn route_launch(&self, batch: &str, id: &str) -> Result<Route> {
        check_name("a batch's name", batch)?;
        check_name("a launch's id", id)?;
        Ok(Route::to(self.registrar_of(batch, id)))
    }
}
