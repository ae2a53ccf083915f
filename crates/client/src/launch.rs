//! A stream of launches in, and a stream of acknowledgements out.
//!
//! Each home has a queue, and at most one request's worth of it is out at a time. What fails goes
//! back to the front. Launches with one id share a home, and a node sends only the first of them in
//! a request, so the first line for an id always wins. A home that is down or busy holds up only
//! its own queue, until that fills the window and no more input is read. The queue of a home that is
//! out of reach is *parked* outside the window, so that the others go on for far longer.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::{BoxStream, Stream, StreamExt};
use hyper::Method;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use waypoint_node::NodeId;
use waypoint_place::{Name, PlaceId};

use crate::agenda::{Agenda, Outlet, Party, produce};
use crate::api::{Code, Launch, Launches, Limits, Tracing, Verdict, check_name};
use crate::request::{Request, Setback};
use crate::route::time_to_store;
use crate::{Client, Error, Program, Result};

/// Of launches that have been read and not acknowledged.
const WINDOW_MAX: usize = 32_768;
const WINDOW_BYTES_MAX: usize = 64 << 20;
/// Of those, together with the parked ones.
const HELD_MAX: usize = 16 * WINDOW_MAX;
const HELD_BYTES_MAX: usize = 4 * WINDOW_BYTES_MAX;
/// A request, or a home's share of one, is full once it has reached either of these.
const REQUEST_MAX: usize = 2048;
const REQUEST_BYTES_MAX: usize = 2 << 20;
/// A busy home is still offered this many.
const QUOTA_MIN: usize = 8;
const GATHER_PAUSE: Duration = Duration::from_millis(4);

/// A launch that is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledged {
    /// Its position in the input, from 1.
    pub number: u64,
    pub id: String,
}

struct Pending {
    number: u64,
    home: PlaceId,
    launch: Launch,
}

/// How some launches fared at one node.
type News = (NodeId, Vec<(Pending, std::result::Result<(), Setback>)>);

/// What every request of a stream needs.
#[derive(Clone)]
struct Courier {
    client: Client,
    program: Program,
    batch: Name,
    limits: Limits,
    trace: Tracing,
    /// It can hold no more than the window.
    news: mpsc::UnboundedSender<News>,
}

struct Launcher {
    courier: Courier,
    agenda: Agenda,
    /// By home.
    homes: Vec<Home>,
    requests: JoinSet<()>,
    read: u64,
    /// Read and not acknowledged, and the part of that which is parked.
    held: Size,
    parked: Size,
}

#[derive(Default)]
struct Home {
    queue: VecDeque<Pending>,
    /// How many are in a request, and have no verdict yet.
    out: usize,
    /// Those of that request that must be sent again, and why.
    failed: Vec<Pending>,
    setback: Option<Setback>,
    accepted: usize,
    /// The next request offers twice what the last got in, so little is sent in vain to a busy home.
    quota: usize,
    /// Of its queue and its request.
    size: Size,
    is_parked: bool,
}

#[derive(Clone, Copy, Default)]
struct Size {
    count: usize,
    bytes: usize,
}

impl Client {
    /// Acknowledgements come in any order. A bad item gives `BadLine`, after all earlier ones are
    /// acknowledged. To stop at a line that does not parse, end the input and drain the output.
    pub fn launch(
        &self,
        program: &Program,
        batch: &str,
        limits: Limits,
        launches: impl Stream<Item = Launch> + Send + 'static,
    ) -> BoxStream<'static, Result<Acknowledged>> {
        self.launch_traced(program, batch, limits, Tracing::Off, launches)
    }

    /// The same, for launches whose notes [`Client::follow`] is to give.
    pub fn launch_traced(
        &self,
        program: &Program,
        batch: &str,
        limits: Limits,
        trace: Tracing,
        launches: impl Stream<Item = Launch> + Send + 'static,
    ) -> BoxStream<'static, Result<Acknowledged>> {
        let (news, inbox) = mpsc::unbounded_channel();
        let (client, program, batch) = (self.clone(), program.clone(), batch.into());
        let new_home = |_| Home { quota: REQUEST_MAX, ..Home::default() };
        let launcher = Launcher {
            courier: Courier { client, program, batch, limits, trace, news },
            agenda: Agenda::new(self, GATHER_PAUSE),
            homes: self.directory().homes().map(new_home).collect(),
            requests: JoinSet::new(),
            read: 0,
            held: Size::default(),
            parked: Size::default(),
        };
        produce(|outlet| launcher.run(launches, inbox, outlet))
    }
}

impl Launcher {
    async fn run(
        mut self,
        input: impl Stream<Item = Launch>,
        mut inbox: mpsc::UnboundedReceiver<News>,
        outlet: Outlet<Acknowledged>,
    ) -> Result<()> {
        check_name("a batch's name", &self.courier.batch)?;
        let mut input = pin!(input);
        // How the input ended, once it has.
        let mut ending = None;
        loop {
            if let Some(ending) = ending.take_if(|_| self.held.count == 0) {
                return ending;
            }
            let has_room = self.has_room();
            tokio::select! {
                biased;
                Some(news) = inbox.recv() => {
                    let mut acknowledged = Vec::new();
                    let settled = self.settle(news, &mut acknowledged);
                    let _ = outlet.send(Ok(acknowledged)).await;
                    settled?;
                }
                parties = self.agenda.next() => {
                    parties.into_iter().for_each(|(node, party)| self.dispatch(node, party));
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
        let (client, number) = (&self.courier.client, self.read);
        let checked = launch.check().and(client.check_place(&launch.place).await);
        checked.map_err(|problem| Error::BadLine { number, problem })?;
        let home = client.home_of(&self.courier.batch, &launch.id);
        let pending = Pending { number, home, launch };
        let home = &mut self.homes[pending.home.0 as usize];
        if home.out == 0 && home.queue.is_empty() {
            self.agenda.add(pending.home);
        }
        self.held.add(&pending);
        home.size.add(&pending);
        if home.is_parked {
            self.parked.add(&pending);
        }
        home.queue.push_back(pending);
        Ok(())
    }

    /// A home's share is never split between requests, for they could overtake each other.
    fn dispatch(&mut self, node: NodeId, party: Party) {
        let (mut request, mut size) = (Vec::new(), Size::default());
        for home in party.homes {
            let share = self.homes[home.0 as usize].take_share();
            share.iter().for_each(|pending| size.add(pending));
            request.extend(share);
            if size.is_a_full_request() {
                self.send(node, std::mem::take(&mut request), party.patience);
                size = Size::default();
            }
        }
        if !request.is_empty() {
            self.send(node, request, party.patience);
        }
    }

    fn send(&mut self, node: NodeId, request: Vec<Pending>, patience: Duration) {
        while self.requests.try_join_next().is_some() {}
        self.requests.spawn(self.courier.clone().carry(node, request, patience));
    }

    fn settle(&mut self, (node, fates): News, acknowledged: &mut Vec<Acknowledged>) -> Result<()> {
        for (pending, fate) in fates {
            let id = pending.home;
            let home = &mut self.homes[id.0 as usize];
            home.out -= 1;
            match fate {
                Ok(()) => {
                    home.accepted += 1;
                    home.set_parked(false, &mut self.parked);
                    home.size.remove(&pending);
                    self.held.remove(&pending);
                    self.agenda.succeed(id);
                    acknowledged
                        .push(Acknowledged { number: pending.number, id: pending.launch.id });
                }
                Err(setback) => {
                    let is_out_of_reach = matches!(setback.code(), None | Some(Code::Unavailable));
                    home.set_parked(is_out_of_reach, &mut self.parked);
                    home.failed.push(pending);
                    home.setback = Some(setback);
                }
            }
            if home.out == 0 {
                match home.end_request() {
                    Some(setback) => self.agenda.add_again(id, node, setback)?,
                    None if home.queue.is_empty() => {}
                    None => self.agenda.add(id),
                }
            }
        }
        Ok(())
    }
}

impl Home {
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

    fn take_share(&mut self) -> Vec<Pending> {
        let (mut share, mut size) = (Vec::new(), Size::default());
        while size.count < self.quota
            && !size.is_a_full_request()
            && let Some(pending) = self.queue.pop_front()
        {
            size.add(&pending);
            share.push(pending);
        }
        self.out = share.len();
        share
    }

    fn end_request(&mut self) -> Option<Setback> {
        let earned = 2 * std::mem::take(&mut self.accepted);
        self.quota = if self.failed.is_empty() { self.quota.max(earned) } else { earned };
        self.quota = self.quota.max(QUOTA_MIN);
        self.failed.sort_unstable_by_key(|pending| pending.number);
        self.failed.drain(..).rev().for_each(|pending| self.queue.push_front(pending));
        self.setback.take()
    }
}

impl Courier {
    /// Makes one request, and reports the fate of each of its launches exactly once.
    async fn carry(self, node: NodeId, request: Vec<Pending>, patience: Duration) {
        let mut open: Vec<Option<Pending>> = request.into_iter().map(Some).collect();
        let ended = self.exchange(node, &mut open, patience).await;
        let setback = ended.err().unwrap_or_else(Setback::cut_short);
        let fates: Vec<_> =
            open.into_iter().flatten().map(|each| (each, Err(setback.clone()))).collect();
        if !fates.is_empty() {
            let _ = self.news.send((node, fates));
        }
    }

    async fn exchange(
        &self,
        node: NodeId,
        open: &mut [Option<Pending>],
        patience: Duration,
    ) -> std::result::Result<(), Setback> {
        self.program.make_known_at(&self.client, node, patience).await?;
        let launches = open.iter().flatten().map(|pending| &pending.launch).collect();
        let (program, limits) = (self.program.hash().to_owned(), self.limits);
        let request = Request::new(Method::POST, &["batches", &self.batch, "launches"])
            .with(&Launches { program, limits, trace: self.trace, launches });
        let patience = patience + time_to_store(&request);
        let mut response = self.client.nodes.send(node, &request, patience).await?;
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
            let fates = verdicts.into_iter().filter_map(|Verdict { index, error, .. }| {
                Some((
                    open.get_mut(index)?.take()?,
                    error.map(Setback::Refused).map_or(Ok(()), Err),
                ))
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
    /// At most, as JSON: a byte of the id can take six when it is escaped.
    fn size_bytes(&self) -> usize {
        6 * self.launch.id.len() + self.launch.place.len() + self.launch.args.text().len()
    }
}
