//! An HTTP service that answers each request with its target. Every call has a target of its own.

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde_json::Value;
use waypoint_machine::{Answer, HttpRequest};
use waypoint_place::outside::AttemptResult;

use super::host::Driver;
use crate::check::{Checked, require};
use crate::sim::Sim;

#[derive(Default)]
pub struct Service {
    /// The idempotency key of each target that has been requested.
    keys: RefCell<BTreeMap<String, u128>>,
}

fn may_be_repeated(target: &str) -> bool {
    !target.ends_with("/plain")
}

impl Service {
    pub async fn call(
        &self,
        driver: Driver<'_>,
        HttpRequest { target, .. }: &HttpRequest,
        key: u128,
    ) -> Result<AttemptResult, String> {
        let is_known = self.keys.borrow().values().any(|it| *it == key);
        let earlier = self.keys.borrow_mut().insert(target.clone(), key);
        match earlier {
            Some(earlier) => {
                require!(may_be_repeated(target), "{target} was sent twice");
                require!(earlier == key, "{target} was repeated with another key");
                driver.sim.reach("outside: a request was repeated");
            }
            None => {
                require!(!is_known, "{target} has the key of another call");
            }
        }
        driver.travel().await;
        Ok(match driver.meets_a_fault() {
            true => AttemptResult::Unanswered("reset".to_owned()),
            false => AttemptResult::Answered(Answer::Bytes(format!("[200,[]]\n{target}").into())),
        })
    }

    /// `answer` is what the agent got, or null for `InDoubt`.
    pub fn check_answer(&self, sim: &Sim, target: &str, answer: &Value) -> Checked {
        if answer.is_null() && !may_be_repeated(target) {
            sim.reach("outside: a call was in doubt");
            return Ok(());
        }
        require!(answer == target, "{target} was answered with {answer}");
        Ok(())
    }
}
