//! Launching a plan's lines, many at a time, and none after the first that is bad.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use waypoint_api::{Launch, LauncherTag, Launches, Problem, Role, owner_of_batch};
use waypoint_node::Owner;
use waypoint_place::schedules::PLAN_LAUNCHER;
use waypoint_place::{Limits, Name, NewLaunch, PlaceId};
use waypoint_schedule::Order;

use super::persist;
use crate::http::body::in_proportion;
use crate::http::caller::Caller;
use crate::http::gateway::Call;
use crate::http::{launches, programs};

/// The most lines that are sent together.
const GROUP_MAX: usize = 8192;
/// These take 17 MiB. A later line may still conflict with one that is not remembered, but the lines that were sent
/// together with it are launched then.
const IDS_REMEMBERED_MAX: usize = 900_000;

pub struct Lines {
    call: Call,
    batch: Name,
    order: Arc<Order>,
    /// How many lines have been launched, by this driver or an earlier one.
    count: u64,
    /// It is `None` if an earlier driver has launched lines that this one has not seen.
    homes: Option<BTreeSet<PlaceId>>,
    /// The hash of a line, by that of its id.
    seen: HashMap<u64, u64>,
    hasher: RandomState,
}

impl Lines {
    pub fn new(call: &Call, batch: Name, order: &Order) -> Lines {
        let (call, order, (seen, hasher)) =
            (call.clone(), Arc::new(order.clone()), Default::default());
        Lines { call, batch, order, count: 0, homes: Some(BTreeSet::new()), seen, hasher }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn into_homes(self) -> Option<BTreeSet<PlaceId>> {
        self.homes
    }

    /// Takes lines with their numbers, and passes over those that it has had.
    pub async fn launch(&mut self, mut lines: Vec<(u64, String)>) -> Result<(), String> {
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
                    return Err(bad_line(self.count, &problem));
                }
            };
            self.homes.iter_mut().for_each(|homes| _ = homes.insert(home));
            // A line that may conflict is sent alone, so that it neither overtakes nor is overtaken.
            let may_conflict = self.differs(id, text);
            if may_conflict || group.len() >= GROUP_MAX {
                self.send(std::mem::take(&mut group)).await?;
            }
            group.push(launch);
            if may_conflict {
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
        let (call, first) = (&self.call, self.count);
        self.count += prepared.len() as u64;
        let send = |(launch, number): (NewLaunch, u64)| async move {
            let attempt = || async {
                let _permit = call.gateway.schedules.launches.acquire().await;
                call.launch(launch.clone()).await.map_err(|(problem, _)| problem)
            };
            persist(attempt).await.err().map(|problem| (number, problem))
        };
        let verdicts = FuturesUnordered::from_iter(prepared.into_iter().zip(first..).map(send));
        let refused: Vec<_> = verdicts.filter_map(std::future::ready).collect().await;
        let earliest = refused.into_iter().min_by_key(|(number, _)| *number);
        earliest.map_or(Ok(()), |(number, problem)| Err(bad_line(number, &problem)))
    }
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
