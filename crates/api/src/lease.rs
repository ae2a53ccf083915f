//! Leases, by which `results --wait` knows that a launcher is still sending, and how to wait for them.
//!
//! A launcher writes its lease before it reads any input, again every second, and once more when it
//! ends. A reader polls the batch's leases, and gives one up when its number has stopped rising. The
//! reader keeps that time itself, and leaves out outages, during which no launcher could renew.
//!
//! A silent launcher may be dead or only paused, so a reader that has given it up fails: it cannot know
//! that it has every outcome. That lasts until the lease is *overtaken*, by a repeat of its launcher that
//! finishes, or by a cancellation of the batch. A reader then closes the lease for good, and the launcher
//! fails instead if it ever goes on, without sending the rest. So a reader that succeeds lacks no outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::{Code, Problem};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A launcher that has died is waited for this long. The promise is 10 s.
pub const LEASE_TIME: Duration = Duration::from_secs(8);
/// However long a poll is held up, it counts as no more than this.
const POLL_TIME_MAX: Duration = Duration::from_secs(1);
/// A launcher that was started together with the reader gets this long to write its lease.
const GRACE: Duration = Duration::from_millis(250);
/// The same if the first poll was held up, because then the launcher is retrying too.
const GRACE_AFTER_OUTAGE: Duration = Duration::from_secs(2);
/// The same if the batch does not exist yet, when the only other answer would be an error.
const GRACE_FOR_NEW_BATCH: Duration = Duration::from_secs(5);

/// One launcher's word that it is sending launches to a batch, or has stopped.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Lease {
    /// The launcher draws it at random.
    #[schema(min_length = 1, max_length = 256)]
    pub id: String,
    /// Higher in each of the launcher's writes. A write with a lower number does nothing.
    pub renewal: u64,
    pub state: LeaseState,
    /// The CRC-32 of the id of the launcher's first launch, by which a repeat of it is known. Without
    /// one, any launcher counts as a repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<u32>,
}

/// Of two writes with the same number, the one whose state comes later in this list stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LeaseState {
    /// More launches may come.
    Sending,
    /// A reader saw that the launcher had stopped renewing. It may be dead, or only paused.
    Expired,
    /// Like `sending`, but since its last renewal a repeat of it has finished, or the batch has been
    /// cancelled.
    Overtaken,
    /// The launcher failed. With the highest `renewal`, the lease was closed after it had been overtaken.
    Abandoned,
    /// The launcher sent all of its input. The batch exists, even if that input was empty.
    Finished,
}

impl Lease {
    /// Whether a reader still waits for its launcher.
    pub fn is_open(&self) -> bool {
        matches!(self.state, LeaseState::Sending | LeaseState::Overtaken)
    }

    fn given_up(&self) -> Lease {
        let (renewal, state) = match self.state {
            LeaseState::Overtaken => (u64::MAX, LeaseState::Abandoned),
            // If the launcher lives, its next renewal undoes this.
            _ => (self.renewal, LeaseState::Expired),
        };
        Lease { renewal, state, ..self.clone() }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Leases {
    pub leases: Vec<Lease>,
}

/// One batch's leases, as a client or a node reaches them.
pub trait LeaseStore {
    type Error;

    fn read(&self) -> impl Future<Output = Result<Vec<Lease>, Self::Error>> + Send;

    fn write(&self, lease: Lease) -> impl Future<Output = Result<(), Self::Error>> + Send;
}

/// Follows the launchers of one batch for a reader of its results.
///
/// The reader calls [`until_none_sends`](Self::until_none_sends), reads until every launch has
/// ended, and repeats both for as long as [`may_have_more`](Self::may_have_more) says so. Last,
/// it calls [`check_none_expired`](Self::check_none_expired).
pub struct LeaseWatch<S> {
    store: S,
    /// By id: the newest copy of each lease, and the value of `watched` when its number last rose.
    leases: BTreeMap<String, (Lease, Duration)>,
    /// The time since the first poll was answered, without outages.
    watched: Duration,
    polled_at: Option<Instant>,
    grace: Duration,
    /// Whether a lease has appeared or been renewed since `until_none_sends` returned.
    has_news: bool,
}

impl<S: LeaseStore> LeaseWatch<S> {
    pub fn new(store: S) -> LeaseWatch<S> {
        LeaseWatch {
            store,
            leases: BTreeMap::new(),
            watched: Duration::ZERO,
            polled_at: None,
            grace: GRACE,
            has_news: false,
        }
    }

    /// Returns once every launcher that has been seen has ended, or has stopped renewing its lease.
    pub async fn until_none_sends(&mut self) -> Result<(), S::Error> {
        self.poll().await?;
        while self.leases.values().any(|(lease, _)| lease.is_open()) {
            sleep(POLL_INTERVAL).await;
            self.poll().await?;
        }
        self.has_news = false;
        Ok(())
    }

    /// Returns `true` as soon as a launcher writes its lease, and `false` once no lease is open. So it
    /// gives up a silent launcher no sooner than a reader does.
    pub async fn finds_a_live_launcher(mut self) -> Result<bool, S::Error> {
        self.poll().await?;
        let first = self.leases.clone();
        // A reader that gives a lease up keeps its number, or writes the highest.
        let is_renewed = |lease: &Lease| {
            lease.renewal < u64::MAX
                && first.get(&lease.id).is_none_or(|(old, _)| old.renewal < lease.renewal)
        };
        while self.leases.values().any(|(lease, _)| lease.is_open()) {
            sleep(POLL_INTERVAL).await;
            self.poll().await?;
            if self.leases.values().any(|(lease, _)| is_renewed(lease)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Says whether the batch must be read again, because a launcher has been at work meanwhile.
    pub async fn may_have_more(&mut self) -> Result<bool, S::Error> {
        self.poll().await?;
        while !self.has_news && self.watched < self.grace {
            sleep(POLL_INTERVAL.min(self.grace - self.watched)).await;
            self.poll().await?;
        }
        Ok(self.has_news)
    }

    /// For a batch that does not exist yet: returns when a launcher appears, or the grace is over.
    pub async fn until_batch_may_exist(&mut self) -> Result<(), S::Error> {
        self.poll().await?;
        while !self.shows_that_batch_exists() && self.watched < GRACE_FOR_NEW_BATCH {
            sleep(POLL_INTERVAL).await;
            self.poll().await?;
        }
        Ok(())
    }

    /// A batch can exist without a launch: its launcher's input may be slow, or empty.
    pub fn shows_that_batch_exists(&self) -> bool {
        self.leases.values().any(|(lease, _)| lease.state != LeaseState::Abandoned)
    }

    /// Fails if a launcher that may have had more to send has been given up.
    pub fn check_none_expired(&self, batch: &str) -> Result<(), Problem> {
        if self.leases.values().all(|(lease, _)| lease.state != LeaseState::Expired) {
            return Ok(());
        }
        let message = format!(
            "outcomes may be missing, because a launcher of `{batch}` stopped renewing its lease \
             before it had sent everything"
        );
        Err(Problem::new(Code::LeaseExpired, message))
    }

    pub async fn poll(&mut self) -> Result<(), S::Error> {
        let asked_at = Instant::now();
        let polled = self.store.read().await?;
        match self.polled_at.replace(Instant::now()) {
            Some(earlier) => self.watched += earlier.elapsed().min(POLL_TIME_MAX),
            None if asked_at.elapsed() > POLL_TIME_MAX => self.grace = GRACE_AFTER_OUTAGE,
            None => {}
        }
        for lease in polled {
            let known = self.leases.get(&lease.id);
            if known.is_none_or(|(known, _)| *known < lease) {
                let unrenewed = known.filter(|(known, _)| known.renewal == lease.renewal);
                let seen_at = unrenewed.map_or(self.watched, |(_, seen_at)| *seen_at);
                self.has_news = true;
                self.leases.insert(lease.id.clone(), (lease, seen_at));
            }
        }
        for (lease, seen_at) in self.leases.values_mut() {
            if lease.is_open() && self.watched - *seen_at >= LEASE_TIME {
                // Later readers need not wait, and the launcher can learn what has happened.
                self.store.write(lease.given_up()).await?;
                (*lease, self.has_news) = (lease.given_up(), true);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::ops::Range;

    use super::LeaseState::{Abandoned, Expired, Finished, Overtaken, Sending};
    use super::*;

    /// Gives the leases for each whole second since the start. A read waits out the outage.
    struct Script {
        start: Instant,
        leases_at: fn(u64) -> Vec<Lease>,
        outage: Range<u64>,
    }

    impl Script {
        fn second(&self) -> u64 {
            self.start.elapsed().as_secs()
        }
    }

    impl LeaseStore for Script {
        type Error = Infallible;

        async fn read(&self) -> Result<Vec<Lease>, Infallible> {
            while self.outage.contains(&self.second()) {
                sleep(POLL_INTERVAL).await;
            }
            Ok((self.leases_at)(self.second()))
        }

        async fn write(&self, lease: Lease) -> Result<(), Infallible> {
            assert!(
                lease.state == Expired || (lease.renewal, lease.state) == (u64::MAX, Abandoned)
            );
            Ok(())
        }
    }

    fn lease(id: &str, renewal: u64, state: LeaseState) -> Lease {
        Lease { id: id.to_owned(), renewal, state, fingerprint: None }
    }

    /// The lease at this second of a launcher that runs during `span`.
    fn launcher(id: &str, span: Range<u64>, second: u64) -> Vec<Lease> {
        let state = if span.contains(&second) { Sending } else { Finished };
        Vec::from_iter((second >= span.start).then(|| lease(id, second.min(span.end), state)))
    }

    /// The second in which a reader returns, and whether it succeeds.
    async fn wait(
        has_launches: bool,
        outage: Range<u64>,
        leases_at: fn(u64) -> Vec<Lease>,
    ) -> (u64, bool) {
        let mut watch = LeaseWatch::new(Script { start: Instant::now(), leases_at, outage });
        if !has_launches {
            let Ok(()) = watch.until_batch_may_exist().await;
        }
        loop {
            let Ok(()) = watch.until_none_sends().await;
            if watch.may_have_more().await == Ok(false) {
                let exists = has_launches || watch.shows_that_batch_exists();
                return (watch.store.second(), exists && watch.check_none_expired("b").is_ok());
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_returns_as_soon_as_the_last_launcher_has_finished() {
        assert_eq!(wait(true, 0..0, |_| Vec::new()).await, (0, true));
        let two = |second| [launcher("a", 0..30, second), launcher("b", 20..90, second)].concat();
        assert_eq!(wait(true, 0..0, two).await, (90, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_fails_within_ten_seconds_if_a_launcher_falls_silent() {
        let dies_at_20 = |second: u64| vec![lease("a", second.min(20), Sending)];
        assert_eq!(wait(true, 0..0, dies_at_20).await, (28, false));
        assert_eq!(wait(false, 0..0, dies_at_20).await, (28, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_launcher_fails_no_reader_once_a_later_one_has_finished() {
        let repeated = |second: u64| {
            let dead = lease("a", second.min(20), if second < 25 { Sending } else { Overtaken });
            [vec![dead], launcher("b", 22..25, second)].concat()
        };
        assert_eq!(wait(true, 0..0, repeated).await, (28, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_launcher_counts_as_live_until_it_has_been_silent_for_a_whole_lease() {
        let finds = async |outage, leases_at| {
            let start = Instant::now();
            let watch = LeaseWatch::new(Script { start, leases_at, outage });
            let Ok(is_live) = watch.finds_a_live_launcher().await;
            (start.elapsed().as_secs(), is_live)
        };
        assert_eq!(finds(0..0, |_| vec![lease("a", 3, Finished)]).await, (0, false));
        assert_eq!(finds(0..0, |second| vec![lease("a", second / 7, Sending)]).await, (7, true));
        assert_eq!(finds(1..30, |second| vec![lease("a", second / 33, Sending)]).await, (33, true));
        assert_eq!(finds(0..0, |_| vec![lease("a", 3, Sending)]).await, (8, false));
        assert_eq!(finds(0..0, |_| vec![lease("a", 3, Overtaken)]).await, (8, false));
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_does_not_end_a_lease() {
        let renews_late =
            |second| launcher("a", 0..90, if (5..64).contains(&second) { 4 } else { second });
        assert_eq!(wait(true, 5..60, renews_late).await, (90, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_launcher_that_starts_just_after_the_reader_is_waited_for() {
        assert_eq!(wait(false, 0..0, |second| launcher("a", 4..50, second)).await, (50, true));
        assert_eq!(wait(true, 0..20, |second| launcher("a", 21..50, second)).await, (50, true));
        assert_eq!(wait(false, 0..0, |_| Vec::new()).await, (5, false));
    }
}
