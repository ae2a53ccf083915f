//! Responses that are large, slow, early, odd or broken.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use rustls::{ServerConfig, ServerConnection, StreamOwned};
use serde_json::{Value, json};

use crate::harness::{Cluster, launches, wait_until};

const PRELUDE: &str = "
from waypoint import InDoubt, rebind
service = rebind('service')
def text(call, *args, **options):
    try:
        return call(*args, **options).text
    except (InDoubt, ValueError) as error:
        return type(error).__name__
def main(number):";

/// Serves each connection on a thread of its own, and returns the port.
pub fn serve(answer: impl Fn(TcpStream) -> Option<()> + Send + Sync + 'static) -> u16 {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || {
        for (stream, answer) in listener.incoming().flatten().zip(std::iter::repeat(answer)) {
            std::thread::spawn(move || answer(stream));
        }
    });
    port
}

/// Reads a request's head, and returns the number that is its path.
pub fn number_asked(stream: impl Read) -> Option<usize> {
    let lines = BufReader::new(stream).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    head.first()?.split([' ', '/']).nth(2)?.parse().ok()
}

fn cluster_with(mut binding: Value) -> Cluster {
    let cluster = Cluster::start(1, 1);
    binding["place"] = json!("depot-0");
    cluster.run(&["resource", "bind", "service"], &binding.to_string()).succeeds();
    cluster
}

pub fn cluster_of(port: u16) -> Cluster {
    cluster_with(json!({"http": format!("http://127.0.0.1:{port}"), "timeout": 600}))
}

fn launch(cluster: &Cluster, batch: &str, count: usize, body: &str) {
    cluster.launch(&format!("{PRELUDE} return {body}\n"), batch, &launches(count, "depot-0"));
}

pub fn results(cluster: &Cluster, count: usize, body: &str) -> Vec<Value> {
    let batch = format!("b{}", fastrand::u64(..));
    launch(cluster, &batch, count, body);
    cluster.results(&batch)
}

#[test]
fn a_call_does_not_time_out_while_other_responses_fill_the_nodes_room() {
    const LARGE: usize = 15 << 20;
    let state = Arc::new((AtomicUsize::new(0), AtomicBool::new(false)));
    let (shared, (begun, may_end)) = (state.clone(), &*state);
    let cluster = cluster_of(serve(move |mut stream| {
        let (length, (begun, may_end)) = (number_asked(&stream)?, &*shared);
        write!(stream, "HTTP/1.0 201 Created\r\nContent-Length: {length}\r\n\r\n").ok()?;
        begun.fetch_add(1, SeqCst);
        stream.write_all(&vec![b'x'; length - 1]).ok()?;
        wait_until("the large ones may end", || length < LARGE || may_end.load(SeqCst));
        stream.write_all(b"x").ok()
    }));
    launch(&cluster, "slow", 10, &format!("len(text(service.post, '{LARGE}'))"));
    wait_until("they have begun", || begun.load(SeqCst) == 10);
    launch(&cluster, "quick", 1, "len(text(service.post, '1000000', timeout=8))");
    wait_until("it has begun", || begun.load(SeqCst) == 11);
    std::thread::sleep(Duration::from_secs(9));
    may_end.store(true, SeqCst);
    assert_eq!(cluster.results("quick"), [1_000_000]);
    assert_eq!(cluster.results("slow"), [LARGE; 10]);
}

#[test]
fn a_head_that_common_clients_take_is_an_answer() {
    let headers = [
        String::from_iter((0..1000).map(|it| format!("X-Meta-{it}: 1\r\n"))),
        "X-Folded: a\r\n b\r\n".to_owned(),
        "X-Spaced : a\r\n".to_owned(),
        "Not (a) name: a\r\n".to_owned(),
        "Content-Type: text/plain; charset=utf-8\r\n".repeat(2),
    ];
    let cluster = cluster_of(serve(move |mut stream| {
        let headers = &headers[number_asked(&stream)?];
        write!(stream, "HTTP/1.0 200 OK\r\n{headers}Content-Length: 5\r\n\r\nbolts").ok()
    }));
    assert_eq!(results(&cluster, 5, "text(service.post, str(number))"), ["bolts"; 5]);
}

const BROKEN: [&str; 4] = [
    "220 mail.example is ready\r\n",
    "HTTP/1.1 200 OK\r\nContent-Length: five\r\n\r\nbolts",
    "HTTP/1.1 200 OK\r\nContent-Length: 5\r\nContent-Length: 6\r\n\r\nbolts",
    "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nnuts",
];

#[test]
fn a_response_that_is_always_broken_raises() {
    let answer = |mut stream: TcpStream| {
        let response = BROKEN[number_asked(&stream)?];
        stream.write_all(response.as_bytes()).ok()
    };
    let both = "text(service.get, str(number)), text(service.post, str(number))";
    let expected = vec![json!(["ValueError", "InDoubt"]); 4];
    assert_eq!(results(&cluster_of(serve(answer)), 4, both), expected);
}

#[test]
fn a_response_that_is_broken_for_a_while_is_asked_for_again() {
    let requests = AtomicUsize::new(0);
    let cluster = cluster_of(serve(move |mut stream| {
        number_asked(&stream)?;
        let response = BROKEN.get(requests.fetch_add(1, SeqCst) / 2);
        stream.write_all(response.unwrap_or(&"HTTP/1.0 200 OK\r\n\r\nwhole").as_bytes()).ok()
    }));
    assert_eq!(results(&cluster, 1, "text(service.get, '0')"), ["whole"]);
}

pub fn tls_config(certificate: &rcgen::Certificate, key: &rcgen::KeyPair) -> Arc<ServerConfig> {
    let key = key.serialize_der().try_into().unwrap();
    #[allow(deprecated, reason = "the nodes use ring too")]
    let provider = rustls::crypto::ring::default_provider().into();
    let builder =
        ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = builder
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.der().clone()], key);
    Arc::new(config.unwrap())
}

#[test]
fn a_services_own_certificate_does_as_its_ca_if_it_has_the_name_and_has_not_expired() {
    let cluster = Cluster::start(1, 1);
    let make = |name: &str, last_year| {
        let mut fields = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        // As `openssl req -x509` marks it.
        fields.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        fields.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        (fields.self_signed(&key).unwrap(), key)
    };
    let bind = |(shown, key): &(rcgen::Certificate, _), trusted: &rcgen::Certificate| {
        let config = tls_config(shown, key);
        let port = serve(move |stream| {
            let mut stream = StreamOwned::new(ServerConnection::new(config.clone()).ok()?, stream);
            number_asked(&mut stream)?;
            stream.write_all(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\nok").ok()
        });
        let url = format!("https://127.0.0.1:{port}");
        let line = json!({"place": "depot-0", "http": url, "ca": trusted.pem()});
        cluster.run(&["resource", "bind", "service"], &line.to_string())
    };
    let [right, twin, stranger, expired] =
        [("127.0.0.1", 3000), ("127.0.0.1", 3000), ("other.test", 3000), ("127.0.0.1", 2001)]
            .map(|(name, last_year)| make(name, last_year));
    bind(&twin, &right.0).fails(1, "certificate");
    bind(&stranger, &stranger.0).fails(1, "not valid for name");
    bind(&expired, &expired.0).fails(1, "Expired");
    bind(&right, &right.0).succeeds();
    assert_eq!(results(&cluster, 1, "text(service.get, '0')"), ["ok"]);
}

#[test]
fn a_response_of_no_stated_length_is_whole_only_if_its_tls_is_closed() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let config = tls_config(&made.cert, &made.signing_key);
    let port = serve(move |stream| {
        let mut stream = StreamOwned::new(ServerConnection::new(config.clone()).ok()?, stream);
        let closes = number_asked(&mut stream)? == 0;
        stream.write_all(b"HTTP/1.0 200 OK\r\n\r\nbolts").ok()?;
        closes.then(|| stream.conn.send_close_notify());
        stream.flush().ok()
    });
    let cluster =
        cluster_with(json!({"http": format!("https://127.0.0.1:{port}"), "ca": made.cert.pem()}));
    assert_eq!(results(&cluster, 2, "text(service.get, str(number))"), ["bolts", "ValueError"]);
}

#[test]
fn a_refusal_that_comes_before_the_request_has_been_read_is_an_answer() {
    let cluster = cluster_of(serve(|mut stream| {
        number_asked(&stream)?;
        stream.write_all(b"HTTP/1.0 413 Too Large\r\nContent-Length: 2\r\n\r\nno").ok()
    }));
    let posts = "list({text(service.post, '0', data=bytes(6 << 20)) for _ in range(10)})";
    assert_eq!(results(&cluster, 1, posts), [json!(["no"])]);
}

#[test]
fn a_response_that_is_cut_short_is_asked_for_however_often_that_happens() {
    let requests = [0, 0].map(AtomicUsize::new);
    let cluster = cluster_of(serve(move |mut stream| {
        let number = number_asked(&stream)?;
        let (start, end) = [
            ("Content-Length: 2\r\n\r\no", "k"),
            ("Transfer-Encoding: chunked\r\n\r\n", "2\r\nok\r\n0\r\n\r\n"),
        ][number];
        let end = if requests[number].fetch_add(1, SeqCst) < 13 { "" } else { end };
        stream.write_all(format!("HTTP/1.1 200 OK\r\n{start}{end}").as_bytes()).ok()
    }));
    assert_eq!(results(&cluster, 2, "text(service.get, str(number))"), ["ok"; 2]);
}

#[test]
fn an_early_response_that_a_reset_ends_does_not_pass_for_a_whole_one() {
    let cluster = cluster_of(serve(|mut stream| {
        number_asked(&stream)?;
        stream.write_all(b"HTTP/1.0 200 OK\r\n\r\nhalf").ok()?;
        // Closing with bytes unread resets the connection.
        stream.peek(&mut [0]).ok().map(drop)
    }));
    let posts = "list({text(service.post, '0', data=bytes(6 << 20)) for _ in range(10)})";
    assert_eq!(results(&cluster, 1, posts), [json!(["InDoubt"])]);
}

#[test]
fn a_call_ends_although_its_service_never_finishes_a_response() {
    unfinished_responses_are_asked_for(Duration::from_secs(60), 2, "");
}

#[test]
fn unfinished_responses_are_asked_for_during_ten_of_the_bindings_timeouts() {
    unfinished_responses_are_asked_for(Duration::from_secs(70), 7, "timeout=2");
}

fn unfinished_responses_are_asked_for(patience: Duration, timeout: u32, options: &str) {
    const KINDS: usize = 5;
    let (requests, (arrived, arrivals)) = (AtomicUsize::new(0), mpsc::channel());
    let port = serve(move |mut stream| {
        let (number, count) = (number_asked(&stream)?, requests.fetch_add(1, SeqCst) + 1);
        arrived.send((number % KINDS, Instant::now())).ok()?;
        let chunk = format!("{count:x}\r\n{}\r\n", "x".repeat(count));
        let rests = [
            "Content-Length: 9\r\n\r\nok",
            "Content-Length: 9\r\n\r\nok",
            "Content-Length: 9\r\n\r\n",
            &format!("Transfer-Encoding: chunked\r\n\r\n{chunk}"),
            &format!("Transfer-Encoding: chunked\r\n\r\n{chunk}nuts"),
        ];
        let rest = rests.get(number).unwrap_or(&"Connection: close\r\n\r\nended");
        stream.write_all(format!("HTTP/1.1 200 OK\r\n{rest}").as_bytes()).ok()?;
        // The first keeps its connection open.
        (number == 0).then(|| _ = stream.read(&mut [0]))
    });
    let cluster =
        cluster_with(json!({"http": format!("http://127.0.0.1:{port}"), "timeout": timeout}));
    // The second call tells the service when the first has ended.
    let calls = format!(
        "text(service.get, str(number), {options}), text(service.get, str(number + {KINDS}), timeout=600)"
    );
    assert_eq!(results(&cluster, KINDS, &calls), vec![json!(["ValueError", "ended"]); KINDS]);
    let arrivals = Vec::from_iter(arrivals.try_iter());
    for kind in 0..KINDS {
        let times = Vec::from_iter(arrivals.iter().filter(|it| it.0 == kind).map(|it| it.1));
        let [first, second, .., last_but_one, _, end] = times[..] else {
            panic!("{kind}: {times:?}")
        };
        assert!(end - first >= patience, "{kind}: a shorter outage would have failed it");
        // The node's count begins between the first two requests, however slow the machine is.
        assert!(last_but_one - second < patience, "{kind}: it was repeated after its time was up");
        // Seven short pauses take over 3 s, and each later one 2 s.
        let repeats = times.len() as u64 - 2;
        assert!(repeats <= 7 + (patience.as_secs() - 3).div_ceil(2), "{kind}: {repeats} repeats");
    }
}

#[test]
fn a_repeat_that_meets_its_own_first_attempt_does_not_return_the_conflict() {
    let requests = [0; 3].map(AtomicUsize::new);
    let port = serve(move |mut stream| {
        let number = number_asked(&stream)?;
        let status = match (number, requests[number].fetch_add(1, SeqCst)) {
            (0 | 1, 0) => return None,
            (0, 4..) | (2, 1..) => 201,
            _ => 409,
        };
        write!(stream, "HTTP/1.0 {status} Whatever\r\nContent-Length: 0\r\n\r\n").ok()
    });
    let url = format!("http://127.0.0.1:{port}");
    let cluster = cluster_with(json!({"http": url, "idempotent": true, "timeout": 6}));
    let post = "service.post(str(number), timeout=600).status";
    assert_eq!(results(&cluster, 3, post), [201, 409, 409]);
}

#[test]
fn any_collection_repeats_its_field_and_bad_json_raises_the_usual_error() {
    let cluster = cluster_of(serve(|mut stream| {
        let lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        write!(stream, "HTTP/1.0 200 OK\r\n\r\n{}", head.first()?.split(' ').nth(1)?).ok()
    }));
    let program = "
    import collections, ipaddress, json
    values = {1}, range(2), {3: 4}.keys(), {3: 4}.values(), map(str, [5]), collections.deque([6]), bytearray(b'78'),\\
        ipaddress.ip_network('10.0.0.0/31')
    response = service.get('', params=zip('abcdefgh', values))
    try:
        response.json()
    except json.JSONDecodeError as error:
        return error.doc
";
    cluster.launch(&format!("{PRELUDE}{program}"), "b", &launches(1, "depot-0"));
    assert_eq!(cluster.results("b"), ["/?a=1&b=0&b=1&c=3&d=4&e=5&f=6&g=78&h=10.0.0.0%2F31"]);
}
