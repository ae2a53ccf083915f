//! What a night reports, as JSON and for people.

use std::fmt;

use bytesize::ByteSize;
use indicatif::HumanCount;
use serde::Serialize;
use waypoint_client::api::{Status, Usage};

use crate::checker::Verdict;
use crate::company::CompanyFigures;
use crate::launcher::Pace;
use crate::night::Night;
use crate::timing::{Figures, Held, Spread};
use crate::usage::{Footprints, NodeUse, Used};
use crate::workload::{DEPOT_SKEW, LARGE_DEPOTS, Shape, Variant, Visit};

#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    setting: Setting,
    pub violations: u64,
    /// How many agents failed.
    pub failures: u64,
    /// The first few of each.
    violation_examples: Vec<String>,
    failure_examples: Vec<String>,
    #[serde(flatten)]
    figures: Figures,
    #[serde(flatten)]
    pub(crate) footprints: Footprints,
    #[serde(flatten)]
    pub(crate) company: CompanyFigures,
    /// How long the tables took to load.
    pub(crate) load_seconds: f64,
    per_hop: PerHop,
    /// The night's own process, which `per_hop` leaves out.
    client_cpu_us_per_hop: f64,
    disk_bytes_per_state_byte: f64,
    disk_bound: Option<DiskBound>,
    /// By node, over the life of its process.
    peak_memory_bytes: Vec<u64>,
    /// How often a node had to ask another for code.
    code_fetches: u64,
    by_node: Vec<NodeUse>,
}

/// What was asked for, and of what cluster.
#[derive(Serialize)]
pub(crate) struct Setting {
    seed: u64,
    pub agents: u64,
    /// For how long agents are launched, if that is limited.
    launch_seconds: Option<f64>,
    batch_size: Option<u64>,
    state: String,
    shape: Shape,
    #[serde(flatten)]
    variant: Variant,
    rate: Option<u64>,
    in_flight: Option<u32>,
    places: usize,
    machines: usize,
    pub nodes: usize,
    replicas: usize,
}

/// Summed over all nodes.
#[derive(Serialize)]
struct PerHop {
    cpu_us: f64,
    disk_bytes: f64,
    syncs: f64,
    wire_bytes: f64,
    messages: f64,
}

/// How fast the night could go if every replica wrote each hop's cargo once, and nothing else.
#[derive(Serialize)]
struct DiskBound {
    synced_bytes_per_second: f64,
    hops_per_second: f64,
    share_reached: f64,
}

impl DiskBound {
    fn new(synced_bytes_per_second: f64, replicas: usize, figures: &Figures) -> DiskBound {
        let hop_bytes = (replicas as f64 * figures.mean_state_bytes).max(1.0);
        let hops_per_second = synced_bytes_per_second / hop_bytes;
        let share_reached = figures.hops_per_second / hops_per_second;
        DiskBound { synced_bytes_per_second, hops_per_second, share_reached }
    }
}

impl Setting {
    pub fn new(night: &Night, status: &Status) -> Setting {
        let (rate, in_flight) = match night.pace {
            Pace::Rate(rate) => (Some(rate), None),
            Pace::InFlight(agents) => (None, Some(agents)),
        };
        Setting {
            seed: night.workload.seed,
            agents: night.workload.agents,
            state: night.workload.state.to_string(),
            shape: night.workload.shape,
            launch_seconds: night.time_limit.map(|limit| limit.as_secs_f64()),
            batch_size: night.batch_size,
            variant: night.workload.variant(),
            rate,
            in_flight,
            places: night.workload.depots().len(),
            machines: night.machines,
            nodes: status.nodes.len(),
            replicas: status.places.iter().map(|place| place.replicas.len()).min().unwrap_or(0),
        }
    }

    fn describe_work(&self) -> String {
        let Setting { seed, state, shape, .. } = self;
        let pace = match (self.rate, self.in_flight) {
            (Some(rate), _) => format!("at {} hops/s", HumanCount(rate)),
            (None, agents) => format!("{} in flight", HumanCount(agents.unwrap_or(0).into())),
        };
        let agents = match self.launch_seconds {
            Some(seconds) => format!("agents for up to {seconds} s"),
            None => counted(self.agents, "agent"),
        };
        format!("{agents}, {pace}, state {state}, {shape}{}, seed {seed}", self.describe_variant())
    }

    fn describe_variant(&self) -> String {
        let Variant { skew, hub, rows, talk, release, visit, computes, .. } = self.variant;
        let Variant { total_rows, clerks, errands, sleepers, .. } = self.variant;
        let parts = [
            (visit != Visit::Plain).then(|| format!(", {visit} visits")),
            (!computes).then(|| " with no computing".to_owned()),
            total_rows.map(|rows| format!(", {}", counted(rows, "row"))),
            clerks.map(|rate| format!(", {} a second", counted(rate.into(), "request"))),
            errands.map(|rate| format!(", {} a second", counted(rate.into(), "errand"))),
            sleepers.map(|count| format!(", {}", counted(count, "sleeper"))),
            (skew != DEPOT_SKEW).then(|| format!(", skew {skew}")),
            hub.map(|share| format!(", a hub with {:.0}% of the hops", share * 100.0)),
            rows.map(|rows| {
                format!(", {} at the {LARGE_DEPOTS} busiest depots", counted(rows.into(), "row"))
            }),
            talk.then(|| ", with partners".to_owned()),
            release.map(|agents| format!(", a new version for {}", HumanCount(agents))),
        ];
        parts.into_iter().flatten().collect()
    }

    fn describe_cluster(&self) -> String {
        format!(
            "{} of {}, on {} and {}",
            counted(self.places as u64, "place"),
            counted(self.replicas as u64, "replica"),
            counted(self.nodes as u64, "node"),
            counted(self.machines as u64, "machine"),
        )
    }
}

impl Summary {
    pub(crate) fn new(
        setting: Setting,
        verdict: Verdict,
        figures: Figures,
        used: Used,
        disk_bandwidth: Option<f64>,
    ) -> Summary {
        let Used { by_node, own_cpu } = used;
        let usage: Vec<Usage> = by_node.iter().map(|node| node.usage).collect();
        let hops = figures.hops.max(1) as f64;
        let per_hop = |part: fn(&Usage) -> f64| usage.iter().map(part).sum::<f64>() / hops;
        let Verdict { violations, failures } = verdict;
        let disk_bytes = per_hop(|node| node.disk_bytes as f64);
        Summary {
            disk_bound: disk_bandwidth.map(|rate| DiskBound::new(rate, setting.replicas, &figures)),
            disk_bytes_per_state_byte: disk_bytes / figures.mean_state_bytes.max(1.0),
            client_cpu_us_per_hop: own_cpu.as_micros() as f64 / hops,
            footprints: Footprints::default(),
            company: CompanyFigures::default(),
            load_seconds: 0.0,
            code_fetches: usage.iter().map(|node| node.code_fetches).sum(),
            by_node,
            setting,
            violations: violations.count,
            failures: failures.count,
            violation_examples: violations.examples.iter().map(ToString::to_string).collect(),
            failure_examples: failures.examples,
            figures,
            per_hop: PerHop {
                cpu_us: per_hop(|node| node.cpu_seconds * 1e6),
                disk_bytes,
                syncs: per_hop(|node| node.syncs as f64),
                wire_bytes: per_hop(|node| node.wire_bytes as f64),
                messages: per_hop(|node| node.packets as f64),
            },
            peak_memory_bytes: usage.iter().map(|node| node.peak_memory_bytes).collect(),
        }
    }

    pub fn is_right(&self) -> bool {
        self.violations == 0 && self.failures == 0
    }

    fn write_verdict(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { hops, seconds, hops_per_second, .. } = self.figures;
        let (hops, rate) = (HumanCount(hops), HumanCount(hops_per_second.round() as u64));
        writeln!(to, "{hops} hops in {seconds:.1} s: {rate} hops/s")?;
        let violations = counted(self.violations, "violation");
        let failures = counted(self.failures, "failure report");
        let verdict = if self.is_right() { "Every answer is right" } else { "THE NIGHT IS WRONG" };
        writeln!(to, "{verdict}: {violations}, {failures}")?;
        let mut examples = self.failure_examples.iter().chain(&self.violation_examples);
        examples.try_for_each(|example| writeln!(to, "  {}", example.replace('\n', "\n    ")))
    }

    fn write_costs(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(stall) = self.figures.longest_stall_seconds {
            let crashes = self.figures.crashes.len();
            write!(to, "crashes  {crashes}, and the longest stall after one was {stall:.2} s")?;
            let returns = self.figures.crashes.iter().map(|crash| crash.return_stall_seconds);
            writeln!(to, "; after a return, {:.2} s", returns.fold(0.0, f64::max))?;
        }
        let PerHop { cpu_us, disk_bytes, syncs, wire_bytes, messages } = self.per_hop;
        let (disk, wire) = (ByteSize(disk_bytes as u64), ByteSize(wire_bytes as u64));
        write!(to, "per hop  {cpu_us:.0} µs of CPU, {disk} to disk, {syncs:.3} syncs, ")?;
        writeln!(to, "{wire} on the wire, {messages:.1} messages")?;
        writeln!(
            to,
            "client   {:.1} µs of CPU a hop, to launch and to check",
            self.client_cpu_us_per_hop
        )?;
        self.write_disk(to)?;
        let peaks = || self.peak_memory_bytes.iter().copied().map(ByteSize);
        let (least, most) = (peaks().min().unwrap_or_default(), peaks().max().unwrap_or_default());
        writeln!(to, "memory   {least} to {most} a node, at the peak")?;
        self.write_footprints(to)?;
        self.write_busiest(to)?;
        self.write_course(to)
    }

    fn write_footprints(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        let footprints = &self.footprints;
        let Some(settled) = footprints.footprint_settled else { return Ok(()) };
        let before = footprints.footprint_before;
        let mut write = |what: &str, before: u64, timeline: &[u64], after: u64| {
            let most = timeline.iter().copied().max().unwrap_or(0);
            let [before, most, after] = [before, most, after].map(ByteSize);
            writeln!(to, "in all   {what}: {before} before, {most} at most, {after} once settled")
        };
        write(
            "memory",
            before.memory_bytes,
            &footprints.memory_bytes_by_second,
            settled.memory_bytes,
        )?;
        let timeline = &footprints.disk_in_use_bytes_by_second;
        write("disk", before.disk_in_use_bytes, timeline, settled.disk_in_use_bytes)
    }

    fn write_busiest(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cores = |node: &NodeUse| node.usage.cpu_seconds / self.figures.seconds.max(1e-3);
        let busiest = self.by_node.iter().max_by(|a, b| cores(a).total_cmp(&cores(b)));
        let Some(busiest) = busiest else { return Ok(()) };
        let all: f64 = self.by_node.iter().map(cores).sum();
        let (mean, most) = (all / self.by_node.len() as f64, cores(busiest));
        writeln!(to, "cores    {all:.1} in all, {mean:.2} a node, {most:.2} at {}", busiest.name)
    }

    fn write_course(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Held { hops_per_second, seconds, seconds_unbroken, .. } = self.figures.held;
        if seconds > 0 {
            let rate = HumanCount(hops_per_second);
            writeln!(to, "held     {rate} hops/s for {seconds} s, {seconds_unbroken} s unbroken")?;
        }
        if let Some(rows) = self.setting.variant.total_rows {
            let rate = HumanCount((rows as f64 / self.load_seconds) as u64);
            writeln!(to, "load     {:.1} s, at {rate} rows/s", self.load_seconds)?;
        }
        let CompanyFigures { sleepers_launch_seconds, sleepers_wake_seconds, .. } = self.company;
        if let Some((launch, wake)) = sleepers_launch_seconds.zip(sleepers_wake_seconds) {
            writeln!(to, "sleepers {launch:.1} s to launch, and {wake:.1} s to wake")?;
        }
        if let Some(at) = self.figures.released_at_seconds {
            let fetches = HumanCount(self.code_fetches);
            writeln!(to, "release  at {at:.1} s; code fetches in the whole night: {fetches}")?;
        }
        Ok(())
    }

    fn write_disk(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            to,
            "disk     {:.2} bytes written for each byte of state",
            self.disk_bytes_per_state_byte
        )?;
        if let Some(bound) = &self.disk_bound {
            let bandwidth = ByteSize(bound.synced_bytes_per_second as u64);
            let (rate, percent) =
                (HumanCount(bound.hops_per_second as u64), bound.share_reached * 100.0);
            write!(to, "; {percent:.0}% of its bound, which is {rate} hops/s at {bandwidth}/s")?;
        }
        writeln!(to)
    }

    fn write_times(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(to, "{:<20}{:>12}{:>10}{:>10}{:>10}", "ms", "count", "p50", "p99", "max")?;
        let kinds = [
            ("hop,", &self.figures.hop_times),
            ("near", &self.figures.hop_times_within_region),
            ("far ", &self.figures.hop_times_across_regions),
        ];
        for (kind, bands) in kinds {
            for band in bands {
                write_spread(to, &format!("{kind} {}", band.band), &band.times)?;
            }
        }
        if let Some(times) = &self.figures.talk_times {
            write_spread(to, "message and answer", times)?;
        }
        if let Some(times) = &self.figures.transaction_times {
            write_spread(to, "transaction", times)?;
        }
        if let Some(times) = &self.company.clerk_times {
            write_spread(to, "clerk's read", &times.reads)?;
            write_spread(to, "  at the busiest", &times.reads_at_busiest)?;
            write_spread(to, "clerk's write", &times.writes)?;
            write_spread(to, "  at the busiest", &times.writes_at_busiest)?;
        }
        if let Some(times) = &self.company.errand_times {
            write_spread(to, "errand", times)?;
        }
        write_spread(to, "launch", &self.figures.launch_wait)
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "work     {}\ncluster  {}", self.describe_work(), self.describe_cluster())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_verdict(to)?;
        writeln!(to, "\n{}", self.setting)?;
        self.write_costs(to)?;
        writeln!(to)?;
        self.write_times(to)
    }
}

fn write_spread(to: &mut fmt::Formatter<'_>, name: &str, spread: &Spread) -> fmt::Result {
    let Spread { count, p50_ms, p99_ms, max_ms } = spread;
    let count = HumanCount(*count).to_string();
    writeln!(to, "{name:<20}{count:>12}{p50_ms:>10.1}{p99_ms:>10.1}{max_ms:>10.1}")
}

fn counted(count: u64, thing: &str) -> String {
    format!("{} {thing}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}
