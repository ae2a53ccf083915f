//! Running a tick's plan, and reading the lines that it yields. `waypoint_place::schedules` has the protocol.
//!
//! The plan's home keeps its output until every line in it has had a verdict. So the driver holds text only while it
//! sends that, under a reservation, and reads a line again if it has had to wait.

use std::sync::Arc;

use serde_json::json;
use tokio::time::sleep;
use waypoint_api::{Code, Launch, Problem};
use waypoint_place::schedules::{
    PLAN_ID, PLAN_MARK, ScheduleCommand, TickName, WHOLE_TICK, plan_batch,
};
use waypoint_place::{
    Command, LaunchKey, Outcome, PlaceId, Read, Rejection, Reply, Report, VERSION_16,
};
use waypoint_schedule::Order;

use super::driver::Tended;
use super::lines::{Line, Lines, Sender, working_bytes};
use super::{PAUSE_MAX, PAUSE_MIN, persist};
use crate::http::allowance::Reservation;
use crate::http::gateway::{Call, unexpected};

/// After this many polls without news, the output is read again from its start.
const SILENT_POLLS_MAX: u32 = 4;
/// A poll waits for news with room for this much, and no reservation.
const POLLED_BYTES_MAX: usize = 2 << 10;
/// No line that can be launched is shorter, with its mark.
const LINE_BYTES_MIN: usize = 32;
const STOPPED_AT_BAD_LINE: &str = "the plan was stopped, since the upgrade is not finalized";

/// Why a plan has not been seen to end well.
pub enum Setback {
    /// It has ended with this error.
    Failed(String),
    /// No more of its lines can be launched, as this says, and it may still be running.
    GivenUp(String),
    /// The fault is this node's, which may be stopping. It says nothing of the plan.
    Interrupted(Problem),
}

/// What a part of a plan's output holds.
#[derive(Debug, Default, PartialEq)]
struct Yielded {
    lines: Vec<Line>,
    /// The plan waits, after so many lines in all.
    pause: Option<u64>,
}

impl From<Problem> for Setback {
    fn from(problem: Problem) -> Setback {
        match problem.code {
            Code::LeaseExpired => Setback::GivenUp(super::tick::CLOSED.to_owned()),
            Code::Forgotten => Setback::GivenUp(super::tick::FORGOTTEN.to_owned()),
            Code::Internal | Code::Busy | Code::Unavailable => Setback::Interrupted(problem),
            _ => Setback::GivenUp(problem.message),
        }
    }
}

/// Returns once the plan has ended, and each of its lines has been launched or recorded as refused.
pub async fn launch(tended: &Tended, tick: TickName<'_>, order: &Order) -> Result<(), Setback> {
    let (call, sender) = (&tended.call, Sender::new(&tended.call, tick, order));
    let first = |id| {
        let place = call.directory().name(order.place).to_owned();
        Launch::parse(json!({"id": id, "place": place, "args": [tick.due]}).to_string().as_bytes())
    };
    let prepared = match order.has_plan {
        true => sender.prepare_hidden(vec![first(PLAN_ID)?])?,
        false => sender.prepare(WHOLE_TICK, vec![first("main")?])?,
    };
    for launch in prepared {
        match persist(|| async { call.launch(launch.clone()).await.map_err(|it| it.0) }).await {
            // The tick was begun before with other settings, by a schedule that has since been lost.
            Err(problem) if problem.code == Code::Conflict && order.has_plan => {}
            launched => launched?,
        }
    }
    if !order.has_plan {
        return Ok(());
    }
    let plan = LaunchKey { batch: plan_batch(tick), id: PLAN_ID.into() };
    read(tended, tick.due, &plan, Lines::new(sender)).await
}

async fn read(
    tended: &Tended,
    due: i64,
    plan: &LaunchKey,
    mut lines: Lines,
) -> Result<(), Setback> {
    let call = &tended.call;
    let home = persist(|| call.find_home(plan)).await?;
    let (mut from, mut silent_polls, mut taken, mut pause_to_retry) = (0, 0, None, PAUSE_MIN);
    loop {
        let (reply, mut room) = persist(|| follow(&lines, home, plan, from)).await?;
        let Reply::Progress { output, outcome, .. } = reply else { Err(unexpected())? };
        let output = Arc::new(outcome.as_ref().map_or(output, |it| it.output.clone()));
        let (verdict, is_whole) = (outcome.as_deref().map(judge), from == 0 || outcome.is_some());
        drop(outcome);
        let Yielded { lines: new, pause } = parse(&output);
        room.shrink_to(working_bytes(output.len(), new.len()));
        let first = new.first().map(|line| line.number);
        if is_whole {
            // Another driver may have taken the earlier lines.
            let all = verdict.as_ref().map(|it| it.count.unwrap_or(lines.count()));
            first.or(all).into_iter().for_each(|number| lines.skip_to(number));
        } else if first.or(pause).is_some_and(|it| it > lines.count()) {
            // So the output has begun again, and `from` may be anywhere in it.
            from = 0;
            continue;
        }
        silent_polls = if output.is_empty() { silent_polls + 1 } else { 0 };
        from += output.len() as u64;
        let has_launched_some = lines.launch(output, new).await?;
        drop(room);
        if let Some(error) = lines.take_first_error() {
            persist(|| tended.change(|it| it.note_bad_line(due, &error))).await?;
            persist(async || call.spread_schedule(&tended.known().stored).await).await?;
        }
        if lines.are_waiting() {
            while verdict.is_some() && !lines.may_retry() {
                sleep(PAUSE_MAX / 4).await;
            }
            if lines.may_retry() {
                pause_to_retry =
                    if has_launched_some { PAUSE_MIN } else { PAUSE_MAX.min(2 * pause_to_retry) };
                sleep(pause_to_retry).await;
                from = 0;
            }
        } else if let Some(verdict) = verdict {
            return verdict.given(lines.count());
        } else if let Some(count) = pause.filter(|_| pause > taken) {
            // A driver of release 0.4 may yet take over. It knows of a bad line only if the output still has that.
            if lines.has_error() && call.directory().cluster_version < VERSION_16 {
                return Err(Setback::GivenUp(STOPPED_AT_BAD_LINE.to_owned()));
            }
            // The output stays as it is if the plan was cancelled during its pause.
            let take = ScheduleCommand::TakeLines { plan: plan.clone(), count };
            persist(|| call.ask_about_schedules(home, take.clone())).await?;
            (from, taken) = (0, pause);
        }
        if silent_polls >= SILENT_POLLS_MAX {
            // A leader that is cut off would have no news for ever. It cannot answer this.
            let _ = call.ask(home, Command::Ping).await;
            (from, silent_polls) = (0, 0);
        }
    }
}

/// The plan's progress, with the memory that it takes to launch the lines in it.
async fn follow(
    lines: &Lines,
    home: PlaceId,
    plan: &LaunchKey,
    from: u64,
) -> Result<(Reply, Reservation), Problem> {
    let call: &Call = &lines.call().watching();
    let reserve = |bytes| {
        let bytes = working_bytes(bytes, bytes / LINE_BYTES_MIN);
        call.gateway.schedules.room.reserve(&call.caller, bytes)
    };
    let (mut bytes_max, mut room) = (POLLED_BYTES_MAX, None);
    loop {
        let read = Box::new(Read::Follow { launch: plan.clone(), from, notes_from: 0 });
        match (call.ask(home, Command::Read { read, bytes_max: bytes_max as u64 }).await?, room) {
            (Reply::Rejected(Rejection::NeedsRoom(bytes)), earlier) => {
                drop(earlier);
                // The plan goes on meanwhile.
                bytes_max = (bytes as usize).saturating_add((bytes as usize).min(1 << 20));
                room = Some(reserve(bytes_max).await);
            }
            (reply, Some(room)) => return Ok((reply, room)),
            (reply, None) => {
                let room = reserve(reply.read_bytes()).await;
                return Ok((reply, room));
            }
        }
    }
}

/// Before format 16, the output may also have what the plan has printed.
fn parse(output: &str) -> Yielded {
    let mut yielded = Yielded::default();
    for (at, _) in output.match_indices(PLAN_MARK) {
        let start = at + PLAN_MARK.len();
        let Some((line, _)) = output[start..].split_once('\n') else { break };
        yielded.pause = line.parse().ok();
        if let Some((digits, _)) = line.split_once(' ')
            && let Ok(number) = digits.parse()
        {
            yielded.lines.push(Line::new(number, start + digits.len() + 1..start + line.len()));
        }
    }
    yielded
}

/// What a plan's outcome says.
struct Verdict {
    error: Option<String>,
    /// How many lines it has yielded, unless it has failed, or release 0.4 has built it.
    count: Option<u64>,
}

/// Whatever would make `results --check` fail for a launch is an error.
fn judge(outcome: &Outcome) -> Verdict {
    let of_child = |report| format!("{}, in a child of the plan", describe(report));
    let error = match &outcome.result {
        Err(report) => Some(describe(report)),
        Ok(_) => outcome.failures.first().map(of_child),
    };
    Verdict { error, count: outcome.result.as_ref().ok().and_then(|json| json.parse().ok()) }
}

impl Verdict {
    fn given(self, lines_seen: u64) -> Result<(), Setback> {
        let miscount = self.count.filter(|count| *count != lines_seen).map(|count| {
            format!("the plan has yielded {count} lines, but {lines_seen} have arrived")
        });
        self.error.or(miscount).map_or(Ok(()), |error| Err(Setback::Failed(error)))
    }
}

fn describe(Report { failure, .. }: &Report) -> String {
    let site = failure.site().map(|site| format!(" ({}, line {})", site.file, site.line));
    let message = if failure.message.is_empty() {
        String::new()
    } else {
        format!(": {:.500}", failure.message)
    };
    format!("{}{message}{}", failure.kind, site.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_lines_are_taken_from_a_part_of_the_output() {
        let output = format!("3 {{}}\n{PLAN_MARK}4 {{\"id\": 1}}\n{PLAN_MARK}5\n{PLAN_MARK}6");
        let start = output.find("{\"id").unwrap();
        let lines = vec![Line::new(4, start..start + 9)];
        assert_eq!(parse(&output), Yielded { lines, pause: Some(5) });
    }
}
