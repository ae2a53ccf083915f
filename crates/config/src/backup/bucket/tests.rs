//! Backups in a store that is as awkward as S3's documents allow. Time is simulated.

use std::collections::BTreeMap;

use futures_util::future::join_all;

use super::mock::Conditions::{self, Ignored, Kept, Refused};
use super::mock::{Fault, Kind, Mock};
use super::*;
use crate::backup::manifest::Listed;

const FILE: &str = "places/0";
const KEY: &str = "monday/places/0";
const STORES: [Conditions; 3] = [Kept, Refused, Ignored];
const LONG: Duration = Duration::from_secs(1000);

fn store(conditions: Conditions, faults: &[(Kind, &'static str, Fault)]) -> Mock {
    let mock = Mock::default();
    mock.0.lock().conditions = conditions;
    mock.0.lock().faults = faults.to_vec();
    mock
}

fn command(mock: &Mock) -> Bucket {
    let access = Access::from_variables(|name| match name {
        "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("key".to_owned()),
        "AWS_ENDPOINT_URL" => Some("https://store.invalid".to_owned()),
        _ => None,
    });
    let url = "s3://depots/monday".parse().unwrap();
    Bucket::over(mock.clone(), access.unwrap(), &url, Arc::new(|_| {})).unwrap()
}

async fn write(bucket: &Bucket, text: &'static str) -> Result<(), Error> {
    let mut upload = bucket.begin(FILE).await?;
    upload.append(text.into()).await?;
    upload.finish().await
}

/// Every text in these tests has three bytes.
async fn seal(bucket: &Bucket) -> Result<(), Error> {
    let files = BTreeMap::from([(FILE.to_owned(), Listed { bytes: 3, ..Listed::default() })]);
    let (cluster, began_at) = Default::default();
    bucket.seal(&Manifest { format: 15, cluster, began_at, files }).await
}

async fn back_up(mock: &Mock, text: &'static str) -> Result<(), Error> {
    let bucket = command(mock);
    bucket.claim().await?;
    let outcome = async { write(&bucket, text).await.and(seal(&bucket).await) }.await;
    if outcome.is_err() {
        bucket.discard().await;
    }
    outcome
}

/// Once every late request has taken effect.
async fn assert_holds(mock: &Mock, text: &str) {
    sleep(LONG).await;
    let state = mock.0.lock();
    assert_eq!(Vec::from_iter(state.objects.keys()), ["monday/manifest.json", KEY], "{state:?}");
    assert_eq!(state.objects[KEY].bytes, text.as_bytes(), "{state:?}");
}

#[tokio::test(start_paused = true)]
async fn of_backups_that_begin_together_exactly_one_succeeds() {
    for conditions in STORES {
        let (mock, texts) = (store(conditions, &[]), ["one", "two", "six"]);
        let outcomes = join_all(texts.map(|text| back_up(&mock, text))).await;
        let refused = outcomes.iter().filter(|it| matches!(it, Err(Error::BackupExists(_))));
        assert_eq!(refused.count(), 2, "{conditions:?}: {outcomes:?}");
        assert_holds(&mock, texts[outcomes.iter().position(Result::is_ok).unwrap()]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_late_request_of_an_abandoned_attempt_changes_the_next() {
    let faults = [Fault::Slow(100), Fault::Late(100), Fault::FailsAfterwards];
    for conditions in STORES {
        for (first, second) in faults.into_iter().flat_map(|it| faults.map(|next| (it, next))) {
            for kind in [Kind::Put, Kind::Part, Kind::Complete] {
                let mock = store(conditions, &[(kind, FILE, first), (kind, FILE, second)]);
                let bucket = command(&mock);
                bucket.claim().await.unwrap();
                for abandoned in ["one", "two"] {
                    let _ = timeout(Duration::from_secs(1), write(&bucket, abandoned)).await;
                    bucket.clear().await;
                }
                write(&bucket, "new").await.unwrap();
                seal(&bucket).await.unwrap();
                assert_holds(&mock, "new").await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_does_not_begin_again_while_its_last_upload_may_still_end() {
    let denied = Fault::Refused(403, "AccessDenied");
    let mock =
        store(Refused, &[(Kind::Complete, FILE, Fault::Slow(100)), (Kind::Abort, FILE, denied)]);
    let bucket = command(&mock);
    bucket.claim().await.unwrap();
    timeout(Duration::from_secs(1), write(&bucket, "old")).await.unwrap_err();
    write(&bucket, "new").await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn what_the_listing_does_not_show_is_neither_replaced_nor_deleted() {
    for conditions in STORES {
        // The listing shows nothing, or lacks a backup, or lacks one that was never finished.
        for (unlisted, is_finished) in [("monday", true), ("s", true), ("places", false)] {
            let mock = store(conditions, &[]);
            back_up(&mock, "old").await.unwrap();
            mock.0.lock().objects.retain(|key, _| is_finished || key == KEY);
            mock.0.lock().unlisted = Some(unlisted);
            let before = mock.0.lock().objects.clone();
            back_up(&mock, "new").await.unwrap_err();
            assert_eq!(mock.0.lock().objects, before, "{conditions:?}, {unlisted}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_not_finished_once_one_of_its_objects_has_gone() {
    let mock = store(Kept, &[]);
    let bucket = command(&mock);
    bucket.claim().await.unwrap();
    write(&bucket, "one").await.unwrap();
    mock.0.lock().objects.remove(KEY);
    assert!(seal(&bucket).await.unwrap_err().to_string().contains("changed or deleted"));
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_gives_up_during_a_write_can_be_repeated() {
    for (conditions, kind) in [(Kept, Kind::Put), (Refused, Kind::Complete), (Ignored, Kind::Part)]
    {
        let mock = store(conditions, &[(kind, FILE, Fault::Slow(3))]);
        let bucket = command(&mock);
        bucket.claim().await.unwrap();
        timeout(Duration::from_secs(1), write(&bucket, "old")).await.unwrap_err();
        assert!(bucket.discard().await);
        sleep(LONG).await;
        back_up(&mock, "new").await.unwrap();
        assert_holds(&mock, "new").await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_prefix_stays_claimed_while_a_delete_may_be_on_its_way() {
    let mock = store(Kept, &[(Kind::Delete, FILE, Fault::Late(100))]);
    let bucket = command(&mock);
    bucket.claim().await.unwrap();
    write(&bucket, "old").await.unwrap();
    assert!(!bucket.discard().await);
    assert!(matches!(back_up(&mock, "new").await, Err(Error::BackupExists(_))));
}

#[tokio::test(start_paused = true)]
async fn what_a_store_has_kept_of_a_broken_request_is_replaced() {
    let mock = store(Kept, &[FILE, MANIFEST].map(|name| (Kind::Put, name, Fault::CutOff)));
    back_up(&mock, "one").await.unwrap();
    assert_holds(&mock, "one").await;
    assert!(mock.0.lock().objects.values().all(|object| !object.bytes.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_is_tried_again() {
    for (conditions, kind) in [(Kept, Kind::Put), (Refused, Kind::Begin), (Refused, Kind::Complete)]
    {
        let mock = store(conditions, &[(kind, MANIFEST, Fault::Refused(409, "OperationAborted"))]);
        back_up(&mock, "one").await.unwrap();
        assert_holds(&mock, "one").await;
    }
}
