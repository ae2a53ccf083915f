//! The spans of a launch: one for the whole, and a child for each visit of `main`.

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use waypoint_node::NodeId;
use waypoint_place::{Concluded, Directory, Timestamp};

pub fn count(launch: &Concluded) -> u64 {
    1 + launch.visits.count_shown()
}

pub fn request(
    service: &str,
    node: NodeId,
    directory: &Directory,
    launches: &[Concluded],
) -> ExportTraceServiceRequest {
    let attributes =
        vec![text("service.name", service), text("service.instance.id", &node.to_string())];
    let scope = ScopeSpans {
        scope: Some(InstrumentationScope { name: "waypoint".to_owned(), ..Default::default() }),
        spans: launches.iter().flat_map(|it| trace(directory, it)).collect(),
        ..Default::default()
    };
    let resource = Some(Resource { attributes, ..Default::default() });
    let spans = ResourceSpans { resource, scope_spans: vec![scope], ..Default::default() };
    ExportTraceServiceRequest { resource_spans: vec![spans] }
}

fn trace(directory: &Directory, concluded: &Concluded) -> Vec<Span> {
    let Concluded { launch, labels, started_at, ended_at, visits, error } = concluded;
    let trace_id = fastrand::u128(1..).to_be_bytes();
    let span = |name: String, from: Timestamp, to: Timestamp, attributes| Span {
        trace_id: trace_id.into(),
        span_id: fastrand::u64(1..).to_be_bytes().into(),
        name,
        kind: SpanKind::Internal.into(),
        start_time_unix_nano: from.0.saturating_mul(1000),
        end_time_unix_nano: to.max(from).0.saturating_mul(1000),
        attributes,
        ..Default::default()
    };
    let mut attributes = vec![
        text("waypoint.batch", &launch.batch),
        text("waypoint.id", &launch.id),
        number("waypoint.visits_left_out", visits.left_out()),
    ];
    attributes
        .extend(labels.iter().map(|(key, value)| text(&format!("waypoint.label.{key}"), value)));
    let status = error.clone().map(|message| Status { message, code: StatusCode::Error.into() });
    let mut spans =
        vec![Span { status, ..span("launch".to_owned(), *started_at, *ended_at, attributes) }];

    // A visit's time is cut to the millisecond, and may be by another host's clock.
    let time = |of: Option<Timestamp>| of.unwrap_or_default().max(*started_at).min(*ended_at);
    let shown = Vec::from_iter(visits.shown());
    for (index, visit) in shown.iter().enumerate() {
        let place = directory.name(visit.place);
        let mut attributes = vec![text("waypoint.place", place)];
        if let Some((file, line)) = visit.site {
            attributes
                .extend([text("code.file.path", file), number("code.line.number", line.into())]);
        }
        let until = match shown.get(index + 1) {
            // Its end has been left out.
            Some(_) if index == 0 && visits.left_out() > 0 => time(visit.arrived_at),
            Some(next) => time(next.arrived_at),
            None => *ended_at,
        };
        let child = span(format!("visit {place}"), time(visit.arrived_at), until, attributes);
        spans.push(Span { parent_span_id: spans[0].span_id.clone(), ..child });
    }
    spans
}

fn text(key: &str, text: &str) -> KeyValue {
    attribute(key, Value::StringValue(text.to_owned()))
}

fn number(key: &str, number: u64) -> KeyValue {
    attribute(key, Value::IntValue(number.try_into().unwrap_or(i64::MAX)))
}

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue {
        key: key.to_owned(),
        value: Some(AnyValue { value: Some(value) }),
        ..Default::default()
    }
}
