//! The lazy follower: sending entries late to one follower, so that it never receives the images of
//! agents that stay only briefly.
//!
//! A commit needs two disks: the leader's and that of one follower, which is called the *partner*. The
//! other follower is *lazy*. The leader sends it each entry a moment later, on a periodic *tick*. By
//! then the entry is committed and most of its agents have left the place, so their images can be
//! elided (left out). To Raft, the lazy follower is just a follower that lags, so safety is unaffected.
//! An agent that stays at the place gets its third copy within [`TICKS_MAX`] ticks. Over a wide area agents take longer
//! to leave, and a third copy would slow them further. So there an entry also waits for hops that are as old as it is.
//!
//! The cost is that a commit waits for one chosen follower instead of the faster of two. The followers
//! therefore swap roles if the partner is much slower than partners usually are, or consistently slower
//! than the lazy follower. If anything else is wrong, such as a follower being down, no follower is
//! lazy and Raft replicates as usual.

use std::collections::VecDeque;
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::{Moment, Place};

use super::interface::{Event, OutputQueue};
use super::raft::{Flow, Raft};
use super::view::View;
use crate::health::Stopwatch;
use crate::packet::Lane;
use crate::timers::coalesced;

/// The most ticks that an entry waits for its agents to leave. The lazy follower has the same time to
/// acknowledge an entry.
const TICKS_MAX: usize = 4;
/// The same, if the lazy follower is far away.
const FAR_TICKS_MAX: usize = 68;
const FAR_TICKS_BEFORE_RETURN: usize = 16;
/// A distant partner is given at least this long. The queues of its link delay it whenever a large agent passes,
/// and a swap would send that agent once more.
const FAR_TIMEOUT_MIN: Duration = Duration::from_millis(400);
/// A partner is given this many times as long as acknowledgements have lately taken.
const TIMEOUT_FACTOR: u32 = 4;
/// A busy place's own take longer than its node's usual ones, and count instead, up to this. It also has the most to send again.
const OWN_TIME_MAX: Duration = Duration::from_millis(30);
/// Small entries are few while they add up to less than this many large ones.
const SMALL_BACKLOG_FACTOR: usize = 4;
/// How long the group goes without a lazy follower after one has failed to keep up.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LazyFollower {
    roles: Option<Roles>,
    /// Times the partner's acknowledgements.
    stopwatch: Stopwatch,
    /// A moving average of those times.
    own_time: Duration,
    tick_at: Option<Moment>,
    /// The log's progress at each of the last few ticks, oldest first.
    marks: VecDeque<Mark>,
    /// Elision is finished for all entries up to this index, so they may be sent to the lazy follower.
    elided: u64,
    ticks_in_roles: usize,
    rests_until: Moment,
}

#[derive(Clone, Copy)]
struct Roles {
    partner: NodeId,
    lazy: NodeId,
}

#[derive(Clone, Copy)]
struct Mark {
    applied: u64,
    /// The index of the last entry that had been sent to the lazy follower.
    sent: u64,
}

/// Whether commits would be quicker if they waited for `other` instead.
fn is_slower(view: &View, follower: NodeId, other: NodeId) -> bool {
    match [follower, other].map(|node| view.node(node).is_too_slow) {
        [one, another] if one != another => one,
        _ => view.followers.is_slower(follower, other),
    }
}

/// Whether a large packet is crossing a wide area to the follower.
fn is_receiving(view: &View, follower: NodeId) -> bool {
    let state = view.node(follower);
    let at = state.receiving_at[Lane::Bulk as usize].filter(|_| state.is_far);
    at.is_some_and(|at| view.now.since(at) < view.settings.request_retry)
}

/// The sizes of the stored entries that the follower has not acknowledged.
fn sizes_lacking(raft: &Raft, follower: NodeId) -> impl Iterator<Item = usize> {
    let (first, end) = (raft.progress(follower).matched + 1, raft.log().last_index() + 1);
    let lacking = (first < end).then(|| raft.log().run(first, end, u64::MAX)).flatten();
    lacking.into_iter().flatten().map(|entry| entry.data.len())
}

/// Whether much would have to cross a wide area before the follower could acknowledge anything new.
fn is_slow_to_fill(view: &View, raft: &Raft, follower: NodeId) -> bool {
    let lacks_much =
        || sizes_lacking(raft, follower).sum::<usize>() >= view.settings.bulk_bytes_min;
    view.node(follower).is_far && (is_receiving(view, follower) || lacks_much())
}

/// The lazy follower of a busy place always lacks those, so they must not keep it from replacing a slow partner.
fn lacks_a_few_small_entries(view: &View, raft: &Raft, follower: NodeId) -> bool {
    let large_bytes = view.settings.bulk_bytes_min;
    !is_receiving(view, follower)
        && sizes_lacking(raft, follower).all(|bytes| bytes < large_bytes)
        && sizes_lacking(raft, follower).sum::<usize>() / SMALL_BACKLOG_FACTOR < large_bytes
}

/// For how many ticks the place's oldest hop has been waiting for its verdict.
fn ticks_in_doubt(view: &View, place: &Place) -> usize {
    let age = place.oldest_doubt(view.now).map_or(Duration::ZERO, |doubt| doubt.age);
    age.div_duration_f32(view.settings.lazy_follower_tick).min(FAR_TICKS_MAX as f32) as usize
}

impl LazyFollower {
    pub fn is_lazy(&self, node: NodeId) -> bool {
        self.roles.is_some_and(|roles| roles.lazy == node)
    }

    pub fn is_partner(&self, node: NodeId) -> bool {
        self.roles.is_some_and(|roles| roles.partner == node)
    }

    /// Does what is due, and returns when to call it again. `followers` is `None` unless the place
    /// leads, has exactly two followers, and is neither transferring its leadership nor moving a replica.
    pub fn advance(
        &mut self,
        view: &View,
        raft: &mut Raft,
        outputs: &mut OutputQueue,
        place: &Place,
        followers: Option<[NodeId; 2]>,
    ) -> Option<Moment> {
        let is_sound = |node| {
            view.is_alive(node)
                && !view.node(node).is_stopping
                && raft.progress(node).flow == Flow::Replicate
        };
        let is_allowed = self.rests_until <= view.now && !view.node(view.me).is_stopping;
        match followers.filter(|both| is_allowed && both.iter().copied().all(is_sound)) {
            None => self.end(raft, place),
            Some([a, b]) if self.roles.is_none() => {
                if [a, b].iter().all(|node| raft.progress(*node).sent >= raft.commit()) {
                    let (partner, lazy) = match [a, b].map(|it| is_slow_to_fill(view, raft, it)) {
                        [true, false] => (b, a),
                        [false, true] => (a, b),
                        _ if is_slower(view, a, b) => (b, a),
                        _ => (a, b),
                    };
                    self.assign_roles(raft, Roles { partner, lazy });
                }
            }
            Some([first, second]) if self.should_return_to(view, raft, first, second) => {
                self.swap_roles(raft, outputs, place)
            }
            Some(_) => {}
        }
        let timeout_ends_at = self.watch_partner(view, raft, outputs, place);
        if self.tick_at.take_if(|due| *due <= view.now).is_some() {
            self.tick(view, raft, outputs, place);
        }
        self.plan_tick(view, raft);
        timeout_ends_at.into_iter().chain(self.tick_at).min()
    }

    /// The map spreads the first followers evenly. Distant partners that were left to drift would crowd on some links.
    fn should_return_to(&self, view: &View, raft: &Raft, first: NodeId, second: NodeId) -> bool {
        self.ticks_in_roles >= FAR_TICKS_BEFORE_RETURN
            && self.is_lazy(first)
            && view.node(first).is_far
            && !is_slower(view, first, second)
            && !is_receiving(view, first)
            && (!is_receiving(view, second) || is_slower(view, second, first))
            && sizes_lacking(raft, first).all(|bytes| bytes < view.settings.append_bytes_max)
    }

    fn assign_roles(&mut self, raft: &mut Raft, roles: Roles) {
        self.ticks_in_roles = 0;
        raft.pause_appends(roles.lazy);
        self.roles = Some(roles);
    }

    fn swap_roles(&mut self, raft: &mut Raft, outputs: &mut OutputQueue, place: &Place) {
        let Some(Roles { partner, lazy }) = self.roles else { return };
waypoint_place::x::add(outputs.group.place().0, "swaps", 1); // X
        outputs.note(Event::PartnerChanged);
        self.end(raft, place);
        self.assign_roles(raft, Roles { partner: lazy, lazy: partner });
    }

    /// Lets Raft replicate to both followers as usual.
    pub fn end(&mut self, raft: &mut Raft, place: &Place) {
        let Some(Roles { lazy, .. }) = self.roles.take() else { return };
        self.stopwatch = Stopwatch::default();
        self.marks.iter_mut().for_each(|mark| mark.sent = 0);
        if raft.is_leader() {
            self.elide(raft, place, self.elided);
        }
        raft.resume_appends(lazy);
    }

    /// Swaps the roles if the partner's acknowledgement is overdue. Returns when it will next be.
    fn watch_partner(
        &mut self,
        view: &View,
        raft: &mut Raft,
        outputs: &mut OutputQueue,
        place: &Place,
    ) -> Option<Moment> {
        let Roles { partner, lazy } = self.roles?;
        let least = match view.node(partner).is_far {
            false => view.settings.partner_timeout_min,
            true if is_receiving(view, partner) || is_slow_to_fill(view, raft, lazy) => {
                view.settings.stall_after / 2
            }
            true => FAR_TIMEOUT_MIN,
        };
        let timeout = (view.followers.usual().max(self.own_time) * TIMEOUT_FACTOR).max(least);
        let timeout = if waypoint_place::xv!("X_OWN", 1) == 0 { (view.followers.usual() * TIMEOUT_FACTOR).max(least) } else { timeout }; // X
        let matched = raft.progress(partner).matched;
        let lap = self.stopwatch.lap(view.now, raft.last_index(), matched, timeout);
        if let Some(lap) = &lap {
            waypoint_place::x::add(outputs.group.place().0, if lap.is_overdue { "swap_us" } else { "ack_us" }, lap.taken.as_micros() as u64); // X
            // A deadline has only whole microseconds.
            let micros = (7 * self.own_time + lap.taken).as_micros() as u64 / 8;
            self.own_time = Duration::from_micros(micros).min(OWN_TIME_MAX);
        }
        if lap.is_some_and(|lap| lap.is_overdue)
            && !(is_receiving(view, partner) && is_slow_to_fill(view, raft, lazy))
        {
            self.swap_roles(raft, outputs, place);
            return self.watch_partner(view, raft, outputs, place);
        }
        self.stopwatch.started_at().map(|since| since + timeout)
    }

    /// Entries are also elided while a follower is down, so that its backlog takes little memory and is
    /// quick to send when it returns. Replicas that do not lead do that only once their node retains much.
    fn plan_tick(&mut self, view: &View, raft: &Raft) {
        let is_behind = |Roles { lazy, .. }| {
            let progress = raft.progress(lazy);
            progress.matched < raft.last_index() || progress.commit < raft.commit()
        };
        let has_work = (raft.is_leader() || view.pressure.retains_much)
            && (self.roles.is_some_and(is_behind)
                || self.elided.max(raft.held_by_all()) < raft.applied().index);
        if has_work {
            self.tick_at.get_or_insert(coalesced(view.now, view.settings.lazy_follower_tick));
        } else {
            self.tick_at = None;
            self.marks.clear();
        }
    }

    fn tick(&mut self, view: &View, raft: &mut Raft, outputs: &mut OutputQueue, place: &Place) {
        if let Some(Roles { partner, lazy }) = self.roles
            && is_slower(view, partner, lazy)
            && !is_receiving(view, partner)
        {
            self.elide(raft, place, self.elided);
            if !is_slow_to_fill(view, raft, lazy) || lacks_a_few_small_entries(view, raft, lazy) {
                self.swap_roles(raft, outputs, place);
            }
        }
        let (ticks_max, ticks) = match self.roles.filter(|it| view.node(it.lazy).is_far) {
            // An image is needed until its verdict is committed too.
            Some(it) if is_slow_to_fill(view, raft, it.partner) => (FAR_TICKS_MAX, FAR_TICKS_MAX),
            Some(_) => {
                (FAR_TICKS_MAX, (TICKS_MAX + ticks_in_doubt(view, place)).min(FAR_TICKS_MAX))
            }
            None => (TICKS_MAX, TICKS_MAX),
        };
        self.marks.drain(..self.marks.len().saturating_sub(ticks_max - 1));
        let (oldest, applied) = (self.mark_before(ticks_max), raft.applied().index);
        self.elide(raft, place, self.overdue(ticks, applied, view.pressure.retains_much));
        let mut sent = 0;
        if let Some(Roles { lazy, .. }) = self.roles {
            let is_answering = raft.progress(lazy).matched >= oldest.map_or(0, |mark| mark.sent)
                || is_receiving(view, lazy);
            if is_answering && self.send_elided(view, raft, outputs, lazy) {
                sent = raft.progress(lazy).sent;
            } else {
waypoint_place::x::add(outputs.group.place().0, "rests", 1); // X
                self.rests_until = view.now + REST;
                self.end(raft, place);
            }
        }
        self.ticks_in_roles += 1;
        self.marks.push_back(Mark { applied, sent });
    }

    fn mark_before(&self, ticks: usize) -> Option<Mark> {
        self.marks.iter().nth_back(ticks - 2).copied()
    }

    /// The last entry that waits no longer for its agents to leave. A node that retains much sends the lazy follower
    /// all at once, so that it can drop them. Without one, the entries stay anyway, and would only keep their images
    /// (journal/decisions/942-a-crash-after-a-restart.md).
    fn overdue(&self, ticks: usize, applied: u64, retains_much: bool) -> u64 {
        match retains_much && self.roles.is_some() {
            true => applied,
            false => self.mark_before(ticks).map_or(0, |mark| mark.applied),
        }
    }

    /// Elides the applied entries. Those up to `overdue` count as finished even if they still have
    /// images.
    fn elide(&mut self, raft: &mut Raft, place: &Place, overdue: u64) {
        self.elided = self.elided.max(raft.log().base().index);
        for index in self.elided + 1..=raft.applied().index {
            let has_images = raft.log_mut().elide(index, place);
            if self.elided + 1 == index && (!has_images || index <= overdue) {
                self.elided = index;
            }
        }
    }

    /// Sends the entries whose elision is finished, and returns whether all of them could be sent. Even
    /// an empty append is sent: it carries the commit index, and a rejection shows that an earlier one
    /// was lost.
    fn send_elided(
        &self,
        view: &View,
        raft: &mut Raft,
        outputs: &mut OutputQueue,
        to: NodeId,
    ) -> bool {
        for _ in 0..view.settings.appends_in_flight_max() {
            let append = raft.next_append(to, self.elided, view.settings.append_bytes_max);
            let Some(append) = append else { return false };
            outputs.send_raft(view.now, to, raft.term(), append);
            if raft.progress(to).sent >= self.elided {
                return true;
            }
        }
        false
    }

    pub fn shrink(&mut self) {
        self.marks.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lack_of_memory_hurries_only_the_entries_that_a_lazy_follower_can_take() {
        let marks = [10, 20, 30].map(|applied| Mark { applied, sent: 0 }).into();
        let mut lazy = LazyFollower { marks, ..LazyFollower::default() };
        let overdue = |it: &LazyFollower| [false, true].map(|much| it.overdue(TICKS_MAX, 40, much));
        assert_eq!(overdue(&lazy), [10, 10]);
        lazy.roles = Some(Roles { partner: NodeId(1), lazy: NodeId(2) });
        assert_eq!(overdue(&lazy), [10, 40]);
    }
}
