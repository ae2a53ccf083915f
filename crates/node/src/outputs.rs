//! The queue of a node's outputs.

use std::collections::VecDeque;

use crate::interface::{Output, Response};
use crate::job::{Job, Work};
use crate::request_id::RequestId;

#[derive(Default)]
pub struct Outputs {
    pub for_host: VecDeque<Output>,
    /// Responses to the requests that the node made on its own behalf.
    pub own_responses: VecDeque<(RequestId, Response)>,
}

impl Outputs {
    pub fn push(&mut self, output: Output) {
        self.for_host.push_back(output);
    }

    pub fn start_job(&mut self, work: Work) {
        self.push(Output::Job(Job(work)));
    }

    pub fn respond(&mut self, id: RequestId, response: Response) {
        match id.is_own() {
            true => self.own_responses.push_back((id, response)),
            false => self.push(Output::Respond { id, response }),
        }
    }
}
