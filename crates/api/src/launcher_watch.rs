//! How a reader of results waits for a batch's launchers.
//!
//! The reader polls the unfinished launchers, and gives one up when its beat has stopped rising. The
//! reader keeps that time itself, and leaves out outages, during which no launcher could report. Time
//! decides only how long it waits. Whether it succeeds depends on the [`Settlement`] alone.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{LastBeat, Launchers, Settle, Settlement, UnfinishedLauncher, UnfinishedState};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A launcher that has died is waited for this long. The promise is 10 s.
pub const SILENCE_MAX: Duration = Duration::from_secs(8);
/// However long a poll is held up, it counts as no more than this.
const POLL_TIME_MAX: Duration = Duration::from_secs(1);
/// A launcher that was started together with the reader gets this long to make its first report.
const GRACE: Duration = Duration::from_millis(250);
/// The same if the first poll was held up, because then the launcher is retrying too.
const GRACE_AFTER_OUTAGE: Duration = Duration::from_secs(2);
/// The same if the batch does not exist yet, when the only other answer would be an error.
const GRACE_FOR_NEW_BATCH: Duration = Duration::from_secs(5);

/// One batch's launchers, as a client or a node reaches them.
pub trait LauncherSource {
    type Error;

    /// Asks only the batch's keepers, so it is cheap, but proves nothing.
    fn list(&self) -> impl Future<Output = Result<Launchers, Self::Error>> + Send;

    /// Asks every place that may know more, and closes the replaced launchers that no longer send.
    fn settle(&self, it: Settle) -> impl Future<Output = Result<Settlement, Self::Error>> + Send;
}

/// Follows the launchers of one batch for a reader of its results.
///
/// The reader calls [`until_none_sends`](Self::until_none_sends), reads until every launch has
/// ended, and repeats both for as long as [`may_have_more`](Self::may_have_more) says so. Last,
/// it checks that all the [`launchers`](Self::launchers) have finished.
pub struct LauncherWatch<S> {
    source: S,
    launchers: Launchers,
    /// By id: the highest beat of each launcher, and the value of `watched` when it was first seen.
    beats: BTreeMap<String, (u64, Duration)>,
    /// The one with which `until_none_sends` last returned.
    settlement: Option<Settlement>,
    /// The time since the first poll was answered, without outages.
    watched: Duration,
    polled_at: Option<Instant>,
    grace: Duration,
}

impl<S: LauncherSource> LauncherWatch<S> {
    pub fn new(source: S) -> LauncherWatch<S> {
        LauncherWatch {
            source,
            launchers: Launchers::default(),
            beats: BTreeMap::new(),
            settlement: None,
            watched: Duration::ZERO,
            polled_at: None,
            grace: GRACE,
        }
    }

    /// As of the last answer.
    pub fn launchers(&self) -> &Launchers {
        &self.launchers
    }

    /// Returns once every launcher that any place knows of has ended or fallen silent.
    pub async fn until_none_sends(&mut self) -> Result<(), S::Error> {
        loop {
            self.poll().await?;
            if !self.may_any_send() {
                let settlement = self.settle().await?;
                let mut unfinished = settlement.launchers.unfinished.iter();
                if unfinished.all(|it| it.state != UnfinishedState::Sending && !self.may_send(it)) {
                    self.settlement = Some(settlement);
                    return Ok(());
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Says whether the batch must be read again, because a launcher has been at work meanwhile.
    pub async fn may_have_more(&mut self) -> Result<bool, S::Error> {
        let since_poll = self.polled_at.map_or(Duration::ZERO, |it| it.elapsed());
        sleep(self.grace.saturating_sub(self.watched + since_poll.min(POLL_TIME_MAX))).await;
        self.grace = Duration::ZERO;
        Ok(Some(self.settle().await?) != self.settlement)
    }

    /// Returns `true` as soon as a launcher reports, and `false` once none is waited for. So it
    /// gives up a silent launcher no sooner than a reader does.
    pub async fn finds_a_live_launcher(&mut self) -> Result<bool, S::Error> {
        self.poll().await?;
        let first = self.beats.clone();
        while self.may_any_send() && self.beats == first {
            sleep(POLL_INTERVAL).await;
            self.poll().await?;
        }
        Ok(self.beats != first)
    }

    /// For a batch that does not exist yet: returns when a launcher appears, or the grace is over.
    pub async fn until_batch_may_exist(&mut self) -> Result<(), S::Error> {
        self.poll().await?;
        while !self.launchers.has_any && self.watched < GRACE_FOR_NEW_BATCH {
            sleep(POLL_INTERVAL).await;
            self.poll().await?;
        }
        Ok(())
    }

    pub fn may_any_send(&self) -> bool {
        self.launchers.unfinished.iter().any(|launcher| self.may_send(launcher))
    }

    pub async fn poll(&mut self) -> Result<(), S::Error> {
        let asked_at = Instant::now();
        let launchers = self.source.list().await?;
        if self.polled_at.is_none() && asked_at.elapsed() > POLL_TIME_MAX {
            self.grace = GRACE_AFTER_OUTAGE;
        }
        self.note(launchers);
        Ok(())
    }

    fn may_send(&self, launcher: &UnfinishedLauncher) -> bool {
        let (highest, seen_at) = self.beats[&launcher.id];
        let has_stopped = match launcher.state {
            UnfinishedState::Sending => false,
            UnfinishedState::Silent => launcher.beat == highest,
            UnfinishedState::Failed => true,
        };
        !has_stopped && self.watched - seen_at < SILENCE_MAX
    }

    async fn settle(&mut self) -> Result<Settlement, S::Error> {
        let silent = self.beats.iter().filter(|(_, (_, at))| self.watched - *at >= SILENCE_MAX);
        let silent = silent.map(|(id, &(beat, _))| LastBeat { id: id.clone(), beat }).collect();
        let settlement = self.source.settle(Settle { silent }).await?;
        self.note(settlement.launchers.clone());
        Ok(settlement)
    }

    fn note(&mut self, launchers: Launchers) {
        if let Some(earlier) = self.polled_at.replace(Instant::now()) {
            self.watched += earlier.elapsed().min(POLL_TIME_MAX);
        }
        for UnfinishedLauncher { id, beat, .. } in &launchers.unfinished {
            if self.beats.get(id).is_none_or(|(highest, _)| highest < beat) {
                self.beats.insert(id.clone(), (*beat, self.watched));
            }
        }
        self.launchers = launchers;
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::ops::Range;

    use super::*;

    /// A launcher that beats during these seconds.
    enum Life {
        Finishes(Range<u64>),
        Dies(Range<u64>),
        DiesAndIsReplaced(Range<u64>),
        /// Only a place other than the keepers knows of it.
        DiesUnlisted(Range<u64>),
        /// It makes no report during the second range.
        Pauses(Range<u64>, Range<u64>),
    }
    use Life::{Dies, DiesAndIsReplaced, DiesUnlisted, Finishes, Pauses};

    /// An answer waits out the outage.
    struct Script {
        start: Instant,
        lives: Vec<Life>,
        outage: Range<u64>,
    }

    impl Script {
        fn watch(outage: Range<u64>, lives: Vec<Life>) -> LauncherWatch<Script> {
            LauncherWatch::new(Script { start: Instant::now(), lives, outage })
        }

        fn second(&self) -> u64 {
            self.start.elapsed().as_secs()
        }

        async fn answer(&self, settle: Option<Settle>) -> Settlement {
            while self.outage.contains(&self.second()) {
                sleep(POLL_INTERVAL).await;
            }
            let (now, mut launchers, mut mark) =
                (self.second(), Launchers::default(), String::new());
            for (id, life) in self.lives.iter().enumerate().map(|(id, it)| (id.to_string(), it)) {
                let (span, beat, finishes) = match life {
                    Pauses(span, pause) if pause.contains(&now) => (span, pause.start, true),
                    Finishes(span) | Pauses(span, _) => (span, now, true),
                    DiesUnlisted(_) if settle.is_none() => continue,
                    Dies(span) | DiesAndIsReplaced(span) | DiesUnlisted(span) => {
                        (span, now.min(span.end), false)
                    }
                };
                if now < span.start {
                    continue;
                }
                launchers.has_any = true;
                mark += &id;
                let mut silent = settle.iter().flat_map(|it| &it.silent);
                let is_silent = silent.any(|it| it.id == id && it.beat >= beat);
                let is_replaced = matches!(life, DiesAndIsReplaced(_));
                if (finishes && now >= span.end) || (is_silent && is_replaced) {
                    continue;
                }
                let state =
                    if is_silent { UnfinishedState::Silent } else { UnfinishedState::Sending };
                let it = UnfinishedLauncher {
                    id,
                    name: None,
                    attempt: 0,
                    fingerprint: None,
                    beat,
                    state,
                    is_replaced,
                };
                launchers.unfinished.push(it);
            }
            Settlement { launchers, mark }
        }
    }

    impl LauncherSource for Script {
        type Error = Infallible;

        async fn list(&self) -> Result<Launchers, Infallible> {
            Ok(self.answer(None).await.launchers)
        }

        async fn settle(&self, settle: Settle) -> Result<Settlement, Infallible> {
            Ok(self.answer(Some(settle)).await)
        }
    }

    /// The second in which a reader returns, and whether it succeeds.
    async fn wait(has_launches: bool, outage: Range<u64>, lives: Vec<Life>) -> (u64, bool) {
        let mut watch = Script::watch(outage, lives);
        if !has_launches {
            let Ok(()) = watch.until_batch_may_exist().await;
        }
        loop {
            let Ok(()) = watch.until_none_sends().await;
            if watch.may_have_more().await == Ok(false) {
                let Launchers { unfinished, has_any } = watch.launchers();
                return (
                    watch.source.second(),
                    (has_launches || *has_any) && unfinished.is_empty(),
                );
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_returns_as_soon_as_the_last_launcher_has_finished() {
        assert_eq!(wait(true, 0..0, vec![]).await, (0, true));
        assert_eq!(wait(true, 0..0, vec![Finishes(0..30), Finishes(20..90)]).await, (90, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_fails_within_ten_seconds_if_a_launcher_falls_silent() {
        assert_eq!(wait(true, 0..0, vec![Dies(0..20)]).await, (28, false));
        assert_eq!(wait(false, 0..0, vec![Dies(0..20)]).await, (28, false));
        assert_eq!(wait(true, 0..0, vec![DiesUnlisted(0..0)]).await, (8, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_launcher_fails_no_reader_once_it_has_been_replaced() {
        let lives = vec![DiesAndIsReplaced(0..20), Finishes(22..25)];
        assert_eq!(wait(true, 0..0, lives).await, (28, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_launcher_counts_as_live_until_it_has_been_silent_for_eight_seconds() {
        let finds = async |outage, life| {
            let mut watch = Script::watch(outage, vec![life]);
            let Ok(is_live) = watch.finds_a_live_launcher().await;
            (watch.source.second(), is_live)
        };
        assert_eq!(finds(0..0, Finishes(0..0)).await, (0, false));
        assert_eq!(finds(0..0, Pauses(0..90, 0..7)).await, (7, true));
        assert_eq!(finds(1..30, Pauses(0..90, 0..33)).await, (33, true));
        assert_eq!(finds(0..0, Dies(0..0)).await, (8, false));
        assert_eq!(finds(0..0, DiesAndIsReplaced(0..0)).await, (8, false));
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_does_not_count_as_silence() {
        assert_eq!(wait(true, 5..60, vec![Pauses(0..90, 4..64)]).await, (90, true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_launcher_that_starts_just_after_the_reader_is_waited_for() {
        assert_eq!(wait(false, 0..0, vec![Finishes(4..50)]).await, (50, true));
        assert_eq!(wait(true, 0..20, vec![Finishes(21..50)]).await, (50, true));
        assert_eq!(wait(false, 0..0, vec![]).await, (5, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_launcher_that_comes_and_goes_during_a_reading_calls_for_another() {
        let mut watch = Script::watch(0..0, vec![Finishes(3..4)]);
        let Ok(()) = watch.until_none_sends().await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(watch.may_have_more().await, Ok(true));
    }
}
