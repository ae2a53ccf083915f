//! The routes by which owners set, change and look at their schedules.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::{Path, Query};
use futures_util::future::join;
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use waypoint_api::{self as api, BatchName, Code, Problem, Schedules, SetSchedule, check_new_name};
use waypoint_place::schedules::{TickName, is_plan};
use waypoint_place::{Name, Standing};
use waypoint_schedule::{Batch, Run, Schedule, Settings, Stage, Timetable, World, parse_time};

use super::PAUSE_MIN;
use super::driver::Tended;
use super::store::Known;
use crate::http::body::{Done, Payload, done, json, on_a_thread};
use crate::http::gateway::Call;
use crate::http::guard::Answered;
use crate::http::results::count_command;
use crate::http::{budgets, programs};

/// With its owner's in front. The names of its batches are longer.
const NAME_BYTES_MAX: usize = 200;
const ZONE: &str = "UTC";
const CATCH_UP_SECONDS: u64 = 24 * 60 * 60;
/// A batch whose homes do not answer `show` by then keeps the status that it had.
const COUNT_TIMEOUT: Duration = Duration::from_secs(2);
/// `pause` waits this long for the ticks that are about to begin.
const BEGIN_PATIENCE: Duration = Duration::from_secs(2);
const NEXT_COUNT: usize = 5;
const NEXT_COUNT_MAX: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Once {
    /// A random number. A repeat of a request that has it changes nothing, and gets the same answer.
    once: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct At {
    /// The tick's time, in RFC 3339. By default now.
    at: Option<String>,
    /// A random number. A repeat of a request that has it makes no second tick.
    once: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Next {
    /// `next` has the ticks after this time, in RFC 3339. By default now.
    from: Option<String>,
    /// How many of them. By default 5.
    #[param(maximum = 10_000)]
    count: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// The `next` of the answer before.
    #[param(min_length = 1, max_length = 256)]
    after: Option<String>,
}

/// Store a program, to be launched at each tick of a cron expression.
///
/// Setting a name again changes only later ticks, and keeps the settings that are left out.
#[utoipa::path(put, path = "/v1/schedules/{schedule}", operation_id = "set_schedule",
    tag = "schedules", params(Once), request_body = SetSchedule, responses((status = OK, body = Done)))]
pub async fn set(
    call: Call,
    Path(name): Path<String>,
    Query(Once { once }): Query<Once>,
    mut payload: Payload,
) -> Answered {
    let (request, full_name): (SetSchedule, _) = (payload.parse().await?, call.batch_name(&name)?);
    check_new_name("a schedule's name", &name)?;
    if full_name.len() > NAME_BYTES_MAX || is_plan(&TickName { schedule: &name, due: 0 }.batch()) {
        let rule = format!(
            "have {NAME_BYTES_MAX} bytes at most with its owner's, and not end in ` (plan)`"
        );
        Err(Problem::new(Code::Invalid, format!("a schedule's name must {rule}")))?;
    }
    Timetable::new(&request.cron, request.zone.as_deref().unwrap_or(ZONE))?;
    budgets::of_launch(request.limits, call.caller.owner())?;
    let program = programs::parse_name(&call, &request.program)?;
    let named = async |place| call.place(place).await.map(Some);
    let place = if let Some(place) = &request.place { named(place).await? } else { None };
    let directory = call.directory();
    let is_open = |place: &_| directory.standing(*place) == Standing::Open;
    let Some(place) = place.or_else(|| directory.places().find(is_open)).filter(is_open) else {
        return Err(Problem::new(Code::PlaceRetired, "the schedule's place is not open").into());
    };
    call.check_finalized("schedules").await?;
    call.find_program(program).await?;
    let linked = call.linked_program(program, directory.resolve(place)).await?;
    if !linked.has_main() {
        Err(Problem::new(Code::Invalid, "the program has no `main` for an agent to start in"))?;
    }
    let has_plan = linked.defines("plan");
    if has_plan && !linked.can_plan() {
        Err(Problem::new(
            Code::Invalid,
            "an earlier release has built the program, so its `plan` cannot run",
        ))?;
    }
    if !has_plan && linked.defines("__getattr__") {
        let message = "the main file's `__getattr__` may give a `plan`: define that in the file, \
                       or move `__getattr__` to another";
        Err(Problem::new(Code::Invalid, message))?;
    }
    let known = call.read_named(&name).await?;
    let set = |it: &mut Schedule, _: &World<'_>| {
        let (earlier, given) = (it.settings(), request.limits);
        let limits = earlier.map(|it| it.limits).unwrap_or_default();
        let settings = Settings {
            cron: request.cron.clone(),
            zone: request.zone.as_deref().or(earlier.map(|it| &*it.zone)).unwrap_or(ZONE).into(),
            place: earlier.filter(|_| request.place.is_none()).map_or(place, |it| it.place),
            program,
            has_plan,
            limits: api::Limits {
                fuel: given.fuel.or(limits.fuel),
                memory_bytes: given.memory_bytes.or(limits.memory_bytes),
                children: given.children.or(limits.children),
                mailbox: given.mailbox.or(limits.mailbox),
            },
            on_failure: request.on_failure.or(earlier.map(|it| it.on_failure)).unwrap_or_default(),
            overlap: request.overlap.or(earlier.map(|it| it.overlap)).unwrap_or_default(),
            catch_up: (request.catch_up_seconds.or(earlier.map(|it| it.catch_up)))
                .unwrap_or(CATCH_UP_SECONDS),
            late_after: request.late_after_seconds.unwrap_or(earlier.and_then(|it| it.late_after)),
            keep: request.keep_seconds.unwrap_or(earlier.and_then(|it| it.keep)),
        };
        it.set(settings, call.now_at_the_latest())
    };
    call.change_once(known, once, true, set).await?;
    Ok(done())
}

/// List the schedules.
#[utoipa::path(get, path = "/v1/schedules", operation_id = "list_schedules",
    tag = "schedules", params(After), responses((status = OK, body = Schedules)))]
pub async fn list(call: Call, Query(After { after }): Query<After>) -> Answered {
    let after = after.map(|name| call.batch_name(&name)).transpose()?.unwrap_or_default();
    let page =
        if call.finds_schedules().await? { call.read_schedules(after).await? } else { Vec::new() };
    call.agree_on_time().await?;
    let publish = move || {
        let (mut schedules, next) = (Vec::new(), page.last().map(|it| call.own_name(&it.name)));
        for stored in page {
            let Known { stored, schedule } = Known::decode(stored)?;
            schedules.extend(call.publish_schedule(
                &stored.name,
                Schedule::clone(&schedule),
                &BTreeMap::new(),
                None,
                NEXT_COUNT,
            ));
        }
        Ok(json(&Schedules { schedules, next }))
    };
    Ok(on_a_thread(publish).await?)
}

/// Read a schedule, with its next times and its last runs.
#[utoipa::path(get, path = "/v1/schedules/{schedule}", operation_id = "get_schedule",
    tag = "schedules", params(Next), responses((status = OK, body = api::Schedule)))]
pub async fn show(
    call: Call,
    Path(name): Path<String>,
    Query(Next { from, count }): Query<Next>,
) -> Answered {
    let (from, count) = (from.as_deref().map(parse_time).transpose()?, count.unwrap_or(NEXT_COUNT));
    if count > NEXT_COUNT_MAX {
        Err(Problem::new(Code::Invalid, format!("`count` may be {NEXT_COUNT_MAX} at most")))?;
    }
    let Known { stored, schedule } = call.find_schedule(&name).await?;
    // What is stored may be a second old. Whoever has just read a batch's last outcome expects to see it ended.
    let mut schedule = Schedule::clone(&schedule);
    let planned = schedule.runs.iter().filter(|run| run.stage == Stage::Planned).map(|run| run.due);
    Vec::from_iter(planned).into_iter().for_each(|due| schedule.note_announced(due));
    let counter = Call { timeout: COUNT_TIMEOUT, ..call.clone() };
    let (mut counts, of_ended) = join(
        counter.count_launched(&stored.name, &schedule),
        counter.count_ended(&stored.name, &schedule),
    )
    .await;
    counts.extend(of_ended);
    let publish = move || {
        let published = call.publish_schedule(&stored.name, schedule, &counts, from, count);
        published.ok_or_else(|| unknown(&name))
    };
    Ok(json(&on_a_thread(publish).await?))
}

/// Skip a schedule's ticks until it is resumed, and those that wait.
#[utoipa::path(post, path = "/v1/schedules/{schedule}/pause", operation_id = "pause_schedule",
    tag = "schedules", params(Once), responses((status = OK, body = Done)))]
pub async fn pause(
    call: Call,
    Path(name): Path<String>,
    Query(Once { once }): Query<Once>,
) -> Answered {
    let known = call.read_named(&name).await?;
    let known = call.let_due_ticks_begin(known).await?;
    call.change_existing(known, once, |schedule, _| schedule.pause()).await?;
    Ok(done())
}

/// Let a paused schedule make its later ticks.
#[utoipa::path(post, path = "/v1/schedules/{schedule}/resume", operation_id = "resume_schedule",
    tag = "schedules", params(Once), responses((status = OK, body = Done)))]
pub async fn resume(
    call: Call,
    Path(name): Path<String>,
    Query(Once { once }): Query<Once>,
) -> Answered {
    let resume = |schedule: &mut Schedule, _: &World<'_>| schedule.resume(call.now_at_the_latest());
    call.change_existing(call.read_named(&name).await?, once, resume).await?;
    Ok(done())
}

/// Delete a schedule. Its batches stay.
#[utoipa::path(delete, path = "/v1/schedules/{schedule}", operation_id = "delete_schedule",
    tag = "schedules", params(Once), responses((status = OK, body = Done)))]
pub async fn delete(
    call: Call,
    Path(name): Path<String>,
    Query(Once { once }): Query<Once>,
) -> Answered {
    let delete = |schedule: &mut Schedule, world: &World<'_>| {
        schedule.is_listed().then(|| schedule.delete(world.may_start)).ok_or_else(|| unknown(&name))
    };
    let (mut known, _) =
        call.change_once(call.read_named(&name).await?, once, false, delete).await?;
    let deadline = Instant::now() + call.timeout / 2;
    while known.schedule.is_forgetting() && known.schedule.settings().is_none() {
        if Instant::now() >= deadline {
            let message =
                "the schedule is deleted, but a batch whose time was up is still being forgotten";
            Err(Problem::new(Code::Unavailable, message))?;
        }
        sleep(5 * PAUSE_MIN).await;
        known = call.read_named(&name).await?;
    }
    call.spread_schedule(&known.stored).await?;
    Ok(done())
}

/// Make a tick now, unless it has been made. The answer comes once its batch exists.
#[utoipa::path(post, path = "/v1/schedules/{schedule}/run", operation_id = "run_schedule",
    tag = "schedules", params(At), responses((status = OK, body = BatchName)))]
pub async fn run(
    call: Call,
    Path(name): Path<String>,
    Query(At { at, once }): Query<At>,
) -> Answered {
    let at = at.as_deref().map(parse_time).transpose()?;
    let known = call.read_named(&name).await?;
    let schedule = &known.stored.name;
    let due = at.unwrap_or(call.now());
    if known.schedule.settings().is_some()
        && known.schedule.run(due).is_none_or(|it| it.stage == Stage::Skipped)
    {
        // The tick may have been made so long ago that nothing remembers it but its batch, or its forgotten name.
        let batch = TickName { schedule, due }.batch();
        call.ask(call.first_keeper(), count_command(&batch)).await?;
        if at.is_some()
            && matches!(call.state_of(&batch).await?, Batch::Announced(_) | Batch::GivenUp(_))
        {
            return Ok(json(&BatchName { name: call.own_name(&batch) }));
        }
    }
    let start = |schedule: &mut Schedule, world: &World<'_>| {
        let refuse = |message, remedy: &str| Problem {
            remedy: remedy.into(),
            ..Problem::new(Code::Invalid, message)
        };
        match &world.grant {
            _ if schedule.settings().is_none() => Err(unset(&name, schedule)),
            _ if !world.may_start => Err(refuse(
                "a restored cluster makes no ticks yet",
                "run `waypoint cluster resume`",
            )),
            None => Err(refuse(
                "the schedule's owner has no valid token",
                "give it one with `waypoint token create`",
            )),
            Some(grant) => {
                schedule.start_now(at.unwrap_or(world.now), grant, world);
                Ok(())
            }
        }
    };
    // A request that names its time is safe to repeat, so it need not be remembered.
    let once = once.filter(|_| at.is_none());
    let (mut known, now) = call.change_once(known.clone(), once, true, start).await?;
    let due = at.unwrap_or(now);
    let batch = TickName { schedule, due }.batch();
    if known.schedule.run(due).is_some_and(|run| run.stage == Stage::Planning) {
        let tended = Tended::new(call.clone(), known);
        tended.begin_tick(due).await?;
        known = tended.known();
    }
    if known.schedule.run(due).is_none_or(|run| run.stage == Stage::Skipped)
        && call.state_of(&batch).await? == Batch::Unused
    {
        let message = "the tick was skipped while it waited for its place";
        Err(Problem { remedy: "make it again".into(), ..Problem::new(Code::Conflict, message) })?;
    }
    match known.schedule.run(due).filter(|run| run.stage == Stage::Refused) {
        Some(Run { error, .. }) => {
            let message = format!("the tick has failed: {}", error.as_deref().unwrap_or_default());
            let remedy = "make the tick for another time".to_owned();
            Err(Problem { remedy, ..Problem::new(Code::Conflict, message) }.into())
        }
        None => Ok(json(&BatchName { name: call.own_name(&batch) })),
    }
}

fn unknown(name: &str) -> Problem {
    Problem::new(Code::NoSuchSchedule, format!("there is no schedule `{name}`"))
}

fn unset(name: &str, schedule: &Schedule) -> Problem {
    if !schedule.is_lost {
        return unknown(name);
    }
    let message = format!("the schedule `{name}` was lost with all the places that had it");
    let remedy = "`waypoint schedule set` it again, or delete it".to_owned();
    Problem { remedy, ..Problem::new(Code::PlaceLost, message) }
}

impl Call {
    /// Whether the cluster's format has schedules, even if this node has yet to hear of that.
    async fn finds_schedules(&self) -> Result<bool, Problem> {
        Ok(self.is_finalized() || self.current_directory().await.map(|_| self.is_finalized())?)
    }

    async fn read_named(&self, name: &str) -> Result<Known, Problem> {
        let name: Name = self.batch_name(name)?;
        let known = match self.finds_schedules().await? {
            true => self.read_latest_schedule(&name).await?,
            false => Known::unset(&name),
        };
        self.agree_on_time().await?;
        Ok(known)
    }

    /// A tick that came a moment before a pause is not to be skipped for that. It is left to the driver, since this node
    /// may know no clock but its own.
    async fn let_due_ticks_begin(&self, mut known: Known) -> Result<Known, Problem> {
        let name = known.stored.name.clone();
        let counter = Call { timeout: COUNT_TIMEOUT, ..self.clone() };
        let (now, counts) = counter.look_before_ticks(&name, &known.schedule).await;
        let foreseen = self.in_world_of(&name, now, &counts, |it| known.schedule.foresee(it));
        let deadline = Instant::now() + BEGIN_PATIENCE.min(self.timeout / 4);
        while Instant::now() < deadline
            && foreseen.iter().any(|(due, _)| known.schedule.run(*due).is_none_or(Run::is_waiting))
        {
            sleep(PAUSE_MIN).await;
            known = self.read_schedule(&name).await?;
        }
        Ok(known)
    }

    async fn find_schedule(&self, name: &str) -> Result<Known, Problem> {
        Some(self.read_named(name).await?)
            .filter(|it| it.schedule.is_listed())
            .ok_or_else(|| unknown(name))
    }

    async fn change_existing(
        &self,
        known: Known,
        once: Option<u64>,
        change: impl Fn(&mut Schedule, &World<'_>),
    ) -> Result<(), Problem> {
        let name = self.own_name(&known.stored.name);
        let change = |schedule: &mut Schedule, world: &World<'_>| {
            schedule.settings().ok_or_else(|| unset(&name, schedule))?;
            change(schedule, world);
            Ok(())
        };
        self.change_once(known, once, false, change).await.map(drop)
    }

    /// Carries out a client's request, unless that has been done, and says when it was. A second place then has it.
    async fn change_once(
        &self,
        known: Known,
        once: Option<u64>,
        needs_room: bool,
        change: impl Fn(&mut Schedule, &World<'_>) -> Result<(), Problem>,
    ) -> Result<(Known, i64), Problem> {
        let name = known.stored.name.clone();
        let change = |schedule: &mut Schedule| {
            if let Some(time) = once.and_then(|once| schedule.recall(once)) {
                return Ok(time);
            }
            self.check_not_paused()?;
            let now = self.now();
            self.in_world_of(&name, now, &BTreeMap::new(), |world| change(schedule, world))?;
            once.map_or(Ok(()), |once| schedule.remember(once, now)).map(|()| now)
        };
        let (known, time) = self.change_schedule(known, needs_room, change).await?;
        self.spread_schedule(&known.stored).await?;
        Ok((known, time))
    }
}
