//! Sharing a node's cores among owners, whichever places and threads their steps run on.
//!
//! After each run a place says what each owner's steps have cost there, with their records. An owner has a *ceiling* on
//! that while it has *rivals*: owners that use less than it does, and have agents waiting at this node. The ceiling
//! falls steeply as those agents become a crowd, so a few small ones slow nobody. It is then half of the node, and less
//! for as long as commits or flushes queue, because cores may not be what it lacks. The owner that uses least takes
//! all that is left, until it has caught up with another.
//!
//! An owner is *heavy* if each of its runs costs much. While it makes commits queue, even a few agents are a crowd to it.
//!
//! An owner that has spent beyond its ceiling is *throttled* at the place where it did, and takes no step there until
//! time has paid for that. Its places thus go on one by one, in the order in which they were stopped.
//! A long step is charged only when it ends, and hundreds may be queued. So the ceiling also limits how many run at once.
//!
//! A rival's launch takes several commits before it has any agent to be noticed by. So even an owner without rivals must not
//! *clog* the node with *bulky* steps, which rewrite large agents. After one, its place waits in line until the node is clear.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use waypoint_place::{Moment, OwnerCounts, Tenant};

use crate::disk::GroupId;

const REVIEW_INTERVAL: Duration = Duration::from_millis(2);
/// After a longer gap the node has been idle, and its agents have only just come.
const UNSEEN_TIME_MAX: Duration = Duration::from_millis(20);
/// Use and waiting agents are averaged over about this long.
const MEMORY: Duration = Duration::from_millis(200);
/// The ceiling beside a crowd, as a part of the node's cores, is this if nothing queues. Otherwise it is halved
/// at this interval, up to so many times. It recovers a fifth as fast.
const CEILING: f64 = 0.5;
const HALVING_TIME: Duration = Duration::from_millis(100);
const HALVINGS_MAX: f64 = 3.5;
const RECOVERY_SPEED: f64 = 0.2;
/// An owner is a *bystander* once its agents have run for `MEMORY` on less than this part of the cores.
const BYSTANDER_PART_MAX: f64 = 0.02;
/// So many waiting agents are a crowd.
const CROWD_PER_CORE: f64 = 2.5;
const CROWD_MIN: f64 = 16.0;
/// An owner is heavy if a run of a place costs it this many seconds on average.
const HEAVY_RUN_MIN: f64 = 0.02;
/// An owner can save up for this long.
const CREDIT_MAX: Duration = Duration::from_millis(10);
/// While the node stays clogged, perhaps by a place that cannot commit, one place of each owner goes on at this interval.
const CLOGGED_RELEASE_INTERVAL: Duration = Duration::from_millis(50);
/// An owner is forgotten once its cores and its agents add up to less.
const NEGLIGIBLE: f64 = 0.001;

#[derive(Default)]
pub struct Fairness {
    owners: BTreeMap<Tenant, Owner>,
    reviewed_at: Moment,
    released_at: Moment,
    halvings: f64,
    long_steps_max: OwnerCounts,
    has_new_limits: bool,
}

/// Costs are in seconds of one core.
#[derive(Default)]
struct Owner {
    spent: f64,
    spent_at_review: f64,
    runs_since_review: u32,
    /// How much of `spent` time has paid for.
    paid: f64,
    /// The averages.
    cores: f64,
    agents: f64,
    runs_per_second: f64,
    has_ceiling: bool,
    /// How long it has had agents under way since it last used much.
    modest_for: Duration,
    /// Where it is throttled, oldest first. Each place goes on when `paid` has reached its figure.
    queue: VecDeque<(f64, GroupId)>,
    /// Where it is throttled after a bulky step, oldest first.
    line: VecDeque<GroupId>,
    throttled: BTreeSet<GroupId>,
}

impl Fairness {
    /// Returns whether the place must throttle the owner. It is told again, since a new leader does not know.
    pub fn charge(&mut self, place: GroupId, owner: Tenant, micros: usize) -> bool {
        let owner = self.owners.entry(owner).or_default();
        owner.spent += micros as f64 / 1e6;
        owner.runs_since_review += 1;
        let is_stopped =
            owner.has_ceiling && owner.spent > owner.paid && owner.throttled.insert(place);
        owner.queue.extend(is_stopped.then_some((owner.spent, place)));
        owner.throttled.contains(&place)
    }

    /// Returns whether the place must throttle the owner.
    pub fn note_bulky_step(&mut self, place: GroupId, owner: Tenant, is_clogged: bool) -> bool {
        let owner = self.owners.entry(owner).or_default();
        let is_stopped = is_clogged && owner.throttled.insert(place);
        owner.line.extend(is_stopped.then_some(place));
        is_stopped
    }

    /// Returns the places that may leave their lines.
    pub fn release_bulky_steps(&mut self, now: Moment, is_clogged: bool) -> Vec<(GroupId, Tenant)> {
        let interval = if is_clogged { CLOGGED_RELEASE_INTERVAL } else { REVIEW_INTERVAL };
        if now.since(self.released_at) < interval {
            return Vec::new();
        }
        self.released_at = now;
        let solvent = self.owners.iter_mut().filter(|(_, owner)| owner.queue.is_empty());
        Vec::from_iter(solvent.filter_map(|(tenant, owner)| {
            let place = owner.line.pop_front()?;
            owner.throttled.remove(&place);
            Some((place, *tenant))
        }))
    }

    pub fn poll_long_steps_max(&mut self) -> Option<OwnerCounts> {
        std::mem::take(&mut self.has_new_limits).then(|| self.long_steps_max.clone())
    }

    /// Whether some owner has spent beyond its ceiling.
    pub fn has_debtor(&self) -> bool {
        self.owners.values().any(|owner| !owner.queue.is_empty())
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        let is_awaited = self.owners.values().any(|owner| !owner.throttled.is_empty())
            || self.long_steps_max.total() > 0;
        is_awaited.then_some(self.reviewed_at + REVIEW_INTERVAL)
    }

    /// Whether an owner that uses next to nothing has agents under way beside another's.
    pub fn has_bystander(&self, under_way: &OwnerCounts) -> bool {
        let is_modest = |owner| self.owners.get(&owner).is_some_and(|it| it.modest_for >= MEMORY);
        under_way.as_slice().len() > 1 && under_way.iter().any(|(owner, _)| is_modest(owner))
    }

    /// Returns the places at which an owner is no longer throttled.
    pub fn advance(
        &mut self,
        now: Moment,
        under_way: &OwnerCounts,
        cores: u16,
        is_congested: bool,
    ) -> Vec<(GroupId, Tenant)> {
        let (elapsed, mut freed) = (now.since(self.reviewed_at), Vec::new());
        if elapsed < REVIEW_INTERVAL {
            return freed;
        }
        self.reviewed_at = now;
        self.update_averages(elapsed, under_way);
        let speed = if is_congested { 1.0 } else { -RECOVERY_SPEED };
        self.halvings = (self.halvings + speed * elapsed.div_duration_f64(HALVING_TIME))
            .clamp(0.0, HALVINGS_MAX);
        // `exp2` may differ between machines, and the simulator must not.
        let part = CEILING / f64::from(1u8 << self.halvings as u8) / (1.0 + self.halvings.fract());

        let mut owners = Vec::from_iter(&mut self.owners);
        owners.sort_by(|(_, one), (_, other)| one.cores.total_cmp(&other.cores));
        let crowd = (CROWD_PER_CORE * f64::from(cores)).max(CROWD_MIN);
        let pressed_by = |agents: f64, lowest: f64| {
            let slack = f64::max(crowd / agents, 1.0);
            (agents >= 1.0).then_some(lowest * f64::from(cores) * (slack * slack) * (slack * slack))
        };
        let (all_agents, mut rivals_agents) =
            (owners.iter().map(|(_, it)| it.agents).sum::<f64>(), 0.0);
        let mut long_steps_max = OwnerCounts::default();
        for (tenant, owner) in owners {
            let is_heavy = owner.cores > HEAVY_RUN_MIN * owner.runs_per_second;
            let weight = if is_heavy && rivals_agents >= 1.0 { CEILING / part } else { 1.0 };
            // An owner that uses least for a moment must not have all its places freed at once.
            let ceilings = [
                pressed_by(weight * rivals_agents, part),
                pressed_by(all_agents - owner.agents, 1.0),
            ];
            let ceiling = ceilings.into_iter().flatten().reduce(f64::min);
            owner.pay(elapsed, ceiling);
            if let Some(ceiling) = ceiling.filter(|it| *it < f64::from(cores)) {
                long_steps_max.add(*tenant, ceiling.ceil() as usize);
            }
            while let Some((_, place)) = owner.queue.pop_front_if(|(due, _)| *due <= owner.paid) {
                owner.throttled.remove(&place);
                freed.push((place, *tenant));
            }
            // Agents that wait for their owner's own debt would gain nothing from holding back another.
            rivals_agents += if owner.queue.is_empty() { owner.agents } else { 0.0 };
            if owner.cores > BYSTANDER_PART_MAX * f64::from(cores) {
                owner.modest_for = Duration::ZERO;
            } else if under_way.of(*tenant) > 0 {
                owner.modest_for += elapsed.min(UNSEEN_TIME_MAX);
            }
        }
        self.has_new_limits |= long_steps_max != self.long_steps_max;
        self.long_steps_max = long_steps_max;
        self.owners.retain(|_, it| it.cores + it.agents >= NEGLIGIBLE || !it.throttled.is_empty());
        freed
    }

    fn update_averages(&mut self, elapsed: Duration, under_way: &OwnerCounts) {
        let weight = elapsed.div_duration_f64(elapsed + MEMORY);
        for owner in self.owners.values_mut() {
            let spent = owner.spent - std::mem::replace(&mut owner.spent_at_review, owner.spent);
            owner.cores += weight * (spent / elapsed.as_secs_f64() - owner.cores);
            let runs = f64::from(std::mem::take(&mut owner.runs_since_review));
            owner.runs_per_second +=
                weight * (runs / elapsed.as_secs_f64() - owner.runs_per_second);
            owner.agents *= 1.0 - weight;
        }
        let weight = weight.min(UNSEEN_TIME_MAX.div_duration_f64(MEMORY));
        for (tenant, agents) in under_way.iter() {
            self.owners.entry(tenant).or_default().agents += weight * agents as f64;
        }
    }
}

impl Owner {
    fn pay(&mut self, elapsed: Duration, ceiling: Option<f64>) {
        self.has_ceiling = ceiling.is_some();
        self.paid = ceiling.map_or(self.spent, |cores| {
            let [earned, credit] = [elapsed, CREDIT_MAX].map(|it| it.as_secs_f64() * cores);
            (self.paid + earned).min(self.spent + credit)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CORES: u16 = 10;
    const PLACES: usize = 100;

    /// Each owner is given as its waiting agents, the µs of a step, and the most steps that it wants in a millisecond.
    /// The node runs one step of each in turn, which by itself favours dear steps. Returns each one's part, in percent.
    fn parts<const OWNERS: usize>(
        real_cores: usize,
        owners: [(usize, usize, usize); OWNERS],
    ) -> [usize; OWNERS] {
        let tenant = |owner: usize| Tenant::of_owner(&owner.to_string()).unwrap();
        let under_way = (0..OWNERS).map(|it| (tenant(it), owners[it].0)).collect();
        let places = || VecDeque::from_iter((1..=PLACES).map(GroupId::of_slot));
        let mut free = BTreeMap::from_iter((0..OWNERS).map(|it| (tenant(it), places())));
        let (mut fairness, mut used, mut time_left) = (Fairness::default(), [0; OWNERS], 0);
        for millis in 0..12_000 {
            // Nothing is known of a cost until each place has taken its first step.
            used = if millis == 2000 { [0; OWNERS] } else { used };
            for (place, owner) in
                fairness.advance(Moment(1000 * millis), &under_way, CORES, time_left <= 0)
            {
                free.get_mut(&owner).unwrap().push_back(place);
            }
            time_left = time_left.min(0) + 1000 * real_cores as i64;
            for (turn, owner) in (0..100).flat_map(|turn| (0..OWNERS).map(move |it| (turn, it))) {
                let ((_, micros, wanted), places) =
                    (owners[owner], free.get_mut(&tenant(owner)).unwrap());
                let Some(place) = places.pop_front_if(|_| turn < wanted && time_left > 0) else {
                    continue;
                };
                (used[owner], time_left) = (used[owner] + micros, time_left - micros as i64);
                places.extend((!fairness.charge(place, tenant(owner), micros)).then_some(place));
            }
        }
        used.map(|micros| micros / 100_000 / real_cores)
    }

    const TRAVELLER: (usize, usize, usize) = (1000, 100, 100);

    #[test]
    fn an_owner_keeps_half_beside_one_with_far_dearer_steps() {
        for (real_cores, micros) in [(10, 1000), (10, 25_000), (10, 100_000), (2, 1000)] {
            let [modest, greedy] = parts(real_cores, [TRAVELLER, (2000, micros, 100)]);
            assert!(modest >= 45 && greedy >= 45, "{micros}: {modest} and {greedy}");
        }
    }

    #[test]
    fn a_few_small_agents_slow_nobody() {
        assert!(parts(10, [(4, 100, 1), (2000, 1000, 100)])[1] >= 98);
    }

    #[test]
    fn a_few_agents_keep_a_heavy_owner_from_filling_the_node() {
        let [modest, heavy] = parts(10, [(4, 100, 10), (200, 60_000, 100)]);
        assert!(modest >= 2 && heavy >= 40, "{modest} and {heavy}");
    }

    #[test]
    fn greedy_owners_leave_no_core_idle() {
        let parts = parts(10, [(500, 1000, 100), (500, 5000, 100), (500, 5000, 100)]);
        assert!(parts.iter().sum::<usize>() >= 98 && parts.iter().all(|it| *it >= 25), "{parts:?}");
    }

    #[test]
    fn a_crowd_that_waits_for_something_else_leaves_half_of_the_node() {
        assert!(parts(10, [(1000, 100, 1), (2000, 1000, 100)])[1] >= 49);
    }

    #[test]
    fn only_an_owner_that_uses_little_is_a_bystander() {
        let [ann, bob] = ["ann", "bob"].map(|name| Tenant::of_owner(name).unwrap());
        let under_way = [(ann, 5), (bob, 500)].into_iter().collect();
        for (micros, is_bystander) in [(10, true), (1000, false)] {
            let mut fairness = Fairness::default();
            for millis in 0..500 {
                fairness.charge(GroupId::of_slot(1), ann, micros);
                fairness.charge(GroupId::of_slot(1), bob, 5000);
                fairness.advance(Moment(1000 * millis), &under_way, CORES, false);
            }
            assert_eq!(fairness.has_bystander(&under_way), is_bystander);
        }
    }

    #[test]
    fn a_place_that_has_forgotten_its_throttle_is_told_again() {
        let [ann, bob] = ["ann", "bob"].map(|name| Tenant::of_owner(name).unwrap());
        let (mut fairness, place) = (Fairness::default(), GroupId::of_slot(1));
        assert!(!fairness.charge(place, bob, 1_000_000));
        fairness.advance(Moment(1_000_000), &[(ann, 1000)].into_iter().collect(), CORES, true);
        assert!(fairness.charge(place, bob, 150_000) && fairness.charge(place, bob, 150_000));
    }

    #[test]
    fn places_that_have_clogged_the_node_go_on_one_by_one_and_slowly_while_it_stays_so() {
        for (is_clogged, millis) in [(false, 2 * PLACES), (true, 50 * PLACES)] {
            let (mut fairness, owner) = (Fairness::default(), Tenant::default());
            let places = Vec::from_iter((1..=PLACES).map(|it| (GroupId::of_slot(it), owner)));
            assert!(!fairness.note_bulky_step(places[0].0, owner, false));
            assert!(places.iter().all(|(place, _)| fairness.note_bulky_step(*place, owner, true)));
            let (mut now, mut freed) = (Moment(0), Vec::new());
            while let Some(due) = fairness.next_deadline() {
                now = due;
                fairness.advance(now, &OwnerCounts::default(), CORES, false);
                freed.extend(fairness.release_bulky_steps(now, is_clogged));
            }
            assert_eq!((freed, now), (places, Moment(1000 * millis as u64)));
        }
    }

    #[test]
    fn every_place_goes_on_once_the_rival_has_left() {
        let [ann, bob] = ["ann", "bob"].map(|name| Tenant::of_owner(name).unwrap());
        let (mut fairness, mut now, mut freed) = (Fairness::default(), Moment(1_000_000), 0);
        fairness.charge(GroupId::of_slot(1), bob, 1_000_000);
        fairness.advance(now, &[(ann, 1000)].into_iter().collect(), CORES, true);
        assert!((1..=PLACES).all(|slot| fairness.charge(GroupId::of_slot(slot), bob, 150_000)));
        assert_eq!(fairness.poll_long_steps_max().unwrap().as_slice(), [(bob, 1)]);
        while let Some(due) = fairness.next_deadline() {
            now = due;
            freed += fairness.advance(now, &OwnerCounts::default(), CORES, true).len();
        }
        assert!(freed == PLACES && now < Moment(2_000_000), "{freed} at {now:?}");
        assert_eq!(fairness.poll_long_steps_max(), Some(OwnerCounts::default()));
    }
}
