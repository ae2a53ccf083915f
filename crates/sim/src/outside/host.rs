//! Carries out the nodes' exchanges, as a server does. The work for one stops or pauses with its node's process.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use futures_util::{StreamExt, TryStreamExt};
use waypoint_node::{NodeId, Request, Response};
use waypoint_place::outside::AttemptResult;
use waypoint_place::{Exchange, Rejection, Reply, Task};

use super::Resources;
use crate::check::Checked;
use crate::sim::Sim;

const PAUSE: Duration = Duration::from_millis(20);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// The process that makes an attempt.
#[derive(Clone, Copy)]
pub struct Driver<'a> {
    pub sim: &'a Sim,
    pub node: NodeId,
    life: Option<u64>,
}

pub(super) async fn serve(sim: &Sim, resources: &Resources) -> Checked {
    let (sender, exchanges) = futures_channel::mpsc::unbounded();
    sim.world().exchanges = Some(sender);
    let carry_out = async |(node, life, exchange): (_, _, Box<Exchange>)| {
        let driver = Driver { sim, node, life };
        let work = async {
            let result = driver.attempt(resources, &exchange).await?;
            driver.report(&exchange, result).await;
            Ok(())
        };
        select(pin!(work), pin!(driver.beat(&exchange))).await.factor_first().0
    };
    exchanges.map(Ok).try_for_each_concurrent(None, carry_out).await
}

impl Driver<'_> {
    async fn attempt(
        self,
        resources: &Resources,
        exchange: &Exchange,
    ) -> Result<AttemptResult, String> {
        let began = self.sim.now();
        self.travel().await;
        if self.meets_a_fault() {
            return Ok(AttemptResult::Unreachable("refused".to_owned()));
        }
        match &exchange.task {
            Task::Probe => Ok(AttemptResult::Reachable),
            Task::Fence { identity, slots, .. } => {
                resources.database.fence(self, *identity, slots).await
            }
            Task::Transact { identity, slot, script, .. } => {
                resources.database.transact(self, *identity, *slot, script, exchange).await
            }
            Task::Http { .. } if !self.obtain_consent(exchange).await => {
                Ok(AttemptResult::withdrawn())
            }
            Task::Http { request, idempotency_key } if exchange.binding.manners.rate.is_some() => {
                resources.carrier.call(self, exchange, request, *idempotency_key, began).await
            }
            Task::Http { request, idempotency_key, .. } => {
                resources.service.call(self, request, *idempotency_key).await
            }
        }
    }

    /// Whether the request or the commit may be sent.
    pub async fn obtain_consent(self, exchange: &Exchange) -> bool {
        if exchange.consent.lacks_mark() {
            self.report(exchange, AttemptResult::Ready).await;
            exchange.consent.await_mark().await;
            self.run().await;
        }
        exchange.consent.claim()
    }

    /// Whether the resource, or the way to it, fails at this point.
    pub fn meets_a_fault(self) -> bool {
        self.sim.is_stormy() && self.sim.random().percent(8)
    }

    /// Takes as long as one way to the resource does. Now and then that outlasts a leader.
    pub async fn delay(self) {
        let mut random = self.sim.random();
        let millis = if self.meets_a_fault() { 500..=6000 } else { 1..=100 };
        self.sim.sleep(random.millis(millis) / self.sim.scenario.haste).await;
    }

    /// The same for something that the process must be running to receive, or to go on from.
    pub async fn travel(self) {
        self.delay().await;
        self.run().await;
    }

    /// Waits while the process is paused, and for ever if it has ended.
    async fn run(self) {
        while self.sim.world().is_paused(self.node) {
            self.sim.sleep(PAUSE).await;
        }
        if self.life.is_none() || self.sim.world().host(self.node).life() != self.life {
            pending::<()>().await;
        }
    }

    async fn beat(self, exchange: &Exchange) -> Checked {
        if !exchange.is_marked {
            return pending().await;
        }
        loop {
            self.sim.sleep(Exchange::REPORT_INTERVAL).await;
            self.report(exchange, AttemptResult::UnderWay).await;
        }
    }

    async fn report(self, exchange: &Exchange, result: AttemptResult) {
        let request = Request::Command { place: exchange.place, command: exchange.report(result) };
        loop {
            self.run().await;
            match self.sim.ask(self.node, request.clone(), REPORT_TIMEOUT).await {
                Some(Response::Reply(Reply::Done | Reply::Rejected(Rejection::Retired))) => return,
                _ => self.sim.sleep(PAUSE).await,
            }
        }
    }
}
