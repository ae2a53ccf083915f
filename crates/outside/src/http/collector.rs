//! Posting to a collector of telemetry. No agent waits for that, so nothing is tried twice.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::Request;
use hyper::header::CONTENT_TYPE;
use percent_encoding::percent_decode_str;
use waypoint_place::outside::{Binding, Kind};

use super::{Service, join};
use crate::describe;

const TIMEOUT: Duration = Duration::from_secs(10);
const RESPONSE_BYTES_MAX: usize = 1 << 20;

pub struct Collector(Service);

impl Collector {
    /// `headers` is `NAME=VALUE,…`, with each value percent-encoded. The error shows no secret.
    pub fn new(url: String, headers: &str) -> Result<Collector, String> {
        let pair = |field: &str| {
            let (name, value) = field.split_once('=').ok_or("a header must be NAME=VALUE")?;
            Ok((
                name.trim().to_owned(),
                percent_decode_str(value.trim()).decode_utf8_lossy().into(),
            ))
        };
        let headers = headers.split_terminator(',').map(pair).collect::<Result<_, String>>()?;
        Service::new(&Binding { headers, ..Binding::new(Kind::Http, url) }).map(Collector)
    }

    /// Posts protobuf to a path below the collector's own, and returns the body of a success.
    pub async fn post(&self, path: &str, body: Bytes) -> Result<Bytes, String> {
        let request =
            Request::post(join(&self.0.url, path)).header(CONTENT_TYPE, "application/x-protobuf");
        let mut request = request.body(Full::new(body)).map_err(|it| describe(&it))?;
        request.headers_mut().extend(self.0.headers.clone());
        let posting = async {
            let mut connection = self.0.connect().await?;
            let response = connection.0.send_request(request).await.map_err(|it| describe(&it))?;
            if !response.status().is_success() {
                return Err(format!("it answered {}", response.status()));
            }
            let body = Limited::new(response.into_body(), RESPONSE_BYTES_MAX).collect().await;
            Ok(body.map(|it| it.to_bytes()).unwrap_or_default())
        };
        let posted = tokio::time::timeout(TIMEOUT, posting).await;
        posted.unwrap_or_else(|_| Err(format!("it did not answer within {TIMEOUT:?}")))
    }
}
