//! Takes outcomes from the client, and checks them on several threads.

use std::sync::Arc;
use std::time::Instant;

use futures_util::stream::{BoxStream, StreamExt};
use waypoint_client::api::{Outcome, Report};

use crate::Error;
use crate::checker::Checker;
use crate::launcher::Window;
use crate::timing::Timing;

/// With the next, this bounds the outcomes in hand. Beyond it they wait in the cluster.
const OUTCOMES_PER_TASK: usize = 128;
const CHECKING_THREADS: usize = 8;

#[derive(Clone)]
pub(crate) struct Collector {
    pub checker: Arc<Checker>,
    pub window: Window,
    pub timing: Arc<Timing>,
}

impl Collector {
    pub async fn run(
        self,
        outcomes: BoxStream<'static, waypoint_client::Result<Outcome>>,
    ) -> Result<(), Error> {
        let start_checking = |outcomes: Vec<_>| {
            self.window.note_ended(outcomes.len());
            let (collector, received) = (self.clone(), Instant::now());
            tokio::task::spawn_blocking(move || collector.check_all(outcomes, received))
        };
        let checks = outcomes.ready_chunks(OUTCOMES_PER_TASK).map(start_checking);
        let mut checks = checks.buffer_unordered(CHECKING_THREADS);
        while let Some(checked) = checks.next().await {
            checked??;
        }
        Ok(())
    }

    fn check_all(
        &self,
        outcomes: Vec<waypoint_client::Result<Outcome>>,
        received: Instant,
    ) -> Result<(), Error> {
        for outcome in outcomes {
            let outcome = outcome?;
            let journey = match &outcome.result {
                Some(result) => self.checker.check_result(&outcome.id, result.text()),
                None => {
                    self.checker.check_failure(&outcome.id, &describe(outcome.report()));
                    None
                }
            };
            self.timing.note_outcome(received, journey.as_ref());
        }
        Ok(())
    }
}

pub(crate) fn result_or_report(outcome: &Outcome) -> String {
    outcome.result.as_ref().map_or_else(|| describe(outcome.report()), |it| it.text().to_owned())
}

fn describe(report: Option<Report>) -> String {
    let Some(Report { error, place, state, .. }) = report else {
        return "it has neither a result nor a report".to_owned();
    };
    format!("failed at {place} after {} hops\n{}", state.hops, error.traceback.trim_end())
}
