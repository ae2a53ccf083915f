//! The clients that launch agents, one after another, and follow each to its end.
//!
//! They are awkward on purpose. Some launch a rival under the same id at the same time, or later,
//! or after the end; some cancel.

use std::ops::RangeTo;
use std::sync::Arc;

use anyhow::{Context, bail};
use fastrand::Rng;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use waypoint_client::api::{Code, Json, Launch, Limits, Outcome};

use crate::history::{Event, Listing, Reply, Request};
use crate::plan::{Finish, Job, Places, Plan, Tour};
use crate::run::{Stage, pause_ms};

/// Of each of the three kinds of rival.
const RIVAL_ONE_IN: u32 = 8;
const CANCEL_ONE_IN: u32 = 12;
const CANCEL_AFTER_MS: RangeTo<u64> = ..150;
const BETWEEN_LAUNCHES_MS: RangeTo<u64> = ..300;

pub type Draw = fn(&Places, String, &mut Rng) -> Plan;

pub async fn work(stage: Arc<Stage>, number: usize, draw: Draw, mut rng: Rng) {
    for serial in (0u64..).take_while(|_| stage.is_open()) {
        let plan = draw(&stage.places, format!("{number}-{serial}"), &mut rng);
        let rival = |variant| launch(&stage, Plan { variant, ..plan.clone() });
        let [at_once, meanwhile, afterwards] = [(); 3].map(|()| rng.u32(..RIVAL_ONE_IN) == 0);
        let cancel_after_ms = draw_cancel(&plan, &mut rng);

        let (first, second) = tokio::join!(rival(0), async { at_once && rival(1).await });
        if !first && !second {
            // A launch that was refused may have started all the same, on an earlier try.
            cancel(&stage, &plan.id, BETWEEN_LAUNCHES_MS.end).await;
            continue;
        }
        let cancelling = cancel(&stage, &plan.id, cancel_after_ms.unwrap_or(0));
        tokio::join!(
            follow(&stage, &plan.id),
            only_if(meanwhile, rival(2)),
            only_if(cancel_after_ms.is_some(), cancelling),
        );
        only_if(afterwards, rival(3)).await;
        only_if(afterwards, rival(0)).await;
        pause_ms(rng.u64(BETWEEN_LAUNCHES_MS)).await;
    }
}

pub async fn list(
    stage: Arc<Stage>,
    listing: Listing,
    mut outcomes: impl Stream<Item = waypoint_client::Result<Outcome>> + Unpin,
) {
    while let Some(outcome) = outcomes.next().await {
        stage.recorder.note(match outcome {
            Ok(outcome) => Event::Listed { listing, outcome: Box::new(outcome) },
            Err(error) if error.code() == Some(Code::PlaceLost) => {
                Event::ListingIncomplete(error.to_string())
            }
            Err(error) => Event::Trouble(format!("cannot list the results: {error}")),
        });
    }
}

fn draw_cancel(plan: &Plan, rng: &mut Rng) -> Option<u64> {
    let lingers = matches!(plan.job, Job::Tour(Tour { finish: Finish::Linger, .. }));
    (lingers || rng.u32(..CANCEL_ONE_IN) == 0).then(|| rng.u64(CANCEL_AFTER_MS))
}

async fn only_if(condition: bool, work: impl Future) {
    if condition {
        work.await;
    }
}

/// Returns whether the id is now known to be taken, by this launch or by a rival.
async fn launch(stage: &Stage, plan: Plan) -> bool {
    let sending = async {
        let args = Json::of(&(&stage.name, &plan))?;
        let lines = stream::iter([Launch {
            id: plan.id.clone(),
            place: plan.start.clone(),
            args,
            labels: Default::default(),
        }]);
        let mut acks = stage.client.launch(&stage.program, &stage.name, Limits::default(), lines);
        match acks.next().await.context("the launch was never acknowledged")? {
            Err(error) if error.code() == Some(Code::PlaceLost) => {
                Ok(Reply::Lost(error.to_string()))
            }
            Err(error) if error.code() == Some(Code::Conflict) => Ok(Reply::Conflict),
            ack => Ok(ack.map(|_| Reply::Done)?),
        }
    };
    matches!(
        stage.recorder.call(Request::Launch(plan.clone()), sending).await,
        Reply::Done | Reply::Conflict
    )
}

async fn follow(stage: &Stage, id: &str) {
    let sending = async {
        let (mut news, mut output) = (stage.client.follow(&stage.name, id), String::new());
        while let Some(progress) = news.try_next().await? {
            output += &progress.output;
            if let Some(outcome) = progress.outcome {
                return Ok(Reply::Followed { output, outcome: Box::new(outcome) });
            }
        }
        bail!("the news ended without an outcome")
    };
    stage.recorder.call(Request::Follow { id: id.to_owned() }, sending).await;
}

async fn cancel(stage: &Stage, id: &str, after_ms: u64) {
    pause_ms(after_ms).await;
    let sending = async {
        let mut was_refused = false;
        loop {
            match stage.client.cancel(&stage.name, Some(id)).await {
                // The client reports the refusal in this way after a try that got no answer.
                Err(error)
                    if error.code() == Some(Code::Unavailable)
                        && error.to_string().contains("no such launch") =>
                {
                    was_refused = true
                }
                Err(error)
                    if matches!(error.code(), Some(Code::PlaceLost | Code::NoSuchLaunch)) =>
                {
                    return Ok(Reply::Lost(error.to_string()));
                }
                Ok(()) if was_refused => {
                    return Ok(Reply::Lost("a first try was refused".to_owned()));
                }
                cancelled => return Ok(cancelled.map(|()| Reply::Done)?),
            }
        }
    };
    stage.recorder.call(Request::Cancel { id: id.to_owned() }, sending).await;
}
