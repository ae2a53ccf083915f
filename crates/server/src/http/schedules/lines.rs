//! Launching a plan's lines, many at a time, and none after the first that is bad.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use waypoint_api::{Code, Launch, LauncherTag, Launches, Problem, Role, owner_of_batch};
use waypoint_node::Owner;
use waypoint_place::schedules::PLAN_LAUNCHER;
use waypoint_place::{Limits, Name, NewLaunch, PlaceId};
use waypoint_schedule::Order;

use super::persist;
use crate::http::body::in_proportion;
use crate::http::caller::Caller;
use crate::http::gateway::Call;
use crate::http::{launches, programs};

/// The most lines that wait for their verdicts, without those whose places are silent.
const WINDOW_MAX: usize = 8192;
/// These take 17 MiB. A later line may still conflict with one that is not remembered, but some lines after it
/// are launched then.
const IDS_REMEMBERED_MAX: usize = 900_000;

pub struct Lines {
    call: Call,
    batch: Name,
    order: Arc<Order>,
    /// How many lines have been sent, by this driver or an earlier one.
    count: u64,
    /// It is `None` if an earlier driver has launched lines that this one has not seen.
    homes: Option<BTreeSet<PlaceId>>,
    /// The hash of a line, by that of its id.
    seen: HashMap<u64, u64>,
    hasher: RandomState,
    window: Arc<Semaphore>,
    sending: JoinSet<Vec<Refused>>,
    refused: Vec<Refused>,
}

/// A line's number, and why it cannot be launched.
type Refused = (u64, Problem);

impl Lines {
    pub fn new(call: &Call, batch: Name, order: &Order) -> Lines {
        let (call, order, (seen, hasher)) =
            (call.clone(), Arc::new(order.clone()), Default::default());
        let (window, (sending, refused)) =
            (Arc::new(Semaphore::new(WINDOW_MAX)), Default::default());
        let homes = Some(BTreeSet::new());
        Lines { call, batch, order, count: 0, homes, seen, hasher, window, sending, refused }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// A driver that has seen no line cannot tell whether an earlier one has taken them all.
    pub fn into_homes(self) -> Option<BTreeSet<PlaceId>> {
        self.homes.filter(|_| self.count > 0)
    }

    /// Takes lines with their numbers, and passes over those that it has had. It does not wait for their verdicts.
    pub async fn launch(&mut self, mut lines: Vec<(u64, String)>) -> Result<(), String> {
        while let Some(ended) = self.sending.try_join_next() {
            self.refused.extend(ended.map_err(|error| error.to_string())?);
        }
        if !self.refused.is_empty() {
            return self.settle().await;
        }
        lines.retain(|(number, _)| *number >= self.count);
        let Some(&(first, _)) = lines.first() else { return Ok(()) };
        self.homes.take_if(|_| first > self.count);
        self.count = first;
        let (hasher, bytes) = (self.hasher.clone(), lines.iter().map(|(_, it)| it.len()).sum());
        let parse = move |(_, text): (u64, String)| {
            let launch = Launch::parse(text.as_bytes())?;
            Ok((hasher.hash_one(&launch.id), hasher.hash_one(text), launch))
        };
        let parsed = in_proportion(bytes, || Ok(Vec::from_iter(lines.into_iter().map(parse))));
        let (mut group, mut directory) = (Vec::new(), self.call.directory());
        for line in parsed.await.map_err(|problem| problem.message)? {
            if line.as_ref().is_ok_and(|it| directory.find(&it.2.place).is_none()) {
                directory = persist(|| self.call.current_directory()).await.unwrap_or(directory);
            }
            let placed = line.and_then(|line| {
                let home = directory.find(&line.2.place);
                Ok((home.ok_or_else(|| Problem::no_such_place(&line.2.place))?, line))
            });
            let (home, (id, text, launch)) = match placed {
                Ok(placed) => placed,
                Err(problem) => {
                    self.send(group).await?;
                    self.settle().await?;
                    return Err(bad_line(self.count, &problem));
                }
            };
            self.homes.iter_mut().for_each(|homes| _ = homes.insert(home));
            if self.differs(id, text) {
                // A line that may conflict is sent alone, so that it neither overtakes nor is overtaken.
                for group in [std::mem::take(&mut group), vec![launch]] {
                    self.send(group).await?;
                    self.settle().await?;
                }
            } else {
                group.push(launch);
            }
            if group.len() >= WINDOW_MAX {
                self.send(std::mem::take(&mut group)).await?;
            }
        }
        self.send(group).await
    }

    fn differs(&mut self, id: u64, text: u64) -> bool {
        let has_room = self.seen.len() < IDS_REMEMBERED_MAX;
        match self.seen.entry(id) {
            Entry::Occupied(earlier) => return *earlier.get() != text,
            Entry::Vacant(entry) if has_room => _ = entry.insert(text),
            Entry::Vacant(_) => {}
        }
        false
    }

    async fn send(&mut self, group: Vec<Launch>) -> Result<(), String> {
        let (call, batch, order) = (self.call.clone(), self.batch.clone(), self.order.clone());
        let bytes = group.iter().map(|it| size_of::<NewLaunch>() + it.args.text().len()).sum();
        let tag =
            LauncherTag { id: PLAN_LAUNCHER.to_owned(), name: None, attempt: 0, fingerprint: None };
        let prepared =
            in_proportion(bytes, move || call.prepare_for(&batch, &order, Some(tag), group));
        let prepared = prepared.await.map_err(|problem| bad_line(self.count, &problem))?;
        let first = self.count;
        self.count += prepared.len() as u64;
        let (call, window) = (self.call.clone(), self.window.clone());
        self.sending.spawn(async move {
            let send = |(launch, number)| send_one(&call, &window, launch, number);
            let verdicts = FuturesUnordered::from_iter(prepared.into_iter().zip(first..).map(send));
            verdicts.filter_map(std::future::ready).collect().await
        });
        Ok(())
    }

    /// Waits until every line so far has had its verdict.
    pub async fn settle(&mut self) -> Result<(), String> {
        while let Some(ended) = self.sending.join_next().await {
            self.refused.extend(ended.map_err(|error| error.to_string())?);
        }
        let earliest = self.refused.iter().min_by_key(|(number, _)| *number);
        earliest.map_or(Ok(()), |(number, problem)| Err(bad_line(*number, problem)))
    }
}

async fn send_one(
    call: &Call,
    window: &Semaphore,
    launch: NewLaunch,
    number: u64,
) -> Option<Refused> {
    let room = &Mutex::new(window.acquire().await.ok());
    let attempt = || async {
        let _permit = call.gateway.schedules.launches.acquire().await;
        let (problem, _) = match call.launch(launch.clone()).await {
            Ok(()) => return Ok(()),
            Err(refusal) => refusal,
        };
        // A place that is busy slows the plan down. One that is silent must not keep the others from their work.
        room.lock().take_if(|_| problem.code == Code::Unavailable);
        Err(problem)
    };
    persist(attempt).await.err().map(|problem| (number, problem))
}

fn bad_line(number: u64, problem: &Problem) -> String {
    format!("line {}: {problem}", number + 1)
}

impl Call {
    /// Makes the launches that the owner would make with the tables and the budget of this order.
    pub(super) fn prepare_for(
        &self,
        batch: &Name,
        order: &Order,
        launcher: Option<LauncherTag>,
        launches: Vec<Launch>,
    ) -> Result<Vec<NewLaunch>, Problem> {
        let ceilings = Limits {
            fuel: u64::MAX,
            memory_bytes: u64::MAX,
            children: u64::MAX,
            mailbox: u64::MAX,
        };
        let owner = owner_of_batch(batch).map(|name| Owner {
            tables: order.tables.clone(),
            ceilings,
            ..Owner::new(name, Role::Owner)
        });
        let call = Call { caller: Caller::of_schedule(owner), ..self.clone() };
        let (program, trace) = (programs::name(&call, order.program), Default::default());
        let (limits, on_failure) = (order.limits, order.on_failure);
        let request = Launches { program, limits, trace, on_failure, launcher, launches };
        let mut all =
            Vec::from_iter(launches::prepare(&call, batch.clone(), request)?.into_iter().flatten());
        all.sort_by_key(|(position, _)| *position);
        Ok(all.into_iter().map(|(_, launch)| launch).collect())
    }
}
