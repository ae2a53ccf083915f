//! The simulator's command: survey a range of seeds, or trace one.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use waypoint_sim::{Crowd, Detail, Features};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real Waypoint nodes through simulated faults, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and prints how often each rare path was reached.
    Survey {
        /// How many seeds.
        seeds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// By default, one for each core.
        #[arg(long)]
        threads: Option<usize>,
        /// Stops once this many seeds have failed.
        #[arg(long, default_value_t = 10)]
        violations: usize,
        #[command(flatten)]
        features: Features,
    },
    /// Runs many seeds with garbled packets among the real ones, and prints each panic.
    Fuzz {
        /// How many seeds.
        seeds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, value_enum, default_value_t = Detail::Nothing)]
        detail: Detail,
        #[command(flatten)]
        features: Features,
    },
    /// Counts what a hop and an idle node send, in calm clusters of several sizes.
    Crowd {
        /// The sizes, with a place for each node.
        #[arg(default_values_t = [16, 1000], value_parser = clap::value_parser!(u32).range(2..))]
        nodes: Vec<u32>,
        /// Each makes about ten hops a second.
        #[arg(long, default_value_t = 1)]
        agents_per_node: u32,
        // This shows what relays cost: a hop took 11.3 packets at 1,000 nodes with them, and 9.8 at
        // 16 without (journal/decisions/45-relays.md, which has no figure for this flag). No reason for its
        // being off is recorded, but real clusters of over 48 nodes use relays. Use it for
        // comparison after a change to the overlay.
        /// Use no relays, however large the cluster.
        #[arg(long)]
        direct: bool,
    },
    /// Replays one seed, and prints what happens.
    Trace {
        seed: u64,
        #[arg(long, value_enum, default_value_t = Detail::Story)]
        detail: Detail,
        #[command(flatten)]
        features: Features,
    },
}

fn main() -> ExitCode {
    let is_clean = match Command::parse() {
        Command::Survey { seeds, from, threads, violations, features } => {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            survey(features, from..from.saturating_add(seeds), threads.unwrap_or(cores), violations)
        }
        Command::Fuzz { seeds, from, detail, features } => {
            fuzz(features, from..from.saturating_add(seeds), detail)
        }
        Command::Crowd { nodes, agents_per_node, direct } => nodes
            .into_iter()
            .all(|nodes| crowd(Crowd { nodes, agents_per_node, is_direct: direct })),
        Command::Trace { seed, detail, features } => {
            let violation = waypoint_sim::run(features, seed, detail).violation;
            println!("seed {seed}: {}", violation.as_deref().unwrap_or("every promise was kept"));
            violation.is_none()
        }
    };
    if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn survey(
    features: Features,
    seeds: std::ops::Range<u64>,
    threads: usize,
    violations_max: usize,
) -> bool {
    let began = Instant::now();
    let survey = waypoint_sim::survey(features, seeds, threads, violations_max);
    println!("{:<48} {:>8} {:>12}", "path", "seeds", "times");
    for (path, (seeds, times)) in &survey.paths {
        println!("{path:<48} {seeds:>8} {times:>12}");
    }
    for (seed, violation) in &survey.expected_failures {
        println!("as expected, seed {seed}: {violation}");
    }
    for (seed, violation) in &survey.violations {
        println!("seed {seed}: {violation}");
    }
    let (failed, seconds) = (survey.violations.len(), began.elapsed().as_secs_f64());
    let note = if features == Features::default() { ", with no features (see --help)" } else { "" };
    let (seeds, expected) = (survey.seeds, survey.expected_failures.len());
    let more = if expected > 0 { format!(" and {expected} more as expected") } else { "".into() };
    println!("{seeds} seeds, {failed} failed{more}, in {seconds:.1} s on {threads} threads{note}");
    failed == 0
}

fn crowd(crowd: Crowd) -> bool {
    let (began, nodes) = (Instant::now(), crowd.nodes);
    let Ok(costs) = crowd.measure().inspect_err(|error| println!("{nodes} nodes: {error}")) else {
        return false;
    };
    let (rate, seconds) = (costs.hops_per_node_second, began.elapsed().as_secs_f64());
    println!("{nodes} nodes, each with {rate:.1} hops a second, simulated in {seconds:.2} s");
    println!("{:37} packets    items  relayed    bytes  busiest/mean", "");
    for (what, cost) in [
        ("a hop", costs.per_hop),
        ("a second of an idle node, at first", costs.fresh),
        ("the same, afterwards", costs.afterwards),
    ] {
        let waypoint_sim::Cost { packets, items, forwarded, bytes, busiest_packets } = cost;
        print!("  {what:<34} {packets:>8.2} {items:>8.2} {forwarded:>8.2}");
        println!(" {bytes:>8.0} {busiest_packets:>13.2}");
    }
    true
}

fn fuzz(features: Features, seeds: std::ops::Range<u64>, detail: Detail) -> bool {
    let (mut forgeries, mut stops, mut panics) = (0, 0, 0);
    for seed in seeds {
        let (run, _) = waypoint_sim::run_with_forgeries(features, seed, detail);
        forgeries += run.paths.get("forgery: given to a node").unwrap_or(&0);
        if let Some(panic) = run.violation {
            println!("seed {seed}: {panic}");
            match waypoint_sim::is_stop_at_a_false_record(&panic) {
                true => stops += 1,
                false => panics += 1,
            }
        }
    }
    println!(
        "{forgeries} readable forgeries, {stops} stops at a false record, {panics} other panics"
    );
    panics == 0
}
