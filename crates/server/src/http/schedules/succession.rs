//! Finding the first keeper of the schedules, and replacing one that is down. `waypoint_place::schedules::Epoch` has the rules.
//!
//! Every step may be repeated, and by any node. So whoever finds that an epoch has been promised but is not served completes it.

use std::time::Duration;

use futures_util::future::{select_ok, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};
use waypoint_api::{Code, Problem};
use waypoint_place::PlaceId;
use waypoint_place::schedules::{Epoch, Epochs, ScheduleCommand, ScheduleReply, candidates};

use super::{PAUSE_MAX, persist};
use crate::http::gateway::{Call, unexpected};

/// The next candidate takes over from a keeper that has been silent for this long, and the third after twice as long.
const PATIENCE: Duration = Duration::from_secs(5);
/// While the keeper is silent, the others are asked again at this interval.
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);

type Candidates = [PlaceId; 3];

impl Call {
    /// The latest that this node knows to have been served, unless a loss has ended that.
    pub(super) fn epoch(&self) -> Epoch {
        if self.has_lost_a_candidate() { Epoch::LAST } else { *self.gateway.schedules.epoch.lock() }
    }

    fn has_lost_a_candidate(&self) -> bool {
        let directory = self.directory();
        candidates(&directory).into_iter().flatten().any(|it| directory.resolve(it) != it)
    }

    /// As far as this node knows. It is a registry if the cluster has those. It may have retired or been lost since.
    pub(super) fn first_keeper(&self) -> PlaceId {
        self.keeper_in(self.epoch())
    }

    pub(super) fn keeper_in(&self, epoch: Epoch) -> PlaceId {
        let directory = self.directory();
        candidates(&directory)
            .map_or(PlaceId(directory.registrars().start), |it| it[epoch.candidate()])
    }

    /// The candidates that can confirm a revision of this epoch, or none if any place can.
    pub(super) fn seconds_in(&self, epoch: Epoch) -> Vec<PlaceId> {
        let all = candidates(&self.directory()).filter(|_| epoch.needs_a_second_candidate());
        all.into_iter().flatten().filter(|it| *it != self.keeper_in(epoch)).collect()
    }

    /// Returns a keeper that has every revision that was confirmed before this call.
    pub(super) async fn find_first_keeper(&self) -> Result<PlaceId, Problem> {
        self.find_keeper_from(self.epoch()).await
    }

    /// The same, given an epoch that has been served. Candidates that have gone back to old disks may not know of it.
    pub(super) async fn find_keeper_from(&self, least: Epoch) -> Result<PlaceId, Problem> {
        let Some(all) = candidates(&self.directory()) else { return Ok(self.first_keeper()) };
        loop {
            let epoch = self.latest_epoch(all).await?.max(least).max(Epoch::FIRST);
            let superseded = async {
                while self.latest_epoch(all).await.is_ok_and(|it| it <= epoch) {
                    sleep(SURVEY_INTERVAL).await;
                }
            };
            tokio::select! {
                is_served = self.take_over(all, epoch) => if is_served? { return Ok(all[epoch.candidate()]) },
                () = sleep(SURVEY_INTERVAL).then(|()| superseded) => {}
            }
        }
    }

    /// The latest that any two candidates have promised.
    async fn latest_epoch(&self, all: Candidates) -> Result<Epoch, Problem> {
        let ask = async |place| (place, self.promise(place, Epoch::NONE).await);
        let (mut asking, mut promised, mut silent) =
            (FuturesUnordered::from_iter(all.map(ask)), Vec::new(), Vec::new());
        while !self.has_lost_a_candidate() {
            match asking.next().await {
                // No other may take over until the first has given one of them its earlier revisions.
                Some((place, Ok(epochs))) if place == all[0] && epochs.promised == Epoch::FIRST => {
                    promised.push(Epoch::NONE)
                }
                Some((_, Ok(epochs))) => promised.push(epochs.promised),
                Some((place, Err(_))) => silent.push(place),
                None => return Err(self.explain_silence(&silent).await),
            }
            // A stand-in's reply brings the news of the loss.
            if let ([one, other], false) = (&promised[..], self.has_lost_a_candidate()) {
                return Ok(*one.max(other));
            }
        }
        Ok(Epoch::LAST)
    }

    /// Has the epoch's keeper serve it, unless it does. Returns false if a later one has been promised.
    async fn take_over(&self, all: Candidates, epoch: Epoch) -> Result<bool, Problem> {
        let keeper = all[epoch.candidate()];
        let mut epochs = self.promise(keeper, epoch).await?;
        if epochs.promised == epoch && !epochs.serves(epoch) {
            let directory = self.directory();
            let others =
                all.into_iter().filter(|it| *it != keeper && directory.resolve(*it) == *it);
            let joining =
                Vec::from_iter(others.map(|other| self.join(other, keeper, epoch).boxed()));
            if epoch != Epoch::LAST {
                if !select_ok(joining).await?.0 {
                    return Ok(false);
                }
            } else if try_join_all(joining).await?.is_empty() {
                // Both others are lost, and a loss recovery brings what their replicas had.
                if self.gateway.node.map().loss_recovery.is_some() {
                    return Err(Problem::new(
                        Code::Unavailable,
                        "the schedules wait for the loss recovery",
                    ));
                }
                try_join_all(directory.living().map(|it| self.copy_all(it, keeper))).await?;
                self.note_lost_schedules(keeper).await?;
            }
            epochs = self.ask_for_epochs(keeper, ScheduleCommand::Serve(epoch)).await?;
        }
        if epochs.serves(epoch) {
            let mut known = self.gateway.schedules.epoch.lock();
            *known = epoch.max(*known);
        }
        Ok(epochs.serves(epoch))
    }

    /// Returns whether the other candidate has promised the epoch, and the keeper has its copies.
    async fn join(&self, other: PlaceId, keeper: PlaceId, epoch: Epoch) -> Result<bool, Problem> {
        if epoch == Epoch::FIRST {
            self.copy_all(keeper, other).await?;
        }
        let has_promised = self.promise(other, epoch).await?.promised == epoch;
        self.copy_all(other, keeper).await.map(|()| has_promised)
    }

    async fn promise(&self, candidate: PlaceId, epoch: Epoch) -> Result<Epochs, Problem> {
        self.ask_for_epochs(candidate, ScheduleCommand::Promise(epoch)).await
    }

    async fn ask_for_epochs(
        &self,
        place: PlaceId,
        command: ScheduleCommand,
    ) -> Result<Epochs, Problem> {
        match self.ask_about_schedules(place, command).await? {
            ScheduleReply::Epochs(epochs) => Ok(epochs),
            _ => Err(unexpected()),
        }
    }

    /// The node that leads the candidate at this position runs this. It also tells a keeper that it has been replaced.
    pub(super) async fn stand_by(&self, all: Candidates, own: usize) -> Result<(), Problem> {
        // A cluster without schedules sends nothing for them.
        let watch = || self.ask_about_schedules(all[own], ScheduleCommand::Watch { after: 0 });
        while matches!(persist(watch).await?, ScheduleReply::Changes(_, 0)) {}
        let (brief, mut silence) = (Call { timeout: PAUSE_MAX, ..self.clone() }, None);
        while self.epoch() != Epoch::LAST {
            sleep(PAUSE_MAX).await;
            // A candidate that cannot reach a second one is cut off itself.
            let latest = brief.latest_epoch(all).await.unwrap_or(Epoch::NONE);
            let keeper = all[latest.candidate()];
            if !latest.needs_a_second_candidate()
                || brief.promise(keeper, Epoch::NONE).await.is_ok()
            {
                silence = None;
                if latest != Epoch::NONE && latest != self.epoch() {
                    let _ = self.find_first_keeper().await;
                }
                continue;
            }
            silence.take_if(|(epoch, _)| *epoch != latest);
            let ((_, since), (turn, next)) =
                (*silence.get_or_insert((latest, Instant::now())), latest.next_of(own));
            if keeper != all[own]
                && since.elapsed() >= PATIENCE * (turn + 1)
                && self.take_over(all, next).await == Ok(true)
            {
                self.note_silence(keeper);
                let directory = self.directory();
                let (old, new) = (directory.name(keeper), directory.name(self.first_keeper()));
                tracing::warn!("{old} does not answer, so {new} keeps the schedules from now on");
            }
        }
        Ok(())
    }
}
