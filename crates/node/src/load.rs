//! How many agents may be under way at this node, and how near each owner is to its share of them.
//!
//! More agents make larger batches, which cost less for each hop. But they also make every round longer, and a client's
//! request waits for a few rounds. How many agents that takes depends on what their steps do, so the limit follows the
//! measured delay: it shrinks while commits take much longer than the disk and the distance explain, and grows while they do not.
//! The delay that is allowed is short only while there are *bystanders*: clients that use tables, or an owner that uses little.
//!
//! Agents that wait for one busy place are spread over all the nodes, whose own commits stay quick. So in a large cluster
//! a node must also *earn* its limit, by getting that many agents through in a short time.
//!
//! One place's queue counts only against the batches that go there, since it delays no others.
//!
//! Homes turn an owner's load into a gap between its launches (`place/src/leader/admission.rs`).

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_place::{
    BatchTag, Body, Command, LongQueue, Message, Moment, OwnerCounts, PlaceId, Tenant,
};

use crate::disk::WriteNumber;
use crate::settings::Settings;

const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A commit is *late* if it takes longer than this many of the quickest, a usual sync, and one of the delays below.
const QUICKEST_COMMITS: u32 = 3;
const DELAY_WITH_BYSTANDERS: Duration = Duration::from_millis(6);
const DELAY_ALONE: Duration = Duration::from_millis(150);
const BYSTANDER_MEMORY: Duration = Duration::from_secs(3);
/// A disk or a link may have become slower, so the quickest commit is forgotten after one or two of these.
const QUICKEST_MEMORY: Duration = Duration::from_secs(5);

/// With bystanders, the limit is at most this many times what has been tried. Agents that have started cannot be taken back.
const UNTRIED_FACTOR_MAX: usize = 3;

/// However many nodes there are, together they have only so many full limits without earning them.
const UNEARNED_LIMITS: usize = 8;
/// A node earns as many agents as it takes steps in this time, and in that of so many of its quickest commits.
const EARNING_TIME: Duration = Duration::from_secs(1);
const EARNING_COMMITS: u32 = 16;

/// A place reports its long queue several times in this time, unless it is no longer led here.
const QUEUE_MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LoadLimit {
    /// How many the cluster has.
    pub nodes: usize,
    earned: usize,
    /// The batches whose agents queue at some place, which may be on another node, and until when.
    backlogs: BTreeMap<BatchTag, (PlaceId, Moment)>,
    /// Those of this node's places, and until when each report holds.
    long_queues: BTreeMap<PlaceId, (LongQueue, Moment)>,
    /// With `None`, it is [`Settings::agents_under_way_max`].
    agents: Option<usize>,
    next_review: Moment,
    /// Since the last review.
    steps: u64,
    commits: usize,
    late_commits: usize,
    /// Those that would be late for bystanders.
    queued_commits: usize,
    has_bystanders: bool,
    /// At the last review.
    pub do_commits_queue: bool,
    had_bystanders: bool,
    bystanders_until: Option<Moment>,
    /// In the last period and in this one.
    quickest: [Option<Duration>; 2],
    next_period: Moment,
    /// The one batch of writes that is being timed, and a moving average of such times.
    timed_write: Option<(WriteNumber, Moment)>,
    usual_sync: Duration,
}

impl LoadLimit {
    pub fn note_command(&mut self, command: &Command) {
        self.has_bystanders |= command.reads_table() || matches!(command, Command::Table { .. });
    }

    pub fn note_bystander(&mut self) {
        self.has_bystanders = true;
    }

    pub fn note_backlog(&mut self, batch: BatchTag, at: PlaceId, until: Moment) {
        self.backlogs.insert(batch.among(self.backlogs.keys().copied()), (at, until));
    }

    pub fn note_long_queue(&mut self, now: Moment, queue: LongQueue) {
        self.long_queues.insert(queue.at, (queue, now + QUEUE_MEMORY));
    }

    /// Any verdict from a place shows whether its backlog is over.
    pub fn note_message(&mut self, message: &Message) {
        if !self.backlogs.is_empty()
            && matches!(message.body, Body::Verdict { advice, .. } if advice.backlog_tenths.is_none())
        {
            self.backlogs.retain(|_, (at, _)| *at != message.from);
        }
    }

    pub fn note_steps(&mut self, steps: u64) {
        self.steps += steps;
    }

    pub fn note_write(&mut self, now: Moment, number: WriteNumber) {
        self.timed_write.get_or_insert((number, now));
    }

    pub fn note_synced(&mut self, now: Moment, number: WriteNumber) {
        if let Some((_, since)) = self.timed_write.take_if(|(timed, _)| *timed <= number) {
            self.usual_sync = (7 * self.usual_sync + now.since(since)) / 8;
        }
    }

    pub fn note_commit(&mut self, taken: Duration) {
        self.quickest[1] = Some(self.quickest[1].map_or(taken, |it| it.min(taken)));
        let quickest = self.quickest.into_iter().flatten().fold(taken, Duration::min);
        let delay = self.bystanders_until.map_or(DELAY_ALONE, |_| DELAY_WITH_BYSTANDERS);
        self.commits += 1;
        let queued = taken.saturating_sub(quickest * QUICKEST_COMMITS + self.usual_sync);
        self.late_commits += usize::from(queued > delay);
        self.queued_commits += usize::from(queued > DELAY_WITH_BYSTANDERS);
    }

    pub fn advance(&mut self, now: Moment, under_way: &OwnerCounts, settings: &Settings) {
        let has_bystanders = self.has_bystanders;
        if now < self.next_review && (self.had_bystanders || !has_bystanders) {
            return;
        }
        self.backlogs.retain(|_, (_, until)| now < *until);
        self.long_queues.retain(|_, (_, until)| now < *until);
        self.earn(REVIEW_INTERVAL + now.since(self.next_review));
        self.next_review = now + REVIEW_INTERVAL;
        if now >= self.next_period {
            (self.quickest, self.next_period) = ([self.quickest[1], None], now + QUICKEST_MEMORY);
        }
        let (agents, most) = (under_way.total(), settings.agents_under_way_max);
        let fewest = settings.agents_under_way_min.min(most);
        let unearned = most.saturating_mul(UNEARNED_LIMITS) / self.nodes.max(1);
        let most = unearned.max(self.earned).clamp(fewest, most);
        // So few agents are not the reason for any delay.
        let is_quiet = agents < fewest / 4;
        (self.had_bystanders, self.has_bystanders) = (has_bystanders, false);
        let renewed = (has_bystanders && !is_quiet).then_some(now + BYSTANDER_MEMORY);
        self.bystanders_until = renewed.or(self.bystanders_until.filter(|until| now < *until));

        self.do_commits_queue = 4 * std::mem::take(&mut self.queued_commits) > self.commits;
        let limit = self.agents.unwrap_or(most);
        let limit =
            match (std::mem::take(&mut self.late_commits), std::mem::take(&mut self.commits)) {
                _ if is_quiet && self.bystanders_until.is_none() => most,
                (0, _) => limit + limit / 4,
                (late, all) if is_quiet || 4 * late <= all => limit + limit / 16,
                // Launches begin to slow down at half of the limit.
                _ => limit.min(2 * agents) * 4 / 5,
            };
        let limit = if has_bystanders { limit.min(UNTRIED_FACTOR_MAX * agents) } else { limit };
        self.agents = Some(limit.clamp(fewest, most));
    }

    /// What was earned before is lost only slowly, so that a failover costs little of it.
    fn earn(&mut self, elapsed: Duration) {
        let quickest = self.quickest.into_iter().flatten().min().unwrap_or_default();
        let times = (EARNING_TIME + quickest * EARNING_COMMITS).div_duration_f64(elapsed);
        let earned = (std::mem::take(&mut self.steps) as f64 * times) as usize;
        self.earned = earned.max(self.earned * 7 / 8);
    }

    /// The load of each owner, apart from long queues.
    pub fn percents(&self, under_way: &OwnerCounts, settings: &Settings) -> OwnerCounts {
        let percent = |(owner, own): (Tenant, usize)| {
            let queued: usize = self.long_queues.values().map(|(it, _)| it.steps.of(owner)).sum();
            (owner, self.percent(own.saturating_sub(queued), owner, under_way, settings))
        };
        under_way.iter().map(percent).collect()
    }

    /// The load of the batches that are in long queues, which includes those. A backlog adds a full share.
    pub fn percents_of_batches(
        &self,
        under_way: &OwnerCounts,
        settings: &Settings,
    ) -> Vec<(BatchTag, usize)> {
        let queued = self.long_queues.values().flat_map(|(it, _)| &it.batches).map(|it| (*it, 0));
        let added = BTreeMap::from_iter(queued.chain(self.backlogs.keys().map(|it| (*it, 100))));
        let whole = |owner| self.percent(under_way.of(owner), owner, under_way, settings);
        added.into_iter().map(|(batch, added)| (batch, added + whole(batch.owner))).collect()
    }

    /// So many agents, as a percentage of their owner's share of the limit: an equal one, or all that the others leave.
    fn percent(
        &self,
        agents: usize,
        owner: Tenant,
        under_way: &OwnerCounts,
        settings: &Settings,
    ) -> usize {
        let (owners, most) = (under_way.iter().count().max(1), settings.agents_under_way_max);
        let others = under_way.total() - under_way.of(owner);
        // Agents that others have spawned cannot be held back, and this owner must not pay for their delay.
        let limit = self.agents.unwrap_or(most).max(others).min(most);
        100 * agents / limit.div_ceil(owners).max(limit.saturating_sub(others))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many agents end up under way, if launches keep the load at 70%, and each agent adds to a commit's time.
    fn settled(least: Duration, per_agent: Duration, has_clients: bool) -> usize {
        let (mut limit, settings, mut agents) = (LoadLimit::default(), Settings::default(), 0);
        let mut peak = 0;
        for review in 0..90 {
            let under_way = [(Tenant::default(), agents)].into_iter().collect();
            limit.has_bystanders = has_clients;
            (0..=4)
                .for_each(|luck| limit.note_commit(least + per_agent * agents as u32 * luck / 3));
            limit.advance(Moment(0) + REVIEW_INTERVAL * review, &under_way, &settings);
            agents = limit.agents.unwrap() * 7 / 10;
            peak = if review < 30 { 0 } else { agents.max(peak) };
        }
        peak
    }

    #[test]
    fn fewer_agents_are_admitted_only_if_they_are_what_delays_a_client() {
        let [cheap, dear, near, far] = [1, 30, 1000, 80_000].map(Duration::from_micros);
        assert!((200..400).contains(&settled(near, dear, true)));
        for (least, per_agent, has_clients) in
            [(near, dear, false), (near, cheap, true), (far, dear, true)]
        {
            assert_eq!(settled(least, per_agent, has_clients), 1400);
        }
    }

    #[test]
    fn a_night_beside_clients_begins_with_few_agents_and_one_alone_with_many() {
        let (mut limit, settings, none) =
            (LoadLimit::default(), Settings::default(), OwnerCounts::default());
        limit.advance(Moment(0), &none, &settings);
        limit.has_bystanders = true;
        limit.advance(Moment(1), &none, &settings);
        assert_eq!(limit.agents, Some(settings.agents_under_way_min));
        limit.advance(Moment(1) + REVIEW_INTERVAL, &none, &settings);
        assert_eq!(limit.agents, Some(settings.agents_under_way_max));
    }

    #[test]
    fn in_a_large_cluster_a_node_admits_many_agents_only_if_they_keep_moving() {
        let limit_of = |nodes, steps_per_second: u64| {
            let mut limit = LoadLimit { nodes, ..LoadLimit::default() };
            let under_way = [(Tenant::default(), 1000)].into_iter().collect();
            for review in 0..50 {
                limit.note_steps(steps_per_second / 10);
                limit.advance(
                    Moment(0) + REVIEW_INTERVAL * review,
                    &under_way,
                    &Settings::default(),
                );
            }
            limit.agents.unwrap()
        };
        assert_eq!([0, 400, 10_000].map(|rate| limit_of(200, rate)), [128, 400, 2000]);
        assert_eq!(limit_of(UNEARNED_LIMITS, 0), 2000);
    }

    #[test]
    fn a_commit_is_not_late_if_the_disk_is_as_slow() {
        let (mut limit, slow) = (LoadLimit::default(), Duration::from_secs(1));
        limit.note_commit(Duration::from_millis(1));
        for _ in 0..20 {
            limit.note_write(Moment(0), WriteNumber::default());
            limit.note_synced(Moment(0) + slow, WriteNumber::default());
        }
        [slow, 2 * slow].into_iter().for_each(|taken| limit.note_commit(taken));
        assert_eq!(limit.late_commits, 1);
    }

    fn tag(batch: impl ToString) -> BatchTag {
        BatchTag::of(&waypoint_place::LaunchKey { batch: batch.to_string().into(), id: "a".into() })
    }

    #[test]
    fn a_long_queue_counts_only_against_its_batches_and_only_while_it_is_reported() {
        let (mut limit, settings) = (LoadLimit::default(), Settings::default());
        let count = |agents| OwnerCounts::from_iter([(Tenant::default(), agents)]);
        let queue = LongQueue { at: PlaceId(0), steps: count(3000), batches: vec![tag("near")] };
        limit.note_long_queue(Moment(0), queue);
        limit.note_backlog(tag("far"), PlaceId(1), Moment(0) + QUEUE_MEMORY);
        assert_eq!(limit.percents(&count(3200), &settings), count(10));
        let of_batches = BTreeMap::from_iter(limit.percents_of_batches(&count(3200), &settings));
        assert_eq!(of_batches, [(tag("near"), 160), (tag("far"), 260)].into());

        limit.advance(Moment(0) + QUEUE_MEMORY, &count(3200), &settings);
        assert_eq!(limit.percents(&count(3200), &settings), count(160));
        assert_eq!(limit.percents_of_batches(&count(3200), &settings), []);
    }

    #[test]
    fn an_owner_with_a_batch_for_each_launch_is_slowed_as_a_whole() {
        let mut limit = LoadLimit::default();
        (0..1000).for_each(|batch| limit.note_backlog(tag(batch), PlaceId(1), Moment(1)));
        let slowed = limit.percents_of_batches(&OwnerCounts::default(), &Settings::default());
        assert!(slowed.len() < 20 && slowed.iter().any(|(it, _)| it.covers(tag("next"))));
    }

    #[test]
    fn an_owner_with_few_agents_has_little_load_beside_a_crowd() {
        let [ann, bob] = ["ann", "bob"].map(|name| Tenant::of_owner(name).unwrap());
        let limit = LoadLimit { agents: Some(128), ..LoadLimit::default() };
        let under_way = [(ann, 200), (bob, 50_000)].into_iter().collect();
        let percents = limit.percents(&under_way, &Settings::default());
        assert_eq!(percents.as_slice(), [(ann, 20), (bob, 50_000)]);
    }
}
