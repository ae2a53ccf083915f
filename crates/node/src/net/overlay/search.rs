//! Searches, which find out whether a node that does not answer is slow, dead, or behind a broken path.
//!
//! A search begins when something has to be sent again, or when the answer to a relayed question is
//! later than nearly all answers are. It sends *path pings*, which the receiver answers at once,
//! however busy its places are. Each step is taken only if a pong is still missing:
//!
//! 1. Ping the usual path in each lane that is in use, and the detour if there is one.
//! 2. Ping through the other relay. If that answers first, use it instead.
//! 3. Ping the usual path again, and through neighbours of either end. The first path to answer becomes the detour. This finds
//!    any leader that has a quorum, because such a leader can talk to one of its neighbours. A large cluster
//!    tries fewer paths, in two steps (`thrift.rs`).
//!
//! A link may lose only large packets, as one with a wrong MTU does. So a detour that answers is pinged
//! again with *padding*, and the first that carries the padding both ways is preferred. The usual path must
//! carry padding too, if it is to replace a detour, or if retries go on although it has just answered.
//!
//! A slow destination thus gets no second copy of anything, a dead one costs a few small items every
//! few seconds, and nothing large is sent along an untested path.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::{Outbox, Overlay};
use crate::interface::Output;
use crate::packet::{Item, Lane, PADDING, Path};
use crate::timers::Timers;

/// The bounds of the time after which an answer is late. With a longer time, a place's own retry would
/// be just as quick.
const LATE_AFTER_MIN: Duration = Duration::from_millis(40);
const LATE_AFTER_MAX: Duration = Duration::from_millis(400);
/// That time grows by 1/`GROWTH_PARTS` with each late answer, and shrinks by 1/`SHRINKAGE_PARTS` with
/// each timely one. It settles where one answer in 33 is late, so pings cannot flood a busy cluster.
const GROWTH_PARTS: u32 = 16;
const SHRINKAGE_PARTS: u32 = 512;
/// How long to wait for a pong by a new detour.
const DETOUR_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a search in which the usual path failed, before the next one for the same node.
const PAUSE: Duration = Duration::from_secs(2);
/// How long the other relay is kept. This is longer than the pause between any two retries.
const PREFERENCE_LASTS: Duration = Duration::from_secs(5);
/// How many neighbours of each end are tried in one search.
const NEIGHBOURS_MAX: usize = 6;
/// The bulk lane counts as in use for this long after its last item. Testing it in every search would
/// open the direct connections that relays exist to avoid.
const BULK_IN_USE_FOR: Duration = Duration::from_secs(30);
/// The most times longer that timeouts become when the node is short of CPU.
const STRETCH_MAX: u32 = 64;
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Searches {
    /// The timer of each destination's [`Watch`].
    timers: Timers<NodeId>,
    suspects: Vec<NodeId>,
    late_after: Duration,
    /// Mixed into the choice of neighbours, so that a later search tries those that this one left out.
    draws: u32,
    /// What the operator has yet to be told.
    detoured: BTreeSet<NodeId>,
    silent: BTreeSet<NodeId>,
    next_report_at: Moment,
}

/// What this node is waiting to hear from a destination.
#[derive(Default)]
pub enum Watch {
    #[default]
    Nothing,
    /// The answers to this many questions, of which the first took this path.
    Answers(u32, Path),
    Pongs(Search),
}

pub struct Search {
    /// The search's pings carry this time, which identifies their pongs.
    began_at: Moment,
    usual_path: Path,
    /// The lanes that have not yet returned a pong, other than by a detour.
    silent_lanes: Vec<Lane>,
    /// Whether the pings of the usual paths have padding.
    is_padded: bool,
    /// Whether any detour has answered, and whether one has with padding.
    has_small_detour: bool,
    has_detour: bool,
    next_step: Step,
}

#[derive(Clone, Copy)]
enum Step {
    TryOtherRelay,
    TryDetours,
    TryNewLinks,
    Conclude,
    /// Until the pause is over, a late pong still counts.
    End,
}

impl Watch {
    /// Stops waiting for answers through the relay, and returns whether any were awaited.
    pub fn stop_awaiting(&mut self, relay: NodeId) -> bool {
        let is_awaited = matches!(self, Watch::Answers(_, path) if path.relay() == Some(relay));
        if is_awaited {
            *self = Watch::Nothing;
        }
        is_awaited
    }
}

impl Overlay {
    /// Asks for a search, because something that the node has not answered is being sent again.
    pub fn suspect(&mut self, node: NodeId) {
        if node != self.me && self.searches.suspects.last() != Some(&node) {
            self.searches.suspects.push(node);
        }
    }

    /// Asks for a search, because something that never has an answer is being sent again. That is no sign of a fault, and
    /// goes to every node, so these searches are too far apart to be padded.
    pub fn check_path(&mut self, now: Moment, node: NodeId) {
        if !self.destinations.get(node).is_some_and(|it| is_recent(it.suspected_at, now)) {
            self.suspect(node);
        }
    }

    /// If the slowdown has fallen, the waits that were chosen under the old one are shortened.
    pub fn set_slowdown(&mut self, now: Moment, slowdown: u32) {
        if std::mem::replace(&mut self.slowdown, slowdown) > slowdown {
            self.searches.timers.limit(now + self.stretched(DETOUR_TIMEOUT).max(PAUSE));
            self.destinations.iter_mut().for_each(|(_, it)| it.next_search_at = now);
        }
    }

    /// Reports need no deadline, because they can wait until the node wakes to ping.
    pub fn next_deadline(&self) -> Option<Moment> {
        self.searches.timers.next_deadline()
    }

    /// The node's slowdown counts twice, because a path may still be connecting, which takes many more
    /// wake-ups than a ping. Trying other paths would then add to the connections that are slow.
    fn stretched(&self, timeout: Duration) -> Duration {
        timeout * self.slowdown.pow(2).min(STRETCH_MAX)
    }

    fn late_after(&self) -> Duration {
        self.searches.late_after.clamp(LATE_AFTER_MIN, LATE_AFTER_MAX)
    }

    pub(super) fn await_answer(&mut self, now: Moment, path: Path) {
        let due = now + self.stretched(self.late_after());
        match self.destinations.get_mut(path.to).map(|it| &mut it.watch) {
            Some(watch @ Watch::Nothing) => {
                *watch = Watch::Answers(1, path);
                self.searches.timers.set(path.to, due);
            }
            Some(Watch::Answers(count, _)) => *count = count.saturating_add(1),
            _ => {}
        }
    }

    pub(super) fn hear_answer(&mut self, now: Moment, from: NodeId) {
        let late_after = self.late_after();
        let Some(destination) = self.destinations.get_mut(from) else { return };
        let Watch::Answers(count, _) = &mut destination.watch else { return };
        self.searches.late_after = late_after - late_after / SHRINKAGE_PARTS;
        *count -= 1;
        if *count > 0 {
            return self.searches.timers.set(from, now + self.stretched(late_after));
        }
        destination.watch = Watch::Nothing;
        self.searches.timers.cancel(from);
    }

    /// Begins and continues the searches that are due. `living` are this node's living neighbours.
    pub fn search(&mut self, now: Moment, living: impl Fn() -> Vec<NodeId>, outbox: &mut Outbox) {
        while let Some(node) = self.searches.timers.pop_due(now) {
            match self.destinations.get_mut(node).map(|it| take(&mut it.watch)) {
                Some(Watch::Answers(_, path)) => {
                    self.searches.late_after = self.late_after() + self.late_after() / GROWTH_PARTS;
                    self.begin_search(now, path, false, outbox);
                }
                Some(Watch::Pongs(search)) => self.continue_search(now, search, &living, outbox),
                _ => {}
            }
        }
        while let Some(node) = self.searches.suspects.pop() {
            let Some(destination) = self.destinations.get_or_default(node) else { continue };
            let path = match destination.watch {
                _ if now < destination.next_search_at => continue,
                Watch::Pongs(_) => continue,
                Watch::Answers(_, path) => path,
                Watch::Nothing => self.usual_path(now, node),
            };
            let earlier =
                self.destinations.get_mut(node).and_then(|it| it.suspected_at.replace(now));
            self.begin_search(now, path, is_recent(earlier, now), outbox);
        }
    }

    fn begin_search(&mut self, now: Moment, usual_path: Path, is_again: bool, outbox: &mut Outbox) {
        let node = usual_path.to;
        let detour = self.destinations.get(node).and_then(|it| it.detour);
        let is_padded = is_again || detour.is_some();
        let is_in_use = |lane: &Lane| match lane {
            Lane::Control => !self.is_relayed(node),
            Lane::Normal => true,
            Lane::Bulk => self.is_bulk_in_use(now, node),
        };
        let silent_lanes: Vec<Lane> = Lane::ALL.into_iter().filter(is_in_use).collect();
        let next_step = Step::TryOtherRelay;
        let search = Search {
            began_at: now,
            usual_path,
            silent_lanes,
            is_padded,
            has_small_detour: false,
            has_detour: false,
            next_step,
        };
        self.ping_silent_lanes(&search, outbox);
        if let Some(detour) = detour {
            self.ping(detour, now, None, true, outbox);
        }
        self.schedule(search, now + self.stretched(self.late_after()));
    }

    fn ping_silent_lanes(&self, search: &Search, outbox: &mut Outbox) {
        let (usual_path, direct) = (search.usual_path, Path::direct(self.me, search.usual_path.to));
        for &lane in &search.silent_lanes {
            let path = if lane == Lane::Normal { usual_path } else { direct };
            // Padding that is lost would hold up the pings of the failure detector.
            let is_padded = search.is_padded && lane != Lane::Control;
            self.ping(path, search.began_at, Some(lane), is_padded, outbox);
        }
    }

    fn is_bulk_in_use(&self, now: Moment, node: NodeId) -> bool {
        let sent_at = self.destinations.get(node).and_then(|it| it.bulk_sent_at);
        sent_at.is_some_and(|sent_at| now.since(sent_at) < BULK_IN_USE_FOR)
    }

    fn schedule(&mut self, search: Search, due: Moment) {
        let node = search.usual_path.to;
        if let Some(destination) = self.destinations.get_mut(node) {
            destination.watch = Watch::Pongs(search);
            self.searches.timers.set(node, due);
        }
    }

    fn continue_search(
        &mut self,
        now: Moment,
        search: Search,
        living: impl Fn() -> Vec<NodeId>,
        outbox: &mut Outbox,
    ) {
        let Search { began_at, usual_path, .. } = search;
        // The same silence would make the failure detector take a neighbour for dead.
        let detours_at = began_at + self.stretched(self.settings.dead_after);
        let (next_step, due) = match search.next_step {
            Step::End => return,
            Step::TryOtherRelay => {
                let others = self.relayed_paths(usual_path.to).filter(|path| *path != usual_path);
                for path in others.filter(|_| search.silent_lanes.contains(&Lane::Normal)) {
                    self.ping(path, began_at, Some(Lane::Normal), search.is_padded, outbox);
                }
                (Step::TryDetours, detours_at)
            }
            Step::TryDetours if now < detours_at => (Step::TryDetours, detours_at),
            _ if search.has_detour => {
                self.searches.detoured.insert(usual_path.to);
                (Step::End, now + PAUSE)
            }
            Step::TryDetours => {
                // A node that has come back since the first pings would otherwise get a detour.
                self.ping_silent_lanes(&search, outbox);
                let (paths, next_step, timeout) = if self.is_thrifty_towards(usual_path.to) {
                    let paths = self.detours_on_open_links(usual_path.to, living());
                    (paths, Step::TryNewLinks, 2 * self.late_after())
                } else {
                    (self.detours_to(usual_path.to, living()), Step::Conclude, DETOUR_TIMEOUT)
                };
                for path in paths {
                    self.ping(path, began_at, None, false, outbox);
                }
                (next_step, now + self.stretched(timeout))
            }
            Step::TryNewLinks => {
                for path in self.detours_on_new_links(now, usual_path.to, living()) {
                    self.ping(path, began_at, None, false, outbox);
                }
                (Step::Conclude, now + self.stretched(DETOUR_TIMEOUT))
            }
            Step::Conclude if search.has_small_detour => {
                self.searches.detoured.insert(usual_path.to);
                (Step::End, now + PAUSE)
            }
            Step::Conclude => {
                self.destinations.get_mut(usual_path.to).map(|it| it.detour.take());
                self.searches.silent.insert(usual_path.to);
                (Step::End, now + PAUSE)
            }
        };
        self.schedule(Search { next_step, ..search }, due);
    }

    pub(super) fn relayed_paths(&self, to: NodeId) -> impl Iterator<Item = Path> + use<> {
        let relays = self.relays.grid.relays(self.me, to).filter(|_| self.is_relayed(to));
        let direct = Path::direct(self.me, to);
        relays.into_iter().flatten().map(move |relay| direct.via([Some(relay), None]))
    }

    /// Some detours to try: through one of our neighbours, one of the node's, or one of each. If the
    /// node has relays, they may take large items too, and the direct path may take small ones.
    fn detours_to(&mut self, to: NodeId, ours: Vec<NodeId>) -> Vec<Path> {
        let mut ours = self.draw_neighbours(ours, to);
        let theirs = self.draw_neighbours(self.map.neighbours_of(to).into_iter().collect(), to);
        // While a cluster of one grows, neither end may have another neighbour yet.
        if ours.is_empty() && theirs.is_empty() {
            ours = self.draw_neighbours(self.map.node_ids().collect(), to);
        }
        let either: BTreeSet<&NodeId> = ours.iter().chain(&theirs).collect();
        let short = either.into_iter().map(|via| [Some(*via), None]);
        let long = ours.iter().cycle().zip(&theirs).filter(|(first, second)| first != second);
        let long = long.map(|(first, second)| [Some(*first), Some(*second)]);
        let direct = Path::direct(self.me, to);
        let paths = short.chain(long).map(|via| direct.via(via)).chain(self.relayed_paths(to));
        let paths = paths.chain(self.is_relayed(to).then_some(direct));
        paths.map(|path| Path { is_detour: true, ..path }).collect()
    }

    pub(super) fn draw_neighbours(&mut self, mut nodes: Vec<NodeId>, to: NodeId) -> Vec<NodeId> {
        self.searches.draws = self.searches.draws.wrapping_add(1);
        let draw = |node: &NodeId| [self.me.0, self.searches.draws, node.0].map(u32::to_le_bytes);
        nodes.retain(|node| ![self.me, to].contains(node) && self.relays.grid.has(*node));
        nodes.sort_by_cached_key(|node| *blake3::hash(draw(node).as_flattened()).as_bytes());
        nodes.truncate(NEIGHBOURS_MAX);
        nodes
    }

    /// `lane` is the lane whose usual path is being tested, if any.
    pub fn ping(
        &self,
        path: Path,
        sent_at: Moment,
        lane: Option<Lane>,
        is_padded: bool,
        outbox: &mut Outbox,
    ) {
        if path.nodes().all(|node| self.relays.grid.has(node)) {
            let padding = Bytes::from_static(if is_padded { &*PADDING } else { &[] });
            let ping = Item::PathPing { sent_at, lane, padding };
            self.send_along(path, lane.unwrap_or(lane_of_test(path, is_padded)), ping, 0, outbox);
        }
    }

    pub(super) fn handle_ping(
        &mut self,
        now: Moment,
        path: Path,
        (sent_at, lane): (Moment, Option<Lane>),
        padding: Bytes,
        outbox: &mut Outbox,
    ) {
        // A pong returns as the answer to a real item would. The answer to a large item is small.
        let (back, back_lane) = match lane {
            Some(Lane::Bulk) if self.is_relayed(path.from) => {
                (self.usual_path(now, path.from), Lane::Normal)
            }
            Some(Lane::Bulk | Lane::Control) => (path.reversed(), Lane::Control),
            Some(Lane::Normal) => (path.reversed(), Lane::Normal),
            None => (path.reversed(), lane_of_test(path, !padding.is_empty())),
        };
        let padding = if lane == Some(Lane::Bulk) { Bytes::new() } else { padding };
        self.send_along(back, back_lane, Item::PathPong { sent_at, lane, padding }, 0, outbox);
        // The sender may be missing a large answer, and only we can test the bulk lane in that
        // direction.
        if lane.is_some() && self.is_bulk_in_use(now, path.from) {
            self.suspect(path.from);
        }
    }

    pub(super) fn handle_pong(
        &mut self,
        now: Moment,
        by: Path,
        (sent_at, lane): (Moment, Option<Lane>),
        is_padded: bool,
        outbox: &mut Outbox,
    ) {
        let (path, node) = (by.reversed(), by.from);
        let Some(destination) = self.destinations.get_mut(node) else { return };
        let Watch::Pongs(search) = &mut destination.watch else { return };
        if search.began_at != sent_at {
            return;
        }
        if path.is_detour && !search.has_detour {
            let is_best = is_padded || !search.has_small_detour;
            (search.has_small_detour, search.has_detour) = (true, is_padded);
            if is_best && destination.detour.replace(path) != Some(path) {
                self.rerouted.push(node);
            }
            if !is_padded && lane.is_none() {
                return self.ping(path, sent_at, None, true, outbox);
            }
        }
        let is_first = search.silent_lanes.extract_if(.., |it| Some(*it) == lane).count() > 0;
        if is_first && lane == Some(Lane::Normal) && path != search.usual_path {
            destination.preferred = Some((path, now + PREFERENCE_LASTS));
            self.rerouted.push(node);
            // The silent relay is avoided for other destinations too, until it is next heard from.
            if let Some(relay) = search.usual_path.relay() {
                self.relays.note_round_trip(now, relay, DETOUR_TIMEOUT.max(now.since(sent_at)));
            }
        }
        self.end_search_if_answered(now, node);
    }

    /// The node says that a slow packet is still arriving in the bulk lane. A ping there waits behind it, and is not missed.
    pub fn note_bulk_arriving(&mut self, now: Moment, node: NodeId) {
        if let Some(Watch::Pongs(search)) = self.destinations.get_mut(node).map(|it| &mut it.watch)
        {
            search.silent_lanes.retain(|lane| *lane != Lane::Bulk);
            self.end_search_if_answered(now, node);
        }
    }

    fn end_search_if_answered(&mut self, now: Moment, node: NodeId) {
        if let Some(destination) = self.destinations.get_mut(node)
            && matches!(&destination.watch, Watch::Pongs(search) if search.silent_lanes.is_empty())
        {
            (destination.watch, destination.detour) = (Watch::Nothing, None);
            destination.next_search_at = now + LATE_AFTER_MAX * self.slowdown;
            self.searches.timers.cancel(node);
        }
    }

    /// What the operator should be told, every few seconds at most.
    pub fn poll_report(&mut self, now: Moment) -> Option<Output> {
        let Searches { detoured, silent, next_report_at, .. } = &mut self.searches;
        (*next_report_at <= now && detoured.len() + silent.len() > 0).then(|| {
            *next_report_at = now + REPORT_INTERVAL;
            Output::OutOfReach { detoured: take(detoured), silent: take(silent) }
        })
    }
}

fn is_recent(suspected_at: Option<Moment>, now: Moment) -> bool {
    suspected_at.is_some_and(|at| now.since(at) < PREFERENCE_LASTS)
}

/// The lane of a ping that tests no lane in particular, and of its pong. A detour has only the normal lane. But
/// between replicas that lane carries the appends, and padding that is lost would hold them up.
fn lane_of_test(path: Path, is_padded: bool) -> Lane {
    if is_padded && !path.is_detour { Lane::Bulk } else { Lane::Normal }
}
