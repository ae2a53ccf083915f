//! S3 in memory, as its documents describe it. A request takes effect even if its sender has stopped waiting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http_body_util::BodyExt;
use hyper::http::request::Parts;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;

const MARK: &str = "x-amz-meta-upload";

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Conditions {
    #[default]
    Kept,
    Refused,
    Ignored,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    List,
    Head,
    Put,
    Delete,
    Begin,
    Part,
    Complete,
    Abort,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// It takes effect after so many seconds, and is answered then.
    Slow(u64),
    /// The connection breaks at once, and it takes effect after so many seconds.
    Late(u64),
    /// It takes effect, and is answered with 500.
    FailsAfterwards,
    /// The same, but without its body.
    CutOff,
    Refused(u16, &'static str),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Object {
    pub bytes: Vec<u8>,
    mark: String,
}

#[derive(Debug, Default)]
pub struct State {
    pub conditions: Conditions,
    pub objects: BTreeMap<String, Object>,
    /// The listing leaves out the keys that have this in them.
    pub unlisted: Option<&'static str>,
    /// Each strikes once, at a request for a key with this ending.
    pub faults: Vec<(Kind, &'static str, Fault)>,
    /// By their id. Each has one part at most.
    uploads: BTreeMap<String, Object>,
    uploads_begun: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Mock(pub Arc<Mutex<State>>);

fn answer(status: u16, body: String) -> HttpResponse {
    let response = hyper::Response::builder().status(status).header("ETag", "\"x\"");
    response.body(body.into()).unwrap()
}

fn error(status: u16, code: &str) -> HttpResponse {
    answer(status, format!("<Error><Code>{code}</Code></Error>"))
}

fn key_of(request: &Parts) -> &str {
    request.uri.path().strip_prefix("/depots/").unwrap_or("")
}

fn upload_of(request: &Parts) -> Option<&str> {
    request.uri.query()?.split('&').find_map(|it| it.strip_prefix("uploadId="))
}

fn kind_of(request: &Parts) -> Kind {
    match (request.method.as_str(), upload_of(request)) {
        ("GET", _) => Kind::List,
        ("HEAD", _) => Kind::Head,
        ("PUT", None) => Kind::Put,
        ("PUT", _) => Kind::Part,
        ("POST", None) => Kind::Begin,
        ("POST", _) => Kind::Complete,
        (_, None) => Kind::Delete,
        _ => Kind::Abort,
    }
}

impl State {
    fn act(&mut self, request: &Parts, bytes: Vec<u8>) -> HttpResponse {
        let (key, id) = (key_of(request).to_owned(), upload_of(request).unwrap_or(""));
        let mark = request.headers.get(MARK).map_or("", |it| it.to_str().unwrap()).to_owned();
        if !id.is_empty() && !self.uploads.contains_key(id) {
            return error(404, "NoSuchUpload");
        }
        let has_condition = request.headers.contains_key("If-None-Match");
        match kind_of(request) {
            Kind::List => return self.list(),
            Kind::Head => return self.head(&key),
            Kind::Put => match self.conditions {
                Conditions::Refused if has_condition => return error(501, "NotImplemented"),
                Conditions::Kept if has_condition && self.objects.contains_key(&key) => {
                    return error(412, "PreconditionFailed");
                }
                _ => drop(self.objects.insert(key, Object { bytes, mark })),
            },
            Kind::Delete => drop(self.objects.remove(&key)),
            Kind::Begin => {
                self.uploads_begun += 1;
                let id = self.uploads_begun.to_string();
                self.uploads.insert(id.clone(), Object { bytes, mark });
                return answer(200, format!("<Result><UploadId>{id}</UploadId></Result>"));
            }
            Kind::Part => self.uploads.get_mut(id).unwrap().bytes = bytes,
            Kind::Complete => {
                self.objects.insert(key, self.uploads.remove(id).unwrap());
                return answer(200, "<Result><ETag>x</ETag></Result>".into());
            }
            Kind::Abort => drop(self.uploads.remove(id)),
        }
        answer(200, String::new())
    }

    fn list(&self) -> HttpResponse {
        let item = |(key, object): (&String, &Object)| {
            let (time, size) = ("2027-01-01T00:00:00.000Z", object.bytes.len());
            format!(
                "<Contents><Key>{key}</Key><LastModified>{time}</LastModified><Size>{size}</Size></Contents>"
            )
        };
        let is_listed = |key: &str| self.unlisted.is_none_or(|it| !key.contains(it));
        let items = String::from_iter(self.objects.iter().filter(|it| is_listed(it.0)).map(item));
        answer(200, format!("<ListBucketResult>{items}</ListBucketResult>"))
    }

    fn head(&self, key: &str) -> HttpResponse {
        let Some(object) = self.objects.get(key) else { return error(404, "NoSuchKey") };
        let mut response = answer(200, String::new());
        response.headers_mut().insert("Content-Length", object.bytes.len().into());
        response.headers_mut().insert(MARK, object.mark.parse().unwrap());
        response
    }
}

impl HttpConnector for Mock {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Mock {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (request, body) = request.into_parts();
        let mut bytes = body.collect().await?.to_bytes().to_vec();
        let fault = {
            let faults = &mut self.0.lock().faults;
            let strikes = |it: &(Kind, &str, Fault)| {
                it.0 == kind_of(&request) && key_of(&request).ends_with(it.1)
            };
            faults.iter().position(strikes).map(|at| faults.remove(at).2)
        };
        let delay = match fault {
            Some(Fault::Refused(status, code)) => return Ok(error(status, code)),
            Some(Fault::Slow(seconds) | Fault::Late(seconds)) => Duration::from_secs(seconds),
            _ => Duration::from_millis(10),
        };
        if let Some(Fault::CutOff) = fault {
            bytes.clear();
        }
        let state = self.0.clone();
        let acting = tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            state.lock().act(&request, bytes)
        });
        match fault {
            Some(Fault::Late(_)) => {
                Err(HttpError::new(HttpErrorKind::Interrupted, std::io::Error::other("it broke")))
            }
            Some(Fault::FailsAfterwards | Fault::CutOff) => {
                Ok(acting.await.map(|_| error(500, "InternalError")).unwrap())
            }
            _ => Ok(acting.await.unwrap()),
        }
    }
}
