//! A backup in an S3 bucket: the same files as in a folder, with an object for each.
//!
//! A request that was given up may still take effect later. So that it cannot replace a newer attempt at its file, an
//! object is first written only if there is none, and an abandoned upload in parts is aborted.

mod address;
mod failure;
mod transport;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use hyper::StatusCode;
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::path::Path as Key;
use object_store::{MultipartId, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use self::address::Access;
pub use self::address::BucketUrl;
use self::failure::Failure;
use self::transport::Transport;
use self::upload::ObjectUpload;
use super::read::damaged;
use super::store::{Store, Upload, WaitingHook};
use super::{FOLDERS, MANIFEST};
use crate::{Error, credentials};

/// The object that reserves the prefix while a backup is being written.
const CLAIM: &str = "unfinished";
/// How long a request is repeated.
const PATIENCE: Duration = Duration::from_secs(60);
/// The same while the store has never answered, which more likely means a wrong address.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// Tidying up stops once the store has deleted nothing for so long.
const TIDY_TIMEOUT: Duration = Duration::from_secs(5);
const DELETES_AT_ONCE: usize = 16;

#[derive(Clone)]
pub(super) struct Bucket(Arc<Shared>);

struct Shared {
    s3: AmazonS3,
    url: BucketUrl,
    endpoint: String,
    has_answered: AtomicBool,
    on_waiting: WaitingHook,
    reported_at: Mutex<Option<Instant>>,
    /// What this command has tried to write into the claim.
    mark: OnceLock<Bytes>,
    /// The files that may have an object.
    written: Mutex<BTreeSet<String>>,
    /// The uploads in parts that have not ended, by file.
    open_uploads: Mutex<BTreeMap<String, MultipartId>>,
    /// A permit for each MiB of the parts that are being sent.
    room: Arc<Semaphore>,
}

impl Bucket {
    /// It sends nothing yet.
    pub fn connect(url: &BucketUrl, on_waiting: WaitingHook) -> Result<Bucket, Error> {
        let unusable = |reason| Error::BadOptions(format!("cannot use {url}: {reason}"));
        let variable = |name: &str| Some(std::env::var_os(name)?.to_string_lossy().into_owned());
        let access = Access::from_variables(variable).map_err(unusable)?;
        let endpoint = access.endpoint.clone();
        // The library's own retries would tell the user nothing, and leave out some requests.
        let once = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let s3 = access.builder(url).with_retry(once).with_http_connector(Transport::to(&endpoint));
        Ok(Bucket(Arc::new(Shared {
            s3: s3.build().map_err(|error| unusable(error.to_string()))?,
            url: url.clone(),
            endpoint,
            has_answered: false.into(),
            on_waiting,
            reported_at: Mutex::default(),
            mark: OnceLock::new(),
            written: Mutex::default(),
            open_uploads: Mutex::default(),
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
            let outcome = request().await.map_err(Failure::from);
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

    /// Returns false if the object exists, which may be from an earlier try of this very call.
    async fn create(&self, name: &str, payload: &PutPayload) -> Result<bool, Error> {
        let key = self.key(name);
        let create = || self.0.s3.put_opts(&key, payload.clone(), PutMode::Create.into());
        match self.patiently(create).await {
            Ok(_) => Ok(true),
            Err(it) if it.is(StatusCode::PRECONDITION_FAILED) => Ok(false),
            Err(it) if it.is(StatusCode::NOT_IMPLEMENTED) => {
                self.replace(name, payload).await.map(|()| true)
            }
            Err(failure) => Err(self.cannot("write", name, failure)),
        }
    }

    async fn replace(&self, name: &str, payload: &PutPayload) -> Result<(), Error> {
        let key = self.key(name);
        let put = self.patiently(|| self.0.s3.put(&key, payload.clone())).await;
        put.map(drop).map_err(|failure| self.cannot("write", name, failure))
    }

    async fn put(&self, name: &str, payload: PutPayload) -> Result<(), Error> {
        self.0.written.lock().insert(name.to_owned());
        match self.create(name, &payload).await? {
            true => Ok(()),
            false => self.replace(name, &payload).await,
        }
    }

    /// Whether the prefix has nothing but these files, and the empty objects by which some tools show a folder.
    async fn has_only(&self, names: &[&str]) -> Result<bool, Error> {
        let prefix = &self.0.url.prefix;
        let is_foreign = |object: &object_store::ObjectMeta| {
            let is_among = |names: &[&str]| names.iter().any(|it| self.key(it) == object.location);
            let is_folder = object.size == 0 && (object.location == *prefix || is_among(&FOLDERS));
            !is_folder && !is_among(names)
        };
        let look = async || {
            let objects = self.0.s3.list(Some(prefix));
            match objects.try_any(|it| std::future::ready(is_foreign(&it))).await {
                // It has an object with a name that the library refuses.
                Err(object_store::Error::InvalidPath { .. }) => Ok(true),
                found => found,
            }
        };
        let found = self.patiently(look).await;
        found.map(|found| !found).map_err(|failure| self.cannot("list", "", failure))
    }

    async fn abort_upload(&self, name: &str) -> Result<(), Failure> {
        let Some(id) = self.0.open_uploads.lock().get(name).cloned() else { return Ok(()) };
        let key = self.key(name);
        match self.patiently(|| self.0.s3.abort_multipart(&key, &id)).await {
            // The store may have a rule that aborts it, and keys that may not.
            Err(failure) if failure.is_transient => return Err(failure),
            _ => self.0.open_uploads.lock().remove(name),
        };
        Ok(())
    }

    /// Returns whether the store still answers.
    async fn delete(&self, names: impl IntoIterator<Item = String>) -> bool {
        let delete = |name: String| async move {
            let key = self.key(&name);
            let _ = self.abort_upload(&name).await;
            let _ = self.patiently(|| self.0.s3.delete(&key)).await;
        };
        let mut deletes = stream::iter(names).map(delete).buffer_unordered(DELETES_AT_ONCE);
        loop {
            match timeout(TIDY_TIMEOUT, deletes.next()).await {
                Ok(Some(())) => {}
                end => return end.is_ok(),
            }
        }
    }

    async fn holds_claim(&self) -> Result<bool, Error> {
        let Some(mark) = self.0.mark.get() else { return Ok(false) };
        Ok(self.read(CLAIM, 0..mark.len() as u64).await? == mark)
    }

    fn written(&self) -> Vec<String> {
        self.0.written.lock().iter().cloned().collect()
    }
}

#[async_trait]
impl Store for Bucket {
    fn path(&self, name: &str) -> PathBuf {
        format!("{}/{name}", self.0.url).into()
    }

    async fn claim(&self) -> Result<(), Error> {
        let taken = || Error::BackupExists(self.0.url.to_string().into());
        if !self.has_only(&[]).await? {
            return Err(taken());
        }
        let mark = Bytes::from(format!("{:032x}\n", credentials::random_bits()?));
        let mark = self.0.mark.get_or_init(|| mark).clone();
        if !self.create(CLAIM, &mark.into()).await? && !self.holds_claim().await? {
            return Err(taken());
        }
        // Another backup may have begun and ended since the first look.
        let is_empty = self.has_only(&[CLAIM]).await;
        if !matches!(is_empty, Ok(true)) {
            self.delete([CLAIM.to_owned()]).await;
        }
        is_empty?.then_some(()).ok_or_else(taken)
    }

    async fn begin(&self, name: &str) -> Result<Box<dyn Upload>, Error> {
        self.abort_upload(name).await.map_err(|failure| self.cannot("write", name, failure))?;
        Ok(Box::new(ObjectUpload::new(self.clone(), name)))
    }

    async fn seal(&self, manifest: String) -> Result<(), Error> {
        self.put(MANIFEST, manifest.into()).await?;
        // Keys may have no right to delete. The backup is whole anyway.
        self.delete([CLAIM.to_owned()]).await;
        Ok(())
    }

    /// The objects stay, because a late delete would remove the next attempt's. That attempt replaces them.
    async fn clear(&self) {
        let names = Vec::from_iter(self.0.open_uploads.lock().keys().cloned());
        for name in names {
            let _ = self.abort_upload(&name).await;
        }
    }

    async fn discard(&self) {
        let (manifest, others): (Vec<_>, _) =
            self.written().into_iter().partition(|it| it == MANIFEST);
        let _ = self.delete(manifest).await
            && self.delete(others).await
            && matches!(timeout(TIDY_TIMEOUT, self.holds_claim()).await, Ok(Ok(true)))
            && self.delete([CLAIM.to_owned()]).await;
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
