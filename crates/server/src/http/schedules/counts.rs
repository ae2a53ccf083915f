//! Counting the launches of ticks' batches. Nothing remembers where those are, so launches that join a batch count too.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use tokio::time::sleep;
use waypoint_api::{Code, Problem};
use waypoint_place::schedules::TickName;
use waypoint_place::{BatchChoice, Command, InspectQuery, Name, PlaceId, Reply, Tally, View};
use waypoint_schedule::{Counts, Run, Schedule};

use super::{PAUSE_MAX, PAUSE_MIN};
use crate::http::gateway::{Call, unexpected};

const COUNTS_AT_ONCE: usize = 16;

impl Call {
    /// The time, and the counts that `Schedule::advance` needs for the ticks that are due by then.
    pub(super) async fn look_before_ticks(
        &self,
        name: &str,
        schedule: &Schedule,
    ) -> (i64, BTreeMap<i64, Counts>) {
        let now = self.now();
        let mut counts = self.count_launched(name, schedule).await;
        if schedule.needs_ended_counted(&counts, now) {
            counts.extend(self.count_ended(name, schedule).await);
        }
        (now, counts)
    }

    /// The counts of the runs that have launches, by their ticks. Those that take too long are left out.
    pub(super) async fn count_launched(
        &self,
        name: &str,
        schedule: &Schedule,
    ) -> BTreeMap<i64, Counts> {
        if !self.directory().records_homes() {
            return self.count_together(name, schedule, Run::is_launched, true).await;
        }
        // Each is asked about at its own homes, so that a place which is down holds up no other.
        let mut counting = Vec::new();
        for &Run { due, .. } in schedule.runs.iter().rev().filter(|run| run.is_launched()) {
            let batch = TickName { schedule: name, due }.batch();
            counting.push(async move { (due, self.count(&batch).await) });
        }
        let counted = stream::iter(counting).buffer_unordered(COUNTS_AT_ONCE);
        counted.take_until(sleep(self.timeout * 3 / 2)).collect().await
    }

    /// The same for the runs that have ended. A place that has been lost since does not make them fail.
    pub(super) async fn count_ended(
        &self,
        name: &str,
        schedule: &Schedule,
    ) -> BTreeMap<i64, Counts> {
        self.count_together(name, schedule, Run::has_ended, false).await
    }

    pub(super) async fn count(&self, batch: &Name) -> Counts {
        let counted =
            self.count_all(BatchChoice::Named(batch.clone()), [batch.clone()].into(), true);
        counted.await.remove(batch).unwrap_or_default()
    }

    pub(super) async fn until_ended(&self, batch: &Name) {
        let mut pause = PAUSE_MIN;
        while self.count(batch).map(|it| it.is_partial || it.running > 0).await {
            sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    /// It asks each home about all these runs at once.
    async fn count_together(
        &self,
        name: &str,
        schedule: &Schedule,
        is_wanted: fn(&Run) -> bool,
        minds_losses: bool,
    ) -> BTreeMap<i64, Counts> {
        let wanted = schedule.runs.iter().filter(|run| is_wanted(run));
        let batches = wanted.map(|run| TickName { schedule: name, due: run.due }.batch()).collect();
        let choice = BatchChoice::WithPrefix(format!("{name}-").into());
        let by_tick = |(batch, counts): (Name, _)| Some((TickName::parse(&batch)?.due, counts));
        self.count_all(choice, batches, minds_losses)
            .await
            .into_iter()
            .filter_map(by_tick)
            .collect()
    }

    async fn count_all(
        &self,
        choice: BatchChoice,
        batches: BTreeSet<Name>,
        minds_losses: bool,
    ) -> BTreeMap<Name, Counts> {
        let mut all = BTreeMap::from_iter(batches.iter().map(|it| (it.clone(), Counts::default())));
        let (mut homes, silent) =
            (self.homes_of_all(choice).or_every_place(), self.silent_places());
        let mut is_partial = false;
        while !batches.is_empty()
            && let Ok(Some(mut new)) = homes.not_asked().await
        {
            is_partial |= new.extract_if(.., |home| silent.contains(home)).count() > 0;
            let replies = join_all(new.iter().map(|home| self.tallies_at(*home, &batches))).await;
            for (home, reply) in new.into_iter().zip(replies) {
                if reply.as_ref().is_err_and(|problem| problem.code == Code::Unavailable) {
                    self.note_silence(home);
                }
                is_partial |= reply.is_err();
                for (batch, tally) in reply.into_iter().flatten() {
                    let tally = Tally { is_lost: tally.is_lost && minds_losses, ..tally };
                    all.entry(batch).and_modify(|counts| add(counts, tally));
                }
            }
        }
        all.values_mut().for_each(|counts| counts.is_partial = is_partial);
        all
    }

    /// It may give other batches too. Each page begins at the next batch that is wanted.
    async fn tallies_at(
        &self,
        home: PlaceId,
        batches: &BTreeSet<Name>,
    ) -> Result<BTreeMap<Name, Tally>, Problem> {
        let mut tallies = BTreeMap::new();
        let (Some(mut first), Some(last)) = (batches.first(), batches.last()) else {
            return Ok(tallies);
        };
        loop {
            let shared = first.chars().zip(last.chars()).take_while(|(a, b)| a == b);
            // The name of a tick ends in a letter.
            let (prefix, after) =
                (shared.map(|it| it.0).collect(), first[..first.len() - 1].into());
            let query = Box::new(InspectQuery::Batches { prefix, after });
            let Reply::View(view) = self.ask(home, Command::Inspect(query)).await? else {
                return Err(unexpected());
            };
            let View::Batches { batches: page, has_more } = *view else { return Err(unexpected()) };
            tallies.extend(page);
            let reached = tallies.keys().next_back().filter(|_| has_more);
            match reached.and_then(|reached| batches.iter().find(|it| *it > reached)) {
                Some(next) if next > first => first = next,
                // Other names that begin like this one have filled the page.
                Some(_) => return Err(unexpected()),
                None => return Ok(tallies),
            }
        }
    }
}

fn add(counts: &mut Counts, tally: Tally) {
    counts.running += tally.running.saturating_sub(tally.held);
    counts.held += tally.held;
    counts.failed += tally.failed + u64::from(tally.is_lost);
    counts.ended += tally.done + tally.failed;
    let last_ended = tally.last_ended.map(|it| it.seconds_since_1970() as i64);
    counts.last_ended = counts.last_ended.max(last_ended);
}
