//! Running a tick's plan, and reading the lines that it yields. `waypoint_place::schedules` has the protocol.

use serde_json::json;
use tokio::time::sleep;
use waypoint_api::{Code, Launch, OnFailure, Problem};
use waypoint_machine::Failure;
use waypoint_place::launchers::LauncherState;
use waypoint_place::schedules::{
    PLAN_ID, PLAN_LAUNCHER, PLAN_MARK, ScheduleCommand, TickName, plan_batch,
};
use waypoint_place::{Command, LaunchKey, Name, Read, Reply};
use waypoint_schedule::{Order, Verdict};

use super::lines::Lines;
use super::{PAUSE_MAX, persist};
use crate::http::allowance::FREE_BYTES_MAX;
use crate::http::gateway::{Call, unexpected};

/// After this many polls without news, the output is read again from its start.
const SILENT_POLLS_MAX: u32 = 4;

/// What a part of a plan's output holds.
#[derive(Debug, Default, PartialEq)]
struct Yielded {
    /// Each with its number, from 0.
    lines: Vec<(u64, String)>,
    /// The plan waits, after so many lines in all.
    pause: Option<u64>,
}

/// Returns once the plan has ended, and each of its lines has been launched, or at the first that cannot be.
pub async fn launch(call: &Call, tick: TickName<'_>, order: &Order) -> Verdict {
    let batch = tick.batch();
    let mut lines = Lines::new(call, batch.clone(), order);
    let first = |id: &str| {
        json!({"id": id, "place": call.directory().name(order.place), "args": [tick.due]})
            .to_string()
    };
    let launching = async {
        if !order.has_plan {
            lines.launch(vec![(0, first("main"))]).await?;
            return lines.settle().await;
        }
        let plan = LaunchKey { batch: plan_batch(tick), id: PLAN_ID.into() };
        let order = Order { on_failure: OnFailure::Fail, ..order.clone() };
        start(call, &plan, &order, &first(PLAN_ID)).await.map_err(|it| it.message)?;
        read(call, &plan, &mut lines).await
    };
    let ended = tokio::select! {
        ended = launching => ended,
        reason = until_given_up(call, &batch) => Err(reason.to_owned()),
    };
    Verdict { error: ended.err(), homes: lines.into_homes() }
}

async fn start(call: &Call, plan: &LaunchKey, order: &Order, line: &str) -> Result<(), Problem> {
    let launch = Launch::parse(line.as_bytes())?;
    for launch in call.prepare_for(&plan.batch, order, None, vec![launch])? {
        match persist(|| async { call.launch(launch.clone()).await.map_err(|it| it.0) }).await {
            // The tick was begun before with other settings, by a schedule that has since been lost.
            Err(problem) if problem.code == Code::Conflict => {}
            launched => launched?,
        }
    }
    Ok(())
}

async fn read(call: &Call, plan: &LaunchKey, lines: &mut Lines) -> Result<(), String> {
    let failed = |problem: Problem| problem.message;
    let home = persist(|| call.find_home(plan)).await.map_err(failed)?;
    let (watching, mut from, mut silent_polls, mut taken) = (call.watching(), 0, 0, None);
    loop {
        let follow = Read::Follow { launch: plan.clone(), from, notes_from: 0 };
        let following = persist(|| watching.read(home, follow.clone(), FREE_BYTES_MAX));
        let (Reply::Progress { output, outcome, .. }, _) = following.await.map_err(failed)? else {
            return Err(failed(unexpected()));
        };
        if let Some(outcome) = outcome {
            lines.launch(parse(outcome.output_around_gap().0).lines).await?;
            lines.settle().await?;
            return outcome.result.as_ref().map(drop).map_err(|report| describe(&report.failure));
        }
        let Yielded { lines: new, pause } = parse(&output);
        // If another driver has taken lines, the output has begun again, and `from` may be anywhere in it.
        let first = new.first().map(|(number, _)| *number).or(pause);
        silent_polls = if output.is_empty() { silent_polls + 1 } else { 0 };
        if from > 0 && first.is_some_and(|it| it > lines.count()) {
            from = 0;
            continue;
        }
        if silent_polls >= SILENT_POLLS_MAX {
            // A leader that is cut off would have no news for ever. It cannot answer this.
            let _ = call.ask(home, Command::Ping).await;
            (from, silent_polls) = (0, 0);
        }
        from += output.len() as u64;
        lines.launch(new).await?;
        // The output stays as it is if the plan was cancelled during its pause.
        if let Some(count) = pause.filter(|_| pause > taken) {
            lines.settle().await?;
            let take = ScheduleCommand::TakeLines { plan: plan.clone(), count };
            persist(|| call.ask_about_schedules(home, take.clone())).await.map_err(failed)?;
            (from, taken) = (0, pause);
        }
    }
}

/// Leaves out whatever else the plan has printed.
fn parse(output: &str) -> Yielded {
    let mut yielded = Yielded::default();
    for line in output.split(PLAN_MARK).skip(1).filter_map(|it| Some(it.split_once('\n')?.0)) {
        match line.split_once(' ') {
            Some((number, json)) => {
                yielded.lines.extend(number.parse().ok().map(|it| (it, json.to_owned())))
            }
            None => yielded.pause = line.parse().ok(),
        }
    }
    yielded
}

fn describe(failure: &Failure) -> String {
    let site = failure.site().map(|site| format!(" ({}, line {})", site.file, site.line));
    let message = if failure.message.is_empty() {
        String::new()
    } else {
        format!(": {:.500}", failure.message)
    };
    format!("{}{message}{}", failure.kind, site.unwrap_or_default())
}

/// Says why the batch is to have no more launches.
async fn until_given_up(call: &Call, batch: &Name) -> &'static str {
    loop {
        sleep(PAUSE_MAX).await;
        let Ok(roll) = call.plan_roll(batch).await else { continue };
        if roll.is_cancelled {
            return "Cancelled: its batch was cancelled";
        }
        if roll
            .launchers
            .get(PLAN_LAUNCHER)
            .is_some_and(|it| it.launcher.state == LauncherState::Closed)
        {
            return "Cancelled: its batch was closed";
        }
    }
}

impl Call {
    pub(super) async fn stop_plan(&self, batch: &Name) -> Result<(), Problem> {
        let plan = LaunchKey { batch: batch.clone(), id: PLAN_ID.into() };
        self.ask(self.find_home(&plan).await?, Command::Cancel(plan)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_found_among_what_the_plan_prints() {
        let output =
            format!("3 {{}}\nhi{PLAN_MARK}4 {{\"id\": 1}}\nthere\n{PLAN_MARK}5\n{PLAN_MARK}6");
        assert_eq!(
            parse(&output),
            Yielded { lines: vec![(4, "{\"id\": 1}".into())], pause: Some(5) }
        );
    }
}
