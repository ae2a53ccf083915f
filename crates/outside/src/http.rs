//! The driver for an HTTP service.
//!
//! It uses hyper's single connections, and not its pooling client. Only those can tell, at a timeout too, whether
//! a request has left.

mod addresses;
mod codings;
pub mod collector;
mod reading;
mod socket;
mod transit;

use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::Full;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CONTENT_LENGTH, HOST, HeaderMap, HeaderName, HeaderValue,
    USER_AGENT,
};
use hyper::{Method, Request, Uri};
use hyper_util::rt::TokioIo;
use percent_encoding::percent_decode_str;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsConnector;
use waypoint_machine::{Answer, HttpRequest, Problem};
use waypoint_place::Consent;
use waypoint_place::outside::{AttemptResult, Binding, is_about_the_connection};

use self::reading::{Room, Unread};
use self::socket::Socket;
use self::transit::Transit;
use crate::flaws::Flaws;
use crate::pool::{IDLE_TIME_MAX, Pool};
use crate::postgres::certificates::{Check, client_config};
use crate::{connect_in_time, describe};

/// For all of a node's places together. Each place has its own limit.
const CONNECTIONS_MAX: usize = 1024;
/// A server may be closing an older connection just as a request leaves, which would put the request in doubt.
const IDLE_TIME_FOR_EFFECTS_MAX: Duration = Duration::from_millis(500);
/// Of a response. hyper also limits them to about 400 KiB.
const HEADERS_MAX: usize = 4096;
/// Of the bound URL and headers.
const BOUND_BYTES_MAX: usize = 12 << 10;

type Sender = SendRequest<Full<Bytes>>;
type Connection = (Sender, Socket);

pub struct Service {
    host: String,
    port: u16,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    url: Uri,
    headers: HeaderMap,
    timeout: Duration,
    pub pool: Pool<Connection>,
    pub flaws: Flaws,
    room: Room,
}

/// When a request may leave.
pub struct Terms<'a> {
    pub has_effect: bool,
    /// Otherwise it needs an idle connection.
    pub may_connect: bool,
    pub consent: &'a Consent,
    pub was_paused: &'a (dyn Fn() -> bool + Sync),
}

impl Service {
    pub fn new(binding: &Binding) -> Result<Service, String> {
        let malformed = || "`http` must be a URL that begins with http:// or https://".to_owned();
        let url: Uri = binding.url.parse().map_err(|_| malformed())?;
        let host = url.host().filter(|it| !it.is_empty()).ok_or_else(malformed)?;
        let has_port = url.authority().is_some_and(|it| !it.as_str().ends_with(host));
        let host = host.trim_matches(['[', ']']).to_owned();
        let (tls, usual_port) = match url.scheme_str() {
            Some("http") => (None, 80),
            Some("https") => {
                let connector =
                    Arc::new(client_config(Check::IssuerAndName, binding.ca.as_deref())?).into();
                (Some((connector, host.clone().try_into().map_err(|_| malformed())?)), 443)
            }
            _ => return Err(malformed()),
        };
        Ok(Service {
            host,
            port: if has_port { url.port_u16().ok_or_else(malformed)? } else { usual_port },
            tls,
            headers: bound_headers(binding, &url)?,
            url,
            timeout: binding.timeout,
            pool: Pool::new(CONNECTIONS_MAX),
            flaws: Flaws::new(binding.patience()),
            room: Room::new(),
        })
    }

    /// The path is left out, because that of a webhook is its secret.
    pub fn origin(&self) -> String {
        let (scheme, host) = (self.url.scheme_str(), self.url.host());
        format!("{}://{}:{}", scheme.unwrap_or_default(), host.unwrap_or_default(), self.port)
    }

    /// The connection is not kept, because a server that takes one at a time would wait for its request.
    pub async fn probe(&self) -> Result<(), String> {
        let _permit = self.pool.permit().await;
        connect_in_time(self.connect()).await.map(drop).inspect_err(|_| self.flaws.note_outage())
    }

    /// Fails only if the request has certainly not left.
    pub async fn call(
        &self,
        request: &HttpRequest,
        idempotency_key: u128,
        Terms { has_effect, may_connect, consent, was_paused }: Terms<'_>,
    ) -> Result<AttemptResult, String> {
        let body_bytes = request.body.len();
        let limit = request.timeout_seconds.map_or(self.timeout, Duration::from_secs_f64);
        let Ok(request) = self.build(request, idempotency_key) else {
            let message = "this is not a valid HTTP request".to_owned();
            return Ok(AttemptResult::Answered(Answer::Error(Problem::ValueError, message)));
        };
        let _permit = self.pool.permit().await;
        let idle_time_max = if has_effect { IDLE_TIME_FOR_EFFECTS_MAX } else { IDLE_TIME_MAX };
        let (mut connection, idle_since) =
            match connect_in_time(self.reuse(idle_time_max).map(Ok)).await? {
                Some(idle) => {
                    consent.note_reused_connection();
                    idle
                }
                None if may_connect => (connect_in_time(self.connect()).await?, Instant::now()),
                None => return Ok(AttemptResult::Reachable),
            };
        consent.await_mark().await;
        // The service may be about to close it, if the mark was slow to come.
        if may_connect && idle_since.elapsed() >= idle_time_max {
            drop(connection);
            connection = connect_in_time(self.connect()).await?;
        }
        let (mut sender, socket) = connection;
        if was_paused() {
            return Err("its node was paused, and may have a successor".to_owned());
        }
        let mut transit = Transit::begin(socket.clone(), body_bytes, consent).await;
        let deadline = Instant::now() + limit;
        let timed_out = || format!("it timed out after {limit:?}");
        let asking = async {
            match timeout_at(deadline, sender.try_send_request(request)).await {
                Ok(Ok(response)) => Ok(self.room.read(response, deadline).await),
                Ok(Err(error)) if error.message().is_some() => {
                    Err(AttemptResult::Unreachable(describe(&error.into_error())))
                }
                Ok(Err(error)) if error.error().is_parse() => {
                    Ok(Err(Unread::Broken(error.into_error(), 0)))
                }
                Ok(Err(error)) => Err(AttemptResult::Unanswered(describe(error.error()))),
                Err(_) => Err(AttemptResult::Unanswered(timed_out())),
            }
        };
        let asked = tokio::select! {
            biased;
            asked = asking => asked,
            () = transit.cutting_off() => Err(AttemptResult::Unanswered("it was cut off".to_owned())),
        };
        let read = match asked {
            Ok(read) => read.inspect(|_| transit.end()),
            Err(result) => return Ok(result),
        };
        if matches!(read, Ok(Answer::Bytes(_))) {
            self.pool.give_back((sender, socket));
        }
        let (flaw, is_invalid) = match read {
            Ok(answer) => return Ok(AttemptResult::Answered(answer)),
            Err(Unread::Late) => (timed_out(), false),
            Err(Unread::Cut(error)) => (describe(&error), false),
            Err(Unread::Broken(error, bytes)) => {
                let why = describe(&error);
                (
                    format!(
                        "the service's response cannot be read beyond {bytes} bytes of its body: {why}"
                    ),
                    true,
                )
            }
        };
        if !self.flaws.is_lasting(idempotency_key, is_invalid.then_some(&flaw), limit) {
            return Ok(AttemptResult::Unanswered(flaw));
        }
        let message =
            format!("no response was whole, but the call may have had its effect: {flaw}");
        Ok(AttemptResult::Answered(Answer::Error(Problem::ValueError, message)))
    }

    fn build(&self, request: &HttpRequest, key: u128) -> hyper::http::Result<Request<Full<Bytes>>> {
        let builder =
            Request::builder().method(&*request.method).uri(join(&self.url, &request.target));
        let builder =
            request.headers.iter().fold(builder, |it, (name, value)| it.header(name, value));
        let mut built = builder.body(Full::new(request.body.clone()))?;
        let may_have_body = built.method() != Method::GET;
        let headers = built.headers_mut();
        headers.entry("idempotency-key").or_insert(format!("{key:032x}").try_into()?);
        headers.entry(USER_AGENT).or_insert(HeaderValue::from_static("waypoint"));
        // Without this header, any coding would do. With a compressed one, many services change their ETags.
        headers.entry(ACCEPT_ENCODING).or_insert(HeaderValue::from_static("identity"));
        headers.extend(may_have_body.then(|| (CONTENT_LENGTH, request.body.len().into())));
        headers.extend(self.headers.clone());
        Ok(built)
    }

    /// An idle connection, and since when it has been that.
    async fn reuse(&self, idle_time_max: Duration) -> Option<(Connection, Instant)> {
        while let Some((mut connection, idle_time)) = self.pool.take() {
            if idle_time < idle_time_max && connection.0.ready().await.is_ok() {
                return Some((connection, Instant::now() - idle_time));
            }
        }
        None
    }

    async fn connect(&self) -> Result<Connection, String> {
        let found = lookup_host((&*self.host, self.port)).await.map_err(|it| describe(&it))?;
        addresses::race(found.collect(), |stream| self.open(stream)).await
    }

    async fn open(&self, stream: TcpStream) -> Result<Connection, String> {
        stream.set_nodelay(true).map_err(|it| describe(&it))?;
        let socket = Socket::new(stream);
        let sender = match &self.tls {
            None => shake_hands(socket.clone()).await?,
            Some((connector, name)) => {
                let secured = connector.connect(name.clone(), socket.clone()).await;
                shake_hands(secured.map_err(|it| describe(&it))?).await?
            }
        };
        Ok((sender, socket))
    }
}

async fn shake_hands(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<Sender, String> {
    let shaking = http1::Builder::new()
        .title_case_headers(true)
        .max_headers(HEADERS_MAX)
        .allow_obsolete_multiline_headers_in_responses(true)
        .allow_spaces_after_header_name_in_responses(true)
        .ignore_invalid_headers_in_responses(true)
        .handshake(TokioIo::new(stream));
    let (mut sender, connection) = shaking.await.map_err(|it| describe(&it))?;
    tokio::spawn(connection);
    sender.ready().await.map_err(|it| describe(&it))?;
    Ok(sender)
}

fn bound_headers(binding: &Binding, url: &Uri) -> Result<HeaderMap, String> {
    let authority = url.authority().map_or("", |it| it.as_str());
    let (user, host) =
        authority.rsplit_once('@').map_or((None, authority), |(it, host)| (Some(it), host));
    let basic = user.map(|it| {
        let mut login = Vec::from_iter(percent_decode_str(it));
        login.extend((!login.contains(&b':')).then_some(b':'));
        format!("Basic {}", BASE64_STANDARD.encode(login))
    });
    let of_url = [(HOST, Some(host.to_owned())), (AUTHORIZATION, basic)];
    let of_url =
        of_url.into_iter().filter_map(|(name, value)| Some((name, value?.try_into().ok()?)));
    let (mut headers, mut bytes) = (HeaderMap::from_iter(of_url), binding.url.len());
    for (name, value) in &binding.headers {
        bytes += name.len() + value.len();
        match (HeaderName::try_from(name), HeaderValue::try_from(value)) {
            _ if bytes > BOUND_BYTES_MAX => break,
            (Ok(name), Ok(value)) if name == HOST || !is_about_the_connection(&name) => {
                headers.insert(name, value)
            }
            (Ok(name), Ok(_)) => return Err(format!("the header `{name}` cannot be bound")),
            _ => return Err("a header has a character that HTTP does not allow".to_owned()),
        };
    }
    match bytes > BOUND_BYTES_MAX {
        true => {
            Err(format!("a URL and its headers may have {} KiB at most", BOUND_BYTES_MAX >> 10))
        }
        false => Ok(headers),
    }
}

/// Appends the target's path to the bound one. A bound parameter replaces any of the target's with the same name.
fn join(url: &Uri, target: &str) -> String {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let path = match path {
        "" => url.path().to_owned(),
        _ => format!(
            "{}/{}",
            url.path().trim_end_matches('/'),
            path.strip_prefix('/').unwrap_or(path)
        ),
    };
    let name =
        |field: &str| Vec::from_iter(percent_decode_str(field.split('=').next().unwrap_or(field)));
    let bound = url.query().unwrap_or_default().split_terminator('&');
    let own = query
        .split_terminator('&')
        .filter(|field| !bound.clone().any(|it| name(it) == name(field)));
    match Vec::from_iter(bound.clone().chain(own)).join("&") {
        query if query.is_empty() => path,
        query => format!("{path}?{query}"),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use waypoint_place::outside::Kind;

    use super::*;

    #[tokio::test]
    async fn a_node_that_was_paused_sends_nothing_that_it_was_granted_before() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let service = Service::new(&Binding::new(Kind::Http, url)).unwrap();
        let (method, target, headers, body) = ("POST".into(), "/".into(), Vec::new(), Bytes::new());
        let request = HttpRequest { method, target, headers, body, timeout_seconds: Some(1.0) };
        let (consent, was_paused) = (&Consent::default(), &|| true);
        let terms = Terms { has_effect: true, may_connect: true, consent, was_paused };
        assert!(service.call(&request, 0, terms).await.is_err());
        assert_eq!(listener.accept().await.unwrap().0.read(&mut [0]).await.unwrap(), 0);
    }

    #[test]
    fn a_login_without_a_password_has_its_colon() {
        for (user, login) in
            [("token", "token:"), ("a:", "a:"), ("a:b%40", "a:b@"), ("a%3Ab", "a:b")]
        {
            let service =
                Service::new(&Binding::new(Kind::Http, format!("http://{user}@h"))).unwrap();
            assert_eq!(
                service.headers[AUTHORIZATION],
                format!("Basic {}", BASE64_STANDARD.encode(login))
            );
        }
    }

    #[test]
    fn a_target_goes_below_the_bound_path_and_cannot_replace_a_bound_parameter() {
        for (url, target, joined) in [
            ("http://h", "a", "/a"),
            ("http://h/v1/", "/a/?x=1", "/v1/a/?x=1"),
            ("http://h/v1", "2", "/v1/2"),
            ("http://h/hook?key=k", "", "/hook?key=k"),
            ("http://h/v1?key=k", "a?%6Bey=mine&x=1", "/v1/a?key=k&x=1"),
        ] {
            assert_eq!(join(&url.parse().unwrap(), target), joined);
        }
    }
}
