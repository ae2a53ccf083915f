//! A node's configurable timeouts and limits. Safety does not depend on any of them.

use std::time::Duration;

use waypoint_place::Uptimes;

use crate::linker::Linker;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// A neighbour that has been sent nothing for this long gets a ping.
    pub ping_interval: Duration,
    /// A neighbour that has been silent for this long is taken for dead.
    pub dead_after: Duration,
    /// A disk that completes nothing for this long, while writes wait for it, is hung.
    pub disk_hung_after: Duration,
    /// A disk that has had nothing to do for this long is probed with an empty batch.
    pub disk_probe_interval: Duration,
    /// The delay between the campaigns of successive replicas, in the map's order, after a leader
    /// fails.
    pub election_stagger: Duration,
    /// A failed election is tried again after this, doubled with each failure.
    pub election_retry: Duration,
    pub election_retry_max: Duration,
    /// How often a leader sends a heartbeat to a follower that is behind and making no progress.
    pub heartbeat_interval: Duration,
    /// How long a replica must have been alive before leadership may be transferred to it.
    pub stable_after: Duration,
    pub transfer_timeout: Duration,
    pub transfers_max: usize,
    /// A node with less work than this, in microseconds per second, sheds no leadership to balance
    /// load.
    pub busy_load: u64,
    /// Nor does a node with fewer agents under way than this, because it is keeping up.
    pub busy_agents: usize,
    /// How long agents must queue at a busy node before replicas move to relieve it.
    pub strained_after: Duration,
    pub cores: u16,
    /// How often an unanswered recovery question, or a request for code or status, is
    /// repeated.
    pub ask_again_after: Duration,
    /// How long a node that is leaving must stay silent before its replicas move without its help.
    pub presumed_dead_after: Duration,
    /// How long a peer must be dead before a group's other replicas exclude it. See `exclusion.rs`.
    pub exclude_after: Duration,
    /// The same if its machine refuses connections.
    pub exclude_soon_after: Duration,
    /// How long a leader may commit nothing, with no sign of progress, before it steps down. See
    /// `replica/progress.rs`.
    pub stall_after: Duration,
    /// How long a node may be down before its replicas are rebuilt on other nodes.
    pub replace_after: Duration,
    /// How often a silent neighbour is sent the cluster map, and the coordinator is told of a long outage.
    pub introduction_interval: Duration,
    /// A place's replicas are asked who leads it no more often than this.
    pub search_interval: Duration,
    /// A command without a reply is sent again after this, and from then on after twice as long.
    pub request_retry: Duration,
    pub requests_max: usize,

    /// The most that one append carries, unless a single entry is larger.
    pub append_bytes_max: usize,
    /// No append goes to a follower that has this many bytes of one group unacknowledged.
    pub group_flight_bytes_max: usize,
    /// The same limit for all the groups that one peer follows.
    pub peer_flight_bytes_max: usize,
    /// Anything larger goes by the bulk lane.
    pub bulk_bytes_min: usize,

    // Relays are off in regions of up to 48 nodes. At 128 nodes they needed a fifth of the
    // connections, and at 600 they gave 7,200 hops/s against 4,300. A small region is spared their
    // extra trip, and 19 KiB a hop on the wire against 15. The threshold is a judgement
    // (journal/decisions/45-relays.md). Lower it if nodes are short of connections.
    /// In a region with at most this many nodes, nodes connect to each other directly and use no
    /// relays.
    pub unrelayed_nodes_max: usize,
    // This lets a small simulated cluster exercise relays, as in
    // journal/decisions/54-slow-and-silent-relays.md. The gain in coverage was not measured. It is off
    // because only tests need it, and a relay adds a one-way trip (journal/decisions/45-relays.md). Turn it
    // on only there.
    /// Uses relays even for neighbours. This is for the simulator, whose few nodes are nearly all
    /// neighbours.
    pub relays_to_neighbours: bool,
    /// A node that is sent more than this gets a direct connection instead of a relay.
    pub relayed_bytes_per_second_max: usize,

    /// How often the lazy follower is sent the entries whose elision is finished.
    pub lazy_follower_tick: Duration,
    /// The minimum time that the other follower gets to acknowledge, before the two followers swap
    /// roles.
    pub partner_timeout_min: Duration,

    /// Applied entries stay in memory for followers that lag, up to this size for the whole node.
    pub retained_bytes_max: usize,
    /// Applied entries stay in memory for no longer than this, unless their place is large and a replica may lack them.
    pub retained_age_max: Duration,
    pub snapshots_max: usize,
    /// The size of the pages of snapshots and backups. Only the simulator changes it.
    pub page_bytes: usize,
    /// A busy group does not checkpoint before its log is this large.
    pub checkpoint_log_bytes_min: usize,
    /// A group that has applied nothing for this long is quiet.
    pub quiet_after: Duration,
    /// A quiet group with a smaller log waits several times as long before it checkpoints.
    pub quiet_log_bytes_min: usize,
    /// Once the replicas together have this much of changes in memory, they flush at once.
    pub flush_bytes: usize,
    /// How much of its store the host keeps in memory.
    pub cache_bytes: u64,
    /// How long a checkpoint waits for the agents in it to leave, so that their images can be left out.
    pub checkpoint_delay: Duration,

    /// How long a program that no replica refers to is kept after its last use.
    pub code_kept_for: Duration,
    pub linker: Linker,
    /// The most bytes of items that may wait for code. Further items are dropped, and their senders
    /// retry.
    pub parked_bytes_max: usize,

    /// With more agents under way than a limit between these two, the node starts very few launches. See `load.rs`.
    pub agents_under_way_min: usize,
    pub agents_under_way_max: usize,
    /// In a cluster with regions, an offered agent counts as under way only after it has waited this
    /// long.
    pub wide_area_transit: Duration,
    /// With more bytes than this waiting to be synced, the node also starts very few launches.
    pub unsynced_bytes_max: usize,
    /// With more bytes than this held by agents, waiting launches and the states of failed agents, the
    /// node does not even record new launches.
    pub load_bytes_max: usize,
    // With this, the node bounds all that it holds, so that agents cannot get it killed for memory
    // (journal/bugs/H1-agents-that-keep-spawning.md, which has no figure for that gain). It is off here
    // because only the host knows the figure. `serve` always sets it. Set it in a test of a node
    // that is short of memory.
    /// How much memory the node's host has for it, if that is known. See `account.rs`.
    pub memory_bytes: Option<u64>,
    /// What the host knows of its own boot, and has stored of others. Without it, a wait is late by as long
    /// as its place was idle or down, if all its replicas restart.
    pub uptimes: Option<Uptimes>,

    // More threads let one node use a large machine. With one, three nodes on 32 cores made under a
    // third of what sixteen made (journal/decisions/110-replicas-on-any-thread.md). The default is one
    // because a host with one or two cores needs the rest for the log and the network. `for_cores`
    // turns the threads on from three cores up.
    /// How many threads may run replicas at once. With one, the node's own thread runs them all.
    pub replica_threads: usize,
    /// How many cores the host's workers may use for steps.
    pub step_cores: usize,
    /// How long a replica may go without running when it has only inputs that nothing waits for.
    pub deferral_max: Duration,
    /// Less work than this is not worth giving to another thread. Each replica and each of its inputs counts as one.
    pub handed_over_cost_min: usize,
    /// Work is not divided into smaller batches than this.
    pub batch_cost_min: usize,
    /// Bounds how long one batch takes, unless it has only one replica.
    pub batch_cost_max: usize,
    /// Once the steps in a batch have spent this much, its other places leave their scans to workers.
    pub batch_fuel_max: u64,
    /// The most memory that steps may hold while they wait to go on at a worker. Further ones begin again there.
    pub paused_bytes_max: usize,
    /// A place at which so many inputs wait has a worker run even its small steps.
    // That lets one place take more visits, for a little more CPU. It needs cores to spare, so `for_cores` turns it on
    // from three up (journal/decisions/461-convoys.md).
    pub convoy_backlog_min: usize,
    /// With more inputs than this in the replicas' queues, the node takes no packets or commands.
    pub waiting_inputs_max: usize,
    /// How many turns a place with a backlog gets each time that its replica runs. A turn is a few dozen
    /// steps.
    pub turns_per_run_max: usize,
}

impl Settings {
    /// The settings for a node that is short of CPU, in which everything that waits for another node or
    /// thread waits longer. See `health/cpu.rs`.
    pub(crate) fn slowed_by(&self, slowdown: u8) -> Settings {
        let mut settings = self.clone();
        for time in [
            &mut settings.dead_after,
            &mut settings.disk_hung_after,
            &mut settings.disk_probe_interval,
            &mut settings.election_stagger,
            &mut settings.election_retry,
            &mut settings.election_retry_max,
            &mut settings.heartbeat_interval,
            &mut settings.transfer_timeout,
            &mut settings.stall_after,
            &mut settings.ask_again_after,
            &mut settings.introduction_interval,
            &mut settings.search_interval,
            &mut settings.request_retry,
            &mut settings.lazy_follower_tick,
            &mut settings.partner_timeout_min,
        ] {
            *time = time.saturating_mul(slowdown.into());
        }
        settings
    }

    /// How many pages each stage of a snapshot or a backup works on at once. Each hand-over between the stages wakes a
    /// thread, so on a busy machine the speed is proportional to this. All transfers together hold 32 times as many.
    pub(crate) fn pages_at_once(&self) -> u64 {
        const MEMORY_BYTES_PER_PAGE: u64 = 512 << 20;
        (self.memory_bytes.unwrap_or(0) / MEMORY_BYTES_PER_PAGE).clamp(4, 16)
    }

    /// The default settings for a node that has this many cores to itself. With one or two, the node's
    /// own thread runs all replicas, and the log and the network use the rest.
    pub fn for_cores(cores: usize) -> Settings {
        let (one, threads) = (Settings::default(), if cores <= 2 { 1 } else { cores });
        Settings {
            cores: cores.try_into().unwrap_or(u16::MAX),
            replica_threads: threads,
            turns_per_run_max: threads.min(4),
            agents_under_way_min: one.agents_under_way_min * ((3 * cores).div_ceil(2) - 1),
            agents_under_way_max: one.agents_under_way_max * threads.div_ceil(2),
            unsynced_bytes_max: one.unsynced_bytes_max * threads.div_ceil(4),
            retained_bytes_max: one.retained_bytes_max * threads.div_ceil(4),
            convoy_backlog_min: if threads > 1 { 64 } else { one.convoy_backlog_min },
            paused_bytes_max: one.paused_bytes_max * threads.div_ceil(4),
            ..one
        }
    }

    /// The time between two ticks at which replicas begin their checkpoints.
    pub(crate) fn flush_interval(&self) -> Duration {
        (self.quiet_after / 2).clamp(Duration::from_millis(1), Duration::from_secs(2))
    }

    pub(crate) fn appends_in_flight_max(&self) -> usize {
        (self.group_flight_bytes_max / self.append_bytes_max.max(1)).max(1)
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            ping_interval: Duration::from_millis(220),
            dead_after: Duration::from_millis(675),
            disk_hung_after: Duration::from_secs(2),
            disk_probe_interval: Duration::from_secs(1),
            election_stagger: Duration::from_millis(100),
            election_retry: Duration::from_millis(250),
            election_retry_max: Duration::from_secs(2),
            heartbeat_interval: Duration::from_millis(100),
            stable_after: Duration::from_secs(3),
            transfer_timeout: Duration::from_secs(1),
            transfers_max: 8,
            busy_load: 200_000,
            busy_agents: 100,
            strained_after: Duration::from_secs(10),
            cores: 1,
            ask_again_after: Duration::from_millis(300),
            presumed_dead_after: Duration::from_secs(10),
            exclude_after: Duration::from_millis(1500),
            exclude_soon_after: Duration::from_millis(300),
            stall_after: Duration::from_secs(5),
            replace_after: Duration::from_secs(600),
            introduction_interval: Duration::from_secs(3),
            search_interval: Duration::from_millis(100),
            request_retry: Duration::from_millis(1200),
            requests_max: 1 << 17,
            append_bytes_max: 1 << 20,
            group_flight_bytes_max: 8 << 20,
            peer_flight_bytes_max: 32 << 20,
            bulk_bytes_min: 128 << 10,
            unrelayed_nodes_max: 48,
            relays_to_neighbours: false,
            relayed_bytes_per_second_max: 1 << 20,
            lazy_follower_tick: Duration::from_millis(150),
            partner_timeout_min: Duration::from_millis(8),
            retained_bytes_max: 256 << 20,
            retained_age_max: Duration::from_secs(20),
            snapshots_max: 8,
            page_bytes: waypoint_place::PAGE_BYTES,
            checkpoint_log_bytes_min: 2 << 20,
            quiet_after: Duration::from_secs(5),
            quiet_log_bytes_min: 16 << 10,
            flush_bytes: 96 << 20,
            cache_bytes: 64 << 20,
            checkpoint_delay: Duration::from_millis(400),
            code_kept_for: Duration::from_secs(60),
            linker: Linker::default(),
            parked_bytes_max: 64 << 20,
            agents_under_way_min: 128,
            agents_under_way_max: 2000,
            wide_area_transit: Duration::from_millis(150),
            unsynced_bytes_max: 64 << 20,
            load_bytes_max: 1 << 30,
            memory_bytes: None,
            uptimes: None,
            replica_threads: 1,
            step_cores: 1,
            deferral_max: Duration::from_millis(250),
            handed_over_cost_min: 12,
            batch_cost_min: 12,
            batch_cost_max: 512,
            batch_fuel_max: 20_000,
            paused_bytes_max: 32 << 20,
            convoy_backlog_min: usize::MAX,
            waiting_inputs_max: 1 << 15,
            turns_per_run_max: 1,
        }
    }
}
