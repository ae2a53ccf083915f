//! This node's metrics, in the format of Prometheus.
//!
//! Each scrape reads the counts that the node keeps anyway, so there is no registry, and no hop
//! updates a shared counter. No label names a place, a peer or a batch, so a node has the same
//! series in a cluster of any size. To find out where a problem is, use `/v1/overview` and
//! `/v1/stuck`.

use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus::proto::{
    self, Bucket, Counter, Gauge, LabelPair, Metric, MetricFamily, MetricType,
};
use prometheus::{TEXT_FORMAT, TextEncoder};
use waypoint_api::{Code, Problem};
use waypoint_node::{Counters, Histogram, NodeMetrics};
use waypoint_place::{PlaceSummary, StatusCounts};

use super::gateway::{Call, Gateway};
use super::guard::Answered;
use crate::handle::NodeHandle;

/// The upper bounds of the buckets. A [`Histogram`] gives exact counts at these values.
const BUCKETS_MICROS: [u64; 15] = [
    250,
    500,
    1_000,
    2_500,
    5_000,
    10_000,
    25_000,
    50_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    2_500_000,
    10_000_000,
    100_000_000,
];

/// Read this node's metrics, in the text format of Prometheus.
#[utoipa::path(get, path = "/metrics", operation_id = "get_metrics",
    tag = "cluster", responses((status = OK, body = String, content_type = "text/plain")))]
pub async fn metrics(call: Call) -> Answered {
    let gateway = call.gateway.clone();
    let silent = || Problem::new(Code::Unavailable, "the node's thread does not answer");
    let metrics = gateway.node.metrics().await.ok_or_else(silent)?;
    let mut page = Page::default();
    page.add_counters(&metrics.counters);
    page.add_places(&metrics);
    page.add_schedules(&call, &metrics);
    page.add_launches(&gateway.node, &metrics);
    page.add_health(&metrics);
    page.add_resources(&gateway.node);
    page.add_process(&gateway.node, &metrics);
    page.add_disk(&gateway).await;
    let text = TextEncoder::new().encode_to_string(&page.0);
    let text = text.map_err(|error| Problem::new(Code::Internal, error.to_string()))?;
    Ok(([(CONTENT_TYPE, TEXT_FORMAT)], text).into_response())
}

#[derive(Default)]
struct Page(Vec<MetricFamily>);

impl Page {
    fn add_counters(&mut self, of: &Counters) {
        for (name, help, count) in [
            ("hops", "Agents accepted by the places led here.", of.hops),
            ("refusals", "Agents refused by the places led here.", of.refusals),
            ("steps", "Steps taken by agents here.", of.steps),
            ("worker_steps", "Those that ended on a worker thread.", of.long_steps),
            ("step_conflicts", "Steps run again because of a conflict over rows.", of.conflicts),
            ("letters", "Messages, calls, replies and results between places.", of.letters),
            ("launches_ended", "Launches ended at the homes led here.", of.launches_ended),
            ("launches_failed", "Those whose main failed or was cancelled.", of.launches_failed),
            ("elections", "Leads gained, by an election or a handover.", of.elections),
            ("peer_losses", "Times that a neighbour was taken for dead.", of.neighbours_lost),
            ("snapshots_installed", "Snapshots that replicas here needed.", of.snapshots_installed),
            ("code_fetches", "Modules fetched from other nodes.", of.code_fetches),
        ] {
            self.counter(&format!("waypoint_{name}_total"), help, count as f64);
        }
    }

    fn add_places(&mut self, metrics: &NodeMetrics) {
        let place_summaries = || metrics.led.iter().map(|led| led.place_summary);
        let sum = |pick: fn(PlaceSummary) -> u64| place_summaries().map(pick).sum::<u64>();
        for (name, help, count) in [
            ("places_led", "Places led here.", sum(|_| 1)),
            (
                "places_halted",
                "Places that have halted because they have lost committed data.",
                sum(|it| it.is_halted.into()) + metrics.halted.len() as u64,
            ),
            ("agents", "Agents at the places led here.", sum(|it| it.agents)),
            ("hops_in_doubt", "Hops from them that have no verdict.", sum(|it| it.in_doubt)),
            ("launches_running", "Launches at the homes led here.", sum(|it| it.launches_running)),
        ] {
            self.gauge(&format!("waypoint_{name}"), help, count as f64);
        }
        let oldest = place_summaries()
            .filter_map(|place_summary| Some(place_summary.oldest_doubt?.age))
            .max();
        let help = "How long this leader has waited for its oldest verdict, or 0.";
        self.gauge("waypoint_oldest_doubt_seconds", help, oldest.unwrap_or_default().as_secs_f64());
        let help = "From the first offer of an agent until its source hears that it was accepted.";
        self.histogram("waypoint_hop_duration_seconds", help, &metrics.hop_times);
    }

    fn add_schedules(&mut self, call: &Call, metrics: &NodeMetrics) {
        let Some(all) = call.schedule_gauges(metrics) else { return };
        let help = "How many schedules are set. No node has this while none can tick.";
        self.gauge("waypoint_schedule_names", help, all.len() as f64);
        for it in all {
            let owner = waypoint_api::owner_of_batch(&it.name);
            let schedule = owner.map_or(&*it.name, |owner| &it.name["@/".len() + owner.len()..]);
            let labels = [("owner", owner.unwrap_or_default()), ("schedule", schedule)];
            let of = |value| {
                labels.iter().fold(gauge(value), |it, (name, text)| labelled(it, name, text))
            };
            let help = "By how much its oldest waiting or running tick is late, or 0.";
            self.add(
                "waypoint_schedule_late_seconds",
                help,
                MetricType::GAUGE,
                of(it.late_seconds),
            );
            let help = "1 if its last finished tick failed, or a later one was missed.";
            self.add("waypoint_schedule_failed", help, MetricType::GAUGE, of(it.has_failed.into()));
        }
    }

    fn add_launches(&mut self, node: &NodeHandle, metrics: &NodeMetrics) {
        let mut owners = metrics.launches.0.clone();
        owners.entry(Default::default()).or_default();
        for (owner, StatusCounts { running, held, failed }) in owners {
            for (status, count) in [("running", running), ("held", held), ("failed", failed)] {
                let metric =
                    labelled(labelled(gauge(count as f64), "owner", &owner), "status", status);
                let help = "Launches at the homes led here, until they are forgotten.";
                self.add("waypoint_launches", help, MetricType::GAUGE, metric);
            }
        }
        let help = "Spans of launches' traces that the collector has not taken.";
        self.counter("waypoint_spans_dropped_total", help, node.exporter().dropped_spans() as f64);
    }

    fn add_resources(&mut self, node: &NodeHandle) {
        for (name, counts) in node.exchanges().counts() {
            let of = |metric| labelled(metric, "resource", &name);
            let (help, metric) = (
                "Attempts on an outside resource that succeeded.",
                counter(counts.succeeded as f64),
            );
            self.add("waypoint_resource_successes_total", help, MetricType::COUNTER, of(metric));
            let (help, metric) =
                ("Those that could not connect, or got no answer.", counter(counts.failed as f64));
            self.add("waypoint_resource_failures_total", help, MetricType::COUNTER, of(metric));
            let (help, metric) = ("Those that are under way.", gauge(counts.under_way as f64));
            self.add("waypoint_resource_attempts", help, MetricType::GAUGE, of(metric));
            for (class, count) in (2..).zip(counts.responses.into_iter().flatten()) {
                let metric = labelled(of(counter(count as f64)), "class", &format!("{class}xx"));
                let help = "A service's responses, by the class of their status.";
                self.add("waypoint_resource_responses_total", help, MetricType::COUNTER, metric);
            }
        }
    }

    fn add_health(&mut self, of: &NodeMetrics) {
        for (name, help, count) in [
            ("replicas", "Replicas here.", of.replicas),
            ("replicas_recovering", "Those that have yet to catch up.", of.recovering),
            ("replicas_leaderless", "Those that know of no leader.", of.leaderless.len() as u64),
            ("peers", "Nodes that share a place with this one.", of.neighbours),
            ("peers_unreachable", "Those taken for dead.", of.unreachable.len() as u64),
            ("ready", "1 if /readyz succeeds.", of.why_not_ready().is_none().into()),
            ("congested", "1 if it holds launches back for lack of room.", of.is_congested.into()),
            ("disk_short", "1 if it gives up leads for lack of disk.", of.is_short_of_disk.into()),
            ("disk_full", "1 if it takes no part for lack of disk.", of.is_disk_full.into()),
            (
                "disk_hung",
                "1 if it takes no part because its disk is hung.",
                of.is_disk_hung.into(),
            ),
        ] {
            self.gauge(&format!("waypoint_{name}"), help, count as f64);
        }
    }

    fn add_process(&mut self, node: &NodeHandle, metrics: &NodeMetrics) {
        let used = node.usage();
        let seconds = |micros| Duration::from_micros(micros).as_secs_f64();
        let (cpu, started) = (seconds(used.cpu_micros), seconds(metrics.history.started.0));
        self.counter("process_cpu_seconds_total", "User and system time.", cpu);
        self.gauge("process_start_time_seconds", "When it started, since 1970.", started);
        self.gauge("process_resident_memory_bytes", "Resident memory.", used.memory_bytes as f64);
        self.counter("waypoint_sent_bytes_total", "Sent to other nodes.", used.wire_bytes as f64);
        let written_bytes = used.disk_bytes as f64;
        self.counter(
            "waypoint_written_bytes_total",
            "Written to the log and the store.",
            written_bytes,
        );
        let help = "Writing one batch to the log, and syncing it.";
        self.histogram("waypoint_sync_duration_seconds", help, &node.sync_times());

        let metric = labelled(gauge(1.0), "version", node.release());
        self.add("waypoint_build_info", "The binary that it runs.", MetricType::GAUGE, metric);
    }

    /// Omits the disk's metrics if it does not answer in time, so that a hung disk does not hide
    /// the others.
    async fn add_disk(&mut self, gateway: &Gateway) {
        let Some((used, free)) = gateway.disk_used_and_free_bytes().await else { return };
        self.gauge("waypoint_disk_used_bytes", "What its data directory takes.", used as f64);
        self.gauge("waypoint_disk_free_bytes", "What its file system has left.", free as f64);
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) {
        self.add(name, help, MetricType::COUNTER, counter(value));
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.add(name, help, MetricType::GAUGE, gauge(value));
    }

    fn histogram(&mut self, name: &str, help: &str, times: &Histogram) {
        let bucket = |limit: Duration| {
            let mut bucket = Bucket::default();
            bucket.set_upper_bound(limit.as_secs_f64());
            bucket.set_cumulative_count(times.count_within(limit));
            bucket
        };
        let (mut histogram, mut metric) = (proto::Histogram::default(), Metric::default());
        histogram.set_bucket(BUCKETS_MICROS.map(Duration::from_micros).map(bucket).into());
        histogram.set_sample_count(times.count());
        histogram.set_sample_sum(times.sum().as_secs_f64());
        metric.set_histogram(histogram);
        self.add(name, help, MetricType::HISTOGRAM, metric);
    }

    fn add(&mut self, name: &str, help: &str, kind: MetricType, metric: Metric) {
        if let Some(family) = self.0.iter_mut().find(|it| it.name() == name) {
            return family.mut_metric().push(metric);
        }
        let mut family = MetricFamily::default();
        family.set_name(name.to_owned());
        family.set_help(help.to_owned());
        family.set_field_type(kind);
        family.set_metric(vec![metric]);
        self.0.push(family);
    }
}

fn labelled(mut metric: Metric, name: &str, value: &str) -> Metric {
    let mut label = LabelPair::default();
    label.set_name(name.to_owned());
    label.set_value(value.to_owned());
    let labels = [metric.take_label(), vec![label]].concat();
    metric.set_label(labels);
    metric
}

fn counter(value: f64) -> Metric {
    let (mut counter, mut metric) = (Counter::default(), Metric::default());
    counter.set_value(value);
    metric.set_counter(counter);
    metric
}

fn gauge(value: f64) -> Metric {
    let mut gauge = Gauge::default();
    gauge.set_value(value);
    Metric::from_gauge(gauge)
}
