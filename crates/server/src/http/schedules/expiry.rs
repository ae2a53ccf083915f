//! Forgetting a batch whose time is up. `waypoint_schedule::Expiry` has the decisions, and this carries them out.

use std::time::Duration;

use waypoint_api::{Code, Problem};
use waypoint_place::schedules::{ScheduleCommand, ScheduleReply, TickName, plan_batch};
use waypoint_place::{Command, Name};
use waypoint_schedule::{Expiry, Reading};

use super::driver::Tended;
use crate::http::gateway::{Call, unexpected};

/// It outlasts the last look at a batch, and the rounds of `forget` up to its own hold.
const HOLD: Duration = Duration::from_secs(120);

pub async fn carry_out(tended: &Tended, expiry: Expiry) -> Result<(), Problem> {
    tended.call.until_resumed().await;
    // `forget` refuses if this node is paused from here on.
    let call = &super::own_call(tended.call.gateway.clone());
    let tick = TickName { schedule: &tended.name, due: expiry.due };
    let forgotten = if expiry.is_plan {
        // A stand-in that lacked the verdict would need the plan's outcome.
        call.spread_schedule(&tended.known().stored).await?;
        forget_plan(call, &plan_batch(tick)).await
    } else if expiry.is_marked() {
        let (batch, holder) = (tick.batch(), fastrand::u64(..));
        let hold = |time| Command::HoldLaunches { batch: batch.clone(), holder, time };
        let forgetting = async {
            call.tell_batch(&batch, hold(HOLD)).await?;
            tended.learn(call.read_schedule(&tended.name).await?);
            if !look(tended, &batch, expiry).await? {
                return Err(Problem::new(Code::StillRunning, "the batch is to be kept"));
            }
            call.spread_schedule(&tended.known().stored).await?;
            call.forget_batch(&batch).await
        };
        let forgotten = forgetting.await;
        if forgotten.is_err() {
            // A hold that cannot be ended now ends by itself.
            let _ = call.tell_batch(&batch, hold(Duration::ZERO)).await;
        }
        forgotten
    } else {
        return look(tended, &tick.batch(), expiry).await.map(drop);
    };
    tended
        .change(|schedule| match forgotten {
            Ok(()) => _ = schedule.expiries.remove(&expiry),
            Err(_) => schedule.put_off(expiry, call.now()),
        })
        .await
}

/// Returns whether the batch is to be forgotten now.
async fn look(tended: &Tended, batch: &Name, expiry: Expiry) -> Result<bool, Problem> {
    let call = &tended.call;
    let counts = call.count(batch).await;
    let clock = if expiry.needs_clock() { Some(read_clock(call).await?) } else { None };
    tended.change(|schedule| schedule.look(expiry, counts, clock, call.now())).await
}

async fn read_clock(call: &Call) -> Result<Reading, Problem> {
    match call.ask_about_schedules(call.first_keeper(), ScheduleCommand::ReadClock).await? {
        ScheduleReply::Clock(place, time) => Ok((place, time)),
        _ => Err(unexpected()),
    }
}

async fn forget_plan(call: &Call, plan: &Name) -> Result<(), Problem> {
    let forgotten = call.forget_batch(plan).await;
    // Release 0.4 left a plan running after a bad line. This can go when its format does.
    if forgotten.as_ref().is_err_and(|problem| problem.code == Code::StillRunning) {
        call.cancel_plan(plan, false).await?;
    }
    forgotten
}
