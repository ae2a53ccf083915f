//! Sending a message to a launch's `main`, once however many nodes it is sent to.

use hyper::Method;

use crate::api::{Code, Json, Message, Problem, SendOnce};
use crate::request::Request;
use crate::{Client, Result};

impl Client {
    /// Returns once the value is durable in `main`'s mailbox. It waits while that is full.
    pub async fn send(&self, batch: &str, id: &str, value: Json) -> Result<()> {
        let mut bits = [0; 16];
        getrandom::fill(&mut bits).map_err(|it| Problem::new(Code::Internal, it.to_string()))?;
        let message = Message { value, once: Some(SendOnce::first(bits)) };
        message.check()?;
        let request = Request::new(Method::POST, &["batches", batch, "launches", id, "messages"]);
        self.tell(self.route_launch(batch, id)?.for_a_change(), request.with(&message)).await
    }
}
