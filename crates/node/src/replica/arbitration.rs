//! When a replica asks for warrants, and when it revokes them. The crate's module `arbiter` has the protocol, and
//! safety depends on none of the choices here.
//!
//! A replica asks while it waits to exclude a peer, so the exclusion never waits for an arbiter. It revokes once it
//! would ask its ally for release, if that is dead.
//!
//! A pledge *lapses* when none of its warrants could be shown to stand, because each arbiter is dead or has a new disk.
//! It would then be of no use after a reboot, so the exclusion ends, and is made again with the arbiters that are left.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_map::NodeId;
use waypoint_place::{Moment, VERSION_16};

use super::Replica;
use super::interface::Output;
use super::view::View;
use crate::arbiter::{Plea, Ruling, Warrant};
use crate::exclusion::{Pact, Terms};
use crate::packet::{ExclusionMessage, Item};
use crate::timers::backoff;

/// A reboot needs any one of them, and a revocation all.
const ARBITERS_MAX: usize = 2;

#[derive(Default)]
pub struct Pleas {
    /// Those that have been sent, and have no ruling yet.
    open: BTreeSet<(NodeId, Plea)>,
    ask_at: Moment,
    times_asked: u32,
    /// Since when each arbiter had been alive, when it last ruled. After an absence it may have another disk.
    heard: BTreeMap<NodeId, Option<Moment>>,
    amend_at: Moment,
    lapsed_since: Option<Moment>,
    /// Until then a lapsed pledge is about to be replaced.
    pub renews_until: Moment,
    /// Whether the exclusion must end even if its peer stays silent, because its warrants may no longer stand.
    pub ends_exclusion: bool,
}

impl Replica {
    pub(super) fn handle_ruling(&mut self, view: &View, ruling: Ruling) {
        let arbiter = ruling.standing.arbiter;
        if self.pleas.open.remove(&(arbiter, ruling.plea)) {
            self.pleas.heard.insert(arbiter, view.node(arbiter).alive_since);
            self.exclusion.handle_ruling(ruling);
            // The ally's word may count now.
            self.ask_at = view.now;
        }
    }

    /// Whether the pact can end now without its ally.
    pub(super) fn is_revocable(&self, view: &View, pact: Pact) -> bool {
        self.exclusion.warrants_of(pact).next().is_some()
            && self.exclusion.revocations_for(pact).all(|(arbiter, _)| view.is_alive(arbiter))
            && self.slots.trusted_peers.iter().any(|peer| view.is_alive(*peer))
    }

    /// Sends the pleas that are due, and returns when to call it again.
    pub(super) fn plead(&mut self, view: &View) -> Option<Moment> {
        let mut wanted = self.revocations(view);
        self.pleas.ends_exclusion |= !wanted.is_empty();
        let watched = self.watched_arbiters(view);
        let heard = &self.pleas.heard;
        self.exclusion.retain_standing(|pact, arbiter| {
            watched.contains(&(pact, arbiter))
                && heard.get(&arbiter) == Some(&view.node(arbiter).alive_since)
        });
        let unheard =
            watched.into_iter().filter(|it| self.exclusion.standing(it.0, it.1).is_none());
        wanted.extend(unheard.map(|(pact, arbiter)| (arbiter, Plea { pact, revoke: None })));

        let pleas = &mut self.pleas;
        if !wanted.is_subset(&pleas.open) {
            (pleas.ask_at, pleas.times_asked) = (view.now, 0);
        }
        pleas.open = wanted;
        pleas.open.first()?;
        if pleas.ask_at <= view.now {
            pleas.ask_at = view.now + backoff(view.settings.ask_again_after, pleas.times_asked);
            pleas.times_asked = pleas.times_asked.saturating_add(1);
            let (group, nonce) = (self.outputs.group, view.nonce);
            for &(arbiter, plea) in &pleas.open {
                self.outputs.push(Output::Send(arbiter, Item::Plea { group, nonce, plea }));
            }
        }
        Some(pleas.ask_at)
    }

    /// Gives a pledge the warrants that came too late for it. Returns when to ask again.
    pub(super) fn ask_to_amend(&mut self, view: &View) -> Option<Moment> {
        let is_due = |(ally, _): &(NodeId, _)| {
            self.talks.wish.is_some() && self.recovery.is_done() && view.is_alive(*ally)
        };
        let (ally, pledged) = self.exclusion.amendment().filter(is_due)?;
        if self.pleas.amend_at <= view.now {
            self.pleas.amend_at = view.now + view.settings.ask_again_after;
            let (group, epoch) = (self.outputs.group, self.outputs.epoch);
            let message = ExclusionMessage::Amend(self.talks.ticket(view));
            let item = Item::Exclusion { group, epoch, message };
            self.outputs.push(Output::Send(ally, item.on(Terms { pledged, ..Terms::default() })));
        }
        Some(self.pleas.amend_at)
    }

    fn revocations(&self, view: &View) -> BTreeSet<(NodeId, Plea)> {
        let is_due = |pact: &&Pact| {
            self.talks.wish != Some(**pact)
                && self.recovery.may_acknowledge()
                && !view.is_alive(pact.ally)
                && self.is_revocable(view, **pact)
        };
        let pacts = self.exclusion.promises.pacts.iter().filter(is_due);
        pacts.flat_map(|pact| self.exclusion.revocations_for(*pact)).collect()
    }

    /// Those of which the replica must know which warrant stands. A recovery asks even one that seems dead.
    fn watched_arbiters(&self, view: &View) -> BTreeSet<(Pact, NodeId)> {
        let mut watched = self.exclusion.awaited_arbiters.clone();
        let missing = self.talks.missing.map(|(node, _)| node);
        if let Some(pact) = missing.and_then(|it| Pact::of(&self.slots.configuration, view.me, it))
        {
            if self.exclusion.warrants_of(pact).next().is_some() {
                let arbiters = self.exclusion.warrants_of(pact).map(|it| it.arbiter);
                watched.extend(arbiters.filter(|it| view.is_alive(*it)).map(|it| (pact, it)));
            } else {
                watched.extend(self.choose_arbiters(view, pact.ally).map(|it| (pact, it)));
            }
        }
        watched
    }

    /// Living neighbours in this node's region, which are as unlikely as may be to fail together with the ally.
    fn choose_arbiters(&self, view: &View, ally: NodeId) -> impl Iterator<Item = NodeId> {
        let map = &view.topology.map;
        let closeness = move |node: NodeId| {
            let is_fit = map.version_in_use() >= VERSION_16
                && !self.slots.configuration.has_member(node)
                && map.region_of_node(node) == map.region_of_node(view.me)
                && view.is_alive(node)
                && !view.node(node).is_stopping;
            let (own, allys) = (map.node(node).filter(|_| is_fit)?, map.node(ally)?);
            Some((own.zone == allys.zone, own.host == allys.host))
        };
        let neighbours = || view.nodes.iter().map(|(node, _)| *node);
        let least = neighbours().filter_map(closeness).min();
        neighbours().filter(move |it| least.is_some() && closeness(*it) == least).take(ARBITERS_MAX)
    }

    /// Ends an exclusion whose pledge has lapsed for as long as it takes to exclude a peer. Returns when that will be.
    pub(super) fn watch_for_a_lapse(&mut self, view: &View) -> Option<Moment> {
        let Replica { pleas, exclusion, recovery, .. } = self;
        pleas.ends_exclusion &= exclusion.is_in_force();
        let since = pleas.lapsed_since.take().unwrap_or(view.now);
        let is_watched = recovery.is_done() && !pleas.ends_exclusion;
        let pact = exclusion.pact().filter(|it| is_watched && view.is_alive(it.ally))?;
        let is_void =
            |it: Warrant| exclusion.standing(pact, it.arbiter).is_some_and(|now| now != it);
        let wait_for = |it: Warrant| match view.node(it.arbiter) {
            state if is_void(it) || state.has_crashed => Some(view.settings.exclude_soon_after),
            state => state.alive_since.is_none().then_some(view.settings.exclude_after),
        };
        let mut waits = exclusion.warrants_of(pact).map(wait_for);
        let first = waits.next()??;
        let due = since + waits.try_fold(first, |longest, wait| Some(longest.max(wait?)))?;
        (pleas.lapsed_since, pleas.ends_exclusion) = (Some(since), due <= view.now);
        pleas.renews_until = due.max(view.now) + view.settings.exclude_soon_after;
        (view.now < due).then_some(due)
    }
}
