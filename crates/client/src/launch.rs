//! Sends a stream of launches to the cluster, and produces a stream of acknowledgements.
//!
//! A launch needs two places before it is acknowledged: its *registrar*, which is chosen by a hash
//! of its batch and id, and its *home*, where it starts. Either may be down or busy, and that must
//! delay only the launches that need it. So each place has one queue for each of the two roles. A
//! launch normally waits in its registrar's queue. It moves to its home's queue while the home is
//! what delays it.
//!
//! A queue sends its next request when the last has been answered, or a little sooner if all goes
//! well and many launches wait. A launch that fails returns to the front of a queue.
//!
//! The *window* bounds the launches that have been read but not acknowledged: when it is
//! full, no more input is read. The queue of an unreachable place is *parked*, which means that it
//! counts against a much larger bound instead, so that launches at other places can continue.
//!
//! A launch costs its home less if it shares a record with many others. So what the registrars cannot
//! take yet waits in a [`Rota`], from which they all get the launches of one home at the same time.
//!
//! Requests can overtake each other. So a launch whose id is already in the window waits for the
//! verdict on the earlier one, and shares that verdict if it is the same launch. This ensures that the
//! first line with an id always wins.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::stream::{BoxStream, Stream, StreamExt};
use hyper::Method;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use waypoint_map::NodeId;
use waypoint_place::{Name, PlaceId};

use crate::api::{
    Code, Launch, Launches, Limits, OnFailure, Problem, Tracing, Verdict, check_name, name_some,
};
use crate::due_queue::{DuePlaces, DueQueue, Outlet, produce};
use crate::launcher::LauncherReporter;
use crate::request::{Request, RetryReason};
use crate::rota::Rota;
use crate::route::time_to_store;
use crate::{Client, Error, Program, Result};

/// The most launches that may have been read but not acknowledged, not counting parked ones.
const WINDOW_MAX: usize = 32_768;
const WINDOW_BYTES_MAX: usize = 64 << 20;
/// The same bound, counting parked launches too.
const HELD_MAX: usize = 16 * WINDOW_MAX;
const HELD_BYTES_MAX: usize = 4 * WINDOW_BYTES_MAX;
/// A request, or a queue's share of one, is full once it has reached either of these.
const REQUEST_MAX: usize = 2048;
const REQUEST_BYTES_MAX: usize = 2 << 20;
/// The smallest quota: a request to a busy place may still carry this many launches.
const QUOTA_MIN: usize = 8;
/// For so many launches, a queue does not wait for the last verdicts on its request.
const EARLY_REQUEST_MIN: usize = REQUEST_MAX / 4;
const GATHER_PAUSE: Duration = Duration::from_millis(4);

/// A launch that is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledged {
    /// The launch's position in the input, counted from 1.
    pub number: u64,
    pub id: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Registrar(PlaceId),
    Home(PlaceId),
}

struct Pending {
    number: u64,
    registrar: PlaceId,
    home: PlaceId,
    /// The queue that the launch is in, or was sent from.
    queue: Role,
    launch: Launch,
}

/// It is given the position in the input of each launch that gets `conflict`.
pub(crate) type OnConflict = Box<dyn Fn(u64, &Problem) + Send + Sync>;

/// Why a launch was not acknowledged, and in which queue it is to wait.
type Failure = (RetryReason, Role);

/// The results that one node returned for some launches.
type News = (NodeId, Vec<(Pending, std::result::Result<(), Failure>)>);

/// The settings that all the launches of a stream share.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub limits: Limits,
    pub trace: Tracing,
    pub on_failure: OnFailure,
}

/// What every request of a stream needs.
#[derive(Clone)]
struct LaunchSender {
    client: Client,
    program: Program,
    batch: Name,
    terms: Terms,
    reporter: Option<Arc<LauncherReporter>>,
    /// The channel needs no bound, because it carries only launches that are already held.
    news: mpsc::UnboundedSender<News>,
}

struct Window {
    launch_sender: LaunchSender,
    due_queue: DueQueue<Role>,
    queues: BTreeMap<Role, Queue>,
    /// By home: the launches that are in no queue yet.
    rota: Rota<Pending>,
    /// For each id in the window, the later lines that have it too.
    repeats: HashMap<String, Vec<Pending>>,
    /// The ids of the lines that differed from the first launch with their id.
    conflicts: Vec<String>,
    /// The ids that were refused because their registrars had been lost.
    refused: Vec<String>,
    on_conflict: OnConflict,
    requests: JoinSet<()>,
    read: u64,
    /// `held` is the size of all launches that have been read but not acknowledged. `parked` is the
    /// part of it that is in parked queues or repeats an id.
    held: Size,
    parked: Size,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Pending>,
    /// Whether this queue is on the due queue, or has a request in flight.
    is_active: bool,
    /// Whether it has joined the due queue before its request in flight had ended.
    is_due_early: bool,
    /// How many of the launches in flight have no verdict yet.
    out: usize,
    /// Why some launches that were in flight must be sent again, and the node that they had been sent to.
    retry_reason: Option<(NodeId, RetryReason)>,
    accepted: usize,
    /// The most launches that the next request may carry. After a failed attempt it is twice the
    /// number that the last request got accepted, so that little is sent in vain to a busy place.
    quota: Option<usize>,
    /// The total size of this queue's launches, both waiting and in flight.
    size: Size,
    is_parked: bool,
}

#[derive(Clone, Copy, Default)]
struct Size {
    count: usize,
    bytes: usize,
}

impl Client {
    /// Sends the launches, and streams their acknowledgements in any order. An invalid item gives
    /// `BadLine`, after all earlier items are acknowledged. To stop at a line that does not parse,
    /// end the input and drain the output. Launches that differ from the first with their id give
    /// `Conflict`, after all the others are acknowledged.
    pub fn launch(
        &self,
        program: &Program,
        batch: &str,
        limits: Limits,
        launches: impl Stream<Item = Launch> + Send + 'static,
    ) -> BoxStream<'static, Result<Acknowledged>> {
        self.launch_traced(program, batch, limits, Tracing::Off, launches)
    }

    /// Like `launch`, but the launches record a trace, which [`Client::follow`] returns.
    pub fn launch_traced(
        &self,
        program: &Program,
        batch: &str,
        limits: Limits,
        trace: Tracing,
        launches: impl Stream<Item = Launch> + Send + 'static,
    ) -> BoxStream<'static, Result<Acknowledged>> {
        let terms = Terms { limits, trace, on_failure: OnFailure::Fail };
        self.launch_as(None, program, batch, terms, launches)
    }

    pub(crate) fn launch_as(
        &self,
        launcher: Option<(Arc<LauncherReporter>, OnConflict)>,
        program: &Program,
        batch: &str,
        terms: Terms,
        launches: impl Stream<Item = Launch> + Send + 'static,
    ) -> BoxStream<'static, Result<Acknowledged>> {
        let (reporter, on_conflict) = launcher.unzip();
        let on_conflict = on_conflict.unwrap_or_else(|| Box::new(|_, _| {}));
        let (news, inbox) = mpsc::unbounded_channel();
        let (client, program, batch) = (self.clone(), program.clone(), batch.into());
        let window = Window {
            launch_sender: LaunchSender { client, program, batch, terms, reporter, news },
            due_queue: DueQueue::new(self, GATHER_PAUSE),
            queues: BTreeMap::new(),
            rota: Rota::new(),
            repeats: HashMap::new(),
            conflicts: Vec::new(),
            refused: Vec::new(),
            on_conflict,
            requests: JoinSet::new(),
            read: 0,
            held: Size::default(),
            parked: Size::default(),
        };
        produce(|outlet| window.run(launches, inbox, outlet))
    }
}

impl Window {
    async fn run(
        mut self,
        input: impl Stream<Item = Launch>,
        mut inbox: mpsc::UnboundedReceiver<News>,
        outlet: Outlet<Acknowledged>,
    ) -> Result<()> {
        check_name("a batch's name", &self.launch_sender.batch)?;
        let mut input = pin!(input);
        let reporter = self.launch_sender.reporter.clone();
        let mut closed = pin!(async {
            match reporter {
                Some(reporter) => reporter.until_closed().await,
                None => std::future::pending().await,
            }
        });
        // How the input ended, once it has.
        let mut ending: Option<Result<()>> = None;
        loop {
            if let Some(ending) = ending.take_if(|_| self.held.count == 0) {
                return ending.and(self.report_refused()).and(self.report_conflicts());
            }
            self.feed_registrars();
            let has_room = self.has_room();
            tokio::select! {
                biased;
                Some(news) = inbox.recv() => {
                    let (mut acknowledged, refused_before) = (Vec::new(), self.refused.len());
                    let settled = self.settle(news, &mut acknowledged);
                    if !matches!(ending, Some(Ok(()))) {
                        self.announce_refusals(&self.refused[refused_before..]);
                    }
                    let _ = outlet.send(Ok(acknowledged)).await;
                    settled?;
                }
                () = &mut closed => return Err(Problem::launcher_closed().into()),
                due_by_node = self.due_queue.next() => {
                    for (node, due_places) in due_by_node {
                        self.dispatch(node, due_places)?;
                    }
                }
                launch = input.next(), if has_room && ending.is_none() => match launch {
                    Some(launch) => ending = self.admit(launch).await.err().map(Err),
                    None => ending = Some(Ok(())),
                },
            }
        }
    }

    fn has_room(&self) -> bool {
        let (held, parked) = (self.held, self.parked);
        held.count < HELD_MAX.min(WINDOW_MAX + parked.count)
            && held.bytes < HELD_BYTES_MAX.min(WINDOW_BYTES_MAX + parked.bytes)
    }

    async fn admit(&mut self, launch: Launch) -> Result<()> {
        self.read += 1;
        let (client, number) = (&self.launch_sender.client, self.read);
        let home = launch.check().and(client.find_place(&launch.place).await);
        let home = home.map_err(|problem| Error::BadLine { number, problem })?;
        self.launch_sender.reporter.iter().for_each(|reporter| reporter.note_read(&launch.id));
        let registrar = client.registrar_of(&self.launch_sender.batch, &launch.id);
        let pending =
            Pending { number, registrar, home, queue: Role::Registrar(registrar), launch };
        self.held.add(&pending);
        if let Some(repeats) = self.repeats.get_mut(&pending.launch.id) {
            self.parked.add(&pending);
            repeats.push(pending);
        } else {
            self.repeats.insert(pending.launch.id.clone(), Vec::new());
            self.rota.push(home, pending);
        }
        Ok(())
    }

    fn feed_registrars(&mut self) {
        while !self.rota.is_empty() && self.can_registrars_take_more() {
            for pending in self.rota.pop() {
                self.enqueue(self.queue_for(&pending), pending);
            }
        }
    }

    /// They can until they have a full request each, on average. One that is in trouble does not count, because it
    /// must not hold up the others. If there are many, the window is full first, so a few stand for all.
    fn can_registrars_take_more(&self) -> bool {
        let some = self.queues.range(..Role::Home(PlaceId(0))).take(WINDOW_MAX / REQUEST_MAX);
        let well = some.map(|(_, queue)| queue).filter(|queue| queue.is_well());
        well.map(|queue| REQUEST_MAX as isize - queue.size.count as isize).sum::<isize>() >= 0
    }

    fn queue_for(&self, pending: &Pending) -> Role {
        let (registrar, home) = (Role::Registrar(pending.registrar), Role::Home(pending.home));
        let is_registrar_down = self.queues.get(&registrar).is_some_and(|queue| queue.is_parked);
        let is_home_behind = self.queues.get(&home).is_some_and(|queue| queue.is_active);
        if is_home_behind && !is_registrar_down { home } else { registrar }
    }

    fn enqueue(&mut self, role: Role, pending: Pending) {
        let queue = self.queues.entry(role).or_default();
        queue.count_in(&pending, &mut self.parked);
        queue.waiting.push_back(Pending { queue: role, ..pending });
        if !std::mem::replace(&mut queue.is_active, true) {
            self.due_queue.add(role);
        }
    }

    fn dispatch(&mut self, node: NodeId, due_places: DuePlaces<Role>) -> Result<()> {
        let (mut request, mut size) = (Vec::new(), Size::default());
        for role in due_places.homes {
            let queue = self.queue(role);
            // If something has failed since it became due, it must pause like any other.
            if std::mem::take(&mut queue.is_due_early) && queue.retry_reason.is_some() {
                if queue.out == 0 {
                    self.end_request(role)?;
                }
                continue;
            }
            let share = self.take_share(role);
            share.iter().for_each(|pending| size.add(pending));
            request.extend(share);
            if size.is_a_full_request() {
                self.send(node, std::mem::take(&mut request), due_places.timeout);
                size = Size::default();
            }
        }
        if !request.is_empty() {
            self.send(node, request, due_places.timeout);
        }
        Ok(())
    }

    /// Takes a queue's launches for the next request. A launch that now belongs in its other queue,
    /// because one of its two places has become slow or unreachable, moves there instead.
    fn take_share(&mut self, role: Role) -> Vec<Pending> {
        let (mut share, mut size) = (Vec::new(), Size::default());
        while size.count < self.queue(role).quota.unwrap_or(REQUEST_MAX)
            && !size.is_a_full_request()
            && let Some(pending) = self.queue(role).waiting.pop_front()
        {
            let best = self.queue_for(&pending);
            if best == role {
                size.add(&pending);
                share.push(pending);
            } else {
                self.queues.entry(role).or_default().count_out(&pending, &mut self.parked);
                self.enqueue(best, pending);
            }
        }
        let queue = self.queue(role);
        queue.out += share.len();
        (queue.is_active, queue.accepted) = (queue.out > 0, 0);
        // An empty queue must not stay parked: it sends nothing, so it would never learn that its
        // place is back.
        queue.is_parked &= queue.is_active;
        share
    }

    fn queue(&mut self, role: Role) -> &mut Queue {
        self.queues.entry(role).or_default()
    }

    fn send(&mut self, node: NodeId, request: Vec<Pending>, timeout: Duration) {
        while self.requests.try_join_next().is_some() {}
        self.requests.spawn(self.launch_sender.clone().carry(node, request, timeout));
    }

    fn settle(&mut self, (node, fates): News, acknowledged: &mut Vec<Acknowledged>) -> Result<()> {
        for (pending, fate) in fates {
            let role = pending.queue;
            let queue = self.queues.entry(role).or_default();
            queue.out -= 1;
            queue.count_out(&pending, &mut self.parked);
            match fate {
                Ok(()) => {
                    queue.accepted += 1;
                    queue.set_parked(false, &mut self.parked);
                    self.due_queue.succeed(role);
                    let numbers = self.release(&pending);
                    let id = pending.launch.id;
                    acknowledged
                        .extend(numbers.map(|number| Acknowledged { number, id: id.clone() }));
                }
                Err((retry_reason, _)) if retry_reason.code() == Some(Code::PlaceLost) => {
                    drop(self.release(&pending));
                    self.refused.push(pending.launch.id);
                }
                Err((RetryReason::Refused(problem), _)) if problem.code == Code::Conflict => {
                    for number in self.release(&pending) {
                        self.conflicts.push(pending.launch.id.clone());
                        (self.on_conflict)(number, &problem);
                    }
                }
                Err((retry_reason, culprit)) => {
                    self.put_back(node, pending, retry_reason, culprit)?
                }
            }
            match self.queue(role) {
                queue if queue.is_due_early => {}
                queue if queue.out == 0 => self.end_request(role)?,
                queue if queue.may_send_early() => {
                    queue.is_due_early = true;
                    self.due_queue.add(role);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Takes a launch out of the window, with the lines that repeat it exactly, and gives their numbers.
    /// The other lines with its id can no longer overtake it, so they are sent now.
    fn release(&mut self, pending: &Pending) -> impl Iterator<Item = u64> + use<> {
        let mut numbers = Vec::new();
        self.held.remove(pending);
        for repeat in self.repeats.remove(&pending.launch.id).unwrap_or_default() {
            self.parked.remove(&repeat);
            if repeat.launch == pending.launch {
                self.held.remove(&repeat);
                numbers.push(repeat.number);
            } else {
                self.enqueue(self.queue_for(&repeat), repeat);
            }
        }
        std::iter::once(pending.number).chain(numbers)
    }

    fn put_back(
        &mut self,
        node: NodeId,
        mut pending: Pending,
        retry_reason: RetryReason,
        culprit: Role,
    ) -> Result<()> {
        if let RetryReason::Refused(problem) = &retry_reason
            && !retry_reason.is_transient()
        {
            return Err(problem.clone().into());
        }
        if let Role::Home(home) = culprit {
            // An earlier launch with this id may have named another first place.
            pending.home = home;
            if pending.queue == Role::Registrar(pending.registrar) {
                self.queues.entry(pending.queue).or_default().set_parked(false, &mut self.parked);
            }
        }
        let queue = self.queues.entry(culprit).or_default();
        queue.set_parked(
            matches!(retry_reason.code(), None | Some(Code::Unavailable)),
            &mut self.parked,
        );
        queue.count_in(&pending, &mut self.parked);
        let is_its_own = pending.queue == culprit;
        queue.waiting.push_front(Pending { queue: culprit, ..pending });
        if is_its_own {
            queue.retry_reason = Some((node, retry_reason));
        } else if !std::mem::replace(&mut queue.is_active, true) {
            queue.quota = Some(QUOTA_MIN);
            self.due_queue.add_again(culprit, node, retry_reason)?;
        }
        Ok(())
    }

    fn end_request(&mut self, role: Role) -> Result<()> {
        let queue = self.queues.entry(role).or_default();
        let earned = QUOTA_MIN.max(2 * std::mem::take(&mut queue.accepted));
        if let Some((node, retry_reason)) = queue.retry_reason.take() {
            queue.quota = Some(earned);
            return self.due_queue.add_again(role, node, retry_reason);
        }
        queue.quota = queue.quota.map(|quota| quota.max(earned));
        queue.is_active = !queue.waiting.is_empty();
        queue.is_parked &= queue.is_active;
        if queue.is_active {
            self.due_queue.add(role);
        }
        Ok(())
    }

    /// Refusals become an error only when the input ends, and its producer may be waiting for an answer.
    fn announce_refusals(&self, ids: &[String]) {
        if !ids.is_empty() {
            self.launch_sender.client.force_report(&format!(
                "more input; the cluster has refused {}, because of a place that was declared lost",
                ids.join(", ")
            ));
        }
    }

    fn report_conflicts(&self) -> Result<()> {
        let launches = match self.conflicts.len() {
            0 => return Ok(()),
            1 => "1 launch was".to_owned(),
            count => format!("{count} launches were"),
        };
        let ids = name_some(&self.conflicts);
        let message =
            format!("{launches} not made ({ids}), for a conflict with the first launch of that id");
        Err(Problem::new(Code::Conflict, message).into())
    }

    fn report_refused(&self) -> Result<()> {
        if self.refused.is_empty() {
            return Ok(());
        }
        let ids: Vec<&str> = self.refused.iter().map(String::as_str).collect();
        let message = format!(
            "{} launches were refused ({}): their ids were recorded at a place that has been declared \
             lost, so the cluster cannot tell whether they have run already",
            ids.len(),
            name_some(&ids)
        );
        let remedy = "if you know that they have never been launched, launch them in a new batch";
        Err(Problem { remedy: remedy.into(), ..Problem::new(Code::PlaceLost, message) }.into())
    }
}

impl From<Role> for PlaceId {
    fn from(role: Role) -> PlaceId {
        let (Role::Registrar(place) | Role::Home(place)) = role;
        place
    }
}

impl Queue {
    fn is_well(&self) -> bool {
        !self.is_parked
            && self.retry_reason.is_none()
            && self.quota.is_none_or(|quota| quota >= REQUEST_MAX)
    }

    /// So it never has as much as two full requests in flight.
    fn may_send_early(&self) -> bool {
        self.is_well() && self.out < REQUEST_MAX && self.waiting.len() >= EARLY_REQUEST_MIN
    }

    fn count_in(&mut self, pending: &Pending, parked: &mut Size) {
        self.size.add(pending);
        if self.is_parked {
            parked.add(pending);
        }
    }

    fn count_out(&mut self, pending: &Pending, parked: &mut Size) {
        self.size.remove(pending);
        if self.is_parked {
            parked.remove(pending);
        }
    }

    fn set_parked(&mut self, is_parked: bool, parked: &mut Size) {
        let Size { count, bytes } = self.size;
        match (std::mem::replace(&mut self.is_parked, is_parked), is_parked) {
            (false, true) => {
                *parked = Size { count: parked.count + count, bytes: parked.bytes + bytes }
            }
            (true, false) => {
                *parked = Size { count: parked.count - count, bytes: parked.bytes - bytes }
            }
            _ => {}
        }
    }
}

impl LaunchSender {
    /// Makes one request, and reports the result of each of its launches exactly once.
    async fn carry(self, node: NodeId, request: Vec<Pending>, timeout: Duration) {
        let mut open: Vec<Option<Pending>> = request.into_iter().map(Some).collect();
        let ended = self.exchange(node, &mut open, timeout).await;
        let retry_reason = ended.err().unwrap_or_else(RetryReason::cut_short);
        let fail = |pending: Pending| {
            let queue = pending.queue;
            (pending, Err((retry_reason.clone(), queue)))
        };
        let fates: Vec<_> = open.into_iter().flatten().map(fail).collect();
        if !fates.is_empty() {
            let _ = self.news.send((node, fates));
        }
    }

    async fn exchange(
        &self,
        node: NodeId,
        open: &mut [Option<Pending>],
        timeout: Duration,
    ) -> std::result::Result<(), RetryReason> {
        self.program.make_known_at(&self.client, node, timeout).await?;
        let launches = open.iter().flatten().map(|pending| &pending.launch).collect();
        let program = self.program.hash().to_owned();
        let Terms { limits, trace, on_failure } = self.terms;
        let launcher = self.reporter.as_ref().map(|reporter| reporter.tag());
        let request = Request::new(Method::POST, &["batches", &self.batch, "launches"])
            .with(&Launches { program, limits, trace, on_failure, launcher, launches });
        let timeout = timeout + time_to_store(&request);
        let effective = self.reporter.as_ref().map(|reporter| &reporter.effective_requests);
        effective.inspect(|count| _ = count.fetch_add(1, Ordering::SeqCst));
        let response = self.client.nodes.send(node, &request, timeout).await;
        if response.as_ref().is_err_and(|refusal| !refusal.is_transient()) {
            effective.inspect(|count| _ = count.fetch_sub(1, Ordering::SeqCst));
        }
        let mut response = response?;
        drop(request);
        loop {
            let verdicts: Vec<Verdict> = response.lines().await?;
            if verdicts.is_empty() {
                return Ok(());
            }
            let mut errors = verdicts.iter().filter_map(|verdict| verdict.error.as_ref());
            if errors.any(|problem| problem.code == Code::UnknownProgram) {
                self.program.note_unknown_at(node).await;
            }
            let fates =
                verdicts.into_iter().filter_map(|Verdict { index, error, held_up_by, .. }| {
                    let pending = open.get_mut(index)?.take()?;
                    let find =
                        |name: String| self.client.directory().find(&name).unwrap_or(pending.home);
                    let culprit =
                        held_up_by.map(find).map_or(Role::Registrar(pending.registrar), Role::Home);
                    let fate = error
                        .map_or(Ok(()), |problem| Err((RetryReason::Refused(problem), culprit)));
                    Some((pending, fate))
                });
            let _ = self.news.send((node, fates.collect()));
        }
    }
}

impl Size {
    fn add(&mut self, pending: &Pending) {
        self.count += 1;
        self.bytes += pending.size_bytes();
    }

    fn remove(&mut self, pending: &Pending) {
        self.count -= 1;
        self.bytes -= pending.size_bytes();
    }

    fn is_a_full_request(self) -> bool {
        self.count >= REQUEST_MAX || self.bytes >= REQUEST_BYTES_MAX
    }
}

impl Pending {
    /// An upper bound on the JSON size of the launch's fields. An escaped byte of the id or of a label
    /// can take six bytes.
    fn size_bytes(&self) -> usize {
        let Launch { id, place, args, labels } = &self.launch;
        let labels: usize = labels.iter().map(|(key, value)| key.len() + value.len() + 3).sum();
        6 * (id.len() + labels) + place.len() + args.text().len()
    }
}
