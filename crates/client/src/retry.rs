//! Retrying held launches.

use hyper::Method;

use crate::api::{Retried, Retry, check_name};
use crate::request::{Request, Response, RetryReason};
use crate::route::Route;
use crate::{Client, Result};

impl Client {
    /// Resumes held agents from their last waits, and returns once that is durable. It retries each launch once,
    /// however often it has to ask.
    pub async fn retry(&self, batch: &str, retry: Retry) -> Result<Retried> {
        check_name("a batch's name", batch)?;
        let retry = Retry { once: Some(fastrand::u64(..)), ..retry };
        let request = Request::new(Method::POST, &["batches", batch, "retry"]).with(&retry);
        self.call_and_read(&mut Route::anywhere(), &request, read_answer).await
    }
}

async fn read_answer(response: Response) -> std::result::Result<Retried, RetryReason> {
    let mut answer: Retried = response.whole().await?;
    answer.error.take().map_or(Ok(answer), |problem| Err(RetryReason::Refused(problem)))
}
