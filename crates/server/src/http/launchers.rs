//! The routes by which launchers report, and by which readers learn whether they have all finished.
//! `waypoint_place::launchers` describes the protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::extract::Path;
use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use waypoint_api::{
    self as api, Attempt, Close, ClosedLaunchers, Code, LauncherReport, LauncherSource,
    LauncherStanding, Launchers, Problem, ReportedState, Settle, Settlement, UnfinishedLauncher,
    UnfinishedState, check_name,
};
use waypoint_place::launchers::{
    Launcher, LauncherCommand, LauncherState, LauncherTag, Pulse, Roll, Sighting, Wanted, join_name,
};
use waypoint_place::{Command, Name, PlaceId, Reply};

use super::body::{Payload, check_count, json};
use super::gateway::{Call, unexpected};
use super::guard::Answered;

/// Once one keeper has stored a report, the others get this long. One that has been down may not know
/// of the launcher that the reporter repeats.
const OTHER_KEEPERS_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a reader tries to bring the keepers up to date. Their disks may be full.
const REPAIR_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct BatchLaunchers {
    pub call: Call,
    pub batch: Name,
}

/// Say that a launcher is sending, has failed or has finished.
#[utoipa::path(post, path = "/v1/batches/{batch}/launchers", operation_id = "report_launcher",
    tag = "launches", request_body = LauncherReport,
    responses((status = OK, body = LauncherStanding)))]
pub async fn report(call: Call, Path(batch): Path<String>, mut payload: Payload) -> Answered {
    let LauncherReport { launcher, beat, state, replaces } = payload.parse().await?;
    check_count("attempts", replaces.len())?;
    replaces.iter().try_for_each(|it| check_name("a launcher's id", &it.id))?;
    if state != ReportedState::Finished && !replaces.is_empty() {
        let message = "only a launcher that has finished replaces others";
        return Err(Problem::new(Code::Invalid, message).into());
    }
    let state = match state {
        ReportedState::Sending => LauncherState::Sending,
        ReportedState::Failed => LauncherState::Failed,
        ReportedState::Withdrawn => LauncherState::Withdrawn,
        ReportedState::Finished => LauncherState::Finished,
    };
    let launcher = Launcher { state, ..Launcher::begun(parse_tag(launcher)?) };
    let (id, batch) = (launcher.tag.id.clone(), call.batch_name(&batch)?);
    let replaces = replaces.into_iter().map(|it| (it.id.into(), it.attempt)).collect();
    let report = LauncherCommand::Report { batch: batch.clone(), launcher, beat, replaces };
    let roll = BatchLaunchers { call, batch }.tell_any_keeper(report.into()).await?;
    let own = roll.launchers.get(&id).map(|it| &it.launcher);
    let others = || {
        roll.unfinished().map(|it| &it.launcher).filter(|it| it.tag.id != id).take(api::ITEMS_MAX)
    };
    let fingerprints =
        others().filter_map(|it| Some((it.tag.id.to_string(), it.tag.fingerprint()?.to_owned())));
    let namesakes =
        others().map(|it| Attempt { id: it.tag.id.to_string(), attempt: it.tag.attempt });
    Ok(json(&LauncherStanding {
        is_closed: own.is_some_and(|it| it.state == LauncherState::Closed),
        is_replaced: own.is_some_and(|it| it.is_unfinished() && it.is_replaced()),
        is_alone: state == LauncherState::Failed && !roll.shows_batch,
        namesakes: namesakes.collect(),
        fingerprints: Some(fingerprints.collect()),
    }))
}

/// List a batch's unfinished launchers, as far as its keepers know them.
#[utoipa::path(get, path = "/v1/batches/{batch}/launchers", operation_id = "list_launchers",
    tag = "launches", responses((status = OK, body = Launchers)))]
pub async fn list(call: Call, Path(batch): Path<String>) -> Answered {
    Ok(json(&BatchLaunchers { batch: call.batch_name(&batch)?, call }.list().await?))
}

/// Gather all that is known of a batch's launchers, and close those that are replaced and no longer send.
#[utoipa::path(post, path = "/v1/batches/{batch}/settle", operation_id = "settle_launchers",
    tag = "results", request_body = Settle, responses((status = OK, body = Settlement)))]
pub async fn settle(call: Call, Path(batch): Path<String>, mut payload: Payload) -> Answered {
    let launchers = BatchLaunchers { batch: call.batch_name(&batch)?, call };
    Ok(json(&launchers.settle(payload.parse().await?).await?))
}

/// Give up a batch's unfinished launchers. Their launches run on, but they can add no more.
#[utoipa::path(post, path = "/v1/batches/{batch}/close", operation_id = "close_launchers",
    tag = "launches", request_body = Option<Close>, responses((status = OK, body = ClosedLaunchers)))]
pub async fn close(call: Call, Path(batch): Path<String>, mut body: Payload) -> Answered {
    let Close { launchers: ids } = match body.bytes.trim_ascii() {
        b"" | b"null" => Close::default(),
        _ => body.parse().await?,
    };
    let batch = call.batch_name(&batch)?;
    call.check_batch_exists(&batch).await?;
    let launchers = BatchLaunchers { call, batch };
    let mut roll = launchers.gather().await?;
    // The owner may have had this request answered elsewhere, and have started another launcher since.
    launchers.call.check_not_paused()?;
    let is_meant = |id: &str| ids.as_ref().is_none_or(|ids| ids.contains(id));
    let mut closed = publish(&roll).unfinished;
    closed.retain(|it| is_meant(&it.id));
    roll.close(|it| is_meant(&it.launcher.tag.id));
    let (BatchLaunchers { call, batch }, enforcing) = (&launchers, launchers.enforce(&roll));
    match is_meant(waypoint_place::schedules::PLAN_LAUNCHER) {
        true => call.after_stopping_plan(batch, false, enforcing).await?,
        false => enforcing.await?,
    }
    Ok(json(&ClosedLaunchers { closed }))
}

impl LauncherSource for BatchLaunchers {
    type Error = Problem;

    async fn list(&self) -> Result<Launchers, Problem> {
        let (mut rolls, silent) =
            self.call.ask_keepers(vec![self.batch.clone()], BTreeSet::new()).await?;
        if !silent.is_empty() {
            return Err(self.call.explain_silence(&Vec::from_iter(silent)).await);
        }
        Ok(publish(&rolls.remove(&self.batch).unwrap_or_default()))
    }

    async fn settle(&self, Settle { mut silent }: Settle) -> Result<Settlement, Problem> {
        // The word of a caller that may change nothing counts only for a silence that the keepers have timed too.
        if !silent.is_empty() && self.call.caller.check_may_change().is_err() {
            let (rolls, _) =
                self.call.ask_keepers(vec![self.batch.clone()], BTreeSet::new()).await?;
            let sighting = |id: &str| rolls.get(&self.batch)?.launchers.get(id);
            silent
                .retain(|last| sighting(&last.id).is_some_and(|it| it.silence >= api::SILENCE_MAX));
        }
        let mut roll = self.gather().await?;
        silent.iter().for_each(|last| roll.give_up(&last.id, last.beat));
        roll.close_replaced();
        self.enforce(&roll).await?;
        let mut mark = blake3::Hasher::new();
        roll.launchers.keys().for_each(|id| _ = mark.update(id.as_bytes()).update(&[0xff]));
        Ok(Settlement { launchers: publish(&roll), mark: mark.finalize().to_string() })
    }
}

impl BatchLaunchers {
    pub(super) async fn tell_any_keeper(&self, command: Command) -> Result<Roll, Problem> {
        // Each keeper has a task, so that a slow one is still told after the answer has gone.
        let start = |keeper| {
            let (call, command) = (self.call.clone(), command.clone());
            tokio::spawn(async move { rolls_in(call.ask(keeper, command).await?) })
        };
        let keepers = self.call.directory().keepers_of(&self.batch);
        let mut replies = FuturesUnordered::from_iter(keepers.into_iter().map(start));
        let copies = self.call.places_for_end(&self.batch, &command).into_iter().map(start);
        let copies = join_all(copies);
        let mut rolls = loop {
            match replies.next().await {
                Some(Ok(Ok(rolls))) => break rolls,
                Some(Ok(Err(problem))) if replies.is_empty() => return Err(problem),
                Some(Ok(Err(_))) => {}
                _ => return Err(Problem::new(Code::Unavailable, "the node is stopping")),
            }
        };
        let others = async {
            while let Some(reply) = replies.next().await {
                rolls.extend(reply.into_iter().flatten().flatten());
            }
        };
        let _ = timeout(OTHER_KEEPERS_TIMEOUT, join(others, copies)).await;
        Ok(rolls.into_iter().collect())
    }

    /// All that any place knows. A home learns of a launcher only from a registrar, so the registries are enough.
    async fn gather(&self) -> Result<Roll, Problem> {
        let list = Command::from(LauncherCommand::List(vec![(self.batch.clone(), Wanted::All)]));
        let mut replies = Vec::new();
        self.call.learn_of_losses().await?;
        if let Some(registries) = self.call.registries_of(&self.batch) {
            replies = self.call.ask_each(registries, list.clone()).await?;
        }
        // The replies may have brought the news that a registry is lost.
        if self.call.registries_of(&self.batch).is_none() || replies.is_empty() {
            replies = self.call.ask_everywhere(list).await?;
        }
        let mut roll = Roll::default();
        for reply in replies {
            roll.extend(rolls_in(reply?)?);
        }
        Ok(roll)
    }

    /// Returns once no closed launcher can add a launch. It also tells the keepers what they lack, so
    /// that the next reader need not wait, and a repeat finds the launcher that it is to replace.
    async fn enforce(&self, roll: &Roll) -> Result<(), Problem> {
        let learn =
            |sightings| LauncherCommand::Learn { batch: self.batch.clone(), sightings }.into();
        let all = || roll.launchers.values();
        let closed = all().filter(|it| it.launcher.state == LauncherState::Closed);
        let closed = Vec::from_iter(closed.cloned());
        if !closed.is_empty() {
            self.call.tell_batch(&self.batch, learn(closed)).await?;
        }
        if !roll.launchers.is_empty() {
            let keepers = self.call.directory().keepers_of(&self.batch);
            let repairing = self.call.tell_each(keepers, learn(all().cloned().collect()));
            let _ = timeout(REPAIR_TIMEOUT, repairing).await;
        }
        Ok(())
    }

    /// Waits for as long as no beat rises at any one keeper, and some keeper has a launcher that may send.
    pub async fn beats_at_any_keeper(&self) -> bool {
        // A keeper may lag a moment behind one that has had a launcher's last report.
        const INTERVAL: Duration = Duration::from_millis(500);
        let list =
            &LauncherCommand::List(vec![(self.batch.clone(), Wanted::UnfinishedAnd(Vec::new()))]);
        let poll = |keeper| async move {
            sleep(INTERVAL).await;
            (keeper, self.call.ask(keeper, list.clone().into()).await.and_then(rolls_in))
        };
        let keepers = self.call.directory().keepers_of(&self.batch);
        let mut polls = FuturesUnordered::from_iter(keepers.into_iter().map(poll));
        let mut seen = SeenBeats::default();
        while let Some((keeper, reply)) = polls.next().await {
            if let Ok(rolls) = reply {
                let sending = rolls.iter().flat_map(Roll::unfinished).filter(|it| it.may_send());
                let beats =
                    Vec::from_iter(sending.map(|it| (it.launcher.tag.id.clone(), it.pulse.beat)));
                if beats.is_empty() {
                    continue;
                }
                if seen.finds_a_new_one(keeper, beats) {
                    return true;
                }
            }
            polls.push(poll(keeper));
        }
        false
    }
}

impl Call {
    /// What the keepers of these batches know of their unfinished launchers, and which keepers are silent.
    pub async fn ask_keepers(
        &self,
        batches: Vec<Name>,
        mut silent: BTreeSet<PlaceId>,
    ) -> Result<(BTreeMap<Name, Roll>, BTreeSet<PlaceId>), Problem> {
        let mut rolls = BTreeMap::from_iter(batches.into_iter().map(|it| (it, Roll::default())));
        let directory = self.directory();
        // One keeper may have missed the end of a launcher, so a second round asks the others about it.
        for is_first_round in [true, false] {
            let mut questions = BTreeMap::<PlaceId, Vec<_>>::new();
            for (batch, roll) in &rolls {
                let ids = Vec::from_iter(roll.unfinished().map(|it| it.launcher.tag.id.clone()));
                let places = match ids.is_empty() {
                    true => directory.keepers_of(batch),
                    false => self.places_that_may_know_ends(batch),
                };
                for keeper in places {
                    if (is_first_round || !ids.is_empty()) && !silent.contains(&keeper) {
                        let wanted = Wanted::UnfinishedAnd(ids.clone());
                        questions.entry(keeper).or_default().push((batch.clone(), wanted));
                    }
                }
            }
            let mut asking = Vec::new();
            for (keeper, asked) in &questions {
                asking.push(self.ask(*keeper, LauncherCommand::List(asked.clone()).into()));
            }
            for (reply, (keeper, asked)) in join_all(asking).await.into_iter().zip(questions) {
                if reply.as_ref().is_err_and(|problem| problem.code == Code::Unavailable) {
                    silent.insert(keeper);
                    continue;
                }
                for (roll, (batch, _)) in rolls_in(reply?)?.into_iter().zip(asked) {
                    rolls.entry(batch).or_default().extend([roll]);
                }
            }
        }
        Ok((rolls, silent))
    }
}

/// What the keepers that answer have shown of a batch's beats so far.
#[derive(Default)]
struct SeenBeats {
    keepers: BTreeSet<PlaceId>,
    /// By the id of the launcher.
    highest: BTreeMap<Name, u64>,
}

impl SeenBeats {
    /// Whether a launcher has reported to this keeper since its last reply. A keeper that only catches up
    /// with another does not show that.
    fn finds_a_new_one(&mut self, keeper: PlaceId, beats: Vec<(Name, u64)>) -> bool {
        let mut has_risen = false;
        for (id, beat) in beats {
            if self.highest.get(&id).is_none_or(|highest| *highest < beat) {
                self.highest.insert(id, beat);
                has_risen = true;
            }
        }
        let is_first_reply = self.keepers.insert(keeper);
        has_risen && !is_first_reply
    }
}

pub fn parse_tag(tag: api::LauncherTag) -> Result<LauncherTag, Problem> {
    tag.check()?;
    let message =
        "a launcher's fingerprint must be 26 hexadecimal digits, and its name must not end in one";
    let join = |name: String| {
        join_name(&name, tag.fingerprint.as_deref())
            .ok_or_else(|| Problem::new(Code::Invalid, message))
    };
    Ok(LauncherTag {
        id: tag.id.into(),
        name: tag.name.map(join).transpose()?,
        attempt: tag.attempt,
    })
}

pub(super) fn rolls_in(reply: Reply) -> Result<Vec<Roll>, Problem> {
    match reply {
        Reply::Launchers(rolls) => Ok(rolls),
        _ => Err(unexpected()),
    }
}

fn publish(roll: &Roll) -> Launchers {
    let publish = |Sighting { launcher, pulse, .. }: &Sighting| UnfinishedLauncher {
        id: launcher.tag.id.to_string(),
        name: launcher.tag.given_name().map(str::to_owned),
        fingerprint: launcher.tag.fingerprint().map(str::to_owned),
        attempt: launcher.tag.attempt,
        // A plan needs no reports to show that it lives, because no fault ends it.
        beat: if launcher.is_running_plan() {
            crate::clock::wall_clock().0 / 1000
        } else {
            pulse.beat
        },
        state: match (launcher.state, pulse) {
            _ if launcher.is_running_plan() => UnfinishedState::Sending,
            (LauncherState::Sending, Pulse { is_given_up: false, .. }) => UnfinishedState::Sending,
            (LauncherState::Sending, _) => UnfinishedState::Silent,
            _ => UnfinishedState::Failed,
        },
        is_replaced: launcher.is_replaced() || roll.is_cancelled,
    };
    Launchers { unfinished: roll.unfinished().map(publish).collect(), has_any: roll.shows_batch }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reply is a keeper, and the beat that it has of one launcher.
    fn shows_a_live_launcher(replies: &[(u32, u64)]) -> bool {
        let mut seen = SeenBeats::default();
        replies
            .iter()
            .any(|&(keeper, beat)| seen.finds_a_new_one(PlaceId(keeper), vec![("a".into(), beat)]))
    }

    #[test]
    fn a_beat_at_one_keeper_shows_a_live_launcher() {
        assert!(shows_a_live_launcher(&[(0, 3), (0, 4)]));
        assert!(shows_a_live_launcher(&[(0, 3), (1, 1), (1, 4)]));
    }

    #[test]
    fn keepers_that_differ_or_catch_up_show_no_live_launcher() {
        assert!(!shows_a_live_launcher(&[(0, 3), (1, 9), (1, 9)]));
        assert!(!shows_a_live_launcher(&[(0, 3), (1, 9), (0, 9)]));
    }
}
