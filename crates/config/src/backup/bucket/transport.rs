//! Carries the S3 library's requests. It follows no redirect and uses no proxy, so keys and data go only to the
//! endpoint.

use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use futures_util::future::{BoxFuture, FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use hyper::Uri;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_timeout::TimeoutConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector as Tcp;
use hyper_util::rt::TokioExecutor;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};
use socket2::SockRef;
use tower_service::Service;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A request has no timeout of its own, because a slow line may take minutes for a part.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// The kernel would take megabytes, and a slow line would seem silent while it carried those.
const UNSENT_BYTES_MAX: u32 = 32 << 10;

#[derive(Clone, Debug)]
pub(super) struct Transport(Client<TimeoutConnector<HttpsConnector<Paced>>, HttpRequestBody>);

impl Transport {
    pub fn new() -> Result<Transport, String> {
        let tls = waypoint_outside::https_client_config()?;
        let mut tcp = Tcp::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let https = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let mut connector = TimeoutConnector::new(https.enable_http1().wrap_connector(Paced(tcp)));
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.set_read_timeout(Some(SILENCE_MAX));
        connector.set_write_timeout(Some(SILENCE_MAX));
        connector.set_reset_reader_on_write(true);
        Ok(Transport(Client::builder(TokioExecutor::new()).build(connector)))
    }
}

/// Makes connections whose writes keep pace with the line.
#[derive(Clone, Debug)]
struct Paced(Tcp);

impl Service<Uri> for Paced {
    type Response = <Tcp as Service<Uri>>::Response;
    type Error = <Tcp as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, address: Uri) -> Self::Future {
        let pace = |it: &Self::Response| {
            let _ = SockRef::from(it.inner()).set_tcp_notsent_lowat(UNSENT_BYTES_MAX);
        };
        self.0.call(address).inspect_ok(pace).boxed()
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.request(request).await.map_err(interrupted)?;
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(interrupted))))
    }
}

fn interrupted(error: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, error)
}
