//! Asking many places at once.
//!
//! A question takes some kilobytes until it is answered, so a small request may take megabytes. It reserves them first.
//! Questions are answered or time out, so a request waits its turn for those. A reader of results stays for as long as its
//! client likes. Readers therefore have an allowance of their own, and one that finds it used up is refused.

use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use waypoint_api::{Code, Problem};

use super::allowance::Reservation;
use super::gateway::Call;

/// What a question takes besides its future: in the node's table of requests, in packets, and as its answer.
const QUESTION_BYTES: usize = 2560;
/// How long a reader waits for another to leave.
const READER_PATIENCE: Duration = Duration::from_secs(2);

impl Call {
    /// Gives the answers as they come. `ask` must not itself ask many places.
    pub async fn fan_out<T, F: Future>(
        &self,
        items: Vec<T>,
        ask: impl Fn(T) -> F,
    ) -> FuturesUnordered<impl Future<Output = F::Output>> {
        let bytes = size_of::<F>() + QUESTION_BYTES;
        let mut room = self.gateway.questions.reserve(&self.caller, items.len() * bytes).await;
        // A silent place keeps only its own part.
        items.into_iter().map(|item| room.split(bytes).cover_future(ask(item))).collect()
    }

    /// Like [`Call::fan_out`], but gives the answers together, in the order of the items.
    pub async fn fan_out_in_order<T, F: Future>(
        &self,
        items: Vec<T>,
        ask: impl Fn(T) -> F,
    ) -> Vec<F::Output> {
        let numbered = |(number, item)| ask(item).map(move |answer| (number, answer));
        let asking = self.fan_out(items.into_iter().enumerate().collect(), numbered).await;
        let mut answers: Vec<(usize, _)> = asking.collect().await;
        answers.sort_unstable_by_key(|(number, _)| *number);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }

    /// The memory for reading so many homes side by side, each with a future of this size.
    pub async fn reserve_readers(
        &self,
        homes: usize,
        future_bytes: usize,
    ) -> Result<Reservation, Problem> {
        let bytes = homes * (future_bytes + QUESTION_BYTES);
        let reserving = self.gateway.readers.reserve_within(READER_PATIENCE, &self.caller, bytes);
        reserving.await.ok_or_else(|| {
            let message = format!(
                "{} has no memory for another reader of {homes} places, because other requests for \
                 results or lists hold it",
                self.gateway.me
            );
            Problem::new(Code::Busy, message)
        })
    }
}
