//! Carries the S3 library's requests. It follows no redirect and uses no proxy, so keys and data go only to the
//! endpoint.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http_body_util::BodyExt;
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
use rustls::{ClientConfig, RootCertStore};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A request has no timeout of its own, because a slow line may take minutes for a part.
const SILENCE_MAX: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub(super) struct Transport(Client<TimeoutConnector<HttpsConnector<Tcp>>, HttpRequestBody>);

impl Transport {
    pub fn to(endpoint: &str) -> Transport {
        let mut roots = RootCertStore::empty();
        if !endpoint.starts_with("http:") {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        #[allow(deprecated, reason = "the nodes use ring too")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut tcp = Tcp::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let https = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let mut connector = TimeoutConnector::new(https.enable_http1().wrap_connector(tcp));
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.set_read_timeout(Some(SILENCE_MAX));
        connector.set_write_timeout(Some(SILENCE_MAX));
        connector.set_reset_reader_on_write(true);
        Transport(Client::builder(TokioExecutor::new()).build(connector))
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
