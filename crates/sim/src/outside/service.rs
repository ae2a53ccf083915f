//! An HTTP service that answers each request with its target. Every call has a target of its own.
//!
//! Its gateway refuses some repeats before the service sees them. No agent may take that for its answer.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::Value;
use waypoint_machine::{Answer, HttpRequest};
use waypoint_place::outside::{AttemptResult, Binding, Kind};

use super::host::Driver;
use crate::check::{Checked, require};
use crate::sim::Sim;

#[derive(Default)]
pub struct Service {
    /// The idempotency key of each target that has been requested.
    keys: RefCell<BTreeMap<String, u128>>,
    /// When the gateway first and last refused each target.
    refusals: RefCell<BTreeMap<String, (Duration, Duration)>>,
}

fn may_be_repeated(target: &str) -> bool {
    !target.ends_with("/plain")
}

impl Service {
    pub async fn call(
        &self,
        driver: Driver<'_>,
        HttpRequest { method, target, .. }: &HttpRequest,
        key: u128,
    ) -> Result<AttemptResult, String> {
        let is_known = self.keys.borrow().values().any(|it| *it == key);
        let earlier = self.keys.borrow_mut().insert(target.clone(), key);
        match earlier {
            Some(earlier) => {
                require!(may_be_repeated(target), "{target} was sent twice");
                require!(earlier == key, "{target} was repeated with another key");
                driver.sim.reach("outside: a request was repeated");
                if method != "GET" && driver.sim.is_stormy() && driver.sim.random().percent(40) {
                    return Ok(self.refuse(driver, target).await);
                }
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

    async fn refuse(&self, driver: Driver<'_>, target: &str) -> AttemptResult {
        driver.sim.reach("outside: a repeat was refused");
        let (status, now) =
            (driver.sim.random().pick(&[401, 408, 429, 500, 503]), driver.sim.now());
        self.refusals.borrow_mut().entry(target.to_owned()).or_insert((now, now));
        driver.travel().await;
        self.refusals
            .borrow_mut()
            .get_mut(target)
            .into_iter()
            .for_each(|it| it.1 = driver.sim.now());
        AttemptResult::Answered(Answer::Bytes(format!("[{status},[]]\nrefused").into()))
    }

    /// `answer` is what the agent got, or null for `InDoubt`.
    pub fn check_answer(&self, sim: &Sim, target: &str, answer: &Value) -> Checked {
        let patience = Binding::new(Kind::Http, String::new()).patience();
        let has_lasted =
            self.refusals.borrow().get(target).is_some_and(|it| it.1 - it.0 >= patience);
        if answer.is_null() && (!may_be_repeated(target) || has_lasted) {
            sim.reach("outside: a call was in doubt");
            return Ok(());
        }
        require!(answer == target, "{target} was answered with {answer}");
        Ok(())
    }
}
