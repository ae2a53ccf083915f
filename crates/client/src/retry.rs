//! Retrying held launches.

use hyper::Method;

use crate::api::{Retried, Retry, check_name};
use crate::request::{Request, Response, RetryReason};
use crate::route::Route;
use crate::{Client, Program, Result};

impl Client {
    /// Resumes held agents from their last waits, and returns once that is durable. It retries each launch once,
    /// however often it has to ask.
    pub async fn retry(
        &self,
        batch: &str,
        retry: Retry,
        code: Option<&Program>,
    ) -> Result<Retried> {
        check_name("a batch's name", batch)?;
        let program = code.map(|program| program.hash().to_owned());
        let retry = Retry { once: Some(fastrand::u64(..)), program, ..retry };
        let request = Request::new(Method::POST, &["batches", batch, "retry"]).with(&retry);
        self.call_with_program(&request, code, read_answer).await
    }

    /// Gives each node the program before it is sent the request that names it.
    pub(crate) async fn call_with_program<
        T,
        F: Future<Output = std::result::Result<T, RetryReason>>,
    >(
        &self,
        request: &Request,
        code: Option<&Program>,
        read: impl Fn(Response) -> F,
    ) -> Result<T> {
        let mut route = Route::anywhere();
        loop {
            let (node, timeout) = (route.pick(self), route.timeout());
            let attempt = async {
                if let Some(program) = code {
                    program.note_unknown_at(node).await;
                    program.make_known_at(self, node, timeout).await?;
                }
                read(self.nodes.send(node, request, timeout).await?).await
            };
            match attempt.await {
                Ok(answer) => return Ok(answer),
                Err(reason) => tokio::time::sleep(route.handle_failure(self, node, reason)?).await,
            }
        }
    }
}

async fn read_answer(response: Response) -> std::result::Result<Retried, RetryReason> {
    let mut answer: Retried = response.whole().await?;
    answer.error.take().map_or(Ok(answer), |problem| Err(RetryReason::Refused(problem)))
}
