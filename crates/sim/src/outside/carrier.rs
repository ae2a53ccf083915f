//! A service that allows only a few requests a second, and declines some. Its record judges deadlines, keys, the rate and `Retry-After`.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde_json::Value;
use waypoint_machine::{Answer, HttpRequest};
use waypoint_node::NodeId;
use waypoint_place::outside::{AttemptResult, Binding, Kind, Manners};
use waypoint_place::{Exchange, Name, PlaceId};

use super::host::Driver;
use crate::check::{Checked, require};
use crate::sim::Sim;

const RATE: u32 = 2;
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// An attempt that takes longer to leave stands for one of a node that is frozen or cut off, which its successor cannot count.
const PROMPT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Carrier {
    arrivals: RefCell<BTreeMap<(PlaceId, Name), Vec<Arrival>>>,
    /// The targets that have had an effect.
    effects: RefCell<BTreeSet<String>>,
    /// Those whose agents are known to have had `TimeoutError`.
    timed_out: RefCell<BTreeSet<String>>,
    /// When each target that may not be repeated was last declined.
    declined: RefCell<BTreeMap<String, Duration>>,
    keys: RefCell<BTreeMap<String, u128>>,
    /// While it is set, the answer to each effect is lost, and the repeats get 403.
    pub forbids_repeats: Cell<bool>,
}

struct Arrival {
    time: Duration,
    node: NodeId,
    is_prompt: bool,
}

/// A time that passes at least as fast as any host's steady clock does. Those may run fast, and jump, and no node could tell.
fn hosts_time(sim: &Sim) -> Duration {
    let (now, world) = (sim.now(), sim.world());
    let clocks = || world.hosts.iter().map(|it| &it.clock);
    let fastest = clocks().map(|it| it.elapsed_us(now)).max().unwrap_or_default();
    Duration::from_micros(fastest) + clocks().map(|it| it.steady_jumps).sum::<Duration>()
}

impl Carrier {
    pub fn bindings() -> [(&'static str, Binding); 2] {
        let manners = Manners { rate: Some(RATE), retry_on: vec![429] };
        let plain = Binding { manners, ..Binding::new(Kind::Http, String::new()) };
        [("carrier", plain.clone()), ("keyed carrier", Binding { is_idempotent: true, ..plain })]
    }

    /// The same service as another cluster meets it, whose time is another.
    #[cfg(test)]
    pub fn forget_times(&self) {
        self.arrivals.borrow_mut().clear();
        self.declined.borrow_mut().clear();
    }

    /// `began` is when the node was given the attempt.
    pub async fn call(
        &self,
        driver: Driver<'_>,
        exchange: &Exchange,
        HttpRequest { method, target, .. }: &HttpRequest,
        key: u128,
        began: Duration,
    ) -> Result<AttemptResult, String> {
        let (sim, time) = (driver.sim, hosts_time(driver.sim));
        self.check_rate(
            exchange,
            Arrival { time, node: driver.node, is_prompt: sim.now() - began < PROMPT },
        )?;
        let first_key = *self.keys.borrow_mut().entry(target.clone()).or_insert(key);
        require!(key == first_key, "{target} has had two keys");
        if self.forbids_repeats.get() {
            return Ok(match self.effects.borrow_mut().insert(target.clone()) {
                true => AttemptResult::Unanswered("reset".to_owned()),
                false => AttemptResult::Answered(Answer::Bytes("[403,[]]\n".into())),
            });
        }
        let is_once = method != "GET" && !exchange.binding.is_idempotent;
        let declined = self.declined.borrow().get(target).copied();
        require!(
            declined.is_none_or(|it| it + RETRY_AFTER <= time),
            "{target} came before its Retry-After"
        );
        let response = if sim.random().percent(25) {
            sim.reach("deadlines: a request was declined");
            self.declined.borrow_mut().extend(is_once.then(|| (target.clone(), time)));
            format!("[429,[[\"retry-after\",\"{}\"]]]\n", RETRY_AFTER.as_secs())
        } else {
            if method != "GET" {
                require!(
                    !self.timed_out.borrow().contains(target),
                    "{target} has had its effect after it timed out"
                );
                let is_new = self.effects.borrow_mut().insert(target.clone());
                require!(is_new || !is_once, "{target} has had its effect twice");
            }
            format!("[200,[]]\n{target}")
        };
        driver.travel().await;
        Ok(match driver.meets_a_fault() {
            true => AttemptResult::Unanswered("reset".to_owned()),
            false => AttemptResult::Answered(Answer::Bytes(response.into())),
        })
    }

    fn check_rate(&self, exchange: &Exchange, new: Arrival) -> Checked {
        let mut all = self.arrivals.borrow_mut();
        let recent = all.entry((exchange.place, exchange.resource.clone())).or_default();
        recent.retain(|it| new.time - it.time < Duration::from_secs(1));
        let counts = |it: &&Arrival| it.node == new.node || (it.is_prompt && new.is_prompt);
        let count = recent.iter().filter(counts).count() + 1;
        require!(
            count <= RATE as usize,
            "{count} requests came from {:?} within a second",
            exchange.place
        );
        recent.push(new);
        Ok(())
    }

    pub fn check_answer(&self, target: &str, answer: &Value) -> Checked {
        if answer == "timeout" {
            require!(
                !self.effects.borrow().contains(target),
                "{target} timed out, and has had its effect"
            );
            self.timed_out.borrow_mut().insert(target.to_owned());
        } else {
            let may_be_in_doubt = answer == "in doubt" && !target.ends_with("/get");
            require!(answer == target || may_be_in_doubt, "{target} was answered with {answer}");
        }
        Ok(())
    }
}
