//! Sends a trace of some of the launches that end to an OpenTelemetry collector.
//!
//! The node's thread only draws lots and queues. The queue is bounded and nothing is sent twice, so a collector that is
//! dead or slow costs traces and nothing else.

mod spans;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::Notify;
use waypoint_outside::Collector;
use waypoint_place::Concluded;

use crate::handle::NodeHandle;

const ENDPOINT_VARIABLE: &str = "OTEL_EXPORTER_OTLP_ENDPOINT";
const SHARE_VARIABLE: &str = "OTEL_TRACES_SAMPLER_ARG";
const DEFAULT_SHARE: f64 = 0.01;
/// A launch takes about 500 bytes while it waits, and at most a few thousand.
const QUEUED_LAUNCHES_MAX: usize = 16_384;
/// A request ends once it has this many spans, which is well under the 4 MiB that collectors usually take.
const REQUEST_SPANS_MAX: u64 = 512;
/// Launches that end within this time share a request.
const GATHERING_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Exporter {
    /// With the share of launches that it is sent.
    collector: Option<(Collector, f64)>,
    queue: Mutex<std::collections::VecDeque<Concluded>>,
    has_work: Notify,
    dropped_spans: AtomicU64,
}

impl Exporter {
    /// A mistake in the variables is logged. It is no reason to keep a node down.
    pub fn from_environment() -> Exporter {
        let Some(endpoint) = variable(ENDPOINT_VARIABLE) else { return Exporter::default() };
        let share =
            variable(SHARE_VARIABLE).map_or(Some(DEFAULT_SHARE), |it| it.trim().parse().ok());
        let share = share.filter(|it| (0.0..=1.0).contains(it)).unwrap_or_else(|| {
            tracing::warn!(
                event = "traces_misconfigured",
                "{SHARE_VARIABLE} is not from 0 to 1, so {DEFAULT_SHARE} is used"
            );
            DEFAULT_SHARE
        });
        let headers = variable("OTEL_EXPORTER_OTLP_HEADERS").unwrap_or_default();
        let collector = Collector::new(endpoint, &headers).inspect_err(|reason| {
            tracing::warn!(
                event = "traces_misconfigured",
                reason,
                "no traces are sent to {ENDPOINT_VARIABLE}"
            );
        });
        Exporter { collector: collector.ok().map(|it| (it, share)), ..Exporter::default() }
    }

    pub fn offer(&self, launch: Concluded) {
        let Some((_, share)) = &self.collector else { return };
        if launch.error.is_none() && fastrand::f64() >= *share {
            return;
        }
        let mut queue = self.queue.lock();
        if queue.len() < QUEUED_LAUNCHES_MAX {
            queue.push_back(launch);
            self.has_work.notify_one();
        } else {
            self.dropped_spans.fetch_add(spans::count(&launch), Relaxed);
        }
    }

    pub fn dropped_spans(&self) -> u64 {
        self.dropped_spans.load(Relaxed)
    }

    /// The launches of the next request, and how many spans they have.
    fn take_some(&self) -> (Vec<Concluded>, u64) {
        let (mut launches, mut count) = (Vec::new(), 0);
        while count < REQUEST_SPANS_MAX {
            let Some(launch) = self.queue.lock().pop_front() else { break };
            count += spans::count(&launch);
            launches.push(launch);
        }
        (launches, count)
    }
}

/// Runs for as long as the node, if that has a collector.
pub async fn export(node: NodeHandle) {
    let (exporter, mut is_failing) = (node.exporter(), false);
    let Some((collector, _)) = &exporter.collector else { return };
    let service = variable("OTEL_SERVICE_NAME").unwrap_or_else(|| "waypoint".to_owned());
    loop {
        exporter.has_work.notified().await;
        tokio::time::sleep(GATHERING_TIME).await;
        let directory = node.map().directory();
        while let (launches, count @ 1..) = exporter.take_some() {
            let request = spans::request(&service, node.id(), &directory, &launches);
            let posted = collector.post("v1/traces", request.encode_to_vec().into()).await;
            let dropped = posted.as_ref().map_or(count, |body| count_rejected(body).min(count));
            exporter.dropped_spans.fetch_add(dropped, Relaxed);
            let was_failing = std::mem::replace(&mut is_failing, posted.is_err());
            if let Some(reason) = posted.err().filter(|_| !was_failing) {
                tracing::warn!(event = "traces_dropped", reason, "the collector takes no traces");
            }
        }
    }
}

fn count_rejected(response: &[u8]) -> u64 {
    let partial =
        ExportTraceServiceResponse::decode(response).ok().and_then(|it| it.partial_success);
    partial.map_or(0, |it| it.rejected_spans.max(0) as u64)
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|it| !it.is_empty())
}
