//! `waypoint night`: the main job, on a throwaway cluster unless `--cluster` names one. See `docs/night.md`.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use clap::value_parser;
use waypoint_client::Client;
use waypoint_compiler::Sources;
use waypoint_config::Cluster;
use waypoint_local::{Host, Throwaway};
use waypoint_machine::Budget;
use waypoint_night::workload::{
    DEPOT_SKEW, FIRST_VERSION, Shape, StateSize, Variant, Visit, Workload,
};
use waypoint_night::{
    AGENT_FILE, Code, CrashPlan, ERRAND_SOURCE, Nodes, Pace, Progress, SLEEPER_SOURCE, Summary,
    TALKER_FILE, TALKER_SOURCE, WORKER_FILE, WORKER_SOURCE, agent_source, with_own_tables,
};

use crate::connection::{self, ClusterOption, Interrupts};
use crate::error::Error;
use crate::output;

const DEFAULT_AGENTS: u64 = 2000;
/// With `--seconds` alone: fifty full nights.
const DEFAULT_AGENTS_IN_TIME: u64 = 100_000_000;
const DEFAULT_PLACES: usize = 12;
const DEFAULT_NODES: usize = 3;
const LOOPBACK_REGIONS: usize = 3;
/// Enough that each sync carries many hops. More would only lengthen the queues.
const IN_FLIGHT_PER_CORE: u32 = 128;
const IN_FLIGHT_PER_NODE_MIN: u32 = 256;
const DEFAULT_IN_FLIGHT_MAX: u32 = 16_384;
/// The checker needs a bit for each.
const AGENTS_MAX: u64 = 1_000_000_000;
/// A table is checked by one scan, which gives 512 MiB at most.
const ROWS_MAX: i64 = 10_000_000;
const SECONDS: RangeInclusive<f64> = 0.01..=1e9;
/// Beyond this, hardly any draw would fall on a depot but the first.
const SKEWS: RangeInclusive<f64> = 0.0..=4.0;
/// No agent goes to a depot twice running.
const HUB_SHARES: RangeInclusive<f64> = 0.0..=0.5;
/// The busiest depot's share of working visits, unless --hub gives another.
const WORKING_HUB_SHARE: f64 = 0.15;
/// The aisles' numbers have seven digits.
const TOTAL_ROWS_MAX: u64 = 5_000_000_000;
const REQUEST_RATE_MAX: i64 = 1_000_000;

// With none of its options, a night is the main job alone, at its top rate and without faults.
#[derive(clap::Args)]
pub struct Night {
    /// Agents to launch, of 35 hops each on average [default: 2000, unless there are --seconds]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u64).range(1..=AGENTS_MAX))]
    agents: Option<u64>,
    /// Keep launching for this long, and then wait for the agents that are under way
    #[arg(long, value_name = "S", value_parser = seconds)]
    seconds: Option<Duration>,
    // This frees outcomes as the night goes. Two million of them are 4 GB over the cluster
    // (journal/decisions/49-a-long-night.md). The entry journal/decisions/111-checking-the-promises.md expects it to
    // avoid a slowdown of 1.3 times in a long night, but did not measure that. No reason for its
    // being off is recorded. Use it for a long night, or on nodes with little memory.
    /// Launch in batches of this many, and forget each once it is collected [default: one batch]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    batch_size: Option<u64>,
    /// Places to visit [default: 12, or all of a named cluster's]
    #[arg(long, value_name = "M", value_parser = value_parser!(u32).range(2..))]
    places: Option<u32>,
    // This lets nights run side by side, or avoid a region (journal/decisions/49-a-long-night.md). Its gain
    // was not measured. No reason for its being off is recorded. Use it on a cluster that nights
    // share.
    /// Keep to these places and regions, for launches' ids too, so that other nights can run on the rest
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    only: Vec<String>,
    /// Processes in the throwaway cluster that is used without --cluster [default: 3, or 9 with --wide-area]
    #[arg(long, value_name = "K")]
    nodes: Option<usize>,
    // It is off because it is a load of its own (journal/decisions/302-slow-links.md). Use it within
    // `benches/wan/run`, after a change to replication or the transport.
    /// Keep four hops in five within their region, and give a throwaway cluster regions
    #[arg(long)]
    wide_area: bool,
    /// The cargo of each agent: one size, such as 4KiB, or a mix from 2 KiB to 4 MiB
    #[arg(long, value_name = "SIZE|mix", default_value_t = StateSize::Mix)]
    state: StateSize,
    /// Random bytes, or manifest lines that change at every visit
    #[arg(long, value_name = "blob|records", default_value_t = Shape::Blob)]
    shape: Shape,
    /// The exponent of Zipf's distribution over the depots; 0 makes all equally busy
    #[arg(long, value_name = "S", default_value_t = DEPOT_SKEW)]
    #[arg(value_parser = |text: &str| number_in(text, SKEWS))]
    skew: f64,
    // This shows the limit of one busy place. No reason for its being off is recorded, but it
    // halves the rate: 0.33 gave 71,000 hops/s against 146,000 (journal/decisions/43-cliffs.md). Use it after
    // a change to how a place runs its steps.
    /// Send this share of all hops, up to 0.5, to one depot
    #[arg(long, value_name = "FRACTION", value_parser = |text: &str| number_in(text, HUB_SHARES))]
    hub: Option<f64>,
    // This shows what large tables cost. No reason for its being off is recorded, but it slows the
    // night: a million rows gave 140,000 hops/s against 156,000 (journal/decisions/43-cliffs.md). Use it
    // after a change to tables or checkpoints.
    /// Give each of the four busiest depots this many rows, and spread the visits evenly over them
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=ROWS_MAX))]
    rows: Option<u32>,
    // The next six make the real night (journal/decisions/165-the-real-night.md). They are off because each
    // is a load of its own, to be measured alone too. Use them after a change to steps, tables or admission.
    /// Correct one row at each visit, or value an aisle of 50 to 500 and correct ten, with prices in cents or as Decimal
    #[arg(long, value_name = "plain|integer|money", default_value_t = Visit::Plain)]
    #[arg(conflicts_with_all = ["rows", "talk"])]
    visit: Visit,
    /// Leave out the arithmetic that one integer or money visit in ten does
    #[arg(long, requires = "visit")]
    no_compute: bool,
    /// Give the depots this many rows of about 100 bytes in all, a fifth of them at the busiest
    #[arg(long, value_name = "N", conflicts_with_all = ["rows", "talk"])]
    #[arg(value_parser = value_parser!(u64).range(1..=TOTAL_ROWS_MAX))]
    total_rows: Option<u64>,
    /// Have clerks read rows and make conditional writes throughout, at this many requests a second
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=REQUEST_RATE_MAX))]
    clerks: Option<u32>,
    /// Have a second owner launch this many three-stop agents a second
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=REQUEST_RATE_MAX))]
    #[arg(conflicts_with = "only")]
    errands: Option<u32>,
    /// Have this many other agents of 4 KiB wait throughout, and wake them afterwards
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=AGENTS_MAX))]
    #[arg(conflicts_with = "only")]
    sleepers: Option<u64>,
    // This checks and times messages too. No reason for its being off is recorded, but it slows the
    // night: it first gave 38,000 hops/s against 146,000 (journal/decisions/43-cliffs.md), before the gains
    // of journal/decisions/55-talk.md. Use it after a change to messages.
    /// Keep the inventories in these PostgreSQL databases, in the schema `waypoint_night` [default: temporary servers]
    #[arg(long, value_name = "URL", num_args = 0.., value_delimiter = ',')]
    #[arg(conflicts_with_all = ["visit", "total_rows", "clerks", "errands", "talk"])]
    postgres: Option<Vec<String>>,
    /// Have each agent exchange a message with a partner on every visit
    #[arg(long)]
    talk: bool,
    // This checks that a new version can be released under load. The entry
    // journal/decisions/49-a-long-night.md describes it, and has no figure for its gain. No reason for its
    // being off is recorded. Use it after a change to how code is shipped.
    /// Midway, upload a new version of the agent, and launch this many with it
    #[arg(long, value_name = "N", conflicts_with = "seconds")]
    #[arg(value_parser = value_parser!(u64).range(1..=AGENTS_MAX))]
    release: Option<u64>,
    // This shows latency at a set load, and overload: a rate of 300,000 exposed a collapse to 1,600
    // hops/s (journal/decisions/42-overload.md). No reason for its being off is recorded. Use it to measure
    // latency or failover.
    /// Launch on a schedule, however the cluster is doing [default: as fast as it goes]
    #[arg(long, value_name = "HOPS_PER_S", value_parser = value_parser!(u64).range(1..))]
    rate: Option<u64>,
    /// Agents to keep under way when there is no rate [default: 128 for each core of the nodes, and at least 256 a node]
    #[arg(long, value_name = "N", conflicts_with = "rate")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    in_flight: Option<u32>,
    // This checks and times failover: the longest hop was 45 and 69 ms where the cluster kept its
    // pace (journal/decisions/41-failover.md). No reason for its being off is recorded. Use it after a change
    // to recovery.
    /// Kill a random node this often, and start it again 5 s later
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    crash_every: Option<Duration>,
    // This times failover from a silent node: the longest hop was 753 ms where the cluster kept its
    // pace (journal/decisions/41-failover.md). No reason for its being off is recorded. Use it after a change
    // to how failures are detected.
    /// Freeze a random node this often, and wake it 5 s later
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    freeze_every: Option<Duration>,
    // This checks a restart of the whole cluster. No reason for its being off is recorded, but it
    // stalls the night, for 8.19 to 8.86 s in journal/decisions/15-baseline.md. Use it after a change to the
    // log or to how a node starts.
    /// Kill every node at once, this long after the first launch, and start them again 5 s later
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    crash_all_at: Option<Duration>,
    // This shows whether the disk limits the night. No reason for its being off is recorded, but it
    // first loads the disk with writes of its own. Use it on new hardware. No journal entry covers
    // it, and its gain was not measured.
    /// Measure the disk's synced bandwidth first, and say how close the night came to it
    #[arg(long)]
    measure_disk: bool,
    // This shows whether nodes give memory and disk back: 90 s after `forget` they held 685 MiB,
    // against a peak of 2,540 (journal/decisions/94-jemalloc.md). No reason for its being off is recorded,
    // but it lengthens the run. Use it to look for a leak.
    /// Watch memory and disk for this long after the batch has been forgotten
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    settle: Option<Duration>,
    /// Decides the routes, the cargo and the crashes [default: a new one, which is printed]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Print every figure, as JSON
    #[arg(long)]
    json: bool,
}

impl Night {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let summary = connection::block_on(self.run_night(named))?;
        if self.json {
            output::write(&output::json_line(&summary)?)?;
        } else {
            output::write(&summary.to_string())?;
        }
        if summary.is_right() {
            return Ok(());
        }
        let violations = output::count(summary.violations as usize, "violation");
        let failures = output::count(summary.failures as usize, "failure report");
        Err(Error::Work(format!("the night had {violations} and {failures}")))
    }

    async fn run_night(&self, named: &ClusterOption) -> Result<Summary, Error> {
        let mut interrupts = Interrupts::catch()?;
        let night = self.set_up(named).await?;

        let mut interruption = None;
        let interrupted = async { interruption = Some(interrupts.next().await) };
        let ending = night.run(interrupted).await;
        ending.map_err(|error| interruption.unwrap_or_else(|| error.into()))
    }

    fn build(&self, workload: &Workload) -> Result<Code, Error> {
        let build = |is_needed: bool, sources: Sources| match is_needed {
            true => waypoint_compiler::build(&sources, Budget::default()).map(|it| it.modules),
            false => Ok(Vec::new()),
        };
        let released = self.sources(workload, workload.released_version());
        Ok(Code {
            first: build(true, self.sources(workload, FIRST_VERSION))?,
            released: build(self.release.is_some(), released)?,
            errand: build(self.errands.is_some(), Sources::single("errand.py", ERRAND_SOURCE))?,
            sleeper: build(
                self.sleepers.is_some(),
                Sources::single("sleeper.py", &with_own_tables(SLEEPER_SOURCE)),
            )?,
        })
    }

    fn sources(&self, workload: &Workload, version: u64) -> Sources {
        let agent = with_own_tables(&agent_source(version));
        let main = match (workload.stock(), self.talk) {
            (Some(_), _) => (WORKER_FILE, WORKER_SOURCE),
            (None, true) => (TALKER_FILE, TALKER_SOURCE),
            _ if self.postgres.is_some() => {
                (waypoint_night::POSTGRES_FILE, waypoint_night::POSTGRES_SOURCE)
            }
            (None, false) => return Sources::single(AGENT_FILE, &agent),
        };
        let files = [(main.0, with_own_tables(main.1)), (AGENT_FILE, agent)];
        Sources::in_memory(main.0, files.map(|(name, text)| (name.into(), text)))
    }

    async fn set_up(&self, named: &ClusterOption) -> Result<waypoint_night::Night, Error> {
        let directory = named.directory_on_command_line();
        if directory.is_none() && named.directory().is_some() {
            output::note(
                "the night makes a cluster of its own. It uses another only with --cluster",
            );
        }
        let (cluster, nodes) = self.find_or_start_cluster(directory)?;
        let token = if directory.is_some() { named.token()? } else { None };
        let progress = Progress::on_standard_error();
        let notes = progress.clone();
        let client = Client::connect_as(cluster.dir(), token).await?;
        let client = client.on_waiting(move |note| notes.say(note));
        client.found().await?;
        let members = &cluster.map().nodes;
        if self.wide_area && members.iter().all(|node| node.region.is_none()) {
            let remedy = "make one with `--hosts REGION=HOST,...`, or name none";
            return Err(Error::Input(format!(
                "--wide-area needs a cluster with regions: {remedy}"
            )));
        }
        let workload = self.workload(self.choose_depots(&client).await?)?;
        let regions = workload.depots().iter().map(|depot| client.region_of(depot)).collect();
        let workload = workload.in_regions(regions);
        Ok(waypoint_night::Night {
            code: self.build(&workload)?,
            databases: self
                .postgres
                .clone()
                .map(|urls| waypoint_night::Databases::new(urls, workload.depots().len()))
                .transpose()?,
            workload: Arc::new(workload),
            is_confined: !self.only.is_empty(),
            settle: self.settle,
            pace: self.pace(&client.usage().await?),
            crashes: CrashPlan {
                every: self.crash_every,
                freeze_every: self.freeze_every,
                all_at: self.crash_all_at,
            },
            time_limit: self.seconds,
            batch_size: self.batch_size,
            measures_disk: self.measure_disk,
            directory: cluster.dir().to_owned(),
            machines: members.iter().map(|node| &node.host).collect::<HashSet<_>>().len(),
            client,
            nodes,
            progress,
        })
    }

    fn find_or_start_cluster(&self, named: Option<&Path>) -> Result<(Cluster, Nodes), Error> {
        let binary = connection::this_binary()?;
        if let Some(directory) = named {
            return Ok((Cluster::open(directory)?, Nodes::detached(directory, binary)?));
        }
        let places = self.places.map_or(DEFAULT_PLACES, |places| places as usize);
        let throwaway = if self.wide_area {
            let nodes = self.nodes.unwrap_or(DEFAULT_NODES * LOOPBACK_REGIONS);
            let hosts =
                Host::in_rig()?.unwrap_or_else(|| Host::on_loopback(nodes, LOOPBACK_REGIONS));
            Throwaway::start_on(&binary, hosts, places)?
        } else {
            let nodes = self.nodes.unwrap_or(DEFAULT_NODES);
            Throwaway::start(&binary, waypoint_local::Shape { nodes, places, capacity: None })?
        };
        Ok((Cluster::open(throwaway.directory())?, Nodes::throwaway(throwaway)))
    }

    async fn choose_depots(&self, client: &Client) -> Result<Vec<String>, Error> {
        let mut open = client.open_places().await;
        let is_meant = |place: &String, name: &String| {
            place == name || client.region_of(place).as_ref() == Some(name)
        };
        let is_unknown = |name: &&String| !open.iter().any(|place| is_meant(place, name));
        if let Some(name) = self.only.iter().find(is_unknown) {
            return Err(Error::Input(format!(
                "--only: no open place is {name}, or in that region"
            )));
        }
        if !self.only.is_empty() {
            open.retain(|place| self.only.iter().any(|name| is_meant(place, name)));
        }
        Ok(open)
    }

    fn workload(&self, mut depots: Vec<String>) -> Result<Workload, Error> {
        let wanted = self.places.map_or(depots.len(), |places| places as usize);
        if wanted > depots.len() && self.only.is_empty() {
            let places = output::count(depots.len(), "place");
            return Err(Error::Input(format!("the cluster has only {places}: lower --places")));
        }
        depots.truncate(wanted);
        let seed = self.seed.map_or_else(new_seed, Ok)?;
        let default = if self.seconds.is_some() { DEFAULT_AGENTS_IN_TIME } else { DEFAULT_AGENTS };
        let variant = Variant {
            skew: self.skew,
            hub: self.hub.or((self.visit != Visit::Plain).then_some(WORKING_HUB_SHARE)),
            rows: self.rows,
            talk: self.talk,
            release: self.release,
            visit: self.visit,
            computes: !self.no_compute,
            total_rows: self.total_rows,
            clerks: self.clerks,
            errands: self.errands,
            sleepers: self.sleepers,
            wide_area: self.wide_area,
        };
        Workload::new(seed, self.agents.unwrap_or(default), depots, self.state, self.shape)
            .map(|workload| workload.vary(variant))
            .ok_or_else(|| Error::Input("a night needs a cluster of two places or more".to_owned()))
    }

    fn pace(&self, nodes: &[Option<waypoint_client::api::Usage>]) -> Pace {
        let cores = nodes.iter().map(|usage| usage.map_or(0, |usage| usage.cores));
        let shares =
            cores.map(|cores| cores.saturating_mul(IN_FLIGHT_PER_CORE).max(IN_FLIGHT_PER_NODE_MIN));
        let default = shares.fold(0, u32::saturating_add).min(DEFAULT_IN_FLIGHT_MAX);
        self.rate.map_or(Pace::InFlight(self.in_flight.unwrap_or(default)), Pace::Rate)
    }
}

/// Short enough to type, and to pass through tools that read JSON's numbers as floats.
fn new_seed() -> Result<u64, Error> {
    getrandom::u32().map(u64::from).map_err(|error| Error::Work(format!("no randomness: {error}")))
}

fn number_in(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| format!("give a number from {} to {}", range.start(), range.end()))
}

fn seconds(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds) if SECONDS.contains(&seconds) => Ok(Duration::from_secs_f64(seconds)),
        _ => Err(format!("give a number of seconds, {} or more", SECONDS.start())),
    }
}
