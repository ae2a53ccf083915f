//! Launching a plan's lines, many at a time. A line that is refused stops no other, and is recorded with its text.
//!
//! Each call of [`Lines::launch`] is a *pass*, which tries each line once. Of a line whose place is busy or silent only
//! the number is kept, so it holds nothing that other plans need.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde_json::json;
use tokio::task::JoinSet;
use waypoint_api::{
    Code, Launch, LauncherTag, Launches, OnFailure, Problem, Role, VALUE_BYTES_MAX, owner_of_batch,
};
use waypoint_node::Owner;
use waypoint_place::schedules::{PLAN_LAUNCHER, TickName, plan_batch};
use waypoint_place::{Limits, Name, NewLaunch, PlaceId};
use waypoint_schedule::Order;

use super::open_place;
use super::plan::Setback;
use crate::http::body::in_proportion;
use crate::http::caller::Caller;
use crate::http::gateway::{Call, unexpected};
use crate::http::{launches, programs};

/// The most lines of one plan that wait for their verdicts. They are prepared and sent in groups.
const WINDOW_MAX: usize = 8192;
const GROUP_MAX: usize = 512;
/// What a line takes while it waits, besides the copies of its text.
const LINE_BYTES: usize = 6 << 10;
const TEXT_COPIES: usize = 4;
/// A record has the line as a string, in which each byte may take two.
const RECORDED_BYTES_MAX: usize = VALUE_BYTES_MAX / 4;

#[derive(Clone, Debug, PartialEq)]
pub struct Line {
    /// From 0.
    pub number: u64,
    /// Where it is in the output.
    text: Range<usize>,
    /// The place that has made it wait in an earlier pass.
    held_by: Option<PlaceId>,
}

/// Makes the launches that the schedule's owner would make with the tables and the budget of an order.
pub struct Sender {
    call: Call,
    due: i64,
    batch: Name,
    hidden_batch: Name,
    order: Order,
}

pub struct Lines {
    sender: Arc<Sender>,
    /// How many lines have been seen, by this driver or an earlier one.
    count: u64,
    /// The numbers of those that have no verdict, by the place that holds them up.
    waiting: BTreeMap<PlaceId, Vec<u64>>,
    first_error: Option<String>,
    has_error: bool,
}

/// Why a line has not been launched.
enum Miss {
    Waits(PlaceId),
    Refused(Problem),
}

struct Pass {
    sender: Arc<Sender>,
    output: Arc<String>,
    /// No more lines are sent to these places.
    stalled: Arc<Mutex<BTreeSet<PlaceId>>>,
    sending: JoinSet<Vec<(Line, Miss)>>,
    missed: Vec<(Line, Miss)>,
    /// Whether the node's list of places is current, once a line has named one that it lacks.
    knows_places: Option<bool>,
}

pub fn working_bytes(text_bytes: usize, lines: usize) -> usize {
    text_bytes.saturating_mul(TEXT_COPIES).saturating_add(lines.min(WINDOW_MAX) * LINE_BYTES)
}

impl Line {
    pub fn new(number: u64, text: Range<usize>) -> Line {
        Line { number, text, held_by: None }
    }
}

impl Lines {
    pub fn new(sender: Sender) -> Lines {
        let (sender, waiting) = (Arc::new(sender), BTreeMap::new());
        Lines { sender, count: 0, waiting, first_error: None, has_error: false }
    }

    /// It has the rights of the schedule's owner.
    pub fn call(&self) -> &Call {
        &self.sender.call
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn may_retry(&self) -> bool {
        let silent = self.call().silent_places();
        self.waiting.keys().any(|place| !silent.contains(place))
    }

    pub fn has_error(&self) -> bool {
        self.has_error
    }

    /// Gives the first error once.
    pub fn take_first_error(&mut self) -> Option<String> {
        self.first_error.take()
    }

    /// The lines before this one have had their verdicts.
    pub fn skip_to(&mut self, number: u64) {
        self.count = self.count.max(number);
        self.waiting.retain(|_, numbers| {
            numbers.retain(|it| *it >= number);
            !numbers.is_empty()
        });
    }

    /// Tries the lines that are new, and those that wait for a place that answers. Returns whether any has had its verdict.
    pub async fn launch(&mut self, output: Arc<String>, all: Vec<Line>) -> Result<bool, Setback> {
        let stalled = self.call().silent_places();
        let lines = self.choose(all, &stalled);
        let (sender, stalled, tried) =
            (self.sender.clone(), Arc::new(Mutex::new(stalled)), lines.len());
        let (sending, missed) = Default::default();
        let mut pass = Pass { sender, output, stalled, sending, missed, knows_places: None };
        // Of two lines with one id, the first is to win.
        let repeats = pass.launch(lines, Some(HashSet::new())).await?;
        pass.launch(repeats, None).await?;
        let (mut refused, mut waiting) = (Vec::new(), Vec::new());
        for (line, miss) in std::mem::take(&mut pass.missed) {
            match miss {
                Miss::Waits(place) => waiting.push((line.number, place)),
                Miss::Refused(problem) => refused.push((line, problem)),
            }
        }
        let is_final = |it: &Problem| matches!(it.code, Code::LeaseExpired | Code::Forgotten);
        if let Some((_, problem)) = refused.iter().find(|(_, problem)| is_final(problem)) {
            return Err(problem.clone().into());
        }
        if let Some((line, problem)) = refused.iter().min_by_key(|(line, _)| line.number) {
            let hidden = self.call().own_name(&self.sender.hidden_batch);
            self.note_error(format!(
                "line {}: {:.300}: {:.300} (`waypoint results '{hidden}'` has every line that was refused)",
                line.number + 1,
                problem.message,
                &pass.output[line.text.clone()],
            ));
        }
        pass.record(refused).await?;
        for (line, miss) in pass.missed {
            match miss {
                Miss::Waits(place) => waiting.push((line.number, place)),
                // It has been recorded before, in other words or at another place.
                Miss::Refused(problem) if problem.code == Code::Conflict => {}
                Miss::Refused(problem) => return Err(problem.into()),
            }
        }
        waiting.iter().for_each(|(it, place)| self.waiting.entry(*place).or_default().push(*it));
        Ok(waiting.len() < tried)
    }

    fn choose(&mut self, mut lines: Vec<Line>, silent: &BTreeSet<PlaceId>) -> Vec<Line> {
        let (Some(first), Some(last)) = (lines.first(), lines.last()) else { return lines };
        let (read, mut ready) = (first.number..=last.number, HashMap::new());
        for (place, numbers) in self.waiting.iter_mut().filter(|(it, _)| !silent.contains(it)) {
            ready.extend(numbers.extract_if(.., |it| read.contains(it)).map(|it| (it, *place)));
        }
        self.waiting.retain(|_, numbers| !numbers.is_empty());
        lines.retain_mut(|line| {
            line.held_by = ready.get(&line.number).copied();
            if line.number > self.count {
                self.note_error(format!("lines {} to {} were lost", self.count + 1, line.number));
            }
            let is_new = line.number >= self.count;
            self.count = self.count.max(line.number.saturating_add(1));
            is_new || line.held_by.is_some()
        });
        lines
    }

    fn note_error(&mut self, error: String) {
        if !std::mem::replace(&mut self.has_error, true) {
            self.first_error = Some(error);
        }
    }
}

impl Pass {
    /// With `ids`, it leaves out each line whose id has come before, and returns those.
    async fn launch(
        &mut self,
        lines: Vec<Line>,
        mut ids: Option<HashSet<String>>,
    ) -> Result<Vec<Line>, Problem> {
        let mut repeats = Vec::new();
        for group in lines.chunks(GROUP_MAX) {
            self.settle_down_to(WINDOW_MAX / GROUP_MAX - 1).await?;
            let (mut good, mut launches) = (Vec::new(), Vec::new());
            for (line, launch) in self.parse(group).await? {
                match self.check(launch).await {
                    Ok(launch) if ids.as_mut().is_some_and(|it| !it.insert(launch.id.clone())) => {
                        repeats.push(line)
                    }
                    Ok(launch) => {
                        good.push(line);
                        launches.push(launch);
                    }
                    Err(miss) => self.missed.push((line, miss)),
                }
            }
            self.send(good, move |sender| sender.prepare(0, launches)).await?;
        }
        self.settle_down_to(0).await?;
        Ok(repeats)
    }

    /// Leaves out the lines whose place has stalled again.
    async fn parse(
        &mut self,
        group: &[Line],
    ) -> Result<Vec<(Line, Result<Launch, Problem>)>, Problem> {
        let mut lines = Vec::new();
        for line in group.iter().cloned() {
            match line.held_by.filter(|place| self.stalled.lock().contains(place)) {
                Some(place) => self.missed.push((line, Miss::Waits(place))),
                None => lines.push(line),
            }
        }
        let output = self.output.clone();
        let parse = move |line: Line| {
            let launch = Launch::parse(output[line.text.clone()].as_bytes());
            (line, launch)
        };
        in_proportion(text_bytes(&lines), || Ok(lines.into_iter().map(parse).collect())).await
    }

    async fn check(&mut self, launch: Result<Launch, Problem>) -> Result<Launch, Miss> {
        let (call, launch) = (&self.sender.call, launch.map_err(Miss::Refused)?);
        let is_known = || call.directory().find(&launch.place).is_some();
        if is_known() {
            return Ok(launch);
        }
        if self.knows_places.is_none() {
            self.knows_places = Some(call.current_directory().await.is_ok());
        }
        match self.knows_places {
            _ if is_known() => Ok(launch),
            Some(true) => Err(Miss::Refused(Problem::no_such_place(&launch.place))),
            _ => Err(Miss::Waits(call.first_keeper())),
        }
    }

    /// Each becomes a launch of the plan's hidden batch, whose result has the line and the reason.
    async fn record(&mut self, refused: Vec<(Line, Problem)>) -> Result<(), Problem> {
        let Sender { call, due, order, .. } = &*self.sender.clone();
        let place = open_place(&call.gateway.node.map(), order.place);
        for group in refused.chunks(GROUP_MAX) {
            self.settle_down_to(WINDOW_MAX / GROUP_MAX - 1).await?;
            let record = |(line, problem): &(Line, Problem)| {
                let text = &self.output[line.text.clone()];
                let text = &text[..text.floor_char_boundary(RECORDED_BYTES_MAX)];
                let result = json!({"line": text, "error": format!("{:.1000}", problem.message)});
                let (id, directory) = (format!("line {}", line.number + 1), call.directory());
                json!({"id": id, "place": directory.name(place), "args": [due, result]}).to_string()
            };
            let records = Vec::from_iter(group.iter().map(record));
            let prepare = move |sender: &Sender| {
                let parsed = records.iter().map(|it| Launch::parse(it.as_bytes()));
                sender.prepare_hidden(parsed.collect::<Result<_, _>>()?)
            };
            self.send(group.iter().map(|(line, _)| line.clone()).collect(), prepare).await?;
        }
        self.settle_down_to(0).await
    }

    async fn send(
        &mut self,
        lines: Vec<Line>,
        prepare: impl FnOnce(&Sender) -> Result<Vec<NewLaunch>, Problem> + Send + 'static,
    ) -> Result<(), Problem> {
        let (sender, stalled) = (self.sender.clone(), self.stalled.clone());
        let preparer = sender.clone();
        let launches = in_proportion(text_bytes(&lines), move || prepare(&preparer)).await?;
        self.sending.spawn(async move {
            let mut verdicts = FuturesUnordered::new();
            verdicts.extend(lines.into_iter().zip(launches).map(|(line, launch)| {
                send_one(&sender.call, &stalled, launch).map(|it| Some((line, it.err()?)))
            }));
            verdicts.filter_map(std::future::ready).collect().await
        });
        Ok(())
    }

    async fn settle_down_to(&mut self, groups: usize) -> Result<(), Problem> {
        while self.sending.len() > groups
            && let Some(ended) = self.sending.join_next().await
        {
            self.missed.extend(ended.map_err(|_| unexpected())?);
        }
        Ok(())
    }
}

fn text_bytes(lines: &[Line]) -> usize {
    lines.iter().map(|line| line.text.len()).sum()
}

async fn send_one(
    call: &Call,
    stalled: &Mutex<BTreeSet<PlaceId>>,
    launch: NewLaunch,
) -> Result<(), Miss> {
    let (home, registrar) =
        (launch.terms.home, call.directory().registrar_of(&launch.terms.launch));
    if let Some(place) = [home, registrar].into_iter().find(|it| stalled.lock().contains(it)) {
        return Err(Miss::Waits(place));
    }
    let Err((problem, named)) = call.launch(launch).await else { return Ok(()) };
    if !super::may_pass(&problem) {
        return Err(Miss::Refused(problem));
    }
    // A registrar may name its witness, for which it will find another.
    let place = named.filter(|it| *it == home).unwrap_or(registrar);
    if stalled.lock().insert(place) && problem.code == Code::Unavailable {
        call.note_silence(place);
    }
    Err(Miss::Waits(place))
}

impl Sender {
    pub fn new(call: &Call, tick: TickName<'_>, order: &Order) -> Sender {
        let ceilings = Limits {
            fuel: u64::MAX,
            memory_bytes: u64::MAX,
            children: u64::MAX,
            mailbox: u64::MAX,
        };
        let owner = owner_of_batch(tick.schedule).map(|name| Owner {
            tables: order.tables.clone(),
            ceilings,
            ..Owner::new(name, Role::Owner)
        });
        let call = Call { caller: Caller::of_schedule(owner), ..call.clone() };
        let (batch, hidden_batch) = (tick.batch(), plan_batch(tick));
        Sender { call, due: tick.due, batch, hidden_batch, order: order.clone() }
    }

    /// For the tick's batch.
    pub fn prepare(&self, attempt: u32, all: Vec<Launch>) -> Result<Vec<NewLaunch>, Problem> {
        let tag =
            LauncherTag { id: PLAN_LAUNCHER.to_owned(), name: None, attempt, fingerprint: None };
        self.prepare_in(&self.batch, Some(tag), self.order.on_failure, all)
    }

    /// For the plan's batch, in which nothing is held.
    pub fn prepare_hidden(&self, all: Vec<Launch>) -> Result<Vec<NewLaunch>, Problem> {
        self.prepare_in(&self.hidden_batch, None, OnFailure::Fail, all)
    }

    fn prepare_in(
        &self,
        batch: &Name,
        launcher: Option<LauncherTag>,
        on_failure: OnFailure,
        launches: Vec<Launch>,
    ) -> Result<Vec<NewLaunch>, Problem> {
        let (program, limits) = (programs::name(&self.call, self.order.program), self.order.limits);
        let trace = Default::default();
        let request = Launches { program, limits, trace, on_failure, launcher, launches };
        let by_id = launches::prepare(&self.call, batch.clone(), request)?;
        let mut all = Vec::from_iter(by_id.into_iter().flatten());
        all.sort_by_key(|(position, _)| *position);
        Ok(all.into_iter().map(|(_, launch)| launch).collect())
    }
}
