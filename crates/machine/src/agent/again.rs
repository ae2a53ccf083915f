//! Finding the request that a restored machine waits in, so that its host can make it again.
//!
//! An image does not keep a request. But the library's function that has made it still has its parts in variables, under the
//! same names in every release. So this costs a wait nothing, and works for the agents of earlier releases too.

use super::Request;
use super::outside::http_request;
use crate::bytecode::Origin;
use crate::machine::Machine;
use crate::value::Value;

impl Machine {
    /// The hop or the HTTP call that it waits in.
    pub fn awaited_request(&mut self) -> Option<Request> {
        match self.waiting_function()? {
            "go" | "travel" | "_keep_trying" => {
                let place = self.string(self.variable("place")?).ok()?;
                Some(Request::Go { place, is_patient: false })
            }
            "_http" => {
                let handle = self.variable("handle")?;
                let parts = [self.field(handle, "_place"), self.field(handle, "_name")];
                let rest =
                    ["method", "target", "flat", "body", "timeout"].map(|it| self.variable(it));
                let arguments: Option<Vec<_>> = parts.into_iter().chain(rest).collect();
                http_request(self, arguments?.try_into().ok()?).ok()
            }
            _ => None,
        }
    }

    /// Whether it waits for a database, which it asks again if the answer is `Missing`.
    pub fn awaits_database(&self) -> bool {
        self.waiting_function() == Some("_ask")
    }

    fn waiting_function(&self) -> Option<&str> {
        let routine = self.program().routine(self.frames.last()?.routine);
        let is_library = self.program().module(routine.module).origin == Origin::Library;
        (is_library && self.is_waiting).then_some(&routine.code.name)
    }

    fn variable(&self, name: &str) -> Option<Value> {
        let (at, slots) = self.live_frames().next_back()?;
        let slot = self.program().routine(at.routine).code.locals.iter().position(|it| it == name);
        self.variable_in(*slots.get(slot?)?)
    }

    fn field(&self, instance: Value, name: &str) -> Option<Value> {
        crate::image::attribute(&self.heap, instance, name)
    }
}
