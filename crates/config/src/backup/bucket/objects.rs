//! Keeping track of the objects that a command writes.
//!
//! A request that was given up may still take effect. So every write is of a kind that cannot replace a later one:
//!
//! | write | why it cannot |
//! |---|---|
//! | One request, on condition that there is no object. Only for a file's first attempt, at a store that keeps conditions | The later object exists |
//! | An upload in parts, in all other cases | It is aborted before the file begins again |
//!
//! Each object has a *mark*, which names the command and the attempt. A command replaces and deletes only objects
//! that have a mark of its own.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::{self, StreamExt, TryStreamExt};
use hyper::StatusCode;
use object_store::multipart::MultipartStore;
use object_store::{
    Attribute, Attributes, GetOptions, MultipartId, ObjectStore, ObjectStoreExt, PutMode,
    PutOptions, PutPayload,
};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Bucket;
use super::failure::Failure;
use crate::Error;
use crate::backup::MANIFEST;
use crate::backup::manifest::Manifest;
use crate::backup::store::{Store, changed};

/// Tidying up stops once the store has answered nothing for so long.
pub(super) const TIDY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long tidying up waits for the writes that are under way.
const LAST_WRITES_TIMEOUT: Duration = Duration::from_secs(10);
const REQUESTS_AT_ONCE: usize = 16;

/// What has been sent for one file.
#[derive(Default)]
pub(super) struct Written {
    attempts: u64,
    /// The upload in parts, until it is known to have ended.
    upload: Option<MultipartId>,
    /// The store may have been told to complete that.
    is_completing: bool,
}

pub(super) struct Found {
    mark: String,
    size_bytes: u64,
}

fn mark_attribute() -> Attribute {
    Attribute::Metadata("upload".into())
}

impl Bucket {
    /// Notes a new attempt at a file, and returns its mark.
    pub(super) fn next_mark(&self, name: &str) -> Attributes {
        self.0.written.lock().entry(name.to_owned()).or_default().attempts += 1;
        Attributes::from_iter([(mark_attribute(), self.latest_mark(name))])
    }

    fn latest_mark(&self, name: &str) -> String {
        let attempts = self.0.written.lock().get(name).map_or(0, |it| it.attempts);
        format!("{}-{attempts}", self.0.command)
    }

    fn is_own(&self, object: &Found) -> bool {
        object.mark.starts_with(&self.0.command)
    }

    async fn look(&self, name: &str) -> Result<Option<Found>, Failure> {
        let key = self.key(name);
        let head = || self.0.s3.get_opts(&key, GetOptions { head: true, ..GetOptions::default() });
        match self.patiently(head).await {
            Ok(it) => Ok(Some(Found {
                mark: it.attributes.get(&mark_attribute()).map_or("", |it| it).to_owned(),
                size_bytes: it.meta.size,
            })),
            Err(failure) if failure.is(StatusCode::NOT_FOUND) => Ok(None),
            Err(failure) => Err(failure),
        }
    }

    pub(super) async fn look_before_writing(&self, name: &str) -> Result<Option<Found>, Error> {
        match self.look(name).await {
            // So S3 says that there is no object, to keys that may not list the whole bucket.
            Err(failure) if failure.is(StatusCode::FORBIDDEN) => Ok(None),
            found => found.map_err(|failure| self.cannot("read", name, failure)),
        }
    }

    pub(super) async fn check_may_replace(&self, name: &str) -> Result<(), Error> {
        match self.look_before_writing(name).await? {
            Some(object) if !self.is_own(&object) => Err(self.taken()),
            _ => Ok(()),
        }
    }

    /// The size of the file's object, if that is from this command's latest attempt.
    pub(super) async fn size_of_latest(&self, name: &str) -> Result<Option<u64>, Error> {
        let found = self.look(name).await.map_err(|failure| self.cannot("read", name, failure))?;
        Ok(found.filter(|it| it.mark == self.latest_mark(name)).map(|it| it.size_bytes))
    }

    pub(super) async fn check_has_all(&self, manifest: &Manifest) -> Result<(), Error> {
        let sizes =
            Vec::from_iter(manifest.files.iter().map(|(name, it)| (name.clone(), it.bytes)));
        let check = |(name, size_bytes): (String, u64)| async move {
            match self.size_of_latest(&name).await? == Some(size_bytes) {
                true => Ok(()),
                false => Err(changed(&self.path(&name))),
            }
        };
        stream::iter(sizes).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, check).await
    }

    pub(super) fn may_create(&self, name: &str) -> bool {
        self.0.keeps_conditions.load(Relaxed) && !self.0.written.lock().contains_key(name)
    }

    /// Returns false if there is an object. It may be from an earlier try, but need not be whole even then: SeaweedFS
    /// makes an empty one of a request that is cut off before its body.
    pub(super) async fn create(&self, name: &str, payload: &PutPayload) -> Result<bool, Error> {
        let options = PutOptions { attributes: self.next_mark(name), ..PutMode::Create.into() };
        match self.put(name, payload, options).await {
            Ok(()) => Ok(true),
            Err(failure) if failure.finds_an_object() => Ok(false),
            Err(failure) => Err(self.cannot("write", name, failure)),
        }
    }

    /// If this is dropped, its last request goes on, so that tidying up can wait for the answer.
    pub(super) async fn put(
        &self,
        name: &str,
        payload: &PutPayload,
        options: PutOptions,
    ) -> Result<(), Failure> {
        let send = || {
            let (s3, key, (answer, answered)) =
                (self.0.s3.clone(), self.key(name), oneshot::channel());
            let (payload, options) = (payload.clone(), options.clone());
            let mut puts = self.0.puts.lock();
            while puts.try_join_next().is_some() {}
            puts.spawn(async move { drop(answer.send(s3.put_opts(&key, payload, options).await)) });
            async { answered.await.expect("a write is stopped only once nobody waits for it") }
        };
        self.patiently(send).await.map(drop)
    }

    /// Returns once the file's upload in parts can no longer make an object.
    pub(super) async fn abort_upload(&self, name: &str) -> Result<(), Failure> {
        let open = |it: &Written| Some((it.upload.clone()?, it.is_completing));
        let Some((id, is_completing)) = self.0.written.lock().get(name).and_then(open) else {
            return Ok(());
        };
        let key = self.key(name);
        match self.patiently(|| self.0.s3.abort_multipart(&key, &id)).await {
            Err(it) if it.is(StatusCode::NOT_FOUND) => {}
            // The keys may not abort it, but the store may have a rule that does.
            Err(it) if !it.is_transient && !is_completing => {}
            aborted => aborted?,
        }
        self.note_upload(name, None);
        Ok(())
    }

    pub(super) fn note_upload(&self, name: &str, upload: Option<MultipartId>) {
        let mut written = self.0.written.lock();
        let file = written.entry(name.to_owned()).or_default();
        (file.upload, file.is_completing) = (upload, false);
    }

    pub(super) fn note_completing(&self, name: &str) {
        self.0.written.lock().entry(name.to_owned()).or_default().is_completing = true;
    }

    /// Returns whether all are gone, and no delete is still on its way. That could hit the next backup's object.
    pub(super) async fn delete_own_objects(&self) -> bool {
        let puts = std::mem::take(&mut *self.0.puts.lock());
        let _ = timeout(LAST_WRITES_TIMEOUT, puts.join_all()).await;
        let (manifest, others): (Vec<_>, _) =
            self.0.written.lock().keys().cloned().partition(|it| it == MANIFEST);
        self.delete_each(manifest).await && self.delete_each(others).await
    }

    async fn delete_each(&self, names: Vec<String>) -> bool {
        let delete = |name: String| async move { self.delete_if_own(&name).await.unwrap_or(false) };
        let mut deletes = stream::iter(names).map(delete).buffer_unordered(REQUESTS_AT_ONCE);
        let mut are_gone = true;
        loop {
            match timeout(TIDY_TIMEOUT, deletes.next()).await {
                Ok(Some(is_gone)) => are_gone &= is_gone,
                end => return are_gone && end.is_ok(),
            }
        }
    }

    async fn delete_if_own(&self, name: &str) -> Result<bool, Error> {
        self.abort_upload(name).await.map_err(|failure| self.cannot("write", name, failure))?;
        if !self.look_before_writing(name).await?.is_some_and(|it| self.is_own(&it)) {
            return Ok(true);
        }
        let (key, is_in_doubt) = (self.key(name), AtomicBool::new(false));
        let delete = || async {
            let deleted = self.0.s3.delete(&key).await;
            let failure = deleted.as_ref().err().map(Failure::from);
            is_in_doubt.fetch_or(failure.is_some_and(|it| it.may_be_under_way()), Relaxed);
            deleted
        };
        Ok(self.patiently(delete).await.is_ok() && !is_in_doubt.into_inner())
    }
}
