//! Writing one object: with one request if it is small and that is safe, and otherwise in parts, several of them at once.

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{FuturesOrdered, StreamExt};
use hyper::StatusCode;
use object_store::multipart::{MultipartStore, PartId};
use object_store::{MultipartId, PutPayload};

use super::Bucket;
use crate::Error;
use crate::backup::store::Upload;
use crate::backup::tasks::in_a_task;

/// For all objects together.
pub const SENDING_MIB_MAX: usize = 64;
const FIRST_PART_BYTES: usize = 8 << 20;
/// An object has at most 10,000 parts. So they double after this many, which allows for 1.1 TB.
const PARTS_PER_SIZE: usize = 1500;

pub(super) struct ObjectUpload {
    bucket: Bucket,
    name: String,
    /// The pieces of the next part.
    pieces: Vec<Bytes>,
    parts: Option<Parts>,
}

struct Parts {
    id: MultipartId,
    sent: Vec<PartId>,
    sending: FuturesOrdered<BoxFuture<'static, Result<PartId, Error>>>,
}

impl Parts {
    async fn begin(bucket: &Bucket, name: &str) -> Result<Parts, Error> {
        bucket.check_may_replace(name).await?;
        let (key, attributes) = (bucket.key(name), bucket.next_mark(name));
        let create = || bucket.0.s3.create_multipart_opts(&key, attributes.clone().into());
        let id = bucket.patiently(create).await.map_err(|it| bucket.cannot("write", name, it))?;
        bucket.note_upload(name, Some(id.clone()));
        Ok(Parts { id, sent: Vec::new(), sending: FuturesOrdered::new() })
    }

    fn count(&self) -> usize {
        self.sent.len() + self.sending.len()
    }

    /// Returns once there is room to send it.
    async fn send(&mut self, bucket: &Bucket, name: &str, part: PutPayload) -> Result<(), Error> {
        let mib = part.content_length().div_ceil(1 << 20).min(SENDING_MIB_MAX);
        let room = bucket.0.room.clone().acquire_many_owned(mib as u32).await;
        while let Some(Some(sent)) = self.sending.next().now_or_never() {
            self.sent.push(sent?);
        }
        let (bucket, name) = (bucket.clone(), name.to_owned());
        let (id, index) = (self.id.clone(), self.count());
        let sending = in_a_task(async move {
            let (_room, key) = (room, bucket.key(&name));
            let put = || bucket.0.s3.put_part(&key, &id, index, part.clone());
            bucket.patiently(put).await.map_err(|it| bucket.cannot("write", &name, it))
        });
        self.sending.push_back(sending.boxed());
        Ok(())
    }

    async fn complete(mut self, bucket: &Bucket, name: &str) -> Result<(), Error> {
        while let Some(sent) = self.sending.next().await {
            self.sent.push(sent?);
        }
        bucket.note_completing(name);
        let (s3, key) = (&bucket.0.s3, bucket.key(name));
        let complete = || s3.complete_multipart(&key, &self.id, self.sent.clone());
        if let Err(failure) = bucket.patiently(complete).await {
            // The upload is also unknown if an earlier try succeeded, and its answer was lost.
            let has_succeeded =
                failure.is(StatusCode::NOT_FOUND) && bucket.size_of_latest(name).await?.is_some();
            if !has_succeeded {
                return Err(bucket.cannot("write", name, failure));
            }
        }
        bucket.note_upload(name, None);
        Ok(())
    }
}

impl ObjectUpload {
    pub fn new(bucket: Bucket, name: &str) -> ObjectUpload {
        ObjectUpload { bucket, name: name.to_owned(), pieces: Vec::new(), parts: None }
    }
}

#[async_trait]
impl Upload for ObjectUpload {
    async fn append(&mut self, piece: Bytes) -> Result<(), Error> {
        let ObjectUpload { bucket, name, pieces, parts } = self;
        pieces.extend(Some(piece).filter(|it| !it.is_empty()));
        let doublings = parts.as_ref().map_or(0, Parts::count) / PARTS_PER_SIZE;
        if pieces.iter().map(Bytes::len).sum::<usize>() < FIRST_PART_BYTES << doublings {
            return Ok(());
        }
        let parts = match parts {
            Some(parts) => parts,
            None => parts.insert(Parts::begin(bucket, name).await?),
        };
        parts.send(bucket, name, PutPayload::from_iter(std::mem::take(pieces))).await
    }

    async fn finish(self: Box<Self>) -> Result<(), Error> {
        let ObjectUpload { bucket, name, pieces, parts } = *self;
        let rest = PutPayload::from_iter(pieces);
        let mut parts = match parts {
            Some(parts) => parts,
            None if bucket.may_create(&name) && bucket.create(&name, &rest).await? => return Ok(()),
            None => Parts::begin(&bucket, &name).await?,
        };
        if rest.content_length() > 0 || parts.count() == 0 {
            parts.send(&bucket, &name, rest).await?;
        }
        parts.complete(&bucket, &name).await
    }
}
