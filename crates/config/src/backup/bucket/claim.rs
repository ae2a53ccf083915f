//! Reserving a prefix, without relying on conditional writes.
//!
//! A command writes a *claim*, an empty object with a name of its own, and then lists the prefix. It goes on only if
//! the listing shows that claim and nothing else. Of two commands, the one that wrote later sees the other's claim.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use hyper::StatusCode;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use tokio::time::{Instant, sleep};

use super::Bucket;
use super::failure::Failure;
use crate::Error;
use crate::backup::{FOLDERS, MANIFEST};

const CLAIM_PREFIX: &str = "unfinished-";
/// How long the listing may take to show a claim, and a rival to withdraw its own.
const WAIT_MAX: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Listing {
    has_own_claim: bool,
    /// It has a claim that gives way to ours.
    has_rival: bool,
    /// It has anything else, apart from the empty objects by which some tools show a folder.
    is_taken: bool,
}

impl Bucket {
    fn claim_name(&self) -> String {
        format!("{CLAIM_PREFIX}{}", self.0.command)
    }

    pub(super) fn taken(&self) -> Error {
        Error::BackupExists(self.0.url.to_string().into())
    }

    pub(super) async fn reserve(&self) -> Result<(), Error> {
        let Listing { has_rival: false, is_taken: false, .. } = self.list().await? else {
            return Err(self.taken());
        };
        let name = self.claim_name();
        self.write_claim(&name).await.map_err(|it| self.cannot("write", &name, it))?;
        let deadline = Instant::now() + WAIT_MAX;
        loop {
            let (listing, is_late) = (self.list().await?, Instant::now() >= deadline);
            // A listing may lag, but a request for one object does not.
            if listing.is_taken || (listing.has_rival && is_late) || self.has_manifest().await? {
                return Err(self.taken());
            } else if listing.has_own_claim && !listing.has_rival {
                return Ok(());
            } else if is_late {
                return Err(Error::Store(format!(
                    "the store does not list what is written to {}, so that may not be empty; \
                     use a prefix of letters, digits, `-` and `/`",
                    self.0.url
                )));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn has_manifest(&self) -> Result<bool, Error> {
        Ok(self.look_before_writing(MANIFEST).await?.is_some())
    }

    /// Returns whether the claim is gone. Keys may have no right to delete.
    pub(super) async fn withdraw_claim(&self) -> bool {
        let key = self.key(&self.claim_name());
        !self.0.may_have_claim.load(Relaxed)
            || self.patiently(|| self.0.s3.delete(&key)).await.is_ok()
    }

    /// Writes it twice, to learn whether the store keeps conditions. Some refuse them, and some ignore them.
    async fn write_claim(&self, name: &str) -> Result<(), Failure> {
        self.0.may_have_claim.store(true, Relaxed);
        let empty = PutPayload::default();
        for _ in 0..2 {
            match self.put(name, &empty, PutMode::Create.into()).await {
                Err(it) if it.finds_an_object() => {
                    self.0.keeps_conditions.store(true, Relaxed);
                    break;
                }
                Err(it) if it.is(StatusCode::NOT_IMPLEMENTED) || it.is(StatusCode::BAD_REQUEST) => {
                    return self.put(name, &empty, PutMode::Overwrite.into()).await;
                }
                written => written?,
            }
        }
        Ok(())
    }

    async fn list(&self) -> Result<Listing, Error> {
        let look = async || {
            let (mut objects, mut listing) =
                (self.0.s3.list(Some(&self.0.url.prefix)), Listing::default());
            while !listing.is_taken {
                match objects.next().await {
                    None => break,
                    // It has an object with a name that the library refuses.
                    Some(Err(object_store::Error::InvalidPath { .. })) => listing.is_taken = true,
                    Some(object) => self.classify(&object?, &mut listing),
                }
            }
            Ok(listing)
        };
        self.patiently(look).await.map_err(|failure| self.cannot("list", "", failure))
    }

    fn classify(&self, object: &ObjectMeta, listing: &mut Listing) {
        let (at, own) = (&object.location, self.claim_name());
        let is_folder = *at == self.0.url.prefix || FOLDERS.iter().any(|it| self.key(it) == *at);
        let claim = at.filename().filter(|it| it.starts_with(CLAIM_PREFIX) && self.key(it) == *at);
        match claim {
            Some(name) if name == own => listing.has_own_claim = true,
            Some(name) if name > own.as_str() => listing.has_rival = true,
            _ => listing.is_taken |= !is_folder || object.size > 0,
        }
    }
}
