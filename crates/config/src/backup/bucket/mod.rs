//! A backup in an S3 bucket: the same files as in a folder, with an object for each.

mod address;
mod claim;
mod failure;
#[cfg(test)]
mod mock;
mod objects;
#[cfg(test)]
mod tests;
mod transport;
mod upload;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use hyper::StatusCode;
use object_store::aws::AmazonS3;
use object_store::client::HttpConnector;
use object_store::path::Path as Key;
use object_store::{ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::address::Access;
pub use self::address::BucketUrl;
use self::failure::Failure;
use self::objects::{TIDY_TIMEOUT, Written};
use self::transport::Transport;
use self::upload::ObjectUpload;
use super::MANIFEST;
use super::manifest::Manifest;
use super::read::damaged;
use super::store::{Store, Upload, WaitingHook};
use crate::{Error, credentials};

/// How long a request is repeated.
const PATIENCE: Duration = Duration::from_secs(60);
/// The same while the store has never answered, which more likely means a wrong address.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(super) struct Bucket(Arc<Shared>);

struct Shared {
    s3: AmazonS3,
    url: BucketUrl,
    endpoint: String,
    has_answered: AtomicBool,
    on_waiting: WaitingHook,
    reported_at: Mutex<Option<Instant>>,
    /// A random name for this command, which its claim and its objects' marks have.
    command: String,
    may_have_claim: AtomicBool,
    /// The store has been seen to refuse a write because the object existed.
    keeps_conditions: AtomicBool,
    /// The files that may have an object.
    written: Mutex<BTreeMap<String, Written>>,
    /// The writes of one request that may be under way.
    puts: Mutex<JoinSet<()>>,
    /// A permit for each MiB of the parts that are being sent.
    room: Arc<Semaphore>,
}

fn unusable(url: &BucketUrl, reason: String) -> Error {
    Error::BadOptions(format!("cannot use {url}: {reason}"))
}

impl Bucket {
    /// It sends nothing yet.
    pub fn connect(url: &BucketUrl, on_waiting: WaitingHook) -> Result<Bucket, Error> {
        let variable = |name: &str| Some(std::env::var_os(name)?.to_string_lossy().into_owned());
        let access = Access::from_variables(variable).map_err(|it| unusable(url, it))?;
        let transport = Transport::new().map_err(|it| unusable(url, it))?;
        Bucket::over(transport, access, url, on_waiting)
    }

    fn over(
        transport: impl HttpConnector,
        access: Access,
        url: &BucketUrl,
        on_waiting: WaitingHook,
    ) -> Result<Bucket, Error> {
        let endpoint = access.endpoint.clone();
        // The library's own retries would tell the user nothing, and leave out some requests.
        let once = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let s3 = access.builder(url).with_retry(once).with_http_connector(transport);
        Ok(Bucket(Arc::new(Shared {
            s3: s3.build().map_err(|error| unusable(url, error.to_string()))?,
            url: url.clone(),
            endpoint,
            has_answered: false.into(),
            on_waiting,
            reported_at: Mutex::default(),
            command: format!("{:032x}", credentials::random_bits()?),
            may_have_claim: false.into(),
            keeps_conditions: false.into(),
            written: Mutex::default(),
            puts: Mutex::default(),
            room: Semaphore::new(upload::SENDING_MIB_MAX).into(),
        })))
    }

    fn key(&self, name: &str) -> Key {
        name.split('/').fold(self.0.url.prefix.clone(), |key, part| key.join(part))
    }

    /// Repeats a request through failures that may pass.
    async fn patiently<T, F>(&self, request: impl Fn() -> F) -> Result<T, Failure>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let (began_at, mut failing_since, mut pause) = (Instant::now(), None, FIRST_PAUSE);
        loop {
            let outcome = request().await.map_err(|error| Failure::from(&error));
            if !outcome.as_ref().is_err_and(|failure| failure.status.is_none()) {
                self.0.has_answered.store(true, Relaxed);
            }
            let Some(failure) = outcome.as_ref().err().filter(|it| it.is_transient) else {
                return outcome;
            };
            let give_up_at = match self.0.has_answered.load(Relaxed) {
                true => *failing_since.get_or_insert_with(Instant::now) + PATIENCE,
                false => began_at + FIRST_PATIENCE,
            };
            if Instant::now() >= give_up_at {
                return outcome;
            }
            self.report(failure);
            sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    fn report(&self, failure: &Failure) {
        let mut reported_at = self.0.reported_at.lock();
        if reported_at.is_none_or(|at| at.elapsed() >= REPORT_INTERVAL) {
            *reported_at = Some(Instant::now());
            (self.0.on_waiting)(&format!("waiting for the store ({})", failure.reason));
        }
    }

    fn cannot(&self, action: &str, name: &str, failure: Failure) -> Error {
        let (path, endpoint, reason) = (self.path(name), &self.0.endpoint, &failure.reason);
        let message = format!("cannot {action} {} at {endpoint}: {reason}", path.display());
        match failure.code.as_deref() {
            Some("NoSuchBucket") => Error::BadOptions(format!("{message}; make the bucket first")),
            _ => Error::Store(format!("{message}; {}", failure.remedy())),
        }
    }
}

#[async_trait]
impl Store for Bucket {
    fn path(&self, name: &str) -> PathBuf {
        format!("{}/{name}", self.0.url).into()
    }

    async fn claim(&self) -> Result<(), Error> {
        let reserved = self.reserve().await;
        if reserved.is_err() {
            self.discard().await;
        }
        reserved
    }

    async fn begin(&self, name: &str) -> Result<Box<dyn Upload>, Error> {
        self.abort_upload(name).await.map_err(|failure| self.cannot("write", name, failure))?;
        Ok(Box::new(ObjectUpload::new(self.clone(), name)))
    }

    async fn seal(&self, manifest: &Manifest) -> Result<(), Error> {
        self.check_has_all(manifest).await?;
        let mut upload = self.begin(MANIFEST).await?;
        upload.append(manifest.encode().into()).await?;
        upload.finish().await?;
        // The backup is whole even if the claim stays.
        let _ = timeout(TIDY_TIMEOUT, self.withdraw_claim()).await;
        Ok(())
    }

    /// The objects stay, because a late delete would remove the next attempt's. That attempt replaces them.
    async fn clear(&self) {
        let names = Vec::from_iter(self.0.written.lock().keys().cloned());
        for name in names {
            let _ = self.abort_upload(&name).await;
        }
    }

    async fn discard(&self) -> bool {
        self.delete_own_objects().await
            && timeout(TIDY_TIMEOUT, self.withdraw_claim()).await.unwrap_or(false)
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        let key = self.key(name);
        match self.patiently(|| self.0.s3.head(&key)).await {
            Ok(object) => Ok(Some(object.size)),
            Err(failure) if failure.is(StatusCode::NOT_FOUND) => Ok(None),
            Err(failure) => Err(self.cannot("read", name, failure)),
        }
    }

    async fn read(&self, name: &str, range: Range<u64>) -> Result<Bytes, Error> {
        let key = self.key(name);
        match self.patiently(|| self.0.s3.get_range(&key, range.clone())).await {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => Ok(bytes),
            Ok(_) => Err(damaged(&self.path(name), "it has become shorter")),
            Err(it) if it.is(StatusCode::NOT_FOUND) => {
                Err(damaged(&self.path(name), "it is missing"))
            }
            Err(failure) => Err(self.cannot("read", name, failure)),
        }
    }
}
