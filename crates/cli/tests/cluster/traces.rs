//! The traces that a node sends to an OpenTelemetry collector, read by the protocol's own decoder.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::trace::v1::Span;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use prost::Message;

use crate::finding::{launch, write_job};
use crate::harness::{Cluster, Running, TIMEOUT, text, wait_until};
use crate::watching::metric;

fn start(endpoint: &str, share: &str) -> (Cluster, Running) {
    let cluster = Cluster::stopped(1, 3);
    let mut serve = cluster.command(&["serve", text(&cluster.directory()), "n0"]);
    serve.env("OTEL_EXPORTER_OTLP_ENDPOINT", endpoint).env("OTEL_TRACES_SAMPLER_ARG", share);
    let node = Running::start(serve.env("OTEL_EXPORTER_OTLP_HEADERS", "x-key=a%20b"));
    cluster.wait_until_serving();
    write_job(&cluster);
    (cluster, node)
}

/// Returns its URL, and each request's head and spans.
fn collector(status: &'static str) -> (String, mpsc::Receiver<(String, Vec<Span>)>) {
    let (listener, (sender, requests)) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}/base/", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        listener.incoming().try_for_each(|stream| sender.send(answer(stream.unwrap(), status)))
    });
    (url, requests)
}

fn answer(stream: TcpStream, status: &str) -> (String, Vec<Span>) {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head).unwrap() > "\r\n".len() {}
    let head = head.to_lowercase();
    let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap()];
    stream.read_exact(&mut body).unwrap();
    write!(stream.get_mut(), "HTTP/1.1 {status}\r\nContent-Length: 0\r\n\r\n").unwrap();
    let resources =
        ExportTraceServiceRequest::decode(&body[..]).unwrap().resource_spans.into_iter();
    (head, resources.flat_map(|it| it.scope_spans).flat_map(|it| it.spans).collect())
}

fn attribute<'a>(span: &'a Span, key: &str) -> Option<&'a str> {
    let value = span.attributes.iter().find(|it| it.key == key)?.value.as_ref()?.value.as_ref()?;
    if let Value::StringValue(text) = value { Some(text) } else { None }
}

#[test]
fn a_launch_is_one_trace_with_a_span_for_each_visit() {
    let (url, requests) = collector("200 OK");
    let (cluster, _node) = start(&url, "1");
    launch(&cluster, "b", &[("ok", "acme"), ("raise", "acme")], &[]);
    let mut traces: BTreeMap<Vec<u8>, Vec<Span>> = BTreeMap::new();
    while traces.len() < 2 {
        let (head, spans) = requests.recv_timeout(TIMEOUT).unwrap();
        for wanted in
            ["post /base/v1/traces ", "content-type: application/x-protobuf", "x-key: a b"]
        {
            assert!(head.contains(wanted), "{head}");
        }
        spans.into_iter().for_each(|it| traces.entry(it.trace_id.clone()).or_default().push(it));
    }
    let mut ends = BTreeMap::new();
    for spans in traces.values() {
        let (root, visits) = spans.split_first().unwrap();
        assert_eq!(
            (root.trace_id.len(), root.span_id.len(), root.parent_span_id.len()),
            (16, 8, 0)
        );
        let names = ["waypoint.batch", "waypoint.label.customer"].map(|it| attribute(root, it));
        assert_eq!(names, [Some("b"), Some("acme")]);
        let places = Vec::from_iter(visits.iter().filter_map(|it| attribute(it, "waypoint.place")));
        assert_eq!(places, ["depot-0", "depot-1", "depot-2", "depot-2"]);
        assert!(visits.iter().all(|it| it.parent_span_id == root.span_id));
        let times = visits.iter().flat_map(|it| [it.start_time_unix_nano, it.end_time_unix_nano]);
        assert!(
            [root.start_time_unix_nano]
                .into_iter()
                .chain(times)
                .chain([root.end_time_unix_nano])
                .is_sorted()
        );
        ends.insert(
            attribute(root, "waypoint.id").unwrap(),
            root.status.as_ref().map(|it| it.code()),
        );
    }
    assert_eq!(ends, [("ok", None), ("raise", Some(StatusCode::Error))].into());
    assert_eq!(metric(&cluster, "waypoint_spans_dropped_total"), 0.0);
}

#[test]
fn a_failed_launch_is_always_sent_and_what_the_collector_refuses_is_counted() {
    let (url, requests) = collector("503 Service Unavailable");
    let (cluster, _node) = start(&url, "0");
    launch(&cluster, "first", &[("ok", "acme")], &[]);
    cluster.outcomes("first");
    launch(&cluster, "second", &[("raise", "acme")], &[]);
    let (_, spans) = requests.recv_timeout(TIMEOUT).unwrap();
    assert_eq!((attribute(&spans[0], "waypoint.batch"), spans.len()), (Some("second"), 5));
    wait_until("they are counted", || metric(&cluster, "waypoint_spans_dropped_total") == 5.0);
}
